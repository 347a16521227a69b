//! A spare copy that is its block's last is saved, whatever its keeper has missed.

use shelf_format::DATA_COLUMNS;
use shelf_server::{spares::ROUND, steward::Order};

use super::*;

const GRACE: Duration = Duration::from_secs(10);

/// A fleet in which one stripe has spare copies.
async fn fleet_with_a_stripe(world: &World, servers: usize) -> (Cluster, StripeName) {
    let plan = ClusterSpec { grace: GRACE, seed_stripes: 1, ..spec(servers) };
    let cluster = Cluster::start(world, plan);
    sleep(MINUTE / 2).await;
    let stripe = cluster.seed_stripes[0];
    assert_eq!(blocks_short_of(&cluster, &[stripe], 2), 0);
    (cluster, stripe)
}

fn saved_columns(cluster: &Cluster, stripe: StripeName) -> usize {
    addresses(stripe).filter(|at| working(cluster).any(|it| it.store().contains(at))).count()
}

/// Takes every saved copy away in a way that no roster shows.
fn erase_saved_copies(cluster: &Cluster, stripe: StripeName) {
    let blocks = Vec::from_iter(addresses(stripe));
    working(cluster).for_each(|it| it.store().remove_all(&blocks).unwrap());
}

async fn revoke(cluster: &Cluster, servers: &BTreeSet<ServerId>) {
    join_all(servers.iter().map(|it| cluster.order(Order::Revoke(*it)))).await;
}

#[test]
fn b5000_keepers_that_read_their_labels_late_restore_what_was_lost_meanwhile() {
    World::run(1, async |world| {
        let (cluster, stripe) = fleet_with_a_stripe(&world, 90).await;
        // With no other column left, repair cannot do it for them.
        let block = addresses(stripe).next().unwrap();
        let lost = public_holders(&cluster, &[block]);
        erase_saved_copies(&cluster, stripe);
        lost.iter().for_each(|it| cluster.server(it).kill());
        let slow = keepers(&cluster, block);
        slow.iter().for_each(|it| it.machine.set_disk_hung(true));
        slow.iter().for_each(|it| it.restart());
        sleep(3 * GRACE).await;
        assert_eq!(duties(&cluster).last(), Some(&SpareDuty::Unknown));

        slow.iter().for_each(|it| it.machine.set_disk_hung(false));
        sleep(3 * GRACE).await;
        assert!(working(&cluster).any(|it| it.store().contains(&block)));
    });
}

#[test]
fn b5000_a_restore_that_the_disk_refuses_is_owed_until_it_works() {
    World::run(2, async |world| {
        let (cluster, stripe) = fleet_with_a_stripe(&world, 90).await;
        let block = addresses(stripe).next().unwrap();
        let lost = public_holders(&cluster, &[block]);
        erase_saved_copies(&cluster, stripe);
        // Any holder may get a copy that is passed on.
        let failing = Vec::from_iter(working(&cluster));
        failing.iter().for_each(|it| it.disk.set_read_only(true));
        lost.iter().for_each(|it| cluster.server(it).kill());
        sleep(4 * GRACE).await;
        assert_eq!(duties(&cluster).last(), Some(&SpareDuty::Restoring));

        failing.iter().for_each(|it| it.disk.set_read_only(false));
        sleep(5 * MINUTE).await;
        assert!(working(&cluster).any(|it| it.store().contains(&block)));
        assert!(!duties(&cluster).contains(&SpareDuty::Restoring));
    });
}

#[test]
fn b5000_a_spare_copy_that_is_its_blocks_last_is_saved_when_it_ends() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..spec(60) });
        sleep(MINUTE).await;
        let date = cluster.servers[0].machine.host().unix_time();
        let soon = Due::at(date + MINUTE - 3 * ROUND)..Due::at(date + 4 * MINUTE - 3 * ROUND);
        // No holder has either block. The second is saved later, so its spare copy may end.
        let [last, other] = [(); 2].map(|()| {
            loop {
                let stripe = Stripe::padded(&[], &world.rng().random());
                let is_soon = |at: &BlockAddress| soon.start < soon.end.last_for(at.position());
                if let Some(address) = addresses(stripe.name()).find(is_soon) {
                    break stripe.block(address.column, Stamp::NONE);
                }
            }
        });
        let holders = public_holders(&cluster, &[last.address, other.address]);
        let keeper = working(&cluster).find(|it| !holders.contains(&it.id())).unwrap();
        for block in [&last, &other] {
            let round = soon.end.last_for(block.address.position()).round;
            keeper.store().put_spare(block, Some(round)).unwrap();
        }
        keeper.restart();
        for holder in public_holders(&cluster, &[other.address]) {
            cluster.server(&holder).store().put(std::slice::from_ref(&other)).unwrap();
        }
        sleep(7 * MINUTE).await;
        assert!(working(&cluster).any(|it| it.store().contains(&last.address)));
        assert!(!keeper.store().has_spare(other.address.position()));
        assert_eq!(cluster.metric("spare_restored_blocks"), 1.0);
    });
}

/// B5405 too.
#[test]
fn b5404_keepers_that_restart_just_after_a_revocation_restore_its_orphans() {
    World::run(5, async |world| {
        let plan = ClusterSpec { grace: MINUTE, seed_stripes: 1, ..spec(90) };
        let cluster = Cluster::start(&world, plan);
        sleep(2 * MINUTE).await;
        let block = addresses(cluster.seed_stripes[0]).next().unwrap();
        let lost = public_holders(&cluster, &[block]);
        erase_saved_copies(&cluster, block.stripe);
        lost.iter().for_each(|it| cluster.server(it).kill());
        revoke(&cluster, &lost).await;
        sleep(MINUTE / 4).await;
        assert_eq!(duties(&cluster).last(), Some(&SpareDuty::Unknown));

        keepers(&cluster, block).iter().for_each(|it| it.restart());
        sleep(2 * MINUTE).await;
        assert!(working(&cluster).any(|it| it.store().contains(&block)));
    });
}

#[test]
fn b5404_so_do_keepers_of_many_copies_that_are_resized_too() {
    World::run(6, async |world| {
        let plan = ClusterSpec { grace: MINUTE, slots: 1200, seed_stripes: 240, ..spec(45) };
        let cluster = Cluster::start(&world, plan);
        sleep(2 * MINUTE).await;
        let lost = public_holders(&cluster, &[addresses(cluster.seed_stripes[0]).next().unwrap()]);
        let blocks = cluster.seed_stripes.iter().copied().flat_map(addresses);
        let orphans = Vec::from_iter(blocks.filter(|it| public_holders(&cluster, &[*it]) == lost));
        orphans.iter().for_each(|it| erase_saved_copies(&cluster, it.stripe));
        lost.iter().for_each(|it| cluster.server(it).kill());
        revoke(&cluster, &lost).await;
        sleep(MINUTE / 4).await;
        for keeper in Vec::from_iter(working(&cluster)) {
            keeper.store().set_spare_note(&[]).unwrap();
            keeper.restart();
        }
        sleep(2 * MINUTE).await;
        let is_saved = |block| working(&cluster).any(|it| it.store().contains(block));
        assert!(orphans.iter().all(is_saved), "of {}", orphans.len());
        sleep(3 * MINUTE).await;
        assert!(working(&cluster).all(|it| it.earlier_roster.lock().is_empty()));
    });
}

#[test]
fn b5005_spare_copies_are_used_after_revocations_have_left_few_holders() {
    crate::in_parallel([false, true], |&is_restarted| {
        World::run(4, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE, ..spec(54) });
            let file = File::publish(&cluster, 10_000).await;
            until_nothing_is_given(&cluster).await;
            let stripe = file.root()[0];
            let seized = public_holders(&cluster, &Vec::from_iter(addresses(stripe).take(FATAL)));
            seized.iter().for_each(|it| cluster.server(it).kill());
            revoke(&cluster, &seized).await;
            sleep(MOMENT).await;
            assert!(working(&cluster).count() <= 27);
            assert!(saved_columns(&cluster, stripe) < DATA_COLUMNS);
            if is_restarted {
                Vec::from_iter(working(&cluster)).iter().for_each(|it| it.restart());
                sleep(MOMENT).await;
            }
            assert!(file.wait(&cluster).await.is_some());
            while saved_columns(&cluster, stripe) < COLUMNS {
                assert!(world.elapsed() < 30 * MINUTE, "P4, restarted {is_restarted}");
                sleep(MINUTE).await;
            }
        })
    });
}
