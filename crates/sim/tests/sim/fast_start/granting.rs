//! Fast starts use only room that nobody else wants (R23).

use std::sync::{Arc, Mutex};

use futures::future::join_all;
use shelf_client::{
    Client,
    carrier::{FastRecord, Settings},
};
use shelf_net::{host::Purpose, lane::Direction, roster::House};
use shelf_server::Limits;
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

/// One server in each house, whose middle has room for two fast starts and a little more.
fn narrow(world: &World) -> Cluster {
    let limits = Limits { bandwidth: Some(4_000_000), ..Limits::default() };
    let plan = ClusterSpec { servers: 3, seed_stripes: 0, limits, ..ClusterSpec::default() };
    Cluster::start_uneven(world, plan, |_| limits.bandwidth)
}

#[test]
fn a_rush_shortens_the_oldest_and_steady_newcomers_take_the_room_back() {
    World::run(1, async |world| {
        let cluster = narrow(&world);
        let mut visitors = Vec::new();
        for _ in 0..3 {
            let secret = world.rng().random();
            visitors.push(cluster.visitor(world.machine(None), Lane::Reader, None, secret));
            sleep(seconds(6.5)).await;
        }
        let tiers = || Vec::from_iter(visitors.iter().map(tier));
        assert_eq!(tiers(), [None, Some(Tier::High), Some(Tier::High)]);
        assert!(visitors.iter().all(|it| it.carrier().status().ready));

        let crowd: Vec<_> = (0..48).map(|_| cluster.reader()).collect();
        join_all(crowd.iter().map(|it| it.ready())).await;
        assert!(crowd.iter().all(|it| it.carrier().status().ready));
        assert!(!tiers().contains(&Some(Tier::High)));
        // What is still lent is room that the middle has left over.
        let guard = cluster.house(House::Guard).next().unwrap();
        let taken = guard.metric("lane_rate_bytes") + guard.metric("fast_start_rate_bytes");
        assert!(taken <= guard.limits.lock().lane_budget(House::Middle).unwrap() as f64);
    });
}

#[test]
fn fast_starts_cost_a_full_network_not_one_steady_reader() {
    let admitted = |are_fast: bool| {
        World::run(7, async |world| {
            let (cluster, mut clients) = (narrow(&world), Vec::new());
            for index in 0..70 {
                let is_visitor = are_fast && index < 3;
                clients.push(match is_visitor {
                    true => visit(&cluster, Lane::Reader).await,
                    false => cluster.reader(),
                });
                sleep(seconds(0.1)).await;
            }
            sleep(seconds(10.0)).await;
            assert_eq!(cluster.metric("fast_starts_shortened") > 0.0, are_fast);
            clients.iter().filter(|it| it.carrier().status().ready).count()
        })
    };
    let [steady, with_fast] = [false, true].map(admitted);
    assert!(steady < 70 && with_fast >= steady, "{steady}, {with_fast}");
}

#[test]
fn a_bunch_of_visitors_take_turns_and_none_is_refused() {
    World::run(4, async |world| {
        let cluster = narrow(&world);
        let mut visitors = join_all([(); 2].map(|()| visit(&cluster, Lane::Reader))).await;
        visitors.push(visit(&cluster, Lane::Reader).await);
        sleep(seconds(3.0)).await;
        assert_eq!(tier(&visitors[2]), Some(Tier::High));
    });
}

#[test]
fn a_guard_that_hangs_up_is_asked_once_and_the_steady_lane_is_as_without_a_fast_start() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let document = Document::publish(&cluster, 100_000).await;
        let asked = Arc::new(Mutex::new(0));
        let count = asked.clone();
        // A guard of 0.3 does this to a first byte that names no lane.
        let _old = world.tap(move |packet| {
            if packet.purpose == Some(Purpose::ClientLink) && packet.bytes == [Tier::High.byte()] {
                packet.reset = true;
                *count.lock().unwrap() += 1;
            }
        });
        let client = visit(&cluster, Lane::Reader).await;
        let guard = client.carrier().guards()[0];
        sleep(seconds(8.0)).await;
        assert!(document.wait(&client).await < seconds(100_000.0 / 32_768.0 + 0.7));
        assert_eq!((tier(&client), *asked.lock().unwrap()), (None, 1));
        assert!(client.carrier().paths().iter().all(|path| path[0] == guard));
    });
}

#[test]
fn feeds_get_no_circuit_from_a_guard_that_lets_only_a_few_live() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let client = visit(&cluster, Lane::Desk).await;
        sleep(seconds(1.0)).await;
        assert_eq!(client.carrier().feed_circuits().len(), Tier::FeedsOnly.feed_circuits());
        let guard = cluster.server(&client.carrier().guards()[0]);
        let kept: Vec<_> = client.carrier().paths().iter().map(|path| path[1]).collect();
        for middle in cluster.house(House::Middle) {
            if !kept.contains(&middle.id()) {
                world.cut(&guard.machine, &middle.machine);
            }
        }
        sleep(seconds(15.0)).await;
        for _ in 0..10 {
            assert!(tier(&client).is_some() && client.carrier().feed_circuits().is_empty());
            sleep(seconds(1.0)).await;
        }

        // Breaking the link does not wipe the slate.
        let (reader, mut is_due) = (client.machine.id(), true);
        let batch = Tier::FeedsOnly.beat(Direction::Down).bytes;
        let _break = world.tap(move |packet| {
            if packet.to == reader && packet.bytes.len() == batch {
                packet.reset = std::mem::take(&mut is_due);
            }
        });
        let mut was_broken = false;
        for _ in 0..200 {
            was_broken |= tier(&client).is_none();
            assert!(client.carrier().feed_circuits().is_empty());
            sleep(seconds(0.05)).await;
        }
        assert!(was_broken && tier(&client).is_some());
    });
}

#[test]
fn an_address_that_holds_every_fast_link_gives_one_up_to_a_visitor() {
    World::run(5, async |world| {
        // Places for four fast links, and no limit on bandwidth.
        let limits = Limits { clients_max: 32, ..Limits::default() };
        let plan = ClusterSpec { servers: 3, seed_stripes: 0, limits, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let stranger = world.machine(None).host();
        let flood = [(); 6].map(|()| {
            let steady =
                Settings::new(Lane::Pocket, cluster.network.directory(), stranger.random());
            let settings = Settings { fast_record: Some(FastRecord::default()), ..steady };
            Client::start(stranger.clone(), settings, None)
        });
        sleep(seconds(2.0)).await;
        assert_eq!(flood.iter().filter(|it| it.carrier().fast_start().is_some()).count(), 4);
        assert_eq!(tier(&visit(&cluster, Lane::Reader).await), Some(Tier::High));
        sleep(seconds(1.0)).await;
        assert_eq!(cluster.metric("fast_links"), 4.0);
    });
}

#[test]
fn a_fast_start_that_gives_way_goes_on_at_the_next_rate() {
    World::run(6, async |world| {
        let cluster = narrow(&world);
        let mut visitors = Vec::new();
        for _ in 0..3 {
            visitors.push(visit(&cluster, Lane::Reader).await);
            sleep(seconds(16.0)).await;
        }
        let tiers = Vec::from_iter(visitors.iter().map(tier));
        assert_eq!(tiers, [Tier::Medium, Tier::Medium, Tier::High].map(Some));
    });
}
