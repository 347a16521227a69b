//! Servers on small monthly plans among neighbours with no limit, held to the real count of packets.

use std::time::Duration;

use futures::future::join_all;
use shelf_net::{host::Purpose, lane::Lane, roster::House};
use shelf_server::plan::{Plan, with_headers};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{SimClient, SimServer},
};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
/// What about 1 TB a month gives.
const STEADY: u64 = 146_000;
/// A narrow port has a small advance, which hides no debt for long.
const PORT: u64 = 250_000;

/// Eight servers in each house. Those of `house` are on plans.
fn with_plans(world: &World, house: House, port: Option<u64>) -> Cluster {
    let is_on_plan = |server: usize| server % 3 == house.index();
    let cluster = Cluster::start_with_plans(
        world,
        ClusterSpec { servers: 24, ..ClusterSpec::default() },
        |it| is_on_plan(it).then_some(STEADY),
        |it| port.filter(|_| is_on_plan(it)),
    );
    for server in cluster.house(house) {
        server.limits.lock().plan = Some(Plan::BothWays);
        server.restart();
    }
    cluster
}

/// Those of `count` steady clients that are admitted.
async fn crowd(cluster: &Cluster, lane: Lane, count: usize) -> Vec<SimClient> {
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(cluster.start_client(cluster.world.machine(None), lane, None));
        sleep(SECOND / 4).await;
    }
    sleep(40 * SECOND).await;
    clients.retain(|it| it.carrier().status().circuits == 2);
    clients
}

/// The share of its income that each of `servers` spends during `work`, on its busier way.
async fn spent_during(servers: &[&SimServer], work: impl Future) -> Vec<f64> {
    let billed = |it: &&SimServer| ["billed_sent", "billed_received"].map(|way| it.metric(way));
    let (began, before) = (Instant::now(), Vec::from_iter(servers.iter().map(billed)));
    work.await;
    let income = with_headers(STEADY as i64) as f64 * began.elapsed().as_secs_f64();
    let after = servers.iter().map(billed).zip(before);
    after.map(|(new, old)| (new[0] - old[0]).max(new[1] - old[1]) / income).collect()
}

fn assert_all_serve(cluster: &Cluster) {
    assert_eq!(cluster.metric("billed_links_ended"), 0.0);
    for server in &cluster.servers {
        assert_eq!(server.status().unwrap().roster_servers, cluster.servers.len());
    }
}

#[test]
fn b5022_idle_pocket_readers_take_no_house_past_its_plan() {
    let cases = House::ALL.into_iter().flat_map(|house| [(house, None), (house, Some(PORT))]);
    crate::in_parallel(cases, |&(house, port)| {
        World::run(1, async |world| {
            let cluster = with_plans(&world, house, port);
            let content = world.random_bytes(5000);
            let reporter = cluster.client(Lane::Reader).await;
            let key = reporter.publish_bytes("file", content.clone()).await.unwrap();
            reporter.machine.kill();
            let readers = crowd(&cluster, Lane::Pocket, 80).await;
            assert_eq!(readers.len(), 80, "{house}, {port:?}");

            let servers = Vec::from_iter(cluster.house(house));
            let spent = spent_during(&servers, sleep(150 * SECOND)).await;
            assert!(spent.iter().all(|it| *it < 1.0), "{house}, {port:?}: {spent:.2?}");
            let began = Instant::now();
            for fetched in join_all(readers.iter().map(|it| it.fetch_bytes(&key))).await {
                assert!(fetched.unwrap() == content);
            }
            assert!(began.elapsed() < 30 * SECOND, "{house}, {port:?}");
            assert_all_serve(&cluster);
        })
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_full_house_keeps_to_its_plan_and_keeps_the_clients_that_it_has_admitted() {
    crate::in_parallel(House::ALL, |&house| {
        World::run(2, async |world| {
            let cluster = with_plans(&world, house, None);
            let readers = crowd(&cluster, Lane::Pocket, 260).await;
            sleep(60 * SECOND).await;
            let (servers, shed) =
                (Vec::from_iter(cluster.house(house)), cluster.metric("relay_revocations"));
            let spent = spent_during(&servers, sleep(120 * SECOND)).await;
            let shed = cluster.metric("relay_revocations") - shed;
            println!(
                "{house}: {} readers, {shed} shed, {spent:.2?} spent, {} refused",
                readers.len(),
                cluster.metric("relay_refusals")
            );
            assert!((60..260).contains(&readers.len()), "{house}");
            assert!(spent.iter().all(|it| *it < 1.0) && shed <= 0.05 * readers.len() as f64);
            assert_all_serve(&cluster);
        })
    });
}

/// As a neighbour of 0.8 does, or a dishonest one.
#[test]
fn b5022_a_guard_that_is_sent_too_much_sheds_its_visits_and_then_clients_and_stays_listed() {
    World::run(3, async |world| {
        let cluster = with_plans(&world, House::Guard, None);
        let readers = crowd(&cluster, Lane::Pocket, 40).await;
        let visitor = |it| cluster.visitor(world.machine(None), Lane::Pocket, None, [it; 32]);
        let _visitors = Vec::from_iter((0..8).map(visitor));
        sleep(30 * SECOND).await;
        let lent = |it: &&SimServer| it.metric("fast_start_rate_bytes") as u64;
        let guard = cluster.house(House::Guard).max_by_key(lent).unwrap();
        assert!(lent(&guard) > 0 && guard.metric("lane_rate_bytes") > 0.0);

        let (to, began) = (guard.machine.id(), world.elapsed());
        let (mut added, rate) = (0, with_headers(STEADY as i64) as f64 * 0.85);
        let _tap = world.tap(move |packet| {
            let is_idle_or_padded = packet.bytes.iter().rev().take(8).all(|it| *it == 0);
            if packet.to == to && packet.purpose == Some(Purpose::RelayLink) && is_idle_or_padded {
                let due = (rate * (packet.at - began).as_secs_f64()) as usize;
                packet.bytes.resize(packet.bytes.len() + due - added, 0);
                added = due;
            }
        });
        let watch = async {
            while guard.metric("relay_revocations") == 0.0 {
                assert!(world.elapsed() - began < 60 * SECOND, "it sheds no client");
                sleep(SECOND / 10).await;
            }
            assert_eq!(lent(&guard), 0, "visits give way first");
            sleep(200 * SECOND).await;
        };
        let spent = spent_during(&[guard], watch).await;
        assert!(spent[0] < 1.02, "{spent:?}");
        assert_all_serve(&cluster);
        assert!(readers.iter().all(|it| it.carrier().status().circuits == 2));
    });
}
