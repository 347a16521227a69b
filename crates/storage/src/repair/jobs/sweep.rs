//! Compares digests with a few co-holders at a time, for ever, to catch what no event announced.
//! Each also proves a few blocks, so that one which keeps its index and drops the data is found.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use rand::{Rng, seq::IndexedRandom};
use shelf_format::CheckedBlock;
use shelf_net::{identity::ServerId, placement};

use crate::repair::{
    Repair,
    calls::{Digest, Intake, Nudge, RANGES_MAX},
    each,
    machine::{Event, Ranges, Sweep, Swept},
};

/// With the pauses, this fixes a server's idle work and connections, whatever the fleet's size.
const PEERS_PER_STEP: usize = 8;
const SAMPLES_PER_PEER: usize = 4;

/// A co-holder, and the segments of which both it and this server are rightful holders.
type Shared = (ServerId, Vec<RangeInclusive<u64>>);

/// What a comparison with one co-holder showed.
#[derive(Default)]
struct Comparison {
    differing: Vec<RangeInclusive<u64>>,
    lacks_blocks: bool,
    is_empty: bool,
}

impl Repair {
    pub(super) async fn sweep(self: &Arc<Self>, sweep: Sweep) -> Swept {
        let (own, is_store_empty) = (sweep.clone(), self.store.is_empty());
        let (next, peers, mut differing) = self.work(move |repair| repair.next_peers(&own)).await;
        let last_peer = next.last().map_or(sweep.after, |(peer, _)| *peer);
        let comparisons = each(next, |shared| self.compare_with(shared, &sweep)).await;
        let comparisons: Vec<_> = comparisons.into_iter().flatten().collect();
        differing.extend(comparisons.iter().flat_map(|comparison| comparison.differing.clone()));
        Swept {
            last_peer,
            peers,
            answered: comparisons.len(),
            differing,
            // A full server may only lack what it had no room for, but cannot tell that from a loss.
            lacks_blocks: comparisons.iter().any(|it| it.lacks_blocks),
            is_store_empty,
            is_network_empty: is_store_empty
                && !comparisons.is_empty()
                && comparisons.iter().all(|it| it.is_empty),
        }
    }

    /// The co-holders for this step, how many there are in all, and where to survey in any case.
    fn next_peers(&self, sweep: &Sweep) -> (Vec<Shared>, usize, Ranges) {
        if self.store.is_empty() && !sweep.is_first_pass {
            return Default::default();
        }
        let (roster, me) = (self.node.directory.current(), self.node.id);
        let (segments, mut all) =
            (placement::segments_of(roster.ring(), &me), BTreeMap::<_, Vec<_>>::new());
        // Where only the other side holds blocks, its own sweep will come by.
        for segment in segments.iter().filter(|it| sweep.is_first_pass || self.has_any(it)) {
            for holder in placement::holders(roster.ring(), *segment.start()) {
                all.entry(holder.id()).or_default().push(segment.clone());
            }
        }
        all.remove(&me);
        let mut elsewhere = Ranges::new();
        if sweep.includes_fallbacks() {
            let own = Ranges::from_iter(segments);
            elsewhere.extend(own.gaps(&(0..=u64::MAX)).filter(|gap| self.has_any(gap)));
        }
        let later = all.iter().filter(|(peer, _)| **peer > sweep.after);
        let next = later.chain(&all).take(PEERS_PER_STEP.min(all.len()));
        (next.map(|(peer, shared)| (*peer, shared.clone())).collect(), all.len(), elsewhere)
    }

    /// Has both sides survey the segments that differ, and the peer prove a sample of the rest.
    async fn compare_with(
        self: &Arc<Self>,
        (peer, segments): Shared,
        sweep: &Sweep,
    ) -> Option<Comparison> {
        let (mut comparison, mut theirs) = (Comparison::default(), Vec::new());
        for chunk in segments.chunks(RANGES_MAX) {
            let reply = self
                .call(peer, &Digest(chunk.to_vec()))
                .await
                .filter(|it| it.summaries.len() == chunk.len())?;
            theirs.extend(reply.summaries.into_iter().map(|(summary, _)| summary));
            comparison.is_empty = reply.is_empty;
            if reply.room >= Intake::Reserve {
                self.handle(Event::SawFullServer);
            }
        }
        let started_with = sweep.started_with.clone();
        let compare = move |repair: &Self| {
            let was_ours = |position: &u64| {
                let roster = started_with.as_ref();
                roster.is_some_and(|it| placement::is_holder(it.ring(), *position, &repair.node.id))
            };
            let (mut nudges, mut shared) = (Vec::new(), Vec::new());
            for (segment, theirs) in segments.into_iter().zip(theirs) {
                let ours = repair.summary(&segment);
                if ours != theirs {
                    comparison.lacks_blocks |= theirs.count > ours.count
                        && was_ours(segment.start())
                        && was_ours(segment.end());
                    nudges.extend((theirs.count > 0).then_some(*segment.start()));
                    comparison.differing.push(segment.clone());
                }
                shared.extend((ours.count > 0).then_some(segment));
            }
            (comparison, nudges, repair.sample(&shared), shared)
        };
        let (mut comparison, nudges, sample, shared) = self.work(compare).await;
        if !nudges.is_empty() {
            self.call(peer, &Nudge(nudges)).await;
        }
        if !sample.is_empty() && self.audit(peer, &sample).await.contains(&false) {
            comparison.differing.extend(shared);
        }
        Some(comparison)
    }

    /// A few saved blocks from these segments, which the peer cannot foresee.
    fn sample(&self, segments: &[RangeInclusive<u64>]) -> Vec<CheckedBlock> {
        let mut rng = self.node.host.rng();
        let chosen: Vec<_> = segments.choose_multiple(&mut rng, SAMPLES_PER_PEER).collect();
        let draw = |segment: &RangeInclusive<u64>| {
            let first_from = |from| self.store.positions_after(from..=*segment.end(), 1).pop();
            let position = first_from(rng.random_range(segment.clone()))
                .or_else(|| first_from(*segment.start()))?;
            self.has_saved(position).then(|| self.store.get_at(position))?.ok()?
        };
        chosen.into_iter().filter_map(draw).collect()
    }
}
