//! Keeps connections to holders open whether or not anyone reads.
//!
//! On any other connection each read must wait as long as a handshake, or its time would show
//! whether an earlier read had opened it (R10).

use std::{sync::Arc, time::Duration};

use shelf_net::{identity::Contact, placement::HOLDER_HOUSES, roster::House, rpc::CONNECTIONS_MAX};
use shelf_node::Node;
use tokio::time::sleep;

const ROUND: Duration = Duration::from_secs(2);
/// The cost follows the circuits, busy or idle, so that a large fleet with few readers stays cheap.
const HOLDERS_PER_CIRCUIT: usize = 4;
/// So few cost next to nothing, and spare a fleet of under 100 servers every handshake.
const HOLDERS_MIN: usize = 64;
/// The set grows by this many in turn, connected or not. If the connections that reads have opened
/// joined it sooner, reply times would show which those are (R10).
const MORE_PER_ROUND: usize = 64;

pub async fn keep_warm(node: Arc<Node>) {
    let mut count = 0;
    loop {
        if node.house() == Some(House::Courier) {
            let earned = node.circuits.get() as usize * HOLDERS_PER_CIRCUIT;
            count = earned.clamp(HOLDERS_MIN, CONNECTIONS_MAX).min(count + MORE_PER_ROUND);
            first_holders(&node, count).iter().for_each(|holder| node.peers.keep_open(holder));
        }
        sleep(ROUND).await;
    }
}

/// The holders that it keeps a connection to however few circuits it has.
pub fn always_warm(node: &Node) -> Vec<Contact> {
    first_holders(node, HOLDERS_MIN)
}

fn first_holders(node: &Node, count: usize) -> Vec<Contact> {
    let roster = node.directory.current();
    // Each courier starts after itself, so that no holder is first for all of them.
    let holders = HOLDER_HOUSES.iter().flat_map(|house| {
        let house = roster.house(*house);
        let (before, after) = house.split_at(house.partition_point(|it| it.id() <= node.id));
        after.iter().chain(before).filter(|it| it.id() != node.id).take(count)
    });
    let mut holders: Vec<_> = holders.map(|it| it.contact).collect();
    holders.sort_unstable_by_key(|it| (it.id < node.id, it.id));
    holders.truncate(count);
    holders
}
