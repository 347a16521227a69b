//! The hash ring: the order of each house's servers at a position. `placement` picks from it.
//!
//! Points are laid out for every server that counts, and silent ones are skipped during a lookup. So
//! a raid rebuilds nothing; only a server that joins or leaves for good does, in that one house.
//! The exception is when so many holders die or retire that the rest need a lower bound.
//! A holder has no more points than [`Tenth::bound`], and keeps the first of them if that falls.

use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;

use crate::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{House, Member, SERVERS_MAX},
    safety::Tenth,
};

/// How many servers of each house the ring allows for a block.
pub const DEPTH: usize = 10;

/// A point's place is the top 30 bits of a position. The first bits choose a bucket, and the rest
/// share a `u32` with the owner's index.
const BUCKET_BITS: u32 = 12;
const OFFSET_BITS: u32 = 18;
const OWNER_BITS: u32 = 32 - OFFSET_BITS;
const UNUSED_BITS: u32 = 64 - BUCKET_BITS - OFFSET_BITS;
// Each admitted server is on most lists, so there are fewer than twice as many as one list holds.
const _: () = assert!(2 * SERVERS_MAX <= 1 << OWNER_BITS);

/// The three houses' points, and which servers are present.
#[derive(Clone, PartialEq)]
pub struct Ring {
    circles: [Circle; 3],
    tenth: Tenth,
    /// The same if no server were silent or retired.
    tenth_of_admitted: Tenth,
    /// The holders that the stewards say retire. They keep their points, and take no blocks.
    retiring: BTreeSet<ServerId>,
    unbounded: Option<Box<Ring>>,
}

/// One house's part of the ring.
#[derive(Clone)]
struct Circle {
    admitted: Arc<Admitted>,
    /// By index in `admitted`.
    present: Vec<bool>,
    present_count: usize,
}

/// One house's admitted servers, sorted by id, and their points once someone needs them.
pub(crate) struct Admitted {
    network_id: [u8; 32],
    members: Vec<Member>,
    /// The most points that one of them has here.
    bound: u16,
    points: OnceLock<Points>,
    /// The same servers under the two latest bounds, so that those points too are laid out once.
    bounded: Mutex<[Option<Arc<Admitted>>; 2]>,
}

struct Points {
    /// In ring order.
    packed: Vec<u32>,
    /// Where each bucket starts in `packed`, and then its length.
    starts: Vec<u32>,
}

impl Ring {
    pub(crate) fn new(
        admitted: [Arc<Admitted>; 3],
        is_present: impl Fn(&Member) -> bool,
        retiring: BTreeSet<ServerId>,
    ) -> Self {
        let counted = admitted.each_ref().map(|it| it.members());
        Self::counting(counted, admitted.clone(), is_present, retiring)
    }

    /// Like [`Self::new`], with a bound that goes by the `counted` servers alone.
    pub(crate) fn counting(
        counted: [&[Member]; 3],
        admitted: [Arc<Admitted>; 3],
        is_present: impl Fn(&Member) -> bool,
        retiring: BTreeSet<ServerId>,
    ) -> Self {
        let is_open = |it: &Member| is_present(it) && !retiring.contains(&it.id());
        let tenths = [Tenth::of(counted, is_open), Tenth::of(counted, |_| true)];
        Self { retiring, ..Self::under(tenths, admitted, &is_present) }
    }

    fn under(
        [tenth, tenth_of_admitted]: [Tenth; 2],
        mut admitted: [Arc<Admitted>; 3],
        is_present: &dyn Fn(&Member) -> bool,
    ) -> Self {
        let unbounded = tenth.bound.map(|bound| {
            let whole = Self::under(Default::default(), admitted.clone(), is_present);
            for house in HOLDER_HOUSES.map(House::index) {
                admitted[house] = admitted[house].bounded(bound);
            }
            Box::new(whole)
        });
        let circles = admitted.map(|admitted| {
            let present: Vec<_> = admitted.members.iter().map(is_present).collect();
            let present_count = present.iter().filter(|present| **present).count();
            Circle { admitted, present, present_count }
        });
        Self { circles, tenth, tenth_of_admitted, retiring: BTreeSet::new(), unbounded }
    }

    /// The ring as it would be if no server were silent.
    pub fn of_admitted(&self) -> Self {
        Self::under([self.tenth_of_admitted; 2], self.houses(), &|_| true)
    }

    /// The same points, as one server sees them. Only the stewards' word moves the bound.
    pub fn with_only(&self, is_present: impl Fn(&Member) -> bool) -> Self {
        let retiring = self.retiring.clone();
        Self {
            retiring,
            ..Self::under([self.tenth, self.tenth_of_admitted], self.houses(), &is_present)
        }
    }

    fn houses(&self) -> [Arc<Admitted>; 3] {
        House::ALL.map(|it| self.admitted(it).clone())
    }

    pub fn tenth(&self) -> Tenth {
        self.tenth
    }

    /// Whether the stewards say that `holder` retires, or has retired.
    pub fn is_retiring(&self, holder: &Member) -> bool {
        self.retiring.contains(&holder.id())
    }

    /// The ring with every admitted point, if this one has fewer. Version 0.6 places blocks by it.
    pub fn unbounded(&self) -> Option<&Self> {
        self.unbounded.as_deref()
    }

    pub(crate) fn admitted(&self, house: House) -> &Arc<Admitted> {
        &self.unbounded().unwrap_or(self).circles[house.index()].admitted
    }

    pub(crate) fn has_present(&self, house: House) -> bool {
        self.circles[house.index()].present_count > 0
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.circles.iter().flat_map(|circle| &circle.admitted.members)
    }

    /// The house's present servers in ring order from `position`, each once.
    pub fn candidates(&self, position: u64, house: House) -> impl Iterator<Item = &Member> {
        self.walk(position, house).map(|(_, member)| member)
    }

    /// Like [`Self::candidates`], with how far past `position` each one's first point lies.
    pub(crate) fn walk(&self, position: u64, house: House) -> impl Iterator<Item = (u64, &Member)> {
        let circle = &self.circles[house.index()];
        let points = circle.admitted.points();
        let first = points.first_from(position);
        let mut seen = Vec::with_capacity(DEPTH);
        (first..points.packed.len())
            .chain(0..first)
            .filter(move |index| {
                let owner = points.owner(*index);
                let new = circle.present[owner] && !seen.contains(&owner);
                seen.extend(new.then_some(owner));
                new
            })
            .take(circle.present_count)
            .map(move |index| {
                let distance = points.end_of(index).wrapping_sub(position);
                (distance, &circle.admitted.members[points.owner(index)])
            })
    }

    /// The run of positions around `position` that have the same candidates in these houses.
    pub fn segment_in(&self, houses: &[House], position: u64) -> RangeInclusive<u64> {
        let (mut start, mut end) = (0, u64::MAX);
        for circle in houses.iter().map(|house| &self.circles[house.index()]) {
            let points = circle.admitted.points();
            let first = points.first_from(position);
            let is_present = |index: &usize| circle.present[points.owner(*index)];
            if let Some(before) = (0..first).rfind(is_present) {
                start = start.max(points.end_of(before) + 1);
            }
            if let Some(after) = (first..points.packed.len()).find(is_present) {
                end = end.min(points.end_of(after));
            }
        }
        start..=end
    }

    /// The runs, in order, where `id` is among the first `depth` candidates of its house.
    pub fn arcs(&self, id: &ServerId, depth: usize) -> Vec<RangeInclusive<u64>> {
        let index_in =
            |circle: &Circle| circle.admitted.members.binary_search_by_key(id, Member::id);
        let found = self.circles.iter().find_map(|circle| Some((circle, index_in(circle).ok()?)));
        let mut arcs = match found {
            Some((circle, me)) if circle.present[me] && depth > 0 => circle.arcs(me, depth),
            _ => return Vec::new(),
        };
        arcs.retain(|arc| !arc.is_empty());
        arcs.sort_unstable_by_key(|arc| *arc.start());
        arcs.dedup_by(|next, last| {
            let touch = next.start().saturating_sub(1) <= *last.end();
            if touch {
                *last = *last.start()..=*next.end();
            }
            touch
        });
        arcs
    }

    /// The part of one house's present points that `servers` have.
    pub fn share_of(&self, house: House, servers: &BTreeSet<ServerId>) -> f64 {
        let Circle { admitted, present, .. } = &self.circles[house.index()];
        let present = admitted.members.iter().zip(present).filter(|it| *it.1).map(|it| it.0);
        let points = |member: &Member| f64::from(member.points.min(admitted.bound));
        let theirs = present.clone().filter(|it| servers.contains(&it.id()));
        theirs.map(points).sum::<f64>() / present.map(points).sum::<f64>().max(1.0)
    }

    /// Bytes that the points take. Lays them out if nobody has yet.
    pub fn bytes(&self) -> usize {
        let points = self.circles.iter().map(|circle| circle.admitted.points());
        points.map(|points| size_of_val(&*points.packed) + size_of_val(&*points.starts)).sum()
    }
}

impl Circle {
    /// From each of `me`'s points back to its previous one, or past `depth - 1` other servers.
    fn arcs(&self, me: usize, depth: usize) -> Vec<RangeInclusive<u64>> {
        let points = self.admitted.points();
        let (mut arcs, mut seen) = (Vec::new(), Vec::new());
        for mine in self.admitted.indexes_of(me) {
            seen.clear();
            let bound = (mine..points.packed.len()).chain(0..mine).rfind(|index| {
                let owner = points.owner(*index);
                if self.present[owner] && !seen.contains(&owner) {
                    seen.push(owner);
                }
                owner == me || seen.len() == depth
            });
            let bound = bound.unwrap_or(mine);
            let (start, end) = (points.end_of(bound).checked_add(1), points.end_of(mine));
            if bound < mine {
                arcs.extend(start.map(|start| start..=end));
            } else {
                arcs.extend(start.map(|start| start..=u64::MAX).into_iter().chain([0..=end]));
            }
        }
        arcs
    }
}

impl PartialEq for Circle {
    fn eq(&self, other: &Self) -> bool {
        self.present == other.present && self.admitted == other.admitted
    }
}

impl PartialEq for Admitted {
    fn eq(&self, other: &Self) -> bool {
        self.members == other.members
    }
}

impl Admitted {
    pub(crate) fn new(network_id: [u8; 32], members: Vec<Member>) -> Self {
        Self {
            network_id,
            members,
            bound: u16::MAX,
            points: OnceLock::new(),
            bounded: Mutex::default(),
        }
    }

    fn bounded(&self, bound: u16) -> Arc<Self> {
        let [last, other] = &mut *self.bounded.lock();
        if last.as_ref().is_some_and(|it| it.bound != bound) {
            std::mem::swap(last, other);
        }
        last.take_if(|it| it.bound != bound);
        let anew = || Arc::new(Self { bound, ..Self::new(self.network_id, self.members.clone()) });
        last.get_or_insert_with(anew).clone()
    }

    pub(crate) fn members(&self) -> &[Member] {
        &self.members
    }

    fn points(&self) -> &Points {
        self.points.get_or_init(|| self.lay_out())
    }

    /// Where one server's points lie. Hashing them again is far quicker than searching the ring.
    fn indexes_of(&self, owner: usize) -> Vec<usize> {
        let (points, mut indexes) = (self.points(), Vec::new());
        self.each_point(owner..owner + 1, |position, owner| {
            // Equal points go by owner.
            let (first, mine) = (points.first_from(position), split(position).1 | owner);
            let ties = points.packed[first..].iter().take_while(|point| **point != mine);
            indexes.push(first + ties.count());
        });
        indexes
    }

    /// A counting sort. It hashes twice so that it needs no memory beyond the result.
    fn lay_out(&self) -> Points {
        let mut starts = vec![0u32; (1 << BUCKET_BITS) + 1];
        self.each_point(0..self.members.len(), |position, _| starts[split(position).0 + 1] += 1);
        for bucket in 1..starts.len() {
            starts[bucket] += starts[bucket - 1];
        }
        let mut packed = vec![0; starts[1 << BUCKET_BITS] as usize];
        let mut next = starts.clone();
        self.each_point(0..self.members.len(), |position, owner| {
            let (bucket, offset) = split(position);
            packed[next[bucket] as usize] = offset | owner;
            next[bucket] += 1;
        });
        for bucket in starts.windows(2) {
            packed[bucket[0] as usize..bucket[1] as usize].sort_unstable();
        }
        Points { packed, starts }
    }

    fn each_point(&self, owners: Range<usize>, mut visit: impl FnMut(u64, u32)) {
        let mut base = blake3::Hasher::new_derive_key("lanternshelf 1 ring points");
        base.update(&self.network_id);
        let mut words = Vec::new();
        for (owner, member) in (owners.start as u32..).zip(&self.members[owners]) {
            words.resize(member.points.min(self.bound).into(), [0; 4]);
            let mut hasher = base.clone();
            hasher.update(member.id().as_bytes()).update(&member.salt);
            hasher.finalize_xof().fill(words.as_flattened_mut());
            words.iter().for_each(|word| visit(u64::from(u32::from_be_bytes(*word)) << 32, owner));
        }
    }
}

impl Points {
    fn owner(&self, index: usize) -> usize {
        (self.packed[index] % (1 << OWNER_BITS)) as usize
    }

    /// The index of the first point at or after `position`; the length if there is none.
    fn first_from(&self, position: u64) -> usize {
        let (bucket, offset) = split(position);
        let (start, end) = (self.starts[bucket] as usize, self.starts[bucket + 1] as usize);
        start + self.packed[start..end].partition_point(|point| *point < offset)
    }

    /// The last position that leads to the point at `index`.
    fn end_of(&self, index: usize) -> u64 {
        let bucket = self.starts.partition_point(|start| *start as usize <= index) - 1;
        let place = (bucket as u64) << OFFSET_BITS | u64::from(self.packed[index] >> OWNER_BITS);
        place << UNUSED_BITS | ((1 << UNUSED_BITS) - 1)
    }
}

/// A position's bucket, and its offset there, shifted as in a packed point.
fn split(position: u64) -> (usize, u32) {
    let place = (position >> UNUSED_BITS) as u32;
    ((place >> OFFSET_BITS) as usize, place << OWNER_BITS)
}
