//! One bound on the cells that wait for all of a server's links (R11).
//!
//! No link may queue more for each of its circuits than the server has left (a dynamic threshold,
//! as in a switch with shared memory). So the longest queues end first, and a link that keeps up
//! still finds room.

use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_node::Limits;

const BYTES_MAX: u64 = 64 << 20;

/// What one link has queued, as a part of the server's total.
pub struct Backlog {
    total: Gauge,
    total_max: i64,
    own: i64,
}

impl Backlog {
    /// A server's empty backlog. A port of over 1 Gbit/s gets half a second of its rate.
    pub fn new(limits: &Limits, registry: &mut Registry) -> Self {
        let total = Gauge::default();
        registry.register("relay_queued_bytes", "Bytes that wait for links", total.clone());
        let total_max = BYTES_MAX.max(limits.bandwidth.unwrap_or(0) / 2) as i64;
        Self { total, total_max, own: 0 }
    }

    /// An empty part of the same total.
    pub fn for_link(&self) -> Self {
        Self { total: self.total.clone(), total_max: self.total_max, own: 0 }
    }

    /// Notes that the link now has `bytes` queued.
    pub fn set(&mut self, bytes: usize) {
        let change = bytes as i64 - std::mem::replace(&mut self.own, bytes as i64);
        self.total.inc_by(change);
    }

    /// What cells for a quiet client must leave free. Every busy link queues a whole batch at
    /// once, and one that finds no room ends with all of its circuits (B3340).
    pub fn kept_for_links(&self) -> usize {
        self.total_max as usize / 4
    }

    /// Whether a link with so many running `circuits` may queue `bytes` more.
    pub fn has_room(&self, bytes: usize, circuits: usize) -> bool {
        let left = self.total_max - self.total.get() - bytes as i64;
        self.own / circuits.max(1) as i64 <= left
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.set(0);
    }
}
