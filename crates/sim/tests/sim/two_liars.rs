//! Two couriers that refuse everything cost time, and no more than they must.

use std::{future::ready, sync::Arc, time::Duration};

use futures::FutureExt;
use shelf_net::{errand::Refusal, identity::ServerId, lane::Lane};
use shelf_sim::{Cluster, ClusterSpec, World};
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
            let (fast, steady) =
                (client.carrier().fast_circuits()[0].courier(), client.carrier().couriers());
            assert!(!steady.contains(&fast));
            [fast, steady[liar]].iter().for_each(|id| refuse_everything(&cluster, id));
            let fetched = timeout(10 * SECOND, client.fetch_bytes(&key)).await;
            assert_eq!(fetched.unwrap().unwrap(), "memo");
        });
    }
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
