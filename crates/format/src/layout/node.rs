//! A node of the index: where consecutive pieces of one level lie, and what opens each.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Fields, OpenError, Part, UNIT_BYTES, piece::Own, put_varying};
use crate::{
    folder::Label,
    hashing::Hash,
    stack::{Span, Stack},
    stripe::STRIPE_DATA_BYTES,
};

/// The most that a run takes besides its entries.
pub(super) const RUN_BYTES_MAX: usize = 1 + Stack::BYTES + 4 + 2;

/// A node's line for one piece.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) hash: Hash,
    pub(super) stored_bytes: u16,
    pub(super) content_bytes: u64,
    /// Only in a tree.
    pub(super) own: Option<Own>,
    /// Only in a tree's list.
    pub(super) label: Option<Box<Label>>,
}

/// Where a run of pieces starts.
#[derive(Clone, Copy)]
pub(super) enum Place {
    /// This far before the end of the root stack's used bytes. The root's name and the head's
    /// length both depend on the index, so the index can use neither.
    Root {
        from_end: u32,
    },
    Stack {
        stack: Stack,
        offset: u32,
    },
}

/// Checked pieces that follow each other. Those of a head may be of several levels.
pub struct Node(pub(super) Vec<Piece>);

/// What the index says about one piece.
#[derive(Clone)]
pub struct Piece {
    /// 0 for content. Any higher piece is a node of the level below it.
    pub level: u8,
    /// Tells it from the other pieces of its level.
    pub number: u64,
    pub span: Span,
    /// The bytes of the publication that it holds, or leads to.
    pub content: Range<u64>,
    /// What it holds or leads to of a tree's list.
    pub label: Option<Box<Label>>,
    pub(super) hash: Hash,
    pub(super) own: Option<Own>,
}

impl Entry {
    pub(super) fn encode(&self, level: u8, output: &mut Vec<u8>) {
        output.extend(self.hash);
        output.extend(self.stored_bytes.to_be_bytes());
        put_varying(&(self.content_bytes - implied(level, self.stored_bytes)), output);
        self.own.iter().for_each(|own| put_varying(own, output));
        self.label.iter().for_each(|label| put_varying(label, output));
    }

    fn decode(fields: &mut Fields, level: u8, part: Option<Part>) -> Result<Self, OpenError> {
        let (hash, stored_bytes) = (fields.array()?, u16::from_be_bytes(fields.array()?));
        let content_bytes = fields.varying::<u64>()?.saturating_add(implied(level, stored_bytes));
        let is_too_long = level == 0 && content_bytes > UNIT_BYTES as u64;
        if stored_bytes == 0 || content_bytes == 0 || is_too_long {
            return Err(OpenError::Malformed);
        }
        let own = part.map(|_| fields.varying()).transpose()?;
        let label = (part == Some(Part::List)).then(|| fields.varying()).transpose()?;
        Ok(Self { hash, stored_bytes, content_bytes, own, label })
    }
}

/// The part of a piece's content length that its entry need not state.
fn implied(level: u8, stored_bytes: u16) -> u64 {
    if level == 0 { stored_bytes.into() } else { 0 }
}

impl Place {
    pub(super) fn after(self, bytes: u32) -> Self {
        match self {
            Self::Root { from_end } => Self::Root { from_end: from_end - bytes },
            Self::Stack { stack, offset } => Self::Stack { stack, offset: offset + bytes },
        }
    }

    /// Appends the start of a run of `count` entries.
    pub(super) fn encode(self, count: usize, output: &mut Vec<u8>) {
        let offset = match self {
            Self::Root { from_end } => {
                output.push(0);
                from_end
            }
            Self::Stack { stack, offset } => {
                output.push(1);
                output.extend(stack.to_bytes());
                offset
            }
        };
        output.extend(offset.to_be_bytes());
        output.extend((count as u16).to_be_bytes());
    }
}

/// Reads runs to the end of `fields`. `entry` takes one entry, and gives its stored length too.
pub(super) fn decode_runs<T>(
    mut fields: Fields,
    root: &Span,
    mut entry: impl FnMut(&mut Fields) -> Result<(T, u16), OpenError>,
) -> Result<Vec<(T, Span)>, OpenError> {
    let mut entries = Vec::new();
    while !fields.0.is_empty() {
        let (stack, mut room) = decode_place(&mut fields, root)?;
        let count = u16::from_be_bytes(fields.array()?);
        if count == 0 {
            return Err(OpenError::Malformed);
        }
        for _ in 0..count {
            let (entry, stored_bytes) = entry(&mut fields)?;
            if usize::from(stored_bytes) > room.len() {
                return Err(OpenError::Malformed);
            }
            let bytes = room.start..room.start + u32::from(stored_bytes);
            room.start = bytes.end;
            entries.push((entry, Span { stack, bytes }));
        }
    }
    Ok(entries)
}

/// A run's stack, and the bytes of it that the run may fill.
fn decode_place(fields: &mut Fields, root: &Span) -> Result<(Stack, Range<u32>), OpenError> {
    match fields.array()? {
        [0] => {
            let from_end = u32::from_be_bytes(fields.array()?);
            let start = root.bytes.end.checked_sub(from_end).ok_or(OpenError::Malformed)?;
            Ok((root.stack, start..root.bytes.end))
        }
        [1] => {
            let stack = Stack::from_bytes(&fields.array()?).ok_or(OpenError::Malformed)?;
            Ok((stack, u32::from_be_bytes(fields.array()?)..STRIPE_DATA_BYTES as u32))
        }
        _ => Err(OpenError::Malformed),
    }
}

impl Node {
    /// Reads pieces of `level`, which must add up to `content`. Only a tree has a `part`.
    pub(super) fn decode(
        bytes: &[u8],
        (part, level): (Option<Part>, u8),
        mut content: Range<u64>,
        root: &Span,
    ) -> Result<Self, OpenError> {
        let entries = decode_runs(Fields(bytes), root, |fields| {
            let entry = Entry::decode(fields, level, part)?;
            let stored_bytes = entry.stored_bytes;
            Ok((entry, stored_bytes))
        })?;
        let piece = |(Entry { hash, content_bytes, own, label, .. }, span)| {
            let number = content.start;
            content.start = number.saturating_add(content_bytes);
            Piece { level, number, span, content: number..content.start, label, hash, own }
        };
        let pieces = entries.into_iter().map(piece).collect();
        if content.start == content.end { Ok(Self(pieces)) } else { Err(OpenError::Malformed) }
    }

    /// The highest level among its pieces.
    pub fn level(&self) -> u8 {
        self.0.iter().map(|piece| piece.level).max().unwrap_or(0)
    }

    /// Its pieces that hold, or lead to, any of the publication's `wanted` bytes.
    pub fn pieces(&self, wanted: &Range<u64>) -> Vec<Piece> {
        self.0.iter().filter(|piece| piece.overlaps(wanted)).cloned().collect()
    }
}

impl Piece {
    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.content.start.max(range.start) < self.content.end.min(range.end)
    }

    pub fn content_bytes(&self) -> u64 {
        self.content.end - self.content.start
    }
}
