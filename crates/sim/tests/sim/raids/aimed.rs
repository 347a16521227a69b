//! Someone with the key takes the public holders of one stripe.

use shelf_net::errand::Errand;
use shelf_server::steward::Order;

use super::*;

async fn raided(
    world: &World,
    plan: ClusterSpec,
    columns: usize,
) -> (Cluster, File, Vec<BlockAddress>) {
    let cluster = Cluster::start(world, plan);
    let file = File::publish(&cluster, 10_000).await;
    let blocks = Vec::from_iter(addresses(file.root()[0]).take(columns));
    freeze(&cluster, &public_holders(&cluster, &blocks));
    (cluster, file, blocks)
}

#[test]
fn a_file_comes_while_its_holders_are_frozen_and_only_thanks_to_spare_copies() {
    for has_spares in [true, false] {
        World::run(1, async |world| {
            let (cluster, file, blocks) = raided(&world, spec(150), FATAL).await;
            for block in blocks.iter().filter(|_| !has_spares) {
                keepers(&cluster, *block)
                    .iter()
                    .for_each(|it| it.store().remove_spare(block.position()));
            }
            // The publisher's couriers still have the stripe in their caches.
            working(&cluster).for_each(SimServer::restart);
            assert_eq!(file.wait(&cluster).await.is_some(), has_spares);
        });
    }
}

#[test]
fn a_file_comes_when_its_holders_run_on_with_empty_disks_and_its_keepers_have_restarted() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, spec(90));
        let file = File::publish(&cluster, 10_000).await;
        let blocks = Vec::from_iter(addresses(file.root()[0]).take(FATAL));
        public_holders(&cluster, &blocks).iter().for_each(|id| cluster.server(id).wipe());
        cluster.servers.iter().for_each(SimServer::restart);
        assert!(file.wait(&cluster).await.is_some());
        assert!(cluster.metric("spare_shown_blocks") > 0.0);
    });
}

#[test]
fn taking_everyone_who_shows_a_block_never_takes_its_last_copy() {
    World::run(3, async |world| {
        let (cluster, _, blocks) = raided(&world, spec(300), 1).await;
        let spy = working(&cluster).next().unwrap().id();
        for _ in 0..4 {
            let shown = suppliers(&cluster, spy, &blocks).await;
            freeze(&cluster, &shown);
            assert!(!shown.is_empty() && keepers(&cluster, blocks[0]).len() >= shown.len());
        }
    });
}

#[test]
fn a_file_that_nobody_reads_gets_its_copies_back_once_its_holders_are_dropped_or_revoked() {
    for is_revoked in [false, true] {
        World::run(4, async |world| {
            let plan = ClusterSpec { grace: Duration::from_secs(20), ..spec(150) };
            let (cluster, _, blocks) = raided(&world, plan, FATAL).await;
            for id in public_holders(&cluster, &blocks).into_iter().filter(|_| is_revoked) {
                cluster.order(Order::Revoke(id)).await;
            }
            let copies = |at| working(&cluster).filter(|it| it.store().contains(at)).count();
            while blocks.iter().any(|it| copies(it) < COPIES) {
                assert!(world.elapsed() < 5 * MINUTE);
                sleep(MOMENT).await;
            }
            assert_eq!(cluster.metric("courier_searches"), 0.0);
        });
    }
}

#[test]
fn a_read_that_is_cut_short_still_brings_the_block_within_reach_of_other_couriers() {
    World::run(5, async |world| {
        let (cluster, _, blocks) = raided(&world, spec(150), FATAL).await;
        let mut couriers = working(&cluster).filter_map(|it| it.with(|it| it.courier().clone()));
        let read = Errand::Read { stripes: vec![blocks[0].stripe], column: 0, offset: 0, len: 9 };
        assert!(timeout(MOMENT / 6, couriers.next().unwrap().answer(read.clone())).await.is_err());
        sleep(MINUTE / 2).await;
        assert!(timeout(MOMENT, couriers.next().unwrap().answer(read)).await.unwrap().is_ok());
        assert_eq!(cluster.metric("courier_searches"), 1.0);
    });
}
