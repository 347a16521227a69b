//! What clients, servers and stewards share: roster, ring, links and messages.

pub mod awake;
pub mod bridge;
pub mod broadcast;
pub mod copy_counts;
pub mod entry;
pub mod errand;
pub mod host;
pub mod lane;
pub mod link;
pub mod notices;
pub mod obstacle;
pub mod parcel;
pub mod permit;
pub mod placement;
pub mod proposals;
pub mod receipt;
pub mod records;
pub mod ring;
pub mod room;
pub mod roster;
pub mod rpc;
pub mod safety;
pub mod seats;
pub mod source;
pub mod time;
pub mod tls;
pub mod token;
pub mod visit;
pub mod wander;

pub use shelf_roster::{identity, wire};
