//! Each peer's share of the disk. Its further calls wait behind its own, and behind nobody else's.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shelf_net::identity::ServerId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Kinds of disk work. They queue apart, so that a burst of seals delays no read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Read,
    Confirm,
    Offer,
    Write,
}

/// One queue for each admitted peer and kind of work, so the roster bounds it.
#[derive(Default)]
pub struct Shares(Mutex<BTreeMap<(ServerId, Work), Arc<Semaphore>>>);

impl Shares {
    /// Waits until `peer` may start one more job of this kind.
    pub async fn turn(&self, peer: ServerId, work: Work) -> OwnedSemaphorePermit {
        let at_once = match work {
            Work::Read | Work::Confirm => 16,
            // One offer may read a hundred pages.
            Work::Offer => 2,
            // Writes share a flush, so a wide share costs the disk little.
            Work::Write => 128,
        };
        let new = || Arc::new(Semaphore::new(at_once));
        let queue = self.0.lock().entry((peer, work)).or_insert_with(new).clone();
        queue.acquire_owned().await.expect("the queues are never closed")
    }
}
