//! A stack: three stripes whose XOR is a stretch of one file's ciphertext.

use std::ops::Range;

use crate::{block::BLOCK_BYTES, stripe::StripeName};

/// Three different stripes, in the order of their names, which hides the new one (R2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stack([StripeName; 3]);

/// Some bytes of a stack's XOR.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    pub stack: Stack,
    pub bytes: Range<u32>,
}

impl Stack {
    pub const BYTES: usize = 3 * 32;

    /// `None` if two of the stripes are the same.
    pub fn new(mut stripes: [StripeName; 3]) -> Option<Self> {
        stripes.sort_unstable();
        Self::in_order(stripes)
    }

    /// `None` unless the names are strictly ascending.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let (names, _) = bytes.as_chunks();
        Self::in_order(std::array::from_fn(|index| StripeName(names[index])))
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        std::array::from_fn(|index| self.0[index / 32].0[index % 32])
    }

    pub fn stripes(&self) -> &[StripeName; 3] {
        &self.0
    }

    fn in_order(stripes: [StripeName; 3]) -> Option<Self> {
        stripes.is_sorted_by(|a, b| a < b).then_some(Self(stripes))
    }
}

/// Cuts a range of a stripe's data at its columns: each column, and the bytes wanted of it.
pub fn columns(bytes: Range<u32>) -> impl Iterator<Item = (u8, Range<u32>)> {
    const WIDTH: u32 = BLOCK_BYTES as u32;
    (bytes.start / WIDTH..bytes.end.div_ceil(WIDTH)).map(move |column| {
        let start = column * WIDTH;
        (column as u8, bytes.start.saturating_sub(start)..WIDTH.min(bytes.end - start))
    })
}
