//! Holders come to agree on each feed, whatever their disks hold or lack.

use futures::future::join_all;
use shelf_format::feed::{Notice, Pointer, v1};
use shelf_net::{
    errand::Refusal,
    proposals::{Outcome, Step},
};
use shelf_sim::{cluster::SimServer, world::Snapshot};

use super::{
    by_hand::{ByHand, give_old_record, holders, look_up, on_disk},
    *,
};

/// Goes through the courier of server 2, which is a holder too.
fn by_hand<'a>(cluster: &'a Cluster, feed: &'a FeedSecret) -> ByHand<'a> {
    ByHand::through(cluster, feed, &cluster.servers[2])
}

/// The latest notices that every holder shows (F3).
async fn shown(cluster: &Cluster, feed: &FeedSecret) -> Vec<Notice> {
    let answers = join_all(holders(cluster).into_iter().map(|it| look_up(it, feed))).await;
    assert!(answers.iter().all(|it| *it == answers[0]), "holders show different heads");
    answers[0].clone().unwrap()
}

/// Posts `titles`, and returns the notice and its pointer once they have appeared.
async fn post_all(
    cluster: &Cluster,
    owner: &User,
    feed: &FeedSecret,
    titles: &[&str],
) -> (Notice, Pointer) {
    let key = owner.publish(&cluster.world, 1000).await;
    let posts = titles.iter().map(|title| post(title, &key)).collect();
    owner.wait_for_release(owner.feeds.post_all(feed, posts).await.unwrap()).await;
    sleep(SECOND).await;
    let notice = shown(cluster, feed).await.remove(0);
    (notice.clone(), notice.open(&feed.address()).unwrap())
}

/// A closing that is encrypted afresh, as version 0.3 made them all.
fn old_closing(feed: &FeedSecret, round: u64, number: u64, pointer: &Pointer) -> v1::Notice {
    v1::Notice::new(feed, (round, round), Some(number), pointer)
}

/// A disk does not erase a record that is dropped, so it has every closing that was ever made.
#[test]
fn of_the_closings_that_0_3_left_on_the_disks_the_last_stands() {
    World::run(1, async |world| {
        let cluster = start(&world, 12);
        let feeds = [(); 8].map(|()| new_feed(&world, "Lantern"));
        let closing = |feed, round| old_closing(feed, round, 20 - round, &Pointer::default());
        for holder in holders(&cluster) {
            for (feed, round) in feeds.iter().flat_map(|it| (1..12).map(move |round| (it, round))) {
                give_old_record(holder, 0, &cluster.pass, &closing(feed, round));
            }
        }
        for _ in 0..2 {
            holders(&cluster).into_iter().for_each(SimServer::restart);
            sleep(5 * SECOND).await;
            for feed in &feeds {
                assert_eq!(shown(&cluster, feed).await, [closing(feed, 11).into()]);
            }
        }
    });
}

#[test]
fn rival_closings_of_0_3_with_one_content_fork_nothing_and_the_strictest_counts() {
    // How many of 20 holders have a closing of this round and number. The others have 4 and 2.
    let cases = [(6, 5, 1), (9, 3, 3), (9, 3, 1), (4, 5, 1), (10, 5, 2)];
    World::run(2, async |world| {
        let cluster = start(&world, 30);
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let (_, pointer) =
            post_all(&cluster, &owner, &new_feed(&world, "Lantern"), &["1", "2", "3"]).await;
        let feeds = cases.map(|_| new_feed(&world, "Lantern"));
        for (at, holder) in holders(&cluster).into_iter().enumerate() {
            for (feed, (count, round, number)) in feeds.iter().zip(cases) {
                let (round, number) = if at < count { (round, number) } else { (4, 2) };
                give_old_record(
                    holder,
                    0,
                    &cluster.pass,
                    &old_closing(feed, round, number, &pointer),
                );
            }
        }
        for _ in 0..2 {
            holders(&cluster).into_iter().for_each(SimServer::restart);
            sleep(2 * cluster.plan.grace).await;
            for (feed, (.., number)) in feeds.iter().zip(cases) {
                assert_eq!(shown(&cluster, feed).await.len(), 2);
                // This version repeats the closing, too.
                let reader = User::reader(&cluster).await;
                assert_eq!(reader.feeds.close(feed, None).await.unwrap().number, number.min(2));
                reader.follow(feed);
                wait_for("the entries", 60 * SECOND, || reader.titles().len() == 3).await;
                let disowned = reader.feeds.stories().into_iter().map(|it| it.disowned);
                assert!(disowned.eq([true, number < 2, false]) && !reader.feeds.feeds()[0].forked);
                reader.client.machine.kill();
            }
        }
    });
}

#[test]
fn a_closing_that_was_stranded_with_its_courier_overrules_nothing() {
    // After a short cut, the courier's calls still arrive in time for a vote.
    for (closes_again, longer) in [(false, 0), (false, 70), (true, 0), (true, 70)] {
        World::run(3, async |world| {
            let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
            let (owner, courier) =
                (User::reporter(&cluster, Lane::Desk).await, &cluster.servers[2]);
            let (_, pointer) = post_all(&cluster, &owner, &feed, &["First"]).await;
            let key = owner.publish(&world, 1000).await;

            courier.machine.isolate();
            let close = |release_time| Step::Close(feed.closing(release_time, 1, &pointer));
            assert!(by_hand(&cluster, &feed).put(close).await.is_err());
            assert_eq!(owner.post(&feed, "Farewell", &key).await.number, 2);
            if closes_again {
                assert_eq!(owner.feeds.close(&feed, None).await.unwrap().number, 2);
            }
            sleep(longer * SECOND).await;
            courier.restart();
            world.heal();
            sleep(200 * SECOND).await;
            let [notice] = &shown(&cluster, &feed).await[..] else { panic!("it has two heads") };
            let last = notice.open(&feed.address()).unwrap().last();
            assert_eq!((last, notice.closed), (2, closes_again.then_some(2)));
            if !closes_again {
                // So that no quorum of the sample has a holder to spare.
                let others = holders(&cluster).into_iter().filter(|it| it.id() != courier.id());
                cluster.stewards.iter().for_each(|it| it.machine.kill());
                others.take(6).for_each(SimServer::kill);
                by_hand(&cluster, &feed).overwrite(&Pointer::default()).await;
            }
        });
    }
}

#[test]
fn pledges_that_0_5_left_of_a_closing_that_was_never_confirmed_close_nothing() {
    const PLEDGE: u8 = 2;
    World::run(6, async |world| {
        let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let (_, pointer) =
            post_all(&cluster, &owner, &new_feed(&world, "Lantern"), &["First"]).await;
        for holder in holders(&cluster) {
            give_old_record(
                holder,
                0,
                &cluster.pass,
                &v1::Notice::new(&feed, (5, 5), None, &pointer),
            );
            give_old_record(holder, PLEDGE, &cluster.pass, &old_closing(&feed, 6, 1, &pointer));
            holder.restart();
        }
        sleep(30 * SECOND).await;
        assert_eq!(owner.post(&feed, "Second", &owner.publish(&world, 9).await).await.number, 2);
    });
}

#[test]
fn a_stricter_closing_that_was_held_up_does_not_overrule_a_later_one() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
        let (owner, courier) = (User::reporter(&cluster, Lane::Desk).await, &cluster.servers[2]);
        let (_, pointer) = post_all(&cluster, &owner, &feed, &["First", "Second"]).await;

        // The courier takes the mistyped closing, and is frozen until the right one is confirmed.
        let hand = by_hand(&cluster, &feed);
        let mistyped =
            hand.put(|release_time| Step::Close(feed.closing(release_time, 1, &pointer)));
        let _ = tokio::time::timeout(SECOND / 10, mistyped).await;
        courier.machine.pause();
        assert_eq!(owner.feeds.close(&feed, None).await.unwrap().number, 2);
        courier.machine.resume();
        sleep(200 * SECOND).await;
        assert!(shown(&cluster, &feed).await.into_iter().map(|it| it.closed).eq([Some(2)]));
    });
}

#[test]
fn holders_whose_disks_are_full_still_know_every_feed_and_sign_for_none_that_they_lack() {
    World::run(4, async |world| {
        let cluster = start(&world, 30);
        let small = &holders(&cluster)[..4];
        let shrink = |holder: &&SimServer| {
            holder.kill();
            holder.notice_disk.restore(Snapshot::blank(3 * 4096));
            holder.restart();
        };
        small.iter().for_each(shrink);
        sleep(5 * SECOND).await;
        let feeds = [(); 16].map(|()| new_feed(&world, "Lantern"));
        let post = async |feed| by_hand(&cluster, feed).try_overwrite(&Pointer::default()).await;
        for _ in 0..2 {
            assert!(join_all(feeds.iter().map(post)).await.iter().all(Result::is_ok));
            sleep(cluster.plan.grace).await;
        }
        assert!(
            small.iter().all(|it| it.metric("notices_refused") > 0.0 && on_disk(it).len() < 16)
        );
        for _ in 0..2 {
            for feed in &feeds {
                assert_eq!(shown(&cluster, feed).await.len(), 1);
            }
            holders(&cluster).into_iter().for_each(SimServer::restart);
            sleep(3 * SECOND).await;
        }

        // They would be a quorum if they signed for what is only in their memory.
        holders(&cluster)[4..14].iter().for_each(shrink);
        sleep(5 * SECOND).await;
        let confirmed = join_all(feeds.iter().map(post)).await;
        assert!(confirmed.iter().any(Result::is_err));
        for notice in confirmed.iter().flatten() {
            let has_it = |holder: &&SimServer| {
                on_disk(holder).iter().any(|it| it.is_pin && it.notice == *notice)
            };
            assert!(holders(&cluster).into_iter().filter(has_it).count() >= 11);
        }
    });
}

/// B235.
#[test]
fn holders_that_cannot_write_notices_stop_no_post_until_too_few_others_can() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (all, hand) = (holders(&cluster), by_hand(&cluster, &feed));
        sleep(5 * SECOND).await;
        all[..5].iter().for_each(|it| it.notice_disk.set_read_only(true));
        let posted = hand.overwrite(&Pointer::default()).await;
        assert!(all[5..].iter().all(|it| on_disk(it)[0].notice == posted));
        all[5].notice_disk.set_read_only(true);
        assert!(hand.try_overwrite(&Pointer::default()).await.is_err());

        all.iter().for_each(|it| it.notice_disk.set_read_only(false));
        sleep(70 * SECOND).await;
        assert!(
            all.iter()
                .all(|it| on_disk(it).iter().any(|it| it.is_pin && it.notice.includes(&posted)))
        );
    });
}

#[test]
fn a_wiped_holder_that_can_compare_with_nobody_does_not_say_at_once_that_a_feed_is_unknown() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        let close = |release_time| Step::Close(feed.closing(release_time, 0, &Pointer::default()));
        assert_eq!(by_hand(&cluster, &feed).put(close).await, Ok(Outcome::Agreed));
        let all = holders(&cluster);
        let (wiped, others) = all.split_at(3);
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        others.iter().for_each(|it| it.kill());
        wiped.iter().for_each(|it| it.wipe());
        wiped.iter().for_each(|it| it.restart());
        sleep(50 * SECOND).await;
        for holder in wiped {
            assert_eq!(look_up(holder, &feed).await, Err(Refusal::Busy));
        }
        others.iter().for_each(|it| it.restart());
        wait_for("the feed", 90 * SECOND, || wiped.iter().all(|it| it.metric("feeds") == 1.0))
            .await;
    });
}
