//! The parts of the ring whose copies need a survey, and when.

use std::{ops::RangeInclusive, time::Duration};

use rangemap::RangeInclusiveMap;
use tokio::time::Instant;

/// When to survey a range, and how earlier surveys of it went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub due: Instant,
    /// Surveys in a row that left it unsettled.
    pub tries: u32,
    /// Since when every survey has found a block short of copies.
    pub short_since: Option<Instant>,
}

/// Ranges that wait for a survey. The ring's segments bound its size.
#[derive(Default)]
pub struct Schedule(RangeInclusiveMap<u64, Attempt>);

impl Attempt {
    /// The first survey of a range.
    pub fn first(due: Instant) -> Self {
        Self { due, tries: 0, short_since: None }
    }
}

impl Schedule {
    /// Adds a range. A part that is already there gets the earlier time and keeps its history, so
    /// new causes do not undo its back-off.
    pub fn add(&mut self, range: RangeInclusive<u64>, new: Attempt) {
        let merge = |(known, old): (&RangeInclusive<u64>, &Attempt)| {
            let merged = Attempt {
                due: old.due.min(new.due),
                tries: old.tries.max(new.tries),
                short_since: old.short_since.into_iter().chain(new.short_since).min(),
            };
            (*known.start().max(range.start())..=*known.end().min(range.end()), merged)
        };
        let merged: Vec<_> = self.0.overlapping(&range).map(merge).collect();
        self.0.insert(range, new);
        self.0.extend(merged);
    }

    /// Removes what is due, longest overdue first. A retry may go `early`, so that it shares calls.
    pub fn take_due(
        &mut self,
        now: Instant,
        early: impl Fn(u32) -> Duration,
    ) -> Vec<(RangeInclusive<u64>, Attempt)> {
        let all = std::mem::take(&mut self.0).into_iter();
        let (mut due, later): (Vec<_>, _) =
            all.partition(|(_, it)| it.due <= now + early(it.tries));
        self.0.extend(later);
        due.sort_by_key(|(_, attempt)| attempt.due);
        due
    }

    /// When the first range is due.
    pub fn next_due(&self) -> Option<Instant> {
        self.0.iter().map(|(_, attempt)| attempt.due).min()
    }

    /// How many ranges wait.
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_cause_hurries_a_range_and_keeps_its_back_off() {
        let (now, mut schedule) = (Instant::now(), Schedule::default());
        let retry =
            Attempt { due: now + Duration::from_secs(60), tries: 5, short_since: Some(now) };
        schedule.add(10..=u64::MAX, retry);
        schedule.add(0..=19, Attempt::first(now));
        let due = schedule.take_due(now, |_| Duration::ZERO);
        assert_eq!(due, [(0..=9, Attempt::first(now)), (10..=19, Attempt { due: now, ..retry })]);
        assert_eq!((schedule.len(), schedule.next_due()), (1, Some(retry.due)));
    }
}
