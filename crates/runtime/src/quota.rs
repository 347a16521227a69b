//! Holds all of a process's packets to a month's traffic.
//!
//! The allowance is earned second by second while the process runs, and starts at nothing. So it
//! needs no date and no file, and holds for any 31 days, whatever kills or restarts the process.
//! A server may set part of it aside as savings, and [release](Quota::release) that later.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    net::TcpStream,
    time::{Instant, Sleep, sleep_until},
};

use super::timing::window;

const HOUR: Duration = Duration::from_secs(3600);
/// What is not used is kept for this long.
const SAVED_MAX: Duration = HOUR.saturating_mul(6);
/// A month's traffic is earned in 31 days and this. The part beyond [`SAVED_MAX`] is for packets
/// that no socket counts, and for what was on its way here at a kill.
const MARGIN: Duration = HOUR.saturating_mul(16);
/// Links cannot slow down (R7), so they end when this much has been spent ahead.
const DEBT_MAX: Duration = Duration::from_secs(60);
/// However much links owe, small calls have one part in this many of the rate, and so have large
/// ones. Together that is less than links leave in any house.
const FLOOR_PARTS: u32 = 24;
/// Probes and handshakes are no larger, so they never wait behind blocks.
const SMALL_BYTES: u64 = 2048;
/// A process begins by paying for this much, which its last run may have received and never read.
const UNREAD_BYTES: u64 = 1 << 20;
/// Ethernet, IPv6, and TCP with timestamps.
const HEADER_BYTES: u64 = 18 + 40 + 32;
/// The packets of a dial that nobody answers, or of a close.
const ENDS_BYTES: u64 = 8 * HEADER_BYTES;
/// The system is asked for a socket's packets after this much time, or this many bytes.
const AUDIT_TIME: Duration = Duration::from_secs(1);
const AUDIT_BYTES: usize = 64 * 1024;
const SENT: usize = 0;
const RECEIVED: usize = 1;

/// One process's allowance. Each pair is for what it sends and what it receives.
pub struct Quota {
    rates: [u64; 2],
    debt_max: Duration,
    /// When all that has been counted so far is paid for.
    paid_at: Mutex<[Instant; 2]>,
    /// The same for small calls alone and for large ones, at the rate that is theirs in any case.
    floors: Mutex<[[Instant; 2]; 2]>,
    billed: [Counter; 2],
    links_ended: Counter,
}

/// What the system has counted on one socket.
#[derive(Clone, Copy, Default)]
pub(crate) struct Packets {
    /// Both wrap round.
    pub counts: [u32; 2],
    pub resent_bytes: u64,
    pub received_bytes: u64,
}

/// One socket's account with the [`Quota`].
pub struct Tab {
    quota: Arc<Quota>,
    /// A link never waits. What it moves slows the other sockets.
    pub is_link: bool,
    waits: [Option<Pin<Box<Sleep>>>; 2],
    prepaid: usize,
    bytes_read: u64,
    audited: (Instant, Packets),
    unaudited_bytes: usize,
}

impl Quota {
    /// The time in which a month's traffic is earned.
    pub const MONTH: Duration = HOUR.saturating_mul(31 * 24).saturating_add(MARGIN);

    /// Allows so many bytes to be sent, and so many to be received, in any 31 days.
    pub fn monthly(bytes: [u64; 2]) -> Self {
        let quota = Self {
            rates: bytes.map(|it| Self::rate(it).max(1)),
            debt_max: DEBT_MAX,
            paid_at: Mutex::new([Instant::now(); 2]),
            floors: Mutex::new([[Instant::now(); 2]; 2]),
            billed: Default::default(),
            links_ended: Counter::default(),
        };
        quota.paid_at.lock()[RECEIVED] += quota.time_for(RECEIVED, UNREAD_BYTES);
        quota
    }

    /// For a server that releases its savings `bytes` ahead. Calls may spend those first, and no
    /// link may end for that (R7).
    pub fn with_advance(self, bytes: u64) -> Self {
        Self { debt_max: DEBT_MAX + self.time_for(SENT, bytes), ..self }
    }

    /// Allows so many more bytes each way, out of savings. A negative number goes into them.
    pub fn release(&self, bytes: i64) {
        let mut paid_at = self.paid_at.lock();
        self.forget_lapsed(&mut paid_at);
        for way in [SENT, RECEIVED] {
            let time = self.time_for(way, bytes.unsigned_abs());
            paid_at[way] = match bytes < 0 {
                true => paid_at[way] + time,
                false => paid_at[way].checked_sub(time).unwrap_or(paid_at[way]),
            };
        }
    }

    /// The bytes that a month's traffic earns each second, headers included.
    pub fn rate(monthly_bytes: u64) -> u64 {
        monthly_bytes / Self::MONTH.as_secs()
    }

    /// The bytes that this one earns each second for sending.
    pub fn sent_rate(&self) -> u64 {
        self.rates[SENT]
    }

    pub fn register(&self, registry: &mut Registry) {
        let [sent, received] = self.billed.clone();
        registry.register("billed_sent_bytes", "Bytes sent, with packets' headers", sent);
        registry.register("billed_received_bytes", "Bytes received, with headers", received);
        let help = "Links that ended so that the month's traffic is not passed";
        registry.register("billed_links_ended", help, self.links_ended.clone());
    }

    pub(super) async fn pay_for_dial(&self) {
        sleep_until(self.charge_call([ENDS_BYTES; 2])[SENT]).await;
    }

    /// Counts bytes, and says when they are paid for.
    fn charge(&self, bytes: [u64; 2]) -> [Instant; 2] {
        let mut paid_at = self.paid_at.lock();
        self.forget_lapsed(&mut paid_at);
        for way in [SENT, RECEIVED] {
            paid_at[way] += self.time_for(way, bytes[way]);
            self.billed[way].inc_by(bytes[way]);
        }
        *paid_at
    }

    /// The same for a socket that waits. It need not wait for the debts of links, or a server whose
    /// neighbours send too much would answer neither stewards nor repair.
    fn charge_call(&self, bytes: [u64; 2]) -> [Instant; 2] {
        let (paid_at, now) = (self.charge(bytes), Instant::now());
        let is_large = bytes.iter().any(|it| *it > SMALL_BYTES);
        let floor = &mut self.floors.lock()[usize::from(is_large)];
        for way in [SENT, RECEIVED] {
            let time = self.time_for(way, bytes[way]) * FLOOR_PARTS;
            floor[way] = paid_at[way].min(floor[way].max(now) + time);
        }
        *floor
    }

    fn forget_lapsed(&self, paid_at: &mut [Instant; 2]) {
        let now = Instant::now();
        paid_at.iter_mut().for_each(|it| *it += now.saturating_duration_since(*it + SAVED_MAX));
    }

    fn time_for(&self, way: usize, bytes: u64) -> Duration {
        let nanos = (u128::from(bytes) * 1_000_000_000).div_ceil(self.rates[way].into());
        Duration::from_nanos(nanos as u64)
    }
}

impl Tab {
    /// `None` for a connection within this machine, which no provider counts.
    pub(super) fn open(quota: &Arc<Quota>, tcp: &TcpStream) -> Option<Box<Self>> {
        let [near, far] = [tcp.local_addr(), tcp.peer_addr()].map(|it| it.ok().map(|it| it.ip()));
        (near != far).then(|| Box::new(Self::new(quota.clone())))
    }

    pub fn new(quota: Arc<Quota>) -> Self {
        Self {
            quota,
            is_link: false,
            waits: [None, None],
            prepaid: 0,
            bytes_read: 0,
            audited: (Instant::now(), Packets::default()),
            unaudited_bytes: 0,
        }
    }

    /// Ready once a write of `bytes` is paid for.
    pub fn poll_write(&mut self, cx: &mut Context<'_>, bytes: usize) -> Poll<io::Result<()>> {
        if self.prepaid == 0 {
            self.prepaid = bytes;
            self.hold_until(SENT, self.charge([bytes as u64, 0])[SENT])?;
        }
        self.poll_wait(SENT, cx).map(Ok)
    }

    /// Ready once the last read is paid for. Until then, TCP holds the sender back.
    pub fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.poll_wait(RECEIVED, cx)
    }

    pub fn wrote(&mut self, bytes: usize) {
        if bytes > self.prepaid {
            self.charge([(bytes - self.prepaid) as u64, 0]);
        }
        self.prepaid = self.prepaid.saturating_sub(bytes);
        self.unaudited_bytes += bytes;
    }

    pub fn read(&mut self, bytes: usize) -> io::Result<()> {
        self.bytes_read += bytes as u64;
        self.unaudited_bytes += bytes;
        // What is read is also acknowledged.
        let [sent, received] = self.charge([0, bytes as u64]);
        self.hold_until(RECEIVED, sent.max(received))
    }

    /// Counts bytes that were sent and received beside the socket's own, such as headers.
    pub fn add_overhead(&mut self, bytes: [u64; 2]) {
        self.charge(bytes);
    }

    /// Now and then, counts the headers and what was sent twice.
    pub(super) fn audit(&mut self, tcp: &TcpStream) {
        if self.unaudited_bytes >= AUDIT_BYTES || self.audited.0.elapsed() >= AUDIT_TIME {
            self.count_packets(tcp);
        }
    }

    /// Counts what is left, and what has come and was not read.
    pub(super) fn close(&mut self, tcp: &TcpStream) {
        self.count_packets(tcp);
        let unread = self.audited.1.received_bytes.saturating_sub(self.bytes_read);
        self.add_overhead([ENDS_BYTES, ENDS_BYTES + unread]);
    }

    fn count_packets(&mut self, tcp: &TcpStream) {
        let Some(new) = window::packets(tcp) else { return };
        let (_, old) = std::mem::replace(&mut self.audited, (Instant::now(), new));
        let headers =
            |way: usize| u64::from(new.counts[way].wrapping_sub(old.counts[way])) * HEADER_BYTES;
        let resent = new.resent_bytes.saturating_sub(old.resent_bytes);
        self.add_overhead([headers(SENT) + resent, headers(RECEIVED)]);
        self.unaudited_bytes = 0;
    }

    fn charge(&self, bytes: [u64; 2]) -> [Instant; 2] {
        if self.is_link { self.quota.charge(bytes) } else { self.quota.charge_call(bytes) }
    }

    fn hold_until(&mut self, way: usize, paid_at: Instant) -> io::Result<()> {
        let debt = paid_at.saturating_duration_since(Instant::now());
        if self.is_link && debt > self.quota.debt_max {
            self.quota.links_ended.inc();
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        if !self.is_link && !debt.is_zero() {
            self.waits[way] = Some(Box::pin(sleep_until(paid_at)));
        }
        Ok(())
    }

    fn poll_wait(&mut self, way: usize, cx: &mut Context<'_>) -> Poll<()> {
        if let Some(wait) = self.waits[way].as_mut().filter(|_| !self.is_link) {
            ready!(wait.as_mut().poll(cx));
        }
        self.waits[way] = None;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, future::poll_fn};

    use futures::future::{join, join_all};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tokio::time::{sleep, timeout};

    use super::*;

    const MONTH: Duration = HOUR.saturating_mul(31 * 24);
    const LIMIT: u64 = 300_000_000;
    /// What rustls reads at once.
    const PIECE: usize = 4096;

    async fn write(tab: &mut Tab, bytes: usize) -> io::Result<()> {
        poll_fn(|cx| tab.poll_write(cx, bytes)).await.map(|()| tab.wrote(bytes))
    }

    /// Moves all that it may one way, and notes the time of each piece.
    async fn be_greedy(quota: Arc<Quota>, way: usize, times: &RefCell<Vec<Instant>>) {
        let mut tab = Tab::new(quota);
        // Without a limit it would never yield.
        while times.borrow().len() < 10 * LIMIT as usize / PIECE {
            if way == SENT {
                write(&mut tab, PIECE).await.unwrap();
            } else {
                poll_fn(|cx| tab.poll_read(cx)).await;
                tab.read(PIECE).unwrap();
            }
            times.borrow_mut().push(Instant::now());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_31_days_pass_the_limit_through_restarts_and_idle_weeks() {
        for (way, mut rng) in [SENT, RECEIVED].map(|it| (it, StdRng::seed_from_u64(1))) {
            let times = RefCell::default();
            let short = (0..200).map(|_| (Duration::ZERO, HOUR * rng.random_range(0..500) / 100));
            for (idle, busy) in [(MONTH / 2, MONTH)].into_iter().chain(short) {
                let quota = Arc::new(Quota::monthly([LIMIT; 2]));
                sleep(idle).await;
                let sockets = join_all((0..3).map(|_| be_greedy(quota.clone(), way, &times)));
                let _killed = timeout(busy, sockets).await;
            }
            let times = times.into_inner();
            let most_in = |span| {
                let from = |(at, time): (usize, &Instant)| {
                    times.partition_point(|it| *it <= *time + span) - at
                };
                (times.iter().enumerate().map(from).max().unwrap() * PIECE) as u64
            };
            assert!((LIMIT * 97 / 100..=LIMIT).contains(&most_in(MONTH)), "{}", most_in(MONTH));
            assert!(most_in(24 * HOUR) < LIMIT / 24);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_set_aside_cannot_be_spent_until_it_is_released_and_then_at_once() {
        for way in [SENT, RECEIVED] {
            let quota = Arc::new(Quota::monthly([1000 * LIMIT; 2]));
            quota.paid_at.lock().fill(Instant::now());
            let times = RefCell::new(Vec::new());
            let hours_worth = (quota.rates[way] * HOUR.as_secs()) as i64;
            let percent_spent = || times.borrow().len() as i64 * PIECE as i64 * 100 / hours_worth;
            sleep(HOUR).await;
            quota.release(-hours_worth);
            let _ = timeout(HOUR / 1000, be_greedy(quota.clone(), way, &times)).await;
            assert_eq!(percent_spent(), 0);
            quota.release(hours_worth);
            let _ = timeout(HOUR / 1000, be_greedy(quota.clone(), way, &times)).await;
            assert_eq!(percent_spent(), 100);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn b1820_nor_do_they_if_each_kill_loses_full_buffers() {
        keeps_the_limit_if_each_kill_loses(128 << 10).await;
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "B1820:")]
    async fn known_bug_b1820_nor_if_a_large_publish_has_filled_many_buffers() {
        keeps_the_limit_if_each_kill_loses(6 << 20).await;
    }

    /// A kill loses what the system has taken in, and the process has not read.
    async fn keeps_the_limit_if_each_kill_loses(unread_bytes: usize) {
        let (began, mut received) = (Instant::now(), 0);
        while began.elapsed() < MONTH {
            let (quota, times) = (Arc::new(Quota::monthly([LIMIT; 2])), RefCell::default());
            let _killed = timeout(4 * HOUR, be_greedy(quota, RECEIVED, &times)).await;
            let pieces = times.into_inner().len();
            received += pieces * PIECE + pieces.min(1) * unread_bytes;
        }
        assert!(received as u64 <= LIMIT, "B1820: {received} bytes came in");
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_keeps_its_beat_beside_greedy_calls_and_ends_if_it_alone_passes_the_limit() {
        let (quota, times) = (Arc::new(Quota::monthly([1000 * LIMIT; 2])), RefCell::default());
        let (rate, second) = (quota.rates[SENT] as usize, Duration::from_secs(1));
        let mut link = Tab { is_link: true, ..Tab::new(quota.clone()) };
        let beat = async {
            let began = Instant::now();
            for _ in 0..3600 {
                write(&mut link, rate * 7 / 10).await.unwrap();
                sleep(second).await;
            }
            assert_eq!(began.elapsed(), HOUR);
        };
        let calls = join_all((0..20).map(|_| be_greedy(quota.clone(), SENT, &times)));
        let _ = join(beat, timeout(HOUR, calls)).await;
        assert!((295..=305).contains(&(times.borrow().len() * PIECE * 1000 / (3600 * rate))));
        let began = Instant::now();
        while write(&mut link, 2 * rate).await.is_ok() {
            sleep(second).await;
            assert!(began.elapsed() <= DEBT_MAX);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn b5022_a_links_debt_holds_up_no_probe_and_stops_no_block() {
        let (quota, times) = (Arc::new(Quota::monthly([1000 * LIMIT; 2])), RefCell::default());
        let (rate, second) = (quota.rates[RECEIVED] as usize, Duration::from_secs(1));
        Tab { is_link: true, ..Tab::new(quota.clone()) }.read(45 * rate).unwrap();
        let probes = async {
            let mut tab = Tab::new(quota.clone());
            for _ in 0..30 {
                tab.read(200).unwrap();
                timeout(second / 10, poll_fn(|cx| tab.poll_read(cx))).await.unwrap();
                sleep(second).await;
            }
        };
        let blocks = join_all((0..20).map(|_| be_greedy(quota.clone(), RECEIVED, &times)));
        let _ = join(probes, timeout(30 * second, blocks)).await;
        let pieces = 30 * rate / FLOOR_PARTS as usize / PIECE;
        assert!((20 + pieces - 1..=20 + pieces).contains(&times.borrow().len()));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_socket_is_slowed_and_billed_for_headers_and_for_what_it_never_reads() {
        use tokio::{io::AsyncWriteExt, net::TcpListener};

        let (began, traffic) = (Instant::now(), crate::Traffic::default());
        traffic.limit(Quota::monthly([100 * LIMIT; 2]));
        let (quota, listener) = (traffic.quota().unwrap(), TcpListener::bind("127.0.0.2:0").await);
        let listener = listener.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        far.write_all(&[0; 5000]).await.unwrap();
        while near.peek(&mut [0; 5000]).await.unwrap() < 5000 {}
        let mut socket = crate::socket::Socket::new(near, traffic.clone()).unwrap();
        for count in 1..=20 {
            socket.write_all(&[0; 100]).await.unwrap();
            while far.peek(&mut [0; 2000]).await.unwrap() < 100 * count {}
        }
        drop(socket);
        assert!(began.elapsed().as_secs_f64() * quota.rates[SENT] as f64 >= 2000.0);
        assert!(quota.billed[SENT].get() >= 2000 + 20 * HEADER_BYTES + ENDS_BYTES);
        assert!(quota.billed[RECEIVED].get() >= 5000 + ENDS_BYTES);
    }

    /// B821.
    #[tokio::test]
    async fn readers_behind_this_machines_web_server_are_billed() {
        use tokio::net::TcpListener;

        use crate::{Traffic, door::upgrade, socket::Socket, websocket::WebSocket};

        let (traffic, url) = (Traffic::default(), "ws://a.example/".parse().unwrap());
        traffic.limit(Quota::monthly([100 * LIMIT; 2]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let site = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let site = WebSocket::open(&url, Socket::new(site, Traffic::default()).unwrap());
        let guard = upgrade(listener.accept().await.unwrap().0, traffic.clone(), |_| true);
        let _open = tokio::try_join!(site, guard).unwrap();
        assert!(traffic.quota().unwrap().billed.iter().all(|it| it.get() > 100));
    }
}
