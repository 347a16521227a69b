//! Works out what a server's lanes may come to, from its own limits and from the roster.

use shelf_net::{
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    roster::{House, Member, POINTS_USUAL, Roster},
};
use shelf_node::{Limits, Node, savings::Allowance};

/// The share of a house that newcomers leave free: a tenth, and some for uneven luck.
const RESERVE: f64 = 0.15;
/// A house of at least this many servers also keeps back the share of one.
const SMALL_HOUSE_MIN: usize = 4;
/// The share of what newcomers may take that is open to fast lanes.
const FAST_SHARE: f64 = 0.75;
/// A guard's savings pay at most this many times what its links book. They are noted on the disk
/// only so far ahead.
const PRICE_MAX: f64 = 4.0;

/// In bytes sent each second.
#[derive(Clone, Copy)]
pub struct RateLimits {
    pub total: u64,
    pub newcomers: u64,
    /// The same two, for a fast lane.
    pub fast_total: u64,
    pub fast_newcomers: u64,
    /// What a guard's links may come to, before they would fill its share of what repair leaves in
    /// a later house.
    pub onward: u64,
    /// What guards send as ushers, for each byte on the links of visits.
    pub ushering: f64,
}

/// A server's limits with no savings, and with all servers that have a plan at their ports.
#[derive(Clone, Copy)]
pub struct RateRange {
    steady: RateLimits,
    peak: RateLimits,
    /// What a guard's links cost the narrowest house, in times what they cost the guard. Paying that
    /// keeps its own savings no fuller than theirs, so it lends no more than they can carry.
    price: f64,
}

impl RateRange {
    pub fn of(node: &Node, repair_need: u64) -> Self {
        let steady = RateLimits::of(node, repair_need, Limits::clone);
        let peak = RateLimits::of(node, repair_need, Limits::at_port);
        if node.savings.is_none() {
            return Self { steady, peak, price: 1.0 };
        }
        let calm = RateLimits::of(node, 0, Limits::clone);
        let price = calm.total as f64 / (1.0 + calm.ushering) / calm.onward.max(1) as f64;
        Self { steady, peak, price: price.clamp(1.0, PRICE_MAX) }
    }

    /// The limits with these savings, if any. A fast lane has no end, so it leaves their reserve alone.
    pub fn within(self, allowance: Option<Allowance>) -> RateLimits {
        let RateLimits { fast_total, fast_newcomers, .. } = self.usual(allowance);
        // With no plan of its own, a guard still lets a rush walk on the savings of those behind it.
        // It admits no more clients for that, so the rest go on to guards that have savings (B5025).
        let RateLimits { onward, ushering, .. } = self.peak;
        let own = RateLimits { onward, ushering, ..self.steady };
        let all = allowance.map_or(own, |it| self.raised_to(it.lanes));
        RateLimits { fast_total, fast_newcomers, ..all }
    }

    /// The same, without the reserve for a rush.
    pub fn usual(self, allowance: Option<Allowance>) -> RateLimits {
        allowance.map_or(self.steady, |it| self.raised_to(it.usual_lanes))
    }

    /// The other houses are taken to burst in the same proportion, as far as their ports go.
    fn raised_to(self, total: u64) -> RateLimits {
        let Self { steady, peak, .. } = self;
        let times = total as f64 / steady.total.max(1) as f64;
        let raised = |rate: u64, most: u64| ((rate as f64 * times) as u64).min(most);
        let newcomers = raised(steady.newcomers, peak.newcomers);
        RateLimits::new(total, newcomers, raised(steady.onward, peak.onward), steady.ushering)
    }

    /// What savings pay each second on top of links of `lane_rate`.
    pub fn surcharge_on(self, lane_rate: u64) -> u64 {
        (lane_rate as f64 * (self.price - 1.0)) as u64
    }
}

impl RateLimits {
    pub fn for_newcomers(self, is_fast: bool) -> u64 {
        if is_fast { self.fast_newcomers } else { self.newcomers }
    }

    pub fn for_admitted(self, is_fast: bool) -> u64 {
        if is_fast { self.fast_total } else { self.total }
    }

    /// What is left for grants beside `overhead`. The other houses are taken to have as much.
    pub fn less(self, overhead: u64) -> Self {
        let left = |rate: u64| {
            let part = u128::from(rate) * u128::from(overhead) / u128::from(self.total.max(1));
            rate.saturating_sub(part.try_into().unwrap_or(u64::MAX))
        };
        Self {
            total: left(self.total),
            newcomers: left(self.newcomers),
            fast_total: left(self.fast_total),
            fast_newcomers: left(self.fast_newcomers),
            ..self
        }
    }

    pub fn new(total: u64, newcomers: u64, onward: u64, ushering: f64) -> Self {
        let fast_newcomers = (newcomers as f64 * FAST_SHARE) as u64;
        Self { total, newcomers, fast_total: total, fast_newcomers, onward, ushering }
    }

    /// Only guards can tell newcomers from others, so they keep the whole fleet's reserve.
    /// `pace` turns a server's steady limits into those that are meant.
    fn of(node: &Node, repair_need: u64, pace: fn(&Limits) -> Limits) -> Self {
        let roster = node.directory.current();
        let house = roster.admitted(&node.id).map_or(House::Middle, |member| member.house);
        let Some(total) = pace(&node.limits).lane_budget(house) else {
            return Self::new(u64::MAX, u64::MAX, u64::MAX, 0.0);
        };
        if house != House::Guard {
            return Self::new(total, total, total, 0.0);
        }
        // Clients come first by the steady rates, and in a rush go on by the ports that are listed.
        let listed_port = roster.admitted(&node.id).and_then(|member| member.port);
        let known = Limits { port: node.limits.port.min(listed_port), ..node.limits };
        let [by_rate, by_pace] = [Limits::clone, pace].map(|pace| {
            let own = pace(&known).lane_budget(house).unwrap_or(total) as f64;
            (own, house_total(&roster, House::Guard, 0, pace).max(1.0))
        });
        // This guard's part of a house.
        let part = |house, need| {
            let all = house_total(&roster, house, need, pace);
            let [one, other] = [by_rate, by_pace].map(|(own, guards)| own * (all / guards));
            one.max(other)
        };
        let usable = |house| part(house, 0) * (1.0 - reserve_of(roster.house(house).len()));
        let newcomers = House::ALL.map(usable).into_iter().fold(f64::INFINITY, f64::min) as u64;
        let onward = part(House::Courier, repair_need)
            .min(part(House::Middle, repair_need) / cost(Lane::Reader.middle_rate()))
            as u64;
        let relayed = [Direction::Down, Direction::Up].map(|it| Lane::Reader.relay_rate(it));
        let has_ushers = roster.house(House::Guard).len() > 1;
        // Guards that burst take on ushering for the others.
        let kept = by_rate.1 / by_pace.1;
        let ushering = if has_ushers { cost(relayed[0] + relayed[1]) * kept } else { 0.0 };
        Self::new(total, newcomers, onward, ushering)
    }
}

/// What the servers of `house` send each second, in all, for one link on `lane`.
pub fn booked_for(house: House, lane: Lane) -> u64 {
    let both_ways =
        |rate: fn(Lane, Direction) -> u64| rate(lane, Direction::Down) + rate(lane, Direction::Up);
    let legs = CIRCUITS_PER_LINK as u64;
    match house {
        House::Guard if lane.is_spare() => {
            both_ways(Lane::link_rate) + legs * both_ways(Lane::relay_rate)
        }
        House::Guard => both_ways(Lane::link_rate),
        House::Middle => legs * lane.middle_rate(),
        House::Courier => legs * lane.relay_rate(Direction::Down),
    }
}

/// What a hop that books `leg_rate` sends for each byte that a guard does. It is much the same on
/// every step of a visit as on `reader`.
fn cost(leg_rate: u64) -> f64 {
    let link = Lane::Reader.link_rate(Direction::Down) + Lane::Reader.link_rate(Direction::Up);
    CIRCUITS_PER_LINK as f64 * leg_rate as f64 / link as f64
}

/// The share that newcomers leave free in a house of so many `servers`.
fn reserve_of(servers: usize) -> f64 {
    if servers < SMALL_HOUSE_MIN { RESERVE } else { RESERVE.max(1.0 / servers as f64) }
}

/// What all of a house gives to lanes, while a usual holder sends `repair_need`.
fn house_total(
    roster: &Roster,
    house: House,
    repair_need: u64,
    pace: fn(&Limits) -> Limits,
) -> f64 {
    let given = |member: &Member| {
        let limits = Limits::listed(member);
        let points = roster.ring().tenth().points_of(member);
        let need = repair_need.saturating_mul(points.into()) / u64::from(POINTS_USUAL);
        // Repair has savings of its own, so it and the lanes share only the port.
        let port = limits.at_port();
        let beside_repair = port.lane_budget(house)?.saturating_sub(port.kept_for_repair(need));
        Some(pace(&limits).lane_budget(house)?.min(beside_repair))
    };
    roster.house(house).iter().filter_map(given).sum::<u64>() as f64
}
