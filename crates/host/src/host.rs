//! The one door to the outside world.
//!
//! Protocol code gets its tasks, connections, randomness and date here, and its timers from
//! [`crate::time`]. The program supplies sockets and threads; the simulator, a seeded world.

use std::{future::Future, io, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{AbortHandle, Abortable, BoxFuture},
};
use rand::{SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink},
    sync::oneshot,
};

use crate::{
    identity::{Contact, ServerId},
    source::Source,
    time::Instant,
};

/// Calls and links change apart, so that servers go on storing and repairing during an upgrade.
const CALLS_VERSION: u8 = 3;
const LINKS_VERSION: u8 = 4;
/// All that a listener says to a caller of another version. No link or call starts this way.
pub const OTHER_VERSION: &[u8] =
    b"\xfe\xff\xff\xffthis server speaks Lanternshelf protocol 4 only\n";
const _: () = assert!(OTHER_VERSION[OTHER_VERSION.len() - 7] == b'0' + LINKS_VERSION);
/// Larger than a batch of a reader's link, a warm link or an idle one.
pub const FAST_BATCH_BYTES: usize = 4096;
/// What a new TCP connection sends before it waits for an answer. Linux begins with ten segments.
pub const FIRST_WINDOW_BYTES: usize = 14_480;

const UNREAD_BYTES_MAX: u64 = 1 << 16;

/// Whether a listener's first few bytes turn down our version. Before version 3 they began with 255.
pub fn is_other_version(start: &[u8]) -> bool {
    matches!(start, [0xfe | 0xff, rest @ ..] if OTHER_VERSION[1..].starts_with(rest))
}

/// A private, reliable byte stream whose listening end has proved its identity.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// Hands the stream's wake-ups to the calling task's thread, after a move between pools.
    fn adopt(&mut self) -> io::Result<()>;

    /// Bytes taken off the network so far, if some may be held back until more have come.
    fn raw_bytes_read(&self) -> u64 {
        0
    }

    /// Whether bytes have reached this machine that are not read yet, such as those behind a lost
    /// packet. False if the system will not say.
    fn has_unread_bytes(&self) -> bool {
        false
    }

    /// Whether the other machine has acknowledged nothing for `span`. One whose program is frozen
    /// still does. `None` if the system will not say, or a proxy answers in its place.
    fn is_unacknowledged_for(&self, _span: Duration) -> Option<bool> {
        None
    }

    /// Has a real stream send batches of `from_bytes` or more at random moments after their tick,
    /// so that the machine's other work does not show in when they leave.
    fn hold_batches(&mut self, _from_bytes: usize) {}

    /// Says how many bytes a second will arrive, on a link whose own batches are far smaller.
    fn expect_rate(&mut self, _rate: u64) {}

    /// Says that the next `bytes` are the batch of `tick`.
    fn begin_batch(
        &mut self,
        _tick: Instant,
        _interval: Duration,
        _bytes: usize,
    ) -> io::Result<()> {
        Ok(())
    }
}

impl<S: Stream + ?Sized> Stream for Box<S> {
    fn adopt(&mut self) -> io::Result<()> {
        (**self).adopt()
    }

    fn raw_bytes_read(&self) -> u64 {
        (**self).raw_bytes_read()
    }

    fn has_unread_bytes(&self) -> bool {
        (**self).has_unread_bytes()
    }

    fn is_unacknowledged_for(&self, span: Duration) -> Option<bool> {
        (**self).is_unacknowledged_for(span)
    }

    fn hold_batches(&mut self, from_bytes: usize) {
        (**self).hold_batches(from_bytes);
    }

    fn expect_rate(&mut self, rate: u64) {
        (**self).expect_rate(rate);
    }

    fn begin_batch(&mut self, tick: Instant, interval: Duration, bytes: usize) -> io::Result<()> {
        (**self).begin_batch(tick, interval, bytes)
    }
}

/// An incoming connection. Clients prove no identity, so they have no `peer`.
pub struct Accepted {
    pub stream: Box<dyn Stream>,
    pub peer: Option<ServerId>,
    pub source: Source,
}

/// Where a task runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Threads that only keep the beat of padded links. Work that follows demand would show in it.
    Paced,
    /// Everything else that does not block.
    Work,
}

/// What a machine, real or simulated, provides.
pub trait Platform: Send + Sync + 'static {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>);
    /// Runs disk work or a long computation away from both pools.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    /// Whether no blocking job is known to run, so that a new one would start at once.
    fn is_idle(&self) -> bool {
        false
    }
    /// Connects, and fails unless the other end proves that it is `to.id`. May wait for ever.
    fn dial(&self, to: &Contact) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
    /// Whether a dial takes only the round trips of TCP and TLS, with no proxy, bridge or browser.
    fn dials_directly(&self) -> bool {
        false
    }
    /// The next incoming connection that finished its handshake.
    fn accept(&self) -> BoxFuture<'static, io::Result<Accepted>>;
    /// The connection that a bridge carries inside its own, once that has finished its handshake.
    fn accept_within(
        &self,
        _outer: Box<dyn Stream>,
        _source: Source,
    ) -> BoxFuture<'static, io::Result<Accepted>> {
        async { Err(io::ErrorKind::Unsupported.into()) }.boxed()
    }
    fn fill_random(&self, bytes: &mut [u8]);
    /// Time since 1970. It may be wrong and may jump, so no timeout depends on it.
    fn unix_time(&self) -> Duration;

    /// For how long the machine has slept, since any fixed moment. Timers leave that time out.
    fn time_asleep(&self) -> Duration {
        Duration::ZERO
    }

    /// Sets a whole visit aside in the ration for the day of `date`, or says that it has no room.
    /// It matters only where several clients share one ration, as a browser's tabs do (R23).
    fn book_visit(&self, _date: Duration) -> BoxFuture<'static, Option<Booking>> {
        async { Some(Box::new(()) as Booking) }.boxed()
    }
}

/// Keeps a visit's room in the day's ration, until it is dropped.
pub type Booking = Box<dyn Send + Sync>;

/// What a connection is for: its second byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    ClientLink = 0,
    RelayLink = 1,
    Calls = 2,
    /// A bridge brings one client's connection.
    Bridge = 3,
}

/// A cheap handle to a [`Platform`].
#[derive(Clone)]
pub struct Host(Arc<dyn Platform>);

impl Host {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self(platform)
    }

    /// For a platform that wraps this one.
    pub fn platform(&self) -> &dyn Platform {
        &*self.0
    }

    /// Starts a task that runs until it ends.
    pub fn spawn(&self, pool: Pool, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(pool, task.boxed());
    }

    /// Starts a task that also ends when the returned handle is dropped.
    pub fn spawn_owned(&self, pool: Pool, task: impl Future<Output = ()> + Send + 'static) -> Task {
        let (handle, registration) = AbortHandle::new_pair();
        self.spawn(pool, Abortable::new(task, registration).map(drop));
        Task(handle)
    }

    /// Runs `job` where it may block, and waits for its result.
    pub async fn blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        self.0.spawn_blocking(Box::new(move || drop(done.send(job()))));
        match result.await {
            Ok(value) => value,
            // Jobs are dropped only when the machine stops, which ends the caller too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Waits as long as a blocking job would for its turn. That wakes no thread if none runs.
    pub async fn blocking_turn(&self) {
        if !self.0.is_idle() {
            self.blocking(|| ()).await;
        }
    }

    /// Connects to `to` and says what for.
    pub async fn dial(&self, to: &Contact, purpose: Purpose) -> io::Result<Box<dyn Stream>> {
        let mut stream = self.0.dial(to).await?;
        stream.write_all(&[purpose.version(), purpose as u8]).await?;
        stream.flush().await?;
        Ok(stream)
    }

    pub async fn accept(&self) -> io::Result<Accepted> {
        self.0.accept().await
    }

    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill_random(&mut bytes);
        bytes
    }

    /// A fresh cryptographic generator.
    pub fn rng(&self) -> StdRng {
        StdRng::from_seed(self.random())
    }

    pub fn unix_time(&self) -> Duration {
        self.0.unix_time()
    }
}

impl Purpose {
    /// The first byte on a connection for it.
    pub const fn version(self) -> u8 {
        match self {
            Self::ClientLink | Self::RelayLink => LINKS_VERSION,
            Self::Calls | Self::Bridge => CALLS_VERSION,
        }
    }
}

impl Accepted {
    /// Reads what [`Host::dial`] wrote. A caller of another version is told so.
    pub async fn purpose(&mut self) -> io::Result<Purpose> {
        let mut hello = [0; 2];
        self.stream.read_exact(&mut hello).await?;
        let purpose = [Purpose::ClientLink, Purpose::RelayLink, Purpose::Calls, Purpose::Bridge]
            .into_iter()
            .find(|purpose| hello[1] == *purpose as u8);
        if hello[0] != purpose.map_or(CALLS_VERSION, Purpose::version) {
            self.turn_away().await?;
            return Err(io::Error::new(io::ErrorKind::Unsupported, "another protocol version"));
        }
        purpose.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "unknown purpose"))
    }

    /// Tells the caller that this program speaks another version.
    pub async fn turn_away(&mut self) -> io::Result<()> {
        self.stream.write_all(OTHER_VERSION).await?;
        self.stream.shutdown().await?;
        // Closing with the caller's bytes unread would reset the connection, and lose the line.
        let _ = copy(&mut (&mut self.stream).take(UNREAD_BYTES_MAX), &mut sink()).await;
        Ok(())
    }
}

/// Ends its task when dropped.
#[must_use]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
