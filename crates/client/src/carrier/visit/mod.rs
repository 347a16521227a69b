//! Runs a client's visits: one more link, to whichever guard is active, for its first minutes.
//!
//! Its inputs are the clock, the guard's word and what the line carries. Nothing here knows about
//! demand (R7), and nothing here makes the steady link change its guard or its paths (R8).

mod cost;
mod line;
mod link;
mod record;

use std::{io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    entry,
    host::Purpose,
    lane::{Direction, Lane},
    link::{
        LinkError,
        schedule::{Mode, Opening, Schedule, opening_time},
    },
    time::{Instant, sleep, timeout},
    visit::{MARK, Step, WARM_FROM, bytes_max, opening_bytes, steady_bytes, steps},
};

pub use self::record::FastRecord;
use self::{
    cost::Cost,
    link::{Ushers, VisitLink},
};
use super::{
    Carrier, Shared,
    dispatch::joins,
    paths::Guard,
    timing::{DIAL_TIMEOUT, READY_POLL, REDIAL_AFTER, REVIEW_INTERVAL, VISIT_GAP_MAX},
};

/// A guard whose visit's link has broken this often is taken to have refused.
const BREAKS_MAX: u32 = 3;
/// A running client begins another visit after so many grace periods without a link.
const ABSENCE_GRACES: u32 = 2;

/// A visit tries so many other guards if its own reaches no usher.
const DETOURS_MAX: usize = 2;
/// Kept free as a link opens, for its dial and for the steady link that may be opening beside it.
const RESERVE_BYTES: u64 = 100_000;

/// A visit that a guard has granted, and that is running now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunningVisit {
    /// The step that it is on.
    pub lane: Lane,
    /// The same on all of its steps.
    pub began: Instant,
    /// When its timetable ends.
    pub ends_at: Instant,
}

/// What the rest of the carrier can see of this task.
#[derive(Default)]
pub struct VisitState {
    /// `None` for a steady client.
    record: Option<FastRecord>,
    /// The visit that is on, which `record` does not count yet: its date, and its cost so far.
    latest: Option<(Duration, Cost)>,
    running: Option<RunningVisit>,
    /// Whether the relays behind the running link take none of its circuits.
    lacks_paths: bool,
    crowd: Option<u64>,
    /// The mark after the latest visit's first, or its start until a guard has answered.
    marked_at: Option<Instant>,
}

/// One visit, over all the guards that it meets.
struct Visit<'a> {
    shared: &'a Arc<Shared>,
    /// The fastest that it may still be. It only ever steps down.
    lane: Option<Lane>,
    /// The mark that its timetable counts from, once a guard has answered.
    origin: Option<Stopwatch>,
    began: Instant,
    /// That of its latest link.
    guard: Option<Guard>,
    /// Whether that guard denied it a brief opening. It then reckons with a whole one next.
    was_denied_brief: bool,
}

/// Why a link ended without breaking.
enum End {
    StepDown,
    NoUsher,
    /// It has to pause, in order to last to its end.
    InDebt,
}

/// Goes on while the machine sleeps, which timers do not.
#[derive(Clone, Copy)]
struct Stopwatch {
    first_reading: Duration,
    started: Instant,
    slept_before: Duration,
}

impl Carrier {
    /// The visit that is running now, if any.
    pub fn visit(&self) -> Option<RunningVisit> {
        self.shared.visit.lock().running
    }

    /// The same, if it makes fetches faster.
    pub fn visit_for_fetches(&self) -> Option<RunningVisit> {
        let (steady, state) = (self.lane().down_rate(), self.shared.visit.lock());
        let is_used = !self.shared.publishes && !state.lacks_paths;
        state.running.filter(|it| is_used && it.lane.down_rate() >= steady)
    }

    /// What the next start needs in order to know whether it may be fast.
    pub fn fast_record(&self) -> Option<FastRecord> {
        self.shared.visit.lock().record(self.shared.lane)
    }

    /// Whether it never has a visit.
    pub fn is_steady(&self) -> bool {
        self.shared.visit.lock().record.is_none()
    }

    /// About how many clients were online, by the word of the latest visit's guard.
    pub fn crowd(&self) -> Option<u64> {
        self.shared.visit.lock().crowd
    }

    /// File bytes a second that a fetch can get now.
    pub fn down_rate(&self) -> u64 {
        self.rate_with(self.visit_for_fetches().map(|it| it.lane))
    }

    /// What that will be on each step that the visit has left, and how soon that step ends.
    pub fn rates_ahead(&self) -> Vec<(u64, Duration)> {
        let Some(visit) = self.visit_for_fetches() else { return Vec::new() };
        let left = || steps(self.shared.lane).skip_while(|step| step.lane != visit.lane);
        let length = left().last().map_or(Duration::ZERO, |step| step.until);
        let ends_in = |step: Step| visit.time_left().saturating_sub(length - step.until);
        left().map(|step| (self.rate_with(Some(step.lane)), ends_in(step))).collect()
    }

    /// The most that [`Self::down_rate`] can be.
    pub fn peak_rate(&self) -> u64 {
        let is_used = !self.is_steady() && !self.shared.publishes;
        self.rate_with(steps(self.shared.lane).next().filter(|_| is_used).map(|step| step.lane))
    }

    fn rate_with(&self, visit: Option<Lane>) -> u64 {
        let rates = [self.lane().down_rate(), visit.map_or(0, Lane::down_rate)];
        rates.into_iter().filter(|it| joins(*it, rates[0].max(rates[1]))).sum()
    }
}

/// Runs a visit at the start, and whenever the client comes back from an absence.
pub async fn supervise(shared: Arc<Shared>) {
    // Lets the steady link choose its guard first. Losing that race would cost a whole poll.
    sleep(super::timing::FIRST_TICK).await;
    // The date is read once, so that no step of it passes for an absence, or renews the ration.
    let calendar = Stopwatch::start(&shared, shared.host.unix_time());
    let date = || calendar.read(&shared);
    let begin = || Some(Box::pin(book_and_run(&shared, date())));
    let (mut visit, mut heard, mut linked_at) = (begin(), None, None);
    loop {
        let latest = shared.guards.lock().active().and_then(|(_, heard)| heard);
        if latest.is_some() && std::mem::replace(&mut heard, latest) != latest {
            let absence = shared.directory.network().grace * ABSENCE_GRACES;
            if linked_at.replace(date()).is_some_and(|at| date() >= at + absence) {
                drop(visit.take());
                visit = begin();
            }
        }
        let pause = REVIEW_INTERVAL[1];
        match &mut visit {
            Some(running) => visit = timeout(pause, running).await.err().and(visit.take()),
            None => sleep(pause).await,
        }
    }
}

/// Ends at once if the day's ration has no room for the visit.
async fn book_and_run(shared: &Arc<Shared>, date: Duration) {
    let Some(_booking) = shared.host.platform().book_visit(date).await else { return };
    if let Some(visit) = Visit::begin(shared, date) {
        visit.run().await;
    }
}

impl<'a> Visit<'a> {
    /// `None` if the day's ration has no room for it.
    fn begin(shared: &'a Arc<Shared>, date: Duration) -> Option<Self> {
        let mut state = shared.visit.lock();
        state.record.filter(|it| it.allows_visit(date))?;
        (state.latest, state.marked_at) = (Some((date, Cost::default())), Some(Instant::now()));
        let lane = steps(shared.lane).next().map(|step| step.lane);
        let (began, was_denied_brief) = (Instant::now(), false);
        Some(Self { shared, lane, origin: None, began, guard: None, was_denied_brief })
    }

    /// Asks each guard that becomes active for what is left.
    async fn run(mut self) {
        let (shared, mut last, mut asked_at) = (self.shared, None, Instant::now());
        while let Some(step) = self.step() {
            // If its steady link broke too, our own line or sleep may be to blame.
            last = last.filter(|it| !shared.guards.lock().was_lost_since(it, asked_at));
            if last.is_none() {
                shared.await_visit(step.lane);
            }
            let Ok(guard) = timeout(REDIAL_AFTER, next_guard(shared, last)).await else { continue };
            asked_at = Instant::now();
            last = tokio::select! {
                biased;
                _ = next_guard(shared, Some(guard)) => None,
                () = recalled(shared, asked_at) => None,
                () = self.run_with(guard) => {
                    shared.visit.lock().set_running(None);
                    shared.mailbox.await_visit(None);
                    Some(guard)
                }
            };
        }
    }

    /// The time since the mark that its timetable counts from.
    fn age(&self) -> Duration {
        self.origin.map_or(Duration::ZERO, |it| it.read(self.shared))
    }

    /// The step for a new link, unless the visit is over.
    fn step(&mut self) -> Option<Step> {
        let (age, most) = (self.age(), self.lane?.down_rate());
        let step = steps(self.shared.lane).find(|it| age < it.until && it.lane.down_rate() <= most);
        let step = step.filter(|it| self.can_afford(it.lane, self.next_opening(it.lane)));
        self.lane = step.map(|it| it.lane);
        step
    }

    /// Whether a new link can do without headlines. On `stroll` they cost half a minute of the visit.
    fn wants_brief(&self, lane: Lane) -> bool {
        let has_had_them = self.origin.is_some_and(|it| it.started.elapsed() >= opening_time(lane));
        lane == Lane::Stroll && has_had_them
    }

    /// What a new link on `lane` will probably take to open.
    fn next_opening(&self, lane: Lane) -> u64 {
        opening(lane, self.wants_brief(lane) && !self.was_denied_brief)
    }

    /// Whether its budget covers `lane` until the next mark, and `more` bytes.
    fn can_afford(&self, lane: Lane, more: u64) -> bool {
        let (age, state) = (self.age(), self.shared.visit.lock());
        let cost = state.latest.as_ref().map_or(0, |(_, cost)| cost.if_ended(age));
        cost + steady_bytes(lane, Mode::Active, next_mark(age) - age) + more
            <= bytes_max(self.shared.lane)
    }

    /// By how much the rest of its timetable from `lane` down, and `more` bytes, pass its budget.
    fn debt(&self, lane: Lane, more: u64) -> u64 {
        let (mut from, mut rest) = (self.age(), more);
        for step in steps(self.shared.lane).skip_while(|it| it.lane != lane) {
            rest += steady_bytes(step.lane, Mode::Active, step.until.saturating_sub(from));
            rest += if step.lane == lane { 0 } else { opening(step.lane, false) };
            from = from.max(step.until);
        }
        let (last_mark, state) = (from.saturating_sub(MARK), self.shared.visit.lock());
        let cost = state.latest.as_ref().map_or(0, |(_, cost)| cost.if_ended(last_mark));
        (cost + rest).saturating_sub(bytes_max(self.shared.lane))
    }

    /// Goes without a link for as long as saves what a new one on `lane` needs, and says if it did.
    /// A fault is paid for when it happens, or the visit's end would stand out minutes later.
    async fn pauses(&mut self, lane: Lane) -> bool {
        let debt = self.debt(lane, self.next_opening(lane) + RESERVE_BYTES);
        if debt == 0 || self.origin.is_none() {
            return false;
        }
        let rate = steady_bytes(lane, Mode::Active, Duration::from_secs(1));
        let pause = Duration::from_millis((debt * 1000).div_ceil(rate));
        self.shared.visit.lock().set_running(None);
        if pause >= VISIT_GAP_MAX {
            self.shared.mailbox.await_visit(None);
            self.guard = None;
        }
        self.until_age(self.age() + pause).await;
        true
    }

    async fn until_age(&self, age: Duration) {
        while self.age() < age {
            sleep(age.saturating_sub(self.age()).min(REVIEW_INTERVAL[0])).await;
        }
    }

    /// Waits for the mark `until`, or an earlier one if links that had to open again have used up
    /// the budget.
    async fn end_of_step(&self, lane: Lane, until: Duration) -> End {
        while self.age() < until && self.can_afford(lane, 0) {
            if self.debt(lane, 0) > 0 {
                return End::InDebt;
            }
            self.until_age(next_mark(self.age())).await;
        }
        End::StepDown
    }

    /// Keeps a link to `guard`, until that refuses or the visit is over.
    async fn run_with(&mut self, guard: Guard) {
        let mut detours = self.shared.guards.lock().others(&guard).into_iter().take(DETOURS_MAX);
        let (mut breaks, mut via, mut ushers) = (0, guard, Ushers::Expected);
        while let Some(step) = self.step().filter(|_| breaks < BREAKS_MAX) {
            if self.pauses(step.lane).await {
                continue;
            }
            let end = self.link(via, step.lane, ushers).await;
            match end.or_else(|error| if via == guard { Err(error) } else { Ok(End::NoUsher) }) {
                Ok(End::StepDown | End::InDebt) => {}
                // Each guard has other ushers. The steady circuits have none.
                Ok(End::NoUsher) => {
                    (via, ushers) =
                        detours.next().map_or((guard, Ushers::Awaited), |it| (it, Ushers::Sought));
                    self.shared.await_visit(step.lane);
                }
                Err(LinkError::Refused) => break,
                Err(_) => {
                    breaks += 1;
                    self.shared.visit.lock().set_running(None);
                    sleep(REDIAL_AFTER).await;
                    // If no guard can be reached, this one is not to blame.
                    while self.shared.guards.lock().active().is_none() {
                        self.shared.await_visit(step.lane);
                        sleep(REVIEW_INTERVAL[0]).await;
                    }
                }
            }
        }
        self.origin.get_or_insert(Stopwatch::start(self.shared, Duration::ZERO));
    }

    /// Runs one link, until it is time for a lower step. That is a new link, which also drops what
    /// the old one had queued on the line.
    async fn link(&mut self, guard: Guard, asked: Lane, ushers: Ushers) -> Result<End, LinkError> {
        let (shared, wants_brief) = (self.shared, self.wants_brief(asked));
        let dial = async {
            let mut stream = shared.host.dial(&guard.contact, Purpose::ClientLink).await?;
            let asked_at = Instant::now();
            let welcome = entry::visit(&mut *stream, asked, self.age(), wants_brief).await?;
            Ok::<_, LinkError>((stream, welcome, asked_at.elapsed()))
        };
        let detour = (VISIT_GAP_MAX / 2).max(shared.guards.lock().head_start());
        let patience = if ushers == Ushers::Sought { detour } else { DIAL_TIMEOUT };
        let (mut stream, welcome, round_trip) =
            timeout(patience, dial).await.map_err(io::Error::from)??;
        let (lane, now) = (welcome.lane, Instant::now());
        self.origin.get_or_insert_with(|| {
            shared.visit.lock().marked_at = Some(now + MARK.saturating_sub(welcome.since_mark));
            Stopwatch::start(shared, welcome.since_mark)
        });
        let end_of = |step: Option<Step>| step.map_or(Duration::ZERO, |it| it.until);
        let ends_at = now + end_of(steps(shared.lane).next_back()).saturating_sub(self.age());
        (self.lane, self.was_denied_brief) = (Some(lane), wants_brief && !welcome.is_brief);
        {
            let mut state = shared.visit.lock();
            state.set_running(Some(RunningVisit { lane, began: self.began, ends_at }));
            (state.lacks_paths, state.crowd) = (ushers != Ushers::Expected, Some(welcome.crowd));
        }
        stream.hold_batches(0);
        stream.expect_rate(lane.link_rate(Direction::Down));
        // A first tail that began off the beat would date the start.
        let takes_over = self.guard.replace(guard).is_some_and(|last| last != guard)
            && ushers == Ushers::Expected
            && shared.guards.lock().was_served_within(VISIT_GAP_MAX, now);
        let mut end =
            VisitLink::new(shared.clone(), guard, welcome, round_trip, takes_over, ushers);
        let waker = AtomicWaker::new();
        let until = end_of(steps(shared.lane).find(|step| step.lane == lane));
        let error = tokio::select! {
            biased;
            end = self.end_of_step(lane, until) => match end {
                End::StepDown => None,
                other => return Ok(other),
            },
            error = shelf_net::link::run(stream, &mut end, &waker) => Some(error),
        };
        self.lane = match error {
            // The step is over, or the guard needs the room, or the line is too slow.
            None | Some(LinkError::Refused) => lane.lower(),
            Some(LinkError::Unused) if end.lacks_ushers() => return Ok(End::NoUsher),
            Some(LinkError::Unused) => end.lane_that_fits(),
            Some(error) => return Err(error),
        };
        shared.await_visit(self.lane.unwrap_or(shared.lane));
        Ok(End::StepDown)
    }
}

fn opening(lane: Lane, is_brief: bool) -> u64 {
    opening_bytes(lane, Mode::Active, Opening::of_visit(lane, is_brief))
}

fn next_mark(age: Duration) -> Duration {
    MARK * (age.div_duration_f64(MARK) as u32 + 1)
}

/// Waits until a guard other than `last` is active, or is about to be.
async fn next_guard(shared: &Shared, last: Option<Guard>) -> Guard {
    loop {
        let guard = shared.guards.lock().likeliest(last.is_none());
        match guard.filter(|_| guard != last) {
            Some(guard) => return guard,
            None => sleep(2 * READY_POLL).await,
        }
    }
}

/// Waits until the steady link has needed a new connection since `moment`. So does a visit's, then.
async fn recalled(shared: &Shared, moment: Instant) {
    while !shared.guards.lock().has_recalled_since(moment) {
        sleep(2 * READY_POLL).await;
    }
}

impl Stopwatch {
    fn start(shared: &Shared, first_reading: Duration) -> Self {
        let slept_before = shared.host.platform().time_asleep();
        Self { first_reading, started: Instant::now(), slept_before }
    }

    fn read(self, shared: &Shared) -> Duration {
        let slept = shared.host.platform().time_asleep().saturating_sub(self.slept_before);
        self.first_reading + self.started.elapsed() + slept
    }
}

impl Shared {
    /// Whether a visit may be on, or about to begin. It ends on a mark, which does not date its start.
    pub(super) fn is_visiting(&self, online_at: Instant, now: Instant) -> bool {
        let state = self.visit.lock();
        state.record.is_some() && now < online_at + VISIT_GAP_MAX
            || state.marked_at.is_some_and(|at| now + MARK < at + WARM_FROM)
    }

    /// Charges a visit for a batch of any of the client's links, if that is opening or the first.
    pub(super) fn count_batch(&self, lane: Lane, schedule: &Schedule, is_first: bool) {
        if (is_first || schedule.is_opening())
            && let Some((_, cost)) = &mut self.visit.lock().latest
        {
            cost.add_batch(lane, schedule, is_first);
        }
    }

    /// Has fetches wait a little for a visit's tails on `lane`, unless the steady ones would join them.
    fn await_visit(&self, lane: Lane) {
        let waits = !self.publishes && !joins(self.lane.down_rate(), lane.down_rate());
        self.mailbox.await_visit(waits.then(|| Instant::now() + VISIT_GAP_MAX));
    }
}

impl RunningVisit {
    /// How much longer it lasts.
    pub fn time_left(&self) -> Duration {
        self.ends_at.saturating_duration_since(Instant::now())
    }
}

impl VisitState {
    pub fn new(record: Option<FastRecord>) -> Self {
        Self { record, ..Self::default() }
    }

    fn record(&self, lane: Lane) -> Option<FastRecord> {
        let record = self.record?;
        let latest = self.latest.as_ref().and_then(|(date, cost)| Some((*date, cost.bytes()?)));
        Some(latest.map_or(record, |(date, bytes)| record.with_visit(lane, date, bytes)))
    }

    fn set_running(&mut self, running: Option<RunningVisit>) {
        self.running = running;
        self.latest.iter_mut().for_each(|(_, cost)| cost.set_lane(running.map(|it| it.lane)));
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let state = &mut *self.shared.visit.lock();
        (state.record, state.latest, state.running) = (state.record(self.shared.lane), None, None);
        self.shared.mailbox.await_visit(None);
    }
}
