//! Ends what a grant pays for, once another has taken its room.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

type Ending = Box<dyn FnOnce() + Send>;

/// Shared by a grant and the books that may revoke it.
#[derive(Default)]
pub struct Revocation {
    has_come: AtomicBool,
    ending: Mutex<Option<Ending>>,
}

impl Revocation {
    pub fn has_come(&self) -> bool {
        self.has_come.load(Relaxed)
    }

    pub fn revoke(&self) {
        self.has_come.store(true, Relaxed);
        self.end_if_due();
    }

    /// Has `ending` run when the grant is revoked, or now if it has been.
    pub fn set_ending(&self, ending: Ending) {
        *self.ending.lock() = Some(ending);
        self.end_if_due();
    }

    fn end_if_due(&self) {
        let ending = self.ending.lock().take_if(|_| self.has_come());
        ending.into_iter().for_each(|ending| ending());
    }
}
