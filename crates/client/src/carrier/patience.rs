//! How late a batch or a cell may be before its link or circuit is replaced.
//!
//! It grows with delays that ended by themselves, so that a rough network is not taken for a raid.

use std::time::Duration;

use shelf_net::{lane::Lane, time::Instant};

use super::timing::{self, LOSS_DELAY_MAX};

/// Twice the longest recent delay, within limits that suit the lane.
#[derive(Clone, Copy)]
pub struct Patience {
    lane: Lane,
    /// The longest delay in the last period, and in this one.
    worst: [Duration; 2],
    period_start: Instant,
}

impl Patience {
    pub fn new(lane: Lane, now: Instant) -> Self {
        Self { lane, worst: [Duration::ZERO; 2], period_start: now }
    }

    /// Notes that something came `delay` after it was due. Call it for punctual arrivals too.
    pub fn observe(&mut self, delay: Duration, now: Instant) {
        if now - self.period_start >= timing::patience_memory(self.lane) {
            (self.worst, self.period_start) = ([self.worst[1], Duration::ZERO], now);
        }
        // No patience would have covered a longer one, so it was an outage.
        if delay < timing::patience(self.lane).end {
            self.worst[1] = self.worst[1].max(delay);
        }
    }

    /// The longest delay that is not yet a failure.
    ///
    /// A lost packet is late by a few of its link's round trips, so the first loss on a long path
    /// must not look like a failure. `round_trip` is a circuit's shortest, rounded up to a tick.
    pub fn limit(&self, round_trip: Duration) -> Duration {
        let for_a_loss = round_trip.min(LOSS_DELAY_MAX);
        let limits = timing::patience(self.lane);
        (2 * self.worst[0].max(self.worst[1])).max(for_a_loss).clamp(limits.start, limits.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_with_harmless_delays_forgets_them_and_learns_nothing_from_an_outage() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut patience = Patience::new(Lane::Reader, start);
        for (delay, at, limit) in [
            (500, 0, 1000),
            (0, 30_000, 1000),
            (0, 59_000, 1000),
            (0, 60_000, 200),
            (9000, 60_000, 200),
            (1900, 60_000, 2000),
        ] {
            patience.observe(ms(delay), start + ms(at));
            assert_eq!(patience.limit(ms(200)), ms(limit), "at {at} ms");
        }
        assert_eq!(Patience::new(Lane::Reader, start).limit(ms(400)), LOSS_DELAY_MAX);
    }
}
