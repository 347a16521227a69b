//! The part of a server that keeps blocks for the network, and signs for them.

mod admission;
pub mod calls;
mod commit;
mod expiring;
mod fresh;
mod health;
mod hidden;
mod metrics;
mod publishing;
mod routes;
mod touch;

use std::{
    io::ErrorKind,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use shelf_format::{BlockAddress, CheckedBlock, StripeName};
use shelf_net::{host::Pool, identity::ServerId, roster::House};
use shelf_store::Store;
use tokio::{sync::mpsc, time::sleep};

use self::{
    calls::{Claimed, PutRefusal, Reason},
    expiring::Expiring,
    health::Health,
    metrics::Metrics,
    publishing::Publishing,
};
pub use self::{health::DiskState, touch::Touch};
use crate::Node;

/// The share of the slots that only repair may fill (R6). Losing a tenth of the fleet adds a ninth
/// to each survivor; the rest is for uneven losses and for small networks.
pub const REPAIR_RESERVE_PERCENT: usize = 20;
/// How long a sender has to deliver a block that it claimed.
const CLAIM_FOR: Duration = Duration::from_secs(8);
const CLAIMS_MAX: usize = 16_384;
const WITNESSED_MAX: usize = 4096;
const WITNESSED_FOR: Duration = Duration::from_secs(600);
const NOTICES_MAX: usize = 4096;
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// A change that repair may want to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    Kept {
        position: u64,
        reason: Reason,
    },
    Lost {
        position: u64,
    },
    /// Its handover has come, or was hurried because a copy may be lost.
    Shown {
        address: BlockAddress,
        is_hurried: bool,
    },
}

pub struct Holder {
    node: Arc<Node>,
    store: Arc<Store>,
    writes: mpsc::Sender<commit::Write>,
    publishing: Mutex<Publishing>,
    /// Positions that someone has leave to send.
    claims: Mutex<Expiring<u64, ()>>,
    /// Stripes of a retired pass that two houses were seen to have.
    witnessed: Mutex<Expiring<StripeName, ()>>,
    health: Mutex<Health>,
    retiring: AtomicBool,
    notices: Mutex<Option<mpsc::Sender<Notice>>>,
    metrics: Metrics,
}

impl Holder {
    pub fn new(node: Arc<Node>, store: Arc<Store>, registry: &mut Registry) -> Arc<Self> {
        let (writes, queue) = mpsc::channel(commit::QUEUE_MAX);
        let holder = Arc::new(Self {
            node,
            store,
            writes,
            publishing: Mutex::new(Publishing::new()),
            claims: Mutex::new(Expiring::new(CLAIMS_MAX, CLAIM_FOR)),
            witnessed: Mutex::new(Expiring::new(WITNESSED_MAX, WITNESSED_FOR)),
            health: Mutex::default(),
            retiring: AtomicBool::new(false),
            notices: Mutex::new(None),
            metrics: Metrics::new(registry),
        });
        if holder.store.is_read_only() {
            holder.health.lock().write_failed(&ErrorKind::ReadOnlyFilesystem.into());
        }
        holder.take_stock();
        holder.node.host.spawn(Pool::Work, commit::run(Arc::downgrade(&holder), queue));
        holder.node.host.spawn(Pool::Work, watch(Arc::downgrade(&holder)));
        holder
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Stores a block if the ring, its pass and the room allow. `Ok` means that it is durable.
    pub async fn keep(&self, block: CheckedBlock, reason: Reason) -> Result<(), PutRefusal> {
        let outcome = match self.admit(&block, reason).await {
            Ok(()) => self.write(block, reason).await,
            refusal => refusal,
        };
        self.metrics.refused.inc_by(outcome.is_err().into());
        outcome
    }

    /// Decides whether the caller is the one to send a missing block here (R13).
    fn claim(&self, peer: &ServerId, address: &BlockAddress) -> Claimed {
        let position = address.position();
        if self.owns_up_to(peer, position) && !self.is_retiring() {
            return Claimed::Have;
        }
        if self.repair_room() == 0 || !self.is_placed_here(position) {
            return Claimed::Full;
        }
        let mut claims = self.claims.lock();
        if claims.get(&position).is_some() || claims.is_full() {
            return Claimed::Wait;
        }
        claims.insert(position, ());
        Claimed::Go
    }

    /// Whether `peer` may be told that the block is here. A guard could poll for hidden ones.
    pub fn owns_up_to(&self, peer: &ServerId, position: u64) -> bool {
        self.store.contains_at(position) && !(self.is_hidden(position) && self.is_other_guard(peer))
    }

    fn is_other_guard(&self, peer: &ServerId) -> bool {
        let roster = self.node.directory.current();
        *peer != self.node.id && roster.admitted(peer).is_some_and(|it| it.house == House::Guard)
    }

    /// How many more blocks repair may bring.
    pub fn repair_room(&self) -> u64 {
        self.room(Reason::Repair) as u64
    }

    /// How many more blocks a write for this reason may add.
    pub fn room(&self, reason: Reason) -> usize {
        if self.is_retiring() || self.store.is_read_only() || !self.health.lock().may_write() {
            return 0;
        }
        let reserve = match reason {
            Reason::Repair => 0,
            Reason::Stage | Reason::Place | Reason::Seal(_) => {
                (self.store.slots() * REPAIR_RESERVE_PERCENT).div_ceil(100)
            }
        };
        self.store.room().saturating_sub(reserve)
    }

    /// Starts the notices for their one listener. Those that it is too slow for are dropped.
    pub fn notices(&self) -> mpsc::Receiver<Notice> {
        let (sender, receiver) = mpsc::channel(NOTICES_MAX);
        *self.notices.lock() = Some(sender);
        receiver
    }

    /// Takes no more blocks and signs for none, so that nobody counts on this server's copies.
    pub fn retire(&self) {
        self.retiring.store(true, Ordering::Relaxed);
    }

    pub fn is_retiring(&self) -> bool {
        self.retiring.load(Ordering::Relaxed)
    }

    pub fn disk_state(&self) -> DiskState {
        self.health.lock().state()
    }

    /// Reports the damage that any reader of the store has found, and updates the gauges.
    pub fn take_stock(&self) {
        for position in self.store.take_damaged() {
            self.health.lock().found_damage();
            self.metrics.damaged.inc();
            self.notify(Notice::Lost { position });
        }
        self.metrics.blocks.set(self.store.len() as i64);
        self.metrics.hidden.set(self.hidden_blocks() as i64);
        self.metrics.slots.set(self.store.slots() as i64);
        self.metrics.alarm.set((self.disk_state() != DiskState::Good).into());
    }

    fn notify(&self, notice: Notice) {
        if let Some(listener) = &*self.notices.lock() {
            let _ = listener.try_send(notice);
        }
    }
}

async fn watch(holder: Weak<Holder>) {
    while let Some(holder) = holder.upgrade() {
        holder.hand_over().await;
        holder.take_stock();
        drop(holder);
        sleep(WATCH_INTERVAL).await;
    }
}
