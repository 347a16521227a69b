//! Whether content that may have changed can go on from an earlier try's checkpoint.
//!
//! Going on keeps the salt, and the key gives the salt away. With it, a courier that kept an old
//! upload could test guesses at the bytes in it, such as a name that has since been struck out. So
//! the content must still begin with all that was sent, and otherwise starts afresh.
//!
//! Only a folder's search index may differ, since another version reads the same files otherwise.
//! Each piece of a tree has a salt of its own, so its key tests no guess at the old index.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shelf_format::layout::{Kind, UNITS_MARK, WithoutIndex};

use super::checkpoint::Records;

/// What a publish can use of the tries before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reuse {
    /// All but this many paid stacks, which ended the content as it was, or held another index.
    AllBut(u32),
    Nothing,
}

impl Reuse {
    pub const ALL: Self = Self::AllBut(0);
}

/// The length of a stream's start, and its hash.
type Prefix = (u64, [u8; 32]);
/// A record is padded with zeros.
const NO_PREFIX: Prefix = (0, [0; 32]);

/// What the content was when one load was made.
#[derive(Clone, Copy)]
pub(super) struct Sent {
    /// What had been read. The load depends on nothing later.
    content: Prefix,
    /// The same without the search index. Only a tree has it, and only from version 0.9 on.
    source: Option<Prefix>,
    name: [u8; 32],
    place: Place,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Body = 0,
    /// Cut once the content had ended, so it depends on its size and its name's length.
    End = 1,
    /// It holds the name.
    Root = 2,
}

/// Takes content from its start, and compares it with all that a checkpoint says was sent.
pub struct Likeness {
    content: Comparison,
    /// While the content may be a tree whose index is free to differ.
    source: Option<(WithoutIndex, Comparison)>,
    name: [u8; 32],
    is_renamed: bool,
    /// The most that an earlier try had read when it made a load.
    bytes_sent: u64,
    /// Whether a key may have been given out. Its readers must learn nothing of more content.
    was_saved: bool,
    /// The paid loads that are not of the body.
    paid_ends: Vec<Sent>,
}

/// Checks that a stream begins with each of some prefixes.
struct Comparison {
    read: blake3::Hasher,
    /// Those that are still to be reached.
    ahead: BTreeSet<Prefix>,
    differs: bool,
}

impl Likeness {
    pub fn to_checkpoint(saved: &[u8], name: &str, kind: Kind) -> Self {
        Self::to(&Records::in_file(saved), name, kind)
    }

    pub(super) fn to(records: &Records, name: &str, kind: Kind) -> Self {
        let (name, sent) = (*blake3::hash(name.as_bytes()).as_bytes(), records.sent());
        let loads = || sent.iter().map(|(it, _)| it);
        let paid_ends = sent.iter().filter(|(it, is_paid)| *is_paid && it.place != Place::Body);
        let bytes_sent = loads().map(|it| it.content.0).max();
        let may_differ = kind == Kind::Folder && !records.has_v1_layout();
        let source = Comparison::with(loads().filter_map(|it| it.source));
        Self {
            content: Comparison::with(loads().map(|it| it.content)),
            source: may_differ.then(|| (WithoutIndex::default(), source)),
            name,
            is_renamed: loads().any(|it| it.place == Place::Root && it.name != name),
            bytes_sent: bytes_sent.unwrap_or(0),
            was_saved: records.was_saved() && bytes_sent.is_some(),
            paid_ends: paid_ends.map(|(it, _)| *it).collect(),
        }
    }

    /// Takes the next part of the content.
    pub fn push(&mut self, part: &[u8]) {
        let mut units = part;
        if self.content.read.count() == 0
            && units.split_off_first().is_some_and(|mark| *mark != UNITS_MARK)
        {
            self.source = None;
        }
        self.content.push(part);
        if let Some((without_index, source)) = &mut self.source {
            without_index.push(units, |unit| source.push(unit));
        }
    }

    /// Whether more content could change [`Self::reuse`] or [`Self::needs_rehearsal`].
    pub fn needs_more(&self) -> bool {
        let is_source_alike = self.source.as_ref().is_some_and(|it| !it.1.is_ruled_out(true));
        let is_settled = match self.content.differs {
            true => is_source_alike,
            // One more byte shows that the content no longer ends where it did.
            false => self.is_longer(),
        };
        !self.is_ruled_out(false) && !is_settled
    }

    /// Whether the content differs, but perhaps only in its index. A [`Rehearsal`](super::Rehearsal)
    /// then says what can be used. Ask once the content has ended, or no more is needed.
    pub fn needs_rehearsal(&self) -> bool {
        self.content.is_ruled_out(true) && !self.is_ruled_out(true)
    }

    /// Ask once the content has ended, or no more is needed.
    pub fn reuse(&self) -> Reuse {
        if self.is_ruled_out(true) || self.needs_rehearsal() {
            return Reuse::Nothing;
        }
        let size = self.content.read.count();
        let is_stale = |it: &&Sent| (it.content.0, it.name) != (size, self.name);
        Reuse::AllBut(self.paid_ends.iter().filter(is_stale).count() as u32)
    }

    pub(super) fn is_ruled_out(&self, has_ended: bool) -> bool {
        let has_other_source = self.source.as_ref().is_none_or(|it| it.1.is_ruled_out(has_ended));
        self.is_renamed
            || self.was_saved && self.is_longer()
            || self.content.is_ruled_out(has_ended) && has_other_source
    }

    fn is_longer(&self) -> bool {
        self.content.read.count() > self.bytes_sent
    }

    /// The note for a load that is made now.
    pub(super) fn sent(&self, place: Place) -> Sent {
        let source = self.source.as_ref().map(|(_, source)| source.so_far());
        Sent { content: self.content.so_far(), source, name: self.name, place }
    }
}

impl Comparison {
    fn with(prefixes: impl Iterator<Item = Prefix>) -> Self {
        let mut new =
            Self { read: blake3::Hasher::new(), ahead: prefixes.collect(), differs: false };
        new.push(&[]);
        new
    }

    fn push(&mut self, mut part: &[u8]) {
        while let Some(&(bytes, hash)) = self.ahead.first()
            && let Some(before) = part.split_off(..(bytes - self.read.count()) as usize)
        {
            self.differs |= self.read.update(before).finalize() != hash;
            self.ahead.pop_first();
        }
        self.read.update(part);
    }

    fn is_ruled_out(&self, has_ended: bool) -> bool {
        self.differs || has_ended && !self.ahead.is_empty()
    }

    fn so_far(&self) -> Prefix {
        (self.read.count(), self.read.finalize().into())
    }
}

impl Sent {
    /// Whether it says what the source was, whatever its index.
    pub(super) fn names_its_source(&self) -> bool {
        self.source.is_some()
    }

    pub(super) fn to_bytes(self) -> Vec<u8> {
        let encode = |(bytes, hash): Prefix| [&bytes.to_be_bytes()[..], &hash].concat();
        let source = encode(self.source.unwrap_or(NO_PREFIX));
        [&encode(self.content)[..], &self.name, &[self.place as u8], &source].concat()
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (content, rest) = split_prefix(bytes)?;
        let (name, rest) = rest.split_first_chunk()?;
        let (place, rest) = rest.split_first()?;
        let place = *[Place::Body, Place::End, Place::Root].get(usize::from(*place))?;
        let source = Some(split_prefix(rest)?.0).filter(|it| *it != NO_PREFIX);
        Some(Self { content, source, name: *name, place })
    }
}

fn split_prefix(bytes: &[u8]) -> Option<(Prefix, &[u8])> {
    let (count, rest) = bytes.split_first_chunk()?;
    let (hash, rest) = rest.split_first_chunk()?;
    Some(((u64::from_be_bytes(*count), *hash), rest))
}
