//! Puts a volunteer's server together from its roles. Programs and tests reach every role from here.

mod condition;
pub mod control;
mod door;
mod server;
pub mod usage;

pub use control::Status;
pub use server::{Config, Server};
pub use shelf_feedstore::notices;
pub use shelf_node::{
    Limits, Node, bucket, calls, displaced, gossip, plan, savings, spread, version,
};
pub use shelf_relay::{courier, depot, relay};
pub use shelf_steward::{mint, steward};
pub use shelf_storage::{fitness, holder, repair, spares};
pub use shelf_witness as witness;
