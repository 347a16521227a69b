//! Raids that are aimed at one file, and the spare copies that outlast them.

mod abuse;
mod aimed;
mod full_size;
mod raider;
mod room;
mod secrecy;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use shelf_format::{BlockAddress, COLUMNS, FileKey, PARITY_COLUMNS, Stamp, Stripe, StripeName};
use shelf_net::{
    identity::ServerId,
    lane::Lane,
    placement::{self, COPIES},
    roster::House,
    rpc::{Call, CallError, Peers},
};
use shelf_server::spares::calls::{Seek, Wanted};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{SimServer, addresses},
    world::Power,
};
use tokio::time::{sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);
const MOMENT: Duration = Duration::from_secs(3);
/// The columns that a raid must take from a stripe.
const FATAL: usize = PARITY_COLUMNS + 1;

fn spec(servers: usize) -> ClusterSpec {
    ClusterSpec { servers, slots: 40, grace: 5 * MINUTE, ..ClusterSpec::default() }
}

struct File {
    key: FileKey,
    content: Bytes,
}

impl File {
    async fn publish(cluster: &Cluster, size: usize) -> Self {
        let content = cluster.world.random_bytes(size);
        let key = cluster.publish(&content).await.unwrap();
        sleep(MOMENT).await;
        Self { key, content }
    }

    fn root(&self) -> [StripeName; 3] {
        *self.key.root_span().stack.stripes()
    }

    /// How long a new visitor takes to start and fetch it, if that is under a minute.
    async fn wait(&self, cluster: &Cluster) -> Option<Duration> {
        let (began, secret) = (cluster.world.elapsed(), cluster.world.rng().random());
        let client = cluster.visitor(cluster.world.machine(None), Lane::Reader, None, secret);
        assert_eq!(timeout(MINUTE, client.fetch_bytes(&self.key)).await.ok()?.ok()?, self.content);
        Some(cluster.world.elapsed() - began)
    }
}

/// The middles and couriers that are neither stopped nor frozen.
fn working(cluster: &Cluster) -> impl Iterator<Item = &SimServer> {
    let holders = cluster.servers.iter().filter(|it| it.member.house != House::Guard);
    holders.filter(|it| it.machine.power() == Power::Running)
}

fn public_holders(cluster: &Cluster, blocks: &[BlockAddress]) -> BTreeSet<ServerId> {
    let roster = working(cluster).next().unwrap().directory().current();
    let holders = blocks.iter().flat_map(|it| placement::holders(roster.ring(), it.position()));
    holders.map(|it| it.id()).collect()
}

fn keepers(cluster: &Cluster, block: BlockAddress) -> Vec<&SimServer> {
    working(cluster).filter(|it| it.store().has_spare(block.position())).collect()
}

fn spare_copies(cluster: &Cluster, stripe: StripeName) -> usize {
    addresses(stripe).map(|it| keepers(cluster, it).len()).sum()
}

fn freeze(cluster: &Cluster, servers: &BTreeSet<ServerId>) {
    servers.iter().for_each(|id| cluster.server(id).machine.pause());
}

type Replies<C> = Vec<(ServerId, Result<<C as Call>::Reply, CallError>)>;

/// Makes a call to each of `servers`, from a new machine with the key of `caller`.
async fn ask<C: Call>(
    world: &World,
    caller: ServerId,
    servers: impl Iterator<Item = &SimServer>,
    call: C,
) -> Replies<C> {
    let peers = Peers::new(world.machine(Some(caller)).host(), caller);
    let ask =
        async |it: &SimServer| (it.id(), peers.call(&it.member.contact, &call, MINUTE / 6).await);
    join_all(servers.filter(|it| it.id() != caller).map(ask)).await
}

async fn ask_all<C: Call>(cluster: &Cluster, caller: ServerId, call: C) -> Replies<C> {
    ask(&cluster.world, caller, working(cluster), call).await
}

/// The servers that hand any of `blocks` to `spy`.
async fn suppliers(
    cluster: &Cluster,
    spy: ServerId,
    blocks: &[BlockAddress],
) -> BTreeSet<ServerId> {
    let replies = ask_all(cluster, spy, Seek(blocks.to_vec())).await.into_iter();
    replies.filter(|(_, it)| it.as_ref().is_ok_and(|it| !it.is_empty())).map(|it| it.0).collect()
}

/// Plants stripes until the holders' slots are this full on average. None passes its reserve.
fn fill(cluster: &Cluster, percent: usize) -> Vec<StripeName> {
    let (roster, slots) = (cluster.servers[0].directory().current(), cluster.plan.slots);
    let stores = BTreeMap::from_iter(working(cluster).map(|it| (it.id(), it.store())));
    let used: usize = stores.values().map(|it| it.len()).sum();
    let plant = |_| {
        let stripe = Stripe::padded(&[], &cluster.world.rng().random());
        for address in addresses(stripe.name()) {
            let places = placement::Placement::of(roster.ring(), address.position());
            for holder in places.choose(|it| stores[&it.id()].len() < slots * 4 / 5) {
                stores[&holder.id()].put(&[stripe.block(address.column, Stamp::NONE)]).unwrap();
            }
        }
        stripe.name()
    };
    (0..(stores.len() * slots * percent / 100).saturating_sub(used) / (COLUMNS * COPIES))
        .map(plant)
        .collect()
}

/// Has the holders give spare copies of planted stripes, as if those had just been read.
async fn want(cluster: &Cluster, stripes: &[StripeName]) {
    let caller = &cluster.servers[2];
    let peers = Peers::new(caller.machine.host(), caller.id());
    for stripes in stripes.chunks(64) {
        let holders = |it| {
            public_holders(cluster, &Vec::from_iter(addresses(it)))
                .into_iter()
                .map(move |id| (id, it))
        };
        let tell = async |(id, stripe)| {
            peers.call(&cluster.server(&id).member.contact, &Wanted(stripe), MOMENT).await
        };
        join_all(stripes.iter().copied().flat_map(holders).map(tell)).await;
    }
    sleep(MOMENT).await;
}
