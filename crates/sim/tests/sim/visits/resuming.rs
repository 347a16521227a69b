//! A visit's spare legs outlive its guard.

use std::collections::BTreeSet;

use shelf_circuit::tether::RESUMABLE_FOR;
use shelf_client::carrier::paths;
use shelf_net::{
    identity::ServerId,
    roster::House,
    visit::{MARK, NOTICE},
};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

/// By then a visitor's spares have their standbys.
const SETTLED: Duration = Duration::from_secs(10);

fn start(world: &World, servers: usize, zones: Option<usize>) -> Cluster {
    let grace = seconds(900.0);
    Cluster::start(world, ClusterSpec { servers, zones, grace, ..ClusterSpec::default() })
}

fn guard_of(client: &SimClient) -> ServerId {
    client.carrier().paths()[0][0]
}

fn visit_paths(client: &SimClient) -> Vec<[ServerId; 3]> {
    client.carrier().visit_circuits().iter().map(|it| it.path()).collect()
}

/// A secret whose first three guards are not among the ushers behind its first.
fn secret_with_ushers_apart(cluster: &Cluster) -> [u8; 32] {
    let roster = cluster.servers[0].directory().current();
    let date = cluster.servers[0].machine.host().unix_time();
    let is_apart = |secret: &[u8; 32]| {
        let guards = paths::guards(secret, &roster, Lane::Reader);
        let all = paths::of_visit(secret, &roster, &guards[0], paths::day(secret, date));
        all.iter().all(|path| guards[..3].iter().all(|it| Some(it.contact.id) != path.usher))
    };
    std::iter::repeat_with(|| cluster.world.rng().random()).find(is_apart).unwrap()
}

#[test]
fn a_failed_guard_costs_a_fetch_no_new_handshakes() {
    for time in [SETTLED, 2 * MARK] {
        fail_two_guards(async |_| sleep(time).await);
    }
}

/// Standbys are replaced with smaller ones between a step's notice and its mark.
#[test]
fn nor_does_a_guard_that_fails_while_a_step_is_announced() {
    fail_two_guards(async |client| {
        while step(client).is_none() {
            sleep(seconds(0.1)).await;
        }
        let burst = steps(Lane::Reader).next().unwrap();
        let after_burst = steps(Lane::Reader).last().unwrap().until - burst.until;
        let burst_left = client.carrier().visit().unwrap().time_left() - after_burst;
        sleep(burst_left - NOTICE).await;
        assert_eq!(step(client), Some(burst.lane));
    });
}

/// After `wait_first` and a calm fetch, two guards in turn fail as a fetch begins.
/// New legs would add 2.4 s after a killed guard, and 2.9 s after a frozen one.
fn fail_two_guards(wait_first: impl AsyncFn(&SimClient) + Sync) {
    crate::in_parallel([(true, 1.5), (false, 1.9)], |&(is_killed, added_max)| {
        World::run(1, async |world| {
            let cluster = start(&world, 45, None);
            let document = Document::publish(&cluster, 100_000).await;
            go_wide(&world);
            let secret = secret_with_ushers_apart(&cluster);
            let client = cluster.visitor(world.machine(None), Lane::Reader, None, secret);
            wait_first(&client).await;
            let calm = document.wait(&client).await;
            for _ in 0..2 {
                let guard = &cluster.server(&guard_of(&client)).machine;
                if is_killed {
                    guard.kill()
                } else {
                    guard.pause()
                }
                let wait = document.wait(&client).await;
                assert!(wait < calm + seconds(added_max), "{wait:?} against {calm:?}");
                sleep(SETTLED).await;
                assert!(visit_paths(&client).iter().all(|it| it[0] == guard_of(&client)));
            }
        })
    });
}

#[test]
fn no_leg_comes_with_a_server_that_its_new_guards_provider_could_watch() {
    World::run(2, async |world| {
        let cluster = start(&world, 54, Some(3));
        let roster = cluster.servers[0].directory().current();
        let zone = |id| roster.member(&id).unwrap().zone;
        let mut changes_of_zone = 0;
        for _ in 0..12 {
            let client = visit(&cluster, Lane::Pocket).await;
            sleep(SETTLED).await;
            let old = guard_of(&client);
            cluster.server(&old).machine.pause();
            let mut seen = BTreeSet::new();
            for _ in 0..100 {
                sleep(seconds(0.1)).await;
                seen.extend(visit_paths(&client).into_iter().filter(|it| it[0] != old));
            }
            assert!(!seen.is_empty());
            for [guard, middle, courier] in seen {
                assert!(![zone(middle), zone(courier)].contains(&zone(guard)));
            }
            changes_of_zone += usize::from(zone(guard_of(&client)) != zone(old));
            client.machine.kill();
            cluster.server(&old).machine.resume();
        }
        assert!(changes_of_zone >= 3);
    });
}

#[test]
fn an_usher_keeps_only_spare_legs_and_only_for_a_while() {
    crate::in_parallel([true, false], |&is_guard_lost| {
        World::run(3, async |world| {
            let cluster = start(&world, 24, None);
            let client = visit(&cluster, Lane::Reader).await;
            sleep(SETTLED).await;
            let guard = guard_of(&client);
            let ushered = || {
                let others = cluster.house(House::Guard).filter(|it| it.id() != guard);
                others.map(|it| it.metric("circuits") as usize).sum::<usize>()
            };
            let before = ushered();
            client.machine.kill();
            if is_guard_lost {
                cluster.server(&guard).kill();
            }
            sleep(seconds(1.0)).await;
            assert!(before > 2 && ushered() == before - 2, "{} of {before}", ushered());
            sleep(RESUMABLE_FOR).await;
            assert_eq!(ushered(), 0);
        })
    });
}
