//! The threads of one process, shared by all its hosts.

use std::{
    future::Future,
    io,
    num::NonZeroUsize,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use shelf_net::host::Pool;
use tokio::{
    runtime::{Builder, Handle},
    sync::watch,
};

use super::{
    Traffic,
    timing::{
        naps::{self, Heart},
        rank, starving,
    },
};

const SERVER_THREADS_MAX: usize = 4;
pub(super) const BLOCKING_THREADS_MAX: usize = 8;
/// They never end: the system may have no room for a new one, and tokio panics if it has none at all.
const BLOCKING_THREAD_IDLE: Duration = Duration::from_secs(u32::MAX as u64);

/// How many threads each [`Pool`] gets. Zero counts as one.
#[derive(Clone, Copy, Debug)]
pub struct Threads {
    pub paced: usize,
    pub work: usize,
}

impl Threads {
    /// For clients, stewards and the servers of a test network.
    pub const ONE: Self = Self { paced: 1, work: 1 };

    /// A server's default: a thread for each core in each pool, up to four.
    pub fn server() -> Self {
        let count = Self::cores().min(SERVER_THREADS_MAX);
        Self { paced: count, work: count }
    }

    pub fn cores() -> usize {
        thread::available_parallelism().map_or(1, NonZeroUsize::get)
    }
}

/// A cheap handle to the process's runtimes. It makes any number of hosts.
#[derive(Clone)]
pub struct Machine(Arc<Runtimes>);

struct Runtimes {
    work: Handle,
    /// Separate single-threaded runtimes: work stealing costs half as much again for each tick.
    paced: Vec<OnceLock<Handle>>,
    next_paced: AtomicUsize,
    /// Closes when the work runtime ends.
    running: watch::Receiver<()>,
    traffic: Traffic,
}

/// Runs `main` on the work pool, and ends every task when it returns.
pub fn run<T, F>(threads: Threads, main: impl FnOnce(Machine) -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    // Threads inherit their rank.
    rank::rank_thread(Pool::Work);
    let mut builder =
        if threads.work > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let runtime = builder
        .worker_threads(threads.work.max(1))
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .thread_keep_alive(BLOCKING_THREAD_IDLE)
        .thread_name("work")
        .on_thread_unpark(rank::begin_turn)
        .enable_all()
        .build()
        .context("cannot start threads")?;
    let (alive, running) = watch::channel(());
    let machine = Machine::new(runtime.handle().clone(), threads.paced, running);
    let result = runtime.block_on(async { main(machine).await });
    drop(alive);
    // A blocking read of standard input may never return, so do not wait for it.
    runtime.shutdown_background();
    result
}

impl Machine {
    /// For an app with a tokio runtime of its own, which needs timers and I/O. Work runs there, and
    /// links keep their beat on one more thread. Call it inside that runtime.
    pub fn on_current_runtime() -> Self {
        let (alive, running) = watch::channel(());
        // The paced thread ends when the runtime drops this task.
        tokio::spawn(async move { alive.closed().await });
        Self::new(Handle::current(), 1, running)
    }

    fn new(work: Handle, paced: usize, running: watch::Receiver<()>) -> Self {
        Self(Arc::new(Runtimes {
            work,
            paced: (0..paced.max(1)).map(|_| OnceLock::new()).collect(),
            next_paced: AtomicUsize::new(0),
            running,
            traffic: Traffic::default(),
        }))
    }

    /// What all hosts of this process have sent and received.
    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    /// For a process that is one client and nothing else. Should its links run short of processor
    /// time, all its other threads get the lowest priority, for good.
    pub fn put_beat_first(&self) {
        if let [_] = self.0.paced[..] {
            self.runtime(Pool::Paced).spawn(starving::watch());
        }
    }

    /// The runtime for the next task of `pool`.
    pub(super) fn runtime(&self, pool: Pool) -> &Handle {
        match pool {
            Pool::Work => &self.0.work,
            Pool::Paced => {
                let turn = self.0.next_paced.fetch_add(1, Ordering::Relaxed);
                let start = || self.start_paced(None).expect("the system has room for a thread");
                self.0.paced[turn % self.0.paced.len()].get_or_init(start)
            }
        }
    }

    /// Starts now the threads that a server cannot do without, since it may be short of room later.
    pub(super) fn start_threads(&self) -> io::Result<()> {
        let heart = Arc::new(Mutex::new(Heart::new(Instant::now(), self.0.paced.len())));
        for paced in self.0.paced.iter().filter(|it| it.get().is_none()) {
            let handle = self.start_paced(Some(heart.clone()))?;
            paced.get_or_init(|| handle);
        }
        self.0.work.spawn_blocking(|| {});
        Ok(())
    }

    fn start_paced(&self, heart: Option<Arc<Mutex<Heart>>>) -> io::Result<Handle> {
        let runtime = naps::enable(Builder::new_current_thread().enable_all(), heart).build()?;
        let handle = runtime.handle().clone();
        let mut running = self.0.running.clone();
        thread::Builder::new().name("paced".into()).spawn(move || {
            rank::rank_thread(Pool::Paced);
            runtime.block_on(running.changed())
        })?;
        Ok(handle)
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::identity::Identity;

    use super::*;
    use crate::Reach;

    fn server_host(machine: &Machine) -> Result<shelf_net::host::Host> {
        let reach = Reach::direct(true);
        machine.server_host(&Identity::from_seed([1; 32]), "127.0.0.1:0".parse()?, reach)
    }

    #[test]
    fn a_server_has_its_paced_threads_before_its_first_link() {
        let started = run(Threads { paced: 3, work: 1 }, async |machine| {
            let _host = server_host(&machine)?;
            Ok(machine.0.paced.iter().filter_map(OnceLock::get).count())
        });
        assert_eq!(started.unwrap(), 3);
    }

    #[test]
    fn an_idle_server_keeps_the_threads_that_it_had_for_its_disk() {
        thread_local!(static KEPT: std::cell::OnceCell<Arc<()>> = const { std::cell::OnceCell::new() });
        let holders = run(Threads::ONE, async |machine| {
            let (host, token) = (server_host(&machine)?, Arc::new(()));
            let kept = token.clone();
            host.blocking(move || KEPT.with(|it| it.set(kept).is_ok())).await;
            tokio::time::sleep(Duration::from_secs(7)).await;
            Ok(Arc::strong_count(&token))
        });
        assert_eq!(holders.unwrap(), 2, "the thread has ended");
    }
}
