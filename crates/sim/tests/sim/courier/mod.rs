//! One courier and its calls against real holders, with no circuits and no repair to hide a fault.

pub mod calls;
mod fleet;
mod reads;
mod writes;
