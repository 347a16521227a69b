//! Finds one block, or enough of its siblings to rebuild the stripe. Repair uses it too.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use shelf_format::{
    BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS, PARITY_COLUMNS, Stamp, Stripe, StripeName,
};
use shelf_net::{
    errand::Refusal,
    identity::{Contact, ServerId},
    roster::{House, PassState},
    rpc::{Call, CallError, Peers},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::{
    cache::{Cache, Loaded, Lookup},
    holders::{Mark, Marks},
    lag::{Lags, Work},
    metrics::Metrics,
    pace::{HedgeBudget, Pace},
    search::Search,
};
use crate::{
    holder::{Touch, calls::Get},
    node::Node,
};

/// The longest wait for a call that only reads.
pub(super) const READ_CALL_MAX: Duration = Duration::from_millis(2500);
/// A stripe that lacks this many columns is beyond repair, so no more are tried until one turns up.
const SCOUT_COLUMNS: usize = PARITY_COLUMNS + 1;
/// Asked for beyond the need, so that one slow holder does not hold up a rebuild.
const SPARE_COLUMNS: usize = 2;
const REBUILDS_MAX: usize = 64;

/// Reads from holders, and learns from each read whom to ask and how long to wait.
#[derive(Clone)]
pub struct Gatherer {
    pub(super) node: Arc<Node>,
    pub(super) peers: Peers,
    pub(super) lore: Arc<Lore>,
    /// Only for clients' reads.
    pub(super) cache: Option<Arc<Cache>>,
}

pub(super) struct Lore {
    pub reads: Pace,
    pub lags: Lags,
    pub budget: HedgeBudget,
    pub marks: Marks,
    pub metrics: Metrics,
    rebuilds: Semaphore,
}

/// Why one holder did not supply one block.
#[derive(Clone, Copy)]
pub(super) enum Lack {
    Absent,
    Busy,
    Failed,
}

/// A whole stripe that matches its name.
pub struct Rebuilt {
    stripe: Stripe,
    stamp: Stamp,
}

/// Why a stripe could not be rebuilt, and the blocks that were found all the same.
#[derive(Clone, Debug)]
pub struct Shortage {
    pub refusal: Refusal,
    pub found: Vec<CheckedBlock>,
}

impl From<CallError> for Lack {
    fn from(error: CallError) -> Self {
        if error == CallError::Busy { Self::Busy } else { Self::Failed }
    }
}

impl Rebuilt {
    pub(super) fn new(stripe: Stripe, stamp: Stamp) -> Arc<Self> {
        Arc::new(Self { stripe, stamp })
    }

    /// The block has a valid stamp if any of the blocks that were found had one.
    pub fn block(&self, column: u8) -> CheckedBlock {
        self.stripe.block(column, self.stamp)
    }
}

impl Gatherer {
    pub fn new(node: Arc<Node>, peers: Peers) -> Self {
        Self::counting(node, peers, Metrics::default())
    }

    pub(super) fn counting(node: Arc<Node>, peers: Peers, metrics: Metrics) -> Self {
        let lore = Lore {
            reads: Pace::new(Duration::from_millis(10)),
            lags: Lags::new(node.host.rng()),
            budget: HedgeBudget::default(),
            marks: Marks::default(),
            metrics,
            rebuilds: Semaphore::new(REBUILDS_MAX),
        };
        Self { node, peers, lore: Arc::new(lore), cache: None }
    }

    /// A copy of the block from any server of `houses` that the ring allows. Its stamp is unchecked.
    pub async fn find(&self, address: BlockAddress, houses: &[House]) -> Option<CheckedBlock> {
        let mut search = Search::new(self, address, houses);
        if let Some(block) = search.first().await {
            return Some(block);
        }
        if let Some(block) = search.near().await {
            return Some(block);
        }
        search.far().await
    }

    /// Rebuilds a stripe from `found` (one block a column at most) and what `houses` hold of the rest.
    pub async fn rebuild(
        &self,
        stripe: StripeName,
        houses: &[House],
        found: Vec<CheckedBlock>,
    ) -> Result<Arc<Rebuilt>, Shortage> {
        self.decode(self.enough(stripe, houses, found).await?)
    }

    /// Adds to `found` until it has as many columns as a rebuild needs.
    pub(super) async fn enough(
        &self,
        stripe: StripeName,
        houses: &[House],
        mut found: Vec<CheckedBlock>,
    ) -> Result<Vec<CheckedBlock>, Shortage> {
        let Ok(_turn) = timeout(READ_CALL_MAX, self.lore.rebuilds.acquire()).await else {
            return Err(Shortage { refusal: Refusal::Busy, found });
        };
        let failed = self.collect(stripe, houses, &mut found).await;
        if found.len() < DATA_COLUMNS {
            let busy = failed.iter().filter(|search| search.busy).count();
            let denied = failed.iter().filter(|search| !search.lacking.is_empty()).count();
            let refusal = match () {
                () if denied > PARITY_COLUMNS => Refusal::NotFound,
                () if failed.len() - busy <= PARITY_COLUMNS => Refusal::Busy,
                () => Refusal::Unreachable,
            };
            return Err(Shortage { refusal, found });
        }
        Ok(found)
    }

    pub(super) fn decode(&self, found: Vec<CheckedBlock>) -> Result<Arc<Rebuilt>, Shortage> {
        let Ok(stripe) = Stripe::rebuild(&found) else {
            return Err(Shortage { refusal: Refusal::NotFound, found });
        };
        self.lore.metrics.rebuilds.inc();
        let stamped = found.iter().find(|block| self.is_stamped(block)).unwrap_or(&found[0]);
        Ok(Rebuilt::new(stripe, stamped.stamp))
    }

    /// Adds to `found` until it is enough or nobody is left to ask. Returns the searches that failed.
    async fn collect<'a>(
        &'a self,
        stripe: StripeName,
        houses: &'a [House],
        found: &mut Vec<CheckedBlock>,
    ) -> Vec<Search<'a>> {
        let is_missing = |column: &u8| found.iter().all(|block| block.address.column != *column);
        let mut untried: Vec<u8> = (0..COLUMNS as u8).filter(is_missing).collect();
        // A random start keeps a stripe's rebuilds from all leaning on the same holders.
        let start = usize::from(self.node.host.random::<1>()[0]) % untried.len().max(1);
        untried.rotate_left(start);
        let mut running = FuturesUnordered::new();
        let mut failed: Vec<Search> = Vec::new();
        let mut settled = false;
        while found.len() < DATA_COLUMNS {
            let wanted = match found.len() {
                0 => SCOUT_COLUMNS - failed.len(),
                some => DATA_COLUMNS + SPARE_COLUMNS - some,
            };
            while running.len() < wanted
                && let Some(column) = untried.pop()
            {
                let search = Search::new(self, BlockAddress { stripe, column }, houses);
                running.push(advance(search, Step::First));
            }
            if running.is_empty() {
                // Deep searches are many calls, so they wait for a sign that the stripe exists.
                let step = if found.is_empty() { Step::Settle } else { Step::Far };
                let go_on = |it: &mut Search| !it.is_exhausted() && (step == Step::Far || !settled);
                running.extend(failed.extract_if(.., go_on).map(|search| advance(search, step)));
                settled = true;
            }
            match running.next().await {
                Some(Ok(block)) => found.push(block),
                Some(Err(search)) => failed.push(search),
                None => break,
            }
        }
        failed
    }

    /// Asks one holder for one block.
    ///
    /// A cached block changes only the size of the reply. So every search makes the same calls and
    /// meets the same faults, and its time does not show what others have read (R10).
    pub(super) async fn get(&self, holder: &Contact, address: BlockAddress) -> Loaded {
        self.lore.metrics.gets.inc();
        if self.cache.is_some() {
            // One slow handshake must not spoil a connection for life. A search moves on by then.
            let longest = self.lore.reads.patience(false);
            let _ = timeout(longest, self.peers.mimic_dial(&holder.id)).await;
        }
        let (started, was_connected) = (Instant::now(), self.peers.is_connected(&holder.id));
        let load = || {
            self.lore.metrics.loads.inc();
            // Without the cache, which holds this future.
            let (gatherer, holder) = (Self { cache: None, ..self.clone() }, *holder);
            async move { gatherer.load(&holder, address).await }
        };
        let block = match self.cache.as_ref().map(|it| it.look_up(address, holder.id, load)) {
            None => self.load(holder, address).await?,
            Some(Lookup::Miss(coming)) => coming.await?,
            Some(Lookup::Hit(block)) => self.touch(holder, address).await.map(|()| block)?,
            Some(Lookup::Shared(coming)) => {
                self.touch(holder, address).await?;
                coming.await?
            }
            Some(Lookup::Busy) => return Err(Lack::Busy),
        };
        self.lore.budget.earn();
        if holder.id != self.node.id {
            self.lore.reads.record(started.elapsed(), was_connected);
        }
        Ok(block)
    }

    /// Whether [`Self::get`] would ask at once. A client gains nothing from a connection that
    /// another's read has opened.
    pub(super) fn is_ready(&self, holder: &ServerId) -> bool {
        match self.cache {
            Some(_) => self.peers.is_warm(holder),
            None => self.peers.is_connected(holder),
        }
    }

    async fn load(&self, holder: &Contact, address: BlockAddress) -> Loaded {
        let (block, transfer) = self.ask_timed(holder, &Get { address }).await?;
        let block = block.ok_or(Lack::Absent)?.check().ok();
        let Some(block) = block.filter(|block| block.address == address) else {
            self.caught(holder.id);
            return Err(Lack::Failed);
        };
        if holder.id != self.node.id {
            self.lore.lags.record(Work::Transfer(holder.id), transfer).await;
        }
        Ok(block)
    }

    /// Ends as and when [`Self::load`] would, and moves no block.
    async fn touch(&self, holder: &Contact, address: BlockAddress) -> Result<(), Lack> {
        match self.ask(holder, &Touch { address }).await {
            // An older holder does not know the call, and saying so takes the same round trip.
            Ok(true) | Err(CallError::Unsupported) => {}
            Ok(false) => return Err(Lack::Absent),
            Err(error) => return Err(error.into()),
        }
        self.lore.metrics.hits.inc();
        if holder.id != self.node.id {
            self.lore.lags.mimic(Work::Transfer(holder.id)).await;
        }
        Ok(())
    }

    /// Makes a call that only reads.
    pub(super) async fn ask<C: Call>(&self, to: &Contact, call: &C) -> Result<C::Reply, CallError> {
        Ok(self.ask_timed(to, call).await?.0)
    }

    async fn ask_timed<C: Call>(
        &self,
        to: &Contact,
        call: &C,
    ) -> Result<(C::Reply, Option<Duration>), CallError> {
        let reply = self.peers.call_timed(to, call, READ_CALL_MAX).await;
        if matches!(reply, Err(CallError::Malformed)) {
            self.caught(to.id);
        }
        reply
    }

    pub(super) fn caught(&self, cheat: ServerId) {
        self.lore.metrics.cheats.inc();
        self.lore.marks.set(cheat, Mark::Cheat);
    }

    /// Whether a holder could accept the block's stamp. The block's own check does not cover it.
    pub(super) fn is_stamped(&self, block: &CheckedBlock) -> bool {
        self.node.directory.current().pass(&block.stamp.pass) != PassState::Unknown
            && block.stamp.covers(&block.address.stripe)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    First,
    Settle,
    Far,
}

async fn advance(mut search: Search<'_>, step: Step) -> Result<CheckedBlock, Search<'_>> {
    let found = match step {
        Step::First => search.first().await,
        Step::Settle => search.settle().await,
        Step::Far => search.far().await,
    };
    found.ok_or(search)
}
