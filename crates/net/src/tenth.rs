//! Keeps any tenth of the servers from having so much of the ring that its loss destroys files (P3).
//!
//! Points follow disks, up to a bound that follows the fleet. All of it is worked out in
//! whole numbers, so that every machine gets the same ring.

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
/// Silent servers lower the bound only past this, so that everyday outages move no other blocks.
const EXPOSED_IN_OUTAGE_MAX: u64 = 2 * EXPOSED_MAX;
/// A bound has this many significant bits, so that few admissions change it.
const BOUND_BITS: u32 = 4;

/// What the loss of a tenth of one fleet's servers could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tenth {
    /// The most points that a holder has on the ring, if some were admitted with more.
    pub bound: Option<u16>,
    /// Of a million blocks, how many have all their rightful holders in the worst tenth. It passes
    /// [`EXPOSED_MAX`] only where too few of the servers are holders.
    pub exposed: u64,
    /// The smallest holder of the largest tenth, if that is enough servers to have every copy.
    last: Option<Rank>,
    median: u16,
}

type Rank = (u16, ServerId);

impl Tenth {
    /// For these admitted servers, by house.
    pub fn of(houses: [&[Member]; 3]) -> Self {
        Self::default().fitted_to(houses, EXPOSED_MAX)
    }

    /// For those of them that are present, since repair gathers every copy there. The bound never
    /// rises, as the others may return.
    pub fn among(self, present: [&[Member]; 3]) -> Self {
        let fitted = self.fitted_to(present, EXPOSED_IN_OUTAGE_MAX);
        if fitted.bound == self.bound { Self { exposed: self.exposed, ..fitted } } else { fitted }
    }

    /// Lowers the bound, if it leaves more than `tolerated` exposed.
    fn fitted_to(self, houses: [&[Member]; 3], tolerated: u64) -> Self {
        let holders = HOLDER_HOUSES.map(|it| houses[it.index()]);
        let mut ranks = Vec::from_iter(holders.iter().copied().flatten().map(rank));
        let count = (houses.iter().map(|it| it.len()).sum::<usize>() / 10).min(ranks.len());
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
        let (mut bound, is_too_high) = (largest, exposed(&points, count, largest) > tolerated);
        while is_too_high && bound > floor && exposed(&points, count, bound) > EXPOSED_MAX {
            bound = step_down(bound).max(floor);
        }
        Self {
            bound: (bound < largest).then_some(bound).or(self.bound),
            exposed: exposed(&points, count, bound),
            last: Some(ranks[count - 1]),
            median: ranks[ranks.len() / 2].0,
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

    /// Whether `holder` is among them, or at least larger than most.
    pub fn is_large(&self, holder: &Member) -> bool {
        self.last.is_some_and(|last| rank(holder) >= last || holder.points > self.median)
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
        let (taken, all, count) = (lost[0] + lost[1], whole[0] + whole[1], count as u128);
        let (lost, whole) = if whole.contains(&0) { ([taken; 2], [all; 2]) } else { (lost, whole) };
        let chances = whole[0] * whole[1] * (all * count - 2 * taken);
        (u128::from(MILLION) * lost[0] * lost[1] * taken * (count - 2)).checked_div(chances)
    };
    (0..=count).filter_map(with_middles).max().unwrap_or(0) as u64
}
