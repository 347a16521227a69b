//! Guards that fail on purpose, to move their clients towards other spies (R9).

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use shelf_client::{
    Client,
    carrier::paths::{PATHS_PER_GUARD, day, guards, paths},
};
use shelf_net::{host::Purpose, identity::ServerId, lane::Lane, roster::House};
use shelf_sim::{Cluster, ClusterSpec, Conditions, Machine, World};
use tokio::time::sleep;

use super::{MS, SECOND, client};

/// A tenth of each house.
const SPIES: usize = 2;

fn fleet(world: &World) -> Cluster {
    Cluster::start(
        world,
        ClusterSpec { servers: 30 * SPIES, slots: 8, seed_stripes: 0, ..ClusterSpec::default() },
    )
}

/// A client whose first guard is `guard`.
fn client_of(cluster: &Cluster, guard: ServerId, rng: &mut StdRng) -> (Machine, Client) {
    let roster = cluster.servers[0].directory().current();
    let starts_there = |secret: &_| guards(secret, &roster, Lane::Reader)[0].contact.id == guard;
    let secret = std::iter::repeat_with(|| rng.random()).find(starts_there).unwrap();
    client(cluster, Lane::Reader, secret, None)
}

#[derive(Debug)]
struct Steered {
    /// Of its clients' circuit time, how much ran through the guard and a spying middle.
    share: f64,
    /// The most middles behind that guard that any one client ran.
    paths_max: usize,
}

/// With `redraws`, the control, a client that has had to leave its guard draws new paths to it.
fn steer(seed: u64, clients: usize, seconds: usize, refuses: bool, redraws: bool) -> Steered {
    World::run(seed, async |world| {
        let (cluster, mut rng) = (fleet(&world), world.rng());
        let (guard, roster) = (&cluster.servers[0], cluster.servers[0].directory().current());
        let spies: Vec<_> =
            roster.neighbours(&guard.id())[..SPIES].iter().map(|it| it.id()).collect();
        let friends: Vec<_> = spies.iter().map(|id| cluster.server(id).machine.id()).collect();
        let from = guard.machine.id();
        let _refusals = world.tap(move |packet| {
            let is_onward = packet.from == from && packet.purpose == Some(Purpose::RelayLink);
            packet.reset = refuses && is_onward && !friends.contains(&packet.to);
        });
        let mut crowd: Vec<_> =
            (0..clients).map(|_| client_of(&cluster, guard.id(), &mut rng)).collect();
        let (mut used, mut spied, mut all) = (vec![BTreeSet::new(); clients], 0, 0);
        for second in 1..=seconds {
            sleep(SECOND).await;
            for (member, used) in crowd.iter_mut().zip(&mut used) {
                let paths = member.1.carrier().paths();
                let through: Vec<_> = paths.iter().filter(|path| path[0] == guard.id()).collect();
                if second > seconds / 2 {
                    spied += through.iter().filter(|path| spies.contains(&path[1])).count();
                    all += paths.len();
                }
                used.extend(through.iter().map(|path| path[1]));
                if redraws && second % 3 == 0 && through.is_empty() {
                    member.0.kill();
                    *member = client_of(&cluster, guard.id(), &mut rng);
                }
            }
        }
        let paths_max = used.iter().map(BTreeSet::len).max().unwrap();
        Steered { share: spied as f64 / all as f64, paths_max }
    })
}

#[test]
fn a_guard_that_refuses_honest_middles_gains_little() {
    let (product, control) = (steer(1, 16, 60, true, false), steer(1, 16, 60, true, true));
    assert!(product.share < 0.3 && product.paths_max <= PATHS_PER_GUARD, "{product:?}");
    assert!(control.share > 0.4, "{control:?}");
}

#[test]
#[ignore = "a full-size measurement"]
fn where_paths_end_up() {
    let [honest, refusing, control] = [(false, false), (true, false), (true, true)]
        .map(|(refuses, redraws)| steer(2, 300, 300, refuses, redraws));
    println!("honest guard {honest:?}\nrefusing guard {refusing:?}\ncontrol {control:?}");
    assert!(refusing.share < honest.share + 0.05 && control.share > 0.5);
}

/// How many guards a client dials in ten minutes, when each hangs up on it within two seconds.
fn guards_dialled(redraws: bool) -> usize {
    World::run(3, async |world| {
        let (cluster, mut rng) = (fleet(&world), world.rng());
        let dialled = Arc::new(Mutex::new(BTreeSet::new()));
        let noted = dialled.clone();
        let _failures = world.tap(move |packet| {
            if packet.purpose == Some(Purpose::ClientLink) && packet.from_dialler {
                noted.lock().insert(packet.to);
                packet.reset = packet.at.as_secs() % 2 == 0;
            }
        });
        let mut secret = rng.random();
        for _ in 0..5 {
            let (machine, _client) = client(&cluster, Lane::Reader, secret, None);
            sleep(120 * SECOND).await;
            machine.kill();
            secret = if redraws { rng.random() } else { secret };
        }
        let dialled = dialled.lock();
        cluster.house(House::Guard).filter(|it| dialled.contains(&it.machine.id())).count()
    })
}

#[test]
fn failures_and_restarts_do_not_walk_a_client_off_its_eight_guards() {
    let (product, control) = (guards_dialled(false), guards_dialled(true));
    println!("{product} guards dialled, and {control} by the control");
    assert!(product == 8 && control > 12);
}

/// Whether a reader's links change when the middles of its running legs fail at once, with those of
/// all its other paths but the ones that `spared` numbers, from 0 to 3.
fn links_change(seed: u64, spared: &[usize]) -> bool {
    World::run(seed, async |world| {
        world.set_conditions(Conditions { delay: 40 * MS, ..Conditions::default() });
        let (cluster, secret) = (fleet(&world), world.rng().random());
        let (machine, reader) = client(&cluster, Lane::Reader, secret, None);
        sleep(SECOND * (20 + 3 * seed as u32)).await;
        let roster = cluster.servers[0].directory().current();
        let guard = guards(&secret, &roster, Lane::Reader)[0];
        let all = paths(&secret, &roster, &guard, day(&secret, machine.host().unix_time()));
        let (running, others): (Vec<_>, Vec<_>) = all
            .iter()
            .map(|path| path.middle)
            .partition(|it| reader.carrier().paths().concat().contains(it));
        assert_eq!((running.len(), others.len()), (2, 4));

        let links = world.record(|packet| packet.purpose == Some(Purpose::ClientLink));
        let shapes = || -> BTreeSet<_> {
            links.take().iter().map(|it| (it.connection, it.from_dialler, it.bytes.len())).collect()
        };
        sleep(SECOND).await;
        let before = shapes();
        let others = others.iter().enumerate().filter(|(index, _)| !spared.contains(index));
        for middle in running.iter().chain(others.map(|(_, middle)| middle)) {
            match seed % 2 {
                0 => cluster.server(middle).kill(),
                _ => cluster.server(middle).machine.pause(),
            }
        }
        sleep(45 * SECOND).await;
        assert_eq!(reader.carrier().status().circuits, 2);
        shapes() != before
    })
}

#[test]
fn any_four_of_six_middles_can_fail_at_once_and_leave_the_links_as_they_were() {
    let pairs = (0..4).flat_map(|one| (0..one).map(move |other| [one, other]));
    for (seed, spared) in (0..12).zip(pairs.flat_map(|pair| [pair, pair])) {
        assert!(!links_change(seed, &spared), "seed {seed}");
    }
    // The control, and the limit: a guard that lets only a spy's path work must be left (R9).
    assert!(links_change(0, &[0]) && links_change(1, &[3]));
}
