//! The commands of the people who run a network: volunteers and stewards.

pub mod steward;
pub mod volunteer;
