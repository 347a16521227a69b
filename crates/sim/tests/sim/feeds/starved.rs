//! A client that is online hears news, checks and publishes, however little room it has for that.

use futures::future::join_all;
use shelf_client::carrier::GuardChanges;
use shelf_server::steward::Order;
use tokio::time::timeout;

use super::*;

#[test]
fn a_follower_with_only_two_working_paths_hears_all_its_feeds() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 60, grace: 900 * SECOND, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let (reporter, reader) =
            (User::reporter(&cluster, Lane::Desk).await, User::reader(&cluster).await);
        let key = reporter.publish(&world, 1000).await;
        let guard = cluster.server(&reader.client.carrier().paths()[0][0]);
        let feeds = ["One", "Two", "Three"].map(|name| new_feed(&world, name));
        let mut posted = Vec::new();
        for feed in &feeds {
            posted.push(reporter.post(feed, "News", &key).await);
        }
        let paths = reader.client.paths_through(guard);
        paths[..4].iter().for_each(|path| cluster.server(&path.middle).kill());
        reader.wait_for_release(posted[2]).await;
        sleep(30 * SECOND).await;
        feeds.iter().for_each(|feed| reader.follow(feed));
        wait_for("three stories", (60 + 3 * 18) * SECOND, || reader.ready().len() == 3).await;
        assert_eq!(reader.client.carrier().guard_changes(), GuardChanges::default());

        // Two circuits on one path must not pass for two paths (R9).
        let long_lived = reader.client.carrier().long_lived()[0].path();
        cluster.server(&long_lived[1]).kill();
        let has_left = || reader.client.carrier().guard_changes().no_paths == 1;
        wait_for("another guard", 30 * SECOND, has_left).await;
    });
}

/// The two paths that are left have room for a second circuit each, or only for the one that runs.
#[test]
fn a_follower_whose_spare_paths_are_full_hears_all_its_feeds() {
    crate::in_parallel([10_000_000, 50_000], |&bandwidth| {
        World::run(1, async |world| {
            let cluster = start(&world, 60);
            let (reporter, reader) =
                (User::reporter(&cluster, Lane::Desk).await, User::reader(&cluster).await);
            let key = reporter.publish(&world, 1000).await;
            let feeds = ["One", "Two", "Three"].map(|name| new_feed(&world, name));
            let posted = join_all(feeds.iter().map(|it| reporter.post(it, "News", &key))).await;
            reporter.client.machine.kill();
            for posted in posted {
                reader.wait_for_release(posted).await;
            }
            let guard = cluster.server(&reader.client.carrier().paths()[0][0]);
            for (at, path) in reader.client.paths_through(guard).iter().enumerate() {
                let middle = cluster.server(&path.middle);
                middle.limits.lock().bandwidth = Some(if at < 2 { bandwidth } else { 20_000 });
                middle.restart();
                sleep(40 * SECOND).await;
            }
            sleep(60 * SECOND).await;
            for _ in 0..4 {
                feeds.iter().for_each(|feed| reader.follow(feed));
                let are_ready = || reader.ready().len() == 3;
                wait_for("three stories", (60 + 3 * 18) * SECOND, are_ready).await;
                assert!(feeds.iter().all(|feed| reader.feeds.unfollow(&feed.address())));
            }
            assert_eq!(reader.client.carrier().guard_changes(), GuardChanges::default());
            assert_eq!(reader.client.carrier().status().circuits, 2);
        });
    });
}

#[test]
fn news_a_check_and_a_publish_get_through_beside_many_fetches() {
    crate::in_parallel([4, 40, 200], |&fetches| {
        World::run(2, async |world| {
            let (cluster, feed) = (start(&world, 18), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Newsroom).await;
            let (big, small) =
                (reporter.publish(&world, 8 << 20).await, reporter.publish(&world, 1000).await);
            let posted = reporter.post(&feed, "News", &small).await;
            reporter.client.machine.kill();
            let user = User::reporter(&cluster, Lane::Reader).await;
            user.wait_for_release(posted).await;
            let circuits_last = async {
                loop {
                    let circuit = user.client.carrier().long_lived().remove(0);
                    let due_at = circuit.retire_at();
                    while circuit.is_running() {
                        sleep(SECOND / 10).await;
                    }
                    assert!(
                        Instant::now() + SECOND / 2 >= due_at,
                        "a long-lived circuit ended early"
                    );
                }
            };
            let mut circuits_last = std::pin::pin!(circuits_last);
            // The stock would have its randomizers by now.
            let publishes = async {
                for _ in 0..3 {
                    user.client.publish_bytes("memo", world.random_bytes(100)).await.unwrap();
                }
            };
            tokio::select! {
                biased;
                _ = &mut circuits_last => {}
                () = publishes => {}
            }
            let errands = async {
                sleep(40 * SECOND).await;
                let check = timeout(20 * SECOND, user.client.check(&small)).await;
                assert_eq!(check.expect("a check").unwrap().unchecked, 0);
                user.follow(&feed);
                wait_for("the title", 78 * SECOND, || user.titles() == ["News"]).await;
                // Its two randomizers take 64 s on half of the lane.
                let publish = user.client.publish_bytes("memo", world.random_bytes(1000));
                timeout(120 * SECOND, publish).await.expect("a publish").unwrap();
            };
            let fetch = async |_| drop(user.client.fetch_bytes(&big).await.unwrap());
            tokio::select! {
                biased;
                _ = join_all((0..fetches).map(fetch)) => unreachable!("they take far longer"),
                _ = circuits_last => {}
                () = errands => {}
            }
        });
    });
}

/// B1022.
#[test]
fn a_story_gets_its_turns_beside_feeds_that_keep_posting_smaller_ones() {
    crate::in_parallel([(100_000, 1), (1_200_000, 6)], |&(size, rounds)| {
        World::run(4, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec { slots: 2910, ..Default::default() });
            let (reporter, reader) =
                (User::reporter(&cluster, Lane::Desk).await, User::reader(&cluster).await);
            let feeds = [(); 5].map(|()| new_feed(&world, "Lantern"));
            feeds.iter().for_each(|feed| reader.follow(feed));
            let chatter = async |feed| loop {
                reporter.post(feed, "Small", &reporter.publish(&world, 10_000).await).await;
                sleep(10 * SECOND).await;
            };
            let news = async {
                let key = reporter.publish(&world, size).await;
                sleep(40 * SECOND).await;
                reader.wait_for_release(reporter.post(&feeds[0], "Large", &key).await).await;
                let is_ready = || reader.ready().iter().any(|it| it.key == key);
                wait_for("the story", (60 + rounds * 5 * 18) * SECOND, is_ready).await;
            };
            tokio::select! {
                biased;
                _ = join_all(feeds[1..].iter().map(chatter)) => {}
                () = news => {}
            }
        });
    });
}

#[test]
fn a_story_is_ready_in_time_while_fetches_fill_the_lane() {
    story_beside_a_fetch(200_000, false, 78);
}

#[test]
fn so_is_one_of_nearly_a_megabyte() {
    story_beside_a_fetch(900_000, false, 78);
}

#[test]
fn so_is_one_on_the_front_page() {
    story_beside_a_fetch(900_000, true, 78);
}

/// Half of the lane would bring it in 70 s.
#[test]
#[should_panic(expected = "only its title has come")]
fn known_bug_b2523_a_larger_one_comes_in_the_end() {
    story_beside_a_fetch(1_100_000, false, 200);
}

/// A reader that has just begun to follow a story of `size`, the key of a large file, and the story's.
async fn reader_of_a_story(
    world: &World,
    size: usize,
    is_front_page: bool,
) -> (Cluster, User, [FileKey; 2]) {
    let (cluster, feed) = (start(world, 18), new_feed(world, "Lantern"));
    let reporter = User::reporter(&cluster, Lane::Newsroom).await;
    let (big, story) =
        (reporter.publish(world, 8 << 20).await, reporter.publish(world, size).await);
    let posted = reporter.post(&feed, "News", &story).await;
    reporter.client.machine.kill();
    let reader = User::reader(&cluster).await;
    reader.wait_for_release(posted).await;
    match is_front_page {
        true => _ = cluster.order(Order::FrontPage(Some(feed.address().to_bytes().into()))).await,
        false => reader.follow(&feed),
    }
    (cluster, reader, [big, story])
}

fn story_beside_a_fetch(size: usize, is_front_page: bool, seconds: u32) {
    World::run(3, async |world| {
        let (_cluster, reader, [big, _]) = reader_of_a_story(&world, size, is_front_page).await;
        assert!(timeout(seconds * SECOND, reader.client.fetch_bytes(&big)).await.is_err());
        assert_eq!(reader.titles(), ["News"]);
        assert!(reader.ready().len() == 1, "only its title has come");
    });
}

/// The last of these crowds leaves no place among the fetches that run.
#[test]
fn b5062_a_story_arrives_and_opens_beside_any_number_of_fetches() {
    crate::in_parallel([(40, false), (200, false), (200, true), (300, false)], |&case| {
        World::run(3, async |world| {
            let (fetches, is_front_page) = case;
            let (_cluster, reader, [big, story]) =
                reader_of_a_story(&world, 200_000, is_front_page).await;
            let news = async {
                wait_for("the story", 78 * SECOND, || reader.ready().len() == 1).await;
                let opened = timeout(SECOND, reader.client.fetch_bytes(&story)).await;
                assert_eq!(opened.expect("it does not open").unwrap().len(), 200_000);
            };
            tokio::select! {
                biased;
                _ = join_all((0..fetches).map(|_| reader.client.fetch_bytes(&big))) => {
                    unreachable!("they take far longer")
                }
                () = news => {}
            }
        });
    });
}

/// The followed feed has one circuit, so the fetches must share the other with the front page.
#[test]
fn b5062_a_crowd_of_fetches_counts_as_one_beside_the_front_page() {
    World::run(3, async |world| {
        let (cluster, feeds) = (start(&world, 18), [(); 2].map(|()| new_feed(&world, "Lantern")));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let big = reporter.publish(&world, 8 << 20).await;
        let (long, short) =
            (reporter.publish(&world, 950_000).await, reporter.publish(&world, 200_000).await);
        reporter.post(&feeds[0], "Followed", &long).await;
        let posted = reporter.post(&feeds[1], "Front page", &short).await;
        reporter.client.machine.kill();
        let reader = User::reader(&cluster).await;
        reader.wait_for_release(posted).await;
        reader.follow(&feeds[0]);
        cluster.order(Order::FrontPage(Some(feeds[1].address().to_bytes().into()))).await;
        let is_ready = || reader.ready().iter().any(|it| it.key == short);
        tokio::select! {
            biased;
            _ = join_all((0..200).map(|_| reader.client.fetch_bytes(&big))) => {
                unreachable!("they take far longer")
            }
            // A quarter of the lane brings it in 25 s.
            _ = wait_for("the front page's story", 60 * SECOND, is_ready) => {}
        }
    });
}

#[test]
fn a_megabyte_comes_in_a_minute_beside_the_front_pages_stories() {
    fetch_beside_stories(true);
}

#[test]
fn so_does_it_beside_a_followed_feeds() {
    fetch_beside_stories(false);
}

fn fetch_beside_stories(is_front_page: bool) {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 18), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let (file, mut posted) = (reporter.publish(&world, 1 << 20).await, Vec::new());
        for title in ["One", "Two", "Three"] {
            let story = reporter.publish(&world, 900_000).await;
            posted.push(reporter.post(&feed, title, &story).await);
        }
        reporter.client.machine.kill();
        let reader = User::reader(&cluster).await;
        for posted in posted {
            reader.wait_for_release(posted).await;
        }
        match is_front_page {
            true => {
                _ = cluster.order(Order::FrontPage(Some(feed.address().to_bytes().into()))).await
            }
            false => reader.follow(&feed),
        }
        wait_for("the titles", 78 * SECOND, || reader.titles().len() == 3).await;
        let fetched = timeout(60 * SECOND, reader.client.fetch_bytes(&file)).await;
        fetched.expect("the fetch took over a minute").unwrap();
    });
}
