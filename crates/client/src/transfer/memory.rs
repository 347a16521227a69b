//! The memory that all fetches share (R11).
//!
//! Each running fetch has a small reserve of its own, so a large or paused one cannot stop it.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Further fetches wait for one of these to end.
const RUNNING_MAX: usize = 256;
/// Places beyond those for files that have arrived, which need not wait for the network's work.
const ARRIVED_MAX: usize = 16;
const SHARED_BYTES: usize = 64 << 20;
/// For what is read ahead or kept in all open publications. They may stay open for hours, so this is
/// apart from what fetches wait for.
const EARLY_BYTES: usize = 16 << 20;
/// Enough for the largest batch of pieces, and to keep the `reader` lane full.
pub(super) const RESERVE_BYTES: usize = 128 << 10;

/// Memory that is given back on drop.
pub(super) type HeldMemory = OwnedSemaphorePermit;

pub(super) struct MemoryPool {
    running: Arc<Semaphore>,
    arrived: Arc<Semaphore>,
    shared: Arc<Semaphore>,
    early: Arc<Semaphore>,
}

/// One running fetch's part of the pool.
pub(super) struct FetchMemory {
    _running: OwnedSemaphorePermit,
    reserve: Arc<Semaphore>,
    shared: Arc<Semaphore>,
}

impl MemoryPool {
    pub(super) fn new() -> Self {
        let semaphore = |permits| Arc::new(Semaphore::new(permits));
        Self {
            running: semaphore(RUNNING_MAX),
            arrived: semaphore(ARRIVED_MAX),
            shared: semaphore(SHARED_BYTES),
            early: semaphore(EARLY_BYTES),
        }
    }

    /// Room for `bytes` that an open publication reads ahead or keeps, if there is any.
    pub(super) fn early_room(&self, bytes: u32) -> Option<HeldMemory> {
        self.early.clone().try_acquire_many_owned(bytes).ok()
    }

    /// Waits for a place for one fetch. `has_arrived` is for a file that is all in memory.
    pub(super) async fn admit(&self, has_arrived: bool) -> FetchMemory {
        let place = tokio::select! {
            biased;
            place = acquire(&self.running, 1) => place,
            place = acquire(&self.arrived, 1), if has_arrived => place,
        };
        FetchMemory {
            _running: place,
            reserve: Arc::new(Semaphore::new(RESERVE_BYTES)),
            shared: self.shared.clone(),
        }
    }
}

impl FetchMemory {
    /// Waits for `bytes`, which are at most [`RESERVE_BYTES`].
    pub(super) async fn room(&self, bytes: u32) -> HeldMemory {
        tokio::select! {
            biased;
            room = acquire(&self.reserve, bytes) => room,
            room = acquire(&self.shared, bytes) => room,
        }
    }

    /// Whether `held_bytes` of it include shared memory, of which under a quarter is left.
    pub(super) fn is_in_the_way(&self, held_bytes: usize) -> bool {
        held_bytes > RESERVE_BYTES && self.shared.available_permits() < SHARED_BYTES / 4
    }

    pub(super) fn spare_room(&self, bytes: u32) -> Option<HeldMemory> {
        self.shared.clone().try_acquire_many_owned(bytes).ok()
    }
}

/// It spends none of the task's budget. Reads that begin after that has run out are woken last
/// first, so a window would be fetched backwards.
pub(super) async fn acquire(semaphore: &Arc<Semaphore>, permits: u32) -> OwnedSemaphorePermit {
    let permit = tokio::task::unconstrained(semaphore.clone().acquire_many_owned(permits));
    permit.await.expect("our semaphores are never closed")
}
