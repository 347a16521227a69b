//! Notices when the process has not run for a while, as on a laptop that slept.

use std::time::Duration;

use shelf_net::time::Instant;

use super::timing::DEAD_AFTER;

/// Must be told of the time every second or so.
pub struct Wakefulness {
    seen_at: Instant,
    woke_at: Instant,
    time_asleep: Duration,
}

impl Wakefulness {
    pub fn new(now: Instant, time_asleep: Duration) -> Self {
        Self { seen_at: now, woke_at: now, time_asleep }
    }

    /// When it last woke. A frozen tab's timers run on, and those of a machine that sleeps do not.
    pub fn woke_at(&mut self, now: Instant, time_asleep: Duration) -> Instant {
        if time_asleep >= std::mem::replace(&mut self.time_asleep, time_asleep) + DEAD_AFTER {
            self.woke_at = now;
        }
        self.observe(now);
        self.woke_at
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
