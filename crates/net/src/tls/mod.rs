//! TLS 1.3 between pinned Ed25519 keys: no certificates, names or resumption, and one hybrid
//! post-quantum key exchange.

mod secured;

use std::{
    io,
    sync::{Arc, LazyLock},
};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use shelf_format::signing::PublicKey;
use tokio_rustls::TlsConnector;

pub use self::secured::Secured;
use crate::{
    host::Stream,
    identity::{Contact, Identity, ServerId},
};

/// What comes before the 32 bytes of an Ed25519 key in its DER forms (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| shelf_crypto::tls_provider().into());

/// An identity in the form that rustls signs with.
pub fn credentials(identity: &Identity) -> Arc<CertifiedKey> {
    // The provider wipes it.
    let der = PrivatePkcs8KeyDer::from([SECRET_PREFIX, identity.expose_seed()].concat());
    let key = PROVIDER.key_provider.load_private_key(der.into()).expect("any seed is a key");
    let public = [PUBLIC_PREFIX, &identity.public().0].concat();
    Arc::new(CertifiedKey::new(vec![public.into()], key))
}

/// Shakes hands with `to` over `stream`. Clients have no `credentials`, and so stay anonymous.
pub async fn dial(
    to: &Contact,
    credentials: Option<Arc<CertifiedKey>>,
    stream: impl Stream + 'static,
) -> io::Result<Box<dyn Stream>> {
    let connector = TlsConnector::from(Arc::new(dialler(to.id, credentials)));
    Ok(Box::new(Secured(connector.connect(to.address.ip().into(), stream).await?.into())))
}

fn dialler(to: ServerId, credentials: Option<Arc<CertifiedKey>>) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider speaks TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pinned(to)));
    let mut config = match credentials {
        Some(key) => {
            builder.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)))
        }
        None => builder.with_client_cert_resolver(Arc::new(Anonymous)),
    };
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

pub fn listener(credentials: Arc<CertifiedKey>) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider speaks TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyOrNoKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(credentials)));
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config
}

/// The id in a raw public key.
pub fn id_of(key: &CertificateDer<'_>) -> Result<ServerId, Error> {
    let bytes = key.strip_prefix(PUBLIC_PREFIX).and_then(|bytes| bytes.try_into().ok());
    Ok(ServerId(PublicKey(bytes.ok_or(CertificateError::BadEncoding)?)))
}

/// The part that both verifiers share: the peer holds the raw Ed25519 key that it showed.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct Pinned(ServerId);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if id_of(key)? != self.0 {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    verify_raw_ed25519!();
}

/// Lets anyone in. What a key is allowed to do is decided later, from the roster.
#[derive(Debug)]
struct AnyOrNoKey;

impl ClientCertVerifier for AnyOrNoKey {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        id_of(key).map(|_| ClientCertVerified::assertion())
    }

    verify_raw_ed25519!();
}

/// Offers raw keys, as a listener requires, and then shows none.
#[derive(Debug)]
struct Anonymous;

impl rustls::client::ResolvesClientCert for Anonymous {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        false
    }
}
