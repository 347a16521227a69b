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

/// The part of a count that one stack stands for.
pub(super) struct Credit {
    progress: Progress,
    whole: u64,
    shown: u64,
}

impl Credit {
    /// Counts up to `part` in `of` of it as done.
    pub(super) fn show(&mut self, part: usize, of: usize) {
        let shown = (u128::from(self.whole) * part as u128 / of as u128) as u64;
        self.progress.advance(shown.saturating_sub(self.shown));
        self.shown = self.shown.max(shown);
    }

    pub(super) fn show_all(&mut self) {
        self.show(1, 1);
    }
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

    pub(super) fn credit(&self, bytes: u64) -> Credit {
        Credit { progress: self.clone(), whole: bytes, shown: 0 }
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
