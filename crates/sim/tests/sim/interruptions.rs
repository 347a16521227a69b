//! A client's own troubles, and its suspicions, must cost no more than the time that they take.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use shelf_net::{
    host::Purpose,
    lane::Lane,
    link::frame::{HEADER_BYTES, Kind},
    roster::House,
};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, cluster::SimClient, world::Tap};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

fn start(world: &World, round_trip_ms: u64) -> Cluster {
    let (delay, jitter) = (Duration::from_millis(round_trip_ms / 2), Duration::from_millis(6));
    world.set_conditions(Conditions {
        delay,
        jitter,
        spread: Duration::ZERO,
        ..Conditions::default()
    });
    Cluster::start(
        world,
        ClusterSpec { servers: 30, grace: 600 * SECOND, ..ClusterSpec::default() },
    )
}

/// Holds all that `client` sends and receives for `pause`. As with TCP, each connection then
/// takes up to a fifth as long again to recover.
fn hold_line(world: &World, client: &SimClient, pause: Duration) -> Tap {
    let (me, start) = (client.machine.id(), world.elapsed());
    let fifths: [f64; 16] = world.rng().random();
    world.tap(move |packet| {
        if packet.from == me || packet.to == me {
            let end = start + pause.mul_f64(1.0 + fifths[packet.connection as usize % 16] / 5.0);
            packet.delay = end.saturating_sub(packet.at);
        }
    })
}

#[test]
fn a_pause_of_the_clients_own_line_changes_no_guard_and_causes_no_burst() {
    for (lane, round_trip_ms) in [(Lane::Reader, 2), (Lane::Reader, 80), (Lane::Pocket, 80)] {
        World::run(round_trip_ms, async |world| {
            let cluster = start(&world, round_trip_ms);
            let tries = (0..36).map(async |index| {
                let pause = Duration::from_millis([300, 700, 1500][index % 3]);
                let client = cluster.start_client(world.machine(None), lane, None);
                sleep(20 * SECOND + 31 * Duration::from_millis(index as u64)).await;
                let me = client.machine.id();
                let sent = world
                    .record(move |it| it.from == me && it.purpose == Some(Purpose::ClientLink));
                let watch = async || {
                    let mut guards = BTreeSet::new();
                    for _ in 0..200 {
                        sleep(SECOND / 20).await;
                        guards.extend(client.carrier().paths().iter().map(|path| path[0]));
                    }
                    let packets = sent.take();
                    let links = BTreeSet::from_iter(packets.iter().map(|it| it.connection));
                    ((guards, links), packets.iter().map(|it| it.bytes.len()).sum::<usize>())
                };
                let (before, calm_bytes) = watch().await;
                let _hold = hold_line(&world, &client, pause);
                let (after, bytes) = watch().await;
                // A ping is one more batch on each warm link.
                (before != after || bytes > calm_bytes + 1000).then_some(pause)
            });
            let changed: Vec<_> = join_all(tries).await.into_iter().flatten().collect();
            assert!(changed.is_empty(), "{lane} at {round_trip_ms} ms: {changed:?}");
        });
    }
}

/// It has no warm link to ping, and dials other guards instead.
#[test]
fn nor_does_it_change_a_visitors_guard() {
    World::run(1, async |world| {
        let cluster = start(&world, 80);
        let tries =
            [500, 700, 1500, 3000].repeat(2).into_iter().enumerate().map(async |(index, ms)| {
                let lane = if index < 4 { Lane::Reader } else { Lane::Pocket };
                let client = cluster.visitor(world.machine(None), lane, None, [index as u8; 32]);
                sleep(8 * SECOND).await;
                let _hold = hold_line(&world, &client, Duration::from_millis(ms));
                sleep(6 * SECOND).await;
                assert_eq!(client.carrier().guard_changes(), Default::default(), "{lane}, {ms} ms");
            });
        join_all(tries).await;
    });
}

/// A dial that begins as the pause ends is prompt, while the old connection waits for TCP's next try.
#[test]
fn b1881_nor_does_a_pause_that_ends_just_as_other_guards_are_dialled() {
    World::run(1, async |world| {
        let cluster = start(&world, 80);
        let tries = (24..=44u8).step_by(2).map(async |tenths| {
            let client = cluster.visitor(world.machine(None), Lane::Pocket, None, [tenths; 32]);
            sleep(8 * SECOND).await;
            let (me, mut old) = (client.machine.id(), BTreeSet::new());
            let start = world.elapsed() + SECOND;
            let _hold = world.tap(move |it| {
                if it.at < start {
                    old.insert(it.connection);
                } else if it.from == me || it.to == me {
                    let backoff = SECOND * 7 / 10 * old.contains(&it.connection).into();
                    it.delay =
                        (start + SECOND / 10 * tenths.into() + backoff).saturating_sub(it.at);
                }
            });
            sleep(20 * SECOND).await;
            assert_eq!(client.carrier().paths()[0][0], client.carrier().guards()[0], "{tenths}");
        });
        join_all(tries).await;
    });
}

/// A phone freezes the page, may drop its sockets, and may take a while to find its network again.
#[test]
fn b710_a_locked_screen_changes_no_guard_and_costs_a_fetch_only_seconds() {
    for (locked, offline) in [(3, None), (7, None), (20, None), (2, Some(0)), (20, Some(3))] {
        World::run(u64::from(locked), async |world| {
            let cluster = start(&world, 80);
            let content = world.random_bytes(600_000);
            let key = cluster.publish(&content).await.unwrap();
            let client =
                cluster.visitor(world.machine(None), Lane::Reader, None, [locked as u8; 32]);
            client.carrier().ready().await;
            let (me, guard) = (client.machine.id(), client.carrier().guards()[0]);
            for _ in 0..4 {
                let mut fetch = std::pin::pin!(client.fetch_bytes(&key));
                assert!(timeout(SECOND / 20, &mut fetch).await.is_err());
                client.machine.pause();
                sleep(locked * SECOND).await;
                let down_for = offline.map_or(Duration::ZERO, |it| it * SECOND + SECOND / 2);
                let until = world.elapsed() + down_for;
                let _line = world.tap(move |it| it.reset = it.from == me && it.at < until);
                client.machine.resume();
                assert!(fetch.await.unwrap() == content);
                let wait = world.elapsed().saturating_sub(until);
                sleep(10 * SECOND).await;
                let guards = BTreeSet::from_iter(client.carrier().paths().iter().map(|it| it[0]));
                assert!(guards == [guard].into(), "another guard after {locked} s and {offline:?}");
                assert!(wait < 10 * SECOND, "{wait:?} after {locked} s and {offline:?}");
                assert!(client.carrier().visit().is_some());
            }
        });
    }
}

#[test]
fn a_frozen_guard_is_left_within_a_tick_and_the_patience() {
    for (round_trip_ms, limit_ms) in [(2, 380), (80, 520)] {
        for seed in 0..4 {
            World::run(seed, async |world| {
                let cluster = start(&world, round_trip_ms);
                let client = cluster.reader();
                sleep(8 * SECOND + Duration::from_millis(25 * seed)).await;
                let (guard, began) = (client.carrier().paths()[0][0], Instant::now());
                cluster.server(&guard).machine.pause();
                while client.carrier().paths().iter().any(|path| path[0] == guard) {
                    sleep(Duration::from_millis(5)).await;
                }
                assert!(
                    began.elapsed() <= Duration::from_millis(limit_ms),
                    "{:?}",
                    began.elapsed()
                );
            });
        }
    }
}

/// Freezes couriers until `client` is left with the two that it runs, and so with no spare.
async fn take_spares(cluster: &Cluster, client: &SimClient) {
    client.carrier().ready().await;
    let kept = client.carrier().couriers();
    let others = cluster.house(House::Courier).filter(|server| !kept.contains(&server.id()));
    others.for_each(|server| server.machine.pause());
    sleep(10 * SECOND).await;
}

async fn added_wait(client: &SimClient, key: &shelf_format::FileKey, content: &Bytes) -> Duration {
    let began = Instant::now();
    assert!(client.fetch_bytes(key).await.unwrap() == content);
    let floor = content.len() as f64 / client.carrier().lane().down_rate() as f64;
    began.elapsed().saturating_sub(Duration::from_secs_f64(floor))
}

#[test]
fn a_distrusted_circuit_that_cannot_be_replaced_is_soon_used_again() {
    for lane in [Lane::Reader, Lane::Pocket] {
        World::run(1, async |world| {
            let cluster = start(&world, 2);
            let content = world.random_bytes(1_000_000);
            let key = cluster.publish(&content).await.unwrap();
            let client = cluster.start_client(world.machine(None), lane, None);
            take_spares(&cluster, &client).await;
            let couriers = client.carrier().couriers();
            client.carrier().distrust(couriers[0]);
            let added = added_wait(&client, &key, &content).await;
            assert!(added < 12 * SECOND, "{lane}: {added:?}");
        });
    }
}

#[test]
fn a_fetch_and_a_publish_go_on_after_the_client_was_frozen() {
    for (seed, awake_ms) in [100, 700, 1500, 2500, 4000].into_iter().enumerate() {
        World::run(seed as u64, async |world| {
            let cluster = start(&world, 80);
            let [old, new] = [(); 2].map(|()| world.random_bytes(1_500_000));
            let key = cluster.publish(&old).await.unwrap();
            let client = cluster.client(Lane::Desk).await;
            let (inside, content) = (client.clone(), new.clone());
            let work = client.machine.spawn(async move {
                tokio::join!(inside.fetch_bytes(&key), inside.publish_bytes("new", content))
            });
            sleep(Duration::from_millis(awake_ms)).await;
            client.machine.pause();
            sleep(120 * SECOND).await;
            client.machine.resume();
            let (fetched, published) = work.await.unwrap();
            assert!(fetched.unwrap() == old);
            assert!(cluster.fetch(&published.unwrap()).await.unwrap() == new);
        });
    }
}

#[test]
fn a_fetch_that_was_retrying_when_it_was_frozen_gets_its_time_again() {
    World::run(1, async |world| {
        let cluster = start(&world, 2);
        let content = world.random_bytes(10_000);
        let key = cluster.publish(&content).await.unwrap();
        let client = cluster.client(Lane::Reader).await;
        // Couriers answer, but reach no holder.
        let outage = world.tap(|packet| packet.reset = packet.purpose == Some(Purpose::Calls));
        let inside = client.clone();
        let fetch = client.machine.spawn(async move { inside.fetch_bytes(&key).await });
        sleep(30 * SECOND).await;
        client.machine.pause();
        sleep(120 * SECOND).await;
        client.machine.resume();
        sleep(20 * SECOND).await;
        drop(outage);
        assert!(fetch.await.unwrap().unwrap() == content);
    });
}

#[test]
fn a_fetch_wins_back_what_a_frozen_guard_cost_it() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = start(&world, 2);
            let content = world.random_bytes(300_000);
            let key = cluster.publish(&content).await.unwrap();
            let client = cluster.reader();
            sleep(8 * SECOND).await;
            let freeze = async {
                sleep(2 * SECOND).await;
                cluster.server(&client.carrier().paths()[0][0]).machine.pause();
            };
            let (added, ()) = tokio::join!(added_wait(&client, &key, &content), freeze);
            assert!(added < Duration::from_millis(400), "seed {seed}: {added:?}");
        });
    }
}

#[test]
fn b841_a_courier_that_freezes_as_its_tail_ends_costs_no_more_than_at_other_times() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = start(&world, 2);
            let content = world.random_bytes(60_000);
            let key = cluster.publish(&content).await.unwrap();
            let client = cluster.client(Lane::Reader).await;
            let (courier, began) = (client.carrier().couriers()[0], Instant::now());
            let freeze = async {
                while client.carrier().couriers().contains(&courier) {
                    sleep(SECOND / 100).await;
                }
                cluster.server(&courier).machine.pause();
            };
            let fetch = async {
                while began.elapsed() < Lane::Reader.turn().end + SECOND {
                    let added = added_wait(&client, &key, &content).await;
                    assert!(added < SECOND * 5 / 4, "seed {seed}: {added:?}");
                }
            };
            tokio::join!(fetch, freeze);
        });
    }
}

#[test]
fn a_guard_ends_a_link_that_keeps_its_third_circuit() {
    World::run(1, async |world| {
        let cluster = start(&world, 2);
        let client = cluster.reader();
        sleep(8 * SECOND).await;
        let guard = || client.carrier().paths()[0][0];
        cluster.server(&guard()).machine.pause();
        sleep(SECOND).await;
        let stand_in = guard();
        // The client's `Close` frames name a circuit that does not exist.
        let (from, to) = (client.machine.id(), cluster.server(&stand_in).machine.id());
        let _tap = world.tap(move |packet| {
            let is_close = |it: &[u8]| it[0] == Kind::Close as u8 && it[2..] == [0, 1, 0, 0];
            while (packet.from, packet.to) == (from, to)
                && let Some(at) = packet.bytes.windows(HEADER_BYTES).position(is_close)
            {
                packet.bytes[at + 2] = 0xff;
            }
        });
        let kept = world.record(move |packet| (packet.from, packet.to) == (to, from));
        sleep(11 * SECOND).await;
        let packets = kept.take();
        let first_link = packets.iter().filter(|it| it.connection == packets[0].connection);
        let lasted = first_link.map(|it| it.at - packets[0].at).max().unwrap();
        assert!((9 * SECOND..10 * SECOND).contains(&lasted), "{lasted:?}");
    });
}
