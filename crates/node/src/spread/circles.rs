//! Who keeps which buckets, and with whom this server has compared them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use shelf_net::{
    host::Pool,
    identity::{Contact, ServerId},
    placement::HOLDER_HOUSES,
    roster::{Member, Operator, Roster},
    seats::{GROUPS, Group},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{Bucket, OPERATORS, Set, gap::Gap, hand_over::hand_over};
use crate::stagger;

/// The replicas at the front of a circle, who compare with each other at once. The others compare
/// with the first few.
const PARTNERS: usize = 12;
/// A new replica waits this long for the partners beyond the third, who may know more.
const PATIENCE: Duration = Duration::from_secs(3);
const CATCH_UP_MAX: Duration = Duration::from_secs(60);
/// A raid changes the roster many times.
const PAUSE_MIN: Duration = Duration::from_millis(100);

/// Who keeps a set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replicas {
    /// Every present holder keeps all of 256 buckets.
    All,
    /// Each [`Group`] is a bucket, kept by the first so many in its ranking.
    Best(usize),
}

/// Buckets that have the same replicas: all of them, or one group.
pub(super) type CircleId = u16;

/// The circles that this server is in.
pub(super) struct Circles {
    replicas: Replicas,
    /// The present ones, sorted by id.
    holders: Vec<Member>,
    own: BTreeMap<CircleId, Circle>,
    pub changed: Arc<Notify>,
}

struct Circle {
    /// Places in `holders`, in the order of the ranking. This server is at `me`.
    replicas: Vec<usize>,
    me: usize,
    joined: Instant,
    /// Those that have been replicas ever since a comparison with them.
    compared: Vec<usize>,
    /// Whether every partner has been tried.
    has_tried: bool,
    is_caught_up: bool,
    /// Where all holders are replicas, there is none.
    gap: Option<Gap>,
}

impl Replicas {
    pub fn buckets(self) -> Range<Bucket> {
        0..if self == Self::All { 256 } else { GROUPS }
    }

    pub(super) fn circles(self) -> Range<CircleId> {
        0..if self == Self::All { 1 } else { GROUPS }
    }

    pub(super) fn buckets_of(self, circle: CircleId) -> Range<Bucket> {
        if self == Self::All { self.buckets() } else { circle..circle + 1 }
    }

    fn circle_of(self, bucket: Bucket) -> CircleId {
        if self == Self::All { 0 } else { bucket }
    }

    /// Every holder's place, replicas first. Where all keep, each server counts from itself.
    pub(super) fn ranking(self, holders: &[Member], circle: CircleId, me: &ServerId) -> Vec<usize> {
        match Group::try_from(circle) {
            Ok(group) if self != Self::All => group.ranking(holders, PARTNERS),
            _ => {
                let first = holders.partition_point(|it| it.id() < *me);
                (first..holders.len()).chain(0..first).collect()
            }
        }
    }

    /// The circle's replicas, if `me` is one.
    fn with(self, holders: &[Member], circle: CircleId, me: &Member) -> Option<Vec<usize>> {
        let count = match self {
            Self::All => holders.len(),
            Self::Best(count) => count,
        };
        if Group::try_from(circle).ok()?.surely_leaves_out(me, holders, PARTNERS, count) {
            return None;
        }
        Some(self.ranking(holders, circle, &me.id()).into_iter().take(count).collect())
    }
}

/// The present holders, sorted by id.
pub(super) fn holders(roster: &Roster) -> Vec<Member> {
    let mut all = Vec::from_iter(HOLDER_HOUSES.iter().flat_map(|it| roster.house(*it)).copied());
    all.sort_by_key(Member::id);
    all
}

fn place(holders: &[Member], id: &ServerId) -> Option<usize> {
    holders.binary_search_by_key(id, Member::id).ok()
}

/// Keeps the circles as the roster has them, and hands over what is outside them, once.
pub(super) async fn follow_roster<S: Set>(set: Arc<S>) {
    let (spread, mut handed) = (set.spread(), BTreeSet::new());
    let node = &spread.node;
    loop {
        let (generation, roster) = (node.directory.generation(), node.directory.current());
        if set.is_in_use(&roster) {
            let own = spread.circles.lock().follow(&roster, &node.id);
            handed.retain(|it| !own.contains(it));
            // A silent server will be a replica again.
            let others = S::REPLICAS.circles().filter(|_| roster.member(&node.id).is_some());
            let left = Vec::from_iter(others.filter(|it| !own.contains(it) && handed.insert(*it)));
            if !left.is_empty() {
                node.host.spawn(Pool::Work, hand_over(set.clone(), left, drop));
            }
        }
        sleep(PAUSE_MIN + stagger::window(&roster) / 10).await;
        drop(roster);
        node.directory.changed(generation).await;
    }
}

impl Circles {
    pub fn new(replicas: Replicas) -> Self {
        Self { replicas, holders: Vec::new(), own: BTreeMap::new(), changed: Arc::default() }
    }

    /// Returns the circles that `me` is in.
    fn follow(&mut self, roster: &Roster, me: &ServerId) -> BTreeSet<CircleId> {
        self.update(holders(roster), me);
        self.rank_admitted(roster, me);
        self.own.keys().copied().collect()
    }

    fn update(&mut self, holders: Vec<Member>, me: &ServerId) {
        if holders != self.holders {
            let (mut old, me) = (std::mem::take(&mut self.own), place(&holders, me));
            let moved = Vec::from_iter(self.holders.iter().map(|it| place(&holders, &it.id())));
            let circle = |id| {
                let replicas = self.replicas.with(&holders, id, &holders[me?])?;
                let me = replicas.iter().position(|it| Some(*it) == me)?;
                let mut circle = old.remove(&id).unwrap_or_else(|| Circle::new(self.replicas));
                let stay = circle.compared.iter().filter_map(|it| moved[*it]);
                circle.compared = stay.filter(|it| replicas.contains(it)).collect();
                (circle.replicas, circle.me) = (replicas, me);
                circle.settle(&holders);
                Some((id, circle))
            };
            self.own = self.replicas.circles().filter_map(circle).collect();
            self.holders = holders;
            self.changed.notify_one();
        }
    }

    /// Tells each gap who should be there.
    fn rank_admitted(&mut self, roster: &Roster, me: &ServerId) {
        let Replicas::Best(count) = self.replicas else { return };
        let admitted = HOLDER_HOUSES.iter().flat_map(|it| roster.admitted_in(*it));
        let admitted = Vec::from_iter(admitted.copied());
        for (id, circle) in &mut self.own {
            if let Some(gap) = &mut circle.gap {
                let best = self.replicas.ranking(&admitted, *id, me).into_iter().take(count);
                gap.rightful = best.map(|it| admitted[it].id()).collect();
            }
        }
        self.close_gaps();
    }

    /// A gap that has closed stays so. Faults of a tenth leave few circles dark, and a start of the
    /// whole fleet leaves all.
    fn close_gaps(&mut self) {
        let Some(any) = self.own.values().next() else { return };
        let me = self.holders[any.replicas[any.me]].id();
        let is_dark = |it: &&Circle| it.gap.iter().any(|gap| gap.is_dark(&me, it.replicas.len()));
        let dark = self.own.values().filter(is_dark).count();
        let is_common = dark >= (self.own.len() / 8).max(2);
        for circle in self.own.values_mut() {
            circle.gap.take_if(|gap| {
                gap.is_common |= is_common;
                gap.is_closed(&me, circle.replicas.len())
            });
        }
    }

    pub fn has_gap(&self, bucket: Bucket) -> bool {
        self.own.get(&self.replicas.circle_of(bucket)).is_none_or(|it| it.gap.is_some())
    }

    pub fn is_caught_up(&mut self, bucket: Bucket) -> bool {
        let circle = self.own.get_mut(&self.replicas.circle_of(bucket));
        circle.is_some_and(|it| it.settle(&self.holders))
    }

    /// The replicas 1, 2, 4 and so on places further. So an item reaches all in few steps and by
    /// many ways, over connections that stay open.
    pub fn neighbours(&self, bucket: Bucket) -> Vec<Contact> {
        let Some(Circle { replicas, me, .. }) = self.own.get(&self.replicas.circle_of(bucket))
        else {
            return Vec::new();
        };
        let steps = (0..usize::BITS).map(|bit| 1 << bit).take_while(|step| *step < replicas.len());
        steps.map(|step| self.holders[replicas[(me + step) % replicas.len()]].contact).collect()
    }

    /// The buckets that both keep, ascending.
    pub fn shared_with(&self, peer: &ServerId) -> Vec<Bucket> {
        let Some(peer) = place(&self.holders, peer) else { return Vec::new() };
        let shared = self.own.iter().filter(|(_, it)| it.replicas.contains(&peer));
        shared.flat_map(|(id, _)| self.replicas.buckets_of(*id)).collect()
    }

    /// Every other replica of every circle.
    pub fn peers(&self) -> Vec<Member> {
        self.members(self.own.values().flat_map(Circle::others))
    }

    /// The partners with whom some circle has not been compared, or all replicas if they left a gap.
    pub fn new_partners(&self) -> Vec<Member> {
        self.members(self.own.values().flat_map(|circle| {
            if circle.has_tried && circle.gap.is_some() {
                return Vec::from_iter(circle.others());
            }
            let partners = circle.partners(&self.holders).into_iter();
            partners.filter(|it| !circle.compared.contains(it)).collect()
        }))
    }

    /// The circles in which this server has no gap.
    pub fn whole(&self) -> BTreeSet<CircleId> {
        self.own.iter().filter(|it| it.1.gap.is_none()).map(|it| *it.0).collect()
    }

    /// The peer says that it has no gap in those that are `whole`.
    pub fn note_claim(&mut self, peer: &ServerId, whole: &BTreeSet<CircleId>) {
        let Some(place) = place(&self.holders, peer) else { return };
        for (id, circle) in &mut self.own {
            let is_claimed = whole.contains(id) && circle.replicas.contains(&place);
            circle.gap.iter_mut().for_each(|it| it.claimants.extend(is_claimed.then_some(*peer)));
        }
    }

    /// `buckets` ascend. The peer had no gap in those that are `whole`.
    pub fn note_compared(&mut self, peer: &ServerId, buckets: &[Bucket], whole: &BTreeSet<Bucket>) {
        let Some(place) = place(&self.holders, peer) else { return };
        for (id, circle) in &mut self.own {
            if self.replicas.buckets_of(*id).all(|it| buckets.binary_search(&it).is_ok()) {
                circle.compared.extend((!circle.compared.contains(&place)).then_some(place));
                circle.gap.iter_mut().for_each(|it| it.note_compared(*peer, whole.contains(id)));
            }
        }
        self.close_gaps();
    }

    /// Every partner of the circles that were joined by `then` has been tried.
    pub fn note_tried(&mut self, then: Instant) {
        for circle in self.own.values_mut() {
            circle.has_tried |= circle.joined <= then;
            circle.settle(&self.holders);
        }
    }

    fn members(&self, places: impl Iterator<Item = usize>) -> Vec<Member> {
        BTreeSet::from_iter(places).into_iter().map(|it| self.holders[it]).collect()
    }
}

impl Circle {
    fn new(kind: Replicas) -> Self {
        let gap = (kind != Replicas::All).then(Gap::default);
        let (replicas, compared, joined) = (Vec::new(), Vec::new(), Instant::now());
        Self { replicas, me: 0, joined, compared, has_tried: false, is_caught_up: false, gap }
    }

    fn others(&self) -> impl Iterator<Item = usize> {
        self.replicas.iter().copied().filter(|it| *it != self.replicas[self.me])
    }

    /// The first replicas, and then the first of further operators until there are enough of those.
    fn partners(&self, holders: &[Member]) -> Vec<usize> {
        let first = if self.me < PARTNERS { PARTNERS - 1 } else { OPERATORS };
        let mut operators = vec![holders[self.replicas[self.me]].operator];
        let mut is_needed = |operator: Operator| {
            let is_new = operators.len() <= OPERATORS && !operators.contains(&operator);
            operators.extend(is_new.then_some(operator));
            is_new
        };
        let chosen =
            |(rank, it): &(usize, usize)| is_needed(holders[*it].operator) || *rank < first;
        self.others().enumerate().filter(chosen).map(|(_, it)| it).collect()
    }

    /// Says whether it is caught up, which it then stays.
    fn settle(&mut self, holders: &[Member]) -> bool {
        if !self.is_caught_up {
            let waited = self.joined.elapsed();
            let has_enough = || {
                let operators = |places: &[usize]| {
                    let others = places.iter().map(|it| holders[*it].operator);
                    let own = holders[self.replicas[self.me]].operator;
                    BTreeSet::from_iter(others.filter(|it| *it != own)).len().min(OPERATORS)
                };
                operators(&self.compared) >= operators(&self.replicas)
            };
            self.is_caught_up =
                waited >= CATCH_UP_MAX || (self.has_tried || waited >= PATIENCE) && has_enough();
        }
        self.is_caught_up
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::{identity::Identity, roster::House};

    use super::*;

    /// With how many peers a holder compares at its start, on average.
    fn partners_among(holders: u16, replicas: Replicas) -> usize {
        const STARTS: usize = 20;
        let holder = |n: u16| {
            let seed = *blake3::hash(&n.to_le_bytes()).as_bytes();
            let id = ServerId::of(&Identity::from_seed(seed));
            Member::new(Contact { id, address: ([10, 0, 0, 1], n).into() }, House::Middle, [0; 8])
        };
        let mut holders = Vec::from_iter((0..holders).map(holder));
        holders.sort_by_key(Member::id);
        let start = |me: &Member| {
            let mut circles = Circles::new(replicas);
            circles.update(holders.clone(), &me.id());
            circles.new_partners().len()
        };
        let began = std::time::Instant::now();
        let sum = holders[..STARTS].iter().map(start).sum::<usize>();
        println!(
            "{} holders: {} partners, {:?}",
            holders.len(),
            sum / STARTS,
            began.elapsed() / STARTS as u32
        );
        sum / STARTS
    }

    /// Two thirds of a fleet are holders.
    #[test]
    fn a_start_among_3000_servers_takes_no_more_peers_than_among_1000() {
        for replicas in [Replicas::All, Replicas::Best(24)] {
            let [small, large] = [667, 2000].map(|it| partners_among(it, replicas));
            assert!((OPERATORS..=small).contains(&large), "{small} and {large}");
        }
    }
}
