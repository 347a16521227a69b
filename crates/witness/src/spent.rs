//! The table of spent tokens, in memory.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::StripeName;
use shelf_net::{
    roster::Operator,
    seats::Group,
    token::{Period, Token, witness::TokenId},
    wire,
};
use shelf_node::{expiring::Expiring, spread::Digest};
use tokio::time::Instant;

use super::hearsay::Hearsay;

/// Far more than one holder saves in a grace period. One operator alone adds none.
const YOUNG_MAX: usize = 1 << 17;

/// What one token paid for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub period: Period,
    /// A hash of the stripe's salted name under the token's key. Neither is kept, so the table names
    /// no stripe. `None` if witnesses disagree.
    stripe: Option<[u8; 16]>,
}

/// Only tokens that this witness was shown can fill it, and it forgets each period at its end.
pub struct SpentTokens {
    entries: BTreeMap<TokenId, Entry>,
    /// For each group, the XOR of its entries' hashes.
    digests: BTreeMap<Group, u64>,
    forgotten_before: Option<Period>,
    changes: Changes,
    hearsay: Hearsay,
    /// Entries that may still be young, with what this witness has signed.
    young: Expiring<TokenId, (Youth, Option<Entry>)>,
    youth: Duration,
    /// The directory's. Under another, the seats may have changed.
    pub generation: u64,
}

/// A token is *young* for a while after a witness that is caught up first hears of it.
///
/// Whoever has signed for it still sits, and objects for itself. So the witness goes only by what
/// it has signed, or any server that sees a payment could spoil it by pushing a false entry.
#[derive(Clone, Copy)]
pub(super) struct Youth {
    generation: u64,
    until: Instant,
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
    pub(super) fn with(self, other: Self) -> Self {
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
    /// A token is young for `youth`.
    pub fn new(youth: Duration) -> Self {
        let (entries, digests, forgotten_before, changes, hearsay, generation) = Default::default();
        let young = Expiring::new(YOUNG_MAX, youth);
        Self { entries, digests, forgotten_before, changes, hearsay, young, youth, generation }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn contains(&self, id: TokenId) -> bool {
        self.entries.contains_key(&id)
    }

    /// Whether the token has paid for anything but `entry`, or someone says so.
    pub fn contradicts(&mut self, id: TokenId, entry: Entry) -> bool {
        if let Some((_, signed)) = self.young.get(&id).copied().filter(|it| self.lasts(Some(it.0)))
        {
            return signed.is_some_and(|it| it != entry);
        }
        self.entries.get(&id).is_some_and(|it| *it != entry)
            || self.hearsay.words(id).any(|(it, youth)| it != entry && !self.lasts(youth))
    }

    /// Records `entry`, unless something contradicts it. Says whether it may be signed for.
    pub fn spend(&mut self, id: TokenId, entry: Entry) -> bool {
        if self.contradicts(id, entry) || Some(entry.period) < self.forgotten_before {
            return false;
        }
        let youth = self.young.get(&id).map(|it| it.0);
        if let Some(youth) = youth.or((!self.contains(id)).then(|| self.new_youth())) {
            self.young.insert(id, (youth, Some(entry)));
        }
        self.merge(id, entry);
        true
    }

    /// Takes in another holder's entry. A token that is new to us needs a second operator's word,
    /// and stays hearsay once we have `room` entries.
    pub fn hear(
        &mut self,
        from: Operator,
        (id, entry): (TokenId, Entry),
        is_caught_up: bool,
        room: usize,
    ) {
        let word = (entry, is_caught_up.then(|| self.new_youth()));
        if self.contains(id) {
            self.merge(id, entry);
        } else if let Some((first, youth)) = self.hearsay.hear(from, id, word) {
            if self.entries.len() >= room {
                return self.hearsay.keep(from, id, (entry.with(first), youth));
            }
            self.merge(id, entry.with(first));
            if let Some(youth) = youth {
                self.young.insert(id, (youth, None));
            }
        }
    }

    fn new_youth(&self) -> Youth {
        Youth { generation: self.generation, until: Instant::now() + self.youth }
    }

    fn lasts(&self, youth: Option<Youth>) -> bool {
        youth.is_some_and(|it| it.generation == self.generation && Instant::now() < it.until)
    }

    pub fn trim_hearsay(&mut self) {
        self.hearsay.trim();
    }

    pub fn merge(&mut self, id: TokenId, entry: Entry) {
        let old = self.entries.get(&id).copied();
        let new = old.map_or(entry, |old| entry.with(old));
        if old == Some(new) || Some(entry.period) < self.forgotten_before {
            return;
        }
        self.entries.insert(id, new);
        *self.digests.entry(id.group()).or_default() ^=
            hash(id, new) ^ old.map_or(0, |old| hash(id, old));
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
            *self.digests.entry(id.group()).or_default() ^= hash(id, entry);
            self.changes.expired.push((id, entry));
        }
    }

    pub fn digest(&self, group: Group) -> Digest {
        self.digests.get(&group).copied().unwrap_or(0).to_le_bytes()
    }

    pub fn items(&self, group: Group) -> Vec<(Digest, (TokenId, Entry))> {
        let (first, last) = group.hashes().into_inner();
        let own = self.entries.range(TokenId(first)..=TokenId(last));
        own.map(|(id, entry)| (hash(*id, *entry).to_le_bytes(), (*id, *entry))).collect()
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

fn hash(id: TokenId, entry: Entry) -> u64 {
    let hash = blake3::hash(&wire::encode(&(id, entry)));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(period: u32, stripe: u8) -> Entry {
        Entry { period: Period(period), stripe: Some([stripe; 16]) }
    }

    #[test]
    fn a_token_pays_for_one_stripe_and_for_none_once_forgotten_or_disputed() {
        let (mut spent, [one, other]) =
            (SpentTokens::new(Duration::ZERO), [1, 2].map(|n| TokenId([n; 16])));
        assert!(spent.spend(one, entry(5, 1)) && spent.spend(one, entry(5, 1)));
        assert!(!spent.spend(one, entry(5, 2)));
        spent.merge(other, entry(6, 1));
        assert!(spent.spend(other, entry(6, 1)));
        spent.merge(other, entry(5, 2));
        spent.forget_before(Period(6));
        assert_eq!(spent.len(), 1);
        assert_eq!(spent.digest(one.group()), Digest::default());
        assert!(!spent.spend(one, entry(5, 2)));
        assert!(!spent.spend(other, entry(6, 1)) && !spent.spend(other, entry(6, 2)));
    }

    #[test]
    fn false_word_spoils_no_young_token_and_counts_once_the_seats_may_have_changed() {
        let (mut spent, id) = (SpentTokens::new(Duration::from_secs(600)), TokenId([1; 16]));
        let (liar, flood) = (Operator([1; 4]), (0..=YOUNG_MAX as u128).map(u128::to_le_bytes));
        for id in [id].into_iter().chain(flood.map(TokenId)) {
            spent.hear(liar, (id, entry(5, 9)), true, 10);
        }
        assert!(!spent.contradicts(id, entry(5, 1)));
        spent.hear(Operator([2; 4]), (id, entry(5, 9)), true, 10);
        assert!(spent.spend(id, entry(5, 1)) && spent.spend(id, entry(5, 1)));
        assert!(!spent.spend(id, entry(5, 9)));
        spent.generation += 1;
        assert!(!spent.spend(id, entry(5, 1)) && !spent.spend(id, entry(5, 9)));
    }
}
