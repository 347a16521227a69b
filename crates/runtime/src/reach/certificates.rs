//! Which websites' certificates are believed. They guard only a bridge's secret path, since our own
//! TLS runs inside.

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustls::{
    CertificateError::{ExpiredContext, NotValidYetContext},
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        Resumption, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, ServerName, UnixTime},
};

/// Each certificate of a chain may object to the date once.
const DATES_TRIED: usize = 8;

/// Trusts the system's authorities. Given when the stewards last `signed_at`, it does not rely on
/// this computer's clock.
pub(super) fn web_config(signed_at: Option<Duration>) -> io::Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider speaks TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { usual: authorities()?, signed_at }))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    // A ticket would show the site that two connections are one reader's.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

/// They are read again until that has worked.
fn authorities() -> io::Result<Arc<WebPkiServerVerifier>> {
    static READ: Mutex<Option<Arc<WebPkiServerVerifier>>> = Mutex::new(None);
    let mut read = READ.lock();
    if read.is_none() {
        let roots = roots(rustls_native_certs::load_native_certs().certs, cfg!(windows));
        *read =
            WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into())
                .build()
                .ok();
    }
    read.clone()
        .ok_or_else(|| io::Error::other("this computer's certificate authorities cannot be read"))
}

/// Windows fetches most authorities only when one of its own programs needs them, and those that it
/// has are filtered by its clock. So there Mozilla's are added, which carry no dates.
fn roots(system: Vec<CertificateDer<'static>>, adds_mozillas: bool) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(system);
    if adds_mozillas {
        roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    }
    roots
}

/// Passes if `verify` does `now`, or at any time since `earliest`.
fn at_some_time<T>(
    now: UnixTime,
    earliest: Option<Duration>,
    verify: impl Fn(UnixTime) -> Result<T, Error>,
) -> Result<T, Error> {
    (0..DATES_TRIED).fold(verify(now), |outcome, _| match outcome {
        Err(Error::InvalidCertificate(
            NotValidYetContext { not_before: date, .. } | ExpiredContext { not_after: date, .. },
        )) => match earliest {
            Some(earliest) => verify(date.max(UnixTime::since_unix_epoch(earliest))),
            None => outcome,
        },
        outcome => outcome,
    })
}

#[derive(Debug)]
struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    signed_at: Option<Duration>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        at_some_time(now, self.signed_at, |at| {
            self.usual.verify_server_cert(own, chain, name, ocsp, at)
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, own, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B3025. Under a clock that is far off, Windows gives no authority at all.
    #[test]
    fn lets_encrypt_is_known_where_the_system_gives_no_authority() {
        let name = b"ISRG Root X1";
        let knows = |roots: RootCertStore| {
            roots.roots.iter().any(|it| it.subject.windows(name.len()).any(|it| it == name))
        };
        assert!(knows(roots(Vec::new(), true)) && !knows(roots(Vec::new(), false)));
    }

    #[test]
    fn a_certificate_passes_under_any_clock_unless_it_ended_before_the_stewards_last_signed() {
        let at = |seconds| UnixTime::since_unix_epoch(Duration::from_secs(seconds));
        let (not_before, not_after) = (at(100), at(200));
        let verify = |time| match time {
            _ if time < not_before => Err(NotValidYetContext { time, not_before }.into()),
            _ if time > not_after => Err(ExpiredContext { time, not_after }.into()),
            _ => Ok(()),
        };
        let passes = |now, signed: Option<u64>| {
            at_some_time(at(now), signed.map(Duration::from_secs), verify).is_ok()
        };
        for now in [0, 900] {
            assert!(passes(now, Some(50)) && passes(now, Some(150)));
            assert!(!passes(now, Some(201)) && !passes(now, None));
        }
    }
}
