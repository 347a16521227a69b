//! Counts the stripes that content will take, by laying it out just as a publish does.

use shelf_format::{
    Stack, StripeName,
    layout::{Kind, NAME_BYTES_MAX, PIECE_BYTES, Writer},
};

use super::PublishError;

/// Takes content in parts of any length. It compresses them, so its methods block.
pub struct Meter {
    writer: Writer,
    /// Less than a piece.
    rest: Vec<u8>,
    loads: usize,
}

impl Meter {
    pub fn new(name: &str, kind: Kind) -> Result<Self, PublishError> {
        if name.len() > NAME_BYTES_MAX {
            return Err(PublishError::NameTooLong);
        }
        Ok(Self { writer: Writer::new([0; 32], name.into(), kind), rest: Vec::new(), loads: 0 })
    }

    pub fn push(&mut self, content: &[u8]) {
        self.rest.extend_from_slice(content);
        let whole = self.rest.len() - self.rest.len() % PIECE_BYTES;
        self.loads += self.writer.push(&self.rest[..whole]).len();
        self.rest.drain(..whole);
    }

    /// The stripes that are full so far.
    pub fn stripes_so_far(&self) -> usize {
        self.loads
    }

    /// The new stripes of the whole publish, each of which costs a token.
    pub fn finish(mut self) -> u32 {
        // Every stack takes the same room in the index.
        let any = Stack::new([0, 1, 2].map(|byte| StripeName([byte; _]))).expect("they differ");
        let (mut level, mut below) = (self.loads + self.writer.push(&self.rest).len(), 0);
        loop {
            level += self.writer.end_level().len();
            if self.writer.climb(&vec![any; level]).is_some() {
                return (below + level + 1) as u32;
            }
            (level, below) = (0, below + level);
        }
    }
}
