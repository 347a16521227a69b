//! How stewards agree on the next amendment, so that two changes made at once cannot both win.
//!
//! It is Paxos, with the stewards' lists as the messages. A steward backs one change in each round,
//! and signs it once a majority back it in that round. Having signed, it backs no other change
//! until another is signed in a later round, which shows that its own did not win.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use super::{Amendment, Network, SignedList};
use crate::identity::{Contact, Identity, ServerId};

/// One steward's part in choosing the next amendment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// How many amendments come before the one that this is about.
    after: u64,
    round: u64,
    pub(super) stewards: Vec<Contact>,
    /// The last round in which the steward signed for `stewards`, and the signature.
    signed: Option<(u64, Signature)>,
}

impl Vote {
    pub fn is_signed_in_its_round(&self) -> bool {
        self.signed.is_some_and(|it| it.0 == self.round)
    }
}

/// A steward cannot back another change, since the one that it signed may have won.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "this steward and others have agreed on another change, which may already have won. Have the others back \
     that one, and then make this one"
)]
pub struct Bound;

/// The present stewards' votes on the next amendment.
pub struct Poll<'a> {
    network: &'a Network,
    /// With each voter's slot, in rising order.
    votes: Vec<(usize, &'a Vote)>,
}

impl<'a> Poll<'a> {
    /// `lists` are a [`super::Directory`]'s.
    pub fn new(network: &'a Network, lists: &'a [SignedList]) -> Self {
        let is_open = |(slot, vote): &(usize, &Vote)| {
            vote.after == network.amendments() as u64 && network.steward_in(*slot).is_some()
        };
        let votes =
            lists.iter().filter_map(|it| Some((it.steward(), it.list.notes.vote.as_ref()?)));
        Self { network, votes: votes.filter(is_open).collect() }
    }

    /// Each steward that wants a change, with the set of stewards that it wants.
    pub fn proposals(&self) -> impl Iterator<Item = (ServerId, &'a [Contact])> {
        let changes = self.votes.iter().filter(|(_, vote)| vote.stewards != self.network.stewards);
        changes.filter_map(|(slot, it)| Some((self.network.steward_in(*slot)?.id, &*it.stewards)))
    }

    /// The vote with which `voter` backs `stewards`. Backing the present ones withdraws a vote.
    pub fn back(&self, voter: &ServerId, stewards: Vec<Contact>) -> Result<Vote, Bound> {
        let after = self.network.amendments() as u64;
        let round = match self.vote_of(voter) {
            None => 0,
            Some(old) if old.stewards == stewards => return Ok(old.clone()),
            Some(old) => match self.bound_in(old) {
                Some(round) if !self.is_signed_after(round, &stewards) => return Err(Bound),
                _ => old.round + 1,
            },
        };
        Ok(Vote { after, round, stewards, signed: None })
    }

    /// The next step for a steward that backs a change: to sign, or to join others in a later round.
    ///
    /// It joins no round past `now`, the time since 1970, so one steward cannot use the rounds up.
    pub fn advance(&self, identity: &Identity, now: Duration) -> Option<Vote> {
        let own = self.vote_of(&ServerId::of(identity))?;
        let mut own = (own.stewards != self.network.stewards).then(|| own.clone())?;
        let backers = self.votes.iter().filter(|(_, vote)| vote.stewards == own.stewards);
        let rounds: Vec<_> = backers.map(|(_, vote)| vote.round).collect();
        let level = rounds.iter().filter(|round| **round == own.round).count();
        if level >= self.network.majority() && own.signed.is_none_or(|it| it.0 < own.round) {
            let signature = self.network.sign_amendment(identity, &own.stewards, own.round);
            own.signed = Some((own.round, signature));
        } else {
            let later = own.round + 1..=now.as_secs();
            own.round = rounds.into_iter().filter(|round| later.contains(round)).min()?;
        }
        Some(own)
    }

    /// The amendment that a majority have signed in one round, if any.
    pub(super) fn outcome(&self) -> Option<Amendment> {
        self.votes.iter().find_map(|(_, vote)| {
            let (round, stewards) = (vote.signed?.0, vote.stewards.clone());
            let signatures = self.signatures(&stewards).filter(|it| it.1 == round);
            let signatures: Vec<_> =
                signatures.map(|(slot, _, signature)| (slot, signature)).collect();
            let won = signatures.len() >= self.network.majority();
            won.then_some(Amendment { stewards, round, signatures })
        })
    }

    /// The last round in which the voter has signed, or may have before it lost its disk.
    fn bound_in(&self, vote: &Vote) -> Option<u64> {
        let is_backer = |it: &Vote| it.stewards == vote.stewards && it.round >= vote.round;
        let backers = self.votes.iter().filter(|it| is_backer(it.1)).count();
        let is_agreed =
            vote.stewards != self.network.stewards && backers >= self.network.majority();
        is_agreed.then_some(vote.round).or(vote.signed.map(|it| it.0))
    }

    fn vote_of(&self, voter: &ServerId) -> Option<&Vote> {
        let slot = self.network.steward(voter)?;
        self.votes.iter().find(|vote| vote.0 == slot).map(|vote| vote.1)
    }

    fn is_signed_after(&self, round: u64, stewards: &[Contact]) -> bool {
        self.signatures(stewards).any(|(_, signed_in, _)| signed_in > round)
    }

    /// The genuine signatures for `stewards`, each with its signer's slot and its round.
    fn signatures(&self, stewards: &[Contact]) -> impl Iterator<Item = (u8, u64, Signature)> {
        let backers = self.votes.iter().filter(move |(_, vote)| vote.stewards == stewards);
        backers.filter_map(move |(slot, vote)| {
            let (round, signature) = vote.signed?;
            let is_genuine = self.network.is_amendment_signed(*slot, stewards, round, &signature);
            is_genuine.then_some((*slot as u8, round, signature))
        })
    }
}
