//! Hides a process's work from the fine timing of its packets (R7).

pub(crate) mod gate;
pub(crate) mod intake;
#[cfg(target_os = "linux")]
mod linux;
pub(crate) mod naps;
#[cfg(not(target_os = "linux"))]
mod portable;

#[cfg(target_os = "linux")]
pub(crate) use linux::{alarm, rank, starving, window};
#[cfg(not(target_os = "linux"))]
pub(crate) use portable::{alarm, rank, starving, window};
use shelf_net::wander;
