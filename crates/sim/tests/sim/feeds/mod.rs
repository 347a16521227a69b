//! Feeds on a simulated network. The ignored tests are the full-size runs that the docs quote.

mod by_hand;
mod censor;
mod closing;
mod crowd;
mod desks;
mod faults;
mod few_operators;
mod following;
mod grants;
mod hiding;
mod holders;
mod keeping;
mod late_disks;
mod ledger;
mod limits;
mod linking;
mod lone_courier;
mod merging;
mod outages;
mod own_guard;
mod posting;
mod repeats;
mod starts;
mod starved;
mod twins;
mod visits;
mod wrong_clocks;

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::{
    Feeds,
    feeds::{Post, Posted, Settings, Story},
};
use shelf_format::{FileKey, feed::FeedSecret};
use shelf_net::{errand::Errand, identity::ServerId, lane::Lane, roster::House};
use shelf_server::{notices::Notices, spread};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimClient};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

type Tell = spread::Tell<Notices>;
type Summary = spread::Summary<Notices>;
type Pull = spread::Pull<Notices>;

/// A client and its feeds.
#[derive(Clone)]
struct User {
    client: SimClient,
    feeds: Feeds,
}

/// Every errand that reached a courier, and when.
type Errands = Arc<Mutex<Vec<(Instant, ServerId, Errand)>>>;

fn start(world: &World, servers: usize) -> Cluster {
    // Disks are full of noise from the start, so each slot costs 32 KiB of memory.
    let slots = (24_000 / servers).clamp(500, 2000);
    Cluster::start(world, ClusterSpec { servers, slots, ..ClusterSpec::default() })
}

fn new_feed(world: &World, name: &str) -> FeedSecret {
    FeedSecret::new(world.rng().random(), name).unwrap()
}

fn post(title: &str, key: &FileKey) -> Post {
    Post { title: title.to_owned(), key: key.clone(), replaces: None, copies: 1 }
}

fn record_errands(cluster: &Cluster) -> Errands {
    let errands = Errands::default();
    for server in cluster.house(House::Courier) {
        let (errands, id) = (errands.clone(), server.id());
        server.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
            errands.lock().push((Instant::now(), id, errand.clone()));
            async move { honest.answer(errand).await }.boxed()
        })));
    }
    errands
}

/// Waits until `holds`, and says how long that took.
async fn wait_for(what: &str, limit: Duration, mut holds: impl FnMut() -> bool) -> Duration {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < limit, "not within {limit:?}: {what}");
        sleep(SECOND / 10).await;
    }
    started.elapsed()
}

impl User {
    async fn reporter(cluster: &Cluster, lane: Lane) -> Self {
        Self::of(cluster.client(lane).await, Settings::for_lane(lane))
    }

    async fn reader(cluster: &Cluster) -> Self {
        Self::reader_with(cluster, Settings::for_lane(Lane::Reader)).await
    }

    async fn reader_with(cluster: &Cluster, settings: Settings) -> Self {
        let client = cluster.reader();
        client.carrier().ready().await;
        Self::of(client, settings)
    }

    fn of(client: SimClient, settings: Settings) -> Self {
        Self { feeds: Feeds::start(&client, settings), client }
    }

    fn follow(&self, feed: &FeedSecret) {
        self.feeds.follow(&feed.address()).unwrap();
    }

    /// Publishes `bytes` of noise.
    async fn publish(&self, world: &World, bytes: usize) -> FileKey {
        self.client.publish_bytes("story", world.random_bytes(bytes)).await.unwrap()
    }

    async fn post(&self, feed: &FeedSecret, title: &str, key: &FileKey) -> Posted {
        self.feeds.post(feed, post(title, key)).await.unwrap()
    }

    fn ready(&self) -> Vec<Story> {
        self.feeds.stories().into_iter().filter(|story| story.ready).collect()
    }

    fn titles(&self) -> Vec<String> {
        self.feeds.stories().into_iter().map(|story| story.title).collect()
    }

    fn now(&self) -> Duration {
        self.client.machine.host().unix_time()
    }

    async fn wait_for_release(&self, posted: Posted) {
        sleep(Duration::from_secs(posted.edition).saturating_sub(self.now())).await;
    }
}
