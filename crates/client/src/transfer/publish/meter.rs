//! Counts the stripes that content will take, by laying it out just as a publish does.

use std::sync::Arc;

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

    pub fn push(&mut self, content: &[u8]) {
        for part in content.chunks(PIECE_BYTES) {
            self.rest.extend_from_slice(part);
            if let Some(piece) = self.rest.get(..PIECE_BYTES) {
                let loads = self.layout.push(piece, false).len();
                self.place(loads);
                self.rest.drain(..PIECE_BYTES);
            }
        }
    }

    /// The stripes that are full so far.
    pub fn stripes_so_far(&self) -> usize {
        self.loads
    }

    /// The new stripes of the whole publish, each of which costs a token.
    pub fn finish(mut self) -> u32 {
        let mut loads = self.layout.push(&self.rest, true).len();
        loop {
            loads += self.layout.end_level().len();
            self.place(std::mem::take(&mut loads));
            if self.layout.climb().is_some() {
                return self.loads as u32 + 1;
            }
        }
    }

    fn place(&mut self, loads: usize) {
        // Every stack takes the same room in the index.
        let any = Stack::new([0, 1, 2].map(|byte| StripeName([byte; _]))).expect("they differ");
        self.layout.placed(&vec![any; loads]);
        self.loads += loads;
    }
}
