//! The calling end: a bounded pool with at most one connection to each peer.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::{
    CALLS_PER_CONNECTION_MAX, Call, CallError, Dial, Router, SignOfLife,
    connection::{Arrival, Connection, Health},
    frame::Frame,
};
use crate::{
    host::{Host, Pool, Task},
    identity::{Contact, ServerId},
    time::{Instant, sleep, timeout},
    wire,
};

/// A busy courier talks to every holder, so this covers the target fleet of 3,000.
pub const CONNECTIONS_MAX: usize = 3072;
pub const BACKGROUND_CONNECTIONS_MAX: usize = 1024;
/// Calls that may wait for a turn on one connection.
const WAITING_CALLS_MAX: usize = 8192;
/// Silence that pings and a few lost packets do not explain.
const SUSPECT_AFTER: Duration = Duration::from_millis(1500);
/// The least time between a failure and the next probe.
const PROBE_GAP: Duration = Duration::from_secs(1);
/// A failure that nobody asks about is forgotten after this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(30);

/// Makes calls to other servers. Connections close when the last clone is dropped.
#[derive(Clone)]
pub struct Peers {
    shared: Arc<Shared>,
    background: bool,
}

struct Shared {
    host: Host,
    me: ServerId,
    /// Weak, because handlers hold a [`Peers`] themselves.
    local: OnceLock<Weak<Router>>,
    /// Calls to ourselves queue as they would for a connection.
    local_turns: [Semaphore; 2],
    /// Foreground, then background.
    pools: [Mutex<Connections>; 2],
}

type Connections = BTreeMap<ServerId, (Arc<Connection>, Task)>;

impl Peers {
    pub fn new(host: Host, me: ServerId) -> Self {
        let local_turns = [CALLS_PER_CONNECTION_MAX; 2].map(Semaphore::new);
        let shared =
            Shared { host, me, local_turns, local: OnceLock::new(), pools: Default::default() };
        Self { shared: Arc::new(shared), background: false }
    }

    /// Lets calls to ourselves skip the network, for as long as someone else keeps `router` alive.
    pub fn set_local(&self, router: Arc<Router>) {
        self.shared.local.get_or_init(|| Arc::downgrade(&router));
    }

    /// The same peers over connections of their own, so that bulk work never delays a read.
    pub fn background(&self) -> Self {
        Self { shared: self.shared.clone(), background: true }
    }

    /// Makes one call, to a suspect too. `limit` includes the time to connect.
    pub async fn call<C: Call>(
        &self,
        to: &Contact,
        call: &C,
        limit: Duration,
    ) -> Result<C::Reply, CallError> {
        Ok(self.call_timed(to, call, limit).await?.0)
    }

    /// Like [`Self::call`], with the time from the reply's first byte to its last.
    /// That is unknown for a reply that came on the heels of another, or from this server.
    pub async fn call_timed<C: Call>(
        &self,
        to: &Contact,
        call: &C,
        limit: Duration,
    ) -> Result<(C::Reply, Option<Duration>), CallError> {
        let started = Instant::now();
        let reply = timeout(limit, self.exchange(to, call)).await;
        let (reply, transfer) = reply.map_err(|_| CallError::TimedOut)??;
        // A peer can start the stopwatch with a byte sent long before it was called.
        let transfer = transfer.filter(|it| *it <= started.elapsed());
        Ok((wire::decode(reply.outcome()?).map_err(|_| CallError::Malformed)?, transfer))
    }

    /// Connects if need be. Repeated every few seconds, it keeps the connection from closing.
    pub fn keep_open(&self, to: &Contact) {
        self.connection(to).iter().for_each(|connection| connection.keep_open());
    }

    /// Takes the time of the handshake that an earlier call has spared the next one. A connection
    /// that is kept open would be there anyway, and a missing one needs a real handshake.
    pub async fn mimic_dial(&self, id: &ServerId) {
        if let Some(connection) = self.open(id) {
            connection.mimic_dial(Instant::now()).await;
        }
    }

    /// How long the open connection to a peer took to dial.
    pub fn dial_time(&self, id: &ServerId) -> Option<Duration> {
        self.open(id)?.dial_time()
    }

    /// Connects ahead of a call that may follow. A warm peer needs nothing, and a full pool has no room.
    pub fn dial_ahead(&self, to: &Contact, sign: SignOfLife) -> Option<Dial> {
        if self.is_warm(&to.id) {
            return None;
        }
        Some(Dial::begin(self.connection(to).ok()?, sign))
    }

    /// Whether a call would go out at once, even after [`Self::mimic_dial`].
    pub fn is_warm(&self, id: &ServerId) -> bool {
        let is_warm = |it: Arc<Connection>| it.health().proven && it.kept_since().is_some();
        *id == self.shared.me || self.open(id).is_some_and(is_warm)
    }

    /// Whether the peer has lately been silent or unreachable.
    ///
    /// Asking also probes it now and then, so a peer that everyone avoids can still clear its name.
    pub fn is_suspect(&self, id: &ServerId) -> bool {
        let health = self.probed_health(id);
        health.failed || health.silent_since.is_some_and(|since| since.elapsed() >= SUSPECT_AFTER)
    }

    /// Whether the peer looks frozen or cut off, and not just slow to do its work.
    ///
    /// Asking pings a peer that has been silent for `patience`. It is deaf once it has ignored the
    /// ping for as long again.
    pub fn is_deaf(&self, id: &ServerId, patience: Duration) -> bool {
        let health = self.probed_health(id);
        let overdue = |since: Option<Instant>| since.is_some_and(|it| it.elapsed() >= patience);
        if overdue(health.silent_since)
            && let Some((connection, _)) = self.pool().lock().get(id)
        {
            connection.ping();
        }
        overdue(health.deaf_since)
    }

    /// Whether a call would go out at once, with no handshake first.
    pub fn is_connected(&self, id: &ServerId) -> bool {
        *id == self.shared.me || self.open(id).is_some_and(|it| it.health().proven)
    }

    /// Outgoing connections in both pools, counting those that are being dialled.
    pub fn connections(&self) -> usize {
        let open = |pool: &Mutex<Connections>| {
            pool.lock().values().filter(|(it, _)| it.health().ended_at.is_none()).count()
        };
        self.shared.pools.iter().map(open).sum()
    }

    async fn exchange<C: Call>(&self, to: &Contact, call: &C) -> Result<Arrival, CallError> {
        let request = || Frame::new(C::KIND, call).ok_or(CallError::TooLarge);
        let Shared { host, me, local, local_turns, .. } = &*self.shared;
        if let Some(router) = local.get().filter(|_| to.id == *me).and_then(Weak::upgrade) {
            let _turn = local_turns[usize::from(self.background)].acquire().await;
            let (caller, reply) = oneshot::channel();
            router.dispatch(host, *me, &request()?, |reply, _| drop(caller.send(reply)));
            return Ok((reply.await.map_err(|_| CallError::Unreachable)?, None));
        }
        let mut retried = false;
        loop {
            let connection = self.connection(to)?;
            if Arc::strong_count(&connection) > WAITING_CALLS_MAX {
                return Err(CallError::Busy);
            }
            // An old connection may have died unnoticed, which says nothing of the peer today.
            let was_old = connection.health().proven;
            match connection.call(request).await {
                Err(CallError::Unreachable) if was_old && !retried => retried = true,
                outcome => return outcome,
            }
        }
    }

    fn probed_health(&self, id: &ServerId) -> Health {
        let found = self.pool().lock().get(id).map(|(it, _)| (it.contact, it.health()));
        let Some((contact, health)) = found else { return Health::default() };
        if health.failed && health.ended_at.is_some_and(|at| at.elapsed() >= PROBE_GAP) {
            self.connection(&contact).iter().for_each(|it| it.ping());
        }
        health
    }

    /// The connection to a peer, even if it is still being dialled.
    fn open(&self, id: &ServerId) -> Option<Arc<Connection>> {
        let found = self.pool().lock().get(id).map(|(connection, _)| connection.clone());
        found.filter(|it| it.health().ended_at.is_none())
    }

    fn pool(&self) -> &Mutex<Connections> {
        &self.shared.pools[usize::from(self.background)]
    }

    fn connection(&self, to: &Contact) -> Result<Arc<Connection>, CallError> {
        let mut pool = self.pool().lock();
        let max = if self.background { BACKGROUND_CONNECTIONS_MAX } else { CONNECTIONS_MAX };
        let earlier = match pool.get(&to.id) {
            Some((known, _)) if known.contact != *to => Health::default(),
            Some((known, _)) if known.health().ended_at.is_none() => return Ok(known.clone()),
            Some((known, _)) => known.health(),
            None if pool.len() < max => Health::default(),
            None => {
                let idle = pool.iter().filter_map(|(id, (it, _))| Some((it.idle_since()?, *id)));
                let (_, longest_idle) = idle.min().ok_or(CallError::Busy)?;
                pool.remove(&longest_idle);
                Health::default()
            }
        };
        let connection = Arc::new(Connection::new(*to, earlier));
        pool.insert(to.id, (connection.clone(), self.start(connection.clone())));
        Ok(connection)
    }

    fn start(&self, connection: Arc<Connection>) -> Task {
        let (host, background) = (self.shared.host.clone(), self.background);
        let shared = Arc::downgrade(&self.shared);
        self.shared.host.spawn_owned(Pool::Work, async move {
            connection.run(&host).await;
            if connection.health().failed {
                sleep(FAILURE_MEMORY).await;
            }
            let Some(shared) = shared.upgrade() else { return };
            let mut pool = shared.pools[usize::from(background)].lock();
            let id = connection.contact.id;
            if pool.get(&id).is_some_and(|(current, _)| Arc::ptr_eq(current, &connection)) {
                pool.remove(&id);
            }
        })
    }
}
