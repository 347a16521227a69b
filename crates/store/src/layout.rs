//! Where things are on the disk: a header, the table, the slots, and the header again.

use std::ops::Range;

use shelf_format::BLOCK_BYTES;

use crate::page::{CONTENT_BYTES, PAGE_BYTES};

const PAGE: u64 = PAGE_BYTES as u64;

/// The disk space that one block takes: its label's page, then its data.
pub const SLOT_BYTES: usize = PAGE_BYTES + BLOCK_BYTES;
pub const SLOTS_PER_PAGE: usize = CONTENT_BYTES / size_of::<u64>();
pub const HINTS_PER_PAGE: usize = CONTENT_BYTES / size_of::<u32>();
pub const PAGES_PER_SLOT: usize = SLOT_BYTES / PAGE_BYTES;
/// The first of each so many slots has the hints for them all.
const HINTS_PER_SLOT: usize = HINTS_PER_PAGE * PAGES_PER_SLOT;
/// Up to this many slots, reading every label is quick, and a store has no hints.
const UNHINTED_SLOTS_MAX: usize = 4096;
const _: () = assert!(HINTS_PER_PAGE.is_multiple_of(SLOTS_PER_PAGE));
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    pub slots: usize,
}

impl Layout {
    pub fn table_pages(self) -> usize {
        self.slots.div_ceil(SLOTS_PER_PAGE)
    }

    pub fn table_offset(self, page: usize) -> u64 {
        (1 + page as u64) * PAGE
    }

    pub fn slot_offset(self, slot: u32) -> u64 {
        self.table_offset(self.table_pages()) + u64::from(slot) * SLOT_BYTES as u64
    }

    pub fn hint_pages(self) -> usize {
        if self.slots > UNHINTED_SLOTS_MAX { self.slots.div_ceil(HINTS_PER_PAGE) } else { 0 }
    }

    /// The slot that holds this page of hints.
    pub fn hint_slot(self, page: usize) -> u32 {
        (page / PAGES_PER_SLOT * HINTS_PER_SLOT) as u32
    }

    pub fn hint_offset(self, page: usize) -> u64 {
        self.slot_offset(self.hint_slot(page)) + (page % PAGES_PER_SLOT) as u64 * PAGE
    }

    /// The slots that this page of hints describes.
    pub fn hinted_slots(self, page: usize) -> Range<usize> {
        page * HINTS_PER_PAGE..self.slots.min((page + 1) * HINTS_PER_PAGE)
    }

    pub fn is_for_hints(self, slot: u32) -> bool {
        self.hint_pages() > 0 && (slot as usize).is_multiple_of(HINTS_PER_SLOT)
    }

    /// The header's offset, and its spare's.
    pub fn header_offsets(self) -> [u64; 2] {
        [0, disk_bytes_for(self.slots) - PAGE]
    }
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
