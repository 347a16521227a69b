//! Turns the fleet's usage into trends, and says what the network is running out of.

use serde::Serialize;
use shelf_format::{COLUMNS, STRIPE_DATA_BYTES};
use shelf_net::{placement::COPIES, roster::House};
use shelf_server::steward::{FleetUsage, Report, Utilization};
use shelf_store::SLOT_BYTES;

const STRIPE_DISK_BYTES: u64 = (SLOT_BYTES * COLUMNS * COPIES) as u64;
const DAY_SECONDS: u64 = 24 * 3600;
/// Past this share, the loss of a tenth of the servers leaves little to spare.
const PERCENT_HIGH: u64 = 70;
/// About how long it takes to find and admit volunteers.
const NOTICE_DAYS: u64 = 90;

/// One thing that the fleet has, and how fast it is going.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Outlook {
    pub total: u64,
    pub free: u64,
    /// The mean over the days on record, at most 30. Unknown until half a day has passed.
    pub used_per_day: Option<i64>,
    /// Until none is free, if its use is growing.
    pub days_left: Option<u64>,
}

impl Outlook {
    /// The disk that publishes may fill, in bytes.
    pub fn of_room(report: &Report) -> Option<Self> {
        Some(Self::new(report.usage?.room, report, |day| day.room))
    }

    /// A house's bandwidth for lanes at the peak of today and yesterday, in bytes a second.
    pub fn of_lanes(report: &Report, house: House) -> Option<Self> {
        let lanes = |day: &FleetUsage| day.lanes[house.index()];
        let now = lanes(&report.usage?);
        let peak = report.days.iter().rev().take(2).map(|day| lanes(day).used).max();
        Some(Self::new(Utilization { used: now.used.max(peak.unwrap_or(0)), ..now }, report, lanes))
    }

    fn new(now: Utilization, report: &Report, pick: impl Fn(&FleetUsage) -> Utilization) -> Self {
        let free = now.total.saturating_sub(now.used);
        let used_per_day = report.days.first().zip(report.usage).and_then(|(first, latest)| {
            // A day's entry is from its end.
            let seconds = latest.at.checked_sub(first.at + DAY_SECONDS)?;
            let growth = i128::from(now.used) - i128::from(pick(first).used);
            (seconds >= DAY_SECONDS / 2)
                .then(|| (growth * i128::from(DAY_SECONDS) / i128::from(seconds)) as i64)
        });
        Self {
            total: now.total,
            free,
            used_per_day,
            days_left: days_until_none(free, used_per_day),
        }
    }

    /// The same room, if no more than `stripes` fit. What lies beyond is in a house that has more
    /// than the other, or on holders that too few blocks reach.
    pub fn up_to(self, stripes: u32) -> Self {
        let free = self.free.min(u64::from(stripes) * STRIPE_DISK_BYTES);
        let days_left = days_until_none(free, self.used_per_day);
        Self { total: self.total - self.free + free, free, days_left, ..self }
    }

    /// The share that is taken.
    pub fn percent_used(&self) -> u64 {
        (u128::from(self.total - self.free) * 100 / u128::from(self.total.max(1))) as u64
    }

    /// Whether it is time to find more.
    pub fn is_short(&self) -> bool {
        self.percent_used() >= PERCENT_HIGH || self.days_left.is_some_and(|days| days < NOTICE_DAYS)
    }
}

fn days_until_none(free: u64, used_per_day: Option<i64>) -> Option<u64> {
    free.checked_div(u64::try_from(used_per_day?).ok()?)
}

/// The bytes of files that take `disk` bytes: each stripe has parity, and each block has copies.
pub fn files_in(disk: u64) -> u64 {
    disk / STRIPE_DISK_BYTES * STRIPE_DATA_BYTES as u64
}

/// Whether the fleet needs disks more than it needs guards.
pub fn is_short_of_disk(report: &Report) -> bool {
    let is_short = |outlook: Option<Outlook>| outlook.is_some_and(|it| it.is_short());
    is_short(Outlook::of_room(report)) && !is_short(Outlook::of_lanes(report, House::Guard))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(days: &[(u64, u64)], now: (u64, u64)) -> Report {
        let usage = |(half_days, used): (u64, u64)| {
            let supply = Utilization { total: 1000, used };
            FleetUsage {
                at: half_days * DAY_SECONDS / 2,
                servers: 9,
                room: supply,
                lanes: [supply; 3],
            }
        };
        Report {
            caught_up: true,
            distrust: None,
            overdue: Vec::new(),
            stewards_heard: Vec::new(),
            applications: 0,
            usage: Some(usage(now)),
            unpaid: Vec::new(),
            days: days.iter().copied().map(usage).collect(),
        }
    }

    #[test]
    fn the_trend_gives_the_days_that_are_left() {
        let room = |days, now| Outlook::of_room(&report(days, now)).unwrap();
        let growing = room(&[(0, 100), (20, 190)], (22, 200));
        assert_eq!((growing.free, growing.used_per_day), (800, Some(10)));
        assert!(growing.days_left == Some(80) && growing.is_short());
        let shrinking = room(&[(0, 300)], (22, 200));
        assert!(shrinking.days_left.is_none() && !shrinking.is_short());
        assert_eq!(room(&[(0, 100)], (1, 200)).used_per_day, None);
        let at_night = Outlook::of_lanes(&report(&[(0, 900), (2, 50)], (2, 50)), House::Guard);
        assert_eq!(at_night.unwrap().percent_used(), 90);
    }

    /// B509.
    #[test]
    fn files_get_a_fifth_of_the_disk() {
        assert_eq!(files_in(3600 << 20) >> 20, 711);
    }
}
