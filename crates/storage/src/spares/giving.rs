//! Hands spare copies to random keepers, and forgets who they are (C4).

use std::{collections::BTreeSet, iter::repeat_with, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use shelf_format::{BLOCK_BYTES, CheckedBlock};
use shelf_net::{
    identity::{Contact, ServerId},
    placement,
    roster::Member,
    rpc::CallError,
};
use shelf_node::{Node, bucket::TokenBucket};
use tokio::{
    sync::mpsc::{self, Receiver, Sender},
    time::{Instant, sleep, sleep_until},
};

use super::{
    Due, Spares,
    calls::{Give, Offer, Urgency, Word},
    thirds,
    timetable::ROUNDS_KEPT,
};

/// Keepers that are asked for room that nothing needs, before a giver insists.
const POLITE_DRAWS: usize = 8;
/// After these, a keeper that may have the block already is better than none.
const DRAWS_IN_THIRD: usize = 16;
const DRAWS: usize = 20;
/// The places on the ring that one draw may try, for a holder that suits.
const LOTS_MAX: usize = 8;
const HOLDERS_POLLED: usize = 7;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// The most copies that are given, or lost to a restart, in one step.
pub(super) const BATCH_MAX: usize = 1024;
const BATCHES_AT_ONCE: usize = 8;
const COPIES_AT_ONCE: usize = 64;
pub(super) const CALL_MAX: Duration = Duration::from_secs(3);
/// The pace of a server that has set no bandwidth: what a gigabit port would allow.
const RATE_USUAL: u64 = 6_250_000;
/// The new blocks whose copies may wait: 8 GiB of this disk.
const QUEUE_MAX: usize = 1 << 18;

pub struct Giving {
    pace: Mutex<TokenBucket>,
    /// While repair is busy, a block counts as so many, since repair has lent the difference.
    cost_beside_repair: usize,
    /// The copies that each new block is due.
    queue: Sender<Vec<Due>>,
    /// The positions of those, until they have been given.
    waiting: Mutex<BTreeSet<u64>>,
    /// The first of the copies that the bookmark has passed, and that are still on their way.
    pub in_hand: Mutex<Option<Due>>,
}

impl Giving {
    /// Also returns the other end of the queue, for [`Spares::give_new_blocks`].
    pub fn new(node: &Node) -> (Self, Receiver<Vec<Due>>) {
        let (queue, inbox) = mpsc::channel(QUEUE_MAX);
        let rate = node.limits.spare_copy_rate_max().unwrap_or(RATE_USUAL);
        let own = node.limits.spare_copy_budget().unwrap_or(RATE_USUAL);
        let cost_beside_repair = (rate / own.max(1)).max(1) as usize;
        let pace = Mutex::new(TokenBucket::new(rate, Duration::from_secs(1), Instant::now()));
        (
            Self {
                pace,
                cost_beside_repair,
                queue,
                waiting: Mutex::default(),
                in_hand: Mutex::default(),
            },
            inbox,
        )
    }

    /// Whether copies of the new block at `position` have yet to be given.
    pub fn is_waiting(&self, position: u64) -> bool {
        self.waiting.lock().contains(&position)
    }
}

impl Spares {
    /// Queues the very copies that a block at `position` would have if it were old (R2).
    pub(super) fn queue_new_block(&self, position: u64) {
        let bookmark = self.bookmark.lock();
        // Just after a start the clock may be wrong, and the bookmark's date is better.
        let date = if self.is_date_known() { self.date() } else { bookmark.steady_date };
        let ended = Due::at(date).rounds_earlier(ROUNDS_KEPT);
        let copies = bookmark.given_to.last_for(position).and_earlier_ones_after(ended);
        let copies = Vec::from_iter(copies.filter(|it| bookmark.has_passed(*it)));
        drop(bookmark);
        let mut waiting = self.giving.waiting.lock();
        // The next rounds make up for one that is dropped.
        if !copies.is_empty() && self.giving.queue.try_send(copies).is_ok() {
            waiting.insert(position);
        }
    }

    pub(super) async fn give_new_blocks(self: &Arc<Self>, mut inbox: Receiver<Vec<Due>>) {
        let batches = stream::poll_fn(|context| inbox.poll_recv(context)).ready_chunks(BATCH_MAX);
        let give = async |batch: Vec<Vec<Due>>| {
            self.give_all(self.own_copies(batch.concat()).await).await;
            let mut waiting = self.giving.waiting.lock();
            batch.iter().flatten().for_each(|it| _ = waiting.remove(&it.position));
        };
        batches.for_each_concurrent(BATCHES_AT_ONCE, give).await;
    }

    /// Returns once each copy has a keeper, or has been turned down. Silence is no answer.
    pub(super) async fn give_all(&self, mut copies: Vec<Due>) {
        loop {
            let give = async |due| (!self.give(due).await).then_some(due);
            let outcomes = Vec::from_iter(copies.into_iter().map(give));
            let unsettled = stream::iter(outcomes).buffer_unordered(COPIES_AT_ONCE);
            copies = unsettled.filter_map(std::future::ready).collect().await;
            if copies.is_empty() {
                return;
            }
            sleep(FIRST_PAUSE).await;
            self.until_most_keepers_answer().await;
        }
    }

    /// Otherwise the first few to start, or to upgrade, would keep everything.
    pub(super) async fn until_most_keepers_answer(&self) {
        let mut pause = FIRST_PAUSE;
        while !self.do_most_keepers_answer().await {
            sleep(pause).await;
            pause = self.grace().min(2 * pause);
        }
    }

    /// Asks a few random holders.
    pub(super) async fn do_most_keepers_answer(&self) -> bool {
        let (roster, peers) = (self.node.directory.current(), self.node.peers.background());
        let call = Offer { due: Due::default(), urgency: Urgency::Polite };
        let draw = |_| placement::holders(roster.ring(), self.lot()).first().map(|it| it.contact);
        let polled = Vec::from_iter((0..HOLDERS_POLLED).filter_map(draw));
        let replies = join_all(polled.iter().map(|it| peers.call(it, &call, CALL_MAX))).await;
        2 * replies.iter().flatten().count() > HOLDERS_POLLED
    }

    /// Tries one keeper after another. Returns false if too few answered to tell that none has room.
    async fn give(&self, due: Due) -> bool {
        let (roster, mut silent) = (self.node.directory.current(), 0);
        for draw in 0..DRAWS {
            let urgency = if draw < POLITE_DRAWS { Urgency::Polite } else { Urgency::Insistent };
            let suits = |id: &ServerId| draw >= DRAWS_IN_THIRD || thirds::allows(&roster, due, id);
            let Some(keeper) = self.draw_keeper(due.position, suits) else { continue };
            match self.offer(&keeper, due, urgency).await {
                Ok(Word::Send | Word::TooOld) => return true,
                Ok(Word::NoRoom) => {}
                Err(_) => silent += 1,
            }
        }
        2 * silent < DRAWS
    }

    /// Offers a copy, and sends it if it is wanted. [`Word::Send`] says that it needs no other keeper.
    async fn offer(&self, keeper: &Contact, due: Due, urgency: Urgency) -> Result<Word, CallError> {
        let peers = self.node.peers.background();
        let word = peers.call(keeper, &Offer { due, urgency }, CALL_MAX).await?;
        if word != Word::Send {
            return Ok(word);
        }
        self.pace(1).await;
        let read = self.on_disk(move |store| store.get_at(due.position)).await;
        // It has moved or rotted meanwhile.
        let Ok(Some(block)) = read else { return Ok(Word::Send) };
        let is_taken = self.send(keeper, due.round, urgency, block, CALL_MAX).await?;
        Ok(if is_taken { Word::Send } else { Word::NoRoom })
    }

    /// Whether `keeper` took the copy.
    pub(super) async fn send(
        &self,
        keeper: &Contact,
        round: u32,
        urgency: Urgency,
        block: CheckedBlock,
        limit: Duration,
    ) -> Result<bool, CallError> {
        self.metrics.given.inc();
        let call = Give { round, urgency, block: block.into_inner() };
        self.node.peers.background().call(keeper, &call, limit).await
    }

    /// A random holder that `suits`, and whose operator has nothing to do with the block at `position`.
    /// If no such holder suits, it is a server that lacks the block, of any but this one's.
    pub(super) fn draw_keeper(
        &self,
        position: u64,
        suits: impl Fn(&ServerId) -> bool,
    ) -> Option<Contact> {
        let roster = self.node.directory.current();
        let mut known = placement::holders(roster.ring(), position);
        known.extend(placement::holders(roster.settled_ring(), position));
        let me = roster.admitted(&self.node.id);
        known.extend(me);
        let is_stranger = |it: &Member| known.iter().all(|other| other.operator != it.operator);
        let is_apart =
            |it: &Member| !known.contains(&it) && me.is_none_or(|me| me.operator != it.operator);
        let has_strangers = roster.holders().any(|it| is_stranger(it) && suits(&it.id()));
        let lots = repeat_with(|| self.lot()).take(LOTS_MAX);
        lots.flat_map(|lot| placement::holders(roster.ring(), lot))
            .filter(|it| if has_strangers { is_stranger(it) } else { is_apart(it) })
            .find(|it| suits(&it.id()))
            .map(|it| it.contact)
    }

    /// A random place on the ring.
    fn lot(&self) -> u64 {
        u64::from_le_bytes(self.node.host.random())
    }

    /// Waits until this many more blocks may be sent.
    pub(super) async fn pace(&self, blocks: usize) {
        let cost = if self.repair.is_busy() { self.giving.cost_beside_repair } else { 1 };
        let due = self.giving.pace.lock().take(Instant::now(), cost * blocks * BLOCK_BYTES);
        sleep_until(due).await;
    }
}
