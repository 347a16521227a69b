//! Holding the `field` lane for a chosen time, in place of a slower one.
//!
//! Every hold begins and ends on a mark that the whole network shares. So a watcher of the line
//! learns neither when the user chose it, nor when a transfer ended (journal/holding-field.md).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{lane::Lane, link::schedule::Mode, visit};

/// The lane that can be held.
pub const LANE: Lane = Lane::Field;
/// Holds begin and end on multiples of this. A visit can bridge nearly all of the wait for one.
pub const MARK: Duration = Duration::from_secs(600);
/// The unit of [`since_mark`] on the wire.
const UNIT: Duration = Duration::from_millis(10);

/// For how long. With only two to choose from, a hold's end says little about its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Span {
    Hour,
    FourHours,
}

impl Span {
    pub const ALL: [Self; 2] = [Self::Hour, Self::FourHours];

    /// The one of so many `hours`.
    pub fn of_hours(hours: u64) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.length().as_secs() / 3600 == hours)
    }

    pub const fn length(self) -> Duration {
        match self {
            Self::Hour => Duration::from_secs(3600),
            Self::FourHours => Duration::from_secs(4 * 3600),
        }
    }

    /// What it adds to the count of a metered line, both ways, whatever is fetched.
    pub fn cost_bytes(self) -> u64 {
        cost_bytes(self.length())
    }

    /// The most file bytes that can come down in it.
    pub const fn file_bytes(self) -> u64 {
        file_bytes(self.length())
    }
}

/// What holding the lane for `time` adds to the count of a metered line.
pub fn cost_bytes(time: Duration) -> u64 {
    visit::steady_bytes(LANE, Mode::Active, time)
}

/// The most file bytes that can come down in `time`.
pub const fn file_bytes(time: Duration) -> u64 {
    LANE.down_rate() * time.as_secs()
}

/// Whether a hold makes a client on `lane` faster.
pub const fn helps(lane: Lane) -> bool {
    lane.down_rate() < LANE.down_rate()
}

/// The body of a guard's `Clock` frame. A client whose own clock is wrong would stand out by it.
pub fn clock_frame(unix_time: Duration) -> [u8; 2] {
    ((unix_time.as_millis() % MARK.as_millis() / UNIT.as_millis()) as u16).to_le_bytes()
}

/// How long ago the last mark was, by that frame.
pub fn since_mark(body: &[u8]) -> Option<Duration> {
    let units = u16::from_le_bytes(body.try_into().ok()?);
    Some(UNIT * units.into()).filter(|it| *it < MARK)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lane::Direction;

    #[test]
    fn the_lane_fits_a_home_line_and_four_hours_bring_four_gigabytes() {
        let bits = |direction| LANE.link_rate(direction) as f64 * 8.0 * 1.1;
        assert!(bits(Direction::Down) < 5e6 * 0.85 && bits(Direction::Up) < 1.5e6 * 0.85);
        assert!(Span::FourHours.file_bytes() > 4_000_000_000);
    }

    #[test]
    fn a_clock_frame_gives_the_time_since_the_mark_and_a_bad_one_gives_none() {
        let late = Duration::from_millis(599_990);
        assert_eq!(since_mark(&clock_frame(MARK * 77 + late)), Some(late));
        assert_eq!([&[0xff, 0xff][..], &[1], &[]].map(since_mark), [None; 3]);
    }
}
