//! The agenda of ring segments whose copies are in doubt, and the rounds that settle them.

use std::{
    collections::BTreeMap, iter::successors, ops::RangeInclusive, sync::Arc, time::Duration,
};

use rand::Rng;
use shelf_net::ring::Ring;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Repair,
    calls::PROVE_MAX,
    plan::{Plan, Stretch},
    surplus::Surplus,
    survey::give_way,
};

/// These bound a round's memory.
const STRETCH_BLOCKS_MAX: usize = 4096;
const ROUND_BLOCKS_MAX: usize = 65_536;
const ROUND_STRETCHES_MAX: usize = 1024;
/// Each takes four reads and a flush, and missing copies should not wait for that.
const ROUND_SURPLUS_MAX: usize = 512;
/// Lets causes that arrive together share a round.
const GATHER: Duration = Duration::from_millis(100);

/// Keyed by where each range ends. Only ranges with blocks are listed, so the store bounds it.
#[derive(Default)]
pub struct Agenda(BTreeMap<u64, Item>);

#[derive(Clone, Copy)]
struct Item {
    start: u64,
    due: Instant,
    /// Rounds in a row that left it unsettled.
    tries: u32,
}

impl Agenda {
    fn add(&mut self, end: u64, new: Item) {
        let item = self.0.entry(end).or_insert(new);
        *item = Item {
            start: item.start.min(new.start),
            due: item.due.min(new.due),
            tries: item.tries.max(new.tries),
        };
    }

    /// Removes the items that are due, longest overdue first. Retries may go `early`, to share calls.
    fn take_due(&mut self, early: impl Fn(u32) -> Duration) -> Vec<(u64, Item)> {
        let now = Instant::now();
        let is_due = |item: &Item| item.due <= now + early(item.tries);
        let mut due: Vec<_> = self.0.extract_if(.., |_, item| is_due(item)).collect();
        due.sort_by_key(|(_, item)| item.due);
        due
    }
}

impl Repair {
    /// Has the copies of our blocks in these ranges looked at, after `delay`. A segment that is
    /// already unsettled gets one more round, and then goes on backing off.
    pub(super) fn schedule(
        &self,
        ranges: impl IntoIterator<Item = RangeInclusive<u64>>,
        delay: Duration,
    ) {
        let (roster, due) = (self.node.directory.current(), Instant::now() + delay);
        for range in ranges {
            let mut from = Some(*range.start());
            while let Some(start) = from.and_then(|from| self.first_shown(from..=*range.end())) {
                let end = *roster.ring().segment(start).end();
                self.agenda.lock().add(end, Item { start, due, tries: 0 });
                from = end.checked_add(1);
            }
        }
        self.scheduled.notify_one();
    }

    pub(super) async fn hold_rounds(self: Arc<Self>) {
        loop {
            let next = self.agenda.lock().0.values().map(|item| item.due).min();
            self.metrics.unsettled.set(self.agenda.lock().0.len() as i64);
            match next {
                None => self.scheduled.notified().await,
                Some(due) if timeout_at(due, self.scheduled.notified()).await.is_ok() => {}
                Some(_) => {
                    sleep(GATHER).await;
                    self.round().await;
                }
            }
        }
    }

    async fn round(self: &Arc<Self>) {
        let roster = self.node.directory.current();
        let (mut stretches, tries): (Vec<_>, Vec<_>) = self.due_stretches(roster.ring());
        // Nobody serves a server outside the roster. Its return schedules its blocks again.
        if roster.member(&self.node.id).is_none() {
            return;
        }
        self.metrics.rounds.inc();
        self.survey(&mut stretches, |stretch, block| Some(stretch.plan(block))).await;

        let (mut surplus, mut unsettled) = (Vec::new(), Vec::new());
        for (stretch, tries) in stretches.iter().zip(tries) {
            let (mut is_settled, surplus_before) = (true, surplus.len());
            for (block, &position) in stretch.positions.iter().enumerate() {
                let Plan::Kept { keepers, is_moving } = stretch.plan(block) else {
                    is_settled = false;
                    continue;
                };
                let keepers = keepers.map(|place| stretch.places[place].member.contact);
                let is_spare = keepers.iter().all(|keeper| keeper.id != self.node.id);
                is_settled &= !is_spare && !is_moving;
                if is_spare && (!is_moving || self.is_retiring()) {
                    surplus.push(Surplus { position, keepers });
                }
            }
            give_way(stretch).await;
            if !is_settled {
                unsettled.push((stretch.range.clone(), tries, surplus.len() > surplus_before));
            }
        }
        if surplus.len() > PROVE_MAX {
            // Copies whose keepers prove nothing stay, and must not always be first in line.
            let first = self.node.host.rng().random_range(0..surplus.len());
            surplus.rotate_left(first);
        }
        surplus.truncate(ROUND_SURPLUS_MAX);
        let is_shedding = self.shed(&surplus).await > 0;
        // One time for all, so that what was surveyed together is again.
        let retry_from = Instant::now();
        for (range, tries, has_surplus) in unsettled {
            let tries = if has_surplus && is_shedding { 0 } else { tries + 1 };
            let due = retry_from + self.back_off(tries);
            self.agenda.lock().add(*range.end(), Item { start: *range.start(), due, tries });
        }
    }

    /// As much due work as one round takes, in ring order, with each stretch's earlier tries.
    fn due_stretches<'ring>(&self, ring: &'ring Ring) -> (Vec<Stretch<'ring>>, Vec<u32>) {
        let due = self.agenda.lock().take_due(|tries| self.back_off(tries) / 2);
        let mut chosen: BTreeMap<u64, (Stretch, u32)> = BTreeMap::new();
        let mut blocks = 0;
        for (last, item) in due {
            let mut from = Some(item.start);
            while let Some(start) = from.and_then(|from| self.first_shown(from..=last)) {
                let mut end = last.min(*ring.segment(start).end());
                let mut positions = self.store.positions_after(start..=end, STRETCH_BLOCKS_MAX);
                let is_cut = positions.len() == STRETCH_BLOCKS_MAX;
                positions.retain(|position| !self.holder.is_unsaved(*position));
                if is_cut {
                    end = positions.last().copied().unwrap_or(start);
                }
                // Items made under an older ring can overlap, and digests may not.
                let before = chosen.range(..=end).next_back();
                let overlaps = before.is_some_and(|(_, (it, _))| *it.range.end() >= start);
                if overlaps || blocks >= ROUND_BLOCKS_MAX || chosen.len() >= ROUND_STRETCHES_MAX {
                    self.agenda.lock().add(last, Item { start, ..item });
                    break;
                }
                from = end.checked_add(1);
                blocks += positions.len();
                if !positions.is_empty() {
                    chosen.insert(start, (Stretch::new(ring, start..=end, positions), item.tries));
                }
            }
        }
        chosen.into_values().unzip()
    }

    /// Passes over hidden blocks, or a range that a guard is asked about would start at one.
    pub(super) fn first_shown(&self, range: RangeInclusive<u64>) -> Option<u64> {
        let first_from =
            |start| self.store.positions_after(start..=*range.end(), 1).first().copied();
        let next = |at: &u64| first_from(at.checked_add(1).filter(|it| it <= range.end())?);
        successors(first_from(*range.start()), next).find(|it| !self.holder.is_unsaved(*it))
    }

    /// Doubles up to half the grace period, so that a peer that returns is not kept waiting.
    pub(super) fn back_off(&self, tries: u32) -> Duration {
        let most = (self.node.directory.network().grace / 2).max(Duration::from_secs(2));
        (Duration::from_millis(250) * 2u32.pow(tries.min(16))).min(most)
    }
}
