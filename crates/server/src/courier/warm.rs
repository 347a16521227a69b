//! Keeps connections to holders open whether or not anyone reads.
//!
//! One that only a read had opened would spare the next reader a handshake, and so show the
//! first read (R10).

use std::{sync::Arc, time::Duration};

use shelf_net::{roster::House, rpc::CONNECTIONS_MAX};
use tokio::time::sleep;

use super::OPEN_HOUSES;
use crate::node::Node;

const ROUND: Duration = Duration::from_secs(2);
/// The cost follows the circuits, busy or idle, so that a large fleet with few readers stays cheap.
const HOLDERS_PER_CIRCUIT: usize = 4;
const DIALS_PER_ROUND: usize = 64;

pub async fn keep_warm(node: Arc<Node>) {
    loop {
        sleep(ROUND).await;
        if node.house() != Some(House::Courier) {
            continue;
        }
        let roster = node.directory.current();
        let holders = OPEN_HOUSES.iter().flat_map(|house| roster.house(*house));
        let mut holders: Vec<_> = holders.map(|it| &it.contact).collect();
        // Each courier starts after itself, so that no holder is first for all of them.
        holders.sort_unstable_by_key(|it| (it.id <= node.id, it.id));
        holders.pop();
        holders.truncate((node.circuits.get() as usize * HOLDERS_PER_CIRCUIT).min(CONNECTIONS_MAX));
        let mut dials = 0;
        for holder in holders {
            // Dead holders must not use up the dials, or those after them would never get one.
            let is_new = !node.peers.is_connected(&holder.id) && !node.peers.is_suspect(&holder.id);
            dials += usize::from(is_new);
            if !is_new || dials <= DIALS_PER_ROUND {
                node.peers.keep_open(holder);
            }
        }
    }
}
