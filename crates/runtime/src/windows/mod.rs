//! What Windows does differently from Unix. `unix/` has the same items, and documents them.

#![allow(unsafe_code, reason = "the standard library wraps none of these calls")]

mod access;
pub mod disk;
mod folder;
pub mod local;
pub(crate) mod process;
pub mod terminal;

use std::{ffi::OsStr, io, os::windows::ffi::OsStrExt};

/// `text` as Windows takes it: UTF-16, with a zero at the end.
fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// Most calls return zero on failure.
fn check(returned: i32) -> io::Result<()> {
    if returned == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
