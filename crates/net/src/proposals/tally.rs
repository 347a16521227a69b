//! Servers' signed votes on a proposal, and what they add up to.

use serde::{Deserialize, Serialize};
use shelf_format::{
    feed::{CLOSINGS_MAX, LATEST_MAX, Notice, Rank, parents},
    signing::Signature,
};

use super::{OPERATORS_MIN, Proposal, VoterRole, Voters};
use crate::{
    identity::{Identity, ServerId},
    roster::{Member, Roster},
    wire,
};

/// A holder's latest notices and pins, and those of a tally.
const NOTICES_MAX: usize = CLOSINGS_MAX + LATEST_MAX;

/// What a server says to a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// For a notice, this is a receipt: it is pinned on the server's disk.
    Agreed,
    /// It would agree, but its disk fails. That counts towards the order of posts, and is no receipt.
    Unsaved,
    Refused,
    /// It needs more vouchers.
    Unpaid,
    /// There is no room for the feed.
    Full,
}

/// One server's answer to a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// Its latest notices and pins, but for the proposal's own notice.
    notices: Vec<Notice>,
    signed: Signed,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Signed {
    outcome: Outcome,
    /// That of the highest of its notices, so that a courier cannot hide that one.
    highest: Option<Rank>,
    signature: Signature,
}

/// All the votes on one proposal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Names the voters that the courier's roster has.
    asked: [u8; 8],
    /// The [`parents`] among the voters' notices.
    pub notices: Vec<Notice>,
    /// By [`VoterRole`], each with the start of the voter's id.
    votes: [Vec<([u8; 4], Signed)>; 2],
}

impl Outcome {
    pub fn consents(self) -> bool {
        matches!(self, Self::Agreed | Self::Unsaved)
    }
}

impl Vote {
    const LABEL: &str = "lanternshelf 5 feed vote";

    /// Signs a vote on `proposal`, by a server with these latest notices and pins.
    pub fn sign(
        voter: &Identity,
        role: VoterRole,
        proposal: &Proposal,
        outcome: Outcome,
        mut notices: Vec<Notice>,
    ) -> Self {
        notices.retain(|it| Some(it) != proposal.step.notice());
        let highest = notices.iter().map(Notice::rank).max();
        let signature = voter.sign(Self::LABEL, &statement(role, proposal, outcome, highest));
        Self { notices, signed: Signed { outcome, highest, signature } }
    }

    pub fn outcome(&self) -> Outcome {
        self.signed.outcome
    }
}

impl Signed {
    fn is_by(&self, voter: &ServerId, role: VoterRole, proposal: &Proposal) -> bool {
        let statement = statement(role, proposal, self.outcome, self.highest);
        voter.signed(Vote::LABEL, &statement, &self.signature)
    }
}

impl Tally {
    /// An empty one, for the voters that `roster` has.
    pub fn new(proposal: &Proposal, roster: &Roster) -> Self {
        Self { asked: proposal.all_voters(roster), ..Self::default() }
    }

    /// Adds the vote of `voter` if it is genuine, and says whether it was.
    pub fn add(
        &mut self,
        voter: &ServerId,
        role: VoterRole,
        proposal: &Proposal,
        vote: Vote,
    ) -> bool {
        let Vote { notices, signed } = vote;
        let is_genuine = |it: &Notice| self.notices.contains(it) || proposal.is_of_feed(it);
        if notices.len() > NOTICES_MAX
            || signed.highest != notices.iter().map(Notice::rank).max()
            || !signed.is_by(voter, role, proposal)
            || !notices.iter().all(is_genuine)
        {
            return false;
        }
        self.notices = parents(self.notices.iter().chain(&notices)).into_iter().cloned().collect();
        // Only its notices matter of a sample that is asked for no receipt.
        if role == VoterRole::Seat || proposal.step.notice().is_some() {
            self.votes[role as usize].push((hint(voter), signed));
        }
        true
    }

    /// Whether the courier asked other voters than `roster` has.
    pub fn is_of_other_roster(&self, proposal: &Proposal, roster: &Roster) -> bool {
        self.asked != proposal.all_voters(roster)
    }

    /// What a quorum of the seats said. `None` if their genuine votes are too few, or if they agreed
    /// to a notice that the sample has not confirmed.
    pub fn count(&self, proposal: &Proposal, roster: &Roster) -> Option<Outcome> {
        if self.notices.len() > NOTICES_MAX
            || !self.notices.iter().all(|it| proposal.is_of_feed(it))
        {
            return None;
        }
        let outcome = self.count_role(VoterRole::Seat, proposal, roster)?;
        let needs_sample = outcome == Outcome::Agreed && proposal.step.notice().is_some();
        (!needs_sample || self.count_role(VoterRole::Sample, proposal, roster)? == outcome)
            .then_some(outcome)
    }

    fn genuine(
        &self,
        role: VoterRole,
        voters: &Voters,
        proposal: &Proposal,
    ) -> Vec<(Member, Outcome)> {
        let highest = self.notices.iter().map(Notice::rank).max();
        let outcome_of = |voter: &Member| {
            let (_, vote) =
                self.votes[role as usize].iter().find(|it| it.0 == hint(&voter.id()))?;
            (vote.highest <= highest && vote.is_by(&voter.id(), role, proposal))
                .then_some((*voter, vote.outcome))
        };
        voters.0.iter().filter_map(outcome_of).collect()
    }

    fn count_role(&self, role: VoterRole, proposal: &Proposal, roster: &Roster) -> Option<Outcome> {
        let voters = proposal.voters(role, roster);
        let votes = self.genuine(role, &voters, proposal);
        let who = |said: &dyn Fn(Outcome) -> bool| {
            Vec::from_iter(votes.iter().filter(|it| said(it.1)).map(|it| it.0))
        };
        let blocks = |outcome: &Outcome| {
            who(&|it| it == *outcome).len() >= OPERATORS_MIN
                && !voters.are_quorum(&who(&|it| it != *outcome))
        };
        let unsaved = who(&|it| it == Outcome::Unsaved);
        let able = Voters(voters.0.iter().copied().filter(|it| !unsaved.contains(it)).collect());
        if voters.are_quorum(&who(&Outcome::consents))
            && able.are_quorum(&who(&|it| it == Outcome::Agreed))
        {
            return Some(Outcome::Agreed);
        }
        let refusal = [Outcome::Unpaid, Outcome::Full].into_iter().find(blocks);
        voters.are_quorum(&who(&|_| true)).then_some(refusal.unwrap_or(Outcome::Refused))
    }
}

fn statement(role: VoterRole, on: &Proposal, outcome: Outcome, highest: Option<Rank>) -> Vec<u8> {
    wire::encode(&(role, on.feed(), on.statement(), outcome, highest))
}

fn hint(server: &ServerId) -> [u8; 4] {
    *server.as_bytes().first_chunk().expect("an id has 32 bytes")
}
