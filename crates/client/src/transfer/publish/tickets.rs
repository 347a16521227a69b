//! Where a client keeps its checkpoints, each under the ticket of what it is for.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use shelf_format::StripeName;
use shelf_net::{
    host::Host,
    time::{Instant, sleep},
};

use super::{Checkpoint, PublishError, work::LOCK_PATIENCE};

const IN_MEMORY_MAX: usize = 256;
const LOCK_PAUSE: Duration = Duration::from_millis(20);

/// Names one thing to pay for. It unlocks the checkpoint, so it must be impossible to
/// guess from what is published.
pub type Ticket = [u8; 32];

/// What the wallet notes a voucher's token under.
pub(super) fn voucher_alias(ticket: Ticket) -> StripeName {
    StripeName(blake3::derive_key("lanternshelf 4 voucher alias", &ticket))
}

/// Files that only grow, one for each ticket. Their methods may block.
pub trait Checkpoints: Send + Sync {
    /// All that was appended before, or nothing. It creates no file.
    fn load(&self, ticket: &Ticket) -> io::Result<Vec<u8>>;
    fn append(&self, ticket: &Ticket, bytes: &[u8]) -> io::Result<()>;
    fn remove(&self, ticket: &Ticket);
}

/// Checkpoints that last only as long as the program.
#[derive(Default)]
pub struct CheckpointsInMemory(Mutex<BTreeMap<Ticket, Vec<u8>>>);

/// A client's checkpoints, and which of them are being written.
pub(in crate::transfer) struct Tickets {
    host: Host,
    store: Mutex<Arc<dyn Checkpoints>>,
    in_use: Arc<Mutex<BTreeSet<Ticket>>>,
    /// Those of each work that goes on. A post needs its earlier parts' until it ends.
    of_works: Mutex<Vec<Weak<Mutex<BTreeSet<Ticket>>>>>,
}

/// One ticket's checkpoint, which no other publish gets until this is dropped.
struct Locked {
    store: Arc<dyn Checkpoints>,
    in_use: Arc<Mutex<BTreeSet<Ticket>>>,
    ticket: Ticket,
}

impl Tickets {
    pub(super) fn new(host: Host) -> Self {
        let store: Arc<dyn Checkpoints> = Arc::new(CheckpointsInMemory::default());
        Self { host, store: Mutex::new(store), in_use: Arc::default(), of_works: Mutex::default() }
    }

    pub(in crate::transfer) fn keep_in(&self, store: Arc<dyn Checkpoints>) {
        *self.store.lock() = store;
    }

    pub(in crate::transfer) fn in_use(&self) -> Vec<Ticket> {
        let mut all = self.in_use.lock().clone();
        for work in self.of_works.lock().iter().filter_map(Weak::upgrade) {
            all.extend(work.lock().iter());
        }
        all.into_iter().collect()
    }

    /// A set whose tickets count as in use until it is dropped.
    pub(super) fn of_new_work(&self) -> Arc<Mutex<BTreeSet<Ticket>>> {
        let (tickets, mut works) = (Arc::default(), self.of_works.lock());
        works.retain(|it| it.strong_count() > 0);
        works.push(Arc::downgrade(&tickets));
        tickets
    }

    /// `None` if another publish still has the checkpoint after `patience`.
    pub(super) async fn lock(
        &self,
        ticket: Ticket,
        patience: Duration,
    ) -> Option<Arc<dyn Checkpoint>> {
        let began = Instant::now();
        while !self.in_use.lock().insert(ticket) {
            if began.elapsed() >= patience {
                return None;
            }
            sleep(LOCK_PAUSE).await;
        }
        let (store, in_use) = (self.store.lock().clone(), self.in_use.clone());
        Some(Arc::new(Locked { store, in_use, ticket }))
    }

    /// Whether a publish still has the checkpoint after `patience`.
    pub(super) async fn stays_in_use(&self, ticket: Ticket, patience: Duration) -> bool {
        self.lock(ticket, patience).await.is_none()
    }

    pub(in crate::transfer) async fn load(&self, ticket: Ticket) -> Result<Vec<u8>, PublishError> {
        let store = self.store.lock().clone();
        self.host.blocking(move || store.load(&ticket)).await.map_err(PublishError::Checkpoint)
    }

    /// Makes `bytes` all that the checkpoint holds.
    pub(super) async fn replace(&self, ticket: Ticket, bytes: Vec<u8>) -> Result<(), PublishError> {
        let store = self.store.lock().clone();
        let replace = move || {
            store.remove(&ticket);
            store.append(&ticket, &bytes)
        };
        self.host.blocking(replace).await.map_err(PublishError::Checkpoint)
    }

    /// Leaves alone a checkpoint that another publish has taken over.
    pub(in crate::transfer) async fn remove(&self, ticket: Ticket) {
        let Some(_locked) = self.lock(ticket, Duration::ZERO).await else { return };
        self.clear(Some(ticket)).await;
    }

    /// Removes a checkpoint whose lock the caller has.
    pub(super) async fn clear(&self, locked: Option<Ticket>) {
        let (Some(ticket), store) = (locked, self.store.lock().clone()) else { return };
        self.host.blocking(move || store.remove(&ticket)).await;
    }

    /// Puts a checkpoint under another ticket, unless that has one or either is in use.
    pub(in crate::transfer) async fn hand_over(
        &self,
        from: Ticket,
        to: Ticket,
    ) -> Result<(), PublishError> {
        let locks = (self.lock(from, LOCK_PATIENCE).await, self.lock(to, Duration::ZERO).await);
        if matches!(locks, (Some(_), Some(_))) && self.load(to).await?.is_empty() {
            let saved = self.load(from).await?;
            // First, since two checkpoints with one salt would not know what the other has sent.
            self.clear(Some(from)).await;
            self.replace(to, saved).await?;
        }
        Ok(())
    }
}

impl Checkpoint for Locked {
    fn load(&self) -> io::Result<Vec<u8>> {
        self.store.load(&self.ticket)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.store.append(&self.ticket, bytes)
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        self.in_use.lock().remove(&self.ticket);
    }
}

impl CheckpointsInMemory {
    /// How many checkpoints there are.
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }
}

impl Checkpoints for CheckpointsInMemory {
    fn load(&self, ticket: &Ticket) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().get(ticket).cloned().unwrap_or_default())
    }

    fn append(&self, ticket: &Ticket, bytes: &[u8]) -> io::Result<()> {
        let mut all = self.0.lock();
        if all.len() == IN_MEMORY_MAX && !all.contains_key(ticket) {
            // The shortest stands for the fewest tokens.
            let shortest = all.iter().min_by_key(|(_, bytes)| bytes.len()).map(|it| *it.0);
            all.retain(|ticket, _| Some(*ticket) != shortest);
        }
        all.entry(*ticket).or_default().extend(bytes);
        Ok(())
    }

    fn remove(&self, ticket: &Ticket) {
        self.0.lock().remove(ticket);
    }
}
