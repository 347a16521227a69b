//! Newcomers join in steps, so that at no moment of a growth can a tenth destroy a stripe (B2200).

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use shelf_format::{BLOCK_BYTES, PARITY_COLUMNS};
use shelf_net::{roster::Roster, safety::FleetSize};
use shelf_server::{Limits, steward::Order};

use super::*;

const FOUNDERS: usize = 12;
/// The largest fleet whose tenth is three servers, which have one of 48 of the founders' blocks.
const FIRST_STEP: usize = 39;
const SECOND: Duration = Duration::from_secs(1);

/// What a growth came to. Times are in seconds from the first order.
#[derive(Debug, Default)]
struct Outcome {
    /// The most blocks of one stripe that a tenth of the present servers, all founders, had alone.
    exposed_max: usize,
    /// Each size that the fleet had, and from when.
    sizes: Vec<(usize, u64)>,
    /// The last time when the loss of all founders would have destroyed a stripe.
    founders_matter_until: u64,
    settled_at: u64,
}

/// Every server sends and receives one block in four seconds.
async fn founded(world: &World, newcomers: usize, seed_stripes: usize) -> Cluster {
    let limits = Limits { repair_rate: Some(BLOCK_BYTES as u64 / 4), ..Limits::default() };
    settled(world, ClusterSpec { newcomers, seed_stripes, limits, ..ClusterSpec::default() }).await
}

async fn grow_in_steps(cluster: &Cluster) {
    cluster.stewards.iter().for_each(|it| it.grow_in_steps());
    sleep(5 * SECOND).await;
}

fn roster(cluster: &Cluster) -> Arc<Roster> {
    cluster.servers[0].directory().current()
}

/// The most blocks of one stripe that `lost` of the founders have alone, by the disks.
fn exposed_to_founders(cluster: &Cluster, lost: usize) -> usize {
    let servers_with = |block: BlockAddress| {
        let having = cluster.servers.iter().enumerate().filter(|it| it.1.store().contains(&block));
        having.fold(0_u32, |set, (index, _)| set | 1 << index.min(FOUNDERS))
    };
    let worst_of = |stripe: &StripeName| {
        let blocks = Vec::from_iter(addresses(*stripe).map(servers_with));
        let sets =
            (0..1_u32 << FOUNDERS).filter(|it| it.count_ones() as usize == lost.min(FOUNDERS));
        sets.map(|set| blocks.iter().filter(|it| *it & !set == 0).count()).max()
    };
    cluster.seed_stripes.iter().filter_map(worst_of).max().unwrap_or(0)
}

/// Watches until every server has joined and settled. `meddle` is called each second.
async fn follow(cluster: &Cluster, mut meddle: impl FnMut(u64)) -> Outcome {
    let (mut outcome, mut joined) = (Outcome::default(), BTreeSet::new());
    for second in 0..2 * P4.as_secs() {
        meddle(second);
        let roster = roster(cluster);
        assert!(joined.iter().all(|id| !roster.is_waiting(id)), "one that had joined waits again");
        joined.extend(roster.members().map(|it| it.id()));
        let has_grown = outcome.sizes.last().is_none_or(|it| it.0 != roster.len());
        outcome.sizes.extend(has_grown.then_some((roster.len(), second)));
        if has_grown || second % 10 == 0 {
            let exposed = exposed_to_founders(cluster, roster.len() / 10);
            outcome.exposed_max = outcome.exposed_max.max(exposed);
            if exposed_to_founders(cluster, FOUNDERS) > PARITY_COLUMNS {
                outcome.founders_matter_until = second;
            }
        }
        if roster.len() == cluster.servers.len() && !roster.is_growing() {
            return Outcome { settled_at: second, ..outcome };
        }
        sleep(SECOND).await;
    }
    panic!("the growth does not end: {outcome:?}");
}

async fn admit_all(cluster: &Cluster) {
    let newcomers = cluster.servers[FOUNDERS..].iter();
    join_all(newcomers.map(|it| cluster.order(Order::Admit(it.member)))).await;
}

async fn grown(world: &World, servers: usize, is_in_steps: bool) -> Outcome {
    let cluster = founded(world, servers - FOUNDERS, 20).await;
    if is_in_steps {
        grow_in_steps(&cluster).await;
    }
    tokio::join!(admit_all(&cluster), follow(&cluster, |_| {})).1
}

#[test]
fn b2200_no_tenth_can_destroy_a_stripe_at_any_moment_of_a_growth() {
    let cases = [(60, true), (120, true), (60, false), (120, false)];
    let outcomes = crate::in_parallel(cases, |(servers, is_in_steps)| {
        World::run(1, async |world| grown(&world, *servers, *is_in_steps).await)
    });
    println!("{outcomes:?}");
    // All at once it can, which shows that the checker sees it.
    for ((_, is_in_steps), outcome) in cases.iter().zip(&outcomes) {
        assert_eq!(outcome.exposed_max <= PARITY_COLUMNS, *is_in_steps, "{outcome:?}");
        assert!(outcome.settled_at < P4.as_secs(), "{outcome:?}");
    }
}

#[test]
fn b2200_the_steps_hold_with_a_bare_majority_that_votes_in_turns_and_restarts() {
    crate::in_parallel(0..3, |seed| {
        World::run(*seed, async |world| {
            let cluster = founded(&world, 48, 20).await;
            grow_in_steps(&cluster).await;
            let [first, second, third] = &cluster.stewards[..] else { unreachable!() };
            third.machine.kill();
            let orders = cluster.servers[FOUNDERS..].iter().map(|it| Order::Admit(it.member));
            let vote = async {
                first.steward().orders(orders.clone().collect()).await.unwrap();
                for order in orders.rev() {
                    second.steward().order(order).await.unwrap();
                    sleep(SECOND * *seed as u32 / 2).await;
                }
            };
            let meddle = |at| match at {
                80 => third.restart(),
                110 => cluster.stewards.iter().for_each(|it| it.restart()),
                140 => first.restore(&cluster.network),
                _ => {}
            };
            let outcome = tokio::join!(vote, follow(&cluster, meddle)).1;
            assert!(outcome.exposed_max <= PARITY_COLUMNS, "{outcome:?}");
            assert!(
                outcome.sizes.iter().all(|(size, at)| *size <= FIRST_STEP || *at > 200),
                "{outcome:?}"
            );
        })
    });
}

#[test]
fn nobody_waits_in_a_network_that_stores_nothing_or_for_a_small_growth() {
    crate::in_parallel([(48, 0), (FIRST_STEP - FOUNDERS, 4)], |(newcomers, seed_stripes)| {
        World::run(2, async |world| {
            let cluster = founded(&world, *newcomers, *seed_stripes).await;
            grow_in_steps(&cluster).await;
            admit_all(&cluster).await;
            sleep(SECOND * if *seed_stripes == 0 { 5 } else { 2 }).await;
            assert_eq!(roster(&cluster).len(), FOUNDERS + newcomers);
        })
    });
}

#[test]
fn newcomers_that_never_run_do_not_keep_the_others_out() {
    World::run(3, async |world| {
        let cluster = founded(&world, 48, 2).await;
        grow_in_steps(&cluster).await;
        let (dead, running) = cluster.servers[FOUNDERS..].split_at(40);
        dead.iter().for_each(SimServer::kill);
        admit_all(&cluster).await;
        sleep(P4).await;
        assert!(running.iter().all(|it| roster(&cluster).member(&it.id()).is_some()));
    });
}

#[test]
fn b5401_founders_that_die_during_a_step_do_not_keep_the_others_out() {
    World::run(4, async |world| {
        let cluster = founded(&world, 48, 4).await;
        grow_in_steps(&cluster).await;
        admit_all(&cluster).await;
        sleep(PROMPT).await;
        assert_eq!(roster(&cluster).len(), FIRST_STEP);
        [1, 2, 4].iter().for_each(|it| cluster.servers[*it].kill());
        sleep(P4 / 2).await;
        assert_eq!((roster(&cluster).len(), short_of_copies(&cluster)), (57, 0));
    });
}

async fn with_newcomers_off(world: &World, seed_stripes: usize) -> Cluster {
    let cluster = founded(world, 48, seed_stripes).await;
    grow_in_steps(&cluster).await;
    cluster.servers[FOUNDERS..].iter().for_each(SimServer::kill);
    cluster
}

#[test]
fn b5406_servers_that_first_run_long_after_their_admission_join_in_steps_too() {
    // How many are admitted together, and the seconds between two starts.
    crate::in_parallel([(48, 0), (6, 0), (48, 1), (48, 7)], |(batch, gap)| {
        World::run(5, async |world| {
            let cluster = with_newcomers_off(&world, 20).await;
            for newcomers in cluster.servers[FOUNDERS..].chunks(*batch) {
                join_all(newcomers.iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
                sleep(P4 / 3 * *batch as u32 / 24).await;
                cluster.stewards.iter().for_each(|it| it.restart());
                sleep(PROMPT).await;
            }
            // A bare majority is left, of which either can let a server in.
            cluster.stewards[2].machine.kill();
            let start = async {
                for newcomer in cluster.servers[FOUNDERS..].iter().rev() {
                    newcomer.restart();
                    sleep(SECOND * *gap).await;
                }
            };
            let outcome = tokio::join!(start, follow(&cluster, |_| {})).1;
            assert!(outcome.exposed_max <= PARITY_COLUMNS, "{outcome:?}");
        })
    });
}

#[test]
fn b5406_newcomers_that_stop_just_after_their_admission_keep_their_places() {
    World::run(6, async |world| {
        let cluster = founded(&world, 48, 20).await;
        grow_in_steps(&cluster).await;
        admit_all(&cluster).await;
        sleep(PROMPT).await;
        cluster.servers[FOUNDERS..].iter().for_each(SimServer::kill);
        sleep(P4).await;
        cluster.servers[FOUNDERS..].iter().for_each(SimServer::restart);
        let outcome = follow(&cluster, |_| {}).await;
        println!("{outcome:?}");
        assert!(outcome.exposed_max <= PARITY_COLUMNS, "{outcome:?}");
    });
}

#[test]
fn b5406_servers_that_never_run_replace_nobody() {
    World::run(7, async |world| {
        let cluster = with_newcomers_off(&world, 2).await;
        admit_all(&cluster).await;
        cluster.servers[1].kill();
        sleep(P4 / 3).await;
        let roster = roster(&cluster);
        assert_eq!((roster.len(), FleetSize::of(&roster).0), (FOUNDERS - 1, FOUNDERS));
    });
}

#[test]
#[should_panic(expected = "B5510")]
fn known_bug_b5510_servers_that_return_from_being_away_leave_no_tenth_fatal() {
    World::run(8, async |world| {
        let limits = Limits { repair_rate: Some(BLOCK_BYTES as u64 / 4), ..Limits::default() };
        let plan = ClusterSpec { servers: 60, seed_stripes: 0, limits, ..ClusterSpec::default() };
        let mut cluster = settled(&world, ClusterSpec { grace: 2 * SECOND, ..plan }).await;
        cluster.stewards.iter().for_each(|it| it.grow_in_steps());
        // A few at a time, so that the stewards trust their own lines.
        for few in cluster.servers[FOUNDERS..].chunks(2) {
            sleep(8 * SECOND).await;
            few.iter().for_each(SimServer::kill);
        }
        while FleetSize::of(&roster(&cluster)).0 > FOUNDERS {
            assert!(world.elapsed() < 2 * P4, "they never become away");
            sleep(PROMPT).await;
        }
        cluster.seed_stripes = Vec::from_iter((0..20).map(|_| cluster.plant_random()));
        cluster.servers[FOUNDERS..].iter().for_each(SimServer::restart);
        sleep(PROMPT).await;
        let exposed = exposed_to_founders(&cluster, roster(&cluster).len() / 10);
        assert!(exposed <= PARITY_COLUMNS, "B5510: a tenth has {exposed} blocks of a stripe");
    });
}

/// Version 0.8 draws a client's eight guards from all that the table lists.
#[test]
#[should_panic(expected = "B5402")]
fn known_bug_b5402_hardly_any_client_on_0_8_draws_only_guards_that_wait() {
    World::run(9, async |world| {
        let cluster = founded(&world, 84, 4).await;
        grow_in_steps(&cluster).await;
        let (guards, holders): (Vec<_>, _) =
            cluster.servers[FOUNDERS..].iter().partition(|it| it.member.house == House::Guard);
        for batch in [holders, guards] {
            join_all(batch.iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
            sleep(PROMPT).await;
        }
        let table = cluster.servers[0].directory().table();
        let listed = table.listings().filter(|it| it.member.house == House::Guard).count();
        let waiting = listed - roster(&cluster).house(House::Guard).len();
        let chance = |drawn| waiting.saturating_sub(drawn) as f64 / (listed - drawn) as f64;
        assert!((0..8).map(chance).product::<f64>() < 0.001, "B5402: {waiting} of {listed} wait");
    });
}
