//! Real last copies are repaired in a full network, however few its operators (B5002).

use shelf_server::steward::Order;

use super::{budget::with_a_spender, *};

/// 20 holders of four operators, whose disks are as full as publishes make them.
async fn full_network(world: &World) -> Cluster {
    full_network_with(world, 0).await
}

async fn full_network_with(world: &World, newcomers: usize) -> Cluster {
    let plan = ClusterSpec {
        servers: 30,
        newcomers,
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

/// Revokes two operators of four and one more holder. Most stripes then need the last copies of one
/// operator, and so look like invented ones.
async fn lose_over_half(cluster: &Cluster) {
    let all = &all_holders(cluster)[..20];
    let operators = [all[0], all[1]].map(|it| it.member.operator);
    let lost = all.iter().filter(|it| operators.contains(&it.member.operator));
    for holder in lost.chain([&all[2]]) {
        holder.kill();
        assert_eq!(cluster.order(Order::Revoke(holder.id())).await, 3);
    }
}

async fn assert_none_stays_single(cluster: &Cluster, time: Duration) {
    sleep(time).await;
    let single = blocks(cluster).filter(|it| holders(cluster, it).len() < 2).count();
    assert_eq!((single, cluster.metric("repair_budget_refus")), (0, 0.0));
}

#[test]
fn b5002_no_block_stays_single_when_two_operators_of_four_and_one_more_holder_are_lost() {
    World::run(3, async |world| {
        let cluster = full_network(&world).await;
        lose_over_half(&cluster).await;
        assert_none_stays_single(&cluster, P4 / 10).await;
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b5002_nor_when_the_copies_can_be_made_only_over_an_hour_later() {
    World::run(3, async |world| {
        let cluster = full_network(&world).await;
        all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(true));
        lose_over_half(&cluster).await;
        sleep(2 * P4 + P4 / 6).await;
        all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(false));
        for _ in 0..40 {
            sleep(PROMPT).await;
            assert_eq!(cluster.metric("repair_budget_refusing"), 0.0);
        }
        // All copies do not fit, and some third ones came before second ones this time.
        let has_room = |it: &&SimServer| it.is_running() && it.store().room() > 0;
        let with_room = Vec::from_iter(all_holders(&cluster).into_iter().filter(has_room));
        for address in blocks(&cluster) {
            if let [only] = holders(&cluster, &address)[..] {
                assert!(with_room.iter().all(|it| it.member.operator == only.member.operator));
            }
        }
    });
}

#[test]
fn b5002_nor_when_all_holders_restart_after_the_revocation() {
    World::run(3, async |world| {
        let cluster = full_network(&world).await;
        all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(true));
        lose_over_half(&cluster).await;
        sleep(PROMPT).await;
        for holder in all_holders(&cluster).into_iter().filter(|it| it.is_running()) {
            holder.disk.set_read_only(false);
            holder.restart();
        }
        assert_none_stays_single(&cluster, P4 / 6).await;
    });
}

#[test]
#[should_panic(expected = "B5002:")]
fn known_bug_b5002_nor_when_holders_that_take_nothing_have_replaced_the_lost() {
    World::run(3, async |world| {
        let cluster = full_network_with(&world, 9).await;
        let all = all_holders(&cluster);
        all.iter().for_each(|it| it.disk.set_read_only(true));
        lose_over_half(&cluster).await;
        for newcomer in &all[20..] {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        sleep(PROMPT).await;
        for holder in all[..20].iter().filter(|it| it.is_running()) {
            holder.disk.set_read_only(false);
            holder.restart();
        }
        for _ in 0..20 {
            sleep(PROMPT).await;
            assert_eq!(cluster.metric("repair_budget_refusing"), 0.0, "B5002: they are refused");
        }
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
