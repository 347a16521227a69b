//! Spare copies take only room that nothing else wants, and no operator takes much of it.

use super::*;

#[test]
fn spare_copies_cost_saved_blocks_no_room_and_count_for_nothing() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE / 12, ..spec(60) });
        full_size::end_first_sweeps().await;
        let stripes = plant(&cluster, 35);
        let counts = || {
            let room = working(&cluster).map(|it| it.status().unwrap().publish_room);
            (room.sum::<usize>(), cluster.census().copies())
        };
        let before = counts();
        give_spare_copies(&cluster, &stripes).await;
        assert!(cluster.metric("spare_copies") > 0.8 * before.1 as f64);
        assert_eq!(counts(), before);

        let file = File::publish(&cluster, 1_200_000).await;
        assert!(file.wait(&cluster).await.is_some() && cluster.census().under_replicated() == 0);
        let store = working(&cluster).max_by_key(|it| it.store().spare_len()).unwrap().store();
        let block = || Stripe::padded(&[], &world.rng().random()).block(0, Stamp::NONE);
        let blocks = Vec::from_iter(std::iter::repeat_with(block).take(store.room()));
        store.put(&blocks).unwrap();
        assert_eq!((store.len(), store.spare_len()), (store.slots(), 0));
        assert!(store.put_spare(&block(), None).is_err());
        assert!(blocks.iter().all(|it| store.get(&it.address).unwrap().as_ref() == Some(it)));
    });
}

#[test]
fn an_operator_that_gives_invented_blocks_gets_only_its_share() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, spec(60));
        let file = File::publish(&cluster, 10_000).await;
        let (rogue, stripe) = (cluster.servers[1].id(), Stripe::padded(&[], &[7; 32]));
        let before = file.root().map(|it| spare_copies(&cluster, it));
        for column in 0..COLUMNS as u8 {
            let give = gift(&cluster, stripe.block(column, Stamp::NONE).into_inner());
            // Each tries another round, from one that has ended to one that is far ahead.
            let round = give.round - 3 + u32::from(column % 8);
            ask_all(&cluster, rogue, Give { round, ..give }).await;
        }
        for keeper in working(&cluster).filter(|it| it.id() != rogue) {
            let kept =
                addresses(stripe.name()).filter(|it| keeper.store().has_spare(it.position()));
            assert!((1..=10).contains(&kept.count()));
        }
        assert_eq!(file.root().map(|it| spare_copies(&cluster, it)), before);
        let give = gift(&cluster, stripe.block(0, Stamp::NONE).into_inner());
        let replies = ask_all(&cluster, cluster.servers[0].id(), give).await;
        assert!(replies.iter().all(|it| it.1 == Err(CallError::Unsupported)), "R10");
    });
}

#[test]
fn publishes_that_fill_the_fleet_take_only_third_copies() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 120, ..spec(60) });
        full_size::end_first_sweeps().await;
        let mut stripes = fill(&cluster, 41).await;
        stripes.extend(File::publish(&cluster, 10_000).await.root());
        assert!(stripes.iter().all(|it| spare_copies(&cluster, *it) > 62));
        while let Ok(key) = cluster.publish(&world.random_bytes(400_000)).await {
            stripes.extend(key.root_span().stack.stripes());
        }
        until_nothing_is_given(&cluster).await;
        let slots = cluster.metric("holder_slots") * 2.0 / 3.0;
        let fill = 100.0 * cluster.metric("holder_blocks") / slots;
        let least = stripes.iter().map(|it| spare_copies(&cluster, *it)).min().unwrap();
        println!("{fill:.0}% full, and every stripe has {least} spare copies or more");
        assert!((50.0..58.0).contains(&fill) && least >= 2 * COLUMNS);
    });
}

#[test]
fn b3802_a_keeper_that_comes_to_hold_a_block_moves_its_copy_on() {
    World::run(6, async |world| {
        let plan = ClusterSpec { grace: MINUTE / 6, slots: 400, seed_stripes: 40, ..spec(48) };
        let cluster = Cluster::start(&world, plan);
        sleep(MINUTE).await;
        let (lost, before) = (working(&cluster).next().unwrap(), all_spare_copies(&cluster));
        lost.kill();
        cluster.order(shelf_server::steward::Order::Revoke(lost.id())).await;
        sleep(2 * MINUTE).await;
        let is_saved = |(position, id): &&(u64, ServerId)| {
            *id != lost.id() && cluster.server(id).store().contains_at(*position)
        };
        let after = all_spare_copies(&cluster);
        assert!(before.iter().any(|it| is_saved(&it)), "no keeper has come to hold its block");
        assert_eq!(after.iter().filter(is_saved).count(), 0);
        assert!(after.len() >= before.iter().filter(|it| it.1 != lost.id()).count());
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b3802_every_block_has_three_spare_copies_at_first_and_two_once_publishes_stop() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 160, ..spec(60) });
        full_size::end_first_sweeps().await;
        let mut stripes = fill(&cluster, 25).await;
        let at_first = blocks_short_of(&cluster, &stripes, 3);
        while let Ok(key) = cluster.publish(&world.random_bytes(400_000)).await {
            stripes.extend(key.root_span().stack.stripes());
        }
        // Full holders have left blocks with fallbacks, which may be their keepers too.
        sleep(2 * cluster.plan.grace).await;
        assert_eq!([at_first, blocks_short_of(&cluster, &stripes, 2)], [0, 0]);
    });
}
