//! A simulated machine, and the `Platform` that its programs see.

use std::{
    collections::BTreeMap,
    future::{Future, poll_fn},
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use shelf_net::{
    host::{Accepted, Host, Platform, Pool, Stream},
    identity::{Contact, ServerId},
};
use shelf_runtime::Quota;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    World,
    network::{Dialled, End},
    scheduler::Life,
    stream::SimStream,
};

/// The longest that a blocking job takes, unless a test says otherwise.
pub const JOB_TIME_USUAL: Duration = Duration::from_millis(3);
/// The date at which every run begins, in seconds since 1970.
const FIRST_DATE: i64 = 1_800_000_000;
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);
const PORT: u16 = 7000;
/// As Linux does: repeat an unanswered attempt to connect, and give up in the end.
const DIAL_REPEAT: Duration = Duration::from_secs(1);
const DIAL_LIMIT: Duration = Duration::from_secs(127);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    Running,
    /// Frozen: connections stay open and fill up.
    Paused,
    /// The program is gone, and the system refuses connections.
    Killed,
    /// Nothing answers.
    Off,
}

/// A handle to one machine, through all its restarts.
#[derive(Clone)]
pub struct Machine(Arc<Hardware>);

struct Hardware {
    world: World,
    id: MachineId,
    identity: Option<ServerId>,
    quirks: Mutex<Quirks>,
    is_disk_hung: watch::Sender<bool>,
}

struct Quirks {
    rng: StdRng,
    /// If each task has random numbers of its own: their seed, and the generators by task.
    task_rngs: Option<(u64, BTreeMap<u64, StdRng>)>,
    clock_error_seconds: i64,
    time_asleep: Duration,
    job_time_max: Duration,
    job_hold: Duration,
    /// When the last job gives the processor back.
    busy_until: Instant,
    quota: Option<Arc<Quota>>,
}

/// One life of a machine. After a kill it can start no task and make no connection.
#[derive(Clone)]
struct Running {
    machine: Machine,
    life: Life,
}

fn address_of(machine: MachineId) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + machine.0 as u32)
}

impl Machine {
    pub(super) fn new(world: World, identity: Option<ServerId>) -> Self {
        let id = world.0.network.lock().add_machine(identity);
        let job_time_max = JOB_TIME_USUAL;
        let quirks = Mutex::new(Quirks {
            rng: world.rng(),
            task_rngs: None,
            clock_error_seconds: 0,
            time_asleep: Duration::ZERO,
            job_time_max,
            job_hold: Duration::ZERO,
            busy_until: Instant::now(),
            quota: None,
        });
        Self(Arc::new(Hardware {
            world,
            id,
            identity,
            quirks,
            is_disk_hung: watch::Sender::new(false),
        }))
    }

    pub fn id(&self) -> MachineId {
        self.0.id
    }

    /// Panics for a machine with no identity, which nobody can dial.
    pub fn contact(&self) -> Contact {
        let ip = address_of(self.0.id);
        let id = self.0.identity.expect("only servers and stewards listen");
        Contact { id, address: SocketAddr::new(ip.into(), PORT) }
    }

    /// The host for programs started now. It dies with the next kill.
    pub fn host(&self) -> Host {
        let life = self.0.world.0.network.lock().life(self.id());
        Host::new(Arc::new(Running { machine: self.clone(), life }))
    }

    /// Starts `task` at once. The result is `None` if the machine is killed first.
    pub fn spawn<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let (done, result) = oneshot::channel();
        self.host().spawn(Pool::Work, task.map(|value| drop(done.send(value))));
        result.map(Result::ok)
    }

    pub fn power(&self) -> Power {
        self.0.world.0.network.lock().power(self.id())
    }

    /// Drops all tasks and resets all connections, like SIGKILL.
    pub fn kill(&self) {
        self.set_power(Power::Killed);
    }

    /// Drops all tasks and tells no peer. See also [`super::SimDisk::lose_power`].
    pub fn power_off(&self) {
        self.set_power(Power::Off);
    }

    pub fn pause(&self) {
        if self.power() == Power::Running {
            self.set_power(Power::Paused);
        }
    }

    pub fn resume(&self) {
        if self.power() == Power::Paused {
            self.set_power(Power::Running);
        }
    }

    /// Kills the machine if it runs, and begins a new life with no tasks.
    pub fn restart(&self) -> Host {
        self.kill();
        self.set_power(Power::Running);
        self.host()
    }

    /// Silently drops everything to and from this machine.
    pub fn isolate(&self) {
        self.0.world.0.network.lock().isolate(self.id());
    }

    /// Silences the connections that this machine dials, old and new. Others still reach it.
    pub fn cut_dials(&self) {
        self.0.world.0.network.lock().cut_dials(self.id());
    }

    /// The same for new ones only, as a stateful firewall does.
    pub fn cut_new_dials(&self) {
        self.0.world.0.network.lock().cut_new_dials(self.id());
    }

    /// Ends this machine's isolation, and every cut that involves it.
    pub fn heal(&self) {
        self.0.world.0.network.lock().heal(|machine| machine == self.id());
    }

    /// Moves the date. Timers are unaffected.
    pub fn jump_clock(&self, seconds: i64) {
        self.0.quirks.lock().clock_error_seconds += seconds;
    }

    /// Has it wake from a sleep that its timers missed. Move every machine's date on by as much.
    pub fn wake_after(&self, sleep: Duration) {
        self.0.quirks.lock().time_asleep += sleep;
    }

    /// From now on, one task's random numbers do not depend on how many the others have drawn.
    pub fn separate_random_numbers(&self, seed: u64) {
        self.0.quirks.lock().task_rngs = Some((seed, BTreeMap::new()));
    }

    /// Each blocking job takes a random time up to `longest`: a slow disk or a busy processor.
    pub fn set_job_time(&self, longest: Duration) {
        self.0.quirks.lock().job_time_max = longest;
    }

    /// In programs that start from now on, each blocking job holds up all tasks for `time`, as on
    /// one slow processor. Links go first between two jobs.
    pub fn set_job_hold(&self, time: Duration) {
        self.0.quirks.lock().job_hold = time;
    }

    /// While set, no blocking job ends, as when a disk that hangs has taken every thread.
    pub fn set_disk_hung(&self, is_hung: bool) {
        self.0.is_disk_hung.send_replace(is_hung);
    }

    /// Holds the connections that it makes and takes from now on to a month's traffic.
    pub fn set_quota(&self, quota: Option<Arc<Quota>>) {
        self.0.quirks.lock().quota = quota;
    }

    pub fn quota(&self) -> Option<Arc<Quota>> {
        self.0.quirks.lock().quota.clone()
    }

    fn set_power(&self, power: Power) {
        self.0.world.0.network.lock().set_power(self.id(), power);
    }
}

impl Running {
    fn world(&self) -> &World {
        &self.machine.0.world
    }

    fn stream(&self, end: End) -> Box<dyn Stream> {
        SimStream::boxed(self.world().clone(), end, self.machine.quota())
    }

    /// Runs `task` only while no job has the processor.
    async fn take_turns(self, pool: Pool, mut task: BoxFuture<'static, ()>) {
        let after_links = Duration::from_millis(matches!(pool, Pool::Work).into());
        poll_fn(|context| {
            let turn_at = self.machine.0.quirks.lock().busy_until + after_links;
            if Instant::now() < turn_at {
                self.world().0.scheduler.wake_at(turn_at, context.waker().clone());
                return Poll::Pending;
            }
            task.as_mut().poll(context)
        })
        .await;
    }

    async fn connect(self, to: Contact) -> io::Result<Box<dyn Stream>> {
        let network = &self.world().0.network;
        let SocketAddr::V4(address) = to.address else {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        };
        let target = address.ip().to_bits().wrapping_sub(FIRST_ADDRESS.to_bits());
        let (from, target) = (self.machine.id(), MachineId(target as usize));
        let began = Instant::now();
        while began.elapsed() < DIAL_LIMIT {
            // One round trip for TCP and one for TLS.
            let handshake = 4 * network.lock().delay(from, target);
            sleep(handshake).await;
            let dialled = network.lock().dial(from, self.life, target, to.id);
            match dialled {
                Dialled::Open(end) => return Ok(self.stream(end)),
                Dialled::Failed(kind) => return Err(kind.into()),
                Dialled::Silence => sleep(DIAL_REPEAT).await,
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}

impl Platform for Running {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        let is_free = self.machine.0.quirks.lock().job_hold.is_zero();
        let task = if is_free { task } else { self.clone().take_turns(pool, task).boxed() };
        self.world().0.scheduler.spawn(self.life, task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let takes = {
            let quirks = &mut *self.machine.0.quirks.lock();
            quirks.rng.random_range(0..=quirks.job_time_max.as_millis() as u64)
        };
        let (wait, mut is_hung) =
            (sleep(Duration::from_millis(takes)), self.machine.0.is_disk_hung.subscribe());
        let machine = self.machine.clone();
        let run = async move {
            wait.await;
            if *is_hung.borrow() {
                let _ = is_hung.wait_for(|is_hung| !is_hung).await;
            }
            job();
            let quirks = &mut *machine.0.quirks.lock();
            quirks.busy_until = Instant::now() + quirks.job_hold;
        };
        self.spawn(Pool::Work, run.boxed());
    }

    fn dial(&self, to: &Contact) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.clone().connect(*to).boxed()
    }

    fn dials_directly(&self) -> bool {
        true
    }

    fn accept(&self) -> BoxFuture<'static, io::Result<Accepted>> {
        let (this, machine, life) = (self.clone(), self.machine.id(), self.life);
        poll_fn(move |context| {
            let arrived = this.world().0.network.lock().poll_accept(machine, life, context);
            arrived.map(|(end, peer, from)| {
                let source = IpAddr::from(address_of(from)).into();
                Ok(Accepted { stream: this.stream(end), peer, source })
            })
        })
        .boxed()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        let quirks = &mut *self.machine.0.quirks.lock();
        let rng = match &mut quirks.task_rngs {
            None => &mut quirks.rng,
            Some((seed, rngs)) => {
                let task = self.machine.0.world.running_task();
                rngs.entry(task).or_insert_with(|| StdRng::seed_from_u64(*seed ^ task))
            }
        };
        rng.fill_bytes(bytes);
    }

    fn time_asleep(&self) -> Duration {
        self.machine.0.quirks.lock().time_asleep
    }

    fn unix_time(&self) -> Duration {
        let first = FIRST_DATE + self.machine.0.quirks.lock().clock_error_seconds;
        Duration::from_secs(first.max(0) as u64) + self.world().elapsed()
    }
}
