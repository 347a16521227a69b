//! The room for feeds.

use futures::future::join_all;
use shelf_format::{
    Pass,
    feed::{Ballot, Pointer},
};
use shelf_net::proposals::{Outcome, Step};
use shelf_server::steward::Order;
use shelf_sim::World;
use tokio::time::sleep;

use super::{SECOND, by_hand::ByHand, new_feed, start};

/// One pass opens feeds until it is refused, and is then retired. Gives what became of the next
/// `count` feeds, which are another pass's.
fn open_after_a_flood(count: usize) -> Vec<Outcome> {
    World::run(2, async |world| {
        let (cluster, other) = (start(&world, 12), Pass::from_seed([9; 32]));
        sleep(5 * SECOND).await;
        let courier = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
        let open_feed = async |pass| {
            let (feed, ballot) = (new_feed(&world, "Junk"), Ballot { round: 1, draw: [0; 8] });
            let closing = |edition| feed.notice(ballot, edition, Some(0), &Pointer::default());
            let hand = ByHand { pass, courier: courier.clone(), ..ByHand::new(&cluster, &feed) };
            hand.put(|edition| Step::Close(closing(edition))).await.unwrap()
        };
        for _ in 0..20 {
            let outcomes = join_all((0..64).map(|_| open_feed(&cluster.pass))).await;
            if !outcomes.contains(&Outcome::Agreed) {
                break;
            }
        }
        // Closings that missed their quorum give their room back.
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

#[test]
fn one_pass_cannot_take_the_room_for_feeds_for_good() {
    assert_eq!(open_after_a_flood(1), [Outcome::Agreed]);
}

#[test]
#[should_panic(expected = "K50:")]
fn known_bug_k50_the_empty_feeds_of_a_retired_pass_give_their_room_back() {
    assert!(!open_after_a_flood(20).contains(&Outcome::Full), "K50: only the reserve is left");
}
