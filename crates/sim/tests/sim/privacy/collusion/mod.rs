//! Servers that work together try to name a reader or a reporter.

mod sightings;
mod steady;
mod visitors;
