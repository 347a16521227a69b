//! The defences that need Linux: an exact timer, short turns for threads, and held acknowledgements.

pub(crate) mod alarm;
pub(crate) mod rank;
pub(crate) mod starving;
pub(crate) mod window;
