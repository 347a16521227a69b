//! How a file lies in stacks.
//!
//! The content is cut into *pieces*. A *node* lists where up to [`FANOUT`] pieces lie and what
//! they hash to. Nodes are stored as the pieces of the next level, until one node is left. That
//! one goes in the *head*, whose hash is the secret in the key. So the key pins every byte (R1).

mod head;
mod node;
mod piece;
mod writer;

pub use head::{About, Head, Kind};
pub use node::{Node, Piece};
pub use piece::{COMPRESSOR, stored_bytes};
pub use writer::{Root, Writer};

/// The content of a piece, before compression. Only a file's last piece is shorter.
pub const PIECE_BYTES: usize = 32 * 1024;
/// The pieces that a node lists. Only the last node of a level lists fewer.
pub const FANOUT: u64 = 512;
/// What three levels hold: 4 TiB.
pub const SIZE_MAX: u64 = PIECE_BYTES as u64 * FANOUT.pow(3);
pub const NAME_BYTES_MAX: usize = 1024;

const _: () = assert!(PIECE_BYTES <= u16::MAX as usize && PIECE_BYTES <= crate::STRIPE_DATA_BYTES);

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

/// How many pieces `level` has in a file of `size` bytes.
fn pieces_at(level: u8, size: u64) -> u64 {
    size.div_ceil(PIECE_BYTES as u64 * FANOUT.pow(level.into()))
}

/// The level whose pieces the head lists.
fn top_level(size: u64) -> u8 {
    (0..2).find(|level| pieces_at(*level, size) <= FANOUT).unwrap_or(2)
}

/// Takes fixed-width fields off the front of untrusted bytes.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn array<const N: usize>(&mut self) -> Result<[u8; N], OpenError> {
        self.slice(N)?.try_into().map_err(|_| OpenError::Malformed)
    }

    fn slice(&mut self, len: usize) -> Result<&'a [u8], OpenError> {
        self.0.split_off(..len).ok_or(OpenError::Malformed)
    }
}

#[cfg(test)]
mod hostile;
