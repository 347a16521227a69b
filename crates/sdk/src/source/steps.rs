//! How far the work before an upload has come, for whoever draws its progress.

use std::sync::Arc;

use parking_lot::Mutex;

/// Clones share one count.
#[derive(Clone, Debug, Default)]
pub struct Steps(Arc<Mutex<Step>>);

/// One pass over a source, counted in files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Step {
    /// As in "Reading". It is empty before the first step.
    pub doing: &'static str,
    pub done: u64,
    pub total: Option<u64>,
}

impl Steps {
    pub fn now(&self) -> Step {
        *self.0.lock()
    }

    pub fn begin(&self, doing: &'static str, total: Option<u64>) {
        *self.0.lock() = Step { doing, done: 0, total };
    }

    pub fn advance(&self) {
        self.0.lock().done += 1;
    }
}
