//! Pages: the files that hold a feed's entries.
//!
//! Each post publishes one. It repeats the entries before it, so that one fetch shows the latest.

use std::{fmt, ops::Deref};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Label, NAME_BYTES_MAX, ShortHash, decode, encode, notice::POINTER_BYTES_MAX, v1};
use crate::{FileKey, hashing, layout::OpenError};

/// The longest title, in bytes of UTF-8.
pub const TITLE_BYTES_MAX: usize = 1000;
/// The most independent copies of a story or a page.
pub const COPIES_MAX: usize = 24;
/// The most entries in a page.
pub const PAGE_ENTRIES_MAX: usize = 20;
/// The longest page.
pub const PAGE_BYTES_MAX: usize = 160 * 1024;

/// A page repeats older entries only up to this size, since a slow lane must upload it.
const REPEAT_BYTES_MAX: usize = 8 * 1024;
/// Keeps arithmetic on numbers and release times far from overflow.
const NUMBER_MAX: u64 = 1 << 48;
/// The most links to other branches in a page or a pointer.
const MERGED_MAX: usize = 20;
/// The high half of a `moved_from` whose low half is a full hash.
const FULL_HASH_TAG: u64 = 1 << 17;

/// The keys of one to [`COPIES_MAX`] copies of the same content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys(Vec<FileKey>);

/// One story in a feed. `Debug` leaves out the title (R15).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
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
    /// The [short hash](Self::short_hash) of the entry that it corrects, since a fork can give two
    /// one number.
    pub replaced_mark: Option<ShortHash>,
    /// The number that it had first, unconfirmed, if another entry turned out to have that too.
    /// Or, above all numbers, the full hash of the entry that it corrects: see [`Self::name_target`].
    pub moved_from: Option<u64>,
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
    /// The pages of other branches, whose numbers may be these entries' too.
    pub merged: Vec<Link>,
}

/// The ways to all of a feed's pages, which a notice holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    /// `None` for a feed that was closed before its first entry.
    pub newest: Option<Link>,
    /// The latest page that has several copies, unless that is `newest`. Then this is its first
    /// copy again, which keeps the room for the next page's link paid for.
    pub mirrored: Option<Link>,
    /// The pages of other branches, until a page links to them.
    pub merged: Vec<Link>,
}

impl Keys {
    /// `None` for no keys or too many.
    pub fn new(keys: Vec<FileKey>) -> Option<Self> {
        (1..=COPIES_MAX).contains(&keys.len()).then_some(Self(keys))
    }
}

impl Pointer {
    /// The pointer that leads to all that `pointers` do. Numbers go on from the longest branch.
    pub fn merging(mut pointers: Vec<Self>) -> Self {
        pointers.sort_by_key(|it| std::cmp::Reverse(it.last()));
        let mut this = pointers.first().cloned().unwrap_or_default();
        let newest = pointers.iter().flat_map(|it| it.newest.iter().chain(&it.merged));
        for link in newest.chain(pointers.iter().flat_map(|it| &it.mirrored)) {
            if this.links().all(|it| it.keys[0] != link.keys[0]) {
                this.merged.push(link.clone());
            }
        }
        this
    }

    /// The number of the newest entry.
    pub fn last(&self) -> u64 {
        self.newest.as_ref().map_or(0, |link| link.number)
    }

    /// Whether readers would accept a page that follows it.
    pub fn can_advance(&self) -> bool {
        self.last() < NUMBER_MAX - 1
            && self.merged.len() <= MERGED_MAX
            && self.links().all(|it| it.number <= self.last())
    }

    /// The latest page that has several copies.
    pub fn latest_mirrored(&self) -> Option<&Link> {
        self.newest.as_ref().filter(|link| link.keys.len() > 1).or(self.mirrored.as_ref())
    }

    /// The pointer to `page`, which was made [after](Page::after) this one.
    pub fn advanced(&self, page: Link) -> Self {
        let mirrored = match page.keys.len() {
            1 => self.latest_mirrored().cloned(),
            _ => Some(Link { keys: page.keys[0].clone().into(), ..page }),
        };
        Self { newest: Some(page), mirrored, merged: Vec::new() }
    }

    /// The same, less as many copies as a notice has no room for. Only branches make it too long.
    pub(super) fn fitted(&self) -> Self {
        let mut this = self.clone();
        while encode(&this).len() > POINTER_BYTES_MAX {
            let Self { newest, mirrored, merged } = &mut this;
            let links = newest.iter_mut().chain(mirrored).chain(merged);
            let copied = links.map(|it| &mut it.keys.0).filter(|it| it.len() > 1);
            let Some(most) = copied.max_by_key(|it| it.len()) else { break };
            most.pop();
        }
        this
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        self.newest.iter().chain(&self.mirrored).chain(&self.merged)
    }
}

impl Page {
    /// The page that adds one to [`PAGE_ENTRIES_MAX`] `entries` to a feed whose state is
    /// `pointer`. `newest` is the page that it points to, if that can be read.
    pub fn after(name: &str, pointer: &Pointer, newest: Option<&Self>, entries: &[Entry]) -> Self {
        // Readers stop at a page that has the numbers they want, so it links to every branch among them.
        let mut branches = newest.map_or(Vec::new(), |page| page.merged.clone());
        branches.retain(|it| !pointer.merged.contains(it));
        let has_room = branches.len() + pointer.merged.len() <= MERGED_MAX;
        let old = newest.filter(|_| has_room).map_or(&[][..], |page| &page.entries);
        let mut bytes = encode(&entries).len();
        let fits = |entry: &&Entry| {
            bytes += encode(entry).len();
            bytes <= REPEAT_BYTES_MAX
        };
        let room = PAGE_ENTRIES_MAX.saturating_sub(entries.len());
        let repeated = old.iter().rev().take(room).take_while(fits).count();
        let first = pointer.last() + 1 - repeated as u64;
        let (carried, left): (Vec<_>, _) = branches.into_iter().partition(|it| it.number >= first);
        // The newest page is skipped while its own link leaves no gap, and no branch needs it.
        let skipped = newest.filter(|_| left.is_empty()).map(|it| it.earlier.clone());
        let skipped = skipped.filter(|link| link.as_ref().map_or(0, |it| it.number) + 1 >= first);
        let is_mirrored = entries.iter().any(|entry| entry.keys.len() > 1);
        Self {
            name: name.to_owned(),
            first,
            entries: [&old[old.len() - repeated..], entries].concat(),
            earlier: skipped.unwrap_or_else(|| pointer.newest.clone()),
            mirrored: pointer.latest_mirrored().filter(|_| is_mirrored).cloned(),
            merged: [&pointer.merged[..], &carried].concat(),
        }
    }

    /// The content of the page's file.
    pub fn encode(&self) -> Vec<u8> {
        encode(self).to_vec()
    }

    /// Reads the content of the file that `link` names.
    pub fn decode(bytes: &[u8], link: &Link) -> Result<Self, OpenError> {
        let mut page: Self = decode::<v1::Page, _>(bytes)?;
        let mut links = page.earlier.iter().chain(&page.mirrored).chain(&page.merged);
        let is_sound = page.name.len() <= NAME_BYTES_MAX
            && is_sound(page.first, &page.entries)
            && page.last() == link.number
            && page.merged.len() <= MERGED_MAX
            // So every walk back ends.
            && links.all(|older| older.number < link.number);
        page.entries.iter_mut().for_each(|entry| entry.date(link.edition));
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
    /// One that corrects nothing, as the page that adds it has it.
    pub fn new(title: String, keys: Keys, size: u64) -> Self {
        Self {
            title,
            keys,
            size,
            replaces: None,
            edition: 0,
            replaced_mark: None,
            moved_from: None,
        }
    }

    /// Whether both are one entry, given one number. A post that was tried twice may appear at two
    /// release times, and with other further copies.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.title, &self.keys[0], self.size, self.replaces)
            == (&other.title, &other.keys[0], other.size, other.replaces)
            && self.corrected().zip(other.corrected()).is_none_or(|(a, b)| a.agrees_with(&b))
    }

    /// Whether they also list the same copies.
    pub fn is_same(&self, other: &Self) -> bool {
        self.is_like(other) && self.keys == other.keys
    }

    /// For two that are [alike](Self::is_like), of which version 0.6 may have stored one without
    /// its target's short hash. What is kept of them must not depend on which was read first.
    pub fn take_target_hash_from(&mut self, other: &Self) {
        self.replaced_mark = self.replaced_mark.or(other.target_hash());
    }

    /// Whether this, as entry `number`, is where `old` has moved to from `old_number`.
    pub fn is_move_of(&self, number: u64, old: &Self, old_number: u64) -> bool {
        self.has_left(old_number, number) && self.is_like(old)
    }

    pub(super) fn has_left(&self, old_number: u64, number: u64) -> bool {
        self.moved_from.is_some_and(|from| (from..number).contains(&old_number))
    }

    /// The entry that it corrects.
    pub fn corrected(&self) -> Option<Label> {
        self.replaces.map(|number| Label { number, mark: self.target_hash() })
    }

    /// Names `old` as what it corrects. Version 0.6 must find the short hash, or it goes on showing
    /// `old` as current. So a full hash goes where that version copies it and takes no notice.
    pub fn name_target(&mut self, old: &Self) {
        let full =
            self.replaced_mark.replace(old.short_hash()).filter(|it| *it != old.short_hash());
        self.moved_from = full.map(|it| FULL_HASH_TAG << 32 | u64::from(u32::from_be_bytes(it)));
    }

    /// Whether `moved_from` is free for a number.
    pub fn can_move(&self) -> bool {
        self.moved_from.is_none_or(|it| it >> 32 != FULL_HASH_TAG)
    }

    fn target_hash(&self) -> Option<ShortHash> {
        let full = self.moved_from.filter(|_| !self.can_move());
        full.map(|it| (it as u32).to_be_bytes()).or(self.replaced_mark)
    }

    /// Tells it from another entry with its number.
    pub fn short_hash(&self) -> ShortHash {
        let hash =
            hashing::Label::EntryMark.hash(&[&self.keys[0].body()[..], self.title.as_bytes()]);
        *hash.first_chunk().expect("a hash has 32 bytes")
    }

    /// Tells it even from one with the same number, title and key, which corrects another entry.
    pub(super) fn full_hash(&self) -> ShortHash {
        self.hash_as_correction_of(self.corrected())
    }

    /// Whether a poster can have meant it by `short_hash`, even one that read it without its target's.
    pub(super) fn answers_to(&self, short_hash: ShortHash) -> bool {
        let mut targets = [self.corrected(), self.replaces.map(Label::from)].into_iter();
        short_hash == self.short_hash()
            || targets.any(|it| short_hash == self.hash_as_correction_of(it))
    }

    fn hash_as_correction_of(&self, target: Option<Label>) -> ShortHash {
        let hash =
            hashing::Label::EntryMark.hash(&[&encode(&(self.short_hash(), self.size, target))]);
        *hash.first_chunk().expect("a hash has 32 bytes")
    }

    pub(super) fn date(&mut self, release_time: u64) {
        self.edition = if self.edition == 0 { release_time } else { self.edition };
    }
}

/// Whether `entries` can be those from number `first` on.
pub(super) fn is_sound(first: u64, entries: &[Entry]) -> bool {
    let is_sound = |(number, entry): (u64, &Entry)| {
        entry.title.len() <= TITLE_BYTES_MAX
            && entry.replaces.is_none_or(|old| (1..number).contains(&old))
    };
    (1..NUMBER_MAX).contains(&first)
        && (1..=PAGE_ENTRIES_MAX).contains(&entries.len())
        && (first..).zip(entries).all(is_sound)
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
