//! Ed25519, with a label on every signature so that none can be reused for another purpose.

use std::fmt;

use serde::{Deserialize, Serialize};
use shelf_crypto::{Ed25519Key, ed25519_signed};
use zeroize::Zeroizing;

/// A secret key. It cannot be printed, and is wiped on drop.
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    pair: Ed25519Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// Kept as two halves because serde stops at arrays of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Zeroizing::new(seed);
        let pair = Ed25519Key::from_seed(&seed);
        Self { seed, pair }
    }

    /// For saving the key, and for deriving others from it.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair.public())
    }

    pub fn sign(&self, label: &str, message: &[u8]) -> Signature {
        let mut halves = [[0; 32]; 2];
        let signature = self.pair.sign(&blake3::derive_key(label, message));
        halves.as_flattened_mut().copy_from_slice(&signature);
        Signature(halves)
    }
}

impl PublicKey {
    /// Whether this key's owner signed `message` under `label`.
    pub fn signed(&self, label: &str, message: &[u8], signature: &Signature) -> bool {
        ed25519_signed(&self.0, &blake3::derive_key(label, message), signature.0.as_flattened())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SigningKey")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_for_one_key_label_and_message() {
        let key = SigningKey::from_seed([1; 32]);
        let signature = key.sign("a", b"text");
        assert!(key.public().signed("a", b"text", &signature));
        assert!(!key.public().signed("b", b"text", &signature));
        assert!(!key.public().signed("a", b"other", &signature));
        assert!(!SigningKey::from_seed([2; 32]).public().signed("a", b"text", &signature));
    }
}
