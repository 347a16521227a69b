//! The part of a server that keeps blocks for the network, and signs for them.
//!
//! An uploaded copy is *unsaved* until a seal or a proof vouches for it. Until then it may give way
//! to other writes, and neither repair nor other publishers see it (R17).

mod admission;
mod backlog;
pub mod calls;
mod commit;
mod health;
mod metrics;
mod randomizers;
mod recovery;
mod reservations;
mod routes;
mod shares;
mod unsaved;
mod watchdog;
mod write_backs;
mod young;

use std::{
    io::ErrorKind,
    ops::RangeInclusive,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use shelf_format::{BlockAddress, StripeName};
use shelf_net::{
    errand::ANSWER_WITHIN,
    host::Pool,
    roster::{House, Member},
};
use shelf_node::{Node, expiring::Expiring};
use shelf_store::{SLOT_BYTES, Store, StoreError};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use self::{
    backlog::Backlog, health::Health, metrics::Metrics, randomizers::Randomizers,
    reservations::Reservations, shares::Shares, unsaved::Unsaved, write_backs::WriteBacks,
    young::Young,
};
pub use self::{health::DiskState, randomizers::release_period};
use crate::spares::{self, Spares};

/// The share of the slots that publishes may fill. Two spare copies of every block take two thirds
/// as many again, and so fit until saved blocks take 60%.
pub const PUBLISH_FILL_PERCENT: usize = 55;
/// The share of the slots that only repair may fill (R6). Losing a tenth of the fleet adds a ninth
/// to each survivor; the rest is for uneven losses and for small networks.
pub const REPAIR_RESERVE_PERCENT: usize = 20;
const PAID_MAX: usize = 4096;
/// A courier sends all of a stripe's blocks within this time.
const PAID_FOR: Duration = Duration::from_secs(10);
/// 8 GiB of blocks, in about 20 MB.
const SEALED_MAX: usize = 1 << 18;
const NOTICES_MAX: usize = 4096;

/// How long after a sealed receipt its publish is taken to have its key: a seal, an outage that the
/// network sits out, and the seal again.
fn sealing_time(grace: Duration) -> Duration {
    grace + 2 * ANSWER_WITHIN
}

/// Reads the store's hints, and makes those that are missing, in half of the disk's time.
async fn mend_hints(holder: std::sync::Weak<Holder>) {
    for page in 0.. {
        let Some(holder) = holder.upgrade().filter(|it| page < it.store.hint_pages()) else {
            return;
        };
        let (store, began) = (holder.store.clone(), Instant::now());
        holder.node.host.blocking(move || store.mend_hints(page)).await;
        drop(holder);
        tokio::time::sleep(began.elapsed().min(Duration::from_secs(60))).await;
    }
}

/// How much of the disk a write may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// [`PUBLISH_FILL_PERCENT`] of it.
    Publish,
    /// All but the repair reserve. Saved blocks can so still move in a network that is full.
    Open,
    /// The repair reserve too.
    Reserve,
}

/// A change that repair may want to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyChange {
    /// A copy has become permanent here.
    Saved { position: u64 },
    /// A block that had no saved copy has one here. Others of its stripe may still have none.
    Restored { address: BlockAddress },
    /// A copy was found damaged or unreadable, and is no longer listed.
    Lost { position: u64 },
    /// Copies that could not be read are listed again.
    Relisted,
}

/// One server's blocks.
pub struct Holder {
    node: Arc<Node>,
    store: Arc<Store>,
    writes: mpsc::Sender<commit::Write>,
    /// Taken before `randomizers`, `sealed` and `health`.
    unsaved: Mutex<Unsaved>,
    randomizers: Mutex<Randomizers>,
    write_backs: Mutex<WriteBacks>,
    reservations: Mutex<Reservations>,
    shares: Shares,
    writing: Backlog,
    confirming: Backlog,
    /// Stripes whose voucher has been checked.
    paid: Mutex<Expiring<StripeName, ()>>,
    /// The positions that it has lately signed sealed receipts for, and when.
    sealed: Mutex<Expiring<u64, Instant>>,
    health: Mutex<Health>,
    young: Mutex<Young>,
    is_disk_dead: watch::Sender<bool>,
    retiring: AtomicBool,
    changes: Mutex<Option<mpsc::Sender<CopyChange>>>,
    /// Set once spare copies have started, which need the holder first.
    pub(crate) spares: OnceLock<Weak<Spares>>,
    metrics: Metrics,
}

impl Holder {
    /// Starts the holder's tasks, which end when it is dropped.
    pub fn new(node: Arc<Node>, store: Arc<Store>, registry: &mut Registry) -> Arc<Self> {
        let (writes, queue) = mpsc::channel(commit::QUEUE_MAX);
        let (grace, rng) = (node.directory.network().grace, node.host.rng());
        let holder = Arc::new(Self {
            node,
            store,
            writes,
            unsaved: Mutex::default(),
            randomizers: Mutex::new(Randomizers::new()),
            write_backs: Mutex::new(WriteBacks::new()),
            reservations: Mutex::new(Reservations::new()),
            shares: Shares::default(),
            writing: Backlog::default(),
            confirming: Backlog::default(),
            paid: Mutex::new(Expiring::new(PAID_MAX, PAID_FOR)),
            sealed: Mutex::new(Expiring::new(SEALED_MAX, sealing_time(grace))),
            health: Mutex::default(),
            young: Mutex::default(),
            is_disk_dead: watch::Sender::new(false),
            retiring: AtomicBool::new(false),
            changes: Mutex::new(None),
            spares: OnceLock::new(),
            metrics: Metrics::new(registry),
        });
        if holder.store.is_read_only() {
            holder.health.lock().write_failed(&ErrorKind::ReadOnlyFilesystem.into());
        }
        holder.take_stock();
        holder.node.host.spawn(Pool::Work, commit::run(Arc::downgrade(&holder), queue));
        if holder.store.hint_pages() > 0 {
            holder.node.host.spawn(Pool::Work, mend_hints(Arc::downgrade(&holder)));
        }
        holder.node.host.spawn(Pool::Work, watchdog::run(Arc::downgrade(&holder), rng));
        holder.node.host.spawn(Pool::Work, recovery::run(Arc::downgrade(&holder)));
        holder
    }

    /// The disk. It lists unsaved copies too.
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// How many more blocks fit in `space`, once every unsaved copy has given way.
    pub fn room(&self, space: Space) -> usize {
        if !self.takes_writes() {
            return 0;
        }
        self.unsaved.lock().usable(self.store.room()).saturating_sub(self.kept_empty(space))
    }

    /// Whether the copy at `position` may still give way, so that nobody may count on it.
    pub fn is_unsaved(&self, position: u64) -> bool {
        self.unsaved.lock().contains(position)
    }

    /// How many of the copies that the disk lists may still give way. A mark can outlast its copy.
    pub fn unsaved_len(&self) -> usize {
        self.unsaved.lock().positions().filter(|it| self.store.contains_at(*it)).count()
    }

    /// The unsaved positions in `range`, sorted. One that is being written may not be listed yet.
    pub fn unsaved_in(&self, range: RangeInclusive<u64>) -> Vec<u64> {
        self.unsaved.lock().within(range)
    }

    /// Makes the copy at `position` permanent, and says whether there is one.
    ///
    /// Call it after reading the block and before signing for it. Eviction takes the same lock,
    /// so a copy is either refused here or never evicted.
    pub fn vouch(&self, position: u64) -> bool {
        let mut unsaved = self.unsaved.lock();
        if unsaved.is_leaving(position) || !self.store.contains_at(position) {
            return false;
        }
        if let Some(address) = unsaved.clear(position) {
            let new = self.tracks_reuse(&address).then_some(address.stripe);
            self.randomizers.lock().note_saved(position, new, self.wait_for_release());
            self.notify(CopyChange::Saved { position });
            spares::note_new_block(self, position);
        }
        true
    }

    /// Until when a publish may count this server's receipt towards its key (P1), if that is still
    /// to come. The copy stays until then although it is surplus, unless room is running short.
    pub fn kept_for_key_until(&self, position: u64) -> Option<Instant> {
        let signed_at = *self.sealed.lock().get(&position)?;
        (self.is_retiring() || self.room(Space::Open) > self.reserve())
            .then(|| signed_at + sealing_time(self.node.directory.network().grace))
    }

    /// Starts reporting changes to their one listener. Those that it is too slow for are dropped.
    pub fn changes(&self) -> mpsc::Receiver<CopyChange> {
        let (sender, receiver) = mpsc::channel(NOTICES_MAX);
        *self.changes.lock() = Some(sender);
        receiver
    }

    /// Takes no more blocks and signs for none, so that nobody counts on this server's copies.
    pub fn retire(&self) {
        self.retiring.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::retire`] was called.
    pub fn is_retiring(&self) -> bool {
        self.retiring.load(Ordering::Relaxed)
    }

    /// Whether the disk can be trusted.
    pub fn disk_state(&self) -> DiskState {
        if *self.is_disk_dead.borrow() {
            DiskState::NotAnswering
        } else {
            self.health.lock().state(self.store.unreadable() > 0, self.is_behind())
        }
    }

    /// Raises or ends the alarm about writes.
    pub fn note_write<T>(&self, outcome: &Result<T, StoreError>) {
        match outcome {
            Ok(_) => self.health.lock().wrote(),
            Err(StoreError::Io(error)) => self.health.lock().write_failed(error),
            Err(_) => {}
        }
    }

    /// Returns once the disk hangs, or cannot be read at all.
    pub async fn disk_died(&self) {
        let _ = self.is_disk_dead.subscribe().wait_for(|is_dead| *is_dead).await;
    }

    /// Reports the damage that any reader of the store has found, and updates the gauges.
    pub fn take_stock(&self) {
        let written = self.store.take_written();
        self.young.lock().note_written(&written);
        self.health.lock().note_written(written);
        for position in self.store.take_damaged() {
            self.health.lock().found_damage(position);
            self.metrics.damaged.inc();
            self.notify(CopyChange::Lost { position });
        }
        for position in self.store.take_failed_reads() {
            self.notify(CopyChange::Lost { position });
        }
        if self.store.unreadable() > 0 {
            self.health.lock().note_unreadable();
        }
        if self.is_behind() {
            self.health.lock().note_slow();
        }
        if self.store.take_has_replaced() {
            self.health.lock().raise_damage_alarm();
        }
        self.metrics.blocks.set(self.store.len() as i64);
        self.metrics.unsaved.set(self.unsaved.lock().len() as i64);
        self.metrics.unreadable.set(self.store.unlisted() as i64);
        self.metrics.slots.set(self.store.slots() as i64);
        self.metrics.alarm.set((self.disk_state() != DiskState::Good).into());
    }

    fn is_behind(&self) -> bool {
        self.writing.is_behind() || self.confirming.is_behind()
    }

    fn takes_writes(&self) -> bool {
        let is_working = !self.store.is_read_only() && !*self.is_disk_dead.borrow();
        is_working && !self.is_retiring() && self.health.lock().may_write()
    }

    /// The slots that a write in `space` must leave empty.
    fn kept_empty(&self, space: Space) -> usize {
        match space {
            Space::Publish => {
                self.store.slots() - self.slots_on_ring() * PUBLISH_FILL_PERCENT / 100
            }
            Space::Open => self.store.slots() - self.slots_on_ring() + self.reserve(),
            Space::Reserve => 0,
        }
    }

    /// The room that publishes could still fill, and all that they must leave, as if the whole disk
    /// were on the ring.
    pub(crate) fn room_for_last_copies(&self) -> (usize, usize) {
        let reserve = self.store.slots() - self.store.slots() * PUBLISH_FILL_PERCENT / 100;
        (self.room(Space::Reserve).saturating_sub(reserve), reserve)
    }

    /// The size of the repair reserve.
    pub(crate) fn reserve(&self) -> usize {
        (self.slots_on_ring() * REPAIR_RESERVE_PERCENT).div_ceil(100)
    }

    /// The slots that this holder's points on the ring stand for. Only repair may fill the rest, or
    /// all that smaller holders turn away would gather on the largest.
    fn slots_on_ring(&self) -> usize {
        let (roster, slots) = (self.node.directory.current(), self.store.slots());
        let bounded = roster.ring().tenth().bound.and_then(|points| {
            let me = roster.admitted(&self.node.id).filter(|me| me.points > points)?;
            let bytes =
                Member { points, ..*me }.capacity(self.node.directory.network().usual_capacity);
            let share = slots * usize::from(points) / usize::from(me.points);
            Some(share.min((bytes / SLOT_BYTES as u64) as usize))
        });
        bounded.unwrap_or(slots)
    }

    /// One holder keeps track of whether a stripe is fresh: the couriers' first for its column 0.
    fn tracks_reuse(&self, address: &BlockAddress) -> bool {
        let roster = self.node.directory.current();
        let first = || roster.ring().candidates(address.position(), House::Courier).next();
        address.column == 0 && first().is_some_and(|it| it.id() == self.node.id)
    }

    fn notify(&self, change: CopyChange) {
        if let Some(listener) = &*self.changes.lock() {
            let _ = listener.try_send(change);
        }
    }
}
