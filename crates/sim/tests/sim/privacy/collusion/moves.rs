//! What servers learn when a visit's spare legs go on through a second guard.

use std::collections::BTreeSet;

use rand::Rng;
use shelf_circuit::tether;
use shelf_net::{lane::Lane, link::frame::Kind, roster::House};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, world::MachineId};
use tokio::time::sleep;

use super::sightings::{Log, Seen};
use crate::privacy::{MS, SECOND, contains};

/// What one visitor's change of guard has shown.
struct Move {
    /// Ushers and middles that have had any of its legs.
    ushers: usize,
    middles: usize,
    /// Whether the new guard, and whether an usher, has seen a middle's id or signature.
    has_middle: [bool; 2],
    /// Whether the old guard, and whether an usher, has seen a name that a leg was resumed under.
    has_name: [bool; 2],
}

fn play(seed: u64) -> Move {
    World::run(seed, async |world| {
        let spec = ClusterSpec { servers: 90, seed_stripes: 0, slots: 4, ..ClusterSpec::default() };
        let (cluster, log) = (Cluster::start(&world, spec), Log::start(&world));
        world.set_conditions(Conditions { delay: 36 * MS, ..Conditions::default() });
        let client = cluster.visitor(world.machine(None), Lane::Pocket, None, world.rng().random());
        sleep(15 * SECOND).await;
        let guard = || &cluster.server(&client.carrier().visit_circuits()[0].path()[0]).machine;
        let old = guard().id();
        guard().pause();
        sleep(10 * SECOND).await;
        let new = guard().id();

        let frames = log.take();
        let reached = |house| {
            let is_reached = |id: &MachineId| {
                let is_next = |it: &Seen| it.ends[0] != client.machine.id() && it.ends[1] == *id;
                frames.iter().any(|it| it.kind == Kind::Create && is_next(it))
            };
            BTreeSet::from_iter(cluster.house(house).map(|it| it.machine.id()).filter(is_reached))
        };
        let [ushers, middles] = [House::Guard, House::Middle].map(reached);
        let ids = cluster.house(House::Middle).map(|it| it.id().as_bytes().to_vec());
        let replies =
            frames.iter().filter(|it| it.kind == Kind::Created && middles.contains(&it.ends[1]));
        let signatures = replies.map(|it| it.body[it.body.len() - 32..].to_vec());
        let marks = Vec::from_iter(ids.chain(signatures));
        let requests =
            frames.iter().filter(|it| it.kind == Kind::Resume && it.is_up && it.ends[0] == new);
        let names = Vec::from_iter(requests.map(|it| tether::name_in(&it.body).unwrap().to_vec()));
        // A guard that was one of the ushers has seen its middle as such.
        let has_seen = |spy: &MachineId, secrets: &[Vec<u8>]| {
            let own = frames.iter().filter(|it| it.ends.contains(spy));
            own.into_iter().any(|it| secrets.iter().any(|secret| contains(&it.body, secret)))
        };
        let by_an_usher = |secrets: &[Vec<u8>]| ushers.iter().any(|it| has_seen(it, secrets));
        Move {
            ushers: ushers.len(),
            middles: middles.len(),
            has_middle: [!ushers.contains(&new) && has_seen(&new, &marks), by_an_usher(&marks)],
            has_name: [has_seen(&old, &names), by_an_usher(&names)],
        }
    })
}

/// With new legs behind the second guard, about six ushers and six middles saw the visitor.
#[test]
fn a_change_of_guard_shows_no_guard_a_middle_and_a_visitor_to_no_more_relays() {
    let moves = crate::in_parallel(1..=8, |seed| play(*seed));
    let relays = Vec::from_iter(moves.iter().map(|it| [it.ushers, it.middles]));
    println!("ushers and middles: {relays:?}");
    assert!(relays.iter().flatten().all(|count| *count <= 3));
    for Move { has_middle, has_name, .. } in moves {
        assert_eq!([has_middle, has_name], [[false, true]; 2], "the ushers are the control");
    }
}
