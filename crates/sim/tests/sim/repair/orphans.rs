//! Stripes of which running servers have enough only as spare copies (B3002).

use std::collections::BTreeSet;

use futures::future::join_all;
use shelf_format::{DATA_COLUMNS, PARITY_COLUMNS};
use shelf_net::lane::Lane;
use shelf_server::{Limits, steward::Order};
use tokio::time::timeout;

use super::*;

const P3: Duration = Duration::from_secs(60);
/// A block in half an hour, so that none moves during a test.
const STANDSTILL: Option<u64> = Some(16);

async fn admit(cluster: &Cluster, newcomers: &[SimServer]) {
    join_all(newcomers.iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
}

fn holders_among(servers: &[SimServer]) -> Vec<&SimServer> {
    servers.iter().filter(|it| it.member.house != House::Guard).collect()
}

fn stop_moving(holders: &[&SimServer]) {
    for holder in holders {
        *holder.limits.lock() = Limits { repair_rate: STANDSTILL, ..Limits::default() };
        holder.restart();
    }
}

/// Waits until the servers other than `doomed` have enough of each stripe, in copies of any kind.
async fn until_others_have_enough(cluster: &Cluster, doomed: &[&SimServer]) {
    let others = cluster.running().filter(|it| doomed.iter().all(|other| other.id() != it.id()));
    let stores = Vec::from_iter(others.map(SimServer::store));
    let is_kept = |block: &BlockAddress| {
        stores.iter().any(|it| it.contains(block) || it.has_spare(block.position()))
    };
    let stripes = cluster.census().stripes();
    let enough = async {
        while stripes.iter().any(|it| addresses(*it).filter(is_kept).count() < DATA_COLUMNS) {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(P4, enough).await.expect("spare copies are given");
}

async fn is_restored(cluster: &Cluster, stripes: &BTreeSet<StripeName>) -> bool {
    let is_short = |block: BlockAddress| holders(cluster, &block).len() < 3;
    let restored = async {
        while stripes.iter().copied().flat_map(addresses).any(is_short) {
            sleep(Duration::from_secs(5)).await;
        }
    };
    timeout(P4, restored).await.is_ok()
}

#[test]
fn b3002_a_file_is_read_as_soon_as_the_founders_have_died_and_all_is_saved_again() {
    World::run(1, async |world| {
        let plan = ClusterSpec { newcomers: 69, grace: 2 * P3, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        let content = world.random_bytes(100_000);
        let key = cluster.publish(&content).await.unwrap();
        let stripes = cluster.census().stripes();
        let (founders, newcomers) = cluster.servers.split_at(plan.servers);
        let founders = holders_among(founders);
        stop_moving(&founders);
        admit(&cluster, newcomers).await;
        until_others_have_enough(&cluster, &founders).await;
        let reader = cluster.client(Lane::Desk).await;
        sleep(PROMPT).await;
        founders.iter().for_each(|it| it.kill());
        assert!(timeout(P3, reader.fetch_bytes(&key)).await.unwrap().unwrap() == content);
        reader.machine.kill();
        assert!(is_restored(&cluster, &stripes).await);
    });
}

#[test]
fn b3002_a_stripe_that_its_holders_lost_while_they_stay_listed_is_saved_from_spare_copies() {
    World::run(2, async |world| {
        let plan = ClusterSpec { servers: 90, slots: 100, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        let key = cluster.publish(&world.random_bytes(1000)).await.unwrap();
        let stripe = key.root_span().stack.stripes()[0];
        let fatal = Vec::from_iter(addresses(stripe).take(PARITY_COLUMNS + 3));
        let victims = Vec::from_iter(fatal.iter().flat_map(|it| holders(&cluster, it)));
        until_others_have_enough(&cluster, &victims).await;
        victims.iter().for_each(|it| it.wipe());
        victims.iter().for_each(|it| it.restart());
        assert!(is_restored(&cluster, &[stripe].into()).await);
    });
}

/// A keeper is never one of a block's holders, until the loss of those makes it one.
#[test]
fn b3262_a_block_that_its_new_holder_restores_gets_its_other_copies_at_once() {
    World::run(3, async |world| {
        let plan = ClusterSpec { newcomers: 33, slots: 300, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        let (founders, newcomers) = cluster.servers.split_at(plan.servers);
        let founders = holders_among(founders);
        stop_moving(&founders);
        admit(&cluster, newcomers).await;
        until_others_have_enough(&cluster, &founders).await;
        sleep(PROMPT).await;

        let gone = BTreeSet::from_iter(founders.iter().map(|it| it.id()));
        let after = cluster.servers[0].directory().current().without(&gone);
        let keepers = holders_among(newcomers);
        let mut lone_copies = 0;
        for position in blocks(&cluster).map(|it| it.position()) {
            let is_heir = |keeper: &&&SimServer| {
                keeper.store().has_spare(position)
                    && placement::is_holder(after.ring(), position, &keeper.id())
            };
            let Some(heir) = keepers.iter().find(is_heir) else { continue };
            let others = keepers.iter().filter(|it| it.id() != heir.id());
            others.for_each(|it| it.store().remove_spare(position));
            lone_copies += 1;
        }
        assert!(lone_copies > 0);
        founders.iter().for_each(|it| it.kill());
        heals_within(&cluster, 2 * plan.grace + PROMPT).await;
    });
}
