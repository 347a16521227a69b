//! When a visitor's reads go round its usher, and how far a guard can choose the usher.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use rand::Rng;
use shelf_client::carrier::paths;
use shelf_net::{errand::Errand, host::Purpose, lane::Lane, roster::House};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World};
use tokio::time::{Instant, sleep};

use crate::privacy::{MS, SECOND, stripes};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    Calm,
    FrozenGuard,
    FrozenUsher,
    KilledUsher,
    FrozenMiddle,
    NoUshers,
    FrozenUshers,
    Pass,
}

fn fleet(world: &World) -> Cluster {
    world.set_conditions(Conditions { delay: 36 * MS, ..Conditions::default() });
    Cluster::start(world, ClusterSpec { servers: 33, slots: 60, ..ClusterSpec::default() })
}

/// Of a visitor's fetches in the 20 s after `case`, how many were read by a courier that had none
/// of the visit's tails, and how many there were.
fn steady_fetches(seed: u64, case: Case) -> [usize; 2] {
    World::run(seed, async |world| {
        let (cluster, secret) = (fleet(&world), world.rng().random());
        let key = cluster.publish(&world.random_bytes(900)).await.unwrap();
        let asked = Arc::new(Mutex::new(BTreeSet::new()));
        for courier in cluster.house(House::Courier) {
            let (asked, id, name) = (asked.clone(), courier.id(), stripes(&key));
            courier.set_onlooker(Arc::new(move |errand, answer| {
                let is_ours = matches!(errand, Errand::Read { stripes, .. } if *stripes == name);
                asked.lock().extend((is_ours && answer.is_none()).then_some(id));
            }));
        }
        let pass = (case == Case::Pass).then(|| cluster.pass.clone());
        let client = cluster.visitor(world.machine(None), Lane::Reader, pass, secret);
        sleep(8 * SECOND).await;
        let roster = client.carrier().directory().current();
        let guard = paths::guards(&secret, &roster, Lane::Reader)[0];
        let day = paths::day(&secret, client.machine.host().unix_time());
        let all = paths::of_visit(&secret, &roster, &guard, day);
        let usher = |path: &paths::Path| cluster.server(&path.usher.unwrap());
        match case {
            Case::Calm | Case::Pass => {}
            Case::FrozenGuard => cluster.server(&guard.contact.id).machine.pause(),
            Case::FrozenUsher => usher(&all[0]).machine.pause(),
            Case::KilledUsher => usher(&all[0]).kill(),
            Case::FrozenMiddle => cluster.server(&all[0].middle).machine.pause(),
            Case::NoUshers => all.iter().for_each(|it| usher(it).machine.kill()),
            Case::FrozenUshers => all.iter().for_each(|it| usher(it).machine.pause()),
        }
        let (until, mut counts) = (Instant::now() + 20 * SECOND, [0; 2]);
        while Instant::now() < until {
            let mut ushered = BTreeSet::new();
            let watch = async {
                loop {
                    ushered.extend(client.carrier().visit_circuits().iter().map(|it| it.path()[2]));
                    sleep(20 * MS).await;
                }
            };
            tokio::select! { biased; () = watch => {} it = client.fetch_bytes(&key) => drop(it.unwrap()) }
            sleep(SECOND).await;
            counts[0] += usize::from(!std::mem::take(&mut *asked.lock()).is_subset(&ushered));
            counts[1] += 1;
        }
        counts
    })
}

#[test]
fn b802_neither_one_failure_nor_that_of_all_ushers_takes_a_visitors_reads_round_the_usher() {
    use Case::*;
    let cases =
        [Calm, FrozenGuard, FrozenUsher, KilledUsher, FrozenMiddle, NoUshers, FrozenUshers, Pass];
    let strays = cases.map(|case| {
        let counts = crate::in_parallel(1..4, |seed| steady_fetches(*seed, case));
        println!("{case:?}: {counts:?}");
        counts.iter().any(|it| it[0] > 0)
    });
    assert_eq!(strays, cases.map(|it| it == Pass));
}

#[test]
#[should_panic(expected = "B802:")]
fn known_bug_b802_a_reader_with_a_pass_has_an_usher() {
    assert_eq!(steady_fetches(1, Case::Pass)[0], 0, "B802: it read on steady circuits");
}

#[test]
fn b803_b2201_ushers_and_middles_avoid_their_guards_zone_and_do_not_all_share_another() {
    World::run(1, async |world| {
        let spec = ClusterSpec { servers: 54, zones: Some(3), ..ClusterSpec::default() };
        let roster = Cluster::start(&world, spec).servers[0].directory().current();
        let zone = |id| roster.member(&id).unwrap().zone;
        for secret in (0..=u8::MAX).map(|it| [it; 32]) {
            let guard = paths::guards(&secret, &roster, Lane::Reader)[0];
            let all = paths::of_visit(&secret, &roster, &guard, 0);
            for hop in 0..2 {
                let hops = all.iter().map(|it| [it.usher.unwrap(), it.middle][hop]);
                let zones = Vec::from_iter(hops.map(zone));
                assert!(!zones.contains(&zone(guard.contact.id)), "hop {hop}");
                assert!(zones.iter().any(|it| *it != zones[0]));
            }
        }
    });
}

#[test]
fn b2540_steady_middles_and_fallbacks_avoid_their_guards_zone_and_outlast_any_other() {
    crate::in_parallel([2, 3, 6], |&zones| {
        World::run(1, async |world| {
            let spec = ClusterSpec { servers: 54, zones: Some(zones), ..ClusterSpec::default() };
            let roster = Cluster::start(&world, spec).servers[0].directory().current();
            let zone = |id| roster.member(&id).unwrap().zone;
            for secret in (0..=u8::MAX).map(|it| [it; 32]) {
                let guard = paths::guards(&secret, &roster, Lane::Reader)[0];
                let steady = paths::paths(&secret, &roster, &guard, 0);
                let zones = Vec::from_iter(steady.iter().map(|it| zone(it.middle)));
                assert!(zones.iter().any(|it| *it != zones[0]));
                let reserve =
                    zones[..5].iter().all(|it| *it == zones[0]).then_some(steady[5].middle);
                for path in [steady, paths::fallbacks(&secret, &roster, &guard, 0)].concat() {
                    let is_near = zone(path.middle) == zone(guard.contact.id);
                    assert!(!is_near || Some(path.middle) == reserve, "B2540");
                }
            }
        })
    });
}

/// The guard lets visits reach only one of the ten other guards.
#[test]
fn a_guard_can_steer_a_visit_only_among_three_ushers() {
    World::run(1, async |world| {
        let (cluster, mut rng) = (fleet(&world), world.rng());
        let (guard, roster) = (&cluster.servers[0], cluster.servers[0].directory().current());
        let guards = Vec::from_iter(cluster.house(House::Guard).map(|it| it.machine.id()));
        let _refusals = world.tap(move |packet| {
            let is_onward = packet.from == guards[0] && packet.purpose == Some(Purpose::RelayLink);
            packet.reset = is_onward && guards[2..].contains(&packet.to);
        });
        let first = |secret: &_| paths::guards(secret, &roster, Lane::Pocket)[0];
        let secrets = std::iter::repeat_with(|| rng.random());
        let secrets = secrets.filter(|it| first(it).contact.id == guard.id()).take(60);
        let visitor = |it| (it, cluster.visitor(world.machine(None), Lane::Pocket, None, it));
        let crowd = Vec::from_iter(secrets.map(visitor));
        sleep(20 * SECOND).await;
        let (friend, mut steered) = (Some(cluster.servers[3].id()), 0);
        for (secret, client) in &crowd {
            if client.carrier().visit_circuits().iter().any(|it| it.path()[0] == guard.id()) {
                let day = paths::day(secret, client.machine.host().unix_time());
                let all = paths::of_visit(secret, &roster, &first(secret), day);
                let ushers = BTreeSet::from_iter(all.iter().map(|it| it.usher));
                assert!(ushers.len() == 3 && ushers.contains(&friend));
                steered += 1;
            }
        }
        println!("{steered} of {} visits run through the guard's friend", crowd.len());
        assert!((7..30).contains(&steered));
    });
}
