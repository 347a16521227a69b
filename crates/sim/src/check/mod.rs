//! One checker for each promise. They look only at disks, wires, logs and what clients return.

pub mod entries;
pub mod exact;
pub mod kept;
pub mod noise;
pub mod notices;
pub mod reclaimed;
pub mod repaired;
pub mod rows;
pub mod saved;
pub mod steady;
pub mod timely;
pub mod tokens;
mod visits;

use std::{fmt, time::Duration};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A key comes only after three servers hold every block durably.
    P1,
    /// A fetch returns the exact bytes, or fails.
    P2,
    /// With up to a tenth of the servers failing, every saved file is fetched within 60 seconds.
    P3,
    /// Every block has three copies again within 30 minutes.
    P4,
    /// Disks are noise, and logs name nothing.
    P5,
    /// A client's link looks the same whatever the client does.
    P6,
    /// Nothing is evicted, and a full network says so.
    P7,
    /// Sealed copies never give way (C3), and the remains of other uploads do.
    R17,
    /// An unharmed holder has every notice that it signed for on its disk, or a descendant.
    F1,
    /// After the faults and one more post, a new follower lists every confirmed entry that has an
    /// unharmed signer, unless the feed is closed.
    F2,
    /// Holders that have compared have equal latest notices.
    F3,
    /// Replays never take a feed past its bound.
    F4,
    /// With at most a tenth at fault, confirmed numbers are unique and rise.
    F5,
    /// A holder never loses its strictest closing.
    F6,
    /// A confirmed closing holds, and followers disown only what closings disagree on.
    Closing,
    /// A saved block that one holder has gets three copies within 30 minutes, whatever restarts.
    C1,
    /// What holders take on one operator's word stays within their budgets, and raises an alarm.
    C2,
    /// Without restores, the homes of one pass draw no more than its allowance.
    T1,
    /// With at most a tenth at fault, no token pays for two stripes.
    T3,
    /// No outage, restore or change of stewards spoils a token.
    T4,
    /// No row is in force that nobody voted for.
    N1,
    /// No node's row goes back.
    N2,
    /// Every decision reaches every node, and outlasts restores and changes of stewards.
    N3,
    /// A minority of the stewards changes no row.
    N4,
    /// Not promised, but expected: clients start and publishes succeed under the faults of P3.
    Service,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    /// Simulated time since the run began.
    pub at: Duration,
    pub detail: String,
}

/// What was wrong, if anything.
pub type Verdict = Result<(), String>;

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {:.1?}: {}", self.promise, self.at, self.detail)
    }
}
