//! B3012: a client whose own line cannot carry its lane says so, and blames nobody else.

use std::time::Duration;

use shelf_client::{
    carrier::Outage,
    status::{Setup, Status},
};
use shelf_net::{lane::Lane, obstacle::Obstacles};
use shelf_sim::{
    Cluster, ClusterSpec, Conditions, Packet, World,
    world::{MachineId, Tap},
};
use tokio::time::sleep;

use super::{Home, SECOND, new_pass};

const TOO_SLOW: &str = "connection too slow";

/// Puts the packets that `is_on_it` picks through one queue of so many `kbits` a second.
fn narrow(world: &World, kbits: u32, is_on_it: impl Fn(&Packet) -> bool + Send + 'static) -> Tap {
    let mut free_at = Duration::ZERO;
    world.tap(move |packet| {
        if is_on_it(packet) {
            packet.delay = free_at.saturating_sub(packet.at);
            packet.drip = SECOND * packet.bytes.len() as u32 * 8 / (kbits * 1000);
            free_at = packet.at + packet.delay + packet.drip;
        }
    })
}

/// Gives `machine` a line of so many kbit/s each way.
fn line(world: &World, machine: MachineId, up: u32, down: u32) -> [Tap; 2] {
    [
        narrow(world, up, move |packet| packet.from == machine),
        narrow(world, down, move |packet| packet.to == machine),
    ]
}

async fn start(world: &World, lane: Lane) -> (Cluster, Home) {
    let cluster = Cluster::start(world, ClusterSpec { servers: 24, ..ClusterSpec::default() });
    let pass = new_pass(&cluster, 16).await;
    let home = Home::launch(&cluster, &pass, lane, Vec::new());
    (cluster, home)
}

fn status(home: &Home) -> Status {
    let obstacles = Obstacles::default();
    let setup = Setup::reader(home.client.carrier().lane(), true, false, &obstacles);
    Status::of(&home.client, setup, None)
}

/// For how many of the next `seconds` the client blames its line.
async fn seconds_blamed(home: &Home, seconds: u32) -> u32 {
    let mut count = 0;
    for _ in 0..seconds {
        sleep(SECOND).await;
        count += u32::from(status(home).outage == Some(Outage::SlowLine));
    }
    count
}

#[test]
fn b3012_a_desk_on_a_slow_uplink_blames_that_and_not_the_stewards() {
    let errors = crate::in_parallel([2000, 1000, 500, 300], |&up| {
        World::run(1, async |world| {
            let (cluster, home) = start(&world, Lane::Desk).await;
            let _line = line(&world, home.machine.id(), up, 50_000);
            home.wallet().refresh_within(30 * SECOND).await;
            let error = home.memo(&cluster).await.err();
            let status = status(&home);
            let explained = error.as_ref().map(|error| status.explain(error));
            for words in explained.into_iter().chain([status.warnings().join("\n")]) {
                assert!(words.contains(TOO_SLOW) && words.contains("reader"), "{up}: {words}");
                assert!(!words.contains("stewards"), "{up}: {words}");
            }
            error.map(|it| it.to_string())
        })
    });
    assert!(errors.iter().flatten().any(|it| it.contains("few stewards")), "{errors:?}");
}

#[test]
fn every_line_that_is_too_slow_is_named_until_it_gets_better() {
    let cases = [
        (Lane::Desk, 2000, 50_000),
        (Lane::Desk, 300, 50_000),
        (Lane::Desk, 3300, 50_000),
        (Lane::Desk, 50_000, 2000),
        (Lane::Desk, 2000, 2000),
        (Lane::Newsroom, 20_000, 200_000),
        (Lane::Reader, 1000, 150),
        (Lane::Pocket, 64, 20),
    ];
    crate::in_parallel(cases, |&(lane, up, down)| {
        World::run(1, async |world| {
            let (_cluster, home) = start(&world, lane).await;
            let slow = line(&world, home.machine.id(), up, down);
            // On `pocket` a window takes 5 s, and elsewhere 2.
            let time_to_tell = if lane == Lane::Pocket { 100 } else { 45 };
            sleep(time_to_tell * SECOND).await;
            assert_eq!(seconds_blamed(&home, 90).await, 90, "{lane}, {up} up, {down} down");
            drop(slow);
            // What the line has queued is still late.
            sleep(2 * time_to_tell * SECOND).await;
            assert_eq!(seconds_blamed(&home, 30).await, 0, "{lane}, {up} up, {down} down");
        });
    });
}

#[test]
fn a_line_is_not_blamed_for_a_slow_guard_or_a_pause_or_for_being_just_enough() {
    World::run(1, async |world| {
        let (cluster, home) = start(&world, Lane::Desk).await;
        let me = home.machine.id();
        let enough = line(&world, me, 4500, 4500);
        assert_eq!(seconds_blamed(&home, 60).await, 0);
        drop(enough);

        for seconds in [1, 3, 5, 20] {
            home.machine.isolate();
            assert_eq!(seconds_blamed(&home, seconds).await, 0);
            home.machine.heal();
            assert_eq!(seconds_blamed(&home, 30).await, 0, "after a pause of {seconds} s");
        }

        let guard = cluster.server(&home.client.carrier().paths()[0][0]).machine.id();
        let _slow = line(&world, guard, 2000, 2000);
        assert_eq!(seconds_blamed(&home, 90).await, 0);
    });
}

#[test]
fn a_line_is_not_blamed_for_a_visit_that_is_too_fast_for_it() {
    // A real line drops packets, so TCP keeps no more than a few seconds queued on it.
    let blamed = lines_blamed_in_a_visit(128 << 10);
    assert!(blamed.is_empty(), "{blamed:?} kbit/s");
}

#[test]
#[should_panic(expected = "B3012:")]
fn known_bug_b3012_nor_is_one_that_queues_for_many_seconds() {
    let blamed = lines_blamed_in_a_visit(Conditions::default().buffer_bytes);
    assert!(blamed.is_empty(), "B3012: {blamed:?} kbit/s");
}

/// Of some downlinks that can all carry `reader`, those that a visitor ever calls too slow.
fn lines_blamed_in_a_visit(buffer_bytes: usize) -> Vec<u32> {
    let blamed = crate::in_parallel([350, 400, 700, 3000], |&down| {
        World::run(1, async |world| {
            world.set_conditions(Conditions { buffer_bytes, ..Conditions::default() });
            let cluster =
                Cluster::start(&world, ClusterSpec { servers: 24, ..ClusterSpec::default() });
            let client = cluster.visitor(world.machine(None), Lane::Reader, None, [1; 32]);
            let _line = line(&world, client.machine.id(), 500, down);
            for _ in 0..240 {
                sleep(SECOND).await;
                if client.carrier().status().outage == Some(Outage::SlowLine) {
                    return Some(down);
                }
            }
            None
        })
    });
    blamed.into_iter().flatten().collect()
}
