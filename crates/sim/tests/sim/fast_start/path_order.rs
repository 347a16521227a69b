//! Which key circuits run follows from the paths, and not from whose handshake ends first (R7).

use std::collections::BTreeSet;

use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

#[test]
fn a_client_runs_the_same_key_circuits_however_the_relays_ticks_fall() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() });
        for lane in [Lane::Reader, Lane::Pocket] {
            let mut chosen = BTreeSet::new();
            for _ in 0..12 {
                let client = cluster.visitor(world.machine(None), lane, None, [1; 32]);
                sleep(seconds(world.rng().random_range(7.0..8.0))).await;
                let circuits = client.carrier().fast_circuits();
                assert_eq!(circuits.len(), Tier::first(lane).key_circuits());
                chosen.insert(BTreeSet::from_iter(circuits.iter().map(|it| it.path()[1])));
                client.machine.kill();
            }
            assert_eq!(chosen.len(), 1, "{lane}");
        }
    });
}
