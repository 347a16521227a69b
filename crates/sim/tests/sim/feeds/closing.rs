//! Closing a feed whose secret a thief has.

use std::collections::BTreeSet;

use futures::future::join_all;
use shelf_client::feeds::{Post, PostError};
use shelf_format::feed::{CLOSINGS_MAX, Entry, Link, Page, Pointer};
use shelf_net::proposals::{Outcome, Step};

use super::{
    by_hand::{ByHand, announce, holders, look_up, tell},
    *,
};

/// The state of a feed whose only entry is "False".
async fn false_history(thief: &User, key: &FileKey) -> Pointer {
    let entry = Entry::new("False".into(), key.clone().into(), 1000);
    let page = Page::after("Lantern", &Pointer::default(), None, &[entry]);
    let page = thief.client.publish_bytes("", page.encode().into()).await.unwrap();
    Pointer::default().advanced(Link { number: 1, edition: 1, keys: page.into() })
}

/// Each title that a new follower lists, and whether it is disowned.
pub async fn seen_by_newcomer(cluster: &Cluster, feed: &FeedSecret) -> Vec<(String, bool)> {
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
        thief
            .feeds
            .post(&feed, Post { replaces: Some(1.into()), ..post("False", &key) })
            .await
            .unwrap();
        wait_for("both", 90 * SECOND, || reader.titles().len() == 2).await;
        assert_eq!(reader.feeds.stories()[1].replaced_by, Some(2));

        // No post can follow a notice of the last round.
        let hand = ByHand::new(&cluster, &feed);
        let mut parents = hand.look().await.unwrap();
        let pointer = parents[0].open(&feed.address()).unwrap();
        parents.push(feed.notice(&[], u64::MAX - 1, &pointer, None));
        let last = |release_time| announce(feed.notice(&parents, release_time, &pointer, None));
        assert_eq!(hand.put(last).await, Ok(Outcome::Agreed));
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

/// A thief can withdraw every entry anyway, so it gains nothing if the true ones are disowned too.
#[test]
fn a_thief_cannot_make_another_page_stand_by_closing_again_even_through_a_holder() {
    for rivals in [1, 2 * CLOSINGS_MAX as u64] {
        World::run(4, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let owner = User::reporter(&cluster, Lane::Desk).await;
            let key = owner.publish(&world, 1000).await;
            let mut pointer = false_history(&owner, &key).await;
            owner
                .feeds
                .post_all(&feed, vec![post("True", &key), post("Also", &key)])
                .await
                .unwrap();
            let release_time = owner.feeds.close(&feed, None).await.unwrap().edition;
            for number in [2, 1] {
                let closing =
                    |release_time| Step::Close(feed.closing(release_time, number, &pointer));
                assert_eq!(ByHand::new(&cluster, &feed).put(closing).await, Ok(Outcome::Refused));
            }
            assert_eq!(owner.feeds.close(&feed, Some(1)).await.unwrap().number, 1);
            let seen = seen_by_newcomer(&cluster, &feed).await;
            assert_eq!(seen, [("Also".into(), true), ("True".into(), false)]);

            for rival in 0..rivals {
                pointer.newest.as_mut().unwrap().edition = rival;
                let closing = feed.closing(release_time - 20, 1, &pointer);
                tell(&cluster.servers[1], &cluster.servers[2], &cluster.pass, &closing).await;
            }
            let seen = seen_by_newcomer(&cluster, &feed).await;
            assert!(
                !seen.is_empty() && seen.iter().all(|(_, is_disowned)| *is_disowned),
                "{seen:?}"
            );
        });
    }
}

/// Each machine has seen another state, as after a split.
#[test]
fn closings_that_differ_disown_only_what_they_disagree_on_however_often_they_are_repeated() {
    World::run(8, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let (key, hand) = (owner.publish(&world, 1000).await, ByHand::new(&cluster, &feed));
        owner.follow(&feed);
        let batch = (0..20).map(|at| post(&format!("Old {at}"), &key));
        owner.feeds.post_all(&feed, batch.collect()).await.unwrap();
        owner.post(&feed, "Common", &key).await;
        let common = hand.look().await.unwrap()[0].open(&feed.address()).unwrap();
        let page = Page::after(
            "Lantern",
            &common,
            None,
            &[Entry::new("There".into(), key.clone().into(), 1000)],
        );
        let keys = owner.client.publish_bytes("", page.encode().into()).await.unwrap().into();
        let there = common.advanced(Link { number: 22, edition: 1, keys });
        owner.post(&feed, "Here", &key).await;
        let release_time = owner.feeds.close(&feed, None).await.unwrap().edition;
        let rival = feed.closing(release_time, 22, &there);
        tell(&cluster.servers[1], &cluster.servers[2], &cluster.pass, &rival).await;

        for _ in 0..=CLOSINGS_MAX {
            let other = User::reader(&cluster).await;
            let closing = other.feeds.prepare_closing(&feed, None).await.unwrap();
            assert_eq!(other.feeds.endorsed(&feed, &closing).await.entries.len(), 21);
            assert_eq!(other.feeds.close_as(&feed, &closing).await.unwrap().number, 22);
            other.client.machine.kill();
        }
        for holder in holders(&cluster) {
            assert_eq!(look_up(holder, &feed).await.unwrap().len(), 2);
        }
        let restarted = User::reader(&cluster).await;
        restarted.client.machine.isolate();
        restarted.feeds.restore(owner.feeds.snapshot(), Default::default()).unwrap();
        let marks =
            |it: &User| it.feeds.stories().into_iter().map(|it| (it.title, it.disowned)).collect();
        for mut seen in [seen_by_newcomer(&cluster, &feed).await, marks(&owner), marks(&restarted)]
        {
            assert_eq!(seen.len(), 23);
            seen.retain(|(_, is_disowned)| *is_disowned);
            seen.sort();
            assert_eq!(seen, [("Here".into(), true), ("There".into(), true)]);
        }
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
        let shown =
            owner.feeds.endorsed(&feed, &closing).await.entries.into_iter().map(|(_, it)| it.title);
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
        assert_eq!(owner.feeds.endorsed(&feed, &closing).await.entries[0].1.title, "False");
        assert_eq!(owner.feeds.close(&feed, Some(0)).await.unwrap().number, 0);
        assert_eq!(seen_by_newcomer(&cluster, &feed).await, []);
    });
}

/// B1050. The closing sets out before, with or after the post's notice.
#[test]
fn a_closing_of_everything_and_a_post_that_it_has_not_seen_never_both_succeed() {
    World::run(10, async |world| {
        let cluster = start(&world, 12);
        let (poster, owner) =
            (User::reporter(&cluster, Lane::Desk).await, User::reader(&cluster).await);
        let (key, mut winners) = (poster.publish(&world, 1000).await, BTreeSet::new());
        for delay in (0..14).step_by(2) {
            let feed = new_feed(&world, "Lantern");
            poster.post(&feed, "First", &key).await;
            let closing = owner.feeds.prepare_closing(&feed, None).await.unwrap();
            let close = sleep(delay * SECOND).then(|()| owner.feeds.close_as(&feed, &closing));
            winners.insert(
                match futures::join!(close, poster.feeds.post(&feed, post("Late", &key))) {
                    (Ok(_), Err(PostError::Closed)) => "closing",
                    (Err(PostError::Changed), Ok(_)) => "post",
                    both => panic!("after {delay} s: {both:?}"),
                },
            );
        }
        assert_eq!(winners.len(), 2);
    });
}

#[test]
fn of_a_flood_of_closings_only_the_strictest_reaches_the_holders() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        let hand = ByHand::new(&cluster, &feed);
        let closing =
            |release_time, number| feed.closing(release_time, number, &Pointer::default());
        let pushed = world.record(|it| {
            it.calls::<Tell>().any(|it| it.0.iter().any(|it| it.notice.closed != Some(1)))
        });
        let close = async |number| {
            hand.put(|release_time| Step::Close(closing(release_time, number))).await
        };
        assert_eq!(join_all((1..20).rev().map(close)).await[18], Ok(Outcome::Agreed));
        assert!(pushed.take().is_empty());
    });
}

/// The thief puts the true history back, so the owner is never shown the false entry.
#[test]
fn a_closing_disowns_an_entry_that_it_does_not_lead_to() {
    for has_seen_true_page in [true, false] {
        World::run(9, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let owner = User::reporter(&cluster, Lane::Desk).await;
            let (key, hand) = (owner.publish(&world, 1000).await, ByHand::new(&cluster, &feed));
            owner.post(&feed, "True", &key).await;
            let truth = hand.look().await.unwrap()[0].open(&feed.address()).unwrap();
            let closing = owner.feeds.prepare_closing(&feed, Some(1)).await.unwrap();
            hand.overwrite(&false_history(&owner, &key).await).await;
            sleep(2 * cluster.plan.grace).await;
            let reader = User::reader(&cluster).await;
            reader.follow(&feed);
            wait_for("the lie", 90 * SECOND, || reader.titles() == ["False"]).await;
            if has_seen_true_page {
                hand.overwrite(&truth).await;
                wait_for("both", 90 * SECOND, || reader.titles().len() == 2).await;
            }
            assert_eq!(owner.feeds.close_as(&feed, &closing).await.unwrap().number, 1);
            sleep(90 * SECOND).await;
            let restarted = User::reader(&cluster).await;
            restarted.client.machine.isolate();
            restarted.feeds.restore(reader.feeds.snapshot(), Default::default()).unwrap();
            for user in [reader, restarted] {
                let marks = user.feeds.stories().into_iter().map(|it| (it.title, it.disowned));
                let expected = [("True".into(), false), ("False".into(), true)];
                assert_eq!(BTreeSet::from_iter(marks), expected.into());
            }
        });
    }
}

/// B1541.
#[test]
fn a_closing_that_read_an_empty_feed_fails_once_it_has_a_post() {
    World::run(11, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let key = owner.publish(&world, 1000).await;
        let closing = owner.feeds.prepare_closing(&feed, None).await.unwrap();
        owner.post(&feed, "First", &key).await;
        let refused = owner.feeds.close_as(&feed, &closing).await;
        assert!(matches!(refused, Err(PostError::Changed)), "{refused:?}");
        // The seats refuse it too.
        let late = |release_time| {
            Step::Close(feed.only_after(&[], feed.closing(release_time, 0, &Pointer::default())))
        };
        assert_eq!(ByHand::new(&cluster, &feed).put(late).await, Ok(Outcome::Refused));
        assert_eq!(owner.feeds.close(&feed, None).await.unwrap().number, 1);
        assert_eq!(owner.feeds.close(&new_feed(&world, "Empty"), None).await.unwrap().number, 0);
    });
}
