//! Tells when a guard's next batch is overdue.

use std::time::Duration;

use shelf_net::{
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode},
    time::Instant,
};

use crate::carrier::timing::{self, LINE_PAUSE, LINK_ROUND_TRIP, LOSS_DELAY_MAX};

/// The times at which one link's batches are due.
pub struct Liveness {
    lane: Lane,
    /// What the guard gets to answer in.
    round_trip: Duration,
    /// The longest time between the guard's batches in the link's mode.
    interval: Duration,
    due_at: Instant,
    /// Until then the guard may not have taken up the link's new mode.
    settled_at: Instant,
    /// Whether the batch that is due belongs to the beat of an active link.
    is_on_beat: bool,
    mode: Mode,
    recovered_at: Instant,
}

impl Liveness {
    /// For a link that opens at `now`, and so is warm.
    pub fn new(lane: Lane, round_trip: Duration, now: Instant) -> Self {
        let interval = Beat::steady(lane, Mode::Warm, Direction::Down).tick;
        let due_at = now + interval;
        Self {
            lane,
            round_trip: round_trip.clamp(LINK_ROUND_TRIP, LINE_PAUSE),
            interval,
            due_at,
            settled_at: now,
            is_on_beat: false,
            mode: Mode::Warm,
            recovered_at: now,
        }
    }

    /// Notes that the guard is told to change mode. A batch that is overdue stays so.
    pub fn set_mode(&mut self, mode: Mode, now: Instant) {
        self.mode = mode;
        self.interval = Beat::steady(self.lane, mode, Direction::Down).tick;
        self.settled_at = now + self.round_trip;
        if mode == Mode::Active || self.due_at > now {
            (self.due_at, self.is_on_beat) = (self.settled_at + self.interval, false);
        }
    }

    /// Notes that the guard is asked for a batch at once.
    pub fn pinged(&mut self, now: Instant) {
        self.due_at = self.due_at.min(now + self.round_trip);
    }

    /// Notes an arrival. Returns how late it was, if it belonged to an active link's beat.
    pub fn heard(&mut self, now: Instant) -> Option<Duration> {
        let delay = self.is_on_beat.then(|| self.lateness(now));
        if delay.is_some_and(|delay| delay >= LOSS_DELAY_MAX.max(self.interval)) {
            self.recovered_at = now + timing::round_trip(self.lane);
        }
        self.is_on_beat = self.mode == Mode::Active;
        self.due_at = now.max(self.settled_at) + self.interval;
        delay
    }

    /// Puts the next batch off by a time for which this process did not run, and could not listen.
    pub fn excuse(&mut self, pause: Duration) {
        self.due_at += pause;
    }

    /// Whether the link has just paused for so long that couriers, lacking our cells, held theirs.
    pub fn is_recovering(&self, now: Instant) -> bool {
        now < self.recovered_at
    }

    /// When the next batch is due.
    pub fn due_at(&self) -> Instant {
        self.due_at
    }

    /// For how long it has been overdue.
    pub fn lateness(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.due_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_due_a_tick_after_the_last_and_a_demoted_guard_still_owes_it() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut link = Liveness::new(Lane::Reader, ms(20), start);
        link.set_mode(Mode::Active, start);
        assert_eq!(link.heard(start + ms(400)), None);
        assert_eq!(link.heard(start + ms(530)), Some(ms(30)));
        link.excuse(ms(70));
        link.set_mode(Mode::Warm, start + ms(900));
        assert_eq!(link.heard(start + ms(1000)), Some(ms(300)));

        assert_eq!(link.lateness(start + ms(2000)), Duration::ZERO);
        link.pinged(start + ms(1500));
        assert_eq!(link.lateness(start + ms(2000)), ms(500) - LINK_ROUND_TRIP);
        assert_eq!(link.heard(start + ms(2000)), None);
    }
}
