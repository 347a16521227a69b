//! The unit that servers store: one column of a stripe, with the proof that it is.

use std::{fmt, ops::Deref};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    hashing::Label,
    merkle::{self, Proof},
    pass::Stamp,
    stripe::{COLUMNS, StripeName},
};

pub const BLOCK_BYTES: usize = 32 * 1024;

/// What a block is asked for by. `Debug` shows no name (R15).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockAddress {
    pub stripe: StripeName,
    pub column: u8,
}

impl BlockAddress {
    /// The block after this one in its stripe. The last column is followed by the first.
    pub fn next_column(self) -> Self {
        Self { column: self.column.wrapping_add(1) % crate::COLUMNS as u8, ..self }
    }

    /// The block's place on the ring.
    pub fn position(&self) -> u64 {
        let hash = Label::Position.hash(&[&self.stripe.0, &[self.column]]);
        u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// A block as a peer or a disk gave it. Nothing in it is trusted before [`Block::check`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub address: BlockAddress,
    pub proof: Proof,
    pub stamp: Stamp,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block does not match its name")]
pub struct BadBlock;

impl Block {
    /// Checks that the data is what the address names.
    pub fn check(self) -> Result<CheckedBlock, BadBlock> {
        let BlockAddress { stripe, column } = self.address;
        let sound = self.data.len() == BLOCK_BYTES
            && usize::from(column) < COLUMNS
            && merkle::proved_root(&self.data, column, &self.proof) == stripe;
        if sound { Ok(CheckedBlock(self)) } else { Err(BadBlock) }
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Block")
    }
}

/// A block whose data is known to be what its address names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedBlock(pub(crate) Block);

impl CheckedBlock {
    /// The same block in memory of its own, so that keeping it does not keep a whole stripe.
    pub fn detached(self) -> Self {
        Self(Block { data: Bytes::copy_from_slice(&self.0.data), ..self.0 })
    }

    /// The same block with no stamp, which on a disk would group stripes by who paid and when.
    pub fn unstamped(self) -> Self {
        Self(Block { stamp: Stamp::NONE, ..self.0 })
    }

    pub fn into_inner(self) -> Block {
        self.0
    }
}

impl Deref for CheckedBlock {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.0
    }
}
