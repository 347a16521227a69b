//! Where feeds still fall short of their promises.

use std::collections::BTreeSet;

use futures::future::join_all;
use shelf_format::{
    Pass,
    feed::{Ballot, Pointer},
};
use shelf_net::{
    proposals::{Outcome, Step, acceptors},
    roster::{House, Member},
};
use shelf_server::steward::Order;
use shelf_sim::World;
use tokio::time::sleep;

use super::{
    SECOND,
    by_hand::{ByHand, claim},
    new_feed, start,
};

#[test]
#[should_panic(expected = "B82:")]
fn known_bug_b82_a_post_survives_one_dead_holder_among_three_operators() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        for (house, operators) in [(House::Middle, 2), (House::Courier, 1)] {
            let members = Vec::from_iter(cluster.house(house).map(|it| it.member));
            for (at, member) in members.iter().enumerate() {
                let operator = members[at % operators].operator;
                assert_eq!(cluster.order(Order::Admit(Member { operator, ..*member })).await, 3);
            }
        }
        sleep(cluster.plan.grace).await;
        let (hand, roster) =
            (ByHand::new(&cluster, &feed), cluster.servers[2].directory().current());
        let courier = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
        let hand = ByHand { courier, ..hand };
        assert_eq!(hand.put(|_| claim(1)).await, Ok(Outcome::Agreed));
        cluster.stewards[..2].iter().for_each(|it| it.machine.kill());
        let seats = acceptors(&roster, feed.address().id());
        let operators =
            roster.members().filter(|it| it.house != House::Guard).map(|it| it.operator);
        assert_eq!(BTreeSet::from_iter(operators).len(), 3);
        let dead = seats.members().iter().find(|it| it.house == House::Middle).unwrap();
        cluster.server(&dead.id()).kill();
        assert_eq!(hand.put(|_| claim(2)).await, Ok(Outcome::Agreed), "B82: one holder stops it");
    });
}

#[test]
#[should_panic(expected = "K50:")]
fn known_bug_k50_one_pass_cannot_take_the_room_for_feeds_for_good() {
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
        let outcome = open_feed(&other).await;
        assert_eq!(outcome, Outcome::Agreed, "K50: a retired pass's empty feeds keep the room");
    });
}
