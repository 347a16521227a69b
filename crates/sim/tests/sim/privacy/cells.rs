//! A relay writes a mark into a cell, for a friend further along to find.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::Rng;
use shelf_net::{
    host::Purpose,
    lane::{Direction, Lane},
    link::frame::{self, Deframer, Kind},
    roster::House,
};
use shelf_sim::{
    Cluster, ClusterSpec, Packet, World,
    world::{MachineId, Tap},
};
use tokio::time::sleep;

use super::{SECOND, client, contains};

const MARK: &[u8] = b"a mark for a friend";
const CLIENT: usize = 0;
const GUARD: usize = 1;
const MIDDLE: usize = 2;
const COURIER: usize = 3;

/// Places on the circuit, from `CLIENT` to `COURIER`.
#[derive(Debug, PartialEq, Eq)]
struct Outcome {
    saw_mark: BTreeSet<usize>,
    ended_it: Option<usize>,
}

/// Marks the next cell that goes from `path[from]` to `path[to]`.
fn mark_once(world: &World, path: [MachineId; 4], from: usize, to: usize) -> Tap {
    let direction = if to > from { Direction::Up } else { Direction::Down };
    let layers = if from.max(to) == COURIER { 1 } else { 2 };
    let header = frame::header(Kind::Cell, 0, Lane::Reader.cell_bytes(direction, layers));
    let mut done = false;
    world.tap(move |packet| {
        let is_cell = |bytes: &[u8]| bytes[0] == header[0] && bytes[3..6] == header[3..];
        if !done
            && (packet.from, packet.to) == (path[from], path[to])
            && packet.purpose != Some(Purpose::Calls)
            && let Some(at) = packet.bytes.windows(header.len() + MARK.len()).position(is_cell)
        {
            packet.bytes[at + header.len()..][..MARK.len()].copy_from_slice(MARK);
            done = true;
        }
    })
}

/// Notes who sends each `Close` of a leg.
fn watch_closes(
    world: &World,
    closers: Arc<Mutex<Vec<MachineId>>>,
    couriers: Vec<MachineId>,
) -> Tap {
    let mut links = BTreeMap::new();
    world.tap(move |packet: &mut Packet| {
        if packet.purpose == Some(Purpose::Calls) {
            return;
        }
        let is_tails = couriers.contains(&packet.from) || couriers.contains(&packet.to);
        let way = (packet.connection, packet.from_dialler);
        let lane_bytes = usize::from(packet.from_dialler && !links.contains_key(&way));
        let frames = links.entry(way).or_insert_with(|| Deframer::new(1 << 20));
        frames.extend(&packet.bytes[lane_bytes..]);
        while let Some(frame) = frames.next_frame().unwrap() {
            // Tails end on their beats anyway.
            let is_early = frame.kind == Kind::Close && !is_tails;
            closers.lock().extend(is_early.then_some(packet.from));
        }
    })
}

/// Each of `marks` alters one cell on one hop, during a fetch.
fn alter(seed: u64, marks: &[(usize, usize)]) -> Outcome {
    World::run(seed, async |world| {
        let closers = Arc::default();
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let couriers = cluster.house(House::Courier).map(|it| it.machine.id()).collect();
        let _closes = watch_closes(&world, Arc::clone(&closers), couriers);
        let content = world.random_bytes(200_000);
        let key = cluster.publish(&content).await.unwrap();
        let (machine, reader) = client(&cluster, Lane::Reader, world.rng().random(), None);
        sleep(30 * SECOND).await;
        let hops =
            reader.carrier().long_lived()[0].path().map(|id| cluster.server(&id).machine.id());
        let path = [machine.id(), hops[0], hops[1], hops[2]];
        closers.lock().clear();

        let _marks: Vec<_> = marks.iter().map(|(a, b)| mark_once(&world, path, *a, *b)).collect();
        let marked = world.record(|packet| contains(&packet.bytes, MARK));
        assert_eq!(reader.fetch_bytes(&key).await.unwrap(), content);
        let place = |id| path.iter().position(|hop| *hop == id).expect("it stays on the circuit");
        Outcome {
            saw_mark: marked.take().iter().map(|packet| place(packet.to)).collect(),
            ended_it: closers.lock().first().copied().map(place),
        }
    })
}

/// The hop next to the marker gets the bytes, but the two share a connection anyway.
#[test]
fn an_altered_cell_ends_its_circuit_and_marks_no_further_server() {
    for (from, to, saw_mark, ended_it) in [
        (GUARD, MIDDLE, &[MIDDLE][..], MIDDLE),
        (COURIER, MIDDLE, &[MIDDLE], CLIENT),
        (MIDDLE, GUARD, &[GUARD, CLIENT], CLIENT),
        (GUARD, CLIENT, &[CLIENT], CLIENT),
    ] {
        let expected =
            Outcome { saw_mark: saw_mark.iter().copied().collect(), ended_it: Some(ended_it) };
        assert_eq!(alter(from as u64, &[(from, to)]), expected, "from {from} to {to}");
    }
    // The courier takes it for noise, so that no gap shows that a client has left.
    let unmarked = alter(2, &[(MIDDLE, COURIER)]);
    assert_eq!(unmarked.saw_mark, [COURIER].into());
    assert_eq!(alter(4, &[]), Outcome { saw_mark: BTreeSet::new(), ended_it: None });
}

/// The control: a middle that passes the mark on, as a layer with no tag would.
#[test]
fn a_mark_that_crosses_the_middle_is_caught() {
    assert!(alter(5, &[(COURIER, MIDDLE), (MIDDLE, GUARD)]).saw_mark.contains(&GUARD));
}
