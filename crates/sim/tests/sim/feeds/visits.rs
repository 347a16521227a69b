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
use shelf_format::feed::{FeedId, FeedSecret};
use shelf_net::{errand::Errand, lane::Lane, notices::FeedErrand, roster::House};
use shelf_sim::{Cluster, ClusterSpec, World, world::Conditions};
use tokio::time::{Instant, sleep};

use super::{SECOND, User, new_feed, post, record_errands, start, wait_for};
use crate::in_parallel;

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
        // A visit has a tail for another feed every two seconds.
        let limit = (120 + 2 * self.feeds.len() as u32) * SECOND;
        wait_for("a first visit", limit, || reader.ready().len() == self.feeds.len()).await;
        let stories = reader.feeds.arrived().into_iter().map(|it| (it.name, it.encode()));
        (reader.feeds.snapshot(), stories.collect())
    }

    /// Until every guard's index has it.
    async fn let_news_age(&self) {
        sleep(2 * self.cluster.plan.grace + 90 * SECOND).await;
    }

    /// Moves the servers apart, and notes what couriers are asked about.
    async fn grow(&self) -> LookedUp {
        let (world, looked_up) = (&self.cluster.world, LookedUp::default());
        for courier in self.cluster.house(House::Courier) {
            let looked_up = looked_up.clone();
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                if let Errand::Feed(FeedErrand::Lookup(id)) = errand {
                    looked_up.lock().insert(id);
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let (delay, spread) = (Duration::from_millis(40), Duration::ZERO);
        world.set_conditions(Conditions { delay, spread, ..Conditions::default() });
        looked_up
    }

    /// Starts a client with a visit, and does not wait for it.
    fn visitor(&self, lane: Lane) -> User {
        let world = &self.cluster.world;
        let client = self.cluster.visitor(world.machine(None), lane, None, world.rng().random());
        User::of(client, Settings::for_lane(lane))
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
            [(Lane::Reader, [5.0, 15.0]), (Lane::Desk, [5.0, 15.0]), (Lane::Pocket, [5.0, 90.0])]
        {
            let reader = stand.visitor(lane);
            stand.feeds.iter().for_each(|feed| reader.follow(feed));
            let waits = waits(&reader, 20).await;
            println!("{lane}: titles and stories after {waits:.1?} s");
            // Stories are held back for up to the time between release times.
            let hold = stand.cluster.plan.grace.as_secs_f64();
            assert!(waits[0] <= limits[0] && waits[1] <= hold + limits[1], "{lane}: {waits:?}");
        }
    });
}

#[test]
fn news_reaches_a_visitor_whose_fetches_fill_its_lane() {
    news_beside_fetches(Lane::Desk, &[100], 30 * SECOND);
}

/// B2121. The steady lane could not carry these in time.
#[test]
fn so_does_a_story_that_only_the_visit_can_bring_in_time() {
    in_parallel([(Lane::Pocket, 300_000), (Lane::Reader, 3_000_000)], |&(lane, size)| {
        news_beside_fetches(lane, &[size], 78 * SECOND);
    });
}

#[test]
#[should_panic(expected = "the story")]
fn known_bug_b2600_nor_is_it_held_up_by_one_that_is_too_large_for_that() {
    news_beside_fetches(Lane::Pocket, &[900_000, 300_000], 200 * SECOND);
}

/// Posts a story of each size, and waits for one of them.
fn news_beside_fetches(lane: Lane, sizes: &[usize], limit: Duration) {
    World::run(4, async |world| {
        let stand = Newsstand::open(&world, 1).await;
        let key = stand.reporter.publish(&world, 4_000_000).await;
        let reader = stand.visitor(lane);
        reader.follow(&stand.feeds[0]);
        let fetching = join_all([(); 3].map(async |()| {
            loop {
                reader.client.fetch_bytes(&key).await.unwrap();
            }
        }));
        let reading = async {
            sleep(20 * SECOND).await;
            for size in sizes {
                let story = stand.reporter.publish(&world, *size).await;
                let posted = stand.reporter.post(&stand.feeds[0], "News", &story).await;
                stand.reporter.wait_for_release(posted).await;
            }
            wait_for("the story", limit, || reader.ready().len() == 1).await;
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
        assert!(looked_up.lock().is_empty(), "a lookup");
        *titles = waits[0];
    }
    titles
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_returning_reader_gets_the_news_of_a_hundred_feeds_and_looks_up_none() {
    let lanes = [Lane::Reader, Lane::Desk, Lane::Pocket];
    let titles = World::run(2, async |world| come_back(world, [100, 30], lanes).await);
    assert!(titles.iter().all(|wait| *wait <= 5.0), "{titles:?}");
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
        assert!(
            !errands.lock().iter().any(|it| matches!(it.2, Errand::Feed(FeedErrand::Lookup(_))))
        );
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
            .wait_for_release(stand.reporter.post(&stand.feeds[0], "Long", &key).await)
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
            sleep(stand.cluster.plan.grace).await;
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
