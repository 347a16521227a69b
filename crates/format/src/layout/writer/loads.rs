//! Packs sealed pieces into loads, and remembers where each went.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{
    layout::{PIECE_BYTES, node::Place},
    stack::Stack,
    stripe::STRIPE_DATA_BYTES,
};

/// The root is given this much where it fits: about a round trip of a visit. It takes more
/// only to save a stack, because a publish ends with the root's upload.
const ROOT_BYTES: usize = 15 * PIECE_BYTES;

/// A piece's *position* is the length of all that were added before it.
#[derive(Default)]
pub(super) struct Loads {
    /// Pieces that are in no load yet.
    waiting: VecDeque<Vec<u8>>,
    waiting_bytes: usize,
    /// The position of the first of those.
    cut_bytes: u64,
    /// The position at which each load starts, and each share of the root.
    cuts: Vec<(u64, Cut)>,
    count: usize,
    /// The stacks of the first loads.
    stacks: Vec<Stack>,
    /// The end of the root stack, which grows towards the head.
    pub(super) root: Vec<u8>,
}

#[derive(Clone, Copy)]
enum Cut {
    Load(usize),
    Root { from_end: u32 },
}

impl Loads {
    /// Returns the piece's position.
    pub(super) fn add(&mut self, sealed: Vec<u8>) -> u64 {
        let position = self.cut_bytes + self.waiting_bytes as u64;
        self.waiting_bytes += sealed.len();
        self.waiting.push_back(sealed);
        position
    }

    /// A stack's worth stays behind, because the root may take it.
    pub(super) fn cut_full(&mut self) -> Option<Bytes> {
        (self.waiting_bytes >= 2 * STRIPE_DATA_BYTES).then(|| self.cut(0))
    }

    /// Cuts all that waits. What is in no load goes in the root, which keeps `reserved` bytes free.
    pub(super) fn cut_all(&mut self, reserved: usize) -> Vec<Bytes> {
        let room = STRIPE_DATA_BYTES.saturating_sub(self.root.len() + reserved);
        let cut = || (self.waiting_bytes > room).then(|| self.cut(room.min(ROOT_BYTES)));
        let loads = std::iter::from_fn(cut).collect();
        self.root.splice(..0, self.waiting.make_contiguous().concat());
        self.cuts.push((self.cut_bytes, Cut::Root { from_end: self.root.len() as u32 }));
        self.cut_bytes += std::mem::take(&mut self.waiting_bytes) as u64;
        self.waiting.clear();
        loads
    }

    /// Takes pieces until the stack is full, or no more than `spared` bytes are left.
    fn cut(&mut self, spared: usize) -> Bytes {
        let mut load = Vec::with_capacity(self.waiting_bytes.min(STRIPE_DATA_BYTES));
        while self.waiting_bytes > spared
            && let Some(piece) =
                self.waiting.pop_front_if(|it| load.len() + it.len() <= STRIPE_DATA_BYTES)
        {
            self.waiting_bytes -= piece.len();
            load.extend(piece);
        }
        self.cuts.push((self.cut_bytes, Cut::Load(self.count)));
        self.cut_bytes += load.len() as u64;
        self.count += 1;
        load.into()
    }

    /// At most how many loads the waiting pieces will be spread over, with the root.
    pub(super) fn cuts_to_come(&self) -> usize {
        self.waiting_bytes.div_ceil(STRIPE_DATA_BYTES - usize::from(u16::MAX)) + 1
    }

    pub(super) fn placed(&mut self, stacks: &[Stack]) {
        self.stacks.extend(stacks);
    }

    pub(super) fn count(&self) -> usize {
        self.count
    }

    pub(super) fn are_all_placed(&self) -> bool {
        self.stacks.len() == self.count
    }

    /// The position at which the last `count` loads start.
    pub(super) fn start_of_last(&self, count: usize) -> u64 {
        self.cuts.len().checked_sub(count).map_or(0, |first| self.cuts[first].0)
    }

    /// The same for two pieces only if they lie together, or both wait.
    pub(super) fn cut_at(&self, position: u64) -> usize {
        self.cuts.partition_point(|it| it.0 <= position) - usize::from(position < self.cut_bytes)
    }

    /// # Panics
    /// If the stack of the piece's load is not known yet.
    pub(super) fn place(&self, position: u64) -> Place {
        let (start, cut) = self.cuts[self.cut_at(position)];
        let place = match cut {
            Cut::Load(number) => Place::Stack { stack: self.stacks[number], offset: 0 },
            Cut::Root { from_end } => Place::Root { from_end },
        };
        place.after((position - start) as u32)
    }
}
