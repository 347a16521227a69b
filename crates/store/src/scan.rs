//! Reads a whole store without changing it, for a census or an audit.

use shelf_format::CheckedBlock;

use crate::{Disk, StoreError, StoreKey, layout::Layout, slot::Volume, table::FREE};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    pub slots: usize,
    pub intact: usize,
    /// Slots that the table lists but that do not hold that block.
    pub damaged: usize,
    /// Slots that the disk would not read. They may be intact.
    pub unreadable: usize,
}

/// Shows `visit` every block that a server would serve from this disk, in slot order.
pub fn scan(
    disk: &dyn Disk,
    key: &StoreKey,
    mut visit: impl FnMut(u32, CheckedBlock),
) -> Result<Survey, StoreError> {
    let volume = Volume { disk, key, layout: Layout::read(disk, key)? };
    let mut survey = Survey { slots: volume.layout.slots, ..Survey::default() };
    for (slot, entry) in (0..).zip(volume.read_table()?.entries).filter(|(_, entry)| *entry != FREE)
    {
        match volume.read_block(slot) {
            Ok(block) if block.address.position() == entry => {
                survey.intact += 1;
                visit(slot, block);
            }
            Err(StoreError::Io(_)) => survey.unreadable += 1,
            _ => survey.damaged += 1,
        }
    }
    Ok(survey)
}

/// Shows `visit` every spare copy that `key` opens. They lie in slots that the table calls free.
pub fn scan_spares(
    disk: &dyn Disk,
    key: &StoreKey,
    visit: impl FnMut(CheckedBlock),
) -> Result<(), StoreError> {
    let volume = Volume { disk, key, layout: Layout::read(disk, key)? };
    let free = (0..).zip(volume.read_table()?.entries).filter(|(_, entry)| *entry == FREE);
    let spares = Volume { key: &key.for_spare_copies(), ..volume };
    free.filter_map(|(slot, _)| spares.read_block(slot).ok()).for_each(visit);
    Ok(())
}
