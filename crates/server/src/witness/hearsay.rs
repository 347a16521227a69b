//! Spent tokens that only one other operator has named, or that the disk has no room to copy.
//!
//! One witness could make up any number, and fill the disks of all the others. So these stay in
//! memory and are not passed on. They count all the same, since the rest who signed may be away.

use std::collections::BTreeMap;

use shelf_net::{
    roster::Operator,
    token::{Period, witness::TokenId},
};

use super::spent::Entry;

/// Far more than wait for their second word during a catch-up.
/// Past this, whoever has named most loses all.
const ENTRIES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Hearsay(BTreeMap<Operator, BTreeMap<TokenId, Entry>>);

impl Hearsay {
    /// Notes what `from` says. If another operator has named the token, gives that entry up instead.
    pub fn hear(&mut self, from: Operator, id: TokenId, entry: Entry) -> Option<Entry> {
        let mut others = self.0.iter_mut().filter(|(operator, _)| **operator != from);
        let seconded = others.find_map(|(_, named)| named.remove(&id));
        if seconded.is_none() {
            self.keep(from, id, entry);
        }
        seconded
    }

    pub fn keep(&mut self, from: Operator, id: TokenId, entry: Entry) {
        self.0.entry(from).or_default().insert(id, entry);
    }

    pub fn names(&self, id: TokenId) -> bool {
        self.0.values().any(|named| named.contains_key(&id))
    }

    /// Whether someone says that the token has paid for anything but `entry`.
    pub fn contradicts(&self, id: TokenId, entry: Entry) -> bool {
        self.0.values().any(|named| named.get(&id).is_some_and(|it| *it != entry))
    }

    pub fn forget_before(&mut self, oldest: Period) {
        self.0.values_mut().for_each(|named| named.retain(|_, it| it.period >= oldest));
    }

    /// Brings it back within its bound.
    pub fn trim(&mut self) {
        if self.0.values().map(BTreeMap::len).sum::<usize>() > ENTRIES_MAX {
            self.0.values_mut().max_by_key(|named| named.len()).map(std::mem::take);
        }
        self.0.retain(|_, named| !named.is_empty());
    }
}
