//! What a wallet holds, and the records that change it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, StripeName};
use shelf_net::{
    records::State,
    token::{KeyId, Period},
};
use zeroize::Zeroizing;

/// A batch's number, and a token's index in it.
pub type Place = (u32, usize);

/// A hash of the name of the stripe that a token was offered for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; 16]);

/// The tokens of one home.
#[derive(Default)]
pub struct Contents {
    pub(super) batches: BTreeMap<u32, Batch>,
    pub(super) accounts: BTreeMap<KeyId, Account>,
}

/// Tokens that are drawn together.
#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub period: Period,
    pub signers: Vec<KeyId>,
    pub tokens: Vec<Slot>,
}

/// One token.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slot {
    /// Of its key, and of its blinding.
    pub seed: Zeroizing<[u8; 32]>,
    /// One for each of the batch's signers.
    pub signatures: Vec<Bytes>,
    pub usage: Usage,
}

/// How far a token has been used.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Usage {
    Fresh,
    /// It may have reached its witnesses.
    Offered(Tag),
    /// Its stripe was stored, for a publish that has not ended.
    Paid(Tag),
    /// Random bytes stand in its place, so that a later draw does not show how many were spent.
    Erased,
}

/// What one steward last said about this period's allowance.
#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub pass: PassKey,
    pub period: Period,
    pub allowance: u32,
    pub issued: u32,
    pub permit_seed: Zeroizing<[u8; 32]>,
    /// Whether all that could be drawn from it then was drawn.
    pub is_drawn: bool,
}

/// One change to a wallet.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Batch(u32, Batch),
    Signed { batch: u32, signer: KeyId, signatures: Vec<Bytes> },
    Used(Place, Usage),
    Account(KeyId, Account),
}

impl Tag {
    pub fn of(name: &StripeName) -> Self {
        let hash = blake3::derive_key("lanternshelf 2 wallet tag", &name.0);
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Usage {
    pub fn tag(self) -> Option<Tag> {
        match self {
            Self::Offered(tag) | Self::Paid(tag) => Some(tag),
            Self::Fresh | Self::Erased => None,
        }
    }
}

impl Slot {
    pub fn new(seed: [u8; 32], usage: Usage) -> Self {
        Self { seed: seed.into(), signatures: Vec::new(), usage }
    }
}

impl Contents {
    /// The tokens that at least `majority` of `issuers` have signed.
    pub(super) fn signed_by<'a>(
        &'a self,
        issuers: &'a [KeyId],
        majority: usize,
    ) -> impl Iterator<Item = (Place, Usage)> + Clone {
        let votes = |batch: &Batch| batch.signers.iter().filter(|id| issuers.contains(id)).count();
        let batches = self.batches.iter().filter(move |(_, batch)| votes(batch) >= majority);
        batches.flat_map(|(number, batch)| {
            batch.tokens.iter().enumerate().map(|(index, slot)| ((*number, index), slot.usage))
        })
    }

    /// Overwrites the tokens that `test` picks, so that the home no longer ties its owner to them.
    pub(super) fn erase(
        &mut self,
        mut random: impl FnMut() -> [u8; 32],
        test: impl Fn(Place, Usage) -> bool,
    ) {
        for (number, batch) in &mut self.batches {
            for (index, slot) in batch.tokens.iter_mut().enumerate() {
                if test((*number, index), slot.usage) {
                    *slot = Slot::new(random(), Usage::Erased);
                }
            }
        }
    }

    pub(super) fn forget_before(&mut self, oldest: Period) {
        self.batches.retain(|_, batch| batch.period >= oldest);
        self.accounts.retain(|_, account| account.period >= oldest);
    }
}

impl State for Contents {
    type Record = Record;

    fn apply(&mut self, record: Record) {
        match record {
            Record::Batch(number, batch) => drop(self.batches.insert(number, batch)),
            Record::Signed { batch, signer, signatures } => {
                let Some(batch) = self.batches.get_mut(&batch) else { return };
                batch.signers.push(signer);
                for (slot, signature) in batch.tokens.iter_mut().zip(signatures) {
                    slot.signatures.extend((slot.usage != Usage::Erased).then_some(signature));
                }
            }
            Record::Used((batch, index), usage) => {
                let slot = self.batches.get_mut(&batch).and_then(|it| it.tokens.get_mut(index));
                if let Some(slot) = slot.filter(|slot| slot.usage != Usage::Erased) {
                    slot.usage = usage;
                }
            }
            Record::Account(signer, account) => drop(self.accounts.insert(signer, account)),
        }
    }

    fn records(&self) -> Vec<Record> {
        let batches = self.batches.iter().map(|(number, it)| Record::Batch(*number, it.clone()));
        let accounts = self.accounts.iter().map(|(id, it)| Record::Account(*id, it.clone()));
        batches.chain(accounts).collect()
    }
}
