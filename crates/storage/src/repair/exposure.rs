//! Blocks that may have every copy on a few holders: the founders of a fleet that has grown, or
//! the large ones of a fleet from version 0.6.
//!
//! Repair moves them like any that are out of place. This tells the stewards how far it has come,
//! and how many blocks lack a copy.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use shelf_net::{
    placement,
    roster::Roster,
    safety::{self, CopyCounts},
};
use shelf_node::calls::usage::Counted;
use tokio::time::Instant;

use super::{Repair, calls::Exposed, machine::Ranges, plan::Group};

pub struct Exposure {
    /// Where the last survey found each block on two of its rightful holders.
    spread: Mutex<Ranges>,
    /// In each group, as many blocks as the last survey found with under three copies.
    short: Mutex<Ranges>,
    /// The same for those with one.
    lone: Mutex<Ranges>,
    /// Where a loss has come since the last survey.
    uncounted: Mutex<Ranges>,
    /// How many holders were present at the last review.
    holders: Mutex<usize>,
}

impl Exposure {
    pub fn new(roster: &Roster) -> Self {
        let (spread, short, lone, uncounted) = Default::default();
        Self { spread, short, lone, uncounted, holders: Mutex::new(roster.holders().count()) }
    }

    /// Notes that a review of `roster` has found copies gone in the `lost` parts of the ring.
    pub fn note_review(&self, roster: &Roster, lost: &Ranges) {
        self.uncounted.lock().extend(lost.iter().cloned());
        *self.holders.lock() = roster.holders().count();
    }

    /// Notes a survey of the `due` parts of the ring, but for those that it has `postponed`.
    pub fn note_survey(&self, mut due: Ranges, postponed: Ranges) {
        postponed.into_iter().for_each(|it| due.remove(it));
        let mut uncounted = self.uncounted.lock();
        due.into_iter().for_each(|it| uncounted.remove(it));
    }
}

impl Repair {
    /// What it knows of its blocks' other copies. It goes through its index, so it may block.
    pub fn counted(&self) -> Counted {
        let Exposure { short, lone, uncounted, holders, .. } = &self.exposure;
        // In the reverse of the order in which a review and a survey write them.
        let holders = *holders.lock();
        let count = |ranges: &Mutex<Ranges>| {
            let ranges = ranges.lock().clone();
            self.count_in(ranges.into_iter())
        };
        let [uncounted, with_one, short] = [uncounted, lone, short].map(count);
        let counts = CopyCounts {
            with_one,
            with_two: short.saturating_sub(with_one),
            with_three: self.summary(&(0..=u64::MAX)).count.saturating_sub(short),
        };
        let is_empty = self.store.is_empty();
        let is_behind =
            uncounted > 0 || self.machine.lock().may_have_unknown_loss(Instant::now(), is_empty);
        Counted { exposed: self.exposed(), counts, holders, is_behind }
    }

    fn count_in(&self, ranges: impl Iterator<Item = RangeInclusive<u64>>) -> u64 {
        ranges.map(|it| self.summary(&it).count).sum()
    }

    pub(super) fn exposed(&self) -> Exposed {
        let mut safe = self.exposure.spread.lock().clone();
        safe.extend(placement::segments_of(self.roster().ring(), &self.node.id));
        let short = self.exposure.short.lock().clone();
        Exposed {
            blocks: self.store.len().try_into().unwrap_or(u32::MAX),
            unmoved: self.percent_in(safe.gaps(&(0..=u64::MAX))),
            short: self.percent_in(short.into_iter()),
        }
    }

    fn percent_in(&self, ranges: impl Iterator<Item = RangeInclusive<u64>>) -> u8 {
        (100 * self.count_in(ranges)).div_ceil(self.store.len().max(1) as u64).min(100) as u8
    }

    pub(super) fn note_spread(&self, group: &Group) {
        let roster = self.node.directory.current();
        let placement = placement::Placement::of(roster.ring(), *group.range.start());
        let is_rightful = |at: &usize| {
            let member = roster.member(&group.candidates[*at].id);
            member.is_some_and(|it| placement.is_rightful(roster.ring(), it))
        };
        let is_spread =
            |block| safety::is_spread(group.holders(block).into_iter().filter(is_rightful).count());
        let runs = group.runs();
        if runs.iter().all(|run| is_spread(run.start)) {
            self.exposure.spread.lock().insert(group.range.clone());
        } else {
            self.exposure.spread.lock().remove(group.range.clone());
        }
        for (ranges, copies) in
            [(&self.exposure.short, placement::COPIES), (&self.exposure.lone, 2)]
        {
            let lacking = runs.iter().filter(|run| group.copies(run.start) < copies);
            let last = lacking.map(|run| run.len()).sum::<usize>().checked_sub(1);
            let mut ranges = ranges.lock();
            ranges.remove(group.range.clone());
            ranges.extend(last.map(|it| group.positions[0]..=group.positions[it]));
        }
    }

    /// For the parts of the ring whose holders have changed.
    pub(super) fn forget_spread(&self, changed: &Ranges) {
        let mut spread = self.exposure.spread.lock();
        changed.iter().for_each(|it| spread.remove(it.clone()));
    }
}
