//! Changes a store's size in place. Blocks stay where they are, except in slots that go.
//!
//! The table comes before the slots. It grows or shrinks only by whole slots, so the slots keep
//! their offsets, to which their labels are bound, and only their numbers change.

use std::{io, ops::Range};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{
    Disk, SLOT_BYTES, StoreError, StoreKey,
    layout::{Layout, SLOTS_PER_PAGE},
    page::PAGE_BYTES,
    slot::Volume,
    table::FREE,
};

const PAGES_PER_SLOT: usize = SLOT_BYTES / PAGE_BYTES;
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

/// Gives a store that is not open `slots` slots, a number from [`resized_slots`].
///
/// To grow it, first extend the disk with noise to its new size. After shrinking it, cut the disk.
/// If this is interrupted, the store opens with one size or the other, and with every block.
pub fn resize(
    disk: &dyn Disk,
    key: &StoreKey,
    slots: usize,
    seed: [u8; 32],
) -> Result<(), StoreError> {
    let old = Volume { disk, key, layout: Layout::read(disk, key)? };
    let new = Volume { layout: Layout { slots }, ..old };
    if slots == old.layout.slots {
        return Ok(());
    }
    if resized_slots(old.layout.slots, slots) != Some(slots) {
        return Err(StoreError::TooSmall);
    }
    if crate::disk_bytes_for(slots) > disk.len() {
        return Err(StoreError::Truncated);
    }
    let mut rng = StdRng::from_seed(seed);
    let (entries, vacated) = move_blocks(old, new.layout, &mut rng)?;
    let erase = |bytes: Range<u64>, rng: &mut StdRng| {
        write_noise(bytes, rng.random(), |offset, noise| disk.write_at(offset, noise))?;
        disk.sync()
    };
    let table = |layout: Layout| layout.table_offset(0)..layout.slot_offset(0);
    let spare_header = |layout: Layout| {
        let [_, offset] = layout.header_offsets();
        offset..offset + PAGE_BYTES as u64
    };
    // With no table, either layout finds the blocks by reading the slots.
    erase(table(old.layout), &mut rng)?;
    vacated.into_iter().try_for_each(|slot| old.erase(slot, &mut rng))?;
    erase(table(new.layout), &mut rng)?;
    for offset in new.layout.header_offsets().into_iter().rev() {
        new.layout.write_header(disk, key, offset, &mut rng)?;
        disk.sync()?;
    }
    erase(spare_header(old.layout), &mut rng)?;
    for page in 0..new.layout.table_pages() {
        new.write_table_page(page, &entries[new.slots_of(page)], &mut rng)?;
    }
    Ok(disk.sync()?)
}

/// Copies each block whose slot is not in `new` to a random free slot that both layouts have.
/// Returns the new table, and the old numbers of the slots that were left.
fn move_blocks(
    old: Volume,
    new: Layout,
    rng: &mut StdRng,
) -> Result<(Vec<u64>, Vec<u32>), StoreError> {
    let renumber = |slot: u32| {
        let past_table = old.layout.slot_offset(slot).checked_sub(new.slot_offset(0))?;
        Some((past_table / SLOT_BYTES as u64) as usize).filter(|slot| *slot < new.slots)
    };
    let (mut entries, mut free, mut vacated) = (vec![FREE; new.slots], Vec::new(), Vec::new());
    for (slot, entry) in (0..).zip(old.read_table()?.entries) {
        match (renumber(slot), entry) {
            (Some(number), FREE) => free.push((slot, number as u32)),
            (Some(number), entry) => entries[number] = entry,
            (None, FREE) => {}
            (None, _) => vacated.push(slot),
        }
    }
    if vacated.len() > free.len() {
        return Err(StoreError::Full);
    }
    free.shuffle(rng);
    for (from, (to, number)) in vacated.iter().zip(free) {
        let block = match old.read_block(*from) {
            // Its other holders will see that it is missing.
            Err(StoreError::Damaged) => continue,
            block => block?,
        };
        old.write_block(to, &block, rng)?;
        entries[number as usize] = block.address.position();
    }
    old.disk.sync()?;
    Ok((entries, vacated))
}
