//! AES-256-GCM with a random nonce, as the kept files use it.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use shelf_runtime::random;

const TAG_BYTES: usize = 16;
/// What sealing adds: the nonce before the text, and the tag after it.
pub(super) const OVERHEAD_BYTES: usize = NONCE_LEN + TAG_BYTES;

pub(super) struct Cipher(LessSafeKey);

impl Cipher {
    pub(super) fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key is 32 bytes")))
    }

    /// Seals `parts`, padded with zeros to `text_bytes`, and binds them to `header`.
    pub(super) fn seal(&self, header: &[u8], parts: &[&[u8]], text_bytes: usize) -> Vec<u8> {
        let (nonce, mut sealed) = (random(), Vec::with_capacity(text_bytes + OVERHEAD_BYTES));
        sealed.extend(nonce);
        parts.iter().for_each(|part| sealed.extend_from_slice(part));
        sealed.resize(NONCE_LEN + text_bytes, 0);
        let (nonce, text) = (Nonce::assume_unique_for_key(nonce), &mut sealed[NONCE_LEN..]);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(header), text);
        sealed.extend(tag.expect("the text is far below GCM's limit").as_ref());
        sealed
    }

    /// Decrypts in place.
    pub(super) fn open<'a>(&self, header: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let (nonce, text) = sealed.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        Some(self.0.open_in_place(nonce, Aad::from(header), text).ok()?)
    }
}
