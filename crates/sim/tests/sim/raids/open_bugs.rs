//! Where spare copies still break a promise. The README's known issues describe each.

use shelf_net::wire;
use shelf_server::spares::ROUND;

use super::*;

async fn settled(world: &World, plan: ClusterSpec) -> Cluster {
    let cluster = Cluster::start(world, ClusterSpec { grace: MINUTE / 6, ..plan });
    sleep(MINUTE).await;
    cluster
}

fn invented_block(world: &World) -> shelf_format::CheckedBlock {
    Stripe::padded(&[], &world.rng().random()).block(0, Stamp::NONE)
}

#[test]
#[should_panic(expected = "B3160:")]
fn known_bug_b3160_a_block_gets_its_copies_although_all_its_holders_restart_first() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec { seed_stripes: 0, ..spec(60) }).await;
        let stripe = cluster.plant_random();
        for holder in Vec::from_iter(working(&cluster)) {
            for position in holder.store().positions(..) {
                holder.with(|it| it.give_spare_copies(position));
            }
            holder.restart();
        }
        sleep(2 * MINUTE).await;
        assert_eq!(blocks_short_of(&cluster, &[stripe], 1), 0, "B3160: they have none");
    });
}

#[test]
#[should_panic(expected = "B3161:")]
fn known_bug_b3161_an_operator_has_one_share_of_a_round_however_often_its_keeper_restarts() {
    World::run(2, async |world| {
        let cluster =
            settled(&world, ClusterSpec { slots: 600, seed_stripes: 0, ..spec(45) }).await;
        let (keeper, rogue) = (&cluster.servers[1], cluster.servers[2].id());
        let round = now(&cluster).round - 1;
        let flood = async || {
            for _ in 0..20 {
                let block = invented_block(&world).into_inner();
                let call = Give { round, urgency: Urgency::Polite, block };
                ask(&world, rogue, [keeper].into_iter(), call).await;
            }
            sleep(MOMENT).await;
            keeper.store().spare_len()
        };
        let share = flood().await;
        assert!((1..20).contains(&share));
        keeper.restart();
        sleep(MINUTE / 2).await;
        assert_eq!(flood().await, share, "B3161: it has had another");
    });
}

#[test]
#[should_panic(expected = "B3802:")]
fn known_bug_b3802_among_over_300_holders_every_block_has_three_keepers() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..spec(456) });
        full_size::end_first_sweeps().await;
        let stripes = fill(&cluster, 20).await;
        assert!(blocks_short_of(&cluster, &stripes, 3) < stripes.len());
        assert_eq!(blocks_short_of(&cluster, &stripes, 3), 0, "B3802: two givers drew one keeper");
    });
}

/// Under heavy turnover such gaps add up, until a block has no copy (B3380).
#[test]
#[should_panic(expected = "B3381:")]
fn known_bug_b3380_b3381_the_copies_of_one_lost_keeper_are_given_again() {
    World::run(4, async |world| {
        let cluster = settled(&world, ClusterSpec { seed_stripes: 10, ..spec(60) }).await;
        assert_eq!(blocks_short_of(&cluster, &cluster.seed_stripes, 3), 0);
        working(&cluster).max_by_key(|it| it.store().spare_len()).unwrap().kill();
        sleep(3 * MINUTE).await;
        let short = blocks_short_of(&cluster, &cluster.seed_stripes, 3);
        assert_eq!(short, 0, "B3381: and the holders say {:?}", duties(&cluster));
    });
}

#[test]
#[should_panic(expected = "B5000:")]
fn known_bug_b5000_an_invented_spare_copy_never_becomes_a_saved_one() {
    World::run(5, async |world| {
        let cluster = settled(&world, ClusterSpec { seed_stripes: 0, ..spec(60) }).await;
        let date = cluster.servers[0].machine.host().unix_time();
        let [from, to] = [1, 20].map(|minutes| Due::at(date + minutes * MINUTE - 3 * ROUND));
        let due = |block: &shelf_format::CheckedBlock| to.last_for(block.address.position());
        let columns =
            |stripe: Stripe| (0..COLUMNS as u8).map(move |it| stripe.block(it, Stamp::NONE));
        let stripes = std::iter::repeat_with(|| Stripe::padded(&[], &world.rng().random()));
        let block = stripes.flat_map(columns).find(|it| due(it) > from).unwrap();
        let (due, block) = (due(&block), block.into_inner());
        let call = Give { round: due.round, urgency: Urgency::Polite, block };
        let keeper = [&cluster.servers[1]].into_iter();
        assert_eq!(ask(&world, cluster.servers[2].id(), keeper, call).await[0].1, Ok(true));
        sleep(due.date() + 3 * ROUND - date + 2 * MINUTE).await;
        assert_eq!(cluster.census().blocks(), 0, "B5000: it looked like a last copy as it ended");
    });
}

#[test]
#[should_panic(expected = "B5008:")]
fn known_bug_b5008_an_outage_that_loses_nothing_costs_no_round() {
    World::run(7, async |world| {
        let cluster = settled(&world, spec(60)).await;
        let (before, absent) =
            (all_spare_copies(&cluster), Vec::from_iter(working(&cluster).take(4)));
        absent.iter().for_each(|it| it.machine.pause());
        sleep(MINUTE).await;
        absent.iter().for_each(|it| it.machine.resume());
        sleep(MINUTE).await;
        let given = all_spare_copies(&cluster).difference(&before).count();
        assert!(2 * given < cluster.seed_stripes.len() * COLUMNS, "B5008: {given} more copies");
    });
}

#[test]
#[should_panic(expected = "B5400:")]
fn known_bug_b5400_a_loss_brings_a_fresh_copy_of_every_block_although_one_holder_was_ahead() {
    World::run(8, async |world| {
        let cluster =
            settled(&world, ClusterSpec { slots: 200, seed_stripes: 20, ..spec(60) }).await;
        let holder = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        let date = holder.machine.host().unix_time();
        let ahead_until = [date + 3 * ROUND, Duration::ZERO, Duration::ZERO];
        let note = (1u8, Due::at(date), ahead_until, date, Duration::ZERO);
        holder.store().set_spare_note(&wire::encode(&note)).unwrap();
        holder.restart();
        sleep(MINUTE).await;
        let given = world.record(|it| it.call_kind() == Some(Give::KIND));
        let lost = Vec::from_iter(working(&cluster).filter(|it| it.id() != holder.id()).take(3));
        lost.iter().for_each(|it| it.kill());
        sleep(2 * MINUTE).await;
        let packets = given.take();
        let gifts = packets.iter().flat_map(|it| it.calls::<Give>());
        let renewed = BTreeSet::from_iter(gifts.map(|it| it.block.address)).len();
        let blocks = cluster.seed_stripes.len() * COLUMNS;
        assert!(2 * renewed > blocks);
        assert_eq!(renewed, blocks, "B5400: it had given that round already");
    });
}
