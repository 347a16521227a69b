//! AES-256-GCM with a random nonce, as the kept files use it.

use shelf_crypto::{Gcm, NONCE_BYTES, TAG_BYTES, random};

/// What sealing adds: the nonce before the text, and the tag after it.
pub(super) const OVERHEAD_BYTES: usize = NONCE_BYTES + TAG_BYTES;

pub(super) struct Cipher(Gcm);

impl Cipher {
    pub(super) fn new(key: &[u8; 32]) -> Self {
        Self(Gcm::new(key))
    }

    /// Seals `parts`, padded with zeros to `text_bytes`, and binds them to `header`.
    pub(super) fn seal(&self, header: &[u8], parts: &[&[u8]], text_bytes: usize) -> Vec<u8> {
        let (nonce, mut sealed) = (random(), Vec::with_capacity(text_bytes + OVERHEAD_BYTES));
        sealed.extend(nonce);
        parts.iter().for_each(|part| sealed.extend_from_slice(part));
        sealed.resize(NONCE_BYTES + text_bytes, 0);
        let tag = self.0.encrypt(nonce, header, &mut sealed[NONCE_BYTES..]);
        sealed.extend(tag);
        sealed
    }

    /// Decrypts in place.
    pub(super) fn open<'a>(&self, header: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let (nonce, text) = sealed.split_first_chunk_mut()?;
        Some(self.0.open(*nonce, header, text)?)
    }
}
