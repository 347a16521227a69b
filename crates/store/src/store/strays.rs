//! Erases strays: labels of saved blocks in slots that the table calls free.
//!
//! A crash or a failed write leaves them. They would show which blocks were arriving or leaving at
//! that moment (R2, R14).

use std::{io, sync::atomic::Ordering::Relaxed};

use super::Store;
use crate::{
    Disk, StoreError,
    disk::Device,
    page::Salt,
    slot::Volume,
    table::{FREE, page_of},
};

/// One call holds up all writes, so it takes no more slots than this.
const ERASED_AT_ONCE: usize = 64;
/// The pages of the table that one call searches.
const SEARCHED_AT_ONCE: usize = 64;
/// The search of a page ends at so many empty slots. A power cut may have kept a later write, and
/// lost an earlier one.
const EMPTY_SLOTS_MAX: usize = 2;
/// Or at so many labels, where spare copies fill the page.
const LABELS_MAX: usize = 32;

impl Store {
    /// Whether [`Self::search_for_strays`] has anything left to do since the start.
    pub fn is_unsearched(&self) -> bool {
        !self.unsearched.lock().is_empty()
    }

    /// Looks in some of the slots that the last run would have [taken next](super::vacant).
    /// Any other stray is found later, with the spare copies.
    pub fn search_for_strays(&self) {
        for _ in 0..SEARCHED_AT_ONCE {
            let Some((page, salt)) = self.unsearched.lock().pop() else { return };
            self.search_page(page, &salt);
        }
    }

    fn search_page(&self, page: usize, salt: &Salt) {
        let mut ranked = Vec::from_iter(self.ranked_slots(page, salt));
        ranked.retain(|it| self.is_free(&self.index.read(), it.1));
        ranked.sort_unstable();
        let (device, mut empty) = (Volume { disk: &Device(&self.disk), ..self.volume() }, 0);
        for (_, slot) in ranked.into_iter().take(LABELS_MAX) {
            let Ok(label) = device.read_label_page(slot) else { return };
            if device.open_label_page(slot, label).is_ok() {
                self.strays.lock().insert(slot);
            } else if self.spare_volume().open_label_page(slot, label).is_err() {
                empty += 1;
            }
            if empty == EMPTY_SLOTS_MAX {
                return;
            }
        }
    }

    /// Whether any slot is suspected of having a stray.
    pub fn has_strays(&self) -> bool {
        !self.strays.lock().is_empty()
    }

    /// Erases some of them, durably. If the disk fails, they wait for the next call.
    pub fn erase_strays(&self) -> io::Result<()> {
        let mut writer = self.writer.lock();
        let suspects = Vec::from_iter(self.strays.lock().iter().copied().take(ERASED_AT_ONCE));
        let mut strays = Vec::new();
        for &slot in &suspects {
            strays.extend(self.is_stray(slot)?.then_some(slot));
        }
        if !strays.is_empty() {
            // After a failed write the table on the disk may still list them.
            strays.iter().for_each(|slot| self.load_hints(&mut writer, *slot as usize));
            self.save_table(&mut writer, strays.iter().copied().map(page_of))?;
            self.erase_slots(&mut writer, &strays)?;
            self.disk.sync()?;
        }
        self.strays.lock().retain(|slot| !suspects.contains(slot));
        Ok(())
    }

    /// The slot may have been used again since it came under suspicion.
    fn is_stray(&self, slot: u32) -> io::Result<bool> {
        if self.index.read().entry(slot) != FREE || self.is_given_up.load(Relaxed) {
            return Ok(false);
        }
        match (Volume { disk: &Device(&self.disk), ..self.volume() }).read_address(slot) {
            Err(StoreError::Io(error)) => Err(error),
            label => Ok(label.is_ok()),
        }
    }
}
