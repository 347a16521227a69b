//! Measures how far a sender is ahead of the rate that it is allowed.

use std::time::Duration;

use shelf_net::{
    lane::Lane,
    link::{LinkError, frame::Kind},
};
use tokio::time::Instant;

/// How far a client may get ahead of twice its link's rate in bytes.
const BYTES_BURST: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Meter {
    /// When all that was sent so far would have been due.
    due: Instant,
}

/// What a client may send on a link. Going past it ends the link.
pub struct Intake {
    /// The bytes a second of the link's fastest beat.
    rate: u64,
    request_interval: Duration,
    request_burst: Duration,
    bytes: Meter,
    requests: Meter,
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self { due: now }
    }

    /// Counts something that takes `cost` at the allowed rate, and returns the sender's lead.
    /// Time spent idle earns nothing.
    pub fn charge(&mut self, now: Instant, cost: Duration) -> Duration {
        self.due = self.due.max(now) + cost;
        self.lead(now)
    }

    /// Counts one of a leg's cells. A few hundredths over its rate are allowed, for clocks that
    /// disagree and for the middle's notes.
    pub fn charge_cell(&mut self, now: Instant, lane: Lane) -> Duration {
        self.charge(now, lane.tick() * 98 / 100)
    }

    pub fn lead(&self, now: Instant) -> Duration {
        self.due.saturating_duration_since(now)
    }
}

impl Intake {
    pub fn new(rate: u64, request_interval: Duration, request_burst: Duration) -> Self {
        let [bytes, requests] = [Meter::new(Instant::now()); 2];
        Self { rate, request_interval, request_burst, bytes, requests }
    }

    /// Padding counts, since it takes time to read too.
    pub fn count_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        let cost = Duration::from_secs_f64(count as f64 / (2 * self.rate) as f64);
        if self.bytes.charge(now, cost) > BYTES_BURST { Err(LinkError::Violation) } else { Ok(()) }
    }

    /// Frames other than cells cost the fleet more than their size, so they have a rate of their own.
    pub fn count_frame(&mut self, now: Instant, kind: Kind) -> Result<(), LinkError> {
        let is_over = kind != Kind::Cell
            && self.requests.charge(now, self.request_interval) > self.request_burst;
        if is_over { Err(LinkError::Violation) } else { Ok(()) }
    }
}
