//! The notices of feeds, as servers keep, vote on and broadcast them.

pub mod notices;
