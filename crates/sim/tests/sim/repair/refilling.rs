//! Repair asks whether others know a stripe before it stores a block, which must not keep wiped disks empty.

use futures::future::join_all;
use shelf_format::BLOCK_BYTES;
use shelf_net::rpc::{Call, Peers};
use shelf_server::{
    Limits,
    calls::usage::{AskCondition, Condition},
    repair::calls::Refill,
};

use super::*;

#[test]
fn a_whole_house_or_all_but_one_of_three_holders_is_refilled() {
    for (servers, wiped) in [(12, &[1, 4, 7, 10][..]), (5, &[1, 2])] {
        World::run(20, async |world| {
            let cluster = settled(&world, ClusterSpec { servers, ..ClusterSpec::default() }).await;
            wiped.iter().for_each(|index| cluster.servers[*index].wipe());
            wiped.iter().for_each(|index| cluster.servers[*index].restart());
            heals_within(&cluster, PROMPT).await;
        });
    }
}

/// Wipes all three holders of one block among 120 servers. Returns how many holders they tell themselves.
fn told_by_wiped_holders(stewards_down: usize) -> usize {
    World::run(21, async |world| {
        let plan = ClusterSpec { servers: 120, slots: 58, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        let gifts = cluster.metric("spare_given_blocks");
        cluster.stewards[..stewards_down].iter().for_each(|it| it.machine.kill());
        let refills = world.record(|it| it.call_kind() == Some(Refill::KIND));
        let stripe = cluster.seed_stripes[0];
        let wiped = Vec::from_iter(addresses(stripe).take(2).flat_map(|it| holders(&cluster, &it)));
        wiped.iter().for_each(|it| it.wipe());
        wiped.iter().for_each(|it| it.restart());
        heals_within(&cluster, PROMPT).await;
        sleep(4 * plan.grace).await;
        let given = cluster.metric("spare_given_blocks") - gifts;
        assert!(given > 0.0, "the lost spare copies were not replaced");
        refills.take().len()
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn in_a_large_fleet_wiped_holders_dial_the_others_only_if_a_steward_is_down() {
    let told = crate::in_parallel([0, 1], |down| told_by_wiped_holders(*down));
    assert!(told[0] == 0 && told[1] >= 79, "{told:?}");
}

/// `steward status` passes only if no holder is behind, or knows of a block that lacks a copy.
#[test]
fn b5530_some_holder_says_so_at_every_moment_while_a_blank_or_old_disk_lacks_blocks() {
    crate::in_parallel([false, true], |is_old| {
        World::run(2, async |world| {
            let limits = Limits { repair_rate: Some(BLOCK_BYTES as u64), ..Limits::default() };
            let plan = ClusterSpec { limits, ..ClusterSpec::default() };
            let mut cluster = settled(&world, plan).await;
            let backup = cluster.servers[1].backup();
            let later = Vec::from_iter((0..4).map(|_| cluster.plant_random()));
            cluster.seed_stripes.extend(later);
            if *is_old {
                cluster.servers[1].roll_back(&backup)
            } else {
                cluster.servers[1].wipe()
            }
            cluster.servers[1].restart();
            let steward = &cluster.stewards[0];
            let peers = Peers::new(steward.machine.host(), steward.machine.contact().id);
            let holders = all_holders(&cluster);
            let is_all_well = async || {
                let ask =
                    holders.iter().map(|it| peers.call(&it.member.contact, &AskCondition, PROMPT));
                join_all(ask).await.into_iter().all(|answer| {
                    let Ok(Some(Condition { copies, .. })) = answer else { return false };
                    !copies.is_behind && copies.counts.short_blocks() == 0
                })
            };
            while !is_all_well().await {
                assert!(world.elapsed() < P4 / 6, "it never passes");
                sleep(Duration::from_millis(20)).await;
            }
            assert_eq!(short_of_copies(&cluster), 0);
        })
    });
}
