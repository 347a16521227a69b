//! Guards, middles and couriers: the servers on a circuit.

pub mod courier;
pub mod depot;
pub mod relay;
