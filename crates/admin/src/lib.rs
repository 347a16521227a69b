//! The commands of the people who run a network: volunteers and stewards.

#[macro_use(eprintln)]
extern crate shelf_runtime;

pub mod bridge;
mod metrics;
mod roster;
pub mod steward;
mod unit;
pub mod volunteer;
mod worth;
