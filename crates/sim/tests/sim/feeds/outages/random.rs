//! Random outages and admissions, aimed at the holders that have the last post.

use rand::seq::SliceRandom;

use super::*;

const ROUNDS: usize = 4;
/// Each has other seats, so that some find a quorum among a bare majority of the holders.
const FEEDS: usize = 4;

fn run(seed: u64) {
    World::run(seed, async |world| {
        let ((cluster, _), mut rng) = (found(&world, 36).await, world.rng());
        let (all, mut admitted) = (holders(&cluster), 8);
        let mut feeds = Vec::from_iter((0..FEEDS).map(|_| Watched::new(&world)));
        let mut knowing = Vec::new();
        for _ in 0..ROUNDS {
            let before = admitted;
            let mut order = all[..before].to_vec();
            order.shuffle(&mut rng);
            order.sort_by_key(|it| knowing.contains(&it.id()));
            let ignorant = before - knowing.len();
            let (staying, spare) = match rng.random_range(0..4) {
                _ if (1..before).contains(&ignorant) => (ignorant + rng.random_range(0..2), 1),
                0 | 1 => (before, rng.random_range(1..7)),
                _ => (before / 2 + 1, rng.random_range(0..4)),
            };
            // Enough newcomers for a quorum.
            admitted = all.len().min(before + (before + 2).saturating_sub(2 * staying) + spare);
            kill(&order[staying..]);
            admit(&cluster, all[before..admitted].iter().map(|it| it.member)).await;
            let mut running = [&order[..staying], &all[before..admitted]].concat();
            running.iter().filter(|it| !it.is_running()).for_each(|it| it.restart());
            sleep(3 * cluster.plan.grace).await;
            if staying == before {
                running.drain(..(admitted - 2) / 2).for_each(SimServer::kill);
                sleep(3 * cluster.plan.grace).await;
            }
            if let Some(courier) = running.iter().find(|it| it.member.house == House::Courier)
                && join_all(feeds.iter_mut().map(|it| it.try_post(&cluster, courier)))
                    .await
                    .contains(&true)
            {
                knowing = running.iter().map(|it| it.id()).collect();
            }
        }
        restart(&all[..admitted]);
        join_all(feeds.iter_mut().map(|it| it.assert_kept(&cluster))).await;
    });
}

/// `SEEDS` asks for more.
#[test]
fn no_confirmed_post_is_lost_through_outages_and_admissions() {
    let seeds = std::env::var("SEEDS").map_or(20, |count| count.parse().unwrap());
    crate::in_parallel(0..seeds, |seed| run(*seed));
}
