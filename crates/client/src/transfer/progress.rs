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
    shown_to_guards: bool,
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

    /// Whether a publish had to call on the guards, because the other servers were full or too few.
    pub fn shown_to_guards(&self) -> bool {
        self.0.lock().shown_to_guards
    }

    pub(super) fn note_shown_to_guards(&self) {
        self.0.lock().shown_to_guards = true;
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
