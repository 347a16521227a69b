//! [`Platform`] on real sockets.

use std::{
    future::poll_fn,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use rustls::sign::CertifiedKey;
use shelf_net::{
    host::{Accepted, Host, Platform, Pool, Stream},
    identity::{Contact, Identity},
    source::Source,
    tls,
};
use tokio::{
    net::TcpListener,
    sync::{Mutex, mpsc},
};
use tokio_rustls::TlsAcceptor;

use super::{
    Machine, Reach, door, machine::BLOCKING_THREADS_MAX, overflow::Overflow, timing::rank,
};

const ACCEPTED_QUEUE_MAX: usize = 64;

struct RealPlatform {
    machine: Machine,
    reach: Arc<Reach>,
    home: Option<IpAddr>,
    /// Each blocking job holds a clone.
    jobs: Arc<()>,
    /// A server has none: strangers cause its jobs, so its threads have a limit.
    overflow: Option<Overflow>,
    credentials: Option<Arc<CertifiedKey>>,
    acceptor: Option<TlsAcceptor>,
    incoming: Option<Arc<Mutex<mpsc::Receiver<Accepted>>>>,
}

impl Machine {
    /// A host that only dials, and shows no identity.
    pub fn client_host(&self, reach: Reach) -> Host {
        Host::new(Arc::new(self.platform(reach, None)))
    }

    /// A client's host on loopback that dials from `address`, so that tests can play many machines.
    pub fn client_host_at(&self, address: Ipv4Addr) -> Host {
        let platform = self.platform(Reach::direct(true), None);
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
        let listener = door::bind(listen)?;
        self.start_threads().context("cannot start threads")?;
        tokio::spawn(super::memory::trim_when_quiet(self.traffic().clone()));
        Ok(self.listening_host(identity, listener, reach))
    }

    fn listening_host(&self, identity: &Identity, listener: TcpListener, reach: Reach) -> Host {
        let credentials = tls::credentials(identity);
        let acceptor = TlsAcceptor::from(Arc::new(tls::listener(credentials.clone())));
        let (accepted, incoming) = mpsc::channel(ACCEPTED_QUEUE_MAX);
        let parts = (acceptor.clone(), accepted.clone(), self.traffic().clone());
        let admit = move |tcp| {
            let (acceptor, accepted, traffic) = parts.clone();
            async move {
                let connection = door::admit(&acceptor, tcp, traffic).await?;
                accepted.send(connection).await.map_err(|_| io::ErrorKind::NotConnected.into())
            }
        };
        let home = listener.local_addr().ok().map(|address| address.ip());
        self.runtime(Pool::Work).spawn(async move {
            tokio::select! {
                biased;
                () = accepted.closed() => {}
                () = door::run(listener, admit) => {}
            }
        });
        let incoming = Some(Arc::new(Mutex::new(incoming)));
        Host::new(Arc::new(RealPlatform {
            home,
            acceptor: Some(acceptor),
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
            acceptor: None,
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
        let credentials = self.credentials.clone();
        let (home, to, reach) = (self.home, *to, self.reach.clone());
        let traffic = self.machine.traffic().clone();
        async move { reach.dial(home, to, credentials, traffic).await }.boxed()
    }

    fn dials_directly(&self) -> bool {
        self.reach.proxy.is_none() && self.reach.bridges.is_empty()
    }

    fn accept_within(
        &self,
        outer: Box<dyn Stream>,
        source: Source,
    ) -> BoxFuture<'static, io::Result<Accepted>> {
        let acceptor = self.acceptor.clone().ok_or(io::ErrorKind::Unsupported);
        async move { door::secure(&acceptor?, outer, source).await }.boxed()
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

#[cfg(test)]
mod tests;
