//! The table of spent tokens.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shelf_format::StripeName;
use shelf_net::token::{Period, Token, witness::TokenId};

const PAGE_ENTRIES: usize = 4096;

/// What one token paid for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub period: Period,
    /// A hash of the stripe's name under the token's key, which is not kept. So the table names no
    /// stripe. `None` if witnesses disagree.
    stripe: Option<[u8; 16]>,
}

/// Some entries in order, and the id of the next.
pub type Page = (Vec<(TokenId, Entry)>, Option<TokenId>);

/// Only stewards' allowances make it grow, and it forgets each period at its end.
#[derive(Default)]
pub struct SpentTokens {
    entries: BTreeMap<TokenId, Entry>,
    forgotten_before: Option<Period>,
}

impl Entry {
    pub fn new(token: &Token, name: &StripeName) -> Self {
        let hash = blake3::keyed_hash(&token.stamp.pass.0.0, &name.0);
        Self { period: token.period, stripe: hash.as_bytes().first_chunk().copied() }
    }
}

impl SpentTokens {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Records `entry`, and says whether the token has paid for nothing else.
    pub fn claim(&mut self, id: TokenId, entry: Entry) -> bool {
        Some(entry.period) >= self.forgotten_before
            && *self.entries.entry(id).or_insert(entry) == entry
    }

    /// Adds another witness's entry. If it disagrees with ours either may be a lie, and so the
    /// token then pays for nothing.
    pub fn merge(&mut self, id: TokenId, entry: Entry) {
        let ours = self.entries.entry(id).or_insert(entry);
        if *ours != entry {
            *ours = Entry { period: entry.period.max(ours.period), stripe: None };
        }
    }

    pub fn forget_before(&mut self, oldest: Period) {
        if Some(oldest) > self.forgotten_before {
            self.entries.retain(|_, entry| entry.period >= oldest);
            self.forgotten_before = Some(oldest);
        }
    }

    /// The first entries of the ascending `groups` at or after `from`.
    pub fn page(&self, groups: &[u16], from: TokenId) -> Page {
        let mut entries = groups.iter().flat_map(|&group| {
            let onward = self.entries.range(TokenId::first_in(group).max(from)..);
            onward.map(|(id, entry)| (*id, *entry)).take_while(move |(id, _)| id.group() == group)
        });
        let page = entries.by_ref().take(PAGE_ENTRIES).collect();
        (page, entries.next().map(|(id, _)| id))
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::token::witness::GROUPS;

    use super::*;

    fn entry(period: u32, stripe: u8) -> Entry {
        Entry { period: Period(period), stripe: Some([stripe; 16]) }
    }

    #[test]
    fn a_token_pays_for_one_stripe_and_for_none_once_forgotten_or_disputed() {
        let (mut spent, [one, other]) = (SpentTokens::default(), [1, 2].map(|n| TokenId([n; 16])));
        assert!(spent.claim(one, entry(5, 1)) && spent.claim(one, entry(5, 1)));
        assert!(!spent.claim(one, entry(5, 2)));
        spent.merge(other, entry(6, 1));
        assert!(spent.claim(other, entry(6, 1)));
        spent.merge(other, entry(5, 2));
        spent.forget_before(Period(6));
        assert_eq!(spent.len(), 1);
        assert!(!spent.claim(one, entry(5, 2)));
        assert!(!spent.claim(other, entry(6, 1)) && !spent.claim(other, entry(6, 2)));
    }

    #[test]
    fn pages_give_every_entry_of_the_asked_groups_once() {
        let mut spent = SpentTokens::default();
        let ids = (0..30_000u32).map(|n| *blake3::hash(&n.to_le_bytes()).as_bytes());
        let ids: Vec<_> = ids.map(|hash| TokenId(*hash.first_chunk().unwrap())).collect();
        ids.iter().for_each(|id| spent.merge(*id, entry(1, 1)));
        let groups: Vec<_> = (0..GROUPS).step_by(2).collect();
        let (mut paged, mut next) = (Vec::new(), Some(TokenId::first_in(0)));
        while let Some(from) = next {
            let page = spent.page(&groups, from);
            paged.extend(page.0.into_iter().map(|(id, _)| id));
            next = page.1;
        }
        let mut wanted: Vec<_> = ids.into_iter().filter(|id| id.group() % 2 == 0).collect();
        wanted.sort();
        assert!(paged == wanted && wanted.len() > 3 * PAGE_ENTRIES);
    }
}
