//! P4 under a cap at which a holder moves its own data in two hours, as at full size.

use std::{future::ready, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use shelf_format::BLOCK_BYTES;
use shelf_net::{lane::Lane, rpc::Peers};
use shelf_server::{
    Limits,
    repair::calls::{Digest, Digests, Intake, Need, Possession, Refill, Retiring, Supply, Which},
    usage::AskRepairMeans,
};
use shelf_sim::cluster::SimClient;

use super::*;

fn heals_under_the_cap(seed: u64, strike: fn(&Cluster)) {
    heals_with(100, seed, strike);
}

fn heals_with(seed_stripes: usize, seed: u64, strike: fn(&Cluster)) {
    let (servers, holders) = (30, 20);
    let bytes_each = seed_stripes * COLUMNS * 3 * BLOCK_BYTES / holders;
    let rate = bytes_each as u64 / 7200;
    let limits = Limits { repair_rate: Some(rate), ..Limits::default() };
    let grace = Duration::from_secs(300);
    World::run(seed, async |world| {
        let plan = ClusterSpec {
            servers,
            seed_stripes,
            slots: 600,
            grace,
            limits,
            ..ClusterSpec::default()
        };
        let cluster = settled(&world, plan).await;
        strike(&cluster);
        let start = world.elapsed();
        heals_within(&cluster, P4).await;
        let allowed = (world.elapsed() - start).as_secs() * rate / BLOCK_BYTES as u64 + 3;
        for server in cluster.running() {
            for name in ["repair_blocks_sent", "repair_blocks_received"] {
                assert!(server.metric(name) as u64 <= allowed);
            }
        }
    });
}

#[test]
fn a_tenth_of_each_house_heals_under_the_cap() {
    heals_under_the_cap(14, |cluster| cluster.servers[..3].iter().for_each(SimServer::kill));
}

#[test]
fn a_loss_in_one_house_heals_under_the_cap() {
    heals_under_the_cap(15, |cluster| {
        cluster.house(House::Middle).take(3).for_each(SimServer::kill)
    });
}

#[test]
fn a_loss_among_holders_alone_heals_under_the_cap() {
    heals_under_the_cap(17, |cluster| all_holders(cluster)[..3].iter().for_each(|it| it.kill()));
}

#[test]
fn a_wiped_server_heals_under_the_cap() {
    heals_under_the_cap(16, |cluster| {
        cluster.servers[7].wipe();
        cluster.servers[7].restart();
    });
}

/// One block takes 50 s of a holder's cap here, so no sender may idle while others have a line.
#[test]
fn a_loss_among_holders_with_few_blocks_heals_under_the_cap() {
    heals_with(40, 1, |cluster| {
        let middles = cluster.pick(30).into_iter().filter(|it| it.member.house == House::Middle);
        middles.take(3).for_each(SimServer::kill);
    });
}

/// The cap allows a survivor a fifth of its first data by the deadline, and this takes two ninths.
#[test]
#[should_panic(expected = "K16:")]
fn known_bug_k16_a_second_loss_heals_under_the_cap() {
    let (servers, seed_stripes, grace) = (30, 40, Duration::from_secs(300));
    let rate = (seed_stripes * COLUMNS * 3 * BLOCK_BYTES / 20 / 7200) as u64;
    let limits = Limits { repair_rate: Some(rate), ..Limits::default() };
    World::run(1, async |world| {
        let plan =
            ClusterSpec { servers, seed_stripes, slots: 600, grace, limits, ..Default::default() };
        let cluster = settled(&world, plan).await;
        all_holders(&cluster)[..2].iter().for_each(|it| it.kill());
        heals_within(&cluster, 2 * P4).await;
        all_holders(&cluster)[2..5].iter().for_each(|it| it.kill());
        sleep(P4).await;
        assert_eq!(short_of_copies(&cluster), 0, "K16: blocks are short after 30 minutes");
    });
}

/// K16. P4 needs about half of a full-size holder's port.
#[test]
fn repair_takes_over_half_of_an_idle_port() {
    let (seed_stripes, bandwidth) = (150, 250_000);
    let limits = Limits { bandwidth: Some(bandwidth), ..Limits::default() };
    World::run(1, async |world| {
        let plan = ClusterSpec { seed_stripes, slots: 2200, limits, ..Default::default() };
        let cluster = settled(&world, plan).await;
        cluster.servers[1].kill();
        sleep(plan.grace + PROMPT / 2).await;
        let sent = || cluster.metric("repair_blocks_sent") as u64 * BLOCK_BYTES as u64;
        let before = sent();
        sleep(PROMPT).await;
        let percent = 100 * (sent() - before) / (7 * bandwidth * PROMPT.as_secs());
        assert!((51..=72).contains(&percent), "{percent}%");
        heals_within(&cluster, 6 * PROMPT).await;
    });
}

/// K16. Disks and ports are as at full size, and times are a fifteenth. Gives what guards lend in
/// each 5 s after the loss of a tenth.
fn heals_beside_visitors(are_busy: bool, lose: fn(&SimServer)) -> Vec<f64> {
    World::run(1, async |world| {
        // Publishes may fill 2,080 of these slots, and the seeds take about 1,950.
        let plan =
            ClusterSpec { servers: 21, seed_stripes: 380, slots: 3782, ..Default::default() };
        let port = |index| Some(if index % 3 == 0 { 600_000 } else { 300_000 });
        let cluster = Cluster::start_uneven(&world, plan, port);
        let (reporter, content) = (cluster.client(Lane::Reader).await, world.random_bytes(100_000));
        let key = reporter.publish_bytes("file", content.clone()).await.unwrap();
        reporter.machine.kill();
        let visit = |it| cluster.visitor(world.machine(None), Lane::Reader, None, [it; 32]);
        let visitors = Vec::from_iter((0..7).map(visit));
        sleep(plan.grace).await;
        let lent =
            || cluster.house(House::Guard).map(|it| it.metric("fast_start_rate_bytes")).sum();
        let mut loans = vec![lent()];
        cluster.servers[1..3].iter().for_each(lose);
        let read = async |visitor: &SimClient| loop {
            match are_busy {
                true => assert!(visitor.fetch_bytes(&key).await.unwrap() == content),
                false => sleep(P4).await,
            }
        };
        let watch = async {
            for _ in 0..24 {
                sleep(P4 / 15 / 24).await;
                loans.push(lent());
            }
        };
        tokio::select! {
            biased;
            _ = join_all(visitors.iter().map(read)) => unreachable!("they fetch without end"),
            () = watch => {}
        }
        assert_eq!(short_of_copies(&cluster), 0);
        loans
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn repair_comes_ahead_of_visits_whatever_they_fetch() {
    let [busy, idle] = [true, false].map(|it| heals_beside_visitors(it, SimServer::kill));
    assert!(busy[0] > 1e6 && busy[12] == 0.0, "{busy:?}");
    assert_eq!(busy, idle);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b5004_so_does_the_refill_of_holders_that_were_wiped() {
    let loans = heals_beside_visitors(true, |holder| {
        holder.wipe();
        holder.restart();
    });
    assert!(loans[0] > 1e6 && loans[12] == 0.0, "{loans:?}");
}

#[test]
fn k16_a_visitor_who_comes_during_a_large_repair_is_lent_nothing_until_its_time_is_over() {
    World::run(1, async |world| {
        let plan = ClusterSpec { seed_stripes: 200, slots: 3000, ..Default::default() };
        let port = |index| Some(if index % 3 == 0 { 2_000_000 } else { 250_000 });
        let cluster = Cluster::start_uneven(&world, plan, port);
        sleep(plan.grace).await;
        cluster.servers[1].kill();
        sleep(plan.grace + PROMPT).await;
        let is_lent_to = async |secret| {
            let visitor = cluster.visitor(world.machine(None), Lane::Reader, None, [secret; 32]);
            visitor.ready().await;
            let is_visit = visitor.carrier().visit().is_some();
            visitor.machine.kill();
            is_visit
        };
        assert!(!is_lent_to(1).await);
        sleep(P4).await;
        assert!(is_lent_to(2).await);
    });
}

#[test]
fn a_loss_takes_nothing_from_visits_while_disks_are_nearly_empty() {
    World::run(1, async |world| {
        let cluster = Cluster::start_uneven(&world, ClusterSpec::default(), |_| Some(4_000_000));
        cluster.servers[1].kill();
        sleep(cluster.plan.grace + PROMPT).await;
        let visitor = cluster.visitor(world.machine(None), Lane::Reader, None, [1; 32]);
        let step = || visitor.carrier().visit().map(|it| it.lane);
        visitor.ready().await;
        assert_eq!(step(), Some(Lane::Sprint));
        sleep(4 * PROMPT + shelf_net::visit::MARK).await;
        assert_eq!(step(), Some(Lane::Sprint));
        sleep(4 * PROMPT).await;
        assert_eq!(step(), Some(Lane::Jog));
    });
}

/// B2001. The guard restarts after the repair, or is off from before the loss.
#[test]
fn an_old_loss_takes_nothing_from_the_visits_of_a_guard_that_starts() {
    crate::in_parallel([false, true], |&was_off| {
        World::run(1, async |world| {
            let plan = ClusterSpec { seed_stripes: 200, slots: 3000, ..Default::default() };
            let cluster = Cluster::start_uneven(&world, plan, |_| Some(250_000));
            let guard = &cluster.servers[0];
            if was_off {
                guard.kill();
            }
            cluster.servers[1].kill();
            heals_within(&cluster, 30 * PROMPT).await;
            guard.restart();
            sleep(4 * PROMPT).await;
            let visit = |secret| {
                let visitor =
                    cluster.visitor(world.machine(None), Lane::Reader, None, [secret; 32]);
                if visitor.carrier().guards()[0] == guard.id() {
                    return Some(visitor);
                }
                visitor.machine.kill();
                None
            };
            let visitor = (0..100).find_map(visit).unwrap();
            sleep(4 * PROMPT).await;
            assert!(visitor.carrier().visit().is_some());
        });
    });
}

/// B2006.
#[test]
fn a_holder_says_what_it_stores_now() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (guard, holder) = (&cluster.servers[0], &cluster.servers[1]);
        let peers = Peers::new(guard.machine.host(), guard.id());
        for _ in 0..2 {
            let means = peers.call(&holder.member.contact, &AskRepairMeans, PROMPT).await;
            let blocks = means.unwrap().unwrap().stored as usize / BLOCK_BYTES;
            assert!(blocks.abs_diff(holder.store().len()) <= holder.store().slots() / 100 + 1);
            cluster.publish(&world.random_bytes(2_000_000)).await.unwrap();
        }
    });
}

#[test]
fn a_loss_heals_under_the_cap_while_others_retire() {
    let (servers, seed_stripes, grace) = (30, 40, Duration::from_secs(300));
    let rate = (seed_stripes * COLUMNS * 3 * BLOCK_BYTES / 20 / 7200) as u64;
    let limits = Limits { repair_rate: Some(rate), ..Limits::default() };
    World::run(1, async |world| {
        let plan =
            ClusterSpec { servers, seed_stripes, slots: 600, grace, limits, ..Default::default() };
        let cluster = settled(&world, plan).await;
        all_holders(&cluster)[..3].iter().for_each(|it| _ = it.with(|server| server.retire()));
        all_holders(&cluster)[3..5].iter().for_each(|it| it.kill());
        sleep(P4).await;
        assert_eq!(short_of_copies(&cluster), 0, "hand-overs have used up the cap");
    });
}

#[test]
fn a_loss_heals_under_the_cap_while_others_retire_into_the_reserve() {
    let (servers, seed_stripes, grace) = (30, 40, Duration::from_secs(300));
    let rate = (seed_stripes * COLUMNS * 3 * BLOCK_BYTES / 20 / 7200) as u64;
    let limits = Limits { repair_rate: Some(rate), ..Limits::default() };
    World::run(1, async |world| {
        let plan =
            ClusterSpec { servers, seed_stripes, slots: 600, grace, limits, ..Default::default() };
        let cluster = settled(&world, plan).await;
        fill_to_the_reserve(&cluster);
        sleep(grace).await;
        all_holders(&cluster)[..3].iter().for_each(|it| _ = it.with(|server| server.retire()));
        all_holders(&cluster)[3..5].iter().for_each(|it| it.kill());
        sleep(P4).await;
        assert_eq!(short_of_copies(&cluster), 0, "hand-overs have used up the cap");
    });
}

/// One holder retires. Returns the needs with which its co-holders offer its blocks to another.
fn needs_of_hand_overs() -> Vec<Need> {
    World::run(3, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (all, needs) = (all_holders(&cluster), Arc::new(Mutex::new(Vec::new())));
        for (server, room) in [(all[0], Intake::Closed), (all[1], Intake::Open)] {
            let (held, needs) = (server.store().positions(..), needs.clone());
            server.restart_answering(|_, router| {
                let listed = if room == Intake::Open { held.clone() } else { Vec::new() };
                let state = move |at| {
                    if listed.contains(&at) { Possession::Holds } else { Possession::Lacks }
                };
                router.route::<Digest>(move |_, _| {
                    ready(Digests { room, is_empty: false, summaries: Vec::new() })
                });
                router.route::<Which>(move |_, it| {
                    ready((room, it.0.into_iter().map(&state).collect()))
                });
                router.route::<Supply>(move |_, Supply(offers)| {
                    needs.lock().extend(offers.iter().map(|it| it.1));
                    ready(vec![true; offers.len()])
                });
                router.route::<Retiring>(move |_, it| {
                    ready(Some(it.0.iter().map(|at| held.contains(at)).collect()))
                });
            });
        }
        // This has the others survey its part of the ring.
        let peers = Peers::new(all[0].machine.host(), all[0].id());
        for holder in &all[2..] {
            peers.call(&holder.member.contact, &Refill, PROMPT).await.unwrap();
        }
        sleep(PROMPT).await;
        let needs = needs.lock().clone();
        assert!(!needs.is_empty());
        needs
    })
}

#[test]
fn the_blocks_of_a_holder_that_retires_give_way_to_missing_ones() {
    assert!(needs_of_hand_overs().iter().all(|it| *it == Need::Move));
}

/// A decode takes 16 blocks of its server's cap, while the copies that it has promised wait.
#[test]
fn a_block_whose_last_copy_is_on_a_retiring_server_is_not_decoded() {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let trio = holders(&cluster, &first_block(cluster.seed_stripes[0]));
        // Its cap has no turn for the block within the grace period.
        trio[0].limits.lock().repair_rate = Some(BLOCK_BYTES as u64 / 50);
        trio[0].restart();
        trio[0].with(|server| server.retire());
        trio[1..].iter().for_each(|it| it.kill());
        sleep(10 * cluster.plan.grace).await;
        assert_eq!(cluster.metric("repair_stripes_decoded"), 0.0, "a copy is taken for lost");
    });
}

#[test]
fn a_retiring_server_that_never_sends_its_last_copy_only_delays_the_decode() {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let address = first_block(cluster.seed_stripes[0]);
        let trio = holders(&cluster, &address);
        trio[0].limits.lock().repair_rate = Some(1);
        trio[0].restart();
        trio[0].with(|server| server.retire());
        trio[1..].iter().for_each(|it| it.kill());
        // Nobody else would look for the next column.
        cluster.running().for_each(|it| it.store().remove_all(&[address.next_column()]).unwrap());
        sleep(10 * cluster.plan.grace).await;
        assert!(holders(&cluster, &address.next_column()).len() >= 3);
        sleep(P4 / 3).await;
        trio[0].kill();
        assert_eq!(short_of_copies(&cluster), 0);
    });
}
