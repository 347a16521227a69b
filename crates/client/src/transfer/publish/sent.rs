//! Whether content that may have changed can go on from an earlier try's checkpoint.
//!
//! Going on keeps the salt, and the key gives the salt away. With it, a courier that kept an old
//! upload could test guesses at the bytes in it, such as a name that has since been struck out. So
//! the content must still begin with all that was sent, and otherwise starts afresh.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::checkpoint::Records;

/// What a publish can use of the tries before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reuse {
    /// All but this many paid stacks, which ended the content as it was.
    AllBut(u32),
    Nothing,
}

impl Reuse {
    pub const ALL: Self = Self::AllBut(0);
}

/// What the content was when one load was made.
#[derive(Clone, Copy)]
pub(super) struct Sent {
    /// How much had been read, and its hash. The load depends on nothing later.
    bytes: u64,
    content: [u8; 32],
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
    content: blake3::Hasher,
    name: [u8; 32],
    /// The lengths and hashes that are still to be reached.
    ahead: BTreeSet<(u64, [u8; 32])>,
    /// The size, if a key may have been given out. Its readers must learn nothing of more.
    bytes_max: u64,
    /// The paid loads that are not of the body.
    paid_ends: Vec<Sent>,
    differs: bool,
}

impl Likeness {
    pub fn to_checkpoint(saved: &[u8], name: &str) -> Self {
        Self::to(&Records::in_file(saved), name)
    }

    pub(super) fn to(records: &Records, name: &str) -> Self {
        let (name, sent) = (*blake3::hash(name.as_bytes()).as_bytes(), records.sent());
        let ahead = BTreeSet::from_iter(sent.iter().map(|(it, _)| (it.bytes, it.content)));
        let paid_ends = sent.iter().filter(|(it, is_paid)| *is_paid && it.place != Place::Body);
        let mut likeness = Self {
            content: blake3::Hasher::new(),
            name,
            bytes_max: ahead.last().filter(|_| records.was_saved()).map_or(u64::MAX, |it| it.0),
            ahead,
            paid_ends: paid_ends.map(|(it, _)| *it).collect(),
            differs: sent.iter().any(|(it, _)| it.place == Place::Root && it.name != name),
        };
        likeness.push(&[]);
        likeness
    }

    /// Takes the next part of the content.
    pub fn push(&mut self, mut part: &[u8]) {
        while let Some(&(bytes, hash)) = self.ahead.first()
            && let Some(before) = part.split_off(..(bytes - self.content.count()) as usize)
        {
            self.differs |= self.content.update(before).finalize() != hash;
            self.ahead.pop_first();
        }
        self.differs |= self.content.update(part).count() > self.bytes_max;
    }

    /// Whether more content could change [`Self::reuse`].
    pub fn needs_more(&self) -> bool {
        !self.differs && !self.ahead.is_empty()
    }

    /// For content of `size` bytes in all, once it has ended or no more is needed.
    pub fn reuse(&self, size: u64) -> Reuse {
        if self.is_ruled_out(true) || size > self.bytes_max {
            return Reuse::Nothing;
        }
        let stale = self.paid_ends.iter().filter(|it| (it.bytes, it.name) != (size, self.name));
        Reuse::AllBut(stale.count() as u32)
    }

    pub(super) fn is_ruled_out(&self, has_ended: bool) -> bool {
        self.differs || has_ended && !self.ahead.is_empty()
    }

    /// The note for a load that is made now.
    pub(super) fn sent(&self, place: Place) -> Sent {
        let (bytes, content) = (self.content.count(), self.content.finalize().into());
        Sent { bytes, content, name: self.name, place }
    }
}

impl Sent {
    pub(super) fn to_bytes(self) -> Vec<u8> {
        [&self.bytes.to_be_bytes()[..], &self.content, &self.name, &[self.place as u8]].concat()
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (count, rest) = bytes.split_first_chunk()?;
        let (content, rest) = rest.split_first_chunk()?;
        let (name, rest) = rest.split_first_chunk()?;
        let place = *[Place::Body, Place::End, Place::Root].get(usize::from(*rest.first()?))?;
        Some(Self { bytes: u64::from_be_bytes(*count), content: *content, name: *name, place })
    }
}
