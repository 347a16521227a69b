//! Counts why a client has left its guards. It names no guard, path or time (R15).

use serde::{Deserialize, Serialize};

/// How often an active guard was left since the client started, by reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GuardChanges {
    /// Its batches stopped or fell behind, while another guard still answered.
    pub silent: u32,
    /// Its link broke, or it left the roster.
    pub closed: u32,
    /// It had no room, or no path through it had.
    pub full: u32,
    /// Too few of the paths through it worked.
    pub no_paths: u32,
    /// A guard earlier in the list worked again.
    pub returned: u32,
}

/// One of those reasons.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Silent,
    Closed,
    Full,
    NoPaths,
    Returned,
}

impl GuardChanges {
    pub(super) fn count(&mut self, reason: Reason) {
        log::debug!("left a guard: {reason:?}");
        let count = match reason {
            Reason::Silent => &mut self.silent,
            Reason::Closed => &mut self.closed,
            Reason::Full => &mut self.full,
            Reason::NoPaths => &mut self.no_paths,
            Reason::Returned => &mut self.returned,
        };
        *count = count.saturating_add(1);
    }
}
