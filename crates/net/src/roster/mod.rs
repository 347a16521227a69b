//! Who belongs to the network: each steward signs a list, and the roster is what most lists say.
//!
//! `docs/reference/roster.md` gives the exact formats.

mod absence;
mod address;
mod ballots;
mod chain;
mod directory;
mod draft;
mod file;
mod following;
mod front_page;
mod legacy;
mod list;
mod member;
mod network;
mod recap;
mod revoking;
mod switch;
mod tally;
#[cfg(test)]
mod tests;
mod update;
mod vote;

pub use address::is_public;
pub use ballots::{Ballots, Decision};
pub use chain::{Amendment, Chain};
pub use directory::{Directory, Versions};
pub use draft::{Draft, DraftError};
pub use file::{NetworkFile, found, found_from};
pub use front_page::FrontPageProposal;
pub use list::{BadList, SERVERS_MAX, SignedList};
pub use member::{
    BANDWIDTH_MAX, BANDWIDTH_USUAL, House, Member, Operator, POINTS_MAX, POINTS_USUAL, PassState,
    Standing,
};
pub use network::{BadNetwork, Network, STEWARDS_MAX};
pub use recap::Recap;
pub use switch::NotSwitchedOver;
pub use tally::{NEIGHBOURS, Roster};
pub use update::{UPDATE_BYTES_MAX, Update};
pub use vote::{Bound, Poll, Vote};
