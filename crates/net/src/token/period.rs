//! The 30-day periods in which allowances renew.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const DAY: Duration = Duration::from_secs(24 * 3600);
const LENGTH: Duration = DAY.saturating_mul(30);
/// How far a server's clock may differ from a client's.
const CLOCK_SLACK: Duration = DAY;

/// A period's number, counted from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Period(pub u32);

impl Period {
    /// Tokens can be drawn this long before their period, so no steward need be up when it starts.
    pub const DRAW_AHEAD: Duration = DAY.saturating_mul(7);

    /// The period of a time since 1970.
    pub fn at(time: Duration) -> Self {
        Self((time.as_secs() / LENGTH.as_secs()).try_into().unwrap_or(u32::MAX))
    }

    /// The oldest period that may still be in use at `time`.
    pub fn oldest_at(time: Duration) -> Self {
        Self::at(time.saturating_sub(CLOCK_SLACK))
    }

    /// The period after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Its first moment, as a time since 1970.
    pub fn start(self) -> Duration {
        LENGTH * self.0
    }

    /// Whether a server whose clock says `time` takes this period's tokens.
    pub fn is_spendable_at(self, time: Duration) -> bool {
        (Self::oldest_at(time)..=Self::at(time + CLOCK_SLACK)).contains(&self)
    }

    /// Whether a steward whose clock says `time` issues this period's tokens.
    pub fn is_drawable_at(self, time: Duration) -> bool {
        (Self::oldest_at(time)..=Self::at(time + Self::DRAW_AHEAD + CLOCK_SLACK)).contains(&self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_are_drawn_a_week_early_and_spent_within_a_day_of_their_period() {
        let period = Period(700);
        let (start, end, hour) = (period.start(), period.next().start(), DAY / 24);
        assert_eq!([Period::at(start), Period::at(end - hour)], [period; 2]);
        let times = [start - 9 * DAY, start - 2 * DAY, start - hour, end + hour, end + 2 * DAY];
        assert_eq!(times.map(|it| period.is_drawable_at(it)), [false, true, true, true, false]);
        assert_eq!(times.map(|it| period.is_spendable_at(it)), [false, false, true, true, false]);
    }
}
