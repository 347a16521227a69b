//! [`Platform`] on real sockets.

use std::{
    future::poll_fn,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow};
use futures::{FutureExt, future::BoxFuture};
use rustls::sign::CertifiedKey;
use shelf_net::{
    host::{Accepted, Host, Platform, Pool, Stream},
    identity::{Contact, Identity},
    source::{Source, Waiting},
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Mutex, mpsc},
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{
    Machine, Reach, Traffic,
    machine::BLOCKING_THREADS_MAX,
    overflow::Overflow,
    socket::{Secured, Socket},
    timing::rank,
    tls,
};

/// Long enough for a handshake through Tor.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Past this the address with most unfinished handshakes loses its oldest.
const HANDSHAKES_MAX: usize = 512;
const ACCEPTED_QUEUE_MAX: usize = 64;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

struct RealPlatform {
    machine: Machine,
    reach: Arc<Reach>,
    home: Option<IpAddr>,
    /// Each blocking job holds a clone.
    jobs: Arc<()>,
    /// A server has none: strangers cause its jobs, so its threads have a limit.
    overflow: Option<Overflow>,
    credentials: Option<Arc<CertifiedKey>>,
    incoming: Option<Arc<Mutex<mpsc::Receiver<Accepted>>>>,
}

impl Machine {
    /// A host that only dials, and shows no identity.
    pub fn client_host(&self, reach: Reach) -> Host {
        Host::new(Arc::new(self.platform(reach, None)))
    }

    /// A client's host on loopback that dials from `address`, so that tests can play many machines.
    pub fn client_host_at(&self, address: Ipv4Addr) -> Host {
        let platform = self.platform(Reach { private: true, socks5: None }, None);
        Host::new(Arc::new(RealPlatform { home: Some(address.into()), ..platform }))
    }

    /// A host that only dials, as `identity`.
    pub fn dialling_host(&self, identity: &Identity, reach: Reach) -> Host {
        Host::new(Arc::new(self.platform(reach, Some(tls::credentials(identity)))))
    }

    /// A server's or steward's host. It listens until its last clone is dropped.
    pub fn server_host(
        &self,
        identity: &Identity,
        listen: SocketAddr,
        reach: Reach,
    ) -> Result<Host> {
        let _work = self.runtime(Pool::Work).enter();
        let listener = bind(listen).map_err(|error| explain_bind(listen, &error))?;
        self.start_threads().context("cannot start threads")?;
        tokio::spawn(super::memory::trim_when_quiet(self.traffic().clone()));
        Ok(self.listening_host(identity, listener, reach))
    }

    fn listening_host(&self, identity: &Identity, listener: TcpListener, reach: Reach) -> Host {
        let credentials = tls::credentials(identity);
        let acceptor = TlsAcceptor::from(Arc::new(tls::listener(credentials.clone())));
        let (accepted, incoming) = mpsc::channel(ACCEPTED_QUEUE_MAX);
        let door = Door { acceptor, accepted, traffic: self.traffic().clone() };
        let home = listener.local_addr().ok().map(|address| address.ip());
        self.runtime(Pool::Work).spawn(door.run(listener));
        let incoming = Some(Arc::new(Mutex::new(incoming)));
        Host::new(Arc::new(RealPlatform {
            home,
            incoming,
            ..self.platform(reach, Some(credentials))
        }))
    }

    fn platform(&self, reach: Reach, credentials: Option<Arc<CertifiedKey>>) -> RealPlatform {
        let (machine, reach) = (self.clone(), Arc::new(reach));
        RealPlatform {
            machine,
            reach,
            home: None,
            jobs: Arc::default(),
            overflow: credentials.is_none().then(Overflow::default),
            credentials,
            incoming: None,
        }
    }
}

impl Platform for RealPlatform {
    fn spawn(&self, pool: Pool, mut task: BoxFuture<'static, ()>) {
        self.machine.runtime(pool).spawn(poll_fn(move |cx| {
            let step = task.poll_unpin(cx);
            if pool == Pool::Work {
                rank::give_way();
            }
            step
        }));
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let must_wait = Arc::strong_count(&self.jobs) > BLOCKING_THREADS_MAX;
        let (running, runtime) = (self.jobs.clone(), self.machine.runtime(Pool::Work));
        let job = move || {
            job();
            drop(running);
            rank::give_way();
        };
        match self.overflow.as_ref().filter(|_| must_wait) {
            Some(overflow) => overflow.spawn(runtime, job),
            None => drop(runtime.spawn_blocking(job)),
        }
    }

    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.jobs) == 1
    }

    fn dial(&self, to: &Contact) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let connector = TlsConnector::from(Arc::new(tls::dialler(to.id, self.credentials.clone())));
        let (home, address, reach) = (self.home, to.address, self.reach.clone());
        let traffic = self.machine.traffic().clone();
        async move {
            let socket = Socket::new(reach.connect(home, address).await?, traffic)?;
            let stream = connector.connect(address.ip().into(), socket).await?;
            Ok(Box::new(Secured(stream.into())) as Box<dyn Stream>)
        }
        .boxed()
    }

    fn accept(&self) -> BoxFuture<'static, io::Result<Accepted>> {
        let incoming = self.incoming.clone();
        async move {
            let incoming = incoming.ok_or(io::ErrorKind::Unsupported)?;
            let accepted = incoming.lock().await.recv().await;
            accepted.ok_or(io::ErrorKind::NotConnected.into())
        }
        .boxed()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        super::fill_random(bytes);
    }

    fn unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    #[cfg(unix)]
    fn time_asleep(&self) -> Duration {
        use std::{sync::LazyLock, time::Instant};

        use rustix::time::{ClockId, clock_gettime};
        #[cfg(any(target_os = "linux", target_os = "android"))]
        const UNSLEEPING: ClockId = ClockId::Boottime;
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        const UNSLEEPING: ClockId = ClockId::Monotonic;
        static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
        let all = Duration::try_from(clock_gettime(UNSLEEPING)).unwrap_or_default();
        all.saturating_sub(FIRST.elapsed())
    }
}

/// Turns incoming sockets into finished handshakes.
#[derive(Clone)]
struct Door {
    acceptor: TlsAcceptor,
    accepted: mpsc::Sender<Accepted>,
    traffic: Traffic,
}

impl Door {
    async fn run(self, listener: TcpListener) {
        let mut handshakes = Waiting::new(HANDSHAKES_MAX);
        loop {
            let next = tokio::select! {
                biased;
                () = self.accepted.closed() => return,
                next = listener.accept() => next,
            };
            let Ok((tcp, from)) = next else {
                // Out of descriptors, most likely: the backlog keeps callers until some are free.
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let source = Source::from(from.ip());
            let handshake =
                tokio::spawn(timeout(HANDSHAKE_TIMEOUT, self.clone().admit(tcp, source)));
            if let Some(oldest) = handshakes.push(source, handshake, JoinHandle::is_finished) {
                oldest.abort();
            }
            // Lets begun handshakes advance, so that a burst of honest callers evicts nobody.
            tokio::task::yield_now().await;
        }
    }

    async fn admit(self, tcp: TcpStream, source: Source) -> io::Result<()> {
        let stream = self.acceptor.accept(Socket::new(tcp, self.traffic)?).await?;
        let key = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let peer = key.map(tls::id_of).transpose().map_err(io::Error::other)?;
        let accepted = Accepted { stream: Box::new(Secured(stream.into())), peer, source };
        self.accepted.send(accepted).await.map_err(|_| io::ErrorKind::NotConnected.into())
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn explain_bind(address: SocketAddr, error: &io::Error) -> anyhow::Error {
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
}

#[cfg(test)]
mod tests;
