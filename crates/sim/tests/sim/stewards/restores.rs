//! Stewards that are restored from their key and the network file of the founding.

use shelf_sim::cluster::SimSteward;

use super::{council::*, *};

fn front_page() -> Order {
    Order::FrontPage(Some(b"feed".to_vec()))
}

fn listed_by(steward: &SimSteward) -> usize {
    steward.directory().table().listings().count()
}

#[test]
fn restored_stewards_sign_nothing_until_a_server_has_given_them_their_lists() {
    for (restored, has_old_lists) in [(2, false), (3, false), (2, true)] {
        World::run(1, async |world| {
            let cluster = founded(&world, 3).await;
            let (stewards, fleet) = (&cluster.stewards[..restored], &cluster.servers[..8]);
            assert_eq!(cluster.order(Order::Revoke(cluster.servers[8].id())).await, 3);
            sleep(SPREAD).await;
            cluster.stewards.iter().for_each(|it| it.machine.kill());
            cluster.servers.iter().for_each(|it| it.machine.isolate());
            let backup =
                if has_old_lists { cluster.network.clone() } else { first_backup(&cluster) };
            stewards.iter().for_each(|it| it.restore(&backup));
            for _ in 0..2 {
                sleep(2 * GRACE).await;
                for steward in stewards {
                    assert_eq!(try_order(steward, front_page()).await, Err(OrderError::CatchingUp));
                    steward.restart();
                }
            }

            world.heal();
            sleep(3 * GRACE).await;
            decide(&[&stewards[0], &stewards[1]], front_page()).await;
            assert!(stewards.iter().all(|it| listed_by(it) == 8));
            assert_roster_size(fleet, 8);
            fleet[7].kill();
            sleep(GRACE + SPREAD).await;
            assert_roster_size(&fleet[..7], 7);
        });
    }
}

/// Such a steward cannot know that its network is no longer new.
#[test]
fn a_copy_of_a_whole_folder_from_the_founding_does_not_empty_the_roster() {
    World::run(2, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        cy.machine.kill();
        cluster.servers.iter().for_each(|it| it.machine.isolate());
        for steward in [ann, bo] {
            steward.machine.kill();
            *steward.saved.lock() = first_backup(&cluster);
            steward.journal.lock().clear();
        }
        [ann, bo].iter().for_each(|it| it.restart());
        sleep(GRACE).await;
        decide(&[ann, bo], front_page()).await;
        world.heal();
        cy.restart();
        sleep(3 * GRACE).await;
        assert_roster_size(&cluster.servers[..9], 9);
        assert_eq!([ann, bo].map(listed_by), [9, 9]);
        assert_eq!(cluster.servers[0].directory().current().front_page(), Some(&b"feed"[..]));
    });
}

#[test]
fn a_restored_founder_rejoins_stewards_that_it_has_never_heard_of() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (dee, eli) = (&candidate(&cluster).await, &candidate(&cluster).await);
        change(&[ann, bo], &[ann, dee, eli]).await.unwrap();
        [bo, cy].iter().for_each(|it| it.machine.kill());
        cluster.servers.iter().for_each(|it| world.cut(&it.machine, &ann.machine));
        ann.restore(&first_backup(&cluster));
        sleep(2 * GRACE).await;
        assert!(ann.steward().report().await.caught_up);
        assert_eq!(listed_by(ann), 9);
    });
}
