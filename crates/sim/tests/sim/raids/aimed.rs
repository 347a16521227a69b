//! Someone with the key takes the public holders of one stripe.

use shelf_server::{holder::calls::Get, steward::Order};
use shelf_sim::world::Conditions;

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

/// Whether a second courier has the block at once, after the first one's read was cut short.
fn is_within_reach(seed: u64, is_cut_at_the_fallbacks: bool) -> bool {
    World::run(seed, async |world| {
        let (cluster, _, blocks) = raided(&world, spec(150), FATAL).await;
        let mut couriers = working(&cluster).filter_map(|it| it.with(|it| it.courier().clone()));
        let [first, second] = [(); 2].map(|()| couriers.next().unwrap());
        let read =
            |column| Errand::Read { stripes: vec![blocks[0].stripe], column, offset: 0, len: 9 };
        let alive = BTreeSet::from_iter(working(&cluster).map(|it| it.machine.id()));
        let gets = world.record(move |it| alive.contains(&it.to) && it.calls::<Get>().count() > 0);
        let cut = async {
            if !is_cut_at_the_fallbacks {
                return sleep(MOMENT / 6).await;
            }
            while gets.take().is_empty() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            biased;
            _ = first.answer(read(0)) => panic!("it was not cut short"),
            () = cut => {}
        }
        sleep(MINUTE / 2).await;
        let is_prompt = matches!(timeout(MOMENT, second.answer(read(0))).await, Ok(Ok(_)));
        is_prompt && cluster.metric("courier_searches") == 1.0
    })
}

#[test]
fn a_read_that_is_cut_short_still_brings_the_block_within_reach_of_other_couriers() {
    assert_eq!(crate::in_parallel([1, 2, 3, 4, 5], |seed| is_within_reach(*seed, true)), [true; 5]);
}

/// A courier that has measured no round trip may still be waiting for the three holders.
#[test]
fn b1200_so_does_a_couriers_very_first_read() {
    assert_eq!(
        crate::in_parallel([1, 2, 3, 4, 5, 6, 7, 8], |seed| is_within_reach(*seed, false)),
        [true; 8]
    );
}

#[test]
fn b1804_restarts_and_a_flood_of_reads_leave_every_block_its_two_spare_copies() {
    World::run(1, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { slots: 100, seed_stripes: 0, ..spec(60) });
        full_size::end_first_sweeps().await;
        let stripes = fill(&cluster, PUBLISH_FILL_PERCENT).await;
        let before = all_spare_copies(&cluster);
        cluster.servers.iter().for_each(SimServer::restart);
        for read in [&stripes[..1], &stripes[1..], &stripes[..1]] {
            flood_with_reads(&cluster, read).await;
        }
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(all_spare_copies(&cluster), before);
        assert_eq!(cluster.metric("spare_given_blocks"), 0.0, "R14");

        assert_eq!(blocks_short_of(&cluster, &stripes, 2), 0, "B1800");
        let copies = spare_copies(&cluster, stripes[0]);
        assert!(copies > 2 * COLUMNS, "B1804: it has {copies}");
    });
}

#[test]
fn b2202_spare_copies_that_go_with_their_keepers_are_made_again() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE / 3, ..spec(60) });
        let block = addresses(File::publish(&cluster, 1000).await.root()[0]).next().unwrap();
        let lost = keepers(&cluster, block);
        assert!(!lost.is_empty());
        // Past the pass that follows a start.
        sleep(3 * MINUTE).await;
        lost.iter().for_each(|it| it.kill());
        sleep(10 * MINUTE).await;
        assert!(!keepers(&cluster, block).is_empty(), "B2202");
    });
}

#[test]
fn b2202_every_block_keeps_three_spare_copies_through_losses() {
    let wipe: fn(&SimServer) = |it| {
        it.wipe();
        it.restart();
    };
    crate::in_parallel([SimServer::kill, wipe], |lose| {
        World::run(2, async |world| {
            let plan = ClusterSpec { grace: MINUTE / 3, slots: 200, ..spec(75) };
            let cluster = Cluster::start(&world, plan);
            let blocks = Vec::from_iter(cluster.seed_stripes.iter().copied().flat_map(addresses));
            // A keeper has one copy of a block, however many give it one.
            let short = || blocks.iter().filter(|it| keepers(&cluster, **it).len() < 3).count();
            sleep(3 * MINUTE).await;
            for six in Vec::from_iter(working(&cluster))[..18].chunks(6) {
                six.iter().for_each(|it| lose(it));
                sleep(3 * MINUTE).await;
            }
            assert!(
                short() <= blocks.len() / 8,
                "B2202: {} of {} are short",
                short(),
                blocks.len()
            );
            assert!(blocks.iter().all(|it| !keepers(&cluster, *it).is_empty()));
            let given = cluster.metric("spare_given_blocks");
            sleep(MINUTE).await;
            assert_eq!(cluster.metric("spare_given_blocks"), given);
        });
    });
}

/// How long a courier takes to read a stripe once the holders of so many `columns` are frozen.
fn time_to_find(seed: u64, servers: usize, columns: usize) -> Duration {
    World::run(seed, async |world| {
        world.set_conditions(Conditions { delay: Duration::from_millis(36), ..Default::default() });
        let plan = ClusterSpec { slots: 8, seed_stripes: 0, ..spec(servers) };
        let cluster = Cluster::start(&world, plan);
        sleep(MOMENT).await;
        let stripe = cluster.plant_random();
        give_spare_copies(&cluster, &[stripe]).await;
        let blocks = Vec::from_iter(addresses(stripe).take(columns));
        freeze(&cluster, &public_holders(&cluster, &blocks));
        let server = working(&cluster).find(|it| it.member.house == House::Courier).unwrap();
        let courier = server.with(|it| it.courier().clone()).unwrap();
        let read = Errand::Read { stripes: vec![stripe], column: 0, offset: 0, len: 9 };
        let began = world.elapsed();
        while courier.answer(read.clone()).await.is_err() {
            assert!(world.elapsed() < began + MINUTE);
        }
        world.elapsed() - began
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b3162_a_stripe_whose_holders_are_all_silent_is_sought_early_and_widely() {
    let time = time_to_find(2, 450, COLUMNS);
    assert!(time < Duration::from_secs(10), "{time:?}");
}
