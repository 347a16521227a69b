//! Servers that work together try to name a reader or a reporter.

mod detours;
mod losses;
mod moves;
mod sightings;
mod steady;
mod visitors;
