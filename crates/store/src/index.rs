//! Which slot holds which position, in 9 to 13 bytes of memory a slot.

use std::ops::{Range, RangeBounds, RangeInclusive};

use crate::{
    layout::Layout,
    order::{Order, Summary},
    table::{FREE, UNKNOWN},
};

/// Two blocks may share a position: a fleet holds enough blocks for 64 bits to collide.
pub struct Index {
    /// By slot, the table's entry, or the position of a spare copy.
    entries: Vec<u64>,
    is_spare: Vec<bool>,
    /// The used slots that can be read.
    listed: Order,
    spares: Order,
    used: usize,
    free: usize,
}

impl Index {
    pub fn new(entries: Vec<u64>) -> Self {
        Self {
            is_spare: vec![false; entries.len()],
            listed: Order::new(&entries, |entry| entry != FREE && entry != UNKNOWN),
            spares: Order::default(),
            used: entries.iter().filter(|entry| **entry != FREE).count(),
            free: free_slots(&entries).count(),
            entries,
        }
    }

    pub fn len(&self) -> usize {
        self.listed.len()
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// How many slots can take a block.
    pub fn free(&self) -> usize {
        self.free
    }

    /// What the table says of a slot.
    pub fn entry(&self, slot: u32) -> u64 {
        if self.is_spare(slot) { FREE } else { self.entries[slot as usize] }
    }

    pub fn entries(&self, slots: Range<usize>) -> Vec<u64> {
        slots.map(|slot| self.entry(slot as u32)).collect()
    }

    /// Changes the table's entry for a slot that is not listed, and has no spare copy.
    pub fn set_entry(&mut self, slot: u32, position: u64) {
        let old = std::mem::replace(&mut self.entries[slot as usize], position);
        let [was_free, is_free] = [old, position].map(|it| usize::from(it == FREE));
        self.used = self.used + was_free - is_free;
        if !(Layout { slots: self.entries.len() }).is_for_hints(slot) {
            self.free = self.free + is_free - was_free;
        }
    }

    /// Makes a slot findable by its entry.
    pub fn list(&mut self, slot: u32) {
        self.listed.list(&self.entries, slot);
    }

    /// Undoes [`Self::list`], and says whether the slot was listed.
    pub fn unlist(&mut self, slot: u32) -> bool {
        self.listed.unlist(&self.entries, slot)
    }

    /// The positions in `range` with their slots, in order.
    pub fn range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, u32)> {
        self.listed.range(&self.entries, range)
    }

    pub fn summary(&self, range: &RangeInclusive<u64>) -> Summary {
        self.listed.summary(&self.entries, range)
    }

    pub fn nth(&self, rank: usize) -> Option<u64> {
        self.listed.nth(&self.entries, rank)
    }

    pub fn is_spare(&self, slot: u32) -> bool {
        self.is_spare[slot as usize]
    }

    /// Notes a spare copy in a slot that holds nothing.
    pub fn list_spare(&mut self, slot: u32, position: u64) {
        (self.entries[slot as usize], self.is_spare[slot as usize]) = (position, true);
        self.spares.list(&self.entries, slot);
    }

    pub fn forget_spare(&mut self, slot: u32) {
        if std::mem::take(&mut self.is_spare[slot as usize]) {
            self.spares.unlist(&self.entries, slot);
            self.entries[slot as usize] = FREE;
        }
    }

    /// As [`Self::range`], for spare copies.
    pub fn spares(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, u32)> {
        self.spares.range(&self.entries, range)
    }

    pub fn spare_len(&self) -> usize {
        self.spares.len()
    }
}

/// The slots of this table that can take a block.
fn free_slots(entries: &[u64]) -> impl Iterator<Item = u32> {
    let layout = Layout { slots: entries.len() };
    let free = (0..).zip(entries).filter(|(_, entry)| **entry == FREE);
    free.map(|(slot, _)| slot).filter(move |slot| !layout.is_for_hints(*slot))
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, ops::Bound};

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_agrees_with_an_ordered_set_even_when_positions_collide() {
        const SLOTS: u32 = 6000;
        let mut rng = StdRng::seed_from_u64(1);
        let mut index = Index::new(vec![FREE; SLOTS as usize]);
        let mut model = BTreeSet::new();
        for step in 0..60_000 {
            let slot = rng.random_range(0..SLOTS);
            let was_listed = model.remove(&(index.entry(slot), slot));
            assert_eq!(index.unlist(slot), was_listed);
            index.set_entry(slot, FREE);
            // Fill up, then drain, so that runs both split and vanish.
            if step < 20_000 {
                index.set_entry(slot, rng.random_range(1..3000));
                index.list(slot);
                model.insert((index.entry(slot), slot));
            }
            if step % 500 == 0 {
                let (start, end) = (rng.random_range(0..1500), rng.random_range(1500..3100));
                assert!(index.range(start..end).eq(model.range((start, 0)..(end, 0)).copied()));
                let after = (Bound::Excluded(start), Bound::Unbounded);
                assert!(index.range(after).eq(model.range((start + 1, 0)..).copied()));
                assert!(Index::new(index.entries.clone()).range(..).eq(model.iter().copied()));
                assert_eq!(index.len(), model.len());
                for range in [start..=end, start..=start + 3, 0..=u64::MAX] {
                    let within = model.iter().map(|it| it.0).filter(|it| range.contains(it));
                    assert_eq!(index.summary(&range), Summary::of(within));
                }
                assert_eq!(index.nth(700), model.iter().nth(700).map(|(position, _)| *position));
            }
        }
    }
}
