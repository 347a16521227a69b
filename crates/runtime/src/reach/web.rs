//! Opens a WebSocket at a bridge's site, over the TLS of the ordinary web.

use std::io;

use shelf_net::{
    host::Stream,
    identity::Contact,
    tls::{self, Secured},
};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::http::Uri;

use super::{Credentials, Obstacle, Reach, certificates::web_config};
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
        let site = url.host().unwrap_or_default();
        match self.open(&url, to, own, traffic).await {
            Ok(Ok(stream)) => Ok(stream),
            Ok(Err(_)) => Err(Obstacle::bridge_misleads(site)),
            Err(error) if Obstacle::of(&error).is_some() => Err(error),
            Err(error) => Err(Obstacle::coded(
                "warning-bridge-fails",
                &[("site", site), ("reason", &error.to_string())],
                &format!("the bridge at {site} cannot be reached: {error}"),
            )),
        }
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
        let socket = Socket::dialled(tcp, traffic, self.proxy.is_some())?;
        if is_plain {
            return Ok(tls::dial(&to, own, WebSocket::open(url, socket).await?).await);
        }
        let name = host.trim_matches(['[', ']']).to_owned().try_into().map_err(io::Error::other)?;
        let signed_at = self.directory.as_ref().map(|it| it.signed_at());
        let config = tokio::task::spawn_blocking(move || web_config(signed_at)).await??;
        let connector = TlsConnector::from(config);
        let secured = Secured(connector.connect(name, socket).await?.into());
        Ok(tls::dial(&to, own, WebSocket::open(url, secured).await?).await)
    }
}
