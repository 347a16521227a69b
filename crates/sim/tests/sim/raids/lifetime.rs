//! Blocks keep their spare copies through growth, outages, resizes and wrong dates.

use shelf_format::BLOCK_BYTES;
use shelf_net::wire;
use shelf_server::{Limits, repair::block_bytes_max, spares::ROUND, steward::Order};

use super::*;

const GRACE: Duration = Duration::from_secs(10);
const YEAR: i64 = 40 * ROUND.as_secs() as i64;

fn quick(servers: usize) -> ClusterSpec {
    ClusterSpec { grace: GRACE, slots: 200, ..spec(servers) }
}

fn gifts(cluster: &Cluster) -> usize {
    cluster.metric("spare_given_blocks") as usize
}

async fn admit(cluster: &Cluster, newcomers: &[SimServer]) {
    join_all(newcomers.iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
}

/// A resize drops the bookmark, and keeps all else.
fn resize(server: &SimServer) {
    server.store().set_spare_note(&[]).unwrap();
    server.restart();
}

async fn until_nothing_is_owed(cluster: &Cluster) {
    let began = cluster.world.elapsed();
    sleep(MINUTE).await;
    while duties(cluster) != [SpareDuty::Done].into() {
        assert!(cluster.world.elapsed() < began + 30 * MINUTE, "{:?}", duties(cluster));
        sleep(MOMENT).await;
    }
    until_nothing_is_given(cluster).await;
}

#[test]
fn b5007_every_block_has_three_spare_copies_once_a_fleet_has_grown_past_27_holders() {
    World::run(1, async |world| {
        let mut plan = ClusterSpec { newcomers: 30, seed_stripes: 12, ..quick(30) };
        // So moves are five times as fast as giving.
        plan.limits.bandwidth = Some(1_000_000);
        let cluster = Cluster::start(&world, plan);
        sleep(MINUTE / 2).await;
        assert!(duties(&cluster).contains(&SpareDuty::FleetTooSmall));
        admit(&cluster, &cluster.servers[plan.servers..]).await;
        until_nothing_is_owed(&cluster).await;
        assert_eq!(blocks_short_of(&cluster, &cluster.seed_stripes, 3), 0);
    });
}

#[test]
fn b5533_the_first_holders_to_run_ahead_owe_those_rounds_before_the_others_have_followed() {
    World::run(15, async |world| {
        let plan = ClusterSpec { newcomers: 30, seed_stripes: 12, ..quick(30) };
        let cluster = Cluster::start(&world, plan);
        // So they do not all look at the roster at the same moments.
        for server in &cluster.servers {
            server.restart();
            sleep(GRACE / 60).await;
        }
        admit(&cluster, &cluster.servers[plan.servers..]).await;
        let has_settled = |it: &SimServer| {
            let roster = it.directory().current();
            roster.len() == cluster.servers.len() && !roster.is_growing()
        };
        let given_once_done = async |holder: &SimServer| {
            while !has_settled(holder) || holder.with(|it| it.spare_duty()) != Some(SpareDuty::Done)
            {
                assert!(world.elapsed() < 30 * MINUTE);
                sleep(GRACE / 20).await;
            }
            holder.metric("spare_given_blocks") as usize
        };
        let before: usize = join_all(working(&cluster).map(given_once_done)).await.iter().sum();
        sleep(MINUTE).await;
        assert!(gifts(&cluster) - before < COLUMNS, "{} after {before}", gifts(&cluster));
    });
}

#[test]
fn b5007_a_file_that_is_published_during_a_dip_to_27_holders_gets_its_copies() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, quick(42));
        sleep(MINUTE / 2).await;
        cluster.servers[1].kill();
        cluster.order(Order::Revoke(cluster.servers[1].id())).await;
        sleep(MINUTE).await;
        assert_eq!(working(&cluster).count(), 27);
        let file = File::publish(&cluster, 10_000).await;
        assert_eq!(blocks_short_of(&cluster, &file.root(), 2), 0);
    });
}

#[test]
fn b5007_a_fleet_of_three_operators_has_spare_copies() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { operators: Some([2, 1]), ..quick(60) });
        until_nothing_is_owed(&cluster).await;
        assert_eq!(blocks_short_of(&cluster, &cluster.seed_stripes, 3), 0);
    });
}

/// The one operator that lacks a block often has no holder in one of its thirds.
#[test]
fn b5532_so_has_a_fleet_of_four() {
    World::run(14, async |world| {
        let plan = ClusterSpec { operators: Some([2, 2]), seed_stripes: 30, ..quick(48) };
        let cluster = Cluster::start(&world, ClusterSpec { slots: 400, ..plan });
        until_nothing_is_owed(&cluster).await;
        assert_eq!(blocks_short_of(&cluster, &cluster.seed_stripes, 3), 0);
    });
}

#[test]
fn b5008_a_loss_brings_a_fresh_copy_of_every_block_after_any_outages() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, quick(60));
        sleep(MINUTE).await;
        let holders = Vec::from_iter(working(&cluster));
        for pair in holders.chunks(2).take(4) {
            pair.iter().for_each(|it| it.machine.pause());
            sleep(MINUTE).await;
            pair.iter().for_each(|it| it.machine.resume());
            sleep(MINUTE).await;
        }
        // The last pair that is lost has been counted once already.
        for (lost, is_revoked) in [(&holders[8..10], false), (&holders[..2], true)] {
            lost.iter().for_each(|it| it.kill());
            let before = gifts(&cluster);
            for server in lost.iter().filter(|_| is_revoked) {
                cluster.order(Order::Revoke(server.id())).await;
            }
            sleep(2 * MINUTE).await;
            let (given, blocks) = (gifts(&cluster) - before, cluster.seed_stripes.len() * COLUMNS);
            assert!(given >= blocks, "{given} of {blocks}, revoked {is_revoked}");
        }
    });
}

/// Half of the holders are slow, so they are in the middle of the round when the others have ended it.
#[test]
fn b5007_no_block_misses_the_round_after_a_loss_when_holders_join_or_return_during_it() {
    crate::in_parallel([false, true], |&do_they_return| {
        World::run(12, async |world| {
            let plan = ClusterSpec { newcomers: 6, seed_stripes: 30, ..quick(60) };
            let cluster = Cluster::start(&world, plan);
            sleep(MINUTE).await;
            let holders = Vec::from_iter(working(&cluster).take(40));
            let (absent, others) = holders.split_at(4);
            let blocks = cluster.seed_stripes.iter().copied().flat_map(addresses);
            for slow in others.iter().step_by(2) {
                slow.limits.lock().bandwidth = Some(200_000);
                slow.restart();
            }
            sleep(MINUTE).await;
            absent.iter().for_each(|it| it.machine.pause());
            while others[0].metric("spare_given_blocks") == 0.0 {
                assert!(world.elapsed() < 30 * MINUTE);
                sleep(MOMENT / 3).await;
            }
            match do_they_return {
                true => absent.iter().for_each(|it| it.machine.resume()),
                false => admit(&cluster, &cluster.servers[plan.servers..]).await,
            }
            until_nothing_is_owed(&cluster).await;
            let copies = working(&cluster).flat_map(SimServer::spare_copies);
            let is_ahead = |it: &shelf_store::SpareCopy| {
                it.round > Some(now(&cluster).last_for(it.position).round)
            };
            let renewed = BTreeSet::from_iter(copies.filter(is_ahead).map(|it| it.position));
            assert_eq!(renewed.len(), blocks.count(), "they return: {do_they_return}");
        })
    });
}

#[test]
fn b5531_a_holder_owes_the_copies_that_are_still_on_their_way() {
    World::run(13, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 30, ..quick(60) });
        sleep(MINUTE).await;
        let giver = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        giver.limits.lock().bandwidth = Some(200_000);
        let date = giver.machine.host().unix_time();
        giver.store().set_spare_note(&note_of(date - ROUND * 9 / 10)).unwrap();
        giver.restart();
        while giver.with(|it| it.spare_duty()) != Some(SpareDuty::Done) {
            assert!(world.elapsed() < 10 * MINUTE);
            sleep(MOMENT / 3).await;
        }
        let given = giver.metric("spare_given_blocks");
        sleep(2 * MINUTE).await;
        assert!(given > 0.0 && giver.metric("spare_given_blocks") == given);
    });
}

#[test]
fn b5400_a_holder_that_is_ahead_alone_owes_nothing() {
    World::run(11, async |world| {
        let cluster = Cluster::start(&world, quick(60));
        sleep(MINUTE).await;
        let holder = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        let date = holder.machine.host().unix_time();
        let note = (1u8, Due::at(date), [date + 3 * ROUND; 3], date, Duration::ZERO);
        holder.store().set_spare_note(&wire::encode(&note)).unwrap();
        holder.restart();
        sleep(2 * MINUTE).await;
        assert_eq!(duties(&cluster), [SpareDuty::Done].into());
    });
}

#[test]
fn b5008_holders_that_come_back_from_a_resize_are_not_taken_for_emptied() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE, ..quick(60) });
        sleep(MINUTE).await;
        let (resized, others): (Vec<_>, Vec<_>) =
            working(&cluster).enumerate().partition(|(index, _)| *index < 3);
        let given = || others.iter().map(|it| it.1.metric("spare_given_blocks")).sum::<f64>();
        let before = given();
        for (_, server) in &resized {
            // It has missed a publish, and has no label to read that would tell it better.
            let store = server.store();
            let missed = store.address_at(store.positions(..)[0]).unwrap().unwrap();
            store.remove_all(&[missed]).unwrap();
            store.spare_positions(.., usize::MAX).into_iter().for_each(|it| store.remove_spare(it));
            resize(server);
        }
        sleep(6 * MINUTE).await;
        assert_eq!(given(), before);
    });
}

/// Either the old disks lack blocks, or only their bookmarks show their age.
#[test]
fn b5342_the_copies_that_go_with_old_disks_are_given_again() {
    crate::in_parallel([true, false], |&has_new_blocks| {
        World::run(10, async |world| {
            let cluster = Cluster::start(&world, quick(60));
            sleep(MINUTE).await;
            let restored = Vec::from_iter(working(&cluster).take(4));
            let backups = Vec::from_iter(restored.iter().map(|it| it.backup()));
            if has_new_blocks {
                fill(&cluster, 20).await;
            } else {
                let date = cluster.servers[0].machine.host().unix_time();
                restored
                    .iter()
                    .for_each(|it| it.store().set_spare_note(&note_of(date - ROUND)).unwrap());
            }
            let before = gifts(&cluster) as f64
                - restored.iter().map(|it| it.metric("spare_given_blocks")).sum::<f64>();
            for (server, backup) in restored.iter().zip(&backups) {
                if has_new_blocks {
                    server.roll_back(backup);
                }
                server.restart();
            }
            sleep(3 * MINUTE).await;
            let blocks = cluster.census().stripes().len() * COLUMNS;
            assert!(gifts(&cluster) - before as usize >= blocks, "new blocks: {has_new_blocks}");
        })
    });
}

/// The bookmark that version 0.8 left if it last ran at `date`.
fn note_of(date: Duration) -> Vec<u8> {
    wire::encode(&(1u8, Due::at(date), [Duration::ZERO; 3], date, Duration::ZERO))
}

#[test]
fn b5009_a_first_start_with_a_wrong_date_erases_nothing() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, quick(60));
        sleep(MINUTE).await;
        let before = all_spare_copies(&cluster);
        let keeper = working(&cluster).max_by_key(|it| it.store().spare_len()).unwrap();
        keeper.machine.jump_clock(YEAR);
        resize(keeper);
        sleep(3 * MINUTE).await;
        assert!(before.is_subset(&all_spare_copies(&cluster)));
    });
}

#[test]
fn b5009_holders_with_wrong_dates_give_what_any_other_would() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, quick(60));
        sleep(MINUTE).await;
        let since_1970 = cluster.servers[0].machine.host().unix_time().as_secs() as i64;
        let errors = [YEAR / 12, YEAR, -YEAR, -since_1970];
        for (holder, error) in Vec::from_iter(working(&cluster)).into_iter().zip(errors) {
            holder.machine.jump_clock(error);
            holder.restart();
        }
        sleep(MINUTE).await;
        let stripes = fill(&cluster, 10).await;
        assert!(!stripes.is_empty() && blocks_short_of(&cluster, &stripes, 3) == 0);
        assert_eq!(cluster.metric("spare_copies"), cluster.census().copies() as f64);
    });
}

#[test]
fn b5009_a_start_with_a_date_that_is_a_month_ahead_skips_no_round() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, quick(60));
        sleep(MINUTE).await;
        let giver = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        for jump in [YEAR / 12, -YEAR / 12] {
            giver.machine.jump_clock(jump);
            giver.restart();
            sleep(MINUTE).await;
        }
        cluster.servers.iter().for_each(|it| it.machine.jump_clock(YEAR / 12));
        cluster.servers.iter().for_each(SimServer::restart);
        sleep(2 * MINUTE).await;
        assert_eq!(giver.metric("spare_given_blocks"), giver.store().len() as f64);
    });
}

/// The bytes of spare copies that a holder gives each second while it is behind, and its limits.
fn giving_on_a_small_plan() -> (f64, Limits) {
    World::run(9, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 40, ..quick(60) });
        sleep(MINUTE).await;
        let giver = working(&cluster).max_by_key(|it| it.store().len()).unwrap();
        // About 2 TB a month, on a gigabit port.
        let limits =
            Limits { bandwidth: Some(230_000), port: Some(125_000_000), ..Limits::default() };
        *giver.limits.lock() = limits;
        resize(giver);
        sleep(MINUTE / 3).await;
        let before = giver.metric("spare_given_blocks");
        sleep(MINUTE / 2).await;
        ((giver.metric("spare_given_blocks") - before) * BLOCK_BYTES as f64 / 30.0, limits)
    })
}

#[test]
fn b5006_a_holder_on_a_small_plan_gives_all_that_it_may_keep_in_three_rounds() {
    let (rate, limits) = giving_on_a_small_plan();
    let needed = block_bytes_max(&limits, 5 * MINUTE).unwrap() / (3 * ROUND).as_secs();
    assert!(rate > 1.25 * needed as f64, "{rate} bytes a second, of {needed}");
}

/// SPARE4, which that outranks.
#[test]
#[should_panic(expected = "B5006:")]
fn known_bug_b5006_giving_takes_a_twentieth_of_a_plans_bandwidth() {
    let (rate, limits) = giving_on_a_small_plan();
    let allowed = limits.bandwidth.unwrap() as f64 / 20.0 + BLOCK_BYTES as f64 / 15.0;
    assert!(rate <= allowed, "B5006: {rate} bytes a second, of {allowed}");
}
