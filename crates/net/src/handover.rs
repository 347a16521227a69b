//! The grid of moments at which sealed blocks are handed over to the guards.
//!
//! A guard can stall its client, and so must hear nothing that follows a publish in time. Separate
//! random waits would not do, since the shortest of many is hardly a wait. One grid for all does.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// About how long it takes, from a handover, until the stand-ins have their room back.
pub const HANDOVER_TIME: Duration = Duration::from_secs(10);
/// Keeps a network with a long grace period within P4's half hour.
const PERIOD_MAX: Duration = Duration::from_secs(300);

/// Names a handover: the next one whose number is even, or odd.
///
/// The publisher chooses it, so a stall just before one cannot split a file between two. A date
/// would show the courier how wrong the publisher's clock is, and could lie years ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    Even,
    Odd,
}

/// The grid, as one machine's clock sees it at one moment.
#[derive(Clone, Copy)]
pub struct Grid {
    period: Duration,
    unix_time: Duration,
}

impl Grid {
    /// Either turn comes within `grace`, so no block is still hidden when its repair is due.
    pub fn new(grace: Duration, unix_time: Duration) -> Self {
        Self { period: (grace / 2).clamp(Duration::from_millis(1), PERIOD_MAX), unix_time }
    }

    pub fn period(self) -> Duration {
        self.period
    }

    /// For seals that start now. Half a period is left for them to arrive, and for wrong clocks.
    pub fn turn(self) -> Turn {
        self.first_after(self.period / 2).0
    }

    /// At most two periods, whatever the clock says.
    pub fn wait_for(self, turn: Turn) -> Duration {
        let (next, wait) = self.first_after(Duration::ZERO);
        if next == turn { wait } else { wait + self.period }
    }

    /// The wait for the first handover that is over `least` away.
    pub fn wait_past(self, least: Duration) -> Duration {
        self.first_after(least).1
    }

    fn first_after(self, least: Duration) -> (Turn, Duration) {
        let (then, period) = (self.unix_time.as_nanos() + least.as_nanos(), self.period.as_nanos());
        let turn = if (then / period + 1).is_multiple_of(2) { Turn::Even } else { Turn::Odd };
        (turn, least + Duration::from_nanos((period - then % period) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(300);

    fn at(seconds: u64) -> Grid {
        Grid::new(GRACE, Duration::from_secs(seconds))
    }

    #[test]
    fn holders_within_half_a_period_of_the_publisher_agree_on_the_moment() {
        for start in 3000..3300 {
            let turn = at(start).turn();
            let moment = |seen: u64| seen + at(seen).wait_for(turn).as_secs();
            assert!(moment(start).is_multiple_of(150));
            assert!((75..=225).contains(&(moment(start) - start)));
            assert!((start - 75..=start + 75).all(|seen| moment(seen) == moment(start)));
        }
    }

    #[test]
    fn no_clock_makes_a_wait_longer_than_the_grace_period() {
        for seconds in (0..600).chain([u64::MAX]) {
            assert!([Turn::Even, Turn::Odd].iter().all(|it| at(seconds).wait_for(*it) <= GRACE));
        }
    }
}
