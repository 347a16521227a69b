//! The blocks that this server has agreed to fetch, who offered each, and whom to ask next.
//!
//! It accepts only what it can fetch in time, and the rest goes to fallbacks. Sources take turns,
//! and none gets more than a share of the queue, because an offer costs its sender nothing.

mod offers;
mod pace;

use std::{cmp::Reverse, collections::BTreeMap, ops::RangeInclusive, time::Duration};

use arrayvec::ArrayVec;
use shelf_format::{BLOCK_BYTES, BlockAddress, DATA_COLUMNS};
use shelf_net::identity::ServerId;
use tokio::time::Instant;

use self::{offers::Offers, pace::Pace};
use super::{REPAIR_DEADLINE, cap::Cap};
use crate::repair::calls::{BLOCKS_MAX, Need};

/// What a server with no cap is assumed to manage: 300 Mbit/s.
const USUAL_BYTES_PER_SECOND: u64 = 37_500_000;
/// Fallbacks hold what was turned away, so others must keep looking past this server for a time.
const CROWDED_FOR: Duration = Duration::from_secs(3600);
/// Enough to fill 300 Mbit/s across a continent.
const FETCHES_MAX: usize = 24;
/// A fetch waits for this much of the cap, so that a fast cap does not mean many small calls.
const BATCH_TIME: Duration = Duration::from_millis(50);
/// After this many fetches in a row that brought nothing, a source's offers are dropped.
const FAILURES_MAX: u32 = 4;
/// The share of such a source until it delivers, and the least share of any other.
const SHARE_MIN: usize = 8;
/// A fetch chooses among this many of its source's blocks.
const CHOICE_MAX: usize = 4 * BLOCKS_MAX;
/// Bounds the search for third copies to give up.
const SEARCH_MAX: usize = 8192;
/// A block that was not admitted counts as a move for this long, when its source offers it again.
/// A source that lies about what is missing must not take the turns and the room of real copies.
const DEMOTED_FOR: Duration = Duration::from_secs(600);
const DEMOTED_MAX: usize = 65_536;

/// The queue of one server.
pub struct FetchQueue {
    offers: Offers,
    /// When each source's block was last rejected.
    rejected: BTreeMap<(u16, u64), Instant>,
    cap: Cap,
    /// The time that a block is expected to take, at the present cap.
    block_time: Duration,
    /// The most blocks that it accepts.
    limit: usize,
    /// The same while no large loss is under repair.
    usual_limit: usize,
    fetch_within: Duration,
    pace: Pace,
    turned_away_at: Option<Instant>,
    /// When moves last had their turn.
    moved_at: Instant,
    fetches: usize,
    /// The `served` of the source that was asked last.
    round: u64,
}

/// What limits the offers that can be accepted now.
pub struct Capacity {
    /// Free slots for a block of each [`Need`].
    pub slots: [usize; 4],
    /// The holders in the network. Each may fill four times an even share, or an eighth.
    pub holders: usize,
}

/// One pull or decode, which must be given back to [`FetchQueue::finish`].
#[derive(Debug)]
pub struct Fetch {
    pub source: ServerId,
    pub need: Need,
    pub positions: Vec<u64>,
    /// For each block, another source that has offered it.
    pub seconders: Vec<Option<ServerId>>,
    /// Set if the block is to be decoded.
    pub address: Option<BlockAddress>,
    /// Whether these are moves that have waited so long that they no longer give way.
    pub is_overdue: bool,
    /// How long to wait for a turn at the source.
    pub patience: Duration,
}

/// What became of one block of a [`Fetch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// It is stored here.
    Kept,
    /// The source sent it, and this server would not admit it.
    Rejected,
    /// The source sent it, and there is no room.
    NoRoom,
    /// The source does not have it.
    Absent,
    /// The source gave no answer, or a wrong one.
    Unanswered,
}

impl FetchQueue {
    /// `fetch_within` is the time within which accepted blocks should be fetched.
    pub fn new(now: Instant, bytes_per_second: Option<u64>, fetch_within: Duration) -> Self {
        let block_time = block_time(bytes_per_second.unwrap_or(u64::MAX));
        let usual_limit = fetch_within.div_duration_f64(block_time).ceil() as usize;
        Self {
            offers: Offers::default(),
            rejected: BTreeMap::new(),
            cap: Cap::new(now, bytes_per_second),
            block_time,
            limit: usual_limit,
            usual_limit,
            fetch_within,
            pace: Pace::new(now),
            turned_away_at: None,
            moved_at: now,
            fetches: 0,
            round: 0,
        }
    }

    /// Changes the cap. That may fall again, so only `limit` changes how many blocks it promises.
    /// Third copies that are well past it are given back, so that holders with time to spare get them.
    pub fn set_rate(&mut self, now: Instant, bytes_per_second: u64, limit: Option<usize>) {
        self.cap.set_rate(bytes_per_second);
        self.block_time = block_time(bytes_per_second);
        self.limit = limit.unwrap_or(self.usual_limit);
        let excess = limit.map_or(0, |it| self.offers.load.missing().saturating_sub(it + it / 8));
        if excess > 0 {
            self.give_up_third_copies(excess, 0);
            self.turned_away_at = Some(now);
        }
    }

    /// Notes that a fetch begins or ends its wait for the disk.
    pub fn set_writing(&mut self, now: Instant, is_writing: bool) {
        self.update(now);
        self.pace.writing = if is_writing { self.pace.writing + 1 } else { self.pace.writing - 1 };
    }

    /// How many blocks are queued.
    pub fn len(&self) -> usize {
        self.offers.blocks.len()
    }

    /// The blocks that must be received to make the missing copies.
    pub fn missing(&self) -> usize {
        self.offers.load.missing()
    }

    /// Whether it has lately turned blocks away.
    pub fn is_crowded(&self, now: Instant) -> bool {
        self.turned_away_at.is_some_and(|at| now < at + CROWDED_FOR)
    }

    /// Whether a missing copy of this block is on its way.
    pub fn awaits(&self, position: u64) -> bool {
        self.offers.need(position).is_some_and(|need| need != Need::Move)
    }

    /// Whether any block in `range` is queued.
    pub fn has_any(&self, range: RangeInclusive<u64>) -> bool {
        self.offers.blocks.range(range).next().is_some()
    }

    /// Takes up each offer, unless the block would come too late or not fit.
    pub fn offer(
        &mut self,
        now: Instant,
        from: ServerId,
        offers: &[(u64, Need)],
        capacity: &Capacity,
    ) -> Vec<bool> {
        self.update(now);
        let Some(source) = self.offers.source_number(now, from) else {
            return vec![false; offers.len()];
        };
        // A decode leaves the queue at once, and takes its time afterwards.
        let limit = self.limit.saturating_sub(self.cap.owed(now)).min(self.disk_limit());
        let before = self.offers.load.missing();
        if before >= limit {
            self.cut_to_share(capacity.share_of(self.limit));
        }
        let accept = |&(position, need): &(u64, Need)| {
            let is_demoted = need != Need::FirstCopy
                && self.rejected.get(&(source, position)).is_some_and(|at| now < *at + DEMOTED_FOR);
            // It promises nothing that it cannot fetch, and keeps trying as it would for a move.
            let is_doubtful =
                need != Need::FirstCopy && self.offers.sources[usize::from(source)].is_unreachable;
            let need = if is_demoted || is_doubtful { Need::Move } else { need };
            let is_known = self
                .offers
                .need(position)
                .is_some_and(|known| known != Need::Move || need == Need::Move);
            let is_accepted = is_known || self.fits(source, need, limit, capacity);
            if is_accepted && !self.offers.has(source, position, need) {
                self.offers.edit(position, |offers| {
                    match offers.iter_mut().find(|it| it.0 == source) {
                        Some(offer) => offer.1 = need.min(offer.1),
                        None => drop(offers.try_push((source, need))),
                    }
                });
            }
            is_accepted && (!is_doubtful || self.awaits(position))
        };
        let accepted: Vec<bool> = offers.iter().map(accept).collect();
        let excess = self.offers.load.missing().saturating_sub(limit.max(before));
        self.give_up_third_copies(excess, offers.first().map_or(0, |it| it.0));
        if excess > 0 || accepted.contains(&false) {
            self.turned_away_at = Some(now);
        }
        accepted
    }

    /// Like [`Self::offer`], for blocks that `from` found to have no copy.
    pub fn offer_rebuilds(
        &mut self,
        now: Instant,
        from: ServerId,
        addresses: &[BlockAddress],
        capacity: &Capacity,
    ) -> Vec<bool> {
        let offers: Vec<_> = addresses.iter().map(|it| (it.position(), Need::FirstCopy)).collect();
        let accepted = self.offer(now, from, &offers, capacity);
        for ((position, _), address) in offers.into_iter().zip(addresses) {
            if self.offers.blocks.contains_key(&position) {
                self.offers.addresses.insert(position, *address);
            }
        }
        accepted
    }

    /// Forgets the moves that wait. Their sources offer again those that are still worth making.
    pub fn drop_moves(&mut self) {
        let moves = self.offers.blocks.iter().filter(|it| it.1.need() == Some(Need::Move));
        for position in Vec::from_iter(moves.map(|it| *it.0)) {
            self.offers.edit(position, ArrayVec::clear);
        }
    }

    /// Takes up to `blocks` of the cap that no missing copy needs, and says how many it got.
    pub fn take_spare(&mut self, now: Instant, blocks: usize) -> Option<usize> {
        let spare = self.cap.available(now).min(blocks);
        (self.offers.load.missing() == 0).then(|| {
            self.cap.take(now, spare);
            spare
        })
    }

    /// The next fetch that the cap allows: the most urgent blocks of the source whose turn it is.
    pub fn next(&mut self, now: Instant) -> Option<Fetch> {
        self.update(now);
        if self.ready_at(now)? > now {
            return None;
        }
        let free = self
            .sources_with_work(now)
            .filter(|(it, _)| self.offers.sources[*it].free_at <= Some(now));
        // Others may supply a block first, so a source with few must not be left without work.
        let (number, need) = free.min_by_key(|(number, need)| {
            let source = &self.offers.sources[*number];
            (source.served.max(self.round), *need, source.offers.len())
        })?;
        let source = &self.offers.sources[number];
        let most =
            if need == Need::FirstCopy { 1 } else { self.cap.available(now).min(BLOCKS_MAX) };
        let alike = self.offers.waiting(source).take_while(|offer| offer.0 == need);
        let mut positions: Vec<u64> = alike.map(|it| it.1).take(CHOICE_MAX).collect();
        positions.sort_by_cached_key(|it| Reverse(self.offers.least_other_work(number, *it)));
        positions.truncate(most);
        let seconder = |position| {
            let others = self.offers.blocks[position]
                .offers
                .iter()
                .map(|it| self.offers.sources[usize::from(it.0)].id);
            others.into_iter().find(|other| *other != source.id)
        };
        let fetch = Fetch {
            seconders: positions.iter().map(seconder).collect(),
            source: source.id,
            need,
            address: self
                .offers
                .addresses
                .get(&positions[0])
                .copied()
                .filter(|_| need == Need::FirstCopy),
            is_overdue: need == Need::Move && self.are_moves_overdue(now),
            // Waiting in a busy source's line would leave an idle one unused.
            patience: (Duration::from_secs(1) + self.block_time / 2) * (1 << source.failures),
            positions,
        };
        self.cap.take(now, fetch.cost());
        self.fetches += 1;
        let source = &mut self.offers.sources[number];
        self.round = self.round.max(source.served);
        (source.served, source.free_at) = (self.round + fetch.cost() as u64, None);
        self.offers.set_fetching(&fetch.positions, true);
        Some(fetch)
    }

    /// When [`Self::next`] has a fetch or judges the disk, if nothing else happens.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        let free_at =
            self.sources_with_work(now).filter_map(|(it, _)| self.offers.sources[it].free_at).min();
        let fetch_at = free_at.zip(self.ready_at(now)).map(|(free, ready)| free.max(ready));
        fetch_at.into_iter().chain(self.pace.due()).min()
    }

    /// Ends a fetch. `deliveries` cover its first blocks, and `received` blocks crossed the network.
    pub fn finish(
        &mut self,
        now: Instant,
        fetch: &Fetch,
        deliveries: &[Delivery],
        received: usize,
    ) {
        self.update(now);
        self.fetches -= 1;
        self.pace.kept += deliveries.iter().filter(|it| **it == Delivery::Kept).count();
        self.cap.refund(fetch.cost().saturating_sub(received));
        self.offers.set_fetching(&fetch.positions, false);
        let number = self.offers.source_numbers[&fetch.source];
        for (&position, delivery) in fetch.positions.iter().zip(deliveries) {
            match delivery {
                Delivery::Kept | Delivery::NoRoom => self.offers.edit(position, ArrayVec::clear),
                Delivery::Rejected | Delivery::Absent => self.offers.withdraw(number, position),
                Delivery::Unanswered => {}
            }
            if *delivery == Delivery::Rejected {
                if self.rejected.len() == DEMOTED_MAX {
                    self.rejected.clear();
                }
                self.rejected.insert((number, position), now);
            }
        }
        if deliveries.contains(&Delivery::NoRoom) {
            // Those who made the offers will notice, and look elsewhere.
            let hopeless =
                self.offers.blocks.iter().filter(|(_, it)| it.need() >= Some(fetch.need));
            for position in hopeless.map(|(position, _)| *position).collect::<Vec<_>>() {
                self.offers.edit(position, ArrayVec::clear);
            }
            self.turned_away_at = Some(now);
        }
        let is_unanswered = deliveries.contains(&Delivery::Unanswered);
        let has_delivered = !is_unanswered && deliveries.iter().any(|it| *it != Delivery::Absent);
        let gives_way = fetch.need == Need::Move && !fetch.is_overdue;
        let (source, rest) = (
            &mut self.offers.sources[usize::from(number)],
            Duration::from_millis(250) + self.block_time,
        );
        // Its offers were dropped at the last failure, so it has been alive since then.
        source.is_unreachable = is_unanswered && source.failures == FAILURES_MAX;
        if has_delivered {
            (source.failures, source.free_at) = (0, Some(now));
            self.moved_at = if gives_way { now } else { self.moved_at };
        } else if gives_way && !is_unanswered {
            source.free_at = Some(now + 4 * rest);
        } else {
            source.free_at = Some(now + rest * (1 << source.failures));
            source.failures = FAILURES_MAX.min(source.failures + 1);
            if source.failures == FAILURES_MAX {
                for (_, position) in source.offers.clone() {
                    self.offers.withdraw(number, position);
                }
            }
        }
    }

    /// What a slow disk takes in half of the promised time. The rest is for a fallback, if it slows more.
    fn disk_limit(&self) -> usize {
        self.pace.blocks_in(self.fetch_within / 2).unwrap_or(usize::MAX)
    }

    /// Takes back the least urgent promises that the disk will not keep. Their sources look elsewhere.
    fn give_back(&mut self, now: Instant) {
        if self.offers.load.missing() <= self.disk_limit() {
            return;
        }
        self.turned_away_at = Some(now);
        for need in [Need::ThirdCopy, Need::SecondCopy, Need::FirstCopy] {
            let excess = self.offers.load.missing().saturating_sub(self.disk_limit());
            let promised = self.offers.blocks.iter().filter(|it| it.1.need() == Some(need));
            for position in Vec::from_iter(promised.map(|it| *it.0).take(excess)) {
                self.offers.edit(position, ArrayVec::clear);
            }
        }
    }

    fn update(&mut self, now: Instant) {
        if self.pace.advance(now, self.fetches) {
            self.give_back(now);
        }
        // Moves have not waited while there were none.
        if self.offers.load.of(Need::Move) == 0 {
            self.moved_at = now;
        }
    }

    fn fits(&self, source: u16, need: Need, limit: usize, capacity: &Capacity) -> bool {
        let source = &self.offers.sources[usize::from(source)];
        let share = match source.failures {
            FAILURES_MAX => SHARE_MIN,
            _ => capacity.share_of(self.limit),
        };
        let (slots, moves) = (capacity.slots[need as usize], self.offers.load.of(Need::Move));
        if need == Need::Move {
            return self.len() < slots && moves < limit && source.load.of(need) < share;
        }
        // The first two copies may take the place of third ones.
        let yielding =
            if need == Need::ThirdCopy { 0 } else { self.offers.load.of(Need::ThirdCopy) };
        self.len() - moves < slots
            && self.offers.load.missing() - yielding < limit
            && source.load.missing() < share
    }

    /// Withdraws the least urgent offers of each source that has more than `share`.
    fn cut_to_share(&mut self, share: usize) {
        for number in 0..self.offers.sources.len() {
            let source = &self.offers.sources[number];
            let missing = source.offers.range(..(Need::Move, 0)).rev().map(|offer| offer.1);
            let charged =
                missing.filter(|it| usize::from(self.offers.blocks[it].offers[0].0) == number);
            // One decode may take a source past its share.
            let excess = source.load.missing().saturating_sub(share + DATA_COLUMNS);
            for position in charged.take(excess).collect::<Vec<_>>() {
                self.offers.withdraw(number as u16, position);
            }
        }
    }

    fn give_up_third_copies(&mut self, count: usize, near: u64) {
        let around = self
            .offers
            .blocks
            .range(near..)
            .chain(self.offers.blocks.range(..near))
            .take(SEARCH_MAX);
        let thirds = around.filter(|(_, it)| it.need() == Some(Need::ThirdCopy) && !it.is_fetching);
        for position in thirds.map(|(position, _)| *position).take(count).collect::<Vec<_>>() {
            self.offers.edit(position, ArrayVec::clear);
        }
    }

    fn ready_at(&self, now: Instant) -> Option<Instant> {
        let batch = self.cap.blocks_in(BATCH_TIME).clamp(1, BLOCKS_MAX);
        (self.fetches < FETCHES_MAX).then(|| self.cap.ready_at(now, batch))
    }

    /// The sources that have a block to fetch, with the need of the first. Moves go last.
    fn sources_with_work(&self, now: Instant) -> impl Iterator<Item = (usize, Need)> {
        let may_move = self.offers.load.missing() == 0 || self.are_moves_overdue(now);
        let idle = self.offers.sources.iter().enumerate().filter(|(_, it)| it.free_at.is_some());
        let first =
            idle.filter_map(|(number, it)| Some((number, self.offers.waiting(it).next()?.0)));
        first.filter(move |(_, need)| may_move || *need != Need::Move)
    }

    /// Moves that have given way for a whole repair get equal turns for as long, so that a peer
    /// which always claims to be urgent cannot stop them.
    fn are_moves_overdue(&self, now: Instant) -> bool {
        (now - self.moved_at).as_secs() / REPAIR_DEADLINE.as_secs() % 2 == 1
    }
}

impl Capacity {
    fn share_of(&self, limit: usize) -> usize {
        (limit / 8).max(4 * limit / self.holders.max(1)).max(SHARE_MIN)
    }
}

impl Fetch {
    /// The blocks that it takes of the cap.
    fn cost(&self) -> usize {
        if self.address.is_some() { DATA_COLUMNS } else { self.positions.len() }
    }
}

/// The time that a block takes under a cap of so many bytes a second.
fn block_time(cap: u64) -> Duration {
    Duration::from_secs_f64(BLOCK_BYTES as f64 / cap.clamp(1, USUAL_BYTES_PER_SECOND) as f64)
}

#[cfg(test)]
mod tests;
