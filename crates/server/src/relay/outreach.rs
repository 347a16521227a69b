//! Finds out whether a guard can still dial anyone.
//!
//! A client must try every path twice before it blames its guard, which takes half a minute on
//! `pocket`. So a guard that reaches nobody turns its clients away, as if it had crashed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::seq::IteratorRandom;
use tokio::time::sleep;

use crate::{Node, fitness};

/// With the stewards. One answer is enough, so only the guard's own fault fails them all (R9).
const SERVERS_TRIED: usize = 8;
const ROUND_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Outreach {
    /// Each onward link holds a clone while it runs.
    links: Arc<()>,
    is_probing: AtomicBool,
    is_cut_off: AtomicBool,
}

impl Outreach {
    /// Counts an onward link, until the result is dropped.
    pub fn count_link(&self) -> Arc<()> {
        self.links.clone()
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    /// Call it when an onward link or its dial has failed. It returns once someone is reached.
    pub async fn probe(&self, node: &Node) {
        let has_link = || Arc::strong_count(&self.links) > 1;
        if has_link() || self.is_probing.swap(true, Relaxed) {
            return;
        }
        while !tokio::join!(reaches_anyone(node), sleep(ROUND_MIN)).0 && !has_link() {
            if !self.is_cut_off.swap(true, Relaxed) {
                log::warn!(
                    "this guard cannot connect to other servers, and takes no clients until it \
                     can. Check that its firewall allows outgoing connections"
                );
            }
        }
        if self.is_cut_off.swap(false, Relaxed) {
            log::info!("this guard takes clients again");
        }
        self.is_probing.store(false, Relaxed);
    }
}

async fn reaches_anyone(node: &Node) -> bool {
    let roster = node.directory.current();
    let others = roster.members().filter(|it| it.id() != node.id).map(|it| it.contact);
    let mut peers = others.choose_multiple(&mut node.host.rng(), SERVERS_TRIED);
    peers.extend(node.directory.network().stewards.iter().copied());
    fitness::reaches(node, peers, 1).await
}
