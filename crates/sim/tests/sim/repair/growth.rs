//! The ring grows much faster than blocks move, so they lie where no placement looks.

use bytes::Bytes;
use futures::future::join_all;
use shelf_client::PublishError;
use shelf_format::FileKey;
use shelf_net::{
    lane::Lane,
    roster::{Member, POINTS_MAX},
};
use shelf_server::{Limits, steward::Order};
use tokio::time::timeout;

use super::*;

const FOUNDERS: usize = 12;
const P3: Duration = Duration::from_secs(60);
/// A block every eight seconds.
const SLOW: u64 = 4096;

/// Founders that hold a file, and send this many bytes a second for repair.
async fn founded(world: &World, repair_rate: u64) -> (Cluster, FileKey, Bytes) {
    let plan = ClusterSpec { newcomers: 75, slots: 100, ..ClusterSpec::default() };
    let cluster = settled(world, plan).await;
    let content = world.random_bytes(100_000);
    let key = cluster.publish(&content).await.unwrap();
    for founder in founders(&cluster) {
        founder.limits.lock().repair_rate = Some(repair_rate);
        founder.restart();
    }
    (cluster, key, content)
}

fn founders(cluster: &Cluster) -> Vec<&SimServer> {
    cluster.servers[..FOUNDERS].iter().filter(|it| it.member.house != House::Guard).collect()
}

/// Gives the ring fifty times as many points at once.
async fn grow(cluster: &Cluster) {
    let newcomers = cluster.servers[FOUNDERS..].iter().filter(|it| it.member.house != House::Guard);
    let admit =
        |it: &SimServer| cluster.order(Order::Admit(Member { points: POINTS_MAX, ..it.member }));
    assert!(join_all(newcomers.map(admit)).await.iter().all(|stewards| *stewards == 3));
    sleep(Duration::from_secs(5)).await;
}

/// Whether `server retire` would say that it is safe to switch off.
fn is_done(server: &SimServer) -> bool {
    server.status().is_some_and(|it| it.blocks == it.remains)
}

#[test]
fn a_file_is_read_in_time_however_fast_the_ring_grows() {
    World::run(1, async |world| {
        let (cluster, key, content) = founded(&world, SLOW / 8).await;
        grow(&cluster).await;
        let reader = cluster.client(Lane::Desk).await;
        assert!(timeout(P3, reader.fetch_bytes(&key)).await.unwrap().unwrap() == content);
    });
}

#[test]
fn b2203_a_file_is_read_in_time_from_founders_with_narrow_ports() {
    World::run(0, async |world| {
        let plan = ClusterSpec { newcomers: 48, slots: 200, ..ClusterSpec::default() };
        let (cluster, content) = (settled(&world, plan).await, world.random_bytes(600_000));
        let key = cluster.publish(&content).await.unwrap();
        for founder in founders(&cluster) {
            founder.limits.lock().bandwidth = Some(125_000);
            founder.limits.lock().repair_rate = Some(SLOW / 8);
            founder.restart();
        }
        grow(&cluster).await;
        let reader = cluster.client(Lane::Reader).await;
        assert!(timeout(P3, reader.fetch_bytes(&key)).await.expect("B2203").unwrap() == content);
    });
}

#[test]
fn b2203_repair_fetches_no_block_just_to_see_that_a_founder_still_has_it() {
    World::run(1, async |world| {
        let (cluster, ..) = founded(&world, SLOW / 8).await;
        grow(&cluster).await;
        // A start checks the next column of every block.
        founders(&cluster).iter().for_each(|it| it.restart());
        sleep(P3).await;
        assert_eq!(cluster.metric("holder_served_blocks"), 0.0);
    });
}

#[test]
fn a_file_is_saved_with_randomizers_that_have_not_moved_yet() {
    World::run(2, async |world| {
        let (cluster, ..) = founded(&world, SLOW / 8).await;
        grow(&cluster).await;
        let content = world.random_bytes(10_000);
        let key = cluster.publish(&content).await.unwrap();
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

#[test]
fn a_publish_is_refused_before_it_pays_while_most_of_the_ring_is_on_full_founders() {
    World::run(5, async |world| {
        let limits = Limits { repair_rate: Some(SLOW / 8), ..Limits::default() };
        let plan = ClusterSpec { servers: 30, newcomers: 12, slots: 437, ..ClusterSpec::default() };
        let cluster = settled(&world, ClusterSpec { seed_stripes: 58, limits, ..plan }).await;
        for newcomer in all_holders(&cluster).iter().skip(20) {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        sleep(PROMPT).await;
        // The newcomers have the slots for it, but too few blocks would reach a rightful holder.
        let client = cluster.client(Lane::Desk).await;
        let outcome = client.publish_bytes("file", world.random_bytes(14_000_000)).await;
        assert!(matches!(outcome, Err(PublishError::NetworkFull)), "{outcome:?}");
        assert_eq!(cluster.metric("holder_published_blocks"), 0.0);
        client.publish_bytes("file", world.random_bytes(3_000_000)).await.unwrap();
    });
}

#[test]
fn founders_that_all_retire_after_fast_growth_hand_over_every_block() {
    World::run(3, async |world| {
        let (cluster, ..) = founded(&world, SLOW).await;
        let saved = Vec::from_iter(cluster.census().stripes().into_iter().flat_map(addresses));
        grow(&cluster).await;
        let (mut retiring, start) = (founders(&cluster), world.elapsed());
        retiring.iter().for_each(|it| it.with(|server| server.retire()).unwrap());
        while !retiring.is_empty() {
            // Twice what it takes each to send its blocks once.
            assert!(world.elapsed() - start < Duration::from_secs(720), "{} wait", retiring.len());
            sleep(Duration::from_secs(1)).await;
            for done in retiring.extract_if(.., |it| is_done(it)) {
                done.kill();
                assert!(saved.iter().all(|it| holders(&cluster, it).len() >= 3));
            }
        }
    });
}

#[test]
fn a_founder_is_not_done_while_the_others_are_silent_and_out_of_every_placement() {
    World::run(4, async |world| {
        let (cluster, ..) = founded(&world, SLOW / 8).await;
        grow(&cluster).await;
        let founders = founders(&cluster);
        founders[1..].iter().for_each(|it| it.kill());
        founders[0].with(|server| server.retire());
        for _ in 0..20 {
            sleep(Duration::from_secs(5)).await;
            assert!(!is_done(founders[0]));
        }
    });
}

#[test]
fn a_loss_does_not_wait_behind_the_moves_of_a_growth() {
    World::run(6, async |world| {
        let limits = Limits { repair_rate: Some(SLOW), ..Limits::default() };
        let plan =
            ClusterSpec { newcomers: 75, seed_stripes: 10, slots: 150, ..Default::default() };
        let cluster = settled(&world, ClusterSpec { limits, ..plan }).await;
        grow(&cluster).await;
        cluster.servers[1].kill();
        // The missing copies take a founder 100 s, and the moves 720.
        sleep(Duration::from_secs(300)).await;
        assert_eq!(short_of_copies(&cluster), 0);
        // A start checks the next column of every block, and few are where they belong.
        cluster.servers[2].restart();
        sleep(4 * PROMPT).await;
        assert_eq!(cluster.metric("repair_stripes_"), 0.0, "decoded, or taken for lost");
    });
}
