//! What one operator can have stored on its own word is bounded, and raises alarms.

use rand::Rng;
use shelf_format::{DATA_COLUMNS, Stamp, Stripe};
use shelf_net::{roster::Member, rpc::Peers};
use shelf_server::{
    holder::calls::{Put, Reason},
    repair::{bucket, calls::Rebuild},
    steward::Order,
};

use shelf_sim::cluster::Census;

use super::{one_operator::leave_with_one, *};

/// Gives a holder the least budget, and more blocks of its own than that covers.
pub async fn with_a_spender(world: &World) -> Cluster {
    let cluster = settled(world, ClusterSpec::default()).await;
    let (spender, mut rng) = (&cluster.servers[1], world.rng());
    assert_eq!(cluster.order(Order::Admit(Member { points: 4, ..spender.member })).await, 3);
    sleep(4 * PROMPT).await;
    for stripe in (0..12).map(|_| Stripe::padded(&[], &rng.random())) {
        let blocks = (0..COLUMNS as u8).map(|column| stripe.block(column, Stamp::NONE));
        spender.store().put(&Vec::from_iter(blocks)).unwrap();
    }
    spender.restart();
    sleep(P4 / 6).await;
    cluster
}

#[test]
fn an_operator_is_charged_its_buckets_and_no_more_and_both_ends_and_the_stewards_see_it() {
    World::run(1, async |world| {
        let cluster = with_a_spender(&world).await;
        let (spender, receivers) = (&cluster.servers[1], &all_holders(&cluster)[1..]);
        let (roster, operator) = (spender.directory().current(), spender.member.operator);
        let mut charged = 0;
        for receiver in receivers {
            let limit = bucket(&roster, &receiver.id(), cluster.plan.slots, operator);
            assert_eq!(receiver.metric("repair_charged_blocks"), limit as f64);
            assert_eq!(receiver.metric("repair_budget_refusing"), 1.0);
            charged += limit;
        }
        // A charged column may bring two more copies, and half a column of parity.
        let stored = Census::of(receivers.iter().copied()).copies() - all_copies(&cluster);
        assert!(2 * stored as u64 <= 9 * charged, "{stored} copies for {charged}");
        assert_eq!(spender.metric("repair_budget_refused"), 1.0);
        let seen = cluster.stewards[0].steward().report().await.unpaid;
        let seen = Vec::from_iter(seen.iter().map(|it| (it.operator, it.copies, it.refusing)));
        assert_eq!(seen, [(operator, charged, receivers.len())]);

        let sent = cluster.metric("repair_blocks_sent");
        sleep(P4 / 6).await;
        assert_eq!(cluster.metric("repair_blocks_sent"), sent, "refused blocks are still sent");
    });
}

#[test]
fn refused_blocks_are_offered_again_and_the_alarms_end_once_they_are_taken() {
    World::run(2, async |world| {
        let cluster = with_a_spender(&world).await;
        assert!(cluster.census().under_replicated() > 0);
        for _ in 0..3 {
            all_holders(&cluster)[1..].iter().for_each(|it| it.restart());
            sleep(4 * PROMPT).await;
        }
        assert_eq!(cluster.census().under_replicated(), 0);
        assert_eq!(cluster.metric("repair_budget_refus"), 0.0);
    });
}

#[test]
#[should_panic(expected = "B551:")]
fn known_bug_b551_a_budget_that_is_used_up_stays_so_when_holders_restart() {
    World::run(2, async |world| {
        let cluster = with_a_spender(&world).await;
        all_holders(&cluster)[1..].iter().for_each(|it| it.restart());
        sleep(4 * PROMPT).await;
        assert_eq!(cluster.metric("repair_charged_blocks"), 0.0, "B551: it was renewed");
    });
}

#[test]
fn ordinary_losses_and_moves_are_charged_to_nobody() {
    World::run(3, async |world| {
        let cluster = settled(&world, ClusterSpec { newcomers: 6, ..Default::default() }).await;
        cluster.servers[1].kill();
        heals_within(&cluster, P4).await;
        for newcomer in &cluster.servers[12..] {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        cluster.servers[2].with(|server| server.retire());
        sleep(6 * PROMPT).await;
        assert!(cluster.servers[2].store().is_empty());
        assert_eq!(cluster.metric("repair_charged_blocks"), 0.0);
    });
}

#[test]
fn a_stripe_that_needs_one_operators_columns_is_neither_written_back_nor_decoded() {
    for (shared, is_taken) in [(DATA_COLUMNS - 1, false), (DATA_COLUMNS, true)] {
        World::run(4, async |world| {
            let cluster =
                settled(&world, ClusterSpec { seed_stripes: 0, ..Default::default() }).await;
            let (rogue, other) = (&cluster.servers[1], &cluster.servers[2]);
            let stripe = Stripe::padded(&[], &world.rng().random());
            let all = Vec::from_iter((0..COLUMNS as u8).map(|it| stripe.block(it, Stamp::NONE)));
            rogue.store().put(&all[..COLUMNS - 2]).unwrap();
            other.store().put(&all[..shared]).unwrap();
            let (peers, taker) =
                (Peers::new(rogue.machine.host(), rogue.id()), &cluster.servers[4]);
            let (sent, asked) = (all[COLUMNS - 1].clone(), all[COLUMNS - 2].address);
            let put = Put { block: sent.into_inner(), reason: Reason::WriteBack, nonce: [0; 16] };
            let to = &taker.member.contact;
            assert_eq!(peers.call(to, &Rebuild(vec![asked]), PROMPT).await.unwrap(), [true]);
            assert_eq!(peers.call(to, &put, PROMPT).await.unwrap().is_ok(), is_taken);
            sleep(Duration::from_secs(2)).await;
            assert_eq!(taker.store().contains(&asked), is_taken);
        });
    }
}

#[test]
fn a_block_that_stays_at_one_copy_raises_an_alarm_until_it_has_another() {
    World::run(5, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (keeper, others) = (all_holders(&cluster)[0], leave_with_one(&cluster));
        others.iter().for_each(|it| it.disk.set_read_only(true));
        keeper.restart();
        sleep(P4 / 2).await;
        assert_eq!(cluster.metric("repair_lone_copy_alarm"), 0.0);
        let is_charged = |it: &&SimServer| !it.with(|server| server.charges()).unwrap().is_empty();
        assert!(!others.iter().any(is_charged), "copies that were not stored used the budget");
        sleep(P4 / 2 + PROMPT).await;
        assert_eq!(keeper.metric("repair_lone_copy_alarm"), 1.0);
        others.iter().for_each(|it| it.disk.set_read_only(false));
        heals_within(&cluster, P4).await;
        sleep(4 * PROMPT).await;
        assert_eq!(cluster.metric("repair_lone_copy_alarm"), 0.0);
    });
}

#[test]
fn two_servers_of_one_operator_do_not_second_each_other() {
    // Once the others can decode a stripe, its further columns are free.
    crate::in_parallel([DATA_COLUMNS, COLUMNS], |it| charges_two_servers_of_one_operator(*it));
}

fn charges_two_servers_of_one_operator(columns: usize) {
    World::run(6, async |world| {
        let plan = ClusterSpec { operators: Some([2, 4]), ..Default::default() };
        let (cluster, mut rng) = (settled(&world, plan).await, world.rng());
        let pair = [&cluster.servers[1], &cluster.servers[7]];
        assert_eq!(pair[0].member.operator, pair[1].member.operator);
        for stripe in (0..6).map(|_| Stripe::padded(&[], &rng.random())) {
            let blocks = Vec::from_iter((0..columns as u8).map(|it| stripe.block(it, Stamp::NONE)));
            pair.iter().for_each(|it| it.store().put(&blocks).unwrap());
        }
        // So that offers wait in line, and meet there.
        for holder in all_holders(&cluster) {
            holder.limits.lock().repair_rate = Some(4 * shelf_format::BLOCK_BYTES as u64);
            holder.restart();
        }
        sleep(P4 / 6).await;
        assert_eq!(cluster.census().under_replicated(), 0);
        let charged = cluster.metric("repair_charged_blocks") as usize;
        assert!(charged >= 6 * DATA_COLUMNS, "only {charged} were charged");
        // No column may get in on the pair's word that it is not a last copy.
        let decoded = cluster.metric("repair_stripes_decoded") as usize;
        let decodable = cluster.metric("repair_decodable_blocks") as usize;
        let counts = [charged, decoded, decodable];
        assert!(counts.iter().sum::<usize>() >= 6 * columns, "{counts:?} are too few");
    });
}
