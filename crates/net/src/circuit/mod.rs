//! What the two ends of a circuit share: its keys, its pace and the messages inside its cells.

pub mod mux;
pub mod onion;
pub mod window;

/// The body of a `Close` that stops a running circuit at its courier, so that the cells on their
/// way down still arrive. A hop that does not know it just closes the circuit.
pub const DRAIN: &[u8] = &[2];
