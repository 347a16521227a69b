//! A printed number means that followers get what was just posted, once.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_client::feeds::Post;
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    notices::{FeedErrand, subject},
    proposals::PostErrand,
    roster::House,
    rpc::Peers,
};
use shelf_server::notices::{Stamped, Tell};
use shelf_sim::{Cluster, World};
use tokio::time::{Instant, sleep};

use super::{SECOND, User, new_feed, post, start, wait_for};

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
fn a_notice_that_was_never_confirmed_cannot_come_back_over_later_posts() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;

        // A courier is cut off with the announcement of a post whose ballot has risen.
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

        // The acceptors' promises lapse.
        let servers = cluster.servers.iter().map(|it| &it.machine);
        let stewards = cluster.stewards.iter().map(|it| &it.machine);
        servers.chain(stewards).for_each(|machine| machine.jump_clock(3 * 3600));
        sleep(120 * SECOND).await;
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);

        let notice = stranded.lock().take().unwrap();
        let tell = Tell(vec![Stamped { stamp: cluster.pass.stamp(&subject(&notice)), notice }]);
        let from = cluster.house(House::Middle).next().unwrap();
        let peers = Peers::new(from.machine.host(), from.id());
        for courier in cluster.house(House::Courier) {
            peers.call(&courier.member.contact, &tell, 5 * SECOND).await.unwrap();
        }
        sleep(40 * SECOND).await;
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        wait_for("both entries", 90 * SECOND, || reader.titles().len() == 2).await;
        assert_eq!(reader.titles(), ["Second", "First"]);
    });
}
