//! The signed chain of changes to the set of stewards, from the founding on.

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use crate::{
    BadNetwork, Hash, Network,
    identity::{Contact, Identity, ServerId},
    wire,
};

/// Keeps a whole chain within one update.
pub const AMENDMENTS_MAX: usize = 500;
/// A list names its steward in one byte.
const SIGNERS_MAX: usize = 256;
const LABEL: &str = "lanternshelf 2 amendment";

/// A new set of stewards, signed by a majority of the set before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub(crate) stewards: Vec<Contact>,
    /// The round of the vote that it won.
    pub(crate) round: u64,
    /// By signer, in rising order.
    pub(crate) signatures: Vec<(u8, Signature)>,
    /// The two tables that the next stewards start from. `None` in an amendment from before 0.6.
    pub(crate) tables: Option<[Hash; 2]>,
}

/// How a network's stewards came to be who they are. Empty until the first amendment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    pub(crate) founders: Vec<Contact>,
    pub(crate) amendments: Vec<Amendment>,
    /// Everyone who has been a steward, in order of joining. An index here is a *signer*.
    signers: Vec<ServerId>,
}

impl Amendment {
    /// Reads one from a file of format version 1 or 2.
    pub fn from_old_file(bytes: &[u8]) -> Result<Self, wire::Malformed> {
        let (stewards, round, signatures) = wire::decode(bytes)?;
        Ok(Self { stewards, round, signatures, tables: None })
    }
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

    /// A present steward's number as a signer. It is small, and that steward's alone, for ever.
    pub fn steward(&self, id: &ServerId) -> Option<usize> {
        let index = self.stewards.iter().position(|steward| steward.id == *id)?;
        Some(self.chain.signers.iter().position(|it| it == id).unwrap_or(index))
    }

    /// The steward with this number, unless it has been removed.
    pub fn steward_in(&self, signer: usize) -> Option<&Contact> {
        match self.chain.signers.get(signer) {
            Some(id) => self.stewards.iter().find(|steward| steward.id == *id),
            None => self.stewards.get(signer),
        }
    }

    /// The stewards that have been removed.
    pub fn former_stewards(&self) -> impl Iterator<Item = &ServerId> {
        self.chain.signers.iter().filter(|id| self.steward(id).is_none())
    }

    /// The stewards after this many amendments.
    pub(crate) fn council(&self, amendments: usize) -> Option<&[Contact]> {
        self.councils().nth(amendments)
    }

    /// The stewards before and after the last amendment from before 0.6.
    pub fn last_old_councils(&self) -> [&[Contact]; 2] {
        let mut old = self.chain.amendments.iter().rev().filter(|it| it.tables.is_none());
        let mut next = || old.next().map_or(self.founders(), |it| &it.stewards);
        let after = next();
        [next(), after]
    }

    /// The tables that the present stewards started from.
    pub(crate) fn handover(&self) -> Option<[Hash; 2]> {
        self.chain.amendments.last()?.tables
    }

    /// Whoever has or had this number.
    pub(crate) fn key_in(&self, signer: usize) -> Option<ServerId> {
        self.chain.signers.get(signer).copied().or(self.steward_in(signer).map(|it| it.id))
    }

    pub(crate) fn is_former(&self, signer: usize) -> bool {
        self.key_in(signer).is_some() && self.steward_in(signer).is_none()
    }

    /// Whether these are the signatures of a majority of one council, in the order of their numbers.
    pub(crate) fn is_majority(
        &self,
        council: usize,
        signatures: &[(u8, Signature)],
        is_signed: impl Fn(&ServerId, &Signature) -> bool,
    ) -> bool {
        let Some(council) = self.council(council) else { return false };
        let is_genuine = |(signer, signature): &(u8, Signature)| {
            let key = self.key_in(usize::from(*signer));
            key.is_some_and(|id| council.iter().any(|it| it.id == id) && is_signed(&id, signature))
        };
        2 * signatures.len() > council.len()
            && signatures.is_sorted_by(|a, b| a.0 < b.0)
            && signatures.iter().all(is_genuine)
    }

    /// Whether a majority of the stewards after `after` amendments signed this as the next.
    pub(crate) fn has_passed(&self, after: usize, amendment: &Amendment) -> bool {
        let Amendment { stewards, round, signatures, tables } = amendment;
        let message = self.amendment_message(after, stewards, *round, *tables);
        self.is_majority(after, signatures, |id, signature| id.signed(LABEL, &message, signature))
    }

    /// How many stewards there have ever been.
    pub(crate) fn signers(&self) -> usize {
        self.chain.signers.len().max(self.stewards.len())
    }

    /// Whether `stewards` could follow the present ones.
    pub fn check_successors(&self, stewards: &[Contact]) -> Result<(), BadNetwork> {
        self.check_stewards(stewards)?;
        let joining = || stewards.iter().filter(|it| self.steward(&it.id).is_none());
        if joining().any(|it| self.chain.signers.contains(&it.id)) {
            return Err(BadNetwork::FormerSteward);
        }
        if self.amendments() == AMENDMENTS_MAX || self.signers() + joining().count() > SIGNERS_MAX {
            return Err(BadNetwork::ChainFull);
        }
        Ok(())
    }

    /// Adds the next amendment, if a majority of the present stewards signed it.
    pub fn amend(&mut self, amendment: Amendment) -> Result<(), BadNetwork> {
        let stewards = &amendment.stewards;
        self.check_successors(stewards)?;
        let goes_back = amendment.tables.is_none() && self.handover().is_some();
        if goes_back || !self.has_passed(self.amendments(), &amendment) {
            return Err(BadNetwork::Damaged("chain of stewards"));
        }
        if self.amendments() == 0 {
            self.chain.founders.clone_from(&self.stewards);
        }
        for steward in self.stewards.iter().chain(stewards) {
            if !self.chain.signers.contains(&steward.id) {
                self.chain.signers.push(steward.id);
            }
        }
        self.stewards.clone_from(stewards);
        self.chain.amendments.push(amendment);
        Ok(())
    }

    /// Whether this chain holds all of `other`'s, unchanged.
    pub(crate) fn extends(&self, other: &Self) -> bool {
        let ids = |network: &Self| network.founders().iter().map(|it| it.id).collect::<Vec<_>>();
        let mut pairs = self.chain.amendments.iter().zip(&other.chain.amendments);
        other.amendments() == 0
            || (self.amendments() >= other.amendments()
                && ids(self) == ids(other)
                && pairs.all(|(ours, theirs)| ours.stewards == theirs.stewards))
    }

    pub(crate) fn sign_amendment(
        &self,
        identity: &Identity,
        stewards: &[Contact],
        round: u64,
        tables: [Hash; 2],
    ) -> Signature {
        identity
            .sign(LABEL, &self.amendment_message(self.amendments(), stewards, round, Some(tables)))
    }

    pub(crate) fn is_amendment_signed(
        &self,
        signer: usize,
        stewards: &[Contact],
        round: u64,
        tables: [Hash; 2],
        signature: &Signature,
    ) -> bool {
        let message = self.amendment_message(self.amendments(), stewards, round, Some(tables));
        self.steward_in(signer).is_some_and(|steward| steward.id.signed(LABEL, &message, signature))
    }

    /// Leaves out the founders' addresses, which people may have edited in their own files.
    fn amendment_message(
        &self,
        after: usize,
        stewards: &[Contact],
        round: u64,
        tables: Option<[Hash; 2]>,
    ) -> Vec<u8> {
        let last = self.council(after).filter(|_| after > 0);
        let mut message = wire::encode(&(self.id, after as u64, last, stewards, round));
        message.extend(tables.iter().flatten().flatten());
        message
    }
}
