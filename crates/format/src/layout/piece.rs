//! The hashing, compression and encryption of one piece.
//!
//! Each piece has a cipher key of its own, made from the salt and the piece's hash. A resumed
//! publish can therefore keep its salt even if the file has changed: no key stream is used twice.

use aws_lc_rs::{
    cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey},
    iv::FixedLength,
};
use zeroize::Zeroizing;

use super::{OpenError, PIECE_BYTES, node::Entry};
use crate::{
    hashing::{Hash, Label},
    stripe::looks_random,
};

/// Names the exact way in which pieces are compressed. A publish may keep its salt only while this
/// is the same, so change it with anything that changes [`deflate`]'s output.
pub const COMPRESSOR: &str = "miniz_oxide 0.9.1, level 6, if a sixteenth shorter";
const DEFLATE_LEVEL: u8 = 6;

/// One publication's secret salt.
pub(super) struct Salt(pub(super) Zeroizing<Hash>);

/// A piece as it is stored, with its line in the index.
pub(super) struct Sealed {
    pub(super) entry: Entry,
    pub(super) bytes: Vec<u8>,
}

impl Salt {
    pub(super) fn hash(&self, level: u8, number: u64, plain: &[u8]) -> Hash {
        // The piece comes first because BLAKE3 is fastest on aligned input.
        Label::Piece.hash(&[plain, &*self.0, &[level], &number.to_be_bytes()])
    }

    /// Encrypts `stored`, which is `plain` or a shorter form of it.
    pub(super) fn seal(&self, level: u8, number: u64, plain: &[u8], mut stored: Vec<u8>) -> Sealed {
        let hash = self.hash(level, number, plain);
        self.cipher(&hash, &mut stored);
        Sealed { entry: Entry { hash, stored_bytes: stored.len() as u16 }, bytes: stored }
    }

    /// Encrypts or decrypts the piece that hashes to `hash`.
    pub(super) fn cipher(&self, hash: &Hash, bytes: &mut [u8]) {
        apply_key_stream(Label::PieceKey.hash(&[&*self.0, hash]), bytes);
    }
}

/// AES-256 in counter mode from zero, which is safe because no key is used for two texts.
pub(super) fn apply_key_stream(key: Hash, bytes: &mut [u8]) {
    let key = Zeroizing::new(key);
    let counter = EncryptionContext::Iv128(FixedLength::from([0; 16]));
    UnboundCipherKey::new(&AES_256, &*key)
        .and_then(EncryptingKey::ctr)
        .and_then(|cipher| cipher.less_safe_encrypt(bytes, counter))
        .expect("the key and the counter have the right lengths");
}

/// The raw DEFLATE form of `plain`, if that is at least a sixteenth shorter. A smaller gain is
/// not worth losing the alignment of pieces with columns, which costs a second read for each.
pub(super) fn deflate(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() == PIECE_BYTES && looks_random(plain) {
        return None;
    }
    let packed = miniz_oxide::deflate::compress_to_vec(plain, DEFLATE_LEVEL);
    // A copy, because the compressor leaves half a piece of spare room, and thousands may wait.
    (packed.len() < plain.len() - plain.len() / 16).then(|| packed.as_slice().to_vec())
}

/// How many bytes a piece with this content takes in a stack.
pub fn stored_bytes(plain: &[u8]) -> usize {
    deflate(plain).map_or(plain.len(), |packed| packed.len())
}

/// Never yields more than `plain_bytes`, whatever a hostile publisher stored.
pub(super) fn inflate(packed: &[u8], plain_bytes: usize) -> Result<Vec<u8>, OpenError> {
    let mut plain = vec![0; plain_bytes];
    let input = std::iter::once(packed);
    match miniz_oxide::inflate::decompress_slice_iter_to_slice(&mut plain, input, false, true) {
        Ok(len) if len == plain_bytes => Ok(plain),
        _ => Err(OpenError::Wrong),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_compressor_is_the_one_that_its_name_says() {
        let version = COMPRESSOR.split([' ', ',']).nth(1).unwrap();
        assert!(
            include_str!("../../Cargo.toml").contains(&format!("miniz_oxide = \"={version}\""))
        );
        let mut outputs = blake3::Hasher::new();
        for alphabet in [1, 2, 26, 100, 160, 170, 180, 190, 255] {
            let mut plain = vec![0; PIECE_BYTES];
            blake3::Hasher::new().finalize_xof().fill(&mut plain);
            plain.iter_mut().for_each(|byte| *byte %= alphabet);
            outputs.update(&deflate(&plain).unwrap_or(plain));
        }
        let pinned = ("miniz_oxide 0.9.1, level 6, if a sixteenth shorter", "d0466ffc46395540");
        assert_eq!((COMPRESSOR, &outputs.finalize().to_hex()[..16]), pinned);
    }

    #[test]
    fn a_compressed_piece_takes_no_more_memory_than_its_length() {
        assert!(deflate(&[0; PIECE_BYTES]).unwrap().capacity() < 100);
    }
}
