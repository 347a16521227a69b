//! Admitting many servers costs each steward time and writes in proportion to their number.

use std::time::Instant;

use shelf_net::{
    identity::{Contact, Identity, ServerId},
    roster::House,
};

use super::{council::*, *};

/// Has every steward admit `count` servers, `at_once` in each order. Returns the most that the first
/// steward's journal held.
async fn admit(world: &World, count: usize, at_once: usize) -> usize {
    let cluster = founded(world, 3).await;
    let member = |index: usize| {
        let id = ServerId::of(&Identity::from_seed(*blake3::hash(&index.to_le_bytes()).as_bytes()));
        let contact = Contact { id, ..cluster.servers[12].member.contact };
        Order::Admit(Member::new(contact, House::ALL[index % 3], [1; 8]))
    };
    let (started, mut most) = (Instant::now(), 0);
    for orders in Vec::from_iter((0..count).map(member)).chunks(at_once) {
        for steward in &cluster.stewards {
            let (running, orders) = (steward.steward(), orders.to_vec());
            let outcomes = steward.machine.spawn(async move { running.orders(orders).await }).await;
            assert!(outcomes.unwrap().unwrap().iter().all(Result::is_ok));
            most = most.max(cluster.stewards[0].journal.lock().len());
        }
    }
    sleep(2 * SPREAD).await;
    let directory = cluster.servers[0].directory();
    // None of them runs, so none is ever used.
    assert_eq!((directory.table().listings().count(), directory.current().len()), (9 + count, 9));
    println!("{count} by {at_once}: {:.1?}, a journal of {most} bytes", started.elapsed());
    most
}

#[test]
fn a_stewards_journal_grows_by_under_a_kilobyte_for_each_server() {
    World::run(1, async |world| assert!(admit(&world, 600, 300).await < 600 * 1000));
}

#[test]
#[ignore = "the full-size run that journal/decisions-recorded-once.md quotes"]
fn three_thousand_servers_are_admitted() {
    for (count, at_once) in [(1000, 100), (3000, 100), (3000, 3000)] {
        World::run(1, async move |world| {
            assert!(admit(&world, count, at_once).await < count * 1000)
        });
    }
}
