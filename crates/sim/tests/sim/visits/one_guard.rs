//! A visitor shows itself to other guards only when it needs one, or its visit is over (B801).

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
};

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_client::carrier::{Carrier, Settings, paths};
use shelf_net::{
    errand::{Errand, ROSTER_BYTES_MAX, Refusal},
    host::Purpose,
    identity::ServerId,
    roster::{House, Update},
    visit::{LENGTH, MARK, WARM_FROM},
    wire,
};
use shelf_server::steward::Order;
use shelf_sim::{ClusterSpec, cluster::Lie, world::Tap};
use tokio::time::{sleep, sleep_until, timeout};

use super::*;

/// How many guards `client` writes to in the next `span`.
async fn guards_in(world: &World, client: &SimClient, span: Duration) -> usize {
    let me = client.machine.id();
    let sent = world.record(move |it| it.from == me);
    sleep(span).await;
    BTreeSet::from_iter(sent.take().iter().map(|it| it.to)).len()
}

#[test]
fn b801_a_visitor_has_one_guard_at_a_time_until_its_visit_is_over() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 24, ..ClusterSpec::default() });
        go_wide(&world);
        let began = Instant::now();
        let client = cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]);
        assert_eq!(guards_in(&world, &client, MARK).await, 1);
        for is_killed in [true, false] {
            let guard = &cluster.server(&client.carrier().paths()[0][0]).machine;
            if is_killed {
                guard.kill()
            } else {
                guard.pause()
            }
            sleep(seconds(10.0)).await;
            assert_eq!(guards_in(&world, &client, 4 * MARK).await, 1);
            assert_eq!(client.carrier().status().circuits, 2);
            assert!(client.carrier().visit_for_fetches().is_some());
        }
        assert_eq!(guards_in(&world, &client, LENGTH - began.elapsed()).await, 1);
        sleep_until(began + WARM_FROM + MARK).await;
        assert!(guards_in(&world, &client, MARK).await >= 3);
    });
}

#[test]
fn b1167_a_fast_clock_shows_a_visitor_to_no_other_guard() {
    World::run(2, async |world| {
        let (cluster, machine) =
            (Cluster::start(&world, ClusterSpec::default()), world.machine(None));
        machine.jump_clock(4 * 3600);
        let client = cluster.visitor(machine, Lane::Pocket, None, [1; 32]);
        assert_eq!(guards_in(&world, &client, 8 * MARK).await, 1);
    });
}

#[test]
fn b2260_a_short_visitor_gets_the_roster_that_its_guard_keeps_from_it() {
    // The last is the control: couriers that do not know the errand, as on 0.6.
    let cases = [(Lane::Reader, 7, true), (Lane::Pocket, 13, true), (Lane::Reader, 9, false)];
    let outcomes = crate::in_parallel(cases, |it| {
        let refusing: Lie = Arc::new(|_, _| ready(Err(Refusal::Malformed)).boxed());
        hears_of_revocation(it.0, it.1 * MARK, (!it.2).then_some(refusing))
    });
    assert_eq!(outcomes, [true, true, false]);
}

#[test]
fn b2640_an_answer_of_nearly_the_greatest_size_is_taken_in() {
    let repeating: Lie = Arc::new(|honest, errand| {
        async move {
            let is_roster = matches!(errand, Errand::Roster { .. });
            let answer = honest.answer(errand).await?;
            if !is_roster {
                return Ok(answer);
            }
            let news = wire::decode::<Vec<Update>>(&answer).unwrap();
            let count = news.len() * (ROSTER_BYTES_MAX / answer.len());
            Ok(wire::encode(&Vec::from_iter(news.iter().cycle().take(count))).into())
        }
        .boxed()
    });
    assert!(hears_of_revocation(Lane::Reader, 7 * MARK, Some(repeating)));
}

#[test]
#[should_panic(expected = "B2542:")]
fn known_bug_b2542_so_does_one_who_stays_for_half_a_minute() {
    assert!(hears_of_revocation(Lane::Reader, seconds(30.0), None), "B2542: it left too soon");
}

fn hears_of_revocation(lane: Lane, stay: Duration, lie: Option<Lie>) -> bool {
    World::run(2, async |world| {
        let (cluster, secret) = (start(&world), [1; 32]);
        let old = cluster.network.directory().current();
        let guard = cluster.server(&paths::guards(&secret, &old, lane)[0].contact.id);
        // It passes on only what it hears, which is nothing.
        let deaf = guard.machine.id();
        let _no_calls = world.tap(move |it| {
            it.reset = it.purpose == Some(Purpose::Calls) && [it.from, it.to].contains(&deaf);
        });
        let revoked = cluster.house(House::Guard).find(|it| it.id() != guard.id()).unwrap().id();
        sleep(MARK).await;
        assert_eq!(cluster.order(Order::Revoke(revoked)).await, 3);
        sleep(6 * MARK).await;
        assert!(cluster.house(House::Courier).all(|it| !it.directory().knows(&revoked)));
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(lie.clone()));
        let client = cluster.visitor(world.machine(None), lane, None, secret);
        assert_eq!(guards_in(&world, &client, stay).await, 1);
        assert!(guard.directory().knows(&revoked) && guard_of(&client) == guard.id());
        !client.carrier().directory().knows(&revoked)
    })
}

fn start(world: &World) -> Cluster {
    let grace = seconds(900.0);
    Cluster::start(world, ClusterSpec { servers: 30, grace, ..ClusterSpec::default() })
}

fn guard_of(client: &SimClient) -> ServerId {
    client.carrier().paths()[0][0]
}

#[test]
fn b1113_a_long_line_shows_a_visitor_to_one_guard() {
    crate::in_parallel([0.6, 1.2], |round_trip| {
        World::run(3, async |world| {
            let (cluster, machine) = (start(&world), world.machine(None));
            let (me, one_way, mut seen) =
                (machine.id(), seconds(round_trip / 2.0), BTreeSet::new());
            let _line = world.tap(move |it| {
                if it.from == me || it.to == me {
                    // The first write stands for the handshakes of TCP and TLS too.
                    it.delay = one_way * if seen.insert(it.connection) { 5 } else { 1 };
                }
            });
            let client = cluster.visitor(machine, Lane::Reader, None, [1; 32]);
            let in_burst = async {
                sleep(seconds(12.0)).await;
                step(&client)
            };
            let (guards, in_burst) = tokio::join!(guards_in(&world, &client, MARK), in_burst);
            assert_eq!((guards, in_burst), (1, Some(Lane::Sprint)), "{round_trip}");
            assert_eq!(client.carrier().down_rate(), Lane::Sprint.down_rate());
        })
    });
}

#[test]
fn b1116_a_visitor_that_wakes_before_its_line_keeps_its_guard() {
    crate::in_parallel([2.0, 3.5, 5.2, 8.1, 9.7, 12.4, 17.0, 31.0], |late| {
        World::run(4, async |world| {
            let cluster = start(&world);
            let client = visit(&cluster, Lane::Pocket).await;
            let guard = guard_of(&client);
            client.machine.pause();
            client.machine.isolate();
            sleep(MARK).await;
            client.machine.resume();
            sleep(seconds(*late)).await;
            client.machine.heal();
            sleep(MARK).await;
            assert_eq!(guard_of(&client), guard, "{late}");
        })
    });
}

#[test]
fn b1601_a_guard_whose_link_stalls_is_left_although_it_answers_dials() {
    World::run(5, async |world| {
        let cluster = start(&world);
        go_wide(&world);
        let client = visit(&cluster, Lane::Reader).await;
        let (guard, me) = (guard_of(&client), client.machine.id());
        let (stalling, first_seen) =
            (cluster.server(&guard).machine.id(), Mutex::new(BTreeMap::new()));
        let _stalls = world.tap(move |it| {
            if (it.from, it.to) == (stalling, me) {
                let age =
                    first_seen.lock().entry(it.connection).or_insert_with(Instant::now).elapsed();
                it.delay = LENGTH * (age > seconds(12.0)).into();
            }
        });
        sleep(seconds(40.0)).await;
        assert_ne!(guard_of(&client), guard);
    });
}

#[test]
fn b1880_a_guard_that_crawls_from_the_start_is_left() {
    let cases =
        [(Lane::Reader, 0.05), (Lane::Reader, 0.15), (Lane::Reader, 0.3), (Lane::Pocket, 0.05)];
    let waits = crate::in_parallel(cases, |&(lane, share)| {
        World::run(5, async |world| {
            let cluster = start(&world);
            let key = cluster.publish(&world.random_bytes(8 * lane.down_rate() as usize)).await;
            let client = cluster.visitor(world.machine(None), lane, None, [1; 32]);
            let guard = &cluster.server(&client.carrier().guards()[0]).machine;
            let (key, began) = (key.unwrap(), Instant::now());
            let crawl = async {
                loop {
                    sleep(seconds(share)).await;
                    guard.pause();
                    sleep(seconds(1.0 - share)).await;
                    guard.resume();
                }
            };
            let fetches = async {
                let mut longest = Duration::ZERO;
                while began.elapsed() < 6 * MARK {
                    let asked_at = Instant::now();
                    let has_failed = client.fetch_bytes(&key).await.is_err();
                    longest = longest.max(if has_failed { LENGTH } else { asked_at.elapsed() });
                    sleep(seconds(5.0)).await;
                }
                longest
            };
            tokio::select! { biased; () = crawl => unreachable!(), longest = fetches => longest }
        })
    });
    assert!(waits.iter().all(|it| *it < seconds(60.0)), "{waits:?}");
}

/// Its present connections carry nothing more.
async fn change_address(world: &World, client: &SimClient) -> Tap {
    let me = client.machine.id();
    let sent = world.record(move |it| it.from == me);
    sleep(seconds(2.0)).await;
    let old = BTreeSet::from_iter(sent.take().iter().map(|it| it.connection));
    world.tap(move |it| it.delay += LENGTH * old.contains(&it.connection).into())
}

#[test]
#[should_panic(expected = "B1116:")]
fn known_bug_b1116_a_new_address_shows_a_visitor_to_no_other_guard() {
    World::run(5, async |world| {
        let cluster = start(&world);
        let client = visit(&cluster, Lane::Reader).await;
        let _lost = change_address(&world, &client).await;
        assert_eq!(guards_in(&world, &client, seconds(6.0)).await, 1, "B1116: it dialled others");
    });
}

#[test]
fn b1116_a_visitor_with_a_new_address_keeps_its_guard() {
    World::run(5, async |world| {
        let cluster = start(&world);
        go_wide(&world);
        let client = visit(&cluster, Lane::Reader).await;
        let guard = guard_of(&client);
        let _lost = change_address(&world, &client).await;
        sleep(seconds(6.0)).await;
        assert_eq!(guard_of(&client), guard, "B1116: it has another guard");
        assert_eq!(client.carrier().visit_circuits()[0].path()[0], guard);
        assert_eq!(client.carrier().guard_changes(), Default::default());
    });
}

#[test]
#[should_panic(expected = "B843:")]
fn known_bug_b843_a_pause_of_its_line_shows_a_visitor_to_no_other_guard() {
    pause_line(1.5);
}

#[test]
#[should_panic(expected = "B843:")]
fn known_bug_b843_nor_does_one_of_four_seconds() {
    pause_line(4.0);
}

fn pause_line(pause: f64) {
    World::run(6, async |world| {
        let cluster = start(&world);
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(5.0)).await;
        let (me, until) = (client.machine.id(), world.elapsed() + seconds(pause));
        let _pause = world.tap(move |it| {
            it.delay = until.saturating_sub(it.at) * (it.from == me || it.to == me).into();
        });
        assert_eq!(guards_in(&world, &client, seconds(5.0)).await, 1, "B843: it dialled others");
    });
}

#[test]
fn b1960_a_guard_whose_line_keeps_pausing_is_left() {
    World::run(6, async |world| {
        let cluster = start(&world);
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(5.0)).await;
        let (guard, began) = (guard_of(&client), world.elapsed());
        let machine = cluster.server(&guard).machine.id();
        let _pauses = world.tap(move |it| {
            let phase = seconds(it.at.saturating_sub(began).as_secs_f64() % 2.0);
            let is_hit = it.from == machine || it.to == machine;
            it.delay = seconds(1.2).saturating_sub(phase) * is_hit.into();
        });
        sleep(seconds(20.0)).await;
        assert_ne!(guard_of(&client), guard, "B1960");
    });
}

#[test]
#[should_panic(expected = "B2360:")]
fn known_bug_b2360_a_guard_whose_line_keeps_pausing_for_half_a_second_costs_a_fetch_little() {
    World::run(6, async |world| {
        let cluster = start(&world);
        let document = Document::publish(&cluster, 3_000_000).await;
        go_wide(&world);
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(5.0)).await;
        assert!(document.wait(&client).await < seconds(8.0));
        let (machine, began) = (cluster.server(&guard_of(&client)).machine.id(), world.elapsed());
        let _pauses = world.tap(move |it| {
            let phase = seconds(it.at.saturating_sub(began).as_secs_f64() % 1.5);
            let is_hit = it.from == machine || it.to == machine;
            // TCP waits a little longer before it sends again.
            it.delay = seconds(0.7).saturating_sub(phase) * is_hit.into();
        });
        for _ in 0..4 {
            let wait = document.wait(&client).await;
            assert!(wait < seconds(12.0), "B2360: {wait:?}");
        }
    });
}

#[test]
fn b1166_middles_that_restart_do_not_clog_a_pocket_visit() {
    // Whether the middle that runs restarts, and whether the others do.
    let cases = [(0, [false, true]), (1, [true, false]), (2, [true; 2]), (3, [true; 2])];
    crate::in_parallel(cases, |(seed, restarts)| {
        World::run(*seed, async |world| {
            let cluster = start(&world);
            let client = visit(&cluster, Lane::Pocket).await;
            sleep(MARK).await;
            let me = client.machine.id();
            let asked = world.record(move |it| it.from == me && it.visit_asked().is_some());
            for _ in 0..=*seed {
                let running = client.carrier().visit_circuits().first().map(|it| it.path()[1]);
                for middle in cluster.house(House::Middle) {
                    if restarts[usize::from(Some(middle.id()) != running)] {
                        middle.kill();
                        middle.restart();
                    }
                }
                sleep(MARK).await;
            }
            sleep(14 * MARK).await;
            assert_eq!(asked.take().len(), 0, "{seed}: its link opened again");
            assert!(client.carrier().visit_circuits().len() >= 2, "{seed}");
        })
    });
}

#[test]
fn b1021_a_visit_outlasts_its_three_middles() {
    let waits = crate::in_parallel([true, false], |is_killed| {
        World::run(8, async |world| {
            let cluster = start(&world);
            let document = Document::publish(&cluster, MIB).await;
            let client = visit(&cluster, Lane::Reader).await;
            let (guard, me) = (guard_of(&client), client.machine.id());
            let asked = world.record(move |it| it.from == me && it.visit_asked().is_some());
            for _ in 0..3 {
                sleep(seconds(6.0)).await;
                let middle =
                    &cluster.server(&client.carrier().visit_circuits()[0].path()[1]).machine;
                if *is_killed { middle.kill() } else { middle.pause() }
            }
            let wait = document.wait(&client).await;
            assert_eq!((guard_of(&client), asked.take().len()), (guard, 0), "a link changed (R8)");
            let middle = client.carrier().visit_circuits()[0].path()[1];
            let steady = client.paths_through(cluster.server(&guard));
            assert!(steady.iter().any(|it| it.middle == middle), "a new middle was drawn (R9)");
            wait
        })
    });
    assert!(waits.iter().all(|it| *it < seconds(22.0)), "B1021: the steady lane took {waits:?}");
}

#[test]
fn b1111_the_last_of_64_bridges_is_found_within_a_minute() {
    World::run(9, async |world| {
        let plan = ClusterSpec {
            servers: 192,
            seed_stripes: 0,
            slots: 4,
            grace: LENGTH,
            ..ClusterSpec::default()
        };
        let cluster = Cluster::start(&world, plan);
        let bridged = Vec::from_iter(cluster.house(House::Guard).map(|it| it.id()));
        let steady = Settings::new(Lane::Pocket, cluster.network.directory(), [9; 32]);
        let settings = Settings { bridged, fast_record: Some(Default::default()), ..steady };
        let machine = world.machine(None);
        let carrier = Carrier::start(machine.host(), settings);
        let guards = carrier.guards();
        assert_eq!(guards.len(), 64);
        guards[..63].iter().for_each(|it| world.cut(&machine, &cluster.server(it).machine));
        assert!(timeout(seconds(55.0), carrier.ready()).await.is_ok());
    });
}
