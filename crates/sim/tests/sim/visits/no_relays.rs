//! A visit whose guard grants it, and whose middles refuse its lane.

use std::collections::BTreeSet;

use shelf_net::host::Purpose;
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

#[test]
fn a_client_does_not_call_itself_fast_while_no_relay_takes_its_key_circuits() {
    World::run(1, async |world| {
        let (cluster, mut links) =
            (Cluster::start(&world, ClusterSpec::default()), BTreeSet::new());
        let refusals = world.tap(move |it| {
            if it.purpose == Some(Purpose::RelayLink) && !it.bytes.is_empty() {
                it.reset = links.insert(it.connection) && it.bytes[0] > Lane::Pocket as u8;
            }
        });
        let client = visit(&cluster, Lane::Reader).await;
        let carrier = client.carrier();
        sleep(seconds(5.0)).await;
        for _ in 0..30 {
            assert!(step(&client).is_some() && carrier.visit_circuits().is_empty());
            assert_eq!(carrier.down_rate(), Lane::Reader.down_rate());
            assert_eq!(step(&client), Some(due_step(&client)));
            assert_eq!(carrier.visit_for_fetches(), None);
            sleep(seconds(1.0)).await;
        }
        drop(refusals);
        sleep(seconds(20.0)).await;
        assert_eq!(carrier.down_rate(), due_step(&client).down_rate());
    });
}
