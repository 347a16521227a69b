//! Disks as version 0.2 left them, with a copy of every block on a guard.

use rand::Rng;
use shelf_format::{BLOCK_BYTES, CheckedBlock, Stripe};
use shelf_net::{roster::Member, rpc::Peers};
use shelf_server::{
    holder::{DiskState, REPAIR_RESERVE_PERCENT},
    repair::calls::IsDraining,
    steward::Order,
};

use super::*;

/// Puts each block on the first server of every house, and starts all servers on those disks.
fn upgraded(world: &World, plan: ClusterSpec, stripes: usize) -> Cluster {
    let mut cluster = Cluster::start(world, ClusterSpec { seed_stripes: 0, ..plan });
    let (roster, mut rng) = (cluster.servers[0].directory().current(), world.rng());
    for stripe in (0..stripes).map(|_| Stripe::padded(&[], &rng.random())) {
        cluster.seed_stripes.push(stripe.name());
        let stamp = cluster.pass.stamp(&stripe.name());
        for block in (0..COLUMNS as u8).map(|column| stripe.block(column, stamp)) {
            for house in House::ALL {
                let first = roster.ring().candidates(block.address.position(), house).next();
                cluster
                    .server(&first.unwrap().id())
                    .store()
                    .put(std::slice::from_ref(&block))
                    .unwrap();
            }
        }
    }
    cluster.servers.iter().for_each(SimServer::restart);
    cluster
}

/// Restarts `guard` with a block of a stripe that no other server has.
fn give_lone_block(cluster: &Cluster, guard: &SimServer) -> CheckedBlock {
    let stripe = Stripe::padded(&[], &cluster.world.rng().random());
    let block = stripe.block(0, cluster.pass.stamp(&stripe.name()));
    guard.store().put(std::slice::from_ref(&block)).unwrap();
    guard.restart();
    block
}

fn is_drained(cluster: &Cluster) -> bool {
    cluster.house(House::Guard).all(|guard| guard.store().is_empty())
}

/// Counts the disks of servers that are down too.
fn assert_three_copies(cluster: &Cluster) {
    let stores: Vec<_> = cluster.servers.iter().map(SimServer::store).collect();
    assert!(
        blocks(cluster).all(|it| stores.iter().filter(|store| store.contains(&it)).count() >= 3)
    );
}

async fn keeps_three_copies_for(cluster: &Cluster, time: Duration) {
    let end = cluster.world.elapsed() + time;
    while cluster.world.elapsed() < end {
        sleep(Duration::from_millis(50)).await;
        assert_three_copies(cluster);
    }
}

async fn drains_within(cluster: &Cluster, limit: Duration) {
    let start = cluster.world.elapsed();
    while !is_drained(cluster) {
        assert!(cluster.world.elapsed() - start < limit);
        sleep(Duration::from_millis(50)).await;
        assert_three_copies(cluster);
    }
}

#[test]
fn only_the_guards_copies_move_and_then_guards_hold_nothing() {
    World::run(1, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 20);
        drains_within(&cluster, PROMPT).await;
        sleep(3 * cluster.plan.grace).await;
        assert_in_place(&cluster);
        assert_eq!(written(&cluster), 20 * COLUMNS);
        assert!(cluster.running().all(|it| it.status().unwrap().drain.is_none()));
    });
}

#[test]
fn a_block_that_only_a_guard_has_is_not_lost() {
    World::run(2, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 4);
        // Too many columns for parity to bring back.
        for address in addresses(cluster.seed_stripes[0]).step_by(2) {
            all_holders(&cluster).iter().for_each(|it| it.store().remove(&address).unwrap());
        }
        sleep(2 * PROMPT).await;
        assert!(is_drained(&cluster));
        assert_in_place(&cluster);
    });
}

#[test]
fn power_cuts_all_through_the_upgrade_lose_nothing() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let (cluster, mut rng) = (upgraded(&world, ClusterSpec::default(), 10), world.rng());
            for _ in 0..30 {
                let victims = cluster.pick(rng.random_range(1..=12));
                victims.iter().for_each(|it| it.lose_power_in_sync(rng.random_range(0..3)));
                sleep(Duration::from_millis(rng.random_range(0..700))).await;
                victims.iter().for_each(|it| it.lose_power());
                victims.iter().for_each(|it| it.restart());
                assert_three_copies(&cluster);
            }
            drains_within(&cluster, 3 * cluster.plan.grace).await;
            assert_eq!(cluster.census().under_replicated(), 0);
        });
    }
}

#[test]
fn on_a_full_network_guards_keep_their_blocks_and_say_so_until_room_is_added() {
    World::run(3, async |world| {
        // The holders are 69% full, and would need 103%.
        let (slots, stripes) = (175, 20);
        let cluster = upgraded(
            &world,
            ClusterSpec { slots, newcomers: 6, ..ClusterSpec::default() },
            stripes,
        );
        let guards: Vec<_> = cluster.house(House::Guard).take(4).collect();
        let held = || Vec::from_iter(guards.iter().map(|it| it.store().len()));
        let before = held();
        sleep(10 * cluster.plan.grace).await;
        assert_eq!(held(), before);
        assert!(guards.iter().all(|it| it.status().unwrap().drain.unwrap().without_room > 0));
        let reserve = slots * REPAIR_RESERVE_PERCENT / 100;
        assert!(cluster.running().all(|it| it.store().room() >= reserve));

        for newcomer in &cluster.servers[12..] {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        drains_within(&cluster, 10 * cluster.plan.grace).await;
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}

#[test]
fn a_guard_hands_over_blocks_whose_stripes_nobody_knows() {
    World::run(4, async |world| {
        let (cluster, mut lone) = (upgraded(&world, ClusterSpec::default(), 4), Vec::new());
        cluster.house(House::Guard).take(3).for_each(|it| lone.push(give_lone_block(&cluster, it)));
        keeps_three_copies_for(&cluster, 3 * cluster.plan.grace).await;
        assert!(is_drained(&cluster));
        assert!(lone.iter().all(|it| holders(&cluster, &it.address).len() == 3));
    });
}

#[test]
fn a_guard_that_cannot_reach_the_holders_takes_nothing_for_unfinished() {
    World::run(5, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 4);
        all_holders(&cluster).iter().skip(1).for_each(|it| it.kill());
        sleep(10 * cluster.plan.grace).await;
        assert!(cluster.house(House::Guard).all(|guard| !guard.store().is_empty()));
    });
}

#[test]
fn a_guard_takes_nothing_for_unfinished_while_the_holders_are_off_the_roster() {
    World::run(6, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 1);
        drop_from_roster(&cluster, &all_holders(&cluster)[1..]).await;
        sleep(5 * cluster.plan.grace).await;
        assert!(cluster.house(House::Guard).all(|guard| !guard.store().is_empty()));
    });
}

async fn move_to(cluster: &Cluster, server: &SimServer, house: House) {
    assert_eq!(cluster.order(Order::Admit(Member { house, ..server.member })).await, 3);
    while server.status().unwrap().house != Some(house) {
        sleep(Duration::from_millis(50)).await;
    }
}

#[test]
fn a_holder_that_started_empty_hands_its_blocks_over_each_time_it_is_made_a_guard() {
    World::run(20, async |world| {
        let mut cluster =
            settled(&world, ClusterSpec { seed_stripes: 0, ..Default::default() }).await;
        cluster.seed_stripes = vec![cluster.plant_random(), cluster.plant_random()];
        let server = &cluster.servers[1];
        for _ in 0..2 {
            assert!(!server.store().is_empty());
            move_to(&cluster, server, House::Guard).await;
            sleep(3 * cluster.plan.grace).await;
            assert!(server.store().is_empty());
            move_to(&cluster, server, House::Middle).await;
            sleep(3 * cluster.plan.grace).await;
        }
        assert_in_place(&cluster);
    });
}

#[test]
fn holders_that_are_all_made_guards_before_their_blocks_have_moved_lose_none() {
    World::run(22, async |world| {
        let cluster = settled(&world, ClusterSpec { newcomers: 12, ..Default::default() }).await;
        let holders = all_holders(&cluster);
        let (founders, newcomers) = holders.split_at(8);
        newcomers.iter().for_each(|it| it.disk.set_read_only(true));
        for newcomer in newcomers {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        for founder in founders {
            move_to(&cluster, founder, House::Guard).await;
        }
        assert!(newcomers.iter().all(|it| it.store().is_empty()));
        newcomers.iter().for_each(|it| it.disk.set_read_only(false));
        for _ in 0..40 {
            sleep(cluster.plan.grace / 10).await;
            assert_three_copies(&cluster);
        }
        assert!(founders.iter().all(|it| it.store().is_empty()));
        assert_in_place(&cluster);
    });
}

#[test]
fn a_guard_that_is_made_a_holder_again_during_its_drain_keeps_its_store() {
    World::run(21, async |world| {
        let cluster = settled(&world, ClusterSpec { seed_stripes: 10, ..Default::default() }).await;
        let server = &cluster.servers[1];
        server.limits.lock().repair_rate = Some(BLOCK_BYTES as u64);
        server.restart();
        let held = server.store().len();
        move_to(&cluster, server, House::Guard).await;
        move_to(&cluster, server, House::Middle).await;
        for _ in 0..300 {
            sleep(Duration::from_secs(1)).await;
            assert!(server.store().len() >= held);
        }
        assert_in_place(&cluster);
    });
}

#[test]
fn a_guard_keeps_a_block_whose_holder_is_silent_and_holds_up_no_repair() {
    World::run(7, async |world| {
        let cluster = upgraded(&world, ClusterSpec { servers: 36, ..ClusterSpec::default() }, 1);
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        let (guard, roster) = (&cluster.servers[0], cluster.servers[0].directory().current());
        let lone = give_lone_block(&cluster, guard).address;
        let [silent, asker] = [0, 1]
            .map(|it| cluster.server(&placement::holders(roster.ring(), lone.position())[it].id()));
        silent.kill();
        keeps_three_copies_for(&cluster, 6 * cluster.plan.grace).await;
        let peers = Peers::new(asker.machine.host(), asker.id());
        assert_eq!(peers.call(&guard.member.contact, &IsDraining, PROMPT).await, Ok(false));
        assert!(guard.store().contains(&lone));
        silent.restart();
        keeps_three_copies_for(&cluster, 4 * cluster.plan.grace).await;
        assert!(is_drained(&cluster) && holders(&cluster, &lone).len() == 3);
    });
}

#[test]
fn a_guard_asks_again_for_proofs_that_revoked_holders_gave() {
    World::run(3, async |world| {
        let spec = ClusterSpec { slots: 175, newcomers: 24, ..ClusterSpec::default() };
        let cluster = upgraded(&world, spec, 20);
        sleep(10 * cluster.plan.grace).await;
        let holders = all_holders(&cluster);
        let (small, newcomers) = holders.split_at(8);
        for holder in small {
            holder.kill();
            assert_eq!(cluster.order(Order::Revoke(holder.id())).await, 3);
        }
        for newcomer in newcomers {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        drains_within(&cluster, 30 * cluster.plan.grace).await;
        let copies = |it| newcomers.iter().filter(|holder| holder.store().contains(&it)).count();
        assert!(blocks(&cluster).all(|it| copies(it) >= 3));
    });
}

#[test]
fn a_retiring_guard_is_done_only_once_a_slow_drain_has_handed_over_every_block() {
    World::run(8, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 20);
        let (guard, lone) = (&cluster.servers[0], give_lone_block(&cluster, &cluster.servers[0]));
        for server in &cluster.servers {
            server.limits.lock().repair_rate = Some(BLOCK_BYTES as u64 / 2);
            server.restart();
        }
        guard.with(|server| server.retire());
        while guard.metric("retired") == 0.0 {
            assert!(world.elapsed() < P4);
            sleep(Duration::from_secs(1)).await;
        }
        assert!(world.elapsed() > 3 * cluster.plan.grace);
        assert!(guard.store().is_empty() && holders(&cluster, &lone.address).len() == 3);
    });
}

/// Leaves a block of an unknown stripe on a retiring guard, with `closed` holders that take nothing.
/// Returns whether the guard then says that it is draining, and how many blocks it has.
fn remains_beside_closed_holders(closed: usize) -> (bool, usize) {
    World::run(8, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 0);
        let (guard, holders) = (&cluster.servers[0], all_holders(&cluster));
        holders[..closed].iter().for_each(|it| _ = it.with(|server| server.retire()));
        give_lone_block(&cluster, guard);
        guard.with(|server| server.retire());
        sleep(6 * cluster.plan.grace).await;
        let (peers, contact) =
            (Peers::new(holders[0].machine.host(), holders[0].id()), guard.member.contact);
        let ask = async move { peers.call(&contact, &IsDraining, PROMPT).await };
        let is_draining = holders[0].machine.spawn(ask).await.unwrap().unwrap();
        (is_draining, guard.store().len())
    })
}

#[test]
fn a_guards_remains_are_handed_over_although_one_holder_is_full() {
    assert_eq!(remains_beside_closed_holders(1), (false, 0));
}

#[test]
fn a_guards_remains_do_not_close_the_reserve_of_a_full_network() {
    assert_eq!(remains_beside_closed_holders(8), (false, 1));
}

#[test]
fn a_guard_asks_again_for_proofs_that_holders_gave_before_they_were_reset() {
    World::run(3, async |world| {
        let spec = ClusterSpec { slots: 175, newcomers: 12, ..ClusterSpec::default() };
        let cluster = upgraded(&world, spec, 20);
        sleep(10 * cluster.plan.grace).await;
        let holders = all_holders(&cluster);
        let (small, newcomers) = holders.split_at(8);
        small.iter().for_each(|it| it.wipe());
        small.iter().for_each(|it| it.restart());
        for newcomer in newcomers {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        }
        sleep(30 * cluster.plan.grace).await;
        assert!(is_drained(&cluster));
        assert_eq!(short_of_copies(&cluster), 0);
    });
}

#[test]
fn holders_that_start_after_the_guards_keep_their_reserve() {
    World::run(3, async |world| {
        let slots = 175;
        let cluster = upgraded(&world, ClusterSpec { slots, ..ClusterSpec::default() }, 20);
        all_holders(&cluster).iter().for_each(|it| it.kill());
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        // Blocks fall unevenly, so a holder may begin with less than its reserve.
        let reserve = slots * REPAIR_RESERVE_PERCENT / 100;
        let reserves =
            || Vec::from_iter(cluster.servers.iter().map(|it| it.store().room().min(reserve)));
        let before = reserves();
        sleep(3 * PROMPT).await;
        all_holders(&cluster).iter().for_each(|it| it.restart());
        sleep(10 * cluster.plan.grace).await;
        assert_eq!(reserves(), before);
    });
}

#[test]
fn a_guard_does_not_erase_a_block_that_it_failed_to_read() {
    World::run(9, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 1);
        all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(true));
        let (guard, block) = (&cluster.servers[0], give_lone_block(&cluster, &cluster.servers[0]));
        sleep(3 * cluster.plan.grace).await;
        guard.disk.set_failing_reads(true);
        assert!(guard.store().get(&block.address).is_err());
        all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(false));
        sleep(10 * cluster.plan.grace).await;
        guard.disk.set_failing_reads(false);
        guard.restart();
        assert_eq!(guard.store().get(&block.address).unwrap(), Some(block));
    });
}

#[test]
fn a_guard_that_cannot_read_its_blocks_has_not_finished_its_drain() {
    World::run(10, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 3);
        let guard = &cluster.servers[0];
        guard.disk.set_failing_reads(true);
        sleep(PROMPT).await;
        assert!(guard.store().is_empty() && guard.store().unlisted() > 0);
        assert!(guard.status().unwrap().drain.is_some());
    });
}

#[test]
fn a_guard_that_cannot_write_says_so_and_tries_ever_more_rarely() {
    World::run(10, async |world| {
        let plan = ClusterSpec { slots: 800, ..Default::default() };
        let cluster = upgraded(&world, plan, 60);
        let guard = &cluster.servers[0];
        guard.disk.set_read_only(true);
        sleep(P4).await;
        assert_eq!(guard.status().unwrap().disk, DiskState::RefusingWrites);
        guard.disk.set_read_only(false);
        sleep(2 * cluster.plan.grace).await;
        assert_eq!(guard.status().unwrap().disk, DiskState::RefusingWrites, "it has tried again");
        sleep(P4).await;
        assert!(is_drained(&cluster));
        assert_eq!(guard.status().unwrap().disk, DiskState::Good);
    });
}

#[test]
fn a_guard_goes_on_with_its_drain_when_its_disk_works_again() {
    let faults: [fn(&SimDisk, bool); 2] = [SimDisk::set_failing_reads, SimDisk::set_read_only];
    for set_fault in faults {
        World::run(10, async |world| {
            let cluster = upgraded(&world, ClusterSpec { slots: 800, ..Default::default() }, 60);
            let guard = &cluster.servers[0];
            set_fault(&guard.disk, true);
            sleep(6 * PROMPT).await;
            let peers = Peers::new(cluster.servers[1].machine.host(), cluster.servers[1].id());
            assert_eq!(peers.call(&guard.member.contact, &IsDraining, PROMPT).await, Ok(false));
            set_fault(&guard.disk, false);
            sleep(6 * PROMPT).await;
            assert!(is_drained(&cluster) && guard.store().unlisted() == 0);
            assert_in_place(&cluster);
        });
    }
}

#[test]
fn guards_that_have_every_last_copy_refill_holders_that_keep_restarting() {
    World::run(11, async |world| {
        let cluster = upgraded(&world, ClusterSpec::default(), 30);
        all_holders(&cluster).iter().for_each(|it| it.wipe());
        for _ in 0..3 {
            all_holders(&cluster).iter().for_each(|it| it.restart());
            sleep(Duration::from_millis(700)).await;
        }
        assert!(!is_drained(&cluster));
        sleep(P4 / 6).await;
        assert!(is_drained(&cluster));
        assert_eq!((short_of_copies(&cluster), cluster.metric("repair_budget_refus")), (0, 0.0));
    });
}
