//! One courier and its calls against real holders, with no circuits and no repair to hide a fault.

pub mod calls;
mod cold;
mod fleet;
mod reads;
mod slow_disks;
mod writes;
