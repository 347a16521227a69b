//! Servers that only listen, with no watcher of the lines, work out which visitor asked for a file.
//!
//! All that they see comes from real visits. The other visitors are a model, as in [`crowd`]. A score
//! is the mean probability that the spies give to the true reader.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use shelf_net::{errand::Errand, lane::Lane, roster::House};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World};
use tokio::time::sleep;

use super::sightings::{CLUES, Log, Sighting};
use crate::privacy::{
    MS, SECOND,
    crowd::{self, MIX, NETWORKS, STARTS, Trial},
};

/// The share of the servers that spy together.
const SPIES: f64 = 0.1;
/// Two times that are this near, in seconds, count as alike.
const NEAR: f64 = 0.012;

pub type Games = Vec<Vec<(Trial, Sighting)>>;

/// Round trips take 80 ms on average, and up to `spread` ms more or less.
pub fn visits(
    lane: Lane,
    (spread, loss): (u32, f64),
    size: (usize, usize),
    stay: Duration,
) -> Games {
    crate::in_parallel(1..5, |seed| {
        World::run(*seed, async |world| {
            let spec = ClusterSpec { servers: 48, slots: 60, ..ClusterSpec::default() };
            let _losses = (loss > 0.0).then(|| world.lose_packets(80 * MS, loss));
            let (cluster, log) = (Cluster::start(&world, spec), Log::start(&world));
            let (delay, spread, jitter) = (MS * (40 - spread / 2), MS * spread, 6 * MS);
            let conditions = Conditions { delay, spread, jitter, ..Conditions::default() };
            let trials = crowd::visits(&cluster, conditions, lane, size, stay).await;
            trials.into_iter().map(|trial| (trial, log.sighting(&cluster, &trial))).collect()
        })
    })
}

/// By how much the guard's nearest time for `clue` misses the courier's.
fn miss(clue: usize, guard: &Sighting, courier: &Sighting) -> f64 {
    let misses = guard.guard[clue].iter().map(|at| at - courier.courier[clue]);
    misses.min_by(|one, other| one.abs().total_cmp(&other.abs())).unwrap_or(100.0)
}

/// The trials of each world, each with how far `clues` lift its guard's client above the other
/// trials' clients. The odds of a miss are learnt in the other worlds.
fn lifted(games: &Games, clues: &[usize]) -> Vec<Vec<Trial>> {
    let all = Vec::from_iter(games.iter().flatten().map(|it| &it.1));
    let of_world = |unseen: usize| {
        let known = games.iter().enumerate().filter(|it| it.0 != unseen).flat_map(|it| it.1);
        let known = Vec::from_iter(known.map(|it| &it.1));
        let learnt = Vec::from_iter(clues.iter().map(|&clue| {
            let pairs = known.iter().flat_map(|one| known.iter().map(|it| miss(clue, one, it)));
            let mut misses =
                [known.iter().map(|it| miss(clue, it, it)).collect(), Vec::from_iter(pairs)];
            misses.iter_mut().for_each(|it| it.sort_by(f64::total_cmp));
            (clue, misses)
        }));
        let odds = |guard: &Sighting, courier: &Sighting| -> f64 {
            let of_clue = |(clue, misses): &(usize, [Vec<f64>; 2])| {
                let miss = miss(*clue, guard, courier);
                let [own, any] = misses.each_ref().map(|all| {
                    let [from, to] =
                        [-NEAR, NEAR].map(|by| all.partition_point(|it| *it < miss + by));
                    (to - from) as f64
                });
                (own + 0.5) / (any / known.len() as f64 + 0.5)
            };
            learnt.iter().map(of_clue).product()
        };
        Vec::from_iter(games[unseen].iter().map(|(trial, seen)| {
            let mean = all.iter().map(|it| odds(it, seen)).sum::<f64>() / all.len() as f64;
            Trial { lift: odds(seen, seen) / mean, ..*trial }
        }))
    };
    (0..games.len()).map(of_world).collect()
}

/// The chance that a spy is among the couriers of a megabyte.
fn spying_courier() -> f64 {
    World::run(5, async |world| {
        let spec = ClusterSpec { servers: 30, slots: 100, ..ClusterSpec::default() };
        let (cluster, asked) =
            (Cluster::start(&world, spec), Arc::new(Mutex::new(BTreeSet::new())));
        let key = cluster.publish(&world.random_bytes(1 << 20)).await.unwrap();
        for courier in cluster.house(House::Courier) {
            let (asked, id) = (asked.clone(), courier.id());
            courier.set_onlooker(Arc::new(move |errand, _| {
                asked.lock().extend(matches!(errand, Errand::Read { .. }).then_some(id));
            }));
        }
        world.set_conditions(Conditions { delay: 36 * MS, ..Conditions::default() });
        let (mut rng, mut sum) = (world.rng(), 0.0);
        let client = cluster.visitor(world.machine(None), Lane::Reader, None, rng.random());
        for _ in 0..12 {
            sleep(SECOND.mul_f64(rng.random_range(4.0..8.0))).await;
            client.fetch_bytes(&key).await.unwrap();
            sum += any_spy(std::mem::take(&mut *asked.lock()).len());
        }
        sum / 12.0
    })
}

fn any_spy(servers: usize) -> f64 {
    1.0 - (1.0 - SPIES).powi(servers as i32)
}

/// Returns, at the target's crowd and then for the control, the scores of a guard with a courier, at
/// launch and for a pasted key, and that of a spying tenth. The control tells the guard the middle.
fn play(lane: Lane, spread: u32, size: (usize, usize)) -> [[f64; 3]; 2] {
    let (games, courier) = (visits(lane, (spread, 0.0), size, Duration::ZERO), spying_courier());
    for (clue, name) in CLUES.iter().enumerate() {
        let trials = lifted(&games, &[clue]).concat();
        let lift = trials.iter().map(|it| it.lift).sum::<f64>() / trials.len() as f64;
        println!("{name}: {lift:.2}");
        assert!(clue < CLUES.len() - 1 || spread == 0 || lift > 2.5, "the control went unseen");
    }
    let (by_time, by_clues) =
        (lifted(&games, &[]), lifted(&games, &Vec::from_iter(0..CLUES.len() - 1)));
    let all = NETWORKS.map(|(clients, servers)| {
        let score = |is_told: bool| {
            let mut worlds = by_clues.clone();
            for (trial, (_, seen)) in worlds.iter_mut().flatten().zip(games.iter().flatten()) {
                if is_told || seen.names_middle {
                    trial.lift = f64::from(servers / 3);
                }
            }
            crowd::scores(&worlds, clients * STARTS, 0.0)
        };
        let ([real, told], unaided) =
            ([false, true].map(score), crowd::scores(&by_time, clients * STARTS, 0.0)[1]);
        // Some spy holds a block, and so knows the time and the couriers. Only a guard knows a
        // client. With the middle it is taken to be certain, and an usher tells it the middle.
        // A visitor has no warm guards, which the last game here checks.
        let tenth = |pair: f64| {
            let pair = SPIES * told[1] + (1.0 - SPIES) * pair;
            SPIES * (SPIES + (1.0 - SPIES) * (courier * pair + (1.0 - courier) * unaided))
        };
        let scores = [real, told].map(|[launch, pasted]| [launch, pasted, tenth(pasted)]);
        println!(
            "{lane} at 80 ± {spread} ms, {clients}: {:.4?}, control {:.4?}",
            scores[0], scores[1]
        );
        scores
    });
    all[0]
}

fn check([[launch, pasted, tenth], control]: [[f64; 3]; 2]) {
    let visitor = (launch * MIX[0] + pasted * MIX[1]) / (MIX[0] + MIX[1]);
    assert!(visitor <= 0.02 && tenth <= 0.015, "{visitor}, {tenth}");
    assert!(control[0] > 0.8 && control[2] > 1.3 * tenth, "the control went unseen");
}

#[test]
fn a_guard_and_a_courier_that_only_listen_do_not_name_a_visitor() {
    check(play(Lane::Pocket, 60, (6, 8)));
}

#[test]
#[ignore = "a full-size measurement"]
fn many_visits_at_the_top_rate() {
    [0, 60].map(|spread| play(Lane::Reader, spread, (8, 16))).into_iter().for_each(check);
}

/// Any guard that a client dials knows its address, and when it came and went. So does the middle,
/// but for the address. Rivals stay for three minutes on average. In the control, every visitor
/// dials its warm guards with its first.
#[test]
fn b801_no_other_guard_helps_the_middle_to_name_a_visitor_who_quits() {
    let games = visits(Lane::Pocket, (60, 0.0), (6, 3), SECOND);
    let all = Vec::from_iter(games.iter().flatten().map(|it| &it.1));
    let seen = Vec::from_iter(all.iter().filter(|it| !it.middle_lags.iter().any(|it| it.is_nan())));
    let shares = [seen.iter().filter(|it| it.has_other_guard).count(), seen.len()]
        .map(|count| count as f64 / all.len() as f64);
    let [came, went] = [0, 1].map(|end| {
        let all = || seen.iter().map(|it| it.middle_lags[end]);
        all().fold(f64::MIN, f64::max) - all().fold(f64::MAX, f64::min)
    });
    println!("{shares:.2?} seen to come within {came:.2} s, and to go within {went:.2} s");
    for (clients, _) in NETWORKS {
        let rivals = clients * STARTS * came * went / 180.0;
        let [real, control] = shares.map(|share| share * -(-rivals).exp_m1() / rivals);
        println!("{clients}: {real:.3}, control {control:.3}");
        assert!(real < 0.02, "{real}");
        assert!(control > 0.6, "the control went unseen");
    }
}
