//! The proposals and votes that confirm a feed's posts and give them their numbers.
//!
//! A poster waits for its turn at the feed's *seats*, reads their notices, and announces one that
//! names them all. A seat signs for no other, so two posts that share an honest signer have
//! different numbers. The notice then spreads to every holder, and a *sample* of them confirms that.
//! If any of this fails, notices still merge: no entry rests on a quorum.

mod tally;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_format::{
    Pass, Stamp, StripeName,
    feed::{Author, FeedId, FeedSecret, Notice},
};

pub use self::tally::{Outcome, Tally, Vote};
use crate::{
    identity::ServerId,
    notices::{ReleaseTimes, holders, subject},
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
/// What a feed signs to be told of notices that await their release time.
pub const PEEK: &[u8] = b"peek";

/// A quorum has at least so many operators.
const OPERATORS_MIN: usize = 3;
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
    /// Signs [`PEEK`]. Answer: the courier's latest notices as a `Vec<Notice>`, even before
    /// their release times.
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
    /// A notice that names the feed's latest notices. It ends the turn of `poster`.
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

/// In which capacity a server votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum VoterRole {
    Seat,
    /// A holder that was drawn to say whether a notice has reached it.
    Sample,
}

/// The present holders that vote in one role.
pub struct Voters(pub Vec<Member>);

/// The holders that order a feed's posts.
pub fn seats(roster: &Roster, feed: FeedId) -> Voters {
    Voters::of(roster, Group::of(&feed.0), SEATS)
}

/// How long a claim keeps its place in line. It is how long a poster that dies holds up the others.
pub fn place_kept_for(release_times: ReleaseTimes) -> Duration {
    TURN_MIN.max(3 * release_times.moment_gap())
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
