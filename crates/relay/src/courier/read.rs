//! Reads for clients: the XOR of a stack's blocks, through the cache.

use std::{future::ready, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{Either, join_all, select},
};
use shelf_format::{BLOCK_BYTES, BlockAddress, COLUMNS, CheckedBlock, StripeName, xor_into};
use shelf_net::{
    errand::{Answer, READ_STRIPES_MAX, Refusal},
    host::Pool,
    identity::Contact,
    time::Instant,
    trace,
};
use shelf_storage::{
    gathering::{
        cache::Cache,
        gather::{Gatherer, Shortage},
        search::Search,
    },
    holder::calls::{AskToWriteBack, Put, Reason, WRITE_CALL_MAX},
};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

const WRITE_BACKS_MAX: usize = 64;

pub struct Reader {
    gatherer: Gatherer,
    cache: Arc<Cache>,
    write_backs: Arc<Semaphore>,
    /// The reads that rebuild blocks whose holders are only busy. One gets round holders that merely
    /// say so, and more would add to the load that caused them.
    detours: Semaphore,
}

/// A read's turn to go round busy holders. Its blocks share it, as none is of use without the others.
type Detour<'a> = OnceCell<SemaphorePermit<'a>>;

impl Reader {
    pub fn new(gatherer: Gatherer, cache: Arc<Cache>) -> Self {
        Self {
            gatherer,
            cache,
            write_backs: Arc::new(Semaphore::new(WRITE_BACKS_MAX)),
            detours: Semaphore::new(1),
        }
    }

    pub async fn read(&self, stripes: &[StripeName], column: u8, offset: u32, len: u32) -> Answer {
        let range = offset as usize..offset.saturating_add(len) as usize;
        if !(1..=READ_STRIPES_MAX).contains(&stripes.len())
            || usize::from(column) >= COLUMNS
            || range.end > BLOCK_BYTES
        {
            return Err(Refusal::Malformed);
        }
        let detour = Detour::new();
        let blocks =
            stripes.iter().map(|&stripe| self.block(BlockAddress { stripe, column }, &detour));
        let began = Instant::now();
        let blocks = join_all(blocks).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        trace!("read {}", began.elapsed().as_millis());
        let mut sum = blocks[0][range.clone()].to_vec();
        blocks[1..].iter().for_each(|block| xor_into(&mut sum, &block[range.clone()]));
        Ok(sum.into())
    }

    async fn block<'a>(
        &'a self,
        address: BlockAddress,
        detour: &Detour<'a>,
    ) -> Result<Bytes, Refusal> {
        let read = pin!(async {
            let mut search = Search::new(&self.gatherer, Some(&self.cache), address);
            let block = match search.first().await {
                Some(block) => block,
                // Boxed, so that the usual read does not carry the state of the rare one.
                None => self.recover(address, &mut search, detour).boxed().await?,
            };
            // Whoever served it may be keeping it from them. A newcomer waits for its moves.
            for holder in search.lacking {
                if !self.gatherer.node.directory.current().is_new(&holder.id) {
                    self.write_back(holder, block.clone());
                }
            }
            Ok::<_, Refusal>(block)
        });
        Ok(self.gatherer.see_through(&self.cache, address, read).await?.into_inner().data)
    }

    /// Tries the first fallbacks, then parity, then the deepest fallbacks.
    async fn recover<'a>(
        &'a self,
        address: BlockAddress,
        search: &mut Search<'_>,
        detour: &Detour<'a>,
    ) -> Result<CheckedBlock, Refusal> {
        let met_busy = search.met_busy();
        let take_if_free = || ready(self.detours.try_acquire());
        if met_busy
            && self.gatherer.stats.is_surely_crowded()
            && detour.get_or_try_init(take_if_free).await.is_err()
        {
            return search.settle().await.ok_or(Refusal::Busy);
        }
        // Outside a real crowd "busy" may be a lie, so the read neither skips the fallbacks, where
        // other couriers shelter what they have rebuilt, nor gives up its place in line (B5462).
        if let Some(block) = search.near().await {
            return Ok(block);
        }
        if met_busy {
            detour.get_or_try_init(|| self.detours.acquire()).await.map_err(|_| Refusal::Busy)?;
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
            Err(shortage) => return search.far().await.ok_or(shortage.refusal),
        };
        // A silent holder probably still has its copy, so only those that lack one are written to.
        search.lacking.drain(..).for_each(|holder| self.write_back(holder, block.clone()));
        Ok(block)
    }

    /// Every reader asks for the siblings, but they share the decoding.
    async fn rebuild(&self, address: BlockAddress) -> Result<CheckedBlock, Shortage> {
        let found = self.gatherer.enough(address.stripe, Some(&self.cache), Vec::new()).await?;
        self.cache.decode(&self.gatherer, address, found).await
    }

    /// Offers a recovered block to its holder, who lets one of all who noticed send it (R13).
    fn write_back(&self, holder: Contact, block: CheckedBlock) {
        let Ok(turn) = self.write_backs.clone().try_acquire_owned() else { return };
        let gatherer = self.gatherer.clone();
        self.gatherer.node.host.spawn(Pool::Work, async move {
            let _turn = turn;
            let leave = gatherer.ask(&holder, &AskToWriteBack { address: block.address }).await;
            if leave == Ok(true) {
                gatherer.stats.metrics.write_backs.inc();
                let put =
                    Put { block: block.into_inner(), reason: Reason::WriteBack, nonce: [0; 16] };
                // If it fails, the holder's leave runs out and repair takes over.
                let _ = gatherer.peers.call(&holder, &put, WRITE_CALL_MAX).await;
            }
        });
    }
}
