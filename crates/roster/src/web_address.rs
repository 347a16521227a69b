//! Where a browser reaches a guard, or anyone a bridge.

use std::{fmt, net::SocketAddr, str::FromStr};

use crate::is_public;

/// Names that end so never lead to the internet.
const LOCAL_ENDINGS: [&str; 6] = ["arpa", "home", "internal", "lan", "local", "localhost"];

/// A WebSocket's address, with nothing in it that a web server's settings would have to quote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WebAddress {
    is_secure: bool,
    host: String,
    port: Option<u16>,
    pub path: String,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("write it as https://example.org, in ASCII letters, digits and . - _ /")]
pub struct BadWebAddress;

impl WebAddress {
    /// Every reader downloads every guard's.
    pub const LISTED_BYTES_MAX: usize = 100;

    pub fn is_secure(&self) -> bool {
        self.is_secure
    }

    pub fn host(&self) -> &str {
        &self.host
    }

    /// The website, as `https://example.org`.
    pub fn site(&self) -> String {
        format!("http{}", self.origin_without_its_start())
    }

    /// A page at this address, as `https://example.org/read/`.
    pub fn page(&self) -> String {
        self.site() + &self.path
    }

    /// Whether it names a host on the internet. Only DNS can tell where a name really leads.
    pub fn is_public(&self) -> bool {
        // Browsers read a name that ends in a number, such as 0x7f.1, as an address.
        let is_open = |ending: &str| {
            ending.starts_with(char::is_alphabetic) && !LOCAL_ENDINGS.contains(&ending)
        };
        match self.literal() {
            Some(address) => is_public(address.ip()),
            None => self.host.rsplit_once('.').is_some_and(|(_, ending)| is_open(ending)),
        }
    }

    fn literal(&self) -> Option<SocketAddr> {
        format!("{}:0", self.host).parse().ok()
    }

    fn origin_without_its_start(&self) -> String {
        let port = self.port.map(|port| format!(":{port}")).unwrap_or_default();
        format!("{}://{}{port}", if self.is_secure { "s" } else { "" }, self.host)
    }
}

impl fmt::Display for WebAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ws{}{}", self.origin_without_its_start(), self.path)
    }
}

impl FromStr for WebAddress {
    type Err = BadWebAddress;

    fn from_str(text: &str) -> Result<Self, BadWebAddress> {
        let (scheme, rest) = text.trim().split_once("://").unwrap_or(("https", text.trim()));
        let is_secure = match &*scheme.to_ascii_lowercase() {
            "https" | "wss" => true,
            "http" | "ws" => false,
            _ => return Err(BadWebAddress),
        };
        let (authority, path) = rest.split_once('/').unwrap_or((rest, ""));
        let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => (host, Some(port.parse().map_err(|_| BadWebAddress)?)),
            None => (authority, None),
        };
        let address =
            Self { is_secure, host: host.to_ascii_lowercase(), port, path: format!("/{path}") };
        let is_plain =
            |text: &str| text.chars().all(|it| it.is_ascii_alphanumeric() || ".-_/".contains(it));
        let is_host = !host.is_empty() && is_plain(host) || address.literal().is_some();
        (is_host && is_plain(path)).then_some(address).ok_or(BadWebAddress)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_read_as_typed_and_cannot_write_a_web_servers_settings() {
        for typed in ["example.org", " HTTPS://Example.org/ ", "wss://example.org"] {
            assert_eq!(typed.parse::<WebAddress>().unwrap().to_string(), "wss://example.org/");
        }
        for exact in ["ws://[::1]/", "wss://[::1]:8443/A/b"] {
            assert_eq!(exact.parse::<WebAddress>().unwrap().to_string(), exact);
        }
        for bad in [
            "",
            "ftp://a.org",
            "a.org/x;y",
            "a.org/{x}",
            "a.org/a b",
            "u@a.org",
            "a.org:x",
            "[a.org]",
            "::1",
        ] {
            assert!(bad.parse::<WebAddress>().is_err(), "{bad}");
        }
    }

    #[test]
    fn no_spelling_of_a_readers_own_machine_or_network_is_public() {
        let is_public = |text: &str| text.parse::<WebAddress>().unwrap().is_public();
        let local = "localhost a.LOCALHOST a.localhost. printer.local router 127.0.0.1:8 127.1 \
            0x7f.0.0.0x1 2130706433 0177.0.0.1 10.0.0.1. [::1] [::ffff:10.0.0.1]:443";
        assert_eq!(local.split_whitespace().find(|it| is_public(it)), None);
        assert!(
            ["a.example.org:8443/x", "11.0.0.1", "[2a00::1]", "a.xn--p1ai"]
                .into_iter()
                .all(is_public)
        );
    }
}
