//! One snapshot from those of two clients, as when two tabs keep their follows in one place.

use shelf_format::feed::{Address, latest_notices};

use super::{
    ENTRIES_MAX,
    snapshot::{Kept, KeptEntry, MISSED, Snapshot},
};

impl Snapshot {
    /// Adds what `other` knows of the feeds that this has, and of those among `follows`.
    /// An entry that is new to either stays so, unless a list has shown it to one of them.
    pub fn merge(&mut self, other: Self, follows: &[Address]) {
        for theirs in other.follows.into_iter().chain(other.front_page) {
            let mut own = self.follows.iter_mut().chain(&mut self.front_page);
            match own.find(|it| it.address == theirs.address) {
                Some(own) => own.merge(theirs),
                None if follows.contains(&theirs.address) => self.follows.push(theirs),
                None => {}
            }
        }
    }
}

impl Kept {
    /// The other's pages do not count as read, so whatever this lacks is still looked for.
    fn merge(&mut self, other: Self) {
        let seen = [&*self, &other].into_iter().flat_map(Self::seen);
        let mut seen = Vec::from_iter(seen.map(|it| (it.number, it.entry.clone())));
        seen.sort_by_key(|it| it.0);
        let (own_count, own_after) = (self.entries.len(), self.new_after);
        for theirs in other.entries {
            let own = &mut self.entries[..own_count];
            let first = own.partition_point(|it| it.number < theirs.number);
            let mut numbered = own[first..].iter_mut().take_while(|it| it.number == theirs.number);
            match numbered.find(|it| it.entry.is_like(&theirs.entry)) {
                Some(own) => own.flags |= theirs.flags & MISSED,
                None => self.entries.push(theirs),
            }
        }
        self.entries.sort_by_key(|it| it.number);
        self.entries.drain(..self.entries.len().saturating_sub(ENTRIES_MAX));
        self.new_after = own_after.into_iter().chain(other.new_after).min();
        for it in &mut self.entries {
            let first = seen.partition_point(|(number, _)| *number < it.number);
            let mut numbered = seen[first..].iter().take_while(|(number, _)| *number == it.number);
            if numbered.any(|(_, entry)| entry.is_like(&it.entry)) {
                it.flags &= !MISSED;
            } else if it.is_after(self.new_after) {
                it.flags |= MISSED;
            }
        }
        let heads = latest_notices(self.heads.iter().chain(&other.heads));
        self.heads = heads.into_iter().cloned().collect();
        self.name = self.name.take().or(other.name);
        self.has_dropped |= other.has_dropped;
    }

    /// An entry from before the feed was followed is not missed either, but was never shown as new.
    fn seen(&self) -> impl Iterator<Item = &KeptEntry> {
        self.entries.iter().filter(|it| it.flags & MISSED == 0 && it.is_after(self.new_after))
    }
}

impl KeptEntry {
    fn is_after(&self, time: Option<u64>) -> bool {
        time.is_some_and(|time| self.entry.edition > time)
    }
}
