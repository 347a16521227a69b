//! Whether the loss of a tenth of the servers can destroy a file (P3).
//!
//! A block is *exposed* to the servers that have all its copies, and a stripe is destroyed once more
//! of its blocks are lost than parity covers. Every estimate of that is here, by what it is made from:
//!
//! | From | Answer | Used by |
//! |---|---|---|
//! | The roster | [`Tenth`]: how many points a holder may have | The ring, and receipts |
//! | The roster | [`Tenth::full_ring_percent_max`] and [`Tenth::allows_writes_to`]: which holders may be full | Room for publishes |
//! | The roster | [`places`]: how far the fleet may grow in one step | Stewards |
//! | One stripe's holders | [`must_wait`]: whether a few of them have too much | Couriers |
//! | Holders' reports | [`danger`] and [`has_spread`]: whether blocks lie where they belong | Stewards |
//!
//! `brute_force` tests each against every tenth of small fleets.

mod bound;
#[cfg(test)]
mod brute_force;
mod counts;
mod growth;
mod spread;
mod stripe;

use shelf_format::PARITY_COLUMNS;

pub use self::{
    bound::Tenth,
    counts::CopyCounts,
    growth::places,
    spread::{Danger, Exposed, Report, are_many_short, danger, has_spread, is_spread},
    stripe::must_wait,
};
use crate::{
    placement::COPIES,
    roster::{House, Roster},
};

/// How many servers the tenth is taken from: the present ones, and the silent ones that may return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetSize(pub usize);

impl FleetSize {
    pub fn of(roster: &Roster) -> Self {
        Self(House::ALL.iter().map(|house| roster.counted_in(*house).len()).sum())
    }

    /// The most servers that P3 lets fail. Nothing is refused for the sake of more.
    pub fn tenth(self) -> usize {
        self.0 / 10
    }

    /// The same rounded up, for where a margin costs nobody a publish.
    pub fn tenth_with_margin(self) -> usize {
        self.0.div_ceil(10)
    }
}

/// Whether so many servers can have every copy of a block.
pub fn can_expose(servers: usize) -> bool {
    servers >= COPIES
}

/// Whether a stripe is gone once so many of its blocks are.
pub fn destroys_stripe(lost_blocks: usize) -> bool {
    lost_blocks > PARITY_COLUMNS
}
