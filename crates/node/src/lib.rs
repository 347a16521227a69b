//! What all roles of a server share, and the calls between them.

pub mod bucket;
pub mod calls;
pub mod displaced;
pub mod expiring;
pub mod gossip;
pub mod greetings;
pub mod late_records;
mod node;
pub mod plan;
pub mod read_limit;
pub mod retirement;
pub mod savings;
pub mod spread;
pub mod stagger;
pub mod strangers;
pub mod throttle;
pub mod tidy_records;
pub mod version;

pub use node::{LaneRates, Limits, Node};
