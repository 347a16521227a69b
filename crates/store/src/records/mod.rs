//! A set of small records in sealed pages, for the notices of feeds.
//!
//! A write only ever goes to a page that holds nothing needed, so a torn one loses nothing. Free
//! pages are drawn at random and carry no sequence number, and [`mixing`] hides the rest of the order.
//! One page always stays free, since merging others needs one.

mod mixing;
mod resizing;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use rand::{RngCore, SeedableRng, rngs::StdRng};

use crate::{
    Disk, StoreError, StoreKey,
    disk::{Device, lost_write},
    page::{CONTENT_BYTES, PAGE_BYTES},
    watched::Watched,
};

/// The longest record.
pub const RECORD_BYTES_MAX: usize = ROOM_BYTES - LENGTH_BYTES;

/// The first byte of a page's content. Records follow, each after its length.
const VERSION: u8 = 1;
const ROOM_BYTES: usize = CONTENT_BYTES - 1;
const LENGTH_BYTES: usize = 2;
/// Added to a page's offset when it is sealed, so that it cannot pass for a block store's page.
const PLACE_BASE: u64 = 1 << 63;
/// A few pages that fail so many reads, while the rest work, are taken for bad sectors.
const BAD_SECTOR_TRIES: u32 = 10;
/// "A few" is at most one page in this many.
const BAD_SECTORS_ONE_IN: usize = 16;

/// A hash of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordId([u8; 16]);

type Record = (RecordId, Bytes);

/// The records on one disk. A forgotten record may return when the disk is opened again, so the
/// caller must be able to tell that it is outdated.
pub struct Records {
    disk: Arc<Watched>,
    is_failing: Arc<AtomicBool>,
    key: StoreKey,
    rng: StdRng,
    /// The records that are still needed, by page.
    pages: Vec<Vec<Record>>,
    page_of: BTreeMap<RecordId, usize>,
    /// The pages that may show more than their records: others too, or that those came together.
    untidy: BTreeSet<usize>,
    /// The pages that the disk has not yet given. They may hold records, so they are left alone.
    unread: BTreeSet<usize>,
    /// How often those have been tried.
    tries: u32,
    has_write_failed: bool,
    /// Whether the disk has been flushed since it was opened.
    is_flushed: bool,
    /// The length of all records that are still needed.
    bytes: usize,
    /// The length that the disk waits to get.
    next: Option<(u64, OnFailure)>,
}

type OnFailure = Box<dyn FnOnce(StoreError) + Send>;

/// Shows how the disk of some [`Records`] is doing, even while a write hangs.
#[derive(Clone)]
pub struct RecordsHealth {
    disk: Arc<Watched>,
    is_failing: Arc<AtomicBool>,
}

impl RecordsHealth {
    /// Whether the last write failed or found no room, or more than bad sectors has yet to be read.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    /// Reads a page from the device, so that one which hangs shows although nothing is written.
    pub fn probe(&self) {
        let _ = self.disk.read_device(0, &mut [0; PAGE_BYTES]);
    }

    /// A number for the oldest call that the disk has not answered. It stays while that call hangs.
    pub fn oldest_call(&self) -> Option<u64> {
        self.disk.oldest_call()
    }
}

impl RecordId {
    /// The id of `record`.
    pub fn of(record: &[u8]) -> Self {
        Self(*blake3::hash(record).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Records {
    /// Fills `disk` with noise, which is an empty set.
    pub fn format(disk: &dyn Disk, seed: [u8; 32]) -> Result<(), StoreError> {
        let (mut rng, mut noise) = (StdRng::from_seed(seed), vec![0; 64 * PAGE_BYTES]);
        for offset in (0..disk.len()).step_by(noise.len()) {
            noise.truncate(noise.len().min((disk.len() - offset) as usize));
            rng.fill_bytes(&mut noise);
            disk.write_at(offset, &noise)?;
        }
        Ok(disk.sync()?)
    }

    /// Reads every record. A damaged page counts as free, and one that cannot be read waits for
    /// [`Self::read_rest`].
    pub fn open(disk: Arc<dyn Disk>, key: &StoreKey, seed: [u8; 32]) -> Result<Self, StoreError> {
        let (count, disk) = (disk.len() as usize / PAGE_BYTES, Arc::new(Watched::new(disk)));
        let mut this = Self {
            disk,
            is_failing: Arc::default(),
            key: key.clone(),
            rng: StdRng::from_seed(seed),
            pages: vec![Vec::new(); count],
            page_of: BTreeMap::new(),
            untidy: BTreeSet::new(),
            unread: (0..count).collect(),
            tries: 0,
            has_write_failed: false,
            is_flushed: false,
            bytes: 0,
            next: None,
        };
        this.read_rest()?;
        Ok(this)
    }

    /// Tries the pages that have not been read yet, and gives the records that only they have.
    pub fn read_rest(&mut self) -> Result<Vec<Bytes>, StoreError> {
        let mut found = Vec::new();
        for page in self.unread.clone() {
            let records = match self.read_page(&*self.disk, page) {
                Err(StoreError::Io(_)) => continue,
                records => records?,
            };
            self.unread.remove(&page);
            let records = Vec::from_iter(records.into_iter().map(|it| (RecordId::of(&it), it)));
            let is_known = |(id, _): &&Record| self.page_of.contains_key(id);
            let (known, new): (Vec<_>, Vec<_>) = records.iter().partition(is_known);
            found.extend(new.into_iter().map(|(_, record)| record.clone()));
            // Of two pages with one record, either may never have reached the device.
            if !known.is_empty() || !mixing::is_mixed(&records) {
                self.untidy.insert(page);
            }
            records.into_iter().for_each(|record| self.assign(page, record));
        }
        self.tries = self.tries.saturating_add(1);
        self.show_health();
        self.resize_if_they_fit();
        Ok(found)
    }

    /// Whether every page has been read.
    pub fn is_read(&self) -> bool {
        self.unread.is_empty()
    }

    /// How many pages have not.
    pub fn unread_pages(&self) -> usize {
        self.unread.len()
    }

    /// Bad sectors are still left alone and tried, but the disk does its work without them.
    fn show_health(&self) {
        let tolerated =
            if self.tries < BAD_SECTOR_TRIES { 0 } else { self.pages.len() / BAD_SECTORS_ONE_IN };
        self.is_failing.store(self.has_write_failed || self.unread.len() > tolerated, Relaxed);
    }

    /// A view of the disk's state that needs no lock on these records.
    pub fn health(&self) -> RecordsHealth {
        RecordsHealth { disk: self.disk.clone(), is_failing: self.is_failing.clone() }
    }

    /// Every record, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &Bytes> {
        self.pages.iter().flatten().map(|(_, record)| record)
    }

    /// How many bytes of records are sure to fit, however their sizes fall.
    pub fn capacity_bytes(&self) -> usize {
        capacity_of(self.next.as_ref().map_or(self.disk.len(), |(len, _)| *len))
    }

    /// Adds `records`, and returns once they are durable. Each has 1 to [`RECORD_BYTES_MAX`] bytes.
    pub fn put(&mut self, records: Vec<Bytes>) -> Result<(), StoreError> {
        let mut new: Vec<_> = records.into_iter().map(|it| (RecordId::of(&it), it)).collect();
        assert!(new.iter().all(|(_, record)| (1..=RECORD_BYTES_MAX).contains(&record.len())));
        let asked = new.len();
        new.retain(|(id, _)| !self.page_of.contains_key(id));
        // A record that was read at the start may be in the cache alone, if a process was killed.
        if new.len() < asked && !self.is_flushed {
            self.disk.sync()?;
            self.is_flushed = true;
        }
        while !new.is_empty() {
            let outcome = self.put_some(&mut new);
            self.has_write_failed = outcome.is_err();
            self.show_health();
            outcome?;
        }
        Ok(())
    }

    /// Lets a record's room be used again.
    pub fn forget(&mut self, id: &RecordId) {
        self.unassign(id);
        self.resize_if_they_fit();
    }

    /// Merged records are still on their old pages, so opening may have counted them on the free one.
    fn regain_a_free_page(&mut self) -> Result<(), StoreError> {
        if self.pages.is_empty() || self.known_pages().any(|it| self.pages[it].is_empty()) {
            return Ok(());
        }
        self.disk.sync()?;
        let mut copies = BTreeMap::new();
        for page in self.known_pages() {
            let ids =
                self.read_page(&Device(&*self.disk), page)?.into_iter().map(|it| RecordId::of(&it));
            let is_copy = |id: &RecordId| self.page_of.get(id).is_some_and(|it| *it != page);
            copies.extend(ids.filter(is_copy).map(|id| (id, page)));
        }
        let copied = self
            .known_pages()
            .map(|it| &self.pages[it])
            .find(|it| it.iter().all(|(id, _)| copies.contains_key(id)));
        if let Some(records) = copied.cloned() {
            records.into_iter().for_each(|record| self.assign(copies[&record.0], record));
        } else if self.is_read() {
            // If that fails, the write finds no page and says so.
            let _ = self.refit(self.pages.len());
        }
        Ok(())
    }

    fn known_pages(&self) -> impl Iterator<Item = usize> {
        (0..self.pages.len()).filter(|it| !self.unread.contains(it))
    }

    fn unassign(&mut self, id: &RecordId) {
        if let Some(page) = self.page_of.remove(id) {
            self.untidy.insert(page);
            let gone = self.pages[page].extract_if(.., |(other, _)| other == id);
            self.bytes -= gone.map(|(_, record)| record.len()).sum::<usize>();
        }
    }

    /// Writes some of `new`, with one sync.
    fn put_some(&mut self, new: &mut Vec<Record>) -> Result<(), StoreError> {
        self.regain_a_free_page()?;
        if self.put_mixed(new)? { Ok(()) } else { self.put_packed(new) }
    }

    /// For a disk that is nearly full. It writes as many of `new` as the free pages take. Each page
    /// is topped up with the records of the emptiest ones, which frees those. The last free page takes
    /// those first, and is written only if that frees another.
    fn put_packed(&mut self, new: &mut Vec<Record>) -> Result<(), StoreError> {
        let (mut free, mut used) = self.free_and_used();
        used.sort_by_cached_key(|page| std::cmp::Reverse(size(&self.pages[*page])));
        let mut written = Vec::new();
        while !new.is_empty()
            && let Some(page) = free.pop()
        {
            let mut content = Vec::new();
            let freed = if free.is_empty() { self.merge(&mut used, &mut content) } else { 0 };
            if free.is_empty() && freed == 0 {
                break;
            }
            let waiting = new.len();
            while let Some(record) = new.pop_if(|it| fits(&content, std::slice::from_ref(it))) {
                content.push(record);
            }
            if freed == 1 && new.len() == waiting {
                break;
            }
            self.merge(&mut used, &mut content);
            written.push((page, content));
        }
        let pages = Vec::from_iter(written.iter().map(|(page, _)| *page));
        self.write_pages(written)?;
        // Their records came together.
        self.untidy.extend(pages);
        Ok(())
    }

    /// Writes these free pages, and counts their records on them once they have read back. Then it
    /// erases the pages that this has freed.
    fn write_pages(&mut self, mut written: Vec<(usize, Vec<Record>)>) -> Result<(), StoreError> {
        if written.is_empty() {
            return Err(StoreError::Full);
        }
        for (page, content) in &mut written {
            mixing::sort_as_mixed(content);
            self.untidy.insert(*page);
            self.write_page(*page, content)?;
        }
        self.disk.sync()?;
        for (page, content) in &written {
            if !self
                .read_page(&Device(&*self.disk), *page)?
                .iter()
                .eq(content.iter().map(|(_, record)| record))
            {
                return Err(lost_write().into());
            }
        }
        let moved = written.iter().flat_map(|(_, content)| content);
        let mut left =
            BTreeSet::from_iter(moved.filter_map(|(id, _)| self.page_of.get(id).copied()));
        for (page, content) in written {
            content.into_iter().for_each(|record| self.assign(page, record));
            self.untidy.remove(&page);
        }
        left.retain(|page| self.pages[*page].is_empty());
        // The records are durable, and tidying erases what this cannot.
        let _ = left.into_iter().try_for_each(|page| self.erase(page));
        Ok(())
    }

    /// Adds the records of the last of `used` pages to `content` while they fit, and counts those pages.
    fn merge(&self, used: &mut Vec<usize>, content: &mut Vec<Record>) -> usize {
        let before = used.len();
        while let Some(old) = used.pop_if(|old| fits(content, &self.pages[*old])) {
            content.extend(self.pages[old].iter().cloned());
        }
        before - used.len()
    }

    fn assign(&mut self, page: usize, record: Record) {
        self.unassign(&record.0);
        self.bytes += record.1.len();
        self.page_of.insert(record.0, page);
        self.pages[page].push(record);
    }

    fn write_page(&mut self, page: usize, records: &[Record]) -> std::io::Result<()> {
        let mut content = vec![VERSION];
        for (_, record) in records {
            content.extend((record.len() as u16).to_le_bytes());
            content.extend_from_slice(record);
        }
        let offset = (page * PAGE_BYTES) as u64;
        self.disk.write_at(offset, &self.key.seal(PLACE_BASE + offset, &content, &mut self.rng))
    }

    fn read_page(&self, disk: &dyn Disk, page: usize) -> Result<Vec<Bytes>, StoreError> {
        let (offset, mut sealed) = ((page * PAGE_BYTES) as u64, [0; PAGE_BYTES]);
        match disk.read_at(offset, &mut sealed) {
            // A file has nothing past its end.
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                return Ok(Vec::new());
            }
            outcome => outcome?,
        }
        let content = self.key.open(PLACE_BASE + offset, &mut sealed);
        let mut rest = match content {
            Some([VERSION, rest @ ..]) => rest,
            Some([version, ..]) => return Err(StoreError::Version((*version).into())),
            _ => return Ok(Vec::new()),
        };
        let mut next = || {
            let (length, after) = rest.split_first_chunk()?;
            let (record, after) = after.split_at_checked(u16::from_le_bytes(*length).into())?;
            rest = after;
            (!record.is_empty()).then(|| Bytes::copy_from_slice(record))
        };
        Ok(std::iter::from_fn(&mut next).collect())
    }
}

fn capacity_of(disk_len: u64) -> usize {
    (disk_len as usize / PAGE_BYTES).saturating_sub(2) * ROOM_BYTES * 45 / 100
}

fn size(records: &[Record]) -> usize {
    records.iter().map(|(_, record)| LENGTH_BYTES + record.len()).sum()
}

fn fits(content: &[Record], more: &[Record]) -> bool {
    size(content) + size(more) <= ROOM_BYTES
}

#[cfg(test)]
mod tests {
    use rand::Rng;
    use shelf_format::signing::SigningKey;

    use super::*;
    use crate::FileDisk;

    pub(super) fn open(disk: &Arc<dyn Disk>) -> Records {
        let key = StoreKey::derive(&SigningKey::from_seed([1; 32]));
        Records::open(disk.clone(), &key, [2; 32]).unwrap()
    }

    pub(super) fn blank(pages: usize) -> (tempfile::TempDir, Arc<dyn Disk>) {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::create(&folder.path().join("file"), (pages * PAGE_BYTES) as u64);
        (folder, Arc::new(disk.unwrap()))
    }

    pub(super) fn numbered(numbers: std::ops::Range<u32>) -> Vec<Bytes> {
        numbers.map(|it| it.to_le_bytes().repeat(14).into()).collect()
    }

    #[test]
    fn batches_that_each_leave_a_few_records_on_every_page_never_use_up_the_pages() {
        for (batch, is_reopened) in [(700, false), (700, true), (70, false), (70, true)] {
            let (_folder, disk) = blank(48);
            let (mut records, mut needed) = (open(&disk), BTreeSet::new());
            for first in (0..14_000).step_by(batch as usize) {
                let new = numbered(first..first + batch);
                records.put(new.clone()).unwrap();
                needed.extend(new.into_iter().step_by(20));
                if is_reopened {
                    records = open(&disk);
                }
                let outdated = records.iter().filter(|it| !needed.contains(*it));
                let outdated = Vec::from_iter(outdated.map(|it| RecordId::of(it)));
                outdated.iter().for_each(|it| records.forget(it));
                assert_eq!(records.iter().count(), needed.len());
            }
        }
    }

    /// A restart finds merged records on two pages, and may count them on the one that was free.
    #[test]
    fn a_page_whose_records_are_all_on_others_too_is_used_again() {
        let (_folder, disk) = blank(3);
        let (mut records, all) = (open(&disk), numbered(0..5));
        for (page, content) in [&all[..2], &all[2..4], &all[1..3]].into_iter().enumerate() {
            let content = Vec::from_iter(content.iter().map(|it| (RecordId::of(it), it.clone())));
            records.write_page(page, &content).unwrap();
        }
        open(&disk).put(all[4..].to_vec()).unwrap();
        assert_eq!(open(&disk).iter().count(), all.len());
    }

    /// Its first pages cannot be read while the flag is set.
    struct Patchy(Arc<dyn Disk>, Arc<AtomicBool>);

    impl Disk for Patchy {
        fn read_at(&self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
            if self.1.load(Relaxed) && offset < 4 * PAGE_BYTES as u64 {
                return Err(std::io::ErrorKind::Other.into());
            }
            self.0.read_at(offset, bytes)
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
            self.0.write_at(offset, bytes)
        }

        fn sync(&self) -> std::io::Result<()> {
            Ok(())
        }

        fn len(&self) -> u64 {
            self.0.len()
        }
    }

    #[test]
    fn b1802_a_page_that_cannot_be_read_at_first_is_neither_overwritten_nor_left_behind() {
        let ((_folder, disk), is_bad) = (blank(8), Arc::new(AtomicBool::new(true)));
        let old = numbered(0..4);
        for (page, record) in old.iter().enumerate() {
            open(&disk).write_page(page, &[(RecordId::of(record), record.clone())]).unwrap();
        }
        let mut records = open(&(Arc::new(Patchy(disk.clone(), is_bad.clone())) as _));
        let outcomes = Vec::from_iter(numbered(4..40).into_iter().map(|it| records.put(vec![it])));
        assert_eq!(open(&disk).iter().count(), 40);
        assert!(outcomes.iter().all(Result::is_ok));
        assert!(records.health().is_failing() && !records.would_fit(2 * disk.len()));
        is_bad.store(false, Relaxed);
        assert_eq!(records.read_rest().unwrap(), old);
        assert!(!records.health().is_failing() && records.would_fit(2 * disk.len()));
    }

    #[test]
    fn b2002_bad_sectors_end_as_an_alarm_and_still_give_their_records_if_they_mend() {
        for (pages, stays_an_alarm) in [(64, false), (8, true)] {
            let ((_folder, disk), is_bad) = (blank(pages), Arc::new(AtomicBool::new(true)));
            let old = numbered(0..1);
            open(&disk).write_page(0, &[(RecordId::of(&old[0]), old[0].clone())]).unwrap();
            let mut records = open(&(Arc::new(Patchy(disk.clone(), is_bad.clone())) as _));
            for new in numbered(1..10) {
                assert!(records.health().is_failing());
                assert!(records.read_rest().unwrap().is_empty());
                records.put(vec![new]).unwrap();
            }
            assert_eq!(records.health().is_failing(), stays_an_alarm);
            is_bad.store(false, Relaxed);
            assert_eq!(records.read_rest().unwrap(), old);
        }
    }

    #[test]
    fn a_full_disk_is_failing_until_records_are_forgotten_on_any_pages() {
        let (_folder, disk) = blank(8);
        let (mut records, all) = (open(&disk), numbered(0..600));
        assert!(matches!(records.put(all.clone()), Err(StoreError::Full)));
        assert!(records.health().is_failing());
        all.iter().step_by(4).for_each(|it| records.forget(&RecordId::of(it)));
        records.put(numbered(600..700)).unwrap();
        assert!(!records.health().is_failing());
    }

    #[test]
    fn records_of_any_sizes_fit_up_to_the_capacity_and_outlive_the_process() {
        let (folder, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        for (name, sizes) in [("small", 100..400), ("half", 2030..2050), ("any", 8..3700)] {
            let disk = FileDisk::create(&folder.path().join(name), 32 * PAGE_BYTES as u64).unwrap();
            let disk: Arc<dyn Disk> = Arc::new(disk);
            Records::format(&*disk, [3; 32]).unwrap();
            let (mut records, mut needed) = (open(&disk), Vec::<Bytes>::new());
            assert_eq!(records.iter().count(), 0);
            for _ in 0..600 {
                let new: Bytes =
                    (0..rng.random_range(sizes.clone())).map(|_| rng.random::<u8>()).collect();
                records.put(vec![new.clone()]).unwrap();
                needed.push(new);
                while needed.iter().map(Bytes::len).sum::<usize>() > records.capacity_bytes() {
                    let old = needed.swap_remove(rng.random_range(0..needed.len()));
                    records.forget(&RecordId::of(&old));
                }
            }
            let reopened = open(&disk);
            assert!(needed.iter().all(|it| reopened.iter().any(|found| found == it)), "{name}");
        }
    }
}
