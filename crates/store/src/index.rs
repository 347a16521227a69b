//! Which slot holds which position, in 12 to 16 bytes of memory a slot.

use std::ops::{Bound, RangeBounds, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::table::{FREE, UNKNOWN};

/// Runs this short are cheap to insert into, and few enough to search.
const RUN_MAX: usize = 1024;

/// A set of positions in a few bytes, for two servers to compare. Positions are hashes, so sets that
/// differ almost never have the same sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many positions there are.
    pub count: u64,
    /// Their sum, modulo 2^64.
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
}

impl Summary {
    /// Summarises `positions`, in any order.
    pub fn of(positions: impl IntoIterator<Item = u64>) -> Self {
        let one = |sum| Self { count: 1, sum };
        positions.into_iter().map(one).fold(Self::default(), Self::with)
    }

    /// The summary of this set without a part of it.
    pub fn without(self, part: Self) -> Self {
        Self { count: self.count.saturating_sub(part.count), sum: self.sum.wrapping_sub(part.sum) }
    }

    fn with(self, more: Self) -> Self {
        Self { count: self.count + more.count, sum: self.sum.wrapping_add(more.sum) }
    }
}

/// Two blocks may share a position: a fleet holds enough blocks for 64 bits to collide.
pub struct Index {
    /// The table, by slot.
    entries: Vec<u64>,
    /// The slots that can be read, sorted by position and then slot. No run is empty.
    runs: Vec<Vec<u32>>,
    /// One for each run, so that summarising a range walks only the runs at its ends.
    summaries: Vec<Summary>,
    len: usize,
    free: usize,
}

impl Index {
    pub fn new(entries: Vec<u64>) -> Self {
        let mut used: Vec<(u64, u32)> =
            entries.iter().copied().zip(0..).filter(|(position, _)| *position != FREE).collect();
        let free = entries.len() - used.len();
        used.retain(|(position, _)| *position != UNKNOWN);
        used.sort_unstable();
        let runs = used.chunks(RUN_MAX / 2).map(|run| run.iter().map(|(_, slot)| *slot).collect());
        let summaries = used.chunks(RUN_MAX / 2).map(|run| Summary::of(run.iter().map(|it| it.0)));
        let len = used.len();
        Self { runs: runs.collect(), summaries: summaries.collect(), len, free, entries }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn free(&self) -> usize {
        self.free
    }

    pub fn entries(&self) -> &[u64] {
        &self.entries
    }

    /// Changes the table's entry for a slot that is not listed.
    pub fn set_entry(&mut self, slot: u32, position: u64) {
        let old = std::mem::replace(&mut self.entries[slot as usize], position);
        self.free = self.free + usize::from(position == FREE) - usize::from(old == FREE);
    }

    /// Makes a slot findable by its entry.
    pub fn list(&mut self, slot: u32) {
        self.len += 1;
        let added = self.summarise(&[slot]);
        if self.runs.is_empty() {
            self.summaries.push(added);
            return self.runs.push(vec![slot]);
        }
        let (number, at) = self.seek(self.sort_key(slot));
        self.summaries[number] = self.summaries[number].with(added);
        let run = &mut self.runs[number];
        if run.len() == run.capacity() {
            // Doubling would waste a third of the memory.
            run.reserve_exact(RUN_MAX / 16);
        }
        run.insert(at, slot);
        if run.len() >= RUN_MAX {
            let upper = run.split_off(RUN_MAX / 2);
            run.shrink_to_fit();
            let moved = self.summarise(&upper);
            self.summaries[number] = self.summaries[number].without(moved);
            self.summaries.insert(number + 1, moved);
            self.runs.insert(number + 1, upper);
        }
    }

    /// Undoes [`Self::list`], and says whether the slot was listed.
    pub fn unlist(&mut self, slot: u32) -> bool {
        let (number, at) = self.seek(self.sort_key(slot));
        let removed = self.summarise(&[slot]);
        let Some(run) = self.runs.get_mut(number).filter(|run| run.get(at) == Some(&slot)) else {
            return false;
        };
        run.remove(at);
        self.summaries[number] = self.summaries[number].without(removed);
        if run.is_empty() {
            self.runs.remove(number);
            self.summaries.remove(number);
        } else if run.len() < run.capacity() / 2 {
            run.shrink_to_fit();
        }
        self.len -= 1;
        true
    }

    /// The positions in `range` with their slots, in order.
    pub fn range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, u32)> {
        let (number, at) = self.seek(match range.start_bound() {
            Bound::Included(start) => (*start, 0),
            Bound::Excluded(start) => (*start, u32::MAX),
            Bound::Unbounded => (0, 0),
        });
        let first = self.runs.get(number).map_or(&[][..], |run| &run[at..]);
        let slots = first.iter().chain(self.runs.iter().skip(number + 1).flatten());
        slots.map(|slot| self.sort_key(*slot)).take_while(move |(at, _)| range.contains(at))
    }

    /// Summarises the positions in `range`, without visiting most of them.
    pub fn summary(&self, range: &RangeInclusive<u64>) -> Summary {
        if range.is_empty() || self.runs.is_empty() {
            return Summary::default();
        }
        let (first, from) = self.seek((*range.start(), 0));
        let (last, to) = self.seek((*range.end(), u32::MAX));
        if first == last {
            return self.summarise(&self.runs[first][from..to]);
        }
        let ends = [&self.runs[first][from..], &self.runs[last][..to]].map(|it| self.summarise(it));
        self.summaries[first + 1..last].iter().copied().fold(ends[0].with(ends[1]), Summary::with)
    }

    /// The position that has `rank` others before it.
    pub fn nth(&self, mut rank: usize) -> Option<u64> {
        for run in &self.runs {
            match run.get(rank) {
                Some(slot) => return Some(self.entries[*slot as usize]),
                None => rank -= run.len(),
            }
        }
        None
    }

    fn summarise(&self, slots: &[u32]) -> Summary {
        Summary::of(slots.iter().map(|slot| self.entries[*slot as usize]))
    }

    fn sort_key(&self, slot: u32) -> (u64, u32) {
        (self.entries[slot as usize], slot)
    }

    /// The run, and the place in it, where `key` is or would go.
    fn seek(&self, key: (u64, u32)) -> (usize, usize) {
        let number =
            self.runs.partition_point(|run| self.sort_key(run[0]) <= key).saturating_sub(1);
        let run = self.runs.get(number).map_or(&[][..], Vec::as_slice);
        (number, run.partition_point(|slot| self.sort_key(*slot) < key))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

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
            let was_listed = model.remove(&index.sort_key(slot));
            assert_eq!(index.unlist(slot), was_listed);
            index.set_entry(slot, FREE);
            // Fill up, then drain, so that runs both split and vanish.
            if step < 20_000 {
                index.set_entry(slot, rng.random_range(1..3000));
                index.list(slot);
                model.insert(index.sort_key(slot));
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
