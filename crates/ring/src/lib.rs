//! Where blocks belong, how much room there is, and what a tenth of the servers can destroy.

pub mod placement;
pub mod receipt;
pub mod ring;
pub mod room;
pub mod roster;
pub mod safety;
pub mod seats;

use shelf_roster::{identity, wire};
