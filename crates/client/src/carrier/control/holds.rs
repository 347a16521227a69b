//! When the steady links are on `field` in place of the client's own lane.

use std::time::Duration;

use shelf_net::{
    hold::{self, MARK, Span},
    lane::Lane,
};

use super::visit::{Clock, Stopwatch};

/// By how much a later guard may move the marks.
const DRIFT_MAX: Duration = Duration::from_secs(2);

/// A hold that is on, or that waits for its mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Hold {
    /// It is zero once the hold has begun.
    pub begins_in: Duration,
    pub ends_in: Duration,
}

/// Why a client cannot hold `field`, or give a hold up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HoldError {
    #[error("this client's own lane is at least as fast as field")]
    NoFaster,
    #[error("the client is not connected. Try again once it is")]
    NotConnected,
    #[error(
        "the hold has begun, and an early end would show when you were done. To end it all the \
         same, stop the client"
    )]
    HasBegun,
}

/// All times are readings of its stopwatch, which runs on while the machine sleeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Holds {
    own_lane: Lane,
    watch: Stopwatch,
    /// The first mark, by the word of the first active guard.
    first_mark: Option<Duration>,
    /// When the latest hold begins and ends.
    held: Option<(Duration, Duration)>,
    /// Until then it is back on its own lane, since the servers or its line lacked the room.
    rests_until: Duration,
}

impl Holds {
    pub fn new(own_lane: Lane, clock: Clock) -> Self {
        // It starts at a whole mark, so that none lies before its zero.
        let watch = Stopwatch::start(MARK, clock);
        Self { own_lane, watch, first_mark: None, held: None, rests_until: Duration::ZERO }
    }

    /// Takes in a guard's word of how long ago the last mark was. A later word may only correct a
    /// drift, or a guard could keep the next mark a second away, and so time the user's choice.
    pub fn set_marks(&mut self, since_mark: Duration, clock: Clock) {
        let told = self.watch.read(clock).saturating_sub(since_mark);
        let is_near = |first: Duration| {
            let apart = (first.abs_diff(told) + DRIFT_MAX).as_millis() % MARK.as_millis();
            apart <= 2 * DRIFT_MAX.as_millis()
        };
        if self.first_mark.is_none_or(is_near) {
            self.first_mark = Some(told);
        }
    }

    /// What [`Self::hold`] would make of `span` now.
    pub fn offer(mut self, span: Span, clock: Clock) -> Result<Hold, HoldError> {
        self.hold(span, clock)
    }

    /// Holds the lane for `span` from the next mark. One that is on goes on until then at least.
    pub fn hold(&mut self, span: Span, clock: Clock) -> Result<Hold, HoldError> {
        if !hold::helps(self.own_lane) {
            return Err(HoldError::NoFaster);
        }
        let now = self.watch.read(clock);
        let mark = self.next_mark(now).ok_or(HoldError::NotConnected)?;
        let end = mark + span.length();
        self.held = match self.held {
            Some((from, until)) if (from..until).contains(&now) => Some((from, until.max(end))),
            _ => Some((mark, end)),
        };
        self.current(clock).ok_or(HoldError::NotConnected)
    }

    /// Gives up a hold that has not begun.
    pub fn cancel(&mut self, clock: Clock) -> Result<(), HoldError> {
        if self.current(clock).is_some_and(|it| it.begins_in.is_zero()) {
            return Err(HoldError::HasBegun);
        }
        self.held = None;
        Ok(())
    }

    pub fn current(&self, clock: Clock) -> Option<Hold> {
        let now = self.watch.read(clock);
        let (from, until) = self.held.filter(|(_, until)| now < *until)?;
        Some(Hold { begins_in: from.saturating_sub(now), ends_in: until - now })
    }

    /// Whether the steady links should be on the held lane now.
    pub fn is_on(&self, clock: Clock) -> bool {
        let has_begun = self.current(clock).is_some_and(|it| it.begins_in.is_zero());
        has_begun && self.rests_until <= self.watch.read(clock)
    }

    /// Whether a hold has begun, and has had to leave its lane for now.
    pub fn is_resting(&self, clock: Clock) -> bool {
        self.current(clock).is_some() && self.watch.read(clock) < self.rests_until
    }

    /// Leaves the held lane until the next mark.
    pub fn rest(&mut self, clock: Clock) {
        self.rests_until = self.next_mark(self.watch.read(clock)).unwrap_or_default();
    }

    /// How soon [`Self::is_on`] may next change.
    pub fn changes_in(&self, clock: Clock) -> Option<Duration> {
        let now = self.watch.read(clock);
        let (from, until) = self.held?;
        [from, until, self.rests_until].into_iter().filter(|at| *at > now).min().map(|at| at - now)
    }

    fn next_mark(&self, now: Duration) -> Option<Duration> {
        let first = self.first_mark?;
        Some(first + MARK * (now.saturating_sub(first).div_duration_f64(MARK) as u32 + 1))
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::time::Instant;

    use super::*;

    #[test]
    fn b3520_a_later_word_corrects_a_drift_and_cannot_bring_the_next_mark_near() {
        let seconds = Duration::from_secs;
        let start = Instant::now();
        let at = |second| Clock { now: start + seconds(second), asleep: Duration::ZERO };
        let mut holds = Holds::new(Lane::Reader, at(0));
        holds.set_marks(seconds(100), at(0));
        for (second, told, wait) in
            [(10, 599, 490), (620, 119, 481), (630, 131, 469), (640, 0, 459)]
        {
            holds.set_marks(seconds(told), at(second));
            assert_eq!(holds.offer(Span::Hour, at(second)).unwrap().begins_in, seconds(wait));
        }
    }
}
