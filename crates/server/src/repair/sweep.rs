//! Compares digests with a few co-holders at a time, for ever, to catch what no event announced.

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, seq::IteratorRandom};
use shelf_net::{
    identity::{Contact, ServerId},
    placement,
    roster::Roster,
};
use tokio::time::{sleep, timeout};

use super::{
    Repair,
    calls::{Digest, Digests, LIST_MAX, Nudge, Room},
    survey::each,
};

/// With the pauses, this fixes a server's idle work and connections, whatever the fleet's size.
const PEERS_PER_STEP: usize = 8;
const PAUSE: Duration = Duration::from_secs(120);
/// For one pass after a start or a roster change.
const BRISK_PAUSE: Duration = Duration::from_secs(5);
/// Blocks held for others are looked at when a pass starts, and then once in this many steps.
const PARKED_EVERY_STEPS: usize = 16;

/// A co-holder, and the segments that both it and this server hold by right.
type Shared = (Contact, Vec<RangeInclusive<u64>>);

/// One visit to every co-holder.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// This server is empty though others are not, so it was probably wiped.
    Empty,
    /// The disk may be old, so segments where it has nothing count too.
    Start,
    RosterChange,
    Idle,
}

impl Repair {
    pub(super) async fn sweep(self: Arc<Self>) {
        let mut pass = self.first_pass().await;
        let (mut cursor, mut rng) = (self.node.id, self.node.host.rng());
        let mut may_ask_for_refill = pass != Pass::Idle;
        let (mut steps, mut is_roster_changed) = (0, false);
        let mut at_start = None;
        loop {
            let roster = self.node.directory.current();
            if !may_ask_for_refill {
                at_start = None;
            } else if roster.member(&self.node.id).is_some() {
                at_start.get_or_insert(roster);
            }
            let with_parked = steps % PARKED_EVERY_STEPS == 0;
            let next = move |repair: &Self| repair.next_peers(cursor, pass, with_parked);
            let (peers, all) = self.blocking(next).await;
            cursor = peers.last().map_or(cursor, |(peer, _)| peer.id);
            let lacks = each(peers, |shared| self.compare(shared, at_start.clone())).await;
            if lacks.contains(&Some(true)) && std::mem::take(&mut may_ask_for_refill) {
                self.ask_for_refill();
            }
            if pass == Pass::Empty && !may_ask_for_refill {
                pass = Pass::Start;
            }
            // A server that nobody answers may have been dropped, and must wait to be taken back.
            let is_heard = pass == Pass::Idle || lacks.iter().any(Option::is_some);
            steps += usize::from(is_heard || pass == Pass::RosterChange);
            if pass != Pass::Idle && steps * PEERS_PER_STEP >= all.max(1) {
                (pass, steps, may_ask_for_refill) = (Pass::Idle, 1, false);
            }

            if pass != Pass::Empty || !is_heard {
                sleep(BRISK_PAUSE).await;
            }
            let rest = pass == Pass::Idle && !is_roster_changed;
            let rest =
                if rest { PAUSE.mul_f64(rng.random_range(0.5..1.5)) } else { Duration::ZERO };
            is_roster_changed |= timeout(rest, self.roster_changed.notified()).await.is_ok();
            if matches!(pass, Pass::Idle | Pass::RosterChange) && is_roster_changed {
                (pass, steps, is_roster_changed) = (Pass::RosterChange, 0, false);
            }
        }
    }

    /// In a fleet that is all new there is nothing to catch up on, nor a reason to lay out the ring.
    async fn first_pass(&self) -> Pass {
        if !self.store.is_empty() {
            return Pass::Start;
        }
        let mut rng = self.node.host.rng();
        for tries in 1.. {
            let roster = self.node.directory.current();
            let others = roster.members().filter(|it| it.id() != self.node.id);
            let sample = others.map(|it| it.contact).choose_multiple(&mut rng, PEERS_PER_STEP);
            let ask = |peer| async move { Some(self.call(&peer, &Digest(vec![])).await?.is_empty) };
            let are_empty = each(sample, ask).await;
            if are_empty.contains(&Some(false)) {
                return Pass::Empty;
            } else if are_empty.contains(&Some(true)) {
                break;
            }
            sleep(self.back_off(tries)).await;
        }
        Pass::Idle
    }

    /// The co-holders that follow `cursor`, and how many the pass has in all.
    fn next_peers(&self, cursor: ServerId, pass: Pass, with_parked: bool) -> (Vec<Shared>, usize) {
        let wants_all = matches!(pass, Pass::Empty | Pass::Start);
        if self.store.is_empty() && !wants_all {
            return (Vec::new(), 0);
        }
        let roster = self.node.directory.current();
        let arcs = placement::segments_of(roster.ring(), &self.node.id);
        if with_parked {
            self.schedule(gaps(&arcs), Duration::ZERO);
        }
        let mut all = co_holders(&roster, &self.node.id, &arcs);
        // Where only the other side holds blocks, its own sweep will come by.
        let holds_any = |range: &RangeInclusive<u64>| self.first_shown(range.clone()).is_some();
        all.retain(|_, (_, ranges)| wants_all || ranges.iter().any(holds_any));
        let after = (Bound::Excluded(cursor), Bound::Unbounded);
        let next = all.range(after).chain(&all).take(PEERS_PER_STEP.min(all.len()));
        (next.map(|(_, shared)| shared.clone()).collect(), all.len())
    }

    /// Has both sides look at the segments that differ. Says whether we lack what we should hold.
    ///
    /// What fell to us since `at_start` does not count. Otherwise a raid soon after a fleet's
    /// restart would have every server tell every other that it has lost blocks.
    async fn compare(
        self: &Arc<Self>,
        (peer, mut ranges): Shared,
        at_start: Option<Arc<Roster>>,
    ) -> Option<bool> {
        ranges.truncate(LIST_MAX);
        let call = Digest(ranges);
        let Digests { room, summaries: theirs, .. } = self.call(&peer, &call).await?;
        self.troubles.lock().note_room(room);
        let compare = move |repair: &Self| {
            let (mut nudges, mut lacks) = (Vec::new(), false);
            let was_ours = |position| {
                at_start.as_ref().is_none_or(|roster| {
                    placement::is_holder(roster.ring(), position, &repair.node.id)
                })
            };
            for (range, theirs) in call.0.into_iter().zip(theirs) {
                let ours = repair.summary(&range);
                if ours.digest != theirs.digest {
                    // Their handover may have come a moment before ours.
                    let held = repair.store.positions(range.clone()).len() as u64;
                    lacks |=
                        theirs.held > held && was_ours(*range.start()) && was_ours(*range.end());
                    nudges.extend((theirs.held > 0).then_some(*range.start()));
                    repair.schedule([range], Duration::ZERO);
                }
            }
            (nudges, lacks)
        };
        let (nudges, lacks) = self.blocking(compare).await;
        if !nudges.is_empty() {
            self.call(&peer, &Nudge(nudges)).await;
        }
        Some(lacks && self.room() != Room::Reserve)
    }
}

fn co_holders(
    roster: &Roster,
    me: &ServerId,
    arcs: &[RangeInclusive<u64>],
) -> BTreeMap<ServerId, Shared> {
    let mut all: BTreeMap<ServerId, Shared> = BTreeMap::new();
    for arc in arcs {
        let mut from = Some(*arc.start());
        while let Some(start) = from.filter(|start| start <= arc.end()) {
            let end = *roster.ring().segment(start).end().min(arc.end());
            let holders = placement::holders(roster.ring(), start);
            for peer in holders.into_iter().filter(|peer| peer.id() != *me) {
                all.entry(peer.id()).or_insert((peer.contact, Vec::new())).1.push(start..=end);
            }
            from = end.checked_add(1);
        }
    }
    all
}

/// The rest of the ring. `arcs` ascend.
fn gaps(arcs: &[RangeInclusive<u64>]) -> impl Iterator<Item = RangeInclusive<u64>> {
    let starts = std::iter::once(Some(0)).chain(arcs.iter().map(|arc| arc.end().checked_add(1)));
    let ends = arcs.iter().map(|arc| arc.start().checked_sub(1)).chain([Some(u64::MAX)]);
    starts.zip(ends).filter_map(|(start, end)| Some(start?..=end?)).filter(|gap| !gap.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_what_the_arcs_leave() {
        let gaps = |arcs: &[_]| gaps(arcs).collect::<Vec<_>>();
        assert_eq!(gaps(&[]), [0..=u64::MAX]);
        assert_eq!(gaps(&[0..=4, 5..=6, 9..=u64::MAX]), [7..=8]);
        assert_eq!(gaps(&[3..=4]), [0..=2, 5..=u64::MAX]);
    }
}
