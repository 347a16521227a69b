//! A post pays once, whoever else posts and wherever it is interrupted (R24).

use shelf_client::{
    Feeds,
    feeds::{Post, Settings},
};
use shelf_format::feed::FeedSecret;
use shelf_sim::{ClusterSpec, World};
use tokio::time::timeout;

use super::*;

fn feeds_of(client: &Client) -> Feeds {
    Feeds::start(client, Settings::for_lane(client.carrier().lane()))
}

fn post(title: &str, key: &FileKey) -> Post {
    Post { title: title.into(), key: key.clone(), replaces: None, copies: 1 }
}

/// Posts from `lane` while `desk` posts without a pause. Returns how long that took, and the longest
/// that one of the others did.
async fn race(world: World, lane: Lane) -> (Duration, Duration) {
    let cluster = Cluster::start(&world, ClusterSpec { slots: 2000, ..ClusterSpec::default() });
    let (feed, pass) = (FeedSecret::new([1; 32], "Lantern").unwrap(), new_pass(&cluster, 2).await);
    let (desk, key) = (
        cluster.client(Lane::Desk).await,
        cluster.publish(&world.random_bytes(1000)).await.unwrap(),
    );
    let fast = feeds_of(&desk);
    // The page is as long as pages get.
    let earlier = (0..20).map(|at| post(&format!("{at} {}", "long ".repeat(50)), &key));
    fast.post_all(&feed, earlier.collect()).await.unwrap();
    let home = Home::launch(&cluster, &pass, lane, Vec::new());
    home.client.ready().await;
    home.drawn().await;

    let (started, slow) = (world.elapsed(), feeds_of(&home.client));
    let (mut numbers, mut longest) = (Vec::new(), Duration::ZERO);
    let (own, done) = (Mutex::new(None), Mutex::new(false));
    let others = async {
        while !*done.lock() {
            let (began, title) = (world.elapsed(), format!("Fast {}", numbers.len()));
            numbers.push(fast.post(&feed, post(&title, &key)).await.unwrap().number);
            longest = longest.max(world.elapsed() - began);
        }
    };
    let slowly = async {
        let number = slow.post(&feed, post("Slow", &key)).await.unwrap().number;
        (*own.lock(), *done.lock()) = (Some((number, world.elapsed() - started)), true);
    };
    futures::join!(others, slowly);
    let (number, took) = own.into_inner().unwrap();
    println!("{lane}: {took:?}, beside {} posts of at most {longest:?}", numbers.len());
    numbers.push(number);
    numbers.sort();
    assert!(numbers.iter().copied().eq(21..21 + numbers.len() as u64), "{numbers:?}");
    assert_eq!(home.unspent(), 1);
    (took, longest)
}

#[test]
fn a_slow_poster_beside_a_fast_one_finishes_and_pays_once() {
    let (took, longest) = World::run(1, async |world| race(world, Lane::Reader).await);
    assert!(took < 90 * SECOND && longest < 60 * SECOND);
}

#[test]
fn so_does_one_on_pocket_and_it_holds_the_turn_only_to_upload() {
    let (took, longest) = World::run(2, async |world| race(world, Lane::Pocket).await);
    assert!(took < 450 * SECOND && longest < 150 * SECOND);
}

#[test]
fn a_post_that_is_interrupted_at_any_point_and_repeated_is_one_entry_and_is_paid_once() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 2000, ..ClusterSpec::default() });
        let (feed, key) = (
            FeedSecret::new([1; 32], "Lantern").unwrap(),
            cluster.publish(&world.random_bytes(1000)).await.unwrap(),
        );
        // A token for each post and one for the feed, so the last repeat finds none left.
        let home = Home::new(&cluster, &new_pass(&cluster, 16).await).await;
        let feeds = feeds_of(&home.client);
        for number in 1..=15 {
            let post = post(&format!("Story {number}"), &key);
            let _ = timeout(SECOND * number, feeds.post(&feed, post.clone())).await;
            assert_eq!(feeds.post(&feed, post).await.unwrap().number, u64::from(number));
            assert_eq!(home.unspent(), 15 - number);
        }
        // Nor does another machine add it again.
        let other = feeds_of(&*cluster.client(Lane::Desk).await);
        assert_eq!(other.post(&feed, post("Story 3", &key)).await.unwrap().number, 3);
        let correction = Post { replaces: Some(3.into()), ..post("Story 3", &key) };
        assert_eq!(other.post(&feed, correction).await.unwrap().number, 16);
    });
}
