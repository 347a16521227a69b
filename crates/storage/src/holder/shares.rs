//! Each peer's share of the disk. Its further calls wait behind its own, and behind nobody else's.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shelf_net::identity::ServerId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Kinds of disk work. They queue apart, so that a burst of seals delays no read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskWork {
    Read,
    Confirm,
    Pick,
    Write,
}

/// One queue for each admitted peer and kind of work, so the roster bounds it.
#[derive(Default)]
pub struct Shares(Mutex<BTreeMap<(ServerId, DiskWork), Arc<Semaphore>>>);

impl Shares {
    /// Waits until `peer` may start one more job of this kind.
    pub async fn turn(&self, peer: ServerId, work: DiskWork) -> OwnedSemaphorePermit {
        let at_once = match work {
            DiskWork::Read | DiskWork::Confirm => 16,
            // One pick may read a hundred pages.
            DiskWork::Pick => 2,
            // Writes share a flush, so a wide share costs the disk little.
            DiskWork::Write => 128,
        };
        let new = || Arc::new(Semaphore::new(at_once));
        let queue = self.0.lock().entry((peer, work)).or_insert_with(new).clone();
        queue.acquire_owned().await.expect("the queues are never closed")
    }
}
