//! One checker for each promise. They look only at disks, wires, logs and what clients return.

pub mod exact;
mod fast;
pub mod kept;
pub mod noise;
pub mod reclaimed;
pub mod repaired;
pub mod saved;
pub mod steady;
pub mod timely;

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
    /// Sealed copies never give way, and the remains of other uploads do.
    R17,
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
