//! A guard that is slow or mute costs a visitor little more than one that is dead.

use std::collections::{BTreeMap, BTreeSet};

use shelf_client::carrier::{Setbacks, paths};
use shelf_net::lane::Direction;
use shelf_sim::{
    ClusterSpec,
    world::{MachineId, Packet, Tap},
};
use tokio::time::sleep;

use super::*;

const SECRET: [u8; 32] = [3; 32];

fn start(world: &World) -> Cluster {
    Cluster::start(world, ClusterSpec { servers: 30, ..ClusterSpec::default() })
}

fn first_guard(cluster: &Cluster) -> MachineId {
    let roster = cluster.servers[0].directory().current();
    cluster.server(&paths::guards(&SECRET, &roster, Lane::Reader)[0].contact.id).machine.id()
}

/// Each connection brings the packets that `is_slow` picks at `rate` bytes a second.
fn throttle(world: &World, rate: f64, is_slow: impl Fn(&Packet) -> bool + Send + 'static) -> Tap {
    let mut queues = BTreeMap::<u64, Duration>::new();
    world.tap(move |packet| {
        if is_slow(packet) {
            let free_at = queues.entry(packet.connection).or_default();
            packet.delay = free_at.saturating_sub(packet.at);
            packet.drip = seconds(packet.bytes.len() as f64 / rate);
            *free_at = packet.at + packet.delay + packet.drip;
        }
    })
}

/// The connections on which `client` still writes get equal shares of each moment's `rate`, going down.
fn share_line(
    world: &World,
    client: MachineId,
    rate: impl Fn(Duration) -> f64 + Send + 'static,
) -> Tap {
    let mut written_at = BTreeMap::<u64, Duration>::new();
    let mut queues = BTreeMap::<u64, Duration>::new();
    world.tap(move |packet| {
        if packet.from == client {
            written_at.insert(packet.connection, packet.at);
        } else if packet.to == client {
            let open = written_at.values().filter(|at| packet.at < **at + seconds(0.2)).count();
            let free_at = queues.entry(packet.connection).or_default();
            packet.delay = free_at.saturating_sub(packet.at);
            packet.drip = seconds((packet.bytes.len() * open.max(1)) as f64 / rate(packet.at));
            *free_at = packet.at + packet.delay + packet.drip;
        }
    })
}

#[test]
fn b3022_a_guard_that_brings_less_than_the_steady_lane_is_left_within_seconds() {
    let cases = [2_000.0, 10_000.0].into_iter().flat_map(|rate| [(rate, 0.0), (rate, 15.0)]);
    let waits = crate::in_parallel(cases, |&(rate, slow_from)| {
        World::run(1, async |world| {
            let cluster = start(&world);
            let document = Document::publish(&cluster, 30_000).await;
            go_wide(&world);
            let client = cluster.visitor(world.machine(None), Lane::Reader, None, SECRET);
            let ends = (first_guard(&cluster), client.machine.id());
            sleep(seconds(slow_from)).await;
            let _slow = throttle(&world, rate, move |it| (it.from, it.to) == ends);
            document.wait(&client).await
        })
    });
    println!("{waits:?}");
    assert!(waits.iter().all(|it| *it < seconds(12.0)), "B3022: {waits:?}");
}

/// How many guards a visitor writes to in its first minute, on a line of `rate` bytes a second.
fn guards_dialled(seed: u64, rate: f64) -> usize {
    first_minute(seed, move |_| rate).0
}

/// The same on a line whose rate may change, and what befell the visit.
fn first_minute(seed: u64, rate: impl Fn(Duration) -> f64 + Send + 'static) -> (usize, Setbacks) {
    World::run(seed, async |world| {
        let cluster = start(&world);
        go_wide(&world);
        let machine = world.machine(None);
        let me = machine.id();
        let _slow = share_line(&world, me, rate);
        let sent = world.record(move |it| it.from == me);
        let client = cluster.visitor(machine, Lane::Reader, None, SECRET);
        sleep(seconds(60.0)).await;
        let guards = BTreeSet::from_iter(sent.take().iter().map(|it| it.to));
        (guards.len(), client.carrier().setbacks())
    })
}

/// Its visit steps down, and nothing else happens (B801).
#[test]
fn a_line_that_is_too_slow_only_for_the_visit_shows_a_visitor_to_no_other_guard() {
    crate::in_parallel([45_000.0, 60_000.0, 100_000.0, 400_000.0], |&rate| {
        assert_eq!(guards_dialled(2, rate), 1, "{rate}");
    });
}

#[test]
fn b3550_nor_does_a_line_with_little_to_spare_beyond_the_steady_lane() {
    let guards = crate::in_parallel(1..=4, |&seed| guards_dialled(seed, 40_000.0));
    assert!(guards.iter().all(|it| *it == 1), "B3550: it dialled others: {guards:?}");
}

/// The queue that the visit has left takes a minute to drain, and the steady legs do not survive it.
#[test]
#[should_panic(expected = "B3602:")]
fn known_bug_b3602_nor_does_a_line_with_next_to_nothing_to_spare() {
    assert!(guards_dialled(11, 36_000.0) == 1, "B3602: it dialled others");
}

/// The visit gets half of the line, which is 2 or 4% too little for `trot`.
#[test]
fn b3551_nor_does_a_line_that_is_just_too_slow_for_a_step() {
    let just_short = 2.0 * 0.96 * Lane::Trot.link_rate(Direction::Down) as f64;
    let cases = (1..=10).map(|seed| (seed, just_short)).chain([(2, 200_000.0)]);
    let guards = crate::in_parallel(cases, |&(seed, rate)| guards_dialled(seed, rate));
    assert!(guards.iter().all(|it| *it == 1), "B3551: it dialled others: {guards:?}");
}

/// The visit's half of the line is by turns enough for `trot` and too little, so a link is renewed.
#[test]
fn b3920_nor_does_a_line_whose_rate_keeps_changing() {
    let enough = 2.0 * Lane::Trot.link_rate(Direction::Down) as f64;
    let rate = move |at: Duration| enough * if at.as_secs() % 16 < 8 { 1.3 } else { 0.6 };
    for (guards, setbacks) in crate::in_parallel(1..=2, |&seed| first_minute(seed, rate)) {
        assert!(setbacks.renewals > 0 && setbacks.lowered_by.is_some(), "{setbacks:?}");
        assert_eq!(guards, 1);
    }
}

#[test]
fn a_first_guard_that_never_answers_costs_a_direct_start_three_seconds() {
    let [calm, frozen] = [false, true].map(|is_frozen| {
        World::run(3, async |world| {
            let cluster = start(&world);
            go_wide(&world);
            let first = first_guard(&cluster);
            let guard =
                cluster.house(shelf_net::roster::House::Guard).find(|it| it.machine.id() == first);
            guard.filter(|_| is_frozen).inspect(|it| it.machine.pause());
            let began = Instant::now();
            let client = cluster.visitor(world.machine(None), Lane::Reader, None, SECRET);
            while step(&client).is_none() {
                sleep(seconds(0.01)).await;
            }
            began.elapsed()
        })
    });
    assert!(frozen < calm + seconds(3.6), "{frozen:?} against {calm:?}");
}
