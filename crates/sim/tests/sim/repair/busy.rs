//! A holder that says "busy" has not said that it lacks a block.

use std::{future::ready, sync::Arc};

use shelf_net::{
    host::Pool,
    rpc::{Busy, Peers},
};
use shelf_server::{Limits, holder::calls::Get};

use tokio::{sync::Notify, time::timeout};

use super::{rogues::answer_surveys, *};

/// Destroys every copy of a block.
fn lose(cluster: &Cluster, address: BlockAddress) {
    let victims = holders(cluster, &address);
    victims.iter().for_each(|it| it.wipe());
    victims.iter().for_each(|it| it.restart());
}

#[test]
fn a_last_copy_on_a_busy_holder_is_decoded_only_if_the_holder_stays_busy() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() }).await;
        let address = first_block(cluster.seed_stripes[0]);
        let [busy, lost @ ..] = &holders(&cluster, &address)[..] else { unreachable!() };
        let (store, asked) = (busy.store(), Arc::new(Notify::new()));
        busy.restart_answering(|_, router| {
            answer_surveys(router, move |position| store.contains_at(position));
            let asked = asked.clone();
            router.route_unless_busy::<Get, _>(move |_, get| {
                if get.address == address {
                    asked.notify_one();
                }
                ready(Err(Busy))
            });
        });
        lost.iter().for_each(|it| it.kill());
        timeout(P4, asked.notified()).await.expect("the scrub looks for each block's next column");
        sleep(P4 / 3).await;
        assert_eq!(cluster.metric("repair_stripes_decoded"), 0.0);
        sleep(P4 / 3).await;
        assert!(holders(&cluster, &address).len() >= 3);
    });
}

/// Has eight other holders ask `holder` for a block, whenever it lets them.
fn keep_busy(cluster: &Cluster, holder: &SimServer, readers: &[&SimServer]) {
    let Some(address) = blocks(cluster).find(|it| holder.store().contains(it)) else { return };
    for reader in readers.iter().filter(|it| it.id() != holder.id()).take(8) {
        let (host, to) = (reader.machine.host(), holder.member.contact);
        let peers = Peers::new(host.clone(), reader.id());
        host.spawn(Pool::Work, async move {
            loop {
                if peers.call(&to, &Get { address }, PROMPT).await.is_err() {
                    sleep(Duration::from_millis(200)).await;
                }
            }
        });
    }
}

#[test]
fn a_lost_column_is_decoded_from_holders_that_are_mostly_busy() {
    World::run(2, async |world| {
        let limits = Limits { bandwidth: Some(125_000), ..Limits::default() };
        let cluster =
            settled(&world, ClusterSpec { servers: 18, limits, ..Default::default() }).await;
        let address = first_block(cluster.seed_stripes[0]);
        lose(&cluster, address);
        let all = all_holders(&cluster);
        for (index, holder) in all.iter().enumerate() {
            keep_busy(&cluster, holder, &[&all[index..], &all[..index]].concat());
        }
        heals_within(&cluster, P4).await;
    });
}
