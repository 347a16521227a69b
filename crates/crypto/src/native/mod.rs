//! The back end on AWS-LC, which wipes each key when it is dropped.

pub mod rsa;

use aws_lc_rs::{
    aead::{self, AES_256_GCM, Aad, LessSafeKey, UnboundKey},
    agreement::{self, PrivateKey, X25519},
    cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey},
    signature::{self, ED25519, Ed25519KeyPair, KeyPair},
};
pub use rustls::crypto::aws_lc_rs::kx_group::X25519MLKEM768;
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use zeroize::Zeroizing;

use crate::{Nonce, Tag};

/// AES-256-GCM.
pub struct Gcm(LessSafeKey);

pub struct Ed25519Key(Ed25519KeyPair);

pub struct X25519Key(PrivateKey);

impl Gcm {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes")))
    }

    pub fn encrypt(&self, nonce: Nonce, header: &[u8], text: &mut [u8]) -> Tag {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(header), text);
        sized(tag.expect("our texts are far below GCM's limit"))
    }

    #[must_use]
    pub fn decrypt(&self, nonce: Nonce, header: &[u8], text: &mut [u8], tag: &Tag) -> bool {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        self.0.open_in_place_separate_tag(nonce, Aad::from(header), tag, text).is_ok()
    }
}

impl Ed25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub fn public(&self) -> [u8; 32] {
        sized(self.0.public_key())
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        sized(self.0.sign(message))
    }
}

pub fn ed25519_signed(key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    signature::UnparsedPublicKey::new(&ED25519, key).verify(message, signature).is_ok()
}

impl X25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(PrivateKey::from_private_key(&X25519, seed).expect("any 32 bytes are a key"))
    }

    pub fn public(&self) -> [u8; 32] {
        sized(self.0.compute_public_key().expect("every key has a public half"))
    }

    /// The shared secret, unless `other` would make it one that anyone can know.
    pub fn agree(&self, other: &[u8; 32]) -> Option<Zeroizing<[u8; 32]>> {
        let other = agreement::UnparsedPublicKey::new(&X25519, other);
        agreement::agree(&self.0, other, (), |secret| Ok(Zeroizing::new(sized(secret)))).ok()
    }
}

/// AES-256 in counter mode from zero. No key may meet two texts.
pub fn apply_key_stream(key: &[u8; 32], bytes: &mut [u8]) {
    UnboundCipherKey::new(&AES_256, key)
        .and_then(EncryptingKey::ctr)
        .and_then(|key| key.less_safe_encrypt(bytes, EncryptionContext::Iv128([0; 16].into())))
        .expect("the key and the counter have the right lengths");
}

pub fn fill_random(bytes: &mut [u8]) {
    aws_lc_rs::rand::fill(bytes).expect("the system has a random generator");
}

/// What our own TLS uses: one suite and one key exchange.
pub fn tls_provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_256_GCM_SHA384],
        kx_groups: vec![X25519MLKEM768],
        ..provider::default_provider()
    }
}

fn sized<const N: usize>(bytes: impl AsRef<[u8]>) -> [u8; N] {
    bytes.as_ref().try_into().expect("the algorithm fixes the length")
}
