//! Machines, a network and disks, on a clock that jumps to the next event. One seed replays a run.

mod billing;
mod disk;
mod heap;
mod machine;
mod network;
mod pipe;
mod scheduler;
mod slow_start;
mod stream;
mod tap;
mod trace;

use std::{future::Future, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_net::identity::ServerId;

pub use self::{
    disk::{SimDisk, Snapshot},
    machine::{JOB_TIME_USUAL, Machine, MachineId, Power},
    network::Conditions,
    tap::{Packet, Recording, Tap},
};
use self::{network::Network, scheduler::Scheduler, tap::Taps, trace::Trace};

/// A handle to one simulation.
#[derive(Clone)]
pub struct World(Arc<Parts>);

struct Parts {
    scheduler: Arc<Scheduler>,
    network: Mutex<Network>,
    taps: Taps,
    trace: Arc<Trace>,
    rng: Mutex<StdRng>,
}

/// Frees the world even when the run panics.
struct Ending(World);

impl World {
    /// Runs `main` in a new world, and ends the world with it. A panic in any task ends the run.
    ///
    /// Use `tokio::time` freely inside, but start tasks with [`Machine::spawn`] or a `Host`.
    pub fn run<F: Future>(seed: u64, main: impl FnOnce(World) -> F) -> F::Output {
        heap::grow_in_large_steps();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .expect("a runtime with only timers needs nothing from the system");
        let shift = std::env::var("SEED_SHIFT").map_or(0, |it| it.parse().expect("a number"));
        let (seed, began) = (seed.wrapping_add(shift), std::time::Instant::now());
        let output = runtime.block_on(tokio::task::unconstrained(async {
            let Ending(world) = &Ending(Self::new(seed));
            let output = world.0.scheduler.drive(world.rng(), main(world.clone())).await;
            world.0.trace.finish(seed);
            output
        }));
        // That stops every thread for a moment, and fuzzing runs thousands of small worlds.
        if began.elapsed() >= Duration::from_secs(1) {
            heap::return_freed_memory();
        }
        output
    }

    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let trace = Arc::new(Trace::new());
        let scheduler = Arc::new(Scheduler::new(trace.clone()));
        let network = Mutex::new(Network::new(scheduler.clone(), StdRng::from_rng(&mut rng)));
        Self(Arc::new(Parts { scheduler, network, taps: Taps::default(), trace, rng: rng.into() }))
    }

    /// Adds a running machine. Servers and stewards have an `id`, which they prove to their peers.
    pub fn machine(&self, id: Option<ServerId>) -> Machine {
        Machine::new(self.clone(), id)
    }

    /// A generator that follows from the seed.
    pub fn rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.0.rng.lock())
    }

    /// Bytes that follow from the seed.
    pub fn random_bytes(&self, len: usize) -> bytes::Bytes {
        let mut bytes = vec![0; len];
        blake3::Hasher::new_keyed(&self.rng().random()).finalize_xof().fill(&mut bytes);
        bytes.into()
    }

    /// Simulated time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.0.trace.began.elapsed()
    }

    /// A number for the calling task. A courier runs each circuit's errands in one task.
    pub fn running_task(&self) -> u64 {
        *self.0.scheduler.running.lock()
    }

    /// Equal for two runs only if they took the same course so far.
    pub fn digest(&self) -> u64 {
        self.0.trace.digest()
    }

    /// From now on, tasks that are ready together run oldest first. That is for comparing two runs,
    /// since one more wake-up of any task would change every later shuffle.
    pub fn keep_tasks_in_order(&self) {
        *self.0.scheduler.keeps_order.lock() = true;
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.0.network.lock().conditions = conditions;
    }

    /// The least time from one machine to another. It is half the sum of each one's to itself.
    pub fn delay(&self, from: MachineId, to: MachineId) -> Duration {
        self.0.network.lock().delay(from, to)
    }

    /// Silently drops what `from` sends to `to`. As with TCP, the other direction stalls too once
    /// its buffer is unacknowledged, and nothing is lost if the cut heals.
    pub fn cut_one_way(&self, from: &Machine, to: &Machine) {
        self.0.network.lock().cut(from.id(), to.id());
    }

    pub fn cut(&self, one: &Machine, other: &Machine) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Ends every cut and isolation.
    pub fn heal(&self) {
        self.0.network.lock().heal(|_| true);
    }

    /// Shows `tap` every write on every connection, to read or alter, until the result is dropped.
    pub fn tap(&self, tap: impl FnMut(&mut Packet) + Send + 'static) -> Tap {
        self.0.taps.add(Box::new(tap))
    }

    /// Keeps a copy of every packet that `wanted` accepts.
    pub fn record(&self, wanted: impl Fn(&Packet) -> bool + Send + 'static) -> Recording {
        Recording::start(self, wanted)
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        let parts = &self.0.0;
        parts.scheduler.shut_down();
        parts.network.lock().shut_down();
    }
}
