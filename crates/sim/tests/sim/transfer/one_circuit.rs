//! Publishing with a single circuit, whose courier must pass the second pick on to another.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_net::{
    errand::{Errand, Refusal},
    host::Purpose,
    lane::Lane,
    roster::House,
};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimClient, world::Tap};
use tokio::time::sleep;

/// A client for which only its long-lived circuit's path works, or only the other's.
async fn with_one_circuit(world: &World, is_long_lived: bool) -> (Cluster, SimClient) {
    let spec = ClusterSpec { servers: 30, seed_stripes: 24, ..ClusterSpec::default() };
    let cluster = Cluster::start(world, spec);
    let client = cluster.client(Lane::Desk).await;
    let carrier = client.carrier();
    let kept = if is_long_lived { carrier.long_lived() } else { carrier.short_lived() }[0].path();
    for guard in cluster.house(House::Guard) {
        for middle in cluster.house(House::Middle).filter(|it| [guard.id(), it.id()] != kept[..2]) {
            world.cut(&guard.machine, &middle.machine);
        }
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!((carrier.paths(), !carrier.long_lived().is_empty()), (vec![kept], is_long_lived));
    (cluster, client)
}

/// Has the client's middle reach no other courier.
fn keep_to_its_courier(cluster: &Cluster, client: &SimClient) -> Tap {
    let [_, middle, courier] =
        client.carrier().paths()[0].map(|id| cluster.server(&id).machine.id());
    cluster.world.tap(move |it| {
        let is_onward = it.purpose == Some(Purpose::RelayLink) && it.from_dialler;
        it.reset = is_onward && it.from == middle && it.to != courier;
    })
}

#[test]
fn a_publish_outruns_its_stock_on_either_circuit_alone() {
    for is_long_lived in [true, false] {
        World::run(1, async |world| {
            let (_cluster, client) = with_one_circuit(&world, is_long_lived).await;
            let content = world.random_bytes(3_000_000);
            let key = client.publish_bytes("file", content.clone()).await.unwrap();
            assert!(client.fetch_bytes(&key).await.unwrap() == content);
        });
    }
}

#[test]
fn a_second_courier_that_is_down_is_passed_over_but_the_first_gets_few_to_choose_from() {
    for down in [2, usize::MAX] {
        World::run(2, async |world| {
            let (cluster, client) = with_one_circuit(&world, true).await;
            let asked = Arc::new(Mutex::new(BTreeSet::new()));
            let _tap = keep_to_its_courier(&cluster, &client);
            let (first, refused) = (client.carrier().couriers()[0], asked.clone());
            cluster.server(&first).set_courier_lie(Some(Arc::new(move |honest, errand| {
                let mut refused = refused.lock();
                if let Errand::PickVia { courier, .. } = errand
                    && (refused.contains(&courier) || refused.len() < down)
                {
                    refused.insert(courier);
                    return ready(Err(Refusal::Unreachable)).boxed();
                }
                async move { honest.answer(errand).await }.boxed()
            })));
            let outcome = client.publish_bytes("file", world.random_bytes(3_000_000)).await;
            assert_eq!((outcome.is_ok(), asked.lock().len()), (down == 2, down.min(3)));
        });
    }
}

#[test]
fn a_lone_courier_gets_no_others_to_choose_from_by_ending_its_circuit() {
    World::run(2, async |world| {
        let (cluster, client) = with_one_circuit(&world, true).await;
        let asked = Arc::new(Mutex::new(BTreeSet::new()));
        let (first, refused) = (cluster.server(&client.carrier().couriers()[0]), asked.clone());
        first.set_courier_lie(Some(Arc::new(move |honest, errand| {
            if let Errand::PickVia { courier, .. } = errand {
                refused.lock().insert(courier);
                return ready(Err(Refusal::Unreachable)).boxed();
            }
            async move { honest.answer(errand).await }.boxed()
        })));
        let (mut circuits, _tap) = (BTreeSet::new(), keep_to_its_courier(&cluster, &client));
        for _ in 0..4 {
            assert!(client.publish_bytes("file", world.random_bytes(3_000_000)).await.is_err());
            assert_eq!(client.carrier().couriers(), [first.id()]);
            circuits.insert(client.carrier().long_lived()[0].serial());
            first.restart();
            sleep(Duration::from_secs(60)).await;
        }
        assert_eq!((circuits.len(), asked.lock().len()), (4, 3));
    });
}

#[test]
fn second_couriers_that_have_all_been_dropped_are_replaced() {
    World::run(2, async |world| {
        let (cluster, client) = with_one_circuit(&world, true).await;
        let asked = Arc::new(Mutex::new(BTreeSet::new()));
        let (first, refused) = (cluster.server(&client.carrier().couriers()[0]), asked.clone());
        first.set_courier_lie(Some(Arc::new(move |honest, errand| {
            if let Errand::PickVia { courier, .. } = errand {
                refused.lock().insert(courier);
                return ready(Err(Refusal::Unreachable)).boxed();
            }
            async move { honest.answer(errand).await }.boxed()
        })));
        let _tap = keep_to_its_courier(&cluster, &client);
        let publish = async || client.publish_bytes("file", world.random_bytes(3_000_000)).await;
        assert!(publish().await.is_err());
        first.set_courier_lie(None);
        asked.lock().iter().for_each(|it| cluster.server(it).kill());
        while client.carrier().directory().current().len() > 27 {
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(client.carrier().couriers(), [first.id()]);
        publish().await.unwrap();
    });
}
