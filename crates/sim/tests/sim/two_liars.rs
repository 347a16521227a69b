//! Two lying couriers cost time, and no more than they must.

use std::{future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    lane::Lane,
};
use shelf_sim::{Cluster, ClusterSpec, World, scenario::CourierLie};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

fn refuse_everything(cluster: &Cluster, courier: &ServerId) {
    let lie = |_, _| ready(Err(Refusal::BadPass)).boxed();
    cluster.server(courier).set_courier_lie(Some(Arc::new(lie)));
}

#[test]
fn a_read_reaches_the_third_courier_whichever_it_is() {
    for liar in 0..2 {
        World::run(1, async |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
            let key = cluster.publish(&"memo".into()).await.unwrap();
            let client = cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]);
            sleep(10 * SECOND).await;
            let fast = || client.carrier().visit_circuits()[0].courier();
            let steady = client.carrier().couriers();
            while steady.contains(&fast()) {
                sleep(SECOND).await;
            }
            let fast = fast();
            [fast, steady[liar]].iter().for_each(|id| refuse_everything(&cluster, id));
            let fetched = timeout(10 * SECOND, client.fetch_bytes(&key)).await;
            assert_eq!(fetched.unwrap().unwrap(), "memo");
        });
    }
}

#[test]
fn b451_a_publish_outlasts_a_courier_that_cheats_and_one_that_dawdles() {
    crate::in_parallel(0..8, |seed| {
        World::run(*seed, async |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
            let client = cluster.client_on(world.machine(None), Lane::Desk);
            let paths = client.paths_through(cluster.server(&client.carrier().guards()[0]));
            let mut lies = [CourierLie::CheatsPublishers, CourierLie::Dawdles];
            lies.rotate_left(*seed as usize % 2);
            for (lie, path) in lies.into_iter().zip(paths) {
                lie.start(cluster.server(&path.courier));
            }
            let content = world.random_bytes(300_000);
            let key = client.publish_bytes("memo", content.clone()).await.expect("B451");
            println!("b451 {seed}: {:?}", world.elapsed());
            assert!(cluster.fetch(&key).await.unwrap() == content);
        })
    });
}

#[test]
fn b451_made_up_names_leave_time_for_the_next_courier() {
    World::run(40, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 15, ..ClusterSpec::default() });
        let client = cluster.client(Lane::Desk).await;
        sleep(20 * SECOND).await;
        let lies = [CourierLie::CheatsPublishers, CourierLie::Dawdles];
        for (lie, courier) in lies.into_iter().zip(client.carrier().couriers()) {
            lie.start(cluster.server(&courier));
        }
        client.publish_bytes("memo", world.random_bytes(1_200_000)).await.unwrap();
    });
}

#[test]
fn a_read_that_is_asked_again_is_not_tied_to_a_courier_that_dawdles() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let content = world.random_bytes(200_000);
        let key = cluster.publish(&content).await.unwrap();
        let client = cluster.client(Lane::Reader).await;
        let (long, short) = (client.carrier().long_lived(), client.carrier().short_lived());
        cluster.server(&long[0].courier()).set_courier_lie(Some(Arc::new(|honest, errand| {
            sleep(12 * SECOND).then(async move |()| honest.answer(errand).await).boxed()
        })));
        cluster.server(&short[0].courier()).set_courier_lie(Some(Arc::new(|honest, errand| {
            // The head, in the first column, is left alone.
            let spoils = matches!(errand, Errand::Read { column: 1.., .. });
            let spoil = move |bytes: Bytes| bytes.iter().map(|it| it ^ u8::from(spoils)).collect();
            async move { honest.answer(errand).await.map(spoil) }.boxed()
        })));
        let fetched = timeout(40 * SECOND, client.fetch_bytes(&key)).await;
        assert!(fetched.unwrap().unwrap() == content);
    });
}

#[test]
fn a_pass_that_the_roster_accepts_is_not_given_up_on_their_word() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let client = cluster.client(Lane::Desk).await;
        // So that the publish needs no reads, and gets as far as offering its pass.
        sleep(10 * SECOND).await;
        client.carrier().couriers().iter().for_each(|id| refuse_everything(&cluster, id));
        client.publish_bytes("file", "memo".into()).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "K14:")]
fn known_bug_k14_a_pocket_fetch_outlasts_two_couriers_that_refuse_on_purpose() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let key = cluster.publish(&"memo".into()).await.unwrap();
        let client = cluster.client(Lane::Pocket).await;
        client.carrier().couriers().iter().for_each(|id| refuse_everything(&cluster, id));
        let fetched = timeout(60 * SECOND, client.fetch_bytes(&key)).await;
        assert!(fetched.is_ok_and(|it| it.is_ok()), "K14: the file did not come within 60 s");
    });
}
