//! Removes blocks on a word that goes stale, such as another server's proof.
//!
//! A slow disk can take long to read, and to write. So the reading is done before that word is asked
//! for, and the word is checked again just before each page of the table is written.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::BlockAddress;

use super::Store;
use crate::{StoreError, table::page_of};

/// A slot in which a block was found.
#[derive(Clone, Copy, Debug)]
pub struct Located {
    address: BlockAddress,
    slot: u32,
}

impl Store {
    /// Finds the slots of these blocks, and reads all that [`Self::remove_located`] needs.
    pub fn locate(&self, addresses: &[BlockAddress]) -> Vec<Located> {
        let mut found = Vec::new();
        for &address in addresses {
            let mut writer = self.writer.lock();
            for slot in self.slots_with(&mut writer, &address) {
                self.load_hints(&mut writer, slot as usize);
                found.push(Located { address, slot });
            }
        }
        found
    }

    /// Erases each block that `may_go` at the moment of its write, and returns those.
    /// A disk that refuses gives an error, and has unlisted them all the same.
    pub fn remove_located(
        &self,
        copies: &[Located],
        may_go: impl Fn(&BlockAddress) -> bool,
    ) -> Result<BTreeSet<BlockAddress>, StoreError> {
        let mut by_page = BTreeMap::<_, Vec<Located>>::new();
        for copy in copies {
            by_page.entry(page_of(copy.slot)).or_default().push(*copy);
        }
        let mut writer = self.writer.lock();
        let mut removed = Vec::new();
        let mut outcome = Ok(());
        for (page, mut copies) in by_page {
            copies.retain(|it| self.is_still_there(it) && may_go(&it.address));
            copies.retain(|it| self.index.write().unlist(it.slot));
            if !copies.is_empty() {
                self.mark_free(&mut writer, &slots_of(&copies));
                outcome = outcome.and_then(|()| self.write_table(&mut writer, page));
                removed.extend(copies);
            }
        }
        outcome?;
        let slots = slots_of(&removed);
        if !slots.is_empty() {
            self.flush_table(slots.iter().copied().map(page_of).collect())?;
            self.erase_slots(&mut writer, &slots)?;
        }
        Ok(removed.iter().map(|it| it.address).collect())
    }

    /// The block may have been moved or dropped since it was located.
    fn is_still_there(&self, copy: &Located) -> bool {
        self.slots_at(copy.address.position()).contains(&copy.slot)
    }
}

fn slots_of(copies: &[Located]) -> Vec<u32> {
    copies.iter().map(|it| it.slot).collect()
}
