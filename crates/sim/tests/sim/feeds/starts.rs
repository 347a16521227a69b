//! What a follower asks must not show when it started (B111).

use std::collections::BTreeMap;

use shelf_net::notices::ReleaseTimes;

use super::*;

/// At the target, 46 clients start each second and a middle leaves 16 guards of 1,000, so a crowd of
/// ten needs the start to be unknown by 14 s. Holders see every visit, and so need far more.
#[test]
fn a_follower_has_its_news_at_once_and_its_first_errand_does_not_date_its_start() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 9, grace: 600 * SECOND, ..ClusterSpec::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Reader).await;
        reporter.follow(&feed);
        let kept = reporter.feeds.snapshot();
        let posted = reporter.post(&feed, "News", &reporter.publish(&world, 1000).await).await;
        reporter.wait_for_release(posted).await;
        reporter.client.machine.kill();
        let (errands, mut delays) = (record_errands(&cluster), Vec::new());
        for _ in 0..12 {
            let started = Instant::now();
            let reader = User::of(cluster.reader(), Settings::for_lane(Lane::Reader));
            reader.feeds.restore(kept.clone(), BTreeMap::new()).unwrap();
            wait_for("the title", 5 * SECOND, || reader.titles() == ["News"]).await;
            let limit = ReleaseTimes::period(&cluster.network.network) + 30 * SECOND;
            wait_for("the story", limit, || reader.ready().len() == 1).await;
            reader.client.machine.kill();
            delays.push(std::mem::take(&mut *errands.lock())[0].0 - started);
        }
        delays.sort();
        let is_spread = delays[9] - delays[2] >= 140 * SECOND;
        assert!(is_spread, "the first request came after {delays:?}");
    });
}

/// B2041. The release time sets the time of that read. The older story's would still date the start.
#[test]
fn a_story_that_appears_after_a_start_is_ready_in_time_and_older_ones_still_wait() {
    World::run(2, async |world| {
        let plan = ClusterSpec { servers: 9, grace: 600 * SECOND, ..ClusterSpec::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Reader).await;
        let keys = [reporter.publish(&world, 1000).await, reporter.publish(&world, 1000).await];
        reporter.follow(&feed);
        let kept = reporter.feeds.snapshot();
        reporter.wait_for_release(reporter.post(&feed, "Old", &keys[0]).await).await;
        // A notice has room for one of these titles, so the page is needed too.
        let news = ["a", "b"].map(|it| post(&it.repeat(900), &keys[1]));
        let posted = reporter.feeds.post_all(&feed, news.to_vec()).await.unwrap();
        reporter.wait_for_release(Posted { edition: posted.edition - 30, ..posted }).await;
        reporter.client.machine.kill();
        let readers =
            [(); 6].map(|()| User::of(cluster.reader(), Settings::for_lane(Lane::Reader)));
        readers.iter().for_each(|it| it.feeds.restore(kept.clone(), BTreeMap::new()).unwrap());
        readers[0].wait_for_release(posted).await;
        let count = |key: usize| {
            readers.iter().flat_map(User::ready).filter(|it| it.key == keys[key]).count()
        };
        wait_for("the news", (60 + 18) * SECOND, || count(1) == 2 * readers.len()).await;
        assert!(count(0) <= readers.len() / 2, "the older story came with it");
    });
}
