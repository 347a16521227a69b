//! A folder: a sorted list of its entries, and the contents of its files in the same order.
//!
//! Entries are sorted by the folder that holds them, and then by name. So a folder's own entries
//! lie together, and so does all that is below it. `docs/reference/format.md` gives the bytes.

mod list;
mod manifest;
mod units;
mod walk;

use std::ops::{AddAssign, Range};

pub use list::{Branch, Label, key_of};
pub use manifest::{Entry, FLAT_BYTES_MAX, Manifest};
use serde::{Deserialize, Serialize};
pub use units::Units;
pub use walk::Walk;

pub const ENTRIES_MAX: usize = 10_000_000;
/// Of the list before compression. It bounds the memory that a whole folder's names take.
pub const LIST_BYTES_MAX: u64 = 1 << 29;
pub const NAME_BYTES_MAX: usize = 255;
pub const PATH_BYTES_MAX: usize = 2048;
/// Of what [`key_of`] gives, where each slash takes two bytes.
pub(crate) const KEY_BYTES_MAX: usize = 2 * PATH_BYTES_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FolderError {
    #[error("the folder was made by a newer Lanternshelf")]
    Version,
    #[error("the folder's list of files is malformed")]
    Malformed,
    #[error("the folder's list of files gives counts or sizes that do not add up")]
    FalseCount,
    #[error("a name in the folder is empty, over 255 bytes, or could lead outside the folder")]
    BadName,
    #[error("two names in the folder collide or are out of order")]
    Collision,
    #[error("a path in the folder is over 2,048 bytes")]
    PathTooLong,
    #[error("the folder has over 10,000,000 entries or over 512 MiB of names")]
    TooLarge,
}

/// What a folder holds, or a stretch of the list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Entries directly inside the folder. For a stretch, directly inside the top.
    pub children: u64,
    /// Files and folders, at any depth.
    pub entries: u64,
    pub files: u64,
    pub bytes: u64,
}

/// One entry, as a reader finds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its place in the list, from 0.
    pub number: u64,
    /// Its names from the top down, joined by `/`. Not safe to print as it is.
    pub path: Vec<u8>,
    pub item: Item,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// These bytes of the publication.
    File(Range<u64>),
    Folder(Totals),
}

impl Totals {
    /// Of one entry alone, which has a `size` if it is a file.
    pub fn of_entry(size: Option<u64>, is_child: bool) -> Self {
        let (files, bytes) = (size.is_some().into(), size.unwrap_or(0));
        Self { children: is_child.into(), entries: 1, files, bytes }
    }

    /// What a subfolder with these totals adds to the folder above, besides itself.
    fn seen_from_above(self) -> Self {
        Self { children: 0, ..self }
    }
}

/// A sum that overflows stays past every limit.
impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.children = self.children.saturating_add(other.children);
        self.entries = self.entries.saturating_add(other.entries);
        self.files = self.files.saturating_add(other.files);
        self.bytes = self.bytes.saturating_add(other.bytes);
    }
}

impl Listed {
    /// The path of the folder that holds it, which is empty at the top.
    pub fn parent(&self) -> &[u8] {
        split(&self.path).0
    }

    pub fn name(&self) -> &[u8] {
        split(&self.path).1
    }

    /// A file's size, or `None` for a folder.
    pub fn size(&self) -> Option<u64> {
        match &self.item {
            Item::File(range) => Some(range.end - range.start),
            Item::Folder(_) => None,
        }
    }
}

/// The names in a path as someone gave it, with any `.` or further slashes left out.
pub fn names_in(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."))
}

/// A path's folder, and its last name.
pub fn split(path: &[u8]) -> (&[u8], &[u8]) {
    memchr::memrchr(b'/', path).map_or((&[], path), |at| (&path[..at], &path[at + 1..]))
}

/// The path of `name` in the folder `parent`.
pub fn join(parent: &[u8], name: &[u8]) -> Vec<u8> {
    if parent.is_empty() { name.into() } else { [parent, name].join(&b'/') }
}

fn check_name(name: &[u8]) -> Result<(), FolderError> {
    check_name_within(NAME_BYTES_MAX, name)
}

fn check_name_within(bytes_max: usize, name: &[u8]) -> Result<(), FolderError> {
    let escapes = matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0);
    if escapes || name.len() > bytes_max { Err(FolderError::BadName) } else { Ok(()) }
}
