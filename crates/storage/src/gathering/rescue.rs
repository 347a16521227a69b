//! Asks the fleet for spare copies, when a stripe's public holders cannot supply it.
//!
//! That takes longer than an errand may, so it runs by itself, and the reader's next try finds it.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    channel::oneshot,
    future::{BoxFuture, Shared, join_all},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS, StripeName};
use shelf_net::{
    host::Pool,
    placement::{self, COPIES, HOLDER_HOUSES, Placement},
};
use shelf_node::expiring::Expiring;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use super::{
    cache::Cache,
    gather::{Gatherer, Rebuilt},
    search::Search,
};
use crate::{
    known::columns,
    orphans,
    spares::{
        self, SEEK_CALL_MAX,
        calls::{Seek, Shelter},
    },
};

/// The fewest holders that are asked.
const WAVE_MIN: usize = 16;
/// Until a block shows the stripe to be real, one holder in this many is asked. That leaves a
/// whole sample even if a quarter are silent.
const SCOUT_ONE_IN: usize = 12;
/// If a wave has not brought enough by then, as many holders again are asked.
const WAVE_TIME: Duration = Duration::from_secs(3);
/// A stripe of which one holder in this many has found nothing is made up. They would have about
/// five of a real one's 72 spare copies.
const SAMPLE_ONE_IN: usize = 16;
const AT_ONCE: usize = 32;
/// The stripes that a [`Ration`] admits in each [`VAIN_FOR`].
const RATION: usize = 4;
/// The rightful holders may be running and in other hands, and so may some of the next.
const SHELTERS: usize = 2 * COPIES;
/// 32 MiB of blocks.
const KEPT_MAX: usize = 64;
const KEPT_FOR: Duration = Duration::from_secs(120);
/// A search that found too little is not repeated for this long.
const VAIN_FOR: Duration = Duration::from_secs(10);

/// Enough columns to rebuild the stripe, or `None`.
pub type Rescue = Shared<BoxFuture<'static, Option<Vec<CheckedBlock>>>>;

/// One courier's searches.
pub struct Rescues {
    all: Mutex<Expiring<StripeName, Rescue>>,
    turns: Arc<Semaphore>,
    /// For rebuilds that are seen through.
    abandoned: Ration,
    /// For searches that may only add to an overload.
    pub(super) in_crowd: Ration,
}

/// Bounds work that is usually needless, and that a raider must not be able to switch off.
pub(super) struct Ration(Mutex<Expiring<StripeName, ()>>);

impl Ration {
    fn new() -> Self {
        Self(Mutex::new(Expiring::new(RATION, VAIN_FOR)))
    }

    pub fn admits(&self, stripe: StripeName) -> bool {
        let mut lately = self.0.lock();
        let is_new = lately.count() < RATION && lately.get(&stripe).is_none();
        is_new.then(|| lately.insert(stripe, ())).is_some()
    }
}

impl Rescues {
    pub fn new() -> Self {
        let all = Mutex::new(Expiring::new(KEPT_MAX, KEPT_FOR));
        let turns = Arc::new(Semaphore::new(AT_ONCE));
        Self { all, turns, abandoned: Ration::new(), in_crowd: Ration::new() }
    }

    /// The search for `stripe`, if it is running or has just succeeded.
    pub fn hopeful(&self, stripe: &StripeName) -> Option<Rescue> {
        self.all.lock().get(stripe).filter(|it| !matches!(it.peek(), Some(None))).cloned()
    }
}

impl Gatherer {
    /// Runs `read`, and goes on with it if it is dropped half way. A short circuit ends before its
    /// courier can tell that a search is needed.
    pub async fn see_through<T>(
        &self,
        cache: &Arc<Cache>,
        address: BlockAddress,
        read: impl Future<Output = T>,
    ) -> T {
        let (done, outcome) = oneshot::channel();
        let (gatherer, cache) = (self.clone(), cache.clone());
        self.node.host.spawn(Pool::Work, async move {
            if outcome.await.is_err() {
                gatherer.take_up(&cache, address).boxed().await;
            }
        });
        read.inspect(|_| _ = done.send(())).await
    }

    /// Most reads that are dropped would have succeeded. Those must not use up the ration.
    async fn take_up(&self, cache: &Arc<Cache>, address: BlockAddress) {
        if !cache.will_have(address).await
            && !self.stats.is_surely_crowded()
            && Search::new(self, Some(cache), address).first().await.is_none()
            && self.stats.rescues.abandoned.admits(address.stripe)
            && let Ok(found) = self.enough(address.stripe, Some(cache), Vec::new()).await
            // A search leaves what it finds by itself.
            && self.stats.rescues.hopeful(&address.stripe).is_none()
        {
            // The reader's next courier would take as long to rebuild it, and be left as well (B685).
            self.shelter(found, &[address]).await;
        }
    }

    /// Starts or joins the search for the columns that `found` lacks, unless too many are running.
    pub(super) fn rescue(&self, stripe: StripeName, found: Vec<CheckedBlock>) -> Option<Rescue> {
        let mut all = self.stats.rescues.all.lock();
        if let Some(known) = all.get(&stripe) {
            return Some(known.clone());
        }
        let turn = self.stats.rescues.turns.clone().try_acquire_owned().ok()?;
        let ((done, outcome), gatherer) = (oneshot::channel(), self.clone());
        self.node.host.spawn(Pool::Work, async move {
            let (_turn, mut found) = (turn, found);
            let hidden = gatherer.seek(stripe, &mut found).await;
            if found.len() >= DATA_COLUMNS {
                let _ = done.send(found.clone());
                return gatherer.shelter(found, &hidden).await;
            }
            drop(done);
            sleep(VAIN_FOR).await;
            gatherer.stats.rescues.all.lock().remove(&stripe);
        });
        let rescue = outcome.map(Result::ok).boxed().shared();
        all.insert(stripe, rescue.clone());
        Some(rescue)
    }

    /// The whole stripe, if its public holders and its keepers together have enough of it.
    pub(crate) async fn ask_keepers(&self, stripe: StripeName) -> Option<Arc<Rebuilt>> {
        self.decode(self.rescue(stripe, Vec::new())?.await?).ok()
    }

    /// Whether the stripe may exist although the servers that should have it do not.
    pub(super) fn has_lost_its_holders(&self, stripe: StripeName) -> bool {
        let roster = self.node.directory.current();
        orphans::has_lost_its_holders(&roster, stripe, |it| self.peers.is_suspect(&it.id()))
    }

    /// Puts the `hidden` blocks where other couriers look before they search.
    async fn shelter(&self, found: Vec<CheckedBlock>, hidden: &[BlockAddress]) {
        let Ok(stripe) = self.decode(found) else { return };
        let (roster, mut calls) = (self.node.directory.current(), Vec::new());
        for address in hidden {
            let places = Placement::of(roster.ring(), address.position());
            let live = places.candidates().iter().filter(|it| !self.peers.is_suspect(&it.id()));
            let call = Shelter(stripe.block(address.column).into_inner());
            calls.extend(live.take(SHELTERS).map(|it| (it.contact, call.clone())));
        }
        join_all(calls.iter().map(|(to, call)| self.peers.call(to, call, SEEK_CALL_MAX))).await;
    }

    /// Adds to `found` until it is enough. Returns the blocks that no public holder sent.
    async fn seek(&self, stripe: StripeName, found: &mut Vec<CheckedBlock>) -> Vec<BlockAddress> {
        let lacking = |found: &[CheckedBlock]| -> Vec<BlockAddress> {
            columns(stripe).filter(|it| found.iter().all(|block| block.address != *it)).collect()
        };
        // Those who are asked would do the same, and count each block that came against us.
        let look = |address| spares::ask_public_holders(self.node.clone(), address);
        found.extend(join_all(lacking(found).into_iter().map(look)).await.into_iter().flatten());
        let hidden = lacking(found);
        self.stats.metrics.searches.inc_by((found.len() < DATA_COLUMNS).into());

        let roster = self.node.directory.current();
        let mut holders = Vec::from_iter(HOLDER_HOUSES.iter().flat_map(|it| roster.house(*it)));
        holders.shuffle(&mut self.node.host.rng());
        let (sample, mut answers) = (holders.len() / SAMPLE_ONE_IN, 0);
        let (mut asked, mut count, mut replies) = (0, 0, FuturesUnordered::new());
        let mut began = Instant::now();
        let is_raided = self.are_nearly_all_silent(&hidden);
        while found.len() < DATA_COLUMNS {
            let wanted = match is_raided || !found.is_empty() {
                true => holders_needed(holders.len(), found.len()),
                false => holders.len() / SCOUT_ONE_IN,
            };
            let wanted = wanted.max(WAVE_MIN).min(holders.len());
            // It changes when the first block proves the stripe. Later ones only lower it.
            count = count.max(wanted);
            let call = Arc::new(Seek(lacking(found)));
            for holder in &holders[asked..count] {
                let (call, to) = (call.clone(), holder.contact);
                replies.push(async move { self.peers.call(&to, &*call, SEEK_CALL_MAX).await });
                began = Instant::now();
            }
            asked = count;
            // Keepers answer last, so nobody gives up before they have had their time.
            let is_last = asked == holders.len() || found.is_empty() && answers > sample;
            let end = began + if is_last { SEEK_CALL_MAX } else { WAVE_TIME };
            match timeout_at(end, replies.next()).await {
                Ok(Some(reply)) => {
                    answers += usize::from(reply.is_ok());
                    for block in reply.into_iter().flatten().take(COLUMNS) {
                        if lacking(found).contains(&block.address) {
                            found.extend(block.check().map(CheckedBlock::detached));
                        }
                    }
                }
                _ if is_last => break,
                _ => count = holders.len().min(2 * asked),
            }
        }
        hidden
    }

    /// Whether three quarters of these blocks' public holders are silent. Nobody can make up a name
    /// that is so unlucky, even with a third of the fleet down.
    fn are_nearly_all_silent(&self, blocks: &[BlockAddress]) -> bool {
        let roster = self.node.directory.current();
        let holders = blocks.iter().flat_map(|it| placement::holders(roster.ring(), it.position()));
        let silent = holders.filter(|it| self.peers.is_suspect(&it.id()));
        4 * silent.count() >= 3 * COPIES * blocks.len()
    }
}

/// How many of all `holders` are likely to have the rest of a stripe, once so many columns are `found`.
/// Each block has two or three spare copies, and any eight columns can stay missing.
fn holders_needed(holders: usize, found: usize) -> usize {
    holders * 2 * (DATA_COLUMNS + 1 - found) / (3 * (COLUMNS - found))
}
