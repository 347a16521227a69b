//! Couriers who know every address guess whether two circuits have one follower (R20).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, TryStreamExt, future::join_all};
use parking_lot::Mutex;
use shelf_client::carrier::Route;
use shelf_format::{
    FileKey, StripeName,
    feed::{FeedId, FeedSecret},
};
use shelf_net::{errand::Errand, notices::FeedErrand, proposals::PostErrand, roster::House};
use shelf_sim::World;
use tokio::time::sleep;

use super::{
    SECOND, User,
    crowd::{Crowd, popularity},
    hiding,
};

/// The errands of each circuit.
pub type Seen = Arc<Mutex<BTreeMap<u64, Vec<Errand>>>>;

/// What a courier can make of one circuit, and whose it was.
#[derive(Default)]
struct Circuit {
    reader: Option<u8>,
    is_long_lived: bool,
    feeds: BTreeSet<usize>,
}

/// No real feed's id starts like this. Its last two bytes tell the judge whose a circuit is.
pub const LABEL: [u8; 14] = [0xff; 14];

/// Labels each of a reader's circuits. The control also polls all its feeds on the short-lived ones.
async fn label(crowd: &Crowd, index: usize, polls: bool) {
    let ((User { client, .. }, follows), mut labelled) = (&crowd.readers[index], BTreeSet::new());
    let carrier = client.carrier();
    loop {
        let short = carrier.short_lived().into_iter().map(|circuit| (circuit, 0));
        for (circuit, kind) in short.chain(carrier.long_lived().into_iter().map(|it| (it, 1))) {
            if labelled.insert(circuit.serial()) {
                let label = FeedId([&LABEL[..], &[index as u8, kind]].concat().try_into().unwrap());
                let polled = follows.iter().filter(|_| polls && kind == 0);
                let feeds = polled.map(|feed| crowd.feeds[*feed].address().id()).chain([label]);
                let flow = carrier.flow_on(&circuit);
                let lookups = feeds.map(|feed| Errand::Feed(FeedErrand::Lookup(feed)));
                join_all(lookups.map(|lookup| flow.call(lookup, Route::Any))).await;
            }
        }
        sleep(SECOND).await;
    }
}

/// The feed of every stack that holds a page or a story.
pub async fn stack_owners(
    reporter: &User,
    feeds: &[FeedSecret],
    mut files: Vec<(usize, FileKey)>,
    seen: &Seen,
) -> BTreeMap<Vec<StripeName>, usize> {
    for errand in seen.lock().values().flatten() {
        let Errand::Feed(FeedErrand::Propose(PostErrand::Submit(proposal))) = errand else {
            continue;
        };
        let Some(notice) = proposal.step.notice() else { continue };
        let feed = feeds.iter().position(|it| it.address().id() == notice.feed()).unwrap();
        let page = notice.open(&feeds[feed].address()).unwrap().newest.unwrap();
        files.push((feed, page.keys[0].clone()));
    }
    let mut owners = BTreeMap::new();
    for (feed, key) in files {
        let file = reporter.client.open(&key).await.unwrap();
        let stacks: Vec<_> = file.stacks().try_collect().await.unwrap();
        owners.extend(stacks.iter().map(|stack| (stack.stripes().to_vec(), feed)));
    }
    owners
}

/// The readers' circuits while they catch up, and those that began during steady posting.
async fn observe(world: World, feeds: usize, readers: usize, polls: bool) -> [Vec<Circuit>; 2] {
    // So that catching up takes lookups.
    let guards_lie = hiding::spoil(&world, hiding::is_latest);
    let crowd = Crowd::gather(&world, feeds, readers).await;
    let seen = Seen::default();
    for courier in crowd.cluster.house(House::Courier) {
        let (seen, world) = (seen.clone(), world.clone());
        courier.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
            if matches!(errand, Errand::Feed(_) | Errand::Read { .. }) {
                seen.lock().entry(world.running_task()).or_default().push(errand.clone());
            }
            async move { honest.answer(errand).await }.boxed()
        })));
    }
    let run = async {
        crowd.open_feeds().await;
        drop(guards_lie);
        let last_early = *seen.lock().last_key_value().unwrap().0;
        crowd.post_steadily(feeds as u32 * 3 / 4, SECOND * 5).await;
        sleep(60 * SECOND).await;
        last_early
    };
    let last_early = tokio::select! {
        biased;
        last_early = run => last_early,
        _ = join_all((0..readers).map(|index| label(&crowd, index, polls))) => unreachable!(),
    };

    let (stories, mut phases) = (crowd.stories.lock().clone(), [Vec::new(), Vec::new()]);
    let owners = stack_owners(&crowd.reporter, &crowd.feeds, stories, &seen).await;
    let ids: Vec<_> = crowd.feeds.iter().map(|feed| feed.address().id()).collect();
    for (task, errands) in seen.lock().iter() {
        let mut circuit = Circuit::default();
        for errand in errands {
            match errand {
                Errand::Read { stripes, .. } => circuit.feeds.extend(owners.get(stripes)),
                Errand::Feed(FeedErrand::Lookup(FeedId(id))) if id.starts_with(&LABEL) => {
                    (circuit.reader, circuit.is_long_lived) = (Some(id[14]), id[15] == 1);
                }
                Errand::Feed(FeedErrand::Lookup(id)) => {
                    circuit.feeds.extend(ids.iter().position(|other| other == id));
                }
                _ => {}
            }
        }
        // Circuits that served no feed are left out, or they would pull every score to a half.
        if circuit.reader.is_some() && !circuit.feeds.is_empty() {
            phases[usize::from(*task > last_early)].push(circuit);
        }
    }
    phases
}

/// The chance that two circuits of one reader outscore two of different readers. A shared feed
/// counts for more, the rarer it is.
fn auc(circuits: &[Circuit]) -> f64 {
    let mut scores = Vec::new();
    for (at, one) in circuits.iter().enumerate() {
        for other in &circuits[..at] {
            let shared = one.feeds.intersection(&other.feeds);
            let feeds: f64 = shared.map(|feed| 1.0 - popularity(*feed).ln()).sum();
            let score = (feeds * 1000.0) as u64;
            scores.push((score, one.reader == other.reader));
        }
    }
    auc_of(scores)
}

/// The chance that a sample which is marked outscores one which is not.
pub fn auc_of(samples: impl IntoIterator<Item = (u64, bool)>) -> f64 {
    let mut scores = BTreeMap::<u64, [f64; 2]>::new();
    for (score, is_marked) in samples {
        scores.entry(score).or_default()[usize::from(is_marked)] += 1.0;
    }
    let (mut wins, mut strangers, mut pairs) = (0.0, 0.0, 0.0);
    for [different, same] in scores.into_values() {
        wins += same * (strangers + different / 2.0);
        (strangers, pairs) = (strangers + different, pairs + same);
    }
    wins / (pairs * strangers)
}

fn play(feeds: usize, readers: usize, polls: bool) {
    let phases = World::run(1, async |world| observe(world, feeds, readers, polls).await);
    for (phase, circuits) in ["catching up", "steady"].iter().zip(&phases) {
        let auc = auc(circuits);
        println!("polls: {polls}, {phase}: AUC {auc:.3} over {} circuits", circuits.len());
        assert!(circuits.len() > 3 * readers && if polls { auc > 0.9 } else { auc <= 0.55 });
        assert!(polls || circuits.iter().all(|it| it.feeds.len() == 1 && !it.is_long_lived));
    }
}

#[test]
fn a_circuit_serves_one_feed_and_is_not_linked_to_others() {
    play(30, 8, false);
}

#[test]
fn a_client_that_polls_its_feeds_is_linked() {
    play(30, 8, true);
}

#[test]
#[ignore = "takes minutes"]
fn at_full_size() {
    play(200, 40, false);
}

#[test]
#[ignore = "takes minutes"]
fn at_full_size_with_the_control() {
    play(200, 40, true);
}
