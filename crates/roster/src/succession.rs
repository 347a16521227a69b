//! How stewards agree on the next amendment, so that two changes made at once cannot both win.
//!
//! It is Paxos, with the stewards' lists as the messages. A steward backs one change in each round,
//! pledges itself once a majority back it in that round, and signs once a majority are pledged.
//! Having pledged, it backs no other change until another is signed in a later round, which shows
//! that its own did not win. It is also free once so many have left its round unpledged that the
//! rest are no majority, or if the change loses its majority before the steward can have signed.
//! The pledge goes out first, so that a steward which loses its disk learns that it may have signed.
//!
//! A signature also names the signer's tables, which hold all that it has ever signed. A majority
//! must name the same, so the next stewards start from every row that is in force.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use crate::{
    Amendment, Hash, Known, Network,
    identity::{Contact, Identity, ServerId},
};

/// Stands for the signature in a pledge. It verifies under no key, so version 0.6 passes over it.
const PLEDGE: Signature = Signature([[0; 32]; 2]);
/// The same, from a steward that may have signed in an earlier round.
const RENEWED_PLEDGE: Signature = Signature([[0; 32], [255; 32]]);
/// In a vote with no pledge, it goes with the round since which there has been none.
const NO_PLEDGE: Signature = Signature([[0; 32], [254; 32]]);

/// One steward's part in choosing the next amendment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backing {
    /// How many amendments come before the one that this is about.
    after: u64,
    round: u64,
    pub(crate) stewards: Vec<Contact>,
    /// The last round in which the steward pledged itself to `stewards`, with its tables and signature.
    /// Or see [`NO_PLEDGE`]: version 0.6 must read a vote, so it can have no further field.
    signed: Option<(u64, [Hash; 2], Signature)>,
}

impl Backing {
    /// The stewards that it is for.
    pub fn stewards(&self) -> &[Contact] {
        &self.stewards
    }

    pub fn is_pledged(&self) -> bool {
        self.pledge().is_some()
    }

    fn pledge(&self) -> Option<(u64, [Hash; 2], Signature)> {
        self.signed.filter(|it| it.2 != NO_PLEDGE)
    }

    /// It has made no pledge in this round or any later one.
    fn free_since(&self) -> u64 {
        let since =
            |(round, _, pledge): (u64, _, _)| round.saturating_add((pledge != NO_PLEDGE).into());
        self.signed.map_or(self.round, since)
    }

    /// The same steward's next vote, with no pledge.
    fn followed_by(&self, round: u64, stewards: Vec<Contact>) -> Self {
        let since = Some(self.free_since()).filter(|it| *it < round);
        let signed = since.map(|it| (it, Default::default(), NO_PLEDGE));
        Self { after: self.after, round, stewards, signed }
    }

    /// The same vote in a later round.
    fn moved_to(&self, round: u64) -> Self {
        match self.is_pledged() {
            true => Self { round, ..self.clone() },
            false => self.followed_by(round, self.stewards.clone()),
        }
    }

    fn is_pledged_to(&self, stewards: &[Contact]) -> bool {
        self.is_pledged() && self.stewards == stewards
    }

    pub fn is_signed_in_its_round(&self) -> bool {
        self.pledge()
            .is_some_and(|it| it.0 == self.round && ![PLEDGE, RENEWED_PLEDGE].contains(&it.2))
    }

    fn is_pledged_in(&self, round: u64, stewards: &[Contact]) -> bool {
        self.stewards == stewards && self.pledge().is_some_and(|it| it.0 == round)
    }

    /// From a pledge it takes one round to be released, and another to back anything else.
    fn may_have_pledged_in(&self, round: u64, stewards: &[Contact]) -> bool {
        self.is_pledged_in(round, stewards)
            || round < self.free_since()
                && self.round.saturating_sub(round) > u64::from(self.stewards != stewards)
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
    /// With each voter's number as a signer, in rising order.
    votes: Vec<(usize, &'a Backing)>,
}

impl<'a> Poll<'a> {
    pub fn new(known: &'a Known) -> Self {
        let network = &**known.network();
        let is_open = |(signer, vote): &(usize, &Backing)| {
            vote.after == network.amendments() as u64 && network.steward_in(*signer).is_some()
        };
        let votes =
            known.lists().filter_map(|it| Some((it.steward.into(), it.list.backing.as_ref()?)));
        Self { network, votes: votes.filter(is_open).collect() }
    }

    /// Each steward that wants a change, with the set of stewards that it wants.
    pub fn proposals(&self) -> impl Iterator<Item = (ServerId, &'a [Contact])> {
        let changes = self.votes.iter().filter(|(_, vote)| vote.stewards != self.network.stewards);
        changes
            .filter_map(|(signer, it)| Some((self.network.steward_in(*signer)?.id, &*it.stewards)))
    }

    /// The vote with which `voter` backs `stewards`. Backing the present ones withdraws a vote.
    pub fn back(&self, voter: &ServerId, stewards: Vec<Contact>) -> Result<Backing, Bound> {
        let after = self.network.amendments() as u64;
        match self.vote_of(voter) {
            None => Ok(Backing { after, round: 0, stewards, signed: None }),
            Some(old) if old.stewards == stewards => Ok(old.clone()),
            Some(old) if old.pledge().is_some_and(|it| !self.is_signed_after(it.0, &stewards)) => {
                Err(Bound)
            }
            Some(old) => {
                // It has backed no change in the round of a withdrawal.
                let round = old.round + u64::from(old.stewards != self.network.stewards);
                Ok(old.followed_by(round, stewards))
            }
        }
    }

    /// A steward's next step: to pledge, to sign, to give up a pledge that cannot win, or to go to
    /// a later round.
    ///
    /// It joins no round past `now`, the time since 1970, so one steward cannot use the rounds up.
    pub fn advance(
        &self,
        identity: &Identity,
        tables: [Hash; 2],
        now: Duration,
    ) -> Option<Backing> {
        let own = self.vote_of(&ServerId::of(identity));
        let change = own.filter(|it| it.stewards != self.network.stewards);
        change
            .and_then(|it| self.release(it).or_else(|| self.further(it, identity, tables, now)))
            .or_else(|| self.step_aside(own, now))
    }

    /// Takes back a pledge that no majority can complete, in its round or an earlier one, or that
    /// has lost its majority and led to no signature.
    fn release(&self, own: &Backing) -> Option<Backing> {
        let round = own.pledge()?.0;
        let has_left = |it: &Backing| it.round > round && !it.is_pledged_to(&own.stewards);
        let left = self.votes.iter().filter(|it| has_left(it.1)).count();
        let has_lost = self.network.stewards.len() - left < self.network.majority();
        (has_lost || self.is_stranded(own) && self.cannot_have_signed(own))
            .then(|| own.followed_by(own.round.max(round + 1), own.stewards.clone()))
    }

    fn is_stranded(&self, vote: &Backing) -> bool {
        self.backers(&vote.stewards).count() < self.network.majority()
    }

    /// It goes by the others' votes, since a restored steward may have forgotten its signature.
    fn cannot_have_signed(&self, own: &Backing) -> bool {
        own.pledge().is_some_and(|(round, _, pledge)| {
            pledge == PLEDGE && !self.is_majority(|it| it.may_have_pledged_in(round, &own.stewards))
        })
    }

    fn is_majority(&self, test: impl Fn(&Backing) -> bool) -> bool {
        self.votes.iter().filter(|it| test(it.1)).count() >= self.network.majority()
    }

    /// Leaves the round of another's pledge that has lost its majority, so that it can be released.
    fn step_aside(&self, own: Option<&Backing>, now: Duration) -> Option<Backing> {
        let (after, stewards) = (self.network.amendments() as u64, self.network.stewards.clone());
        let own = own.cloned().unwrap_or(Backing { after, round: 0, stewards, signed: None });
        let stranded = self
            .votes
            .iter()
            .filter(|(_, it)| !own.is_pledged_to(&it.stewards) && self.is_stranded(it));
        let rounds = stranded.filter_map(|it| Some(it.1.pledge()?.0));
        let round = rounds.filter(|it| (own.round..now.as_secs()).contains(it)).max()? + 1;
        Some(own.moved_to(round))
    }

    /// Pledges, signs, or joins the other backers in a later round.
    fn further(
        &self,
        own: &Backing,
        identity: &Identity,
        tables: [Hash; 2],
        now: Duration,
    ) -> Option<Backing> {
        let mut own = own.clone();
        let backers = self.votes.iter().filter(|(_, vote)| vote.stewards == own.stewards);
        let rounds: Vec<_> = backers.map(|(_, vote)| vote.round).collect();
        let level = rounds.iter().filter(|round| **round == own.round).count();
        let pledged = own.pledge().filter(|it| it.0 == own.round);
        let is_signature_due = |(_, signed_tables, _): (u64, [Hash; 2], Signature)| match own
            .is_signed_in_its_round()
        {
            true => signed_tables != tables,
            false => self.is_majority(|it| it.is_pledged_in(own.round, &own.stewards)),
        };
        if pledged.is_none() && level >= self.network.majority() {
            let may_have_signed = own.is_pledged() && !self.cannot_have_signed(&own);
            let pledge = if may_have_signed { RENEWED_PLEDGE } else { PLEDGE };
            own.signed = Some((own.round, tables, pledge));
        } else if pledged.is_some_and(is_signature_due) {
            let signature = self.network.sign_amendment(identity, &own.stewards, own.round, tables);
            own.signed = Some((own.round, tables, signature));
        } else {
            let later = own.round + 1..=now.as_secs();
            own = own.moved_to(rounds.into_iter().filter(|round| later.contains(round)).min()?);
        }
        Some(own)
    }

    /// The change that this steward is pledged to. It may sign no more snapshots.
    pub fn pledge_of(&self, steward: &ServerId) -> Option<&'a [Contact]> {
        self.vote_of(steward).filter(|it| it.is_pledged()).map(Backing::stewards)
    }

    /// Those who back `stewards`, in any round.
    pub fn backers(&self, stewards: &[Contact]) -> impl Iterator<Item = ServerId> {
        self.proposals().filter(move |it| it.1 == stewards).map(|it| it.0)
    }

    /// The amendment that a majority have signed in one round, for a steward who will serve under
    /// it and holds these `tables`. Nobody else makes one, so the next stewards have their start.
    pub fn outcome(&self, me: &ServerId, tables: [Hash; 2]) -> Option<Amendment> {
        let mut with_me =
            self.votes.iter().filter(|it| it.1.stewards.iter().any(|it| it.id == *me));
        with_me.find_map(|(_, vote)| {
            let (round, stewards) = (vote.pledge()?.0, vote.stewards.clone());
            let signatures =
                self.signatures(&stewards).filter(|it| (it.1, it.2) == (round, tables));
            let signatures: Vec<_> =
                signatures.map(|(signer, _, _, signature)| (signer, signature)).collect();
            let won = signatures.len() >= self.network.majority();
            won.then_some(Amendment { stewards, round, signatures, tables: Some(tables) })
        })
    }

    fn vote_of(&self, voter: &ServerId) -> Option<&'a Backing> {
        let signer = self.network.steward(voter)?;
        self.votes.iter().find(|vote| vote.0 == signer).map(|vote| vote.1)
    }

    fn is_signed_after(&self, round: u64, stewards: &[Contact]) -> bool {
        self.signatures(stewards).any(|(_, signed_in, ..)| signed_in > round)
    }

    /// The genuine signatures for `stewards`, each with its signer, round and tables.
    fn signatures(
        &self,
        stewards: &[Contact],
    ) -> impl Iterator<Item = (u8, u64, [Hash; 2], Signature)> {
        let backers = self.votes.iter().filter(move |(_, vote)| vote.stewards == stewards);
        backers.filter_map(move |(signer, vote)| {
            let (round, tables, signature) = vote.pledge()?;
            let is_genuine =
                self.network.is_amendment_signed(*signer, stewards, round, tables, &signature);
            is_genuine.then_some((*signer as u8, round, tables, signature))
        })
    }
}
