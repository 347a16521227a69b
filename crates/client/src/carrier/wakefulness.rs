//! Notices when the process has not run for a while, as on a laptop that slept.

use std::time::Duration;

use shelf_net::time::Instant;

use super::timing::DEAD_AFTER;

/// Must be told of the time every second or so.
pub struct Wakefulness {
    seen_at: Instant,
    woke_at: Instant,
}

impl Wakefulness {
    pub fn new(now: Instant) -> Self {
        Self { seen_at: now, woke_at: now }
    }

    /// Notes that the process runs. Returns for how long it has done so without a freeze.
    pub fn observe(&mut self, now: Instant) -> Duration {
        if now - self.seen_at >= DEAD_AFTER {
            self.woke_at = now;
        }
        self.seen_at = self.seen_at.max(now);
        now - self.woke_at
    }
}
