//! The back end on RustCrypto and dalek, whose `zeroize` features wipe each key when it is dropped.

mod hybrid;
mod tls;

use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};
use ctr::cipher::{KeyIvInit, StreamCipher};
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

pub use self::{hybrid::X25519MLKEM768, tls::tls_provider};
use crate::{Nonce, Tag};

/// AES-256-GCM. Keys are boxed, so that a move leaves no copy behind.
pub struct Gcm(Box<Aes256Gcm>);

pub struct Ed25519Key(Box<SigningKey>);

pub struct X25519Key(Box<StaticSecret>);

impl Gcm {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(Box::new(Aes256Gcm::new(key.into())))
    }

    pub fn encrypt(&self, nonce: Nonce, header: &[u8], text: &mut [u8]) -> Tag {
        let tag = self.0.encrypt_inout_detached(&nonce.into(), header, text.into());
        tag.expect("our texts are far below GCM's limit").into()
    }

    #[must_use]
    pub fn decrypt(&self, nonce: Nonce, header: &[u8], text: &mut [u8], tag: &Tag) -> bool {
        self.0.decrypt_inout_detached(&nonce.into(), header, text.into(), tag.into()).is_ok()
    }
}

impl Ed25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Box::new(SigningKey::from_bytes(seed)))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}

pub fn ed25519_signed(key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    let (Ok(point), Ok(signature)) =
        (VerifyingKey::from_bytes(key), Signature::from_slice(signature))
    else {
        return false;
    };
    // dalek reads second spellings of some keys, which RFC 8032 and AWS-LC refuse.
    point.to_edwards().compress().0 == *key && point.verify(message, &signature).is_ok()
}

impl X25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Box::new((*seed).into()))
    }

    pub fn public(&self) -> [u8; 32] {
        PublicKey::from(&*self.0).to_bytes()
    }

    /// The shared secret, unless `other` would make it one that anyone can know.
    pub fn agree(&self, other: &[u8; 32]) -> Option<Zeroizing<[u8; 32]>> {
        let secret = self.0.diffie_hellman(&(*other).into());
        secret.was_contributory().then(|| Zeroizing::new(secret.to_bytes()))
    }
}

/// AES-256 in counter mode from zero. No key may meet two texts.
pub fn apply_key_stream(key: &[u8; 32], bytes: &mut [u8]) {
    ctr::Ctr128BE::<aes::Aes256>::new(key.into(), &[0; 16].into()).apply_keystream(bytes);
}

pub fn fill_random(bytes: &mut [u8]) {
    getrandom::fill(bytes).expect("the system has a random generator");
}
