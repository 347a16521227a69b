//! P4 on monthly plans: 400 GB of blocks, 20 TB a month and 1 Gbit/s, in their proportions.

use futures::future::join_all;
use shelf_format::BLOCK_BYTES;
use shelf_net::{lane::Lane, rpc::Peers};
use shelf_server::{
    savings::{Levels, STEPS, SavingsFile},
    steward::Order,
    usage::AskRepairMeans,
};

use super::*;

/// With a grace period of 20 s, times are a fifteenth of the real ones.
const TIMES: u32 = 15;
/// The real port is this many times the steady rate.
const REAL_PORT_TIMES: u64 = 55;
/// Here that leaves 5 KB/s, which carries no reader. So most cases have a higher steady rate.
const PORT_TIMES: u64 = 14;
/// What a real holder has saved a week after it was set up: a third of a purse that is a quarter as
/// large, for its port.
const A_WEEK: Levels = Levels { repair: STEPS / 3 / 4, links: 0 };

/// Each holder's port sends its blocks in 3,200 s.
async fn on_plans(world: &World, levels: Levels) -> Cluster {
    on_plans_with(world, levels, PORT_TIMES).await
}

async fn on_plans_with(world: &World, levels: Levels, port_times: u64) -> Cluster {
    let plan = ClusterSpec { servers: 21, seed_stripes: 380, slots: 3782, ..Default::default() };
    let stored = (plan.seed_stripes * COLUMNS * 3 * BLOCK_BYTES / 14) as u64;
    let port = stored * u64::from(TIMES) / 3200;
    let cluster =
        Cluster::start_with_plans(world, plan, |_| Some(port / port_times), |_| Some(port));
    for server in &cluster.servers {
        server.restart_with_savings(levels).await;
    }
    sleep(20 * plan.grace).await;
    cluster
}

fn on_disks(cluster: &Cluster) -> Vec<Levels> {
    cluster.running().map(|it| SavingsFile::open(it.savings_file.clone()).levels()).collect()
}

#[test]
fn a_tenth_is_repaired_in_time_out_of_savings() {
    World::run(1, async |world| {
        let cluster = on_plans(&world, A_WEEK).await;
        cluster.servers[1..3].iter().for_each(SimServer::kill);
        heals_within(&cluster, P4 / TIMES).await;
        sleep(P4).await;
        let lowest = on_disks(&cluster).iter().map(|it| it.repair).min();
        assert!(lowest < Some(A_WEEK.repair / 2), "{lowest:?}");
    });
}

#[test]
fn b3460_a_tenth_is_repaired_in_time_at_the_real_ratio_of_port_to_plan() {
    World::run(1, async |world| {
        let cluster = on_plans_with(&world, A_WEEK, REAL_PORT_TIMES).await;
        cluster.servers[1..3].iter().for_each(SimServer::kill);
        heals_within(&cluster, P4 / TIMES).await;
    });
}

#[test]
fn b5004_so_is_a_tenth_that_comes_back_empty_at_once_or_in_mid_repair() {
    crate::in_parallel([0, 35], |&seconds_down| {
        World::run(1, async |world| {
            let cluster = on_plans(&world, A_WEEK).await;
            let (tenth, down) = (&cluster.servers[1..3], Duration::from_secs(seconds_down));
            tenth.iter().for_each(SimServer::wipe);
            sleep(down).await;
            tenth.iter().for_each(SimServer::restart);
            heals_within(&cluster, P4 / TIMES - down).await;
        });
    });
}

#[test]
fn b5004_so_is_a_tenth_that_comes_back_with_old_disks() {
    World::run(1, async |world| {
        let cluster = on_plans(&world, A_WEEK).await;
        for holder in &cluster.servers[1..3] {
            let newer = blocks(&cluster).skip(100 * COLUMNS);
            holder.store().remove_all(&Vec::from_iter(newer)).unwrap();
            holder.restart();
        }
        heals_within(&cluster, P4 / TIMES).await;
    });
}

#[test]
fn b5004_so_is_a_tenth_that_was_revoked_before_the_others_restarted() {
    // A start leaves calls no savings. At a lower rate, one block would outlast their timeouts.
    repairs_a_revoked_tenth_after_restarts(4);
}

#[test]
#[should_panic(expected = "blocks are short after")]
fn known_bug_k16_so_it_is_with_a_port_that_is_far_over_the_plan() {
    repairs_a_revoked_tenth_after_restarts(14);
}

fn repairs_a_revoked_tenth_after_restarts(port_times: u64) {
    World::run(1, async |world| {
        let cluster = on_plans_with(&world, A_WEEK, port_times).await;
        for holder in &cluster.servers[1..3] {
            holder.kill();
            assert_eq!(cluster.order(Order::Revoke(holder.id())).await, 3);
        }
        sleep(PROMPT / 3).await;
        Vec::from_iter(cluster.running()).into_iter().for_each(SimServer::restart);
        heals_within(&cluster, P4 / TIMES).await;
    });
}

#[test]
fn savings_are_spent_no_more_once_the_lost_holders_are_back_with_their_blocks() {
    World::run(1, async |world| {
        let cluster = on_plans(&world, Levels { repair: STEPS / 2, links: 0 }).await;
        cluster.servers[1..3].iter().for_each(SimServer::kill);
        sleep(cluster.plan.grace + PROMPT).await;
        cluster.servers[1..3].iter().for_each(SimServer::restart);
        sleep(2 * PROMPT).await;
        let before = cluster.metric("savings_repair_percent");
        sleep(P4 / 6).await;
        assert!(cluster.metric("savings_repair_percent") >= before);
    });
}

#[test]
fn b5220_a_holder_says_what_repair_can_have_now_and_not_before_its_savings_were_spent() {
    World::run(1, async |world| {
        let plan = ClusterSpec { seed_stripes: 40, slots: 700, ..Default::default() };
        let (steady, port) = (20_000, 1_000_000);
        let cluster = Cluster::start_with_plans(&world, plan, |_| Some(steady), |_| Some(port));
        let (guard, holder) = (&cluster.servers[0], &cluster.servers[1]);
        let peers = Peers::new(guard.machine.host(), guard.id());
        let rate = async || {
            let means = peers.call(&holder.member.contact, &AskRepairMeans, PROMPT).await;
            means.unwrap().unwrap().rate.unwrap()
        };
        assert_eq!(rate().await, steady / 4);
        holder.restart_with_savings(Levels { repair: 2, links: 0 }).await;
        sleep(2 * PROMPT).await;
        let before = rate().await;
        cluster.servers[2].kill();
        sleep(P4 / TIMES).await;
        assert!(rate().await < before);
    });
}

#[test]
fn a_holder_with_no_savings_repairs_at_its_steady_rate() {
    World::run(1, async |world| {
        let cluster = on_plans(&world, Levels::default()).await;
        cluster.servers[1..3].iter().for_each(SimServer::kill);
        sleep(P4 / TIMES).await;
        for holder in all_holders(&cluster).into_iter().filter(|it| it.is_running()) {
            let earned = holder.member.bandwidth * 9 / 8 * world.elapsed().as_secs();
            assert!(holder.metric("repair_blocks_sent") as u64 * BLOCK_BYTES as u64 <= earned);
        }
        assert!(written(&cluster) > 0 && short_of_copies(&cluster) > 1000);
    });
}

/// Says what the disks keep afterwards.
fn heals_beside_readers(are_busy: bool) -> Vec<Levels> {
    World::run(2, async |world| {
        let cluster = on_plans(&world, Levels { links: STEPS, ..A_WEEK }).await;
        let reporter = cluster.client(Lane::Reader).await;
        let content = world.random_bytes(100_000);
        let key = reporter.publish_bytes("file", content.clone()).await.unwrap();
        reporter.machine.kill();
        let readers = [(); 3].map(|()| cluster.reader());
        sleep(P4 / TIMES).await;
        cluster.servers[1..3].iter().for_each(SimServer::kill);
        let read = readers.iter().map(async |reader| {
            loop {
                if !are_busy {
                    break;
                }
                assert!(reader.fetch_bytes(&key).await.unwrap() == content);
            }
            sleep(P4).await;
        });
        assert!(tokio::time::timeout(P4 / TIMES, join_all(read)).await.is_err());
        assert_eq!(short_of_copies(&cluster), 0);
        on_disks(&cluster)
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn busy_readers_neither_make_repair_late_nor_spend_its_savings() {
    assert_eq!(heals_beside_readers(true), heals_beside_readers(false));
}
