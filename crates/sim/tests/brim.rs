//! Writes to a fleet that has no room left, or only scattered slots.

use std::{sync::Arc, time::Duration};

use shelf_format::{Pass, Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    handover::Turn,
};
use shelf_server::courier::Courier;
use shelf_sim::{
    Cluster, Conditions, Plan, World,
    cluster::{SimServer, addresses},
};
use tokio::time::sleep;

const SLOTS: usize = 20;
const FOR_PUBLISHES: usize = 16;
const NONCE: [u8; 16] = [2; 16];

/// Sixty servers with no room for publishes, a courier, and the stripe that fills each server.
fn full_fleet(world: &World) -> (Cluster, Arc<Courier>, Vec<StripeName>) {
    let plan = Plan { servers: 60, slots: SLOTS, seed_stripes: 1, ..Plan::default() };
    let cluster = Cluster::start(world, plan);
    let fill = |(server, number): (&SimServer, u8)| {
        let ballast = Stripe::padded(&[number], &[9; 32]);
        // Repair moves nothing that has an unknown pass.
        let stamp = Pass::from_seed([9; 32]).stamp(&ballast.name());
        let columns = 0..(FOR_PUBLISHES - server.store().len()) as u8;
        server
            .store()
            .put(&columns.map(|it| ballast.block(it, stamp)).collect::<Vec<_>>())
            .unwrap();
        ballast.name()
    };
    let ballast = cluster.servers.iter().zip(0..).map(fill).collect();
    let courier = cluster.courier();
    (cluster, courier, ballast)
}

#[test]
fn an_upload_that_cannot_fit_leaves_nothing_for_repair_to_triple() {
    World::run(1, async |world| {
        let (cluster, courier, ballast) = full_fleet(&world);
        let filler = [1; 32];
        let name = Stripe::padded(&[], &filler).name();
        let stamp = cluster.pass.stamp(&name);
        let store = Errand::Store { name, stamp, filler, nonce: NONCE, used: "".into() };
        let free = async |slots| {
            for (store, ballast) in cluster.servers.iter().map(SimServer::store).zip(&ballast) {
                for address in addresses(*ballast).filter(|it| store.contains(it)).take(slots) {
                    store.remove(&address).unwrap();
                }
            }
            sleep(Duration::from_secs(4)).await;
        };
        assert_eq!(courier.answer(store.clone()).await.err(), Some(Refusal::Full));
        // 40 slots in the two houses, for 48 copies.
        free(1).await;
        assert_eq!(courier.answer(store.clone()).await.err(), Some(Refusal::Full));
        assert!(cluster.census().stripes().into_iter().all(|it| it != name));
        free(3).await;
        assert!(courier.answer(store).await.is_ok());
    });
}

#[test]
fn a_seal_hears_in_time_that_distant_holders_are_all_full() {
    World::run(2, async |world| {
        let delay = Duration::from_millis(250);
        world.set_conditions(Conditions { delay, ..Conditions::default() });
        let (cluster, courier, _) = full_fleet(&world);
        let seal = Errand::seal(cluster.seed_stripes[0], NONCE, Turn::Even, &cluster.pass);
        assert_eq!(courier.answer(seal).await.err(), Some(Refusal::Full));
    });
}
