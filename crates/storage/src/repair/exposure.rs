//! Blocks that may have every copy on a few holders: the founders of a fleet that has grown, or
//! the large ones of a fleet from version 0.6.
//!
//! Repair moves them like any that are out of place. This tells the stewards how far it has come,
//! and how many blocks lack a copy.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use shelf_net::{placement, safety};

use super::{Repair, calls::Exposed, machine::Ranges, plan::Group};

#[derive(Default)]
pub struct Exposure {
    /// Where the last survey found each block on two of its rightful holders.
    spread: Mutex<Ranges>,
    /// In each group, as many blocks as the last survey found with under three copies.
    short: Mutex<Ranges>,
}

impl Repair {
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
        let count: u64 = ranges.map(|it| self.summary(&it).count).sum();
        (100 * count).div_ceil(self.store.len().max(1) as u64).min(100) as u8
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
        let lacking = runs.iter().filter(|run| group.holders(run.start).len() < placement::COPIES);
        let last = lacking.map(|run| run.len()).sum::<usize>().checked_sub(1);
        let mut short = self.exposure.short.lock();
        short.remove(group.range.clone());
        short.extend(last.map(|it| group.positions[0]..=group.positions[it]));
    }

    /// For the parts of the ring whose holders have changed.
    pub(super) fn forget_spread(&self, changed: &Ranges) {
        let mut spread = self.exposure.spread.lock();
        changed.iter().for_each(|it| spread.remove(it.clone()));
    }
}
