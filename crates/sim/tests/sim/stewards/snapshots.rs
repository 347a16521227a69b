//! A steward that lies changes no row, and a peer of another version is not missed.

use std::sync::Arc;

use shelf_client::{Client, carrier::Settings};
use shelf_net::{
    lane::Lane,
    roster::{BadUpdate, Fact},
};

use super::{council::*, *};

#[test]
fn rival_snapshots_that_servers_hold_are_merged() {
    World::run(1, async |world| {
        let cluster = founded(&world, 3).await;
        let keys = Vec::from_iter(cluster.stewards.iter().map(|it| &*it.identity));
        let [one, other] = [0, 1].map(|it| cluster.servers[it].directory());
        let [gone, new] = [8, 9].map(|it| cluster.servers[it].member);
        // As if the second steward had signed both.
        one.decide(keys[..2].to_vec(), [Fact::Revoked(gone.id())]).unwrap();
        other.decide(keys[1..].to_vec(), [Fact::server(new)]).unwrap();
        assert_eq!(
            other.apply(one.known().snapshot().unwrap().since(0).into()),
            Err(BadUpdate::Rival)
        );
        cluster.stewards[1].machine.kill();
        sleep(GRACE).await;
        for server in &cluster.servers[..8] {
            let roster = server.directory().current();
            assert_eq!(
                [gone, new].map(|it| roster.standing(&it.id())),
                [Standing::Stranger, Standing::Present]
            );
        }
    });
}

#[test]
fn servers_that_speak_another_version_are_neither_dropped_nor_revoked() {
    for old in [2, 12] {
        World::run(2, async move |world| {
            let cluster = settled(&world, 12).await;
            cluster.servers[..old].iter().for_each(SimServer::restart_as_another_version);
            cluster.stewards.iter().for_each(|it| it.restart());
            sleep(10 * GRACE).await;
            assert!(cluster.stewards[0].steward().report().await.caught_up);
            assert_never_changed(&cluster);
        });
    }
}

/// N2, for a steward that signs the decision and for one that only hears of it.
#[test]
fn a_steward_that_is_killed_as_it_shows_a_decision_starts_with_it() {
    for watched in [1, 2] {
        World::run(3, async move |world| {
            let cluster = founded(&world, 3).await;
            let (steward, order) = (&cluster.stewards[watched], Order::FrontPage(Some(vec![7])));
            let has_it = || steward.directory().current().front_page().is_some();
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            [ann, bo].iter().for_each(|it| world.cut(&it.machine, &cy.machine));
            decide(&[bo], order.clone()).await;
            try_order(ann, order).await.unwrap();
            while !has_it() {
                sleep(Duration::from_millis(1)).await;
            }
            steward.restart();
            assert!(has_it());
        });
    }
}

/// N2, for the others. Each write takes half a second.
#[test]
fn servers_and_clients_save_a_decision_before_they_use_it() {
    World::run(4, async |world| {
        let cluster = founded(&world, 3).await;
        let (server, host) = (cluster.servers[0].directory(), world.machine(None).host());
        let reader = server.to_file().directory();
        let settings = Settings::new(Lane::Desk, reader.clone(), host.random());
        let client = Client::start(host, settings, None);
        client.ready().await;
        for (page, directory) in [(7, server), (8, reader)] {
            let saved = Arc::new(parking_lot::Mutex::new(directory.to_file()));
            let disk = saved.clone();
            directory.keep_with(Box::new(move |file| {
                let disk = disk.clone();
                Box::pin(async move {
                    sleep(Duration::from_millis(500)).await;
                    *disk.lock() = file;
                    Ok(())
                })
            }));
            let watch = async {
                while directory.current().front_page() != Some(&[page]) {
                    sleep(Duration::from_millis(1)).await;
                }
                assert_eq!(saved.lock().directory().current().front_page(), Some(&[page][..]));
            };
            tokio::join!(watch, cluster.order(Order::FrontPage(Some(vec![page]))));
        }
    });
}
