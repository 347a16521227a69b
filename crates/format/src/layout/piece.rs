//! The hashing and encryption of one piece.
//!
//! Each piece has a cipher key of its own, made from a salt and the piece's hash, so no key stream
//! meets two texts. A file's pieces share the salt in its head. In a tree each has its own, so that
//! a later edition can pass on some pieces and leave the others closed, even to a guess.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::hashing::{Hash, Label};

/// Finds a piece of an earlier edition by its content, and picks where nodes end. No reader needs it.
pub(super) type Print = [u8; 8];

/// One publication's secret salt.
pub(super) struct Salt(pub(super) Zeroizing<Hash>);

/// What a piece of a tree has for itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Own {
    pub(super) salt: [u8; 16],
    pub(super) print: Print,
}

impl Own {
    pub(super) fn hash(&self, level: u8, plain: &[u8]) -> Hash {
        Label::TreePiece.hash(&[plain, &self.salt, &[level]])
    }

    /// Encrypts or decrypts the piece that hashes to `hash`.
    pub(super) fn cipher(&self, hash: &Hash, bytes: &mut [u8]) {
        apply_key_stream(Label::PieceKey.hash(&[&self.salt, hash]), bytes);
    }
}

impl Salt {
    pub(super) fn hash(&self, level: u8, number: u64, plain: &[u8]) -> Hash {
        // The piece comes first because BLAKE3 is fastest on aligned input.
        Label::Piece.hash(&[plain, &*self.0, &[level], &number.to_be_bytes()])
    }

    /// Encrypts or decrypts the piece that hashes to `hash`.
    pub(super) fn cipher(&self, hash: &Hash, bytes: &mut [u8]) {
        apply_key_stream(Label::PieceKey.hash(&[&*self.0, hash]), bytes);
    }

    /// For one piece of a tree. It tells nothing of this salt, or of another piece's.
    pub(super) fn own(&self, level: u8, number: u64, print: Print) -> Own {
        let salt = Label::TreeSalt.hash(&[&*self.0, &[level], &number.to_be_bytes(), &print]);
        Own { salt: start_of(&salt), print }
    }

    /// What a tree's head has in the place of this salt, so that the head cannot be guessed.
    pub(super) fn for_tree_head(&self) -> Self {
        Self(Zeroizing::new(Label::TreeSalt.hash(&[&*self.0])))
    }
}

pub(super) fn print_of(bytes: &[u8]) -> Print {
    start_of(&Label::Print.hash(&[bytes]))
}

fn start_of<const N: usize>(hash: &Hash) -> [u8; N] {
    std::array::from_fn(|index| hash[index])
}

/// AES-256 in counter mode from zero, which is safe because no key is used for two texts.
pub(super) fn apply_key_stream(key: Hash, bytes: &mut [u8]) {
    shelf_crypto::apply_key_stream(&Zeroizing::new(key), bytes);
}
