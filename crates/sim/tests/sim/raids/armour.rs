//! The raid on a file that has armour, and no spare copies.

use rand::seq::SliceRandom;
use shelf_server::{Node, armour};
use shelf_sim::world::Conditions;

use super::*;

/// The fewest servers found that have every copy of nine columns of one root stripe.
fn cheapest(cluster: &Cluster, file: &File, copies: usize) -> BTreeSet<ServerId> {
    let (roster, mut rng, mut raids) =
        (cluster.servers[0].directory().current(), cluster.world.rng(), Vec::new());
    for stripe in file.root() {
        let places = |it| {
            BTreeSet::from_iter(armour::places(roster.ring(), it, copies).iter().map(|it| it.id()))
        };
        let columns = Vec::from_iter(addresses(stripe).map(places));
        for _ in 0..200 {
            let (mut left, mut taken) = (Vec::from_iter(&columns), BTreeSet::new());
            left.shuffle(&mut rng);
            for _ in 0..FATAL {
                left.sort_by_cached_key(|it| it.difference(&taken).count());
                taken.extend(left.remove(0));
            }
            raids.push(taken);
        }
    }
    raids.into_iter().min_by_key(BTreeSet::len).unwrap()
}

#[test]
#[ignore = "a full-size measurement"]
fn armour_holds_until_the_last_server_of_the_cheapest_raid() {
    for spared in [1, 0] {
        World::run(1, async |world| {
            world.set_conditions(Conditions {
                delay: Duration::from_millis(36),
                ..Conditions::default()
            });
            let cluster = Cluster::start(&world, ClusterSpec { slots: 12, ..spec(3000) });
            let file = File::publish(&cluster, 100_000).await;
            for store in working(&cluster).map(SimServer::store) {
                store
                    .spare_positions(.., usize::MAX)
                    .into_iter()
                    .for_each(|it| store.remove_spare(it));
            }
            let (server, began) = (&cluster.servers[2], world.elapsed());
            let node = Node::new(
                server.machine.host(),
                server.identity.clone(),
                server.directory(),
                cluster.plan.limits,
            );
            let copies = join_all(file.root().map(|it| armour::put_on(&node, it))).await;
            println!("{copies:?} copies in {:.1?}", world.elapsed() - began);
            for copies in [3, 34, 38, 40, 42] {
                println!("{copies} copies: {} servers", cheapest(&cluster, &file, copies).len());
            }
            let raid = cheapest(&cluster, &file, armour::COPIES);
            freeze(&cluster, &raid.iter().copied().skip(spared).collect());
            let wait = file.wait(&cluster).await;
            println!("{} taken: {wait:.1?}", raid.len() - spared);
            assert_eq!(wait.is_some(), spared > 0);
        });
    }
}
