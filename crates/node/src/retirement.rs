//! What `server retire` waits for. Each part of a server that keeps something lists it here.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tokio::sync::watch;

const UNCOUNTED: usize = usize::MAX;

#[derive(Default)]
pub struct Retirement {
    has_begun: watch::Sender<bool>,
    waits: Mutex<Vec<(&'static str, Wait)>>,
}

/// One thing to hand over. It holds the retirement up until it is set to 0, and again if it rises.
#[derive(Clone)]
pub struct Wait(Arc<AtomicUsize>);

impl Retirement {
    /// Call at the start. `what` follows a number, as in "3 notices wait for other disks".
    pub fn wait_for(&self, what: &'static str) -> Wait {
        let wait = Wait(Arc::new(UNCOUNTED.into()));
        self.waits.lock().push((what, wait.clone()));
        wait
    }

    pub fn begin(&self) {
        self.has_begun.send_replace(true);
    }

    pub fn has_begun(&self) -> bool {
        *self.has_begun.borrow()
    }

    /// Returns once the server retires.
    pub async fn begun(&self) {
        let _ = self.has_begun.subscribe().wait_for(|it| *it).await;
    }

    /// A line for each thing that a retiring server has yet to hand over.
    pub fn waits(&self) -> Vec<String> {
        let line = |(what, wait): &(&str, Wait)| match wait.0.load(Relaxed) {
            0 => None,
            UNCOUNTED => Some(format!("some {what}")),
            left => Some(format!("{left} {what}")),
        };
        self.waits.lock().iter().filter_map(line).collect()
    }
}

impl Wait {
    /// Says how many are left.
    pub fn set(&self, left: usize) {
        self.0.store(left, Relaxed);
    }
}
