//! Repair with no reader and no key, over the real servers and stewards.

mod beyond_the_bound;
mod budget;
mod busy;
mod capped;
mod crash_loops;
mod failing;
mod first_moves;
mod gathering;
mod growth;
mod healing;
mod last_copies;
mod late_losses;
mod old_proofs;
mod one_house;
mod one_operator;
mod orphans;
mod other_version;
mod parked;
mod passing_faults;
mod plans;
mod refilling;
mod remains;
mod retiring;
mod rogues;
mod stand_ins;
mod steps;
mod twins;
mod uneven;
mod upgrade;
mod zones;

use std::time::Duration;

use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_net::{placement, roster::House};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{SimServer, addresses},
    world::{SimDisk, Snapshot},
};
use shelf_store::{Store, disk_bytes_for};
use tokio::time::sleep;

/// How long after the grace period a small network may take to heal.
const PROMPT: Duration = Duration::from_secs(15);
const P4: Duration = Duration::from_secs(30 * 60);

/// A cluster whose servers have been up for a while, and have nothing left to do.
async fn settled(world: &World, plan: ClusterSpec) -> Cluster {
    let cluster = Cluster::start(world, plan);
    sleep(Duration::from_secs(40)).await;
    assert_eq!(written(&cluster), 0);
    cluster
}

fn written(cluster: &Cluster) -> usize {
    cluster.metric("holder_repaired_blocks") as usize
}

fn all_copies(cluster: &Cluster) -> usize {
    cluster.seed_stripes.len() * COLUMNS * 3
}

fn holders<'a>(cluster: &'a Cluster, address: &BlockAddress) -> Vec<&'a SimServer> {
    cluster.running().filter(|server| server.store().contains(address)).collect()
}

fn short_of_copies(cluster: &Cluster) -> usize {
    blocks(cluster).filter(|address| holders(cluster, address).len() < 3).count()
}

/// Waits for three copies of every block, and then reads the disks to be sure.
async fn heals_within(cluster: &Cluster, limit: Duration) {
    let start = cluster.world.elapsed();
    while short_of_copies(cluster) > 0 {
        let taken = cluster.world.elapsed() - start;
        assert!(taken < limit, "{} blocks are short after {taken:?}", short_of_copies(cluster));
        sleep(limit / 100).await;
    }
    println!("healed in {:?}", cluster.world.elapsed() - start);
    let census = cluster.census();
    assert_eq!((census.blocks() * 3, census.under_replicated()), (all_copies(cluster), 0));
}

/// Each block is on exactly its rightful holders, or on the heirs of those that retire.
fn assert_in_place(cluster: &Cluster) {
    let roster = cluster.running().next().unwrap().directory().current();
    for address in blocks(cluster) {
        let placement = placement::Placement::of(roster.ring(), address.position());
        for holder in placement.choose(|it| !roster.ring().is_retiring(it)) {
            assert!(cluster.server(&holder.id()).store().contains(&address));
        }
    }
    assert_eq!(cluster.census().copies(), all_copies(cluster));
}

fn blocks(cluster: &Cluster) -> impl Iterator<Item = BlockAddress> {
    cluster.seed_stripes.iter().copied().flat_map(addresses)
}

/// The middles and couriers, by turns.
fn all_holders(cluster: &Cluster) -> Vec<&SimServer> {
    cluster.servers.iter().filter(|server| server.member.house != House::Guard).collect()
}

/// Kills holders a few at a time, so that the stewards drop them. No disk takes a copy meanwhile.
async fn drop_from_roster(cluster: &Cluster, victims: &[&SimServer]) {
    all_holders(cluster).iter().for_each(|it| it.disk.set_read_only(true));
    for wave in victims.chunks(3) {
        wave.iter().for_each(|it| it.kill());
        sleep(cluster.plan.grace + PROMPT).await;
    }
    let roster = cluster.servers[0].directory().current();
    assert!(victims.iter().all(|it| roster.member(&it.id()).is_none()));
}

fn first_block(stripe: StripeName) -> BlockAddress {
    BlockAddress { stripe, column: 0 }
}

/// Moves each holder to a disk of which its blocks take the four fifths that publishes may.
fn fill_to_the_reserve(cluster: &Cluster) {
    for holder in all_holders(cluster) {
        move_to_a_disk_of(holder.store().len() * 5 / 4, holder, cluster);
    }
}

pub(crate) fn move_to_a_disk_of(slots: usize, holder: &SimServer, cluster: &Cluster) {
    let old = holder.store();
    let disk = SimDisk::new(Snapshot::blank(disk_bytes_for(slots)), cluster.world.rng());
    let blocks = old.positions(..).into_iter().map(|it| old.get_at(it).unwrap().unwrap());
    let store = Store::create(disk.clone(), &holder.store_key(), [1; 32]).unwrap();
    store.put(&Vec::from_iter(blocks)).unwrap();
    holder.restart_on(disk);
}
