//! The slot table: each slot's ring position, so that opening need not read every slot.
//!
//! It only repeats what the slots say, so a torn or rotten page is rebuilt from them.

use std::{io, ops::Range};

use rand::rngs::StdRng;

use crate::{
    StoreError,
    layout::SLOTS_PER_PAGE,
    page::{PAGE_BYTES, Salt, salt_of},
    slot::{LABEL_BYTES_MAX, Volume},
};

/// The entry of a slot that holds nothing.
pub const FREE: u64 = 0;
/// The entry of a slot that the disk would not read when its page was rebuilt. It may hold a block.
pub const UNKNOWN: u64 = u64::MAX;
const PAGES_PER_READ: usize = 64;

pub struct Table {
    pub entries: Vec<u64>,
    /// The pages that were worked out from their slots, wholly or in part.
    pub rebuilt: Vec<usize>,
    /// By page.
    pub salts: Vec<Salt>,
}

pub fn page_of(slot: u32) -> usize {
    slot as usize / SLOTS_PER_PAGE
}

impl Volume<'_> {
    pub fn read_table(&self) -> io::Result<Table> {
        let entries = Vec::with_capacity(self.layout.slots);
        let mut table = Table { entries, rebuilt: Vec::new(), salts: Vec::new() };
        let pages = self.layout.table_pages();
        let mut buffer = vec![0; pages.min(PAGES_PER_READ) * PAGE_BYTES];
        for first in (0..pages).step_by(PAGES_PER_READ) {
            let run = &mut buffer[..(pages - first).min(PAGES_PER_READ) * PAGE_BYTES];
            let run_was_read = self.disk.read_at(self.layout.table_offset(first), run).is_ok();
            for (page, bytes) in (first..).zip(run.chunks_mut(PAGE_BYTES)) {
                let offset = self.layout.table_offset(page);
                let was_read = run_was_read || self.disk.read_at(offset, bytes).is_ok();
                let slots = self.slots_of(page);
                table.salts.push(salt_of(bytes));
                if was_read && let Some(mut entries) = self.open_table_page(page, bytes) {
                    table.rebuilt.extend(entries.contains(&UNKNOWN).then_some(page));
                    for (slot, entry) in slots.zip(&mut entries).filter(|it| *it.1 == UNKNOWN) {
                        *entry = self.entry_from_slot(slot as u32).unwrap_or(UNKNOWN);
                    }
                    table.entries.extend(entries);
                } else {
                    table.rebuilt.push(page);
                    table.entries.extend(self.entries_from_slots(slots)?);
                }
            }
        }
        Ok(table)
    }

    /// The entries of one page as the device has it, unless it is damaged.
    pub fn read_table_page(&self, page: usize) -> io::Result<Option<Vec<u64>>> {
        let mut bytes = [0; PAGE_BYTES];
        self.disk.read_device(self.layout.table_offset(page), &mut bytes)?;
        Ok(self.open_table_page(page, &mut bytes))
    }

    /// Writes `entries`, which are those of [`Self::slots_of`] this page. Returns its new salt.
    pub fn write_table_page(
        &self,
        page: usize,
        entries: &[u64],
        rng: &mut StdRng,
    ) -> io::Result<Salt> {
        let content: Vec<u8> = entries.iter().flat_map(|entry| entry.to_le_bytes()).collect();
        let offset = self.layout.table_offset(page);
        let sealed = self.key.seal(offset, &content, rng);
        self.disk.write_at(offset, &sealed).map(|()| salt_of(&sealed))
    }

    pub fn slots_of(&self, page: usize) -> Range<usize> {
        page * SLOTS_PER_PAGE..self.layout.slots.min((page + 1) * SLOTS_PER_PAGE)
    }

    fn open_table_page(&self, page: usize, bytes: &mut [u8]) -> Option<Vec<u64>> {
        let offset = self.layout.table_offset(page);
        let content = self.key.open(offset, bytes)?;
        // A growth that was interrupted leaves the first slots' labels where the table now is.
        let is_zero = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
        let (name, padding) = (&content[..32], &content[LABEL_BYTES_MAX..]);
        if page > 0 && !is_zero(name) && is_zero(padding) && self.read_block_at(offset).is_ok() {
            return None;
        }
        let entries = &content.as_chunks().0[..self.slots_of(page).len()];
        Some(entries.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// Fails if none can be read. The disk may be back in a moment, with its blocks intact.
    fn entries_from_slots(&self, slots: Range<usize>) -> io::Result<Vec<u64>> {
        let mut entries = Vec::new();
        for slot in slots.clone() {
            entries.push(match self.entry_from_slot(slot as u32) {
                Err(error) if slot + 1 == slots.end && entries.iter().all(|it| *it == UNKNOWN) => {
                    return Err(error);
                }
                entry => entry.unwrap_or(UNKNOWN),
            });
        }
        Ok(entries)
    }

    /// What the table should say of a slot.
    pub fn entry_from_slot(&self, slot: u32) -> io::Result<u64> {
        match self.read_block(slot) {
            Ok(block) => Ok(block.address.position()),
            Err(StoreError::Io(error)) => Err(error),
            Err(_) => Ok(FREE),
        }
    }
}
