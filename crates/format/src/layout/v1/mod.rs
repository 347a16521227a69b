//! The layout of versions 0.2 to 0.5: pieces of one length, each compressed with DEFLATE.
//!
//! Its writer only finishes a publish that those versions began, and have partly paid for.

mod writer;

pub use writer::Writer;

use super::{
    Fields, OpenError, PIECE_BYTES,
    node::{Node, Piece, Place, RUN_BYTES_MAX, decode_runs},
};
use crate::{
    hashing::Hash,
    stack::Span,
    stripe::{STRIPE_DATA_BYTES, looks_random},
};

/// The pieces that a node lists. Only the last node of a level lists fewer.
pub const FANOUT: u64 = 512;
/// As [`super::COMPRESSOR`], for [`deflate`].
pub const COMPRESSOR: &str = "miniz_oxide 0.9.1, level 6, if a sixteenth shorter";
const DEFLATE_LEVEL: u8 = 6;
const ENTRY_BYTES: usize = 32 + 2;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) hash: Hash,
    pub(super) stored_bytes: u16,
}

/// How many pieces `level` has in a file of `size` bytes.
fn pieces_at(level: u8, size: u64) -> u64 {
    size.div_ceil(width(level))
}

fn width(level: u8) -> u64 {
    PIECE_BYTES as u64 * FANOUT.pow(level.into())
}

/// The level whose pieces the head lists.
pub(super) fn top_level(size: u64) -> u8 {
    (0..2).find(|level| pieces_at(*level, size) <= FANOUT).unwrap_or(2)
}

/// Appends the run of `entries` that starts at `place`.
pub(super) fn encode_run(place: Place, entries: &[Entry], output: &mut Vec<u8>) {
    place.encode(entries.len(), output);
    for entry in entries {
        output.extend(entry.hash);
        output.extend(entry.stored_bytes.to_be_bytes());
    }
}

/// Reads node `number` of `level`. The file's `size` fixes how many pieces it must list.
pub(super) fn decode_node(
    fields: Fields,
    (level, number): (u8, u64),
    size: u64,
    root: &Span,
) -> Result<Node, OpenError> {
    let entries = decode_runs(fields, root, |fields| {
        let (hash, stored_bytes) = (fields.array()?, u16::from_be_bytes(fields.array()?));
        let is_sound = (1..=PIECE_BYTES).contains(&stored_bytes.into());
        is_sound.then_some((hash, stored_bytes)).ok_or(OpenError::Malformed)
    })?;
    let first = number * FANOUT;
    if entries.len() as u64 != pieces_at(level, size).saturating_sub(first).min(FANOUT) {
        return Err(OpenError::Malformed);
    }
    let piece = |(number, (hash, span))| {
        let content = number * width(level)..size.min((number + 1) * width(level));
        Piece { level, number, span, content, label: None, hash, own: None }
    };
    Ok(Node((first..).zip(entries).map(piece).collect()))
}

/// About how many bytes a compressed file with this `top` node takes. Past 8 GiB it does not tell.
pub(super) fn stored_bytes(top: &Node, root: &Span) -> Option<u64> {
    // A node's length shows how many stacks it names. It shares one with the next node.
    let further_stacks = |node: &Piece| {
        let listed = node.content_bytes().div_ceil(PIECE_BYTES as u64);
        let runs = node.span.bytes.len().saturating_sub(listed as usize * ENTRY_BYTES);
        runs.div_ceil(RUN_BYTES_MAX).saturating_sub(1) as u64
    };
    match top.level() {
        0 => Some(top.0.iter().map(|piece| piece.span.bytes.len() as u64).sum()),
        1 => {
            // The stack before the root may have any length.
            let halves = (2 * top.0.iter().map(further_stacks).sum::<u64>()).saturating_sub(1);
            Some(halves * STRIPE_DATA_BYTES as u64 / 2 + u64::from(root.bytes.end))
        }
        _ => None,
    }
}

/// The raw DEFLATE form of `plain`, if that is at least a sixteenth shorter. A smaller gain is
/// not worth losing the alignment of pieces with columns, which costs a second read for each.
pub(super) fn deflate(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() == PIECE_BYTES && looks_random(plain) {
        return None;
    }
    let packed = miniz_oxide::deflate::compress_to_vec(plain, DEFLATE_LEVEL);
    // A copy, because the compressor leaves half a piece of spare room, and thousands may wait.
    (packed.len() < plain.len() - plain.len() / 16).then(|| packed.as_slice().to_vec())
}

/// Never yields more than `plain_bytes`, whatever a hostile publisher stored.
pub(super) fn inflate(packed: &[u8], plain_bytes: usize) -> Result<Vec<u8>, OpenError> {
    let mut plain = vec![0; plain_bytes];
    let input = std::iter::once(packed);
    match miniz_oxide::inflate::decompress_slice_iter_to_slice(&mut plain, input, false, true) {
        Ok(len) if len == plain_bytes => Ok(plain),
        _ => Err(OpenError::Wrong),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_compressor_is_the_one_that_its_name_says() {
        let version = COMPRESSOR.split([' ', ',']).nth(1).unwrap();
        assert!(
            include_str!("../../../Cargo.toml").contains(&format!("miniz_oxide = \"={version}\""))
        );
        let mut outputs = blake3::Hasher::new();
        for alphabet in [1, 2, 26, 100, 160, 170, 180, 190, 255] {
            let mut plain = vec![0; PIECE_BYTES];
            blake3::Hasher::new().finalize_xof().fill(&mut plain);
            plain.iter_mut().for_each(|byte| *byte %= alphabet);
            outputs.update(&deflate(&plain).unwrap_or(plain));
        }
        let pinned = ("miniz_oxide 0.9.1, level 6, if a sixteenth shorter", "d0466ffc46395540");
        assert_eq!((COMPRESSOR, &outputs.finalize().to_hex()[..16]), pinned);
    }

    #[test]
    fn a_compressed_piece_takes_no_more_memory_than_its_length() {
        assert!(deflate(&[0; PIECE_BYTES]).unwrap().capacity() < 100);
    }
}
