//! How far a transfer has come, for whoever draws its progress bar.

use std::sync::Arc;

use parking_lot::Mutex;

/// Clones share one count.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<Mutex<Counts>>);

#[derive(Debug, Default)]
struct Counts {
    done: u64,
    total: Option<u64>,
    sealing: bool,
    reused: u64,
}

impl Progress {
    /// Bytes of content that are verified and written, or uploaded and receipted.
    pub fn done(&self) -> u64 {
        self.0.lock().done
    }

    /// Known once a fetch has its head, or a publish has uploaded all of its source.
    pub fn total(&self) -> Option<u64> {
        self.0.lock().total
    }

    /// Whether a publish has uploaded everything, and is collecting the final receipts.
    pub fn sealing(&self) -> bool {
        self.0.lock().sealing
    }

    /// The part of [`Self::done`] that an earlier run of the transfer had done already.
    pub fn reused(&self) -> u64 {
        self.0.lock().reused
    }

    /// Starts the count again, for another run of the same transfer.
    pub fn restart(&self) {
        *self.0.lock() = Counts::default();
    }

    /// Counts `bytes` as both done and reused.
    pub(super) fn reuse(&self, bytes: u64) {
        let mut counts = self.0.lock();
        counts.done += bytes;
        counts.reused += bytes;
    }

    pub(super) fn advance(&self, bytes: u64) {
        self.0.lock().done += bytes;
    }

    pub(super) fn set_total(&self, total: u64) {
        self.0.lock().total = Some(total);
    }

    pub(super) fn start_sealing(&self) {
        let mut counts = self.0.lock();
        (counts.total, counts.sealing) = (Some(counts.done), true);
    }
}
