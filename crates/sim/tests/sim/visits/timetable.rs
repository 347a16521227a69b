//! A whole visit: its steps, its cost, and the waits in it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use shelf_net::visit::{LENGTH, MARK, bytes_max, since_mark};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

#[test]
fn a_visit_steps_down_on_the_marks_within_its_cost_and_is_quick_for_most_of_its_time() {
    for (lane, bytes) in [(Lane::Reader, MIB), (Lane::Pocket, 50_000)] {
        World::run(1, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let document = Document::publish(&cluster, bytes).await;
            go_wide(&world);
            let (machine, sent) = (world.machine(None), Arc::new(AtomicU64::new(0)));
            machine.jump_clock(7);
            let (id, count) = (machine.id(), sent.clone());
            let _meter = world.tap(move |it| {
                count.fetch_add(
                    it.bytes.len() as u64 * u64::from([it.from, it.to].contains(&id)),
                    Relaxed,
                );
            });
            let (client, began) = (cluster.visitor(machine, lane, None, [1; 32]), Instant::now());
            let (mut waits, mut seen) = (Vec::new(), Vec::new());
            let fetch = async {
                while began.elapsed() < LENGTH - seconds(20.0) {
                    let (wait, ()) = tokio::join!(document.wait(&client), sleep(seconds(17.3)));
                    waits.push(wait);
                }
            };
            let watch = async {
                while began.elapsed() < LENGTH {
                    if let Some(now) = step(&client).filter(|it| seen.last() != Some(it)) {
                        let due = steps(lane).take(seen.len()).last().map_or(MARK, |it| it.until);
                        let late = since_mark(cluster.servers[0].machine.host().unix_time() - due);
                        assert!(seen.is_empty() || late < MARK / 20, "{now} began {late:?} late");
                        seen.push(now);
                    }
                    sleep(seconds(0.1)).await;
                }
            };
            tokio::join!(fetch, watch);
            assert!(steps(lane).map(|it| it.lane).eq(seen) && step(&client).is_none());
            let steady = lane.monthly_bytes() / (30 * 24 * 3600) * began.elapsed().as_secs();
            let share = (sent.load(Relaxed) - steady) as f64 / bytes_max(lane) as f64;
            assert!((0.8..1.0).contains(&share), "{lane}: {share}");
            println!("{lane}: {} bytes, {waits:.2?}", sent.load(Relaxed));
            waits.sort();
            assert!(waits[waits.len() / 2] < seconds(5.0));
        });
    }
}

#[test]
fn a_step_keeps_the_link_and_its_legs_and_leaves_no_gap_and_servers_get_the_room_back() {
    crate::in_parallel(1..=4, |seed| {
        World::run(*seed, async |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
            let document = Document::publish(&cluster, 20_000).await;
            go_wide(&world);
            let client = visit(&cluster, Lane::Reader).await;
            document.wait(&client).await;
            let me = client.machine.id();
            let dials = world.record(move |it| it.from == me && it.visit_asked().is_some());
            let middle = || client.carrier().visit_circuits()[0].path()[1];
            let first_middle = middle();
            let lent_at_first = cluster.metric("fast_start_rate_bytes");

            // The fetches span the end of the burst.
            sleep(5 * MARK).await;
            assert_eq!(step(&client), Some(Lane::Sprint));
            let began = Instant::now();
            let fetch = async |turn: u32| {
                sleep(seconds(0.25) * turn).await;
                assert_eq!(middle(), first_middle);
                document.wait(&client).await
            };
            let waits = futures::future::join_all((0..140).map(fetch)).await;
            assert!(waits.iter().all(|it| *it < seconds(2.0)), "{waits:.1?}");
            assert!(began.elapsed() > MARK * 3 / 2 && dials.take().is_empty());
            assert_eq!(step(&client), Some(Lane::Jog));
            let share = cluster.metric("fast_start_rate_bytes") / lent_at_first;
            assert!((0.46..0.68).contains(&share), "{share}");
        })
    });
}

#[test]
fn b702_a_visit_keeps_to_the_marks_through_short_sleeps() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let client = visit(&cluster, Lane::Pocket).await;
        let date = || cluster.servers[0].machine.host().unix_time();
        let due = date() + client.carrier().visit().unwrap().time_left();
        for _ in 0..12 {
            client.machine.wake_after(seconds(27.0));
            let stewards = cluster.stewards.iter().map(|it| &it.machine);
            let others = cluster.servers.iter().map(|it| &it.machine).chain(stewards);
            others.chain([&client.machine]).for_each(|it| it.jump_clock(27));
            sleep(seconds(3.0)).await;
        }
        while step(&client).is_some() {
            sleep(seconds(0.05)).await;
        }
        assert!(date().abs_diff(due) < seconds(0.1), "it ended {:?} off", date().abs_diff(due));
    });
}

#[test]
fn b610_ten_minutes_of_dropped_connections_stay_within_the_budget() {
    for every in [30, 100] {
        World::run(4, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (machine, sent) = (world.machine(None), Arc::new(AtomicU64::new(0)));
            let (id, count, mut periods) = (machine.id(), sent.clone(), BTreeMap::new());
            let _line = world.tap(move |it| {
                if [it.from, it.to].contains(&id) {
                    let (period, bytes) = (it.at.as_secs() / every, it.bytes.len() as u64);
                    it.reset = *periods.entry(it.connection).or_insert(period) != period;
                    // With each packet's headers, and half of an acknowledgement.
                    count.fetch_add(bytes + bytes.div_ceil(1428) * 108, Relaxed);
                }
            });
            let client = cluster.visitor(machine, Lane::Pocket, None, [1; 32]);
            sleep(seconds(50.0)).await;
            assert_eq!(step(&client), Some(Lane::Stroll));
            sleep(LENGTH - seconds(50.0)).await;
            assert!((12_000_000..=15_000_000).contains(&sent.load(Relaxed)), "{every} s: {sent:?}");
            println!("a drop every {every} s: {sent:?} bytes");
        });
    }
}

#[test]
fn a_fetch_at_launch_waits_for_the_visits_tails_even_if_the_steady_ones_come_first() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let document = Document::publish(&cluster, 1000).await;
        let _late = world.tap(|packet| {
            if packet.visit_asked().is_some() {
                packet.delay = seconds(3.5);
            }
        });
        let client = cluster.visitor(world.machine(None), Lane::Reader, None, [2; 32]);
        assert!(document.wait(&client).await > seconds(4.0));
        assert!(!client.carrier().visit_circuits().is_empty());
    });
}

#[test]
fn b1882_a_pocket_visit_ends_on_time_after_changes_of_guard() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 21, ..ClusterSpec::default() });
        let document = Document::publish(&cluster, 100_000).await;
        let twins =
            [(); 2].map(|()| cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]));
        let busy = async {
            loop {
                document.wait(&twins[0]).await;
            }
        };
        let ends = async {
            for guard in &twins[0].carrier().guards()[..2] {
                sleep(MARK).await;
                cluster.server(guard).kill();
            }
            sleep(MARK).await;
            let lost = twins.iter().map(async |twin| {
                let visit = twin.carrier().visit().unwrap();
                while step(twin).is_some() {
                    sleep(seconds(0.5)).await;
                }
                visit.time_left()
            });
            futures::future::join_all(lost).await
        };
        let lost = tokio::select! { biased; () = busy => unreachable!(), lost = ends => lost };
        assert!(lost[0].abs_diff(lost[1]) <= seconds(0.6), "demand showed: {lost:?}");
        assert!(lost[0] < seconds(1.0), "B1882: both lost {lost:?}");
    });
}

#[test]
fn b2361_a_change_of_guard_every_40_seconds_leaves_most_of_a_pocket_visit() {
    let medians = crate::in_parallel(1..=4, |seed| {
        World::run(*seed, async |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
            let document = Document::publish(&cluster, 50_000).await;
            go_wide(&world);
            let (client, mut waits) = (visit(&cluster, Lane::Pocket).await, Vec::new());
            for round in 0..18 {
                if round % 3 == 2 {
                    cluster.server(&client.carrier().paths()[0][0]).kill();
                }
                waits.push(tokio::join!(document.wait(&client), sleep(seconds(13.3))).0);
            }
            waits.sort();
            waits[waits.len() / 2]
        })
    });
    assert!(medians.iter().all(|it| *it < seconds(6.0)), "B2361: {medians:.1?}");
}

#[test]
fn b743_fifty_kilobytes_on_pocket_take_a_median_of_five_seconds_through_raids() {
    // Twenty raids on a tenth of the servers take one client's guard in eight this often.
    fetch_through_raids(&[4, 9, 14, 19]);
}

#[test]
fn b743_so_they_do_through_seven_changes_of_guard() {
    fetch_through_raids(&[2, 5, 8, 11, 14, 17, 20]);
}

fn fetch_through_raids(rounds: &[usize]) {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let document = Document::publish(&cluster, 50_000).await;
        go_wide(&world);
        let (client, mut waits) = (visit(&cluster, Lane::Pocket).await, Vec::new());
        for round in 0..40 {
            if rounds.contains(&round) {
                cluster.server(&client.carrier().paths()[0][0]).kill();
            }
            waits.push(tokio::join!(document.wait(&client), sleep(seconds(15.0))).0);
        }
        waits.sort();
        assert!(waits[waits.len() / 2] < seconds(5.0), "B743: {waits:.1?}");
    });
}

#[test]
fn the_step_to_amble_leaves_a_pocket_visit_without_tails_for_under_five_seconds() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        go_wide(&world);
        let client = visit(&cluster, Lane::Pocket).await;
        while step(&client) != Some(Lane::Amble) {
            sleep(seconds(0.1)).await;
        }
        assert!(client.carrier().visit_circuits().is_empty());
        sleep(seconds(5.0)).await;
        assert_eq!(client.carrier().visit_circuits().len(), 2);
    });
}
