//! Decides what new work fits, so that admitted clients keep their rate (R11).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_net::{identity::ServerId, lane::Lane, roster::House};
use shelf_node::Node;

use super::{
    backlog::Backlog,
    bandwidth::{Bandwidth, Priority},
};

/// Every client keeps two warm links beside its active one; the rest is for those being refused,
/// and for those whose own guard has failed.
const LINKS_PER_CLIENT: u64 = 5;
/// Running and spare circuits over all of a client's links, with the same room to spare.
const CIRCUITS_PER_CLIENT: u64 = 30;
/// One for each lane, and as many again that are dead but not yet noticed.
const LINKS_PER_NEIGHBOUR: u64 = 2 * (Lane::ALL.len() + Lane::SPARE.len()) as u64;

/// A server's quotas for links, circuits and bandwidth.
pub struct Admission {
    pub client_links: Quota,
    /// Only counts them. Each has a loan, and `bandwidth` limits those.
    pub fast_links: Quota,
    pub circuits: Quota,
    pub bandwidth: Bandwidth,
    pub backlog: Backlog,
    pub refusals: Counter,
    /// Bytes a second that opening links send beyond their steady beat.
    openings: Quota,
    clients: Quota,
    /// The part of `clients` that is kept for those whose own guard has failed.
    clients_reserved: u64,
    neighbours: Mutex<BTreeMap<ServerId, Quota>>,
}

/// A limit, and how much of it is taken.
pub struct Quota {
    taken: Gauge,
    limit: u64,
}

/// Part of a [`Quota`], given back on drop.
pub struct Share {
    taken: Gauge,
    amount: i64,
}

impl Admission {
    pub fn new(node: &Node, registry: &mut Registry) -> Self {
        let clients = node.limits.clients_max as u64;
        let backlog = Backlog::new(&node.limits, registry);
        let mut quota = |name, help, limit, taken: Gauge| {
            registry.register(name, help, taken.clone());
            Quota { taken, limit }
        };
        let (links, circuits) = (clients * LINKS_PER_CLIENT, clients * CIRCUITS_PER_CLIENT);
        let (clients_reserved, active) = (clients.div_ceil(3), "Client links that are active");
        let admission = Self {
            client_links: quota("client_links", "Client links", links, Gauge::default()),
            fast_links: quota("fast_links", "Links of visits", u64::MAX, Gauge::default()),
            clients: quota("clients", active, clients + clients_reserved, Gauge::default()),
            clients_reserved,
            circuits: quota(
                "circuits",
                "Running and spare circuits",
                circuits,
                node.circuits.clone(),
            ),
            bandwidth: Bandwidth::new(node),
            backlog,
            openings: Quota::new(node.limits.opening_budget().unwrap_or(u64::MAX)),
            refusals: Counter::default(),
            neighbours: Mutex::default(),
        };
        let Bandwidth { budget, allotted, revocations, spare, bill, .. } =
            admission.bandwidth.clone();
        spare.register(registry);
        let help = "Bytes a second that lanes and visits may have, or 0 for no limit";
        registry.register("lane_budget_bytes", help, budget);
        registry.register("lane_rate_bytes", "Bytes a second promised to lanes", allotted);
        let help = "Bytes a second that a monthly plan pays for links, beyond their grants";
        registry.register("lane_overhead_bytes", help, bill.overhead);
        let help = "Links and circuits that gave way to slower lanes";
        registry.register("relay_revocations", help, revocations);
        let help = "Clients and circuits refused for lack of room";
        registry.register("relay_refusals", help, admission.refusals.clone());
        admission
    }

    /// A place for one more active client link.
    pub fn client(&self, priority: Priority) -> Option<Share> {
        let kept_back = if priority == Priority::Newcomer { self.clients_reserved } else { 0 };
        self.clients.take_within(1, self.clients.limit - kept_back)
    }

    /// About how many clients the network has, if other guards are as busy for their size.
    pub fn crowd(&self, node: &Node) -> u64 {
        let roster = node.directory.current();
        let all: f64 = roster.house(House::Guard).iter().map(|it| it.bandwidth as f64).sum();
        let own = roster.admitted(&node.id).map_or(all, |it| it.bandwidth as f64);
        (self.clients.taken.get() as f64 * all / own.max(1.0)) as u64
    }

    /// Room for a link to open at `rate` beyond its steady beat. Openings may also borrow a quarter
    /// of what is unallotted, so that an empty guard can take in a crowd.
    pub fn opening(&self, node: &Node, rate: u64) -> Option<Share> {
        let borrowed = self.bandwidth.unallotted(node) / 4;
        self.openings.take_within(rate, self.openings.limit.saturating_add(borrowed))
    }

    /// A place for one more link from the neighbour `peer`.
    pub fn relay_link(&self, peer: ServerId) -> Option<Share> {
        let mut neighbours = self.neighbours.lock();
        neighbours.retain(|_, quota| quota.taken.get() > 0);
        neighbours.entry(peer).or_insert_with(|| Quota::new(LINKS_PER_NEIGHBOUR)).take(1)
    }
}

impl Quota {
    fn new(limit: u64) -> Self {
        Self { taken: Gauge::default(), limit }
    }

    /// The most that can be taken.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// Whether any is left.
    pub fn has_room(&self) -> bool {
        (self.taken.get() as u64) < self.limit
    }

    /// A share of `amount`, if that much is left.
    pub fn take(&self, amount: u64) -> Option<Share> {
        self.take_within(amount, self.limit)
    }

    fn take_within(&self, amount: u64, limit: u64) -> Option<Share> {
        let share = Share { taken: self.taken.clone(), amount: amount as i64 };
        let before = self.taken.inc_by(share.amount) as u64;
        (before + amount <= limit).then_some(share)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.taken.dec_by(self.amount);
    }
}
