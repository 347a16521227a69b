//! The cluster's verbs, over the real servers and stewards.

use std::time::Duration;

use shelf_client::carrier::Outage;
use shelf_format::COLUMNS;
use shelf_net::{
    host::{OTHER_VERSION, Purpose},
    lane::Lane,
    roster::House,
    rpc::{CallError, Peers},
};
use shelf_server::control::Inspect;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

#[test]
fn a_crashed_server_leaves_the_roster_and_returns_with_its_blocks() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let before = cluster.census();
        assert_eq!(before.copies(), cluster.plan.seed_stripes * COLUMNS * 3);
        let victim = cluster.house(House::Middle).next().unwrap();
        victim.kill();
        let observer = cluster.pick(1)[0];
        assert!(cluster.census().under_replicated() > 0);

        sleep(2 * cluster.plan.grace).await;
        assert!(observer.directory().current().member(&victim.id()).is_none());
        victim.restart();
        assert_eq!(cluster.census().under_replicated(), 0);
        sleep(cluster.plan.grace).await;
        assert!(observer.directory().current().member(&victim.id()).is_some());
    });
}

#[test]
fn a_client_that_was_left_with_one_courier_can_publish_once_others_return() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let client = cluster.client(Lane::Desk).await;
            let lost: Vec<_> = cluster.house(House::Courier).skip(1).collect();
            lost.iter().for_each(|courier| courier.kill());
            sleep(3 * cluster.plan.grace).await;
            assert_eq!(client.carrier().couriers().len(), 1);
            lost.iter().for_each(|courier| courier.restart());
            sleep(cluster.plan.grace).await;
            assert_eq!(client.carrier().couriers().len(), 2, "seed {seed}");
            client.publish_bytes("memo", world.random_bytes(1000)).await.unwrap();
        });
    }
}

#[test]
fn a_caller_of_another_version_is_told_so() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let host = cluster.servers[1].machine.host();
        for listener in [&cluster.servers[0].machine, &cluster.stewards[0].machine] {
            let others = |it: Purpose| [[it.version() - 1, it as u8], [it.version() + 1, it as u8]];
            for [version, purpose] in [Purpose::ClientLink, Purpose::Calls].map(others).concat() {
                let mut stream = host.platform().dial(&listener.contact()).await.unwrap();
                stream.write_all(&[version, purpose, 1, 2, 3]).await.unwrap();
                let mut reply = [0; OTHER_VERSION.len()];
                stream.read_exact(&mut reply).await.unwrap();
                assert_eq!(reply, OTHER_VERSION);
            }
        }
    });
}

#[test]
fn callers_and_clients_know_a_server_of_another_version() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        cluster.house(House::Guard).for_each(|guard| guard.restart_as_another_version());
        let caller = &cluster.servers[1];
        let peers = Peers::new(caller.machine.host(), caller.id());
        let guard = cluster.servers[0].machine.contact();
        let reply = peers.call(&guard, &Inspect, Duration::from_secs(5)).await;
        assert_eq!(reply.err(), Some(CallError::OtherVersion));

        let reader = cluster.reader();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(reader.carrier().status().outage, Some(Outage::OtherVersion));
    });
}
