//! Spent tokens that only one other operator has named, or that the disk has no room to copy.
//!
//! One witness could make up any number, and fill the disks of all the others. So these stay in
//! memory and are not passed on. They count all the same, since the rest who signed may be away.

use std::collections::BTreeMap;

use shelf_net::{
    roster::Operator,
    token::{Period, witness::TokenId},
};

use super::spent::{Entry, Youth};

/// Far more than wait for their second word during a catch-up.
/// Past this, whoever has named most loses all.
const ENTRIES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Hearsay(BTreeMap<Operator, BTreeMap<TokenId, Word>>);

/// With its youth, if it was heard while the witness was caught up.
pub(super) type Word = (Entry, Option<Youth>);

impl Hearsay {
    /// Notes what `from` says. If another operator has named the token, gives that word up instead.
    pub fn hear(&mut self, from: Operator, id: TokenId, word: Word) -> Option<Word> {
        let mut others = self.0.iter_mut().filter(|(operator, _)| **operator != from);
        let seconded = others.find_map(|(_, named)| named.remove(&id));
        if seconded.is_none() {
            self.keep(from, id, word);
        }
        seconded
    }

    /// A word that is repeated gets no younger.
    pub fn keep(&mut self, from: Operator, id: TokenId, (entry, youth): Word) {
        let kept = self.0.entry(from).or_default().entry(id).or_insert((entry, youth));
        kept.0 = kept.0.with(entry);
    }

    pub fn words(&self, id: TokenId) -> impl Iterator<Item = Word> {
        self.0.values().filter_map(move |named| named.get(&id).copied())
    }

    pub fn forget_before(&mut self, oldest: Period) {
        self.0.values_mut().for_each(|named| named.retain(|_, it| it.0.period >= oldest));
    }

    /// Brings it back within its bound.
    pub fn trim(&mut self) {
        if self.0.values().map(BTreeMap::len).sum::<usize>() > ENTRIES_MAX {
            self.0.values_mut().max_by_key(|named| named.len()).map(std::mem::take);
        }
        self.0.retain(|_, named| !named.is_empty());
    }
}
