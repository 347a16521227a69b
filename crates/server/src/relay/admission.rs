//! Decides what new work fits, so that admitted clients keep their rate (R11).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_net::{identity::ServerId, lane::Lane};

use crate::Node;

/// Every client keeps two warm links beside its active one; the rest is for those being refused.
const LINKS_PER_CLIENT: u64 = 4;
/// Running and spare circuits over all of a client's links, with room for rebuilding.
const CIRCUITS_PER_CLIENT: u64 = 24;
/// One for each lane, and as many again that are dead but not yet noticed.
const LINKS_PER_NEIGHBOUR: u64 = 2 * Lane::ALL.len() as u64;

pub struct Admission {
    pub client_links: Quota,
    pub clients: Quota,
    pub circuits: Quota,
    pub refusals: Counter,
    /// Bytes a second that opening links send beyond their steady beat.
    pub openings: Quota,
    rate: Quota,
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
        let mut quota = |name, help, limit, taken: Gauge| {
            registry.register(name, help, taken.clone());
            Quota { taken, limit }
        };
        let rate = node.limits.lane_budget().unwrap_or(u64::MAX);
        let (links, circuits) = (clients * LINKS_PER_CLIENT, clients * CIRCUITS_PER_CLIENT);
        let admission = Self {
            client_links: quota("client_links", "Client links", links, Gauge::default()),
            clients: quota("clients", "Client links that are active", clients, Gauge::default()),
            circuits: quota(
                "circuits",
                "Running and spare circuits",
                circuits,
                node.circuits.clone(),
            ),
            rate: quota(
                "lane_rate_bytes",
                "Bytes a second promised to lanes",
                rate,
                Gauge::default(),
            ),
            openings: Quota::new(rate / 16),
            refusals: Counter::default(),
            neighbours: Mutex::default(),
        };
        let help = "Clients and circuits refused for lack of room";
        registry.register("relay_refusals", help, admission.refusals.clone());
        admission
    }

    /// Promises `rate` bytes a second. Fast lanes leave a quarter of the budget for readers.
    pub fn rate(&self, lane: Lane, rate: u64) -> Option<Share> {
        let kept_back = if lane.is_fast() { self.rate.limit / 4 } else { 0 };
        self.rate.take_leaving(rate, kept_back)
    }

    pub fn promised_rate(&self) -> u64 {
        self.rate.taken.get() as u64
    }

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

    pub fn take(&self, amount: u64) -> Option<Share> {
        self.take_leaving(amount, 0)
    }

    fn take_leaving(&self, amount: u64, kept_back: u64) -> Option<Share> {
        let share = Share { taken: self.taken.clone(), amount: amount as i64 };
        let before = self.taken.inc_by(share.amount) as u64;
        (before + amount <= self.limit - kept_back).then_some(share)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.taken.dec_by(self.amount);
    }
}
