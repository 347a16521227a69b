//! One courier, which also knows each circuit's middle and start, guesses whether two feeds have
//! one follower (R20).
//!
//! The whole fleet and each reader's first three minutes run for real. The crowd is made up of those
//! readers' circuits: a stranger's is moved to the courier at hand, comes through one of its middles
//! at random, and is of a start up to three minutes earlier or later.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample};
use shelf_client::{carrier::Route, feeds::Settings};
use shelf_format::{
    StripeName,
    feed::{FeedId, FeedSecret},
};
use shelf_net::{
    errand::Errand,
    identity::ServerId,
    lane::Lane,
    notices::FeedErrand,
    roster::{House, NEIGHBOURS},
};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World};
use tokio::time::{Instant, sleep};

use super::{
    SECOND, User,
    linking::{LABEL, Seen, auc_of, stack_owners},
    new_feed, post, wait_for,
};

const LENGTH: std::time::Duration = SECOND.saturating_mul(180);
/// The share of the servers that spy together.
const SPIES: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
struct Readers {
    count: usize,
    follows: usize,
    are_fast: bool,
}

#[derive(Clone)]
struct Circuit {
    reader: usize,
    middle: ServerId,
    courier: ServerId,
    /// Milliseconds from its reader's start to its first errand.
    at: u64,
    is_steady: bool,
    feed: Option<usize>,
}

struct Fleet {
    cluster: Cluster,
    feeds: Vec<FeedSecret>,
    owners: BTreeMap<Vec<StripeName>, usize>,
    seen: Seen,
}

impl Fleet {
    /// Each feed has two stories of 4 to 60 KB, and round trips take about 80 ms.
    async fn open(world: &World, servers: usize, feeds: usize) -> Self {
        let slots = 100 + 500 * (feeds + 10) / servers;
        let cluster =
            Cluster::start(world, ClusterSpec { servers, slots, ..ClusterSpec::default() });
        let seen = Seen::default();
        for courier in cluster.house(House::Courier) {
            let (seen, world) = (seen.clone(), world.clone());
            courier.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
                if matches!(errand, Errand::Feed(_) | Errand::Read { .. }) {
                    seen.lock().entry(world.running_task()).or_default().push(errand.clone());
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let (feeds, stories) =
            (Vec::from_iter((0..feeds).map(|_| new_feed(world, "Feed"))), Mutex::new(Vec::new()));
        let story = async |feed| {
            let key = reporter.publish(world, world.rng().random_range(4000..60_000)).await;
            stories.lock().push((feed, key.clone()));
            post("News", &key)
        };
        let posts = stream::iter(feeds.iter().enumerate()).map(async |(at, feed)| {
            reporter.feeds.post_all(feed, vec![story(at).await, story(at).await]).await.unwrap()
        });
        posts.buffer_unordered(25).count().await;
        let owners = stack_owners(&reporter, &feeds, stories.into_inner(), &seen).await;
        reporter.client.machine.kill();
        sleep(2 * cluster.plan.grace).await;
        println!("the feeds are open after {:.0?}", world.elapsed());
        let (delay, spread) = (SECOND / 50, SECOND / 25);
        world.set_conditions(Conditions { delay, spread, ..Conditions::default() });
        Self { cluster, feeds, owners, seen }
    }

    /// Runs a new home for three minutes, labels each of its circuits, and returns the wait for its titles.
    async fn visit(
        &self,
        reader: usize,
        of: Readers,
        circuits: &Mutex<Vec<Circuit>>,
    ) -> Option<f64> {
        let (world, mut rng) = (&self.cluster.world, self.cluster.world.rng());
        let client = match of.are_fast {
            true => self.cluster.visitor(world.machine(None), Lane::Reader, None, rng.random()),
            false => self.cluster.reader(),
        };
        let user = User::of(client, Settings::for_lane(Lane::Reader));
        let follows = sample(&mut rng, self.feeds.len(), of.follows);
        follows.iter().for_each(|feed| user.follow(&self.feeds[feed]));
        let (carrier, began) = (user.client.carrier(), Instant::now());
        let (mut labelled, mut titles_after) = (BTreeSet::new(), None);
        while began.elapsed() < LENGTH {
            let kinds = [carrier.visit_circuits(), carrier.short_lived()];
            for (kind, handles) in kinds.iter().enumerate() {
                for handle in handles.iter().filter(|it| labelled.insert(it.serial())) {
                    let ([_, middle, courier], at) =
                        (handle.path(), began.elapsed().as_millis() as u64);
                    let (is_steady, mut all) = (kind == 1, circuits.lock());
                    let number = u16::try_from(all.len()).unwrap().to_le_bytes();
                    all.push(Circuit { reader, middle, courier, at, is_steady, feed: None });
                    let label = FeedId([&LABEL[..], &number].concat().try_into().unwrap());
                    let (flow, label) =
                        (carrier.flow_on(handle), Errand::Feed(FeedErrand::Lookup(label)));
                    drop(
                        user.client
                            .machine
                            .spawn(async move { flow.call(label, Route::Any).await }),
                    );
                }
            }
            if titles_after.is_none() && user.titles().len() == 2 * of.follows {
                titles_after = Some(began.elapsed().as_secs_f64());
            }
            sleep(SECOND / 20).await;
        }
        user.client.machine.kill();
        titles_after
    }

    /// The circuits of each group of readers, with the feed that each was seen to serve.
    async fn observe(&self, groups: &[Readers]) -> Vec<Vec<Circuit>> {
        let (circuits, mut group_of) = (Mutex::new(Vec::new()), Vec::new());
        groups.iter().enumerate().for_each(|(at, it)| group_of.extend(vec![at; it.count]));
        let visits = group_of
            .iter()
            .enumerate()
            .map(|(reader, at)| self.visit(reader, groups[*at], &circuits));
        let waits = join_all(visits).await;
        for (at, group) in groups.iter().enumerate() {
            let own = waits.iter().zip(&group_of).filter(|it| *it.1 == at);
            let mut waits = Vec::from_iter(own.map(|it| it.0.unwrap_or(f64::INFINITY)));
            waits.sort_by(f64::total_cmp);
            println!("{group:?}: every title after {:.1} s (median)", waits[waits.len() / 2]);
        }
        let (mut circuits, ids) =
            (circuits.into_inner(), Vec::from_iter(self.feeds.iter().map(|it| it.address().id())));
        for errands in self.seen.lock().values() {
            let (mut number, mut feeds) = (None, BTreeSet::new());
            for errand in errands {
                match errand {
                    Errand::Read { stripes, .. } => feeds.extend(self.owners.get(stripes)),
                    Errand::Feed(FeedErrand::Lookup(FeedId(id))) if id.starts_with(&LABEL) => {
                        number = Some(usize::from(u16::from_le_bytes([id[14], id[15]])));
                    }
                    Errand::Feed(FeedErrand::Lookup(id)) => {
                        feeds.extend(ids.iter().position(|it| it == id))
                    }
                    _ => {}
                }
            }
            let Some(circuit) = number.map(|number| &mut circuits[number]) else { continue };
            assert!(feeds.len() <= 1, "a circuit served {feeds:?}");
            circuit.feed = feeds.pop_first();
        }
        let of_group =
            |at| Vec::from_iter(circuits.iter().filter(|it| group_of[it.reader] == at).cloned());
        (0..groups.len()).map(of_group).collect()
    }
}

/// Pairs of circuits that served different feeds.
fn pairs(circuits: &[Circuit]) -> impl Iterator<Item = (&Circuit, &Circuit)> {
    let all = circuits
        .iter()
        .enumerate()
        .flat_map(|(at, one)| circuits[..at].iter().map(move |other| (one, other)));
    all.filter(|(one, other)| one.feed != other.feed)
}

/// Among the pairs that reach one courier: how well it tells one follower's from two strangers'.
/// It learns the odds of each clue from every other pair, and is scored on the rest.
fn auc_at_one_courier(served: &[Circuit]) -> Option<f64> {
    let (mut rng, span) = (StdRng::seed_from_u64(1), LENGTH.as_millis() as i64);
    let pace = Lane::Sprint.turn().start.as_millis() as i64;
    let mut samples = Vec::new();
    for (one, other) in pairs(served) {
        let (is_one, gap) = (one.reader == other.reader, one.at as i64 - other.at as i64);
        let (same_middle, gap) = match is_one {
            true if one.courier != other.courier => continue,
            true => (one.middle == other.middle, gap),
            false => (rng.random_ratio(1, NEIGHBOURS as u32), gap + rng.random_range(-span..span)),
        };
        // Circuits begin at an even pace. The delays of different middles blur it by about 100 ms.
        let phase = (gap.abs() + 50) % pace / 100;
        samples.push((
            [i64::from(same_middle), gap.abs() / 10_000, phase],
            is_one,
            rng.random::<bool>(),
        ));
    }
    let mut counts = BTreeMap::<_, [f64; 2]>::new();
    let mut totals = [1.0, 1.0];
    for (clues, is_one, _) in samples.iter().filter(|it| it.2) {
        totals[usize::from(*is_one)] += 1.0;
        for clue in clues.iter().enumerate() {
            counts.entry(clue).or_default()[usize::from(*is_one)] += 1.0;
        }
    }
    let odds = |clue| {
        let [strangers, one] = counts.get(&clue).copied().unwrap_or_default();
        ((one + 0.1) / totals[1] / ((strangers + 1.0) / totals[0])).ln()
    };
    let scored = samples.iter().filter(|it| !it.2).map(|(clues, is_one, _)| {
        (((clues.iter().enumerate().map(odds).sum::<f64>() + 100.0) * 1000.0) as u64, *is_one)
    });
    Some(auc_of(scored)).filter(|auc| auc.is_finite())
}

/// Prints a group's figures. Returns the AUC over all pairs, and over those that reach one courier.
fn report(group: Readers, circuits: &[Circuit], couriers: usize) -> (f64, f64) {
    let served = Vec::from_iter(circuits.iter().filter(|it| it.feed.is_some()).cloned());
    let own = Vec::from_iter(pairs(&served).filter(|(one, other)| one.reader == other.reader));
    let met = Vec::from_iter(own.iter().filter(|(one, other)| one.courier == other.courier));
    let within = auc_at_one_courier(&served).unwrap_or(0.5);
    // A pair that no courier has both of scores lowest.
    let (one, strangers) = (met.len() as f64 / own.len() as f64, 1.0 / couriers as f64);
    let overall =
        one * (1.0 - strangers) + one * strangers * within + (1.0 - one) * (1.0 - strangers) / 2.0;
    let follows_of = |(one, other): &(&Circuit, &Circuit)| {
        (one.reader, one.feed.min(other.feed), one.feed.max(other.feed))
    };
    let together = met.iter().map(|it| follows_of(it)).collect::<BTreeSet<_>>().len();
    let follow_pairs = own.iter().map(follows_of).collect::<BTreeSet<_>>().len();
    // A guard and a courier together match a circuit to its reader.
    let matched = |key: &dyn Fn(&Circuit) -> (usize, Option<usize>), of: usize| {
        let mut couriers = BTreeMap::<_, BTreeSet<_>>::new();
        served.iter().for_each(|it| couriers.entry(key(it)).or_default().extend([it.courier]));
        let chances =
            couriers.values().map(|it| SPIES * (1.0 - (1.0 - SPIES).powi(it.len() as i32)));
        100.0 * chances.sum::<f64>() / of as f64
    };
    println!(
        "{group:?}: {} circuits served feeds. One courier had {} of {} pairs of \
         circuits and {together} of {follow_pairs} pairs of follows. AUC {overall:.3}, and {within:.3} at one \
         courier. A spying tenth matches {:.1}% of readers and {:.1}% of follows",
        served.len(),
        met.len(),
        own.len(),
        matched(&|it| (it.reader, None), group.count),
        matched(&|it| (it.reader, it.feed), group.count * group.follows),
    );
    (overall, within)
}

#[test]
fn during_a_visit_feeds_keep_off_the_steady_paths_and_without_one_are_linked() {
    let groups =
        [(1, true), (4, false)].map(|(count, are_fast)| Readers { count, follows: 10, are_fast });
    let seen =
        World::run(1, async |world| Fleet::open(&world, 18, 10).await.observe(&groups).await);
    let mut served = seen[0].iter().filter(|it| it.feed.is_some());
    assert!(served.clone().count() >= 10 && served.all(|it| !it.is_steady));
    assert!(report(groups[1], &seen[1], 6).1 > 0.9, "the control went unseen");
}

/// B705. One reader pastes a key now and then, and the other never stops fetching.
#[test]
fn no_tail_of_a_visit_carries_both_a_feed_and_a_pasted_key() {
    World::run(2, async |world| {
        let fleet = Fleet::open(&world, 18, 5).await;
        let key = fleet.cluster.publish(&world.random_bytes(900_000)).await.unwrap();
        let ids = Vec::from_iter(fleet.feeds.iter().map(|it| it.address().id()));
        fleet.seen.lock().clear();
        let visits = [(1, 3 * SECOND), (3, SECOND / 100)].map(async |(count, rest)| {
            let (machine, secret) = (world.machine(None), world.rng().random());
            let client = fleet.cluster.visitor(machine, Lane::Reader, None, secret);
            let user = User::of(client, Settings::for_lane(Lane::Reader));
            fleet.feeds.iter().for_each(|feed| user.follow(feed));
            let pasting = join_all((0..count).map(async |_| {
                loop {
                    user.client.fetch_bytes(&key).await.unwrap();
                    sleep(rest).await;
                }
            }));
            let reading = wait_for("the stories", 100 * SECOND, || user.ready().len() == 10);
            tokio::select! { biased; _ = pasting => {} _ = reading => {} }
        });
        join_all(visits).await;
        let is_of_feed = |errand: &Errand| match errand {
            Errand::Read { stripes, .. } => fleet.owners.contains_key(stripes),
            errand => matches!(errand, Errand::Feed(FeedErrand::Lookup(id)) if ids.contains(id)),
        };
        let seen = fleet.seen.lock();
        let tails =
            seen.values().map(|errands| BTreeSet::from_iter(errands.iter().map(is_of_feed)));
        assert_eq!(BTreeSet::from_iter(tails), [[false].into(), [true].into()].into());
    });
}

#[test]
#[ignore = "takes minutes"]
fn in_a_fleet_of_a_thousand() {
    let groups = [(16, 10, true), (6, 60, true), (16, 10, false), (6, 60, false)]
        .map(|(count, follows, are_fast)| Readers { count, follows, are_fast });
    let seen =
        World::run(1, async |world| Fleet::open(&world, 1000, 60).await.observe(&groups).await);
    let scores =
        Vec::from_iter(groups.iter().zip(&seen).map(|(group, seen)| report(*group, seen, 333)));
    assert!(scores[..2].iter().all(|(overall, within)| overall.max(*within) <= 0.65));
    assert!(scores[2].1 > 0.9, "the control went unseen");
}
