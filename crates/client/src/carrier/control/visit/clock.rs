//! A visit's time. It goes on while the machine sleeps, which timers do not.

use std::time::Duration;

use shelf_net::time::Instant;

/// One moment, by both counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Clock {
    pub now: Instant,
    /// For how long the machine has slept in all.
    pub asleep: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stopwatch {
    first_reading: Duration,
    started: Clock,
}

impl Stopwatch {
    pub fn start(first_reading: Duration, clock: Clock) -> Self {
        Self { first_reading, started: clock }
    }

    pub fn read(self, clock: Clock) -> Duration {
        let slept = clock.asleep.saturating_sub(self.started.asleep);
        self.first_reading + self.awake_for(clock) + slept
    }

    /// For how long the machine has run since it was started.
    pub fn awake_for(self, clock: Clock) -> Duration {
        clock.now.saturating_duration_since(self.started.now)
    }
}
