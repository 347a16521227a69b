//! Opens a WebSocket at a bridge's site, over the TLS of the ordinary web.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use rustls::{ClientConfig, RootCertStore, client::Resumption, crypto::aws_lc_rs};
use shelf_net::{
    host::Stream,
    identity::Contact,
    tls::{self, Secured},
};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::http::Uri;

use super::{Credentials, Obstacle, Reach};
use crate::{Traffic, socket::Socket, websocket::WebSocket};

impl Reach {
    /// Dials `to` through the WebSocket at `url`. An error names the site, and not the secret path.
    pub(super) async fn through_site(
        &self,
        url: &str,
        to: Contact,
        own: Credentials,
        traffic: Traffic,
    ) -> io::Result<Box<dyn Stream>> {
        let url: Uri = url.parse().map_err(|_| Obstacle::passing("a bridge has no web address"))?;
        let what = match self.open(&url, to, own, traffic).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(_)) => "answers, but does not lead to its guard".to_owned(),
            Err(error) if Obstacle::of(&error).is_some() => return Err(error),
            Err(error) => format!("cannot be reached: {error}"),
        };
        Err(Obstacle::passing(format!("the bridge at {} {what}", url.host().unwrap_or_default())))
    }

    /// The outer result is the site's, and the inner one the guard's.
    async fn open(
        &self,
        url: &Uri,
        to: Contact,
        own: Credentials,
        traffic: Traffic,
    ) -> io::Result<io::Result<Box<dyn Stream>>> {
        let (is_plain, usual_port) = match url.scheme_str() {
            Some("wss") => (false, 443),
            Some("ws") if self.private => (true, 80),
            _ => return Err(io::Error::other("a public network's bridges must use HTTPS")),
        };
        let host = url.host().unwrap_or_default();
        let tcp = self.connect_to_name(host, url.port_u16().unwrap_or(usual_port)).await?;
        let socket = Socket::new(tcp, traffic)?;
        if is_plain {
            return Ok(tls::dial(&to, own, WebSocket::open(url, socket).await?).await);
        }
        let name = host.trim_matches(['[', ']']).to_owned().try_into().map_err(io::Error::other)?;
        let connector = TlsConnector::from(tokio::task::spawn_blocking(web_config).await?);
        let secured = Secured(connector.connect(name, socket).await?.into());
        Ok(tls::dial(&to, own, WebSocket::open(url, secured).await?).await)
    }
}

/// Trusts the system's authorities. That guards only the secret path: our own TLS runs inside.
fn web_config() -> Arc<ClientConfig> {
    static CONFIG: OnceLock<Arc<ClientConfig>> = OnceLock::new();
    let read = || {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let mut config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider speaks TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        // A ticket would show the site that two connections are one reader's.
        config.resumption = Resumption::disabled();
        Arc::new(config)
    };
    CONFIG.get_or_init(read).clone()
}
