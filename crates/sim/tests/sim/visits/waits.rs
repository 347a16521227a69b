//! What a visit does to a reader's waits, on the simulator's clock.

use std::collections::BTreeMap;

use shelf_circuit::BEAT;
use shelf_net::{roster::House, visit::LENGTH};
use shelf_server::steward::Order;
use shelf_sim::{ClusterSpec, scenario::CourierLie};
use tokio::time::sleep;

use super::*;

/// What `sprint` needs for a megabyte, and 1.11 s more.
const MEGABYTE_WAIT: f64 = MIB as f64 / Lane::Sprint.down_rate() as f64 + 1.11;

fn start(world: &World) -> Cluster {
    Cluster::start(world, ClusterSpec { servers: 30, ..ClusterSpec::default() })
}

#[test]
fn b1911_a_megabyte_takes_under_three_seconds_and_any_frozen_hop_adds_under_three() {
    crate::in_parallel(1..=4, |seed| freeze_each_hop(*seed));
}

#[test]
fn b2541_hiding_lost_packets_does_not_slow_a_megabyte() {
    let waits = crate::in_parallel(1..=6, |seed| {
        World::run(*seed, async |world| {
            let (_cluster, document, client) = start_wide(&world).await;
            document.wait(&client).await
        })
    });
    assert!(waits.iter().all(|it| *it < seconds(MEGABYTE_WAIT)), "B2541: {waits:.2?}");
}

async fn start_wide(world: &World) -> (Cluster, Document, SimClient) {
    let cluster = start(world);
    let document = Document::publish(&cluster, MIB).await;
    go_wide(world);
    let client = visit(&cluster, Lane::Reader).await;
    (cluster, document, client)
}

fn freeze_each_hop(seed: u64) {
    World::run(seed, async |world| {
        let (cluster, document, client) = start_wide(&world).await;
        assert!(document.wait(&client).await < seconds(MEGABYTE_WAIT));
        for hop in [2, 1, 0] {
            let server = cluster.server(&client.carrier().visit_circuits()[0].path()[hop]);
            let freeze = async {
                sleep(seconds(0.7)).await;
                server.machine.pause();
            };
            let (wait, ()) = tokio::join!(document.wait(&client), freeze);
            assert!(wait < seconds(MEGABYTE_WAIT + 2.7), "hop {hop}: {wait:?}");
            assert_eq!(step(&client), Some(due_step(&client)));
        }
    });
}

/// A wait for the beat would differ by up to 2 s with the moment of the failure.
#[test]
fn b842_on_a_long_path_too_standbys_take_over_from_a_dead_guard() {
    let gaps = crate::in_parallel(0..4, |quarter| {
        World::run(7, async |world| {
            let cluster = start(&world);
            world.set_conditions(Conditions { delay: seconds(0.05), ..Conditions::default() });
            let client = visit(&cluster, Lane::Reader).await;
            sleep(BEAT + BEAT * *quarter / 4).await;
            let tails = || client.carrier().visit_circuits();
            let (guard, began) = (tails()[0].path()[0], Instant::now());
            cluster.server(&guard).kill();
            while tails().iter().filter(|it| it.path()[0] != guard).count() < 2 {
                sleep(seconds(0.02)).await;
            }
            began.elapsed()
        })
    });
    println!("{gaps:?}");
    assert!(gaps.iter().all(|it| *it < seconds(3.3)), "{gaps:?}");
}

#[test]
fn a_fetch_that_began_on_the_steady_lane_moves_over_and_outlasts_a_fast_liar() {
    World::run(2, async |world| {
        let cluster = start(&world);
        let document = Document::publish(&cluster, MIB).await;
        go_wide(&world);
        let client = cluster.visitor(world.machine(None), Lane::Reader, None, [2; 32]);
        assert!(document.wait(&client).await < seconds(4.0) + BEAT);
        CourierLie::WrongBytes
            .start(cluster.server(&client.carrier().visit_circuits()[0].courier()));
        let wait = document.wait(&client).await;
        assert!(wait < seconds(5.0), "{wait:?}");
    });
}

#[test]
fn a_transfer_goes_on_across_the_end_and_a_laptop_that_wakes_starts_fast_again() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let document = Document::publish(&cluster, 200_000).await;
        let client = visit(&cluster, Lane::Pocket).await;
        let left = client.carrier().visit().unwrap().time_left();
        assert!(left > seconds(560.0));
        sleep(left - seconds(17.0)).await;
        // Those seconds bring 160 KB, and the steady lane would take 49 s over all of it.
        let wait = document.wait(&client).await;
        assert!(wait < seconds(17.0 + 13.0), "{wait:?}");
        assert_eq!(step(&client), None);
        // Its last tails run to their end.
        sleep(Lane::Amble.turn().end).await;
        assert_eq!(cluster.metric("fast_start_rate_bytes"), 0.0);

        for (graces, expected) in [(1, None), (3, Some(Lane::Stroll))] {
            client.machine.pause();
            sleep(cluster.plan.grace * graces).await;
            client.machine.resume();
            sleep(seconds(10.0)).await;
            assert_eq!(step(&client), expected, "after {graces} grace periods");
        }
    });
}

#[test]
fn no_step_of_the_date_starts_a_visit() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let client = visit(&cluster, Lane::Pocket).await;
        sleep(LENGTH + seconds(10.0)).await;
        for jump in [86_400, -86_400, 60] {
            client.machine.jump_clock(jump);
            sleep(seconds(10.0)).await;
            assert_eq!(step(&client), None, "after a step of {jump} s");
        }
    });
}

const SLOW_LINE_SEEDS: std::ops::Range<u64> = 4..16;
/// A second more than the steady lane needs alone.
const SLOW_LINE_WAIT: f64 = 300_000.0 / 32_768.0 + 1.0;

#[test]
fn a_slow_line_finds_its_step_within_seconds_and_keeps_its_guard() {
    let waits = crate::in_parallel(SLOW_LINE_SEEDS, |it| on_slow_lines(*it));
    assert!(waits.iter().flatten().all(|it| *it < seconds(SLOW_LINE_WAIT)), "B2061: {waits:?}");
}

/// Checks the step and the guard on each of three lines, and returns their waits for 300 KB.
fn on_slow_lines(seed: u64) -> [Duration; 3] {
    [(4e6, Some(Lane::Jog)), (9e5, Some(Lane::Walk)), (4.5e5, None)].map(|(bits, expected)| {
        World::run(seed, async |world| {
            let cluster = start(&world);
            let document = Document::publish(&cluster, 300_000).await;
            go_wide(&world);
            let machine = world.machine(None);
            // Each connection queues by itself for what the steady link leaves of the line.
            let (id, rate, mut free_at) = (machine.id(), bits / 8.0 - 36e3, BTreeMap::new());
            let _line = world.tap(move |packet| {
                if packet.visit_asked().is_some() {
                    free_at.insert(packet.connection, Duration::ZERO);
                }
                if let Some(free_at) =
                    free_at.get_mut(&packet.connection).filter(|_| packet.to == id)
                {
                    packet.delay = free_at.saturating_sub(packet.at);
                    packet.drip = seconds(packet.bytes.len() as f64 / rate);
                    *free_at = packet.at + packet.delay + packet.drip;
                }
            });
            let client = cluster.visitor(machine, Lane::Reader, None, [4; 32]);
            client.ready().await;
            let guard = client.carrier().paths()[0][0];
            let wait = document.wait(&client).await;
            sleep(seconds(3.0)).await;
            assert_eq!(
                (step(&client), client.carrier().paths()[0][0]),
                (expected, guard),
                "{bits}"
            );
            wait
        })
    })
}

#[test]
fn b880_only_a_starved_guard_lowers_a_visits_step_and_the_client_says_so() {
    crate::in_parallel([None, Some(House::Middle), Some(House::Guard)], |starved| {
        World::run(5, async |world| {
            let cluster = start(&world);
            let client = cluster.visitor(world.machine(None), Lane::Reader, None, [1; 32]);
            let machines = match starved {
                Some(house) => cluster.house(*house).map(|it| &it.machine).collect(),
                None => vec![&client.machine],
            };
            for _ in 0..12 {
                sleep(seconds(0.12)).await;
                machines.iter().for_each(|it| it.pause());
                sleep(seconds(0.28)).await;
                machines.iter().for_each(|it| it.resume());
            }
            sleep(seconds(10.0)).await;
            let lane = step(&client).unwrap();
            assert_eq!(
                lane != due_step(&client),
                *starved == Some(House::Guard),
                "{starved:?}: {lane}"
            );
            assert!(client.carrier().down_rate() <= lane.down_rate() + Lane::Reader.down_rate());
        })
    });
}

#[test]
fn key_circuits_move_to_the_paths_of_a_newer_roster() {
    World::run(6, async |world| {
        let plan = ClusterSpec { servers: 12, newcomers: 12, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let (founders, newcomers) = cluster.servers.split_at(12);
        // Time for the newcomers to apply.
        sleep(cluster.plan.grace).await;
        for newcomer in newcomers {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        let client = visit(&cluster, Lane::Reader).await;
        for middle in founders.iter().filter(|it| it.member.house == House::Middle) {
            assert_eq!(cluster.order(Order::Revoke(middle.id())).await, 3);
        }
        sleep(cluster.plan.grace).await;
        let circuits = client.carrier().visit_circuits();
        let is_new = |id| newcomers.iter().any(|it| it.id() == id);
        assert!(circuits.len() == 2 && circuits.iter().all(|it| is_new(it.path()[1])));
    });
}

#[test]
fn a_publish_keeps_the_steady_pace() {
    let [steady, fast] = [false, true].map(|is_fast| {
        World::run(5, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (machine, pass) = (world.machine(None), Some(cluster.pass.clone()));
            let client = match is_fast {
                true => cluster.visitor(machine, Lane::Pocket, pass, [5; 32]),
                false => cluster.start_client(machine, Lane::Pocket, pass),
            };
            client.publish_bytes("memo", world.random_bytes(500)).await.unwrap();
            world.elapsed()
        })
    });
    assert!(fast > steady.mul_f64(0.9), "{fast:?} against {steady:?}");
}
