//! The search for blocks among their holders, which couriers and repair share.

pub mod cache;
pub mod gather;
mod hedge;
pub mod metrics;
mod race;
mod rescue;
pub mod search;
