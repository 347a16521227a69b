//! The public keys with which each steward issues tokens. Each period's are a row of the roster.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::PassKey;

use super::{Period, blind};
use crate::{
    identity::{Contact, ServerId},
    roster::{Network, Roster},
    wire,
};

/// Names one steward's token key for one period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId([u8; 8]);

/// What a steward publishes. One that has granted no allowance publishes nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct IssuerKeys {
    /// The X25519 key that draws are encrypted to.
    pub draw_key: [u8; 32],
    pub periods: Vec<PeriodKeys>,
}

/// One steward's keys for one period.
#[derive(Clone, Serialize, Deserialize)]
pub struct PeriodKeys {
    pub period: Period,
    pub tokens: blind::PublicKey,
    /// Every reporter is given the secret half, and signs permits to pick and seal with it.
    pub permits: PassKey,
}

/// A steward that issues the tokens of some period.
#[derive(Clone)]
pub struct Issuer {
    pub contact: Contact,
    pub draw_key: [u8; 32],
    pub keys: PeriodKeys,
}

impl KeyId {
    /// It covers the steward's id, so that a steward who lists another's key does not share its id.
    pub fn of(steward: &ServerId, key: &blind::PublicKey) -> Self {
        let hash =
            blake3::derive_key("lanternshelf 2 token key id", &wire::encode(&(steward, key)));
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Issuer {
    /// The stewards that have keys for `period`, in the network's order.
    pub fn all(roster: &Roster, period: Period) -> Vec<Self> {
        let issuer = |(contact, IssuerKeys { draw_key, periods })| {
            let keys = periods.into_iter().find(|keys| keys.period == period)?;
            Some(Self { contact, draw_key, keys })
        };
        published(roster).filter_map(issuer).collect()
    }

    /// Those with keys for `period`, of each set of stewards in which they are a majority, newest first.
    pub fn all_ever(roster: &Roster, network: &Network, period: Period) -> Vec<Vec<Self>> {
        let issuer = |contact: &Contact| {
            let mut rows = roster.token_keys().iter();
            let row = rows.find(|it| (it.steward, it.period) == (contact.id, period.0))?;
            let tokens = wire::decode(&wire::encode(&row.tokens)).ok()?;
            let keys = PeriodKeys { period, tokens, permits: row.permits };
            Some(Self { contact: *contact, draw_key: row.draw_key, keys })
        };
        let with_keys = |council: &[Contact]| {
            let set = Vec::from_iter(council.iter().filter_map(issuer));
            (2 * set.len() > council.len()).then_some(set)
        };
        let mut sets = Vec::from_iter(network.councils().filter_map(with_keys));
        sets.reverse();
        sets
    }

    pub fn key_id(&self) -> KeyId {
        KeyId::of(&self.contact.id, &self.keys.tokens)
    }
}

/// How many stewards must sign a token.
pub fn majority(roster: &Roster) -> usize {
    roster.issuers().len() / 2 + 1
}

/// Whether `key` is one that reporters with an allowance sign permits with at `time`.
pub fn accepts_permit(roster: &Roster, key: &PassKey, time: Duration) -> bool {
    let mut periods = published(roster).flat_map(|(_, keys)| keys.periods);
    periods.any(|keys| keys.permits == *key && keys.period.is_spendable_at(time))
}

/// Whether reporters have signed permits with `key` in any period.
pub fn was_permit_key(roster: &Roster, key: &PassKey) -> bool {
    roster.token_keys().iter().any(|keys| keys.permits == *key)
}

/// The stewards that have keys for any of the latest periods.
pub fn published(roster: &Roster) -> impl Iterator<Item = (Contact, IssuerKeys)> {
    let issuers = roster.issuers().iter();
    issuers.filter_map(|(contact, bytes)| Some((*contact, wire::decode(bytes).ok()?)))
}
