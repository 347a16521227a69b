//! A limit on the bytes that a group of connections sends.

mod read_line;

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use parking_lot::{Mutex, MutexGuard};
use shelf_net::{
    host::{Accepted, Host, Platform, Pool, Stream},
    identity::Contact,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep_until},
};

use self::read_line::ReadLine;
use crate::bucket::TokenBucket;

/// Connections take turns of this size, so that a bulk transfer delays a small reply little.
const TURN_BYTES: usize = 16 * 1024;
/// A write this small may run two turns ahead, so that a ping or a refusal does not wait for a block.
const SMALL_BYTES: usize = 256;
/// What TLS adds to each write, and its handshake to each connection.
const RECORD_BYTES: usize = 22;
const HANDSHAKE_BYTES: usize = 2048;
/// Unused credit is kept for this long.
const BURST: Duration = Duration::from_millis(100);

/// One cap, shared by every stream that it wraps.
#[derive(Clone)]
pub struct Throttle(Option<Arc<RateCap>>);

struct RateCap {
    rate: Box<dyn Fn() -> u64 + Send + Sync>,
    bucket: Mutex<TokenBucket>,
    sent_bytes: AtomicU64,
    reads: ReadLine,
    /// Bytes that [`Throttle::pay_ahead`] has paid for, and that no stream has sent yet.
    prepaid: Mutex<usize>,
    /// Those who pay ahead share one place among the streams, so they delay a reply little.
    payers: tokio::sync::Mutex<()>,
}

impl Throttle {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        bytes_per_second.map_or(Self(None), |rate| Self::following(move || rate))
    }

    /// A cap of whatever `rate` gives at the time, in bytes a second.
    pub fn following(rate: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(RateCap {
            bucket: Mutex::new(TokenBucket::new(rate(), BURST, Instant::now())),
            rate: Box::new(rate),
            sent_bytes: AtomicU64::new(0),
            reads: ReadLine::default(),
            prepaid: Mutex::new(0),
            payers: Default::default(),
        })))
    }

    /// What its streams have sent under a cap.
    pub fn sent_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |it| it.sent_bytes.load(Relaxed))
    }

    /// How long it takes to send `bytes` now, if nothing else is sent.
    pub fn time_for(&self, bytes: usize) -> Duration {
        self.0.as_ref().map_or(Duration::ZERO, |it| it.bucket().time_for(bytes))
    }

    /// Whether `bytes` could be sent now, with no wait.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.0.as_ref().is_none_or(|it| it.bucket().available(Instant::now()) >= bytes)
    }

    /// Waits, in the order of asking, until `bytes` can be sent at once.
    ///
    /// A call that waits inside its connection holds up pings, and makes its peer look slow.
    pub async fn pay_ahead(&self, bytes: usize) {
        let Some(cap) = &self.0 else { return };
        let _first = cap.payers.lock().await;
        cap.pay_ahead(bytes).await;
    }

    pub fn stream(&self, stream: Box<dyn Stream>) -> Box<dyn Stream> {
        self.wrap(stream, true)
    }

    /// A stream that never waits. What it sends holds the others back instead.
    pub fn urgent_stream(&self, stream: Box<dyn Stream>) -> Box<dyn Stream> {
        self.wrap(stream, false)
    }

    /// The same host, with every connection that it dials under this limit.
    pub fn host(&self, host: &Host) -> Host {
        Host::new(Arc::new(ThrottledPlatform { host: host.clone(), throttle: self.clone() }))
    }

    fn wrap(&self, stream: Box<dyn Stream>, waits: bool) -> Box<dyn Stream> {
        let Some(cap) = self.0.clone() else { return stream };
        Box::new(Throttled {
            stream,
            cap,
            turn: Box::pin(sleep_until(Instant::now())),
            turn_cost: 0,
            booked: 0,
            unpaid: HANDSHAKE_BYTES,
            waits,
        })
    }
}

impl RateCap {
    fn bucket(&self) -> MutexGuard<'_, TokenBucket> {
        let mut bucket = self.bucket.lock();
        // Or a burst would begin only once the steady rate had paid for the calls before it.
        bucket.follow_rate(Instant::now(), (self.rate)());
        bucket
    }

    async fn pay_ahead(&self, bytes: usize) {
        let (paid_at, burst) = {
            let mut bucket = self.bucket();
            (bucket.take(Instant::now(), bytes), bucket.tokens_in(BURST))
        };
        if paid_at > Instant::now() {
            sleep_until(paid_at).await;
        }
        let mut prepaid = self.prepaid.lock();
        *prepaid = bytes + burst.min(*prepaid);
    }

    /// What is left to pay of `bytes`.
    fn less_prepaid(&self, bytes: usize) -> usize {
        let mut prepaid = self.prepaid.lock();
        let used = bytes.min(*prepaid);
        *prepaid -= used;
        bytes - used
    }
}

struct Throttled {
    stream: Box<dyn Stream>,
    cap: Arc<RateCap>,
    turn: Pin<Box<Sleep>>,
    /// Bytes that may be written once `turn` has come.
    booked: usize,
    turn_cost: usize,
    /// The handshake, which is paid for with the first turn.
    unpaid: usize,
    waits: bool,
}

impl Drop for Throttled {
    /// Gives back a turn that never came, or callers that hang up could run up any debt.
    fn drop(&mut self) {
        if self.waits && self.turn.deadline() > Instant::now() {
            self.cap.bucket().refund(self.turn_cost);
        }
    }
}

impl AsyncWrite for Throttled {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.booked == 0 {
            // What has had its turn leaves in one piece.
            let prepaid = self.cap.prepaid.lock().saturating_sub(RECORD_BYTES);
            self.booked = bytes.len().min(TURN_BYTES.max(prepaid));
            let records = self.booked.div_ceil(TURN_BYTES).max(1);
            let overhead = records * RECORD_BYTES + std::mem::take(&mut self.unpaid);
            self.turn_cost = self.cap.less_prepaid(self.booked + overhead);
            let at = match self.turn_cost {
                0 => Instant::now(),
                cost => {
                    let mut bucket = self.cap.bucket();
                    let ahead = if cost <= SMALL_BYTES { 2 * TURN_BYTES } else { 0 };
                    let at = bucket.take(Instant::now(), cost);
                    at.checked_sub(bucket.time_for(ahead)).unwrap_or(at)
                }
            };
            self.turn.as_mut().reset(at);
        }
        if self.waits && self.turn.deadline() > Instant::now() {
            ready!(self.turn.poll_unpin(cx));
        }
        let allowed = &bytes[..bytes.len().min(self.booked)];
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, allowed))?;
        self.booked -= written;
        self.cap.sent_bytes.fetch_add(written as u64, Relaxed);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl AsyncRead for Throttled {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl Stream for Throttled {
    fn adopt(&mut self) -> io::Result<()> {
        self.stream.adopt()
    }

    fn raw_bytes_read(&self) -> u64 {
        self.stream.raw_bytes_read()
    }
}

struct ThrottledPlatform {
    host: Host,
    throttle: Throttle,
}

impl Platform for ThrottledPlatform {
    fn dial(&self, to: &Contact) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let throttle = self.throttle.clone();
        self.host.platform().dial(to).map_ok(move |stream| throttle.stream(stream)).boxed()
    }

    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.host.platform().spawn(pool, task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.host.platform().spawn_blocking(job);
    }

    fn accept(&self) -> BoxFuture<'static, io::Result<Accepted>> {
        self.host.platform().accept()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.host.platform().fill_random(bytes);
    }

    fn unix_time(&self) -> Duration {
        self.host.unix_time()
    }
}
