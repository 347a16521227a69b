//! A printed number means that followers get what was just posted, once.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_client::feeds::{Post, PostError};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    notices::FeedErrand,
    proposals::PostErrand,
    roster::House,
};
use shelf_sim::{Cluster, World};
use tokio::time::{Instant, sleep};

use super::{SECOND, User, by_hand::tell, new_feed, post, start, wait_for};

/// Has every courier answer the errands that `refuses` picks with "busy".
fn refuse(cluster: &Cluster, refuses: impl Fn(&Errand) -> bool + Clone + Send + Sync + 'static) {
    for courier in cluster.house(House::Courier) {
        let refuses = refuses.clone();
        courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
            let is_refused = refuses(&errand);
            async move { if is_refused { Err(Refusal::Busy) } else { honest.answer(errand).await } }
                .boxed()
        })));
    }
}

#[test]
fn a_repeat_waits_or_fails_while_the_feeds_page_cannot_be_read() {
    for (outage_seconds, expected) in [(20, Some(1)), (75, None)] {
        World::run(1, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            let key = reporter.publish(&world, 1000).await;
            reporter.post(&feed, "Story", &key).await;
            let until = Instant::now() + outage_seconds * SECOND;
            refuse(&cluster, move |it| matches!(it, Errand::Read { .. }) && Instant::now() < until);
            let repeated = reporter.feeds.post(&feed, post("Story", &key)).await;
            assert_eq!(repeated.ok().map(|it| it.number), expected);
            tokio::time::sleep_until(until).await;
            assert_eq!(reporter.post(&feed, "Story", &key).await.number, 1);
            assert_eq!(reporter.post(&feed, "Next", &key).await.number, 2);
        });
    }
}

#[test]
fn a_correction_that_was_superseded_is_no_repeat() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let correct = async |title: &str, number| {
            let correction = Post { replaces: Some(number), ..post(title, &key) };
            reporter.feeds.post(&feed, correction).await.unwrap().number
        };
        reporter.post(&feed, "5 million", &key).await;
        reporter.post(&feed, "Other news", &key).await;
        assert_eq!([correct("6 million", 1).await, correct("7 million", 1).await], [3, 4]);
        assert_eq!([correct("6 million", 1).await, correct("6 million", 1).await], [5, 5]);
        // A correction of a correction supersedes too, and one of another story does not.
        assert_eq!([correct("8 million", 4).await, correct("6 million", 1).await], [6, 7]);
        assert_eq!([correct("Better news", 2).await, correct("6 million", 1).await], [8, 7]);

        // What joins two corrections may be pages back.
        for batch in 0..2 {
            let posts = (0..20).map(|at| post(&format!("Filler {batch}.{at}"), &key));
            reporter.feeds.post_all(&feed, posts.collect()).await.unwrap();
        }
        assert_eq!([correct("9 million", 7).await, correct("Best news", 8).await], [49, 50]);
        assert_eq!([correct("9 million", 7).await, correct("10 million", 3).await], [49, 51]);
        assert_eq!(correct("9 million", 7).await, 52);
    });
}

#[test]
fn a_notice_that_was_never_confirmed_comes_back_beside_later_posts_and_hides_none() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;

        // A courier is cut off with the announcement of a post.
        let stranded = Arc::new(Mutex::new(None));
        let kept = stranded.clone();
        refuse(&cluster, move |errand| {
            let Errand::Feed(FeedErrand::Propose(PostErrand::Submit(it))) = errand else {
                return false;
            };
            it.step.notice().inspect(|notice| *kept.lock() = Some((*notice).clone())).is_some()
        });
        for _ in 0..3 {
            reporter.feeds.post(&feed, post("Never confirmed", &key)).await.unwrap_err();
        }
        refuse(&cluster, |_| false);

        let servers = cluster.servers.iter().map(|it| &it.machine);
        let stewards = cluster.stewards.iter().map(|it| &it.machine);
        servers.chain(stewards).for_each(|machine| machine.jump_clock(3 * 3600));
        sleep(120 * SECOND).await;
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);

        let notice = stranded.lock().take().unwrap();
        tell(&cluster.servers[1], &cluster.servers[2], &cluster.pass, &notice).await;
        sleep(40 * SECOND).await;
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        let listed = || {
            BTreeSet::from_iter(
                reader.feeds.stories().into_iter().map(|it| (it.number, it.title, it.forked)),
            )
        };
        wait_for("the entries", 90 * SECOND, || reader.titles().len() == 3).await;
        let entry = |number, title: &str, is_forked| (number, title.to_owned(), is_forked);
        assert_eq!(
            listed(),
            [entry(1, "First", false), entry(2, "Second", true), entry(2, "Never confirmed", true)]
                .into()
        );

        // Its repeat must not print the number that another post was given.
        for _ in 0..2 {
            assert_eq!(reporter.post(&feed, "Never confirmed", &key).await.number, 3);
        }
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);
        let mended = [
            entry(1, "First", false),
            entry(2, "Second", false),
            entry(3, "Never confirmed", false),
        ];
        wait_for("the move", 90 * SECOND, || listed() == mended.clone().into()).await;
        let newcomer = User::reader(&cluster).await;
        newcomer.follow(&feed);
        sleep(90 * SECOND).await;
        assert_eq!(newcomer.titles(), ["Never confirmed", "Second", "First"]);
        assert!([reader, newcomer].iter().all(|it| !it.feeds.feeds()[0].forked));
    });
}

#[test]
fn a_repeat_of_an_entry_that_stands_corrected_says_so() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let correct = |title, number| Post { replaces: Some(number), ..post(title, &key) };
        reporter.post(&feed, "Noon", &key).await;
        reporter.feeds.post(&feed, correct("Midnight", 1)).await.unwrap();
        let previewed = reporter.feeds.preview_post(&feed, &post("Noon", &key)).await.map(drop);
        for answer in [previewed, reporter.feeds.post(&feed, post("Noon", &key)).await.map(drop)] {
            assert!(matches!(answer, Err(PostError::Corrected { number: 1, by: 2 })), "{answer:?}");
        }
        assert_eq!(reporter.feeds.post(&feed, correct("Noon", 2)).await.unwrap().number, 3);
    });
}
