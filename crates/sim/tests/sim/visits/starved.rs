//! Visits to servers that are short of processor time.

use shelf_client::{FetchError, carrier::State};
use shelf_net::{identity::ServerId, roster::House, visit::MARK};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

fn start(world: &World) -> Cluster {
    Cluster::start(world, ClusterSpec { servers: 12, ..ClusterSpec::default() })
}

/// Does `work` while each server that is not `lost` runs for 120 ms, and then stands for `stall`.
async fn starving<T>(
    cluster: &Cluster,
    lost: &[ServerId],
    stall: Duration,
    work: impl Future<Output = T>,
) -> T {
    let servers = || cluster.servers.iter().filter(|it| !lost.contains(&it.id()));
    let starve = async {
        loop {
            sleep(seconds(0.12)).await;
            servers().for_each(|it| it.machine.pause());
            sleep(stall).await;
            servers().for_each(|it| it.machine.resume());
        }
    };
    tokio::select! {
        biased;
        outcome = work => outcome,
        never = starve, if !stall.is_zero() => never,
    }
}

/// Starts a client just after half of the middles are lost, while servers stall for `stall` seconds
/// at a time. It must end in the file or a true refusal. Returns how long that took.
fn start_and_fetch(seed: u64, lane: Lane, stall: f64) -> Duration {
    World::run(seed, async |world| {
        let cluster = start(&world);
        let document = Document::publish(&cluster, 10_000).await;
        let middles = cluster.house(House::Middle).take(2);
        let lost = Vec::from_iter(middles.inspect(|it| it.machine.kill()).map(|it| it.id()));
        let client = cluster.visitor(world.machine(None), lane, None, world.rng().random());
        let (began, fetch) = (Instant::now(), client.fetch_bytes(&document.key));
        let outcome = starving(&cluster, &lost, seconds(stall), fetch).await;
        let (wait, state) = (began.elapsed(), client.carrier().status().state);
        match outcome {
            Ok(content) => assert!(content == document.content),
            Err(FetchError::Offline) if stall > 1.0 => assert_ne!(state, State::Online),
            Err(FetchError::Busy | FetchError::Unreachable) if stall > 1.0 => {}
            Err(error) => panic!("{lane}, stalls of {stall} s: {error}"),
        }
        wait
    })
}

#[test]
fn b825_a_start_after_half_of_the_middles_are_lost_ends_in_the_file_or_a_prompt_true_refusal() {
    let cases = [0.0, 0.28, 2.0, 12.0].map(|it| [(Lane::Reader, it), (Lane::Pocket, it)]);
    crate::in_parallel(cases.concat(), |&(lane, stall)| {
        let wait = start_and_fetch(1, lane, stall);
        let limit = if stall > 1.0 { 63.0 } else { 30.0 };
        assert!(wait < seconds(limit), "{lane}, stalls of {stall} s: {wait:?}");
    });
}

/// Cells that queued at the starved guard made three seeds in four miss this.
#[test]
fn b825_so_does_a_readers_on_any_seed_while_servers_stall_for_two_seconds() {
    for seed in 1..9 {
        let wait = start_and_fetch(seed, Lane::Reader, 2.0);
        assert!(wait < seconds(63.0), "B825: it took {wait:?}");
    }
}

/// The simulator's work takes no time, so this shows the lending and not the waits that follow.
#[test]
fn b790_a_guard_that_cannot_keep_up_with_its_visits_lends_no_newcomer_the_top_step() {
    World::run(1, async |world| {
        let cluster = Cluster::start(
            &world,
            ClusterSpec { servers: 3, seed_stripes: 0, ..ClusterSpec::default() },
        );
        let guard = cluster.house(House::Guard).next().unwrap();
        let first = visit(&cluster, Lane::Reader).await;
        starving(&cluster, &[], seconds(0.28), async {
            sleep(2 * MARK).await;
            assert_ne!(step(&first), Some(Lane::Sprint));
            let _newcomer = cluster.visitor(world.machine(None), Lane::Reader, None, [1; 32]);
            for _ in 0..50 {
                sleep(seconds(0.1)).await;
                let lent = guard.metric("fast_start_rate_bytes") as u64;
                assert!(lent < Lane::Sprint.down_rate(), "B790: it lends {lent} bytes a second");
            }
        })
        .await;
    });
}

/// The missed ticks used to add up until the visit stepped down, and then again, to its end.
#[test]
fn b3920_a_guard_that_misses_a_tenth_of_its_ticks_does_not_lower_a_visit() {
    World::run(1, async |world| {
        let cluster = Cluster::start(
            &world,
            ClusterSpec { servers: 3, seed_stripes: 0, ..ClusterSpec::default() },
        );
        let guard = &cluster.house(House::Guard).next().unwrap().machine;
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(5.0)).await;
        for _ in 0..70 {
            sleep(seconds(0.85)).await;
            guard.pause();
            sleep(seconds(0.15)).await;
            guard.resume();
        }
        sleep(seconds(5.0)).await;
        let setbacks = client.carrier().setbacks();
        assert_eq!(step(&client), Some(due_step(&client)), "{setbacks:?}");
        assert!(setbacks.renewals > 0, "the guard missed too few ticks");
    });
}
