//! When a client may ask for a fast start (R23).

use std::time::Duration;

use serde::{Deserialize, Serialize};

const STARTS_A_DAY: u8 = 8;
/// The grace periods that a client must have been without a link.
const ABSENCE_GRACES: u32 = 2;
/// The last link is remembered only to the nearest such part of a grace period.
const STEPS_PER_GRACE: u32 = 5;
const DAY: u64 = 24 * 60 * 60;

/// All that a client keeps about its visits. The default is for one that has never run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FastRecord {
    /// About when it last had a link, in seconds since 1970.
    linked_at: u64,
    /// The fast starts that it asked for on that day.
    starts: u8,
}

impl FastRecord {
    /// Notes that the client has a link at `now`, and says whether a fast start begins with it.
    pub fn linked(&mut self, now: Duration, grace: Duration, may_ask: bool) -> bool {
        // A clock that was put back counts as an absence too, or it would bar fast starts for long.
        let was_away = now.as_secs().abs_diff(self.linked_at) >= (grace * ABSENCE_GRACES).as_secs();
        let rounded = now.as_secs().next_multiple_of((grace / STEPS_PER_GRACE).as_secs().max(1));
        if rounded / DAY > self.linked_at / DAY {
            self.starts = 0;
        }
        let begins = may_ask && was_away && self.starts < STARTS_A_DAY;
        *self = Self { linked_at: rounded, starts: self.starts + u8::from(begins) };
        begins
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_start_needs_an_absence_and_comes_eight_times_a_day() {
        let mut record = FastRecord::default();
        let mut visit = |minute: u64| {
            record.linked(
                Duration::from_secs(20_000 * DAY + minute * 60),
                Duration::from_secs(300),
                true,
            )
        };
        assert_eq!([0, 9, 18, 28].map(&mut visit), [true, false, false, true]);
        assert_eq!((1..24).filter(|hour| visit(hour * 60)).count(), 6);
        assert_eq!([23 * 60 + 55, 24 * 60, 25 * 60, 0].map(visit), [false, false, true, true]);
    }
}
