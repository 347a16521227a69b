//! Where a host may connect, and by which way.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::LazyLock,
};

use shelf_net::roster::is_public;
use tokio::net::{TcpSocket, TcpStream};
use tokio_socks::tcp::Socks5Stream;

#[derive(Clone, Debug, Default)]
pub struct Reach {
    /// Whether the network lives on loopback or private addresses. If not, a roster entry must not
    /// be able to aim us at our own machine or local network.
    pub private: bool,
    /// A SOCKS5 proxy, as `HOST:PORT`, that carries every connection.
    pub socks5: Option<String>,
}

impl Reach {
    /// `home` is where this host listens, if it does.
    pub(super) async fn connect(
        &self,
        home: Option<IpAddr>,
        address: SocketAddr,
    ) -> io::Result<TcpStream> {
        if !self.allows(address.ip()) {
            let reason = "a public network's servers cannot have private addresses";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        let Some(proxy) = &self.socks5 else {
            return connect_directly(home, address).await;
        };
        // Not the error's own kind: a refusal by the proxy's port says nothing about the server.
        let tcp = TcpStream::connect(proxy.as_str())
            .await
            .map_err(|error| io::Error::other(format!("cannot reach the SOCKS5 proxy: {error}")))?;
        let name = proxy_user(address);
        let tunnel = Socks5Stream::connect_with_password_and_socket(tcp, address, &name, &name);
        tunnel.await.map(Socks5Stream::into_inner).map_err(|error| match error {
            tokio_socks::Error::ConnectionRefused => io::ErrorKind::ConnectionRefused.into(),
            other => io::Error::other(other),
        })
    }

    fn allows(&self, ip: IpAddr) -> bool {
        self.private || is_public(ip)
    }
}

/// Credentials for the proxy that differ for each server and each run. Tor keeps connections with
/// different ones on different circuits, so that no exit sees all of a client's guards.
fn proxy_user(address: SocketAddr) -> String {
    static KEY: LazyLock<[u8; 32]> = LazyLock::new(crate::random);
    blake3::keyed_hash(&KEY, address.to_string().as_bytes()).to_hex()[..32].to_owned()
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
        let (public, private) = (Reach::default(), Reach { private: true, socks5: None });
        for (ip, is_inside) in
            [([127, 0, 0, 1], true), ([10, 1, 2, 3], true), ([11, 0, 0, 1], false)]
        {
            assert_eq!(public.allows(ip.into()), !is_inside);
            assert!(private.allows(ip.into()));
        }
    }
}
