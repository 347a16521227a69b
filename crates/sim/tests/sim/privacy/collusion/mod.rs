//! Servers that work together try to name a reader or a reporter.

mod detours;
mod losses;
mod sightings;
mod steady;
mod visitors;
