//! Finds one block, or enough of its siblings to rebuild the stripe. Repair uses it too.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shelf_format::{
    BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS, PARITY_COLUMNS, Stamp, Stripe, StripeName,
};
use shelf_net::{
    errand::Refusal,
    identity::{Contact, ServerId},
    placement::COPIES,
    rpc::{Call, CallError, Peers},
};
use shelf_node::{
    Node,
    expiring::Expiring,
    read_limit::{ReadLimit, Turn},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::{
    cache::Cache,
    hedge::{HedgeBudget, Latency},
    metrics::Metrics,
    rescue::Rescues,
    search::Search,
};
use crate::holder::calls::Get;

/// The longest wait for a call that only reads.
pub const READ_CALL_MAX: Duration = Duration::from_millis(2500);
/// A stripe that lacks this many columns is beyond repair, so no more are tried until one turns up.
const SCOUT_COLUMNS: usize = PARITY_COLUMNS + 1;
/// Asked for beyond the need, so that one slow holder does not hold up a rebuild.
const SPARE_COLUMNS: usize = 2;
const REBUILDS_MAX: usize = 64;
const CHEATS_MAX: usize = 4096;
const LATE_FOR: Duration = Duration::from_millis(500);
const RECENT_REPLIES: f64 = 32.0;
/// Well above the share that a tenth of the holders can cause.
const CROWDED_FROM: f64 = 0.25;
/// One late block passes this until about two dozen have come in time.
const CALM_BELOW: f64 = 0.015;
const CHEAT_FOR: Duration = Duration::from_secs(300);

/// Reads from holders, and learns from each read whom to ask and how long to wait.
#[derive(Clone)]
pub struct Gatherer {
    pub node: Arc<Node>,
    pub peers: Peers,
    pub stats: Arc<PeerStats>,
}

/// What the reads so far have shown of the holders.
pub struct PeerStats {
    pub latency: Latency,
    pub budget: HedgeBudget,
    pub metrics: Metrics,
    pub rescues: Rescues,
    pub crowd_limit: ReadLimit,
    /// They sent a wrong block or a false receipt. They are asked last, but never shunned,
    /// because one may hold the only copy.
    cheats: Mutex<Expiring<ServerId, ()>>,
    /// Their last reply waited in a line, or was refused.
    late: Mutex<Expiring<ServerId, ()>>,
    /// The share of recent replies that were so.
    late_share: Mutex<f64>,
    /// The same among those that brought a block.
    slow_share: Mutex<f64>,
    rebuilds: Semaphore,
}

pub(super) type Loaded = Result<CheckedBlock, Lack>;

/// Why one holder did not supply one block.
#[derive(Clone, Copy)]
pub enum Lack {
    Absent,
    Busy,
    Failed,
}

/// A whole stripe that matches its name.
pub struct Rebuilt {
    stripe: Stripe,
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

impl PeerStats {
    pub fn note_cheat(&self, id: ServerId) {
        self.metrics.cheats.inc();
        self.cheats.lock().insert(id, ());
    }

    pub fn note_reply(&self, id: ServerId, is_late: bool) {
        let (mut late, mut share) = (self.late.lock(), self.late_share.lock());
        *share += (f64::from(is_late) - *share) / RECENT_REPLIES;
        if is_late { late.insert(id, ()) } else { _ = late.remove(&id) }
    }

    /// Whether many replies are late, so that asking a second holder would only lengthen the lines.
    pub fn is_crowded(&self) -> bool {
        *self.late_share.lock() > CROWDED_FROM
    }

    pub fn note_block(&self, is_late: bool) {
        let mut share = self.slow_share.lock();
        *share += (f64::from(is_late) - *share) / RECENT_REPLIES;
    }

    /// Whether the blocks that do come are late too, which no number of refusals can feign.
    pub fn is_surely_crowded(&self) -> bool {
        self.is_crowded() && *self.slow_share.lock() > CROWDED_FROM
    }

    /// In a crowd, waits for earlier reads to finish. After the longest wait the read runs anyway,
    /// so reads that hang can fail no other. The wait is the same for cached blocks (R10).
    pub async fn turn_to_read(&self) -> Option<Turn<'_>> {
        if self.is_surely_crowded() { self.crowd_limit.turn().await } else { None }
    }

    /// Whether none of the last blocks was late.
    pub fn is_calm(&self) -> bool {
        *self.slow_share.lock() < CALM_BELOW
    }

    pub fn is_late(&self, id: &ServerId) -> bool {
        self.late.lock().get(id).is_some()
    }

    pub fn is_cheat(&self, id: &ServerId) -> bool {
        self.cheats.lock().get(id).is_some()
    }
}

impl Rebuilt {
    pub fn new(stripe: Stripe) -> Arc<Self> {
        Arc::new(Self { stripe })
    }

    /// One of its columns.
    pub fn block(&self, column: u8) -> CheckedBlock {
        self.stripe.block(column, Stamp::NONE)
    }
}

impl Gatherer {
    /// Makes its calls through `peers`.
    pub fn new(node: Arc<Node>, peers: Peers) -> Self {
        Self::counting(node, peers, Metrics::default())
    }

    pub fn counting(node: Arc<Node>, peers: Peers, metrics: Metrics) -> Self {
        let stats = PeerStats {
            latency: Latency::new(Duration::from_millis(10)),
            budget: HedgeBudget::default(),
            metrics,
            rescues: Rescues::new(),
            crowd_limit: ReadLimit::for_crowds(),
            cheats: Mutex::new(Expiring::new(CHEATS_MAX, CHEAT_FOR)),
            late: Mutex::new(Expiring::new(CHEATS_MAX, LATE_FOR)),
            late_share: Mutex::new(0.0),
            slow_share: Mutex::new(0.0),
            rebuilds: Semaphore::new(REBUILDS_MAX),
        };
        Self { node, peers, stats: Arc::new(stats) }
    }

    /// Rebuilds a stripe from `found` (one block a column at most) and what holders have of the rest.
    pub async fn rebuild(
        &self,
        stripe: StripeName,
        found: Vec<CheckedBlock>,
    ) -> Result<Arc<Rebuilt>, Shortage> {
        self.decode(self.enough(stripe, None, found).await?)
    }

    /// Adds to `found` until it has as many columns as a rebuild needs.
    pub async fn enough(
        &self,
        stripe: StripeName,
        cache: Option<&Arc<Cache>>,
        mut found: Vec<CheckedBlock>,
    ) -> Result<Vec<CheckedBlock>, Shortage> {
        if let Some(rescue) = self.stats.rescues.hopeful(&stripe)
            && let Some(found) = rescue.await
        {
            return Ok(found);
        }
        let Ok(turn) = timeout(READ_CALL_MAX, self.stats.rebuilds.acquire()).await else {
            return Err(Shortage { refusal: Refusal::Busy, found });
        };
        let failed = self.collect(stripe, cache, &mut found).await;
        if found.len() < DATA_COLUMNS {
            let busy = failed.iter().filter(|search| search.met_busy()).count();
            let denials = Vec::from_iter(failed.iter().map(|search| search.lacking.len()));
            let refusal = match () {
                () if is_denied(&denials, found.len()) => Refusal::NotFound,
                () if failed.len() - busy <= PARITY_COLUMNS => Refusal::Busy,
                () => Refusal::Unreachable,
            };
            drop((turn, failed));
            let may_be_hidden = match refusal {
                // A made-up name ends here: its holders answer, and nobody has any of it.
                Refusal::NotFound => !found.is_empty() || self.has_lost_its_holders(stripe),
                // One holder that keeps saying "busy" is enough to make the fleet seem crowded.
                Refusal::Busy => {
                    !self.stats.is_crowded()
                        || !self.stats.is_surely_crowded()
                            && self.stats.rescues.in_crowd.admits(stripe)
                }
                _ => true,
            };
            if cache.is_some()
                && may_be_hidden
                && let Some(rescue) = self.rescue(stripe, found.clone())
                && let Some(found) = rescue.await
            {
                return Ok(found);
            }
            return Err(Shortage { refusal, found });
        }
        Ok(found)
    }

    pub(super) fn decode(&self, found: Vec<CheckedBlock>) -> Result<Arc<Rebuilt>, Shortage> {
        let Ok(stripe) = Stripe::rebuild(&found) else {
            return Err(Shortage { refusal: Refusal::NotFound, found });
        };
        self.stats.metrics.rebuilds.inc();
        Ok(Rebuilt::new(stripe))
    }

    /// Adds to `found` until it is enough or nobody is left to ask. Returns the searches that failed.
    async fn collect<'a>(
        &'a self,
        stripe: StripeName,
        cache: Option<&'a Arc<Cache>>,
        found: &mut Vec<CheckedBlock>,
    ) -> Vec<Search<'a>> {
        let is_missing = |column: &u8| found.iter().all(|block| block.address.column != *column);
        let mut untried: Vec<u8> = (0..COLUMNS as u8).filter(is_missing).collect();
        // A random order keeps a stripe's rebuilds from all leaning on the same holders.
        untried.shuffle(&mut self.node.host.rng());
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
                let search = Search::new(self, cache, BlockAddress { stripe, column });
                running.push(advance(search, SearchPhase::First));
            }
            if running.is_empty() {
                // Waiting out the silent holders takes seconds, so the search begins meanwhile.
                if cache.is_some() && !settled && self.looks_raided(&failed, found.len()) {
                    drop(self.rescue(stripe, found.clone()));
                }
                // Deep searches are many calls, so they wait for a sign that the stripe exists.
                let step = if found.is_empty() { SearchPhase::Settle } else { SearchPhase::Far };
                let go_on =
                    |it: &mut Search| !it.is_exhausted() && (step == SearchPhase::Far || !settled);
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

    /// Whether the holders of the `failed` columns are silent, and neither slow nor denying.
    fn looks_raided(&self, failed: &[Search], found: usize) -> bool {
        let denials = Vec::from_iter(failed.iter().map(|search| search.lacking.len()));
        self.stats.is_calm() && !failed.iter().any(Search::met_busy) && !is_denied(&denials, found)
    }

    /// Runs a request for a block, and learns from the time that it takes.
    pub(super) async fn timed(
        &self,
        holder: &Contact,
        get: impl Future<Output = Loaded>,
    ) -> Loaded {
        self.stats.metrics.gets.inc();
        let (started, was_connected) = (Instant::now(), self.peers.is_connected(&holder.id));
        // A first call is measured with its handshake, even if that was made ahead.
        let ahead = self.peers.dial_time(&holder.id).filter(|_| !was_connected).unwrap_or_default();
        let block = get.await?;
        self.stats.budget.earn();
        if holder.id != self.node.id {
            self.stats.latency.record(ahead + started.elapsed(), was_connected);
        }
        Ok(block)
    }

    /// Asks one holder for one block. Also gives the time from its first byte to its last.
    pub(super) async fn load(
        &self,
        holder: &Contact,
        address: BlockAddress,
    ) -> Result<(CheckedBlock, Option<Duration>), Lack> {
        let (block, transfer) = self.ask_timed(holder, &Get { address }).await?;
        let block = block.ok_or(Lack::Absent)?.check().ok();
        let Some(block) = block.filter(|block| block.address == address) else {
            self.stats.note_cheat(holder.id);
            return Err(Lack::Failed);
        };
        Ok((block, transfer))
    }

    /// Makes a call that only reads.
    pub async fn ask<C: Call>(&self, to: &Contact, call: &C) -> Result<C::Reply, CallError> {
        Ok(self.ask_timed(to, call).await?.0)
    }

    async fn ask_timed<C: Call>(
        &self,
        to: &Contact,
        call: &C,
    ) -> Result<(C::Reply, Option<Duration>), CallError> {
        let reply = self.peers.call_timed(to, call, READ_CALL_MAX).await;
        if matches!(reply, Err(CallError::Malformed)) {
            self.stats.note_cheat(to.id);
        }
        reply
    }
}

/// Whether holders' own word shows a stripe to be beyond repair. `denials` has, for each column
/// that was not found, how many of its rightful holders said that they lack it.
fn is_denied(denials: &[usize], found: usize) -> bool {
    let is_most = |denials: usize, columns: usize| 2 * denials > COPIES * columns;
    // With no sign of the stripe only a few columns are tried, so those are judged together.
    denials.iter().filter(|it| is_most(**it, 1)).count() > PARITY_COLUMNS
        || found == 0 && is_most(denials.iter().sum(), denials.len())
}

#[derive(Clone, Copy, PartialEq)]
enum SearchPhase {
    First,
    Settle,
    Far,
}

async fn advance(mut search: Search<'_>, step: SearchPhase) -> Result<CheckedBlock, Search<'_>> {
    let found = match step {
        SearchPhase::First => search.first().await,
        SearchPhase::Settle => search.settle().await,
        SearchPhase::Far => search.far().await,
    };
    found.ok_or(search)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stripe_is_missing_only_if_most_of_its_holders_say_so() {
        assert!(is_denied(&[3; 9], 0) && is_denied(&[3, 3, 2, 3, 1, 3, 0, 3, 2], 0));
        assert!(!is_denied(&[1; 9], 0) && !is_denied(&[1; 20], 4));
        assert!(is_denied(&[2; 9], 15) && !is_denied(&[3, 3, 3, 3, 3, 3, 3, 3, 1], 15));
    }
}
