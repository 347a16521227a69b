//! A counted TCP socket that can move between runtimes, and TLS on top of it.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use prometheus_client::{metrics::counter::Counter, registry::Registry};
use shelf_net::host::Stream;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};
use tokio_rustls::TlsStream;

use super::{
    punctual::{self, Gate},
    read_ahead::ReadAhead,
};

/// A batch this large takes long enough to make that the server's load would show in it.
const LARGE_BATCH_BYTES: usize = 64 * 1024;
/// Larger than a reader's batch, which must not miss its guard's next tick.
const FAST_BATCH_BYTES: usize = 4096;

/// Bytes on a process's connections, with TLS framing and without TCP and IP headers.
#[derive(Clone, Default)]
pub struct Traffic {
    pub sent: Counter,
    pub received: Counter,
}

impl Traffic {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("sent_bytes", "Bytes sent on all connections", self.sent.clone());
        registry.register("received_bytes", "Bytes received", self.received.clone());
    }
}

pub(super) struct Socket {
    /// Empty only after a failed move.
    tcp: Option<TcpStream>,
    traffic: Traffic,
    /// A client holds every batch. A server holds only large ones, since it costs a wake-up.
    holds_all: bool,
    gate: Option<Gate>,
    ahead: ReadAhead,
}

impl Socket {
    pub(super) fn new(tcp: TcpStream, traffic: Traffic) -> io::Result<Self> {
        // A batch must leave on its tick, not when the last one is acknowledged.
        tcp.set_nodelay(true)?;
        // Without it a link still works on a clean path, and `server check` says what to do.
        let _ = super::congestion::use_bbr(&tcp);
        Ok(Self {
            tcp: Some(tcp),
            traffic,
            holds_all: false,
            gate: None,
            ahead: ReadAhead::default(),
        })
    }

    pub(super) fn holding_all(self, holds_all: bool) -> Self {
        Self { holds_all, ..self }
    }

    fn tcp(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.tcp.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (before, Self { tcp, ahead, traffic, .. }) = (buf.filled().len(), &mut *self);
        let tcp = tcp.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        ahead.poll_read(Pin::new(tcp), cx, buf).map_ok(|()| {
            traffic.received.inc_by((buf.filled().len() - before) as u64);
        })
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let Some(gate) = &mut self.gate {
            ready!(gate.poll_open(cx))?;
        }
        self.tcp()?.poll_write_vectored(cx, bufs).map_ok(|written| {
            self.traffic.sent.inc_by(written as u64);
            written
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_shutdown(cx)
    }
}

/// A finished TLS connection. Each write becomes records at once, so their sizes follow from its.
pub(super) struct Secured(pub(super) TlsStream<Socket>);

impl Stream for Secured {
    fn adopt(&mut self) -> io::Result<()> {
        let socket = self.0.get_mut().0;
        let tcp = socket.tcp.take().ok_or(io::ErrorKind::NotConnected)?;
        socket.tcp = Some(TcpStream::from_std(tcp.into_std()?)?);
        Ok(())
    }

    fn begin_batch(&mut self, tick: Instant, interval: Duration, bytes: usize) -> io::Result<()> {
        let socket = self.0.get_ref().0;
        if !socket.holds_all && bytes < LARGE_BATCH_BYTES {
            return Ok(());
        }
        // A batch that is still held at the next tick would cost that tick its own.
        let wide = punctual::WIDE_JITTER.min(interval * 35 / 100);
        let jitter = if bytes >= FAST_BATCH_BYTES { wide } else { punctual::JITTER };
        if socket.gate.is_none() {
            socket.tcp.iter().for_each(punctual::open_window);
            // A batch is encrypted whole while it is held, and leaves in one write.
            match &mut self.0 {
                TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(None),
                TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(None),
            }
            self.0.get_mut().0.gate = Some(Gate::new()?);
        }
        self.0.get_mut().0.gate.as_mut().map_or(Ok(()), |gate| gate.close(tick, jitter))
    }
}

impl AsyncRead for Secured {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl AsyncWrite for Secured {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
