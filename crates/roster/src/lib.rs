//! How the stewards decide, and how a node learns what they have decided.
//!
//! A majority's [`Vote`]s put a [`Row`] in a steward's [`Book`]. A majority's signatures on a whole
//! [`Table`] make a [`Snapshot`], and only that is in force. [`Known`] is what any node holds.
//! Nothing here touches a socket, a thread or a clock. `docs/reference/roster.md` has the formats.

mod address;
mod and_port;
mod book;
mod chain;
pub mod identity;
mod known;
pub mod legacy;
mod list;
mod member;
mod network;
mod snapshot;
mod succession;
mod table;
#[cfg(test)]
mod tests;
mod update;
mod vote;
mod web_address;
pub mod wire;
mod zone;

pub use address::is_public;
pub use and_port::AndPort;
pub use book::{Book, Entry, Stance};
pub use chain::{Amendment, Chain};
pub use known::Known;
pub use list::{List, SignedList, Tag};
pub use member::{
    BANDWIDTH_MAX, BANDWIDTH_USUAL, House, Member, Operator, POINTS_MAX, POINTS_USUAL, PassState,
    Standing, are_rates_sound,
};
pub use network::{BadNetwork, CAPACITY_USUAL, FILE_VERSION, Network, STEWARDS_MAX};
pub use snapshot::{Delta, Seal, Snapshot, TableName};
pub use succession::{Backing, Bound, Poll};
pub use table::{
    Fact, Grant, Hash, Listing, PASSES_MAX, Row, SERVERS_MAX, Shelf, Subject, Table, TokenKeys,
};
pub use update::{BadUpdate, UPDATE_BYTES_MAX, Update, Versions};
pub use vote::{Reason, Vote};
pub use web_address::{BadWebAddress, WebAddress};
pub use zone::{BadZone, Zone};
