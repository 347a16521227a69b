//! A visit whose usher or middle fails goes on at once, on spares that share neither (B3021).

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use shelf_client::carrier::paths::{self, Path};
use shelf_net::{host::Purpose, lane::Direction, roster::House};
use shelf_sim::{
    ClusterSpec,
    cluster::SimServer,
    world::{MachineId, Tap},
};
use tokio::time::sleep;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Hop {
    Usher,
    Middle,
}

/// A lone visitor, and the relays that its cells pass.
struct Watched {
    cluster: Cluster,
    client: SimClient,
    document: Document,
    /// The usher and the middle of the latest cell.
    relays: Arc<Mutex<Vec<MachineId>>>,
    _tap: Tap,
}

impl Watched {
    async fn start(world: &World) -> Self {
        let cluster = Cluster::start(world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let document = Document::publish(&cluster, 10_000).await;
        go_wide(world);
        let [guards, middles] = [House::Guard, House::Middle]
            .map(|house| Vec::from_iter(cluster.house(house).map(|it| it.machine.id())));
        let relays = Arc::<Mutex<Vec<_>>>::default();
        let seen = relays.clone();
        let tap = world.tap(move |packet| {
            if packet.purpose == Some(Purpose::RelayLink)
                && packet.bytes.len() >= Lane::Jog.payload_bytes(Direction::Down)
                && middles.contains(&packet.from)
                && guards.contains(&packet.to)
            {
                *seen.lock() = vec![packet.to, packet.from];
            }
        });
        let client = visit(&cluster, Lane::Reader).await;
        Self { cluster, client, document, relays, _tap: tap }
    }

    fn relay(&self, hop: Hop) -> &SimServer {
        let machine = self.relays.lock()[hop as usize];
        self.cluster.servers.iter().find(|it| it.machine.id() == machine).unwrap()
    }

    /// Restarts every other usher.
    fn end_spares(&self) {
        let kept =
            [self.client.carrier().visit_circuits()[0].path()[0], self.relay(Hop::Usher).id()];
        for usher in self.cluster.house(House::Guard).filter(|it| !kept.contains(&it.id())) {
            usher.kill();
            usher.restart();
        }
    }

    /// Has `hop` fail for six seconds, and returns how long a fetch that begins then takes.
    async fn wait_through(&self, hop: Hop, is_frozen: bool) -> Duration {
        let server = self.relay(hop);
        if is_frozen {
            server.machine.pause()
        } else {
            server.kill()
        }
        let (wait, ()) = tokio::join!(self.document.wait(&self.client), sleep(seconds(6.0)));
        if is_frozen {
            server.machine.resume()
        } else {
            server.restart()
        }
        wait
    }
}

const FAULTS: [(Hop, bool); 4] =
    [(Hop::Usher, true), (Hop::Middle, true), (Hop::Usher, false), (Hop::Middle, false)];

/// A calm fetch takes 0.7 s, and noticing a frozen relay 0.4 s. A beat would add up to 3 s.
#[test]
fn b3021_whichever_spares_were_lost_before_a_failure_costs_one_round_trip() {
    let cases = (1..=2).flat_map(|seed| FAULTS.map(|fault| (seed, fault)));
    let waits = crate::in_parallel(cases, |&(seed, (hop, is_frozen))| {
        World::run(seed, async |world| {
            let visitor = Watched::start(&world).await;
            // So that no step of the timetable comes in between.
            while step(&visitor.client) != Some(Lane::Jog) {
                sleep(seconds(1.0)).await;
            }
            let mut waits = Vec::new();
            for earlier_losses in [2, 0, 3, 1] {
                for _ in 0..earlier_losses {
                    sleep(seconds(6.0)).await;
                    visitor.end_spares();
                }
                sleep(seconds(14.0)).await;
                waits.push(visitor.wait_through(hop, is_frozen).await);
            }
            waits
        })
    });
    println!("{waits:.2?}");
    assert!(waits.iter().flatten().all(|it| *it < seconds(1.5)), "{waits:.2?}");
}

/// It orders its first standbys a while after its first tails, so that they do not date its start.
#[test]
fn b3021_before_it_has_standbys_a_failure_costs_one_handshake_more() {
    let cases = (1..=3).flat_map(|seed| FAULTS.map(|fault| (seed, fault)));
    let waits = crate::in_parallel(cases, |&(seed, (hop, is_frozen))| {
        World::run(seed, async |world| {
            let visitor = Watched::start(&world).await;
            // Until a first tail has brought cells, the next must begin on a beat too.
            visitor.document.wait(&visitor.client).await;
            visitor.wait_through(hop, is_frozen).await
        })
    });
    println!("{waits:.2?}");
    assert!(waits.iter().all(|it| *it < seconds(2.5)), "{waits:.2?}");
}

/// Each of its ushers and middles in turn is the last. A handshake takes half a second to go up.
#[test]
fn a_pocket_visit_with_one_path_left_builds_that_before_it_tries_dead_ones_again() {
    let gaps = crate::in_parallel(0..9, |&survivor| {
        World::run(1, async |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
            go_wide(&world);
            let secret = [4; 32];
            let client = cluster.visitor(world.machine(None), Lane::Pocket, None, secret);
            sleep(seconds(20.0)).await;
            let roster = client.carrier().directory().current();
            let guard = paths::guards(&secret, &roster, Lane::Pocket)[0];
            let day = paths::day(&secret, client.carrier().host().unix_time());
            let all = paths::of_visit(&secret, &roster, &guard, day);
            let relays_of = |path: &Path| [path.usher.unwrap(), path.middle];
            let pairs = BTreeSet::from_iter(all.iter().map(relays_of));
            let kept = pairs.iter().cycle().nth(survivor).unwrap();
            let relays = BTreeSet::from_iter(pairs.iter().flatten());
            let doomed = relays.into_iter().filter(|id| !kept.contains(id));
            doomed.for_each(|id| cluster.server(id).kill());
            let began = Instant::now();
            sleep(seconds(1.0)).await;
            while client.carrier().visit_circuits().is_empty() {
                sleep(seconds(0.1)).await;
            }
            began.elapsed()
        })
    });
    assert!(gaps.iter().all(|it| *it < seconds(10.0)), "{gaps:.1?}");
}
