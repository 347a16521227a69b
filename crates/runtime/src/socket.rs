//! A counted TCP socket that can move between runtimes.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use prometheus_client::{metrics::counter::Counter, registry::Registry};
use shelf_net::host::{FAST_BATCH_BYTES, FIRST_WINDOW_BYTES, Stream};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};

use super::{
    congestion::Renewal,
    quota::{Quota, Tab},
    read_ahead::ReadAhead,
    timing::{gate::Gate, intake::Intake, naps::ShortNaps, window},
};

/// What a slow link's TCP window carries over a round trip of half a second.
const SLOW_RATE_MAX: u64 = 192 << 10;

/// Bytes on a process's connections, with TLS framing and without TCP and IP headers.
#[derive(Clone, Default)]
pub struct Traffic {
    pub sent: Counter,
    pub received: Counter,
    quota: Arc<OnceLock<Arc<Quota>>>,
}

impl Traffic {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("sent_bytes", "Bytes sent on all connections", self.sent.clone());
        registry.register("received_bytes", "Bytes received", self.received.clone());
        if let Some(quota) = self.quota() {
            quota.register(registry);
        }
    }

    /// Holds all later connections to `quota`. Only the first call counts.
    pub fn limit(&self, quota: Quota) {
        self.quota.get_or_init(|| quota.into());
    }

    pub fn quota(&self) -> Option<&Arc<Quota>> {
        self.quota.get()
    }
}

pub(super) struct Socket {
    /// Empty only after a failed move.
    tcp: Option<TcpStream>,
    traffic: Traffic,
    bbr: Option<Renewal>,
    /// Batches of this size or more are held. That costs wake-ups, so most links hold none.
    held_from_bytes: usize,
    /// Whether so much arrives that it needs a fast link's window, however little is sent.
    receives_fast: bool,
    held: Option<Box<Held>>,
    /// Set while the system's buffer is full, which could otherwise be filled only once a heartbeat.
    blocked: Option<ShortNaps>,
    ahead: ReadAhead,
    /// Only under a monthly limit.
    tab: Option<Box<Tab>>,
    bytes_read: u64,
    is_to_proxy: bool,
}

struct Held {
    gate: Gate,
    intake: Intake,
    _naps: ShortNaps,
}

impl Socket {
    pub(super) fn new(tcp: TcpStream, traffic: Traffic) -> io::Result<Self> {
        // A batch must leave on its tick, not when the last one is acknowledged.
        tcp.set_nodelay(true)?;
        // Without it a link still works on a clean path, and `server check` says what to do.
        let bbr = Renewal::start(&tcp);
        let tab = traffic.quota().and_then(|quota| Tab::open(quota, &tcp));
        let (tcp, ahead) = (Some(tcp), ReadAhead::default());
        Ok(Self {
            tcp,
            traffic,
            bbr,
            held_from_bytes: usize::MAX,
            receives_fast: false,
            held: None,
            blocked: None,
            ahead,
            tab,
            bytes_read: 0,
            is_to_proxy: false,
        })
    }

    /// One that is billed even within this machine, since a web server passes its bytes on.
    pub(super) fn relayed(tcp: TcpStream, traffic: Traffic) -> io::Result<Self> {
        let mut socket = Self::new(tcp, traffic)?;
        socket.tab = socket.traffic.quota().map(|quota| Tab::new(quota.clone()).into());
        Ok(socket)
    }

    pub(super) fn dialled(tcp: TcpStream, traffic: Traffic, is_to_proxy: bool) -> io::Result<Self> {
        let mut socket = Self::new(tcp, traffic)?;
        socket.is_to_proxy = is_to_proxy;
        Ok(socket)
    }

    fn hold(&mut self, tick: Instant, interval: Duration, bytes: usize) -> io::Result<()> {
        let tcp = self.tcp.as_ref().ok_or(io::ErrorKind::NotConnected)?;
        if bytes < self.held_from_bytes {
            if self.held.take().is_some() {
                window::open(tcp);
            }
            return Ok(());
        }
        let held = match &mut self.held {
            Some(held) => held,
            none => none.insert(Box::new(Held {
                gate: Gate::new()?,
                intake: Intake::new(tcp)?,
                _naps: ShortNaps::new(),
            })),
        };
        held.intake.is_fast = bytes >= FAST_BATCH_BYTES || self.receives_fast;
        held.gate.plan(tick, interval, bytes);
        Ok(())
    }

    fn tcp(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.tcp.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let (Some(tab), Some(tcp)) = (&mut self.tab, &self.tcp) {
            tab.close(tcp);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (before, Self { tcp, ahead, traffic, held, bytes_read, tab, .. }) =
            (buf.filled().len(), &mut *self);
        let tcp = tcp.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        if let Some(tab) = tab {
            ready!(tab.poll_read(cx));
            tab.audit(tcp);
        }
        if let Some(held) = held
            && ahead.is_empty()
        {
            ready!(held.intake.poll_take(cx, tcp, ahead))?;
        }
        ready!(ahead.poll_read(Pin::new(tcp), cx, buf))?;
        let count = buf.filled().len() - before;
        *bytes_read += count as u64;
        traffic.received.inc_by(count as u64);
        Poll::Ready(tab.as_mut().map_or(Ok(()), |tab| tab.read(count)))
    }
}

impl AsyncWrite for Socket {
    shelf_net::writes_are_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { tcp, traffic, tab, held, blocked, bbr, .. } = &mut *self;
        let tcp = tcp.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let bytes = bufs.iter().map(|it| it.len()).sum();
        if let Some(tab) = tab {
            ready!(tab.poll_write(cx, bytes))?;
            tab.audit(tcp);
        }
        if let Some(bbr) = bbr.as_mut().filter(|_| bytes > FIRST_WINDOW_BYTES) {
            bbr.tick(tcp, Instant::now());
        }
        let written = match held.as_deref_mut() {
            None => Pin::new(tcp).poll_write_vectored(cx, bufs),
            Some(Held { gate, intake, .. }) => gate.poll_write(cx, bufs, |cx, piece| {
                let write = |tcp: &mut TcpStream| Pin::new(tcp).poll_write_vectored(cx, piece);
                window::while_open(tcp, intake.is_fast, write)
            }),
        };
        *blocked = written.is_pending().then(ShortNaps::new);
        written.map_ok(|written| {
            traffic.sent.inc_by(written as u64);
            tab.iter_mut().for_each(|tab| tab.wrote(written));
            written
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_shutdown(cx)
    }
}

impl Stream for Socket {
    fn adopt(&mut self) -> io::Result<()> {
        let tcp = self.tcp.take().ok_or(io::ErrorKind::NotConnected)?;
        self.tcp = Some(TcpStream::from_std(tcp.into_std()?)?);
        Ok(())
    }

    fn raw_bytes_read(&self) -> u64 {
        self.bytes_read
    }

    fn has_unread_bytes(&self) -> bool {
        self.tcp.as_ref().is_some_and(window::has_unread_bytes)
    }

    fn is_unacknowledged_for(&self, span: Duration) -> Option<bool> {
        let tcp = self.tcp.as_ref().filter(|_| !self.is_to_proxy)?;
        Some(window::since_acknowledged(tcp)? >= span)
    }

    fn hold_batches(&mut self, from_bytes: usize) {
        self.held_from_bytes = from_bytes;
    }

    fn expect_rate(&mut self, rate: u64) {
        self.receives_fast = rate > SLOW_RATE_MAX;
    }

    fn begin_batch(&mut self, tick: Instant, interval: Duration, bytes: usize) -> io::Result<()> {
        self.tab.iter_mut().for_each(|tab| tab.is_link = true);
        if let Some((bbr, tcp)) = self.bbr.as_mut().zip(self.tcp.as_ref()) {
            bbr.tick(tcp, tick);
        }
        self.hold(tick, interval, bytes)
    }
}
