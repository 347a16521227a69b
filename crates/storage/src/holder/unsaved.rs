//! The copies that no receipt or proof has vouched for, which give way when room is needed (R17).
//!
//! The marks live in memory only. So no disk shows them (R14), and a restart makes every copy
//! permanent. Nothing marks a permanent copy again (C3).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use shelf_format::BlockAddress;
use tokio::time::Instant;

/// 16 GiB of blocks, in about 80 MB. Past this, new copies are permanent from the start.
const MARKS_MAX: usize = 1 << 19;
/// After this long, an upload that nobody has abandoned is taken for the remains of a dead one.
const UNDER_WAY_FOR: Duration = Duration::from_secs(1800);

/// A publish that waits for its turn abandons its uploads, and wants the room back within this time.
/// Until then the room stays contested, so that those who wait keep their order.
const WANTED_BACK_FOR: Duration = Duration::from_secs(8);

/// When a copy may give way. The first in line sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    /// Since then, so it may give way at once.
    Abandoned(Instant),
    At(Instant),
}

impl Due {
    fn time(self) -> Instant {
        let (Self::Abandoned(time) | Self::At(time)) = self;
        time
    }
}

/// One holder's marks.
#[derive(Default)]
pub struct Unsaved {
    marks: BTreeMap<u64, (BlockAddress, Due)>,
    queue: BTreeSet<(Due, u64)>,
    /// Being erased, so nothing may vouch for them.
    leaving: BTreeSet<u64>,
    /// How many of the marked copies are still being written.
    arriving: usize,
    /// What [`Self::usable`] was before the commit that is under way.
    usable_before: Option<usize>,
}

impl Unsaved {
    /// Marks a copy that is about to be written. It keeps its room at least until `due`.
    pub fn mark(&mut self, address: BlockAddress, due: Instant) {
        if self.marks.len() < MARKS_MAX {
            self.set(address, Due::At(due));
            self.arriving += 1;
        }
    }

    /// Puts a marked copy first in line. Any other is left alone.
    pub fn abandon(&mut self, address: BlockAddress, now: Instant) {
        if self.is_marked(&address) {
            self.set(address, Due::Abandoned(now));
        }
    }

    /// Sends a marked copy to the back of the line, because a publish still wants it.
    pub fn renew(&mut self, address: BlockAddress, due: Instant) {
        if self.is_marked(&address) {
            self.set(address, Due::At(due));
        }
    }

    /// Removes the mark at `position`, and returns the address that it was for.
    pub fn clear(&mut self, position: u64) -> Option<BlockAddress> {
        let (address, due) = self.marks.remove(&position)?;
        self.queue.remove(&(due, position));
        Some(address)
    }

    /// Takes the first `count` copies in line, or none if fewer are due. They count as leaving
    /// until [`Self::end_commit`].
    pub fn evict(&mut self, count: usize, now: Instant) -> Option<Vec<BlockAddress>> {
        if count > self.queue.len() {
            return None;
        }
        let due = self.queue.iter().take(count).take_while(|(due, _)| *due <= Due::At(now));
        let positions: Vec<u64> = due.map(|(_, position)| *position).collect();
        if positions.len() < count {
            return None;
        }
        self.leaving.extend(&positions);
        Some(positions.into_iter().filter_map(|position| self.clear(position)).collect())
    }

    /// Like [`Self::evict`] for one copy, whether or not it is due.
    pub fn evict_first(&mut self) -> Option<Vec<BlockAddress>> {
        let (due, _) = *self.queue.first()?;
        self.evict(1, due.time())
    }

    /// Call before a commit changes anything, with the disk's empty slots.
    pub fn begin_commit(&mut self, empty: usize) {
        self.usable_before = Some(empty + self.len());
    }

    /// Call once the evicted copies are off the disk, and the marked ones are on it.
    pub fn end_commit(&mut self) {
        self.leaving.clear();
        (self.arriving, self.usable_before) = (0, None);
    }

    /// The `empty` slots and those of marked copies. The two change at different moments of a
    /// commit, and a dip in their sum would show an upload to anyone who asks for the room.
    pub fn usable(&self, empty: usize) -> usize {
        self.usable_before.unwrap_or(empty + self.len())
    }

    /// Whether the copy at `position` is being erased.
    pub fn is_leaving(&self, position: u64) -> bool {
        self.leaving.contains(&position)
    }

    /// Whether the copy at `position` is marked or leaving.
    pub fn contains(&self, position: u64) -> bool {
        self.marks.contains_key(&position) || self.is_leaving(position)
    }

    /// The positions in `range` that are marked or leaving, sorted.
    pub fn within(&self, range: RangeInclusive<u64>) -> Vec<u64> {
        if range.is_empty() {
            return Vec::new();
        }
        let marked = self.marks.range(range.clone()).map(|(position, _)| position);
        let all: BTreeSet<_> = marked.chain(self.leaving.range(range)).copied().collect();
        all.into_iter().collect()
    }

    /// The marked positions.
    pub fn positions(&self) -> impl Iterator<Item = u64> {
        self.marks.keys().copied()
    }

    /// How many marked copies are on the disk.
    pub fn len(&self) -> usize {
        self.marks.len().saturating_sub(self.arriving)
    }

    /// How many of them belong to publishes that may still be running.
    pub fn under_way(&self, now: Instant) -> usize {
        let is_recent = |(due, _): &&(Due, u64)| match *due {
            Due::Abandoned(at) => now < at + WANTED_BACK_FOR,
            Due::At(at) => now < at + UNDER_WAY_FOR,
        };
        let abandoned = self.queue.range(..=(Due::Abandoned(now), u64::MAX));
        let kept = self.queue.iter().rev().take_while(|(due, _)| matches!(due, Due::At(_)));
        let recent = abandoned.rev().take_while(is_recent).chain(kept.take_while(is_recent));
        recent.count().saturating_sub(self.arriving)
    }

    fn is_marked(&self, address: &BlockAddress) -> bool {
        self.marks.get(&address.position()).is_some_and(|(marked, _)| marked == address)
    }

    fn set(&mut self, address: BlockAddress, due: Due) {
        let position = address.position();
        self.clear(position);
        self.marks.insert(position, (address, due));
        self.queue.insert((due, position));
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::StripeName;

    use super::*;

    fn block(column: u8) -> BlockAddress {
        BlockAddress { stripe: StripeName([1; 32]), column }
    }

    #[test]
    fn an_upload_never_changes_the_usable_room() {
        let mut unsaved = Unsaved::default();
        unsaved.begin_commit(10);
        unsaved.mark(block(0), Instant::now());
        // The disk lists the copy some time before the commit ends.
        assert_eq!([10, 9].map(|empty| unsaved.usable(empty)), [10, 10]);
        unsaved.end_commit();
        assert_eq!(unsaved.usable(9), 10);
    }

    #[test]
    fn an_abandoned_copy_keeps_the_room_contested_for_a_moment() {
        let (mut unsaved, start) = (Unsaved::default(), Instant::now());
        (0..3).for_each(|column| unsaved.mark(block(column), start));
        unsaved.end_commit();
        unsaved.abandon(block(0), start);
        assert_eq!([start, start + WANTED_BACK_FOR].map(|it| unsaved.under_way(it)), [3, 2]);
    }

    #[test]
    fn abandoned_copies_go_first_then_the_oldest_and_never_one_that_was_saved() {
        let (mut unsaved, start) = (Unsaved::default(), Instant::now());
        let at = |seconds: u8| start + Duration::from_secs(seconds.into());
        (0..5).for_each(|column| unsaved.mark(block(column), at(10 + column)));
        unsaved.clear(block(0).position());
        unsaved.abandon(block(0), at(1));
        unsaved.renew(block(0), at(0));
        unsaved.abandon(block(4), at(1));
        unsaved.renew(block(1), at(30));

        assert_eq!(unsaved.evict(2, at(11)), None);
        assert_eq!(unsaved.evict(2, at(12)), Some(vec![block(4), block(2)]));
        assert!(unsaved.is_leaving(block(2).position()));
        assert_eq!(unsaved.within(0..=u64::MAX).len(), 4);
        unsaved.end_commit();
        assert_eq!(unsaved.evict_first(), Some(vec![block(3)]));
        assert_eq!(unsaved.evict(2, at(99)), None);
        assert_eq!(unsaved.evict(1, at(99)), Some(vec![block(1)]));
    }
}
