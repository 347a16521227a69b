//! Volunteers restart every week, and come and go, with nobody acting but to admit newcomers.

use rand::seq::IteratorRandom;
use shelf_format::{BLOCK_BYTES, DATA_COLUMNS};
use shelf_server::steward::Order;

use super::*;

const GRACE: Duration = Duration::from_secs(5);
/// A real week has 2,016 grace periods. So repair gets far less time between two events here.
const WEEK: Duration = GRACE.saturating_mul(120);
const REAL_WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
/// A full-size holder sends its blocks in 11,500 s, which is as many grace periods.
const TIME_FOR_A_DISK: Duration = GRACE.saturating_mul(38);
const WEEKS: usize = 4;
const SERVERS: usize = 60;

/// The most copies that any block had during the month, and the fewest at the very end.
#[derive(Debug, Default)]
struct Outcome {
    most_saved: usize,
    most_spare: usize,
    fewest_saved: usize,
    without_spare: usize,
}

/// A month in which `leaving` servers are replaced.
fn month(seed: u64, leaving: usize) -> Outcome {
    World::run(seed, async |world| {
        let mut plan =
            ClusterSpec { newcomers: leaving, grace: GRACE, seed_stripes: 0, ..spec(SERVERS) };
        let disk_bytes = (plan.slots * BLOCK_BYTES * PUBLISH_FILL_PERCENT / 100) as u64;
        plan.limits.repair_rate = Some(disk_bytes / TIME_FOR_A_DISK.as_secs());
        let cluster = Cluster::start(&world, plan);
        cluster.servers[SERVERS..].iter().for_each(SimServer::kill);
        sleep(MINUTE).await;
        let stripes = fill(&cluster, 45).await;
        let blocks = Vec::from_iter(stripes.iter().copied().flat_map(addresses));

        let mut outcome = Outcome::default();
        let mut replaced = 0;
        for step in 1..=WEEKS * SERVERS {
            let running = Vec::from_iter(cluster.running());
            running[step * 7 % running.len()].restart();
            if replaced < leaving * step / (WEEKS * SERVERS) {
                let newcomer = &cluster.servers[SERVERS + replaced];
                let house = running.iter().filter(|it| it.member.house == newcomer.member.house);
                house.choose(&mut world.rng()).unwrap().kill();
                newcomer.restart();
                cluster.order(Order::Admit(newcomer.member)).await;
                replaced += 1;
            }
            sleep(WEEK / SERVERS as u32).await;
            // The timetable goes by the date.
            let skipped = (REAL_WEEK - WEEK).as_secs() as i64 / SERVERS as i64;
            cluster.servers.iter().for_each(|it| it.machine.jump_clock(skipped));
            cluster.stewards.iter().for_each(|it| it.machine.jump_clock(skipped));
            if step % (SERVERS / 4) == 0 {
                let saved = Vec::from_iter(blocks.iter().map(|it| saved_copies(&cluster, it)));
                let spare = Vec::from_iter(blocks.iter().map(|it| keepers(&cluster, *it).len()));
                outcome.most_saved = saved.iter().copied().fold(outcome.most_saved, usize::max);
                outcome.most_spare = spare.iter().copied().fold(outcome.most_spare, usize::max);
                for stripe in &stripes {
                    let kept = addresses(*stripe).filter(|it| saved_copies(&cluster, it) > 0);
                    assert!(kept.count() >= DATA_COLUMNS);
                }
            }
        }
        sleep(WEEK / 2).await;
        outcome.fewest_saved = blocks.iter().map(|it| saved_copies(&cluster, it)).min().unwrap();
        outcome.without_spare =
            blocks.iter().filter(|it| keepers(&cluster, **it).is_empty()).count();
        println!("{outcome:?} of {} blocks", blocks.len());
        outcome
    })
}

fn saved_copies(cluster: &Cluster, block: &BlockAddress) -> usize {
    working(cluster).filter(|it| it.store().contains(block)).count()
}

#[test]
#[ignore = "a measurement that takes three minutes"]
fn a_month_of_ordinary_turnover_leaves_every_block_its_copies() {
    let outcome = month(2, SERVERS / 20);
    assert!(outcome.fewest_saved >= COPIES && outcome.without_spare == 0);
}

#[test]
#[ignore = "a measurement that takes three minutes"]
fn ten_times_that_leaves_every_block_its_saved_copies() {
    assert!(month(1, SERVERS / 2).fewest_saved >= COPIES);
}
