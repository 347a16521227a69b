//! A holder: its blocks, the search for them, repair and spare copies.

pub mod farewell;
pub mod fitness;
pub mod gathering;
pub mod holder;
pub mod known;
mod orphans;
pub mod repair;
pub mod spares;
