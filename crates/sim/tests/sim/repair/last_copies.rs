//! Real last copies are repaired in a full network, however few its operators (B5002).

use shelf_server::steward::Order;

use super::{budget::with_a_spender, *};

/// 20 holders of four operators, whose disks are as full as publishes make them.
async fn full_network(world: &World) -> Cluster {
    let plan = ClusterSpec {
        servers: 30,
        operators: Some([2, 2]),
        seed_stripes: 100,
        slots: 650,
        ..ClusterSpec::default()
    };
    settled(world, plan).await
}

#[test]
fn b5002_a_third_of_the_holders_is_repaired() {
    World::run(1, async |world| {
        let cluster = full_network(&world).await;
        all_holders(&cluster)[..7].iter().for_each(|it| it.kill());
        heals_within(&cluster, P4 / 6).await;
    });
}

#[test]
fn b5002_an_outage_that_loses_nothing_costs_no_budget() {
    World::run(2, async |world| {
        let cluster = full_network(&world).await;
        let tenth = &all_holders(&cluster)[..3];
        for _ in 0..2 {
            tenth.iter().for_each(|it| it.kill());
            heals_within(&cluster, P4 / 6).await;
            tenth.iter().for_each(|it| it.restart());
            sleep(4 * PROMPT).await;
        }
        assert_eq!(cluster.metric("repair_charged_blocks"), 0.0);
    });
}

/// Most stripes then need the last copies of one operator, and so look like invented ones.
#[test]
fn b5002_no_block_stays_single_when_two_operators_of_four_and_one_more_holder_are_lost() {
    World::run(3, async |world| {
        let cluster = full_network(&world).await;
        let all = all_holders(&cluster);
        let operators = [all[0], all[1]].map(|it| it.member.operator);
        let lost = all.iter().filter(|it| operators.contains(&it.member.operator));
        for holder in lost.chain([&all[2]]) {
            holder.kill();
            assert_eq!(cluster.order(Order::Revoke(holder.id())).await, 3);
        }
        sleep(P4 / 10).await;
        let single = blocks(&cluster).filter(|it| holders(&cluster, it).len() < 2).count();
        assert_eq!((single, cluster.metric("repair_budget_refus")), (0, 0.0));
    });
}

#[test]
fn b5002_an_operator_with_no_budget_left_still_hands_on_a_real_last_copy() {
    World::run(4, async |world| {
        let cluster = with_a_spender(&world).await;
        let (spender, address) = (&cluster.servers[1], first_block(cluster.seed_stripes[0]));
        let trio = holders(&cluster, &address);
        let block = trio[0].store().get(&address).unwrap().unwrap();
        trio.iter().for_each(|it| it.store().remove(&address).unwrap());
        spender.store().put(&[block]).unwrap();
        spender.restart();
        sleep(8 * PROMPT).await;
        assert!(holders(&cluster, &address).len() >= 3);
        assert_eq!(spender.metric("repair_budget_refused"), 1.0, "invented blocks were taken");
    });
}
