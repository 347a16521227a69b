//! What spare copies need outlasts the restarts of givers and keepers.

use shelf_format::BLOCK_BYTES;
use shelf_server::spares::calls::Remind;

use super::*;

fn gifts(cluster: &Cluster) -> usize {
    cluster.metric("spare_given_blocks") as usize
}

#[test]
fn b3160_a_holder_that_restarts_between_an_upload_and_its_seal_gives_its_copies() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..spec(60) });
        full_size::end_first_sweeps().await;
        let stripe = Stripe::padded(&[], &world.rng().random());
        let roster = cluster.servers[0].directory().current();
        // The third holder has it as after a restart: saved, and with no sign that it is new.
        for address in addresses(stripe.name()) {
            let holders = placement::holders(roster.ring(), address.position());
            let holders = Vec::from_iter(holders.iter().map(|it| cluster.server(&it.id())));
            let block = [stripe.block(address.column, Stamp::NONE)];
            holders.iter().for_each(|it| it.store().put(&block).unwrap());
            for holder in &holders[..2] {
                holder.with(|it| it.give_spare_copies(address.position()));
            }
        }
        sleep(MINUTE).await;
        assert_eq!(gifts(&cluster), COPIES * COLUMNS);
    });
}

#[test]
fn b3160_a_holder_that_is_down_for_minutes_before_its_gift_gives_it_when_it_is_back() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..spec(60) });
        full_size::end_first_sweeps().await;
        let stripe = cluster.plant_random();
        let holder = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        let owed = holder.store().len();
        holder.kill();
        give_spare_copies(&cluster, &[stripe]).await;
        sleep(2 * MINUTE).await;
        holder.restart();
        sleep(3 * MINUTE).await;
        assert!(owed > 0 && holder.metric("spare_given_blocks") == owed as f64);
    });
}

#[test]
fn reminders_that_are_lies_bring_one_more_copy_of_the_liars_own_blocks_at_most() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, spec(60));
        sleep(MINUTE).await;
        let liar = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        let blocks = cluster.seed_stripes.iter().copied().flat_map(addresses);
        let lie = Remind(blocks.map(|it| it.position()).collect());
        let before = gifts(&cluster);
        for _ in 0..3 {
            ask_all(&cluster, liar.id(), lie.clone()).await;
            sleep(MOMENT).await;
        }
        assert_eq!(gifts(&cluster) - before, (COPIES - 1) * liar.store().len());
    });
}

#[test]
fn b3161_restarts_of_a_full_keeper_do_not_renew_an_operators_share() {
    World::run(4, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { slots: 600, seed_stripes: 0, ..spec(45) });
        sleep(MINUTE).await;
        let keeper = working(&cluster).next().unwrap();
        let others = Vec::from_iter(working(&cluster).skip(1).map(SimServer::id));
        let (rogues, honest) = others.split_at(3);
        let round = now(&cluster).round - 1;
        let give = async |giver: ServerId, count: usize| {
            let mut taken = 0;
            for _ in 0..count {
                let stripe = Stripe::padded(&[], &world.rng().random());
                let block = stripe.block(0, Stamp::NONE).into_inner();
                let call = Give { round, urgency: Urgency::Polite, block };
                let replies = ask(&world, giver, [keeper].into_iter(), call).await;
                taken += usize::from(replies[0].1 == Ok(true));
            }
            taken
        };
        let flood =
            async || join_all(rogues.iter().map(|it| give(*it, 12))).await.iter().sum::<usize>();
        let first = flood().await;
        // What the others give in a round, in a fleet that is 55% full.
        for giver in honest {
            assert_eq!(give(*giver, 4).await, 4);
        }
        sleep(MOMENT).await;
        keeper.restart();
        sleep(MINUTE).await;
        let second = flood().await;
        assert!(first >= 21 && 2 * second < first, "{first} and then {second}");
    });
}

/// Each wave is too small by itself, and the givers restart in between.
#[test]
fn small_losses_add_up_across_restarts() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE / 3, ..spec(60) });
        sleep(MINUTE).await;
        let blocks = cluster.seed_stripes.len() * COLUMNS;
        let mut given = Vec::new();
        for _ in 0..2 {
            Vec::from_iter(working(&cluster)).into_iter().for_each(SimServer::restart);
            sleep(MINUTE / 6).await;
            working(&cluster).next().unwrap().kill();
            sleep(3 * MINUTE).await;
            given.push(gifts(&cluster));
        }
        assert!(given[0] == 0 && given[1] >= blocks, "{given:?} of {blocks}");
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn the_round_after_a_loss_leaves_out_no_block_that_is_repaired_late() {
    World::run(6, async |world| {
        let mut plan = ClusterSpec { grace: MINUTE / 6, ..spec(60) };
        plan.limits.repair_rate = Some(BLOCK_BYTES as u64 / 20);
        let cluster = Cluster::start(&world, plan);
        sleep(MINUTE).await;
        let given = world.record(|it| it.call_kind() == Some(Give::KIND));
        working(&cluster).take(4).for_each(SimServer::kill);
        sleep(8 * MINUTE).await;
        let packets = given.take();
        let gifts = packets.iter().flat_map(|it| it.calls::<Give>());
        let renewed = BTreeSet::from_iter(gifts.map(|it| it.block.address));
        assert_eq!(renewed.len(), cluster.seed_stripes.len() * COLUMNS);
    });
}
