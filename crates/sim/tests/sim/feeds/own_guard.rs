//! A guard follows a feed, holds up its clients' uplinks, and tries to tell which of them posts.
//!
//! It gives each client a random schedule of stalls. One client posts 20 times. The guard then
//! ranks that client's schedule among 1,000 others by how well each fits what it saw.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use shelf_net::{
    errand::Errand,
    lane::Lane,
    notices::{FeedErrand, ReleaseTimes},
    proposals::{PostErrand, seats},
    roster::House,
    rpc::Call,
};
use shelf_server::notices::Propose;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{SECOND, User, new_feed, record_errands};
use crate::in_parallel;

const POSTS: usize = 20;
const DECOYS: u64 = 1000;
/// Longer stalls drive a client to another guard.
const STALL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Spy {
    /// Sees only the release times. Before half of them it stalls a client for two seconds in every three.
    Alone,
    /// Also runs one of the feed's seats, and notes when each step of a post arrives there. It
    /// stalls a client in half of all two-second slots.
    WithSeat,
    /// Has a seat too, and knows of the moments. Before half of them it stalls a client for two
    /// seconds in every three, to push its steps on to the next.
    Steering,
    /// The control: like `WithSeat`, but it is told when each step reaches the courier.
    WithCourier,
}

/// A client's schedule: a coin for each slot of time.
fn coin(schedule: u64, slot: u64) -> bool {
    blake3::hash(&[schedule.to_le_bytes(), slot.to_le_bytes()].concat()).as_bytes()[0] & 1 == 1
}

/// The share of the decoys that the poster's schedule outranks, and whether the poster stayed.
async fn trial(world: World, spy: Spy, period: Duration) -> (f64, bool) {
    let cluster = Cluster::start(
        &world,
        ClusterSpec { grace: period, slots: 1000, ..ClusterSpec::default() },
    );
    let (feed, mut rng) = (new_feed(&world, "Lantern"), world.rng());
    let reporter = User::reporter(&cluster, Lane::Reader).await;
    let key = cluster.publish(&world.random_bytes(1000)).await.unwrap();
    reporter.post(&feed, "Before", &key).await;

    let guard = || cluster.server(&reporter.client.carrier().paths()[0][0]).machine.id();
    // A courier's call to itself would pass no tap.
    let seats = seats(&reporter.client.carrier().directory().current(), feed.address().id());
    let seat = seats.0.iter().find(|it| it.house == House::Middle).unwrap();
    let (spying, seat) = (guard(), cluster.server(&seat.id()).machine.id());
    let (suspect, schedule, start) =
        (reporter.client.machine.id(), rng.random::<u64>(), reporter.now() - world.elapsed());
    let release_times = ReleaseTimes::of(&cluster.network.network, feed.address().id());
    // A step goes at the first moment that is a second or two away, and the last step at the next.
    let moment_of = move |time: u64| release_times.next_moment(time + 2);
    let release_time_of = move |time: u64| release_times.next(moment_of(time) + 1);
    let (arrivals, errands) = (Arc::new(Mutex::new(Vec::new())), record_errands(&cluster));
    let seen = arrivals.clone();
    let _tap = world.tap(move |packet| {
        let time = start + packet.at;
        let (slot, is_uplink) =
            (time.as_secs() / STALL.as_secs(), (packet.from, packet.to) == (suspect, spying));
        let cycle = Duration::from_secs(time.as_secs() / 3 * 3);
        let stalled_until = match spy {
            Spy::Alone => coin(schedule, release_time_of(time.as_secs())).then(|| cycle + STALL),
            Spy::Steering => coin(schedule, moment_of(time.as_secs())).then(|| cycle + STALL),
            Spy::WithSeat | Spy::WithCourier => (slot % 2 == u64::from(coin(schedule, slot / 2)))
                .then(|| Duration::from_secs((slot + 1) * STALL.as_secs())),
        };
        if is_uplink {
            packet.delay += stalled_until.unwrap_or(time).saturating_sub(time);
        } else if packet.to == seat && packet.call_kind() == Some(Propose::KIND) {
            seen.lock().push(time);
        }
    });

    // Each post begins at a random point between two of the times that the spy can tell apart.
    let rest_max = if spy == Spy::Alone { 2 * period } else { release_times.moment_gap() };
    let mut appeared = Vec::new();
    for number in 0..POSTS {
        sleep(rng.random_range(Duration::ZERO..rest_max)).await;
        appeared.push(reporter.post(&feed, &format!("Story {number}"), &key).await.edition);
    }
    let mut times = Vec::from_iter(arrivals.lock().iter().map(Duration::as_secs));
    assert!(times.len() >= POSTS);
    assert!(
        times.iter().all(|time| release_times.next_moment(*time) == *time),
        "a step came between moments"
    );
    if spy == Spy::WithCourier {
        let errands = errands.lock();
        let steps = errands
            .iter()
            .filter(|it| matches!(it.2, Errand::Feed(FeedErrand::Propose(PostErrand::Submit(_)))));
        times = steps.map(|(at, ..)| (reporter.now() - at.elapsed()).as_secs()).collect();
    }
    // A post should come more often where the client was left alone.
    let fit = |schedule: u64| match spy {
        Spy::Alone => {
            appeared.iter().filter(|release_time| !coin(schedule, **release_time)).count()
        }
        Spy::Steering => times.iter().filter(|moment| !coin(schedule, **moment)).count(),
        Spy::WithSeat | Spy::WithCourier => {
            let slots = times.iter().map(|time| time / STALL.as_secs());
            slots.filter(|slot| slot % 2 != u64::from(coin(schedule, slot / 2))).count()
        }
    };
    let wins = (0..DECOYS).map(|decoy| (fit(schedule).cmp(&fit(decoy)) as i32 + 1) as f64 / 2.0);
    (wins.sum::<f64>() / DECOYS as f64, guard() == spying)
}

/// The mean of the trials' shares: 0.5 is chance.
fn play(spy: Spy, period: Duration, seeds: std::ops::Range<u64>) -> f64 {
    let trials =
        in_parallel(seeds, |&seed| World::run(seed, async |world| trial(world, spy, period).await));
    let auc = trials.iter().map(|trial| trial.0).sum::<f64>() / trials.len() as f64;
    println!("{spy:?}, editions {period:?} apart: AUC {auc:.3} over {} trials", trials.len());
    assert!(trials.iter().all(|(_, stayed)| *stayed), "the stalls drove the poster away");
    auc
}

/// The control, which also checks that the seat hears of a post only at the feed's moments.
#[test]
fn a_guard_finds_the_poster_with_its_courier_and_a_seat_learns_only_moments() {
    assert!(play(Spy::WithCourier, 20 * SECOND, 0..1) > 0.99);
}

/// A score far below a half would serve the spy as well as one far above.
#[test]
#[ignore = "takes minutes"]
fn a_guard_with_one_of_the_feeds_seats_does_not_find_the_poster() {
    assert!((0.35..=0.65).contains(&play(Spy::WithSeat, 300 * SECOND, 0..24)));
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_one_that_steers_posts_between_moments() {
    assert!((0.35..=0.65).contains(&play(Spy::Steering, 300 * SECOND, 0..24)));
}

#[test]
#[ignore = "takes minutes"]
fn a_guard_alone_gains_nothing_at_a_real_networks_periods() {
    // Chance passes this 99 times in 100.
    assert!(play(Spy::Alone, 300 * SECOND, 0..24) < 0.64);
}

#[test]
#[ignore = "B311: takes minutes"]
#[should_panic(expected = "B311:")]
fn known_bug_b311_nor_does_a_guard_with_a_seat_at_a_short_grace_period() {
    let score = play(Spy::WithSeat, 20 * SECOND, 0..48);
    assert!((0.4..=0.6).contains(&score), "B311: the spy scores {score:.2}");
}
