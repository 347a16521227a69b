//! The search for one block, in ever wider waves of holders.

use std::{cmp::Reverse, mem, ops::Range, pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture, stream::FuturesUnordered};
use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::{
    identity::{Contact, ServerId},
    placement::{self, COPIES, Placement},
    roster::Roster,
    rpc::{Dial, SignOfLife},
    trace,
};
use shelf_node::displaced;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{
    cache::Cache,
    gather::{Gatherer, Lack, Loaded},
    race::Race,
};

/// A write that met silent or full holders nearly always landed above this rank.
const NEAR_DEPTH: usize = COPIES + 3;
/// What a rebuild takes from the hedge budget. It is less than its calls, as readers share it.
const REBUILD_PRICE: usize = 8;
/// How long a search stays with slow holders when going on would only add to their load.
const UNHURRIED: Duration = Duration::from_secs(1);
/// For how long busy holders are asked again. They have the block, and a rebuild would take
/// sixteen times the bandwidth.
const INSIST_FOR: Duration = Duration::from_secs(3);
/// The same where holders are short of bandwidth. A read that fails wastes its other blocks.
const INSIST_IN_A_CROWD_FOR: Duration = Duration::from_millis(5500);
/// A refusal costs a liar nothing, but holders that are truly busy also send blocks late. This is
/// the longest line at a holder, so by now such a block would have come.
const DOUBT_AFTER: Duration = Duration::from_millis(900);
const INSIST_EVERY: Duration = Duration::from_millis(150);
/// A holder with under half of one chance in this many is never asked first.
const CHANCES_MAX: u64 = 32;

/// Each step returns early with the block, and goes on after "not found" (R5).
/// Requests of earlier steps stay open, so a slow holder can still win.
pub struct Search<'a> {
    gatherer: &'a Gatherer,
    roster: Arc<Roster>,
    address: BlockAddress,
    position: u64,
    began: Instant,
    /// Only for clients' reads.
    cache: Option<&'a Arc<Cache>>,
    /// Ranks below this have been asked or put off.
    depth: usize,
    put_off: Vec<Holder>,
    /// The holders of displaced copies that have been asked or put off.
    displaced: Vec<ServerId>,
    /// Once a client's read has had to dial the rightful holders.
    race: Option<Race>,
    awaited: Vec<Holder>,
    replies: FuturesUnordered<BoxFuture<'a, (Holder, Loaded)>>,
    /// Rightful holders that say they lack the block.
    pub lacking: Vec<Contact>,
    /// Holders that were too busy to send it, when last asked.
    busy: Vec<Holder>,
}

#[derive(Clone, Copy, PartialEq)]
struct Holder {
    contact: Contact,
    rank: usize,
    /// Its bandwidth for each of its ring points.
    ease: u64,
}

impl<'a> Search<'a> {
    pub fn new(
        gatherer: &'a Gatherer,
        cache: Option<&'a Arc<Cache>>,
        address: BlockAddress,
    ) -> Self {
        Self {
            gatherer,
            roster: gatherer.node.directory.current(),
            address,
            position: address.position(),
            began: Instant::now(),
            cache,
            depth: 0,
            put_off: Vec::new(),
            displaced: Vec::new(),
            race: None,
            awaited: Vec::new(),
            replies: FuturesUnordered::new(),
            lacking: Vec::new(),
            busy: Vec::new(),
        }
    }

    /// Asks the rightful holders, one after the other. If most lack the block, they may be new to
    /// the ring, so those who are known to have displaced copies there are asked too.
    pub async fn first(&mut self) -> Option<CheckedBlock> {
        let mut holders = self.widen(COPIES);
        spread_load(&mut holders, |it| it.ease, self.gatherer.node.host.random::<1>()[0]);
        // Our own copy takes nobody's bandwidth.
        let Gatherer { node, stats, peers } = self.gatherer;
        let is_free = |id| id == node.id && node.limits.bandwidth.is_some();
        let is_cold = |id: &_| self.cache.is_some() && !peers.is_warm(id);
        holders.sort_by_cached_key(|Holder { contact: Contact { id, .. }, .. }| {
            (!is_free(*id), stats.is_late(id), is_cold(id))
        });
        let began = Instant::now();
        let end = began + if stats.is_crowded() { INSIST_IN_A_CROWD_FOR } else { INSIST_FOR };
        loop {
            if let Some(block) = self.ask_in_turn(holders).await {
                return Some(block);
            }
            if self.busy.is_empty() || Instant::now() >= end || self.doubts_refusals(began) {
                break;
            }
            let again = Instant::now() + INSIST_EVERY;
            if let Some(block) = self.wait(&self.awaited.clone(), INSIST_EVERY).await {
                return Some(block);
            }
            sleep_until(again).await;
            holders = mem::take(&mut self.busy);
        }
        if 2 * self.lacking.len() <= COPIES {
            return None;
        }
        // A client's read has nearer places to try meanwhile.
        let refreshed = displaced::refresh(&self.gatherer.node);
        if self.cache.is_none() {
            refreshed.await;
        }
        let holders = self.add_displaced();
        self.wave(holders).await
    }

    async fn ask_in_turn(&mut self, mut holders: Vec<Holder>) -> Option<CheckedBlock> {
        while !holders.is_empty() {
            let found = match self.gatherer.stats.is_crowded() {
                true => self.wait_for_the_living().await,
                false => self.put_living_first(&mut holders).await,
            };
            if found.is_some() || holders.is_empty() {
                return found;
            }
            if let Some(block) = self.wave(vec![holders.remove(0)]).await {
                return Some(block);
            }
        }
        None
    }

    /// Unless the first of `holders` is warm, dials all, and has another go first if it is late.
    /// Those that refuse a connection are put off. An earlier request may bring the block meanwhile.
    async fn put_living_first(&mut self, holders: &mut Vec<Holder>) -> Option<CheckedBlock> {
        let (cache, Gatherer { peers, stats, .. }) = (self.cache?, self.gatherer);
        if peers.is_warm(&holders[0].contact.id) {
            return None;
        }
        let race = self.race.get_or_insert_with(|| {
            let sign =
                if cache.is_popular(self.address) { SignOfLife::Assumed } else { SignOfLife::Ping };
            let contacts = holders.iter().map(|it| &it.contact);
            Race::begin(peers, contacts, sign, stats.latency.patience(false))
        });
        let runners = Vec::from_iter(holders.iter().map(|it| it.contact.id));
        let mut finish = pin!(race.finish(&runners));
        let awaited = self.awaited.clone();
        let finish = tokio::select! {
            biased;
            Some(block) = self.wait(&awaited, UNHURRIED) => return Some(block),
            finish = &mut finish => finish,
        };
        self.put_off.extend(holders.extract_if(.., |it| finish.refused.contains(&it.contact.id)));
        self.race.iter_mut().for_each(|race| finish.refused.iter().for_each(|id| race.forget(id)));
        holders.sort_by_key(|it| Some(it.contact.id) != finish.winner);
        None
    }

    /// Whether a client's read should stop asking busy holders, since they may be hiding the block.
    fn doubts_refusals(&self, began: Instant) -> bool {
        let stats = &self.gatherer.stats;
        let is_sought = stats.rescues.hopeful(&self.address.stripe).is_some();
        self.cache.is_some() && (is_sought || stats.is_calm() && began.elapsed() >= DOUBT_AFTER)
    }

    /// Whether a holder that may have the block was too busy to send it.
    pub fn met_busy(&self) -> bool {
        !self.busy.is_empty()
    }

    /// Asks the first few fallbacks. It gives up only when a rebuild is worth its many calls:
    /// not while a rightful holder is alive and working on the request.
    pub async fn near(&mut self) -> Option<CheckedBlock> {
        let holders = self.widen(NEAR_DEPTH);
        if let Some(block) = self.wave(holders).await {
            return Some(block);
        }
        let deadline = Instant::now() + UNHURRIED;
        match self.wait_for_the_living().await {
            None if Instant::now() < deadline => self.hedge(REBUILD_PRICE).await,
            found => found,
        }
    }

    /// Waits up to [`UNHURRIED`], while a rightful holder is alive and working on the request.
    async fn wait_for_the_living(&mut self) -> Option<CheckedBlock> {
        let (mut found, deadline) = (None, Instant::now() + UNHURRIED);
        while found.is_none() && Instant::now() < deadline {
            let working = self.awaited.iter().filter(|it| it.rank < COPIES && !self.is_deaf(it));
            let working: Vec<_> = working.copied().collect();
            if working.is_empty() {
                break;
            }
            found = self.wait(&working, self.patience(&working) / 4).await;
        }
        found
    }

    /// Asks everyone else who may have a copy, and waits for all who may yet answer.
    pub async fn far(&mut self) -> Option<CheckedBlock> {
        for holder in self.widen(usize::MAX) {
            self.ask(holder);
        }
        let refreshed = displaced::refresh(&self.gatherer.node);
        if let Some(block) = self.settle().await {
            return Some(block);
        }
        refreshed.await;
        for holder in self.add_displaced() {
            self.ask(holder);
        }
        self.settle().await
    }

    /// Asks the holders that were put off, and waits for all who may yet answer.
    pub async fn settle(&mut self) -> Option<CheckedBlock> {
        for holder in mem::take(&mut self.put_off) {
            self.ask(holder);
        }
        let Gatherer { peers, stats, .. } = self.gatherer;
        loop {
            let found = self.wait(&self.awaited.clone(), stats.latency.patience(false)).await;
            if found.is_some() || self.awaited.iter().all(|it| peers.is_suspect(&it.contact.id)) {
                return found;
            }
        }
    }

    /// Whether [`Self::far`] has nobody left to ask.
    pub fn is_exhausted(&self) -> bool {
        self.depth == usize::MAX
    }

    /// The holders above `depth` that are new to this search and look healthy.
    fn widen(&mut self, depth: usize) -> Vec<Holder> {
        let ranks = self.depth..depth;
        self.depth = self.depth.max(depth);
        self.put_off_doubtful(self.ranked(ranks))
    }

    /// The same for the holders of displaced copies.
    fn add_displaced(&mut self) -> Vec<Holder> {
        let near = self.gatherer.node.displaced.near(&self.roster, self.position);
        let new = near.into_iter().filter(|it| !self.displaced.contains(&it.id()));
        let holders: Vec<_> =
            new.map(|it| Holder { contact: it.contact, rank: usize::MAX, ease: 0 }).collect();
        self.displaced.extend(holders.iter().map(|it| it.contact.id));
        self.put_off_doubtful(holders)
    }

    fn put_off_doubtful(&mut self, holders: Vec<Holder>) -> Vec<Holder> {
        let Gatherer { peers, stats, .. } = self.gatherer;
        let (doubtful, healthy): (Vec<_>, _) = holders.into_iter().partition(|holder| {
            let id = holder.contact.id;
            peers.is_suspect(&id) || self.is_deaf(holder) || stats.is_cheat(&id)
        });
        self.put_off.extend(doubtful);
        healthy
    }

    fn ranked(&self, ranks: Range<usize>) -> Vec<Holder> {
        let ring = self.roster.ring();
        let members = match ranks.end {
            ..=COPIES => placement::holders(ring, self.position),
            _ => Placement::of(ring, self.position).candidates().to_vec(),
        };
        let holders = members.iter().enumerate().map(|(rank, it)| {
            let ease = it.bandwidth / u64::from(ring.tenth().points_of(it).max(1));
            Holder { contact: it.contact, rank, ease }
        });
        holders.take(ranks.end).skip(ranks.start).collect()
    }

    /// Asks `holders`, and gives them the usual time to answer.
    async fn wave(&mut self, holders: Vec<Holder>) -> Option<CheckedBlock> {
        if let Some(block) = self.hedge(holders.len()).await {
            return Some(block);
        }
        let have_had_it = holders.iter().all(|it| self.is_overdue(it));
        let patience = if have_had_it { Duration::ZERO } else { self.patience(&holders) };
        holders.iter().for_each(|holder| self.ask(*holder));
        self.wait(&holders, patience).await
    }

    /// Pays for `calls` made while earlier ones may still succeed, or else waits for those.
    async fn hedge(&mut self, calls: usize) -> Option<CheckedBlock> {
        let Gatherer { peers, stats, .. } = self.gatherer;
        // Asking pings the slow ones, so that the next step can tell if they are alive.
        let mut slow = self.awaited.clone();
        slow.retain(|it| !(self.is_deaf(it) && peers.is_suspect(&it.contact.id)));
        if slow.is_empty() || calls == 0 {
            return None;
        }
        if stats.budget.try_spend(calls) {
            stats.metrics.hedges.inc();
            return None;
        }
        self.wait(&slow, UNHURRIED).await
    }

    fn patience(&self, holders: &[Holder]) -> Duration {
        let peers = &self.gatherer.peers;
        let handshake = || holders.iter().filter_map(|it| peers.dial_time(&it.contact.id)).max();
        self.gatherer.stats.latency.guess(handshake);
        let latency = &self.gatherer.stats.latency;
        if let [holder] = holders
            && let Some(handshake) = self.dial(holder).and_then(Dial::took)
        {
            // A block passes a new connection's first window, which takes further round trips.
            return (latency.patience(true) + handshake).min(latency.patience(false));
        }
        // A client gains nothing from a connection that another's read has opened.
        let are_ready = holders.iter().all(|it| match self.cache {
            Some(_) => peers.is_warm(&it.contact.id),
            None => peers.is_connected(&it.contact.id),
        });
        latency.patience(are_ready)
    }

    fn is_deaf(&self, holder: &Holder) -> bool {
        self.gatherer.peers.is_deaf(&holder.contact.id, self.patience(&[*holder]))
            || self.is_overdue(holder)
    }

    fn is_overdue(&self, holder: &Holder) -> bool {
        self.race.as_ref().is_some_and(|race| race.is_overdue(&holder.contact.id))
    }

    fn dial(&self, holder: &Holder) -> Option<&Dial> {
        self.race.as_ref()?.dial(&holder.contact.id)
    }

    fn ask(&mut self, holder: Holder) {
        let (gatherer, cache, address, to) =
            (self.gatherer, self.cache, self.address, holder.contact);
        let began = self.began;
        let must_mimic_dial = cache.is_some() && self.dial(&holder).is_none();
        let get = async move {
            if must_mimic_dial {
                // One slow handshake must not spoil a connection for life. A search moves on by then.
                let longest = gatherer.stats.latency.patience(false);
                let _ = timeout(longest, gatherer.peers.mimic_dial(&to.id)).await;
            }
            let asked = Instant::now();
            let loaded = match cache {
                Some(cache) => cache.get(gatherer, &to, address).await,
                None => gatherer.timed(&to, gatherer.load(&to, address).map_ok(|it| it.0)).await,
            };
            if cache.is_some() && loaded.is_ok() {
                trace!("block {} {}", (asked - began).as_millis(), asked.elapsed().as_millis());
            }
            loaded
        };
        self.awaited.push(holder);
        self.replies.push(get.map(move |loaded| (holder, loaded)).boxed());
    }

    /// Takes replies until one has the block, all of `holders` have failed, or `limit` has passed.
    async fn wait(&mut self, holders: &[Holder], limit: Duration) -> Option<CheckedBlock> {
        let deadline = Instant::now() + limit;
        while holders.iter().any(|holder| self.awaited.contains(holder)) {
            let (holder, loaded) = timeout_at(deadline, self.replies.next()).await.ok()??;
            self.awaited.retain(|other| *other != holder);
            match loaded {
                Ok(block) => return Some(block),
                Err(Lack::Absent) if holder.rank < COPIES => self.lacking.push(holder.contact),
                Err(Lack::Busy) => self.busy.push(holder),
                Err(Lack::Absent | Lack::Failed) => {}
            }
        }
        None
    }
}

/// Puts first a holder that `lot` draws in proportion to `ease`, and the others from the easiest
/// down. With equal chances, a slow server with a large disk would be asked for more than it can send.
fn spread_load<T>(holders: &mut [T], ease: impl Fn(&T) -> u64, lot: u8) {
    let eases = || holders.iter().map(&ease);
    let Some((least, most)) = eases().min().zip(eases().max()) else { return };
    let unit = least.max(most / CHANCES_MAX).max(1);
    let chances = |it: u64| (it + unit / 2) / unit;
    let mut lot = u64::from(lot) % eases().map(chances).sum::<u64>().max(1);
    let drawn =
        eases().position(|it| lot.checked_sub(chances(it)).map(|left| lot = left).is_none());
    holders.rotate_left(drawn.unwrap_or(0));
    holders[1..].sort_by_key(|it| Reverse(ease(it)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_are_asked_first_in_proportion_to_their_ease_and_all_are_asked() {
        let firsts = |eases: [u64; 3]| {
            let mut counts = [0; 3];
            for lot in 0..240 {
                let mut holders = [0, 1, 2];
                spread_load(&mut holders, |it| eases[*it], lot);
                assert!(eases[holders[1]] >= eases[holders[2]]);
                assert!((0..3).all(|it| holders.contains(&it)));
                counts[holders[0]] += 1;
            }
            counts
        };
        assert_eq!(firsts([700, 700, 700]), [80, 80, 80]);
        assert_eq!(firsts([100, 2000, 300]), [10, 200, 30]);
        assert_eq!(firsts([1, 3200, 1600]), [0, 160, 80]);
        assert_eq!(firsts([0, 0, 0]), [240, 0, 0]);
    }
}
