//! The carrier over real relays and couriers: rate, failover and fairness, on the simulator's clock.

use std::time::Duration;

use futures::future::join_all;
use shelf_circuit::DRAIN;
use shelf_client::carrier::{Carrier, Route, Settings};
use shelf_format::{BLOCK_BYTES, DATA_COLUMNS, Stripe};
use shelf_net::{
    host::Purpose,
    lane::Lane,
    link::frame::{HEADER_BYTES, Kind},
};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, scenario::one_path_max, world::Tap};
use tokio::time::{Instant, sleep};

async fn start(world: &World, lane: Lane) -> (Cluster, Carrier, Stripe) {
    let cluster = Cluster::start(world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
    let stripe = Stripe::padded(&[], &[7; 32]);
    cluster.plant(&stripe);
    let host = world.machine(None).host();
    let settings = Settings::new(lane, cluster.network.directory(), host.random());
    let carrier = Carrier::start(host, settings);
    carrier.ready().await;
    (cluster, carrier, stripe)
}

/// Reads `bytes` of the stripe, over and over if need be, and returns the added wait.
async fn read(carrier: &Carrier, stripe: &Stripe, bytes: usize) -> Duration {
    let (flow, began) = (carrier.flow(), Instant::now());
    let reads = (0..bytes).step_by(BLOCK_BYTES).map(async |start| {
        let (column, len) = (start / BLOCK_BYTES % DATA_COLUMNS, BLOCK_BYTES.min(bytes - start));
        let answer = flow.read(&[stripe.name()], column as u8, 0..len as u32, Route::Any).await;
        assert!(answer.unwrap().bytes == stripe.data()[column * BLOCK_BYTES..][..len]);
    });
    join_all(reads).await;
    let wait = began.elapsed();
    let floor = Duration::from_secs_f64(bytes as f64 / carrier.lane().down_rate() as f64);
    // Cells hold up to 0.2% more than the rate, for the headers of fragments.
    assert!(wait + carrier.lane().tick() >= floor.div_f64(1.002), "faster than the lane");
    wait.saturating_sub(floor)
}

#[test]
fn every_lane_runs_at_its_rate() {
    for (lane, bytes) in
        Lane::ALL.into_iter().zip([100_000, 300_000, 2_000_000, 3_000_000, 12_000_000, 40_000_000])
    {
        World::run(1, async |world| {
            let (_cluster, carrier, stripe) = start(&world, lane).await;
            println!("{lane} ready after {:?}", world.elapsed());
            for bytes in [10_000, bytes] {
                let added = read(&carrier, &stripe, bytes).await;
                println!("{added:?}");
                assert!(
                    added < lane.longer_of(Duration::from_millis(700), 2),
                    "{lane}, {bytes} bytes: {added:?}"
                );
            }
        });
    }
}

#[test]
fn a_frozen_hop_costs_about_a_second() {
    for seed in 0..9 {
        World::run(seed, async |world| {
            let (cluster, carrier, stripe) = start(&world, Lane::Reader).await;
            sleep(Duration::from_secs(5)).await;
            let hop = carrier.paths()[0][seed as usize % 3];
            let freeze = async {
                sleep(Duration::from_millis(500 + 37 * seed)).await;
                cluster.server(&hop).machine.pause();
            };
            let (added, ()) = tokio::join!(read(&carrier, &stripe, 200_000), freeze);
            println!("{added:?}");
            assert!(added < Duration::from_millis(1500), "seed {seed}: {added:?}");
        });
    }
}

/// Whether a client keeps its guard when four of its paths have long been down, and a fifth goes
/// down too. `back_after` that, one of the four returns.
fn keeps_its_guard(seed: u64, lane: Lane, back_after: Duration) -> bool {
    World::run(seed, async |world| {
        let plan =
            ClusterSpec { servers: 30, grace: Duration::from_secs(300), ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let client = cluster.start_client(world.machine(None), lane, None);
        sleep(Duration::from_secs(15)).await;
        let guard = client.carrier().paths()[0][0];
        let paths = client.paths_through(cluster.server(&guard));
        let middles: Vec<_> = paths.iter().map(|path| cluster.server(&path.middle)).collect();
        middles[..4].iter().for_each(|middle| middle.kill());
        sleep(Duration::from_secs(30 + 2 * seed)).await;
        middles[4].kill();
        sleep(back_after).await;
        middles[0].restart();
        sleep(Duration::from_secs(35)).await;
        client.carrier().paths().iter().all(|path| path[0] == guard)
    })
}

#[test]
fn a_path_that_works_again_is_found_before_the_guard_is_left() {
    for lane in [Lane::Pocket, Lane::Reader, Lane::Desk] {
        for seed in 0..5 {
            assert!(keeps_its_guard(seed, lane, one_path_max(lane)), "{lane}, seed {seed}");
        }
    }
    assert!(!keeps_its_guard(0, Lane::Reader, Duration::from_secs(20)), "one path is too few");
}

#[test]
fn a_memo_does_not_wait_behind_a_large_read() {
    World::run(2, async |world| {
        let (_cluster, carrier, stripe) = start(&world, Lane::Reader).await;
        let memo = async {
            sleep(Duration::from_secs(5)).await;
            read(&carrier, &stripe, 10_000).await
        };
        let (_, added) = tokio::join!(read(&carrier, &stripe, 500_000), memo);
        assert!(added < Duration::from_secs(1), "{added:?}");
    });
}

#[test]
fn a_distrusted_courier_is_not_replaced_by_itself() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..ClusterSpec::default() });
            let client = cluster.reader();
            sleep(Duration::from_secs(40 + 5 * seed)).await;
            let liar = client.carrier().couriers()[seed as usize % 2];
            client.carrier().distrust(liar);
            sleep(Duration::from_secs(11)).await;
            let couriers = client.carrier().couriers();
            assert!(couriers.len() == 2 && !couriers.contains(&liar), "seed {seed}");
        });
    }
}

/// Changes each frame that asks for a drain on links of that kind.
fn alter_drains(world: &World, links: Option<Purpose>, alter: fn(&mut [u8])) -> Tap {
    world.tap(move |packet| {
        let is_drain = |it: &[u8]| {
            it[0] == Kind::Close as u8 && [1, 5].contains(&it[3]) && it[4..] == [0, 0, DRAIN[0]]
        };
        if packet.purpose == links
            && let Some(at) = packet.bytes.windows(HEADER_BYTES + 1).position(is_drain)
        {
            alter(&mut packet.bytes[at..=at + HEADER_BYTES]);
        }
    })
}

#[test]
fn a_tail_that_ends_delivers_what_was_on_its_way() {
    World::run(3, async |world| {
        world.set_conditions(Conditions {
            delay: Duration::from_millis(40),
            ..Conditions::default()
        });
        let (_cluster, carrier, stripe) = start(&world, Lane::Reader).await;
        // Six minutes of reading on a long path, over which about 30 tails end.
        let added = read(&carrier, &stripe, 12_000_000).await;
        println!("{added:?}");
        assert!(added < Duration::from_secs(2), "{added:?}");
    });
}

#[test]
fn a_courier_that_ignores_drains_holds_up_no_read_and_keeps_no_place() {
    World::run(3, async |world| {
        // No circuit has this number.
        let _tap = alter_drains(&world, Some(Purpose::RelayLink), |frame| frame[1..3].fill(0xff));
        let (cluster, carrier, stripe) = start(&world, Lane::Reader).await;
        let added = read(&carrier, &stripe, 12_000_000).await;
        assert!(added < Duration::from_secs(4), "{added:?}");
        // Three links with six legs each, at three hops, and the two tails that come next.
        assert!((6.0..=56.0).contains(&cluster.metric("circuits")));
    });
}

#[test]
fn a_pocket_client_publishes_and_fetches() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let client = cluster.client(Lane::Pocket).await;
        for (bytes, minutes_max) in [(500, 6), (200_000, 30)] {
            let (content, began) = (world.random_bytes(bytes), Instant::now());
            let key = client.publish_bytes("memo", content.clone()).await.unwrap();
            println!("{bytes} bytes in {:?}", began.elapsed());
            assert!(began.elapsed() < Duration::from_secs(60 * minutes_max));
            assert!(client.fetch_bytes(&key).await.unwrap() == content);
        }
    });
}

#[test]
fn waiting_in_line_for_ones_own_lane_is_no_failure() {
    for (lane, count) in [(Lane::Reader, 500), (Lane::Pocket, 100)] {
        World::run(5, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let content = world.random_bytes(10_000);
            let key = cluster.publish(&content).await.unwrap();
            let client = cluster.start_client(world.machine(None), lane, None);
            for fetched in join_all((0..count).map(|_| client.fetch_bytes(&key))).await {
                assert!(fetched.unwrap() == content, "{lane}");
            }
        });
    }
}

#[test]
fn a_client_that_has_hung_up_sends_nothing_more() {
    shelf_sim::World::run(1, async |world| {
        let cluster = shelf_sim::Cluster::start(&world, Default::default());
        let client = cluster.client(Lane::Reader).await;
        client.carrier().hang_up();
        sleep(Duration::from_secs(1)).await;
        let id = client.machine.id();
        let sent = world.record(move |it| it.from == id);
        sleep(Duration::from_secs(60)).await;
        assert!(sent.take().is_empty());
    });
}
