//! Publishing through couriers whose own bandwidth is the narrowest part.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use shelf_format::{COLUMNS, STRIPE_DATA_BYTES};
use shelf_net::{
    errand::{ANSWER_WITHIN, Errand, Refusal},
    lane::Lane,
    roster::House,
};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{Lie, SimClient},
};
use tokio::time::{Instant, sleep, timeout};

const MB: usize = 1_000_000;

/// Everyone publishes `bytes` at once. All must be saved, with few surplus copies.
fn publish_through(
    mbit: u64,
    lane: Lane,
    reporters: usize,
    bytes: usize,
    frozen: usize,
) -> Duration {
    World::run(1, async |world| {
        let stripes = reporters * bytes.div_ceil(STRIPE_DATA_BYTES);
        let plan =
            ClusterSpec { slots: 200 + stripes * 20, seed_stripes: 8, ..ClusterSpec::default() };
        let is_courier = |index: usize| index % 3 == House::Courier.index();
        let cluster =
            Cluster::start_uneven(&world, plan, |it| is_courier(it).then_some(mbit * 125_000));
        let mut clients = Vec::new();
        for _ in 0..reporters {
            clients.push(cluster.client(lane).await);
        }
        cluster.house(House::Middle).take(frozen).for_each(|it| it.machine.pause());
        let began = Instant::now();
        let publish = async |it: &SimClient| it.publish_bytes("", world.random_bytes(bytes)).await;
        let outcomes = join_all(clients.iter().map(publish)).await;
        let (took, failed) = (began.elapsed(), outcomes.iter().filter(|it| it.is_err()).count());
        sleep(Duration::from_secs(2)).await;
        let copies = cluster.metric("holder_published_blocks") / (stripes * COLUMNS) as f64;
        println!("{failed} of {reporters} failed in {took:.1?}, with {copies:.2} copies a block");
        assert!(failed == 0 && copies < 3.2);
        took
    })
}

#[test]
fn a_crowd_is_saved_at_about_what_the_couriers_can_send() {
    // Four couriers need 22 s to send the 64 stripes and their randomizers.
    assert!(publish_through(50, Lane::Desk, 16, 2 * MB, 0) < Duration::from_secs(40));
}

#[test]
fn a_lane_that_outruns_its_couriers_is_slowed() {
    // Two couriers need 10 s.
    assert!(publish_through(100, Lane::Newsroom, 1, 16 * MB, 0) < Duration::from_secs(20));
}

#[test]
fn a_frozen_holder_is_still_passed_over() {
    publish_through(50, Lane::Desk, 6, 2 * MB, 1);
}

#[test]
fn the_narrowest_couriers_take_one_store_at_a_time() {
    publish_through(15, Lane::Desk, 2, 2 * MB, 0);
}

#[test]
fn uploads_pass_by_couriers_that_are_too_slow_to_store() {
    World::run(2, async |world| {
        let plan =
            ClusterSpec { servers: 12, slots: 600, seed_stripes: 8, ..ClusterSpec::default() };
        // Half the couriers. One reporter starts with both circuits on them.
        let is_slow = |index: usize| index % 6 == House::Courier.index();
        let bandwidth = |index| Some(if is_slow(index) { 10 } else { 200 } * 125_000);
        let cluster = Cluster::start_uneven(&world, plan, bandwidth);
        let publish = async |_| {
            let (client, began) = (cluster.client(Lane::Desk).await, Instant::now());
            client.publish_bytes("", world.random_bytes(4 * MB)).await.unwrap();
            began.elapsed()
        };
        let longest = join_all((0..2).map(publish)).await.into_iter().max().unwrap();
        assert_eq!(cluster.metric(r#"courier_errands_total{kind="store",outcome="busy"}"#), 0.0);
        // One circuit needs 16 s, once the first randomizers have come.
        assert!(longest < Duration::from_secs(30), "{longest:?}");
    });
}

#[test]
fn slow_couriers_alone_only_slow_a_publish() {
    for (mbit, lane, bytes) in
        [(8, Lane::Reader, 4), (1, Lane::Reader, 20_000), (8, Lane::Desk, 2 * MB)]
    {
        World::run(3, async |world| {
            let is_courier = |index: usize| index % 3 == House::Courier.index();
            let bandwidth = |index| is_courier(index).then_some(mbit * 125_000);
            let cluster = Cluster::start_uneven(&world, ClusterSpec::default(), bandwidth);
            let content = world.random_bytes(bytes);
            let key = cluster.client(lane).await.publish_bytes("", content.clone()).await.unwrap();
            let copies = cluster.metric("holder_published_blocks") as usize;
            assert!(copies < bytes.div_ceil(STRIPE_DATA_BYTES) * COLUMNS * 4, "{copies}");
            assert!(cluster.client(Lane::Reader).await.fetch_bytes(&key).await.unwrap() == content);
        });
    }
}

/// B771. After a large loss each seal has much to move, and all share the holders' time.
#[test]
fn a_publish_ends_although_the_holders_manage_only_one_seal_a_second() {
    World::run(1, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { seed_stripes: 16, ..Default::default() });
        let holders = Arc::new(tokio::sync::Mutex::new(()));
        let slowly: Lie = Arc::new(move |courier, errand| {
            let holders = holders.clone();
            let answer = async move {
                for _ in 0..if matches!(errand, Errand::Seal { .. }) { 100 } else { 0 } {
                    let _turn = holders.lock().await;
                    sleep(Duration::from_millis(10)).await;
                }
                courier.answer(errand).await
            };
            timeout(ANSWER_WITHIN, answer).map(|it| it.unwrap_or(Err(Refusal::Unreachable))).boxed()
        });
        cluster.servers.iter().for_each(|it| it.set_courier_lie(Some(slowly.clone())));
        let content = world.random_bytes(4_000_000);
        let key = cluster.publish(&content).await.unwrap();
        assert_eq!(cluster.fetch(&key).await.unwrap(), content);
    });
}
