//! Raids: a random tenth of the servers fails at once, whoever's guard it is.

use std::{mem::take, time::Duration};

use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::sleep;

use super::{crowd::Crowd, meter::Meter, report::RAID_WINDOW};
use crate::{Node, Testnet};

/// Lets fetches get under way before a raid, and circuits come back after the last one.
const CALM: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Kind {
    /// Kill half of them and freeze the rest
    Mixed,
    Kill,
    Freeze,
}

/// Raids until `is_enough`, which is told how many fetches have overlapped a window. Returns the
/// time of each raid.
pub async fn repeat(
    net: &Testnet,
    kind: Kind,
    crowd: &mut Crowd,
    meter: &mut Meter<'_>,
    is_enough: impl Fn(usize) -> bool,
) -> Result<Vec<f64>> {
    let mut raids = Vec::new();
    loop {
        sleep(CALM).await;
        meter.read();
        let mut victims = Victims::choose(net, kind);
        let time = crowd.record.now();
        raids.push(time);
        victims.strike()?;
        sleep(RAID_WINDOW).await;
        // The victims stay down for every fetch that counts, so that none is saved by their return.
        while crowd.record.is_fetching_since(time + RAID_WINDOW.as_secs_f64()) {
            crowd.check()?;
            sleep(POLL).await;
        }
        let counted = crowd.record.near(&raids).len();
        let names = |nodes: &[Node]| nodes.iter().map(|node| node.index()).collect::<Vec<_>>();
        let (killed, frozen) = (names(&victims.killed), names(&victims.frozen));
        eprintln!(
            "raid {} killed {killed:?} and froze {frozen:?}: {counted} fetches so far",
            raids.len()
        );
        victims.restore()?;
        if is_enough(counted) {
            return Ok(raids);
        }
    }
}

/// They come back when it is dropped.
pub struct Victims<'a> {
    net: &'a Testnet,
    killed: Vec<Node>,
    frozen: Vec<Node>,
}

impl<'a> Victims<'a> {
    fn choose(net: &'a Testnet, kind: Kind) -> Self {
        let mut killed: Vec<_> = net.plan.server_nodes().collect();
        killed.shuffle(&mut StdRng::from_seed(shelf_runtime::random()));
        killed.truncate(net.plan.servers / 10);
        Self::of(net, killed, kind)
    }

    /// A tenth of each house, with ports of middling size. That is what chance takes of a large fleet.
    pub fn typical(net: &'a Testnet, kind: Kind) -> Self {
        let count = net.plan.servers;
        Self::of(net, net.plan.server_nodes().skip(count / 2).take(count / 10).collect(), kind)
    }

    fn of(net: &'a Testnet, mut killed: Vec<Node>, kind: Kind) -> Self {
        let frozen = killed.split_off(match kind {
            Kind::Mixed => killed.len() / 2,
            Kind::Kill => killed.len(),
            Kind::Freeze => 0,
        });
        Self { net, killed, frozen }
    }

    pub fn has(&self, node: &Node) -> bool {
        self.killed.contains(node) || self.frozen.contains(node)
    }

    pub fn strike(&self) -> Result<()> {
        self.net.pause(&self.frozen)?;
        self.net.kill(&self.killed)
    }

    fn restore(&mut self) -> Result<()> {
        self.net.resume(&take(&mut self.frozen))?;
        self.net.restart(&take(&mut self.killed))
    }
}

/// An interrupted run must not leave someone's test network damaged.
impl Drop for Victims<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.restore() {
            eprintln!("warning: the last raid's victims are still down: {error:#}");
        }
    }
}
