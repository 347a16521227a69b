//! Publishing through couriers whose own bandwidth is the narrowest part.

use std::time::Duration;

use futures::future::join_all;
use shelf_format::{COLUMNS, STRIPE_DATA_BYTES};
use shelf_net::{lane::Lane, roster::House};
use shelf_sim::{Cluster, Plan, World, cluster::SimClient};
use tokio::time::{Instant, sleep};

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
        let plan = Plan { slots: 200 + stripes * 20, seed_stripes: 8, ..Plan::default() };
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
