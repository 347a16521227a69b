//! One lying courier, with friends among the holders, gets nobody a key for a file that it can destroy.

mod copies;
mod cost;
mod second_turns;
mod seconds;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use shelf_client::{
    Draft, Feeds, Kind, Progress,
    feeds::{Post, Settings},
};
use shelf_format::{FileKey, feed::FeedSecret};
use shelf_net::{lane::Lane, roster::House};
use shelf_sim::{
    Cluster, ClusterSpec, Conditions, World,
    cluster::{SimClient, addresses, lasting_courier},
    scenario::{FIRST_GANG_SEED, Gang, Scenario, Trick},
};
use tokio::{
    io::AsyncReadExt,
    time::{sleep, timeout},
};

use crate::{in_parallel, transfer::rig::File};

const SECOND: Duration = Duration::from_secs(1);

fn start(world: &World, servers: usize) -> Cluster {
    let plan = ClusterSpec { servers, seed_stripes: 16, slots: 500, ..ClusterSpec::default() };
    Cluster::start(world, plan)
}

/// The lasting courier of `client`, another courier and a middle.
async fn start_gang(cluster: &Cluster, client: &SimClient, trick: Trick) -> Arc<Gang> {
    let courier = cluster.server(&lasting_courier(client).await);
    let paths = client.carrier().paths().concat();
    let friend = |house| cluster.house(house).find(|it| !paths.contains(&it.id())).unwrap();
    Gang::start(cluster, trick, courier, &[friend(House::Middle), friend(House::Courier)])
}

/// Has the gang drop what it has, and then reads each file.
async fn assert_outlast(cluster: &Cluster, gang: &Gang, files: &[(FileKey, Bytes)]) {
    assert!(!gang.parked().is_empty(), "the gang never had its chance");
    gang.destroy_loot();
    // Caches forget.
    sleep(70 * SECOND).await;
    for (key, content) in files {
        assert!(cluster.fetch(key).await.expect("the gang destroyed a file") == content);
    }
}

/// Publishes until the gang has parked an upload, or the randomizers from before it are used up.
fn publish_through_a_gang(trick: Trick, lane: Lane) {
    publish_through_a_gang_under(Conditions::default(), trick, lane);
}

fn publish_through_a_gang_under(conditions: Conditions, trick: Trick, lane: Lane) {
    World::run(1, async |world| {
        world.set_conditions(conditions);
        let cluster = start(&world, 30);
        let client = cluster.client(lane).await;
        let gang = start_gang(&cluster, &client, trick).await;
        let count = if trick.parks_uploads() { 1 } else { 6 };
        let mut files = Vec::new();
        while files.len() < count || gang.parked().is_empty() {
            let content = world.random_bytes(10_000);
            let key = client.publish_bytes("memo", content.clone()).await;
            files.push((key.unwrap_or_else(|error| panic!("{lane}: {error:?}")), content));
        }
        client.machine.kill();
        assert_outlast(&cluster, &gang, &files).await;
    });
}

const LANES: [Lane; 4] = [Lane::Pocket, Lane::Reader, Lane::Desk, Lane::Newsroom];

#[test]
fn b3000_no_key_comes_for_a_stripe_that_nobody_holds() {
    in_parallel(LANES, |lane| publish_through_a_gang(Trick::DropsUploads, *lane));
}

#[test]
fn b3000_no_key_comes_for_a_stripe_that_only_the_couriers_friends_hold() {
    in_parallel(LANES, |lane| publish_through_a_gang(Trick::ParksUploads, *lane));
}

#[test]
fn b3001_a_prepared_randomizer_destroys_no_file() {
    in_parallel(LANES, |lane| publish_through_a_gang(Trick::OffersParkedStripes, *lane));
}

#[test]
fn b3001_a_prepared_randomizer_that_is_withheld_is_replaced() {
    in_parallel(LANES, |lane| publish_through_a_gang(Trick::OffersAndWithholds, *lane));
}

/// An honest seal has no time to go from holder to holder until it meets the courier's friends.
#[test]
fn b4020_a_parked_stripe_fails_no_publish_on_a_far_network() {
    let [delay, spread] = [70, 50].map(Duration::from_millis);
    let far = Conditions { delay, spread, ..Conditions::default() };
    publish_through_a_gang_under(far, Trick::ParksUploads, Lane::Desk);
}

/// The run that seals knows nothing of who stored the stripes.
#[test]
fn b3000_a_resumed_publish_mends_what_an_earlier_client_had_parked() {
    World::run(1, async |world| {
        let cluster = start(&world, 30);
        let first = cluster.client(Lane::Newsroom).await;
        let gang = start_gang(&cluster, &first, Trick::DropsUploads).await;
        let content = world.random_bytes(8_000_000);
        let checkpoint = Arc::new(File::default());
        let draft = Draft { checkpoint: Some(checkpoint), ..Draft::new("leak", Kind::File) };
        let (_open, stuck) = tokio::io::duplex(1);
        let progress = Progress::default();
        let cut_short = first.publish(draft.clone(), content[..].chain(stuck), &progress);
        assert!(timeout(15 * SECOND, cut_short).await.is_err());
        first.machine.kill();

        let second = cluster.client(Lane::Newsroom).await;
        let work = second.begin(&draft.plan()).await.unwrap();
        let key = work.publish(draft, || Some(&content[..]), &progress).await.unwrap();
        second.machine.kill();
        assert_outlast(&cluster, &gang, &[(key, content)]).await;
    });
}

#[test]
fn b3000_a_feeds_pages_outlast_the_gang() {
    World::run(1, async |world| {
        let cluster = start(&world, 30);
        let key = cluster.publish(&"memo".into()).await.unwrap();
        let client = cluster.client(Lane::Reader).await;
        let gang = start_gang(&cluster, &client, Trick::DropsUploads).await;
        let feeds = Feeds::start(&client, Settings::for_lane(Lane::Reader));
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        for number in 0.. {
            let title = format!("Story {number}");
            let post = Post { title, key: key.clone(), replaces: None, copies: 1 };
            feeds.post(&feed, post).await.unwrap();
            if !gang.parked().is_empty() {
                break;
            }
        }
        gang.destroy_loot();
        let census = cluster.census();
        for block in gang.parked().into_iter().flat_map(addresses) {
            assert!(census.holders(&block).next().is_some(), "a page has lost a block");
        }
    });
}

#[test]
fn the_first_seeds_with_a_gang_keep_every_promise() {
    in_parallel(FIRST_GANG_SEED..FIRST_GANG_SEED + 4, |seed| {
        let report = Scenario::from_seed(*seed).run();
        assert_eq!(report.violations, [], "`seeds replay {seed}` shows more");
        assert!(report.publishes > 3 && report.fetches > 3);
    });
}
