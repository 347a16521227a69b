//! Gives the copies that would fall between two givers when the ring changes (B5007).
//!
//! Holders run ahead of the date each at its own pace. If one joins, leaves or returns meanwhile, a
//! block's turn can pass from a giver that has yet to reach it to one that has gone by. So the new
//! giver asks how far the former one had come, and goes back over the difference. It also goes back
//! for a block that repair brings only after it has gone by.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shelf_net::{
    identity::{Contact, ServerId},
    placement::{self, HOLDER_HOUSES},
    ring::Ring,
    roster::Roster,
};
use tokio::time::Instant;

use super::{
    Due, Spares,
    calls::AskBearings,
    giving::{BATCH_MAX, CALL_MAX},
};

/// By then every holder has heard of a change, and has asked.
const CHANGE_KNOWN_WITHIN: Duration = Duration::from_secs(60);
const CHANGES_MAX: usize = 8;
const CALLS_AT_ONCE: usize = 32;
/// Any more are left to the timetable.
const STRETCHES_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Inheriting {
    /// The stretches of the timetable to go back over: their ends, by their starts.
    owed: Mutex<BTreeMap<Due, Due>>,
    /// The latest comes first.
    changes: Mutex<VecDeque<Change>>,
}

/// One change of the ring.
struct Change {
    at: Instant,
    ring_before: Ring,
    /// How far this holder had come by then.
    given_to: Due,
}

impl Inheriting {
    pub fn earliest_owed(&self) -> Option<Due> {
        self.owed.lock().keys().next().copied()
    }
}

impl Spares {
    /// Up to where it has given the copies that were its own before the ring's recent changes.
    pub(super) fn given_before_changes(&self) -> Due {
        let (given_to, lately) = (self.all_given_to(), CHANGE_KNOWN_WITHIN.min(self.grace()));
        let changes = self.inheriting.changes.lock();
        let recent = changes.iter().take_while(|it| it.at.elapsed() < lately);
        recent.map(|it| it.given_to).fold(given_to, Due::min)
    }

    /// Owes the rounds that it has run ahead since the block at `position` should have been here.
    pub(super) fn note_late_arrival(&self, position: u64) {
        let ahead = self.rounds_ahead();
        if ahead.is_empty() {
            return;
        }
        let changes = self.inheriting.changes.lock();
        let is_others =
            |it: &&Change| !placement::is_holder(&it.ring_before, position, &self.node.id);
        let since = changes.iter().find(is_others).map(|it| it.given_to);
        drop(changes);
        if let Some(since) = since.or(self.was_emptied().then_some(ahead.start)) {
            self.owe(since.max(ahead.start)..ahead.end, &[position..=position]);
        }
    }

    pub(super) async fn watch_turns(&self) {
        self.until(|| self.has_begun_giving()).await;
        let directory = &self.node.directory;
        let (mut generation, mut before) = (directory.generation(), directory.current());
        loop {
            generation = directory.changed(generation).await;
            let now = directory.current();
            if now.ring() != before.ring() {
                self.note_change(before.ring().clone());
                self.inherit(before, now.clone()).await;
            }
            before = now;
        }
    }

    fn note_change(&self, ring_before: Ring) {
        let change = Change { at: Instant::now(), ring_before, given_to: self.all_given_to() };
        let mut changes = self.inheriting.changes.lock();
        changes.push_front(change);
        changes.truncate(CHANGES_MAX);
    }

    async fn inherit(&self, before: Arc<Roster>, now: Arc<Roster>) {
        let ahead = self.rounds_ahead();
        if ahead.is_empty() {
            return;
        }
        let (me, peers) = (self.node.id, self.node.peers.background());
        let turns = self.node.host.blocking(move || turns_gained(&before, &now, me)).await;
        let ask = async |(former, parts): (Contact, Vec<RangeInclusive<u64>>)| {
            if let Ok(bearings) = peers.call(&former, &AskBearings, CALL_MAX).await {
                self.owe(bearings.given_to.max(ahead.start)..ahead.end, &parts);
            }
        };
        stream::iter(turns).for_each_concurrent(CALLS_AT_ONCE, ask).await;
    }

    /// What it has passed beyond the date. Up to the date, all givers go in step.
    fn rounds_ahead(&self) -> Range<Due> {
        Due::at(self.date())..self.bookmark.lock().given_to
    }

    fn owe(&self, missed: Range<Due>, parts: &[RangeInclusive<u64>]) {
        let mut owed = self.inheriting.owed.lock();
        let room = STRETCHES_MAX - owed.len();
        for Range { start, end } in parts.iter().flat_map(|it| stretches(&missed, it)).take(room) {
            owed.entry(start).and_modify(|it| *it = end.max(*it)).or_insert(end);
            self.watching.news.notify_one();
        }
    }

    /// Takes one step, and returns false if there was none to take.
    pub(super) async fn give_inherited(&self) -> bool {
        self.give_step(self.take_inherited()).await
    }

    fn take_inherited(&self) -> Option<Vec<Due>> {
        let (mut owed, mut copies) = (self.inheriting.owed.lock(), BTreeSet::new());
        owed.first_key_value()?;
        while copies.len() < BATCH_MAX
            && let Some((start, end)) = owed.pop_first()
        {
            let mut left = start..end;
            copies.extend(self.take_copies(&mut left).into_iter().flatten());
            owed.extend((!left.is_empty()).then_some((left.start, left.end)));
        }
        Some(Vec::from_iter(copies))
    }
}

/// The parts of the ring where `me` now has another holder's turn, by that holder.
fn turns_gained(
    before: &Roster,
    now: &Roster,
    me: ServerId,
) -> BTreeMap<Contact, Vec<RangeInclusive<u64>>> {
    let mut gained = BTreeMap::<_, Vec<_>>::new();
    for segment in placement::segments_of(now.ring(), &me) {
        let holders = placement::holders(now.ring(), *segment.start());
        let Some(turn) = holders.iter().position(|it| it.id() == me) else { continue };
        let mut next = Some(*segment.start());
        while let Some(start) = next.filter(|it| segment.contains(it)) {
            let end = *before.ring().segment_in(&HOLDER_HOUSES, start).end().min(segment.end());
            let former = placement::holders(before.ring(), start).get(turn).map(|it| it.id());
            if let Some(former) = former.filter(|it| *it != me).and_then(|it| now.member(&it)) {
                gained.entry(former.contact).or_default().push(start..=end);
            }
            next = end.checked_add(1);
        }
    }
    gained
}

/// The moments of `missed` at which the timetable is in `part` of the ring.
fn stretches(missed: &Range<Due>, part: &RangeInclusive<u64>) -> impl Iterator<Item = Range<Due>> {
    let in_round = |round| {
        let [first, last] = [*part.start(), *part.end()].map(|position| Due { round, position });
        first.max(missed.start)..last.next().min(missed.end)
    };
    (missed.start.round..=missed.end.round).map(in_round).filter(|it| !it.is_empty())
}
