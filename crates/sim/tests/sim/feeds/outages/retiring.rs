//! Holders that retire.

use shelf_net::roster::Standing;
use shelf_server::Server;
use shelf_sim::world::Snapshot;

use super::*;
use crate::feeds::by_hand::{branches, give_pins};

fn has_retired(server: &&SimServer) -> bool {
    server.metric("retired") == 1.0
}

/// B250: the stewards forget each farewell, so the retired stay on the roster as silent.
#[test]
fn feeds_go_on_after_half_of_the_holders_have_retired() {
    for stewards_restart in [false, true] {
        World::run(7, async |world| {
            let (cluster, mut feed) = found(&world, 12).await;
            let all = holders(&cluster);
            switch_on(&cluster, &all[8..]).await;
            for pair in all[..8].chunks(2) {
                pair.iter().for_each(|it| _ = it.with(Server::retire));
                wait_for("retiring", 9 * SECOND, || pair.iter().all(has_retired)).await;
                kill(pair);
                cluster.stewards.iter().filter(|_| stewards_restart).for_each(|it| it.restart());
                sleep(3 * cluster.plan.grace).await;
            }
            all[9].restart();
            feed.assert_kept(&cluster).await;
        });
    }
}

#[test]
fn a_server_that_takes_its_retirement_back_is_not_revoked_when_it_fails() {
    World::run(8, async |world| {
        let (cluster, _) = found(&world, 0).await;
        let all = holders(&cluster);
        all[..2].iter().for_each(|it| _ = it.with(Server::retire));
        wait_for("retiring", 9 * SECOND, || has_retired(&all[0])).await;
        all[0].restart();
        sleep(5 * SECOND).await;
        kill(&all[..2]);
        sleep(3 * cluster.plan.grace).await;
        let standing = |it: &SimServer| all[2].directory().current().standing(&it.id());
        assert_eq!([standing(all[0]), standing(all[1])], [Standing::Silent, Standing::Stranger]);
    });
}

/// B265.
#[test]
fn feeds_go_on_when_half_of_the_holders_retire_at_once_and_another_is_down() {
    World::run(23, async |world| {
        let (cluster, mut feed) = found(&world, 12).await;
        let all = holders(&cluster);
        switch_on(&cluster, &all[8..]).await;
        all[8].kill();
        all[..8].iter().for_each(|it| _ = it.with(Server::retire));
        wait_for("retiring", 60 * SECOND, || all[..8].iter().all(has_retired)).await;
        kill(&all[..8]);
        // With so many servers off, the stewards would wait long to do this by themselves.
        for retired in &all[..8] {
            cluster.order(Order::Revoke(retired.id())).await;
        }
        all[9].restart();
        wait_for_drops(&cluster, all[9]).await;
        feed.assert_kept(&cluster).await;
    });
}

/// B348.
#[test]
fn feeds_outlast_the_retirement_of_all_holders_that_have_room_for_them() {
    World::run(42, async |world| {
        let (cluster, _) = found(&world, 15).await;
        let all = holders(&cluster);
        for _ in 0..40 {
            let notice = new_feed(&world, "Other").notice(&[], 5, &Pointer::default(), None);
            tell(all[1], all[0], &cluster.pass, &notice).await;
        }
        all[8..].iter().for_each(|it| it.notice_disk.restore(Snapshot::blank(16 << 10)));
        switch_on(&cluster, &all[8..]).await;
        assert_eq!(all[8].metric("feeds"), 41.0);
        all[..8].iter().for_each(|it| _ = it.with(Server::retire));
        sleep(3 * cluster.plan.grace).await;
        all[..8].iter().filter(|it| has_retired(it)).for_each(|it| it.kill());
        restart(&all[8..]);
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(all[8].metric("feeds"), 41.0);

        // Three operators with room end the wait.
        for (at, larger) in all[8..11].iter().enumerate() {
            assert!(!all[..8].iter().any(has_retired), "{at} have room");
            larger.wipe();
            larger.restart();
            sleep(cluster.plan.grace).await;
        }
        assert!(all[..8].iter().all(has_retired));
        assert!(
            all[8..11].iter().all(|it| on_disk(it).iter().filter(|it| it.is_pin).count() == 41)
        );
    });
}

/// B552. The fifth branch is not among the latest, and every heir has three pins.
#[test]
fn a_retirement_waits_until_heirs_can_keep_its_pin_or_the_feed_is_closed() {
    for closes in [false, true] {
        World::run(9, async |world| {
            let (cluster, _) = found(&world, 0).await;
            let (all, feed) = (holders(&cluster), new_feed(&world, "Forked"));
            let notices = branches(&feed, 5);
            for heir in &all[1..] {
                give_pins(&cluster, heir, &notices[2..]).await;
            }
            give_pins(&cluster, all[0], &notices[..2]).await;
            sleep(cluster.plan.grace).await;
            all[0].with(Server::retire);
            sleep(60 * SECOND).await;
            assert!(!has_retired(&all[0]));

            if closes {
                let closing = feed.closing(6, 0, &Pointer::default());
                tell(all[1], all[2], &cluster.pass, &closing).await;
            } else {
                ByHand::through(&cluster, &feed, all[1]).overwrite(&Pointer::default()).await;
            }
            wait_for("retiring", 60 * SECOND, || has_retired(&all[0])).await;
            let keeps = |heir: &&&SimServer| {
                on_disk(heir).iter().any(|it| it.is_pin && it.notice.includes(&notices[0]))
            };
            assert!(closes || all[1..].iter().filter(keeps).count() >= 3);
        });
    }
}
