//! What a reader who keeps follows and stories has after a change, a stop or a pause.

use std::collections::BTreeMap;

use shelf_client::feeds::{FOLLOWS_MAX, Settings, Snapshot, StoryName};
use shelf_format::feed::FeedSecret;
use shelf_net::lane::Lane;
use shelf_server::steward::Order;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{SECOND, User, new_feed, post, start, wait_for};

fn with_room(story_bytes_max: u64, memory_bytes: u64) -> Settings {
    Settings { story_bytes_max, memory_bytes, ..Settings::for_lane(Lane::Desk) }
}

async fn post_sizes(cluster: &Cluster, reporter: &User, feed: &FeedSecret, sizes: &[usize]) {
    let mut posts = Vec::new();
    for size in sizes {
        posts.push(post("Story", &reporter.publish(&cluster.world, *size).await));
    }
    reporter.wait_for_release(reporter.feeds.post_all(feed, posts).await.unwrap()).await;
}

fn stories(reader: &User) -> BTreeMap<StoryName, Vec<u8>> {
    reader.feeds.arrived().into_iter().map(|it| (it.name, it.encode())).collect()
}

fn ready_in(reader: &User, feed: &FeedSecret) -> Vec<u64> {
    let ready = reader.ready().into_iter().filter(|story| story.address == feed.address());
    ready.map(|story| story.number).collect()
}

#[test]
fn a_second_feed_evicts_stories_only_as_its_own_arrive() {
    World::run(1, async |world| {
        let (cluster, first) = (start(&world, 12), new_feed(&world, "First"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        post_sizes(&cluster, &reporter, &first, &[200_000; 4]).await;
        let reader = User::of(cluster.client(Lane::Desk).await, with_room(200_000, 980_000));
        reader.follow(&first);
        wait_for("four stories", 120 * SECOND, || reader.ready().len() == 4).await;

        let second = new_feed(&world, "Second");
        reader.follow(&second);
        sleep(60 * SECOND).await;
        assert_eq!(stories(&reader).len(), 4);
        post_sizes(&cluster, &reporter, &second, &[200_000; 3]).await;
        wait_for("its half", 120 * SECOND, || ready_in(&reader, &second) == [3, 2]).await;
        assert_eq!((ready_in(&reader, &first), stories(&reader).len()), (vec![4, 3], 4));
    });
}

#[test]
fn an_older_story_of_a_second_feed_takes_only_room_that_is_free() {
    World::run(6, async |world| {
        let cluster = start(&world, 12);
        let (news, archive) = (new_feed(&world, "News"), new_feed(&world, "Archive"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        post_sizes(&cluster, &reporter, &archive, &[100, 200_000]).await;
        post_sizes(&cluster, &reporter, &news, &[200_000; 4]).await;
        let reader = User::of(cluster.client(Lane::Desk).await, with_room(200_000, 980_000));
        reader.follow(&news);
        wait_for("four stories", 120 * SECOND, || reader.ready().len() == 4).await;
        let before = reader.feeds.arrived();

        reader.follow(&archive);
        wait_for("the memo", 120 * SECOND, || ready_in(&reader, &archive).contains(&1)).await;
        sleep(120 * SECOND).await;
        assert_eq!(ready_in(&reader, &news), [4, 3, 2, 1]);
        // A smaller file keeps the first of these.
        let after = reader.feeds.arrived();
        assert!(after[..4].iter().map(|it| it.name).eq(before.iter().map(|it| it.name)));
    });
}

#[test]
fn an_older_story_that_came_before_the_passphrase_erases_no_kept_one() {
    World::run(6, async |world| {
        let cluster = start(&world, 12);
        let (news, archive) = (new_feed(&world, "News"), new_feed(&world, "Archive"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        post_sizes(&cluster, &reporter, &archive, &[100, 200_000]).await;
        post_sizes(&cluster, &reporter, &news, &[200_000; 4]).await;
        let before = User::of(cluster.client(Lane::Desk).await, with_room(200_000, 980_000));
        before.follow(&news);
        wait_for("four stories", 120 * SECOND, || before.ready().len() == 4).await;

        let after = User::of(cluster.client(Lane::Desk).await, with_room(200_000, 980_000));
        after.follow(&archive);
        wait_for("the archive", 120 * SECOND, || after.ready().len() == 2).await;
        after.feeds.restore(before.feeds.snapshot(), stories(&before)).unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(
            (ready_in(&after, &news), ready_in(&after, &archive)),
            (vec![4, 3, 2, 1], vec![1])
        );
    });
}

#[test]
fn a_new_front_page_erases_no_kept_story_of_the_last() {
    World::run(7, async |world| {
        let cluster = start(&world, 12);
        let (front, next) = (new_feed(&world, "Front"), new_feed(&world, "Next"));
        let name = |feed: &FeedSecret| Order::FrontPage(Some(feed.address().to_bytes().into()));
        post_sizes(&cluster, &User::reporter(&cluster, Lane::Desk).await, &front, &[100]).await;
        cluster.order(name(&front)).await;
        let running = User::reader(&cluster).await;
        running.feeds.restore(Snapshot::default(), BTreeMap::new()).unwrap();
        wait_for("the story", 180 * SECOND, || running.ready().len() == 1).await;
        let (snapshot, kept) = (running.feeds.snapshot(), stories(&running));

        cluster.order(name(&next)).await;
        let has_next =
            |user: &User| user.feeds.feeds().iter().any(|it| it.address == next.address());
        let restarted = User::reader(&cluster).await;
        wait_for("the next", 180 * SECOND, || has_next(&running) && has_next(&restarted)).await;
        restarted.feeds.unfollow(&next.address());
        restarted.feeds.restore(snapshot, kept.clone()).unwrap();
        assert!(stories(&running) == kept && stories(&restarted) == kept);
    });
}

#[test]
fn a_faster_lane_evicts_nothing_for_stories_that_have_not_come() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        post_sizes(&cluster, &reporter, &feed, &[100, 100, 200_000, 200_000, 200_000]).await;
        let slow = User::reader_with(&cluster, with_room(1000, 500_000)).await;
        slow.follow(&feed);
        wait_for("the memos", 120 * SECOND, || slow.ready().len() == 2).await;

        let fast = User::of(cluster.client(Lane::Desk).await, with_room(200_000, 500_000));
        fast.feeds.restore(slow.feeds.snapshot(), stories(&slow)).unwrap();
        assert!(stories(&fast) == stories(&slow), "kept stories are gone");
        wait_for("the tables too", 120 * SECOND, || ready_in(&fast, &feed) == [5, 4, 2, 1]).await;
    });
}

#[test]
fn all_that_is_ready_fits_a_file_of_the_same_size() {
    const ROOM: u64 = 8 << 20;
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        post_sizes(&cluster, &reporter, &feed, &[100_000, 8_150_000]).await;
        let reader = User::of(cluster.client(Lane::Newsroom).await, with_room(ROOM, ROOM));
        reader.follow(&feed);
        wait_for("the long story", 600 * SECOND, || ready_in(&reader, &feed).contains(&2)).await;
        sleep(60 * SECOND).await;
        // As docs/reference/feeds.md has it: a page of 4 KiB holds 4,043 bytes.
        let pages = reader.feeds.arrived().into_iter().map(|it| it.bytes_max().div_ceil(4043));
        assert!(pages.sum::<usize>() as u64 * 4096 <= ROOM);
    });
}

#[test]
fn a_story_that_no_list_has_shown_is_new_after_any_number_of_restarts() {
    World::run(8, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let mut reader = User::reporter(&cluster, Lane::Desk).await;
        reader.follow(&feed);
        post_sizes(&cluster, &reader, &feed, &[100, 100]).await;
        wait_for("both", 120 * SECOND, || reader.ready().len() == 2).await;
        for (listed, new) in [(None, [true, true]), (Some(0), [false, true]), (Some(1), [false; 2])]
        {
            let (before, all) = (reader.feeds.snapshot(), reader.feeds.stories());
            reader.client.fetch_bytes(&all[1].key).await.unwrap();
            assert!(reader.feeds.snapshot() == before, "opening a story shows on the disk");
            reader.feeds.mark_listed(listed.map(|at| all[at].id()));
            let (snapshot, kept) = (reader.feeds.snapshot(), stories(&reader));
            reader = User::reader(&cluster).await;
            reader.feeds.restore(snapshot, kept).unwrap();
            assert!(reader.feeds.stories().iter().map(|it| it.is_new).eq(new), "{new:?}");
        }
    });
}

/// B5040. Each of two tabs has a feed that the other lacks, and has shown a story of a shared one.
#[test]
fn merged_snapshots_keep_new_whatever_neither_reader_has_seen() {
    World::run(8, async |world| {
        let cluster = start(&world, 12);
        let (shared, apart) = (new_feed(&world, "Lantern"), new_feed(&world, "Torch"));
        let first = User::reporter(&cluster, Lane::Desk).await;
        let second = User::reader(&cluster).await;
        first.follow(&shared);
        second.follow(&shared);
        second.follow(&apart);
        post_sizes(&cluster, &first, &shared, &[100, 100, 100]).await;
        wait_for("all", 120 * SECOND, || first.ready().len() + second.ready().len() == 6).await;
        first.feeds.mark_listed([first.feeds.stories()[0].id()]);
        second.feeds.mark_listed([second.feeds.stories()[2].id()]);
        // It follows the feed after the posts, so none is new to it, though it has shown none.
        sleep(600 * SECOND).await;
        let third = User::reader(&cluster).await;
        third.follow(&shared);
        wait_for("the titles", 900 * SECOND, || third.feeds.stories().len() == 3).await;
        let snapshots = [&first, &second, &third].map(|it| it.feeds.snapshot());
        post_sizes(&cluster, &first, &apart, &[100]).await;

        for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
            let mut stored = Snapshot::default();
            for mut own in order.map(|at| snapshots[at].clone()) {
                own.merge(stored, &[shared.address(), apart.address()]);
                stored = own;
            }
            let reader = User::reader(&cluster).await;
            reader.feeds.restore(stored, Default::default()).unwrap();
            wait_for("the other", 900 * SECOND, || reader.feeds.stories().len() == 4).await;
            let are_new = Vec::from_iter(reader.feeds.stories().iter().map(|it| it.is_new));
            assert_eq!(are_new, [true, false, true, false], "{order:?}");
        }
        let mut alone = snapshots[0].clone();
        alone.merge(snapshots[2].clone(), &[]);
        let mut unfollowed = Snapshot::default();
        unfollowed.merge(alone, &[]);
        assert!(unfollowed == Snapshot::default(), "a feed that nobody follows is still kept");
    });
}

/// Requests that followed each start would show who follows what (R20).
#[test]
#[should_panic(expected = "B1244:")]
fn known_bug_b1244_a_kept_feeds_story_comes_within_a_minute_of_a_start() {
    World::run(6, async |world| {
        let plan = ClusterSpec { grace: 600 * SECOND, ..ClusterSpec::default() };
        let (cluster, mut kept) = (Cluster::start(&world, plan), Snapshot::default());
        let reporter = User::reporter(&cluster, Lane::Reader).await;
        let (key, feeds) =
            (reporter.publish(&world, 100).await, [(); 3].map(|()| new_feed(&world, "A")));
        for posted in
            futures::future::join_all(feeds.iter().map(|it| reporter.post(it, "News", &key))).await
        {
            reporter.wait_for_release(posted).await;
        }
        feeds.iter().for_each(|it| kept.follow(it.address(), None));
        let reader = User::reader(&cluster).await;
        reader.feeds.restore(kept, BTreeMap::new()).unwrap();
        wait_for("B1244: the stories", (60 + 3 * 18) * SECOND, || reader.ready().len() == 3).await;
    });
}

#[test]
fn any_number_of_kept_follows_comes_back() {
    World::run(4, async |world| {
        let (reader, mut kept) = (User::reader(&start(&world, 12)).await, Snapshot::default());
        (0..5 * FOLLOWS_MAX).for_each(|_| kept.follow(new_feed(&world, "Quiet").address(), None));
        reader.feeds.restore(kept, BTreeMap::new()).unwrap();
        assert_eq!(reader.feeds.feeds().len(), 5 * FOLLOWS_MAX);
    });
}

#[test]
fn a_reader_whose_clock_stood_still_finds_what_was_posted_meanwhile() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "Before", &key).await;
        let sleeper = User::reader(&cluster).await;
        sleeper.follow(&feed);
        sleep(150 * SECOND).await;
        for (pause, count) in [(130, 2), (3600, 3)] {
            sleeper.client.machine.pause();
            reporter.post(&feed, &format!("During {pause} s"), &key).await;
            sleep(pause * SECOND).await;
            sleeper.client.machine.jump_clock(-i64::from(pause));
            sleeper.client.machine.resume();
            wait_for("the entry", 60 * SECOND, || sleeper.ready().len() == count).await;
            sleep(150 * SECOND).await;
        }
    });
}
