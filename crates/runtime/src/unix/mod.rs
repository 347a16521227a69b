//! What Linux, macOS and Android do differently from Windows. `windows/` has the same items.

pub mod disk;
pub mod local;
mod marks;
pub(crate) mod process;
pub mod terminal;
