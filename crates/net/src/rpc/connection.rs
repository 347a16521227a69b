//! The calling end of one connection, and what it shows of the peer's health.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::AsyncRead,
    sync::{Notify, Semaphore, SetOnce, oneshot},
};

use super::{
    CALLS_PER_CONNECTION_MAX, CallError, IDLE_MAX, KEPT_IDLE_MAX, STALL_MAX,
    arrival::{Stopwatch, Timed},
    frame::{self, Frame, Outbox},
};
use crate::{
    host::{Host, Purpose},
    identity::Contact,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

const DIAL_MAX: Duration = Duration::from_secs(5);
/// A peer that is quiet for this long gets a ping, which tells a slow call from a frozen server.
const PING_AFTER: Duration = Duration::from_millis(300);
/// How long one [`Connection::keep_open`] counts.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A write takes longer only on a connection that is blocked, or has ended.
const LAST_PACKET_WAIT_MAX: Duration = Duration::from_millis(2);
/// Room for a block in every call.
const UNSENT_BYTES_MAX: usize = CALLS_PER_CONNECTION_MAX * (48 << 10);

/// A reply, and the time from its first byte to its last, if that is known.
pub type Arrival = (Frame, Option<Duration>);

pub struct Connection {
    pub contact: Contact,
    state: Mutex<State>,
    /// A sender that comes with a frame is dropped once that has been written.
    outbox: Outbox<Option<oneshot::Sender<()>>>,
    owed: Notify,
    /// A reply has come, or the connection has ended.
    heard: Notify,
    turns: Semaphore,
    /// How long dialling took, once it has ended either way.
    dial_time: SetOnce<Duration>,
}

struct State {
    health: Health,
    used_at: Instant,
    /// The latest spell in which it was kept open on purpose.
    kept: Range<Instant>,
    /// The ping on this connection that nothing has followed yet.
    pinged_at: Option<Instant>,
    last_number: u32,
    replies: u64,
    /// Abandoned calls stay until they are answered: their silence counts too.
    unanswered: BTreeMap<u32, oneshot::Sender<Arrival>>,
}

#[derive(Clone, Copy, Default)]
pub struct Health {
    /// Since when the peer has owed a reply and sent none. Part of a frame does not count.
    pub silent_since: Option<Instant>,
    /// Since when it has left a ping unanswered. A slow disk or handler does not cause that.
    pub deaf_since: Option<Instant>,
    /// An attempt to reach the peer failed, and it has not been heard since.
    pub failed: bool,
    /// The peer has answered on this connection.
    pub proven: bool,
    pub ended_at: Option<Instant>,
    /// The connection ended because the peer speaks another version.
    other_version: bool,
}

impl Health {
    /// What the calls on a connection that has ended fail with.
    fn error(&self) -> CallError {
        if self.other_version { CallError::OtherVersion } else { CallError::Unreachable }
    }
}

impl Connection {
    /// A connection that starts with whatever doubts `earlier` ended with.
    pub fn new(contact: Contact, earlier: Health) -> Self {
        let state = State {
            health: Health { proven: false, ended_at: None, other_version: false, ..earlier },
            used_at: Instant::now(),
            kept: Instant::now()..Instant::now(),
            pinged_at: None,
            last_number: 0,
            replies: 0,
            unanswered: BTreeMap::new(),
        };
        Self {
            contact,
            state: Mutex::new(state),
            outbox: Outbox::new(),
            owed: Notify::new(),
            heard: Notify::new(),
            turns: Semaphore::new(CALLS_PER_CONNECTION_MAX),
            dial_time: SetOnce::new(),
        }
    }

    pub fn health(&self) -> Health {
        self.state.lock().health
    }

    /// When it was last used, unless somebody still waits on it.
    pub fn idle_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.unanswered.values().all(oneshot::Sender::is_closed).then_some(state.used_at)
    }

    /// Waits for a turn, sends the request and waits for its reply.
    pub async fn call(
        &self,
        request: impl FnOnce() -> Result<Frame, CallError>,
    ) -> Result<Arrival, CallError> {
        let _turn = self.turns.acquire().await;
        if self.outbox.bytes() >= UNSENT_BYTES_MAX {
            return Err(CallError::Busy);
        }
        self.state.lock().used_at = Instant::now();
        self.send(request()?)?.await.map_err(|_| self.health().error())
    }

    /// Asks for a sign of life, which shows in [`Self::health`].
    pub fn ping(&self) {
        let mut state = self.state.lock();
        if state.pinged_at.is_none() && state.health.ended_at.is_none() {
            state.pinged_at = Some(Instant::now());
            state.health.deaf_since.get_or_insert_with(Instant::now);
            drop(state);
            drop(self.send(Frame::empty(frame::PING)));
        }
    }

    /// Counts as a use, and pings often enough that the other end does not find it idle.
    pub fn keep_open(&self) {
        let since = self.kept_since().unwrap_or_else(Instant::now);
        let mut state = self.state.lock();
        state.kept = since..Instant::now() + KEPT_FOR;
        if !state.health.proven || state.used_at.elapsed() >= KEPT_IDLE_MAX {
            state.used_at = Instant::now();
            drop(state);
            self.ping();
        }
    }

    pub fn kept_since(&self) -> Option<Instant> {
        let kept = &self.state.lock().kept;
        kept.contains(&Instant::now()).then_some(kept.start)
    }

    /// How long dialling took, if it has ended.
    pub fn dial_time(&self) -> Option<Duration> {
        self.dial_time.get().copied()
    }

    /// Ends when dialling from `start` would have, had no earlier call needed this connection.
    pub async fn mimic_dial(&self, start: Instant) {
        let start = self.kept_since().map_or(start, |kept| kept.min(start));
        let end = start + *self.dial_time.wait().await;
        // Even a timer that is due can take a millisecond.
        if end > Instant::now() {
            sleep_until(end).await;
            self.mimic_last_packet().await;
        }
    }

    /// A handshake's last packet goes just ahead of the first call, and holds it up if it is late.
    async fn mimic_last_packet(&self) {
        let (until_written, written) = oneshot::channel();
        let ping = Frame::empty(frame::PING).numbered(frame::UNANSWERED);
        self.outbox.push(ping, Some(until_written));
        let _ = timeout(LAST_PACKET_WAIT_MAX, written).await;
    }

    /// How many replies it has brought.
    pub fn replies(&self) -> u64 {
        self.state.lock().replies
    }

    /// Waits until it has brought `count` replies. False if it has ended.
    pub async fn wait_for_replies(&self, count: u64) -> bool {
        loop {
            let heard = self.heard.notified();
            if self.health().ended_at.is_some() {
                return false;
            }
            if self.replies() >= count {
                return true;
            }
            heard.await;
        }
    }

    /// The receiver fails if the connection ends first.
    fn send(&self, request: Frame) -> Result<oneshot::Receiver<Arrival>, CallError> {
        let mut state = self.state.lock();
        if state.health.ended_at.is_some() {
            return Err(state.health.error());
        }
        if state.unanswered.len() >= 2 * CALLS_PER_CONNECTION_MAX {
            state.unanswered.retain(|_, caller| !caller.is_closed());
        }
        let (caller, reply) = oneshot::channel();
        let number = (state.last_number + 1) % frame::UNANSWERED;
        state.last_number = number;
        state.unanswered.insert(number, caller);
        state.health.silent_since.get_or_insert_with(Instant::now);
        self.outbox.push(request.numbered(number), None);
        self.owed.notify_one();
        Ok(reply)
    }

    /// Dials, and carries calls until the connection fails or falls idle.
    pub async fn run(&self, host: &Host) {
        let outcome = self.carry(host).await;
        let mut state = self.state.lock();
        let owed = !state.unanswered.is_empty();
        state.unanswered.clear();
        state.health.ended_at = Some(Instant::now());
        state.health.failed = outcome.is_err() && owed;
        let cause = outcome.err().map(|error| error.kind());
        state.health.other_version = cause == Some(io::ErrorKind::Unsupported);
        // A refusal is prompt, so trying the peer again costs its caller no wait.
        if cause != Some(io::ErrorKind::TimedOut) {
            (state.health.silent_since, state.health.deaf_since) = (None, None);
        }
        self.heard.notify_waiters();
    }

    async fn carry(&self, host: &Host) -> io::Result<()> {
        let started = Instant::now();
        let dialled = timeout(DIAL_MAX, host.dial(&self.contact, Purpose::Calls)).await;
        let _ = self.dial_time.set(started.elapsed());
        let stream = dialled??;
        let stopwatch = &Stopwatch::default();
        let (replies, requests) = tokio::io::split(Timed { stream, stopwatch });
        // Replies come first: after a pause of our own, they clear the peer before it is judged.
        tokio::select! {
            biased;
            outcome = self.take_replies(replies, stopwatch) => outcome,
            outcome = self.outbox.drain(requests) => outcome,
            outcome = self.watch() => outcome,
        }
    }

    async fn take_replies(
        &self,
        mut replies: impl AsyncRead + Unpin,
        stopwatch: &Stopwatch,
    ) -> io::Result<()> {
        loop {
            let reply = Frame::read(&mut replies).await?;
            let transfer = stopwatch.stop();
            let mut state = self.state.lock();
            if let Some(caller) = state.unanswered.remove(&reply.number()) {
                let silent_since = (!state.unanswered.is_empty()).then(Instant::now);
                state.health = Health { silent_since, proven: true, ..Health::default() };
                state.pinged_at = None;
                state.replies += 1;
                self.heard.notify_waiters();
                drop(caller.send((reply, transfer)));
            }
        }
    }

    /// Pings a quiet peer, and ends a connection that is stalled or idle.
    async fn watch(&self) -> io::Result<()> {
        loop {
            let used_at = self.idle_since().unwrap_or_else(Instant::now);
            let idle_until = used_at.max(self.state.lock().kept.end) + IDLE_MAX;
            if idle_until <= Instant::now() {
                return Ok(());
            }
            if self.state.lock().pinged_at.is_some_and(|at| at.elapsed() >= STALL_MAX) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            match self.health().silent_since {
                None => drop(timeout_at(idle_until, self.owed.notified()).await),
                Some(since) if since.elapsed() >= PING_AFTER => self.ping(),
                Some(_) => {}
            }
            sleep(PING_AFTER).await;
        }
    }
}
