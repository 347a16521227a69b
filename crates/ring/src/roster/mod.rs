//! The servers that are in force, from which the ring is made.

mod current;

pub use current::{NEIGHBOURS, Roster};
pub use shelf_roster::*;
