//! Carries errands to couriers and their answers back, inside links that never change with them.
//!
//! Two halves meet only in [`pipe`]. The paced half keeps the links and knows nothing of demand:
//!
//! - [`link`] is the endpoint of a link on any lane. It says what it finds, as events.
//! - [`control`] turns events into actions, with no lock and no clock. It owns every decision
//!   about guards, lanes and visits.
//! - [`driver`] is the one task that dials and sleeps for them, and [`port`] joins the three.
//!
//! The other half ([`dispatch`]) spreads errands over whatever circuits are running, and cannot
//! touch a link.

mod broadcast;
mod control;
mod couriers;
mod dispatch;
mod driver;
mod early;
mod flow;
mod holding;
mod link;
pub mod paths;
mod patience;
mod pipe;
mod port;
mod rates;
mod roster_check;
mod status;
pub(crate) mod timing;
mod wakefulness;
mod weights;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use shelf_net::{
    errand::STORING_BANDWIDTH_MIN,
    host::{Host, Pool, Task},
    identity::ServerId,
    lane::{CIRCUITS_PER_LINK, Lane},
    link::schedule::opening_time,
    roster::Directory,
    time::{Instant, sleep},
};
use zeroize::Zeroizing;

pub(crate) use self::pipe::Cargo;
pub(crate) use self::weights::Weights;
use self::{
    broadcast::Heard,
    control::{Control, Profile, Report},
    dispatch::Dispatcher,
    driver::Driver,
    flow::Reach,
    pipe::{CircuitRole, Mailbox, Pipes},
    timing::{FULL_RATE_WAIT, READY_POLL},
    wakefulness::Wakefulness,
};
pub use self::{
    control::{FastRecord, GuardChanges, Hold, HoldError, Lowering, RunningVisit, Setbacks},
    flow::{CircuitHandle, Delivered, Failure, Flow, Route},
    pipe::SteadyPace,
    status::{Outage, State, Status},
};

/// Notes that a client asks guards other than its own for the roster on a day, counted from 1970.
/// It gives `false` if that day is noted already, or cannot be. The client then asks none (R8).
pub type BookScouting = Box<dyn Fn(u64) -> BoxFuture<'static, bool> + Send + Sync>;

/// What a carrier starts with.
pub struct Settings {
    pub lane: Lane,
    pub directory: Directory,
    /// Kept for months. It draws the client's guards, and its paths through each.
    pub secret: [u8; 32],
    /// What [`Carrier::guards`] last gave, if anything. Guards stay for as long as they are admitted.
    pub guards: Vec<ServerId>,
    /// The guards that its bridges lead to. If there are any, it uses no other.
    pub bridged: Vec<ServerId>,
    /// Whether it can reach only the guards that have a web address, as in a browser.
    pub by_web: bool,
    /// What [`Carrier::fast_record`] last gave. Without one the client is steady.
    pub fast_record: Option<FastRecord>,
    /// Whether it can publish. Its visits then carry only cover: a guard that could hurry its
    /// fetches could hurry the publish that follows one, and so recognise it (R23).
    pub publishes: bool,
    /// Whether to open no connection at all.
    pub offline: bool,
    /// It should keep its note wherever `secret` is kept.
    pub book_scouting: BookScouting,
}

impl Settings {
    /// For a steady client that has never run.
    pub fn new(lane: Lane, directory: Directory, secret: [u8; 32]) -> Self {
        Self {
            lane,
            directory,
            secret,
            guards: Vec::new(),
            bridged: Vec::new(),
            by_web: false,
            fast_record: None,
            publishes: false,
            offline: false,
            book_scouting: Box::new(|_| async { true }.boxed()),
        }
    }
}

/// Stops when the last clone, and the last [`Flow`], is dropped.
#[derive(Clone)]
pub struct Carrier {
    shared: Arc<Shared>,
    _dispatcher: Arc<Task>,
    /// The tasks that keep its links.
    links: Arc<Mutex<Vec<Task>>>,
}

struct Shared {
    host: Host,
    /// The lane that it was started on.
    lane: Lane,
    publishes: bool,
    directory: Directory,
    secret: Zeroizing<[u8; 32]>,
    offline: bool,
    bridged: Vec<ServerId>,
    by_web: bool,
    book_scouting: BookScouting,
    /// The driver keeps these two up to date.
    report: Mutex<Report>,
    guards: Mutex<Vec<ServerId>>,
    mailbox: Arc<Mailbox>,
    wishes: tokio::sync::mpsc::Sender<holding::Wish>,
    /// The circuits of the steady links.
    pipes: Pipes,
    wakefulness: Mutex<Wakefulness>,
    heard: Arc<Mutex<Heard>>,
    /// Those of a visit. They are listed apart, so that they affect no steady link (R8).
    visit_pipes: Pipes,
}

impl Shared {
    fn report(&self) -> Report {
        *self.report.lock()
    }

    fn woke_at(&self) -> Instant {
        self.wakefulness.lock().woke_at(Instant::now(), self.host.platform().time_asleep())
    }

    /// Whether `courier` is admitted with the bandwidth that an upload needs.
    fn can_store(&self, courier: &ServerId) -> bool {
        let roster = self.directory.current();
        roster.admitted(courier).is_some_and(|it| it.bandwidth >= STORING_BANDWIDTH_MIN)
    }

    fn pipes_for(&self, role: CircuitRole) -> &Pipes {
        match role {
            CircuitRole::LongLived | CircuitRole::ShortLived => &self.pipes,
            CircuitRole::Relief | CircuitRole::Keys | CircuitRole::Unused => &self.visit_pipes,
        }
    }
}

impl Carrier {
    /// Starts to dial its guards, and does not wait for them.
    pub fn start(host: Host, settings: Settings) -> Self {
        let Settings {
            lane,
            directory,
            secret,
            guards,
            bridged,
            by_web,
            fast_record,
            publishes,
            offline,
            book_scouting,
        } = settings;
        let now = Instant::now();
        let asleep = host.platform().time_asleep();
        let dials_directly = host.platform().dials_directly();
        let profile =
            Profile { lane, publishes, dials_directly, fast_record, date: host.unix_time() };
        let dice = host.clone();
        let control = Control::new(profile, Box::new(move || dice.rng()), asleep, now);
        let (mailbox, inbox) = Mailbox::new();
        let (wishes, drivers_wishes) = tokio::sync::mpsc::channel(1);
        let shared = Arc::new(Shared {
            host: host.clone(),
            lane,
            publishes,
            directory,
            secret: Zeroizing::new(secret),
            offline,
            bridged,
            by_web,
            book_scouting,
            report: Mutex::new(control.report(now)),
            guards: Mutex::default(),
            mailbox: mailbox.clone(),
            wishes,
            pipes: Pipes::new(),
            wakefulness: Mutex::new(Wakefulness::new(now, asleep)),
            heard: Heard::new(),
            visit_pipes: Pipes::new(),
        });
        let driver = Driver::new(shared.clone(), control, &guards, drivers_wishes);
        let dispatcher = host.spawn_owned(Pool::Work, Dispatcher::new(lane, mailbox).run(inbox));
        // A task's own copy must not hold the tasks, or they would never stop.
        let bare = Self { shared, _dispatcher: Arc::new(dispatcher), links: Arc::default() };
        let mut tasks = Vec::new();
        if !offline {
            tasks.push(host.spawn_owned(Pool::Paced, driver.run()));
        }
        if fast_record.is_some() && !offline {
            tasks.push(host.spawn_owned(Pool::Paced, roster_check::supervise(bare.clone())));
        }
        Self { links: Arc::new(Mutex::new(tasks)), ..bare }
    }

    /// Ends every link for good, for a client that is stopping and may be slow to save.
    pub fn hang_up(&self) {
        self.links.lock().clear();
    }

    /// Waits until a fetch can run, and briefly for the rest of the lane. Never gives up.
    pub async fn ready(&self) {
        let mut usable_for = Duration::ZERO;
        loop {
            let status = self.status();
            if status.circuits >= self.lane().links() * CIRCUITS_PER_LINK && !self.is_opening()
                || status.ready && usable_for >= FULL_RATE_WAIT
            {
                let flows_at = self.shared.pipes.all().iter().map(|pipe| pipe.flows_at).max();
                return shelf_net::time::sleep_until(flows_at.unwrap_or_else(Instant::now)).await;
            }
            usable_for += READY_POLL * u32::from(status.ready);
            sleep(READY_POLL).await;
        }
    }

    /// Whether a slow lane's links still send more than their steady rate, to build circuits.
    fn is_opening(&self) -> bool {
        let opened = self.shared.report().last_opened.filter(|_| !self.lane().is_fast());
        opened.is_some_and(|at| at.elapsed() < opening_time(self.lane()))
    }

    /// The time since `start`, or since the process last woke from a freeze if that is less.
    /// Limits that give work up are measured with this, so that a sleeping laptop fails nothing.
    pub fn awake_since(&self, start: Instant) -> Duration {
        start.elapsed().min(self.shared.wakefulness.lock().observe(Instant::now()))
    }

    /// What its guards have broadcast.
    pub(crate) fn heard(&self) -> parking_lot::MutexGuard<'_, Heard> {
        self.shared.heard.lock()
    }

    /// The client's guards, best first, to be kept for its next start. Never log them (R15).
    pub fn guards(&self) -> Vec<ServerId> {
        self.shared.guards.lock().clone()
    }

    /// Why it has left guards so far.
    pub fn guard_changes(&self) -> GuardChanges {
        self.shared.report().changes
    }

    /// Whether it was started [offline](Settings::offline).
    pub fn stays_offline(&self) -> bool {
        self.shared.offline
    }

    /// The lane that it was started on or that it holds, or a step lower while servers have no room for that.
    pub fn lane(&self) -> Lane {
        self.shared.report().lane
    }

    /// The roster, which guards keep up to date.
    pub fn directory(&self) -> &Directory {
        &self.shared.directory
    }

    /// The machine that it runs on.
    pub fn host(&self) -> &Host {
        &self.shared.host
    }

    /// The distinct couriers of the circuits that are running now, private ones aside.
    pub fn couriers(&self) -> Vec<ServerId> {
        let mut couriers: Vec<_> = {
            let pipes = self.shared.pipes.all().into_iter();
            pipes.filter(|pipe| pipe.owner.get().is_none()).map(|pipe| pipe.courier()).collect()
        };
        couriers.sort();
        couriers.dedup();
        couriers
    }

    /// Guard, middle and courier of each running circuit. For measurements; never log it (R15).
    pub fn paths(&self) -> Vec<[ServerId; 3]> {
        self.shared.pipes.all().iter().map(|pipe| pipe.hops).collect()
    }

    /// One transfer's share of the steady lane. A guard cannot hurry it by granting a visit,
    /// so it suits whatever others can see the end of: publishes, posts and draws (R23).
    pub fn flow(&self) -> Flow {
        Flow::new(self.clone(), false, Reach::Steady)
    }

    /// For as long as a publish or a post runs. If fetches left the steady lane to it only when
    /// a visit is granted, a guard could still hurry it by granting one (R23).
    pub fn steady_pace(&self) -> SteadyPace {
        self.shared.mailbox.steady_pace()
    }

    /// One fetch's share of the fastest circuits that there are.
    pub fn visit_flow(&self) -> Flow {
        Flow::new(self.clone(), false, Reach::Fastest)
    }

    /// A flow that only takes the place of cover.
    pub fn idle_flow(&self) -> Flow {
        Flow::new(self.clone(), true, Reach::Steady)
    }

    /// The running circuits that a timer will soon replace: one on each active link.
    pub fn short_lived(&self) -> Vec<CircuitHandle> {
        self.circuits(CircuitRole::ShortLived)
    }

    /// The running circuits that keep their courier for half an hour or more, once their leg has
    /// settled: one on each active link.
    pub fn long_lived(&self) -> Vec<CircuitHandle> {
        self.circuits(CircuitRole::LongLived)
    }

    /// A visit's running circuits. Each lasts a few seconds, and has a courier that is drawn anew.
    pub fn visit_circuits(&self) -> Vec<CircuitHandle> {
        self.circuits(CircuitRole::Keys)
    }

    fn circuits(&self, role: CircuitRole) -> Vec<CircuitHandle> {
        let pipes = self.shared.pipes_for(role).all().into_iter();
        let open = pipes.filter(|pipe| pipe.role == role && pipe.owner.get().is_none());
        open.map(|pipe| CircuitHandle { carrier: self.clone(), pipe }).collect()
    }

    /// A flow that only takes the place of cover on `circuit`. Its errands ignore their route, are
    /// never asked elsewhere, and fail with [`Failure::CourierGone`] once the circuit is replaced.
    pub fn flow_on(&self, circuit: &CircuitHandle) -> Flow {
        Flow::new(self.clone(), true, Reach::Only(circuit.serial()))
    }

    /// Like [`Self::flow_on`], with a fair share of the circuit.
    pub fn prompt_flow_on(&self, circuit: &CircuitHandle) -> Flow {
        Flow::new(self.clone(), false, Reach::Only(circuit.serial()))
    }

    /// Waits for the next short-lived circuit, and keeps every other flow off it for its whole life.
    /// That takes half of a link from them. Errands fail as those of [`Self::flow_on`] do.
    pub async fn private_flow(&self) -> Flow {
        Flow::private(self.clone()).await
    }

    /// Stops using a courier that gave a wrong answer where another gave the right one.
    ///
    /// Its tail is replaced on a beat, some random time later. The middle sees
    /// that, so nothing that a mere file can cause may lead here.
    pub fn distrust(&self, courier: ServerId) {
        let pipes = [self.shared.pipes.all(), self.shared.visit_pipes.all()].concat();
        pipes.iter().filter(|pipe| pipe.courier() == courier).for_each(|pipe| pipe.distrust());
    }
}
