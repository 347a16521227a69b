//! A volunteer's server and a steward.

pub mod bucket;
pub mod control;
pub mod courier;
pub mod depot;
pub mod displaced;
mod door;
mod expiring;
mod farewell;
pub mod fitness;
pub mod gossip;
mod greetings;
pub mod holder;
mod known;
mod late_records;
pub mod mint;
mod node;
pub mod notices;
mod orphans;
pub mod relay;
pub mod repair;
mod retirement;
mod server;
pub mod spares;
pub mod spread;
mod stagger;
pub mod steward;
mod strangers;
mod throttle;
pub mod usage;
pub mod version;
pub mod witness;

pub use control::Status;
pub use node::{Limits, Node};
pub use server::{Config, Server};
