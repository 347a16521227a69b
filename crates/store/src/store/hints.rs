//! Hints: where each block's next column lies, so that a search for lost blocks reads few labels.
//!
//! They only repeat what the labels say. A page of them opens only while the table has the entries
//! that it was written for, so a crash, a resize or an older program cannot make one wrong.

use std::sync::atomic::Ordering::Relaxed;

use shelf_format::BlockAddress;

use super::{Store, Writer};
use crate::{
    Disk,
    layout::{HINTS_PER_PAGE, PAGES_PER_SLOT, SLOT_BYTES},
    page::PAGE_BYTES,
    table::FREE,
};

/// Slots that one call of [`Store::search_next_columns`] looks at, and labels that it reads.
const SEARCH_SLOTS_MAX: usize = 65_536;
const SEARCH_READS_MAX: usize = 256;

/// What is known of one page of hints on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HintPage {
    Unread,
    Missing,
    Present,
}

impl Store {
    /// One step of a search for the blocks whose next column lies where `wanted` says.
    ///
    /// `wanted` sees only the top 32 bits of a position. A label is read for a match, and for a slot
    /// with no hint. Also returns the slot to go on from, unless all are done.
    pub fn search_next_columns(
        &self,
        from_slot: usize,
        wanted: impl Fn(u64) -> bool,
    ) -> (Vec<BlockAddress>, Option<usize>) {
        let slots = from_slot.min(self.slots())..self.slots().min(from_slot + SEARCH_SLOTS_MAX);
        if self.hint_pages() > 0 {
            let mut writer = self.writer.lock();
            for slot in slots.clone().step_by(HINTS_PER_PAGE).chain([slots.end - 1]) {
                self.load_hints(&mut writer, slot);
            }
        }
        let entries = self.index.read().entries(slots.clone());
        let matches = |hint: u32| wanted(u64::from(hint) << 32);
        let (mut found, mut reads) = (Vec::new(), 0);
        for (slot, position) in slots.clone().zip(entries).filter(|(_, entry)| *entry != FREE) {
            let hint = self.hints[slot].load(Relaxed);
            if hint != 0 && !matches(hint) {
                continue;
            }
            if reads == SEARCH_READS_MAX {
                return (found, Some(slot));
            }
            reads += 1;
            found.extend(self.read_label(slot, position).filter(|it| matches(hint_of(it))));
        }
        (found, (slots.end < self.slots()).then_some(slots.end))
    }

    /// Whether the hints show that every block at the position of `address` is another one.
    pub fn has_only_twin_of(&self, address: &BlockAddress) -> bool {
        let (slots, own) = (self.slots_at(address.position()), hint_of(address));
        let is_other = |slot: &u32| ![0, own].contains(&self.hints[*slot as usize].load(Relaxed));
        !slots.is_empty() && slots.iter().all(is_other)
    }

    /// About how many blocks have no hint in memory. A search may have to read their labels.
    pub fn unread(&self) -> usize {
        self.unread.load(Relaxed)
    }

    /// How many pages [`Self::mend_hints`] has to look at after a start.
    pub fn hint_pages(&self) -> usize {
        self.layout.hint_pages()
    }

    /// Reads one page of hints. If it is missing, makes it from the labels, as far as the disk allows.
    pub fn mend_hints(&self, page: usize) {
        let (slots, mut writer) = (self.layout.hinted_slots(page), self.writer.lock());
        self.load_hints(&mut writer, slots.start);
        if writer.hint_pages[page] == HintPage::Present {
            return;
        }
        self.vacate(&mut writer, self.layout.hint_slot(page));
        drop(writer);
        let entries = self.index.read().entries(slots.clone());
        for (slot, position) in slots.clone().zip(entries) {
            if position != FREE && self.hints[slot].load(Relaxed) == 0 {
                self.read_label(slot, position);
            }
        }
        self.save_hints(&mut self.writer.lock(), slots.start);
    }

    /// Reads the hints around `slot`, once. It must come before any change of the slot's entry.
    pub(super) fn load_hints(&self, writer: &mut Writer, slot: usize) {
        let first = slot / HINTS_PER_PAGE / PAGES_PER_SLOT * PAGES_PER_SLOT;
        if writer.hint_pages.get(first) != Some(&HintPage::Unread) {
            return;
        }
        let mut bytes = vec![0; SLOT_BYTES];
        // What was not read does not open.
        let _ = self.disk.read_at(self.layout.hint_offset(first), &mut bytes);
        for (page, bytes) in (first..self.hint_pages()).zip(bytes.chunks_mut(PAGE_BYTES)) {
            let slots = self.layout.hinted_slots(page);
            let key = self.key.for_hints(&self.index.read().entries(slots.clone()));
            let content = key.open(self.layout.hint_offset(page), bytes);
            writer.hint_pages[page] = content.map_or(HintPage::Missing, |_| HintPage::Present);
            for (slot, hint) in slots.zip(content.unwrap_or_default().as_chunks().0) {
                self.note_hint(slot, u32::from_le_bytes(*hint));
            }
        }
    }

    /// Writes the page with the hint of `slot`. It writes none with a gap, which would tell old
    /// blocks from new ones (R14).
    pub(super) fn save_hints(&self, writer: &mut Writer, slot: usize) {
        let page = slot / HINTS_PER_PAGE;
        if writer.hint_pages.get(page).is_none_or(|it| *it == HintPage::Unread)
            || self.index.read().entry(self.layout.hint_slot(page)) != FREE
            || self.is_given_up.load(Relaxed)
        {
            return;
        }
        let slots = self.layout.hinted_slots(page);
        let entries = self.index.read().entries(slots.clone());
        let hint = |(slot, entry): (usize, &u64)| match self.hints[slot].load(Relaxed) {
            _ if *entry == FREE => Some([0; 4]),
            0 => None,
            hint => Some(hint.to_le_bytes()),
        };
        let Some(hints) = slots.zip(&entries).map(hint).collect::<Option<Vec<_>>>() else { return };
        let (key, offset) = (self.key.for_hints(&entries), self.layout.hint_offset(page));
        let sealed = key.seal(offset, hints.as_flattened(), &mut writer.rng);
        if self.disk.write_at(offset, &sealed).is_ok() {
            writer.hint_pages[page] = HintPage::Present;
        }
    }

    /// Fills in what is not known yet. A reader must not undo a put that has just reused the slot.
    pub(super) fn note_hint(&self, slot: usize, hint: u32) {
        if hint != 0 && self.hints[slot].compare_exchange(0, hint, Relaxed, Relaxed).is_ok() {
            let _ = self.unread.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        }
    }

    fn read_label(&self, slot: usize, position: u64) -> Option<BlockAddress> {
        let address = self.volume().read_address(slot as u32).ok();
        address
            .filter(|it| it.position() == position)
            .inspect(|it| self.note_hint(slot, hint_of(it)))
    }

    /// Moves the block that an older program or a resize has left in a slot for hints, if it can.
    fn vacate(&self, writer: &mut Writer, slot: u32) {
        let position = self.index.read().entry(slot);
        if self.slots_at(position).contains(&slot)
            && self.room() > 0
            && let Ok(block) = self.read_or_drop(writer, position, slot)
            && self.place(writer, &[&block]).is_ok()
        {
            self.index.write().unlist(slot);
            // The new copy is durable, whatever becomes of the old one.
            let _ = self.release(writer, &[slot]);
        }
    }
}

/// The top half of the next column's position, and never 0.
pub(super) fn hint_of(address: &BlockAddress) -> u32 {
    ((address.next_column().position() >> 32) as u32).max(1)
}
