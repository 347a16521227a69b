//! Every cipher, signature and key exchange that we use. Hashing is BLAKE3's everywhere.
//!
//! AWS-LC does the work, except in a browser, where it does not build. `tests.rs` holds the two
//! back ends to the same answers.

#[cfg(not(target_family = "wasm"))]
mod native;

pub use backend::{
    Ed25519Key, Gcm, X25519Key, X25519MLKEM768, apply_key_stream, ed25519_signed, fill_random,
    tls_provider,
};
#[cfg(not(target_family = "wasm"))]
use native as backend;
#[cfg(not(target_family = "wasm"))]
pub use native::rsa;
pub use rustls::crypto::ActiveKeyExchange;

pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;
/// For a key that seals one text.
pub const ONLY_NONCE: Nonce = [0; NONCE_BYTES];

/// No key may seal two texts under one.
pub type Nonce = [u8; NONCE_BYTES];
pub type Tag = [u8; TAG_BYTES];

impl Gcm {
    /// Encrypts `text`, binds it to `header`, and appends the tag.
    pub fn seal(&self, nonce: Nonce, header: &[u8], text: &mut Vec<u8>) {
        let tag = self.encrypt(nonce, header, text);
        text.extend_from_slice(&tag);
    }

    /// Checks and decrypts in place, and returns the text without its tag.
    pub fn open<'a>(
        &self,
        nonce: Nonce,
        header: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        let (text, tag) = sealed.split_last_chunk_mut()?;
        self.decrypt(nonce, header, text, tag).then_some(text)
    }
}

/// Bytes from the system's generator. Protocol code asks its `Host` instead.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    fill_random(&mut bytes);
    bytes
}
