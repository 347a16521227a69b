//! Every cipher, signature and key exchange that we use. Hashing is BLAKE3's everywhere.
//!
//! AWS-LC does the work, except in a browser, where it does not build. `tests.rs` holds the two
//! back ends to the same answers.

#[cfg(not(target_family = "wasm"))]
mod native;
#[cfg(any(target_family = "wasm", test))]
mod portable;
#[cfg(test)]
mod tests;

use argon2::{Algorithm, Argon2, Params, Version};
pub use backend::{
    Ed25519Key, Gcm, X25519Key, X25519MLKEM768, apply_key_stream, ed25519_signed, fill_random,
    tls_provider,
};
#[cfg(not(target_family = "wasm"))]
use native as backend;
#[cfg(not(target_family = "wasm"))]
pub use native::rsa;
#[cfg(target_family = "wasm")]
use portable as backend;
pub use rustls::crypto::ActiveKeyExchange;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;
pub const PASSPHRASE_CHARS_MIN: usize = 8;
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

/// The key of a passphrase, however a keyboard has composed its letters.
pub fn stretch(passphrase: &str, salt: &[u8]) -> Result<Zeroizing<[u8; 32]>, argon2::Error> {
    // The second choice of RFC 9106: 64 MiB, three passes and four lanes.
    let argon =
        Argon2::new(Algorithm::Argon2id, Version::V0x13, Params::new(64 * 1024, 3, 4, None)?);
    let (passphrase, mut key) =
        (Zeroizing::new(String::from_iter(passphrase.nfkc())), Zeroizing::new([0; 32]));
    argon.hash_password_into(passphrase.as_bytes(), salt, &mut *key).map(|()| key)
}

/// Bytes from the system's generator. Protocol code asks its `Host` instead.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    fill_random(&mut bytes);
    bytes
}
