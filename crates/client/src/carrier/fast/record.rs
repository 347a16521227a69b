//! Rations visits by what they cost in a day (R23).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_net::{
    fast_start::{LENGTH, WHOLE_VISITS_A_DAY, bytes_in},
    lane::Lane,
};

/// Costs are kept in such parts of a whole visit, so that they do not show how long one lasted.
const PARTS: u64 = 16;
const DAY: u64 = 24 * 60 * 60;

/// All that a client keeps about its visits. The default is for one that has never run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FastRecord {
    /// That of the latest visit, counted from 1970.
    day: u64,
    /// What that day's visits have cost.
    parts: u64,
}

impl FastRecord {
    /// For a client that has had so many whole `visits` on the day of `date`.
    pub fn after(visits: u8, date: Duration) -> Self {
        Self { day: date.as_secs() / DAY, parts: u64::from(visits) * PARTS }
    }

    /// Whether the day's ration has room for a whole visit. A part of one would stand out.
    pub fn allows_visit(&self, date: Duration) -> bool {
        self.day != date.as_secs() / DAY || self.parts <= (WHOLE_VISITS_A_DAY - 1) * PARTS
    }

    /// This, and a visit that began on `date` and has run for `span`.
    pub(super) fn with_visit(self, lane: Lane, date: Duration, span: Duration) -> Self {
        let day = date.as_secs() / DAY;
        let parts = (bytes_in(lane, span) * PARTS).div_ceil(bytes_in(lane, LENGTH).max(1));
        Self { day, parts: parts.max(1) + if day == self.day { self.parts } else { 0 } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_visits_come_more_often_and_no_day_passes_its_ration() {
        let date = |day| Duration::from_secs(day * DAY + 9);
        for (lane, seconds, expected) in [
            (Lane::Reader, 600, 5),
            (Lane::Reader, 60, 13),
            (Lane::Reader, 5, 65),
            (Lane::Pocket, 600, 5),
            (Lane::Pocket, 60, 17),
        ] {
            let (mut record, span) = (FastRecord::default(), Duration::from_secs(seconds));
            // A clock that is put back must not bar visits for long.
            for day in [20_000, 20_001, 7] {
                let mut visits = 0;
                while record.allows_visit(date(day)) {
                    (record, visits) = (record.with_visit(lane, date(day), span), visits + 1);
                }
                assert_eq!(visits, expected, "{lane}, {seconds} s");
                assert!(
                    visits * bytes_in(lane, span) <= WHOLE_VISITS_A_DAY * bytes_in(lane, LENGTH)
                );
            }
        }
    }
}
