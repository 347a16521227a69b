//! Works out what a monthly plan pays for links beyond their grants: headers, links that carry no
//! circuit, and all that neighbours send.
//!
//! It goes by the sizes of batches, and not by the system's count of packets. That includes packets
//! which a busy port has lost, so links' rates would follow reads (R7). See journal/links-on-a-plan.md.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use prometheus_client::metrics::gauge::Gauge;
use shelf_net::lane::Lane;
use shelf_node::{LaneRates, plan::Plan};

/// What one packet holds, and what Ethernet, IPv6 and TCP add to it.
const PACKET_BYTES: usize = 1428;
const HEADER_BYTES: usize = 90;
/// What one TLS record holds, and what it adds.
const RECORD_BYTES: usize = 16 * 1024;
const RECORD_HEADER_BYTES: usize = 22;
/// What a connection's beginning and end take each way.
const HANDSHAKE_BYTES: u64 = 2500;
/// Overheads are averaged over about this long, which evens out links that come and go.
const MEAN_TIME: Duration = Duration::from_secs(10);

/// One server's overheads, in planned bytes a second. With no plan they stay at 0.
#[derive(Clone, Default)]
pub struct Bill {
    /// What links of steady lanes cost beyond their grants and spare circuits.
    pub steady_overhead: Gauge,
    /// The same for all links.
    pub overhead: Gauge,
    /// What links have booked for spare circuits, which they give up before any grant must go.
    pub spare_circuits: Gauge,
    steady_bytes: Arc<Counts>,
    visits_bytes: Arc<Counts>,
}

/// Bytes sent and received since the last settling, with their headers.
#[derive(Default)]
struct Counts([AtomicU64; 2]);

/// One link's part of the [`Bill`].
pub struct LinkBill {
    /// `None` with no plan.
    counts: Option<Arc<Counts>>,
    received: usize,
}

impl Bill {
    /// Begins to count a new link.
    pub fn for_link(&self, plan: Option<Plan>, lane: Lane) -> LinkBill {
        let counts = if lane.is_spare() { &self.visits_bytes } else { &self.steady_bytes };
        let counts = plan.map(|_| counts.clone());
        counts.iter().for_each(|it| it.add([HANDSHAKE_BYTES; 2]));
        LinkBill { counts, received: 0 }
    }

    /// Compares what links have moved in `time` with what they have booked, and books the rest.
    pub fn settle(&self, plan: Plan, rates: &LaneRates, time: Duration) {
        let [steady, visits] = [&self.steady_bytes, &self.visits_bytes].map(|it| it.take());
        let all = [steady[0] + visits[0], steady[1] + visits[1]];
        let follow = |mean: &Gauge, bytes, booked: i64| {
            // In bytes, so that a time of 0 needs no care.
            let beyond =
                plan.cost(bytes) as f64 - (booked + mean.get()) as f64 * time.as_secs_f64();
            let change = beyond / MEAN_TIME.max(time).as_secs_f64();
            mean.set((mean.get() + change.floor() as i64).max(0));
        };
        let (allotted, lent, spare) =
            (rates.allotted.get(), rates.lent.get(), self.spare_circuits.get());
        follow(&rates.excess, all, allotted + lent + rates.padding.get());
        follow(&self.overhead, all, allotted + lent + spare);
        follow(&self.steady_overhead, steady, allotted + spare);
    }

    /// The part of the overhead that steady lanes make room for. Visits give way first.
    pub fn on_steady_lanes(&self) -> u64 {
        self.steady_overhead.get().min(self.overhead.get()) as u64
    }

    /// The rest of it.
    pub fn on_visits(&self) -> u64 {
        (self.overhead.get() as u64).saturating_sub(self.on_steady_lanes())
    }
}

impl Counts {
    fn add(&self, bytes: [u64; 2]) {
        self.0.iter().zip(bytes).for_each(|(count, bytes)| _ = count.fetch_add(bytes, Relaxed));
    }

    fn take(&self) -> [u64; 2] {
        self.0.each_ref().map(|it| it.swap(0, Relaxed))
    }
}

impl LinkBill {
    pub fn note_received(&mut self, bytes: usize) {
        self.received += bytes;
    }

    /// Counts a batch of `sent` bytes, and what has come since the last, as so many `arrivals`.
    pub fn note_batch(&mut self, sent: usize, arrivals: usize) {
        let received = std::mem::take(&mut self.received);
        let Some(counts) = &self.counts else { return };
        let [out, acks_in] = on_the_wire(sent);
        let [into, acks_out] = on_the_wire(received.div_ceil(arrivals)).map(|it| it * arrivals);
        counts.add([out + acks_out, into + acks_in].map(|it| it as u64));
    }
}

impl Drop for LinkBill {
    fn drop(&mut self) {
        self.note_batch(0, 1);
    }
}

/// What a batch of `bytes` takes on its own way, and in acknowledgements on the other.
fn on_the_wire(bytes: usize) -> [usize; 2] {
    let sealed = bytes + bytes.div_ceil(RECORD_BYTES) * RECORD_HEADER_BYTES;
    let packets = sealed.div_ceil(PACKET_BYTES);
    [sealed + packets * HEADER_BYTES, packets.div_ceil(2) * HEADER_BYTES]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The overheads on steady lanes and on visits, after a link has received 100 KB a second.
    fn overheads(plan: Plan, lane: Lane, allotted: i64) -> [u64; 2] {
        let (bill, rates) = (Bill::default(), LaneRates::default());
        let mut link = bill.for_link(Some(plan), lane);
        rates.allotted.set(allotted);
        for _ in 0..100 {
            link.note_received(100_000);
            link.note_batch(100, 1);
            bill.settle(plan, &rates, Duration::from_secs(1));
        }
        assert_eq!(rates.excess.get(), bill.overhead.get());
        [bill.on_steady_lanes(), bill.on_visits()].map(|it| it / 1000)
    }

    #[test]
    fn what_comes_in_is_booked_if_the_plan_counts_it_and_no_grant_covers_it() {
        assert_eq!(overheads(Plan::BothWays, Lane::Pocket, 0), [85, 0]);
        assert_eq!(overheads(Plan::BothWays, Lane::Pocket, 60_000), [25, 0]);
        assert_eq!(overheads(Plan::BothWays, Lane::Pocket, 90_000), [0, 0]);
        assert_eq!(overheads(Plan::BothWays, Lane::Walk, 0), [0, 85]);
        assert_eq!(overheads(Plan::SentOnly, Lane::Pocket, 0), [2, 0]);
    }
}
