//! A holder that has retired is revoked once it is switched off, and not before.

use shelf_net::roster::House;
use shelf_server::Server;

use super::*;

#[test]
fn stewards_whose_own_lines_are_down_do_not_revoke_a_retired_holder_that_runs() {
    // In a tiny network a steward that is cut off still trusts itself.
    for (servers, house) in [(12, House::Middle), (3, House::Courier)] {
        World::run(1, async |world| {
            let cluster = settled(&world, servers).await;
            let leaver = cluster.house(house).next().unwrap();
            let standing = || cluster.stewards[2].directory().current().standing(&leaver.id());
            leaver.with(Server::retire);
            sleep(GRACE).await;
            assert_eq!(leaver.metric("retired"), 1.0);
            for steward in &cluster.stewards[..2] {
                steward.machine.isolate();
                sleep(3 * GRACE).await;
                steward.machine.heal();
                sleep(2 * GRACE).await;
            }
            assert_eq!(standing(), Standing::Present, "among {servers}");
            leaver.kill();
            sleep(2 * GRACE).await;
            assert_eq!(standing(), Standing::Stranger, "among {servers}");
        });
    }
}

#[test]
#[should_panic(expected = "B335:")]
fn known_bug_b335_a_lone_vote_is_taken_back_when_the_holder_serves_again() {
    World::run(1, async |world| {
        let cluster = settled(&world, 12).await;
        let leaver = &cluster.servers[1];
        let standing = || cluster.stewards[2].directory().current().standing(&leaver.id());
        leaver.with(Server::retire);
        sleep(GRACE).await;
        leaver.kill();
        // They forget its farewell.
        cluster.stewards[1..].iter().for_each(|it| it.restart());
        sleep(3 * GRACE).await;
        leaver.restart();
        sleep(2 * GRACE).await;
        assert_eq!(standing(), Standing::Present);
        order(&cluster, &[1], Order::Revoke(leaver.id())).await;
        assert_eq!(standing(), Standing::Present, "B335: one person has revoked it");
    });
}
