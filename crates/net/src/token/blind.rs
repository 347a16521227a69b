//! Blind RSA signatures on a token's key: RFC 9474's RSABSSA-SHA384-PSS-Deterministic, at 2,048 bits.
//!
//! That variant is blind even under a malformed key if messages are unguessable (section 7.3), as
//! a fresh public key is.

use std::convert::Infallible;

use blind_rsa_signatures::{
    self as brsa, BlindSignature, BlindingResult, Deterministic, PSS, Sha384,
};
use bytes::Bytes;
use rsa::{
    BoxedUint, RsaPublicKey,
    rand_core::{TryCryptoRng, TryRng},
};
use serde::{Deserialize, Serialize};
#[cfg(not(target_family = "wasm"))]
use shelf_crypto::rsa::{Signer, pss_sha384_signed};
use shelf_format::PassKey;

/// The length of a modulus, a blinded message and a signature.
pub const SIGNATURE_BYTES: usize = 256;
const EXPONENT: [u8; 3] = [1, 0, 1];

/// A steward's secret key for one period's tokens.
#[cfg(not(target_family = "wasm"))]
pub struct SecretKey {
    signer: Signer,
    public: PublicKey,
}

/// The modulus, big-endian. The exponent is always 65,537.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(Bytes);

/// Tokens on their way to one steward, with what unblinds its signatures.
pub struct Blinded {
    key: brsa::PublicKey<Sha384, PSS, Deterministic>,
    tokens: Vec<(PassKey, BlindingResult)>,
}

/// BLAKE3's output stream as a generator, so that a seed fixes what the library draws.
struct Stream(blake3::OutputReader);

#[cfg(not(target_family = "wasm"))]
impl SecretKey {
    /// A new key in PKCS #8, for saving and for [`Self::from_der`]. Takes about 150 ms.
    pub fn generate_der(seed: &[u8; 32]) -> zeroize::Zeroizing<Vec<u8>> {
        let mut stream = Stream::new("lanternshelf 2 token key", &[seed]);
        let pair =
            brsa::KeyPair::<Sha384, PSS, Deterministic>::generate(&mut stream, SIGNATURE_BYTES * 8);
        let key = pair.expect("the library supports this size").sk;
        key.to_der().expect("a sound key encodes").into()
    }

    /// Reads a key in PKCS #8.
    pub fn from_der(der: &[u8]) -> Option<Self> {
        let key = brsa::SecretKey::<Sha384, PSS, Deterministic>::from_der(der).ok()?;
        let public = PublicKey(key.components().n().into());
        Some(Self { signer: Signer::from_der(der)?, public })
    }

    /// The half that goes in the steward's list.
    pub fn public(&self) -> PublicKey {
        self.public.clone()
    }

    /// Signs one blinded message.
    pub fn sign(&self, blinded: &[u8]) -> Option<Bytes> {
        self.signer
            .sign::<SIGNATURE_BYTES>(blinded)
            .map(|signature| Bytes::copy_from_slice(&signature))
    }
}

impl PublicKey {
    /// Whether `signature` is this key's on `token`. It is plain RSASSA-PSS. No reader asks.
    #[cfg(not(target_family = "wasm"))]
    pub fn signed(&self, token: &PassKey, signature: &[u8]) -> bool {
        self.0.len() == SIGNATURE_BYTES
            && pss_sha384_signed(&self.0, &EXPONENT, &token.0.0, signature)
    }

    /// Blinds each token under its secret, in under 1 ms. The same secrets give the same messages,
    /// so a steward can tell a repeated draw from a new one. `None` if this key is malformed.
    pub fn blind<'a>(
        &self,
        tokens: impl IntoIterator<Item = (PassKey, &'a [u8; 32])>,
    ) -> Option<Blinded> {
        if self.0.len() != SIGNATURE_BYTES || self.0[0] < 0x80 {
            return None;
        }
        let number = BoxedUint::from_be_slice_vartime;
        let key = brsa::PublicKey::new(RsaPublicKey::new(number(&self.0), number(&EXPONENT)).ok()?);
        let blind = |(token, secret): (PassKey, &[u8; 32])| {
            let mut stream = Stream::new("lanternshelf 2 token blinding", &[secret, &self.0]);
            Some((token, key.blind(&mut stream, token.0.0).ok()?))
        };
        Some(Blinded { tokens: tokens.into_iter().map(blind).collect::<Option<_>>()?, key })
    }
}

impl Blinded {
    /// What the steward is asked to sign.
    pub fn messages(&self) -> Vec<Bytes> {
        self.tokens.iter().map(|(_, it)| Bytes::copy_from_slice(&it.blind_message)).collect()
    }

    /// The signatures on the tokens themselves, or `None` unless every one is right.
    pub fn unblind(&self, signatures: &[Bytes]) -> Option<Vec<Bytes>> {
        self.unblind_some(signatures).filter(|all| all.iter().all(|it| !it.is_empty()))
    }

    /// The same, but an empty signature stays empty.
    pub fn unblind_some(&self, signatures: &[Bytes]) -> Option<Vec<Bytes>> {
        if signatures.len() != self.tokens.len() {
            return None;
        }
        let unblind = |((token, blinding), signature): (&(PassKey, _), &Bytes)| {
            if signature.is_empty() {
                return Some(Bytes::new());
            }
            let signature = BlindSignature(signature.to_vec());
            self.key.finalize(&signature, blinding, token.0.0).ok().map(|it| it.0.into())
        };
        self.tokens.iter().zip(signatures).map(unblind).collect()
    }
}

impl Stream {
    fn new(label: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(label);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize_xof())
    }

    fn take<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill(&mut bytes);
        bytes
    }
}

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.take()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.take()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Stream {}

#[cfg(test)]
mod tests {
    use shelf_format::Pass;

    use super::*;

    fn generate(seed: u8) -> SecretKey {
        SecretKey::from_der(&SecretKey::generate_der(&[seed; 32])).unwrap()
    }

    #[test]
    fn a_saved_key_signs_as_the_library_of_version_0_3_did_and_refuses_bad_input() {
        let der = SecretKey::generate_der(&[1; 32]);
        let old = brsa::SecretKey::<Sha384, PSS, Deterministic>::from_der(&der).unwrap();
        let (new, mut stream) = (SecretKey::from_der(&der).unwrap(), Stream::new("test", &[]));
        for leading_zeros in 1..20 {
            let mut message = stream.take::<SIGNATURE_BYTES>();
            message[..leading_zeros].fill(0);
            let expected = old.blind_sign_with_rng(&mut stream, message).unwrap().0;
            assert_eq!(new.sign(&message).unwrap(), expected);
        }
        for length in [0, 1, SIGNATURE_BYTES - 1, SIGNATURE_BYTES + 1] {
            assert!(new.sign(&vec![7; length]).is_none());
        }
        assert!((0..der.len()).step_by(50).all(|end| Signer::from_der(&der[..end]).is_none()));
    }

    #[test]
    fn an_unblinded_signature_holds_for_its_token_and_key_alone() {
        let secret = generate(1);
        let (key, seeds) = (secret.public(), [[2; 32], [3; 32]]);
        let tokens = seeds.map(|seed| Pass::from_seed(seed).key());
        let blind = || key.blind(tokens.into_iter().zip(&seeds)).unwrap();
        assert_eq!(blind().messages(), blind().messages());
        let sign = |message: &Bytes| secret.sign(message).unwrap();
        let mut replies: Vec<_> = blind().messages().iter().map(sign).collect();

        let signatures = blind().unblind(&replies).unwrap();
        assert!(key.signed(&tokens[0], &signatures[0]) && key.signed(&tokens[1], &signatures[1]));
        assert!(!key.signed(&tokens[1], &signatures[0]) && !key.signed(&tokens[0], &replies[0]));
        assert!(!generate(5).public().signed(&tokens[0], &signatures[0]));
        assert!(blind().unblind(&replies[..1]).is_none());
        replies.swap(0, 1);
        assert!(blind().unblind(&replies).is_none());
        assert!(secret.sign(&[255; SIGNATURE_BYTES]).is_none());
    }

    #[test]
    fn a_malformed_key_blinds_and_signs_nothing() {
        let token = Pass::from_seed([1; 32]).key();
        for modulus in [vec![], vec![1; 256], vec![254; 256], vec![255; 255], vec![255; 1024]] {
            let key = PublicKey(modulus.into());
            assert!(key.blind([(token, &[2; 32])]).is_none());
            assert!(!key.signed(&token, &[0; SIGNATURE_BYTES]));
        }
    }
}
