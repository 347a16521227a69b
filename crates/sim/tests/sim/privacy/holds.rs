//! A courier, the holders and a watcher of every line work out who fetches a large file.
//!
//! Its reader opens it in a visit, and then either holds `field` or restarts on `desk`. Real clients
//! teach the spies how soon after a change of lane the reads go on. The other clients of that lane
//! are a model. A score is the mean probability that the spies give to the true reader.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_client::carrier::paths;
use shelf_net::{
    errand::Errand,
    hold::{MARK, Span},
    roster::House,
};
use shelf_sim::{ClusterSpec, Conditions, World};
use tokio::time::sleep;

use super::{crowd::share_left, *};

/// Changes to the lane in each second, with 500 clients on it for two hours each.
const CHANGES: f64 = 500.0 / 7200.0;
/// A visit keeps a fetch off the steady circuits for this long at least.
const VISIT: f64 = 550.0;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Hold,
    Restart,
}

/// In seconds, from real clients.
struct Timing {
    /// From the mark to the change of lane. A restart keeps to no mark.
    late: f64,
    /// From that change until a courier had the next read.
    lag: f64,
}

fn timing(way: Way, seed: u64) -> Timing {
    World::run(seed, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let key = cluster.publish(&world.random_bytes(400_000)).await.unwrap();
        world.set_conditions(Conditions { delay: 36 * MS, ..Conditions::default() });
        let clock = cluster.servers[0].machine.host();
        let date = move || clock.unix_time().as_secs_f64();
        let reads = Arc::new(Mutex::new(Vec::new()));
        for courier in cluster.house(House::Courier) {
            let (reads, date) = (reads.clone(), date.clone());
            courier.set_onlooker(Arc::new(move |errand, answer| {
                let is_read = matches!((errand, answer), (Errand::Read { .. }, None));
                reads.lock().extend(is_read.then(&date));
            }));
        }
        let mark = next_mark(date() + 40.0);
        sleep(SECOND.mul_f64(mark - date() - world.rng().random_range(15.0..35.0))).await;
        let start = |lane| cluster.visitor(world.machine(None), lane, None, [seed as u8; 32]);
        let mut client = start(Lane::Reader);
        client.fetch_bytes(&key).await.unwrap();
        if way == Way::Hold {
            client.carrier().hold_field(Span::Hour).await.unwrap();
            while client.carrier().lane() != Lane::Field {
                sleep(20 * MS).await;
            }
        } else {
            client.machine.kill();
            client = start(Lane::Desk);
        }
        let changed_at = date();
        reads.lock().clear();
        client.fetch_bytes(&key).await.unwrap();
        let lag = reads.lock()[0] - changed_at;
        Timing { late: changed_at - mark, lag }
    })
}

fn next_mark(date: f64) -> f64 {
    (date / MARK.as_secs_f64()).ceil() * MARK.as_secs_f64()
}

/// What the watcher sees of a client that opens its file at `opened_at`: its start, and its change.
fn client(way: Way, timing: &Timing, opened_at: f64, rng: &mut StdRng) -> [f64; 2] {
    let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
    let chosen_at = opened_at + rng.random_range(5.0..30.0);
    let changed_at = if way == Way::Hold { next_mark(chosen_at) + timing.late } else { chosen_at };
    [opened_at - 20.0 * (0.9 * normal).exp(), changed_at]
}

/// The odds that a client opens a file so many seconds after its start.
fn odds_of_opening(after: f64) -> f64 {
    if after > 0.0 { (-((after / 20.0).ln() / 0.9).powi(2) / 2.0).exp() / after } else { 0.0 }
}

/// The middles on the fast lane leave `shares[0]` of its clients, and those of the steady circuits
/// that a fetch takes after its visit `shares[1]`.
fn score(way: Way, timings: &[Timing], shares: [f64; 2]) -> f64 {
    let lags = || timings.iter().map(|it| it.lag);
    let lags = lags().fold(f64::MAX, f64::min) - 0.1..lags().fold(0.0, f64::max) + 0.1;
    let mut rng = StdRng::seed_from_u64(1);
    let round = |_| {
        let opened_at = 6000.0 + rng.random_range(0.0..MARK.as_secs_f64());
        let timing = timings.choose(&mut rng).unwrap();
        let own = client(way, timing, opened_at, &mut rng);
        let odds = |[started_at, changed_at]: [f64; 2]| {
            let is_in_time = lags.contains(&(own[1] + timing.lag - changed_at));
            odds_of_opening(opened_at - started_at) * f64::from(is_in_time)
        };
        let share = if own[1] - own[0] > VISIT { shares[0].min(shares[1]) } else { shares[0] };
        let (mut rivals, mut at) = (0.0, opened_at - 1200.0);
        while at < opened_at + 1200.0 {
            at -= (-rng.random::<f64>()).ln_1p() / (CHANGES * share);
            rivals += odds(client(way, timings.choose(&mut rng).unwrap(), at, &mut rng));
        }
        odds(own) / (odds(own) + rivals)
    };
    (0..2000).map(round).sum::<f64>() / 2000.0
}

#[test]
fn a_hold_hides_its_reader_better_than_a_restart_on_desk() {
    let [holds, restarts] =
        [Way::Hold, Way::Restart].map(|way| crate::in_parallel(1..=6, |seed| timing(way, *seed)));
    let steady = share_left(3000, paths::paths, 200);
    let field = share_left(3000, paths::of_field, 2000);
    let hold = score(Way::Hold, &holds, [field, steady]);
    // A restart has a visit, which keeps the fetch off the steady middles for its burst alone.
    let restart = score(Way::Restart, &restarts, [steady; 2]);
    let marks_alone = score(Way::Hold, &holds, [steady; 2]);
    let middles_alone = score(Way::Restart, &restarts, [field, steady]);
    println!("hold {hold:.2}, restart {restart:.2}");
    println!("marks alone {marks_alone:.2}, middles alone {middles_alone:.2}");
    assert!(restart > 0.95, "the control went unseen");
    assert!(hold < restart / 2.0, "{hold}");
}
