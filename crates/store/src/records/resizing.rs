//! Changes the length of a disk of records in place, so that it never needs room for a copy.
//!
//! Like any write, these go only to free pages. So a crash at any moment loses nothing.

use std::{collections::BTreeSet, ops::Range};

use rand::{RngCore, seq::SliceRandom};

use super::{LENGTH_BYTES, ROOM_BYTES, Record, Records, capacity_of, size};
use crate::{Disk, StoreError, page::PAGE_BYTES};

impl Records {
    /// Gives the disk `len` bytes, in whole pages. A smaller length must wait until enough records
    /// are forgotten, since many that were just read may be outdated. `failed` hears of an error.
    pub fn resize(&mut self, len: u64, failed: impl FnOnce(StoreError) + Send + 'static) {
        self.next = Some((len, Box::new(failed)));
        self.resize_if_they_fit();
    }

    /// Whether the disk could have `len` bytes now.
    pub fn would_fit(&self, len: u64) -> bool {
        self.is_read() && (len > self.disk.len() || self.bytes <= capacity_of(len))
    }

    /// Whether the disk still waits for its new length.
    pub fn is_resizing(&self) -> bool {
        self.next.is_some()
    }

    pub(super) fn resize_if_they_fit(&mut self) {
        let fits = self.next.as_ref().is_some_and(|(len, _)| self.would_fit(*len));
        if let Some((len, failed)) = self.next.take_if(|_| fits) {
            self.refit(len as usize / PAGE_BYTES).unwrap_or_else(failed);
        }
    }

    /// Leaves `count` pages, of which at least one is free. Every page must have been read.
    pub(super) fn refit(&mut self, count: usize) -> Result<(), StoreError> {
        let (old_count, used) = (self.pages.len(), self.used_pages());
        let packed = if used.len() < count { Vec::new() } else { self.packed(&used) };
        if packed.len() >= count {
            return Err(StoreError::Full);
        }
        // What a killed process left in the cache must not be the only copy of anything.
        self.disk.sync()?;
        // Earlier versions left disks with no free page, and packing needs one.
        self.extend_to(count.max(used.len() + 1))?;
        self.rewrite(packed)?;
        self.scatter(count)?;
        for page in 0..old_count {
            if self.pages[page].is_empty() {
                self.erase(page)?;
            }
        }
        self.disk.sync()?;
        self.disk.end_with((count * PAGE_BYTES) as u64, &[])?;
        self.pages.truncate(count);
        // Packing and moving mix nothing.
        self.untidy = self.used_pages().into_iter().collect();
        Ok(self.disk.sync()?)
    }

    fn extend_to(&mut self, count: usize) -> Result<(), StoreError> {
        let old_count = self.pages.len();
        if let Err(error) = self.append_noise(old_count..count) {
            let _ = self.disk.end_with((old_count * PAGE_BYTES) as u64, &[]);
            return Err(error);
        }
        self.pages.resize(count.max(old_count), Vec::new());
        Ok(())
    }

    fn append_noise(&mut self, pages: Range<usize>) -> Result<(), StoreError> {
        for page in pages {
            let noise = self.noise();
            self.disk.end_with((page * PAGE_BYTES) as u64, &noise)?;
        }
        Ok(self.disk.sync()?)
    }

    /// The records of `pages` in their order, so that each new page frees an old one at least.
    fn packed(&self, pages: &[usize]) -> Vec<Vec<Record>> {
        let (mut packed, mut room) = (Vec::<Vec<_>>::new(), 0);
        for record in pages.iter().flat_map(|it| &self.pages[*it]) {
            let length = LENGTH_BYTES + record.1.len();
            match packed.last_mut().filter(|_| length <= room) {
                Some(content) => content.push(record.clone()),
                None => {
                    packed.push(vec![record.clone()]);
                    room = ROOM_BYTES;
                }
            }
            room -= length;
        }
        packed
    }

    /// Writes each of `contents` to a page, as many at a time as are free.
    fn rewrite(&mut self, mut contents: Vec<Vec<Record>>) -> Result<(), StoreError> {
        while !contents.is_empty() {
            let free = Vec::from_iter(self.known_pages().filter(|it| self.pages[*it].is_empty()));
            let next = contents.drain(..free.len().min(contents.len()));
            self.write_pages(free.into_iter().zip(next).collect())?;
        }
        Ok(())
    }

    /// Spreads the used pages evenly over the first `count`, or their places would show their age (R14).
    fn scatter(&mut self, count: usize) -> Result<(), StoreError> {
        let (used, mut places) = (self.used_pages(), Vec::from_iter(0..count));
        places.shuffle(&mut self.rng);
        places.truncate(used.len());
        let chosen = BTreeSet::from_iter(&places);
        let leaving = used.iter().filter(|it| !chosen.contains(it));
        let free = places.iter().copied().filter(|it| self.pages[*it].is_empty());
        let moves = Vec::from_iter(free.zip(leaving.map(|it| self.pages[*it].clone())));
        if moves.is_empty() { Ok(()) } else { self.write_pages(moves) }
    }

    /// The emptiest first.
    fn used_pages(&self) -> Vec<usize> {
        let mut used = Vec::from_iter(self.known_pages().filter(|it| !self.pages[*it].is_empty()));
        used.sort_by_cached_key(|it| size(&self.pages[*it]));
        used
    }

    fn noise(&mut self) -> [u8; PAGE_BYTES] {
        let mut noise = [0; PAGE_BYTES];
        self.rng.fill_bytes(&mut noise);
        noise
    }
}

#[cfg(test)]
mod tests {
    use std::{io, sync::Arc};

    use bytes::Bytes;
    use parking_lot::Mutex;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::{
        super::{RecordId, tests::open},
        *,
    };

    /// A disk in memory that fails from some call on.
    #[derive(Default)]
    struct Failing(Mutex<State>);

    #[derive(Default)]
    struct State {
        bytes: Vec<u8>,
        synced: Vec<u8>,
        longest: usize,
        calls_left: usize,
    }

    impl Failing {
        fn new(bytes: Vec<u8>, calls_left: usize) -> Arc<Self> {
            Arc::new(Self(Mutex::new(State {
                synced: bytes.clone(),
                bytes,
                longest: 0,
                calls_left,
            })))
        }

        fn change(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
            let state = &mut *self.0.lock();
            state.calls_left = state.calls_left.checked_sub(1).ok_or(io::ErrorKind::Other)?;
            change(state);
            state.longest = state.longest.max(state.bytes.len());
            Ok(())
        }

        /// Each change since the last sync is there, lost or torn, and the length is the old or the new.
        fn after_power_cut(&self, rng: &mut StdRng) -> Vec<u8> {
            let state = self.0.lock();
            let (mut left, other) = match rng.random() {
                true => (state.bytes.clone(), &state.synced),
                false => (state.synced.clone(), &state.bytes),
            };
            for (half, other) in left.chunks_mut(PAGE_BYTES / 2).zip(other.chunks(PAGE_BYTES / 2)) {
                if rng.random() {
                    half.copy_from_slice(other);
                }
            }
            left
        }
    }

    impl Disk for Failing {
        fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            bytes.copy_from_slice(&self.0.lock().bytes[offset as usize..][..bytes.len()]);
            Ok(())
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.change(|it| it.bytes[offset as usize..][..bytes.len()].copy_from_slice(bytes))
        }

        fn end_with(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.change(|it| drop(it.bytes.splice(offset as usize.., bytes.iter().copied())))
        }

        fn sync(&self) -> io::Result<()> {
            self.change(|it| it.synced = it.bytes.clone())
        }

        fn len(&self) -> u64 {
            self.0.lock().bytes.len() as u64
        }
    }

    fn records_on(disk: &Arc<Failing>) -> Records {
        open(&(disk.clone() as _))
    }

    /// A disk of `pages`, of which the first `used` have `each` records of 300 bytes.
    fn image(pages: usize, used: usize, each: u8) -> (Vec<u8>, BTreeSet<Bytes>) {
        let disk = Failing::new(vec![0; pages * PAGE_BYTES], usize::MAX);
        let mut records = records_on(&disk);
        for page in 0..used {
            let content = (0..each).map(|it| Bytes::from([page as u8, it].repeat(150)));
            let content = Vec::from_iter(content.map(|it| (RecordId::of(&it), it)));
            records.write_page(page, &content).unwrap();
        }
        let all = records_on(&disk).iter().cloned().collect();
        (disk.0.lock().bytes.clone(), all)
    }

    #[test]
    fn b312_a_resize_takes_no_further_room_and_no_failure_or_power_cut_loses_a_record() {
        let rng = &mut StdRng::seed_from_u64(1);
        // Growth, a shrink, a shrink that must pack, and the same two with no free page.
        for (pages, used, each, count) in
            [(8, 6, 9, 16), (24, 5, 9, 12), (24, 22, 2, 12), (8, 8, 9, 16), (16, 16, 2, 10)]
        {
            let ((bytes, all), len) = (image(pages, used, each), (count * PAGE_BYTES) as u64);
            for calls in 0.. {
                let disk = Failing::new(bytes.clone(), calls);
                let mut records = records_on(&disk);
                records.resize(len, drop);
                let State { longest, calls_left, .. } = *disk.0.lock();
                assert!(longest <= count.max(pages).max(used + 1) * PAGE_BYTES, "B312: {longest}");
                assert!(calls_left == 0 || disk.len() == len);

                let mut needed = all.clone();
                needed.insert("new".into());
                let restarted = Failing::new(disk.after_power_cut(rng), usize::MAX);
                let mut next_run = records_on(&restarted);
                next_run.resize(len, |error| panic!("{error}"));
                assert_eq!(restarted.len(), len);
                disk.0.lock().calls_left = usize::MAX;
                for (mut records, disk) in [(records, disk), (next_run, restarted)] {
                    records.put(vec!["new".into()]).unwrap();
                    let found = records_on(&Failing::new(disk.after_power_cut(rng), 0));
                    assert_eq!(BTreeSet::from_iter(found.iter().cloned()), needed, "{calls} calls");
                }
                if calls_left > 0 {
                    break;
                }
            }
        }
    }

    #[test]
    fn a_disk_with_no_free_page_takes_records_again_although_no_two_pages_fit_in_one() {
        let (bytes, all) = image(8, 8, 8);
        let disk = Failing::new(bytes, usize::MAX);
        records_on(&disk).put(vec!["new".into()]).unwrap();
        assert_eq!(records_on(&disk).iter().count(), all.len() + 1);
        assert_eq!(disk.len() as usize, 8 * PAGE_BYTES);
    }

    #[test]
    fn a_disk_that_has_grown_has_its_old_records_all_over_it_and_only_once() {
        let disk = Failing::new(image(101, 100, 1).0, usize::MAX);
        records_on(&disk).resize(400 * PAGE_BYTES as u64, drop);
        let records = records_on(&disk);
        let is_used = |page: &usize| !records.read_page(&*disk, *page).unwrap().is_empty();
        let quarters = [0, 100, 200, 300].map(|it| (it..it + 100).filter(is_used).count());
        assert_eq!(quarters.iter().sum::<usize>(), 100);
        assert!(quarters.iter().all(|it| (10..=40).contains(it)), "{quarters:?}");
    }
}
