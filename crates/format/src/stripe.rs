//! A stripe: data blocks and their Reed-Solomon parity, named by the root of their hashes.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    block::{BLOCK_BYTES, Block, BlockAddress, CheckedBlock},
    erasure,
    hashing::Label,
    merkle::Tree,
    pass::Stamp,
};

pub const DATA_COLUMNS: usize = 16;
pub const PARITY_COLUMNS: usize = 8;
pub const COLUMNS: usize = DATA_COLUMNS + PARITY_COLUMNS;
pub const STRIPE_DATA_BYTES: usize = DATA_COLUMNS * BLOCK_BYTES;

// reed-solomon-simd guarantees the same bytes in later versions only for such sizes.
const _: () = assert!(BLOCK_BYTES.is_multiple_of(64));

/// The root of a stripe's Merkle tree. `Debug` shows no bytes (R15).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeName(pub [u8; 32]);

impl fmt::Debug for StripeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StripeName")
    }
}

/// A whole stripe, whose parity and name follow from its data.
#[derive(Clone)]
pub struct Stripe {
    data: Bytes,
    parity: Vec<Bytes>,
    tree: Tree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RebuildError {
    #[error("too few blocks of the stripe are left to rebuild it")]
    TooFewBlocks,
    /// Its publisher named blocks that are not one Reed-Solomon word.
    #[error("the stripe's blocks do not encode to its name")]
    Inconsistent,
}

impl Stripe {
    /// # Panics
    /// Unless `data` has [`STRIPE_DATA_BYTES`] bytes.
    pub fn encode(data: Bytes) -> Self {
        assert_eq!(data.len(), STRIPE_DATA_BYTES);
        let parity = erasure::parity(&data);
        let tree = Tree::new(data.chunks(BLOCK_BYTES).chain(parity.iter().map(|block| &block[..])));
        Self { data, parity, tree }
    }

    /// The stripe that starts with `used` and goes on with noise grown from `filler`.
    ///
    /// # Panics
    /// If `used` is longer than [`STRIPE_DATA_BYTES`].
    pub fn padded(used: &[u8], filler: &[u8; 32]) -> Self {
        let mut data = vec![0; STRIPE_DATA_BYTES];
        let (start, rest) = data.split_at_mut(used.len());
        start.copy_from_slice(used);
        Label::Filler.expand(filler, rest);
        Self::encode(data.into())
    }

    /// Rebuilds the stripe of the first block from any [`DATA_COLUMNS`] of its blocks.
    pub fn rebuild(blocks: &[CheckedBlock]) -> Result<Self, RebuildError> {
        let name = blocks.first().ok_or(RebuildError::TooFewBlocks)?.address.stripe;
        let present = blocks
            .iter()
            .filter(|block| block.address.stripe == name)
            .map(|block| (usize::from(block.address.column), &block.data[..]))
            .collect();
        let stripe = Self::encode(erasure::restore(present).ok_or(RebuildError::TooFewBlocks)?);
        if stripe.name() == name { Ok(stripe) } else { Err(RebuildError::Inconsistent) }
    }

    pub fn name(&self) -> StripeName {
        self.tree.root()
    }

    /// The data columns, end to end.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// One column. A data column shares the stripe's memory, and keeps all of it alive.
    ///
    /// # Panics
    /// Unless `column` is below [`COLUMNS`].
    pub fn block(&self, column: u8, stamp: Stamp) -> CheckedBlock {
        let index = usize::from(column);
        let data = match index.checked_sub(DATA_COLUMNS) {
            Some(parity) => self.parity[parity].clone(),
            None => self.data.slice(index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES),
        };
        let address = BlockAddress { stripe: self.name(), column };
        CheckedBlock(Block { address, proof: self.tree.proof(column), stamp, data })
    }
}

impl fmt::Debug for Stripe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Stripe")
    }
}

/// # Panics
/// If the lengths differ.
pub fn xor_into(target: &mut [u8], other: &[u8]) {
    assert_eq!(target.len(), other.len());
    target.iter_mut().zip(other).for_each(|(target, other)| *target ^= other);
}

/// Whether each block's worth of `data` has the byte counts of noise. Text, zeros and counters
/// fail; noise fails less than once in 10^15 blocks. It cannot tell noise that someone knows.
pub fn looks_random(data: &[u8]) -> bool {
    // Pearson's statistic has 255 degrees of freedom here: mean 255, deviation 22.6.
    const PLAUSIBLE: std::ops::Range<f64> = 100.0..520.0;
    data.chunks(BLOCK_BYTES).all(|block| {
        let mut counts = [0_u32; 256];
        block.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
        let expected = block.len() as f64 / 256.0;
        let spread: f64 = counts.iter().map(|count| (f64::from(*count) - expected).powi(2)).sum();
        PLAUSIBLE.contains(&(spread / expected))
    })
}
