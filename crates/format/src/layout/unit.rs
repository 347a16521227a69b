//! What a [`Writer`](super::Writer) takes for a tree: its content, already cut into units.
//!
//! The stream is [`UNITS_MARK`], and then each unit as a header and its bytes. It is never stored.

use std::mem;

use serde::{Deserialize, Serialize};

use super::{PIECE_BYTES, UNIT_BYTES, put_varying};
use crate::folder::{KEY_BYTES_MAX, Label};

/// A folder's stream that starts otherwise has a manifest of version 1, and is stored as a file is.
pub const UNITS_MARK: u8 = 2;
const HEADER_BYTES_MAX: usize = KEY_BYTES_MAX + 64;

/// The parts of a tree, in their order. The head has a node for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// The contents of the files, end to end.
    Files,
    /// The search index, less its last block.
    Search,
    /// That block, which the head thereby lists itself.
    SearchRoot,
    /// The names and sizes.
    List,
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Files, Self::Search, Self::SearchRoot, Self::List];
}

/// The header of some content that shares no piece with any other.
#[derive(Serialize, Deserialize)]
pub struct Unit {
    pub part: Part,
    /// Up to [`UNIT_BYTES`], and in the list up to [`PIECE_BYTES`].
    pub bytes: usize,
    /// For a leaf of the list.
    pub label: Option<Box<Label>>,
}

/// The stream is not one of units.
pub(super) struct BadUnit;

/// Takes a tree's stream in parts of any length, and leaves out its search index. What remains
/// comes of the source alone, whichever program has read it.
#[derive(Default)]
pub struct WithoutIndex {
    /// Less than a unit.
    rest: Vec<u8>,
}

impl WithoutIndex {
    /// `stream` goes on from the mark. Each whole unit that is not of the index is passed to `keep`.
    pub fn push(&mut self, stream: &[u8], mut keep: impl FnMut(&[u8])) {
        self.rest.extend_from_slice(stream);
        let mut rest = &self.rest[..];
        loop {
            let before = rest;
            match Unit::take(&mut rest) {
                Ok(Some((Unit { part: Part::Search | Part::SearchRoot, .. }, _))) => {}
                Ok(Some(_)) => keep(&before[..before.len() - rest.len()]),
                Ok(None) => break,
                // The writer refuses such a stream. Until then all of it counts.
                Err(BadUnit) => keep(mem::take(&mut rest)),
            }
        }
        self.rest = rest.to_vec();
    }
}

impl Unit {
    pub fn encode(&self) -> Vec<u8> {
        let mut header = Vec::new();
        put_varying(self, &mut header);
        header
    }

    /// Takes the first unit off `stream`, unless some of it is still to come.
    pub(super) fn take<'a>(stream: &mut &'a [u8]) -> Result<Option<(Self, &'a [u8])>, BadUnit> {
        let Ok((unit, mut rest)) = postcard::take_from_bytes::<Self>(stream) else {
            return if stream.len() < HEADER_BYTES_MAX { Ok(None) } else { Err(BadUnit) };
        };
        let bytes_max = match (unit.part, &unit.label) {
            (Part::List, Some(label)) if label.key.len() <= KEY_BYTES_MAX => PIECE_BYTES,
            (Part::List, _) | (_, Some(_)) => 0,
            _ => UNIT_BYTES,
        };
        if !(1..=bytes_max).contains(&unit.bytes) {
            return Err(BadUnit);
        }
        let Some(plain) = rest.split_off(..unit.bytes) else { return Ok(None) };
        *stream = rest;
        Ok(Some((unit, plain)))
    }
}
