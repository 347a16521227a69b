//! Finds and unpacks what is packed in a stream, so that our own secrets can be looked for there.
//!
//! It reads no table of contents. Each part is known by the bytes that it starts with, so the
//! stream may have any size and any format, may be damaged, and is read once.

mod attachments;
mod base64;
mod columns;
mod inner;
mod json;
mod lzma;
mod names;
mod parts;
mod runs;
mod secrets;
mod seven_zip;
mod sought;
mod unannounced;
mod uuencoding;
mod wide;
mod window;

pub use inner::{InnerName, Place, for_each_inner_name};
pub use names::{for_each_name, is_archive_name};
pub use parts::{for_each_part, has_mark, may_have_parts};
use secrets::ReadWith;
pub use secrets::{FIRST_BYTES, GAVE_UP, packs_secret};
pub use sought::Sought;
