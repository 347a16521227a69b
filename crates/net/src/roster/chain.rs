//! The signed chain of changes to the set of stewards, from the founding on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use super::{BadNetwork, Network, list::List};
use crate::{
    identity::{Contact, Identity, ServerId},
    wire,
};

/// Keeps a whole chain within one update.
pub const AMENDMENTS_MAX: usize = 500;
/// A list names its steward in one byte.
const SLOTS_MAX: usize = 256;
const LABEL: &str = "lanternshelf 2 amendment";

/// A new set of stewards, signed by a majority of the set before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub(super) stewards: Vec<Contact>,
    /// The round of the vote that it won.
    pub(super) round: u64,
    /// By the signers' slots, in rising order.
    pub(super) signatures: Vec<(u8, Signature)>,
}

/// How a network's stewards came to be who they are. Empty until the first amendment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    pub(super) founders: Vec<Contact>,
    pub(super) amendments: Vec<Amendment>,
    /// The roster that this node had when it learned of a new steward. It is that steward's vote
    /// until the steward's own list arrives, so a change of stewards drops no server.
    pub(super) inherited: Option<Arc<List>>,
    /// Everyone who has been a steward, in order of joining. An index here is a *slot*.
    slots: Vec<ServerId>,
}

impl Network {
    /// How many times the stewards have changed.
    pub fn amendments(&self) -> usize {
        self.chain.amendments.len()
    }

    /// The amendments after the first `after`, each with the number of those before it.
    pub fn amendments_since(&self, after: usize) -> impl Iterator<Item = (usize, &Amendment)> {
        self.chain.amendments.iter().enumerate().skip(after)
    }

    /// The stewards at the founding.
    pub fn founders(&self) -> &[Contact] {
        if self.amendments() == 0 { &self.stewards } else { &self.chain.founders }
    }

    /// Every set of stewards that there has been, oldest first.
    pub fn councils(&self) -> impl Iterator<Item = &[Contact]> {
        let later = self.chain.amendments.iter().map(|it| &it.stewards[..]);
        [self.founders()].into_iter().chain(later)
    }

    /// The slot of a present steward: a small number that is that steward's alone, for ever.
    pub fn steward(&self, id: &ServerId) -> Option<usize> {
        let index = self.stewards.iter().position(|steward| steward.id == *id)?;
        Some(self.chain.slots.iter().position(|slot| slot == id).unwrap_or(index))
    }

    /// The steward in this slot, unless it has been removed.
    pub fn steward_in(&self, slot: usize) -> Option<&Contact> {
        match self.chain.slots.get(slot) {
            Some(id) => self.stewards.iter().find(|steward| steward.id == *id),
            None => self.stewards.get(slot),
        }
    }

    /// The stewards that have been removed.
    pub fn former_stewards(&self) -> impl Iterator<Item = &ServerId> {
        self.chain.slots.iter().filter(|id| self.steward(id).is_none())
    }

    /// How many stewards there have ever been.
    pub(super) fn slots(&self) -> usize {
        self.chain.slots.len().max(self.stewards.len())
    }

    /// Whether `stewards` could follow the present ones.
    pub fn check_successors(&self, stewards: &[Contact]) -> Result<(), BadNetwork> {
        self.check_stewards(stewards)?;
        let joining = || stewards.iter().filter(|it| self.steward(&it.id).is_none());
        if joining().any(|it| self.chain.slots.contains(&it.id)) {
            return Err(BadNetwork::FormerSteward);
        }
        if self.amendments() == AMENDMENTS_MAX || self.slots() + joining().count() > SLOTS_MAX {
            return Err(BadNetwork::ChainFull);
        }
        Ok(())
    }

    /// Adds the next amendment, if a majority of the present stewards signed it.
    pub(super) fn amend(&mut self, amendment: Amendment) -> Result<(), BadNetwork> {
        let Amendment { stewards, round, signatures } = &amendment;
        self.check_successors(stewards)?;
        let is_genuine = |(slot, signature): &(u8, Signature)| {
            self.is_amendment_signed(usize::from(*slot), stewards, *round, signature)
        };
        if signatures.len() < self.majority()
            || !signatures.is_sorted_by(|a, b| a.0 < b.0)
            || !signatures.iter().all(is_genuine)
        {
            return Err(BadNetwork::Damaged("chain of stewards"));
        }
        if self.amendments() == 0 {
            self.chain.founders.clone_from(&self.stewards);
        }
        for steward in self.stewards.iter().chain(stewards) {
            if !self.chain.slots.contains(&steward.id) {
                self.chain.slots.push(steward.id);
            }
        }
        self.stewards.clone_from(stewards);
        self.chain.amendments.push(amendment);
        Ok(())
    }

    /// Whether this chain holds all of `other`'s, unchanged.
    pub(super) fn extends(&self, other: &Self) -> bool {
        let ids = |network: &Self| network.founders().iter().map(|it| it.id).collect::<Vec<_>>();
        let mut pairs = self.chain.amendments.iter().zip(&other.chain.amendments);
        other.amendments() == 0
            || (self.amendments() >= other.amendments()
                && ids(self) == ids(other)
                && pairs.all(|(ours, theirs)| ours.stewards == theirs.stewards))
    }

    pub(super) fn sign_amendment(
        &self,
        identity: &Identity,
        stewards: &[Contact],
        round: u64,
    ) -> Signature {
        identity.sign(LABEL, &self.amendment_message(stewards, round))
    }

    pub(super) fn is_amendment_signed(
        &self,
        slot: usize,
        stewards: &[Contact],
        round: u64,
        signature: &Signature,
    ) -> bool {
        let message = self.amendment_message(stewards, round);
        self.steward_in(slot).is_some_and(|signer| signer.id.signed(LABEL, &message, signature))
    }

    /// Leaves out the founders' addresses, which people may have edited in their own files.
    fn amendment_message(&self, stewards: &[Contact], round: u64) -> Vec<u8> {
        let last = self.chain.amendments.last().map(|amendment| &amendment.stewards);
        wire::encode(&(self.id, self.amendments() as u64, last, stewards, round))
    }
}
