//! What clients, servers and stewards share: roster, ring, links and messages.

pub mod bridge;
pub mod broadcast;
pub mod copy_counts;
pub mod entry;
pub mod errand;
pub mod hold;
pub mod lane;
pub mod link;
pub mod notices;
pub mod obstacle;
pub mod parcel;
pub mod permit;
pub mod proposals;
pub mod roster;
pub mod rpc;
pub mod rush;
pub mod tls;
pub mod token;
pub mod trace;
pub mod visit;

pub use shelf_host::{awake, host, records, source, time, wander};
pub use shelf_ring::{placement, receipt, ring, room, safety, seats};
pub use shelf_roster::{identity, wire};
