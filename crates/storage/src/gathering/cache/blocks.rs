//! The blocks that readers have lately asked for.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lru::LruCache;
use parking_lot::Mutex;
use shelf_format::{BLOCK_BYTES, BlockAddress, CheckedBlock, signing::PublicKey};
use shelf_net::{
    host::{Host, Pool},
    identity::ServerId,
};
use tokio::time::Instant;

use crate::gathering::gather::Loaded;

/// From its last use, so that whoever looks for an entry erases the date of the read before.
const KEEP: Duration = Duration::from_secs(60);
/// Even with no cache, the readers of a rebuilt stripe share it.
const BLOCKS_MIN: usize = 32;
const LOADS_MAX: usize = 8192;

pub struct Blocks {
    host: Host,
    blocks_max: usize,
    state: Mutex<State>,
}

struct State {
    blocks: LruCache<BlockAddress, (CheckedBlock, Instant)>,
    /// By holder, so that nobody waits for one that it did not ask.
    loading: BTreeMap<(BlockAddress, ServerId), Coming>,
}

type Coming = Shared<BoxFuture<'static, Loaded>>;

#[expect(clippy::large_enum_variant, reason = "it is matched at once, and most are hits")]
pub enum Lookup {
    Hit(CheckedBlock),
    /// Another reader has asked this holder, whose reply will come before any to a later call.
    Shared(Coming),
    /// The load has been started for this reader.
    Miss(Coming),
    Busy,
}

impl Blocks {
    pub fn new(host: Host, bytes_max: usize) -> Self {
        // Unbounded only so that it allocates nothing ahead: `put` keeps the bound.
        let state = State { blocks: LruCache::unbounded(), loading: BTreeMap::new() };
        Self {
            host,
            blocks_max: (bytes_max / BLOCK_BYTES).max(BLOCKS_MIN),
            state: Mutex::new(state),
        }
    }

    pub fn get(&self, address: &BlockAddress) -> Option<CheckedBlock> {
        self.state.lock().get(address)
    }

    /// For a reader that is about to ask `holder`. A load runs to its end, whoever stops waiting.
    pub fn look_up<F: Future<Output = Loaded> + Send + 'static>(
        self: &Arc<Self>,
        address: BlockAddress,
        holder: ServerId,
        load: impl FnOnce() -> F,
    ) -> Lookup {
        let (mut state, key) = (self.state.lock(), (address, holder));
        if let Some(block) = state.get(&address) {
            return Lookup::Hit(block);
        }
        if let Some(coming) = state.loading.get(&key) {
            return Lookup::Shared(coming.clone());
        }
        if state.loading.len() >= LOADS_MAX {
            return Lookup::Busy;
        }
        let (cache, load) = (Arc::downgrade(self), load());
        let load = load.inspect(move |loaded| {
            let Some(cache) = cache.upgrade() else { return };
            loaded.iter().for_each(|block| cache.put(block.clone()));
            cache.state.lock().loading.remove(&key);
        });
        // The reader polls it first, so that its call leaves just when a hit's would.
        let coming = load.boxed().shared();
        state.loading.insert(key, coming.clone());
        drop(state);
        self.host.spawn(Pool::Work, coming.clone().map(drop));
        Lookup::Miss(coming)
    }

    pub fn loads_of(&self, address: BlockAddress) -> Vec<Coming> {
        let [first, last] = [0, u8::MAX].map(|byte| (address, ServerId(PublicKey([byte; 32]))));
        self.state.lock().loading.range(first..=last).map(|(_, it)| it.clone()).collect()
    }

    pub fn put(&self, block: CheckedBlock) {
        let blocks = &mut self.state.lock().blocks;
        blocks.put(block.address, (block, Instant::now()));
        if blocks.len() > self.blocks_max {
            blocks.pop_lru();
        }
    }

    /// Forgets unused blocks, so that an idle courier holds nothing that was read.
    pub fn sweep(&self) {
        let blocks = &mut self.state.lock().blocks;
        while blocks.peek_lru().is_some_and(|(_, (_, used))| used.elapsed() >= KEEP) {
            blocks.pop_lru();
        }
    }
}

impl State {
    fn get(&mut self, address: &BlockAddress) -> Option<CheckedBlock> {
        let (block, used) = self.blocks.get_mut(address)?;
        *used = Instant::now();
        Some(block.clone())
    }
}
