//! Hands rustls the one suite of our own TLS. It holds no secret key, so it can only dial.

use std::sync::Arc;

use ::hmac::{Hmac, KeyInit, Mac};
use rustls::{
    CipherSuite, CipherSuiteCommon, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion,
    SignatureScheme, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CryptoProvider, GetRandomFailed, KeyProvider, SecureRandom, WebPkiSupportedAlgorithms,
        cipher::{
            AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter,
            MessageEncrypter, Nonce, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload,
            Tls13AeadAlgorithm, UnsupportedOperationError, make_tls13_aad,
        },
        hash, hmac,
        tls13::HkdfUsingHmac,
    },
    pki_types::{
        AlgorithmIdentifier, InvalidSignature, PrivateKeyDer, SignatureVerificationAlgorithm,
        alg_id,
    },
    sign::SigningKey,
};
use sha2::{Digest, Sha384};

use super::{Gcm, X25519MLKEM768, ed25519_signed, fill_random};
use crate::TAG_BYTES;

static SUITE: Tls13CipherSuite = Tls13CipherSuite {
    common: CipherSuiteCommon {
        suite: CipherSuite::TLS13_AES_256_GCM_SHA384,
        hash_provider: &Parts,
        // In records, as rustls has it for its own back ends.
        confidentiality_limit: 1 << 24,
    },
    hkdf_provider: &HkdfUsingHmac(&Parts),
    aead_alg: &Parts,
    quic: None,
};

/// What our own TLS uses: one suite and one key exchange.
pub fn tls_provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![SupportedCipherSuite::Tls13(&SUITE)],
        kx_groups: vec![X25519MLKEM768],
        signature_verification_algorithms: WebPkiSupportedAlgorithms {
            all: &[&Parts],
            mapping: &[(SignatureScheme::ED25519, &[&Parts])],
        },
        secure_random: &Parts,
        key_provider: &Parts,
    }
}

#[derive(Debug)]
struct Parts;

struct Hashing(Sha384);

struct HmacKey(Hmac<Sha384>);

struct RecordKey(Gcm, Iv);

impl SecureRandom for Parts {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        fill_random(bytes);
        Ok(())
    }
}

impl KeyProvider for Parts {
    fn load_private_key(&self, _: PrivateKeyDer<'static>) -> Result<Arc<dyn SigningKey>, Error> {
        Err(Error::General("a browser shows no identity".into()))
    }
}

impl SignatureVerificationAlgorithm for Parts {
    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }

    fn verify_signature(
        &self,
        key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let is_signed = key.try_into().is_ok_and(|key| ed25519_signed(key, message, signature));
        is_signed.then_some(()).ok_or(InvalidSignature)
    }
}

impl hash::Hash for Parts {
    fn start(&self) -> Box<dyn hash::Context> {
        Box::new(Hashing(Sha384::new()))
    }

    fn hash(&self, bytes: &[u8]) -> hash::Output {
        hash::Output::new(&Sha384::digest(bytes))
    }

    fn output_len(&self) -> usize {
        Sha384::output_size()
    }

    fn algorithm(&self) -> hash::HashAlgorithm {
        hash::HashAlgorithm::SHA384
    }
}

impl hash::Context for Hashing {
    fn fork_finish(&self) -> hash::Output {
        self.fork().finish()
    }

    fn fork(&self) -> Box<dyn hash::Context> {
        Box::new(Self(self.0.clone()))
    }

    fn finish(self: Box<Self>) -> hash::Output {
        hash::Output::new(&self.0.finalize())
    }

    fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }
}

impl hmac::Hmac for Parts {
    fn with_key(&self, key: &[u8]) -> Box<dyn hmac::Key> {
        Box::new(HmacKey(Hmac::new_from_slice(key).expect("HMAC takes a key of any length")))
    }

    fn hash_output_len(&self) -> usize {
        Sha384::output_size()
    }
}

impl hmac::Key for HmacKey {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> hmac::Tag {
        let mut mac = self.0.clone().chain_update(first);
        middle.iter().for_each(|part| mac.update(part));
        hmac::Tag::new(mac.chain_update(last).finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        Sha384::output_size()
    }
}

impl Tls13AeadAlgorithm for Parts {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordKey::new(&key, iv))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(RecordKey::new(&key, iv))
    }

    fn key_len(&self) -> usize {
        32
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

impl RecordKey {
    fn new(key: &AeadKey, iv: Iv) -> Self {
        Self(Gcm::new(key.as_ref().try_into().expect("it has the length that we named")), iv)
    }
}

impl MessageEncrypter for RecordKey {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let length = self.encrypted_payload_len(message.payload.len());
        let mut record = PrefixedPayload::with_capacity(length);
        record.extend_from_chunks(&message.payload);
        record.extend_from_slice(&message.typ.to_array());
        let (nonce, header) = (Nonce::new(&self.1, number).0, make_tls13_aad(length));
        let tag = self.0.encrypt(nonce, &header, record.as_mut());
        record.extend_from_slice(&tag);
        // TLS 1.3 labels all of its records so.
        let (kind, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
        Ok(OutboundOpaqueMessage::new(kind, version, record))
    }

    fn encrypted_payload_len(&self, length: usize) -> usize {
        length + 1 + TAG_BYTES
    }
}

impl MessageDecrypter for RecordKey {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let (nonce, header) = (Nonce::new(&self.1, number).0, make_tls13_aad(record.payload.len()));
        let (text, tag) = record.payload.split_last_chunk_mut().ok_or(Error::DecryptError)?;
        let length = self
            .0
            .decrypt(nonce, &header, text, tag)
            .then_some(text.len())
            .ok_or(Error::DecryptError)?;
        record.payload.truncate(length);
        record.into_tls13_unpadded_message()
    }
}
