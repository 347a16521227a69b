//! Visits on servers with monthly plans, which lend out of their savings.

use futures::future::join_all;
use shelf_net::{roster::House, visit::MARK};
use shelf_server::{
    Limits,
    plan::Plan,
    savings::{Levels, STEPS, SavingsFile},
};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

/// The smallest plan there is. It carries two steady readers, and not one sprint.
const STEADY: u64 = 125_000;
const PORT: u64 = 55 * STEADY;

async fn on_plans(world: &World, links: u8) -> Cluster {
    let limits = Limits { plan: Some(Plan::BothWays), ..Limits::default() };
    let spec = ClusterSpec { limits, ..ClusterSpec::default() };
    let cluster = Cluster::start_with_plans(world, spec, |_| Some(STEADY), |_| Some(PORT));
    set_savings(&cluster, links).await;
    cluster
}

async fn set_savings(cluster: &Cluster, links: u8) {
    for server in &cluster.servers {
        server.restart_with_savings(Levels { repair: 0, links }).await;
    }
    sleep(MARK).await;
}

/// The reporter's lane, too, fits only on savings.
async fn with_a_report(world: &World, links: u8) -> (Cluster, Document) {
    let cluster = on_plans(world, STEPS).await;
    let reporter = cluster.client(Lane::Desk).await;
    let content = world.random_bytes(MIB / 2);
    let key = reporter.publish_bytes("file", content.clone()).await.unwrap();
    reporter.machine.kill();
    set_savings(&cluster, links).await;
    (cluster, Document { key, content })
}

/// One comes each second. Each then fetches the report.
async fn rush(cluster: &Cluster, count: u32, report: Option<&Document>) -> Vec<SimClient> {
    let come = async |place| {
        sleep(seconds(1.0) * place).await;
        let client = visit(cluster, Lane::Reader).await;
        if let Some(report) = report {
            assert!(report.wait(&client).await < seconds(60.0));
        }
        client
    };
    join_all((0..count).map(come)).await
}

#[test]
fn a_visitor_sprints_on_savings_and_gets_less_without() {
    let first_step = |links| {
        World::run(1, async |world| {
            let cluster = on_plans(&world, links).await;
            let client = visit(&cluster, Lane::Reader).await;
            sleep(seconds(3.0)).await;
            step(&client)
        })
    };
    assert_eq!(first_step(STEPS), Some(Lane::Sprint));
    assert_eq!(first_step(STEPS / 2), Some(Lane::Walk), "the reserve is for a rush");
}

#[test]
fn b5470_no_middle_lends_a_sprint_what_it_has_saved_for_a_rush() {
    World::run(1, async |world| {
        let cluster = on_plans(&world, STEPS).await;
        for middle in cluster.house(House::Middle) {
            middle.restart_with_savings(Levels { repair: 0, links: STEPS / 2 }).await;
        }
        sleep(MARK).await;
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(10.0)).await;
        assert_eq!(step(&client), Some(Lane::Sprint));
        assert!(cluster.house(House::Middle).all(|it| it.metric("fast_start_rate_bytes") == 0.0));
    });
}

#[test]
fn a_rush_of_ten_times_the_steady_rate_walks_on_the_reserve() {
    World::run(2, async |world| {
        let (cluster, report) = with_a_report(&world, STEPS / 2).await;
        let crowd = rush(&cluster, 60, Some(&report)).await;
        sleep(2 * MARK).await;
        for client in &crowd {
            assert_eq!(step(client), Some(Lane::Walk));
        }
        let booked = |name| cluster.house(House::Guard).map(|it| it.metric(name)).sum::<f64>();
        let booked = booked("lane_rate_bytes") + booked("fast_start_rate_bytes");
        assert!(booked > (10 * 4 * STEADY) as f64, "{booked}");
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_crowd_that_outstays_the_savings_is_brought_down_to_the_plan() {
    World::run(3, async |world| {
        let cluster = on_plans(&world, 1).await;
        let _crowd = rush(&cluster, 30, None).await;
        let mut booked = vec![0.0; cluster.servers.len()];
        let lanes = |it: &shelf_sim::cluster::SimServer| {
            it.metric("lane_rate_bytes") + it.metric("fast_start_rate_bytes")
        };
        let is_bursting = || cluster.servers.iter().any(|it| lanes(it) > 1.2 * STEADY as f64);
        assert!(is_bursting());
        for _ in 0..240 {
            sleep(seconds(10.0)).await;
            booked.iter_mut().zip(&cluster.servers).for_each(|(sum, it)| *sum += 10.0 * lanes(it));
        }
        let saved = STEADY * shelf_server::savings::PURSE_TIME.as_secs() / u64::from(STEPS);
        let allowed = (saved + STEADY * world.elapsed().as_secs()) as f64;
        assert!(booked.iter().all(|it| *it <= allowed), "{booked:?} of {allowed}");
        assert!(!is_bursting());
    });
}

/// R7 and R14.
#[test]
fn what_visitors_fetch_changes_neither_what_guards_lend_nor_what_they_save() {
    let run = |are_busy: bool| {
        World::run(4, async |world| {
            let (cluster, report) = with_a_report(&world, STEPS / 4 * 3 + 1).await;
            let visitor = |it| cluster.visitor(world.machine(None), Lane::Reader, None, [it; 32]);
            let crowd = Vec::from_iter((0..8).map(visitor));
            let read = crowd.iter().map(async |client| {
                loop {
                    match are_busy {
                        true => drop(report.wait(client).await),
                        false => sleep(MARK).await,
                    }
                }
            });
            let mut seen = Vec::new();
            let watch = async {
                for _ in 0..8 {
                    sleep(MARK).await;
                    let guards = cluster.house(House::Guard);
                    let saved =
                        guards.map(|it| SavingsFile::open(it.savings_file.clone()).levels());
                    seen.push((Vec::from_iter(crowd.iter().map(step)), Vec::from_iter(saved)));
                }
            };
            tokio::select! {
                biased;
                _ = join_all(read) => unreachable!("they read without end"),
                () = watch => {}
            }
            seen
        })
    };
    let busy = run(true);
    assert!(busy[0].0.contains(&Some(Lane::Trot)), "savings decide the step: {busy:?}");
    assert_eq!(busy, run(false));
}

/// As among real volunteers, a few servers have most of the steady rate, and the rest most of the ports.
async fn with_few_large_servers(world: &World) -> Cluster {
    const LARGE: u64 = 20 * STEADY;
    // Houses take turns, so these are four guards, two middles and two couriers.
    let is_large = |place| place < 7 || place == 9;
    let limits = Limits { plan: Some(Plan::BothWays), ..Limits::default() };
    let cluster = Cluster::start_with_plans(
        world,
        ClusterSpec { limits, servers: 48, ..ClusterSpec::default() },
        |it| Some(if is_large(it) { LARGE } else { STEADY }),
        |it| (!is_large(it)).then_some(LARGE),
    );
    set_savings(&cluster, STEPS / 2).await;
    cluster
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b5025_a_rush_that_fills_the_large_servers_goes_on_to_those_with_savings() {
    World::run(5, async |world| {
        let cluster = with_few_large_servers(&world).await;
        let come = async |place: u8| {
            sleep(seconds(0.7) * place.into()).await;
            cluster.visitor(world.machine(None), Lane::Reader, None, [place; 32])
        };
        let crowd = join_all((0..150).map(come)).await;
        sleep(2 * MARK).await;
        let has_tails = |it: &&SimClient| !it.carrier().visit_circuits().is_empty();
        let served = crowd.iter().filter(has_tails).count();
        assert!(served >= 100, "only {served} of 150 still have a visit");
    });
}
