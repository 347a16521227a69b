//! Finds and unpacks what is packed in a stream, so that our own secrets can be looked for there.
//!
//! It reads no table of contents. Each part is known by the bytes that it starts with, so the
//! stream may have any size and any format, may be damaged, and is read once.

mod base64;
mod parts;
mod secrets;
mod window;

pub use parts::for_each_part;
pub use secrets::{BareSecret, FIRST_BYTES, GAVE_UP, packs_secret};
