//! A seeded simulator that runs the real client and server code.

pub mod check;
pub mod cluster;
pub mod flood;
pub mod fuzz;
pub mod hotspot;
pub mod scenario;
pub mod world;

pub use cluster::{Cluster, ClusterSpec};
pub use world::{Conditions, Machine, Packet, World};
