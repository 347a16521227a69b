//! Erases strays: labels of saved blocks in slots that the table calls free.
//!
//! A crash or a failed write leaves them. They would show which blocks were arriving or leaving at
//! that moment (R2, R14).

use std::{io, sync::atomic::Ordering::Relaxed};

use super::Store;
use crate::{
    Disk, StoreError,
    disk::Device,
    slot::Volume,
    table::{FREE, page_of},
};

/// One call holds up all writes, so it takes no more slots than this.
const ERASED_AT_ONCE: usize = 64;

impl Store {
    /// Whether any slot may have a stray. After a start they are found with the spare copies.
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
