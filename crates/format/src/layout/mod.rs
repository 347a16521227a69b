//! How a publication lies in stacks.
//!
//! The content is cut into *pieces*. A *node* lists where some pieces lie and what they hash to.
//! Nodes are stored as the pieces of the next level, until the rest fits in the *head*, whose hash
//! is the secret in the key. So the key pins every byte (R1).

mod base;
mod coding;
mod head;
mod node;
mod piece;
mod unit;
pub mod v1;
mod writer;

pub use base::Base;
pub use coding::{COMPRESSOR, stored_bytes};
pub use head::{About, Head, Kind};
pub use node::{Node, Piece};
use serde::Deserialize;
pub use unit::{Part, UNITS_MARK, Unit, WithoutIndex};
pub use writer::{Root, Writer};

/// The content of a piece that compresses badly or not at all.
pub const PIECE_BYTES: usize = 32 * 1024;
/// The most content of any piece.
pub const UNIT_BYTES: usize = 4 * PIECE_BYTES;
/// 4 TiB.
pub const SIZE_MAX: u64 = 1 << 42;
pub const NAME_BYTES_MAX: usize = 1024;

/// Why stored bytes could not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// Whoever sent the bytes may be at fault, so asking someone else may help.
    #[error("the bytes are not those that the key commits to")]
    Wrong,
    #[error("the file was published in a broken form")]
    Malformed,
    #[error("the file uses a feature of a newer Lanternshelf")]
    Newer,
}

/// Takes fields off the front of untrusted bytes.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn array<const N: usize>(&mut self) -> Result<[u8; N], OpenError> {
        self.slice(N)?.try_into().map_err(|_| OpenError::Malformed)
    }

    fn slice(&mut self, len: usize) -> Result<&'a [u8], OpenError> {
        self.0.split_off(..len).ok_or(OpenError::Malformed)
    }

    /// A value whose integers and lengths are varints.
    fn varying<T: Deserialize<'a>>(&mut self) -> Result<T, OpenError> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).map_err(|_| OpenError::Malformed)?;
        Ok(value)
    }
}

/// Appends what [`Fields::varying`] takes.
pub(crate) fn put_varying(value: &impl serde::Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("a vector takes any bytes");
}

#[cfg(test)]
mod hostile;
