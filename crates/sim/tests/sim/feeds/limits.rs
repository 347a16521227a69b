//! The room for feeds.

use futures::future::join_all;
use shelf_format::{
    Pass,
    feed::{Keys, Link, Pointer},
};
use shelf_net::{
    lane::Lane,
    proposals::{Outcome, Step},
};
use shelf_server::steward::Order;
use shelf_sim::World;
use tokio::time::sleep;

use super::{
    SECOND, User,
    by_hand::{ByHand, announce},
    new_feed, start,
};

/// One pass opens feeds until it is refused, and is then retired. Gives what became of the next
/// `count` feeds, which are another pass's.
fn open_after_a_flood(count: usize) -> Vec<Outcome> {
    World::run(2, async |world| {
        let (cluster, other) = (start(&world, 12), Pass::from_seed([9; 32]));
        let stranger = Pass::from_seed([8; 32]);
        sleep(5 * SECOND).await;
        let open_feed = async |pass| {
            let feed = new_feed(&world, "Junk");
            let mut hand = ByHand::through(&cluster, &feed, &cluster.servers[2]);
            hand.pass = pass;
            let first =
                |release_time| announce(feed.notice(&[], release_time, &Pointer::default(), None));
            let outcome = hand.put(first).await.unwrap();
            // A closing with no pass does not take the feed off its opener's count.
            hand.pass = &stranger;
            let _ = hand
                .put(|release_time| Step::Close(feed.closing(release_time, 0, &Pointer::default())))
                .await;
            outcome
        };
        for _ in 0..20 {
            let outcomes = join_all((0..64).map(|_| open_feed(&cluster.pass))).await;
            if !outcomes.contains(&Outcome::Agreed) {
                break;
            }
        }
        sleep(150 * SECOND).await;
        for _ in 0..64 {
            if open_feed(&cluster.pass).await != Outcome::Agreed {
                break;
            }
        }
        cluster.order(Order::AcceptPass { key: other.key(), replace: true }).await;
        cluster.servers.iter().for_each(|it| it.machine.jump_clock(24 * 3600));
        sleep(2 * cluster.plan.grace).await;
        let mut outcomes = Vec::new();
        while outcomes.len() < count && outcomes.last() != Some(&Outcome::Full) {
            outcomes.push(open_feed(&other).await);
        }
        outcomes
    })
}

/// The holders have room for over 500.
#[test]
#[should_panic(expected = "K50:")]
fn known_bug_k50_closed_feeds_give_their_room_back() {
    assert!(open_after_a_flood(300) == [Outcome::Agreed; 300], "K50: the room is still taken");
}

#[test]
fn a_pass_that_has_run_wild_leaves_room_for_the_feeds_of_others() {
    assert_eq!(open_after_a_flood(20), [Outcome::Agreed; 20]);
}

/// No pass pays for a closing, which must have room for eight branches.
#[test]
#[should_panic(expected = "K50:")]
fn known_bug_k50_feeds_that_grow_leave_room_for_those_of_others() {
    World::run(2, async |world| {
        let (cluster, other) = (start(&world, 12), Pass::from_seed([9; 32]));
        let key = User::reporter(&cluster, Lane::Desk).await.publish(&world, 1).await;
        let keys = Keys::new(vec![key; 10]).unwrap();
        let long = Pointer::default().advanced(Link { number: 1, edition: 1, keys });
        let feeds = Vec::from_iter((0..321).map(|_| new_feed(&world, "Junk")));
        let open = async |feed, pass| {
            let mut hand = ByHand::through(&cluster, feed, &cluster.servers[2]);
            hand.pass = pass;
            hand.put(|release_time| {
                announce(feed.notice(&[], release_time, &Pointer::default(), None))
            })
            .await
        };
        for some in feeds[1..].chunks(64) {
            join_all(some.iter().map(|feed| open(feed, &cluster.pass))).await;
        }
        for some in feeds[1..].chunks(64) {
            join_all(some.iter().map(async |feed| {
                let hand = ByHand::through(&cluster, feed, &cluster.servers[2]);
                hand.put(|release_time| Step::Close(feed.closing(release_time, 1, &long))).await
            }))
            .await;
        }
        cluster.order(Order::AcceptPass { key: other.key(), replace: true }).await;
        sleep(2 * cluster.plan.grace).await;
        assert_ne!(open(&feeds[0], &other).await.unwrap(), Outcome::Full, "K50: it took all");
    });
}
