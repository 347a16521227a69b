//! A visit's paths. Its middle follows from the client's secret, and not from whose handshake ends first (R7).

use std::collections::BTreeSet;

use futures::future::join_all;
use shelf_client::carrier::paths;
use shelf_net::identity::ServerId;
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
                let circuits = client.carrier().visit_circuits();
                assert_eq!(circuits.len(), 2);
                chosen.insert(BTreeSet::from_iter(circuits.iter().map(|it| it.path()[1])));
                client.machine.kill();
            }
            assert_eq!(chosen.len(), 1, "{lane}");
        }
    });
}

#[test]
fn a_visit_keeps_one_middle_and_draws_from_whole_houses_and_guards_and_paths_span_zones() {
    World::run(2, async |world| {
        let plan = ClusterSpec { servers: 108, zones: Some(3), ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let roster = cluster.servers[0].directory().current();
        for secret in 0..=u8::MAX {
            let guards = paths::renewed(&[], &[secret; 32], &roster, Lane::Reader);
            let zones = guards[..3].iter().map(|it| roster.member(&it.contact.id).unwrap().zone);
            assert!(Vec::from_iter(zones).windows(2).any(|pair| pair[0] != pair[1]), "{secret}");
        }
        let visitors = join_all([(); 8].map(|()| visit(&cluster, Lane::Pocket))).await;
        let mut seen = [(); 8].map(|()| BTreeSet::new());
        let is_apart = |[guard, _, courier]: &[ServerId; 3]| {
            !roster.member(guard).unwrap().shares_zone(roster.member(courier).unwrap())
        };
        for _ in 0..30 {
            for (paths, visitor) in seen.iter_mut().zip(&visitors) {
                paths.extend(visitor.carrier().visit_circuits().iter().map(|it| it.path()));
                assert!(visitor.carrier().paths().iter().all(is_apart));
            }
            sleep(seconds(2.0)).await;
        }
        let is_neighbour = |from, to| roster.neighbours(&from).iter().any(|it| it.id() == to);
        for paths in &seen {
            assert_eq!(BTreeSet::from_iter(paths.iter().map(|path| path[1])).len(), 1);
            assert!(paths.iter().all(is_apart));
            assert!(paths.iter().any(|path| !is_neighbour(path[1], path[2])));
        }
        assert!(seen.iter().flatten().any(|path| !is_neighbour(path[0], path[1])));
    });
}
