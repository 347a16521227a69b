//! Shares out a server's bandwidth for lanes, and keeps some back for the day that others fail.
//!
//! Guards admit newcomers only while the fleet could still carry them with a tenth of its servers
//! down. Clients that were already served may use the rest, and then the room of fast lanes.
//! `pocket` is the step that a reader falls to, so it may even take the room of a reader. That one
//! then steps down too, which frees room for six more.
//! What is allotted to nobody goes to visits, which count for nothing here: see [`Spare`].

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
    lane::Lane,
    roster::{House, Roster},
    source::Source,
};

use super::spare::{Ceiling, Loan, Need, Spare};
use crate::{Limits, Node, node::LaneRates};

/// The share of a house that newcomers leave free: a tenth, and some for uneven luck.
const RESERVE: f64 = 0.15;
/// A house of at least this many servers also keeps back the share of one.
const SMALL_HOUSE_MIN: usize = 4;
/// The share of what newcomers may take that is open to fast lanes.
const FAST_SHARE: f64 = 0.75;
/// Guards lend until the narrowest house is this full. Luck is uneven, so more would only have
/// middles and couriers refuse what guards have lent.
const LENT_SHARE: f64 = 0.97;
/// What a middle or courier does not lend, so that not every new circuit has to take some back.
const UNLENT_SHARE: f64 = 0.02;
/// So few links of visits cannot use up the circuits that are there to spare.
const CLIENTS_PER_FAST_LINK: u64 = 8;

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
    pub allotted: Gauge,
    /// Counts the grants that lanes gave up for slower ones.
    pub revocations: Counter,
    pub spare: Spare,
    books: Arc<Mutex<Books>>,
}

#[derive(Default)]
struct Books {
    /// Each with its flag for being revoked. The last gives way first.
    grants: BTreeMap<Key, Arc<AtomicBool>>,
    serials: u64,
    /// The limits, and the roster's generation that they were worked out for.
    limits: Option<(u64, RateLimits)>,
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

#[derive(Clone, Copy)]
struct RateLimits {
    total: u64,
    newcomers: u64,
    /// Allotments and loans together may come to this much once a loan is made.
    lendable: u64,
    /// Past this, loans are taken back.
    with_loans: u64,
}

/// A rate that its owner may send at, given back on drop.
pub enum Grant {
    Allotted(Allotment),
    Lent(Loan),
}

pub struct Allotment {
    bandwidth: Bandwidth,
    key: Key,
    is_revoked: Arc<AtomicBool>,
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
            return self.lend(node, Need::circuit(lane, rate), u64::MAX);
        }
        self.grant_within(self.limits(node), lane, rate, priority)
    }

    /// Lends a visit's link the fastest step that there is room for, from `asked` down.
    pub fn lend_to(&self, node: &Node, source: Source, asked: Lane) -> Option<(Lane, Grant)> {
        let links = (node.limits.clients_max as u64).div_ceil(CLIENTS_PER_FAST_LINK);
        asked.and_below().find_map(|it| Some((it, self.lend(node, Need::link(it, source), links)?)))
    }

    fn lend(&self, node: &Node, need: Need, loans: u64) -> Option<Grant> {
        let rate = self.limits(node).lendable.saturating_sub(self.allotted.get() as u64);
        self.spare.lend(Ceiling { rate, loans }, need).map(Grant::Lent)
    }

    /// Whether an admitted client of `lane` would be granted `rate` now.
    pub fn has_room(&self, node: &Node, lane: Lane, rate: u64) -> bool {
        let total = self.limits(node).total;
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
        self.limits(node).total.saturating_sub(self.allotted.get() as u64 + self.spare.lent())
    }

    fn limits(&self, node: &Node) -> RateLimits {
        let generation = node.directory.generation();
        let cached = &mut self.books.lock().limits;
        cached.take_if(|(seen, _)| *seen != generation);
        cached.get_or_insert_with(|| (generation, RateLimits::of(node))).1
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
            Priority::Admitted => limits.total,
        };
        let (books, class) = (&mut *self.books.lock(), Class::of(lane));
        let claim = if priority == Priority::Admitted { class } else { Class::Fast };
        while self.allotted.get() as u64 + rate > limit {
            let weakest = books.grants.last_entry().filter(|it| it.key().0 > claim)?;
            let ((_, largest, _), is_revoked) = weakest.remove_entry();
            is_revoked.store(true, Relaxed);
            self.allotted.dec_by(largest as i64);
            self.revocations.inc();
        }
        self.allotted.inc_by(rate as i64);
        self.spare.take_back(limits.with_loans.saturating_sub(self.allotted.get() as u64));
        books.serials += 1;
        let (key, is_revoked) = ((class, rate, books.serials), Arc::<AtomicBool>::default());
        books.grants.insert(key, is_revoked.clone());
        Some(Grant::Allotted(Allotment { bandwidth: self.clone(), key, is_revoked }))
    }
}

impl Grant {
    /// From now on, any other grant that needs its room takes it. That is so for loans already.
    pub fn give_way(&mut self) {
        let Self::Allotted(Allotment { bandwidth, key, .. }) = self else { return };
        let grants = &mut bandwidth.books.lock().grants;
        if let Some(flag) = grants.remove(key) {
            key.0 = Class::Orphan;
            grants.insert(*key, flag);
        }
    }

    /// Whether another has taken its room. Its owner must then stop sending.
    pub fn is_revoked(&self) -> bool {
        match self {
            Self::Allotted(it) => it.is_revoked.load(Relaxed),
            Self::Lent(loan) => loan.is_revoked(),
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

impl RateLimits {
    fn for_newcomers(self, is_fast: bool) -> u64 {
        if is_fast { (self.newcomers as f64 * FAST_SHARE) as u64 } else { self.newcomers }
    }

    /// Only guards can tell newcomers from others, so they keep the whole fleet's reserve.
    fn of(node: &Node) -> Self {
        let roster = node.directory.current();
        let house = roster.admitted(&node.id).map_or(House::Middle, |member| member.house);
        let Some(total) = node.limits.lane_budget(house) else {
            let all = u64::MAX;
            return Self { total: all, newcomers: all, lendable: all, with_loans: all };
        };
        let part = |share: f64| (total as f64 * share) as u64;
        if house != House::Guard {
            return Self {
                total,
                newcomers: total,
                lendable: part(1.0 - UNLENT_SHARE),
                with_loans: total,
            };
        }
        let newcomers = part(guards_share(&roster, reserve_of));
        let full = guards_share(&roster, |_| 0.0);
        Self { total, newcomers, lendable: part(full * LENT_SHARE), with_loans: part(full) }
    }
}

/// The share that newcomers leave free in a house of so many `servers`.
fn reserve_of(servers: usize) -> f64 {
    if servers < SMALL_HOUSE_MIN { RESERVE } else { RESERVE.max(1.0 / servers as f64) }
}

/// How full guards can be, so that the narrowest house still has its `reserve`.
fn guards_share(roster: &Roster, reserve: impl Fn(usize) -> f64) -> f64 {
    let house_total = |house| -> f64 {
        let limits = |bandwidth| Limits { bandwidth: Some(bandwidth), ..Limits::default() };
        let members = roster.house(house).iter();
        members.filter_map(|it| limits(it.bandwidth).lane_budget(house)).sum::<u64>() as f64
    };
    let usable = |house| house_total(house) * (1.0 - reserve(roster.house(house).len()));
    let narrowest = House::ALL.map(usable).into_iter().fold(f64::INFINITY, f64::min);
    narrowest / house_total(House::Guard).max(1.0)
}

#[cfg(test)]
mod tests {
    use super::{Priority::*, *};

    #[test]
    fn admitted_readers_get_the_reserve_and_then_the_room_of_the_largest_fast_lane() {
        let bandwidth = Bandwidth::default();
        let limits = RateLimits { total: 100, newcomers: 80, lendable: 90, with_loans: 100 };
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
