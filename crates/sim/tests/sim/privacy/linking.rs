//! A courier that has two files' keys tries to tell that one visitor read both.
//!
//! It can when both come over one tail, so this is what longer tails would cost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::Rng;
use shelf_net::{errand::Errand, roster::House};
use shelf_sim::{ClusterSpec, Conditions, World};
use tokio::time::sleep;

use super::*;

const PAIRS: usize = 6;
/// From one file's arrival until the reader asks for the next.
const PAUSE: Duration = Duration::from_secs(4);

/// How many of the pairs of files had a tail in common.
fn linked_pairs(visits: bool) -> usize {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let mut keys = Vec::new();
        for _ in 0..2 {
            keys.push(cluster.publish(&world.random_bytes(20_000)).await.unwrap());
        }
        world.set_conditions(Conditions { delay: 36 * MS, ..Conditions::default() });
        let readers = Arc::new(Mutex::new(BTreeSet::new()));
        for courier in cluster.house(House::Courier) {
            let (readers, id) = (readers.clone(), courier.id());
            courier.set_onlooker(Arc::new(move |errand, answer| {
                if let (Errand::Read { .. }, None) = (errand, answer) {
                    readers.lock().insert(id);
                }
            }));
        }
        let client = match visits {
            true => cluster.visitor(world.machine(None), Lane::Reader, None, world.rng().random()),
            false => cluster.start_client(world.machine(None), Lane::Reader, None),
        };
        client.ready().await;
        let carrier = client.carrier();
        let running = || match visits {
            true => carrier.visit_circuits(),
            false => [carrier.short_lived(), carrier.long_lived()].concat(),
        };
        // The tails that ran during a fetch, and whose couriers were asked for it.
        let tails_of = async |key: &FileKey| {
            let mut tails = BTreeMap::new();
            let watch = async {
                loop {
                    tails.extend(running().iter().map(|it| (it.serial(), it.courier())));
                    sleep(20 * MS).await;
                }
            };
            readers.lock().clear();
            tokio::select! { biased; () = watch => {} file = client.fetch_bytes(key) => drop(file.unwrap()) }
            tails.retain(|_, courier| readers.lock().contains(courier));
            assert!(!tails.is_empty());
            BTreeSet::from_iter(tails.into_keys())
        };
        let (mut earlier, mut linked) = (tails_of(&keys[0]).await, 0);
        for key in keys.iter().cycle().skip(1).take(PAIRS) {
            sleep(PAUSE).await;
            let later = tails_of(key).await;
            linked += usize::from(!earlier.is_disjoint(&later));
            earlier = later;
        }
        linked
    })
}

#[test]
fn no_courier_links_two_files_that_a_visitor_reads_four_seconds_apart() {
    assert_eq!(linked_pairs(true), 0);
}

/// A new steady reader's tails last 12 to 18 s.
#[test]
fn with_longer_tails_it_links_most() {
    let linked = linked_pairs(false);
    println!("{linked} of {PAIRS}");
    assert!(linked > PAIRS / 2);
}
