//! Lets a client's link in: at once while the guard has room, and for some work when others must give way.

use std::{io, sync::Arc, time::Duration};

use futures::{future::OptionFuture, task::AtomicWaker};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use shelf_net::{
    entry::{self, PUZZLE_BITS_MAX, Request, Welcome},
    host::{Pool, Stream},
    lane::{Direction, Lane},
    link::{
        self,
        schedule::{Beat, Mode, Schedule},
    },
    roster::House,
    source::Source,
    visit,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    GUARDS_HOLD_FROM, LANE_TIMEOUT, Relay,
    bandwidth::Priority,
    client_link::ClientLink,
    hold_from,
    meter::Meter,
    port::Port,
    read_first_byte,
    sources::{Shortage, Sources, WHOLE},
};

/// About 20 ms of one core.
const PUZZLE_BITS_MIN: u8 = 18;
/// Puzzles get harder while they are solved more often than this: twice as hard for each
/// [`HARDER_AFTER`] by which solvers are ahead.
const SOLUTION_INTERVAL: Duration = Duration::from_millis(100);
const HARDER_AFTER: Duration = Duration::from_secs(5);
/// Long enough for links that were ended to give their room back.
const ROOM_WAIT: Duration = Duration::from_millis(50);
const ROOM_TRIES: usize = 8;

/// What a guard knows about its crowd.
pub struct Entrance {
    sources: Arc<Sources>,
    solutions: Mutex<Meter>,
    puzzles: Counter,
    displaced: Counter,
}

impl Entrance {
    pub fn new(registry: &mut Registry) -> Self {
        let (puzzles, displaced) = (Counter::default(), Counter::default());
        registry.register(
            "guard_puzzles",
            "Puzzles set for newcomers who displace others",
            puzzles.clone(),
        );
        let help = "Links ended because their address held far more than its share";
        registry.register("guard_links_displaced", help, displaced.clone());
        let solutions = Mutex::new(Meter::new(Instant::now()));
        Self { sources: Arc::default(), solutions, puzzles, displaced }
    }

    /// Has a far greedier source give way to `source`, and says whether one did.
    pub fn make_room(&self, source: Source, shortage: Shortage) -> bool {
        let ended = self.sources.make_room(source, shortage);
        self.displaced.inc_by(ended);
        ended > 0
    }

    fn puzzle_bits(&self) -> u8 {
        let steps = self.solutions.lock().lead(Instant::now()).div_duration_f32(HARDER_AFTER);
        PUZZLE_BITS_MAX.min(PUZZLE_BITS_MIN.saturating_add(steps as u8))
    }
}

impl Relay {
    /// Serves a client as its guard. It returns once the link has started, or been refused.
    pub async fn accept_client(
        self: &Arc<Self>,
        mut stream: Box<dyn Stream>,
        source: Source,
    ) -> io::Result<()> {
        if self.house() != Some(House::Guard) || self.outreach.is_cut_off() {
            return Ok(());
        }
        let byte = read_first_byte(&mut stream).await?;
        let lane = Lane::from_byte(byte).ok_or(io::ErrorKind::InvalidData)?;
        if lane.is_spare() {
            return self.accept_visit(stream, source, lane).await;
        }
        let is_admitted = self.admit(&mut *stream, source, lane).await?;
        let Some(share) = is_admitted.then(|| self.admission.client_links.take(1)).flatten() else {
            self.admission.refusals.inc();
            return entry::decide(&mut *stream, false).await;
        };
        let (place, displaced) = self.entrance.sources.add(source, self.weight(lane, Mode::Warm));
        entry::decide(&mut *stream, true).await?;
        let relay = self.clone();
        self.node.host.spawn(Pool::Paced, async move {
            let (_share, Ok(())) = (share, stream.adopt()) else { return };
            hold_from(GUARDS_HOLD_FROM, lane, &mut *stream);
            let (port, waker) = (Port::new(lane, &relay.admission.backlog), AtomicWaker::new());
            let mut end = ClientLink::new(relay, port.clone(), place);
            tokio::select! {
                biased;
                _ = displaced => {}
                _ = link::run(stream, &mut end, &waker) => {}
            }
            port.close();
        });
        Ok(())
    }

    /// Starts a visit's link, on the lane that is asked for or a step below it.
    async fn accept_visit(
        self: &Arc<Self>,
        mut stream: Box<dyn Stream>,
        source: Source,
        asked: Lane,
    ) -> io::Result<()> {
        let (Self { admission, node, .. }, sources) = (&**self, &self.entrance.sources);
        let Request { age, wants_brief: is_brief, ushers } =
            timeout(LANE_TIMEOUT, entry::request(&mut *stream)).await??;
        let began = visit::marks(node.host.unix_time()).saturating_sub(age.into());
        let weight = |lane| self.weight(lane, Mode::Active);
        let fits = asked.and_below().find(|lane| sources.can_lend(source, weight(*lane)));
        let Some((lane, loan)) =
            fits.and_then(|it| admission.bandwidth.lend_to(node, source, it, began))
        else {
            return entry::decide(&mut *stream, false).await;
        };
        let (place, displaced) = source.bridge().map(|_| sources.add(source, weight(lane))).unzip();
        // A link that no leg then asks for ends by itself.
        ushers.into_iter().for_each(|usher| drop(self.onward(usher, lane)));
        let since_mark = visit::since_mark(node.host.unix_time());
        entry::welcome(
            &mut *stream,
            Welcome { lane, since_mark, crowd: admission.crowd(node), is_brief },
        )
        .await?;
        let relay = self.clone();
        node.host.spawn(Pool::Paced, async move {
            let Ok(()) = stream.adopt() else { return };
            let (port, waker) = (Port::new(lane, &relay.admission.backlog), AtomicWaker::new());
            let schedule = Schedule::of_visit(lane, is_brief, Instant::now()).at_age(age);
            let mut end = ClientLink::of_visit(relay.clone(), port.clone(), place, loan, schedule);
            tokio::select! {
                biased;
                Some(_) = OptionFuture::from(displaced) => {}
                () = relay.keep_marks() => {}
                _ = link::run(stream, &mut end, &waker) => {}
            }
            port.close();
        });
        Ok(())
    }

    async fn keep_marks(&self) {
        loop {
            let since_notice = visit::since_mark(self.node.host.unix_time() + visit::NOTICE);
            sleep(visit::MARK - since_notice).await;
            self.admission.bandwidth.plan_mark(&self.node);
        }
    }

    /// The largest part of this guard's links, clients or bandwidth that one link takes.
    pub(super) fn weight(&self, lane: Lane, mode: Mode) -> u64 {
        let places = match mode {
            Mode::Warm => self.admission.client_links.limit(),
            Mode::Active => self.node.limits.clients_max as u64,
        };
        let rate = u128::from(Beat::steady(lane, mode, Direction::Down).rate()) * u128::from(WHOLE);
        let budget = self.admission.bandwidth.for_newcomers(&self.node, Lane::Reader).max(1);
        (WHOLE / places.max(1)).max((rate / u128::from(budget)).min(WHOLE.into()) as u64)
    }

    /// Says whether a client of `source` may start a link, after any puzzle. A full guard still
    /// takes a warm link, which its client may need when another guard fails.
    async fn admit(&self, stream: &mut dyn Stream, source: Source, lane: Lane) -> io::Result<bool> {
        let Self { admission, entrance, node, .. } = self;
        let (warm, active) = (self.weight(lane, Mode::Warm), self.weight(lane, Mode::Active));
        let fits_warm = || {
            let rate = Beat::steady(lane, Mode::Warm, Direction::Down).rate();
            admission.client_links.has_room() && self.has_room(Lane::Pocket, rate)
        };
        let fits_active = || {
            let rate = self.lane_rate().saturating_add(lane.link_rate(Direction::Down));
            fits_warm()
                && admission.client(Priority::Newcomer).is_some()
                && rate <= admission.bandwidth.for_newcomers(node, lane)
        };
        if entrance.sources.is_capped(source, warm) {
            return Ok(false);
        } else if fits_active() {
            return Ok(true);
        } else if !entrance.sources.can_make_room(source, active) {
            return Ok(fits_warm());
        }
        entrance.puzzles.inc();
        entry::demand_work(&node.host, stream, entrance.puzzle_bits()).await?;
        entrance.solutions.lock().charge(Instant::now(), SOLUTION_INTERVAL);
        for _ in 0..ROOM_TRIES {
            if fits_active() || !entrance.make_room(source, Shortage::Here(active)) {
                break;
            }
            sleep(ROOM_WAIT).await;
        }
        Ok(fits_warm() && !entrance.sources.is_capped(source, warm))
    }
}
