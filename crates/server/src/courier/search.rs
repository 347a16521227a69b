//! The search for one block, in ever wider waves of holders.

use std::{mem, ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture, stream::FuturesUnordered};
use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::{
    identity::Contact,
    placement::{self, COPIES, Placement},
    roster::Roster,
};
use tokio::time::{Instant, timeout_at};

use super::{
    cache::Cache,
    gather::{Gatherer, Lack, Loaded},
};

/// A write that met silent or full holders nearly always landed above this rank.
const NEAR_DEPTH: usize = COPIES + 3;
/// What a rebuild takes from the hedge budget. It is less than its calls, as readers share it.
const REBUILD_PRICE: usize = 8;
/// How long a search stays with slow holders when going on would only add to their load.
const UNHURRIED: Duration = Duration::from_secs(1);

/// Each step returns early with the block, and goes on after "not found" (R5).
/// Requests of earlier steps stay open, so a slow holder can still win.
pub struct Search<'a> {
    gatherer: &'a Gatherer,
    roster: Arc<Roster>,
    address: BlockAddress,
    position: u64,
    /// Only for clients' reads.
    cache: Option<&'a Arc<Cache>>,
    /// Ranks below this have been asked or put off.
    depth: usize,
    put_off: Vec<Holder>,
    awaited: Vec<Holder>,
    replies: FuturesUnordered<BoxFuture<'a, (Holder, Loaded)>>,
    /// Rightful holders that say they lack the block.
    pub lacking: Vec<Contact>,
    /// Some holder was too busy to look.
    pub busy: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Holder {
    contact: Contact,
    rank: usize,
}

impl<'a> Search<'a> {
    pub fn new(
        gatherer: &'a Gatherer,
        cache: Option<&'a Arc<Cache>>,
        address: BlockAddress,
    ) -> Self {
        Self {
            gatherer,
            roster: gatherer.node.directory.current(),
            address,
            position: address.position(),
            cache,
            depth: 0,
            put_off: Vec::new(),
            awaited: Vec::new(),
            replies: FuturesUnordered::new(),
            lacking: Vec::new(),
            busy: false,
        }
    }

    /// Asks the rightful holders, one after the other.
    pub async fn first(&mut self) -> Option<CheckedBlock> {
        let mut holders = self.widen(COPIES);
        // A random start spreads the load.
        let start = usize::from(self.gatherer.node.host.random::<1>()[0]) % holders.len().max(1);
        holders.rotate_left(start);
        for holder in holders {
            if let Some(block) = self.wave(vec![holder]).await {
                return Some(block);
            }
        }
        None
    }

    /// Asks the first few fallbacks. It gives up only when a rebuild is worth its many calls:
    /// not while a rightful holder is alive and working on the request.
    pub async fn near(&mut self) -> Option<CheckedBlock> {
        let holders = self.widen(NEAR_DEPTH);
        let mut found = self.wave(holders).await;
        let deadline = Instant::now() + UNHURRIED;
        while found.is_none() && Instant::now() < deadline {
            let working = self.awaited.iter().filter(|it| it.rank < COPIES && !self.is_deaf(it));
            let working: Vec<_> = working.copied().collect();
            if working.is_empty() {
                return self.hedge(REBUILD_PRICE).await;
            }
            found = self.wait(&working, self.patience(&working) / 4).await;
        }
        found
    }

    /// Asks everyone else that placement allows, and waits for all who may yet answer.
    pub async fn far(&mut self) -> Option<CheckedBlock> {
        for holder in self.widen(usize::MAX) {
            self.ask(holder);
        }
        self.settle().await
    }

    /// Asks the holders that were put off, and waits for all who may yet answer.
    pub async fn settle(&mut self) -> Option<CheckedBlock> {
        for holder in mem::take(&mut self.put_off) {
            self.ask(holder);
        }
        let Gatherer { peers, stats, .. } = self.gatherer;
        loop {
            let found = self.wait(&self.awaited.clone(), stats.latency.patience(false)).await;
            if found.is_some() || self.awaited.iter().all(|it| peers.is_suspect(&it.contact.id)) {
                return found;
            }
        }
    }

    /// Whether [`Self::far`] has nobody left to ask.
    pub fn is_exhausted(&self) -> bool {
        self.depth == usize::MAX
    }

    /// The holders above `depth` that are new to this search and look healthy.
    fn widen(&mut self, depth: usize) -> Vec<Holder> {
        let Gatherer { peers, stats, .. } = self.gatherer;
        let ranks = self.depth..depth;
        self.depth = self.depth.max(depth);

        let (doubtful, healthy): (Vec<_>, _) = self.ranked(ranks).into_iter().partition(|holder| {
            let id = holder.contact.id;
            peers.is_suspect(&id) || self.is_deaf(holder) || stats.is_cheat(&id)
        });
        self.put_off.extend(doubtful);
        healthy
    }

    fn ranked(&self, ranks: Range<usize>) -> Vec<Holder> {
        let ring = self.roster.ring();
        let members = match ranks.end {
            ..=COPIES => placement::holders(ring, self.position),
            _ => Placement::of(ring, self.position).candidates().to_vec(),
        };
        let holders =
            members.iter().enumerate().map(|(rank, it)| Holder { contact: it.contact, rank });
        holders.take(ranks.end).skip(ranks.start).collect()
    }

    /// Asks `holders`, and gives them the usual time to answer.
    async fn wave(&mut self, holders: Vec<Holder>) -> Option<CheckedBlock> {
        if let Some(block) = self.hedge(holders.len()).await {
            return Some(block);
        }
        let patience = self.patience(&holders);
        holders.iter().for_each(|holder| self.ask(*holder));
        self.wait(&holders, patience).await
    }

    /// Pays for `calls` made while earlier ones may still succeed, or else waits for those.
    async fn hedge(&mut self, calls: usize) -> Option<CheckedBlock> {
        let Gatherer { peers, stats, .. } = self.gatherer;
        // Asking pings the slow ones, so that the next step can tell if they are alive.
        let mut slow = self.awaited.clone();
        slow.retain(|it| !(self.is_deaf(it) && peers.is_suspect(&it.contact.id)));
        if slow.is_empty() || calls == 0 {
            return None;
        }
        if stats.budget.try_spend(calls) {
            stats.metrics.hedges.inc();
            return None;
        }
        self.wait(&slow, UNHURRIED).await
    }

    fn patience(&self, holders: &[Holder]) -> Duration {
        let peers = &self.gatherer.peers;
        let handshake = || holders.iter().filter_map(|it| peers.dial_time(&it.contact.id)).max();
        self.gatherer.stats.latency.guess(handshake);
        // A client gains nothing from a connection that another's read has opened.
        let are_ready = holders.iter().all(|it| match self.cache {
            Some(_) => peers.is_warm(&it.contact.id),
            None => peers.is_connected(&it.contact.id),
        });
        self.gatherer.stats.latency.patience(are_ready)
    }

    fn is_deaf(&self, holder: &Holder) -> bool {
        self.gatherer.peers.is_deaf(&holder.contact.id, self.patience(&[*holder]))
    }

    fn ask(&mut self, holder: Holder) {
        let (gatherer, cache, address, to) =
            (self.gatherer, self.cache, self.address, holder.contact);
        let get = async move {
            match cache {
                Some(cache) => cache.get(gatherer, &to, address).await,
                None => gatherer.timed(&to, gatherer.load(&to, address).map_ok(|it| it.0)).await,
            }
        };
        self.awaited.push(holder);
        self.replies.push(get.map(move |loaded| (holder, loaded)).boxed());
    }

    /// Takes replies until one has the block, all of `holders` have failed, or `limit` has passed.
    async fn wait(&mut self, holders: &[Holder], limit: Duration) -> Option<CheckedBlock> {
        let deadline = Instant::now() + limit;
        while holders.iter().any(|holder| self.awaited.contains(holder)) {
            let (holder, loaded) = timeout_at(deadline, self.replies.next()).await.ok()??;
            self.awaited.retain(|other| *other != holder);
            match loaded {
                Ok(block) => return Some(block),
                Err(Lack::Absent) if holder.rank < COPIES => self.lacking.push(holder.contact),
                Err(Lack::Busy) => self.busy = true,
                Err(Lack::Absent | Lack::Failed) => {}
            }
        }
        None
    }
}
