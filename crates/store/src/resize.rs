//! Changes a store's size in place. Blocks stay where they are, except in slots that go.
//!
//! The table comes before the slots. It grows or shrinks only by whole slots, so the slots keep
//! their offsets, to which their labels are bound, and only their numbers change.

use std::{io, ops::Range};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{
    Disk, SLOT_BYTES, StoreError, StoreKey,
    disk::{Device, lost_write},
    layout::{Layout, PAGES_PER_SLOT, SLOTS_PER_PAGE},
    page::PAGE_BYTES,
    slot::Volume,
    table::{FREE, UNKNOWN},
};

const FILL_BYTES: u64 = 1 << 20;

/// How many slots the store on this disk has.
pub fn slots_on(disk: &dyn Disk, key: &StoreKey) -> Result<usize, StoreError> {
    Ok(Layout::read(disk, key)?.slots)
}

/// The most slots, up to `slots_max`, that a store with `slots` can be resized to.
pub fn resized_slots(slots: usize, slots_max: usize) -> Option<usize> {
    let in_step = |pages: &usize| {
        (Layout { slots }).table_pages().abs_diff(*pages).is_multiple_of(PAGES_PER_SLOT)
    };
    let pages = (1..=Layout { slots: slots_max }.table_pages()).rfind(in_step)?;
    Some(slots_max.min(pages * SLOTS_PER_PAGE))
}

/// Covers `bytes` with noise, in rising order. `write` takes an offset and what goes there.
pub fn write_noise(
    bytes: Range<u64>,
    seed: [u8; 32],
    mut write: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut noise = blake3::Hasher::new_keyed(&seed).finalize_xof();
    let mut buffer = vec![0; FILL_BYTES.min(bytes.end.saturating_sub(bytes.start)) as usize];
    for offset in bytes.clone().step_by(FILL_BYTES as usize) {
        let piece = &mut buffer[..FILL_BYTES.min(bytes.end - offset) as usize];
        noise.fill(piece);
        write(offset, piece)?;
    }
    Ok(())
}

/// What a resize counted afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resized {
    pub blocks: usize,
    /// Blocks that had to move, and were found damaged.
    pub damaged: usize,
}

/// Gives a store that is not open `slots` slots, a number from [`resized_slots`].
///
/// To grow it, first extend the disk with noise to its new size. After shrinking it, cut the disk.
/// If this is interrupted, the store opens with one size or the other, and with every block.
pub fn resize(
    disk: &dyn Disk,
    key: &StoreKey,
    slots: usize,
    seed: [u8; 32],
) -> Result<Resized, StoreError> {
    let old = Volume { disk, key, layout: Layout::read(disk, key)? };
    let new = Volume { layout: Layout { slots }, ..old };
    if resized_slots(old.layout.slots, slots) != Some(slots) {
        return Err(StoreError::TooSmall);
    }
    if crate::disk_bytes_for(slots) > disk.len() {
        return Err(StoreError::Truncated);
    }
    let before = old.read_table()?.entries;
    let count = |entries: &[u64]| entries.iter().filter(|entry| **entry != FREE).count();
    if slots == old.layout.slots {
        return Ok(Resized { blocks: count(&before), damaged: 0 });
    }
    let mut rng = StdRng::from_seed(seed);
    let (entries, vacated) = move_blocks(old, new, &before, &mut rng)?;
    let erase = |bytes: Range<u64>, rng: &mut StdRng| {
        write_noise(bytes, rng.random(), |offset, noise| disk.write_at(offset, noise))?;
        disk.sync()
    };
    let table = |layout: Layout| layout.table_offset(0)..layout.slot_offset(0);
    let [_, old_spare] = old.layout.header_offsets();
    let [first, spare] = new.layout.header_offsets();
    // With no table, either layout finds the blocks by reading the slots.
    erase(table(old.layout), &mut rng)?;
    for offset in [spare, first] {
        new.layout.write_header(disk, key, offset, &mut rng)?;
        disk.sync()?;
    }
    if Layout::read(&Device(disk), key)? != new.layout {
        return Err(lost_write().into());
    }
    // Only now, since the old layout may lack the slots that these blocks went to.
    let mut vacated = vacated.into_iter().filter(|slot| old.layout.slot_offset(*slot) != spare);
    vacated.try_for_each(|slot| old.erase(slot, &mut rng))?;
    erase(table(new.layout), &mut rng)?;
    erase(old_spare..old_spare + PAGE_BYTES as u64, &mut rng)?;
    for page in 0..new.layout.table_pages() {
        new.write_table_page(page, &entries[new.slots_of(page)], &mut rng)?;
    }
    disk.sync()?;

    let after = Volume { disk: &Device(disk), ..new }.read_table()?.entries;
    if entries
        .iter()
        .zip(&after)
        .any(|(meant, found)| ![FREE, UNKNOWN].contains(meant) && meant != found)
    {
        return Err(lost_write().into());
    }
    Ok(Resized { blocks: count(&entries), damaged: count(&before) - count(&entries) })
}

/// Copies each block whose slot is not in `new` to a random free slot, and reads it back.
/// Returns the new table, and the old numbers of the slots that were left.
fn move_blocks(
    old: Volume,
    new: Volume,
    before: &[u64],
    rng: &mut StdRng,
) -> Result<(Vec<u64>, Vec<u32>), StoreError> {
    let renumber = |slot: u32| {
        let past_table = old.layout.slot_offset(slot).checked_sub(new.layout.slot_offset(0))?;
        Some((past_table / SLOT_BYTES as u64) as usize).filter(|slot| *slot < new.layout.slots)
    };
    let (mut entries, mut vacated) = (vec![FREE; new.layout.slots], Vec::new());
    for (slot, entry) in (0..).zip(before).filter(|(_, entry)| **entry != FREE) {
        match renumber(slot) {
            Some(number) => entries[number] = *entry,
            None => vacated.push(slot),
        }
    }
    // The old table and headers stay whole until every block has its new place.
    let is_unused = |slot: &u32| {
        let offset = new.layout.slot_offset(*slot);
        entries[*slot as usize] == FREE
            && offset >= old.layout.slot_offset(0)
            && !old.layout.header_offsets().contains(&offset)
    };
    let mut free: Vec<_> = (0..new.layout.slots as u32).filter(is_unused).collect();
    if vacated.len() > free.len() {
        return Err(StoreError::Full);
    }
    old.layout.write(old.disk, old.key, rng)?;
    // Hints that were left behind would tell the blocks of today from later ones (R14).
    for page in 0..old.layout.hint_pages() {
        if before[old.layout.hint_slot(page) as usize] == FREE {
            let at = old.layout.hint_offset(page);
            write_noise(at..at + PAGE_BYTES as u64, rng.random(), |at, it| {
                old.disk.write_at(at, it)
            })?;
        }
    }
    let mut moved = Vec::new();
    for (from, to) in vacated.iter().zip(free.partial_shuffle(rng, vacated.len()).0) {
        match old.read_block(*from) {
            // Its other holders will see that it is missing.
            Err(StoreError::Damaged) => old.erase(*from, rng)?,
            block => {
                let block = block?;
                new.write_block(*to, &block, rng)?;
                entries[*to as usize] = block.address.position();
                moved.push((*to, block.address));
            }
        }
    }
    old.disk.sync()?;
    for (slot, address) in moved {
        if !new.read_back(slot).is_ok_and(|block| block.address == address) {
            return Err(lost_write().into());
        }
    }
    Ok((entries, vacated))
}
