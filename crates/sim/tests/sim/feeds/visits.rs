//! A reader starts the client to read the news, and round trips take 80 ms.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::feeds::{Settings, Snapshot, StoryName};
use shelf_format::feed::{FeedId, FeedSecret, Notice};
use shelf_net::{
    checklist::{Checklist, PARTS, part_of},
    errand::{Errand, Refusal},
    lane::Lane,
    notices::FeedErrand,
    roster::House,
    wire,
};
use shelf_sim::{Cluster, ClusterSpec, World, world::Conditions};
use tokio::time::{Instant, sleep};

use super::{SECOND, User, new_feed, post, record_errands, start, wait_for};
use crate::in_parallel;

/// Feeds on the network that the reader does not follow.
const OTHER_FEEDS: usize = 20_000;

struct Newsstand {
    cluster: Cluster,
    reporter: User,
    feeds: Vec<FeedSecret>,
}

/// What a reader's last visit left.
type Kept = (Snapshot, BTreeMap<StoryName, Vec<u8>>);

/// The feeds that couriers were asked about.
type LookedUp = Arc<Mutex<BTreeSet<FeedId>>>;

impl Newsstand {
    async fn open(world: &World, feeds: usize) -> Self {
        let cluster = Cluster::start(
            world,
            ClusterSpec { servers: 18, slots: 2500, ..ClusterSpec::default() },
        );
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        Self { cluster, reporter, feeds: (0..feeds).map(|_| new_feed(world, "Feed")).collect() }
    }

    /// Adds two stories of 4 to 60 KB to each of the first `count` feeds.
    async fn post_news(&self, count: usize) {
        let world = &self.cluster.world;
        let story = async || {
            let size = world.rng().random_range(4000..60_000);
            post("News", &self.reporter.publish(world, size).await)
        };
        let posts = stream::iter(&self.feeds[..count]).map(async |feed| {
            self.reporter.feeds.post_all(feed, vec![story().await, story().await]).await.unwrap()
        });
        posts.buffer_unordered(10).count().await;
        self.let_news_age().await;
    }

    /// Gives every feed one short story, and returns what a reader of them all would keep.
    async fn visit_once(&self) -> Kept {
        let key = self.reporter.publish(&self.cluster.world, 100).await;
        let posts = stream::iter(&self.feeds).map(|feed| self.reporter.post(feed, "Old", &key));
        posts.buffer_unordered(25).count().await;
        sleep(2 * self.cluster.plan.grace).await;
        let reader = self.visitor(Lane::Reader);
        self.feeds.iter().for_each(|feed| reader.follow(feed));
        wait_for("a first visit", 120 * SECOND, || reader.ready().len() == self.feeds.len()).await;
        let stories = reader.feeds.arrived().into_iter().map(|it| (it.name, it.encode()));
        (reader.feeds.snapshot(), stories.collect())
    }

    /// Until it is out of reach of a client's first request for news.
    async fn let_news_age(&self) {
        sleep(2 * self.cluster.plan.grace + 90 * SECOND).await;
    }

    /// Moves the servers apart, and adds the other feeds to what couriers answer.
    async fn grow(&self) -> LookedUp {
        let (world, looked_up) = (&self.cluster.world, LookedUp::default());
        let mut digests = vec![Vec::new(); PARTS.into()];
        let flow = self.reporter.client.carrier().flow();
        for id in self.feeds.iter().map(|feed| feed.address().id()) {
            let answer = flow.call(Errand::Feed(FeedErrand::Lookup(id)), Default::default()).await;
            let notice: Option<Notice> = wire::decode(&answer.unwrap().bytes).unwrap();
            digests[usize::from(part_of(id))].push(notice.unwrap().digest());
        }
        let mut rng = world.rng();
        (0..OTHER_FEEDS).for_each(|at| digests[at % usize::from(PARTS)].push(rng.random()));
        for courier in self.cluster.house(House::Courier) {
            let lists =
                digests.iter().map(|part| wire::encode(&Checklist::new(rng.random(), part)));
            let (lists, looked_up) = (Vec::from_iter(lists), looked_up.clone());
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                if let Errand::Feed(FeedErrand::Checklist(part)) = errand {
                    return std::future::ready(Ok(lists[usize::from(part)].clone().into())).boxed();
                } else if let Errand::Feed(FeedErrand::Lookup(id)) = errand {
                    looked_up.lock().insert(id);
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let (delay, spread) = (Duration::from_millis(40), Duration::ZERO);
        world.set_conditions(Conditions { delay, spread, ..Conditions::default() });
        looked_up
    }

    /// Starts a client with a fast start, and does not wait for it.
    fn visitor(&self, lane: Lane) -> User {
        let world = &self.cluster.world;
        let client = self.cluster.visitor(world.machine(None), lane, None, world.rng().random());
        User::of(client, Settings::for_lane(lane))
    }

    fn ids(&self, count: usize) -> BTreeSet<FeedId> {
        self.feeds[..count].iter().map(|feed| feed.address().id()).collect()
    }
}

/// The seconds until `reader` has `count` titles, and until it has their stories.
async fn waits(reader: &User, count: usize) -> [f64; 2] {
    let started = Instant::now();
    let titles = wait_for("every title", 900 * SECOND, || reader.titles().len() == count).await;
    wait_for("every story", 900 * SECOND, || reader.ready().len() == count).await;
    [titles, started.elapsed()].map(|wait| wait.as_secs_f64())
}

#[test]
fn a_new_home_has_ten_feeds_within_seconds_on_every_lane() {
    World::run(1, async |world| {
        let stand = Newsstand::open(&world, 10).await;
        stand.post_news(10).await;
        stand.grow().await;
        for (lane, limits) in
            [(Lane::Reader, [6.0, 15.0]), (Lane::Desk, [6.0, 15.0]), (Lane::Pocket, [25.0, 90.0])]
        {
            let reader = stand.visitor(lane);
            stand.feeds.iter().for_each(|feed| reader.follow(feed));
            let waits = waits(&reader, 20).await;
            println!("{lane}: titles and stories after {waits:.1?} s");
            assert!(waits[0] <= limits[0] && waits[1] <= limits[1], "{lane}: {waits:?}");
        }
    });
}

#[test]
fn news_reaches_a_visitor_whose_fetches_fill_its_lane() {
    World::run(4, async |world| {
        let stand = Newsstand::open(&world, 1).await;
        let key = stand.reporter.publish(&world, 4_000_000).await;
        let reader = stand.visitor(Lane::Desk);
        reader.follow(&stand.feeds[0]);
        let fetching = join_all([(); 3].map(async |()| {
            loop {
                reader.client.fetch_bytes(&key).await.unwrap();
            }
        }));
        let reading = async {
            sleep(20 * SECOND).await;
            let story = stand.reporter.publish(&world, 100).await;
            let posted = stand.reporter.post(&stand.feeds[0], "News", &story).await;
            stand.reporter.wait_for_edition(posted).await;
            wait_for("the story", 30 * SECOND, || reader.ready().len() == 1).await;
        };
        tokio::select! {
            biased;
            _ = fetching => {}
            () = reading => {}
        }
    });
}

/// Comes back to `kept` feeds, of which `changed` have news, and returns the wait for the titles.
async fn come_back<const N: usize>(
    world: World,
    [kept, changed]: [usize; 2],
    lanes: [Lane; N],
) -> [f64; N] {
    let stand = Newsstand::open(&world, kept).await;
    let (snapshot, stories) = stand.visit_once().await;
    stand.post_news(changed).await;
    let (looked_up, mut titles) = (stand.grow().await, [0.0; N]);
    for (lane, titles) in lanes.into_iter().zip(&mut titles) {
        let reader = stand.visitor(lane);
        reader.feeds.restore(snapshot.clone(), stories.clone()).unwrap();
        assert_eq!(reader.ready().len(), kept);
        let waits = waits(&reader, kept + 2 * changed).await;
        println!("{lane}: new titles and stories after {waits:.1?} s");
        assert!(reader.feeds.stories().iter().all(|it| it.is_new == (it.title == "News")));
        sleep(30 * SECOND).await;
        assert!(reader.feeds.feeds().iter().all(|feed| !feed.checking));
        assert!(std::mem::take(&mut *looked_up.lock()) == stand.ids(changed), "a quiet lookup");
        *titles = waits[0];
    }
    titles
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_returning_reader_gets_the_news_of_a_hundred_feeds_and_looks_up_no_quiet_one() {
    let lanes = [Lane::Reader, Lane::Desk, Lane::Pocket];
    let titles = World::run(2, async |world| come_back(world, [100, 30], lanes).await);
    assert!(titles[0] <= 15.0 && titles[1] <= 15.0 && titles[2] <= 90.0, "{titles:?}");
}

#[test]
fn news_between_the_start_and_the_passphrase_is_not_missed() {
    World::run(3, async |world| {
        let stand = Newsstand::open(&world, 3).await;
        let (snapshot, stories) = stand.visit_once().await;
        stand.let_news_age().await;
        let (reader, errands) = (stand.visitor(Lane::Reader), record_errands(&stand.cluster));
        sleep(20 * SECOND).await;
        stand.post_news(1).await;
        reader.feeds.restore(snapshot, stories).unwrap();
        wait_for("the news", 20 * SECOND, || reader.ready().len() == 5).await;
        sleep(60 * SECOND).await;
        let errands = errands.lock();
        let looked_up = errands.iter().filter_map(|(.., errand)| match errand {
            Errand::Feed(FeedErrand::Lookup(id)) => Some(*id),
            _ => None,
        });
        assert_eq!(looked_up.collect::<BTreeSet<_>>(), stand.ids(1));
    });
}

#[test]
fn a_client_asks_five_couriers_for_checklists_at_each_start_or_wake_and_at_no_other_time() {
    World::run(7, async |world| {
        let cluster = start(&world, 24);
        let (errands, reader) = (record_errands(&cluster), User::reader(&cluster).await);
        let asked = async |span: Duration| {
            sleep(span).await;
            let errands = std::mem::take(&mut *errands.lock()).into_iter();
            let parts = errands.filter_map(|(_, courier, errand)| match errand {
                Errand::Feed(FeedErrand::Checklist(part)) => Some((part, courier)),
                _ => None,
            });
            parts.collect::<BTreeSet<_>>().len()
        };
        assert_eq!(asked(120 * SECOND).await, 5 * usize::from(PARTS));
        reader.follow(&new_feed(&world, "Quiet"));
        assert_eq!(asked(700 * SECOND).await, 0);
        reader.client.machine.pause();
        sleep(700 * SECOND).await;
        reader.client.machine.resume();
        assert_eq!(asked(180 * SECOND).await, 5 * usize::from(PARTS));
    });
}

#[test]
fn a_client_stops_asking_for_checklists_where_there_are_only_four_couriers() {
    World::run(7, async |world| {
        let cluster = start(&world, 12);
        let (errands, _reader) = (record_errands(&cluster), User::reader(&cluster).await);
        let asked = async |span: Duration| {
            sleep(span).await;
            let errands = std::mem::take(&mut *errands.lock()).into_iter();
            errands.filter(|it| matches!(it.2, Errand::Feed(FeedErrand::Checklist(_)))).count()
        };
        let (at_first, later) = (asked(120 * SECOND).await, asked(1700 * SECOND).await);
        let parts = usize::from(PARTS);
        assert!(at_first >= 3 * parts && at_first + later <= 4 * parts, "{at_first} and {later}");
        assert_eq!(asked(700 * SECOND).await, 0);
    });
}

#[test]
fn a_courier_makes_a_checklist_once_for_a_rush_of_clients() {
    World::run(8, async |world| {
        let cluster = start(&world, 12);
        sleep(10 * SECOND).await;
        let server = cluster.house(House::Courier).next().unwrap();
        let courier = server.with(|it| it.courier().clone()).unwrap();
        let ask = |part| courier.answer(Errand::Feed(FeedErrand::Checklist(part)));
        let rush = BTreeSet::from_iter(join_all((0..60).map(|_| ask(3).map(Result::unwrap))).await);
        assert_eq!(rush.len(), 1);
        sleep(21 * SECOND).await;
        assert!(!rush.contains(&ask(3).await.unwrap()));
        assert_eq!(ask(PARTS).await, Err(Refusal::Malformed));
    });
}

/// Couriers of version 0.3 refuse. A liar repeats the checklists from before the news.
#[test]
fn couriers_that_refuse_checklists_or_repeat_old_ones_hide_no_news() {
    World::run(4, async |world| {
        let stand = Newsstand::open(&world, 4).await;
        let (snapshot, stories) = stand.visit_once().await;
        let (flow, mut old) = (stand.reporter.client.carrier().flow(), Vec::new());
        for errand in (0..PARTS).map(|part| Errand::Feed(FeedErrand::Checklist(part))) {
            old.push(flow.call(errand, Default::default()).await.unwrap().bytes);
        }
        stand.post_news(2).await;
        for (liars, refuses) in [(usize::MAX, true), (2, false)] {
            let reader = stand.visitor(Lane::Reader);
            let first = Arc::new(Mutex::new(BTreeSet::new()));
            for courier in stand.cluster.house(House::Courier) {
                let (old, first, id) = (old.clone(), first.clone(), courier.id());
                courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                    let mut first = first.lock();
                    if let Errand::Feed(FeedErrand::Checklist(part)) = errand
                        && (first.contains(&id) || first.len() < liars && first.insert(id))
                    {
                        let old = old[usize::from(part)].clone();
                        let answer = if refuses { Err(Refusal::Malformed) } else { Ok(old) };
                        return std::future::ready(answer).boxed();
                    }
                    async move { honest.answer(errand).await }.boxed()
                })));
            }
            reader.feeds.restore(snapshot.clone(), stories.clone()).unwrap();
            wait_for("the news", 30 * SECOND, || reader.ready().len() == 8).await;
        }
    });
}

#[test]
fn small_stories_go_before_a_large_one_that_is_newer() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, reader) =
            (User::reporter(&cluster, Lane::Newsroom).await, User::reader(&cluster).await);
        reader.follow(&feed);
        let mut posts = Vec::new();
        for size in [20_000, 20_000, 20_000, 3_000_000] {
            posts.push(post("Story", &reporter.publish(&world, size).await));
        }
        reporter.feeds.post_all(&feed, posts).await.unwrap();
        wait_for("the titles", 90 * SECOND, || reader.titles().len() == 4).await;
        wait_for("the memos", 8 * SECOND, || reader.ready().len() == 3).await;
        let large = || reader.feeds.stories().swap_remove(0);
        wait_for("progress", 10 * SECOND, || large().arrived > 0).await;
        assert!(large().is_coming && !large().ready && large().is_new);
    });
}

#[test]
fn a_long_story_takes_several_circuits_at_once_and_is_right_though_a_courier_lies() {
    let run = async |world: World| {
        let stand = Newsstand::open(&world, 1).await;
        let content = world.random_bytes(2_000_000);
        let key = stand.reporter.client.publish_bytes("story", content.clone()).await.unwrap();
        stand
            .reporter
            .wait_for_edition(stand.reporter.post(&stand.feeds[0], "Long", &key).await)
            .await;
        let asked = Arc::new(Mutex::new(0));
        for is_lied_to in [false, true] {
            for (index, courier) in stand.cluster.house(House::Courier).enumerate() {
                let (asked, lies) = (asked.clone(), is_lied_to && index == 0);
                courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                    if let Errand::Read { len, .. } = errand {
                        *asked.lock() += len;
                        if lies {
                            return std::future::ready(Ok(vec![0; len as usize].into())).boxed();
                        }
                    }
                    async move { honest.answer(errand).await }.boxed()
                })));
            }
            let reader = stand.visitor(Lane::Reader);
            reader.follow(&stand.feeds[0]);
            let [_, wait] = waits(&reader, 1).await;
            let asked = std::mem::take(&mut *asked.lock());
            println!("lied to: {is_lied_to}: {wait:.1} s, and {asked} bytes asked for");
            // One thin circuit would take 122 s.
            assert!(wait < 60.0 && (is_lied_to || wait < 20.0 && asked < 2_300_000));
            reader.client.machine.isolate();
            assert!(reader.client.fetch_bytes(&key).await.unwrap() == content);
        }
    };
    in_parallel(6..8, |&seed| World::run(seed, run));
}
