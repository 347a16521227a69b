//! The commands of the people who run a network: volunteers and stewards.

mod roster;
pub mod steward;
mod unit;
pub mod volunteer;
