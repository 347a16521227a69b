//! Tells which of a list's entries are a month old.
//!
//! Versions follow the clock, but never fall. So after one steward has run with a date in the
//! future they are no dates any more, and a steward notes each day how far its own has come.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const DAY_SECONDS: u64 = 24 * 3600;
/// How long a server may be silent, a second address is backed, and a revocation is kept at least.
const MONTH_SECONDS: u64 = 30 * DAY_SECONDS;
const NOTES_MAX: usize = 40;

/// Dates in seconds since 1970, each with a version that had been reached by then. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar(Vec<(u64, u64)>);

impl Calendar {
    /// Notes that `version` has been reached, at `now` or before.
    pub(super) fn note(&mut self, now: Duration, version: u64) {
        let now = now.as_secs();
        self.0.retain(|(date, _)| *date <= now);
        if version > now && self.0.last().is_none_or(|(date, _)| date + DAY_SECONDS <= now) {
            self.0.push((now, version));
            self.0.drain(..self.0.len().saturating_sub(NOTES_MAX));
        }
    }

    /// All versions before this one are a month old, at `now` or later.
    pub(super) fn month_ago(&self, now: Duration) -> u64 {
        let then = now.as_secs().saturating_sub(MONTH_SECONDS);
        let noted = self.0.iter().rfind(|(date, _)| *date <= then);
        noted.map_or(then, |(_, version)| version.saturating_add(1).max(then))
    }
}
