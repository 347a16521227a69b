//! Posting: numbers, races, editions, passes and closing.

use std::sync::Arc;

use futures::{FutureExt, future::join_all};
use shelf_client::{
    PublishError,
    feeds::{Post, PostError},
};
use shelf_format::{
    Pass,
    feed::{Ballot, FeedSecret, Link, Pointer},
};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    notices::{Editions, FeedErrand, Proposal, Step, Votes, subject},
    roster::House,
    rpc::Call,
    wire,
};
use shelf_server::notices::{Stamped, Tell};
use shelf_sim::{Cluster, World};
use tokio::time::sleep;

use crate::{SECOND, User, new_feed, post, start, wait_for};

/// Puts one step to the witnesses by hand, and says whether they agreed.
async fn propose(client: &User, pass: &Pass, step: Step) -> Result<bool, Refusal> {
    let proposal = Proposal {
        stamp: pass.stamp(&step.subject()),
        step,
        nonce: [0; 16],
        vouchers: Default::default(),
    };
    let (carrier, errand) = (client.client.carrier(), FeedErrand::Propose(proposal.clone().into()));
    match carrier.flow().call(Errand::Feed(errand), Default::default()).await {
        Ok(answer) => {
            let votes: Votes = wire::decode(&answer.bytes).unwrap();
            Ok(votes.count(&proposal, &carrier.directory().current()).unwrap().agreed)
        }
        Err(shelf_client::carrier::Failure::Refused { refusal, .. }) => Err(refusal),
        Err(failure) => panic!("{failure}"),
    }
}

fn next_edition(cluster: &Cluster, user: &User, feed: &FeedSecret) -> u64 {
    Editions::of(&cluster.network.network, feed.address().id()).next(user.now().as_secs() + 3)
}

#[test]
fn machines_that_post_at_once_lose_nothing() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let reporters =
                join_all([Lane::Desk; 4].map(|lane| User::reporter(&cluster, lane))).await;
            // A poster goes by the witnesses' clocks.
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

#[test]
fn a_post_whose_answer_comes_after_its_edition_is_not_posted_twice() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let until = tokio::time::Instant::now() + 35 * SECOND;
        for courier in cluster.house(House::Courier) {
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                let is_notice = matches!(&errand, Errand::Feed(FeedErrand::Propose(it)) if matches!(it.step, Step::Announce(_)));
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
fn no_server_passes_a_notice_on_before_its_edition_and_no_guard_hears_of_it() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 60), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let told = world.record(|packet| packet.call_kind() == Some(Tell::KIND));
        let posted = reporter.post(&feed, "First", &key).await;
        sleep(SECOND * posted.edition as u32 - reporter.now() - SECOND / 10).await;
        assert!(told.take().is_empty());
        sleep(2 * SECOND).await;
        assert!(!told.take().is_empty());
        for server in &cluster.servers {
            let expected = f64::from(server.member.house != House::Guard);
            assert_eq!(server.metric("feeds"), expected);
        }
    });
}

#[test]
fn a_notice_needs_a_pass_the_feeds_signature_and_a_coming_edition() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reader, stranger) = (User::reader(&cluster).await, Pass::from_seed([9; 32]));
        let key = cluster.publish(&world.random_bytes(10)).await.unwrap();
        let refused = reader.feeds.post(&feed, post("No pass", &key)).await;
        assert!(matches!(refused, Err(PostError::Publish(PublishError::NoPass))));

        let (ballot, edition) =
            (Ballot { round: 1, draw: [0; 8] }, next_edition(&cluster, &reader, &feed));
        let notice = |edition| feed.notice(ballot, edition, None, &Pointer::default());
        let mut altered = notice(edition);
        altered.ballot.round = 2;
        let announce = async |pass, notice| propose(&reader, pass, Step::Announce(notice)).await;
        assert_eq!(announce(&stranger, notice(edition)).await, Err(Refusal::BadPass));
        assert_eq!(announce(&cluster.pass, altered.clone()).await, Err(Refusal::Malformed));
        for untimely in [edition - 40, edition + 1, edition + 3600] {
            assert_eq!(announce(&cluster.pass, notice(untimely)).await, Ok(false));
        }

        // Nor can a holder bring one in by itself.
        let offers = [(&stranger, notice(edition)), (&cluster.pass, altered)];
        let tell = Tell(
            offers
                .map(|(pass, notice)| Stamped { stamp: pass.stamp(&subject(&notice)), notice })
                .into(),
        );
        let (rogue, victim) = (&cluster.servers[1], &cluster.servers[2]);
        let peers = shelf_net::rpc::Peers::new(rogue.machine.host(), rogue.id());
        peers.call(&victim.member.contact, &tell, 5 * SECOND).await.unwrap();
        assert_eq!(cluster.metric("feeds"), 0.0);
        assert_eq!(announce(&cluster.pass, notice(edition + 20)).await, Ok(true));
    });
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

        let highest = Ballot { round: u64::MAX, draw: [255; 8] };
        assert_eq!(
            propose(&thief, &cluster.pass, Step::Claim(feed.claim(highest))).await,
            Ok(true)
        );
        assert_eq!(thief.feeds.close(&feed, None).await.unwrap().number, 2);
        assert_eq!(owner.feeds.close(&feed, Some(1)).await.unwrap().number, 1);
        assert_eq!(thief.feeds.close(&feed, Some(2)).await.unwrap().number, 1);
        assert!(matches!(
            thief.feeds.post(&feed, post("More", &key)).await,
            Err(PostError::Closed)
        ));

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
fn a_rewritten_history_is_shown_as_a_fork_and_hides_nothing() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let owner = User::reporter(&cluster, Lane::Desk).await;
        owner.follow(&feed);
        let key = owner.publish(&world, 1000).await;
        owner.post(&feed, "True", &key).await;
        wait_for("the entry", 90 * SECOND, || owner.titles().len() == 1).await;

        let ballot = Ballot { round: 100, draw: [0; 8] };
        let empty =
            feed.notice(ballot, next_edition(&cluster, &owner, &feed), None, &Pointer::default());
        assert_eq!(propose(&owner, &cluster.pass, Step::Announce(empty)).await, Ok(true));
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
        let (ballot, edition) =
            (Ballot { round: 1, draw: [0; 8] }, next_edition(&cluster, &owner, &feed));
        let thiefs = feed.notice(ballot, edition, None, &Pointer::default().advanced(link));
        assert_eq!(propose(&owner, &cluster.pass, Step::Announce(thiefs)).await, Ok(true));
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
        let step = Step::Claim(feed.claim(Ballot { round: 1, draw: [0; 8] }));
        let stamp = cluster.pass.stamp(&step.subject());
        let proposal = Proposal { step, stamp, nonce: [0; 16], vouchers: Default::default() };
        let (courier, claim) =
            (cluster.courier(), Errand::Feed(FeedErrand::Propose(proposal.into())));
        let flood = join_all((0..800).map(|_| courier.answer(claim.clone())));
        let read = async {
            sleep(SECOND / 10).await;
            let (stripes, started) = (&cluster.seed_stripes[..3], world.elapsed());
            let read = |column| Errand::Read { stripes: stripes.into(), column, offset: 0, len: 1 };
            let reads = join_all((0..8).map(|column| courier.answer(read(column)))).await;
            assert!(reads.iter().all(Result::is_ok));
            world.elapsed() - started
        };
        let (votes, waited) = futures::join!(flood, read);
        assert!(votes[0].is_ok() && waited < SECOND, "{waited:?}");
    });
}

#[test]
fn a_full_board_refuses_new_feeds_and_known_ones_go_on() {
    World::run(6, async |world| {
        let (cluster, known) = (start(&world, 12), new_feed(&world, "Known"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&known, "First", &key).await;
        let mut taken = 0;
        let refusal = loop {
            let junk = new_feed(&world, "Junk");
            let (ballot, edition) =
                (Ballot { round: 1, draw: [0; 8] }, next_edition(&cluster, &reporter, &junk));
            let notice = junk.notice(ballot, edition, None, &Pointer::default());
            match propose(&reporter, &cluster.pass, Step::Announce(notice)).await {
                Ok(agreed) => taken += u32::from(agreed),
                Err(refusal) => break refusal,
            }
        };
        assert!(refusal == Refusal::Full && taken > 500, "{refusal} after {taken}");
        // A claim is the smallest record, so those take the last of the room.
        let claim =
            || Step::Claim(new_feed(&world, "Junk").claim(Ballot { round: 1, draw: [0; 8] }));
        while propose(&reporter, &cluster.pass, claim()).await.is_ok() {}
        let late = reporter.feeds.post(&new_feed(&world, "Late"), post("First", &key)).await;
        assert!(matches!(late, Err(PostError::Full)), "{late:?}");
        assert_eq!(reporter.post(&known, "Second", &key).await.number, 2);
    });
}
