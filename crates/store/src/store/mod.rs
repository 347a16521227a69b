//! Puts blocks in random slots, durably, and finds them again.

mod hints;
mod removal;
mod spare;
mod strays;
mod vacant;

use std::{
    collections::BTreeSet,
    io,
    ops::{RangeBounds, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, RwLock};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use shelf_format::{BlockAddress, CheckedBlock};

use self::hints::{HintPage, hint_of};
pub use self::{removal::Located, spare::SpareCopy};
use crate::{
    Disk, StoreError, StoreKey,
    disk::{Device, lost_write},
    index::Index,
    layout::{Layout, SLOT_BYTES, slots_in},
    order::Summary,
    page::Salt,
    resize::write_noise,
    slot::Volume,
    table::{FREE, UNKNOWN, page_of},
    watched::Watched,
};

/// Past this, damage goes unreported; the blocks still show as missing to their co-holders.
const DAMAGE_REPORTS_MAX: usize = 4096;
const WRITE_REPORTS_MAX: usize = 16_384;

/// One server's blocks, on a disk that looks like noise.
pub struct Store {
    disk: Watched,
    key: StoreKey,
    spare_key: StoreKey,
    spare_note: Vec<u8>,
    layout: Layout,
    /// Never held across disk work, so lookups do not wait for a flush.
    index: RwLock<Index>,
    /// Held for the whole of every change. Taken before `index`.
    writer: Mutex<Writer>,
    damage: Mutex<Vec<u64>>,
    /// The positions that reads have failed at, since they were last taken.
    failed_reads: Mutex<Vec<u64>>,
    /// The entry and number of each slot that the disk would not read. It is in the table, and
    /// is not listed. It changes only under `writer`.
    unreadable: Mutex<BTreeSet<(u64, u32)>>,
    /// Free slots that may still have a saved block's label.
    strays: Mutex<BTreeSet<u32>>,
    /// The pages of the table that have yet to be searched for such slots, as the last run left them.
    unsearched: Mutex<Vec<(usize, Salt)>>,
    has_replaced: AtomicBool,
    written: Mutex<Vec<u64>>,
    /// By slot, or 0 while it is not known.
    hints: Vec<AtomicU32>,
    unread: AtomicUsize,
    is_given_up: AtomicBool,
}

struct Writer {
    /// By page of the table. Each says which of its slots is taken next.
    salts: Vec<Salt>,
    hint_pages: Vec<HintPage>,
    rng: StdRng,
}

impl Store {
    /// Fills the disk with noise and makes an empty store of it. `seed` must be fresh and secret.
    pub fn create(disk: Arc<dyn Disk>, key: &StoreKey, seed: [u8; 32]) -> Result<Self, StoreError> {
        let layout = Layout { slots: slots_in(disk.len()) };
        if layout.slots == 0 {
            return Err(StoreError::TooSmall);
        }
        let mut rng = StdRng::from_seed(seed);
        write_noise(0..disk.len(), rng.random(), |offset, noise| disk.write_at(offset, noise))?;
        // The noise goes first, so that a store that opens is never half filled.
        disk.sync()?;
        let volume = Volume { disk: &*disk, key, layout };
        for page in 0..layout.table_pages() {
            volume.write_table_page(page, &[], &mut rng)?;
        }
        layout.write(&*disk, key, &mut rng)?;
        disk.sync()?;
        Self::open(disk, key, rng.random())
    }

    /// Opens a store that [`Self::create`] made with this key. `seed` must be fresh and secret.
    pub fn open(disk: Arc<dyn Disk>, key: &StoreKey, seed: [u8; 32]) -> Result<Self, StoreError> {
        let layout = Layout::read(&*disk, key)?;
        let table = Volume { disk: &*disk, key, layout }.read_table()?;
        let unknown = table.entries.iter().copied().zip(0..).filter(|it| it.0 == UNKNOWN);
        let unreadable = Mutex::new(unknown.collect());
        // A store with no hints is so small that all its labels are soon read anyway.
        let pages = table.salts.iter().copied().enumerate();
        let unsearched = Mutex::new(pages.filter(|_| layout.hint_pages() > 0).collect());
        let writer = Writer {
            salts: table.salts,
            hint_pages: vec![HintPage::Unread; layout.hint_pages()],
            rng: StdRng::from_seed(seed),
        };
        let index = Index::new(table.entries);
        let store = Self {
            unread: index.len().into(),
            spare_note: layout.read_note(&*disk, key).unwrap_or_default(),
            disk: Watched::new(disk),
            key: key.clone(),
            spare_key: key.for_spare_copies(),
            layout,
            index: RwLock::new(index),
            writer: Mutex::new(writer),
            damage: Mutex::default(),
            failed_reads: Mutex::default(),
            unreadable,
            strays: Mutex::default(),
            unsearched,
            has_replaced: AtomicBool::new(false),
            written: Mutex::default(),
            is_given_up: AtomicBool::new(false),
            hints: (0..layout.slots).map(|_| AtomicU32::new(0)).collect(),
        };
        // This also flushes what a killed process left in the cache, before it earns a receipt.
        // A disk that refuses still serves, and refuses the next `put` too.
        let _ = layout.write(&store.disk, key, &mut store.writer.lock().rng);
        let _ = store.save_table(&mut store.writer.lock(), table.rebuilt);
        store.disk.expect_random_access();
        Ok(store)
    }

    /// Stores the blocks that are not here yet: all of them, durably, or none.
    pub fn put(&self, blocks: &[CheckedBlock]) -> Result<(), StoreError> {
        let mut writer = self.writer.lock();
        let mut seen = BTreeSet::new();
        let mut new = Vec::new();
        for block in blocks.iter().filter(|block| seen.insert(block.address)) {
            self.retry_unreadable(block.address.position());
            if self.slots_with(&mut writer, &block.address).is_empty() {
                new.push(block);
            }
        }
        if new.len() > self.room() {
            return Err(StoreError::Full);
        }
        if new.is_empty() {
            return Ok(());
        }
        self.place(&mut writer, &new)?;
        let positions = new.iter().map(|block| block.address.position());
        let mut written = self.written.lock();
        let room = WRITE_REPORTS_MAX - written.len();
        written.extend(positions.clone().take(room));
        drop(written);
        let replaced: Vec<_> = positions.flat_map(|it| self.take_unreadable(it)).collect();
        self.has_replaced.fetch_or(!replaced.is_empty(), Relaxed);
        // The new copies are durable, whatever becomes of the old ones.
        let _ = self.release(&mut writer, &replaced);
        Ok(())
    }

    /// Reads and checks a block. One that is damaged is an error once, and absent from then on.
    pub fn get(&self, address: &BlockAddress) -> Result<Option<CheckedBlock>, StoreError> {
        self.find(&self.disk, address.position(), |block| block.address == *address)
    }

    /// Like [`Self::get`], by position.
    pub fn get_at(&self, position: u64) -> Result<Option<CheckedBlock>, StoreError> {
        self.find(&self.disk, position, |_| true)
    }

    /// Every intact block at `position`. Unlike [`Self::get_at`], it fails only if the disk does.
    pub fn all_at(&self, position: u64) -> Result<Vec<CheckedBlock>, StoreError> {
        let mut writer = self.writer.lock();
        let slots = self.slots_at(position).into_iter();
        let reads = slots.map(|slot| self.read_or_drop(&mut writer, position, slot));
        reads.filter(|read| !matches!(read, Err(StoreError::Damaged))).collect()
    }

    /// The address of the block at `position`. It reads one page, and does not check the data.
    pub fn address_at(&self, position: u64) -> Result<Option<BlockAddress>, StoreError> {
        let Some(&slot) = self.slots_at(position).first() else { return Ok(None) };
        match self.volume().read_address(slot) {
            Ok(address) if address.position() == position => Ok(Some(address)),
            _ => Ok(self.get_at(position)?.map(|block| block.address)),
        }
    }

    /// Erases a block, so that not even the key brings it back.
    pub fn remove(&self, address: &BlockAddress) -> Result<(), StoreError> {
        self.remove_all(std::slice::from_ref(address))
    }

    /// Like [`Self::remove`], with one flush for all.
    pub fn remove_all(&self, addresses: &[BlockAddress]) -> Result<(), StoreError> {
        let (mut writer, mut slots) = (self.writer.lock(), Vec::new());
        for address in addresses {
            for slot in self.slots_with(&mut writer, address) {
                self.index.write().unlist(slot);
                slots.push(slot);
            }
        }
        Ok(self.release(&mut writer, &slots)?)
    }

    /// Frees all but one slot of each of these blocks. An interrupted shrink leaves some in two.
    pub fn remove_duplicates(&self, positions: &[u64]) -> Result<(), StoreError> {
        let shared: Vec<_> = positions.iter().filter(|it| self.slots_at(**it).len() > 1).collect();
        if shared.is_empty() {
            return Ok(());
        }
        let (mut writer, mut seen, mut spare) = (self.writer.lock(), BTreeSet::new(), Vec::new());
        for &position in BTreeSet::from_iter(shared) {
            for slot in self.slots_at(position) {
                let read = self.read_or_drop(&mut writer, position, slot);
                if read.is_ok_and(|block| !seen.insert(block.address)) {
                    self.index.write().unlist(slot);
                    spare.push(slot);
                }
            }
        }
        Ok(self.release(&mut writer, &spare)?)
    }

    /// Lists again each block that the disk would not read and now does. Returns their positions.
    pub fn relist_readable(&self) -> Vec<u64> {
        let slots = Vec::from_iter(self.unreadable.lock().iter().copied());
        let relist = |(entry, slot)| {
            let mut writer = self.writer.lock();
            self.unreadable.lock().get(&(entry, slot))?;
            let read = if entry == UNKNOWN {
                self.volume().read_back(slot)
            } else {
                self.read(&Device(&self.disk), entry, slot)
            };
            if !matches!(read, Err(StoreError::Io(_))) {
                self.unreadable.lock().remove(&(entry, slot));
            }
            let block = read.inspect_err(|it| self.set_aside(&mut writer, entry, slot, it)).ok()?;
            // If the table on disk still says unknown, the next start reads the slot again.
            let mut index = self.index.write();
            index.set_entry(slot, block.address.position());
            index.list(slot);
            Some(block.address.position())
        };
        slots.into_iter().filter_map(relist).collect()
    }

    /// How many used slots are not listed: those that could not be read, and any that are changing.
    pub fn unlisted(&self) -> usize {
        let index = self.index.read();
        index.used() - index.len()
    }

    /// How many slots the disk would not read when they were last tried. Their blocks may be intact.
    pub fn unreadable(&self) -> usize {
        self.unreadable.lock().len()
    }

    /// Writes noise to a free slot, and reads it back from the device.
    pub fn try_write(&self) -> Result<(), StoreError> {
        let mut writer = self.writer.lock();
        if self.room() == 0 {
            return Err(StoreError::Full);
        }
        let slot = self.draw_free(&mut writer);
        self.index.write().forget_spare(slot);
        let (mut noise, mut found) = (vec![0; SLOT_BYTES], vec![0; SLOT_BYTES]);
        writer.rng.fill_bytes(&mut noise);
        self.disk.write_at(self.layout.slot_offset(slot), &noise)?;
        self.disk.sync()?;
        self.disk.read_device(self.layout.slot_offset(slot), &mut found)?;
        if found == noise { Ok(()) } else { Err(lost_write().into()) }
    }

    /// Reads the headers from the device, and mends a damaged one. Fails if neither can be read.
    pub fn probe(&self) -> io::Result<()> {
        if self.is_given_up.load(Relaxed) {
            return Ok(());
        }
        let device = Device(&self.disk);
        let [first, spare] = self
            .layout
            .header_offsets()
            .map(|offset| self.layout.is_header_at(&device, &self.key, offset));
        if !matches!((&first, &spare), (Ok(true), Ok(true))) {
            let mut writer = self.writer.lock();
            let mended = self.layout.write(&device, &self.key, &mut writer.rng);
            // A disk that refuses still serves.
            let _ = mended.and_then(|()| self.disk.sync());
        }
        first.or(spare).map(drop)
    }

    /// Like [`Self::get_at`], from the device itself.
    pub fn read_back(&self, position: u64) -> Result<Option<CheckedBlock>, StoreError> {
        self.find(&Device(&self.disk), position, |_| true)
    }

    /// Like [`Self::get`], from the device itself.
    pub fn get_back(&self, address: &BlockAddress) -> Result<Option<CheckedBlock>, StoreError> {
        self.find(&Device(&self.disk), address.position(), |block| block.address == *address)
    }

    /// A number for the oldest call that the disk has not answered. It stays while that call hangs.
    pub fn oldest_call(&self) -> Option<u64> {
        self.disk.oldest_call()
    }

    /// Unlists every block, durably. It does not erase them, so delete the file afterwards.
    pub fn clear(&self) -> Result<(), StoreError> {
        let mut writer = self.writer.lock();
        for page in 0..self.layout.table_pages() {
            writer.salts[page] = self.volume().write_table_page(page, &[], &mut writer.rng)?;
        }
        self.disk.sync()?;
        self.unreadable.lock().clear();
        *self.index.write() = Index::new(vec![FREE; self.slots()]);
        Ok(())
    }

    /// Has `free` take the disk away, unless a slot is in use. No block can come meanwhile, and once
    /// `free` has succeeded the store has no room.
    pub fn give_up<E>(&self, free: impl FnOnce() -> Result<(), E>) -> Option<Result<(), E>> {
        let _unchanging = self.writer.lock();
        self.is_unused().then(|| {
            free()?;
            self.is_given_up.store(true, Relaxed);
            Ok(())
        })
    }

    /// Whether the index lists this block. Only [`Self::get`] proves that it is intact.
    pub fn contains(&self, address: &BlockAddress) -> bool {
        self.contains_at(address.position())
    }

    /// Like [`Self::contains`], by position.
    pub fn contains_at(&self, position: u64) -> bool {
        self.index.read().range(position..=position).next().is_some()
    }

    /// The positions held in `range`, sorted.
    pub fn positions(&self, range: impl RangeBounds<u64>) -> Vec<u64> {
        self.positions_after(range, usize::MAX)
    }

    /// At most `limit` positions from the start of `range`, sorted.
    pub fn positions_after(&self, range: impl RangeBounds<u64>, limit: usize) -> Vec<u64> {
        let index = self.index.read();
        let mut last = None;
        let positions = index.range(range).map(|(position, _)| position);
        positions
            .filter(|position| last.replace(*position) != Some(*position))
            .take(limit)
            .collect()
    }

    /// The positions in `range` that are in more than one slot, sorted.
    pub fn shared_positions(&self, range: impl RangeBounds<u64>) -> Vec<u64> {
        let (index, mut last) = (self.index.read(), None);
        let positions = index.range(range).map(|(position, _)| position);
        let mut shared = Vec::from_iter(positions.filter(|it| last.replace(*it) == Some(*it)));
        shared.dedup();
        shared
    }

    /// Summarises the positions held in `range`. Even the whole ring takes only microseconds.
    pub fn summary(&self, range: &RangeInclusive<u64>) -> Summary {
        self.index.read().summary(range)
    }

    /// The position of a block chosen uniformly.
    pub fn random_position(&self, rng: &mut impl RngCore) -> Option<u64> {
        let index = self.index.read();
        index.nth(rng.random_range(0..index.len().max(1)))
    }

    /// The positions of the blocks found damaged since the last call.
    pub fn take_damaged(&self) -> Vec<u64> {
        std::mem::take(&mut self.damage.lock())
    }

    /// The positions of the blocks that the disk would not read since the last call.
    pub fn take_failed_reads(&self) -> Vec<u64> {
        std::mem::take(&mut self.failed_reads.lock())
    }

    /// Whether, since the last call, a slot was given up that stayed unreadable on a working disk.
    pub fn take_has_replaced(&self) -> bool {
        self.has_replaced.swap(false, Relaxed)
    }

    /// The positions of the blocks written since the last call.
    pub fn take_written(&self) -> Vec<u64> {
        std::mem::take(&mut self.written.lock())
    }

    /// How many blocks it lists.
    pub fn len(&self) -> usize {
        self.index.read().len()
    }

    /// Whether it lists no block.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether no slot has a block, not even one that cannot be read.
    pub fn is_unused(&self) -> bool {
        self.index.read().used() == 0
    }

    /// How many more blocks fit.
    pub fn room(&self) -> usize {
        if self.is_given_up.load(Relaxed) { 0 } else { self.index.read().free() }
    }

    /// How many slots it has. In a large store, one in 9,144 is for hints.
    pub fn slots(&self) -> usize {
        self.layout.slots
    }

    /// Whether every write is known to fail.
    pub fn is_read_only(&self) -> bool {
        self.disk.is_read_only()
    }

    fn volume(&self) -> Volume<'_> {
        Volume { disk: &self.disk, key: &self.key, layout: self.layout }
    }

    fn slots_at(&self, position: u64) -> Vec<u32> {
        self.index.read().range(position..=position).map(|(_, slot)| slot).collect()
    }

    /// The slots that hold an intact copy of this very block.
    fn slots_with(&self, writer: &mut Writer, address: &BlockAddress) -> Vec<u32> {
        let position = address.position();
        let mut slots = self.slots_at(position);
        slots.retain(|slot| {
            self.read_or_drop(writer, position, *slot).is_ok_and(|block| block.address == *address)
        });
        slots
    }

    fn find(
        &self,
        disk: &dyn Disk,
        position: u64,
        wanted: impl Fn(&CheckedBlock) -> bool,
    ) -> Result<Option<CheckedBlock>, StoreError> {
        let mut outcome = Ok(None);
        for slot in self.slots_at(position) {
            let read = self.read(disk, position, slot).map(Some).or_else(|_| {
                // The slot may have been changing under us. Look again while nothing can change.
                let mut writer = self.writer.lock();
                let listed = self.slots_at(position).contains(&slot);
                listed.then(|| self.read_or_drop(&mut writer, position, slot)).transpose()
            });
            match read {
                Ok(Some(block)) if wanted(&block) => return Ok(Some(block)),
                // It has just been moved.
                Ok(None) if self.layout.is_for_hints(slot) => {
                    return self.find(disk, position, wanted);
                }
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    fn read(&self, disk: &dyn Disk, position: u64, slot: u32) -> Result<CheckedBlock, StoreError> {
        let block = Volume { disk, ..self.volume() }.read_block(slot)?;
        if block.address.position() != position {
            return Err(StoreError::Damaged);
        }
        self.note_hint(slot as usize, hint_of(&block.address));
        Ok(block)
    }

    /// Reads a listed slot from the device, and unlists it if that fails, so that repair replaces it.
    fn read_or_drop(
        &self,
        writer: &mut Writer,
        position: u64,
        slot: u32,
    ) -> Result<CheckedBlock, StoreError> {
        self.read(&Device(&self.disk), position, slot).inspect_err(|error| {
            self.index.write().unlist(slot);
            self.set_aside(writer, position, slot, error);
            let is_damaged = matches!(error, StoreError::Damaged);
            let mut damage = if is_damaged { &self.damage } else { &self.failed_reads }.lock();
            if damage.len() < DAMAGE_REPORTS_MAX {
                damage.push(position);
            }
        })
    }

    /// Frees a damaged slot. One that the disk would not read may be intact, so it stays in the
    /// table until it is read again, or its block has another slot.
    fn set_aside(&self, writer: &mut Writer, position: u64, slot: u32, error: &StoreError) {
        if matches!(error, StoreError::Damaged) {
            let _ = self.release(writer, &[slot]);
        } else {
            self.unreadable.lock().insert((position, slot));
        }
    }

    /// Lists again each slot at `position` that can now be read.
    fn retry_unreadable(&self, position: u64) {
        for slot in self.take_unreadable(position) {
            match self.read(&Device(&self.disk), position, slot) {
                Ok(_) => self.index.write().list(slot),
                Err(_) => drop(self.unreadable.lock().insert((position, slot))),
            }
        }
    }

    /// Gives each block a free slot, of which there must be enough, and lists all or none.
    fn place(&self, writer: &mut Writer, blocks: &[&CheckedBlock]) -> io::Result<()> {
        let mut taken = BTreeSet::new();
        let placed = blocks.iter().map(|block| (self.take_slot(writer, &mut taken), *block));
        let placed = Vec::from_iter(placed);
        let outcome = self.write_blocks(writer, &placed);
        let mut index = self.index.write();
        for (slot, _) in placed {
            if outcome.is_ok() {
                index.list(slot);
            } else {
                index.set_entry(slot, FREE);
                // The slot may be a bad one, and must not be the next again.
                writer.salts[page_of(slot)] = writer.rng.random();
                self.strays.lock().insert(slot);
            }
        }
        outcome
    }

    fn write_blocks(&self, writer: &mut Writer, placed: &[(u32, &CheckedBlock)]) -> io::Result<()> {
        for (slot, block) in placed {
            self.volume().write_block(*slot, block, &mut writer.rng)?;
        }
        // With one flush for both, a power cut could leave the table listing a block that never
        // landed, and repair would count that copy.
        self.disk.sync()?;
        // A worn disk reports success and stores nothing.
        for (slot, block) in placed {
            match self.volume().read_back(*slot) {
                Ok(found) if found.address == block.address => {}
                Err(StoreError::Io(error)) => return Err(error),
                _ => return Err(lost_write()),
            }
        }
        for (slot, block) in placed {
            self.load_hints(writer, *slot as usize);
            self.hints[*slot as usize].store(hint_of(&block.address), Relaxed);
            self.index.write().set_entry(*slot, block.address.position());
        }
        self.save_table(writer, placed.iter().map(|(slot, _)| page_of(*slot)))
    }

    /// Frees slots that are no longer listed.
    fn release(&self, writer: &mut Writer, slots: &[u32]) -> io::Result<()> {
        if slots.is_empty() {
            return Ok(());
        }
        self.mark_free(writer, slots);
        self.save_table(writer, slots.iter().copied().map(page_of))?;
        self.erase_slots(writer, slots)
    }

    /// Frees slots in memory alone.
    fn mark_free(&self, writer: &mut Writer, slots: &[u32]) {
        for &slot in slots {
            self.load_hints(writer, slot as usize);
            self.index.write().set_entry(slot, FREE);
        }
        self.strays.lock().extend(slots);
    }

    fn erase_slots(&self, writer: &mut Writer, slots: &[u32]) -> io::Result<()> {
        for &slot in slots {
            self.volume().erase(slot, &mut writer.rng)?;
            self.strays.lock().remove(&slot);
            if self.layout.is_for_hints(slot) {
                // That has erased their first page.
                self.save_hints(writer, slot as usize);
            }
        }
        Ok(())
    }

    fn save_table(
        &self,
        writer: &mut Writer,
        pages: impl IntoIterator<Item = usize>,
    ) -> io::Result<()> {
        let pages = BTreeSet::from_iter(pages);
        pages.iter().try_for_each(|page| self.write_table(writer, *page))?;
        self.flush_table(pages)
    }

    /// Writes one page of the table, and its hints.
    fn write_table(&self, writer: &mut Writer, page: usize) -> io::Result<()> {
        let slots = self.volume().slots_of(page);
        let entries = self.index.read().entries(slots.clone());
        writer.salts[page] = self.volume().write_table_page(page, &entries, &mut writer.rng)?;
        self.save_hints(writer, slots.start);
        Ok(())
    }

    /// Flushes, and reads these pages of the table back.
    fn flush_table(&self, pages: BTreeSet<usize>) -> io::Result<()> {
        self.disk.sync()?;
        for page in pages {
            let entries = self.index.read().entries(self.volume().slots_of(page));
            if self.volume().read_table_page(page)? != Some(entries) {
                return Err(lost_write());
            }
        }
        Ok(())
    }

    fn take_unreadable(&self, position: u64) -> Vec<u32> {
        let mut unreadable = self.unreadable.lock();
        let slots = unreadable.extract_if((position, 0)..=(position, u32::MAX), |_| true);
        slots.map(|(_, slot)| slot).collect()
    }
}
