//! Bounds what one operator can have stored on its own word (C2).
//!
//! A last copy is free if other operators can decode its stripe, as they can after all but the largest
//! losses. Any other looks like an invented one, so it is charged to the operator that it comes from.
//! The accounts live in memory, and a restart [recalls](super::recall) a part.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS};
use shelf_net::{
    identity::ServerId,
    placement::{self, COPIES, HOLDER_HOUSES},
    roster::{House, Operator, Roster},
};
use shelf_node::calls::repair::Charge;
use tokio::time::{Instant, sleep};

use super::{
    Repair, alarm,
    calls::Need,
    left_alone,
    machine::{LOSSES_KEPT_FOR, Losses},
};
use crate::{holder::calls::Held, known::Inquiry};

/// An operator whose every block is a last copy sends two disks' worth, which is half of this.
const DISKS: f64 = 4.0;
/// One operator's copies, with all that they draw after them, may take one part in this many of the
/// room that publishes leave. That is 11% of a disk, and a tenth's repair needs 10% more.
const RESERVE_PARTS: usize = 4;
/// On a very small disk, chance alone brings more real last copies than that share.
const CHARGES_MIN: usize = 4;
/// A block that only moves has other holders. Just after an admission they may not yet answer the
/// newcomer, so they are asked again after this long.
const NEWS_TIME: Duration = Duration::from_secs(3);
const REFILL_TIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// One holder's accounts.
#[derive(Default)]
pub(super) struct Budget {
    accounts: BTreeMap<Operator, Account>,
    /// Each operator's limit, and the roster that they were worked out for.
    limits: Option<(Arc<Roster>, BTreeMap<Operator, u64>)>,
    /// The operators that recent losses have left alone, and when that was worked out. Their last
    /// copies may take any room, since P4 comes first.
    left_alone: Option<(Instant, BTreeSet<Operator>)>,
    /// The same as a roster shows them.
    left_alone_in: Option<(Arc<Roster>, BTreeSet<Operator>)>,
}

#[derive(Default)]
struct Account {
    all: Tally,
    /// Those that went into the room that publishes leave. If operators shared this limit, a rogue could use
    /// it up, and keep real last copies out.
    in_reserve: Tally,
    refused_at: Option<Instant>,
}

/// A count of copies that fades at an even pace.
#[derive(Default)]
struct Tally {
    copies: f64,
    refilled_at: Option<Instant>,
}

/// The blocks of one delivery that only their source's operator has.
#[derive(Default)]
#[must_use = "settle it once the blocks have been written"]
pub(super) struct Bill {
    operator: Option<Operator>,
    charged: Vec<BlockAddress>,
    /// How many of those were expected to need the reserve.
    in_reserve: usize,
    /// Those that its budget does not cover.
    pub refused: Vec<BlockAddress>,
}

/// How many copies a `receiver` with this many slots takes on the word of `operator` alone.
pub fn bucket(roster: &Roster, receiver: &ServerId, slots: usize, operator: Operator) -> u64 {
    buckets(roster, receiver, slots).get(&operator).copied().unwrap_or(0)
}

/// An operator gets [`DISKS`] times its disks, in the receiver's share of the others' ring. In a
/// large fleet, chance makes some pairs far closer, so it gets at least twice what they share.
fn buckets(roster: &Roster, receiver: &ServerId, slots: usize) -> BTreeMap<Operator, u64> {
    let (mut points, mut present, mut shared) = <(Sums, Sums, Sums)>::default();
    for member in House::ALL.iter().flat_map(|house| roster.counted_in(*house)) {
        *points.entry(member.operator).or_default() += f64::from(member.points);
    }
    for member in HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)) {
        *present.entry(member.operator).or_default() += f64::from(member.points);
    }
    let (mut own, all) = (1.0, present.values().sum::<f64>());
    for segment in placement::segments_of(roster.ring(), receiver) {
        let length = (segment.end() - segment.start()) as f64;
        own += length;
        let others = placement::holders(roster.ring(), *segment.start()).into_iter();
        for other in others.filter(|it| it.id() != *receiver) {
            *shared.entry(other.operator).or_default() += length;
        }
    }
    let limit = |(operator, points): (Operator, f64)| {
        let of = |sums: &Sums| sums.get(&operator).copied().unwrap_or(0.0);
        let disks = (DISKS * points / (all - of(&present)).max(1.0)).max(2.0 * of(&shared) / own);
        (operator, ((disks * slots as f64) as u64).max(COLUMNS as u64))
    };
    points.into_iter().map(limit).collect()
}

/// How many charged copies can fill `slots`. Each draws further copies and parity after it, which
/// nobody is charged for.
fn charges_that_fill(slots: usize) -> usize {
    slots * DATA_COLUMNS / (COPIES * COLUMNS)
}

type Sums = BTreeMap<Operator, f64>;

impl Budget {
    /// Adds the copies that an earlier run took into the reserve.
    pub fn restore(&mut self, in_reserve: BTreeMap<Operator, u64>) {
        for (operator, copies) in in_reserve {
            let tally = &mut self.accounts.entry(operator).or_default().in_reserve;
            tally.copies += copies as f64;
            tally.refilled_at.get_or_insert_with(Instant::now);
        }
    }
}

impl Tally {
    /// How many more copies it allows.
    fn left(&mut self, now: Instant, limit: u64) -> usize {
        let since = now - self.refilled_at.replace(now).unwrap_or(now);
        self.copies = (self.copies - limit as f64 * since.div_duration_f64(REFILL_TIME)).max(0.0);
        (limit as f64 - self.copies) as usize
    }
}

impl Repair {
    /// Opens the reserve to the operators that these `losses` have left alone.
    pub(super) fn allow_for(&self, losses: &Losses, roster: &Roster) {
        let operators = left_alone::by_losses(roster, losses);
        self.budget.lock().left_alone = Some((Instant::now(), operators));
    }

    /// Charges `source` for the blocks that only its operator has, and no others can decode.
    /// Each block comes with another server that has offered it.
    pub(super) async fn charge(
        &self,
        blocks: Vec<(BlockAddress, Option<ServerId>)>,
        source: ServerId,
        need: Need,
    ) -> Bill {
        let roster = self.node.directory.current();
        let Some(source) = roster.admitted(&source) else {
            return Bill { refused: blocks.iter().map(|it| it.0).collect(), ..Bill::default() };
        };
        let counts = |id| roster.admitted(&id).is_some_and(|it| it.operator != source.operator);
        let alone = blocks.into_iter().filter(|(_, other)| !other.is_some_and(counts));
        // An unsaved copy was paid for by its upload.
        let inquiry = Inquiry { node: &self.node, peers: &self.peers, least: Held::Unsaved };
        let mut alone = inquiry.unseconded(BTreeSet::from_iter(alone.map(|it| it.0)), source).await;
        if need == Need::Move && !alone.is_empty() {
            sleep(NEWS_TIME).await;
            alone = inquiry.unseconded(alone, source).await;
        }
        let unseconded = alone.len();
        let alone = inquiry.undecodable_without(alone, source).await;
        self.metrics.decodable.inc_by((unseconded - alone.len()) as u64);
        if !alone.is_empty() {
            self.first_try_to_recall().await;
        }
        let (covered, in_reserve) = self.draw(source.operator, alone.len(), true);
        let mut charged = Vec::from_iter(alone);
        Bill {
            operator: Some(source.operator),
            refused: charged.split_off(covered),
            charged,
            in_reserve,
        }
    }

    /// Takes back the charge for what was not stored, or a failing disk would use the budget up.
    pub(super) fn settle(&self, Bill { operator, charged, in_reserve, .. }: Bill) {
        let lost = charged.iter().filter(|it| !self.store.contains(it)).count();
        self.metrics.charged.inc_by((charged.len() - lost) as u64);
        if let Some(operator) = operator.filter(|_| lost > 0) {
            let budget = &mut *self.budget.lock();
            let account = budget.accounts.entry(operator).or_default();
            account.all.copies -= lost as f64;
            account.in_reserve.copies -= lost.min(in_reserve) as f64;
        }
    }

    /// How many of `wanted` last copies from `source` are worth fetching. Nearly all real ones turn
    /// out to be free, so that is all of them while its budget is mostly unused.
    pub(super) fn affordable(&self, source: &ServerId, wanted: usize) -> usize {
        let operator = self.node.directory.current().admitted(source).map(|it| it.operator);
        match operator.filter(|_| wanted > 0) {
            Some(operator) if self.has_half_left(operator) => wanted,
            Some(operator) => self.draw(operator, wanted, false).0,
            None => 0,
        }
    }

    fn has_half_left(&self, operator: Operator) -> bool {
        let (now, budget) = (Instant::now(), &mut *self.budget.lock());
        let limit = self.limit(budget, operator);
        let Account { all, in_reserve, .. } = budget.accounts.entry(operator).or_default();
        [(all, limit), (in_reserve, self.reserve_limit())]
            .into_iter()
            .all(|(tally, limit)| 2 * tally.left(now, limit) as u64 > limit)
    }

    /// Whether last copies from `source` have lately been turned down.
    pub(super) fn refuses(&self, source: &ServerId) -> bool {
        let operator = self.node.directory.current().admitted(source).map(|it| it.operator);
        self.charges().iter().any(|it| Some(it.operator) == operator && it.refuses)
    }

    /// The operators that have been charged, or turned down.
    pub fn charges(&self) -> Vec<Charge> {
        let (now, budget) = (Instant::now(), &mut *self.budget.lock());
        let operators = Vec::from_iter(budget.accounts.keys().copied());
        let charge = |operator| {
            let limit = self.limit(budget, operator);
            let account = budget.accounts.entry(operator).or_default();
            account.all.left(now, limit);
            let refuses =
                account.refused_at.is_some_and(|at| now < at + alarm::lasts_for(&self.node));
            account.in_reserve.left(now, self.reserve_limit());
            let copies = account.all.copies.ceil() as u64;
            let in_reserve = account.in_reserve.copies.ceil() as u64;
            Charge { operator, copies, in_reserve, limit, refuses }
        };
        operators
            .into_iter()
            .map(charge)
            .filter(|it| it.copies + it.in_reserve > 0 || it.refuses)
            .collect()
    }

    /// How many of `wanted` copies are covered, and how many of those need the reserve.
    fn draw(&self, operator: Operator, wanted: usize, is_booked: bool) -> (usize, usize) {
        if wanted == 0 {
            return (0, 0);
        }
        let open = charges_that_fill(self.holder.room_for_last_copies().0);
        let (now, budget) = (Instant::now(), &mut *self.budget.lock());
        let open = if self.is_left_alone(budget, &operator) { wanted } else { open };
        let limit = self.limit(budget, operator);
        let account = budget.accounts.entry(operator).or_default();
        let room = open + account.in_reserve.left(now, self.reserve_limit());
        let covered = wanted.min(room).min(account.all.left(now, limit));
        let in_reserve = covered.saturating_sub(open);
        if is_booked {
            account.all.copies += covered as f64;
            account.in_reserve.copies += in_reserve as f64;
        }
        // Not all of an offer may turn out to need the budget.
        if covered == 0 || is_booked && covered < wanted {
            account.refused_at = Some(now);
            self.refusing.raise();
        }
        (covered, in_reserve)
    }

    fn is_left_alone(&self, budget: &mut Budget, operator: &Operator) -> bool {
        let (directory, roster) = (&self.node.directory, self.node.directory.current());
        budget.left_alone_in.take_if(|(old, _)| !Arc::ptr_eq(old, &roster));
        let work_out = || (roster.clone(), left_alone::by_the_roster(&roster, &directory.known()));
        let recent = budget.left_alone.as_ref().filter(|it| it.0.elapsed() < LOSSES_KEPT_FOR);
        recent.is_some_and(|it| it.1.contains(operator))
            || budget.left_alone_in.get_or_insert_with(work_out).1.contains(operator)
    }

    /// How many of one operator's copies may go into the room that publishes leave.
    fn reserve_limit(&self) -> u64 {
        let (_, reserve) = self.holder.room_for_last_copies();
        charges_that_fill(reserve / RESERVE_PARTS).max(CHARGES_MIN) as u64
    }

    fn limit(&self, budget: &mut Budget, operator: Operator) -> u64 {
        let roster = self.node.directory.current();
        budget.limits.take_if(|(old, _)| !Arc::ptr_eq(old, &roster));
        let work_out = || (roster.clone(), buckets(&roster, &self.node.id, self.store.slots()));
        budget.limits.get_or_insert_with(work_out).1.get(&operator).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::machine::tests::{id, roster},
        *,
    };

    #[test]
    fn an_operators_buckets_hold_four_to_eight_of_its_disks_in_all() {
        for servers in [12, 150] {
            let roster = roster(0..servers);
            let operator = roster.member(&id(1)).unwrap().operator;
            let others = (2..servers).filter(|it| it % 3 != 0);
            let all: u64 = others.map(|it| bucket(&roster, &id(it), 100_000, operator)).sum();
            assert!((399_000..800_000).contains(&all), "{all} among {servers}");
        }
    }

    #[test]
    fn an_account_refills_evenly_and_never_past_its_limit() {
        let (start, mut account) = (Instant::now(), Tally::default());
        assert_eq!(account.left(start, 100), 100);
        account.copies = 100.0;
        let left = [0, 1, 2, 9].map(|halves| account.left(start + REFILL_TIME / 2 * halves, 100));
        assert_eq!(left, [0, 50, 100, 100]);
    }
}
