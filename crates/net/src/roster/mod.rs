//! Who belongs to the network. `shelf_roster` has the rules; this is how a running node holds them.

mod directory;
mod file;
mod recap;
#[cfg(test)]
mod tests;

pub use directory::Directory;
pub use file::{NetworkFile, found};
pub use recap::Recap;
pub use shelf_ring::roster::{NEIGHBOURS, Roster};
pub use shelf_roster::*;
