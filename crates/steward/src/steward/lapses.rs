//! Adds up the silences of a server that comes and goes, since none of them may last a grace period.

use std::time::Duration;

use tokio::time::Instant;

/// Answering makes up for this many times as long a silence.
const AMENDS: u32 = 4;
/// Fewer silences in a row may be an outage, and the restarts that end it.
const LAPSES_MIN: u32 = 4;

/// One server's silences that it has not yet made up for.
#[derive(Clone, Copy, Default)]
pub(super) struct Lapses {
    count: u32,
    /// The length of those that have ended, up to a grace period.
    owed: Duration,
    /// When it last answered, unless it has failed a probe since.
    answered_at: Option<Instant>,
    /// Whether they have added up to a grace period.
    pub are_too_many: bool,
}

impl Lapses {
    pub fn note_failure(&mut self) {
        self.count += u32::from(self.answered_at.take().is_some());
    }

    /// Only the time between two answers in a row shows that it ran.
    pub fn note_answer(&mut self, now: Instant, silence: Duration, grace: Duration) {
        self.owed = match self.answered_at.replace(now) {
            Some(last) => self.owed.saturating_sub(AMENDS * (now - last)),
            None => grace.min(self.owed + silence),
        };
        if self.owed.is_zero() {
            (self.count, self.are_too_many) = (0, false);
        }
    }

    /// Notes how long the present silence has lasted.
    pub fn note_silence(&mut self, silence: Duration, grace: Duration) {
        self.are_too_many |=
            self.answered_at.is_none() && self.count >= LAPSES_MIN && self.owed + silence >= grace;
    }
}
