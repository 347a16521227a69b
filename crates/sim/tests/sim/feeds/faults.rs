//! No entry is forged, lost or reordered, whatever fails and whoever lies (R18).

use std::sync::Arc;

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use shelf_client::feeds::{PostError, Posted, Story};
use shelf_format::feed::{FeedSecret, Notice, Pointer};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    notices::{FeedErrand, ReleaseTimes},
    proposals::{Outcome, PostErrand, Proposal, Vote, VoterRole, seats},
    roster::House,
    rpc::Call,
    wire,
};
use shelf_server::{
    notices::{Attest, Propose},
    spread::Kept,
    steward::Order,
};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{Lie, SimServer},
};
use tokio::time::sleep;

use super::{
    Pull, SECOND, Summary, Tell, User,
    by_hand::ByHand,
    ledger::{Ledger, Violation},
    new_feed, post, record_errands, start, wait_for,
};
use crate::in_parallel;

/// Hides, replays and alters notices, and drops proposals or their votes.
fn lying_courier(world: &World) -> Lie {
    let (rng, seen) = (Mutex::new(world.rng()), Arc::new(Mutex::new(Vec::<Notice>::new())));
    Arc::new(move |honest, errand| {
        let (lie, seen) = (rng.lock().random_range(0..3), seen.clone());
        let Errand::Feed(asked) = errand.clone() else {
            return async move { honest.answer(errand).await }.boxed();
        };
        async move {
            if matches!(asked, FeedErrand::Propose(_)) && lie == 0 {
                return Err(Refusal::Unreachable);
            }
            let answer = honest.answer(errand).await?;
            let mut seen = seen.lock();
            let (mut altered, oldest) = (seen.last().cloned(), seen.first().cloned());
            altered.iter_mut().for_each(|notice| notice.round += 1000);
            let told = Vec::from_iter([None, oldest, altered][lie].clone());
            Ok(match asked {
                FeedErrand::Lookup(_) => {
                    seen.extend(wire::decode::<Vec<Notice>>(&answer).unwrap());
                    wire::encode(&told).into()
                }
                FeedErrand::Propose(PostErrand::Peek(_)) => wire::encode(&told).into(),
                FeedErrand::Propose(_) => answer.slice(..answer.len() / lie),
            })
        }
        .boxed()
    })
}

/// Agrees to everything, keeps nothing, and says that there are no notices.
fn make_lying_holder(server: &SimServer) {
    server.restart_answering(|node, router| {
        let node = node.clone();
        let agree = move |role, proposal: Proposal| {
            let vote = Vote::sign(&node.identity, role, &proposal, Outcome::Agreed, Vec::new());
            std::future::ready(Ok(vote))
        };
        let attest = agree.clone();
        router.route::<Propose>(move |_, Propose(proposal)| agree(VoterRole::Seat, proposal));
        router.route::<Attest>(move |_, Attest(proposal)| attest(VoterRole::Sample, proposal));
        router.route::<Tell>(async |_, _| Kept::Yes);
        router.route::<Summary>(async |_, _| vec![Some([0; 8]); 256]);
        router.route::<Pull>(async |_, _| {
            Some(shelf_server::spread::Page { items: Vec::new(), lacking: [].into(), next: None })
        });
    });
}

/// Three machines race to post while liars lie and honest servers fail, one at a time.
async fn race_through_faults(world: World) -> (Ledger, Vec<Story>) {
    let (cluster, feed, mut rng) = (start(&world, 30), new_feed(&world, "Lantern"), world.rng());
    let reporters = join_all([Lane::Desk; 3].map(|lane| User::reporter(&cluster, lane))).await;
    let (reader, key) = (User::reader(&cluster).await, reporters[0].publish(&world, 1000).await);
    reader.follow(&feed);
    let liars: Vec<_> = cluster.house(House::Middle).take(2).collect();
    liars.iter().for_each(|liar| make_lying_holder(liar));
    // One of them is on the reader's path from the start.
    for courier in [
        reader.client.carrier().short_lived()[0].courier(),
        reporters[0].client.carrier().couriers()[0],
    ] {
        cluster.server(&courier).set_courier_lie(Some(lying_courier(&world)));
    }

    let ledger = Mutex::new(Ledger::default());
    let report = async |(machine, reporter): (usize, &User)| {
        for round in 0..4 {
            let title = format!("Story {machine}.{round}");
            ledger.lock().begin(&title, &key);
            if let Ok(posted) = reporter.feeds.post(&feed, post(&title, &key)).await {
                ledger.lock().confirm(&title, posted.number);
            }
            sleep(SECOND * world.rng().random_range(0..15)).await;
        }
    };
    let honest: Vec<_> =
        cluster.servers.iter().filter(|it| liars.iter().all(|liar| liar.id() != it.id())).collect();
    let faults = async {
        loop {
            let victim = honest.choose(&mut rng).unwrap();
            [SimServer::kill, SimServer::lose_power, SimServer::wipe].choose(&mut rng).unwrap()(
                victim,
            );
            victim.restart();
            sleep(SECOND * rng.random_range(1..12)).await;
            assert_eq!(ledger.lock().check_partial(&reader.feeds.stories()), Ok(()));
        }
    };
    tokio::select! {
        biased;
        _ = join_all(reporters.iter().enumerate().map(report)) => {}
        () = faults => {}
    }

    let (ledger, newcomer) = (ledger.into_inner(), User::reader(&cluster).await);
    newcomer.follow(&feed);
    for user in [&reader, &newcomer] {
        let check = || ledger.check_whole(&user.feeds.stories());
        wait_for("catching up", 240 * SECOND, || !matches!(check(), Err(Violation::Lost(_)))).await;
        assert_eq!(check(), Ok(()));
    }
    (ledger, reader.feeds.stories())
}

fn sweep(seeds: std::ops::Range<u64>) {
    in_parallel(seeds, |&seed| {
        eprintln!("seed {seed}");
        assert_eq!(World::run(seed, race_through_faults).0.confirmed(), 12, "seed {seed}");
    });
}

#[test]
fn entries_survive_races_faults_and_liars() {
    sweep(1..4);
}

#[test]
#[ignore = "takes minutes"]
fn entries_survive_races_faults_and_liars_on_many_seeds() {
    sweep(4..204);
}

#[test]
fn the_ledger_catches_a_forged_a_lost_and_a_reordered_entry() {
    let (ledger, stories) = World::run(0, race_through_faults);
    let planted = |bug: fn(&mut Vec<Story>)| {
        let mut stories = stories.clone();
        bug(&mut stories);
        ledger.check_whole(&stories).unwrap_err()
    };
    assert_eq!(planted(|stories| stories[3].title.push('!')), Violation::Forged);
    assert_eq!(planted(|stories| drop(stories.remove(3))), Violation::Lost(9));
    assert_eq!(planted(|stories| stories.swap(3, 4)), Violation::Reordered(9));
    assert_eq!(planted(|stories| stories[0].number += 1), Violation::Reordered(13));
}

async fn assert_newcomer_reads(cluster: &Cluster, feed: &FeedSecret, count: usize) {
    let reader = User::reader(cluster).await;
    reader.follow(feed);
    wait_for("every story", 120 * SECOND, || reader.ready().len() == count).await;
}

#[test]
fn entries_outlive_a_power_cut_of_the_whole_fleet_and_three_losses_of_a_tenth() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 60), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.wait_for_release(reporter.post(&feed, "Shown", &key).await).await;
        // Its release time is long past when the servers return.
        reporter.post(&feed, "Waiting", &key).await;
        cluster.servers.iter().for_each(SimServer::lose_power);
        for server in &cluster.servers {
            server.machine.jump_clock(7200);
            server.restart();
        }
        assert_newcomer_reads(&cluster, &feed, 2).await;

        for number in 3..6 {
            assert_eq!(
                reporter.post(&feed, &format!("Before loss {number}"), &key).await.number,
                number
            );
            cluster.crash_fraction(0.1);
            sleep(3 * cluster.plan.grace).await;
        }
        assert_newcomer_reads(&cluster, &feed, 5).await;
    });
}

#[test]
fn taking_every_seat_hides_nothing_and_only_delays_the_next_post() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 75), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.wait_for_release(reporter.post(&feed, "First", &key).await).await;
        sleep(3 * SECOND).await;
        let roster = reporter.client.carrier().directory().current();
        for seat in &seats(&roster, feed.address().id()).0 {
            cluster.server(&seat.id()).kill();
        }
        assert_newcomer_reads(&cluster, &feed, 1).await;
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);
    });
}

#[test]
fn a_confirmed_post_survives_the_wiping_of_all_its_seats_before_its_release_time() {
    World::run(3, async |world| {
        let plan =
            ClusterSpec { servers: 150, slots: 300, grace: 120 * SECOND, ..ClusterSpec::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        // Begun just after a release time, it is confirmed a minute before the next.
        let release_times = ReleaseTimes::of(&cluster.network.network, feed.address().id());
        reporter
            .wait_for_release(Posted {
                number: 0,
                edition: release_times.next(reporter.now().as_secs()),
            })
            .await;
        let first = reporter.post(&feed, "First", &key).await;
        let roster = reporter.client.carrier().directory().current();
        let wiped = seats(&roster, feed.address().id());
        let wiped: Vec<_> = wiped.0.iter().map(|it| cluster.server(&it.id())).collect();
        wiped.iter().for_each(|server| server.wipe());
        wiped.iter().for_each(|server| server.restart());
        // A second start must not pass for one with a whole disk.
        sleep(SECOND / 20).await;
        wiped.iter().for_each(|server| server.kill());
        wiped.iter().for_each(|server| server.restart());
        assert!(wiped.len() == 15 && reporter.now().as_secs() + 30 < first.edition);

        let other = User::reporter(&cluster, Lane::Desk).await;
        let second = other.post(&feed, "Second", &key).await;
        assert_eq!((first.number, second.number), (1, 2));
        other.wait_for_release(second).await;
        assert_newcomer_reads(&cluster, &feed, 2).await;
    });
}

#[test]
fn a_post_that_only_its_seats_have_is_not_confirmed() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 75), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let roster = reporter.client.carrier().directory().current();
        let seats = seats(&roster, feed.address().id());
        let seats = Vec::from_iter(seats.0.iter().map(|it| cluster.server(&it.id()).machine.id()));
        // Nothing that names the feed reaches the others, but for a lone question about its notice.
        let feed_key = wire::encode(&feed.author(b""))[..32].to_vec();
        let _tap = world.tap(move |packet| {
            let named = packet.bytes.windows(32).filter(|it| **it == feed_key).count();
            let allowed = if packet.call_kind() == Some(Attest::KIND) { 2 } else { 0 };
            if named > allowed && !seats.contains(&packet.to) {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        let posted = reporter.feeds.post(&feed, post("Story", &key)).await;
        assert!(matches!(posted, Err(PostError::Unconfirmed)), "{posted:?}");
    });
}

#[test]
fn two_posters_that_both_think_it_is_their_turn_lose_nothing() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (slow, fast) = (
            User::reporter(&cluster, Lane::Reader).await,
            User::reporter(&cluster, Lane::Desk).await,
        );
        let key = fast.publish(&world, 1000).await;
        let (errands, titles) = (record_errands(&cluster), ["Slow ".repeat(150), "Fast".into()]);
        let meanwhile = async {
            let has_claimed = || {
                errands.lock().iter().any(|it| {
                    matches!(it.2, Errand::Feed(FeedErrand::Propose(PostErrand::Collect { .. })))
                })
            };
            wait_for("the slow poster's turn", 90 * SECOND, has_claimed).await;
            sleep(SECOND).await;
            // It sleeps until its place has lapsed.
            slow.client.machine.pause();
            let posted = fast.post(&feed, &titles[1], &key).await;
            slow.client.machine.resume();
            posted.number
        };
        let (late, first) = futures::join!(
            slow.client.machine.spawn({
                let (slow, feed, title, key) =
                    (slow.clone(), feed.clone(), titles[0].clone(), key.clone());
                async move { slow.post(&feed, &title, &key).await }
            }),
            meanwhile
        );
        assert_eq!((first, late.unwrap().number), (1, 2));
        fast.follow(&feed);
        wait_for("both", 90 * SECOND, || fast.titles() == titles).await;
    });
}

#[test]
fn newcomers_that_take_most_of_a_feeds_seats_do_not_vote_before_they_know_it() {
    World::run(1, async |world| {
        let plan = ClusterSpec { newcomers: 108, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let by_hand = ByHand::new(&cluster, &feed);
        let posted = by_hand.overwrite(&Pointer::default()).await;
        // A recent notice is news, which every holder passes on.
        cluster.servers.iter().for_each(|it| it.machine.jump_clock(24 * 3600));
        let newcomers = &cluster.servers[12..];
        newcomers.iter().for_each(SimServer::kill);
        join_all(newcomers.iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
        newcomers.iter().for_each(SimServer::restart);
        sleep(2 * SECOND).await;
        // Whoever did not know the notice would let a post begin the feed again.
        assert_eq!(by_hand.look().await, Ok(vec![posted]));
        let holders = cluster.servers.iter().filter(|it| it.member.house != House::Guard);

        assert!(holders.filter(|it| it.metric("feeds") == 0.0).count() <= 4);
    });
}

/// If half of the seats could confirm a post, one courier could have each half confirm another.
#[test]
#[should_panic(expected = "B1845:")]
fn known_bug_b1845_a_post_is_confirmed_while_half_of_the_holders_are_silent() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 18), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        super::by_hand::holders(&cluster)[6..].iter().for_each(|it| it.kill());
        let posted = reporter.feeds.post(&feed, post("News", &key)).await;
        assert!(!matches!(posted, Err(PostError::NoQuorum)), "B1845: they are no quorum");
    });
}
