//! Where things are on the disk: a header, the table, the slots, and the header again.

use std::io;

use rand::rngs::StdRng;
use shelf_format::BLOCK_BYTES;

use crate::{
    Disk, StoreError, StoreKey,
    page::{CONTENT_BYTES, PAGE_BYTES},
};

const VERSION: u32 = 1;
const PAGE: u64 = PAGE_BYTES as u64;

/// The disk space that one block takes: its label's page, then its data.
pub const SLOT_BYTES: usize = PAGE_BYTES + BLOCK_BYTES;
pub const SLOTS_PER_PAGE: usize = CONTENT_BYTES / size_of::<u64>();
const _: () = assert!(SLOT_BYTES.is_multiple_of(PAGE_BYTES));

/// The size of a store with this many slots.
pub fn disk_bytes_for(slots: usize) -> u64 {
    (2 + slots.div_ceil(SLOTS_PER_PAGE) as u64) * PAGE + slots as u64 * SLOT_BYTES as u64
}

/// How many slots fit in this many bytes.
pub fn slots_in(disk_bytes: u64) -> usize {
    let group = PAGE + (SLOTS_PER_PAGE * SLOT_BYTES) as u64;
    let room = disk_bytes.saturating_sub(2 * PAGE);
    let in_last_group = (room % group).saturating_sub(PAGE) / SLOT_BYTES as u64;
    (room / group * SLOTS_PER_PAGE as u64 + in_last_group).min(u32::MAX.into()) as usize
}

#[derive(Clone, Copy)]
pub struct Layout {
    pub slots: usize,
}

impl Layout {
    /// Reads either copy of the header. Without a spare, one bad sector would cost every block.
    pub fn read(disk: &dyn Disk, key: &StoreKey) -> Result<Self, StoreError> {
        let layout = Self { slots: slots_in(disk.len()) };
        if layout.slots == 0 {
            return Err(StoreError::NotOurs);
        }
        let [first, spare] = layout.header_offsets();
        match Self::read_header(disk, key, first) {
            Err(error @ (StoreError::Io(_) | StoreError::NotOurs)) => {
                // With both gone, a table page that opens shows whose store this is.
                let opens = |page| is_intact(disk, key, layout.table_offset(page));
                let inferred = || (0..layout.table_pages()).any(opens).then_some(layout);
                Self::read_header(disk, key, spare).ok().or_else(inferred).ok_or(error)
            }
            outcome => outcome,
        }
    }

    /// Writes each copy of the header that is missing or damaged.
    pub fn write(self, disk: &dyn Disk, key: &StoreKey, rng: &mut StdRng) -> io::Result<()> {
        let mut damaged = self.header_offsets().into_iter().filter(|at| !is_intact(disk, key, *at));
        damaged.try_for_each(|offset| self.write_header(disk, key, offset, rng))
    }

    /// Writes one copy of the header.
    pub fn write_header(
        self,
        disk: &dyn Disk,
        key: &StoreKey,
        offset: u64,
        rng: &mut StdRng,
    ) -> io::Result<()> {
        let header = [VERSION, BLOCK_BYTES as u32, self.slots as u32].map(u32::to_le_bytes);
        disk.write_at(offset, &key.seal(offset, header.as_flattened(), rng))
    }

    pub fn table_pages(self) -> usize {
        self.slots.div_ceil(SLOTS_PER_PAGE)
    }

    pub fn table_offset(self, page: usize) -> u64 {
        (1 + page as u64) * PAGE
    }

    pub fn slot_offset(self, slot: u32) -> u64 {
        self.table_offset(self.table_pages()) + u64::from(slot) * SLOT_BYTES as u64
    }

    /// The header's offset, and its spare's.
    pub fn header_offsets(self) -> [u64; 2] {
        [0, disk_bytes_for(self.slots) - PAGE]
    }

    fn read_header(disk: &dyn Disk, key: &StoreKey, offset: u64) -> Result<Self, StoreError> {
        let mut page = [0; PAGE_BYTES];
        disk.read_at(offset, &mut page)?;
        let (fields, _) = key.open(offset, &mut page).ok_or(StoreError::NotOurs)?.as_chunks();
        let [version, block_bytes, slots] = [0, 1, 2].map(|at| u32::from_le_bytes(fields[at]));
        if version != VERSION || block_bytes as usize != BLOCK_BYTES {
            return Err(StoreError::Version(version));
        }
        if disk_bytes_for(slots as usize) > disk.len() {
            return Err(StoreError::Truncated);
        }
        Ok(Self { slots: slots as usize })
    }
}

fn is_intact(disk: &dyn Disk, key: &StoreKey, offset: u64) -> bool {
    let mut page = [0; PAGE_BYTES];
    disk.read_at(offset, &mut page).is_ok() && key.open(offset, &mut page).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_gives_the_most_slots_that_fit() {
        for slots in [1, 2, 507, 508, 509, 1016, 1017, 8_000_000] {
            assert_eq!(slots_in(disk_bytes_for(slots)), slots);
            assert_eq!(slots_in(disk_bytes_for(slots) - 1), slots - 1);
        }
    }
}
