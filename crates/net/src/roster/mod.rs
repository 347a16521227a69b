//! Who belongs to the network. `shelf_roster` has the rules; this is how a running node holds them.

mod current;
mod directory;
mod file;
mod recap;
#[cfg(test)]
mod tests;

pub use current::{NEIGHBOURS, Roster};
pub use directory::Directory;
pub use file::{NetworkFile, found};
pub use recap::Recap;
pub use shelf_roster::*;
