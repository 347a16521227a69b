//! Keeps any tenth of the servers from having so much of the ring that its loss destroys files (P3).
//!
//! Points follow disks, up to a bound. The invariant is the same for every fleet: take a tenth of
//! all admitted servers, rounded up. So many of the holders that take blocks have every copy of at
//! most one block in 40 on average, or else [`Tenth::has_too_few_holders`] is set. All of it is
//! worked out in whole numbers, so that every machine gets the same ring.

use std::cmp::Reverse;

use crate::{
    identity::ServerId,
    placement::{COPIES, HOLDER_HOUSES},
    roster::Member,
};

pub const MILLION: u64 = 1_000_000;
/// Of a million blocks, how many may have every copy on one tenth of the servers. A stripe outlasts
/// the loss of eight blocks, so that tenth destroys about one stripe in 10^11.
pub const EXPOSED_MAX: u64 = 12_500;
/// The same while some holders are silent or retire, so that everyday outages move no other blocks.
const EXPOSED_IN_OUTAGE_MAX: u64 = 2 * EXPOSED_MAX;
/// A bound has this many significant bits, so that few admissions change it.
const BOUND_BITS: u32 = 4;

/// What the loss of a tenth of one fleet's servers could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tenth {
    /// The most points that a holder has on the ring, if some were admitted with more.
    pub bound: Option<u16>,
    /// Of a million new blocks, how many get every copy on the worst tenth, rounded down as P3
    /// counts it. It limits the room, and "full" must not be said for the sake of a margin.
    pub exposed: u64,
    /// Whether no bound keeps the invariant, as a tenth of the servers is too many of the holders.
    pub has_too_few_holders: bool,
    /// The smallest holder of the largest tenth, if that is enough servers to have every copy.
    last: Option<Rank>,
}

type Rank = (u16, ServerId);

impl Tenth {
    /// For these admitted servers, by house, if only the `open` ones take blocks. Writes and repair
    /// gather every copy there. The bound is never higher for that, as the others may return.
    pub fn of(admitted: [&[Member]; 3], is_open: impl Fn(&Member) -> bool) -> Self {
        let servers = admitted.iter().map(|it| it.len()).sum();
        let holders = HOLDER_HOUSES.map(|it| admitted[it.index()]);
        let open = holders.map(|house| Vec::from_iter(house.iter().copied().filter(&is_open)));
        let of_all = Self::default().fitted_to(holders, servers, EXPOSED_MAX);
        of_all.fitted_to(open.each_ref().map(Vec::as_slice), servers, EXPOSED_IN_OUTAGE_MAX)
    }

    /// Lowers the bound until a tenth of `servers`, among these holders, exposes at most `tolerated`.
    fn fitted_to(self, holders: [&[Member]; 2], servers: usize, tolerated: u64) -> Self {
        let mut ranks = Vec::from_iter(holders.iter().copied().flatten().map(rank));
        let [count, promised] = [servers.div_ceil(10), servers / 10].map(|it| it.min(ranks.len()));
        // So few have every copy of no block.
        if count < COPIES {
            return self;
        }
        ranks.sort_unstable_by_key(|it| Reverse(*it));
        let points = holders.map(|house| {
            let mut points = Vec::from_iter(house.iter().map(|it| it.points));
            points.sort_unstable_by_key(|it| Reverse(*it));
            points
        });
        // Once three quarters of the holders are alike, going lower would only cost room.
        let floor = ranks[ranks.len() * 3 / 4].0;
        let largest = ranks[0].0.min(self.bound.unwrap_or(u16::MAX));
        let mut bound = largest;
        while bound > floor && exposed(&points, count, bound) > tolerated {
            bound = step_down(bound).max(floor);
        }
        let is_unsafe = exposed(&points, count, bound) > tolerated;
        Self {
            bound: (bound < largest).then_some(bound).or(self.bound),
            exposed: exposed(&points, promised, bound),
            has_too_few_holders: self.has_too_few_holders || is_unsafe,
            last: Some(ranks[count - 1]),
        }
    }

    /// A holder's points on the ring.
    pub fn points_of(&self, holder: &Member) -> u16 {
        holder.points.min(self.bound.unwrap_or(u16::MAX))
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

/// The blocks in a million that the worst `count` holders have all copies of. Each house's `points`
/// descend. A block has a copy in each house, and the third on any other holder.
fn exposed(points: &[Vec<u16>; 2], count: usize, bound: u16) -> u64 {
    let sums = points.each_ref().map(|house| {
        let sums = house.iter().scan(0, |sum, it| {
            *sum += u128::from(bound.min(*it));
            Some(*sum)
        });
        Vec::from_iter([0].into_iter().chain(sums))
    });
    let whole = sums.each_ref().map(|it| it[it.len() - 1]);
    let with_middles = |middles: usize| {
        let lost = [*sums[0].get(middles)?, *sums[1].get(count - middles)?];
        let (taken, all) = (lost[0] + lost[1], whole[0] + whole[1]);
        let (lost, whole, counts) = match whole.contains(&0) {
            true => ([taken; 2], [all; 2], [count; 2]),
            false => (lost, whole, [middles, count - middles]),
        };
        // The points of the first two holders, times `scale`.
        let [middles, couriers] = counts.map(|it| it as u128);
        let (two, scale) = (lost[0] * couriers + lost[1] * middles, middles * couriers);
        let hits = u128::from(MILLION) * lost[0] * lost[1] * (taken * scale).checked_sub(two)?;
        hits.checked_div(whole[0] * whole[1] * (all * scale - two))
    };
    (0..=count).filter_map(with_middles).max().unwrap_or(0) as u64
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_format::signing::PublicKey;

    use super::*;
    use crate::{
        identity::Contact,
        placement::Placement,
        ring::{Admitted, Ring},
        roster::House,
    };

    const BLOCKS: usize = 1000;

    /// Disks of two sizes or of any, of which the large ones are the likelier to die or retire.
    fn random_ring(servers: usize, rng: &mut StdRng) -> Ring {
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
}
