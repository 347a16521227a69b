//! Closing a feed whose secret a thief has.

use futures::future::join_all;
use shelf_client::feeds::{Post, PostError};
use shelf_format::{
    FileKey,
    feed::{Ballot, Entry, FeedSecret, Link, Page, Pointer},
};
use shelf_net::{
    lane::Lane,
    notices::subject,
    proposals::{Outcome, Step},
    roster::House,
    rpc::Peers,
};
use shelf_server::notices::{Stamped, Tell};
use shelf_sim::{Cluster, World};
use tokio::time::sleep;

use super::{
    SECOND, User,
    by_hand::{ByHand, claim},
    new_feed, post, start, wait_for,
};

/// The state of a feed whose only entry is "False".
async fn false_history(thief: &User, key: &FileKey) -> Pointer {
    let (title, keys) = ("False".into(), key.clone().into());
    let entry = Entry { id: [7; 16], title, keys, size: 1000, replaces: None, edition: 0 };
    let page = Page::after("Lantern", &Pointer::default(), None, &[entry]);
    let page = thief.client.publish_bytes("", page.encode().into()).await.unwrap();
    Pointer::default().advanced(Link { number: 1, edition: 1, keys: page.into() })
}

/// Each title that a new follower lists, and whether it is disowned.
async fn seen_by_newcomer(cluster: &Cluster, feed: &FeedSecret) -> Vec<(String, bool)> {
    sleep(cluster.plan.grace + SECOND).await;
    let reader = User::reader(cluster).await;
    reader.follow(feed);
    let is_read = || reader.feeds.feeds().iter().all(|it| it.closed && !it.checking);
    wait_for("the closing", 60 * SECOND, is_read).await;
    reader.feeds.stories().into_iter().map(|it| (it.title, it.disowned)).collect()
}

#[test]
fn the_owner_can_close_a_feed_whatever_a_thief_has_done() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let [owner, thief] = [(); 2].map(|()| User::reporter(&cluster, Lane::Desk));
        let (owner, thief, reader) = (owner.await, thief.await, User::reader(&cluster).await);
        reader.follow(&feed);
        let key = owner.publish(&world, 1000).await;
        owner.post(&feed, "True", &key).await;
        thief.feeds.post(&feed, Post { replaces: Some(1), ..post("False", &key) }).await.unwrap();
        wait_for("both", 90 * SECOND, || reader.titles().len() == 2).await;
        assert_eq!(reader.feeds.stories()[1].replaced_by, Some(2));

        assert_eq!(
            ByHand::new(&cluster, &feed).put(|_| claim(u64::MAX)).await,
            Ok(Outcome::Agreed)
        );
        assert_eq!(thief.feeds.close(&feed, None).await.unwrap().number, 2);
        assert_eq!(owner.feeds.close(&feed, Some(1)).await.unwrap().number, 1);
        assert_eq!(thief.feeds.close(&feed, Some(2)).await.unwrap().number, 1);
        let refused = thief.feeds.post(&feed, post("More", &key)).await;
        assert!(matches!(refused, Err(PostError::Closed)));

        sleep(45 * SECOND).await;
        let newcomer = User::reader(&cluster).await;
        newcomer.follow(&feed);
        sleep(10 * SECOND).await;
        for user in [reader, newcomer] {
            let marks: Vec<_> =
                user.feeds.stories().iter().map(|it| (it.disowned, it.replaced_by)).collect();
            assert_eq!(marks, [(true, None), (false, None)]);
            assert!(user.feeds.feeds()[0].closed);
        }
    });
}

#[test]
fn a_thief_cannot_close_a_feed_again_with_another_page_even_through_a_holder() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let key = owner.publish(&world, 1000).await;
        let pointer = false_history(&owner, &key).await;
        owner.feeds.post_all(&feed, vec![post("True", &key), post("Also", &key)]).await.unwrap();
        let edition = owner.feeds.close(&feed, None).await.unwrap().edition;

        let (ballot, rogue) = (Ballot { round: 1 << 40, draw: [0; 8] }, &cluster.servers[1]);
        let peers = Peers::new(rogue.machine.host(), rogue.id());
        for number in [2, 1, 0] {
            let closing = |edition| feed.notice(ballot, edition, Some(number), &pointer);
            let notice = closing(edition - 20);
            let tell = Tell(vec![Stamped { stamp: cluster.pass.stamp(&subject(&notice)), notice }]);
            for courier in cluster.house(House::Courier) {
                peers.call(&courier.member.contact, &tell, 5 * SECOND).await.unwrap();
            }
            let hand = ByHand::new(&cluster, &feed);
            assert_eq!(
                hand.put(|edition| Step::Close(closing(edition))).await,
                Ok(Outcome::Refused)
            );
        }
        assert_eq!(owner.feeds.close(&feed, Some(1)).await.unwrap().number, 1);
        let seen = seen_by_newcomer(&cluster, &feed).await;
        assert_eq!(seen, [("Also".into(), true), ("True".into(), false)]);
    });
}

#[test]
fn a_closing_needs_no_pass_and_endorses_only_what_was_shown() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 60), new_feed(&world, "Lantern"));
        let (thief, owner) =
            (User::reporter(&cluster, Lane::Desk).await, User::reader(&cluster).await);
        let key = thief.publish(&world, 1000).await;
        let unknown = owner.feeds.close(&feed, None).await;
        assert!(matches!(unknown, Err(PostError::Unknown)), "{unknown:?}");
        for first in [0, 20] {
            let posts = (first..first + 20).map(|at| post(&format!("True {at}"), &key));
            thief.feeds.post_all(&feed, posts.collect()).await.unwrap();
        }

        let closing = owner.feeds.prepare_closing(&feed, Some(30)).await.unwrap();
        let shown = owner.feeds.endorsed(&feed, &closing).await.into_iter().map(|(_, it)| it.title);
        assert!(shown.eq((0..30).map(|at| format!("True {at}"))));
        ByHand::new(&cluster, &feed).overwrite(&false_history(&thief, &key).await).await;
        assert_eq!(owner.feeds.close_as(&feed, &closing).await.unwrap().number, 30);
        let seen = seen_by_newcomer(&cluster, &feed).await;
        assert!(seen.len() >= 20 && seen.iter().all(|(title, _)| title.starts_with("True")));
    });
}

#[test]
fn a_thiefs_closing_is_shown_to_the_owner_who_can_withdraw_it_all() {
    World::run(6, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (thief, owner) =
            (User::reporter(&cluster, Lane::Desk).await, User::reader(&cluster).await);
        let key = thief.publish(&world, 1000).await;
        thief.post(&feed, "True", &key).await;
        let early = owner.feeds.prepare_closing(&feed, None).await.unwrap();
        ByHand::new(&cluster, &feed).overwrite(&false_history(&thief, &key).await).await;
        thief.feeds.close(&feed, None).await.unwrap();
        let refused = owner.feeds.close_as(&feed, &early).await;
        assert!(matches!(refused, Err(PostError::Changed)), "{refused:?}");

        let closing = owner.feeds.prepare_closing(&feed, None).await.unwrap();
        assert_eq!(owner.feeds.endorsed(&feed, &closing).await[0].1.title, "False");
        assert_eq!(owner.feeds.close(&feed, Some(0)).await.unwrap().number, 0);
        assert_eq!(seen_by_newcomer(&cluster, &feed).await, []);
    });
}

#[test]
fn of_a_flood_of_closings_only_the_strictest_reaches_the_holders() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        let (hand, ballot) = (ByHand::new(&cluster, &feed), Ballot { round: 1, draw: [0; 8] });
        let close = async |number: u64| {
            let notice = |edition| feed.notice(ballot, edition, Some(number), &Pointer::default());
            hand.put(|edition| Step::Close(notice(edition))).await.unwrap()
        };
        let outcomes = join_all((1..20).map(close)).await;
        assert_eq!(outcomes[0], Outcome::Agreed);
        assert_eq!(outcomes[1..], [Outcome::Refused; 18]);
    });
}
