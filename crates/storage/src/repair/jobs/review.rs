//! Finds the blocks that a change of the roster, or a peer's lost disk, affects.

use std::collections::BTreeSet;

use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{Member, Roster},
};

use crate::{
    orphans,
    repair::{
        Repair,
        footprint::Footprint,
        machine::{Event, Ranges, Review, Risk},
    },
};

impl Repair {
    /// Finds where this store has blocks that gained or lost a candidate, and what may have no copy.
    pub(super) fn review(&self, review: Review) -> Event {
        let Review { now, old, new, wiped, absent, mut losses } = review;
        let mut changed = Ranges::new();
        if self.store.is_empty() {
            self.exposure.note_review(&new, &changed);
            return Event::Reviewed { changed, losses, risk: Risk::default() };
        }
        if !absent.is_empty() {
            let absent = BTreeSet::from_iter(absent);
            let rings = orphans::rings_of_admitted(&new, |it| absent.contains(&it.id()));
            // Some have been gone for weeks, and as fallbacks they would put every block at risk.
            losses.add(now, Footprint::of_holders(absent, rings));
        }
        let left = BTreeSet::from_iter(changed_holders(&old, &new).map(Member::id));
        for (lost, roster) in [(left, &old), (BTreeSet::from_iter(wiped), &new)] {
            if !lost.is_empty() {
                self.returns.lock().forget_removals();
                let rings = orphans::rings_of_present(roster, |it| lost.contains(&it.id()));
                let footprint = Footprint::of_holders(lost, rings).with_candidates();
                changed.extend(self.blocks_in(&footprint));
                losses.add(now, footprint);
            }
        }
        self.exposure.note_review(&new, &changed);

        let joined = Vec::from_iter(changed_holders(&new, &old).map(Member::id));
        if !joined.is_empty() {
            self.first_moves.lock().forget();
        }
        if joined.iter().any(|it| old.admitted(it).is_some() && old.member(it).is_none()) {
            self.shortfall.lock().count_again(now, self.node.directory.network().grace);
        }
        let holders = HOLDER_HOUSES.iter().flat_map(|house| new.house(*house));
        let rezoned =
            holders.filter(|now| old.member(&now.id()).is_some_and(|it| it.zone != now.zone));
        let rezoned = Vec::from_iter(rezoned.map(Member::id));
        for (servers, roster) in [(&joined, &new), (&rezoned, &old), (&rezoned, &new)] {
            if !servers.is_empty() {
                let rings = vec![roster.ring().clone()];
                changed.extend(self.blocks_in(&Footprint::of_holders(servers.clone(), rings)));
            }
        }
        if old.ring().tenth().bound != new.ring().tenth().bound {
            changed.insert(0..=u64::MAX);
        }
        self.forget_spread(&changed);
        self.allow_for(&losses, &new);
        let risk = Risk::of(&losses, now, self.store.len(), self.store.unread());
        Event::Reviewed { changed, losses, risk }
    }

    /// The segments of `footprint` in which this store has blocks.
    fn blocks_in(&self, footprint: &Footprint) -> Ranges {
        let first_from = |from| self.store.positions_after(from..=u64::MAX, 1).pop();
        let mut segments = Ranges::new();
        let mut from = Some(0);
        while let Some(position) = from.and_then(first_from) {
            let segment = footprint.segment(position);
            from = segment.end().checked_add(1);
            if footprint.covers(position) {
                segments.insert(segment);
            }
        }
        segments
    }
}

/// The holders in `roster` that `other` lacks, or places differently.
fn changed_holders<'a>(roster: &'a Roster, other: &'a Roster) -> impl Iterator<Item = &'a Member> {
    let place = |member: &Member| (member.house, member.points, member.salt, member.operator);
    let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
    holders.filter(move |member| other.member(&member.id()).map(place) != Some(place(member)))
}
