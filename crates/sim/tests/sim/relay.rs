//! What one misbehaving client or relay can do to the links that others depend on.

use std::{collections::BTreeSet, time::Duration};

use shelf_circuit::{message::HANDSHAKE_BYTES_MAX, onion::Handshake};
use shelf_format::Pass;
use shelf_net::{
    host::{Purpose, Stream},
    identity::ServerId,
    lane::{Direction, Lane},
    link::frame::{self, CircuitId, Deframer, Kind},
    roster::House,
};
use shelf_server::steward::Order;
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::SimClient,
    world::{Conditions, Packet, Recording, Tap},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, sink},
    time::{sleep, timeout},
};

const SECOND: Duration = Duration::from_secs(1);
/// Every number that a lone client's circuits get on a relay link in these tests.
const CIRCUITS: std::ops::RangeInclusive<CircuitId> = 1..=4;

fn frame(kind: Kind, circuit: CircuitId, body: &[u8]) -> Vec<u8> {
    [&frame::header(kind, circuit, body.len())[..], body].concat()
}

async fn settled_reader(world: &World) -> (Cluster, SimClient) {
    let cluster = Cluster::start(world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
    let client = cluster.reader();
    sleep(10 * SECOND).await;
    (cluster, client)
}

/// Has the middle of `path` slip `bytes` in between two frames to its guard, once.
fn inject(cluster: &Cluster, [guard, middle, _]: [ServerId; 3], bytes: Vec<u8>) -> Tap {
    let (from, to) = (cluster.server(&middle).machine.id(), cluster.server(&guard).machine.id());
    let mut bytes = Some(bytes);
    cluster.world.tap(move |packet| {
        let is_chosen = (packet.from, packet.to) == (from, to);
        if is_chosen && is_relayed(packet) && packet.bytes.ends_with(&[0; 8]) {
            packet.bytes.extend(bytes.take().unwrap_or_default());
        }
    })
}

fn is_relayed(packet: &Packet) -> bool {
    packet.purpose == Some(Purpose::RelayLink)
}

fn connections(recording: &Recording) -> usize {
    recording.take().iter().map(|packet| packet.connection).collect::<BTreeSet<_>>().len()
}

/// A reader's link to the first guard, with no client behind it.
async fn bare_link(cluster: &Cluster) -> Box<dyn Stream> {
    let guard = cluster.servers[House::Guard.index()].machine.contact();
    let host = cluster.world.machine(None).host();
    let mut link = host.dial(&guard, Purpose::ClientLink).await.unwrap();
    link.write_u8(Lane::Reader as u8).await.unwrap();
    link
}

fn create(cluster: &Cluster, circuit: CircuitId) -> Vec<u8> {
    let middle = cluster.servers[House::Middle.index()].id();
    let handshake = Handshake::start(middle.0, Lane::Reader as u8);
    frame(Kind::Create, circuit, &[middle.as_bytes(), handshake.share()].concat())
}

#[test]
fn a_flood_from_a_middle_costs_only_its_own_circuit() {
    let cell = vec![1; Lane::Reader.cell_bytes(Direction::Down, 2)];
    for (kind, body, count) in [(Kind::Cell, cell, 45), (Kind::Stalled, vec![0], 50_000)] {
        World::run(1, async |world| {
            let (cluster, client) = settled_reader(&world).await;
            let [hostile, honest] = client.carrier().paths()[..] else { panic!("two circuits") };
            let flood = CIRCUITS.flat_map(|circuit| frame(kind, circuit, &body).repeat(count));
            let _tap = inject(&cluster, hostile, flood.collect());
            sleep(5 * SECOND).await;
            let paths = client.carrier().paths();
            assert!(paths.contains(&honest) && paths.len() == 2, "after a flood of {kind:?}");
        });
    }
}

#[test]
fn a_guard_passes_on_no_oversized_handshake() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let _tap = world.tap(|packet| {
            if is_relayed(packet) && !packet.from_dialler {
                packet.bytes = frame(Kind::Created, 1, &[1; 40_000]);
            }
        });
        let mut link = bare_link(&cluster).await;
        link.write_all(&create(&cluster, 1)).await.unwrap();
        let mut received = vec![0; 4000];
        timeout(10 * SECOND, link.read_exact(&mut received)).await.unwrap().unwrap();
        let (mut main, mut bulk) = (Deframer::new(4000), Deframer::new(HANDSHAKE_BYTES_MAX));
        main.extend(&received);
        while let Some(frame) = main.next_frame().unwrap() {
            bulk.extend(if frame.kind == Kind::Bulk { frame.body } else { &[] });
        }
        assert!(bulk.next_frame().is_ok());
    });
}

#[test]
fn a_client_cannot_end_a_relay_link_with_an_oversized_handshake() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let relayed = world.record(is_relayed);
        let mut link = bare_link(&cluster).await;
        let extend = frame(Kind::Note, 1, &[1; HANDSHAKE_BYTES_MAX + 1]);
        for bytes in [create(&cluster, 1), extend, create(&cluster, 2)] {
            link.write_all(&bytes).await.unwrap();
            sleep(SECOND).await;
        }
        assert_eq!(connections(&relayed), 1);
    });
}

#[test]
fn a_client_that_sends_far_above_its_lane_is_cut_off() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let mut link = bare_link(&cluster).await;
        let _ = link.write_all(&vec![0; 1 << 20]).await;
        assert!(timeout(SECOND, copy(&mut link, &mut sink())).await.is_ok());
    });
}

#[test]
fn handshake_replies_do_not_pile_up_for_a_client_that_orders_too_many() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (mut replies, mut link) = tokio::io::split(bare_link(&cluster).await);
        let order = async {
            for circuit in 1..500 {
                link.write_all(&create(&cluster, circuit)).await?;
                sleep(SECOND / 2).await;
                link.write_all(&frame(Kind::Close, circuit, &[0])).await?;
            }
            std::io::Result::Ok(())
        };
        let mut sink = sink();
        tokio::select! {
            biased;
            _ = copy(&mut replies, &mut sink) => {}
            outcome = order => assert!(outcome.is_err(), "the guard has queued 400 KB"),
        }
    });
}

#[test]
fn a_burst_of_handshakes_does_not_end_an_idle_relay_link() {
    World::run(1, async |world| {
        world.set_conditions(Conditions { delay: SECOND / 10, ..Conditions::default() });
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let relayed = world.record(is_relayed);
        let mut link = bare_link(&cluster).await;
        link.write_all(&create(&cluster, 1)).await.unwrap();
        sleep(2 * SECOND).await;
        for circuit in 2..25 {
            for bytes in [create(&cluster, circuit), frame(Kind::Close, circuit, &[0])] {
                link.write_all(&bytes).await.unwrap();
                sleep(Duration::from_millis(2)).await;
            }
        }
        sleep(2 * SECOND).await;
        link.write_all(&create(&cluster, 30)).await.unwrap();
        sleep(2 * SECOND).await;
        assert_eq!(connections(&relayed), 1);
    });
}

#[test]
fn a_long_roster_update_holds_up_no_handshake() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        sleep(3 * SECOND).await;
        let keys: Vec<_> = (0..=255).map(|seed| Pass::from_seed([seed; 32]).key()).collect();
        for key in keys {
            assert_eq!(cluster.order(Order::AcceptPass { key, replace: false }).await, 3);
        }
        sleep(3 * SECOND).await;
        let client = cluster.reader();
        sleep(20 * SECOND).await;
        // Only a warm link whose circuits are already built can take over this quickly.
        let [guard, ..] = client.carrier().paths()[0];
        cluster.server(&guard).kill();
        sleep(SECOND).await;
        assert_eq!(client.carrier().status().circuits, 2);
        sleep(30 * SECOND).await;
        assert_eq!(client.carrier().directory().current().passes().count(), 257);
    });
}

#[test]
fn a_revoked_guard_loses_the_relay_links_that_it_has() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [guard, middle, ..] = &cluster.servers[..] else { panic!("12 servers") };
        let host = guard.machine.host();
        let mut link = host.dial(&middle.machine.contact(), Purpose::RelayLink).await.unwrap();
        let mut lasts = async |seconds| {
            for _ in 0..seconds {
                link.write_u8(Lane::Reader as u8).await?;
                sleep(SECOND).await;
            }
            std::io::Result::Ok(())
        };
        assert!(lasts(5).await.is_ok());
        assert_eq!(cluster.order(Order::Revoke(guard.id())).await, 3);
        assert!(lasts(5).await.is_err());
    });
}

#[test]
fn frozen_clients_share_one_bound_and_cost_the_others_nothing() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 9, ..ClusterSpec::default() });
        let start = |lane| cluster.start_client(world.machine(None), lane, None);
        let (awake, frozen) =
            ([Lane::Reader, Lane::Newsroom].map(start), [Lane::Newsroom; 40].map(start));
        for client in awake.iter().chain(&frozen) {
            client.carrier().ready().await;
        }
        sleep(SECOND).await;
        let paths = || awake.each_ref().map(|it| it.carrier().paths());
        let (before, mut most) = (paths(), 0.0_f64);
        frozen.iter().for_each(|it| it.machine.pause());
        for _ in 0..50 {
            sleep(SECOND / 10).await;
            let queued = cluster.house(House::Guard).map(|it| it.metric("relay_queued_bytes"));
            most = queued.fold(most, f64::max);
        }
        println!("a guard queued {:.0} MB at most", most / 1e6);
        assert!((40e6..=(64 << 20).into()).contains(&most));
        assert_eq!(paths(), before);
    });
}
