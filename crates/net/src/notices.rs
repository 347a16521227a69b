//! How clients and servers talk about feeds: errands, editions, and the votes that save a post.
//!
//! Every holder keeps every feed's newest notice. A feed's *witnesses* only put its posts in order,
//! by Paxos: the poster claims a ballot, learns the newest notice, and announces the next one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_format::{
    Stamp, StripeName,
    feed::{Claim, FeedId, Notice},
    signing::Signature,
};

use crate::{
    identity::{Identity, ServerId},
    placement::{COPIES, HOLDER_HOUSES},
    roster::{Member, Network, Roster},
    token::witness::Voucher,
    wire,
};

/// With a tenth of them down at random, a quorum is missing 3 times in 10,000.
pub const WITNESSES: usize = 15;
/// How far back a courier can list new notices.
pub const NEWS_WINDOW: Duration = Duration::from_secs(20 * 60);
/// How long a witness keeps a claim that no notice has followed.
pub const CLAIM_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// The most time that a poster may allow for its notice to reach the witnesses.
pub const LEAD_MAX: Duration = Duration::from_secs(60);

const PERIOD_MAX: Duration = Duration::from_secs(10 * 60);
const VOTE_LABEL: &str = "lanternshelf 1 feed vote";

/// What a client asks of a courier about feeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedErrand {
    /// The notices of all feeds that have appeared lately. Answer: [`News`].
    News(Since),
    /// One feed's newest notice that has appeared. Answer: an `Option<Notice>`.
    Lookup(FeedId),
    /// Puts a proposal to the feed's witnesses. Answer: [`Votes`], or `NotFound` if it needs
    /// more vouchers.
    Propose(Box<Proposal>),
    /// One part of the list of all current notices. Answer: a [`Checklist`](crate::checklist).
    Checklist(u8),
}

/// Where a list of new notices starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    /// For a circuit's first request. A cursor would link it to an earlier circuit.
    SecondsAgo(u32),
    /// The `next` of this courier's last answer.
    Cursor(u64),
}

/// New notices, in the order that one courier saw them appear.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    pub notices: Vec<Notice>,
    pub next: u64,
    /// Whether the answer was cut short.
    pub more: bool,
}

/// One step of a post.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub step: Step,
    /// A pass's stamp on [`Step::subject`].
    pub stamp: Stamp,
    /// Keeps a courier from replaying old votes.
    pub nonce: [u8; 16],
    /// Pay for the shares that the feed gains, by number, unless the pass has no limit (R22).
    pub vouchers: BTreeMap<u8, Voucher>,
}

/// The two steps of Paxos.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Claim(Claim),
    Announce(Notice),
}

/// A witness's signed answer to a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// If true, the claim or the notice is durable on the witness's disk.
    pub agreed: bool,
    /// The witness's clock, in seconds since 1970. The poster's own may be wrong.
    pub time: u64,
    /// In a vote on a claim, the feed's notice of the highest rank.
    pub newest: Option<Notice>,
    signature: Signature,
}

/// The votes on one proposal. Each notice is sent once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Votes {
    notices: Vec<Notice>,
    votes: Vec<ShortVote>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ShortVote {
    /// The start of the witness's id.
    hint: [u8; 4],
    agreed: bool,
    time: u64,
    newest: Option<u8>,
    signature: Signature,
}

/// What a quorum of witnesses said.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// Whether a quorum agreed.
    pub agreed: bool,
    /// The median of their clocks.
    pub time: u64,
    /// The highest in rank of the notices that they named.
    pub newest: Option<Notice>,
}

/// The fixed moments at which one feed's entries appear. Each feed has its own, so that a
/// follower's feeds do not all need a circuit at once.
#[derive(Clone, Copy, Debug)]
pub struct Editions {
    period: u64,
    phase: u64,
}

/// The holders that order a feed's posts, each of another operator.
pub fn witnesses(roster: &Roster, feed: FeedId) -> Vec<Member> {
    let mut holders = holders(roster);
    holders.sort_by_cached_key(|member| {
        let input = [&feed.0[..], &member.salt].concat();
        *blake3::keyed_hash(member.id().as_bytes(), &input).as_bytes()
    });
    let mut operators = BTreeSet::new();
    holders.into_iter().filter(|member| operators.insert(member.operator)).take(WITNESSES).collect()
}

/// How many of `witnesses` must agree. Two quorums of a full set share three.
pub fn quorum(witnesses: usize) -> usize {
    (witnesses * 3).div_ceil(5).max(COPIES)
}

/// The present servers that keep notices.
pub fn holders(roster: &Roster) -> Vec<Member> {
    HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)).copied().collect()
}

/// What a pass stamps to let a notice in.
pub fn subject(notice: &Notice) -> StripeName {
    StripeName(notice.digest())
}

/// What a token pays for: one [share](Notice::shares) of a feed's room, counted from 0.
pub fn feed_subject(feed: FeedId, share: u8) -> StripeName {
    StripeName(blake3::derive_key("lanternshelf 1 feed subject", &[&feed.0[..], &[share]].concat()))
}

impl Step {
    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        match self {
            Self::Claim(claim) => claim.feed(),
            Self::Announce(notice) => notice.feed(),
        }
    }

    /// The shares of room that the feed has after this step.
    pub fn shares(&self) -> u8 {
        match self {
            Self::Claim(_) => 1,
            Self::Announce(notice) => notice.shares(),
        }
    }

    /// What the pass stamps.
    pub fn subject(&self) -> StripeName {
        match self {
            Self::Claim(claim) => {
                StripeName(blake3::derive_key("lanternshelf 1 claim subject", &wire::encode(claim)))
            }
            Self::Announce(notice) => subject(notice),
        }
    }

    /// Whether the feed's owner made it.
    pub fn is_signed(&self) -> bool {
        match self {
            Self::Claim(claim) => claim.is_signed(),
            Self::Announce(notice) => notice.is_signed(),
        }
    }
}

impl Vote {
    /// Signs a vote on `proposal`.
    pub fn sign(
        witness: &Identity,
        proposal: &Proposal,
        agreed: bool,
        time: u64,
        newest: Option<Notice>,
    ) -> Self {
        let statement = statement(proposal, agreed, time, newest.as_ref());
        Self { agreed, time, newest, signature: witness.sign(VOTE_LABEL, &statement) }
    }

    /// Whether `witness` signed this vote on `proposal`, and the feed's owner the notice in it.
    pub fn holds(&self, witness: &ServerId, proposal: &Proposal) -> bool {
        let statement = statement(proposal, self.agreed, self.time, self.newest.as_ref());
        let is_genuine = |it: &Notice| it.feed() == proposal.step.feed() && it.is_signed();
        witness.signed(VOTE_LABEL, &statement, &self.signature)
            && self.newest.iter().all(is_genuine)
    }
}

impl Votes {
    /// Adds the vote of `witness`.
    pub fn add(&mut self, witness: &ServerId, vote: Vote) {
        let Vote { agreed, time, newest, signature } = vote;
        let newest = newest.map(|notice| {
            self.notices.iter().position(|known| *known == notice).unwrap_or_else(|| {
                self.notices.push(notice);
                self.notices.len() - 1
            }) as u8
        });
        self.votes.push(ShortVote { hint: hint(witness), agreed, time, newest, signature });
    }

    /// Counts the genuine votes of the feed's witnesses. `None` if those are no quorum.
    pub fn count(&self, proposal: &Proposal, roster: &Roster) -> Option<Verdict> {
        let witnesses = witnesses(roster, proposal.step.feed());
        let vote_of = |witness: &Member| {
            let short = self.votes.iter().find(|vote| vote.hint == hint(&witness.id()))?;
            let newest = short.newest.and_then(|at| self.notices.get(usize::from(at))).cloned();
            let ShortVote { agreed, time, signature, .. } = *short;
            let vote = Vote { agreed, time, newest, signature };
            vote.holds(&witness.id(), proposal).then_some(vote)
        };
        let mut votes: Vec<_> = witnesses.iter().filter_map(vote_of).collect();
        let quorum = quorum(witnesses.len());
        votes.sort_by_key(|vote| vote.time);
        (votes.len() >= quorum).then(|| Verdict {
            agreed: votes.iter().filter(|vote| vote.agreed).count() >= quorum,
            time: votes[votes.len() / 2].time,
            newest: votes.into_iter().filter_map(|vote| vote.newest).max_by_key(Notice::rank),
        })
    }
}

impl Editions {
    /// The editions of `feed`.
    pub fn of(network: &Network, feed: FeedId) -> Self {
        let period = Self::period(network).as_secs();
        let start = feed.0.last_chunk().expect("an id has 16 bytes");
        Self { period, phase: u64::from_le_bytes(*start) % period }
    }

    /// The time between a feed's editions: the grace period, up to ten minutes.
    pub fn period(network: &Network) -> Duration {
        network.grace.clamp(Duration::from_secs(1), PERIOD_MAX)
    }

    /// The first edition at or after `time`.
    pub fn next(self, time: u64) -> u64 {
        time.saturating_add((self.phase + self.period - time % self.period) % self.period)
    }

    /// The latest edition that a notice may name at `now`. It allows for clocks that differ.
    pub fn horizon(self, now: u64) -> u64 {
        now + self.period + 2 * LEAD_MAX.as_secs()
    }
}

fn statement(proposal: &Proposal, agreed: bool, time: u64, newest: Option<&Notice>) -> Vec<u8> {
    let newest = newest.map(Notice::digest);
    wire::encode(&(proposal.step.subject(), proposal.nonce, agreed, time, newest))
}

fn hint(server: &ServerId) -> [u8; 4] {
    *server.as_bytes().first_chunk().expect("an id has 32 bytes")
}
