//! An usher keeps a leg's downward cells for a moment, and passes one on every tick. A cell that a
//! lost packet has delayed then leaves no gap, which a guard could match with the courier's loss.

use std::time::Duration;

use shelf_net::lane::Lane;
use tokio::time::Instant;

/// A lost packet comes a tick and 1.25 round trips late. This covers round trips of 140 ms.
const BEYOND_A_TICK: Duration = Duration::from_millis(175);
/// A new leg's cells come slowly at first. It has its full rate once so many in a row were in step.
const IN_STEP_MIN: u8 = 4;

pub struct Cushion {
    tick: Duration,
    /// When the last cell came, and when it goes on.
    last: Option<(Instant, Instant)>,
    in_step: u8,
}

impl Cushion {
    pub fn new(lane: Lane) -> Self {
        Self { tick: lane.tick(), last: None, in_step: 0 }
    }

    /// The longest that a cell is kept.
    pub fn depth(&self) -> Duration {
        self.tick + BEYOND_A_TICK
    }

    /// When the cell that has come `now` goes on. It is never before the last one.
    pub fn take(&mut self, now: Instant) -> Instant {
        let mut goes_at = now + self.depth();
        if let Some((came_at, went_at)) = self.last {
            // A little slow, so that a cushion which missing cells have thinned fills up again.
            let next = went_at + self.tick * 101 / 100;
            if self.in_step < IN_STEP_MIN {
                self.in_step = if now < came_at + 2 * self.tick { self.in_step + 1 } else { 0 };
            } else if now <= next {
                goes_at = goes_at.min(next);
            } else {
                self.in_step = 0;
            }
        }
        self.last = Some((now, goes_at));
        goes_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, on a tick of 50.
    fn passed(arrivals: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let (start, mut cushion) = (Instant::now(), Cushion::new(Lane::Sprint));
        let pass = |at| {
            let goes_at = (cushion.take(start + Duration::from_millis(at)) - start).as_millis();
            assert!((at..=at + 225).contains(&(goes_at as u64)));
            goes_at as u64
        };
        let all = Vec::from_iter(arrivals.into_iter().map(pass));
        assert!(all.is_sorted());
        all
    }

    #[test]
    fn late_cells_leave_no_gap_even_after_a_slow_start_or_a_long_stall() {
        for before in [vec![], vec![0, 150, 300, 450, 600, 750], vec![0, 50, 100, 150, 200, 250]] {
            let late = (0..30).map(|at| 900 + 50 * if (10..14).contains(&at) { 14 } else { at });
            let all = passed(before.iter().copied().chain(late));
            assert!(all[before.len()..].windows(2).all(|it| (it[1] - it[0]).abs_diff(50) <= 2));
        }
    }

    #[test]
    #[should_panic(expected = "B2122:")]
    fn known_bug_b2122_nor_does_a_loss_at_a_round_trip_of_240_ms() {
        let all = passed((0..30).map(|at| 50 * if (10..17).contains(&at) { 17 } else { at }));
        assert!(all.windows(2).all(|it| it[1] - it[0] < 65), "B2122: {all:?}");
    }
}
