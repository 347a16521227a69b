//! Many feeds of skewed popularity, readers who follow ten each, and steady posting.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::{Rng, seq::index::sample_weighted};
use shelf_format::{
    FileKey,
    feed::{Address, FeedSecret},
};
use shelf_net::lane::Lane;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{SECOND, User, new_feed, start, wait_for};

const FOLLOWS: usize = 10;

pub struct Crowd {
    pub cluster: Cluster,
    /// The most popular first.
    pub feeds: Vec<FeedSecret>,
    pub reporter: User,
    /// Each with the feeds that it is to follow.
    pub readers: Vec<(User, Vec<usize>)>,
    /// The steady posts so far, each with its feed.
    pub stories: Mutex<Vec<(usize, FileKey)>>,
}

/// Zipf's law.
pub fn popularity(feed: usize) -> f64 {
    1.0 / (feed + 1) as f64
}

impl Crowd {
    pub async fn gather(world: &World, feeds: usize, readers: usize) -> Self {
        let cluster = Cluster::start(
            world,
            ClusterSpec { servers: readers.clamp(12, 30), slots: 3000, ..ClusterSpec::default() },
        );
        let mut rng = world.rng();
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let users = join_all((0..readers).map(|_| User::reader(&cluster))).await;
        let mut follows =
            || sample_weighted(&mut rng, feeds, popularity, FOLLOWS).unwrap().into_vec();
        let readers = users.into_iter().map(|user| (user, follows())).collect();
        let feeds = (0..feeds).map(|_| new_feed(world, "Feed")).collect();
        Self { cluster, feeds, reporter, readers, stories: Mutex::default() }
    }

    /// Gives every feed one entry, and then has the readers follow theirs and catch up.
    pub async fn open_feeds(&self) {
        let key = self.reporter.publish(&self.cluster.world, 100).await;
        let posts = stream::iter(&self.feeds).map(|feed| self.reporter.post(feed, "First", &key));
        posts.buffer_unordered(8).count().await;
        sleep(2 * self.cluster.plan.grace + shelf_net::broadcast::ROUND).await;
        for (reader, follows) in &self.readers {
            follows.iter().for_each(|feed| reader.follow(&self.feeds[*feed]));
        }
        let is_caught_up = |(reader, _): &(User, _)| reader.ready().len() == FOLLOWS;
        wait_for("catching up", 900 * SECOND, || self.readers.iter().all(is_caught_up)).await;
    }

    /// Posts `count` stories of 10 KB to 1 MB to random feeds, one every `gap` on average.
    pub async fn post_steadily(&self, count: u32, gap: Duration) {
        let (world, mut rng) = (&self.cluster.world, self.cluster.world.rng());
        let plans = (0..count).map(|_| {
            let size = 10f64.powf(rng.random_range(4.0..6.0)) as usize;
            (
                rng.random_range(Duration::ZERO..gap * count),
                rng.random_range(0..self.feeds.len()),
                size,
            )
        });
        let posts = plans.map(async |(at, feed, size)| {
            sleep(at).await;
            let key = self.reporter.publish(world, size).await;
            self.stories.lock().push((feed, key.clone()));
            self.reporter.post(&self.feeds[feed], "Story", &key).await;
        });
        join_all(posts).await;
    }
}

/// The seconds from each story's release time until it was ready at each follower, less its size over
/// half the lane's rate, sorted. A tenth of the servers fail halfway, half of them silently.
async fn delays(world: World, gap: Duration) -> Vec<f64> {
    let crowd = Crowd::gather(&world, 200, 40).await;
    crowd.open_feeds().await;
    let mut delays = BTreeMap::<(usize, Address, u64), f64>::new();
    let watch = async {
        loop {
            sleep(SECOND / 4).await;
            for (index, (reader, _)) in crowd.readers.iter().enumerate() {
                for story in reader.ready().into_iter().filter(|story| story.number > 1) {
                    let transfer = story.size as f64 / (Lane::Reader.down_rate() / 2) as f64;
                    let delay = reader.now().as_secs_f64() - story.edition as f64 - transfer;
                    delays.entry((index, story.address, story.number)).or_insert(delay);
                }
            }
        }
    };
    let raid = async {
        sleep(gap * 75).await;
        for (index, victim) in crowd.cluster.pick(3).into_iter().enumerate() {
            if index % 2 == 0 { victim.machine.isolate() } else { victim.kill() }
        }
    };
    let run = async {
        tokio::join!(biased; crowd.post_steadily(150, gap), raid);
        let stories = crowd.stories.lock().clone();
        let is_served = |(reader, follows): &(User, Vec<usize>)| {
            reader.ready().len()
                == FOLLOWS + stories.iter().filter(|it| follows.contains(&it.0)).count()
        };
        wait_for("every story", 1800 * SECOND, || crowd.readers.iter().all(is_served)).await;
        sleep(SECOND).await;
    };
    tokio::select! {
        biased;
        () = run => {}
        () = watch => {}
    }
    let mut delays: Vec<f64> = delays.into_values().collect();
    delays.sort_by(f64::total_cmp);
    delays
}

/// Prints the delays when each reader gets a story every `interval`, and returns their p99.
fn report(interval: Duration) -> f64 {
    // A reader follows a twentieth of the feeds.
    let delays = World::run(1, async |world| delays(world, interval / 20).await);
    let [median, p90, p99] = [50, 90, 99].map(|percent| delays[delays.len() * percent / 100]);
    println!("every {interval:?}: {median:.1} / {p90:.1} / {p99:.1} s of {}", delays.len());
    p99
}

#[test]
#[ignore = "takes minutes"]
fn from_edition_to_ready() {
    assert!(report(300 * SECOND) <= 60.0);
}

#[test]
#[ignore = "takes minutes"]
fn from_edition_to_ready_when_feeds_queue_for_circuits() {
    assert!(report(100 * SECOND) <= 180.0);
}

#[test]
fn after_a_start_every_title_is_there_and_a_new_story_overtakes_the_old_ones() {
    World::run(1, async |world| {
        let cluster = start(&world, 12);
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let feeds: Vec<_> = (0..FOLLOWS).map(|_| new_feed(&world, "Feed")).collect();
        // Each story needs several circuits.
        let story = async || reporter.publish(&world, 600_000).await;
        let new = story().await;
        for feed in &feeds[1..] {
            reporter.post(feed, "Old", &story().await).await;
        }
        sleep(2 * cluster.plan.grace + 120 * SECOND).await;

        let reader = User::reader(&cluster).await;
        sleep(5 * SECOND).await;
        feeds.iter().for_each(|feed| reader.follow(feed));
        assert_eq!(reader.titles().len(), FOLLOWS - 1);
        reporter.post(&feeds[0], "New", &new).await;
        let ready = || Vec::from_iter(reader.ready().into_iter().map(|story| story.title));
        let is_checking = || reader.feeds.feeds().iter().any(|feed| feed.checking);
        wait_for("the new title", 600 * SECOND, || reader.titles().contains(&"New".into())).await;
        assert!(!is_checking());
        assert_eq!(reader.titles().len(), FOLLOWS);
        // The circuit that is running keeps its feed, and may finish that one's story.
        let most = ready().len() + 2;
        wait_for("the new story", 600 * SECOND, || ready().contains(&"New".into())).await;
        assert!(ready().len() <= most.min(FOLLOWS / 2), "{:?}", ready());
    });
}
