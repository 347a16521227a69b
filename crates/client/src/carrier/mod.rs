//! Carries errands to couriers and their answers back, inside links that never change with them.
//!
//! Two halves meet only in [`pipe`]. The paced half ([`guards`], [`guard_link`], [`circuit`])
//! keeps the links and knows nothing of demand. The other ([`dispatch`]) spreads errands over
//! whatever circuits are running, and cannot touch a link.

mod circuit;
mod dispatch;
mod flow;
mod guard_link;
mod guard_set;
mod guards;
mod liveness;
pub mod paths;
mod patience;
mod pipe;
mod status;
mod timing;
mod wakefulness;
mod weights;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::{
    host::{Host, Pool, Task},
    identity::ServerId,
    lane::{CIRCUITS_PER_LINK, Lane},
    link::schedule::opening_time,
    roster::Directory,
};
use tokio::time::{Instant, sleep};
use zeroize::Zeroizing;

use self::{
    dispatch::Dispatcher,
    guard_set::GuardSet,
    pipe::{Mailbox, Pipes},
    timing::{FULL_RATE_WAIT, READY_POLL},
    wakefulness::Wakefulness,
};
pub use self::{
    flow::{CircuitHandle, Delivered, Failure, Flow, Route},
    status::{Outage, State, Status},
};

/// What a carrier starts with.
pub struct Settings {
    pub lane: Lane,
    pub directory: Directory,
    /// Kept for months. It draws the client's guards, and its paths through each.
    pub secret: [u8; 32],
    /// What [`Carrier::guards`] last gave, if anything. Guards stay for as long as they are admitted.
    pub guards: Vec<ServerId>,
    /// Whether to tell guards only roughly how old our roster is. The exact age could match this
    /// client to the one that last left from the same home under another secret.
    pub hides_last_visit: bool,
}

impl Settings {
    /// For a client that has never run.
    pub fn new(lane: Lane, directory: Directory, secret: [u8; 32]) -> Self {
        Self { lane, directory, secret, guards: Vec::new(), hides_last_visit: false }
    }
}

/// Stops when the last clone, and the last [`Flow`], is dropped.
#[derive(Clone)]
pub struct Carrier {
    shared: Arc<Shared>,
    _tasks: Arc<[Task; 2]>,
}

struct Shared {
    host: Host,
    lane: Lane,
    directory: Directory,
    secret: Zeroizing<[u8; 32]>,
    hides_last_visit: bool,
    guards: Mutex<GuardSet>,
    mailbox: Arc<Mailbox>,
    pipes: Pipes,
    wakefulness: Mutex<Wakefulness>,
}

impl Carrier {
    /// Starts to dial its guards, and does not wait for them.
    pub fn start(host: Host, settings: Settings) -> Self {
        let Settings { lane, directory, secret, guards, hides_last_visit } = settings;
        let (mailbox, inbox) = Mailbox::new();
        let shared = Arc::new(Shared {
            host: host.clone(),
            lane,
            directory,
            secret: Zeroizing::new(secret),
            hides_last_visit,
            guards: Mutex::new(GuardSet::new(lane, Instant::now())),
            mailbox: mailbox.clone(),
            pipes: Pipes::new(),
            wakefulness: Mutex::new(Wakefulness::new(Instant::now())),
        });
        let generation = shared.directory.generation();
        guards::renew(&shared, &guards);
        let tasks = [
            host.spawn_owned(Pool::Paced, guards::supervise(shared.clone(), generation)),
            host.spawn_owned(Pool::Work, Dispatcher::new(lane, mailbox).run(inbox)),
        ];
        Self { shared, _tasks: Arc::new(tasks) }
    }

    /// Waits until a fetch can run, and briefly for the rest of the lane. Never gives up.
    pub async fn ready(&self) {
        let mut usable_for = Duration::ZERO;
        loop {
            let status = self.status();
            if status.circuits >= self.lane().links() * CIRCUITS_PER_LINK && !self.is_opening()
                || status.ready && usable_for >= FULL_RATE_WAIT
            {
                return;
            }
            usable_for += READY_POLL * u32::from(status.ready);
            sleep(READY_POLL).await;
        }
    }

    /// Whether a slow lane's links still send more than their steady rate, to build circuits.
    fn is_opening(&self) -> bool {
        let opened = self.shared.guards.lock().last_opened().filter(|_| !self.lane().is_fast());
        opened.is_some_and(|at| at.elapsed() < opening_time(self.lane()))
    }

    /// The time since `start`, or since the process last woke from a freeze if that is less.
    /// Limits that give work up are measured with this, so that a sleeping laptop fails nothing.
    pub fn awake_since(&self, start: Instant) -> Duration {
        start.elapsed().min(self.shared.wakefulness.lock().observe(Instant::now()))
    }

    /// The client's guards, best first, to be kept for its next start. Never log them (R15).
    pub fn guards(&self) -> Vec<ServerId> {
        self.shared.guards.lock().ids()
    }

    /// The lane that it was started on.
    pub fn lane(&self) -> Lane {
        self.shared.lane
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

    /// One transfer's share of the lane.
    pub fn flow(&self) -> Flow {
        Flow::new(self.clone(), false, None)
    }

    /// A flow that only takes the place of cover.
    pub fn idle_flow(&self) -> Flow {
        Flow::new(self.clone(), true, None)
    }

    /// The running circuits that a timer will soon replace: one on each active link.
    pub fn short_lived(&self) -> Vec<CircuitHandle> {
        self.circuits(false)
    }

    /// The running circuits that last for half an hour or more: one on each active link.
    pub fn long_lived(&self) -> Vec<CircuitHandle> {
        self.circuits(true)
    }

    fn circuits(&self, long_lived: bool) -> Vec<CircuitHandle> {
        let pipes = self.shared.pipes.all().into_iter();
        let open =
            pipes.filter(|pipe| pipe.is_long_lived == long_lived && pipe.owner.get().is_none());
        open.map(|pipe| CircuitHandle { carrier: self.clone(), pipe }).collect()
    }

    /// A flow that only takes the place of cover on `circuit`. Its errands ignore their route, are
    /// never asked elsewhere, and fail with [`Failure::CourierGone`] once the circuit is replaced.
    pub fn flow_on(&self, circuit: &CircuitHandle) -> Flow {
        Flow::new(self.clone(), true, Some(circuit.serial()))
    }

    /// Waits for the next short-lived circuit, and keeps every other flow off it for its whole life.
    /// That takes half of a link from them. Errands fail as those of [`Self::flow_on`] do.
    pub async fn private_flow(&self) -> Flow {
        Flow::private(self.clone()).await
    }

    /// Stops using a courier that gave a wrong answer where another gave the right one.
    ///
    /// Its circuit ends some random time later, as if the courier had failed. The guard sees
    /// that, so nothing that a mere file can cause may lead here.
    pub fn distrust(&self, courier: ServerId) {
        for pipe in self.shared.pipes.all().iter().filter(|pipe| pipe.courier() == courier) {
            pipe.distrust();
        }
    }
}
