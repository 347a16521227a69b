//! The readers' cache, and everything that keeps reply times from showing what is in it (R10).
//!
//! A cached block saves its holder the bytes, but not the call, so every search meets the same
//! faults. The reader then waits as long as the skipped work would have taken ([`lag`]). Spared
//! handshakes are hidden too ([`warm`]), and what is left is rounded away.

mod blocks;
mod lag;
mod warm;

use std::{future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock};
use shelf_net::{
    errand::{Answer, Refusal},
    host::{Pool, Task},
    identity::Contact,
};
use shelf_node::{Node, expiring::Expiring};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::warm::always_warm;
use self::{
    blocks::{Blocks, Lookup},
    lag::{LagKind, Lags},
};
use super::gather::{Gatherer, Lack, Loaded, Shortage};
use crate::holder::calls::{Held, MimicGet};

/// Reply times are multiples of this, which hides small differences between loads.
pub const REPLY_STEP: Duration = Duration::from_millis(20);
/// A vain search makes many calls. Holding its answer back limits how many one circuit can start.
const NOT_FOUND_AFTER: Duration = Duration::from_millis(400);
/// A reply that takes this much longer than a handshake did has waited in a line.
const LATE_AFTER: Duration = Duration::from_millis(150);
const SWEEP_EVERY: Duration = Duration::from_secs(4);
/// After this many hits a block is *popular*, and its holders are asked only now and then.
/// Otherwise a story that everyone reads would send all its calls to the same few holders.
const POPULAR_AFTER: u32 = 6;
const POPULAR_ASK_EVERY: Duration = Duration::from_secs(60);
const HITS_MAX: usize = 16_384;

/// One courier's cache.
pub struct Cache {
    blocks: Arc<Blocks>,
    lags: Lags,
    /// For each block: the hits that asked a holder. It lasts until the next one is due.
    hits: Mutex<Expiring<BlockAddress, (u32, Instant)>>,
    _tasks: [Task; 2],
}

impl Cache {
    /// Also keeps connections to holders open, while the roster calls this server a courier.
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        let blocks = Arc::new(Blocks::new(node.host.clone(), node.limits.cache_bytes));
        let swept = blocks.clone();
        let sweep = node.host.spawn_owned(Pool::Work, async move {
            loop {
                sleep(SWEEP_EVERY).await;
                swept.sweep();
            }
        });
        Arc::new(Self {
            blocks,
            lags: Lags::new(node.host.rng()),
            hits: Mutex::new(Expiring::new(HITS_MAX, 2 * POPULAR_ASK_EVERY)),
            _tasks: [sweep, node.host.spawn_owned(Pool::Work, warm::keep_warm(node.clone()))],
        })
    }

    /// Gets a block from `holder`, or ends as and when that would have, once it is dialled.
    pub async fn get(
        self: &Arc<Self>,
        from: &Gatherer,
        holder: &Contact,
        at: BlockAddress,
    ) -> Loaded {
        let load = || self.clone().load(from.clone(), *holder, at);
        let get = async {
            match self.blocks.look_up(at, holder.id, load) {
                Lookup::Miss(coming) => coming.await,
                Lookup::Hit(block) => self.mimic_load(from, holder, at).await.map(|()| block),
                Lookup::Shared(coming) => {
                    self.mimic_load(from, holder, at).await?;
                    coming.await
                }
                Lookup::Busy => Err(Lack::Busy),
            }
        };
        let (started, dial_time) = (Instant::now(), from.peers.dial_time(&holder.id));
        let is_cold = !from.peers.is_warm(&holder.id);
        let loaded = from.timed(holder, get).await;
        if let (Some(dial_time), Ok(_) | Err(Lack::Busy)) = (dial_time, &loaded) {
            let is_late = loaded.is_err() || started.elapsed() > dial_time + LATE_AFTER;
            from.stats.note_reply(holder.id, is_late);
            if loaded.is_ok() {
                from.stats.note_block(is_late);
            }
            from.stats.crowd_limit.note_reply(loaded.is_err());
            from.node.spare_reads.note_reply(is_late);
        }
        if let Some(dial_time) = dial_time.filter(|_| is_cold && loaded.is_ok()) {
            // A new connection's first block takes two round trips, as its handshake did, and a
            // little more. Later ones would show that there has been a first (B3660).
            let first_block = (dial_time + REPLY_STEP).min(from.stats.latency.patience(false) / 2);
            sleep_until(started + first_block).await;
        }
        loaded
    }

    /// Whether the block is here, or a load that has begun brings it.
    pub async fn will_have(&self, address: BlockAddress) -> bool {
        let loads = FuturesUnordered::from_iter(self.blocks.loads_of(address));
        self.blocks.get(&address).is_some() || loads.any(|it| ready(it.is_ok())).await
    }

    /// The block at `address`, from enough of its siblings. Readers share the decoding.
    pub async fn decode(
        &self,
        gatherer: &Gatherer,
        address: BlockAddress,
        siblings: Vec<CheckedBlock>,
    ) -> Result<CheckedBlock, Shortage> {
        if let Some(block) = self.blocks.get(&address) {
            self.lags.mimic(LagKind::Decoding).await;
            return Ok(block);
        }
        let started = Instant::now();
        let stripe = gatherer.decode(siblings)?;
        for column in 0..COLUMNS as u8 {
            if self.blocks.get(&BlockAddress { column, ..address }).is_none() {
                self.blocks.put(stripe.block(column).detached());
            }
        }
        self.lags.record(LagKind::Decoding, Some(started.elapsed())).await;
        Ok(stripe.block(address.column))
    }

    /// Waits until `answer` may leave.
    pub async fn hold_reply(asked_at: Instant, answer: &Answer) {
        let least = if *answer == Err(Refusal::NotFound) { NOT_FOUND_AFTER } else { REPLY_STEP };
        let steps = asked_at.elapsed().max(least).as_nanos().div_ceil(REPLY_STEP.as_nanos());
        sleep_until(asked_at + REPLY_STEP * steps as u32).await;
    }

    async fn load(self: Arc<Self>, from: Gatherer, holder: Contact, at: BlockAddress) -> Loaded {
        from.stats.metrics.loads.inc();
        let (started, was_connected) = (Instant::now(), from.peers.is_connected(&holder.id));
        let is_warm = from.peers.is_warm(&holder.id);
        let (block, transfer) = from.load(&holder, at).await?;
        if let Some(transfer) = transfer.filter(|_| was_connected) {
            self.lags.note(LagKind::Call(holder.id), started.elapsed().saturating_sub(transfer));
        }
        if holder.id != from.node.id {
            // A cold connection's time is its window's, and says nothing of the next transfer.
            self.lags.record(LagKind::Transfer(holder.id), transfer.filter(|_| is_warm)).await;
        }
        Ok(block)
    }

    /// Ends as and when [`Self::load`] would, and moves no block.
    async fn mimic_load(
        &self,
        from: &Gatherer,
        holder: &Contact,
        at: BlockAddress,
    ) -> Result<(), Lack> {
        let call = LagKind::Call(holder.id);
        match self.count_hit(at).then(|| self.lags.sample(call)).flatten() {
            Some(took) => lag::wait_for(Instant::now() + took).await,
            None => {
                let (started, was_connected) =
                    (Instant::now(), from.peers.is_connected(&holder.id));
                if from.ask(holder, &MimicGet { address: at }).await? == Held::No {
                    self.hits.lock().remove(&at);
                    return Err(Lack::Absent);
                }
                if was_connected {
                    self.lags.note(call, started.elapsed());
                }
            }
        }
        from.stats.metrics.hits.inc();
        if holder.id != from.node.id {
            self.lags.mimic(LagKind::Transfer(holder.id)).await;
        }
        Ok(())
    }

    /// Whether the next hit may leave the block's holders alone.
    pub(super) fn is_popular(&self, address: BlockAddress) -> bool {
        self.hits.lock().get(&address).is_some_and(|(count, asked_at)| {
            *count >= POPULAR_AFTER && asked_at.elapsed() < POPULAR_ASK_EVERY
        })
    }

    /// Counts a hit, and says whether it may skip its call.
    fn count_hit(&self, address: BlockAddress) -> bool {
        let skips = self.is_popular(address);
        if !skips {
            let mut hits = self.hits.lock();
            let count = hits.get(&address).map_or(0, |(count, _)| *count);
            hits.insert(address, (count.saturating_add(1), Instant::now()));
        }
        skips
    }
}
