//! A circuit, as state machines that touch no socket, thread or clock.
//!
//! ```text
//! client ── guard ── middle ── courier
//! └────── leg ───────┘└── tail ──┘
//! ```
//!
//! A leg lasts for as long as its client likes, and carries one tail after another. A courier sees
//! only a tail, and the middle times all of that: it begins and ends on the middle's beat, and has
//! a cell in every slot, whether or not the client is still there.
//!
//! [`Leg`] is the client's end, [`Anchor`] the middle and [`Tip`] the courier's end. A guard only
//! passes frames on, as does the [`usher`] that a visit has before its middle. A [`tether`] to that
//! lets a spare leg go on through another guard.
//! Only [`onion`] uses a cryptographic library or the system's randomness.

pub mod anchor;
pub mod leg;
pub mod message;
pub mod mux;
pub mod onion;
mod shape;
#[cfg(test)]
mod tests;
pub mod tether;
mod tip;
pub mod usher;
mod window;

pub use anchor::Anchor;
pub use leg::Leg;
pub use shape::{BEAT, Direction, Shape};
pub use tip::Tip;

/// The time on one machine, since any fixed moment. A middle's beats are multiples of its own.
pub type Time = std::time::Duration;

/// The body of a `Close` that lets the cells on their way down arrive. A `Close` answers it.
pub const DRAIN: &[u8] = &[2];

/// The body of a guard's `Close` that says that a spare leg's client has gone, and may resume it.
pub const CLIENT_GONE: &[u8] = &[3];

/// The other end broke the rules, or someone altered what it sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a circuit's rules were broken")]
pub struct Broken;
