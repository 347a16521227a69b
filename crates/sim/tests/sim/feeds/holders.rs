//! Holders come to agree on each feed, whatever their disks hold or lack.

use futures::future::join_all;
use shelf_format::feed::{Ballot, FeedSecret, Notice, Pointer};
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    lane::Lane,
    notices::{FeedErrand, subject},
    proposals::{Outcome, Step},
    roster::House,
    wire,
};
use shelf_server::notices::Stamped;
use shelf_sim::{Cluster, World, cluster::SimServer, world::Snapshot};
use shelf_store::Records;
use tokio::time::sleep;

use super::{SECOND, User, by_hand::ByHand, new_feed, start, wait_for};

fn holders(cluster: &Cluster) -> Vec<&SimServer> {
    cluster.servers.iter().filter(|it| it.member.house != House::Guard).collect()
}

/// Goes through the courier of server 2, which is a holder too.
fn by_hand<'a>(cluster: &'a Cluster, feed: &'a FeedSecret) -> ByHand<'a> {
    let courier = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
    ByHand { courier, ..ByHand::new(cluster, feed) }
}

async fn look_up(holder: &SimServer, feed: &FeedSecret) -> Answer {
    let courier = holder.with(|it| it.courier().clone()).unwrap();
    courier.answer(Errand::Feed(FeedErrand::Lookup(feed.address().id()))).await
}

/// Each holder's notice of `feed`.
async fn shown(cluster: &Cluster, feed: &FeedSecret) -> Vec<Option<Notice>> {
    let answers = join_all(holders(cluster).into_iter().map(|it| look_up(it, feed))).await;
    answers.into_iter().map(|it| wire::decode(&it.unwrap()).unwrap()).collect()
}

async fn assert_all_show(cluster: &Cluster, notice: &Notice, feed: &FeedSecret) {
    let shown = shown(cluster, feed).await;
    let others = shown.iter().filter(|it| it.as_ref() != Some(notice)).count();
    assert_eq!(others, 0, "holders that show another notice, or none");
}

/// A closing that is encrypted afresh, as version 0.3 made them all.
fn closing(feed: &FeedSecret, round: u64, number: u64) -> Notice {
    feed.notice(Ballot { round, draw: [0; 8] }, round, Some(number), &Pointer::default())
}

/// Restarts `holder` with `notices` on its disk.
fn restart_with(cluster: &Cluster, holder: &SimServer, notices: &[&Notice]) {
    restart_with_records(cluster, holder, 0, notices);
}

/// The same with records of another `kind`.
fn restart_with_records(cluster: &Cluster, holder: &SimServer, kind: u8, notices: &[&Notice]) {
    holder.kill();
    let mut disk = Records::open(holder.notice_disk.clone(), &holder.store_key(), [1; 32]).unwrap();
    for notice in notices {
        let stamp = cluster.pass.stamp(&subject(notice));
        let record = (kind, Stamped { notice: (*notice).clone(), stamp });
        disk.put(vec![wire::encode(&record).into()]).unwrap();
    }
    holder.restart();
}

#[test]
fn of_two_closings_that_0_3_left_on_the_disks_the_second_stands() {
    World::run(1, async |world| {
        let cluster = start(&world, 12);
        let feeds = [(); 8].map(|()| new_feed(&world, "Lantern"));
        let pairs = feeds.each_ref().map(|feed| [closing(feed, 3, 2), closing(feed, 4, 1)]);
        for holder in holders(&cluster) {
            restart_with(&cluster, holder, &Vec::from_iter(pairs.as_flattened()));
        }
        sleep(5 * SECOND).await;
        for (feed, [_, second]) in feeds.iter().zip(&pairs) {
            assert_all_show(&cluster, second, feed).await;
        }
    });
}

#[test]
fn a_follower_that_hears_both_closings_of_0_3_sees_no_fork() {
    World::run(6, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reader = User::reader(&cluster).await;
        let close = async |notice: Notice| {
            holders(&cluster).into_iter().for_each(|it| restart_with(&cluster, it, &[&notice]));
            reader.follow(&feed);
            sleep(200 * SECOND).await;
        };
        close(closing(&feed, 3, 2)).await;
        assert!(reader.feeds.feeds()[0].closed);
        let ballot = Ballot { round: 4, draw: [0; 8] };
        close(feed.notice(ballot, reader.now().as_secs() + 20, Some(1), &Pointer::default())).await;
        assert!(!reader.feeds.feeds()[0].forked);
    });
}

#[test]
fn holders_with_rival_closings_come_to_agree_on_the_owners_last() {
    // The round and number of what a few of 20 holders have, and whether that is to stand.
    // The others have round 4 and number 2.
    let second_of_0_3 = (6, (5, 1), true);
    let first_of_0_3 = (9, (3, 3), false);
    let stranded = (9, (3, 1), false);
    let thiefs = (4, (5, 1), false);
    let repeated = (10, (5, 2), true);
    World::run(2, async |world| {
        let cluster = start(&world, 30);
        let cases = [second_of_0_3, first_of_0_3, stranded, thiefs, repeated];
        let cases = cases.map(|(count, (round, number), stands)| {
            let feed = new_feed(&world, "Lantern");
            (count, [closing(&feed, 4, 2), closing(&feed, round, number)], stands, feed)
        });
        for (at, holder) in holders(&cluster).into_iter().enumerate() {
            let own = cases.each_ref().map(|(count, pair, ..)| &pair[usize::from(at < *count)]);
            restart_with(&cluster, holder, &own);
        }
        for _ in 0..2 {
            sleep(10 * cluster.plan.grace).await;
            for (_, pair, stands, feed) in &cases {
                assert_all_show(&cluster, &pair[usize::from(*stands)], feed).await;
            }
            holders(&cluster).into_iter().for_each(SimServer::restart);
        }
    });
}

#[test]
fn a_closing_that_was_stranded_with_its_courier_overrules_nothing() {
    // After a short cut, the courier's calls still arrive in time for a vote.
    for (closes_again, longer) in [(false, 0), (false, 70), (true, 0), (true, 70)] {
        World::run(3, async |world| {
            let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
            let owner = User::reporter(&cluster, Lane::Desk).await;
            let (key, courier) = (owner.publish(&world, 1000).await, &cluster.servers[2]);
            owner.wait_for_edition(owner.post(&feed, "First", &key).await).await;
            sleep(SECOND).await;
            let seen = shown(&cluster, &feed).await.remove(0).unwrap();
            let ballot = Ballot { round: seen.ballot.round + 1, draw: [0; 8] };

            courier.machine.isolate();
            let close = |edition| Step::Close(feed.closing(ballot, edition, 1, &seen));
            assert!(by_hand(&cluster, &feed).put(close).await.is_err());
            assert_eq!(owner.post(&feed, "Farewell", &key).await.number, 2);
            if closes_again {
                assert_eq!(owner.feeds.close(&feed, None).await.unwrap().number, 2);
            }
            sleep(longer * SECOND).await;
            courier.restart();
            world.heal();
            sleep(200 * SECOND).await;
            for notice in shown(&cluster, &feed).await.into_iter().map(Option::unwrap) {
                let last = notice.open(&feed.address()).unwrap().last();
                assert_eq!((last, notice.closed), (2, closes_again.then_some(2)));
            }
            if !closes_again {
                // So that no quorum can do without the courier's vote.
                let others = holders(&cluster).into_iter().filter(|it| it.id() != courier.id());
                cluster.stewards.iter().for_each(|it| it.machine.kill());
                others.take(6).for_each(SimServer::kill);
                by_hand(&cluster, &feed).overwrite(&Pointer::default()).await;
            }
        });
    }
}

/// A disk does not erase a record that is dropped, so a restart can bring it back.
#[test]
fn pledges_of_a_closing_that_failed_come_back_only_if_nothing_was_posted_since() {
    const PLEDGE: u8 = 2;
    for has_posted in [true, false] {
        World::run(6, async |world| {
            let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
            let owner = User::reporter(&cluster, Lane::Desk).await;
            let key = owner.publish(&world, 1000).await;
            owner.wait_for_edition(owner.post(&feed, "First", &key).await).await;
            sleep(SECOND).await;
            let seen = shown(&cluster, &feed).await.remove(0).unwrap();
            let ballot = Ballot { round: seen.ballot.round + 1, draw: [0; 8] };
            let closing = feed.closing(ballot, seen.edition, 1, &seen);
            // These miss the post, and have only the pledge to go by.
            let all = holders(&cluster);
            all[..3].iter().for_each(|it| it.kill());
            if has_posted {
                owner.wait_for_edition(owner.post(&feed, "Second", &key).await).await;
            }
            all.iter().for_each(|it| restart_with_records(&cluster, it, PLEDGE, &[&closing]));
            sleep(30 * SECOND).await;
            for notice in shown(&cluster, &feed).await.into_iter().map(Option::unwrap) {
                let last = notice.open(&feed.address()).unwrap().last();
                assert_eq!(
                    (last, notice.closed),
                    if has_posted { (2, None) } else { (1, Some(1)) }
                );
            }
            if has_posted {
                assert_eq!(owner.post(&feed, "Third", &key).await.number, 3);
            }
        });
    }
}

#[test]
fn a_stricter_closing_that_was_held_up_does_not_overrule_a_later_one() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let (key, courier) = (owner.publish(&world, 1000).await, &cluster.servers[2]);
        owner.post(&feed, "First", &key).await;
        owner.wait_for_edition(owner.post(&feed, "Second", &key).await).await;
        sleep(SECOND).await;
        let seen = shown(&cluster, &feed).await.remove(0).unwrap();
        let ballot = Ballot { round: seen.ballot.round + 1, draw: [0; 8] };

        // The courier takes the mistyped closing, and is frozen until the right one is confirmed.
        let own = courier.with(|it| it.courier().clone()).unwrap();
        let hand = ByHand { courier: own, ..ByHand::new(&cluster, &feed) };
        let mistyped = hand.put(|edition| Step::Close(feed.closing(ballot, edition, 1, &seen)));
        let _ = tokio::time::timeout(SECOND / 10, mistyped).await;
        courier.machine.pause();
        assert_eq!(owner.feeds.close(&feed, None).await.unwrap().number, 2);
        courier.machine.resume();
        sleep(200 * SECOND).await;
        assert!(shown(&cluster, &feed).await.into_iter().all(|it| it.unwrap().closed == Some(2)));
    });
}

#[test]
fn holders_whose_disks_are_full_still_know_every_feed() {
    World::run(4, async |world| {
        let cluster = start(&world, 30);
        let small = &holders(&cluster)[..4];
        for holder in small {
            holder.kill();
            holder.notice_disk.restore(Snapshot::blank(3 * 4096));
            holder.restart();
        }
        sleep(5 * SECOND).await;
        let feeds = [(); 16].map(|()| new_feed(&world, "Lantern"));
        for _ in 0..2 {
            let post = async |feed| by_hand(&cluster, feed).overwrite(&Pointer::default()).await;
            join_all(feeds.iter().map(post)).await;
            sleep(cluster.plan.grace).await;
        }
        assert!(small.iter().all(|it| it.metric("notices_refused") > 0.0));
        for _ in 0..2 {
            for feed in &feeds {
                let newest = shown(&cluster, feed).await.pop().flatten().unwrap();
                assert_all_show(&cluster, &newest, feed).await;
            }
            holders(&cluster).into_iter().for_each(SimServer::restart);
            sleep(3 * SECOND).await;
        }
    });
}

#[test]
fn wiped_holders_that_reach_only_each_other_do_not_say_that_a_feed_is_unknown() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        let close = |edition| Step::Close(closing(&feed, edition, 0));
        assert_eq!(by_hand(&cluster, &feed).put(close).await, Ok(Outcome::Agreed));
        let all = holders(&cluster);
        let (wiped, others) = all.split_at(4);
        others.iter().for_each(|it| it.kill());
        wiped.iter().for_each(|it| it.wipe());
        wiped.iter().for_each(|it| it.restart());
        sleep(5 * cluster.plan.grace).await;
        for holder in wiped {
            assert_eq!(look_up(holder, &feed).await, Err(Refusal::Busy));
        }
        others.iter().for_each(|it| it.restart());
        wait_for("the feed", 90 * SECOND, || wiped.iter().all(|it| it.metric("feeds") == 1.0))
            .await;
    });
}
