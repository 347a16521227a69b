//! A disk of any size that keeps four bytes a slot, and makes up each page when it is read.
//!
//! Stripe `n` is grown from the number `n`. The pages follow `docs/reference/storage.md`.

use std::{
    io,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustix::time::{ClockId, clock_gettime};
use shelf_format::{BLOCK_BYTES, BlockAddress, COLUMNS, Stamp, Stripe, StripeName};
use shelf_net::{identity::Identity, wire};
use shelf_store::{Disk, SLOT_BYTES, disk_bytes_for};

const PAGE: usize = 4096;
const SLOTS_PER_PAGE: usize = 508;
pub const FREE: u32 = u32::MAX;

pub struct MadeUpDisk {
    key: [u8; 32],
    stamp: Stamp,
    names: Vec<StripeName>,
    /// Stripe numbers, in the order of their names.
    by_name: Vec<u32>,
    /// The number of each slot's block: 24 times its stripe's, plus its column.
    slots: Vec<AtomicU32>,
    /// Reads, writes and flushes.
    pub operations: AtomicU64,
    /// The processor time that making up pages has taken, which a real disk would not.
    pub own_nanos: AtomicU64,
}

pub fn stripe(number: u32) -> Stripe {
    Stripe::padded(&[], blake3::hash(&number.to_le_bytes()).as_bytes())
}

pub fn address(names: &[StripeName], block: u32) -> BlockAddress {
    BlockAddress { stripe: names[block as usize / COLUMNS], column: (block % COLUMNS as u32) as u8 }
}

pub fn processor_nanos(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

impl MadeUpDisk {
    /// Holds `blocks` in random slots, and has `spare_percent` more slots.
    pub fn new(
        identity: &Identity,
        stamp: Stamp,
        names: Vec<StripeName>,
        mut blocks: Vec<u32>,
        spare_percent: usize,
        rng: &mut impl rand::Rng,
    ) -> Self {
        blocks.resize(blocks.len() * (100 + spare_percent) / 100, FREE);
        rand::seq::SliceRandom::shuffle(&mut blocks[..], rng);
        let mut by_name: Vec<u32> = (0..names.len() as u32).collect();
        by_name.sort_unstable_by_key(|number| names[*number as usize]);
        let key = blake3::derive_key("lanternshelf store key", identity.expose_seed());
        let slots = blocks.into_iter().map(AtomicU32::new).collect();
        Self { key, stamp, names, by_name, slots, operations: 0.into(), own_nanos: 0.into() }
    }

    /// Writes all that it would make up to a real disk of the same size, or all but the slots.
    pub fn copy_to(&self, real: &dyn Disk, with_slots: bool) -> io::Result<()> {
        let (last, threads) = (self.len() as usize - PAGE, std::thread::available_parallelism()?);
        let first = last - self.slots.len() * SLOT_BYTES;
        let copy = |offset: usize, len| {
            let mut bytes = vec![0; len];
            self.make_up(offset as u64, &mut bytes);
            real.write_at(offset as u64, &bytes)
        };
        let copy_slots = |start| {
            let mut slots = (start..self.slots.len()).step_by(threads.get()).filter(|_| with_slots);
            slots.try_for_each(|slot| copy(first + slot * SLOT_BYTES, SLOT_BYTES))
        };
        std::thread::scope(|scope| {
            let parts =
                Vec::from_iter((0..threads.get()).map(|n| scope.spawn(move || copy_slots(n))));
            parts.into_iter().try_for_each(|it| it.join().expect("a copy does not panic"))
        })?;
        copy(0, first).and_then(|()| copy(last, PAGE)).and_then(|()| real.sync())
    }

    fn slot_at(&self, offset: u64) -> Option<&AtomicU32> {
        let first = (1 + self.slots.len().div_ceil(SLOTS_PER_PAGE)) * PAGE;
        self.slots.get((offset as usize).checked_sub(first)? / SLOT_BYTES)
    }

    fn page_key(&self, offset: u64, salt: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_keyed(&self.key)
            .update(&offset.to_le_bytes())
            .update(salt)
            .finalize()
            .into()
    }

    fn seal(&self, offset: u64, content: &[u8], page: &mut [u8]) {
        page.fill(0);
        page[16..][..content.len()].copy_from_slice(content);
        let tag = encrypt(&self.page_key(offset, &[0; 16]), &mut page[16..PAGE - 16]);
        page[PAGE - 16..].copy_from_slice(&tag);
    }

    fn make_up(&self, offset: u64, bytes: &mut [u8]) {
        if let Some(block) = self.slot_at(offset).map(|slot| slot.load(Relaxed)) {
            if block == FREE {
                return bytes.fill(0);
            }
            let (label, data) = bytes.split_at_mut(PAGE);
            if data.is_empty() {
                // Only the address is read from a label alone.
                return self.seal(offset, &wire::encode(&address(&self.names, block)), label);
            }
            let block =
                stripe(block / COLUMNS as u32).block((block % COLUMNS as u32) as u8, self.stamp);
            data.copy_from_slice(&block.data);
            let (key, tag) = ([7u8; 32], encrypt(&[7; 32], data));
            return self.seal(
                offset,
                &wire::encode(&(block.address, block.proof, block.stamp, key, tag)),
                label,
            );
        }
        for (offset, page) in (offset..).step_by(PAGE).zip(bytes.chunks_mut(PAGE)) {
            let content: Vec<u8> = if offset == 0 || offset == self.len() - PAGE as u64 {
                [1, BLOCK_BYTES as u32, self.slots.len() as u32]
                    .iter()
                    .flat_map(|it| it.to_le_bytes())
                    .collect()
            } else {
                let slots = self
                    .slots
                    .iter()
                    .skip((offset as usize / PAGE - 1) * SLOTS_PER_PAGE)
                    .take(SLOTS_PER_PAGE);
                let position =
                    |block| if block == FREE { 0 } else { address(&self.names, block).position() };
                slots.flat_map(|slot| position(slot.load(Relaxed)).to_le_bytes()).collect()
            };
            self.seal(offset, &content, page);
        }
    }

    /// Notes which block a slot now has, or which slots a table page calls free.
    fn note(&self, offset: u64, bytes: &[u8]) {
        let mut page = bytes[16..PAGE].to_vec();
        let key = cipher(&self.page_key(offset, &bytes[..16]));
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let content = key.open_in_place(nonce, Aad::empty(), &mut page).ok();
        if let Some(slot) = self.slot_at(offset) {
            let block = content.and_then(|label| {
                let name = StripeName(*label.first_chunk()?);
                let at =
                    self.by_name.binary_search_by_key(&name, |it| self.names[*it as usize]).ok()?;
                Some(self.by_name[at] * COLUMNS as u32 + u32::from(label[32]))
            });
            slot.store(block.unwrap_or(FREE), Relaxed);
        } else if let (Some(entries), Some(number)) =
            (content, (offset as usize / PAGE).checked_sub(1))
        {
            let slots = self.slots.iter().skip(number * SLOTS_PER_PAGE).zip(entries.chunks(8));
            slots.filter(|it| it.1 == [0; 8]).for_each(|it| it.0.store(FREE, Relaxed));
        }
    }

    fn counted(&self, work: impl FnOnce()) -> io::Result<()> {
        let start = processor_nanos(ClockId::ThreadCPUTime);
        work();
        self.own_nanos.fetch_add(processor_nanos(ClockId::ThreadCPUTime) - start, Relaxed);
        self.operations.fetch_add(1, Relaxed);
        Ok(())
    }
}

impl Disk for MadeUpDisk {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.counted(|| self.make_up(offset, bytes))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.counted(|| self.note(offset, bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.counted(|| ())
    }

    fn len(&self) -> u64 {
        disk_bytes_for(self.slots.len())
    }
}

/// A disk with no room, for the notices of feeds.
pub struct NoDisk;

impl Disk for NoDisk {
    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn len(&self) -> u64 {
        0
    }
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key is 32 bytes"))
}

fn encrypt(key: &[u8; 32], text: &mut [u8]) -> [u8; 16] {
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    let tag = cipher(key).seal_in_place_separate_tag(nonce, Aad::empty(), text);
    tag.expect("the text is short").as_ref().try_into().expect("GCM tags are 16 bytes")
}
