//! A disk in memory that loses, tears and rots what a real one can.

use std::{collections::BTreeMap, io, mem, ops::Range, sync::Arc};

use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use shelf_store::Disk;

const PAGE_BYTES: usize = 4096;
/// A write is torn only at these boundaries.
const SECTOR_BYTES: usize = 512;

/// Pages are shared, so a snapshot costs little.
type Page = Arc<[u8; PAGE_BYTES]>;

pub struct SimDisk(Mutex<Platter>);

/// What a disk durably held at one moment.
#[derive(Clone)]
pub struct Snapshot {
    len: u64,
    pages: Vec<Page>,
}

struct Platter {
    durable: Snapshot,
    unsynced: BTreeMap<usize, Page>,
    read_only: bool,
    loses_writes: bool,
    fails_reads: bool,
    /// Set once a rigged sync has fired, so that the rest of that job changes nothing.
    dead: bool,
    rigged: Option<(usize, Box<dyn FnOnce() + Send>)>,
    bytes_written: u64,
    rng: StdRng,
}

impl Snapshot {
    pub fn blank(len: u64) -> Self {
        let pages = (len as usize).div_ceil(PAGE_BYTES);
        let zeros = Arc::new([0; PAGE_BYTES]);
        Self { len, pages: vec![zeros; pages] }
    }

    /// The image that someone who seized the disk would have.
    pub fn to_vec(&self) -> Vec<u8> {
        let mut image = self.pages.iter().map(|page| &page[..]).collect::<Vec<_>>().concat();
        image.truncate(self.len as usize);
        image
    }
}

impl SimDisk {
    pub fn new(contents: Snapshot, rng: StdRng) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Platter {
            durable: contents,
            unsynced: BTreeMap::new(),
            read_only: false,
            loses_writes: false,
            fails_reads: false,
            dead: false,
            rigged: None,
            bytes_written: 0,
            rng,
        })))
    }

    /// Keeps none, all or a random part of the unsynced sectors.
    pub fn lose_power(&self) {
        let platter = &mut *self.0.lock();
        let kept = [0.0, 0.5, 0.9, 1.0][platter.rng.random_range(0..4)];
        for (index, page) in mem::take(&mut platter.unsynced) {
            let durable = Arc::make_mut(&mut platter.durable.pages[index]);
            for (old, new) in durable.chunks_mut(SECTOR_BYTES).zip(page.chunks(SECTOR_BYTES)) {
                if platter.rng.random_bool(kept) {
                    old.copy_from_slice(new);
                }
            }
        }
    }

    /// After `skip` more syncs, loses power during the next one and calls `then`, which should
    /// turn the machine off. The disk takes no writes until [`Self::power_on`].
    pub fn lose_power_in_sync(&self, skip: usize, then: impl FnOnce() + Send + 'static) {
        self.0.lock().rigged = Some((skip, Box::new(then)));
    }

    /// Also calls off a power loss that has not happened yet.
    pub fn power_on(&self) {
        let mut platter = self.0.lock();
        (platter.dead, platter.rigged) = (false, None);
    }

    /// Flips `bits` bits at random places.
    pub fn rot(&self, bits: usize) {
        let platter = &mut *self.0.lock();
        for _ in 0..bits {
            let at = platter.rng.random_range(0..platter.durable.len) as usize;
            let page = Arc::make_mut(&mut platter.durable.pages[at / PAGE_BYTES]);
            page[at % PAGE_BYTES] ^= 1 << platter.rng.random_range(0..8);
        }
    }

    pub fn set_read_only(&self, read_only: bool) {
        self.0.lock().read_only = read_only;
    }

    /// Reports success for each write and stores nothing, as worn flash does.
    pub fn set_losing_writes(&self, loses_writes: bool) {
        self.0.lock().loses_writes = loses_writes;
    }

    pub fn set_failing_reads(&self, fails_reads: bool) {
        self.0.lock().fails_reads = fails_reads;
    }

    pub fn snapshot(&self) -> Snapshot {
        self.0.lock().durable.clone()
    }

    /// Puts old contents back, as a restore from a backup does.
    pub fn restore(&self, snapshot: Snapshot) {
        let mut platter = self.0.lock();
        platter.unsynced.clear();
        platter.durable = snapshot;
    }

    pub fn bytes_written(&self) -> u64 {
        self.0.lock().bytes_written
    }
}

impl Platter {
    /// Splits a span of the disk into a page, a range in it and a range of the span.
    fn pieces(
        &self,
        offset: u64,
        len: usize,
    ) -> io::Result<impl Iterator<Item = (usize, Range<usize>, Range<usize>)> + use<>> {
        if offset.saturating_add(len as u64) > self.durable.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (start, end) = (offset as usize, offset as usize + len);
        Ok((start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
            let base = page * PAGE_BYTES;
            let (from, to) = (start.max(base), end.min(base + PAGE_BYTES));
            (page, from - base..to - base, from - start..to - start)
        }))
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.read_only || self.dead {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        Ok(())
    }
}

impl Disk for SimDisk {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let platter = self.0.lock();
        if platter.fails_reads {
            return Err(io::Error::other("the disk cannot be read"));
        }
        for (index, in_page, in_span) in platter.pieces(offset, bytes.len())? {
            let page = platter.unsynced.get(&index).unwrap_or(&platter.durable.pages[index]);
            bytes[in_span].copy_from_slice(&page[in_page]);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let platter = &mut *self.0.lock();
        platter.check_writable()?;
        if platter.loses_writes {
            return Ok(());
        }
        for (index, in_page, in_span) in platter.pieces(offset, bytes.len())? {
            let durable = &platter.durable.pages[index];
            let page = platter.unsynced.entry(index).or_insert_with(|| durable.clone());
            Arc::make_mut(page)[in_page].copy_from_slice(&bytes[in_span]);
        }
        platter.bytes_written += bytes.len() as u64;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut platter = self.0.lock();
        platter.check_writable()?;
        match platter.rigged.take() {
            Some((0, then)) => {
                platter.dead = true;
                drop(platter);
                self.lose_power();
                then();
                return Err(io::ErrorKind::Interrupted.into());
            }
            Some((skip, then)) => platter.rigged = Some((skip - 1, then)),
            None => {}
        }
        for (index, page) in mem::take(&mut platter.unsynced) {
            platter.durable.pages[index] = page;
        }
        Ok(())
    }

    fn len(&self) -> u64 {
        self.0.lock().durable.len
    }
}
