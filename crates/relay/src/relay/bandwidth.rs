//! Shares out a server's bandwidth for lanes, and keeps some back for the day that others fail.
//!
//! Guards admit newcomers only while the fleet could still carry them with a tenth of its servers
//! down. Clients that were already served may use the rest, and then the room of fast lanes.
//! `pocket` is the step that a reader falls to, so it may even take the room of a reader. That one
//! then steps down too, which frees room for six more.
//! What is allotted to nobody, and not needed for repair, goes to visits: see [`Spare`].

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use shelf_net::{
    host::{Host, Pool},
    lane::Lane,
    source::Source,
};
use shelf_node::{LaneRates, Node, savings};
use tokio::time::{Instant, sleep};

use super::{
    bill::Bill,
    rate_limits::{RateLimits, RateRange},
    revocation::Revocation,
    spare::{Loan, Room, Spare},
};

/// Guards plan to lend this much of what the narrowest house has to spare. Luck is uneven, so more
/// would only have relays refuse what guards have lent.
const PLANNED_SHARE: f64 = 0.98;
/// What is not lent to circuits, so that not every new circuit has to take some back.
const UNLENT_SHARE: f64 = 0.01;
/// On a plan, clients are shed only once links pass their share by this much of it. Otherwise each
/// handshake would cost a full server one. Calls bear that much.
const LEEWAY_SHARE: f64 = 0.03;
/// No circuit is taken while the overhead alone has this much of the lanes' share.
const SWAMPED_SHARE: f64 = 0.75;
/// So few links of visits cannot use up the circuits that are there to spare.
const CLIENTS_PER_FAST_LINK: usize = 8;

/// Who asks for bandwidth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client that has no service yet, or that has it through another guard.
    Newcomer,
    /// A client that some guard has already admitted.
    Admitted,
}

/// One server's books. Rates are bytes sent each second.
#[derive(Clone, Default)]
pub struct Bandwidth {
    /// The most that may be allotted and lent, or 0 if there is no limit.
    pub budget: Gauge,
    pub allotted: Gauge,
    /// Counts the grants that lanes gave up for slower ones.
    pub revocations: Counter,
    pub spare: Spare,
    pub(super) bill: Bill,
    sheds_visits: Arc<AtomicBool>,
    books: Arc<Mutex<Books>>,
}

#[derive(Default)]
struct Books {
    /// The last gives way first.
    grants: BTreeMap<Key, Arc<Revocation>>,
    serials: u64,
    /// The limits, and the roster's generation and repair's need that they were worked out for.
    limits: Option<([u64; 2], RateRange)>,
}

/// A grant's class, rate and serial.
type Key = (Class, u64, u64);

/// Each gives way to those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Pocket,
    Reader,
    Fast,
    /// A tail whose client has gone.
    Orphan,
}

/// A rate that its owner may send at, given back on drop.
pub enum Grant {
    Allotted(Allotment),
    Lent(Loan),
}

pub struct Allotment {
    bandwidth: Bandwidth,
    key: Key,
    revocation: Arc<Revocation>,
}

impl Bandwidth {
    /// Empty books, whose totals `node` can see.
    pub fn new(node: &Node) -> Self {
        let LaneRates { allotted, lent, .. } = node.lane_rates.clone();
        Self { allotted, spare: Spare::new(lent), ..Self::default() }
    }

    /// Allots `rate` to a client of `lane`, if there is room for its priority.
    pub fn grant(&self, node: &Node, lane: Lane, rate: u64, priority: Priority) -> Option<Grant> {
        if lane.is_spare() {
            // Only the last step may spend the savings that are kept for a rush (B5470).
            let is_last = lane.lower().is_none();
            let limits = if is_last { self.limits(node) } else { self.usual_limits(node) };
            let ceiling = self.left_of((limits.total as f64 * (1.0 - UNLENT_SHARE)) as u64);
            return self.spare.lend_circuit(ceiling, rate).map(Grant::Lent);
        }
        self.grant_within(self.limits(node), lane, rate, priority)
    }

    /// Lends a visit's link `asked`, or a step below it. The visit `began` after that mark.
    pub fn lend_to(
        &self,
        node: &Node,
        source: Source,
        asked: Lane,
        began: u64,
    ) -> Option<(Lane, Grant)> {
        let (lane, loan) = self.spare.lend_link(self.room_for_links(node), source, asked, began)?;
        self.spare.take_back(self.left_of(self.limits(node).total));
        Some((lane, Grant::Lent(loan)))
    }

    /// Adds to a link's loan, so that it covers the `rate` of its opening beat.
    pub(super) fn lend_for_opening(&self, node: &Node, link: &Grant, rate: u64) {
        link.loan().inspect(|it| it.grow_for_opening(self.room_for_links(node), rate));
        self.spare.take_back(self.left_of(self.limits(node).total));
    }

    /// Has visits step down, if room is short. A guard calls it shortly before each mark.
    pub fn plan_mark(&self, node: &Node) {
        self.spare.plan_mark(self.room_for_links(node));
    }

    /// Has a server on a plan give back the room that it cannot pay for, for as long as its host runs.
    pub fn follow_plan(&self, node: &Arc<Node>) {
        if node.savings.is_none() && node.limits.plan.is_none() {
            return;
        }
        let (bandwidth, own) = (self.clone(), node.clone());
        node.host.spawn(Pool::Work, async move {
            let mut settled_at = Instant::now();
            loop {
                let now = Instant::now();
                let time = now - std::mem::replace(&mut settled_at, now);
                own.limits
                    .plan
                    .iter()
                    .for_each(|it| bandwidth.bill.settle(*it, &own.lane_rates, time));
                bandwidth.keep_within_plan(&own);
                sleep(savings::TICK).await;
            }
        });
    }

    /// Tells any savings what links cost, and gives back the room that the plan no longer pays for.
    pub fn keep_within_plan(&self, node: &Node) {
        if let Some(savings) = &node.savings {
            savings.set_surcharge(self.range(node).surcharge_on(node.lane_rates.total()));
        }
        let limits = self.gross_limits(node);
        let leeway = (limits.total as f64 * LEEWAY_SHARE) as u64;
        self.shrink_to(limits.less(self.bill.on_steady_lanes().saturating_sub(leeway)));
        let unlent = (self.allotted.get() + self.bill.overhead.get()) as u64;
        self.sheds_visits.store(unlent > limits.total.saturating_add(leeway), Relaxed);
    }

    /// Whether every circuit of `lane` must end. With no loan left, the spare ones of visits still
    /// keep links open, which the plan cannot pay for.
    pub fn sheds(&self, lane: Lane) -> bool {
        lane.is_spare() && self.sheds_visits.load(Relaxed)
    }

    /// Whether links cost a plan most of the lanes' share before any grant.
    pub fn is_swamped(&self, node: &Node) -> bool {
        let overhead = self.bill.overhead.get() as f64;
        overhead > 0.0 && overhead > self.gross_limits(node).total as f64 * SWAMPED_SHARE
    }

    /// Ends the weakest and newest allotments, and then loans, until the rest are within `limits`.
    fn shrink_to(&self, limits: RateLimits) {
        let books = &mut *self.books.lock();
        let is_over =
            |class| self.allotted.get() as u64 > limits.for_admitted(class >= Class::Fast);
        while self.revoke_weakest(books, is_over).is_some() {}
        self.spare.take_back(self.left_of(limits.total));
    }

    fn room_for_links(&self, node: &Node) -> Room {
        let planned = |RateLimits { total, onward, ushering, .. }| {
            let spare =
                (self.left_of(total) as f64 / (1.0 + ushering)).min(self.left_of(onward) as f64);
            (spare * PLANNED_SHARE) as u64
        };
        let limits = self.limits(node);
        // A newcomer gets a step whatever was planned, unless repair leaves nothing further on.
        let is_shut = limits.onward == 0 && node.usual_repair_need.load(Relaxed) > 0;
        Room {
            planned: planned(self.usual_limits(node)).min(self.spare.ceiling()),
            for_a_rush: planned(limits),
            most: if is_shut { 0 } else { self.left_of(limits.total) },
            links: node.limits.clients_max.div_ceil(CLIENTS_PER_FAST_LINK),
        }
    }

    /// What allotments and visits' overhead leave of `rate`, for loans.
    fn left_of(&self, rate: u64) -> u64 {
        rate.saturating_sub(self.allotted.get() as u64 + self.bill.on_visits())
    }

    /// Whether an admitted client of `lane` would be granted `rate` now.
    pub fn has_room(&self, node: &Node, lane: Lane, rate: u64) -> bool {
        let total = self.limits(node).for_admitted(lane.is_fast());
        let books = self.books.lock();
        let weaker = books.grants.keys().rev().take_while(|(class, ..)| *class > Class::of(lane));
        let mut needed = self.allotted.get() as u64 + rate;
        [0].into_iter().chain(weaker.map(|(_, rate, _)| *rate)).any(|freed| {
            needed -= freed;
            needed <= total
        })
    }

    /// How much may be allotted in all, once a newcomer of `lane` has its rate.
    pub fn for_newcomers(&self, node: &Node, lane: Lane) -> u64 {
        self.limits(node).for_newcomers(lane.is_fast())
    }

    /// What is neither allotted nor lent.
    pub fn unallotted(&self, node: &Node) -> u64 {
        self.left_of(self.limits(node).total).saturating_sub(self.spare.lent())
    }

    fn limits(&self, node: &Node) -> RateLimits {
        self.gross_limits(node).less(self.bill.on_steady_lanes())
    }

    /// The same, without the savings that are kept for a rush.
    fn usual_limits(&self, node: &Node) -> RateLimits {
        self.range(node).usual(node.allowance()).less(self.bill.on_steady_lanes())
    }

    /// For grants and their overhead together.
    fn gross_limits(&self, node: &Node) -> RateLimits {
        let limits = self.range(node).within(node.allowance());
        self.budget.set(limits.total.try_into().unwrap_or(0));
        limits
    }

    fn range(&self, node: &Node) -> RateRange {
        let (generation, need) =
            (node.directory.generation(), node.usual_repair_need.load(Relaxed));
        let cached = &mut self.books.lock().limits;
        cached.take_if(|(seen, _)| *seen != [generation, need]);
        cached.get_or_insert_with(|| ([generation, need], RateRange::of(node, need))).1
    }

    /// Takes back the allotment that is the first to give way, if its class `may_go`.
    fn revoke_weakest(&self, books: &mut Books, may_go: impl Fn(Class) -> bool) -> Option<()> {
        let weakest = books.grants.last_entry().filter(|it| may_go(it.key().0))?;
        let ((_, largest, _), revocation) = weakest.remove_entry();
        revocation.revoke();
        self.allotted.dec_by(largest as i64);
        self.revocations.inc();
        Some(())
    }

    fn grant_within(
        &self,
        limits: RateLimits,
        lane: Lane,
        rate: u64,
        priority: Priority,
    ) -> Option<Grant> {
        let limit = match priority {
            Priority::Newcomer => limits.for_newcomers(lane.is_fast()),
            Priority::Admitted => limits.for_admitted(lane.is_fast()),
        };
        let (books, class) = (&mut *self.books.lock(), Class::of(lane));
        let claim = if priority == Priority::Admitted { class } else { Class::Fast };
        while self.allotted.get() as u64 + rate > limit {
            self.revoke_weakest(books, |class| class > claim)?;
        }
        self.allotted.inc_by(rate as i64);
        self.spare.take_back(self.left_of(limits.total));
        books.serials += 1;
        let (key, revocation) = ((class, rate, books.serials), Arc::<Revocation>::default());
        books.grants.insert(key, revocation.clone());
        Some(Grant::Allotted(Allotment { bandwidth: self.clone(), key, revocation }))
    }
}

impl Grant {
    /// A visit's grant is a loan.
    pub fn loan(&self) -> Option<&Loan> {
        match self {
            Self::Allotted(_) => None,
            Self::Lent(loan) => Some(loan),
        }
    }

    /// From now on, any other grant that needs its room takes it.
    pub fn give_way(&mut self) {
        let Allotment { bandwidth, key, .. } = match self {
            Self::Allotted(allotment) => allotment,
            Self::Lent(loan) => return loan.give_way(),
        };
        let grants = &mut bandwidth.books.lock().grants;
        if let Some(revocation) = grants.remove(key) {
            key.0 = Class::Orphan;
            grants.insert(*key, revocation);
        }
    }

    /// Whether another has taken its room. An owner that asks must do so on its own beat, since
    /// its peer may send nothing. Any other uses [`Self::pays_for`].
    pub fn is_revoked(&self) -> bool {
        self.revocation().has_come()
    }

    /// Has `end` called on `owner` as soon as another takes its room.
    pub(super) fn pays_for<T: Send + Sync + 'static>(
        &self,
        host: &Host,
        owner: &Arc<T>,
        end: fn(&T),
    ) {
        let (host, owner) = (host.clone(), Arc::downgrade(owner));
        // In a task, since the books are locked while they revoke.
        let ending = async move { owner.upgrade().iter().for_each(|it| end(it)) };
        self.revocation().set_ending(Box::new(move || host.spawn(Pool::Paced, ending)));
    }

    fn revocation(&self) -> &Revocation {
        match self {
            Self::Allotted(it) => &it.revocation,
            Self::Lent(loan) => loan.revocation(),
        }
    }
}

impl Drop for Allotment {
    fn drop(&mut self) {
        if self.bandwidth.books.lock().grants.remove(&self.key).is_some() {
            self.bandwidth.allotted.dec_by(self.key.1 as i64);
        }
    }
}

impl Class {
    fn of(lane: Lane) -> Self {
        match lane {
            Lane::Pocket => Self::Pocket,
            Lane::Reader => Self::Reader,
            _ => Self::Fast,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Priority::*, *};

    #[test]
    fn admitted_readers_get_the_reserve_and_then_the_room_of_the_largest_fast_lane() {
        let bandwidth = Bandwidth::default();
        let limits = RateLimits::new(100, 80, 100, 0.0);
        let ask = |lane, rate, priority| bandwidth.grant_within(limits, lane, rate, priority);
        let fast = [40, 20].map(|rate| ask(Lane::Desk, rate, Newcomer).unwrap());
        assert!(ask(Lane::Desk, 1, Newcomer).is_none() && ask(Lane::Desk, 41, Admitted).is_none());
        let mut slow = vec![ask(Lane::Reader, 20, Newcomer).unwrap()];
        assert!(ask(Lane::Reader, 1, Newcomer).is_none());

        slow.push(ask(Lane::Reader, 20, Admitted).unwrap());
        assert_eq!(fast.each_ref().map(Grant::is_revoked), [false, false]);
        slow.push(ask(Lane::Reader, 40, Admitted).unwrap());
        assert_eq!(fast.each_ref().map(Grant::is_revoked), [true, false]);
        drop(fast);
        assert_eq!(bandwidth.allotted.get(), 80);
        assert!(ask(Lane::Reader, 21, Admitted).is_none());
        slow.push(ask(Lane::Pocket, 21, Admitted).unwrap());
        assert_eq!(Vec::from_iter(slow.iter().map(Grant::is_revoked)), [false, false, true, false]);
        drop(slow);
        assert_eq!(bandwidth.allotted.get(), 0);
    }
}
