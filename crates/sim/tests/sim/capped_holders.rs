//! Readers who are all busy at once, on holders that keep to a `bandwidth`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use shelf_format::FileKey;
use shelf_net::lane::Lane;
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimClient};
use tokio::time::{Instant, sleep};

use crate::in_parallel;

const SECOND: Duration = Duration::from_secs(1);
const SERVERS: usize = 18;

type File = (FileKey, Bytes);

/// Publishes files of these sizes, and then limits each server to `bandwidth` and a small cache.
async fn capped(world: &World, bandwidth: u64, sizes: &[usize]) -> (Cluster, Vec<File>) {
    let slots = 582 + sizes.iter().sum::<usize>() / 34_375;
    let cluster =
        Cluster::start(world, ClusterSpec { servers: SERVERS, slots, ..ClusterSpec::default() });
    let (reporter, mut files) = (cluster.client(Lane::Newsroom).await, Vec::new());
    for size in sizes {
        let content = world.random_bytes(*size);
        files.push((reporter.publish_bytes("file", content.clone()).await.unwrap(), content));
    }
    reporter.machine.kill();
    for server in &cluster.servers {
        server.limits.lock().bandwidth = Some(bandwidth);
        server.limits.lock().cache_bytes = 1 << 20;
        server.restart();
    }
    (cluster, files)
}

async fn readers(cluster: &Cluster, count: usize) -> Vec<SimClient> {
    let mut readers = Vec::new();
    for _ in 0..count {
        readers.push(cluster.reader());
        sleep(SECOND / 4).await;
    }
    sleep(10 * SECOND).await;
    // Couriers this small are often full for a moment, and a reader then waits a beat for another.
    for reader in &readers {
        let began = Instant::now();
        while reader.carrier().status().circuits < 2 {
            assert!(began.elapsed() < 10 * SECOND);
            sleep(SECOND / 10).await;
        }
    }
    readers
}

/// The share of its lane that a steady reader got for `file`.
async fn share_of_lane(reader: &SimClient, (key, content): &File) -> f64 {
    let began = Instant::now();
    assert!(reader.fetch_bytes(key).await.unwrap() == content);
    content.len() as f64 / Lane::Reader.down_rate() as f64 / began.elapsed().as_secs_f64()
}

/// Runs `work`, and checks that no server sends more than its bandwidth in any 5 s of it.
async fn within_bandwidth<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let (outcome, port) = with_fullest_port(cluster, work).await;
    assert!(port <= 1.0, "a server sent {port} of its bandwidth in 5 s");
    outcome
}

/// Runs `work`. Also returns the largest share of its bandwidth that a server sent in 5 s of it.
async fn with_fullest_port<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (T, f64) {
    let sent = Arc::new(Mutex::new(BTreeMap::<_, u64>::new()));
    let noted = sent.clone();
    let _tap = cluster.world.tap(move |packet| {
        *noted.lock().entry((packet.from, packet.at.as_secs() / 5)).or_default() +=
            packet.bytes.len() as u64;
    });
    let outcome = work.await;
    let ports = cluster.servers.iter().map(|server| {
        let (sent, bandwidth) = (sent.lock(), server.limits.lock().bandwidth.unwrap());
        let own = sent.iter().filter(|((from, _), _)| *from == server.machine.id());
        let most = own.map(|(_, bytes)| *bytes).max().unwrap();
        most as f64 / (5 * bandwidth) as f64
    });
    (outcome, ports.fold(0.0, f64::max))
}

async fn all_fetch(cluster: &Cluster, readers: &[SimClient], files: &[File]) -> Vec<f64> {
    within_bandwidth(cluster, shares_of_all(cluster, readers, files)).await
}

/// Has each of `readers` fetch one of `files`. Returns their shares of the lane, least first.
async fn shares_of_all(cluster: &Cluster, readers: &[SimClient], files: &[File]) -> Vec<f64> {
    let fetches = readers.iter().zip(files.iter().cycle());
    let mut shares = join_all(fetches.map(|(reader, file)| share_of_lane(reader, file))).await;
    shares.sort_by(f64::total_cmp);
    let counts = ["holder_served_blocks", "courier_hits", "courier_hedges", "courier_rebuilds"];
    println!("{shares:.2?}\n{:?}", counts.map(|name| (name, cluster.metric(name))));
    shares
}

#[test]
fn busy_readers_keep_their_lanes_where_the_ports_can_carry_them() {
    World::run(1, async |world| {
        let (cluster, files) = capped(&world, 500_000, &[2_000_000; 8]).await;
        let shares = all_fetch(&cluster, &readers(&cluster, 36).await, &files).await;
        assert!(shares[0] >= 0.9);
    });
}

#[test]
fn readers_who_ask_for_more_than_the_ports_carry_all_slow_down_and_then_recover() {
    World::run(2, async |world| {
        let (cluster, files) = capped(&world, 400_000, &[1_000_000; 36]).await;
        let readers = readers(&cluster, 36).await;
        // Three blocks for each one read, in what the lanes leave of the twelve holders' ports.
        let room = 12.0 * 400_000.0 - cluster.metric("lane_rate_bytes") * 2.0 / 3.0;
        let possible = room / (3.0 * 36.0 * Lane::Reader.down_rate() as f64);
        let shares = all_fetch(&cluster, &readers, &files).await;
        assert!(possible < 0.7 && shares[0] >= possible * 0.6, "{possible}");
        // Couriers take some seconds to forget how slow the holders were.
        for (file, least) in files[1..].iter().zip([0.75, 0.9]) {
            let share = share_of_lane(&readers[0], file).await;
            assert!(share >= least, "{share}");
        }
    });
}

#[test]
fn visits_leave_a_steady_reader_its_lane() {
    World::run(3, async |world| {
        let sizes = [[1_000_000].as_slice(), &[12_000_000; 6]].concat();
        let (cluster, files) = capped(&world, 3_000_000, &sizes).await;
        let steady = readers(&cluster, 1).await;
        let visit = async |first: usize| {
            let secret = world.rng().random();
            let visitor = cluster.visitor(world.machine(None), Lane::Reader, None, secret);
            for (key, content) in files[1..].iter().cycle().skip(first) {
                assert!(visitor.fetch_bytes(key).await.unwrap() == content);
            }
        };
        tokio::select! {
            _ = join_all((0..12).map(visit)) => unreachable!("they fetch without end"),
            shares = async {
                sleep(10 * SECOND).await;
                assert!(cluster.metric("fast_start_rate_bytes") > 20e6);
                all_fetch(&cluster, &steady, &files).await
            } => assert!(shares[0] >= 0.9),
        }
    });
}

#[test]
fn idle_pocket_clients_take_no_relay_past_its_bandwidth() {
    World::run(4, async |world| {
        let plan =
            ClusterSpec { servers: 30, seed_stripes: 0, slots: 40, ..ClusterSpec::default() };
        let cluster = Cluster::start_uneven(&world, plan, |_| Some(125_000));
        let mut clients = Vec::new();
        for _ in 0..60 {
            clients.push(cluster.start_client(world.machine(None), Lane::Pocket, None));
            sleep(SECOND / 2).await;
        }
        sleep(20 * SECOND).await;
        within_bandwidth(&cluster, sleep(30 * SECOND)).await;
        assert!(clients.iter().all(|it| it.carrier().status().circuits == 2));
    });
}

/// Has 36 readers fetch a megabyte each, all different. Returns their shares of the lane, least
/// first, the blocks that holders served for each one that was needed, and the fullest port's share.
fn on_different_files(seed: u64, bandwidth: u64) -> (Vec<f64>, f64, f64) {
    World::run(seed, async |world| {
        let (cluster, files) = capped(&world, bandwidth, &[1_000_000; 36]).await;
        let readers = readers(&cluster, 36).await;
        let before = cluster.metric("holder_served_blocks");
        let (shares, port) =
            with_fullest_port(&cluster, shares_of_all(&cluster, &readers, &files)).await;
        let needed = 36 * 3 * 1_000_000usize.div_ceil(shelf_format::BLOCK_BYTES);
        (shares, (cluster.metric("holder_served_blocks") - before) / needed as f64, port)
    })
}

#[test]
fn overload_does_not_feed_itself_with_reads_that_are_asked_twice() {
    let (shares, served, port) = on_different_files(3, 400_000);
    assert!(served < 1.4 && shares[0] >= 0.45 && port <= 1.0, "{served} {port}");
}

#[test]
fn b2063_overload_keeps_every_reader_on_its_lane_and_every_port_within_its_limit() {
    // About one seed in six showed it.
    for (shares, _, port) in in_parallel(9..=26, |seed| on_different_files(*seed, 400_000)) {
        assert!(shares[0] >= 0.4 && port <= 1.0, "B2063: {} {port}", shares[0]);
    }
}

#[test]
fn b590_overloaded_holders_leave_every_reader_nearly_half_of_its_lane() {
    // About one seed in four hides it.
    for seed in 3..=8 {
        let (shares, _, port) = on_different_files(seed, 400_000);
        assert!(port <= 1.0, "{port}");
        assert!(shares[0] >= 0.45, "B590: a reader got {:.2} of its lane", shares[0]);
    }
}

#[test]
#[should_panic(expected = "B42:")]
fn known_bug_b42_readers_keep_their_lanes_on_ports_with_little_to_spare() {
    let (shares, _, port) = on_different_files(3, 480_000);
    assert!(port <= 1.0, "{port}");
    assert!(shares[0] >= 0.9, "B42: a reader got {:.2} of its lane", shares[0]);
}

/// The roster calls these middles roomy, and they are nine tenths full.
#[test]
#[should_panic(expected = "B3101:")]
fn known_bug_b3101_a_full_courier_costs_no_reader_a_circuit() {
    let mut short = 0;
    for seed in 1..=4 {
        World::run(seed, async |world| {
            let (cluster, _) = capped(&world, 400_000, &[]).await;
            let readers = readers(&cluster, 36).await;
            for _ in 0..900 {
                sleep(SECOND / 10).await;
                short += readers.iter().filter(|it| it.carrier().status().circuits < 2).count();
            }
        });
    }
    assert!(short == 0, "B3101: readers had one circuit for {} s in all", short / 10);
}
