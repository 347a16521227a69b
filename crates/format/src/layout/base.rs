//! An earlier edition of a tree, whose pieces a new one may name in place of storing them.
//!
//! A piece is taken only if all of it hashes as bytes of the new edition do. So whatever the new key
//! opens is the new edition's own, however the files or the search index have changed.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use super::{
    node::{Entry, Piece, Place},
    piece::Print,
};
use crate::{Stack, StripeName};

/// A hostile base could give all its pieces one print.
const CANDIDATES_MAX: usize = 2;

/// The pieces of an earlier edition. It opens as much as that edition's key.
#[derive(Default, Serialize, Deserialize)]
pub struct Base {
    stacks: Vec<[StripeName; 3]>,
    /// Those of one level are in the order of their content.
    pieces: Vec<Held>,
    #[serde(skip)]
    by_print: OnceLock<Vec<(Print, usize)>>,
}

#[derive(Serialize, Deserialize)]
struct Held {
    entry: Entry,
    stack: u32,
    offset: u32,
}

impl Base {
    /// Adds a piece of any level. One that is not of a tree cannot be passed on.
    pub fn add(&mut self, piece: &Piece) {
        if piece.own.is_none() {
            return;
        }
        if self.stacks.last() != Some(piece.span.stack.stripes()) {
            self.stacks.push(*piece.span.stack.stripes());
        }
        let entry = Entry {
            hash: piece.hash,
            stored_bytes: piece.span.bytes.len() as u16,
            content_bytes: piece.content_bytes(),
            own: piece.own,
            label: None,
        };
        let stack = self.stacks.len() as u32 - 1;
        self.pieces.push(Held { entry, stack, offset: piece.span.bytes.start });
        self.by_print.take();
    }

    /// How many pieces it has.
    pub fn count(&self) -> usize {
        self.pieces.len()
    }

    /// The number of a piece that is `plain`. Of several it prefers the first `from` on, so that
    /// a run of pieces stays one, and its node the same, even if the content is in the tree twice.
    pub(super) fn find(&self, level: u8, plain: &[u8], print: Print, from: usize) -> Option<usize> {
        let by_print = self.by_print.get_or_init(|| {
            let prints =
                self.pieces.iter().zip(0..).filter_map(|(it, at)| Some((it.entry.own?.print, at)));
            let mut prints = Vec::from_iter(prints);
            prints.sort_unstable();
            prints
        });
        let candidates = |from| {
            let later = &by_print[by_print.partition_point(|it| *it < (print, from))..];
            later.iter().take(CANDIDATES_MAX).filter(|it| it.0 == print).map(|it| it.1)
        };
        candidates(from).chain(candidates(0)).find(|&number| {
            let entry = self.entry(number);
            (level > 0 || entry.content_bytes == plain.len() as u64)
                && entry.own.is_some_and(|own| own.hash(level, plain) == entry.hash)
        })
    }

    pub(super) fn entry(&self, number: usize) -> &Entry {
        &self.pieces[number].entry
    }

    pub(super) fn place(&self, number: usize) -> Place {
        Place::Stack { stack: self.stack(number), offset: self.pieces[number].offset }
    }

    pub(super) fn stack(&self, number: usize) -> Stack {
        Stack::new(self.stacks[self.pieces[number].stack as usize]).expect("it was a stack")
    }

    /// Whether piece `next` starts in its stack where piece `last` ends.
    pub(super) fn follows(&self, last: usize, next: usize) -> bool {
        let (last, next) = (&self.pieces[last], &self.pieces[next]);
        self.stacks[last.stack as usize] == self.stacks[next.stack as usize]
            && last.offset + u32::from(last.entry.stored_bytes) == next.offset
    }
}
