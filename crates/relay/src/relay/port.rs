//! The side of a link that other links reach: its queue and its table of circuits.
//!
//! Queuing a cell wakes nobody. The link's own tick picks it up.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use shelf_circuit::{Broken, message::TailId};
use shelf_net::{
    lane::{Direction, Lane},
    link::{
        frame::{CircuitId, CircuitMap, HEADER_BYTES, Kind, NO_CIRCUIT},
        prefetch,
    },
};
use tokio::time::Instant;

use super::{
    Relay, admission::Share, backlog::Backlog, hop::Hop, junction::Junction, pace::Load,
    queue::Queue,
};

/// A lead of this many ticks is ordinary jitter. Cells beyond it yield to other circuits.
const LEAD_TICKS: u32 = 3;

pub struct Port {
    pub lane: Lane,
    pub queue: Mutex<Queue>,
    pub waker: AtomicWaker,
    /// Set when a circuit ends for lack of room, here or further on.
    pub met_no_room: AtomicBool,
    running: AtomicUsize,
    /// What those circuits take of the link, by direction: see [`Load::hundredths`].
    hundredths: [AtomicUsize; 2],
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    passages: CircuitMap<Passage>,
    /// The circuits that this link asks for cells, and when each has its next. In order.
    open: Vec<(CircuitId, Option<Instant>, Passage)>,
    last_id: CircuitId,
    closed: bool,
}

/// What a circuit's number on a link stands for.
#[derive(Clone)]
pub enum Passage {
    Hop(Arc<Hop>),
    Leg(Arc<Junction>),
    Tail(Arc<Junction>, TailId),
}

/// One circuit's way onto a link.
pub struct Outlet {
    pub port: Arc<Port>,
    circuit: CircuitId,
}

/// Why a circuit ends. Its link lives on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Broken,
    NoRoom,
}

/// Room for one running circuit on a link, until it is dropped.
pub struct RunningSlot {
    port: Arc<Port>,
    hundredths: [usize; 2],
}

impl Port {
    pub fn new(lane: Lane, backlog: &Backlog) -> Arc<Self> {
        Arc::new(Self {
            lane,
            queue: Mutex::new(Queue::new(backlog.for_link())),
            waker: AtomicWaker::new(),
            met_no_room: AtomicBool::new(false),
            running: AtomicUsize::new(0),
            hundredths: Default::default(),
            table: Mutex::default(),
        })
    }

    pub fn passage(&self, circuit: CircuitId) -> Option<Passage> {
        self.table.lock().passages.get(&circuit).cloned()
    }

    pub fn passages(&self) -> Vec<Passage> {
        self.table.lock().passages.values().cloned().collect()
    }

    /// For a client's link, which has no other kind.
    pub fn hop(&self, circuit: CircuitId) -> Option<Arc<Hop>> {
        let Passage::Hop(hop) = self.passage(circuit)? else { return None };
        Some(hop)
    }

    /// All circuits of a client's link.
    pub fn hops(&self) -> impl Iterator<Item = Arc<Hop>> {
        self.passages().into_iter().filter_map(|it| match it {
            Passage::Hop(hop) => Some(hop),
            _ => None,
        })
    }

    pub fn circuits(&self) -> usize {
        self.table.lock().passages.len()
    }

    pub fn running(&self) -> usize {
        self.running.load(Relaxed)
    }

    pub fn load(&self, direction: Direction) -> Load {
        let hundredths = self.hundredths[direction as usize].load(Relaxed);
        Load { circuits: self.running(), hundredths }
    }

    /// Finds a place for a circuit that the other end has begun, or refuses it.
    pub fn accept(self: &Arc<Self>, relay: &Relay, circuit: CircuitId) -> Option<(Outlet, Share)> {
        let outlet = self.outlet_for_new(circuit)?;
        let place = relay.place_for_circuit(self.lane);
        if place.is_none() {
            relay.admission.refusals.inc();
            outlet.close(End::NoRoom);
        }
        Some((outlet, place?))
    }

    /// The way back for a circuit that the other end has begun. If its number is in use, both end.
    pub fn outlet_for_new(self: &Arc<Self>, circuit: CircuitId) -> Option<Outlet> {
        match self.passage(circuit) {
            Some(Passage::Hop(old)) => old.close(End::Broken),
            Some(old) => old.end(self),
            None => return Some(Outlet { port: self.clone(), circuit }),
        }
        None
    }

    /// Adds a circuit under the number that the other end chose.
    pub fn insert(&self, circuit: CircuitId, passage: Passage) {
        self.table.lock().passages.insert(circuit, passage);
    }

    /// Adds a circuit under a number that has not been used lately.
    pub fn allocate(self: &Arc<Self>, passage: Passage) -> Option<Outlet> {
        let mut table = self.table.lock();
        if table.closed {
            return None;
        }
        let circuit = (1..=CircuitId::MAX)
            .map(|step| table.last_id.wrapping_add(step))
            .find(|circuit| *circuit != NO_CIRCUIT && !table.passages.contains_key(circuit))?;
        table.last_id = circuit;
        table.passages.insert(circuit, passage);
        Some(Outlet { port: self.clone(), circuit })
    }

    /// Makes room for a circuit that runs on `lane`, which is the link's own or a step below it.
    pub fn add_running(self: &Arc<Self>, lane: Lane) -> RunningSlot {
        let mut slot = RunningSlot { port: self.clone(), hundredths: [0; 2] };
        slot.set_lane(lane);
        self.running.fetch_add(1, Relaxed);
        self.waker.wake();
        slot
    }

    /// Starts to load what frames for `circuits` will need.
    pub fn expect(&self, circuits: impl Iterator<Item = CircuitId>) {
        prefetch(self);
        let table = self.table.lock();
        Passage::prefetch(&Vec::from_iter(circuits.filter_map(|it| table.passages.get(&it))));
    }

    /// Has each open circuit queue the cells that are due.
    pub fn fill_slots(&self, now: Instant) {
        let due = {
            let table = self.table.lock();
            let due = table.open.iter().filter(|(_, at, _)| at.is_some_and(|at| at <= now));
            Passage::prefetch(&Vec::from_iter(due.clone().map(|(.., passage)| passage)));
            Vec::from_iter(due.cloned())
        };
        for (circuit, _, passage) in due {
            let next = match passage {
                Passage::Tail(junction, tail) => junction.fill_slots(tail, now),
                Passage::Leg(junction) => junction.tick_down(now),
                Passage::Hop(_) => None,
            };
            let mut table = self.table.lock();
            if let Ok(index) = table.find_open(circuit) {
                table.open[index].1 = next;
            }
        }
    }

    /// Ends every circuit, once the link has ended.
    pub fn close(&self) {
        self.table.lock().closed = true;
        self.passages().iter().for_each(|passage| passage.end(self));
    }
}

impl Table {
    fn find_open(&self, circuit: CircuitId) -> Result<usize, usize> {
        self.open.binary_search_by_key(&circuit, |(circuit, ..)| *circuit)
    }
}

impl Passage {
    /// Loads all of them first, and then what they point to.
    fn prefetch(passages: &[&Self]) {
        passages.iter().for_each(|passage| match passage {
            Self::Hop(hop) => prefetch(&**hop),
            Self::Leg(junction) | Self::Tail(junction, _) => prefetch(&**junction),
        });
        passages.iter().for_each(|passage| match passage {
            Self::Hop(hop) => hop.prefetch(),
            Self::Leg(junction) | Self::Tail(junction, _) => junction.prefetch(),
        });
    }

    /// Tells its client that the link further on went silent, or came back.
    pub fn report_stall(&self, stalled: bool) {
        match self {
            Self::Hop(hop) => hop.report_stall(stalled),
            Self::Tail(junction, tail) => junction.report_stall(*tail, stalled),
            Self::Leg(_) => {}
        }
    }

    /// Ends it for lack of room, on the link that it came by.
    pub fn shed(&self) {
        match self {
            Self::Hop(hop) => hop.close(End::NoRoom),
            Self::Leg(junction) | Self::Tail(junction, _) => junction.give_up_room(),
        }
    }

    fn end(&self, port: &Port) {
        match self {
            Self::Hop(hop) => hop.link_ended(port),
            Self::Leg(junction) => junction.leg_ended(),
            Self::Tail(junction, tail) => junction.tail_ended(*tail),
        }
    }
}

impl Outlet {
    pub fn is_on(&self, port: &Port) -> bool {
        std::ptr::eq(&*self.port, port)
    }

    pub fn send(&self, kind: Kind, body: &[u8]) {
        self.port.queue.lock().push(kind, self.circuit, &[body]);
        self.port.waker.wake();
    }

    /// Queues a cell of `lane` that is `lead` ahead of its rate.
    pub fn send_cell(&self, now: Instant, lead: Duration, lane: Lane, cell: &[u8]) {
        let mut queue = self.port.queue.lock();
        if queue.admit(cell.len(), self.port.running()) {
            queue.push_cell(now, now + lead - lane.tick() * LEAD_TICKS, self.circuit, &[cell]);
        }
    }

    /// Has the link ask for this circuit's cells, and make room for them.
    pub fn open(&self) -> RunningSlot {
        let mut table = self.port.table.lock();
        if let Some(passage) = table.passages.get(&self.circuit).cloned()
            && let Err(index) = table.find_open(self.circuit)
        {
            table.open.insert(index, (self.circuit, Some(Instant::now()), passage));
        }
        self.port.add_running(self.port.lane)
    }

    pub fn close(&self, end: End) {
        let no_room = end == End::NoRoom;
        self.port.met_no_room.fetch_or(no_room, Relaxed);
        self.close_with(&[no_room.into()]);
    }

    /// The same with any `body`.
    pub fn close_with(&self, body: &[u8]) {
        let mut table = self.port.table.lock();
        table.passages.remove(&self.circuit);
        table.open.retain(|(circuit, ..)| *circuit != self.circuit);
        drop(table);
        self.send(Kind::Close, body);
    }
}

impl From<Broken> for End {
    fn from(_: Broken) -> Self {
        Self::Broken
    }
}

impl RunningSlot {
    /// From now on its circuit has the cells of `lane`.
    pub fn set_lane(&mut self, lane: Lane) {
        self.set([Direction::Up, Direction::Down].map(|direction| {
            let frame_bytes = |lane: Lane| HEADER_BYTES + lane.cell_bytes(direction, 2);
            (100 * frame_bytes(lane)).div_ceil(frame_bytes(self.port.lane))
        }));
    }

    fn set(&mut self, hundredths: [usize; 2]) {
        for (way, total) in self.port.hundredths.iter().enumerate() {
            total.fetch_add(hundredths[way], Relaxed);
            total.fetch_sub(self.hundredths[way], Relaxed);
        }
        self.hundredths = hundredths;
    }
}

impl Drop for RunningSlot {
    fn drop(&mut self) {
        self.port.running.fetch_sub(1, Relaxed);
        self.set([0; 2]);
    }
}
