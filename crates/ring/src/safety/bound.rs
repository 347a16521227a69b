//! Keeps any tenth of the servers from having so much of the ring that its loss destroys files (P3).
//!
//! Points follow disks, up to a bound. The invariant is the same for every fleet: take a tenth of
//! the [fleet](FleetSize), rounded up. So many of the holders that take blocks have every copy of at
//! most one block in 40 on average, or else [`Tenth::has_too_few_holders`] is set. All of it is
//! worked out in whole numbers, so that every machine gets the same ring.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{FleetSize, can_expose};
use crate::{identity::ServerId, placement::HOLDER_HOUSES, roster::Member};

const MILLION: u64 = 1_000_000;
/// Of a million blocks, how many may have every copy on one tenth of the servers. A stripe outlasts
/// the loss of eight blocks, so that tenth destroys about one stripe in 10^11.
const EXPOSED_MAX: u64 = 12_500;
/// The same while some holders are silent or retire, so that everyday outages move no other blocks.
pub(super) const EXPOSED_IN_OUTAGE_MAX: u64 = 2 * EXPOSED_MAX;
/// What full holders turn away goes to the rest, of whose ring a tenth of the servers may have this much.
const TENTH_OF_OPEN_RING_MAX: f64 = 0.4;
/// That exposes 64,000 new blocks in a million. A ring with few points needs a margin for its luck.
const NEW_EXPOSED_MAX: u64 = 40_000;
/// A bound has this many significant bits, so that few admissions change it.
const BOUND_BITS: u32 = 4;

/// What the loss of a tenth of one fleet's servers could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tenth {
    /// The most points that a holder has on the ring, if some were admitted with more.
    pub bound: Option<u16>,
    /// Of a million new blocks, how many get every copy on the worst tenth, rounded down as P3
    /// counts it. It limits the room, and "full" must not be said for the sake of a margin.
    /// So it goes by points alone, and leaves operators out.
    pub exposed: u64,
    /// Whether no bound keeps the invariant, as a tenth of the servers is too many of the holders.
    pub has_too_few_holders: bool,
    /// The smallest holder of the largest tenth, if that is enough servers to have every copy.
    last: Option<Rank>,
}

type Rank = (u16, ServerId);

impl Tenth {
    /// For these counted servers, by house, if only the `open` ones take blocks. Writes and repair
    /// gather every copy there. The bound is never higher for that, as the others may return.
    pub fn of(counted: [&[Member]; 3], is_open: impl Fn(&Member) -> bool) -> Self {
        let servers = FleetSize(counted.iter().map(|it| it.len()).sum());
        let holders = HOLDER_HOUSES.map(|it| counted[it.index()]);
        let open = holders.map(|house| Vec::from_iter(house.iter().copied().filter(&is_open)));
        let of_all = Self::default().fitted_to(holders, servers, EXPOSED_MAX);
        of_all.fitted_to(open.each_ref().map(Vec::as_slice), servers, EXPOSED_IN_OUTAGE_MAX)
    }

    /// Lowers the bound until a tenth of `servers`, among these holders, exposes at most `tolerated`.
    fn fitted_to(self, holders: [&[Member]; 2], servers: FleetSize, tolerated: u64) -> Self {
        let mut ranks = Vec::from_iter(holders.iter().copied().flatten().map(rank));
        let count = servers.tenth_with_margin().min(ranks.len());
        let promised = servers.tenth().min(ranks.len());
        if !can_expose(count) {
            return self;
        }
        ranks.sort_unstable_by_key(|it| Reverse(*it));
        // Once three quarters of the holders are alike, going lower would only cost room.
        let floor = ranks[ranks.len() * 3 / 4].0;
        let largest = ranks[0].0.min(self.bound.unwrap_or(u16::MAX));
        let mut bound = largest;
        while bound > floor && exposed(holders, count, bound) > tolerated {
            bound = step_down(bound).max(floor);
        }
        let is_unsafe = exposed(holders, count, bound) > tolerated;
        Self {
            bound: (bound < largest).then_some(bound).or(self.bound),
            exposed: exposed_by_points(&holders.map(|it| shares(it, bound)), promised),
            has_too_few_holders: self.has_too_few_holders || is_unsafe,
            last: Some(ranks[count - 1]),
        }
    }

    /// A holder's points on the ring.
    pub fn points_of(&self, holder: &Member) -> u16 {
        holder.points.min(self.bound.unwrap_or(u16::MAX))
    }

    /// How much of the ring, in percent, may be on full holders before the others get so many of the
    /// new blocks that a tenth could destroy a file. `None` if that is so already.
    pub fn full_ring_percent_max(&self) -> Option<u64> {
        // A block has three copies, so this is about the tenth's share of the ring.
        let share = (self.exposed as f64 / MILLION as f64).cbrt();
        (share <= TENTH_OF_OPEN_RING_MAX)
            .then(|| (100.0 - 100.0 * share / TENTH_OF_OPEN_RING_MAX) as u64)
    }

    /// Whether new blocks are safe if only the `open` holders take them. Among a few holders that
    /// depends on which are full, and not only on how much of the ring is.
    pub fn allows_writes_to(&self, open: &[Member], servers: FleetSize) -> bool {
        let bound = self.bound.unwrap_or(u16::MAX);
        let houses = HOLDER_HOUSES.map(|house| {
            shares(&Vec::from_iter(open.iter().copied().filter(|it| it.house == house)), bound)
        });
        exposed_by_points(&houses, servers.tenth().min(open.len())) <= NEW_EXPOSED_MAX
    }

    /// Whether all of `holders` are among the largest tenth of the servers.
    pub fn has_all(&self, holders: &[&Member]) -> bool {
        self.last.is_some_and(|last| holders.iter().all(|it| rank(it) >= last))
    }
}

fn rank(holder: &Member) -> Rank {
    (holder.points, holder.id())
}

fn step_down(bound: u16) -> u16 {
    let dropped = (u16::BITS - (bound - 1).leading_zeros()).saturating_sub(BOUND_BITS);
    (bound - 1) >> dropped << dropped
}

/// The blocks in a million that the worst `count` of `holders` have all copies of.
pub(super) fn exposed(holders: [&[Member]; 2], count: usize, bound: u16) -> u64 {
    let houses = holders.map(|it| shares(it, bound));
    // Operators never raise a bound.
    let (whole, mut worst) = (points_in(&houses), exposed_by_points(&houses, count));
    if houses.iter().flatten().any(|it| it.turn > 0) {
        // The largest holders, or the largest of each operator by turns.
        let [middles, couriers] = houses.map(|mut house| {
            let largest = losses(house.iter().copied().take(count));
            house.sort_by_key(|it| it.turn);
            [largest, losses(house.into_iter().take(count))]
        });
        for (middles, couriers) in middles.iter().flat_map(|a| couriers.iter().map(move |b| (a, b)))
        {
            worst = worst.max(exposed_by([middles, couriers], whole, count));
        }
    }
    worst
}

/// The same, with each holder taken for an operator of its own.
fn exposed_by_points(houses: &[Vec<Share>; 2], count: usize) -> u64 {
    let [middles, couriers] = houses.each_ref().map(|house| {
        let alone = |(operator, it): (usize, &Share)| Share::alone(operator, it.points);
        losses(house.iter().enumerate().map(alone).take(count))
    });
    exposed_by([&middles, &couriers], points_in(houses), count)
}

fn points_in(houses: &[Vec<Share>; 2]) -> [u128; 2] {
    houses.each_ref().map(|house| house.iter().map(|it| it.points).sum())
}

/// A holder's part of the ring.
#[derive(Clone, Copy)]
struct Share {
    points: u128,
    operator: usize,
    /// The points of all its operator's holders.
    of_operator: u128,
    /// Whether that is the house's largest operator.
    is_of_largest: bool,
    /// How many of its operator's holders come before it.
    turn: usize,
}

impl Share {
    fn alone(operator: usize, points: u128) -> Self {
        Self { points, operator, of_operator: points, is_of_largest: false, turn: 0 }
    }
}

/// The largest first, and of equals those of the largest operator.
fn shares(house: &[Member], bound: u16) -> Vec<Share> {
    let points = |it: &Member| u128::from(bound.min(it.points));
    let mut house = Vec::from_iter(house.iter().map(|it| (it.operator, Reverse(points(it)))));
    house.sort_unstable();
    let mut shares = Vec::with_capacity(house.len());
    for (operator, own) in house.chunk_by(|a, b| a.0 == b.0).enumerate() {
        let of_operator = own.iter().map(|it| it.1.0).sum();
        let share = |points, turn| Share { of_operator, turn, ..Share::alone(operator, points) };
        shares.extend(own.iter().zip(0..).map(|(it, turn)| share(it.1.0, turn)));
    }
    let largest = shares.iter().max_by_key(|it| it.of_operator).map(|it| it.operator);
    shares.iter_mut().for_each(|it| it.is_of_largest = Some(it.operator) == largest);
    shares.sort_by_key(|it| Reverse((it.points, it.of_operator)));
    shares
}

/// What some holders of one house have: those of its largest operator, and the others.
type Loss = [Part; 2];

#[derive(Clone, Copy, Default)]
struct Part {
    holders: u128,
    points: u128,
    /// Summed over the holders: the points of each one's operator, in the loss and in all.
    barred: u128,
    barred_in_all: u128,
}

/// For none of `shares`, the first, the first two, and so on.
fn losses(shares: impl Iterator<Item = Share>) -> Vec<Loss> {
    let (mut loss, mut operators) = (Loss::default(), BTreeMap::<_, (u128, u128)>::new());
    let mut losses = vec![loss];
    for share in shares {
        let part = &mut loss[usize::from(!share.is_of_largest)];
        let (holders, points) = operators.entry(share.operator).or_default();
        part.barred += *points + (*holders + 1) * share.points;
        (*holders, *points) = (*holders + 1, *points + share.points);
        part.holders += 1;
        part.points += share.points;
        part.barred_in_all += share.of_operator;
        losses.push(loss);
    }
    losses
}

/// The blocks in a million for the worst split of `count` over houses with `whole` points. A block
/// has a copy in each house, and the third on any holder of another operator.
fn exposed_by(losses: [&[Loss]; 2], whole: [u128; 2], count: usize) -> u64 {
    let with_middles = |middles: usize| {
        let lost = [*losses[0].get(middles)?, *losses[1].get(count - middles)?];
        let taken: u128 = lost.iter().flatten().map(|it| it.points).sum();
        let all = whole[0] + whole[1];
        let (lost, whole) = match whole.iter().position(|it| *it == 0) {
            Some(empty) => ([lost[1 - empty]; 2], [all; 2]),
            None => (lost, whole),
        };
        let with_first_two = |(a, b): (Part, Part)| {
            // What they leave for the third on average, times both numbers of holders.
            let left = |points: u128, of_a: u128, of_b: u128| {
                (points * a.holders * b.holders).checked_sub(of_a * b.holders + of_b * a.holders)
            };
            let hits = u128::from(MILLION) * a.points * b.points * left(taken, a.barred, b.barred)?;
            hits.checked_div(whole[0] * whole[1] * left(all, a.barred_in_all, b.barred_in_all)?)
        };
        let pairs = lost[0].into_iter().flat_map(|a| lost[1].map(|b| (a, b)));
        Some(pairs.filter_map(with_first_two).sum::<u128>())
    };
    (0..=count).filter_map(with_middles).max().unwrap_or(0) as u64
}

#[cfg(test)]
pub(super) mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_format::signing::PublicKey;

    use super::*;
    use crate::{
        identity::Contact,
        placement::{COPIES, Placement, holders},
        ring::{Admitted, Ring},
        roster::{House, Operator},
    };

    const BLOCKS: usize = 1000;

    /// Disks of two sizes or of any, of which the large ones are the likelier to die or retire.
    pub fn random_ring(servers: usize, rng: &mut StdRng) -> Ring {
        let (mut houses, mut gone) = ([const { Vec::new() }; 3], [const { BTreeSet::new() }; 2]);
        let (large, leaving) = (rng.random_range(0.0..0.7), rng.random_range(0.0..0.9));
        let has_two_sizes = rng.random();
        for house in House::ALL.into_iter().cycle().take(servers) {
            let (id, is_large) = (ServerId(PublicKey(rng.random())), rng.random_bool(large));
            let points = match is_large {
                true if has_two_sizes => 4096,
                true => rng.random_range(256..=4096),
                false => 128,
            };
            if rng.random_bool(if is_large { leaving } else { leaving / 8.0 }) {
                gone[rng.random_range(0..2)].insert(id);
            }
            let contact = Contact { id, address: ([127, 0, 0, 1], 1).into() };
            houses[house.index()].push(Member { points, ..Member::new(contact, house, [7; 8]) });
        }
        let admitted = houses.map(|mut members| {
            members.sort_by_key(Member::id);
            Arc::new(Admitted::new([1; 32], members))
        });
        let [dead, retiring] = gone;
        Ring::new(admitted, |it| !dead.contains(&it.id()), retiring)
    }

    /// It places real blocks, and tries the largest holders in every split over the two houses.
    #[test]
    fn b2004_no_tenth_has_many_blocks_whatever_the_fleets_size_and_whoever_has_left() {
        let (mut rng, mut too_few) = (StdRng::seed_from_u64(2004), 0);
        for servers in (6..=60).cycle().take(330).chain((61..300).step_by(8)) {
            let ring = random_ring(servers, &mut rng);
            let is_open = |it: &Member| !ring.is_retiring(it);
            let open = HOLDER_HOUSES.map(|house| {
                let mut open = Vec::from_iter(ring.candidates(0, house).filter(|it| is_open(it)));
                open.sort_by_key(|it| Reverse(it.points));
                open
            });
            let count = servers.div_ceil(10);
            if ring.tenth().has_too_few_holders {
                assert!(5 * count > open[0].len() + open[1].len(), "{servers} servers");
                too_few += 1;
                continue;
            }
            let place = |_| Placement::of(&ring, rng.random()).choose(is_open);
            let blocks = Vec::from_iter((0..BLOCKS).map(place).filter(|it| it.len() == COPIES));
            for middles in 0..=count {
                let tenth =
                    open[0].iter().take(middles).chain(open[1].iter().take(count - middles));
                let tenth = BTreeSet::from_iter(tenth.map(|it| it.id()));
                let lost = blocks.iter().filter(|it| it.iter().all(|it| tenth.contains(&it.id())));
                // One in 40, and chance: a small ring has few points, and these are few blocks.
                assert!(lost.count() <= BLOCKS / 20, "{servers} servers");
            }
        }
        assert!(too_few < 36, "{too_few} fleets were not tried");
    }

    /// Blocks move whenever a bound changes, so every version must work out the same ones.
    #[test]
    fn the_bounds_are_those_of_version_0_7() {
        let mut rng = StdRng::seed_from_u64(7);
        let mut all = blake3::Hasher::new();
        for servers in (6..400).step_by(3) {
            let sizes = [servers / 3, rng.random_range(2..30), rng.random_range(12..50)];
            let sponsored = [0, rng.random_range(0..sizes[1]), rng.random_range(0..sizes[2])];
            for ring in [random_ring(servers, &mut rng), sponsored_ring(sizes, sponsored, &mut rng)]
            {
                let Tenth { bound, exposed, has_too_few_holders, last } = ring.tenth();
                all.update(&crate::wire::encode(&(bound, exposed, has_too_few_holders, last)));
            }
        }
        assert_eq!(all.finalize().to_hex()[..16], *"c16c55a0bbacccef");
    }

    /// In each house, the first so many holders have one operator, and about one in eight is large.
    pub fn sponsored_ring(sizes: [usize; 3], sponsored: [usize; 3], rng: &mut StdRng) -> Ring {
        let admitted = House::ALL.map(|house| {
            let member = |number| {
                let id = ServerId(PublicKey(rng.random()));
                let contact = Contact { id, address: ([127, 0, 0, 1], 1).into() };
                let number = if number < sponsored[house.index()] { 0 } else { number + 1 };
                let operator = Operator::named(&format!("{house} {number}"));
                let points = if rng.random_ratio(1, 8) { 4096 } else { 256 };
                Member { points, operator, ..Member::new(contact, house, [7; 8]) }
            };
            let mut members = Vec::from_iter((0..sizes[house.index()]).map(member));
            members.sort_by_key(Member::id);
            Arc::new(Admitted::new([1; 32], members))
        });
        Ring::new(admitted, |_| true, BTreeSet::new())
    }

    /// How many of `blocks` real ones the worst `count` holders have all copies of, by a search
    /// that swaps one holder at a time and knows nothing of operators.
    fn worst_loss(ring: &Ring, count: usize, blocks: usize, rng: &mut StdRng) -> usize {
        let all = Vec::from_iter(HOLDER_HOUSES.iter().flat_map(|it| ring.admitted(*it).members()));
        let bit = |holder: &&Member| 1_u128 << all.iter().position(|it| it == holder).unwrap();
        let mut place = || -> u128 { holders(ring, rng.random()).iter().map(bit).sum() };
        let mut triples = BTreeMap::<u128, usize>::new();
        (0..blocks).for_each(|_| *triples.entry(place()).or_default() += 1);
        let triples = Vec::from_iter(triples);
        let lost = |set: &u128| -> usize {
            triples.iter().filter(|it| it.0 & !set == 0).map(|it| it.1).sum()
        };
        let mut set = triples.iter().max_by_key(|it| it.1).unwrap().0;
        for _ in 0..2 * count {
            let bits = (0..all.len()).map(|it| 1_u128 << it);
            set = bits
                .clone()
                .filter(|it| set & it == 0)
                .map(|it| set | it)
                .max_by_key(lost)
                .unwrap();
            if set.count_ones() as usize > count {
                set = bits.filter(|it| set & it != 0).map(|it| set ^ it).max_by_key(lost).unwrap();
            }
        }
        // Other blocks, since the search has picked the luckiest tenth for those.
        (0..blocks).filter(|_| place() & !set == 0).count()
    }

    #[test]
    fn b2420_no_tenth_has_many_blocks_whatever_share_of_a_house_one_operator_runs() {
        let (mut rng, mut too_few, blocks) = (StdRng::seed_from_u64(2420), 0, 4000);
        for _ in 0..120 {
            let sizes = [10, rng.random_range(2..30), rng.random_range(12..50)];
            // One house may be all one operator's. The other has two at least.
            let sponsored = [0, rng.random_range(0..sizes[1]), sizes[2] - rng.random_range(0..8)];
            let ring = sponsored_ring(sizes, sponsored, &mut rng);
            let count = sizes.iter().sum::<usize>().div_ceil(10);
            if ring.tenth().has_too_few_holders {
                too_few += 1;
                continue;
            }
            let lost = worst_loss(&ring, count, blocks, &mut rng);
            // One in 80, and chance: a small ring has few points, and these are few blocks.
            assert!(lost <= blocks / 40, "B2420: {lost} with {sponsored:?} of {sizes:?}");
        }
        assert!(too_few < 24, "{too_few} fleets were not tried");
    }

    #[test]
    fn b2420_two_middles_are_too_few_beside_one_operators_couriers() {
        let ring = |sponsored| {
            sponsored_ring([4, 2, 24], [0, 0, sponsored], &mut StdRng::seed_from_u64(1))
        };
        assert!(ring(24).tenth().has_too_few_holders);
        assert!(!ring(0).tenth().has_too_few_holders);
    }

    /// Two middles of four have gone. That is for the stewards to mend, and the disks are not full.
    #[test]
    fn b2580_operators_do_not_make_a_fleet_look_fuller() {
        let tenth = |sponsored| {
            sponsored_ring([14, 2, 14], [0, 0, sponsored], &mut StdRng::seed_from_u64(1)).tenth()
        };
        assert!(tenth(14).has_too_few_holders);
        assert!(tenth(14).exposed <= tenth(0).exposed, "B2580: {:?}", tenth(14));
    }
}
