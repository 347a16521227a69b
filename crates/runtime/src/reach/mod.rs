//! Where a host may connect, and by which way.

mod nat64;
mod proxy;
mod web;

use std::{
    collections::BTreeMap,
    fmt, io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use shelf_net::{
    bridge::Line,
    host::Stream,
    identity::{Contact, ServerId},
    roster::is_public,
};
use tokio::{
    net::{TcpSocket, TcpStream, lookup_host},
    time::sleep,
};
use tokio_rustls::TlsConnector;

pub use self::proxy::{Proxy, ProxyKind};
use crate::{
    Traffic,
    socket::{Secured, Socket},
};

/// Each further address of a site, or bridge of a guard, is tried this much later.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);
const NEXT_BRIDGE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Reach {
    /// Whether the network lives on loopback or private addresses. If not, a roster entry must not
    /// be able to aim us at our own machine or local network.
    pub private: bool,
    pub proxy: Option<Proxy>,
    /// If there are any, nothing else is connected to.
    pub bridges: Vec<Line>,
    pub obstacles: Obstacles,
}

/// A failure to connect whose cause lies before the server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Obstacle {
    pub text: String,
    /// Whether it stops every connection until the user acts.
    pub is_lasting: bool,
}

/// What stopped the last dial of each server. Clones share it.
#[derive(Clone, Default)]
pub struct Obstacles(Arc<Mutex<BTreeMap<ServerId, Obstacle>>>);

impl Reach {
    /// With no proxy and no bridges.
    pub fn direct(private: bool) -> Self {
        Self { private, ..Self::default() }
    }

    /// `home` is where this host listens, if it does.
    pub(super) async fn dial(
        &self,
        home: Option<IpAddr>,
        to: Contact,
        tls: TlsConnector,
        traffic: Traffic,
    ) -> io::Result<Box<dyn Stream>> {
        let outcome = if self.bridges.is_empty() {
            match self.connect(home, to.address).await {
                Ok(tcp) => secure(&tls, to, Socket::new(tcp, traffic)?).await,
                Err(error) => Err(error),
            }
        } else {
            let lines = self.bridges.iter().filter(|line| line.guard() == to.id);
            let tries = lines.map(|it| self.through_site(it.url(), to, &tls, traffic.clone()));
            first_to_succeed(tries.collect(), NEXT_BRIDGE_AFTER).await
        };
        let obstacles = &mut *self.obstacles.0.lock();
        match outcome.as_ref().map_err(Obstacle::of) {
            Err(Some(obstacle)) => _ = obstacles.insert(to.id, obstacle.clone()),
            // One proxy or line serves all, and it works.
            Ok(_) if self.bridges.is_empty() => obstacles.clear(),
            _ => _ = obstacles.remove(&to.id),
        }
        outcome
    }

    async fn connect(&self, home: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
        if !self.allows(address.ip()) {
            let reason = "a public network's servers cannot have private addresses";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        if let Some(proxy) = &self.proxy {
            return proxy.connect(&address.to_string()).await;
        }
        match (connect_directly(home, address).await, address) {
            (Err(error), SocketAddr::V4(to)) if has_no_route(&error) => {
                let translated = (nat64::translate(*to.ip()).await, to.port()).into();
                connect_directly(None, translated).await.map_err(|error| match error.kind() {
                    io::ErrorKind::ConnectionRefused => error,
                    _ => Obstacle::passing(
                        "this computer has no route to IPv4 addresses, directly or through NAT64",
                    ),
                })
            }
            (outcome, _) => outcome,
        }
    }

    async fn connect_to_name(&self, host: &str, port: u16) -> io::Result<TcpStream> {
        let target = format!("{host}:{port}");
        if let (Some(proxy), Err(_)) = (&self.proxy, target.parse::<SocketAddr>()) {
            return proxy.connect(&target).await;
        }
        let tries = lookup_host(target).await?.map(|address| self.connect(None, address));
        first_to_succeed(tries.collect(), NEXT_ADDRESS_AFTER).await
    }

    fn allows(&self, ip: IpAddr) -> bool {
        self.private || is_public(ip)
    }
}

impl Obstacle {
    fn passing(text: impl Into<String>) -> io::Error {
        // A stranger's certificate or answer may be quoted in it.
        let text = text.into().replace(|it: char| !matches!(it, ' '..='~'), "?");
        io::Error::other(Self { text, is_lasting: false })
    }

    fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl std::error::Error for Obstacle {}

impl Obstacles {
    /// Each one once.
    pub fn list(&self) -> Vec<Obstacle> {
        let mut all = Vec::from_iter(self.0.lock().values().cloned());
        all.sort_unstable();
        all.dedup();
        all
    }
}

async fn secure(
    tls: &TlsConnector,
    to: Contact,
    stream: impl Stream + 'static,
) -> io::Result<Box<dyn Stream>> {
    Ok(Box::new(Secured(tls.connect(to.address.ip().into(), stream).await?.into())))
}

/// Starts the tries `gap` apart, and gives the last error if all fail.
async fn first_to_succeed<T>(
    tries: Vec<impl Future<Output = io::Result<T>>>,
    gap: Duration,
) -> io::Result<T> {
    if tries.is_empty() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let spaced = (0..).zip(tries).map(|(turn, it)| Box::pin(sleep(gap * turn).then(|()| it)));
    Ok(select_ok(Vec::from_iter(spaced)).await?.0)
}

fn has_no_route(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NetworkUnreachable | io::ErrorKind::AddrNotAvailable)
}

/// On loopback a host dials from its own address, so that a firewall can tell hosts apart.
async fn connect_directly(home: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    match (home, address) {
        (Some(IpAddr::V4(home)), SocketAddr::V4(to))
            if home.is_loopback() && to.ip().is_loopback() =>
        {
            let socket = TcpSocket::new_v4()?;
            // Without this, each connection would take a port from the whole machine.
            #[cfg(target_os = "linux")]
            nix::sys::socket::setsockopt(
                &socket,
                nix::sys::socket::sockopt::IpBindAddressNoPort,
                &true,
            )?;
            socket.bind((home, 0).into())?;
            socket.connect(address).await
        }
        _ => TcpStream::connect(address).await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_private_network_may_use_private_addresses() {
        let (public, private) = (Reach::default(), Reach::direct(true));
        for (ip, is_inside) in
            [([127, 0, 0, 1], true), ([10, 1, 2, 3], true), ([11, 0, 0, 1], false)]
        {
            assert_eq!(public.allows(ip.into()), !is_inside);
            assert!(private.allows(ip.into()));
        }
    }
}
