//! Hides a process's work from the fine timing of its packets (R7). All of it relies on Linux.

mod alarm;
pub(crate) mod gate;
pub(crate) mod intake;
pub(crate) mod naps;
pub(crate) mod rank;
mod wander;
pub(crate) mod window;
