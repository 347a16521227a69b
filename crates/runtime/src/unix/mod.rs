//! What Linux, macOS and Android do differently from Windows. `windows/` has the same items.

pub mod disk;
mod folder;
pub mod local;
#[cfg(target_os = "macos")]
mod macos_lists;
mod marks;
mod naming;
pub(crate) mod process;
pub mod terminal;
