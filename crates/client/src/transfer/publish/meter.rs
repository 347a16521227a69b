//! Counts the stripes that content will take, by laying it out just as a publish does.

use std::sync::Arc;

use bytes::Bytes;
use shelf_format::{
    Stack, StripeName,
    layout::{Base, Kind, NAME_BYTES_MAX, PIECE_BYTES, v1},
};

use super::{PublishError, layout::Layout};

/// Takes content in parts of any length. It compresses them, so its methods block.
pub struct Meter {
    layout: Layout,
    /// Less than a piece.
    rest: Vec<u8>,
    loads: usize,
}

/// Is shown each load in turn, and gives its stack if it has one already.
pub(super) trait StackOf: FnMut(&[u8]) -> Option<Stack> {}

impl<F: FnMut(&[u8]) -> Option<Stack>> StackOf for F {}

pub(super) struct LoadCounts {
    pub(super) all: usize,
    /// The first so many have nothing of a folder's index or list.
    pub(super) of_files_alone: usize,
}

impl Meter {
    pub fn new(name: &str, kind: Kind) -> Result<Self, PublishError> {
        Self::with_base(name, kind, None)
    }

    /// For a new edition of `base`, if there is one.
    pub fn with_base(
        name: &str,
        kind: Kind,
        base: Option<Arc<Base>>,
    ) -> Result<Self, PublishError> {
        Self::of(name, |name| Layout::new([0; 32], name, kind, base))
    }

    /// For a publish that version 0.5 or an older one began.
    pub fn as_in_0_5(name: &str, kind: Kind) -> Result<Self, PublishError> {
        Self::of(name, |name| Layout::v1(v1::Writer::new([0; 32], name, kind)))
    }

    fn of(name: &str, layout: impl FnOnce(String) -> Layout) -> Result<Self, PublishError> {
        if name.len() > NAME_BYTES_MAX {
            return Err(PublishError::NameTooLong);
        }
        Ok(Self { layout: layout(name.into()), rest: Vec::new(), loads: 0 })
    }

    /// Its loads are the very ones that a publish with this salt makes.
    pub(super) fn with_salt(salt: [u8; 32], name: String, base: Option<Arc<Base>>) -> Self {
        Self { layout: Layout::new(salt, name, Kind::Folder, base), rest: Vec::new(), loads: 0 }
    }

    pub fn push(&mut self, content: &[u8]) {
        self.push_placing(content, &mut |_| None);
    }

    /// The stripes that are full so far.
    pub fn stripes_so_far(&self) -> usize {
        self.loads
    }

    /// The new stripes of the whole publish, each of which costs a token.
    pub fn finish(self) -> u32 {
        self.finish_placing(&mut |_| None).all as u32
    }

    pub(super) fn push_placing(&mut self, content: &[u8], stack_of: &mut impl StackOf) {
        for part in content.chunks(PIECE_BYTES) {
            self.rest.extend_from_slice(part);
            if let Some(piece) = self.rest.get(..PIECE_BYTES) {
                let loads = self.layout.push(piece, false);
                self.place(&loads, stack_of);
                self.rest.drain(..PIECE_BYTES);
            }
        }
    }

    pub(super) fn finish_placing(mut self, stack_of: &mut impl StackOf) -> LoadCounts {
        let mut loads = self.layout.push(&self.rest, true);
        loads.extend(self.layout.end_level());
        let of_files_alone = self.layout.loads_of_files_alone();
        loop {
            self.place(&loads, stack_of);
            if let Some(root) = self.layout.climb() {
                stack_of(&root.load);
                return LoadCounts { all: self.loads + 1, of_files_alone };
            }
            loads = self.layout.end_level();
        }
    }

    fn place(&mut self, loads: &[Bytes], stack_of: &mut impl StackOf) {
        // Every stack takes the same room in the index.
        let any = Stack::new([0, 1, 2].map(|byte| StripeName([byte; _]))).expect("they differ");
        self.layout.placed(&Vec::from_iter(loads.iter().map(|it| stack_of(it).unwrap_or(any))));
        self.loads += loads.len();
    }
}
