//! Answers other servers' repair calls. An oversized or disordered call gets an empty reply.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use shelf_format::CheckedBlock;
use shelf_net::{
    identity::ServerId,
    ring::DEPTH,
    rpc::{Call, Router},
};
use tokio::time::Instant;

use super::{
    Repair,
    calls::{
        Digest, Digests, LIST_MAX, Need, Nudge, PROVE_MAX, PULL_MAX, Possession, Prove, Pull,
        Pulled, Refill, Summary, Supply, Which, proof,
    },
};

/// Moves wait this long, or this many blocks' time, after a pull of a missing copy.
const MOVES_YIELD: Duration = Duration::from_millis(500);
const MOVES_YIELD_BLOCKS: u32 = 3;

impl Repair {
    pub(super) fn routes(self: &Arc<Self>, router: &mut Router) {
        self.route(router, |repair, _, call| repair.digests(&call));
        self.route(router, |repair, _, Which(positions)| {
            let states = positions.iter().take(LIST_MAX).map(|it| repair.possession(*it));
            (repair.room(), states.collect())
        });
        self.route(router, |repair, peer, call| repair.take_up(peer, &call));
        self.route(router, |repair, _, call| repair.supply(&call));
        self.route(router, |repair, _, call| repair.prove(&call));
        self.route(router, |repair, _, Nudge(positions)| {
            let roster = repair.node.directory.current();
            let segments = positions.iter().take(LIST_MAX).map(|it| roster.ring().segment(*it));
            repair.schedule(segments, Duration::ZERO);
        });
        self.route(router, |repair, peer, Refill| repair.note_refill(peer));
    }

    /// Answers read the disk or walk millions of positions, so none runs on a shared thread.
    fn route<C: Call>(
        self: &Arc<Self>,
        router: &mut Router,
        answer: fn(&Self, ServerId, C) -> C::Reply,
    ) {
        let repair = self.clone();
        router.route::<C>(move |peer, call| {
            let repair = repair.clone();
            async move { repair.blocking(move |repair| answer(repair, peer, call)).await }
        });
    }

    /// What this server owns up to. A retiring one wants nobody to count on it.
    pub(super) fn summary(&self, range: &RangeInclusive<u64>) -> Summary {
        let mut positions = self.store.positions(range.clone());
        positions.retain(|position| !self.is_retiring() && !self.holder.is_unsaved(*position));
        Summary::of(&positions, self.wants.lock().awaits(range.clone()))
    }

    pub(super) fn possession(&self, position: u64) -> Possession {
        if !self.is_retiring() && self.shows(position) {
            Possession::Holds
        } else if self.wants.lock().awaits(position..=position) {
            Possession::Awaits
        } else {
            Possession::Lacks
        }
    }

    fn digests(&self, Digest(ranges): &Digest) -> Digests {
        let sound = ranges.len() <= LIST_MAX
            && ranges.iter().all(|range| !range.is_empty())
            && ranges.windows(2).all(|pair| pair[0].end() < pair[1].start());
        let summaries = ranges.iter().filter(|_| sound).map(|range| self.summary(range)).collect();
        Digests { room: self.room(), is_empty: self.store.is_empty(), summaries }
    }

    fn take_up(&self, peer: ServerId, Supply(offers): &Supply) -> Vec<bool> {
        let roster = self.node.directory.current();
        let Some(me) = roster.member(&self.node.id) else { return Vec::new() };
        let decide = |&(position, need): &(u64, Need)| {
            let mut allowed = roster.ring().candidates(position, me.house).take(DEPTH);
            if self.shows(position) {
                return !self.is_retiring();
            }
            let free_slots = self.free_slots(need);
            allowed.any(|member| member == me)
                && self.wants.lock().accept(peer, position, need, free_slots)
        };
        let taken = offers.iter().take(LIST_MAX).map(decide).collect();
        self.offered.notify_one();
        taken
    }

    fn supply(&self, pull: &Pull) -> Pulled {
        let now = Instant::now();
        // Only blocks that we have count, or anyone could use up the allowance at no cost.
        let asked = pull.positions.iter().take(PULL_MAX);
        let held: Vec<_> = asked.map(|it| self.shows(*it).then_some(*it)).collect();
        let mut output = self.output.lock();
        let (pace, moves_wait_until) = &mut *output;
        if pull.need != Need::Move && held.iter().any(Option::is_some) {
            *moves_wait_until = now + MOVES_YIELD.max(pace.block_time() * MOVES_YIELD_BLOCKS);
        }
        let barred = moves_wait_until.saturating_duration_since(now);
        let (count, rest) = if pull.need == Need::Move && !barred.is_zero() {
            (0, barred)
        } else {
            let count = pace.allowance(held.len());
            pace.charge(held[..count].iter().flatten().count());
            (count, pace.wait())
        };
        drop(output);
        let read = |at: &Option<u64>| self.store.get_at((*at)?).ok()?.map(CheckedBlock::into_inner);
        let blocks: Vec<_> = held[..count].iter().map(read).collect();
        self.metrics.sent.inc_by(blocks.iter().flatten().count() as u64);
        Pulled { blocks, rest_ms: (rest.as_millis() + u128::from(!rest.is_zero())) as u32 }
    }

    fn prove(&self, call: &Prove) -> Vec<Option<[u8; 32]>> {
        let prove = |address: &shelf_format::BlockAddress| {
            // The order matters: see `surplus`.
            if self.is_retiring() || self.leaving.lock().contains(&address.position()) {
                return None;
            }
            let block = self.store.get(address).ok()??;
            self.holder.vouch(address.position()).then(|| proof(&block, &self.node.id, &call.nonce))
        };
        call.addresses.iter().take(PROVE_MAX).map(prove).collect()
    }
}
