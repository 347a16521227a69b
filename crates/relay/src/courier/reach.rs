//! Finds out whether this courier can still call the holders.
//!
//! One that cannot would refuse every errand, and its clients could not leave it without showing
//! their guards that they wanted something (R7). So it ends its circuits itself, as if it had
//! crashed. Only its own probes count, which are the same whether or not anyone reads.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};
use shelf_net::{host::Purpose, identity::Contact, roster::House, rpc::Call};
use shelf_node::Node;
use shelf_storage::gathering::cache::always_warm;
use tokio::time::{sleep, timeout};

const ROUND: Duration = Duration::from_secs(2);
/// Holders that are pinged in each round. One answer is enough.
const PINGS: usize = 3;
/// Holders that are dialled when no ping came back. A ping can wait behind blocks, and a dial cannot.
const DIALS: usize = 16;
const DIAL_MAX: Duration = Duration::from_secs(4);
/// With fewer than one holder in this many, a courier can neither read nor rebuild most blocks.
const REACHED_ONE_IN: usize = 4;

#[derive(Serialize, Deserialize)]
struct Ping;

impl Call for Ping {
    const KIND: u8 = 0;
    type Reply = ();
}

/// Keeps [`Node::is_cut_off`] true to the probes, and shows it in `gauge`.
pub async fn watch(node: Arc<Node>, gauge: Gauge) {
    for round in 0.. {
        let was_cut_off = node.is_cut_off.load(Relaxed);
        let matters =
            node.house() == Some(House::Courier) && (was_cut_off || node.circuits.get() > 0);
        let holders = if matters { always_warm(&node) } else { Vec::new() };
        let (answers, ()) =
            tokio::join!(any_answers(&node, some(&holders, round, PINGS)), sleep(ROUND));
        let can_dial = || enough_accept(&node, some(&holders, round, DIALS));
        // It takes both probes to change the verdict, either way.
        let is_cut_off = match holders.is_empty() {
            true => false,
            false if answers == was_cut_off => !can_dial().await,
            false => was_cut_off,
        };
        match (was_cut_off, is_cut_off) {
            (false, true) => log::warn!(
                "this courier cannot connect to other servers, and takes no circuits until it can. \
                 Check that its firewall allows outgoing connections"
            ),
            (true, false) => log::info!("this courier takes circuits again"),
            _ => {}
        }
        node.is_cut_off.store(is_cut_off, Relaxed);
        gauge.set(is_cut_off.into());
    }
}

/// Up to `count` of `holders`, and others in each round.
fn some(holders: &[Contact], round: usize, count: usize) -> impl Iterator<Item = &Contact> {
    let first = (round * PINGS).checked_rem(holders.len()).unwrap_or(0);
    holders[first..].iter().chain(&holders[..first]).take(count)
}

async fn any_answers(node: &Node, holders: impl Iterator<Item = &Contact>) -> bool {
    join_all(holders.map(|it| node.peers.call(it, &Ping, ROUND))).await.iter().any(Result::is_ok)
}

async fn enough_accept(node: &Node, holders: impl Iterator<Item = &Contact>) -> bool {
    let dials = holders.map(|it| timeout(DIAL_MAX, node.host.dial(it, Purpose::Calls)));
    let dials = join_all(dials).await;
    dials.iter().filter(|it| matches!(it, Ok(Ok(_)))).count() * REACHED_ONE_IN >= dials.len()
}
