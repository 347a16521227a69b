//! The proposals and votes that confirm a feed's posts and give them their numbers.
//!
//! A poster waits for its turn at the feed's *seats*, reads their notices, and announces one that
//! names them all. A seat signs for no other, so two posts that share an honest signer have
//! different numbers. The notice then spreads to every holder, and a *sample* of them confirms that.
//! If any of this fails, notices still merge: no entry rests on a quorum.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_format::{
    Pass, Stamp, StripeName,
    feed::{Author, CLOSINGS_MAX, FeedId, FeedSecret, HEADS_MAX, Notice, Rank, parents},
    signing::Signature,
};

use crate::{
    identity::{Identity, ServerId},
    notices::{Editions, holders, subject},
    roster::{Member, Roster},
    seats::{Group, best},
    token::witness::Voucher,
    wire,
};

/// With a tenth of them down at random, a quorum is missing 3 times in 10,000.
pub const SEATS: usize = 15;
/// If only a tenth of the fleet has a notice, a quorum of these has it about once in 10⁷ tries.
pub const SAMPLE: usize = 36;
/// The most time that a poster may allow for its proposal to reach the courier, beyond its upload.
pub const LEAD_MAX: Duration = Duration::from_secs(60);
/// What a feed signs to be told of notices that await their edition.
pub const PEEK: &[u8] = b"peek";

/// A quorum has at least so many operators.
const OPERATORS_MIN: usize = 3;
/// A holder's heads and pins, and those of a tally.
const NOTICES_MAX: usize = CLOSINGS_MAX + HEADS_MAX;
const TURN_MIN: Duration = Duration::from_secs(45);

/// What a poster asks of a courier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PostErrand {
    /// Answer: the courier's time since 1970, as a `Duration`. The poster's own may be wrong.
    Clock,
    /// Has the courier put a proposal to the voters at its moment. Answer: nothing, at once.
    Submit(Box<Proposal>),
    /// Answer: the [`Tally`] of the proposal with this nonce, or `Busy` while it is being made.
    /// If the poster's circuit to the `courier` that holds it has ended, another asks that one.
    Collect { courier: ServerId, nonce: [u8; 16] },
    /// Signs [`PEEK`]. Answer: the courier's heads as a `Vec<Notice>`, even before their editions.
    Peek(Author),
}

/// One step of a post, signed by the feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub step: Step,
    /// When it is put to the seats. They refuse it at any other time, so it cannot be replayed.
    pub moment: u64,
    /// Random. It keeps a courier from replaying old votes, and draws the sample.
    pub nonce: [u8; 16],
    pub author: Author,
    /// A pass's stamp. It stays with a notice.
    pub stamp: Stamp,
    /// Pay for the shares that the feed gains, by number, unless the pass has no limit (R22).
    pub vouchers: BTreeMap<u8, Voucher>,
}

/// What a proposal asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Only asks for the feed's notices.
    Look,
    /// Also takes or keeps a place in line. The turn only saves a page from being made in vain.
    Claim(Place),
    /// A notice that names the feed's heads. It ends the turn of `poster`.
    Announce { notice: Notice, poster: [u8; 16] },
    /// A closing notice. It needs no claim, or a thief could keep it out.
    Close(Notice),
}

/// A poster's place in the line for a feed. The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The moment of its first claim, or 0 once it has been given the turn.
    pub since: u64,
    pub poster: [u8; 16],
}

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

/// In which capacity a server votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum VoterRole {
    Seat,
    /// A holder that was drawn to say whether a notice has reached it.
    Sample,
}

/// The present holders that vote in one role.
pub struct Voters(pub Vec<Member>);

/// One server's answer to a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// Its heads and pins, but for the proposal's own notice.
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

/// The holders that order a feed's posts.
pub fn seats(roster: &Roster, feed: FeedId) -> Voters {
    Voters::of(roster, Group::of(&feed.0), SEATS)
}

/// How long a claim keeps its place in line. It is how long a poster that dies holds up the others.
pub fn place_kept_for(editions: Editions) -> Duration {
    TURN_MIN.max(3 * editions.moment_gap())
}

impl Outcome {
    pub fn consents(self) -> bool {
        matches!(self, Self::Agreed | Self::Unsaved)
    }
}

impl Voters {
    /// Each operator's best holder and, where operators are too few, their second best.
    fn of(roster: &Roster, group: Group, count: usize) -> Self {
        let holders = holders(roster);
        let mut voters = best(holders.iter(), group, count);
        if voters.len() < count {
            let others = holders.iter().filter(|it| !voters.contains(it));
            voters.extend(best(others, group, count - voters.len()));
        }
        Self(voters.into_iter().copied().collect())
    }

    pub fn include(&self, server: &ServerId) -> bool {
        self.0.iter().any(|member| member.id() == *server)
    }

    /// Whether `some` of them are a quorum. Among six or more, two quorums share two servers.
    pub fn are_quorum(&self, some: &[Member]) -> bool {
        let operators = BTreeSet::from_iter(some.iter().map(|it| it.operator));
        let least = if self.0.len() < 6 { OPERATORS_MIN } else { (self.0.len() + 3) / 2 };
        some.len() >= least && operators.len() >= OPERATORS_MIN
    }
}

impl Proposal {
    /// Signs `step` with the feed's key, and stamps it with `pass`. It has no vouchers yet.
    pub fn new(secret: &FeedSecret, pass: &Pass, step: Step, moment: u64, nonce: [u8; 16]) -> Self {
        let statement = wire::encode(&(&step, moment, nonce));
        let (author, stamp) = (secret.author(&statement), pass.stamp(&step.subject(&statement)));
        Self { step, moment, nonce, author, stamp, vouchers: BTreeMap::new() }
    }

    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        self.author.feed()
    }

    /// Whether the feed's owner made all of it, and the stamp is on it.
    pub fn is_sound(&self) -> bool {
        let statement = self.statement();
        let is_fit = |notice: &Notice| !notice.is_first_version() && self.is_of_feed(notice);
        let closes = self.step.notice().is_some_and(|notice| notice.closed.is_some());
        closes == matches!(self.step, Step::Close(_))
            && self.author.signed(&statement)
            && self.stamp.covers(&self.step.subject(&statement))
            && self.step.notice().is_none_or(is_fit)
    }

    /// Who votes on it in `role`.
    pub fn voters(&self, role: VoterRole, roster: &Roster) -> Voters {
        match role {
            VoterRole::Seat => seats(roster, self.feed()),
            VoterRole::Sample => Voters::of(roster, Group::of(&self.nonce), SAMPLE),
        }
    }

    fn all_voters(&self, roster: &Roster) -> [u8; 8] {
        let voters = [VoterRole::Seat, VoterRole::Sample].map(|it| self.voters(it, roster).0);
        let ids = Vec::from_iter(voters.iter().flatten().flat_map(|it| *it.id().as_bytes()));
        *blake3::hash(&ids).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn is_of_feed(&self, notice: &Notice) -> bool {
        notice.feed() == self.feed() && notice.is_signed()
    }

    fn statement(&self) -> Vec<u8> {
        wire::encode(&(&self.step, self.moment, self.nonce))
    }
}

impl Step {
    /// The notice that it brings.
    pub fn notice(&self) -> Option<&Notice> {
        match self {
            Self::Look | Self::Claim(_) => None,
            Self::Announce { notice, .. } | Self::Close(notice) => Some(notice),
        }
    }

    /// The shares of room that the feed needs for this step.
    pub fn shares(&self) -> u8 {
        self.notice().map_or(0, Notice::shares)
    }

    fn subject(&self, statement: &[u8]) -> StripeName {
        let hash = || StripeName(blake3::derive_key("lanternshelf 4 proposal subject", statement));
        self.notice().map_or_else(hash, subject)
    }
}

impl Vote {
    const LABEL: &str = "lanternshelf 5 feed vote";

    /// Signs a vote on `proposal`, by a server with these heads and pins.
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

    /// The servers that have agreed, in either role.
    pub fn signers(&self, proposal: &Proposal, roster: &Roster) -> Vec<ServerId> {
        let votes = [VoterRole::Seat, VoterRole::Sample]
            .map(|role| self.genuine(role, &proposal.voters(role, roster), proposal));
        let agreed = votes.iter().flatten().filter(|(_, outcome)| *outcome == Outcome::Agreed);
        Vec::from_iter(BTreeSet::from_iter(agreed.map(|(voter, _)| voter.id())))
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
