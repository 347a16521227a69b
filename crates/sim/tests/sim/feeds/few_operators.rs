//! Networks whose holders have so few operators that a feed has few seats.

use std::collections::BTreeSet;

use futures::future::join_all;
use shelf_net::{proposals::seats, roster::Member};
use shelf_server::steward::Order;

use super::*;

/// The couriers have one operator, and the middles the rest. No steward is left to drop the dead.
async fn start_with(world: &World, operators: usize) -> Cluster {
    let cluster = start(world, 30);
    sleep(5 * SECOND).await;
    for (house, operators) in [(House::Middle, operators - 1), (House::Courier, 1)] {
        let members = Vec::from_iter(cluster.house(house).map(|it| it.member));
        for (at, member) in members.iter().enumerate() {
            let operator = members[at % operators].operator;
            assert_eq!(cluster.order(Order::Admit(Member { operator, ..*member })).await, 3);
        }
    }
    sleep(cluster.plan.grace).await;
    let roster = cluster.servers[2].directory().current();
    let holders = roster.members().filter(|it| it.house != House::Guard);
    assert_eq!(BTreeSet::from_iter(holders.map(|it| it.operator)).len(), operators);
    cluster.stewards[..2].iter().for_each(|it| it.machine.kill());
    cluster
}

/// The middles among the feed's seats.
fn middles(cluster: &Cluster, feed: &FeedSecret) -> Vec<ServerId> {
    let seats = seats(&cluster.servers[2].directory().current(), feed.address().id());
    seats.0.iter().filter(|it| it.house == House::Middle).map(Member::id).collect()
}

#[test]
fn posts_and_a_closing_survive_one_dead_holder_among_three_operators() {
    World::run(1, async |world| {
        let (cluster, feed) = (start_with(&world, 3).await, new_feed(&world, "Lantern"));
        let one = User::reporter(&cluster, Lane::Desk).await;
        let (other, key) =
            (User::reporter(&cluster, Lane::Desk).await, one.publish(&world, 99).await);
        one.post(&feed, "Before", &key).await;
        let dead = cluster.server(&middles(&cluster, &feed)[0]);
        dead.machine.pause();
        let posts = [one.post(&feed, "One", &key), other.post(&feed, "Other", &key)];
        let numbers = BTreeSet::from_iter(join_all(posts).await.iter().map(|it| it.number));
        assert_eq!(numbers, [2, 3].into());
        dead.restart();
        sleep(5 * SECOND).await;
        assert_eq!(one.post(&feed, "After", &key).await.number, 4);
        dead.kill();
        assert_eq!(other.feeds.close(&feed, None).await.unwrap().number, 4);
        one.follow(&feed);
        let is_whole = || one.titles().len() == 4 && one.feeds.feeds()[0].closed;
        wait_for("the entries and the closing", 90 * SECOND, is_whole).await;
        assert!(!one.feeds.feeds()[0].forked);
    });
}

#[test]
fn a_post_survives_two_dead_holders_among_four_operators() {
    World::run(1, async |world| {
        let (cluster, feed) = (start_with(&world, 4).await, new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 99).await;
        reporter.post(&feed, "Before", &key).await;
        middles(&cluster, &feed)[..2].iter().for_each(|it| cluster.server(it).kill());
        let posted = reporter.feeds.post(&feed, post("After", &key)).await;
        assert_eq!(posted.unwrap().number, 2);
    });
}

#[test]
fn numbers_go_on_among_three_operators_with_one_seat_dead_and_another_wiped() {
    World::run(2, async |world| {
        let (cluster, feed) = (start_with(&world, 3).await, new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let (key, middles) = (reporter.publish(&world, 1000).await, middles(&cluster, &feed));
        reporter.post(&feed, "Before", &key).await;
        cluster.server(&middles[0]).kill();
        cluster.server(&middles[1]).wipe();
        cluster.server(&middles[1]).restart();
        assert_eq!(reporter.post(&feed, "After", &key).await.number, 2);
    });
}
