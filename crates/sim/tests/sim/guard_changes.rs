//! A client leaves a guard that gives it no paths (R9), and none for its relays' faults (R7).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shelf_client::carrier::GuardChanges;
use shelf_net::{
    host::Purpose,
    identity::ServerId,
    lane::{Direction, Lane},
    link::{
        frame::{HEADER_BYTES, Kind},
        schedule::{Beat, Mode},
    },
    roster::House,
};
use shelf_sim::{
    Cluster, ClusterSpec, Conditions, Packet, World,
    cluster::SimClient,
    world::{MachineId, Tap},
};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const LANES: [Lane; 3] = [Lane::Pocket, Lane::Reader, Lane::Desk];

/// A settled client, and its active guard.
async fn start(world: &World, lane: Lane) -> (Cluster, SimClient, ServerId) {
    let plan =
        ClusterSpec { servers: 30, grace: 900 * SECOND, seed_stripes: 0, ..ClusterSpec::default() };
    let cluster = Cluster::start(world, plan);
    let client = cluster.start_client(world.machine(None), lane, None);
    sleep(15 * SECOND).await;
    let guard = client.carrier().paths()[0][0];
    (cluster, client, guard)
}

/// Ends every circuit, though never more than one middle is down.
async fn restart_middles(cluster: &Cluster) {
    for middle in cluster.house(House::Middle) {
        middle.kill();
        middle.restart();
        sleep(SECOND / 2).await;
    }
}

#[test]
fn links_that_lose_their_circuits_faster_than_they_build_them_stay_as_they_are() {
    for lane in LANES {
        World::run(1, async |world| {
            let (cluster, client, _) = start(&world, lane).await;
            let me = client.machine.id();
            let sent = world.record(move |packet| packet.from == me);
            for _ in 0..4 {
                restart_middles(&cluster).await;
            }
            sleep(70 * SECOND).await;
            let links = BTreeSet::from_iter(sent.take().iter().map(|it| it.connection));
            assert_eq!(links.len(), 3, "{lane}");
            assert_eq!(client.carrier().guard_changes(), GuardChanges::default(), "{lane}");
        });
    }
}

#[test]
fn a_link_that_loses_its_last_circuit_first_tries_every_other_path() {
    for (lane, back) in LANES.into_iter().flat_map(|lane| (0..5).map(move |back| (lane, back))) {
        World::run(back as u64, async |world| {
            let (cluster, client, guard) = start(&world, lane).await;
            let paths = client.paths_through(cluster.server(&guard));
            let couriers: Vec<_> = paths.iter().map(|path| cluster.server(&path.courier)).collect();
            couriers[..5].iter().for_each(|courier| courier.kill());
            sleep(6 * SECOND).await;
            couriers[back].restart();
            couriers[5].kill();
            sleep(SECOND * 3).await;
            couriers[(back + 1) % 5].restart();
            sleep(45 * SECOND).await;
            assert_eq!(client.carrier().guard_changes(), GuardChanges::default(), "{lane} {back}");
        });
    }
}

#[test]
fn a_guard_with_one_path_is_left_even_if_a_dead_one_is_distrusted() {
    for (lane, limit) in LANES.into_iter().zip([70, 22, 12]) {
        World::run(1, async |world| {
            let (cluster, client, guard) = start(&world, lane).await;
            let liar = client.carrier().couriers()[0];
            client.carrier().distrust(liar);
            let mut paths = client.paths_through(cluster.server(&guard));
            let its_middle = client.carrier().paths().iter().find(|it| it[2] == liar).unwrap()[1];
            paths.sort_by_key(|path| path.middle != its_middle);
            paths[..5].iter().for_each(|path| cluster.server(&path.middle).kill());
            let began = Instant::now();
            while client.carrier().guard_changes().no_paths == 0 {
                assert!(began.elapsed() < limit * SECOND, "{lane}");
                sleep(SECOND / 10).await;
            }
            println!("{lane}: {:?}", began.elapsed());
        });
    }
}

#[test]
fn a_better_guard_gets_its_place_back_on_time_though_it_has_lost_its_spares() {
    World::run(1, async |world| {
        let (cluster, client, guard) = start(&world, Lane::Pocket).await;
        cluster.server(&guard).kill();
        cluster.server(&guard).restart();
        sleep(20 * SECOND).await;
        restart_middles(&cluster).await;
        sleep(45 * SECOND).await;
        assert_eq!(client.carrier().paths()[0][0], guard);
    });
}

/// Holds the next batch from `guard` to `client` for `delay`, and with it those that follow.
async fn hold_a_batch(cluster: &Cluster, guard: &ServerId, client: &SimClient, delay: Duration) {
    let (route, mut delay) = ((cluster.server(guard).machine.id(), client.machine.id()), delay);
    let _tap = cluster.world.tap(move |packet| {
        if (packet.from, packet.to) == route {
            packet.delay = std::mem::take(&mut delay);
        }
    });
    sleep(SECOND).await;
}

#[test]
fn a_stall_of_the_client_does_not_make_a_lost_packet_look_like_a_frozen_guard() {
    World::run(1, async |world| {
        let ms = Duration::from_millis;
        world.set_conditions(Conditions { delay: ms(40), ..Conditions::default() });
        let (cluster, client, guard) = start(&world, Lane::Reader).await;
        client.machine.pause();
        sleep(SECOND).await;
        client.machine.resume();
        sleep(5 * SECOND).await;
        hold_a_batch(&cluster, &guard, &client, ms(300)).await;
        assert_eq!(client.carrier().guard_changes(), GuardChanges::default());
    });
}

#[test]
fn a_link_that_goes_warm_with_cells_queued_soon_opens_again() {
    World::run(1, async |world| {
        let (cluster, client, guard) = start(&world, Lane::Desk).await;
        let (me, guard) = (client.machine.id(), cluster.server(&guard));
        let from_guard = (guard.machine.id(), me);
        guard.machine.pause();
        sleep(SECOND).await;
        let sent = world.record(move |packet| (packet.to, packet.from) == from_guard);
        guard.machine.resume();
        sleep(5 * SECOND).await;
        let opening = Beat::opening(Lane::Desk, Mode::Warm, Direction::Up).bytes;
        assert!(sent.take().iter().any(|packet| packet.bytes.len() == opening));
    });
}

/// How a guard that keeps its link to the client denies it paths.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Denial {
    /// It cannot reach any middle.
    CutOff,
    /// Its links to middles are reset.
    Refuses,
    /// It builds circuits, and never runs one.
    RunsNone,
}

#[test]
fn a_guard_that_denies_every_path_is_left() {
    for (lane, limit) in LANES.into_iter().zip([45, 15, 10]) {
        for denial in [Denial::CutOff, Denial::Refuses, Denial::RunsNone] {
            World::run(1, async |world| {
                let (cluster, client, id) = start(&world, lane).await;
                let (guard, began) = (&cluster.server(&id).machine, Instant::now());
                let from = guard.id();
                let _tap = world.tap(move |packet| {
                    if packet.from != from || packet.purpose != Some(Purpose::RelayLink) {
                        return;
                    }
                    packet.reset = denial == Denial::Refuses;
                    let is_run = |it: &[u8]| it[0] == Kind::Run as u8 && it[2..] == [0; 4];
                    while denial == Denial::RunsNone
                        && let Some(at) = packet.bytes.windows(HEADER_BYTES).position(is_run)
                    {
                        packet.bytes[at + 2] = 0xff;
                    }
                });
                for middle in cluster.house(House::Middle) {
                    match denial {
                        Denial::CutOff => world.cut(guard, &middle.machine),
                        Denial::Refuses => {}
                        Denial::RunsNone => {
                            if client.carrier().paths().iter().any(|it| it[1] == middle.id()) {
                                middle.restart();
                            }
                        }
                    }
                }
                while client.carrier().guard_changes().no_paths == 0 {
                    assert!(began.elapsed() < limit * SECOND, "{lane}, {denial:?}");
                    sleep(SECOND / 10).await;
                }
                println!("{lane}, {denial:?}: {:?}", began.elapsed());
            });
        }
    }
}

#[test]
fn b452_a_guard_that_cannot_dial_out_costs_a_pocket_fetch_under_a_minute() {
    crate::in_parallel(0..8, |seed| {
        World::run(*seed, async |world| {
            let plan = ClusterSpec { servers: 30, grace: 900 * SECOND, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let key = cluster.publish(&world.random_bytes(16_000)).await.unwrap();
            let client = match seed % 2 {
                0 => cluster.client_on(world.machine(None), Lane::Pocket),
                _ => cluster.visitor(world.machine(None), Lane::Pocket, None, [*seed as u8; 32]),
            };
            sleep(SECOND * (10 + 7 * *seed as u32)).await;
            cluster.server(&client.carrier().paths()[0][0]).machine.cut_dials();
            let began = Instant::now();
            client.fetch_bytes(&key).await.unwrap();
            println!("b452 {seed}: {:?}", began.elapsed());
            assert!(began.elapsed() < 60 * SECOND, "{seed}: {:?}", began.elapsed());
        })
    });
}

#[test]
fn b452_nor_do_a_tenth_of_the_servers_that_are_its_first_guards() {
    let cases = [30, 60]
        .map(|servers| [(0, false), (0, true), (30, false), (30, true)].map(|it| (servers, it)));
    crate::in_parallel(cases.concat(), |&(servers, (age, visits))| {
        World::run(1, async |world| {
            world.set_conditions(Conditions { delay: SECOND / 25, ..Conditions::default() });
            let plan = ClusterSpec { servers, grace: 900 * SECOND, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let key = cluster.publish(&world.random_bytes(16_000)).await.unwrap();
            let client = match visits {
                true => cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]),
                false => cluster.start_client(world.machine(None), Lane::Pocket, None),
            };
            sleep(age * SECOND).await;
            let guards = &client.carrier().guards()[..servers / 10];
            guards.iter().for_each(|it| cluster.server(it).machine.cut_dials());
            let fetched = timeout(60 * SECOND, client.fetch_bytes(&key)).await;
            assert!(fetched.is_ok_and(|it| it.is_ok()), "{servers} servers, {age} s, {visits}");

            cluster.server(&guards[0]).machine.heal();
            sleep(150 * SECOND * u32::from(!visits)).await;
            assert!(visits || client.carrier().paths()[0][0] == guards[0], "it never went back");
        })
    });
}

/// Has what `from` picks reach `client` no faster than `share` of its link's rate, through one queue.
fn narrow_line(
    world: &World,
    client: &SimClient,
    share: f64,
    from: impl Fn(MachineId) -> bool + Send + 'static,
) -> Tap {
    let rate = client.carrier().lane().link_rate(Direction::Down) as f64 * share;
    let (me, mut free_at) = (client.machine.id(), Duration::ZERO);
    world.tap(move |packet| {
        if packet.to == me && from(packet.from) {
            packet.delay = free_at.saturating_sub(packet.at);
            packet.drip = Duration::from_secs_f64(packet.bytes.len() as f64 / rate);
            free_at = packet.at + packet.delay + packet.drip;
        }
    })
}

#[test]
fn a_guard_whose_line_cannot_carry_the_lane_is_left_and_not_soon_tried_again() {
    let cases = [(Lane::Reader, 0.9, 45), (Lane::Reader, 0.97, 60), (Lane::Pocket, 0.9, 90)];
    crate::in_parallel(cases, |&(lane, share, limit)| {
        World::run(1, async |world| {
            let (cluster, client, guard) = start(&world, lane).await;
            let slow = cluster.server(&guard).machine.id();
            let _tap = narrow_line(&world, &client, share, move |from| from == slow);
            sleep(limit * SECOND).await;
            for _ in 0..150 {
                let paths = client.carrier().paths();
                assert!(
                    paths.len() >= 2 && paths[0][0] != guard,
                    "{lane} at {share}: {:?}",
                    client.carrier().guard_changes()
                );
                sleep(SECOND).await;
            }
        });
    });
}

#[test]
fn a_guard_whose_line_just_carries_the_lane_is_kept() {
    World::run(1, async |world| {
        let (_cluster, client, _) = start(&world, Lane::Reader).await;
        let _tap = narrow_line(&world, &client, 1.05, |_| true);
        sleep(120 * SECOND).await;
        assert_eq!(client.carrier().guard_changes(), GuardChanges::default());
    });
}

#[test]
fn a_guard_that_has_no_room_for_any_circuit_to_run_is_left() {
    World::run(1, async |world| {
        let (cluster, client, guard) = start(&world, Lane::Reader).await;
        let from = cluster.server(&guard).machine.id();
        // Each run is spoilt on its way to the middle, and each close then says "no room".
        let _tap = world.tap(move |packet| {
            let (kind, rest, offset, value) = match packet.purpose {
                _ if packet.from != from => return,
                Some(Purpose::RelayLink) => (Kind::Run, &[0; 4][..], 0, Kind::Cell as u8),
                Some(Purpose::ClientLink) => (Kind::Close, &[0, 1, 0, 0, 0][..], HEADER_BYTES, 1),
                _ => return,
            };
            let is_wanted = |it: &[u8]| it[0] == kind as u8 && it[2..] == *rest;
            while let Some(at) = packet.bytes.windows(2 + rest.len()).position(is_wanted) {
                packet.bytes[at + offset] = value;
            }
        });
        restart_middles(&cluster).await;
        sleep(45 * SECOND).await;
        for _ in 0..120 {
            let paths = client.carrier().paths();
            assert!(paths.len() >= 2 && paths[0][0] != guard, "{:?}", client.carrier().status());
            sleep(SECOND).await;
        }
        assert_eq!(
            client.carrier().guard_changes(),
            GuardChanges { full: 1, ..Default::default() }
        );
    });
}

#[test]
fn a_sound_guard_is_kept_when_five_of_its_paths_lose_their_couriers() {
    for lane in LANES {
        World::run(1, async |world| {
            let (cluster, client, guard) = start(&world, lane).await;
            let paths = client.paths_through(cluster.server(&guard));
            paths[..5].iter().for_each(|path| cluster.server(&path.courier).kill());
            sleep(45 * SECOND).await;
            assert_eq!(client.carrier().guard_changes(), GuardChanges::default(), "{lane}");
            assert_eq!(client.carrier().status().circuits, 2, "{lane}");
        });
    }
}

#[test]
#[should_panic(expected = "K15:")]
fn known_bug_k15_a_sound_guard_is_kept_when_five_of_its_paths_fail() {
    World::run(1, async |world| {
        let (cluster, client, guard) = start(&world, Lane::Reader).await;
        let paths = client.paths_through(cluster.server(&guard));
        paths[..5].iter().for_each(|path| cluster.server(&path.middle).kill());
        sleep(45 * SECOND).await;
        assert!(client.carrier().paths()[0][0] == guard, "K15: its relays' faults moved the link");
    });
}

#[test]
#[should_panic(expected = "K38:")]
fn known_bug_k38_a_client_whose_eight_guards_are_down_gets_back_online() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 81, seed_stripes: 0, slots: 4, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let client = cluster.start_client(world.machine(None), Lane::Reader, None);
        client.carrier().ready().await;
        client.carrier().guards().iter().for_each(|guard| cluster.server(guard).kill());
        sleep(60 * SECOND).await;
        assert!(client.carrier().status().ready, "K38: under a tenth of the servers are down");
    });
}

/// The guard's next packet comes `late`, and so do all that it sends in the `burst` after it.
/// Returns how often the client leaves a guard as silent, in the 3 s after that.
fn changes_after_loss(lane: Lane, late: Duration, burst: Duration) -> u32 {
    World::run(1, async |world| {
        let (cluster, client, guard) = start(&world, lane).await;
        let (from, me) = (cluster.server(&guard).machine.id(), client.machine.id());
        let mut first = None;
        let _tap = world.tap(move |packet| {
            if (packet.from, packet.to) == (from, me) {
                let since = packet.at - *first.get_or_insert(packet.at);
                packet.delay += late.saturating_sub(since) * u32::from(since <= burst);
            }
        });
        sleep(3 * SECOND).await;
        client.carrier().guard_changes().silent
    })
}

#[test]
fn a_guard_is_kept_when_one_packet_is_lost_twice_but_not_if_it_never_comes() {
    // TCP sends it again after 200 ms, then after another 400, and then after 800.
    for (lane, tenths) in LANES.into_iter().flat_map(|lane| [(lane, 6), (lane, 14)]) {
        assert_eq!(changes_after_loss(lane, SECOND * tenths / 10, Duration::ZERO), 0, "{lane}");
    }
    assert_eq!(changes_after_loss(Lane::Reader, 60 * SECOND, Duration::ZERO), 1);
}

#[test]
#[should_panic(expected = "K7:")]
fn known_bug_k7_a_guard_is_kept_when_all_its_packets_are_lost_for_a_moment() {
    let burst = SECOND * 6 / 10;
    assert_eq!(changes_after_loss(Lane::Reader, burst, burst), 0, "K7: it left a sound guard");
}

/// On `pocket`, real TCP sends nothing new while it repeats one packet. So three losses of one
/// packet come as a burst does.
#[test]
#[should_panic(expected = "K7:")]
fn known_bug_k7_a_guard_is_kept_when_nothing_shows_behind_a_packet_that_is_lost_three_times() {
    let late = SECOND * 14 / 10;
    let changes = [Lane::Pocket, Lane::Reader].map(|lane| changes_after_loss(lane, late, late));
    assert_eq!(changes, [0, 0], "K7: it left a sound guard");
}

#[test]
#[should_panic(expected = "K40:")]
fn known_bug_k40_admitted_clients_keep_their_lane_at_guards_that_run_out_of_packets() {
    World::run(1, async |world| {
        let (cluster, client, _) = start(&world, Lane::Reader).await;
        // Each guard can send its clients 40 packets a second, of any size.
        let guards = cluster.house(House::Guard).map(|it| (it.machine.id(), Duration::ZERO));
        let mut free_at = BTreeMap::from_iter(guards);
        let _tap = world.tap(move |packet| {
            if packet.purpose == Some(Purpose::ClientLink)
                && let Some(free_at) = free_at.get_mut(&packet.from)
            {
                packet.delay = free_at.saturating_sub(packet.at);
                *free_at = packet.at + packet.delay + SECOND / 40;
            }
        });
        let keeps_lane = async |seconds| {
            let me = client.machine.id();
            let got = world.record(move |packet| packet.to == me);
            sleep(seconds * SECOND).await;
            let is_in = |it: &&Packet| it.at + it.delay <= world.elapsed();
            let bytes: usize = got.take().iter().filter(is_in).map(|it| it.bytes.len()).sum();
            bytes as u64 >= Lane::Reader.link_rate(Direction::Down) * u64::from(seconds) * 9 / 10
        };
        assert!(keeps_lane(10).await);
        let _crowd = [(); 60].map(|()| cluster.reader());
        assert!(keeps_lane(20).await, "K40: newcomers took its packets");
    });
}

#[test]
#[should_panic(expected = "K39:")]
fn known_bug_k39_a_fast_lane_runs_where_each_connection_carries_what_cubic_does() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let key = cluster.publish(&world.random_bytes(4 << 20)).await.unwrap();
        let client = cluster.client(Lane::Newsroom).await;
        let is_quick =
            async || timeout(5 * SECOND, client.fetch_bytes(&key)).await.is_ok_and(|it| it.is_ok());
        assert!(is_quick().await);
        // At 80 ms and 0.5% loss that is 0.4 MB/s.
        let mut free_at = BTreeMap::new();
        let _tap = world.tap(move |packet| {
            let free_at: &mut Duration =
                free_at.entry((packet.connection, packet.from)).or_default();
            packet.delay = free_at.saturating_sub(packet.at);
            packet.drip = Duration::from_secs_f64(packet.bytes.len() as f64 / 0.4e6);
            *free_at = packet.at + packet.delay + packet.drip;
        });
        assert!(is_quick().await, "K39: half a second of the lane took over five");
    });
}

/// What a `pocket` fetch of three minutes loses when a tenth of 90 servers freeze: so many of the
/// couriers and middles behind its guard, and for the rest its next guards.
fn pocket_wait_added(couriers: usize, middles: usize) -> Duration {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 90, grace: 900 * SECOND, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let key = cluster.publish(&world.random_bytes(180 * 4096)).await.unwrap();
        let client = cluster.client(Lane::Pocket).await;
        sleep(15 * SECOND).await;
        let paths = client.paths_through(cluster.server(&client.carrier().paths()[0][0]));
        let (last, rest) = paths.split_at(couriers);
        let relays =
            last.iter().map(|it| it.courier).chain(rest[..middles].iter().map(|it| it.middle));
        let victims = relays.chain(client.carrier().guards().split_off(1));
        victims.take(9).for_each(|id| cluster.server(&id).machine.pause());
        let began = Instant::now();
        client.fetch_bytes(&key).await.unwrap();
        began.elapsed().saturating_sub(180 * SECOND)
    })
}

#[test]
fn a_tenth_that_is_aimed_at_a_pocket_clients_paths_adds_under_a_minute() {
    crate::in_parallel([(6, 0), (5, 0), (3, 3)], |&(couriers, middles)| {
        let added = pocket_wait_added(couriers, middles);
        assert!(added < 60 * SECOND, "{added:?} with {couriers} couriers and {middles} middles");
    });
}
