//! A guard grants visits at random, and looks for the effect on publishes and posts (R23).
//!
//! Each reporter starts a client, publishes and posts. The guard sees the first release after the
//! key and the first release time after the post, which are as far apart as on a real network.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rand::Rng;
use shelf_client::feeds::Settings;
use shelf_net::lane::Lane;
use shelf_sim::World;
use tokio::time::{Instant, sleep};

use super::{User, linking::auc_of, new_feed, start};
use crate::in_parallel;

/// The milliseconds between a real network's releases, and between its release times.
const PERIODS: [u64; 2] = [150_000, 300_000];
/// Each trial is scored for this many places of its start between two of those.
const PHASES: u64 = 300;

/// What else a reporter does.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    Nothing,
    /// Follows a feed with a long story to fetch ahead.
    Follows,
    /// Keeps fetching by key meanwhile.
    Fetches,
    /// Publishes when a fetch has ended.
    ReadsFirst,
    /// The control: so it does, but its visit carries that fetch.
    ReadsFirstInVisit,
}

/// For each of `count` starts: whether it was granted, and the milliseconds to the key and the post.
async fn trials(world: World, habit: Habit, count: usize) -> Vec<(bool, [u64; 2])> {
    trials_beside(0, world, habit, count).await
}

/// The same while `others` idle clients are online.
async fn trials_beside(
    others: usize,
    world: World,
    habit: Habit,
    count: usize,
) -> Vec<(bool, [u64; 2])> {
    let (cluster, mut rng) = (start(&world, 12), world.rng());
    let _others = Vec::from_iter((0..others).map(|_| cluster.reader()));
    let (author, other) = (User::reporter(&cluster, Lane::Desk).await, new_feed(&world, "Other"));
    let long = author.publish(&world, 1_500_000).await;
    author.post(&other, "Long", &long).await;
    author.client.machine.kill();
    let is_granted = Arc::new(AtomicBool::new(false));
    let grants = is_granted.clone();
    let _guard = world.tap(move |packet| {
        packet.reset = packet.visit_asked().is_some() && !grants.load(Relaxed);
    });
    let (mut trials, mut size) = (Vec::new(), 0);
    for trial in 0..count {
        sleep(cluster.plan.grace.mul_f64(rng.random_range(1.0..2.0))).await;
        is_granted.store(trial % 2 == 0, Relaxed);
        let (began, pass) = (Instant::now(), Some(cluster.pass.clone()));
        let client = cluster.visitor(world.machine(None), Lane::Reader, pass, rng.random());
        let reporter = User::of(client, Settings::for_lane(Lane::Reader));
        reporter.client.ready().await;
        assert_eq!(reporter.client.carrier().visit().is_some(), is_granted.load(Relaxed));
        match habit {
            Habit::Follows => reporter.follow(&other),
            Habit::ReadsFirst => drop(reporter.client.fetch_bytes(&long).await.unwrap()),
            Habit::ReadsFirstInVisit => {
                let reader = cluster.visitor(world.machine(None), Lane::Reader, None, rng.random());
                reader.fetch_bytes(&long).await.unwrap();
                reader.machine.kill();
            }
            Habit::Nothing | Habit::Fetches => {}
        }
        // A size moves the key by more than a grant does, so both of a pair have the same.
        if trial % 2 == 0 {
            size = rng.random_range(1000..8000);
        }
        let work = async {
            let key = reporter.publish(&world, size).await;
            let key_after = began.elapsed();
            reporter.post(&new_feed(&world, "Feed"), "Story", &key).await;
            [key_after, began.elapsed()].map(|it| it.as_millis() as u64)
        };
        let fetching = async {
            loop {
                reporter.client.fetch_bytes(&long).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            times = work => trials.push((is_granted.load(Relaxed), times)),
            () = fetching, if habit == Habit::Fetches => {}
        }
        reporter.client.machine.kill();
    }
    trials
}

/// How well the times of the key and of the post tell a refusal from a grant.
fn play(others: usize, habit: Habit, seeds: u64, count: usize) -> [f64; 2] {
    let all = in_parallel(0..seeds, |&seed| {
        World::run(seed, |world| trials_beside(others, world, habit, count))
    })
    .concat();
    [0, 1].map(|event| {
        let exact = auc_of(all.iter().map(|(is_granted, times)| (times[event], !is_granted)));
        let period = PERIODS[event];
        let auc = auc_of((0..PHASES).map(|step| step * period / PHASES).flat_map(|phase| {
            let seen = move |time: u64| (time + phase).next_multiple_of(period) - phase;
            all.iter().map(move |(is_granted, times)| (seen(times[event]), !is_granted))
        }));
        let mean = |wanted| {
            let times = all.iter().filter(|it| it.0 == wanted).map(|it| it.1[event]);
            times.sum::<u64>() as f64 / 500.0 / all.len() as f64
        };
        let (name, granted, refused) = (["key", "post"][event], mean(true), mean(false));
        println!(
            "{habit:?}, {name}: AUC {auc:.3} ({exact:.3} by exact times) over {}; {granted:.1} s if granted, else {refused:.1}",
            all.len()
        );
        let is_level = (granted / refused - 1.0).abs() < 0.05;
        assert!(is_level || habit == Habit::ReadsFirstInVisit, "{habit:?}, {name}");
        auc.max(1.0 - auc)
    })
}

#[test]
fn a_grant_does_not_hurry_a_publish_even_one_that_waits_for_a_fetch() {
    let gain = |habit| {
        let trials = World::run(1, |world| trials(world, habit, 2));
        trials[1].1[0] as f64 / trials[0].1[0] as f64
    };
    let level = 0.8..1.25;
    assert!(gain(Habit::ReadsFirstInVisit) > level.end, "the control went unseen");
    for habit in [Habit::Nothing, Habit::Fetches, Habit::ReadsFirst] {
        let gain = gain(habit);
        assert!(level.contains(&gain), "{habit:?}: {gain}");
    }
}

#[test]
fn nor_a_post_by_a_reporter_whose_stories_it_takes_off_the_lane() {
    play(24, Habit::Follows, 2, 8);
}

#[test]
#[ignore = "takes minutes"]
fn a_guard_that_grants_at_random_finds_no_publisher_or_poster() {
    assert!(play(0, Habit::ReadsFirstInVisit, 3, 10).iter().all(|auc| *auc > 0.6));
    for habit in [Habit::Nothing, Habit::Follows] {
        assert!(play(0, habit, 6, 30).iter().all(|auc| *auc <= 0.55), "{habit:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn nor_one_who_fetches_meanwhile() {
    assert!(play(0, Habit::Fetches, 3, 16).iter().all(|auc| *auc <= 0.55));
}

#[test]
#[ignore = "a shift of 3% needs 180 trials to show, which takes minutes"]
fn a_grant_does_not_move_a_publish_or_post_by_exact_times() {
    let run = |&seed: &u64| World::run(seed, |world| trials(world, Habit::Follows, 30));
    let all = in_parallel(0..6, run).concat();
    let scores = [0, 1].map(|event| auc_of(all.iter().map(|it| (it.1[event], !it.0))));
    assert!(scores.iter().all(|auc| (auc - 0.5).abs() <= 0.1), "{scores:?}");
}
