//! Where a host may connect, and by which way.

mod certificates;
mod nat64;
mod proxy;
mod route;
mod web;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use rustls::sign::CertifiedKey;
use shelf_net::{
    bridge::{self, Line, first_to_succeed},
    host::Stream,
    identity::{Contact, ServerId},
    obstacle::{Obstacle, Obstacles},
    roster::{Directory, is_public},
    tls,
};
use tokio::net::{TcpSocket, TcpStream, lookup_host};

pub use self::proxy::{Proxy, ProxyKind};
use self::route::has_route;
use crate::{Traffic, socket::Socket};

/// Each further address of a site is tried this much later.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);

type Credentials = Option<Arc<CertifiedKey>>;

#[derive(Clone, Default)]
pub struct Reach {
    /// Whether the network lives on loopback or private addresses. If not, a roster entry must not
    /// be able to aim us at our own machine or local network.
    pub private: bool,
    pub proxy: Option<Proxy>,
    /// If there are any, nothing else is connected to.
    pub bridges: Vec<Line>,
    /// Where to find a server's other address.
    pub directory: Option<Directory>,
    pub obstacles: Obstacles,
}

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
        own: Credentials,
        traffic: Traffic,
    ) -> io::Result<Box<dyn Stream>> {
        if let Some(quota) = traffic.quota() {
            quota.pay_for_dial().await;
        }
        let outcome = if self.bridges.is_empty() {
            let other =
                self.directory.as_ref().and_then(|it| it.current().admitted(&to.id)?.other_address);
            match self.naming_silent_proxy(to.id, self.connect(home, to.address, other)).await {
                Ok(tcp) => {
                    tls::dial(&to, own, Socket::dialled(tcp, traffic, self.proxy.is_some())?).await
                }
                Err(error) => Err(error),
            }
        } else {
            let through = |url| self.through_site(url, to, own.clone(), traffic.clone());
            bridge::dial(&self.bridges, to.id, &self.obstacles, through).await
        };
        match (&self.proxy, &outcome) {
            // It may refuse every target, or show a portal's page, which looks like a guard that has gone.
            (Some(proxy), Err(error))
                if self.bridges.is_empty() && Obstacle::of(error).is_none() =>
            {
                let what = "does not lead to a guard. If the proxy works, get a newer network file";
                self.obstacles.note::<()>(to.id, &Err(proxy.passing(what)), false);
            }
            _ => self.obstacles.note(to.id, &outcome, self.bridges.is_empty()),
        }
        outcome
    }

    /// Notes the silence of the proxy, if there is one, since the caller gives up before any error comes.
    async fn naming_silent_proxy<T>(&self, to: ServerId, connect: impl Future<Output = T>) -> T {
        let mut connect = pin!(connect);
        if let Some(proxy) = &self.proxy {
            if let Ok(outcome) = tokio::time::timeout(bridge::SILENT_AFTER, &mut connect).await {
                return outcome;
            }
            let silence = proxy.passing("does not answer, or is slow to reach a guard");
            self.obstacles.note::<()>(to, &Err(silence), false);
        }
        connect.await
    }

    /// `other` is tried only for lack of a route, so that no server can ask for both of our addresses.
    async fn connect(
        &self,
        home: Option<IpAddr>,
        address: SocketAddr,
        other: Option<SocketAddr>,
    ) -> io::Result<TcpStream> {
        if !self.allows(address.ip()) {
            let reason = "a public network's servers cannot have private addresses";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        if let Some(proxy) = &self.proxy {
            return proxy.connect(&address.to_string()).await;
        }
        if has_route(address) {
            return connect_directly(home, address).await;
        }
        if let Some(other) = other.filter(|it| self.allows(it.ip()))
            && let Ok(tcp) = connect_directly(None, other).await
        {
            return Ok(tcp);
        }
        let SocketAddr::V4(to) = address else { return connect_directly(home, address).await };
        let translated = (nat64::translate(*to.ip()).await, to.port()).into();
        let is_unreached = |error: &io::Error| error.kind() != io::ErrorKind::ConnectionRefused;
        // An odd route may work after all.
        for (home, address) in [(None, translated), (home, address)] {
            let outcome = connect_directly(home, address).await;
            if !outcome.as_ref().is_err_and(is_unreached) {
                return outcome;
            }
        }
        Err(Obstacle::coded(
            "warning-no-ipv4",
            &[],
            "this computer has no route to IPv4 addresses, directly or through NAT64",
        ))
    }

    async fn connect_to_name(&self, host: &str, port: u16) -> io::Result<TcpStream> {
        let target = format!("{host}:{port}");
        if let (Some(proxy), Err(_)) = (&self.proxy, target.parse::<SocketAddr>()) {
            return proxy.connect(&target).await;
        }
        let tries = lookup_host(target).await?.map(|address| self.connect(None, address, None));
        first_to_succeed(tries.collect(), NEXT_ADDRESS_AFTER).await
    }

    fn allows(&self, ip: IpAddr) -> bool {
        self.private || is_public(ip)
    }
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
