//! The side of a link that other links reach: its queue and its table of circuits.
//!
//! Queuing a cell wakes nobody. The link's own tick picks it up.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use shelf_net::{
    fast_start::Tier,
    lane::Lane,
    link::frame::{CircuitId, NO_CIRCUIT},
};

use super::{backlog::Backlog, hop::Hop, queue::Queue};

pub struct Port {
    pub lane: Lane,
    /// Whether it is a client's link for a fast start.
    pub is_fast_link: bool,
    pub queue: Mutex<Queue>,
    pub waker: AtomicWaker,
    /// Set when a circuit ends for lack of room, here or further on.
    pub met_no_room: AtomicBool,
    running: AtomicUsize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    hops: BTreeMap<CircuitId, Arc<Hop>>,
    last_id: CircuitId,
    closed: bool,
}

/// Room for one running circuit on a link, until it is dropped.
pub struct RunningSlot(Arc<Port>);

impl Port {
    pub fn new(lane: Lane, backlog: &Backlog) -> Arc<Self> {
        Self::of_kind(lane, false, backlog)
    }

    pub fn for_fast_link(tier: Tier, backlog: &Backlog) -> Arc<Self> {
        Self::of_kind(tier.key_lane(), true, backlog)
    }

    fn of_kind(lane: Lane, is_fast_link: bool, backlog: &Backlog) -> Arc<Self> {
        Arc::new(Self {
            lane,
            is_fast_link,
            queue: Mutex::new(Queue::new(backlog.for_link())),
            waker: AtomicWaker::new(),
            met_no_room: AtomicBool::new(false),
            running: AtomicUsize::new(0),
            table: Mutex::default(),
        })
    }

    pub fn hop(&self, circuit: CircuitId) -> Option<Arc<Hop>> {
        self.table.lock().hops.get(&circuit).cloned()
    }

    pub fn hops(&self) -> Vec<Arc<Hop>> {
        self.table.lock().hops.values().cloned().collect()
    }

    pub fn circuits(&self) -> usize {
        self.table.lock().hops.len()
    }

    pub fn running(&self) -> usize {
        self.running.load(Relaxed)
    }

    /// Adds a circuit under the number that the other end chose.
    pub fn insert(&self, circuit: CircuitId, hop: Arc<Hop>) {
        self.table.lock().hops.insert(circuit, hop);
    }

    /// Adds a circuit under a number that has not been used lately.
    pub fn allocate(&self, hop: Arc<Hop>) -> Option<CircuitId> {
        let mut table = self.table.lock();
        if table.closed {
            return None;
        }
        let circuit = (1..=CircuitId::MAX)
            .map(|step| table.last_id.wrapping_add(step))
            .find(|circuit| *circuit != NO_CIRCUIT && !table.hops.contains_key(circuit))?;
        table.last_id = circuit;
        table.hops.insert(circuit, hop);
        Some(circuit)
    }

    pub fn remove(&self, circuit: CircuitId) {
        self.table.lock().hops.remove(&circuit);
    }

    pub fn add_running(self: &Arc<Self>) -> RunningSlot {
        self.running.fetch_add(1, Relaxed);
        self.waker.wake();
        RunningSlot(self.clone())
    }

    /// Ends every circuit, once the link has ended.
    pub fn close(&self) {
        self.table.lock().closed = true;
        for hop in self.hops() {
            hop.close(false);
        }
    }
}

impl Drop for RunningSlot {
    fn drop(&mut self) {
        self.0.running.fetch_sub(1, Relaxed);
    }
}
