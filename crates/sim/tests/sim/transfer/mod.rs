//! Fetching and publishing over real servers, some of whose couriers misbehave.

mod fetch;
mod folders;
mod one_circuit;
mod publish;
pub mod rig;
mod slow_lanes;
