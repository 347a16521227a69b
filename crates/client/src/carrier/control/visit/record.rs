//! Rations visits by what they cost in a day (R23).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_net::{
    lane::Lane,
    visit::{WHOLE_VISITS_A_DAY, bytes_max},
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
        self.whole_visits_left(date) > 0
    }

    /// For how many whole visits the day's ration has room.
    pub fn whole_visits_left(&self, date: Duration) -> u64 {
        let spent = if self.day == date.as_secs() / DAY { self.parts } else { 0 };
        WHOLE_VISITS_A_DAY.saturating_sub(spent.div_ceil(PARTS))
    }

    /// This, and what another tab's record has gained from `old` to `new`.
    pub fn with_growth(self, old: Self, new: Self) -> Self {
        let began_on_an_earlier_day = old.day == new.day && new.day < self.day;
        if began_on_an_earlier_day {
            return self;
        }
        let parts = |record: Self| if record.day == new.day { record.parts } else { 0 };
        Self { day: new.day, parts: parts(self) + new.parts.saturating_sub(parts(old)) }
    }

    /// This, and a visit that began on `date` and has cost `bytes`.
    pub(super) fn with_visit(self, lane: Lane, date: Duration, bytes: u64) -> Self {
        let day = date.as_secs() / DAY;
        let parts = (bytes * PARTS).div_ceil(bytes_max(lane));
        Self { day, parts: parts.max(1) + if day == self.day { self.parts } else { 0 } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tabs_that_start_from_one_record_share_the_days_ration() {
        let record = |visits, day| FastRecord::after(visits, Duration::from_secs(day * DAY));
        for (old, new, both) in
            [(record(1, 7), record(2, 7), record(3, 7)), (record(5, 7), record(1, 8), record(2, 8))]
        {
            assert_eq!(old.with_growth(old, new).with_growth(old, new), both);
        }
    }

    /// B3221.
    #[test]
    fn a_visit_from_before_midnight_does_not_renew_the_ration_of_other_tabs() {
        let record = |visits, day| FastRecord::after(visits, Duration::from_secs(day * DAY));
        assert_eq!(record(4, 8).with_growth(record(1, 7), record(2, 7)), record(4, 8));
        // A clock that is put back begins a new count.
        assert_eq!(record(4, 8).with_growth(record(4, 8), record(1, 7)), record(1, 7));
    }

    #[test]
    fn short_visits_come_more_often_and_no_day_passes_its_ration() {
        let date = |day| Duration::from_secs(day * DAY + 9);
        for (lane, megabytes, expected) in [
            (Lane::Reader, 244, 5),
            (Lane::Reader, 62, 13),
            (Lane::Reader, 5, 65),
            (Lane::Pocket, 11, 5),
            (Lane::Pocket, 2, 22),
        ] {
            let (mut record, bytes) = (FastRecord::default(), megabytes * 1_000_000);
            // A clock that is put back must not bar visits for long.
            for day in [20_000, 20_001, 7] {
                let mut visits = 0;
                while record.allows_visit(date(day)) {
                    (record, visits) = (record.with_visit(lane, date(day), bytes), visits + 1);
                }
                assert_eq!(visits, expected, "{lane}, {megabytes} MB");
                assert!(visits * bytes <= WHOLE_VISITS_A_DAY * bytes_max(lane));
            }
        }
    }
}
