//! Puts a server together from its parts.

use std::{future::ready, sync::Arc};

use prometheus_client::{
    encoding::text,
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_net::{
    host::{Host, Pool, Task},
    identity::Identity,
    roster::{Directory, House},
    rpc::Router,
};
use shelf_node::{
    Limits, Node,
    savings::{self, SavingsFile},
};
use shelf_relay::{
    courier::Courier,
    relay::{Answers, Relay},
};
use shelf_storage::{
    farewell::Leaver,
    fitness::Fitness,
    holder::{Holder, Space},
    repair::{Charge, Repair, drain::Drainer},
    spares::{EarlierRoster, SpareDuty, Spares},
};
use shelf_store::{Records, Store};

use crate::{
    condition,
    control::{Inspect, NO_STORE, Retire, Status},
    door::{self, Door},
    usage,
};

pub struct Config {
    pub identity: Arc<Identity>,
    pub directory: Directory,
    pub store: Arc<Store>,
    /// Where the notices of feeds are kept.
    pub notices: Records,
    /// Where a witness keeps spent tokens.
    pub spent: Records,
    pub earlier_roster: EarlierRoster,
    pub limits: Limits,
}

/// A running server. It takes no more connections once dropped.
pub struct Server {
    parts: Arc<Parts>,
    door: Arc<Door>,
    _greeting: Task,
}

struct Parts {
    node: Arc<Node>,
    holder: Arc<Holder>,
    courier: Arc<Courier>,
    repair: Arc<Repair>,
    drainer: Arc<Drainer>,
    leaver: Arc<Leaver>,
    is_unlisted: Gauge,
    has_no_store: Gauge,
    registry: Registry,
}

impl Server {
    pub fn start(host: Host, config: Config) -> Self {
        Self::start_with(host, config, Registry::default())
    }

    /// Like [`Self::start`], adding its metrics to the caller's own.
    pub fn start_with(host: Host, config: Config, registry: Registry) -> Self {
        Self::start_answering(host, config, registry, |courier| courier)
    }

    /// Like [`Self::start_with`], with `wrap` between circuits and the courier. Tests lie there.
    pub fn start_answering(
        host: Host,
        config: Config,
        mut registry: Registry,
        wrap: impl FnOnce(Arc<Courier>) -> Arc<dyn Answers>,
    ) -> Self {
        let Config { identity, directory, store, notices, spent, earlier_roster, limits } = config;
        let node = Node::new(host.clone(), identity, directory, limits);
        node.savings.iter().for_each(|it| it.register(&mut registry));
        let mut router = Router::new();
        let holder = Holder::new(node.clone(), store, &mut registry);
        holder.routes(&mut router);
        let fitness = Fitness::start(node.clone(), holder.clone(), &mut registry);
        let notices = shelf_feedstore::notices::load(&node, notices);
        let courier = Courier::with_notices(node.clone(), Arc::downgrade(&notices), &mut registry);
        let relay =
            Relay::new(node.clone(), wrap(courier.clone()), notices.bulletin(), &mut registry);
        let repair = Repair::start(node.clone(), holder.clone(), &mut router, &mut registry);
        Spares::start(
            &node,
            holder.clone(),
            repair.clone(),
            earlier_roster,
            &mut router,
            &mut registry,
        );
        let drainer = Drainer::start(repair.clone(), &mut router);
        let leaver = Leaver::start(node.clone(), holder.clone(), &mut router, &mut registry);
        shelf_feedstore::notices::start(notices, &mut router, &mut registry);
        shelf_relay::depot::route(node.clone(), holder.store().is_empty(), &mut router);
        shelf_node::gossip::start(&node, &mut router);
        usage::routes(&node, &holder, &relay, &mut router);
        condition::route(node.clone(), holder.clone(), repair.clone(), &mut router);
        shelf_witness::start(&node, spent, &mut router, &mut registry);
        courier.routes(&mut router);
        let (gatekeeper, calls) = (node.clone(), Counter::<u64>::default());
        registry.register("calls", "Calls of all kinds that came in", calls.clone());
        let is_unlisted = Gauge::default();
        let help = "1 while the stewards do not list this server";
        registry.register("unlisted_alarm", help, is_unlisted.clone());
        let has_no_store = Gauge::default();
        registry.register(NO_STORE, "1 while a holder has a guard's store", has_no_store.clone());
        let listener = fitness.clone();
        router.filter(move |peer, kind| {
            calls.inc();
            listener.heard_from(peer);
            door::allows(&gatekeeper, peer, kind)
        });

        let router = Arc::new(router);
        node.peers.set_local(router.clone());
        let parts = Arc::new(Parts {
            node: node.clone(),
            holder,
            courier,
            repair,
            drainer,
            leaver,
            is_unlisted,
            has_no_store,
            registry,
        });
        let door = Door::new(node, fitness, relay, router, parts.control());
        Self { parts, _greeting: host.spawn_owned(Pool::Work, door.clone().run()), door }
    }

    /// Lets in the bridges that this server has signed, but for these. Only the first call counts.
    pub fn admit_bridges_except(&self, revoked: Vec<shelf_net::source::BridgeId>) {
        let _ = self.door.revoked_bridges.set(revoked);
    }

    /// Lets a server with a plan and a port burst: see [`savings::start`]. Call it once.
    pub fn keep_savings(&self, file: SavingsFile, release: impl Fn(i64) + Send + 'static) {
        savings::start(&self.parts.node, file, release);
    }

    /// For tools that run errands with no circuit.
    pub fn courier(&self) -> &Arc<Courier> {
        &self.parts.courier
    }

    /// For tools that put a block straight on the disk: gives its spare copies, as a seal would.
    pub fn give_spare_copies(&self, position: u64) {
        shelf_storage::spares::note_new_block(&self.parts.holder, position);
    }

    /// What it still owes for spare copies.
    pub fn spare_duty(&self) -> SpareDuty {
        condition::spare_duty(&self.parts.holder)
    }

    /// The metrics as OpenMetrics text.
    pub fn metrics_text(&self) -> String {
        self.parts.metrics_text()
    }

    pub fn status(&self) -> Status {
        self.parts.status()
    }

    /// Whether repair has blocks to fetch, or has used up what it may send.
    pub fn is_repairing(&self) -> bool {
        self.parts.repair.is_busy()
    }

    /// The copies that it has taken on one operator's word.
    pub fn charges(&self) -> Vec<Charge> {
        self.parts.repair.charges()
    }

    /// Has it tell the stewards what `read` gives, when they ask for its volunteer's latest request.
    pub fn read_request_with(
        &self,
        read: impl Fn() -> Option<shelf_steward::steward::Request> + Send + Sync + 'static,
    ) {
        *self.parts.node.request.lock() = Some(Arc::new(read));
    }

    /// Hands every block over. Each leaves only once three other servers have signed for it.
    pub fn retire(&self) {
        self.parts.retire();
    }
}

impl Parts {
    fn control(self: &Arc<Self>) -> Router {
        let mut router = Router::new();
        let parts = self.clone();
        router.route::<Inspect>(move |_, _| ready((parts.status(), parts.metrics_text())));
        let parts = self.clone();
        router.route::<Retire>(move |_, _| {
            parts.retire();
            ready(())
        });
        router
    }

    fn status(&self) -> Status {
        let Self { node, holder, .. } = self;
        holder.take_stock();
        Status {
            house: node.house(),
            roster_servers: node.directory.current().len(),
            blocks: holder.store().len(),
            slots: holder.store().slots(),
            publish_room: holder.room(Space::Publish),
            disk: holder.disk_state(),
            retiring: holder.is_retiring(),
            remains: if holder.is_retiring() { holder.unsaved_len() } else { 0 },
            waits: self.leaver.waits(),
            delays: self.repair.delays(),
            drain: self.drainer.progress(),
        }
    }

    fn metrics_text(&self) -> String {
        let (house, store) = (self.node.house(), self.holder.store());
        self.is_unlisted.set(house.is_none().into());
        let is_holder = house.is_some_and(|it| it != House::Guard);
        let is_given_up = store.is_unused() && store.room() == 0;
        self.has_no_store.set((is_holder && (store.slots() == 1 || is_given_up)).into());
        let mut metrics = String::new();
        text::encode(&mut metrics, &self.registry).expect("a string takes any text");
        metrics
    }

    fn retire(&self) {
        self.holder.retire();
        self.node.retirement.begin();
    }
}
