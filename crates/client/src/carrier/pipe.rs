//! Where the paced half of the carrier meets the half that follows demand.
//!
//! The paced half does the same for every cell, cover included. It is never woken by the other
//! half and never waits for it, so a busy processor or a slow disk cannot show on the link.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use shelf_circuit::mux::Sender;
use shelf_net::{identity::ServerId, lane::Lane, time::Instant};
use tokio::sync::{mpsc, oneshot};

use super::{Shared, flow::Request, paths::Path};

/// Cells that the dispatcher has not looked at yet. Past this they are dropped, and asked again.
const BACKLOG_BYTES_MAX: usize = 48 << 20;

pub type Serial = u64;

/// What a running circuit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CircuitRole {
    /// One of the steady link's two, which any flow may use.
    LongLived,
    ShortLived,
    /// A third, for about a second after a change of guard. Only fetches use it.
    Relief,
    /// A visit's, for fetches or for flows that keep to it.
    Keys,
    /// A visit's, on a client that can publish. It carries only cover.
    Unused,
}

/// A visit's tail carries only what came to it first, so its courier links no key to a follow (R20).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    Keys,
    Feed,
}

/// A running circuit, as the dispatcher sees it.
pub struct Pipe {
    pub serial: Serial,
    pub hops: [ServerId; 3],
    /// About when its first cell comes. Errands go to a tail a little before it runs.
    pub flows_at: Instant,
    /// About when its last cell comes, if that is known to within a tick or two.
    pub dries_at: Option<Instant>,
    /// When its tail ends, if it does not fail first.
    pub retire_at: Instant,
    pub lane: Lane,
    pub role: CircuitRole,
    /// Whether its courier has the bandwidth for an upload.
    pub can_store: bool,
    /// The one flow that may use the circuit, if it is private.
    pub owner: OnceLock<Serial>,
    pub cargo: OnceLock<Cargo>,
    pub outgoing: Mutex<Sender>,
    distrusts: AtomicU32,
}

/// The circuit's end of a [`Pipe`], which closes it when dropped.
pub struct PipeEnd {
    shared: Arc<Shared>,
    pipe: Arc<Pipe>,
    dropped_cells: bool,
}

/// The running circuits, and when their number last changed.
pub struct Pipes(Mutex<(BTreeMap<Serial, Arc<Pipe>>, Instant)>);

pub enum Event {
    Opened(Arc<Pipe>),
    Cell {
        serial: Serial,
        fragments: Vec<u8>,
        after_gap: bool,
    },
    /// The circuit takes no more errands. About this many cells will still come.
    Draining(Serial, u32),
    Closed(Serial),
    /// Bounded by the callers, each of which is waiting for its answer.
    Ask(Request),
    /// Keeps the next short-lived circuit for this flow alone, and replies with its serial.
    Reserve(Serial, oneshot::Sender<Serial>),
}

/// The way into the dispatcher.
pub struct Mailbox {
    events: mpsc::UnboundedSender<Event>,
    backlog_bytes: AtomicUsize,
    serials: AtomicU64,
    /// The sum of each [`Awaited`].
    awaited_bytes: Arc<AtomicUsize>,
    /// Each [`SteadyPace`] holds a clone.
    steady_paces: Arc<()>,
    /// Until then, fetches keep off the steady circuits.
    awaits_visit_until: Mutex<Option<Instant>>,
    /// Whether a visit's next tail is kept for a feed.
    pub feed_waits: AtomicBool,
}

/// The bytes of one read, which count until it is dropped.
#[derive(Default)]
pub struct Awaited {
    sum: Arc<AtomicUsize>,
    bytes: usize,
}

/// Keeps fetches to the steady lane's two circuits until it is dropped.
pub struct SteadyPace {
    _count: Arc<()>,
}

impl Pipe {
    pub fn new(
        serial: Serial,
        hops: [ServerId; 3],
        lane: Lane,
        role: CircuitRole,
        span: Range<Instant>,
        can_store: bool,
    ) -> Arc<Self> {
        let (owner, cargo, outgoing, distrusts) = Default::default();
        Arc::new(Self {
            serial,
            hops,
            flows_at: span.start,
            // A tail's cells go on for as long as they took to begin. A standby's end is less sure.
            dries_at: span
                .start
                .checked_duration_since(Instant::now())
                .filter(|it| !it.is_zero())
                .map(|wait| span.end + wait),
            retire_at: span.end,
            lane,
            role,
            can_store,
            owner,
            cargo,
            outgoing,
            distrusts,
        })
    }

    pub fn courier(&self) -> ServerId {
        self.hops[2]
    }

    pub fn distrust(&self) {
        self.distrusts.fetch_add(1, Relaxed);
    }

    pub fn is_distrusted(&self) -> bool {
        self.distrusts() > 0
    }

    /// How often its courier has been distrusted.
    pub fn distrusts(&self) -> u32 {
        self.distrusts.load(Relaxed)
    }
}

impl PipeEnd {
    pub fn open(
        shared: Arc<Shared>,
        hops: [ServerId; 3],
        lane: Lane,
        role: CircuitRole,
        span: Range<Instant>,
    ) -> Self {
        let can_store = shared.can_store(&hops[2]);
        let pipe = Pipe::new(shared.mailbox.serial(), hops, lane, role, span, can_store);
        if role == CircuitRole::Keys && shared.mailbox.feed_waits.swap(false, Relaxed) {
            pipe.cargo.get_or_init(|| Cargo::Feed);
        }
        shared.mailbox.send(Event::Opened(pipe.clone()));
        shared.pipes_for(role).change(|pipes| drop(pipes.insert(pipe.serial, pipe.clone())));
        Self { shared, pipe, dropped_cells: false }
    }

    pub fn is_distrusted(&self) -> bool {
        self.pipe.is_distrusted()
    }

    pub fn drain(&self, cells: u32) {
        self.unlist();
        self.shared.mailbox.send(Event::Draining(self.pipe.serial, cells));
    }

    fn unlist(&self) {
        self.shared.pipes_for(self.pipe.role).change(|pipes| drop(pipes.remove(&self.pipe.serial)));
    }

    /// Adds errands to `cell`, and says whether there were any.
    pub fn fill(&self, cell: &mut Vec<u8>, size: usize) -> bool {
        let empty = cell.len();
        if let Some(mut outgoing) = self.pipe.outgoing.try_lock() {
            outgoing.fill(cell, size);
        }
        cell.len() > empty
    }

    /// `after_gap` says that cells before this one were dropped on the way.
    pub fn deliver(&mut self, fragments: &[u8], after_gap: bool) {
        let mailbox = &self.shared.mailbox;
        let full = mailbox.backlog_bytes.load(Relaxed) > BACKLOG_BYTES_MAX;
        let after_gap = std::mem::replace(&mut self.dropped_cells, full) || after_gap;
        if !full {
            mailbox.backlog_bytes.fetch_add(fragments.len(), Relaxed);
            let (serial, fragments) = (self.pipe.serial, fragments.to_vec());
            mailbox.send(Event::Cell { serial, fragments, after_gap });
        }
    }
}

impl Drop for PipeEnd {
    fn drop(&mut self) {
        self.unlist();
        self.shared.mailbox.send(Event::Closed(self.pipe.serial));
    }
}

impl Pipes {
    pub fn new() -> Self {
        Self(Mutex::new((BTreeMap::new(), Instant::now())))
    }

    pub fn count(&self) -> (usize, Instant) {
        let (pipes, changed_at) = &*self.0.lock();
        (pipes.len(), *changed_at)
    }

    pub fn contains(&self, serial: Serial) -> bool {
        self.0.lock().0.contains_key(&serial)
    }

    pub fn all(&self) -> Vec<Arc<Pipe>> {
        self.0.lock().0.values().cloned().collect()
    }

    /// How many running circuits use the courier of `path`, and how many its middle.
    pub fn sharing(&self, path: &Path) -> [usize; 2] {
        let (pipes, _) = &*self.0.lock();
        [path.courier, path.middle]
            .map(|hop| pipes.values().filter(|pipe| pipe.hops.contains(&hop)).count())
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<Serial, Arc<Pipe>>)) {
        let (pipes, changed_at) = &mut *self.0.lock();
        change(pipes);
        *changed_at = Instant::now();
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.sum.fetch_sub(self.bytes, Relaxed);
    }
}

impl Mailbox {
    pub fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<Event>) {
        let (events, inbox) = mpsc::unbounded_channel();
        let (backlog_bytes, serials, steady_paces, awaits_visit_until, feed_waits) =
            Default::default();
        (
            Arc::new(Self {
                events,
                backlog_bytes,
                serials,
                steady_paces,
                awaits_visit_until,
                feed_waits,
                awaited_bytes: Arc::default(),
            }),
            inbox,
        )
    }

    pub fn count_awaited(&self, bytes: usize) -> Awaited {
        self.awaited_bytes.fetch_add(bytes, Relaxed);
        Awaited { sum: self.awaited_bytes.clone(), bytes }
    }

    pub fn awaited_bytes(&self) -> usize {
        self.awaited_bytes.load(Relaxed)
    }

    pub fn steady_pace(&self) -> SteadyPace {
        SteadyPace { _count: self.steady_paces.clone() }
    }

    /// Whether any [`SteadyPace`] is held.
    pub fn is_pace_steady(&self) -> bool {
        Arc::strong_count(&self.steady_paces) > 1
    }

    pub fn await_visit(&self, until: Option<Instant>) {
        *self.awaits_visit_until.lock() = until;
    }

    pub fn awaits_visit(&self, now: Instant) -> bool {
        *self.awaits_visit_until.lock() > Some(now) && !self.is_pace_steady()
    }

    pub fn send(&self, event: Event) {
        // The dispatcher is gone only when the carrier is stopping.
        drop(self.events.send(event));
    }

    /// A number that this carrier has not given out before.
    pub fn serial(&self) -> Serial {
        self.serials.fetch_add(1, Relaxed)
    }

    /// Records that the dispatcher has taken a cell.
    pub fn taken(&self, fragments: &[u8]) {
        self.backlog_bytes.fetch_sub(fragments.len(), Relaxed);
    }
}
