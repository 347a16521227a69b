//! Reads for clients: the XOR of a stack's blocks, through the cache.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{Either, join_all, select},
};
use shelf_format::{
    BLOCK_BYTES, BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS, StripeName, xor_into,
};
use shelf_net::{
    errand::{Answer, READ_STRIPES_MAX, Refusal},
    host::Pool,
    identity::Contact,
    roster::House,
};
use tokio::{sync::Semaphore, time::Instant};

use super::{
    OPEN_HOUSES,
    cache::Cache,
    gather::{Gatherer, Shortage},
    lag::Work,
    search::Search,
    write::WRITE_CALL_MAX,
};
use crate::holder::calls::{Claim, Claimed, Put, Reason};

const WRITE_BACKS_MAX: usize = 64;

pub struct Reader {
    gatherer: Gatherer,
    cache: Arc<Cache>,
    write_backs: Arc<Semaphore>,
}

impl Reader {
    pub fn new(gatherer: &Gatherer) -> Arc<Self> {
        let cache =
            Arc::new(Cache::new(gatherer.node.host.clone(), gatherer.node.limits.cache_bytes));
        Arc::new(Self {
            gatherer: Gatherer { cache: Some(cache.clone()), ..gatherer.clone() },
            cache,
            write_backs: Arc::new(Semaphore::new(WRITE_BACKS_MAX)),
        })
    }

    pub async fn read(&self, stripes: &[StripeName], column: u8, offset: u32, len: u32) -> Answer {
        let range = offset as usize..offset.saturating_add(len) as usize;
        if !(1..=READ_STRIPES_MAX).contains(&stripes.len())
            || usize::from(column) >= COLUMNS
            || range.end > BLOCK_BYTES
        {
            return Err(Refusal::Malformed);
        }
        let blocks = stripes.iter().map(|&stripe| self.block(BlockAddress { stripe, column }));
        let blocks = join_all(blocks).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut sum = blocks[0][range.clone()].to_vec();
        blocks[1..].iter().for_each(|block| xor_into(&mut sum, &block[range.clone()]));
        Ok(sum.into())
    }

    pub fn sweep(&self) {
        self.cache.sweep();
    }

    async fn block(&self, address: BlockAddress) -> Result<Bytes, Refusal> {
        let mut search = Search::new(&self.gatherer, address, OPEN_HOUSES);
        let block = match search.first().await {
            Some(block) => block,
            // Boxed, so that the usual read does not carry the state of the rare one.
            None => self.recover(address, search).boxed().await?,
        };
        Ok(block.into_inner().data)
    }

    /// Tries deeper holders, then parity, and only then the guards (R10).
    async fn recover(
        &self,
        address: BlockAddress,
        mut search: Search<'_>,
    ) -> Result<CheckedBlock, Refusal> {
        if let Some(block) = search.near().await {
            return Ok(block);
        }
        let race = select(search.settle().boxed(), self.rebuild(address).boxed());
        let rebuilt = match race.await {
            Either::Left((Some(block), _)) => return Ok(block),
            Either::Left((None, rebuild)) => rebuild.await,
            Either::Right((rebuilt, _)) => rebuilt,
        };
        let block = match rebuilt {
            Ok(block) => block,
            // The deepest ranks almost never hold a copy, so they wait until parity has failed.
            Err(shortage) => match search.far().await {
                Some(block) => return Ok(block),
                None if shortage.refusal == Refusal::Busy => return Err(Refusal::Busy),
                None => self.ask_guards(address, shortage).await?,
            },
        };
        // A silent holder probably still has its copy, so only those that lack one are written to.
        search.lacking.iter().for_each(|holder| self.write_back(*holder, block.clone()));
        Ok(block)
    }

    /// Every reader asks for the siblings, but they share the decoding.
    async fn rebuild(&self, address: BlockAddress) -> Result<CheckedBlock, Shortage> {
        let found = self.gatherer.enough(address.stripe, OPEN_HOUSES, Vec::new()).await?;
        let lags = &self.gatherer.lore.lags;
        if let Some(block) = self.cache.get(&address) {
            lags.mimic(Work::Decoding).await;
            return Ok(block);
        }
        let started = Instant::now();
        let stripe = self.gatherer.decode(found)?;
        for column in 0..COLUMNS as u8 {
            if self.cache.get(&BlockAddress { column, ..address }).is_none() {
                self.cache.put(stripe.block(column).detached());
            }
        }
        lags.record(Work::Decoding, Some(started.elapsed())).await;
        Ok(stripe.block(address.column))
    }

    async fn ask_guards(
        &self,
        address: BlockAddress,
        shortage: Shortage,
    ) -> Result<CheckedBlock, Refusal> {
        // A guard could make up a key to such a stripe, and watch for its own clients to ask.
        if shortage.found.is_empty() {
            return Err(shortage.refusal);
        }
        self.gatherer.lore.metrics.guard_reads.inc();
        if let Some(block) = self.gatherer.find(address, &[House::Guard]).await {
            return Ok(block);
        }
        if shortage.found.len() >= DATA_COLUMNS {
            return Err(shortage.refusal);
        }
        match self.gatherer.rebuild(address.stripe, &[House::Guard], shortage.found).await {
            Ok(stripe) => Ok(stripe.block(address.column)),
            Err(_) => Err(shortage.refusal),
        }
    }

    /// Offers a recovered block to its holder, who lets one of all who noticed send it (R13).
    fn write_back(&self, holder: Contact, block: CheckedBlock) {
        let Ok(turn) = self.write_backs.clone().try_acquire_owned() else { return };
        let gatherer = self.gatherer.clone();
        self.gatherer.node.host.spawn(Pool::Work, async move {
            let _turn = turn;
            let claim = gatherer.ask(&holder, &Claim { address: block.address }).await;
            if matches!(claim, Ok(Claimed::Go)) {
                gatherer.lore.metrics.write_backs.inc();
                let put = Put { block: block.into_inner(), reason: Reason::Repair, nonce: [0; 16] };
                // If it fails, the holder's claim runs out and repair takes over.
                let _ = gatherer.peers.call(&holder, &put, WRITE_CALL_MAX).await;
            }
        });
    }
}
