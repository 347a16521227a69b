//! Lost packets must not mark a visit for spies that only listen. A courier knows which cells it
//! sent again, so the guard must not see its client's cells pause and then bunch (B800).

use shelf_net::lane::Lane;

use super::{sightings::Sighting, visitors::visits};
use crate::privacy::{
    SECOND,
    crowd::{self, NETWORKS, STARTS, Trial},
};

const BINS: usize = 14;
const BIN_SECONDS: f64 = 0.08;
const FIRST_LAG: f64 = -0.3;

type Lags = [f64; 2 * BINS];

/// How many more of the guard's jolts than usual follow the courier's losses, at each lag.
fn lags(guard: &Sighting, courier: &Sighting) -> Lags {
    let mut all = [0.0; 2 * BINS];
    for (counts, jolts) in all.chunks_mut(BINS).zip(&guard.jolts) {
        for lag in courier.lost.iter().flat_map(|at| jolts.iter().map(move |it| it - at)) {
            let bin = (lag - FIRST_LAG) / BIN_SECONDS;
            if (0.0..BINS as f64).contains(&bin) {
                counts.iter_mut().for_each(|it| *it -= 1.0 / BINS as f64);
                counts[bin as usize] += 1.0;
            }
        }
    }
    all
}

/// The probability that `weights` give each of the guards in `row`.
fn shares(row: &[Lags], weights: &Lags) -> Vec<f64> {
    let odds = |it: &Lags| it.iter().zip(weights).map(|(a, b)| a * b).sum::<f64>().exp();
    let odds = Vec::from_iter(row.iter().map(odds));
    let sum: f64 = odds.iter().sum();
    odds.iter().map(|it| it / sum).collect()
}

/// Logistic regression, on rows whose true guards are known.
fn learn(rows: &[(usize, &Vec<Lags>)]) -> Lags {
    (0..200).fold([0.0; 2 * BINS], |weights, _| {
        let mut next = weights.map(|it| it * 0.994);
        for (own, row) in rows {
            for (guard, share) in shares(row, &weights).into_iter().enumerate() {
                let step = 0.2 * (f64::from(guard == *own) - share) / rows.len() as f64;
                next.iter_mut().zip(&row[guard]).for_each(|(it, count)| *it += step * count);
            }
        }
        next
    })
}

/// The score at launch in the target's crowd, and the same with a stranger's notes in place of the
/// guard's. Each world is judged by what the others taught, from one tail of one courier.
fn play(lane: Lane, loss: f64) -> [f64; 2] {
    let games =
        visits(lane, (60, loss), (8, 4), SECOND * if lane == Lane::Pocket { 12 } else { 4 });
    let all = || games.iter().flatten().map(|it| &it.1);
    let rows = Vec::from_iter(all().map(|one| Vec::from_iter(all().map(|it| lags(it, one)))));
    let (each, count) = (games[0].len(), rows.len());
    let weights = Vec::from_iter((0..games.len()).map(|unseen| {
        learn(&Vec::from_iter(rows.iter().enumerate().filter(|it| it.0 / each != unseen)))
    }));
    [("the guard", 0), ("a stranger", each)].map(|(whose, shift)| {
        let trials = games.iter().flatten().enumerate().map(|(at, (trial, _))| {
            let share = shares(&rows[at], &weights[at / each])[(at + shift) % count];
            Trial { lift: share * count as f64, ..*trial }
        });
        let worlds = Vec::from_iter(Vec::from_iter(trials).chunks(each).map(<[_]>::to_vec));
        let scores = NETWORKS.map(|(clients, _)| crowd::scores(&worlds, clients * STARTS, 0.0));
        println!("{lane}, loss {loss}, {whose}: {scores:.4?}");
        scores[0][0]
    })
}

#[test]
#[ignore = "a full-size measurement"]
fn lost_packets_mark_no_visit_on_any_lane() {
    let cases = [(Lane::Reader, 0.005), (Lane::Reader, 0.001), (Lane::Pocket, 0.005)];
    for [own, strangers] in crate::in_parallel(cases, |&(lane, loss)| play(lane, loss)) {
        assert!(own <= 1.5 * strangers, "{own}, {strangers}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn lost_packets_tell_a_guard_no_more_than_a_stranger() {
    let [own, strangers] = play(Lane::Pocket, 0.005);
    assert!(own <= 1.5 * strangers, "{own} against {strangers}");
}
