//! Steady reads that no client asked for. A holder cannot tell them from real ones, so a read
//! proves nobody's interest, and a holder that cheats is caught before a reader meets it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_net::{identity::Contact, roster::House};
use tokio::time::{Instant, sleep};

use super::{
    OPEN_HOUSES,
    gather::{Gatherer, Lack},
    read::Reader,
    search::Search,
};
use crate::holder::{Touch, calls::Offer};

const GAP_MEAN: Duration = Duration::from_secs(4);
const NAMES_AT_ONCE: u8 = 8;
const PROMISES_MAX: usize = 32;
/// Later than this, the block may have moved for a good reason.
const PROMISE_AGE_MAX: Duration = Duration::from_secs(120);

/// A few blocks that holders have lately signed for.
#[derive(Clone, Default)]
pub struct Promises(Arc<Mutex<VecDeque<(Contact, BlockAddress, Instant)>>>);

impl Promises {
    pub fn note(&self, holder: Contact, address: BlockAddress) {
        let mut promises = self.0.lock();
        promises.truncate(PROMISES_MAX - 1);
        promises.push_front((holder, address, Instant::now()));
    }

    fn take(&self) -> Option<(Contact, BlockAddress)> {
        let mut promises = self.0.lock();
        promises.retain(|(.., at)| at.elapsed() < PROMISE_AGE_MAX);
        promises.pop_back().map(|(holder, address, _)| (holder, address))
    }
}

pub struct Decoys {
    gatherer: Gatherer,
    reader: Arc<Reader>,
    promises: Promises,
    names: Vec<StripeName>,
    last_read: Option<BlockAddress>,
    rng: StdRng,
}

impl Decoys {
    pub fn new(gatherer: Gatherer, reader: Arc<Reader>) -> Self {
        let rng = gatherer.node.host.rng();
        Self {
            gatherer,
            reader,
            promises: Promises::default(),
            names: Vec::new(),
            last_read: None,
            rng,
        }
    }

    pub fn promises(&self) -> Promises {
        self.promises.clone()
    }

    pub async fn run(mut self) {
        loop {
            sleep(GAP_MEAN.mul_f64(self.rng.random_range(0.0..2.0))).await;
            self.reader.sweep();
            if self.gatherer.node.house() != Some(House::Courier) {
                continue;
            }
            if let Some(address) = self.last_read.take()
                && self.rng.random_bool(0.5)
            {
                self.touch(address).await;
            }
            match self.rng.random_bool(0.5).then(|| self.promises.take()).flatten() {
                Some((holder, address)) => self.audit(holder, address).await,
                None => self.read_any().await,
            }
        }
    }

    async fn audit(&self, holder: Contact, address: BlockAddress) {
        self.gatherer.lore.metrics.decoys.inc();
        if matches!(self.gatherer.get(&holder, address).await, Err(Lack::Absent)) {
            self.gatherer.caught(holder.id);
        }
    }

    async fn read_any(&mut self) {
        if self.names.is_empty() {
            self.names = self.learn_names().await.unwrap_or_default();
            self.names.truncate(NAMES_AT_ONCE.into());
        }
        let Some(stripe) = self.names.pop() else { return };
        self.gatherer.lore.metrics.decoys.inc();
        let address = BlockAddress { stripe, column: self.rng.random_range(0..COLUMNS as u8) };
        Search::new(&self.gatherer, address, OPEN_HOUSES).first().await;
        self.last_read = Some(address);
    }

    /// As a second reader would. If only readers sent this call, it would prove that there was one.
    async fn touch(&mut self, address: BlockAddress) {
        let house = OPEN_HOUSES[self.rng.random_range(0..OPEN_HOUSES.len())];
        let roster = self.gatherer.node.directory.current();
        let Some(holder) = roster.ring().candidates(address.position(), house).next() else {
            return;
        };
        let _ = self.gatherer.ask(&holder.contact, &Touch { address }).await;
    }

    /// The holder that gives the names rarely holds the column that is then read.
    async fn learn_names(&mut self) -> Option<Vec<StripeName>> {
        let roster = self.gatherer.node.directory.current();
        let source = roster.ring().candidates(self.rng.random(), House::Courier).next()?;
        let offer = Offer { count: NAMES_AT_ONCE, fresh: false };
        let offered = self.gatherer.ask(&source.contact, &offer).await.ok()?;
        Some(offered.into_iter().map(|(name, _)| name).collect())
    }
}
