//! A publish remembers a little of each chunk until it ends. This bounds that over all publishes.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::PublishError;
use crate::transfer::memory::acquire;

/// Room for the chunks of one largest publish, which all share, and for one publish to pass that.
/// Otherwise several could each wait for the others' room.
#[derive(Clone)]
pub(super) struct Chunks {
    max: usize,
    shared: Arc<Semaphore>,
    passing: Arc<Semaphore>,
}

/// What one publish has of the [`Chunks`].
pub(super) struct Share {
    all: Chunks,
    count: usize,
    shared: OwnedSemaphorePermit,
    passing: Option<OwnedSemaphorePermit>,
}

impl Chunks {
    pub(super) fn new(max: usize) -> Self {
        Self { max, shared: Arc::new(Semaphore::new(max)), passing: Arc::new(Semaphore::new(1)) }
    }

    pub(super) async fn share(&self) -> Share {
        Share { all: self.clone(), count: 0, shared: acquire(&self.shared, 0).await, passing: None }
    }
}

impl Share {
    /// Takes room for one more chunk. It calls `on_wait` if the shared room is gone.
    pub(super) async fn grow(&mut self, on_wait: impl FnOnce()) -> Result<(), PublishError> {
        self.count += 1;
        if self.count > self.all.max {
            return Err(PublishError::TooLarge);
        }
        // A small publish takes none, and so never waits for large ones.
        if self.passing.is_some() || self.count <= self.all.max / 1024 {
            return Ok(());
        }
        if let Ok(more) = self.all.shared.clone().try_acquire_owned() {
            self.shared.merge(more);
            return Ok(());
        }
        on_wait();
        tokio::select! {
            biased;
            more = acquire(&self.all.shared, 1) => self.shared.merge(more),
            passing = acquire(&self.all.passing, 1) => self.passing = Some(passing),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn large_publishes_wait_for_each_other_and_only_one_that_is_too_large_fails() {
        let chunks = Chunks::new(10);
        let publish = async |size: usize| {
            let mut share = chunks.share().await;
            for _ in 0..size {
                share.grow(|| ()).await.ok()?;
                tokio::task::yield_now().await;
            }
            Some(size)
        };
        let done = join_all([10, 7, 11, 10].map(publish)).await;
        assert_eq!(done, [Some(10), Some(7), None, Some(10)]);
    }

    #[tokio::test]
    async fn a_small_publish_does_not_wait_for_large_ones() {
        let chunks = Chunks::new(1024);
        let mut shares = [chunks.share().await, chunks.share().await, chunks.share().await];
        for (share, size) in shares.iter_mut().zip([1024, 1024]) {
            for _ in 0..size {
                share.grow(|| ()).await.unwrap();
            }
        }
        shares[2].grow(|| panic!("it waits")).await.unwrap();
    }
}
