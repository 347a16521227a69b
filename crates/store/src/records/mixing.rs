//! Keeps the pages from showing in which order their records came (R14).
//!
//! A new record joins the records of a page that is drawn at random, and the page that they leave
//! is erased. What a crash, a forgotten record or an older version leaves behind is tidied later.

use std::cmp::Reverse;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{LENGTH_BYTES, ROOM_BYTES, Record, Records, size};
use crate::{Disk, StoreError, page::PAGE_BYTES};

/// The most pages that one write draws for its new records.
const HOSTS_MAX: usize = 16;
/// The most new records that one write mixes in.
const MIXED_MAX: usize = 1024;
/// One step of tidying holds up all writes, so it takes no more pages than this.
const TIDIED_MAX: usize = 64;

impl Records {
    /// Writes some of `new` among older records. Says false if too few pages are free for that.
    pub(super) fn put_mixed(&mut self, new: &mut Vec<Record>) -> Result<bool, StoreError> {
        let (free, used) = self.free_and_used();
        let count = new.len().min(HOSTS_MAX).min(free.len() / 2);
        let mut pages = Vec::from_iter(used.choose_multiple(&mut self.rng, count).copied());
        let hosts = pages.len();
        // What no longer fits on the hosts goes with the emptiest page's records, so pages fill.
        let others = used.iter().filter(|page| !pages.contains(page));
        pages.extend(others.min_by_key(|page| size(&self.pages[**page])));

        let first = new.len().saturating_sub(MIXED_MAX);
        let contents = self.deal(&pages, &new[first..], hosts);
        let stays_free = free.len() + pages.len() > contents.len();
        if contents.len() > free.len() || !stays_free {
            return Ok(false);
        }
        self.write_pages(free.into_iter().zip(contents).collect())?;
        new.truncate(first);
        Ok(true)
    }

    /// One step of rewriting and erasing the pages that show more than their records. Says whether
    /// another step is due. The last writes noise to some page, so the file's time dates no record.
    pub fn tidy(&mut self) -> Result<bool, StoreError> {
        // A page that has not been read may have the only other copy of a record.
        if !self.is_read() {
            return Ok(false);
        }
        let (free, mut used) = self.free_and_used();
        used.retain(|page| self.untidy.contains(page));
        if !used.is_empty() {
            used.shuffle(&mut self.rng);
            used.truncate(TIDIED_MAX.min(free.len().div_ceil(2)));
            let mut contents = self.deal(&used, &[], 0);
            // Long records can take more pages in another order.
            if contents.len() > used.len() {
                contents = used.iter().map(|page| self.pages[*page].clone()).collect();
            }
            self.write_pages(free.into_iter().zip(contents).collect())?;
            return Ok(true);
        }
        if self.untidy.is_empty() {
            free.into_iter().take(1).try_for_each(|page| self.erase(page))?;
            return Ok(false);
        }
        // What a killed process left in the cache must not be the only copy of anything.
        self.disk.sync()?;
        let left = Vec::from_iter(self.untidy.iter().copied().take(TIDIED_MAX));
        left.into_iter().try_for_each(|page| self.erase(page))?;
        Ok(true)
    }

    /// Overwrites a page that has no record that is needed.
    pub(super) fn erase(&mut self, page: usize) -> Result<(), StoreError> {
        let mut noise = [0; PAGE_BYTES];
        self.rng.fill(&mut noise);
        self.disk.write_at((page * PAGE_BYTES) as u64, &noise)?;
        self.untidy.remove(&page);
        Ok(())
    }

    /// The free pages come in a random order.
    pub(super) fn free_and_used(&mut self) -> (Vec<usize>, Vec<usize>) {
        let (mut free, used): (Vec<_>, _) =
            self.known_pages().partition(|page| self.pages[*page].is_empty());
        free.shuffle(&mut self.rng);
        (free, used)
    }

    /// Deals `new` and the records of `pages` out to fresh pages, at random. The first `hosts` of
    /// those get the new ones in turn, so that the last page, which is not full, does not stand out.
    fn deal(&mut self, pages: &[usize], new: &[Record], hosts: usize) -> Vec<Vec<Record>> {
        let mut old = Vec::from_iter(pages.iter().flat_map(|page| &self.pages[*page]));
        old.shuffle(&mut self.rng);
        let firsts = (0..hosts.max(1)).cycle();
        let mut contents = vec![(ROOM_BYTES, Vec::new()); hosts];
        for (record, first) in new.iter().zip(firsts).chain(old.into_iter().map(|it| (it, 0))) {
            let length = LENGTH_BYTES + record.1.len();
            let at = (first..contents.len()).find(|at| length <= contents[*at].0);
            let at = at.unwrap_or_else(|| {
                contents.push((ROOM_BYTES, Vec::new()));
                contents.len() - 1
            });
            contents[at].0 -= length;
            contents[at].1.push(record.clone());
        }
        contents.into_iter().map(|(_, content)| content).filter(|it| !it.is_empty()).collect()
    }
}

/// Puts a page's records in the order that says that they have been mixed.
pub(super) fn sort_as_mixed(content: &mut [Record]) {
    content.sort_by_key(|(id, _)| Reverse(*id));
}

/// Up to version 0.8 a page had records that came together, and in the opposite order.
pub(super) fn is_mixed(content: &[Record]) -> bool {
    content.is_sorted_by_key(|(id, _)| Reverse(*id))
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use bytes::Bytes;

    use super::super::{
        RecordId,
        tests::{blank, numbered, open},
    };
    use super::*;

    const COUNT: u32 = 700;

    /// The numbers of the records on each page that opens, needed or not.
    fn seized(disk: &Arc<dyn Disk>) -> Vec<Vec<u32>> {
        let records = open(disk);
        let number = |record: &Bytes| u32::from_le_bytes(*record.first_chunk().unwrap());
        let read =
            |page| Vec::from_iter(records.read_page(&**disk, page).unwrap().iter().map(number));
        (0..records.pages.len()).map(read).filter(|it| !it.is_empty()).collect()
    }

    /// Each record is on one page, and each page that has many has some of every third of the time.
    fn assert_shows_no_order(disk: &Arc<dyn Disk>, expected: impl Iterator<Item = u32>) {
        let pages = seized(disk);
        let mut all = pages.concat();
        all.sort();
        assert_eq!(all, Vec::from_iter(expected));
        for page in pages.iter().filter(|it| it.len() >= 30) {
            let thirds = BTreeSet::from_iter(page.iter().map(|number| number * 3 / COUNT));
            assert_eq!(thirds.len(), 3, "{page:?}");
        }
    }

    fn tidy_up(records: &mut Records) {
        while records.tidy().unwrap() {}
    }

    #[test]
    fn b5037_no_page_shows_when_its_records_came() {
        for batch in [1, 7] {
            let (_folder, disk) = blank(64);
            let mut records = open(&disk);
            numbered(0..COUNT).chunks(batch).for_each(|it| records.put(it.to_vec()).unwrap());
            assert_shows_no_order(&disk, 0..COUNT);
            assert!(seized(&disk).len() <= 11, "the pages do not fill");

            numbered(0..COUNT).iter().step_by(2).for_each(|it| records.forget(&RecordId::of(it)));
            tidy_up(&mut records);
            assert_shows_no_order(&disk, (1..COUNT).step_by(2));
        }
    }

    #[test]
    fn b5037_the_history_that_an_older_version_left_is_erased() {
        let (_folder, disk) = blank(64);
        let mut records = open(&disk);
        // Each page was written as it filled, and only the last ones' earlier states are still there.
        let full = (0..COUNT).step_by(70).map(|first| first..first + 70);
        for (page, numbers) in full.chain((631..670).map(|end| 630..end)).enumerate() {
            let content = numbered(numbers).into_iter().map(|it| (RecordId::of(&it), it));
            let mut content = Vec::from_iter(content);
            content.sort();
            records.write_page(page, &content).unwrap();
        }
        tidy_up(&mut open(&disk));
        assert_shows_no_order(&disk, 0..COUNT);
    }
}
