//! Pages: the files that hold a feed's entries.
//!
//! Each post publishes one. It repeats the entries before it, so that one fetch shows the latest.

use std::{fmt, ops::Deref};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{NAME_BYTES_MAX, Pointer, decode, encode};
use crate::{FileKey, layout::OpenError};

/// The longest title, in bytes of UTF-8.
pub const TITLE_BYTES_MAX: usize = 1000;
/// The most independent copies of a story or a page.
pub const COPIES_MAX: usize = 24;
/// The most entries in a page.
pub const PAGE_ENTRIES_MAX: usize = 20;
/// The longest page.
pub const PAGE_BYTES_MAX: usize = 96 * 1024;

/// A page repeats older entries only up to this size, since a slow lane must upload it.
const REPEAT_BYTES_MAX: usize = 8 * 1024;
/// Keeps arithmetic on numbers and editions far from overflow.
pub(super) const NUMBER_MAX: u64 = 1 << 48;

/// The keys of one to [`COPIES_MAX`] copies of the same content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys(Vec<FileKey>);

/// One story in a feed. `Debug` leaves out the title (R15).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Random. It lets a poster recognise its entry after an answer was lost.
    pub id: [u8; 16],
    /// Any text at all: it is not yet safe for a page or a terminal.
    pub title: String,
    pub keys: Keys,
    /// The story's length, as its poster states it.
    pub size: u64,
    /// The number of an earlier entry that this one corrects.
    pub replaces: Option<u64>,
    /// When it appeared, in seconds since 1970. The page that adds it stores 0, and the link to
    /// that page has the time, so that no page shows how long its upload took.
    pub edition: u64,
}

/// The way to a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The number of the page's last entry.
    pub number: u64,
    /// When the page appeared.
    pub edition: u64,
    pub keys: Keys,
}

/// Consecutive entries, and the ways to older ones.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The feed's name. Any text at all.
    pub name: String,
    /// The number of the first of `entries`. A feed's numbers start at 1.
    pub first: u64,
    pub entries: Vec<Entry>,
    /// An older page that has entry `first - 1`, or leads to it.
    pub earlier: Option<Link>,
    /// In a page with several copies, the last such page before it.
    pub mirrored: Option<Link>,
}

impl Keys {
    /// `None` for no keys or too many.
    pub fn new(keys: Vec<FileKey>) -> Option<Self> {
        (1..=COPIES_MAX).contains(&keys.len()).then_some(Self(keys))
    }
}

impl Page {
    /// The page that adds one to [`PAGE_ENTRIES_MAX`] `entries` to a feed whose state is
    /// `pointer`. `newest` is the page that it points to, if that can be read.
    pub fn after(name: &str, pointer: &Pointer, newest: Option<Self>, entries: &[Entry]) -> Self {
        let (old, earlier) = newest.map_or((Vec::new(), None), |page| (page.entries, page.earlier));
        let mut bytes = encode(&entries).len();
        let fits = |entry: &&Entry| {
            bytes += encode(entry).len();
            bytes <= REPEAT_BYTES_MAX
        };
        let room = PAGE_ENTRIES_MAX.saturating_sub(entries.len());
        let repeated = old.iter().rev().take(room).take_while(fits).count();
        let first = pointer.last() + 1 - repeated as u64;
        // An old link is kept while it leaves no gap, so that walking back skips pages.
        let earlier = earlier.filter(|link| link.number + 1 >= first).or(pointer.newest.clone());
        let is_mirrored = entries.iter().any(|entry| entry.keys.len() > 1);
        Self {
            name: name.to_owned(),
            first,
            entries: [&old[old.len() - repeated..], entries].concat(),
            earlier: earlier.filter(|_| first > 1),
            mirrored: pointer.latest_mirrored().filter(|_| is_mirrored).cloned(),
        }
    }

    /// The content of the page's file.
    pub fn encode(&self) -> Vec<u8> {
        encode(self).to_vec()
    }

    /// Reads the content of the file that `link` names.
    pub fn decode(bytes: &[u8], link: &Link) -> Result<Self, OpenError> {
        let mut page: Self = decode(bytes)?;
        let is_sound = page.name.len() <= NAME_BYTES_MAX
            && (1..NUMBER_MAX).contains(&page.first)
            && (1..=PAGE_ENTRIES_MAX).contains(&page.entries.len())
            && page.last() == link.number
            // So every walk back ends.
            && page.earlier.iter().chain(&page.mirrored).all(|older| older.number < link.number)
            && page.numbered().all(|(number, entry)| entry.is_sound(number));
        for entry in page.entries.iter_mut().filter(|entry| entry.edition == 0) {
            entry.edition = link.edition;
        }
        if is_sound { Ok(page) } else { Err(OpenError::Malformed) }
    }

    /// The number of the last entry.
    pub fn last(&self) -> u64 {
        self.first + self.entries.len() as u64 - 1
    }

    /// Each entry with its number, oldest first.
    pub fn numbered(&self) -> impl Iterator<Item = (u64, &Entry)> {
        (self.first..).zip(&self.entries)
    }
}

impl Entry {
    /// Whether both are one entry. A post that was tried again may appear in two editions.
    pub fn is_same(&self, other: &Self) -> bool {
        *self == Self { edition: self.edition, ..other.clone() }
    }

    fn is_sound(&self, number: u64) -> bool {
        self.title.len() <= TITLE_BYTES_MAX
            && self.replaces.is_none_or(|old| (1..number).contains(&old))
    }
}

impl From<FileKey> for Keys {
    fn from(key: FileKey) -> Self {
        Self(vec![key])
    }
}

impl Deref for Keys {
    type Target = [FileKey];

    fn deref(&self) -> &[FileKey] {
        &self.0
    }
}

/// One string of bytes: the bodies of the keys, end to end.
impl Serialize for Keys {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bodies: Vec<u8> = self.0.iter().flat_map(|key| key.body().to_vec()).collect();
        serializer.serialize_bytes(&bodies)
    }
}

impl<'de> Deserialize<'de> for Keys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bodies = bytes::Bytes::deserialize(deserializer)?;
        let keys: Option<_> = bodies.chunks(FileKey::BODY_BYTES).map(FileKey::from_body).collect();
        keys.and_then(Self::new).ok_or_else(|| D::Error::custom("not a list of file keys"))
    }
}

impl fmt::Debug for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Entry")
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Page")
    }
}
