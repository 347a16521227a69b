//! Hands one spare copy of each of this holder's blocks to a keeper.
//!
//! The keeper follows from a secret that is drawn at each start and stays in memory. So giving a
//! block again only renews its copy, and an old stripe has no more copies than a new one (R2).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
    time::Duration,
};

use arrayvec::ArrayVec;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use shelf_format::{BLOCK_BYTES, BlockAddress, CheckedBlock, StripeName};
use shelf_net::{
    identity::{Contact, ServerId},
    placement,
    roster::Roster,
};
use tokio::{
    sync::mpsc::{self, Receiver, Sender},
    time::{Instant, sleep, sleep_until, timeout_at},
};
use zeroize::Zeroizing;

use super::{
    LEASE, Spares,
    calls::{Give, OFFER_MAX, Offer, Terms, Wanted, Word},
};
use crate::{Node, bucket::TokenBucket, expiring::Expiring, known::columns};

/// How often all copies are renewed, and those that are lacking made.
const PASS_EVERY: Duration = Duration::from_secs(24 * 3600);
/// The first pass waits this many grace periods, since a server that restarts may do so again.
const FIRST_PASS_AFTER: u32 = 6;
/// Keepers that are tried for one copy.
pub(super) const DRAWS: u8 = 3;
const BATCH_MAX: usize = 16_384;
const BATCHES_AT_ONCE: usize = 8;
const KEEPERS_AT_ONCE: usize = 32;
const CALL_MAX: Duration = Duration::from_secs(3);
/// The pace of a server that has set no bandwidth: what a gigabit port would allow.
const RATE_USUAL: u64 = 6_250_000;
const REPAIR_PAUSE: Duration = Duration::from_secs(5);
/// Sealed blocks that may wait. Blocks that were read take only the first few places.
const QUEUE_MAX: usize = 1 << 18;
const READ_QUEUE_MAX: usize = 4096;
/// A block is wanted once more couriers than this have read it. One reader uses two (R14).
const COURIERS_OF_ONE: usize = 2;
const READS_MAX: usize = 1 << 16;
const READS_FOR: Duration = Duration::from_secs(24 * 3600);

type Secret = Zeroizing<[u8; 32]>;
/// Says whether a pass offers the block at a position.
type Filter = Arc<dyn Fn(u64) -> bool + Send + Sync>;

pub struct Giving {
    secret: OnceLock<Secret>,
    pace: Mutex<TokenBucket>,
    queue: Sender<(Cause, u64)>,
    stripes_read: Sender<StripeName>,
    readers: Mutex<Expiring<u64, ArrayVec<ServerId, COURIERS_OF_ONE>>>,
    /// The blocks that were wanted so lately that a read changes nothing.
    fresh: Mutex<Expiring<u64, ()>>,
}

pub struct Inboxes(Receiver<(Cause, u64)>, Receiver<StripeName>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Wanted,
    Pass,
    /// For one lease after a restart, old blocks still have the copy that the last run gave. New
    /// ones get a second for as long, or they would stand out (R2).
    Decoy,
}

impl Giving {
    pub fn new(node: &Node) -> (Self, Inboxes) {
        let ((queue, blocks), (stripes_read, stripes)) =
            (mpsc::channel(QUEUE_MAX), mpsc::channel(256));
        let rate = node.limits.spare_copy_budget().unwrap_or(RATE_USUAL);
        let giving = Self {
            secret: OnceLock::new(),
            pace: Mutex::new(TokenBucket::new(rate, Duration::from_secs(1), Instant::now())),
            queue,
            stripes_read,
            readers: Mutex::new(Expiring::new(READS_MAX, READS_FOR)),
            fresh: Mutex::new(Expiring::new(READS_MAX, node.directory.network().grace)),
        };
        (giving, Inboxes(blocks, stripes))
    }
}

impl Spares {
    /// Notes a seal, which comes alike to all three stripes of a stack.
    pub fn note_sealed(&self, position: u64, is_new: bool) {
        self.want(position);
        if is_new && self.keeping.had_copies.get() == Some(&true) && self.started.elapsed() < LEASE
        {
            let _ = self.giving.queue.try_send((Cause::Decoy, position));
        }
    }

    /// Notes that `courier` has read a block that is here.
    pub fn note_read(&self, courier: ServerId, address: BlockAddress) {
        let (position, mut readers) = (address.position(), self.giving.readers.lock());
        let mut earlier = readers.remove(&position).unwrap_or_default();
        if earlier.contains(&courier) || earlier.try_push(courier).is_ok() {
            readers.insert(position, earlier);
        } else if self.giving.fresh.lock().get(&position).is_none() {
            let _ = self.giving.stripes_read.try_send(address.stripe);
        }
    }

    pub(super) fn want_stripe(&self, stripe: StripeName) {
        for position in columns(stripe).map(|it| it.position()) {
            if self.store.contains_at(position)
                && self.giving.fresh.lock().get(&position).is_none()
                && self.giving.queue.capacity() > QUEUE_MAX - READ_QUEUE_MAX
            {
                self.want(position);
            }
        }
    }

    fn want(&self, position: u64) {
        self.giving.fresh.lock().insert(position, ());
        // The next pass makes up for one that is dropped.
        let _ = self.giving.queue.try_send((Cause::Wanted, position));
    }

    pub(super) async fn run_giver(self: &Arc<Self>, Inboxes(mut blocks, mut stripes): Inboxes) {
        let blocks = stream::poll_fn(|context| blocks.poll_recv(context)).ready_chunks(BATCH_MAX);
        let stripes = stream::poll_fn(|context| stripes.poll_recv(context));
        tokio::join!(
            biased;
            blocks.for_each_concurrent(BATCHES_AT_ONCE, |batch| self.clone().give(batch)),
            stripes.for_each_concurrent(BATCHES_AT_ONCE, |it| self.clone().tell_holders(it)),
            async {
                sleep(FIRST_PASS_AFTER * self.grace()).await;
                tokio::join!(biased; self.run_passes(), self.run_mender());
            },
        );
    }

    /// A reader asks for few of a stripe's columns, and a raid is outlasted only by all together.
    async fn tell_holders(self: Arc<Self>, stripe: StripeName) {
        let (roster, peers) = (self.node.directory.current(), self.node.peers.background());
        let holders =
            columns(stripe).flat_map(|it| placement::holders(roster.ring(), it.position()));
        let (holders, call) = (BTreeSet::from_iter(holders.map(|it| it.contact)), Wanted(stripe));
        join_all(holders.iter().map(|it| peers.call(it, &call, CALL_MAX))).await;
    }

    /// Each pass starts at the same place. One that a day is too short for gets further than the
    /// last, since renewing is quick.
    async fn run_passes(self: &Arc<Self>) {
        let start = u64::from_le_bytes(self.node.host.random());
        loop {
            let end = Instant::now() + PASS_EVERY;
            for range in [start..=u64::MAX, 0..=start] {
                let _ = timeout_at(end, self.pass(range, None)).await;
            }
            sleep_until(end).await;
        }
    }

    pub(super) async fn pass(
        self: &Arc<Self>,
        mut range: RangeInclusive<u64>,
        only: Option<Filter>,
    ) {
        loop {
            let mut positions = self.store.positions_after(range.clone(), BATCH_MAX);
            let last = positions.last().copied().filter(|it| it < range.end());
            if let Some(only) = only.clone() {
                let choose = move || positions.into_iter().filter(|it| only(*it)).collect();
                positions = self.node.host.blocking(choose).await;
            }
            self.clone().give(positions.into_iter().map(|it| (Cause::Pass, it)).collect()).await;
            let Some(last) = last else { return };
            range = last + 1..=*range.end();
        }
    }

    async fn give(self: Arc<Self>, mut blocks: Vec<(Cause, u64)>) {
        for draw in 0..DRAWS {
            if blocks.is_empty() {
                return;
            }
            let spares = self.clone();
            let groups = self.node.host.blocking(move || spares.by_keeper(blocks, draw)).await;
            let mut offers = Vec::new();
            for (&(cause, keeper), positions) in &groups {
                offers.extend(positions.chunks(OFFER_MAX).map(|it| self.offer(keeper, cause, it)));
            }
            blocks = stream::iter(offers).buffer_unordered(KEEPERS_AT_ONCE).concat().await;
        }
    }

    fn by_keeper(
        &self,
        blocks: Vec<(Cause, u64)>,
        draw: u8,
    ) -> BTreeMap<(Cause, Option<Contact>), Vec<u64>> {
        let (roster, mut groups) = (self.node.directory.current(), BTreeMap::<_, Vec<_>>::new());
        for (cause, position) in BTreeSet::from_iter(blocks) {
            if !self.holder.is_unsaved(position) {
                let keeper = self.keeper_at(&roster, self.draw(position, draw, cause), position);
                groups.entry((cause, keeper)).or_default().push(position);
            }
        }
        groups
    }

    /// The first holder at `lot` on the ring whose operator has nothing to do with the block.
    pub(super) fn keeper_at(&self, roster: &Roster, lot: u64, position: u64) -> Option<Contact> {
        let mut known = placement::holders(roster.ring(), position);
        known.extend(roster.admitted(&self.node.id));
        let mut near = placement::holders(roster.ring(), lot).into_iter();
        near.find(|it| known.iter().all(|other| other.operator != it.operator)).map(|it| it.contact)
    }

    /// The lots by which a pass may have chosen a block's keeper.
    pub(super) fn lots(&self, position: u64) -> impl Iterator<Item = u64> {
        (0..DRAWS).map(move |draw| self.draw(position, draw, Cause::Pass))
    }

    fn draw(&self, position: u64, draw: u8, cause: Cause) -> u64 {
        self.lot(&[&position.to_le_bytes(), &[draw, (cause == Cause::Decoy).into()]])
    }

    fn lot(&self, parts: &[&[u8]]) -> u64 {
        let secret = self.giving.secret.get_or_init(|| Zeroizing::new(self.node.host.random()));
        let hash = blake3::keyed_hash(secret, &parts.concat());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns the blocks that `keeper` has not taken.
    async fn offer(
        &self,
        keeper: Option<Contact>,
        cause: Cause,
        positions: &[u64],
    ) -> Vec<(Cause, u64)> {
        let Some(keeper) = keeper else { return positions.iter().map(|it| (cause, *it)).collect() };
        let life = if cause == Cause::Decoy {
            LEASE.saturating_sub(self.started.elapsed())
        } else {
            LEASE
        };
        let terms = Terms {
            ticket: self.lot(&[keeper.id.as_bytes()]) as u32,
            is_wanted: cause == Cause::Wanted,
            seconds: life.as_secs() as u32,
        };
        let (peers, call) =
            (self.node.peers.background(), Offer { terms, positions: positions.into() });
        let mut words = peers.call(&keeper, &call, CALL_MAX).await.unwrap_or_default().into_iter();
        let (mut left, mut is_taking) = (Vec::new(), true);
        for &position in positions {
            let word = words.next();
            if word == Some(Word::Send) && is_taking {
                while cause == Cause::Pass && self.repair.is_busy() {
                    sleep(REPAIR_PAUSE).await;
                }
                self.pace(1).await;
                let read = self.on_disk(move |store| store.get_at(position)).await;
                let Ok(Some(block)) = read else { continue };
                is_taking = self.send(&keeper, terms, block, CALL_MAX).await;
            }
            if !(word == Some(Word::Renewed) || word == Some(Word::Send) && is_taking) {
                left.push((cause, position));
            }
        }
        left
    }

    /// Whether `keeper` took the copy.
    pub(super) async fn send(
        &self,
        keeper: &Contact,
        terms: Terms,
        block: CheckedBlock,
        limit: Duration,
    ) -> bool {
        self.metrics.given.inc();
        let call = Give { terms, block: block.into_inner() };
        self.node.peers.background().call(keeper, &call, limit).await == Ok(true)
    }

    /// Waits until this many more blocks may be sent.
    pub(super) async fn pace(&self, blocks: usize) {
        let due = self.giving.pace.lock().take(Instant::now(), blocks * BLOCK_BYTES);
        sleep_until(due).await;
    }
}
