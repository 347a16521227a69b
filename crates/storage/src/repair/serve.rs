//! Answers other servers' repair calls.
//!
//! Every list has a limit, each peer has one call worked on at a time, and all peers take turns on
//! two blocking threads. So nobody buys more than a share, and reads never wait for repair.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use shelf_format::{Block, BlockAddress, CheckedBlock};
use shelf_net::{
    identity::ServerId,
    placement::{self, HOLDER_HOUSES},
    rpc::{Call, Router},
};
use tokio::{
    sync::{Mutex as Turn, OwnedMutexGuard, Semaphore},
    time::{Instant, sleep, sleep_until},
};

use super::{
    Repair,
    calls::{
        AskExposure, BLOCKS_MAX, Digest, Digests, Drain, Drained, Hides, IsOverBudget, LIST_MAX,
        ListCharges, Need, Nudge, PROOFS_MAX, Prove, Pull, RANGES_MAX, Rebuild, Refill, Retiring,
        STRANDED_MAX, Stranded, Supply, TakeOver, Twins, Which, proof,
    },
    machine::{Capacity, Event, FetchQueue},
};
use crate::holder::Space;

/// A guard gets its answer at a multiple of this after asking, so it cannot time the holder's disk.
const DRAIN_TICK: Duration = Duration::from_millis(250);
/// Each position of a nudge causes a survey, and costs the caller this much of its turn.
const NUDGE_TIME: Duration = Duration::from_millis(1);
/// One call for help makes this server ask many others, so a peer gets few.
const HELP_REST: Duration = Duration::from_secs(5);

struct Service {
    repair: Arc<Repair>,
    /// One thread for answers from memory, and one for answers from the disk.
    threads: [Semaphore; 2],
    turns: Turns,
    /// Pulls wait for the cap, which must not hold up the same peer's questions.
    pull_turns: Turns,
    /// So must not the calls that this server makes for a peer.
    help_turns: Turns,
}

/// Lets each peer in once at a time. The roster bounds its size.
#[derive(Default)]
struct Turns(Mutex<BTreeMap<ServerId, Arc<Turn<()>>>>);

pub fn add_routes(repair: &Arc<Repair>, router: &mut Router) {
    let (turns, pull_turns, help_turns) = Default::default();
    let service = Arc::new(Service {
        repair: repair.clone(),
        threads: [1, 1].map(Semaphore::new),
        turns,
        pull_turns,
        help_turns,
    });
    service.route(router, |repair, _, call| repair.digests(&call));
    service.route(router, |repair, _, Which(positions)| {
        (repair.tell_room(), repair.possessions(at_most(&positions, LIST_MAX)))
    });
    service.route(router, |repair, _, Retiring(positions)| {
        let held = at_most(&positions, LIST_MAX).iter().map(|it| repair.has_saved(*it));
        repair.holder.is_retiring().then(|| held.collect())
    });
    service.route(router, |repair, peer, Supply(offers)| {
        // Only `Rebuild` names the block that a decode needs. A disk that failed is tried with moves.
        let most = if repair.refuses_writes() { Need::Move } else { Need::SecondCopy };
        let offers = at_most(&offers, LIST_MAX).iter().map(|(at, need)| (*at, most.max(*need)));
        // A last copy that would only be fetched and turned down should go to a fallback.
        let is_last = |it: &(u64, Need)| it.1 == Need::SecondCopy && !repair.has_saved(it.0);
        let mut left = repair.affordable(&peer, offers.clone().filter(is_last).count());
        let is_covered = |it| !is_last(&it) || left.checked_sub(1).map(|it| left = it).is_some();
        let covered = Vec::from_iter(offers.clone().map(is_covered));
        let accepted = repair.take_up(
            offers.zip(&covered).filter(|it| *it.1).map(|it| it.0),
            |it| it.0,
            Need::Move,
            |queue, now, offers, capacity| queue.offer(now, peer, offers, capacity),
        );
        let mut accepted = accepted.into_iter();
        covered.iter().map(|it| *it && accepted.next() == Some(true)).collect()
    });
    let own = repair.clone();
    router.route_unless_busy::<ListCharges, _>(move |peer, ListCharges| {
        let is_steward = own.node.directory.network().steward(&peer).is_some();
        std::future::ready(if is_steward { own.charges_for_steward() } else { Ok(Vec::new()) })
    });
    service.route(router, |repair, peer, AskExposure| {
        repair.node.directory.network().steward(&peer).map(|_| repair.exposed())
    });
    service.route(router, |repair, peer, IsOverBudget| repair.refuses(&peer));
    service.route(router, |repair, peer, TakeOver(positions)| {
        repair.take_up(
            at_most(&positions, LIST_MAX).iter().map(|at| (*at, Need::Move)),
            |it| it.0,
            Need::ThirdCopy,
            |queue, now, offers, capacity| queue.offer(now, peer, offers, capacity),
        )
    });
    service.route(router, |repair, peer, Rebuild(addresses)| {
        let addresses = at_most(&addresses, LIST_MAX).iter().copied();
        repair.take_up(
            addresses,
            BlockAddress::position,
            Need::Move,
            |queue, now, addresses, capacity| queue.offer_rebuilds(now, peer, addresses, capacity),
        )
    });
    service.route(router, |repair, _, call| repair.prove(&call));
    service.route(router, |repair, _, Twins(addresses)| {
        at_most(&addresses, PROOFS_MAX).iter().map(|it| repair.twin_of(it)).collect()
    });
    service.route(router, |repair, _, Hides(addresses)| {
        at_most(&addresses, LIST_MAX).iter().map(|it| repair.store.has_only_twin_of(it)).collect()
    });
    service.route(router, |repair, peer, Refill| {
        repair.handle(Event::PeerWiped(peer));
    });
    let own = service.clone();
    router.route::<Nudge>(move |peer, call| own.clone().nudge(peer, call));
    let own = service.clone();
    router.route::<Pull>(move |peer, call| own.clone().pull(peer, call));
    let own = service.clone();
    router.route::<Stranded>(move |peer, call| own.clone().help(peer, call));
    router.route::<Drain>(move |peer, call| service.clone().drain(peer, call));
}

impl Service {
    fn route<C: Call>(
        self: &Arc<Self>,
        router: &mut Router,
        answer: fn(&Repair, ServerId, C) -> C::Reply,
    ) {
        let service = self.clone();
        router.route::<C>(move |peer, call| {
            let service = service.clone();
            async move {
                let _turn = service.turns.wait(peer).await;
                let reads_disk = [Prove::KIND, Twins::KIND].contains(&C::KIND);
                service.work(reads_disk, move |repair| answer(repair, peer, call)).await
            }
        });
    }

    async fn work<T: Send + 'static>(
        &self,
        reads_disk: bool,
        work: impl FnOnce(&Repair) -> T + Send + 'static,
    ) -> T {
        let (_thread, repair) =
            (self.threads[usize::from(reads_disk)].acquire().await, self.repair.clone());
        self.repair.node.host.blocking(move || work(&repair)).await
    }

    async fn pull(
        self: Arc<Self>,
        peer: ServerId,
        Pull { mut positions, need, patience_ms }: Pull,
    ) -> Vec<Option<Block>> {
        let (repair, _turn) = (&self.repair, self.pull_turns.wait(peer).await);
        positions.truncate(BLOCKS_MAX);
        // Only blocks that are here count, or anyone could use up the cap at no cost.
        let mut held: Vec<_> =
            positions.into_iter().map(|it| repair.has_saved(it).then_some(it)).collect();
        let patience = Duration::from_millis(patience_ms.into());
        let (mut count, at) = repair.machine.lock().send_cap.book(
            Instant::now(),
            held.iter().flatten().count(),
            need,
            patience,
        );
        let covered = held.iter().take_while(|it| {
            it.is_none() || count.checked_sub(1).map(|left| count = left).is_some()
        });
        held.truncate(covered.count());
        if at > Instant::now() {
            sleep_until(at).await;
        }
        self.work(true, move |repair| {
            let read =
                |at: Option<u64>| repair.store.get_at(at?).ok()?.map(CheckedBlock::into_inner);
            let blocks: Vec<_> = held.into_iter().map(read).collect();
            repair.metrics.sent.inc_by(blocks.iter().flatten().count() as u64);
            blocks
        })
        .await
    }

    async fn nudge(self: Arc<Self>, peer: ServerId, Nudge(positions): Nudge) {
        let _turn = self.turns.wait(peer).await;
        let rest = NUDGE_TIME * positions.len().min(LIST_MAX) as u32;
        self.work(false, move |repair| repair.nudged(&peer, &positions)).await;
        sleep(rest).await;
    }

    async fn help(self: Arc<Self>, peer: ServerId, Stranded(blocks): Stranded) {
        let _turn = self.help_turns.wait(peer).await;
        self.repair.help(peer, at_most(&blocks, STRANDED_MAX).to_vec()).await;
        sleep(HELP_REST).await;
    }

    /// A guard's blocks get only the bandwidth and the room that repair does not need.
    async fn drain(self: Arc<Self>, peer: ServerId, Drain { blocks, prove }: Drain) -> Drained {
        let (repair, _turn) = (&self.repair, self.turns.wait(peer).await);
        let (start, offered) = (Instant::now(), blocks.len().min(BLOCKS_MAX));
        let spare = repair.machine.lock().queue.take_spare(start, offered);
        let blocks = blocks.into_iter().take(spare.unwrap_or(0));
        let mut blocks: Vec<_> = blocks.filter_map(|block| block.check().ok()).collect();
        let bill = repair
            .charge(blocks.iter().map(|it| (it.address, None)).collect(), peer, Need::ThirdCopy)
            .await;
        repair.metrics.received.inc_by(blocks.len() as u64);
        blocks.retain(|block| !bill.refused.contains(&block.address));
        join_all(blocks.into_iter().map(|block| repair.holder.keep_copy(block, Space::Open))).await;
        repair.settle(bill);
        let proofs = self.work(true, move |repair| repair.prove(&prove)).await;
        let ticks = start.elapsed().div_duration_f64(DRAIN_TICK) as u32 + 1;
        sleep_until(start + DRAIN_TICK * ticks).await;
        Drained {
            proofs,
            has_room: repair.holder.room(Space::Open) > 0,
            is_over_budget: repair.refuses(&peer),
            is_busy: spare != Some(offered),
        }
    }
}

impl Turns {
    async fn wait(&self, peer: ServerId) -> OwnedMutexGuard<()> {
        let turn = self.0.lock().entry(peer).or_default().clone();
        turn.lock_owned().await
    }
}

impl Repair {
    fn digests(&self, Digest(ranges): &Digest) -> Digests {
        // Ranges that overlap could make one call walk the same blocks many times.
        let is_sound = ranges.iter().all(|range| !range.is_empty())
            && ranges.is_sorted_by(|a, b| a.end() < b.start());
        let summarise =
            |range| (self.summary(range), self.machine.lock().queue.has_any(range.clone()));
        let summaries =
            ranges.iter().take(if is_sound { RANGES_MAX } else { 0 }).map(summarise).collect();
        Digests { room: self.tell_room(), is_empty: self.store.is_empty(), summaries }
    }

    /// Says for each item whether its block is here, or `enqueue` has accepted it. A move gets the
    /// space of `moves_as`.
    fn take_up<T: Copy>(
        &self,
        items: impl Iterator<Item = T>,
        position: impl Fn(&T) -> u64,
        moves_as: Need,
        enqueue: impl FnOnce(&mut FetchQueue, Instant, &[T], &Capacity) -> Vec<bool>,
    ) -> Vec<bool> {
        let (roster, mut wanted) = (self.node.directory.current(), Vec::new());
        let settle = |item: T| match position(&item) {
            at if self.has_saved(at) => Some(!self.holder.is_retiring()),
            at if !placement::allows_repair(roster.ring(), at, &self.node.id) => Some(false),
            _ => {
                wanted.push(item);
                None
            }
        };
        let settled: Vec<_> = items.map(settle).collect();
        let slots = [Need::FirstCopy, Need::SecondCopy, Need::ThirdCopy, Need::Move].map(|need| {
            // A disk whose last write failed is tried again with one move, on which nothing depends.
            let most =
                if self.refuses_writes() { usize::from(need == Need::Move) } else { usize::MAX };
            self.holder.room(self.space_for(need.min(moves_as))).min(most)
        });
        let holders = HOLDER_HOUSES.iter().map(|house| roster.house(*house).len()).sum();
        let queued = enqueue(
            &mut self.machine.lock().queue,
            Instant::now(),
            &wanted,
            &Capacity { slots, holders },
        );
        self.changed.notify_one();
        let is_promise = !self.refuses_writes();
        let mut queued = queued.into_iter().map(|it| it && is_promise);
        settled.into_iter().filter_map(|it| it.or_else(|| queued.next())).collect()
    }

    /// A peer can cause surveys only where it may hold blocks itself.
    fn nudged(&self, peer: &ServerId, positions: &[u64]) {
        let roster = self.node.directory.current();
        let own = at_most(positions, LIST_MAX)
            .iter()
            .filter(|it| placement::allows_repair(roster.ring(), **it, peer));
        let segments = own.map(|position| placement::segment(roster.ring(), *position));
        self.handle(Event::Check(segments.filter(|segment| self.has_any(segment)).collect()));
    }

    fn prove(&self, Prove { addresses, nonce }: &Prove) -> Vec<Option<[u8; 32]>> {
        let prove = |address: &BlockAddress| {
            // The mark is looked at before the block is read: see `jobs::surplus`.
            let position = address.position();
            let is_leaving =
                self.holder.is_retiring() || self.machine.lock().leaving.contains(&position);
            let block = (!is_leaving && self.has_saved(position))
                .then(|| self.store.get_back(address))?
                .ok()??;
            self.holder.vouch(position).then(|| proof(&block, &self.node.id, nonce))
        };
        at_most(addresses, PROOFS_MAX).iter().map(prove).collect()
    }
}

fn at_most<T>(items: &[T], limit: usize) -> &[T] {
    &items[..items.len().min(limit)]
}
