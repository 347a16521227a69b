//! Counts what a raid costs each server, to show whether that grows with the fleet.
//!
//! `cargo run --release -p shelf-sim --example raid_work -- SERVERS SEED`
//!
//! Each holder has about 64 blocks, whatever the fleet's size. A tenth of the servers is killed, and
//! later returns with empty disks. The simulator does no handshakes, so the pairs that call each
//! other stand for those.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

const PHASE: Duration = Duration::from_secs(120);

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).filter_map(|it| it.parse().ok()));
    let [servers, seed] = numbers[..] else {
        eprintln!("usage: raid_work SERVERS SEED");
        std::process::exit(2);
    };
    let seed_stripes = servers * 6 / 10;
    let plan = ClusterSpec { servers, seed_stripes, slots: 128, ..ClusterSpec::default() };
    World::run(seed as u64, async |world| {
        let cluster = Cluster::start(&world, plan);
        watch(&cluster, "start").await;
        watch(&cluster, "idle").await;
        let victims = cluster.crash_fraction(0.1);
        watch(&cluster, "killed").await;
        for victim in victims {
            victim.wipe();
            victim.restart();
        }
        watch(&cluster, "wiped").await;
    });
}

/// Prints the work of the next [`PHASE`], for each server.
async fn watch(cluster: &Cluster, name: &str) {
    let calls = Arc::new(Mutex::new((BTreeMap::<u8, usize>::new(), BTreeSet::new())));
    let noted = calls.clone();
    let _tap = cluster.world.tap(move |packet| {
        if let Some(kind) = packet.call_kind() {
            let (kinds, pairs) = &mut *noted.lock();
            *kinds.entry(kind).or_default() += 1;
            pairs.insert((packet.from, packet.to));
        }
    });
    let began = processor_time();
    sleep(PHASE).await;
    let servers = cluster.servers.len();
    let time = (processor_time() - began) / servers as u32;
    let (kinds, pairs) = &*calls.lock();
    let frequent = kinds.iter().map(|(kind, calls)| (kind, calls / servers)).filter(|it| it.1 > 0);
    println!(
        "{name}: {time:.1?}, {} calls to {} peers, by kind {:?}",
        kinds.values().sum::<usize>() / servers,
        pairs.len() / servers,
        BTreeMap::from_iter(frequent),
    );
}

/// The simulator runs on one thread.
fn processor_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    let nanoseconds = stat.split(' ').next().and_then(|it| it.parse().ok());
    Duration::from_nanos(nanoseconds.expect("the first field is the time on a processor"))
}
