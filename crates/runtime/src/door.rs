//! Listens on a port, and turns incoming sockets into finished handshakes.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use anyhow::{Result, anyhow};
use shelf_net::{
    host::{Accepted, Stream},
    source::{Source, Waiting},
    tls::{self, Secured},
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{Traffic, socket::Socket, websocket::WebSocket};

/// Long enough for a handshake through Tor.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Past this the address with most unfinished handshakes loses its oldest.
pub(super) const HANDSHAKES_MAX: usize = 512;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Runs `shake_hands` on each socket. It may be cut short, so it hands on whatever should last.
pub(super) async fn run<F>(listener: TcpListener, shake_hands: impl Fn(TcpStream) -> F)
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let mut handshakes = Waiting::new(HANDSHAKES_MAX);
    loop {
        let Ok((tcp, from)) = listener.accept().await else {
            // Out of descriptors, most likely: the backlog keeps callers until some are free.
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let handshake = tokio::spawn(timeout(HANDSHAKE_TIMEOUT, shake_hands(tcp)));
        if let Some(oldest) = handshakes.push(from.ip().into(), handshake, JoinHandle::is_finished)
        {
            oldest.abort();
        }
        // Lets begun handshakes advance, so that a burst of honest callers evicts nobody.
        tokio::task::yield_now().await;
    }
}

/// Takes our TLS, bare or inside a WebSocket.
pub(super) async fn admit(
    acceptor: &TlsAcceptor,
    tcp: TcpStream,
    traffic: Traffic,
) -> io::Result<Accepted> {
    let mut first = [0];
    tcp.peek(&mut first).await?;
    // No TLS record begins as `GET` does.
    if first == *b"G" {
        let (stream, source) = upgrade(tcp, traffic, |_| true).await?;
        return secure(acceptor, stream, source).await;
    }
    let source = tcp.peer_addr()?.ip().into();
    secure(acceptor, Socket::new(tcp, traffic)?, source).await
}

pub(super) async fn secure(
    acceptor: &TlsAcceptor,
    stream: impl Stream + 'static,
    source: Source,
) -> io::Result<Accepted> {
    let stream = acceptor.accept(stream).await?;
    let key = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let peer = key.map(tls::id_of).transpose().map_err(io::Error::other)?;
    Ok(Accepted { stream: Box::new(Secured(stream.into())), peer, source })
}

/// Takes a WebSocket. Only a web server on this machine is believed about whom it comes from.
pub(super) async fn upgrade(
    tcp: TcpStream,
    traffic: Traffic,
    is_wanted: impl Fn(&str) -> bool + Unpin,
) -> io::Result<(WebSocket<Socket>, Source)> {
    let (from, to) = (tcp.peer_addr()?.ip(), tcp.local_addr()?.ip());
    let (stream, forwarded_for) =
        WebSocket::accept(Socket::relayed(tcp, traffic)?, is_wanted).await?;
    Ok((stream, forwarded_for.filter(|_| is_this_machine(from, to)).unwrap_or(from).into()))
}

fn is_this_machine(from: IpAddr, to: IpAddr) -> bool {
    from == to || from.to_canonical().is_loopback()
}

pub(super) fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    listen().map_err(|error| {
        let advice = match error.kind() {
            io::ErrorKind::AddrInUse => {
                "the port is in use. Stop what uses it, or choose another".into()
            }
            io::ErrorKind::AddrNotAvailable => {
                "this machine has no such address. Behind a router, listen on 0.0.0.0".into()
            }
            io::ErrorKind::PermissionDenied => "not permitted. Choose a port above 1023".into(),
            _ => error.to_string(),
        };
        anyhow!("cannot listen on {address}: {advice}")
    })
}
