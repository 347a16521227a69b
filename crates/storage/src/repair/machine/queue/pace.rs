//! What the disk really takes, while fetches mostly wait for it.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than a disk that is merely busy keeps a write waiting.
const PERIOD: Duration = Duration::from_secs(30);

pub struct Pace {
    /// The fetches whose blocks wait for the disk.
    pub writing: usize,
    /// The blocks stored in this period.
    pub kept: usize,
    began: Instant,
    counted_until: Instant,
    /// For how much of this period at least half of the fetches waited for the disk.
    held_up: Duration,
    /// Blocks a second in the last period, if the disk held nearly all of it up.
    rate: Option<f64>,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        let held_up = Duration::ZERO;
        Self { writing: 0, kept: 0, began: now, counted_until: now, held_up, rate: None }
    }

    /// Call it before `fetches` or `writing` change. Says whether a period has ended.
    pub fn advance(&mut self, now: Instant, fetches: usize) -> bool {
        if self.writing > 0 && 2 * self.writing >= fetches {
            self.held_up += now - self.counted_until;
        }
        self.counted_until = now.max(self.counted_until);
        let length = now - self.began;
        if length >= PERIOD {
            let is_slow = self.held_up >= length * 9 / 10;
            let rate = is_slow.then(|| self.kept as f64 / length.as_secs_f64());
            *self = Self { writing: self.writing, rate, ..Self::new(now) };
        }
        length >= PERIOD
    }

    /// When this period ends, if a write waits.
    pub fn due(&self) -> Option<Instant> {
        (self.writing > 0).then_some(self.began + PERIOD)
    }

    /// How many blocks the disk takes in `time`, if it is what limits them.
    pub fn blocks_in(&self, time: Duration) -> Option<usize> {
        self.rate.map(|it| (it * time.as_secs_f64()) as usize)
    }
}
