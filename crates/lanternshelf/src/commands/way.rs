//! The flags of `client start` that say by which way to connect.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use shelf_net::{bridge::Line, roster::NetworkFile};
use shelf_sdk::{
    home::{Home, Settings},
    proxy, reach,
};
use zeroize::Zeroizing;

#[derive(Default, clap::Args)]
pub struct WayArgs {
    /// Make every connection through this SOCKS5 proxy, such as Tor
    #[arg(long, value_name = "HOST:PORT", value_parser = proxy_address)]
    socks5: Option<String>,
    /// Make every connection through this HTTP proxy
    #[arg(long, value_name = "HOST:PORT", value_parser = proxy_address, conflicts_with = "socks5")]
    http_proxy: Option<String>,
    /// A file with USER:PASSWORD for the proxy
    #[arg(long, value_name = "FILE")]
    proxy_login: Option<PathBuf>,
    /// Forget the remembered proxy, and ignore ALL_PROXY and its like
    #[arg(long, visible_alias = "no-socks5", conflicts_with_all = ["socks5", "http_proxy"])]
    no_proxy: bool,
    /// Connect only to the bridges whose lines are in this file
    #[arg(long, value_name = "FILE")]
    bridges: Option<PathBuf>,
    /// Forget the remembered bridges
    #[arg(long, conflicts_with = "bridges")]
    no_bridges: bool,
}

/// What a home keeps of its way, beside its settings.
pub struct Way {
    bridges: Vec<Line>,
    login: Option<Zeroizing<String>>,
    pub is_remembered: bool,
}

impl WayArgs {
    /// Lays the flags over what `home` remembers. Nothing is saved yet.
    pub fn choose(&self, home: &Home, settings: &mut Settings, offline: bool) -> Result<Way> {
        let old = settings.clone();
        if self.socks5.is_some() || self.http_proxy.is_some() || self.no_proxy {
            (settings.socks5, settings.http_proxy) = (self.socks5.clone(), self.http_proxy.clone());
        }
        if settings.proxy().is_none() {
            ensure!(self.proxy_login.is_none(), "--proxy-login needs --socks5 or --http-proxy");
            if !self.no_proxy && !offline {
                proxy::ensure_none_is_named()?;
            }
        }
        let login = match &self.proxy_login {
            Some(path) => Some(reach::read_proxy_login(path)?),
            None if settings.proxy() == old.proxy() => home.proxy_login()?,
            // One proxy's password must not reach another.
            None => None,
        };
        let bridges = match &self.bridges {
            Some(path) => reach::read_bridges(path)?,
            None if self.no_bridges => Vec::new(),
            None => home.bridges()?,
        };
        settings.bridged = !bridges.is_empty();
        let is_remembered = home.bridges().is_ok_and(|old| old == bridges)
            && home.proxy_login().is_ok_and(|old| old == login);
        Ok(Way { bridges, login, is_remembered })
    }
}

impl Way {
    /// Fails if there are bridges and none leads into `network`.
    pub fn check(&self, network: &NetworkFile) -> Result<()> {
        Ok(Line::ensure_usable(&self.bridges, &network.directory())?)
    }

    pub fn save(&self, home: &Home, settings: &Settings) -> Result<()> {
        Ok(home.save_way(settings, &self.bridges, self.login())?)
    }

    pub fn fingerprint(&self, settings: &Settings) -> [u8; 32] {
        reach::fingerprint(settings, &self.bridges, self.login())
    }

    fn login(&self) -> Option<&str> {
        self.login.as_deref().map(String::as_str)
    }
}

fn proxy_address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port))
            if !host.is_empty() && !host.contains(['/', '@']) && port.parse::<u16>().is_ok() =>
        {
            Ok(text.to_owned())
        }
        _ => Err("write it as HOST:PORT, such as 127.0.0.1:9050"),
    }
}
