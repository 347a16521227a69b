//! Following: what arrives, in which order, and what it costs the reader.

use futures::future::join_all;
use shelf_client::{FetchError, feeds::Settings};
use shelf_format::feed::{FeedSecret, PAGE_ENTRIES_MAX};
use shelf_net::{errand::Errand, lane::Lane};
use shelf_server::steward::Order;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::{Instant, sleep};

use super::{SECOND, User, new_feed, post, record_errands, start, wait_for};

#[test]
fn a_story_appears_at_its_release_time_and_opening_it_causes_no_errand() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, reader) =
            (User::reporter(&cluster, Lane::Reader).await, User::reader(&cluster).await);
        reader.follow(&feed);
        // It compresses, so that its pieces straddle columns, and it fills two stacks.
        let text = data_encoding::HEXLOWER.encode(&world.random_bytes(600_000));
        let key = cluster.publish(&text.clone().into()).await.unwrap();
        let posted = reporter.post(&feed, "First", &key).await;

        wait_for("the title", 60 * SECOND, || reader.titles() == ["First"]).await;
        assert!(reader.now().as_secs() >= posted.edition);
        assert_eq!(reader.feeds.stories()[0].edition, posted.edition);
        wait_for("the story", 60 * SECOND, || reader.ready().len() == 1).await;

        drop(reporter);
        sleep(5 * SECOND).await;
        let (errands, started) = (record_errands(&cluster), Instant::now());
        assert!(reader.client.fetch_bytes(&key).await.unwrap() == text);
        let part = reader.client.open(&key).await.unwrap().read_bytes(70_000..700_000).await;
        assert!(part.unwrap() == text[70_000..700_000]);
        assert!(started.elapsed() < SECOND / 10);
        sleep(5 * SECOND).await;
        assert!(errands.lock().iter().all(|it| matches!(it.2, Errand::Feed(_))));
    });
}

/// Skipping it would show the second feed's courier that this client follows the first.
#[test]
fn a_story_in_two_feeds_is_fetched_for_each() {
    World::run(11, async |world| {
        let cluster = start(&world, 12);
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 20_000).await;
        let feeds = ["First", "Second"].map(|name| new_feed(&world, name));
        for feed in &feeds {
            reporter.wait_for_release(reporter.post(feed, "Story", &key).await).await;
        }
        drop(reporter);
        let (reader, errands) = (User::reader(&cluster).await, record_errands(&cluster));
        let mut reads = Vec::new();
        for (before, feed) in feeds.iter().enumerate() {
            reader.follow(feed);
            wait_for("the story", 90 * SECOND, || reader.ready().len() > before).await;
            let errands = std::mem::take(&mut *errands.lock());
            let is_of_story = |errand: &Errand| matches!(errand, Errand::Read { .. });
            reads.push(errands.iter().filter(|it| is_of_story(&it.2)).count());
        }
        assert_eq!(reads[0], reads[1]);
    });
}

#[test]
fn the_newest_stories_come_first_and_memory_keeps_only_those() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let mut posts = Vec::new();
        for size in [100_000, 100_000, 100_000, 300_000, 100_000] {
            posts.push(post("Story", &reporter.publish(&world, size).await));
        }
        let last = posts.pop().unwrap();
        reporter.wait_for_release(reporter.feeds.post_all(&feed, posts).await.unwrap()).await;

        let usual = Settings::for_lane(Lane::Reader);
        let settings = Settings { story_bytes_max: 200_000, memory_bytes: 300_000, ..usual };
        let reader = User::reader_with(&cluster, settings).await;
        reader.follow(&feed);
        let ready = || reader.ready().iter().map(|story| story.number).collect::<Vec<_>>();
        wait_for("one story", 60 * SECOND, || ready() == [3]).await;
        wait_for("two stories", 60 * SECOND, || ready() == [3, 2]).await;
        reporter.feeds.post(&feed, last).await.unwrap();
        wait_for("the oldest gives way", 90 * SECOND, || ready() == [5, 3]).await;
        sleep(120 * SECOND).await;
        assert_eq!((ready(), reader.titles().len()), (vec![5, 3], 5));
    });
}

#[test]
fn fetching_ahead_gives_way_to_what_the_reader_asks_for() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let (long, asked) =
            (reporter.publish(&world, 3_000_000).await, reporter.publish(&world, 320_000).await);
        reporter.wait_for_release(reporter.post(&feed, "Long", &long).await).await;
        let reader = User::reader(&cluster).await;
        let mut waits = [std::time::Duration::ZERO; 2];
        for wait in &mut waits {
            for _ in 0..4 {
                sleep(3 * SECOND).await;
                let started = Instant::now();
                reader.client.fetch_bytes(&asked).await.unwrap();
                *wait += started.elapsed() / 4;
            }
            reader.follow(&feed);
        }
        assert!(reader.titles().len() == 1 && reader.ready().is_empty());
        assert!(waits[1] < waits[0] + SECOND / 5, "{waits:?}");
    });
}

#[test]
fn a_newcomer_reads_one_page_for_the_latest_twenty_and_then_gets_the_rest() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let key = reporter.publish(&world, 1000).await;
        for page in 0..12 {
            let posts = (0..PAGE_ENTRIES_MAX).map(|at| post(&format!("Story {page}.{at}"), &key));
            reporter.feeds.post_all(&feed, posts.collect()).await.unwrap();
        }
        reporter.wait_for_release(reporter.post(&feed, "Latest", &key).await).await;
        sleep(2 * SECOND).await;

        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        wait_for("a first list", 3 * SECOND, || reader.titles().len() >= 20).await;
        assert_eq!(reader.titles()[0], "Latest");
        wait_for("all entries", 90 * SECOND, || reader.ready().len() == 241).await;
        assert!(reader.feeds.stories().iter().map(|story| story.number).eq((1..=241).rev()));
    });
}

#[test]
fn a_reader_who_was_away_for_a_month_catches_up() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "Before", &key).await;
        let sleeper = User::reader(&cluster).await;
        sleeper.follow(&feed);
        sleep(150 * SECOND).await;
        let kept = sleeper.feeds.snapshot();
        sleeper.client.machine.pause();

        for number in 2..=45 {
            reporter.post(&feed, &format!("Story {number}"), &key).await;
        }
        sleep(30 * SECOND).await;
        let servers = cluster.servers.iter().map(|server| &server.machine);
        let stewards = cluster.stewards.iter().map(|steward| &steward.machine);
        for machine in servers.chain(stewards).chain([&sleeper.client.machine]) {
            machine.jump_clock(30 * 86_400);
        }
        sleeper.client.machine.resume();
        let restarted = User::reader(&cluster).await;
        restarted.feeds.restore(kept, Default::default()).unwrap();
        assert_eq!(restarted.titles().last().unwrap(), "Before");
        for reader in [restarted, sleeper] {
            wait_for("all entries", 60 * SECOND, || reader.ready().len() == 45).await;
        }
    });
}

#[test]
fn a_client_asks_nothing_about_feeds_that_have_no_news() {
    World::run(6, async |world| {
        let cluster = start(&world, 12);
        let (errands, reader) = (record_errands(&cluster), User::reader(&cluster).await);
        for _ in 0..2 {
            sleep(300 * SECOND).await;
            assert!(!errands.lock().iter().any(|it| matches!(it.2, Errand::Feed(_))));
            assert!(reader.feeds.feeds().iter().all(|it| !it.checking && !it.unconfirmed));
            (0..10).for_each(|_| reader.follow(&new_feed(&world, "Quiet")));
        }
    });
}

#[test]
fn a_story_falls_back_on_a_copy_but_a_fetch_never_swaps_keys() {
    World::run(7, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { seed_stripes: 24, ..ClusterSpec::default() });
        let feed = new_feed(&world, "Lantern");
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let content = world.random_bytes(20_000);
        let key = reporter.client.publish_bytes("story", content.clone()).await.unwrap();
        let mirrored = shelf_client::feeds::Post { copies: 3, ..post("Mirrored", &key) };
        reporter.wait_for_release(reporter.feeds.post(&feed, mirrored).await.unwrap()).await;
        reporter.follow(&feed);
        wait_for("the keys", 30 * SECOND, || reporter.titles().len() == 1).await;

        // Every holder loses a stripe that only the first copy needs.
        let stripes = |key: &shelf_format::FileKey| *key.root_span().stack.stripes();
        let others: Vec<_> =
            reporter.feeds.stories()[0].keys[1..].iter().flat_map(stripes).collect();
        assert!(
            stripes(&key).iter().all(|name| !others.contains(name)),
            "the copies share a stripe"
        );
        drop(reporter);
        for server in &cluster.servers {
            server.kill();
            for address in shelf_sim::cluster::addresses(stripes(&key)[0]) {
                server.store().remove(&address).unwrap();
            }
            server.restart();
        }

        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        wait_for("a copy", 60 * SECOND, || reader.ready().len() == 1).await;
        assert!(reader.client.fetch_bytes(&reader.ready()[0].key).await.unwrap() == content);
        assert!(matches!(reader.client.fetch_bytes(&key).await, Err(FetchError::NotFound)));
    });
}

#[test]
fn every_client_follows_the_front_page_unless_told_not_to() {
    World::run(8, async |world| {
        let cluster = start(&world, 12);
        let [front, next, chosen] = ["Front", "Next", "Chosen"].map(|it| new_feed(&world, it));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let (long, short) =
            (reporter.publish(&world, 2_000_000).await, reporter.publish(&world, 1000).await);
        for (feed, key) in [(&front, &long), (&next, &short), (&chosen, &short)] {
            reporter.post(feed, feed.name(), key).await;
        }
        let name = |feed: &FeedSecret| Order::FrontPage(Some(feed.address().to_bytes().into()));
        cluster.order(name(&front)).await;
        sleep(30 * SECOND).await;

        let reader = User::reader(&cluster).await;
        let unwilling = Settings { front_page: false, ..Settings::for_lane(Lane::Reader) };
        let unwilling = User::reader_with(&cluster, unwilling).await;
        wait_for("the front page", 10 * SECOND, || reader.titles() == ["Front"]).await;
        // It leaves the short-lived circuit free.
        reader.follow(&chosen);
        wait_for("the chosen feed", 3 * SECOND, || reader.ready().len() == 1).await;
        wait_for("the long story", 150 * SECOND, || reader.ready().len() == 2).await;
        assert!(unwilling.feeds.feeds().is_empty());

        cluster.order(name(&next)).await;
        let has = |title: &str| reader.titles().iter().any(|it| it == title);
        wait_for("the next front page", 90 * SECOND, || has("Next") && !has("Front")).await;
        assert!(reader.feeds.unfollow(&next.address()));
        sleep(60 * SECOND).await;
        assert_eq!(reader.titles(), ["Chosen"]);
    });
}

#[test]
fn a_pocket_client_posts_and_gets_a_story_that_takes_several_circuits() {
    World::run(9, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reader = cluster.start_client(world.machine(None), Lane::Pocket, None);
        let reader = User::of(reader, Settings::for_lane(Lane::Pocket));
        reader.follow(&feed);
        let key = cluster.publish(&world.random_bytes(500_000)).await.unwrap();
        let reporter = User::reporter(&cluster, Lane::Pocket).await;
        reader.wait_for_release(reporter.post(&feed, "Slowly", &key).await).await;
        // At half the lane's rate it takes 244 s.
        let took = wait_for("the story", 480 * SECOND, || reader.ready().len() == 1).await;
        println!("{took:?}");
    });
}

#[test]
fn a_reader_whose_fetches_fill_the_lane_still_lists_new_entries() {
    for lane in [Lane::Reader, Lane::Pocket] {
        World::run(12, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            let long = reporter.publish(&world, 4_000_000).await;
            let client = cluster.start_client(world.machine(None), lane, None);
            let reader = User::of(client, Settings::for_lane(lane));
            reader.follow(&feed);
            let fetches = join_all([(); 3].map(|()| reader.client.fetch_bytes(&long)));
            let listed = async {
                sleep(30 * SECOND).await;
                reporter.wait_for_release(reporter.post(&feed, "First", &long).await).await;
                let limit = if lane == Lane::Reader { 40 } else { 120 } * SECOND;
                wait_for("the title", limit, || reader.titles() == ["First"]).await
            };
            tokio::select! {
                biased;
                _ = fetches => panic!("the lane was not full for long enough"),
                waited = listed => println!("{lane}: {waited:?}"),
            }
        });
    }
}
