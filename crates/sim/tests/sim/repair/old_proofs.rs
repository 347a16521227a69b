//! A copy goes only on what its provers have just said (B2700, B5003).

use std::{collections::BTreeMap, io, sync::Arc};

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_net::roster::Member;
use shelf_server::{
    repair::calls::{Drain, Prove, Which},
    steward::Order,
};
use shelf_sim::world::{MachineId, Tap};
use shelf_store::Disk;
use tokio::time::{Instant, advance};

use super::*;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// What the simulator's check of R17 allows.
const PROOF_TIME: Duration = Duration::from_secs(2);

/// When a server was last asked about a position.
type AskedAt = Arc<Mutex<BTreeMap<(u64, MachineId), Instant>>>;

fn watch_questions(world: &World, asker: &SimServer) -> (AskedAt, Tap) {
    let asked_at = AskedAt::default();
    let (seen, from) = (asked_at.clone(), asker.machine.id());
    let tap = world.tap(move |packet| {
        let proofs = packet.calls::<Prove>().chain(packet.calls::<Drain>().map(|it| it.prove));
        let listings = packet.calls::<Which>().flat_map(|call| call.0);
        for position in proofs.flat_map(|it| it.addresses).map(|it| it.position()).chain(listings) {
            if packet.from == from {
                seen.lock().insert((position, packet.to), Instant::now());
            }
        }
    });
    (asked_at, tap)
}

#[test]
fn b2700_one_slow_prover_does_not_age_the_word_of_the_others() {
    crate::in_parallel(1..4, |seed| {
        World::run(*seed, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            let (leaver, slow) = (&cluster.servers[1], &cluster.servers[2]);
            slow.machine.set_job_time(Duration::from_secs(4));
            let (asked_at, _tap) = watch_questions(&world, leaver);
            let mut held =
                Vec::from_iter(blocks(&cluster).filter(|it| leaver.store().contains(it)));
            leaver.with(|server| server.retire());
            let deadline = world.elapsed() + P4;
            while !held.is_empty() {
                assert!(world.elapsed() < deadline, "{} blocks stay", held.len());
                sleep(LOOK_EVERY).await;
                for erased in held.extract_if(.., |it| !leaver.store().contains(it)) {
                    for prover in
                        holders(&cluster, &erased).iter().filter(|it| it.id() != slow.id())
                    {
                        let key = (erased.position(), prover.machine.id());
                        let age = asked_at.lock().get(&key).map(Instant::elapsed);
                        assert!(
                            age.is_none_or(|age| age <= PROOF_TIME + 2 * LOOK_EVERY),
                            "{age:?}"
                        );
                    }
                }
            }
        });
    });
}

/// A disk whose calls take time. A simulated job cannot wait, so they move the clock on.
struct SlowDisk {
    disk: Arc<SimDisk>,
    read_time: Duration,
    write_time: Duration,
    /// Until this is set, the disk is quick.
    watched: Mutex<Option<Watched>>,
}

/// A store, and when each of its blocks was erased.
struct Watched {
    store: Arc<Store>,
    held: Vec<u64>,
    asked_at: AskedAt,
    /// For each erased block, the age of the third newest question about it.
    ages: Vec<Duration>,
}

impl Disk for SlowDisk {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.watched.lock().is_some() {
            advance(self.read_time).now_or_never();
        }
        self.disk.read_at(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if let Some(Watched { store, held, asked_at, ages }) = &mut *self.watched.lock() {
            for erased in held.extract_if(.., |it| !store.contains_at(*it)) {
                let asked_at = asked_at.lock();
                let questions = asked_at.iter().filter(|(key, _)| key.0 == erased);
                let mut all = Vec::from_iter(questions.map(|(_, at)| at.elapsed()));
                all.sort_unstable();
                ages.push(all[2]);
            }
            advance(self.write_time).now_or_never();
        }
        self.disk.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn len(&self) -> u64 {
        self.disk.len()
    }
}

/// A holder with a slow disk retires, or is made a guard. It must erase all, and none on an old proof.
fn erases_on_fresh_proofs(becomes_guard: bool) {
    for (read_ms, write_ms) in [(100, 0), (0, 400)] {
        World::run(1, async |world| {
            let plan = ClusterSpec { slots: 4000, ..ClusterSpec::default() };
            let cluster = settled(&world, plan).await;
            let leaver = &cluster.servers[1];
            let disk = Arc::new(SlowDisk {
                disk: leaver.disk.clone(),
                read_time: Duration::from_millis(read_ms),
                write_time: Duration::from_millis(write_ms),
                watched: Mutex::default(),
            });
            leaver.restart_on(disk.clone());
            sleep(4 * PROMPT).await;
            let (asked_at, _tap) = watch_questions(&world, leaver);
            let (store, held) = (leaver.store(), leaver.store().positions(..));
            let count = held.len();
            if becomes_guard {
                let guard = Member { house: House::Guard, ..leaver.member };
                assert_eq!(cluster.order(Order::Admit(guard)).await, 3);
            } else {
                leaver.with(|server| server.retire());
            }
            *disk.watched.lock() = Some(Watched { store, held, asked_at, ages: Vec::new() });
            let deadline = world.elapsed() + P4;
            while !leaver.store().is_empty() {
                assert!(world.elapsed() < deadline, "{} blocks stay", leaver.store().len());
                sleep(LOOK_EVERY).await;
            }
            let ages = disk.watched.lock().take().unwrap().ages;
            assert_eq!(ages.len(), count);
            assert!(ages.iter().all(|age| *age <= PROOF_TIME), "{ages:?}");
        });
    }
}

#[test]
fn b5003_a_slow_disk_erases_its_surplus_only_on_fresh_proofs() {
    erases_on_fresh_proofs(false);
}

#[test]
fn b5003_so_does_that_of_a_guard() {
    erases_on_fresh_proofs(true);
}
