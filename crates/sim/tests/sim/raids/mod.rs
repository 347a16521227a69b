//! Raids that are aimed at one file, and the spare copies that outlast them.

mod abuse;
mod aimed;
mod churn;
mod full_size;
mod last_copies;
mod lifetime;
mod open_bugs;
mod raider;
mod restarts;
mod room;
mod secrecy;
mod timetable;
mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use shelf_format::{
    Block, BlockAddress, COLUMNS, FileKey, PARITY_COLUMNS, Stamp, Stripe, StripeName,
};
use shelf_net::{
    errand::Errand,
    identity::ServerId,
    lane::Lane,
    placement::{self, COPIES},
    roster::House,
    rpc::{Call, CallError, Peers},
};
use shelf_server::{
    holder::PUBLISH_FILL_PERCENT,
    spares::{
        Due, SpareDuty,
        calls::{Give, Seek, Urgency},
    },
};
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
    ClusterSpec { servers, slots: 58, grace: 5 * MINUTE, ..ClusterSpec::default() }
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

/// How many blocks of `stripes` have fewer spare copies than `due`, beside their saved ones.
fn blocks_short_of(cluster: &Cluster, stripes: &[StripeName], due: usize) -> usize {
    let copies = |block| {
        keepers(cluster, block).into_iter().filter(|it| !it.store().contains(&block)).count()
    };
    stripes.iter().copied().flat_map(addresses).filter(|it| copies(*it) < due).count()
}

/// What the working holders say that they owe.
fn duties(cluster: &Cluster) -> BTreeSet<SpareDuty> {
    working(cluster).filter_map(|it| it.with(|it| it.spare_duty())).collect()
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
fn plant(cluster: &Cluster, percent: usize) -> Vec<StripeName> {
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

/// The same, and has the holders give spare copies, as they would at a seal.
async fn fill(cluster: &Cluster, percent: usize) -> Vec<StripeName> {
    let stripes = plant(cluster, percent);
    give_spare_copies(cluster, &stripes).await;
    stripes
}

async fn give_spare_copies(cluster: &Cluster, stripes: &[StripeName]) {
    let blocks = stripes.iter().copied().flat_map(addresses);
    let positions = BTreeSet::from_iter(blocks.map(|it| it.position()));
    for holder in working(cluster) {
        for position in holder.store().positions(..).into_iter().filter(|it| positions.contains(it))
        {
            holder.with(|it| it.give_spare_copies(position));
        }
    }
    until_nothing_is_given(cluster).await;
}

async fn until_nothing_is_given(cluster: &Cluster) {
    loop {
        let before = cluster.metric("spare_given_blocks");
        sleep(MOMENT).await;
        if cluster.metric("spare_given_blocks") == before {
            return;
        }
    }
}

/// Reads each of `stripes` through six couriers.
async fn flood_with_reads(cluster: &Cluster, stripes: &[StripeName]) {
    let couriers = working(cluster).filter(|it| it.member.house == House::Courier).take(6);
    let couriers = Vec::from_iter(couriers.filter_map(|it| it.with(|it| it.courier().clone())));
    for stripes in stripes.chunks(16) {
        let read = |stripe| Errand::Read { stripes: vec![stripe], column: 0, offset: 0, len: 9 };
        let reads = couriers.iter().flat_map(|at| stripes.iter().map(|it| at.answer(read(*it))));
        assert!(join_all(reads).await.iter().all(Result::is_ok));
    }
    sleep(MOMENT).await;
}

/// Who keeps which spare copy.
fn all_spare_copies(cluster: &Cluster) -> BTreeSet<(u64, ServerId)> {
    let kept = |keeper: &SimServer| {
        let id = keeper.id();
        keeper.store().spare_positions(.., usize::MAX).into_iter().map(move |it| (it, id))
    };
    working(cluster).flat_map(kept).collect()
}

/// Where the timetable is.
fn now(cluster: &Cluster) -> Due {
    Due::at(cluster.servers[0].machine.host().unix_time())
}

/// A copy that ranks with the newest, and pushes out any other.
fn gift(cluster: &Cluster, block: Block) -> Give {
    let round = now(cluster).last_for(block.address.position()).round;
    Give { round, urgency: Urgency::PassedOn, block }
}
