//! The table of spent tokens, in memory.

use std::{collections::BTreeMap, ops::Bound};

use serde::{Deserialize, Serialize};
use shelf_format::StripeName;
use shelf_net::{
    roster::Operator,
    seats::Group,
    token::{Period, Token, witness::TokenId},
    wire,
};

use super::hearsay::Hearsay;
use crate::seats::Summary;

const PAGE_ENTRIES: usize = 4096;

/// What one token paid for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub period: Period,
    /// A hash of the stripe's salted name under the token's key. Neither is kept, so the table names
    /// no stripe. `None` if witnesses disagree.
    stripe: Option<[u8; 16]>,
}

/// Only tokens that this witness was shown can fill it, and it forgets each period at its end.
#[derive(Default)]
pub struct SpentTokens {
    entries: BTreeMap<TokenId, Entry>,
    /// For each group, how many entries it has and the XOR of their hashes.
    summaries: BTreeMap<Group, (u64, u128)>,
    forgotten_before: Option<Period>,
    changes: Changes,
    hearsay: Hearsay,
}

/// What the disk does not know yet.
#[derive(Default)]
pub struct Changes {
    pub added: Vec<(TokenId, Entry)>,
    /// These can go once `added` are saved.
    pub replaced: Vec<(TokenId, Entry)>,
    pub expired: Vec<(TokenId, Entry)>,
}

impl Entry {
    pub fn new(token: &Token, subject: &StripeName) -> Self {
        let hash = blake3::keyed_hash(&token.stamp.pass.0.0, &subject.0);
        Self { period: token.period, stripe: hash.as_bytes().first_chunk().copied() }
    }

    /// If the two disagree either may be a lie, and so the token then pays for nothing.
    fn with(self, other: Self) -> Self {
        let stripe = self.stripe.filter(|_| self == other);
        Self { period: self.period.max(other.period), stripe }
    }
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.replaced.is_empty() && self.expired.is_empty()
    }
}

impl SpentTokens {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn contains(&self, id: TokenId) -> bool {
        self.entries.contains_key(&id)
    }

    /// Whether the token has paid for anything but `entry`, or someone says so.
    pub fn contradicts(&self, id: TokenId, entry: Entry) -> bool {
        self.entries.get(&id).is_some_and(|it| *it != entry) || self.hearsay.contradicts(id, entry)
    }

    /// Records `entry`, and says whether the token has paid for nothing else.
    pub fn spend(&mut self, id: TokenId, entry: Entry) -> bool {
        if self.hearsay.contradicts(id, entry) {
            return false;
        }
        if !self.entries.contains_key(&id) {
            self.merge(id, entry);
        }
        self.entries.get(&id) == Some(&entry)
    }

    /// Takes in another witness's entries. A token that is new to us needs a second operator's word,
    /// and stays hearsay once we have `room` entries.
    pub fn hear(&mut self, from: Operator, entries: Vec<(TokenId, Entry)>, room: usize) {
        for (id, entry) in entries {
            if self.entries.contains_key(&id) {
                self.merge(id, entry);
            } else if let Some(other) = self.hearsay.hear(from, id, entry) {
                if self.entries.len() < room {
                    self.merge(id, entry.with(other));
                } else {
                    self.hearsay.keep(from, id, entry.with(other));
                }
            }
        }
        self.hearsay.trim();
    }

    pub fn merge(&mut self, id: TokenId, entry: Entry) {
        let old = self.entries.get(&id).copied();
        let new = old.map_or(entry, |old| entry.with(old));
        if old == Some(new) || Some(entry.period) < self.forgotten_before {
            return;
        }
        self.entries.insert(id, new);
        let (count, digest) = self.summaries.entry(id.group()).or_default();
        *count += u64::from(old.is_none());
        *digest ^= hash(id, new) ^ old.map_or(0, |old| hash(id, old));
        self.changes.added.push((id, new));
        self.changes.replaced.extend(old.map(|old| (id, old)));
    }

    pub fn forget_before(&mut self, oldest: Period) {
        if Some(oldest) <= self.forgotten_before {
            return;
        }
        self.forgotten_before = Some(oldest);
        self.hearsay.forget_before(oldest);
        self.changes.added.retain(|(_, entry)| entry.period >= oldest);
        for (id, entry) in self.entries.extract_if(.., |_, entry| entry.period < oldest) {
            let (count, digest) = self.summaries.entry(id.group()).or_default();
            (*count, *digest) = (*count - 1, *digest ^ hash(id, entry));
            self.changes.expired.push((id, entry));
        }
    }

    pub fn summary(&self, group: Group) -> Summary {
        let (entries, digest) = self.summaries.get(&group).copied().unwrap_or_default();
        Summary { entries, digest: digest.to_le_bytes() }
    }

    /// The first entries of `group` that follow `after`.
    pub fn page(&self, group: Group, after: Option<TokenId>) -> Vec<(TokenId, Entry)> {
        let first = Bound::Included(TokenId(*group.hashes().start()));
        let onward = self.entries.range((after.map_or(first, Bound::Excluded), Bound::Unbounded));
        let own = onward.take_while(|(id, _)| id.group() == group);
        own.take(PAGE_ENTRIES).map(|(id, entry)| (*id, *entry)).collect()
    }

    /// How many entries wait for the disk.
    pub fn unsaved(&self) -> usize {
        self.changes.added.len()
    }

    /// For a table that was just read from the disk. Only disputes that it found there are news.
    pub fn assume_saved(&mut self) {
        self.changes.added.retain(|(_, entry)| entry.stripe.is_none());
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    /// Takes back changes that could not be saved.
    pub fn put_back(&mut self, changes: Changes) {
        self.changes.added.extend(changes.added);
        self.changes.replaced.extend(changes.replaced);
    }
}

fn hash(id: TokenId, entry: Entry) -> u128 {
    let hash = blake3::hash(&wire::encode(&(id, entry)));
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(period: u32, stripe: u8) -> Entry {
        Entry { period: Period(period), stripe: Some([stripe; 16]) }
    }

    #[test]
    fn a_token_pays_for_one_stripe_and_for_none_once_forgotten_or_disputed() {
        let (mut spent, [one, other]) = (SpentTokens::default(), [1, 2].map(|n| TokenId([n; 16])));
        assert!(spent.spend(one, entry(5, 1)) && spent.spend(one, entry(5, 1)));
        assert!(!spent.spend(one, entry(5, 2)));
        spent.merge(other, entry(6, 1));
        assert!(spent.spend(other, entry(6, 1)));
        spent.merge(other, entry(5, 2));
        spent.forget_before(Period(6));
        assert_eq!(spent.len(), 1);
        assert_eq!(spent.summary(one.group()), Summary::default());
        assert!(!spent.spend(one, entry(5, 2)));
        assert!(!spent.spend(other, entry(6, 1)) && !spent.spend(other, entry(6, 2)));
    }

    #[test]
    fn pages_give_every_entry_of_a_group_once_and_make_an_equal_summary() {
        let (mut spent, mut copy) = (SpentTokens::default(), SpentTokens::default());
        let ids = (0..40_000u32).map(|n| u128::from(n % 3) << 118 | u128::from(n));
        ids.for_each(|id| spent.merge(TokenId(id.to_be_bytes()), entry(1, 1)));
        let (group, mut after, mut paged) = (Group::try_from(1).unwrap(), None, 0);
        while let page @ [.., (last, _)] = &spent.page(group, after)[..] {
            page.iter().rev().for_each(|(id, entry)| copy.merge(*id, *entry));
            (after, paged) = (Some(*last), paged + page.len());
        }
        assert!(paged == 13_333 && copy.len() == paged && paged > 3 * PAGE_ENTRIES);
        assert_eq!(copy.summary(group), spent.summary(group));
    }
}
