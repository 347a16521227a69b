//! A line that carries a lane also carries the opening of its links.

use std::time::Duration;

use shelf_client::carrier::GuardChanges;
use shelf_net::{lane::Lane, visit::LENGTH};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    world::{MachineId, Tap},
};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// Gives `client` one queue of 64 kbit/s each way. TLS, TCP and IP take their share.
fn narrow_line(world: &World, client: MachineId) -> Tap {
    let mut queues = [Duration::ZERO; 2];
    world.tap(move |packet| {
        if let Some(way) = [packet.from, packet.to].iter().position(|it| *it == client) {
            let bytes = packet.bytes.len() + packet.bytes.len().div_ceil(1448) * 104 + 22;
            packet.delay = queues[way].saturating_sub(packet.at);
            packet.drip = SECOND * bytes as u32 / 8000;
            queues[way] = packet.at + packet.delay + packet.drip;
        }
    })
}

fn fetches_while_links_open(is_visitor: bool) {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 24, ..ClusterSpec::default() });
        let key = cluster.publish(&world.random_bytes(20_000)).await.unwrap();
        let client = match is_visitor {
            true => cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]),
            false => cluster.start_client(world.machine(None), Lane::Pocket, None),
        };
        sleep(LENGTH * is_visitor.into()).await;
        let (_line, began) = (narrow_line(&world, client.machine.id()), Instant::now());
        while began.elapsed() < 120 * SECOND {
            let fetch = timeout(25 * SECOND, client.fetch_bytes(&key)).await;
            assert!(fetch.is_ok_and(|it| it.is_ok()), "at {:?}", began.elapsed());
            sleep(SECOND).await;
        }
        assert_eq!(client.carrier().guard_changes(), GuardChanges::default());
    });
}

#[test]
fn b1114_pocket_starts_on_64_kbits() {
    fetches_while_links_open(false);
}

#[test]
fn b1117_pocket_opens_its_warm_links_on_64_kbits() {
    fetches_while_links_open(true);
}

#[test]
#[should_panic(expected = "B5060:")]
fn known_bug_b5060_a_line_that_is_bad_for_every_guard_changes_none() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 24, ..ClusterSpec::default() });
        let client = cluster.client(Lane::Reader).await;
        sleep(30 * SECOND).await;
        let me = client.machine.id();
        let _far = world.tap(move |packet| {
            if packet.from == me || packet.to == me {
                packet.delay = SECOND * 7 / 4;
            }
        });
        sleep(240 * SECOND).await;
        let changes = client.carrier().guard_changes();
        assert!(changes == GuardChanges::default(), "B5060: {changes:?}");
    });
}
