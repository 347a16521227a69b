//! P6 under faults: one `pocket` client meets the same faults in two copies of a world. It is idle
//! in one, and fetches all the time in the other.

use std::time::Duration;

use futures::future::join;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_format::FileKey;
use shelf_net::{lane::Lane, roster::House};
use shelf_sim::{
    Cluster, ClusterSpec, Conditions, World,
    cluster::{SimClient, SimServer},
    world::MachineId,
};
use tokio::time::{sleep, timeout};

use super::{MS, SECOND};

const SERVERS: usize = 30;
const WATCHED_FOR: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq)]
enum Twin {
    Idle,
    Busy,
    /// It is idle, and its random numbers are others. That shows what chance alone does.
    Reseeded,
    /// A planted bug: it is busy, and a fetch that is slow makes it reconnect.
    Impatient,
}

/// Which servers fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Victims {
    Guards,
    Relays,
    Any,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    seed: u64,
    victims: Victims,
    is_visitor: bool,
}

/// One write of the client's: when, to whom, and how many bytes.
type Write = (Duration, MachineId, usize);

/// Fails a tenth of the servers, again and again. The course follows from `case` alone.
async fn raid(cluster: &Cluster, case: Case) {
    let mut rng = StdRng::seed_from_u64(case.seed);
    let guards = cluster.house(House::Guard);
    let relays = cluster.house(House::Middle).chain(cluster.house(House::Courier));
    let targets: Vec<&SimServer> = match case.victims {
        Victims::Guards => guards.collect(),
        Victims::Relays => relays.collect(),
        Victims::Any => guards.chain(relays).collect(),
    };
    loop {
        sleep(rng.random_range(2..20) * SECOND).await;
        let victims = Vec::from_iter(targets.choose_multiple(&mut rng, SERVERS / 10));
        let is_silent = rng.random_bool(0.5);
        for victim in &victims {
            if is_silent { victim.machine.pause() } else { victim.kill() }
        }
        sleep(rng.random_range(2..25) * SECOND).await;
        for victim in &victims {
            if is_silent { victim.machine.resume() } else { victim.restart() }
        }
    }
}

/// The simulator itself must not pass the client's work on to its links, as shared random numbers
/// and a shuffled order of tasks would.
fn start_client(cluster: &Cluster, case: Case) -> SimClient {
    let machine = cluster.world.machine(None);
    cluster.world.keep_tasks_in_order();
    machine.separate_random_numbers(case.seed << 32);
    for (index, server) in cluster.servers.iter().enumerate() {
        server.machine.separate_random_numbers((case.seed << 32) + ((1 + index as u64) << 48));
    }
    match case.is_visitor {
        true => cluster.visitor(machine, Lane::Pocket, None, [case.seed as u8; 32]),
        false => cluster.start_client(machine, Lane::Pocket, None),
    }
}

async fn read(client: &SimClient, key: &FileKey, twin: Twin) {
    loop {
        match twin {
            Twin::Idle | Twin::Reseeded => return,
            Twin::Busy => drop(client.fetch_bytes(key).await),
            Twin::Impatient => {
                if timeout(5 * SECOND, client.fetch_bytes(key)).await.is_err() {
                    client.machine.wake_after(10 * SECOND);
                }
            }
        }
        sleep(SECOND / 10).await;
    }
}

fn watch(case: Case, twin: Twin) -> Vec<Write> {
    World::run(case.seed, async |world| {
        world.set_conditions(Conditions { delay: 36 * MS, ..Conditions::default() });
        let plan = ClusterSpec { servers: SERVERS, grace: 900 * SECOND, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let publisher = cluster.client(Lane::Desk).await;
        let key = publisher.publish_bytes("file", world.random_bytes(60_000)).await.unwrap();
        publisher.machine.kill();

        let client = start_client(&cluster, case);
        let me = client.machine.id();
        let sent = world.record(move |packet| packet.from == me);
        if twin == Twin::Reseeded {
            client.machine.separate_random_numbers(!case.seed);
        }
        let both = join(raid(&cluster, case), read(&client, &key, twin));
        timeout(WATCHED_FOR, both).await.expect_err("raids never end");
        sent.take().iter().map(|packet| (packet.at, packet.to, packet.bytes.len())).collect()
    })
}

fn total(writes: &[Write]) -> usize {
    writes.iter().map(|(_, _, bytes)| bytes).sum()
}

#[test]
fn a_pocket_client_whose_guards_fail_writes_the_same_busy_or_idle() {
    crate::in_parallel(0..4, |&seed| {
        let case = Case { seed, victims: Victims::Guards, is_visitor: false };
        let idle = watch(case, Twin::Idle);
        assert!(watch(case, Twin::Busy) == idle, "{case:?}");
        assert!(watch(case, Twin::Impatient) != idle, "the planted bug was missed: {case:?}");
    });
}

#[test]
#[ignore = "the full-size run that journal/pocket-under-faults.md quotes"]
fn pocket_twins_over_many_seeds() {
    for victims in [Victims::Guards, Victims::Relays, Victims::Any] {
        for is_visitor in [false, true] {
            let runs = crate::in_parallel(0..24, |&seed| {
                let case = Case { seed, victims, is_visitor };
                [Twin::Idle, Twin::Busy, Twin::Reseeded].map(|twin| watch(case, twin))
            });
            for (seed, [idle, busy, _]) in runs.iter().enumerate() {
                if let Some(at) = idle.iter().zip(busy).position(|(one, other)| one != other) {
                    println!("  seed {seed} parts: {:?} and {:?}", idle[at], busy[at]);
                }
            }
            for (name, index) in [("busy", 1), ("reseeded", 2)] {
                let same = runs.iter().filter(|run| run[index] == run[0]).count();
                let ratio =
                    |run: &[Vec<Write>; 3]| total(&run[index]) as f64 / total(&run[0]) as f64;
                let ratios = Vec::from_iter(runs.iter().map(ratio));
                let more = ratios.iter().filter(|it| **it > 1.0).count();
                let less = ratios.iter().filter(|it| **it < 1.0).count();
                let lowest = ratios.iter().copied().fold(f64::MAX, f64::min);
                let highest = ratios.iter().copied().fold(0.0, f64::max);
                println!(
                    "{victims:?}, visitor {is_visitor}, {name}: {same} identical, {more} sent more, \
                     {less} less, ratios {lowest:.3} to {highest:.3}"
                );
            }
            let share = |writes: &[Write]| total(writes) as f64 / WATCHED_FOR.as_secs_f64();
            let mut rates = Vec::from_iter(runs.iter().map(|run| share(&run[0])));
            rates.sort_by(f64::total_cmp);
            println!("  idle clients sent {:.0} to {:.0} B/s", rates[0], rates[rates.len() - 1]);
        }
    }
}
