//! Posting: numbers, races, release times and passes.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use shelf_client::{PublishError, feeds::PostError};
use shelf_format::{
    Pass,
    feed::{Link, Notice, Pointer},
};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    notices::FeedErrand,
    proposals::{Outcome, PostErrand, Step},
    roster::House,
    wire,
};
use shelf_server::notices::Propose;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{
    SECOND, User,
    by_hand::{ByHand, announce, claim, tell},
    new_feed, post, start, wait_for,
};

#[test]
fn machines_that_post_at_once_lose_nothing() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let reporters =
                join_all([Lane::Desk; 4].map(|lane| User::reporter(&cluster, lane))).await;
            // A poster goes by its courier's clock.
            reporters[1].client.machine.jump_clock(7200);
            reporters[2].client.machine.jump_clock(-7200);
            let key = reporters[0].publish(&world, 1000).await;
            let posts = (0..8).map(async |at| {
                let title = format!("Story {at}");
                (reporters[at % 4].post(&feed, &title, &key).await.number, title)
            });
            let mut given = join_all(posts).await;
            given.sort();

            let reader = User::reader(&cluster).await;
            reader.follow(&feed);
            wait_for("all entries", 90 * SECOND, || reader.titles().len() >= 8).await;
            let listed = reader.feeds.stories().into_iter().rev().map(|it| (it.number, it.title));
            assert_eq!(listed.collect::<Vec<_>>(), given, "seed {seed}");
        });
    }
}

/// The page trims a title, and the command does not.
#[test]
fn a_title_that_differs_only_by_a_space_at_its_end_is_not_posted_twice() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        for (title, number) in [("One ", 1), ("One", 1), ("Two", 2), ("Two ", 2)] {
            assert_eq!(reporter.post(&feed, title, &key).await.number, number, "{title:?}");
        }
    });
}

#[test]
fn a_post_whose_answer_comes_after_its_release_time_is_not_posted_twice() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let until = tokio::time::Instant::now() + 35 * SECOND;
        for courier in cluster.house(House::Courier) {
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                let is_notice = matches!(&errand, Errand::Feed(FeedErrand::Propose(PostErrand::Submit(it))) if it.step.notice().is_some());
                let is_lost = is_notice && tokio::time::Instant::now() < until;
                async move { honest.answer(errand).await.and_then(|it| if is_lost { Err(Refusal::Busy) } else { Ok(it) }) }.boxed()
            })));
        }
        assert_eq!(reporter.post(&feed, "Once", &key).await.number, 1);
        assert_eq!(reporter.post(&feed, "Next", &key).await.number, 2);
        reporter.follow(&feed);
        wait_for("both", 90 * SECOND, || reporter.titles() == ["Next", "Once"]).await;
    });
}

#[test]
fn a_step_reaches_the_seats_once_although_its_circuit_ends_before_the_moment() {
    World::run(9, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { grace: 300 * SECOND, ..ClusterSpec::default() });
        let (reporter, feed) =
            (User::reporter(&cluster, Lane::Reader).await, new_feed(&world, "Lantern"));
        let key = cluster.publish(&world.random_bytes(1000)).await.unwrap();
        let seat = cluster.servers[1].machine.id();
        let steps = world.record(move |it| it.to == seat);
        let seen = || steps.take().iter().flat_map(|it| it.calls::<Propose>()).count();
        let carrier = reporter.client.carrier();
        let churn = async {
            loop {
                sleep(30 * SECOND).await;
                carrier.long_lived().iter().for_each(|it| carrier.distrust(it.courier()));
            }
        };
        tokio::select! {
            biased;
            _ = reporter.post(&feed, "Story", &key) => assert_eq!(seen(), 2),
            () = churn => {}
        }
    });
}

#[test]
fn no_client_or_guard_is_shown_a_notice_before_its_release_time() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 60), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let guards = Vec::from_iter(cluster.house(House::Guard).map(|it| it.machine.id()));
        let feed_key = wire::encode(&feed.author(b""))[..32].to_vec();
        let told_guards = world.record(move |it| {
            guards.contains(&it.to) && it.bytes.windows(32).any(|bytes| *bytes == feed_key)
        });
        let hand = ByHand::new(&cluster, &feed);
        sleep(SECOND * hand.release_times.next(hand.now().as_secs()) as u32 - hand.now()).await;
        let posted = reporter.post(&feed, "First", &key).await;
        sleep(SECOND * posted.edition as u32 - reporter.now() - SECOND / 2).await;
        let (carrier, id) = (reporter.client.carrier(), feed.address().id());
        let ask = async |errand| {
            carrier.flow().call(Errand::Feed(errand), Default::default()).await.unwrap().bytes
        };
        let is_found = async || {
            !wire::decode::<Vec<Notice>>(&ask(FeedErrand::Lookup(id)).await).unwrap().is_empty()
        };
        assert!(told_guards.take().is_empty() && !is_found().await);
        sleep(SECOND).await;
        assert!(is_found().await);
        sleep(SECOND).await;
        assert!(!told_guards.take().is_empty());
        assert!(cluster.house(House::Guard).all(|it| it.metric("broadcast_feeds") == 1.0));
        for server in &cluster.servers {
            let expected = f64::from(server.member.house != House::Guard);
            assert_eq!(server.metric("feeds"), expected);
        }
    });
}

#[test]
fn a_notice_needs_a_pass_the_feeds_signature_and_a_coming_release_time() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reader, stranger) = (User::reader(&cluster).await, Pass::from_seed([9; 32]));
        let key = cluster.publish(&world.random_bytes(10)).await.unwrap();
        let refused = reader.feeds.post(&feed, post("No pass", &key)).await;
        assert!(matches!(refused, Err(PostError::Publish(PublishError::NoPass))));

        let hand = ByHand::new(&cluster, &feed);
        let notice = |release_time| feed.notice(&[], release_time, &Pointer::default(), None);
        let altered = |release_time| {
            let mut notice = notice(release_time);
            notice.round += 1;
            notice
        };
        let mut strangers = hand.clone();
        strangers.pass = &stranger;
        assert_eq!(
            strangers.put(|release_time| announce(notice(release_time))).await,
            Err(Refusal::BadPass)
        );
        assert_eq!(
            hand.put(|release_time| announce(altered(release_time))).await,
            Err(Refusal::Malformed)
        );

        // Nor can a holder bring one in by itself.
        let release_time = hand.release_times.next(hand.now().as_secs());
        for (pass, notice) in
            [(&stranger, notice(release_time)), (&cluster.pass, altered(release_time))]
        {
            tell(&cluster.servers[1], &cluster.servers[2], pass, &notice).await;
        }
        for shift in [-40, 1, 20, 3600] {
            let untimely =
                |release_time: u64| announce(notice(release_time.saturating_add_signed(shift)));
            assert_eq!(hand.put(untimely).await, Ok(Outcome::Refused));
        }
        assert_eq!(cluster.metric("feeds"), 0.0);
        assert_eq!(
            hand.put(|release_time| announce(notice(release_time))).await,
            Ok(Outcome::Agreed)
        );
        // The next must name that one.
        sleep(cluster.plan.grace).await;
        assert_eq!(
            hand.put(|release_time| announce(notice(release_time))).await,
            Ok(Outcome::Refused)
        );
    });
}

#[test]
fn a_rewritten_history_is_shown_as_a_fork_and_hides_nothing() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        owner.follow(&feed);
        let key = owner.publish(&world, 1000).await;
        owner.post(&feed, "True", &key).await;
        wait_for("the entry", 90 * SECOND, || owner.titles().len() == 1).await;

        ByHand::new(&cluster, &feed).overwrite(&Pointer::default()).await;
        assert_eq!(owner.post(&feed, "Rewritten", &key).await.number, 1);
        wait_for("both versions", 90 * SECOND, || owner.titles().len() == 2).await;
        assert!(owner.feeds.stories().iter().all(|it| it.forked) && owner.feeds.feeds()[0].forked);
    });
}

#[test]
fn a_post_that_no_follower_could_read_is_refused() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        let key = owner.publish(&world, 1000).await;
        let link = Link { number: 1 << 60, edition: 0, keys: key.clone().into() };
        ByHand::new(&cluster, &feed).overwrite(&Pointer::default().advanced(link)).await;
        let posted = owner.feeds.post(&feed, post("Story", &key)).await;
        assert!(matches!(posted, Err(PostError::Spoiled)), "{posted:?}");
    });
}

#[test]
fn a_flood_of_proposals_holds_up_no_read() {
    World::run(8, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        cluster.servers.iter().for_each(|server| server.machine.set_job_time(SECOND / 50));
        let hand = ByHand::new(&cluster, &feed);
        let (moment, courier) = (hand.next_moment(), &hand.courier);
        let flood = join_all((0..800).map(|_| hand.put(claim)));
        let read = async {
            sleep(Duration::from_secs(moment) - hand.now() + SECOND / 2).await;
            let (stripes, started) = (&cluster.seed_stripes[..3], world.elapsed());
            let read = |column| Errand::Read { stripes: stripes.into(), column, offset: 0, len: 1 };
            let reads = join_all((0..8).map(|column| courier.answer(read(column)))).await;
            assert!(reads.iter().all(Result::is_ok));
            world.elapsed() - started
        };
        let (votes, waited) = futures::join!(flood, read);
        // A courier runs 32 at once, and a tally is awaited for as long as nine such rounds take.
        let answered = votes.iter().filter(|it| it.is_ok()).count();
        assert!(answered >= 256 && waited < SECOND, "{answered}, {waited:?}");
    });
}

#[test]
fn a_full_board_refuses_new_feeds_and_known_ones_go_on() {
    World::run(6, async |world| {
        let (cluster, known) = (start(&world, 12), new_feed(&world, "Known"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&known, "First", &key).await;
        let junk = async || {
            let junk = new_feed(&world, "Junk");
            let closing =
                |release_time| Step::Close(junk.closing(release_time, 0, &Pointer::default()));
            ByHand::through(&cluster, &junk, &cluster.servers[2]).put(closing).await
        };
        let mut batches = 0;
        while join_all((0..64).map(|_| junk())).await.iter().any(|it| *it != Ok(Outcome::Full)) {
            batches += 1;
            assert!(batches < 20);
        }
        assert!(cluster.servers[1].metric("feeds") > 500.0);
        let late = reporter.feeds.post(&new_feed(&world, "Late"), post("First", &key)).await;
        assert!(matches!(late, Err(PostError::Full)), "{late:?}");
        assert_eq!(reporter.post(&known, "Second", &key).await.number, 2);
    });
}
