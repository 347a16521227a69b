//! Slots in the order of their positions, in 4 bytes of memory each.

use std::ops::{Bound, RangeBounds, RangeInclusive};

use serde::{Deserialize, Serialize};

/// The ring is sorted in 2^this parts, since sorting takes 16 bytes for each slot.
const PART_BITS: u32 = 3;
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

/// Each call takes `entries`, the position in each slot. That of a listed slot must not change.
#[derive(Default)]
pub struct Order {
    /// Sorted by position and then slot. No run is empty.
    runs: Vec<Vec<u32>>,
    /// One for each run, so that summarising a range walks only the runs at its ends.
    summaries: Vec<Summary>,
    len: usize,
}

impl Order {
    /// Lists the slots whose entry `is_listed`.
    pub fn new(entries: &[u64], is_listed: impl Fn(u64) -> bool) -> Self {
        let (mut order, mut sorted) = (Self::default(), Vec::<(u64, u32)>::new());
        for part in 0..1 << PART_BITS {
            let is_due = |entry: u64| entry >> (u64::BITS - PART_BITS) == part && is_listed(entry);
            sorted.clear();
            sorted.extend(entries.iter().copied().zip(0..).filter(|it| is_due(it.0)));
            sorted.sort_unstable();
            order.len += sorted.len();
            for run in sorted.chunks(RUN_MAX / 2) {
                order.runs.push(run.iter().map(|it| it.1).collect());
                order.summaries.push(Summary::of(run.iter().map(|it| it.0)));
            }
        }
        order
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Makes a slot findable by its entry.
    pub fn list(&mut self, entries: &[u64], slot: u32) {
        self.len += 1;
        let added = summarise(entries, &[slot]);
        if self.runs.is_empty() {
            self.summaries.push(added);
            return self.runs.push(vec![slot]);
        }
        let (number, at) = self.seek(entries, sort_key(entries, slot));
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
            let moved = summarise(entries, &upper);
            self.summaries[number] = self.summaries[number].without(moved);
            self.summaries.insert(number + 1, moved);
            self.runs.insert(number + 1, upper);
        }
    }

    /// Undoes [`Self::list`], and says whether the slot was listed.
    pub fn unlist(&mut self, entries: &[u64], slot: u32) -> bool {
        let (number, at) = self.seek(entries, sort_key(entries, slot));
        let removed = summarise(entries, &[slot]);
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
    pub fn range(
        &self,
        entries: &[u64],
        range: impl RangeBounds<u64>,
    ) -> impl Iterator<Item = (u64, u32)> {
        let (number, at) = self.seek(
            entries,
            match range.start_bound() {
                Bound::Included(start) => (*start, 0),
                Bound::Excluded(start) => (*start, u32::MAX),
                Bound::Unbounded => (0, 0),
            },
        );
        let first = self.runs.get(number).map_or(&[][..], |run| &run[at..]);
        let slots = first.iter().chain(self.runs.iter().skip(number + 1).flatten());
        slots.map(|slot| sort_key(entries, *slot)).take_while(move |(at, _)| range.contains(at))
    }

    /// Summarises the positions in `range`, without visiting most of them.
    pub fn summary(&self, entries: &[u64], range: &RangeInclusive<u64>) -> Summary {
        if range.is_empty() || self.runs.is_empty() {
            return Summary::default();
        }
        let (first, from) = self.seek(entries, (*range.start(), 0));
        let (last, to) = self.seek(entries, (*range.end(), u32::MAX));
        if first == last {
            return summarise(entries, &self.runs[first][from..to]);
        }
        let ends =
            [&self.runs[first][from..], &self.runs[last][..to]].map(|it| summarise(entries, it));
        self.summaries[first + 1..last].iter().copied().fold(ends[0].with(ends[1]), Summary::with)
    }

    /// The position that has `rank` others before it.
    pub fn nth(&self, entries: &[u64], mut rank: usize) -> Option<u64> {
        for run in &self.runs {
            match run.get(rank) {
                Some(slot) => return Some(entries[*slot as usize]),
                None => rank -= run.len(),
            }
        }
        None
    }

    /// The run, and the place in it, where `key` is or would go.
    fn seek(&self, entries: &[u64], key: (u64, u32)) -> (usize, usize) {
        let number =
            self.runs.partition_point(|run| sort_key(entries, run[0]) <= key).saturating_sub(1);
        let run = self.runs.get(number).map_or(&[][..], Vec::as_slice);
        (number, run.partition_point(|slot| sort_key(entries, *slot) < key))
    }
}

fn summarise(entries: &[u64], slots: &[u32]) -> Summary {
    Summary::of(slots.iter().map(|slot| entries[*slot as usize]))
}

fn sort_key(entries: &[u64], slot: u32) -> (u64, u32) {
    (entries[slot as usize], slot)
}
