//! The proposals and votes that put a feed's posts in order.
//!
//! It is Paxos among the feed's *acceptors*: the poster claims a ballot, learns the newest notice,
//! and announces the next one. A claim also waits in line for the feed, so that only one machine at
//! a time makes a page. The notice then spreads to every holder, and a sample of them confirms that.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::{
    Pass, Stamp, StripeName,
    feed::{Author, Ballot, FeedId, FeedSecret, Notice},
    signing::Signature,
};

use crate::{
    identity::{Identity, ServerId},
    notices::{Editions, admitted_holders, holders, subject},
    roster::{Member, Roster},
    seats::{Group, Seats, SeatsId},
    token::witness::Voucher,
    wire,
};

/// With a tenth of them down at random, a quorum is missing 3 times in 10,000.
pub const ACCEPTORS: usize = 15;
/// If only a tenth of the fleet has a notice, a quorum of these has it about once in 10⁷ tries.
pub const SAMPLE: usize = 36;
/// The most time that a poster may allow for its proposal to reach the courier, beyond its upload.
pub const LEAD_MAX: Duration = Duration::from_secs(60);
/// What a feed signs to be told of notices that await their edition.
pub const PEEK: &[u8] = b"peek";

/// Two quorums share this many, so at least one of any so many is taken to be honest.
const BELIEVED: usize = 3;
const TURN_MIN: Duration = Duration::from_secs(45);

/// What a poster asks of a courier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PostErrand {
    /// Answer: the courier's time since 1970, as a `Duration`. The poster's own may be wrong.
    Clock,
    /// Has the courier put a proposal to the acceptors at its moment. Answer: nothing, at once.
    Submit(Box<Proposal>),
    /// Answer: the [`Tally`] of the proposal with this nonce, or `Busy` while it is being made.
    /// If the poster's circuit to the `courier` that holds it has ended, another asks that one.
    Collect { courier: ServerId, nonce: [u8; 16] },
    /// Signs [`PEEK`]. Answer: the courier's newest `Option<Notice>`, even before its edition.
    Peek(Author),
}

/// One step of a post, signed by the feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub step: Step,
    /// When it is put to the acceptors. They refuse it at any other time, so it cannot be replayed.
    pub moment: u64,
    /// The acceptors that it is for. The votes of two sets must never add up.
    pub seats: SeatsId,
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
    /// Only asks for the newest notice.
    Look,
    /// Takes or keeps a place in line. At the front, it wins a promise to refuse other ballots.
    Claim { ballot: Ballot, place: Place },
    /// The notice that follows the one of ballot `after`. It ends the turn of `poster`.
    Announce { notice: Notice, after: Option<Ballot>, poster: [u8; 16] },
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
    /// The promise or the notice is durable on its disk.
    Agreed,
    Refused,
    /// It needs more vouchers.
    Unpaid,
    /// There is no room for the feed.
    Full,
}

/// In which capacity a server votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum VoterRole {
    Acceptor,
    /// A holder that was drawn to say whether a notice has reached it.
    Sample,
}

/// What a vote says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub outcome: Outcome,
    /// The round of the ballot that is promised, or 0.
    pub promised: u64,
    /// The feed's notice of the highest rank, unless that is the proposal's own.
    pub newest: Option<Notice>,
}

/// One server's signed answer to a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub verdict: Verdict,
    signature: Signature,
}

/// All the votes on one proposal. Each notice is sent once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    notices: Vec<Notice>,
    /// By [`VoterRole`].
    votes: [Vec<ShortVote>; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ShortVote {
    /// The start of the voter's id.
    hint: [u8; 4],
    outcome: Outcome,
    promised: u64,
    newest: Option<u8>,
    signature: Signature,
}

/// The holders that order a feed's posts, each of another operator.
pub fn acceptors(roster: &Roster, feed: FeedId) -> Seats {
    Seats::of(roster, Group::of(&feed.0), ACCEPTORS)
}

/// Those and their deputies, in a network whose acceptors could otherwise spare none.
pub fn acceptors_with_deputies(roster: &Roster, feed: FeedId) -> Option<Seats> {
    acceptors(roster, feed).with_deputies(roster, Group::of(&feed.0))
}

/// How long a claim keeps its place in line. It is how long a poster that dies holds up the others.
pub fn place_kept_for(editions: Editions) -> Duration {
    TURN_MIN.max(3 * editions.moment_gap())
}

impl Proposal {
    /// Signs `step` with the feed's key, and stamps it with `pass`. It has no vouchers yet.
    pub fn new(
        (secret, pass): (&FeedSecret, &Pass),
        seats: SeatsId,
        step: Step,
        moment: u64,
        nonce: [u8; 16],
    ) -> Self {
        let statement = wire::encode(&(&step, moment, seats, nonce));
        let (author, stamp) = (secret.author(&statement), pass.stamp(&step.subject(&statement)));
        Self { step, moment, seats, nonce, author, stamp, vouchers: BTreeMap::new() }
    }

    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        self.author.feed()
    }

    /// Whether the feed's owner made all of it, and the stamp is on it.
    pub fn is_sound(&self) -> bool {
        let statement = self.statement();
        let is_own = |notice: &Notice| notice.feed() == self.feed() && notice.is_signed();
        let closes = self.step.notice().is_some_and(|notice| notice.closed.is_some());
        closes == matches!(self.step, Step::Close(_))
            && self.author.signed(&statement)
            && self.stamp.covers(&self.step.subject(&statement))
            && self.step.notice().is_none_or(is_own)
    }

    /// Who votes on it in `role`.
    pub fn voters(&self, role: VoterRole, roster: &Roster) -> Seats {
        let (group, count) = match role {
            VoterRole::Acceptor => (Group::of(&self.feed().0), ACCEPTORS),
            VoterRole::Sample => (Group::of(&self.nonce), SAMPLE),
        };
        let seats = Seats::of(roster, group, count);
        let is_for_deputies = |_: &Seats| {
            acceptors_with_deputies(roster, self.feed()).is_some_and(|it| it.id() == self.seats)
        };
        let seats = seats.with_deputies(roster, group).filter(is_for_deputies).unwrap_or(seats);
        match role {
            VoterRole::Acceptor => seats,
            // The silent holders may later be the only ones left.
            VoterRole::Sample => {
                seats.speaking_for(holders(roster).len(), admitted_holders(roster))
            }
        }
    }

    fn statement(&self) -> Vec<u8> {
        wire::encode(&(&self.step, self.moment, self.seats, self.nonce))
    }
}

impl Step {
    /// The notice that it brings.
    pub fn notice(&self) -> Option<&Notice> {
        match self {
            Self::Look | Self::Claim { .. } => None,
            Self::Announce { notice, .. } | Self::Close(notice) => Some(notice),
        }
    }

    /// The shares of room that the feed needs for this step.
    pub fn shares(&self) -> u8 {
        self.notice().map_or(matches!(self, Self::Claim { .. }).into(), Notice::shares)
    }

    fn subject(&self, statement: &[u8]) -> StripeName {
        let hash = || StripeName(blake3::derive_key("lanternshelf 4 proposal subject", statement));
        self.notice().map_or_else(hash, subject)
    }
}

impl Verdict {
    /// One that names no promise and no notice.
    pub fn plain(outcome: Outcome) -> Self {
        Self { outcome, promised: 0, newest: None }
    }

    fn statement(&self, role: VoterRole, proposal: &Proposal) -> Vec<u8> {
        let newest = self.newest.as_ref().map(Notice::digest);
        let asked = (role, proposal.feed(), proposal.statement());
        wire::encode(&(asked, self.outcome, self.promised, newest))
    }
}

impl Vote {
    const LABEL: &str = "lanternshelf 4 feed vote";

    /// Signs a vote on `proposal`.
    pub fn sign(voter: &Identity, role: VoterRole, proposal: &Proposal, verdict: Verdict) -> Self {
        Self { signature: voter.sign(Self::LABEL, &verdict.statement(role, proposal)), verdict }
    }

    /// Whether `voter` signed this vote on `proposal`, and the feed's owner the notice in it.
    pub fn holds(&self, voter: &ServerId, role: VoterRole, proposal: &Proposal) -> bool {
        let is_genuine = |it: &Notice| it.feed() == proposal.feed() && it.is_signed();
        voter.signed(Self::LABEL, &self.verdict.statement(role, proposal), &self.signature)
            && self.verdict.newest.iter().all(is_genuine)
    }
}

impl Tally {
    /// Adds the vote of `voter`.
    pub fn add(&mut self, voter: &ServerId, role: VoterRole, vote: Vote) {
        let Vote { verdict: Verdict { outcome, promised, newest }, signature } = vote;
        let newest = newest.map(|notice| {
            self.notices.iter().position(|known| *known == notice).unwrap_or_else(|| {
                self.notices.push(notice);
                self.notices.len() - 1
            }) as u8
        });
        let hint = hint(voter);
        self.votes[role as usize].push(ShortVote { hint, outcome, promised, newest, signature });
    }

    /// The notices that the votes name.
    pub fn notices(&self) -> &[Notice] {
        &self.notices
    }

    /// What a quorum of the acceptors said. `None` if their genuine votes are too few, or if they
    /// agreed to a notice that the sample has not confirmed.
    pub fn count(&self, proposal: &Proposal, roster: &Roster) -> Option<Verdict> {
        let verdict = self.count_role(VoterRole::Acceptor, proposal, roster)?;
        let needs_sample = verdict.outcome == Outcome::Agreed && proposal.step.notice().is_some();
        if needs_sample
            && self.count_role(VoterRole::Sample, proposal, roster)?.outcome != Outcome::Agreed
        {
            return None;
        }
        Some(verdict)
    }

    fn count_role(&self, role: VoterRole, proposal: &Proposal, roster: &Roster) -> Option<Verdict> {
        let verdict_of = |voter: &Member| {
            let short = self.votes[role as usize].iter().find(|it| it.hint == hint(&voter.id()))?;
            let newest = short.newest.and_then(|at| self.notices.get(usize::from(at))).cloned();
            let ShortVote { outcome, promised, signature, .. } = *short;
            let vote = Vote { verdict: Verdict { outcome, promised, newest }, signature };
            vote.holds(&voter.id(), role, proposal).then_some(vote.verdict)
        };
        let voters = proposal.voters(role, roster);
        let mut all: Vec<_> = voters.members().iter().filter_map(verdict_of).collect();
        let quorum = voters.quorum().max(BELIEVED);
        if all.len() < quorum {
            return None;
        }
        all.sort_by_key(|it| std::cmp::Reverse(it.promised));
        let count = |outcome| all.iter().filter(|it| it.outcome == outcome).count();
        let blocks = |it: &Outcome| count(*it) >= BELIEVED && all.len() - count(*it) < quorum;
        let outcome = match count(Outcome::Agreed) >= quorum {
            true => Outcome::Agreed,
            false => [Outcome::Unpaid, Outcome::Full]
                .into_iter()
                .find(blocks)
                .unwrap_or(Outcome::Refused),
        };
        let promised = all[BELIEVED - 1].promised;
        let named: Vec<_> = all.into_iter().filter_map(|it| it.newest).collect();
        Some(Verdict { outcome, promised, newest: newest(&named).cloned() })
    }
}

/// The notice of the highest rank, leaving out a closing that contradicts one that more have named.
fn newest(named: &[Notice]) -> Option<&Notice> {
    let backers = |notice: &Notice| named.iter().filter(|it| *it == notice).count();
    let is_outvoted = |it: &Notice| {
        named.iter().any(|other| it.contradicts(other) && backers(other) > backers(it))
    };
    named.iter().filter(|it| !is_outvoted(it)).max_by_key(|it| it.rank())
}

fn hint(server: &ServerId) -> [u8; 4] {
    *server.as_bytes().first_chunk().expect("an id has 32 bytes")
}
