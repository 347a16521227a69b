//! What a monthly plan counts. Its bill has every packet's headers, which no rate of ours includes.

/// The part of a plan's traffic that a server shares out. The rest is for packets' headers.
pub const PLANNED_PERCENT: u64 = 80;

/// The traffic that a server's provider counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// What it sends and what it receives. Each way has half of the plan.
    BothWays,
    SentOnly,
}

impl Plan {
    /// The planned bytes that pay for these, which include their headers.
    pub fn cost(self, [sent, received]: [u64; 2]) -> u64 {
        let billed = if self == Self::BothWays { sent.max(received) } else { sent };
        billed * PLANNED_PERCENT / 100
    }
}

/// What a plan is charged for so many planned bytes.
pub fn with_headers(bytes: i64) -> i64 {
    bytes * 100 / PLANNED_PERCENT as i64
}
