//! Chooses free slots. Each has an equal chance, so that a slot says nothing of when its block came.
//!
//! Chance picks a page of the table, and that page's salt picks the slot. A crash before the page is
//! written again leaves the salt, and so tells the next start where to look for [strays](super::strays).
//! Once it is written the salt is gone, and no past choice can be worked out.

use std::collections::BTreeSet;

use rand::{Rng, rngs::StdRng, seq::IteratorRandom};

use super::{Store, Writer};
use crate::{
    index::Index,
    page::Salt,
    table::{FREE, page_of},
};

/// Draws of any slot, after which a rare kind is not sought by chance any more.
const DRAWS_MAX: usize = 4096;

impl Store {
    /// Takes a free slot for a block, from a spare copy if need be. The store must have more room
    /// than has been `taken`, to which the slot is added.
    pub(super) fn take_slot(&self, writer: &mut Writer, taken: &mut BTreeSet<u32>) -> u32 {
        let index = self.index.read();
        let drawn = self.draw(&index, &mut writer.rng, taken);
        let is_alike = |slot: &u32| {
            self.is_free(&index, *slot)
                && index.is_spare(*slot) == index.is_spare(drawn)
                && !taken.contains(slot)
        };
        let page = page_of(drawn);
        let ranked = self.ranked_slots(page, &writer.salts[page]);
        let slot = ranked.filter(|it| is_alike(&it.1)).min().map_or(drawn, |it| it.1);
        drop(index);
        self.index.write().forget_spare(slot);
        taken.insert(slot);
        slot
    }

    /// Any free slot, with no spare copy if one is found. The store must have room.
    pub(super) fn draw_free(&self, writer: &mut Writer) -> u32 {
        self.draw(&self.index.read(), &mut writer.rng, &BTreeSet::new())
    }

    /// The slots of a page, each after its rank. While the page has this salt, the lowest goes first.
    pub(super) fn ranked_slots(
        &self,
        page: usize,
        salt: &Salt,
    ) -> impl Iterator<Item = (u64, u32)> + use<> {
        let slots = self.volume().slots_of(page);
        self.key.ranks(salt, slots.len()).into_iter().zip(slots.map(|it| it as u32))
    }

    /// Whether the slot can take a block.
    pub(super) fn is_free(&self, index: &Index, slot: u32) -> bool {
        index.entry(slot) == FREE && !self.layout.is_for_hints(slot)
    }

    fn draw(&self, index: &Index, rng: &mut StdRng, taken: &BTreeSet<u32>) -> u32 {
        let is_free = |slot: &u32| self.is_free(index, *slot) && !taken.contains(slot);
        let (slots, mut with_spare) = (0..self.slots() as u32, None);
        for slot in (0..DRAWS_MAX).map(|_| rng.random_range(slots.clone())).filter(is_free) {
            if !index.is_spare(slot) {
                return slot;
            }
            with_spare = Some(slot);
        }
        with_spare.or_else(|| slots.filter(is_free).choose(rng)).expect("the store has room")
    }
}
