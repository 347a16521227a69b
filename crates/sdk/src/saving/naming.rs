//! Saves to one path take turns at giving it their file.
//!
//! A rename that has begun cannot be called back. With turns, it at least ends before a later save's.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use parking_lot::{Condvar, Mutex};

static TAKEN: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static FREED: Condvar = Condvar::new();

/// The right to rename to one path, until the drop.
pub struct Turn(PathBuf);

impl Turn {
    /// It blocks.
    pub fn at(output: &Path) -> Self {
        let mut taken = TAKEN.lock();
        FREED.wait_while(&mut taken, |taken| !taken.insert(output.into()));
        Self(output.into())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        TAKEN.lock().remove(&self.0);
        FREED.notify_all();
    }
}
