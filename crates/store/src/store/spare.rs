//! Spare copies: blocks in slots that the table calls free.
//!
//! Their labels are sealed with a key of their own, so to everything else in the store they are
//! noise. They take no room, are never flushed, and any write may replace one.

use std::{io, ops::RangeBounds, sync::atomic::Ordering::Relaxed};

use shelf_format::CheckedBlock;

use super::Store;
use crate::{
    StoreError,
    disk::Device,
    slot::{Dating, Volume},
    table::FREE,
};

/// What a spare copy's label says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpareCopy {
    pub position: u64,
    /// `None` if version 0.6 or 0.7 wrote it.
    pub round: Option<u32>,
}

impl Store {
    /// Keeps a spare copy, in place of any at its position. With no `round`, the label is as
    /// version 0.7 wrote it.
    pub fn put_spare(&self, block: &CheckedBlock, round: Option<u32>) -> Result<(), StoreError> {
        let (mut writer, position) = (self.writer.lock(), block.address.position());
        if self.room() == 0 {
            return Err(StoreError::Full);
        }
        let slot = self.spare_slot(position).unwrap_or_else(|| self.draw_free(&mut writer));
        // A copy that is only dated anew stays listed, so that a search never misses it.
        if self.spare_slot(position).is_none() {
            self.index.write().forget_spare(slot);
        }
        let dating = round.map_or(Dating::Undated, Dating::Round);
        self.spare_volume().write_dated(slot, block, dating, &mut writer.rng)?;
        if self.spare_slot(position).is_none() {
            self.index.write().list_spare(slot, position);
        }
        Ok(())
    }

    /// What the last run left with [`Self::set_spare_note`], or nothing.
    pub fn spare_note(&self) -> &[u8] {
        &self.spare_note
    }

    /// Leaves up to 255 bytes for the next run. A power cut or a resize may lose them.
    pub fn set_spare_note(&self, note: &[u8]) -> io::Result<()> {
        let mut writer = self.writer.lock();
        if self.is_given_up.load(Relaxed) {
            return Ok(());
        }
        self.layout.write_note(&self.disk, &self.key, note, &mut writer.rng)
    }

    /// Reads and checks a spare copy. One that is damaged is forgotten.
    pub fn get_spare(&self, position: u64) -> Option<CheckedBlock> {
        let _unchanging = self.writer.lock();
        let slot = self.spare_slot(position)?;
        let block = match self.spare_volume().read_block(slot) {
            Err(StoreError::Io(_)) => return None,
            read => read.ok(),
        };
        block.filter(|it| it.address.position() == position).or_else(|| {
            self.index.write().forget_spare(slot);
            None
        })
    }

    /// Erases a spare copy, as far as the disk allows.
    pub fn remove_spare(&self, position: u64) {
        let mut writer = self.writer.lock();
        let Some(slot) = self.spare_slot(position) else { return };
        self.index.write().forget_spare(slot);
        // A store that has given up its disk has no free slot.
        if self.room() > 0 {
            let _ = self.volume().erase(slot, &mut writer.rng);
        }
    }

    /// Lists the spare copy that an earlier run left in `slot`, if any. It notes a stray too.
    pub fn recover_spare(&self, slot: u32) -> Option<SpareCopy> {
        let is_vacant = || {
            let index = self.index.read();
            index.entry(slot) == FREE && !index.is_spare(slot) && !self.layout.is_for_hints(slot)
        };
        let volume = Volume { disk: &Device(&self.disk), ..self.spare_volume() };
        let page = is_vacant().then(|| volume.read_label_page(slot))?.ok()?;
        if self.volume().open_label_page(slot, page).is_ok() {
            self.strays.lock().insert(slot);
        }
        let (address, dating) = volume.open_label_page(slot, page).ok()?;
        let position = address.position();
        let round = match dating {
            Dating::Undated => None,
            Dating::Round(round) => Some(round),
        };
        let _unchanging = self.writer.lock();
        (is_vacant() && !self.has_spare(position)).then(|| {
            self.index.write().list_spare(slot, position);
            SpareCopy { position, round }
        })
    }

    /// Whether a spare copy is listed at `position`.
    pub fn has_spare(&self, position: u64) -> bool {
        self.spare_slot(position).is_some()
    }

    /// At most `limit` positions of spare copies from the start of `range`, sorted.
    pub fn spare_positions(&self, range: impl RangeBounds<u64>, limit: usize) -> Vec<u64> {
        self.index.read().spares(range).map(|(position, _)| position).take(limit).collect()
    }

    /// How many spare copies it lists.
    pub fn spare_len(&self) -> usize {
        self.index.read().spare_len()
    }

    pub(super) fn spare_volume(&self) -> Volume<'_> {
        Volume { key: &self.spare_key, ..self.volume() }
    }

    fn spare_slot(&self, position: u64) -> Option<u32> {
        self.index.read().spares(position..=position).next().map(|(_, slot)| slot)
    }
}
