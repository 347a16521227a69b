//! The door to the outside world: sockets, tasks, clocks and private files.

pub mod awake;
mod call_error;
pub mod host;
pub mod records;
pub mod source;
pub mod time;
pub mod wander;

pub use call_error::CallError;
use shelf_roster::{identity, wire};
