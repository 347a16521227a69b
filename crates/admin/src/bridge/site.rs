//! A path on a website, and the settings that make a web server pass it on.

use std::{fmt, net::SocketAddr, str::FromStr};

use anyhow::{Context, Error, Result, ensure};
use axum::http::Uri;

/// A web address with nothing in it that a web server's settings would have to quote.
#[derive(Clone)]
pub struct Site {
    is_secure: bool,
    authority: String,
    pub path: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum WebServer {
    Caddy,
    Nginx,
}

impl Site {
    pub fn is_secure(&self) -> bool {
        self.is_secure
    }

    /// What `server` needs to pass WebSockets at this path to `listen`, and to log no reader (R15).
    pub fn settings(&self, server: WebServer, listen: SocketAddr) -> String {
        let (site, path) = (format!("http{}://{}", self.suffix(), self.authority), &self.path);
        match server {
            WebServer::Caddy => {
                format!(include_str!("Caddyfile.in"), site = site, path = path, listen = listen)
            }
            WebServer::Nginx => {
                format!(include_str!("nginx.conf.in"), site = site, path = path, listen = listen)
            }
        }
    }

    fn suffix(&self) -> &str {
        if self.is_secure { "s" } else { "" }
    }
}

/// Its address as a WebSocket.
impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ws{}://{}{}", self.suffix(), self.authority, self.path)
    }
}

impl FromStr for Site {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        const FORM: &str = "write it as https://example.org, in ASCII letters, digits and . - _ /";
        let (scheme, rest) = text.trim().split_once("://").unwrap_or(("https", text.trim()));
        let is_plain = rest.chars().all(|it| it.is_ascii_alphanumeric() || ".-_/:[]".contains(it));
        let scheme = scheme.to_ascii_lowercase();
        ensure!(is_plain && ["http", "https", "ws", "wss"].contains(&&*scheme), FORM);
        let url: Uri = format!("{scheme}://{rest}").parse().ok().context(FORM)?;
        let authority = url.authority().filter(|it| !it.host().is_empty()).context(FORM)?;
        ensure!(authority.port().is_some() || authority.host() == authority.as_str(), FORM);
        Ok(Self {
            is_secure: ["https", "wss"].contains(&&*scheme),
            authority: authority.as_str().to_ascii_lowercase(),
            path: url.path().to_owned(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_read_as_typed_and_cannot_write_a_web_servers_settings() {
        for typed in ["example.org", " HTTPS://Example.org/ ", "wss://example.org"] {
            assert_eq!(typed.parse::<Site>().unwrap().to_string(), "wss://example.org/");
        }
        for bad in ["", "ftp://a.org", "a.org/x;y", "a.org/{x}", "a.org/a b", "u@a.org", "a.org:x"]
        {
            assert!(bad.parse::<Site>().is_err(), "{bad}");
        }
    }
}
