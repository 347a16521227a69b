//! Where clients go in a rush.
//!
//! First choices follow the rates that servers can keep up all month, so a rush fills those with no
//! plan first. Later choices follow what servers can add out of savings, so whoever finds no room
//! goes where there is some. Both follow from the roster alone (R9). See journal/a-rush-on-savings.md.

use crate::{lane::WARM_LINKS, roster::Member};

/// So many of a client's guards are drawn by their steady rates: all that it links to on a calm day.
pub const USUAL_GUARDS: usize = 1 + WARM_LINKS;
/// Savings hold 60 hours of the steady rate. Half of that lasts a visit at this many times the rate.
const BURST_TIMES: u64 = 180;
/// A server's steady rate counts for one part in this many, since first choices have taken most of it.
const STEADY_PARTS: u64 = 8;

/// A server's weight as a later choice. Among servers that do not burst, it goes by the steady rate.
pub fn weight(member: &Member) -> u64 {
    let peak = member.peak_rate().min(member.bandwidth * BURST_TIMES);
    member.bandwidth + (peak - member.bandwidth) * STEADY_PARTS
}
