//! Suggests the house that the network needs a new server in most.

use std::collections::BTreeMap;

use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{House, Member, Operator},
};
use shelf_server::Limits;

use crate::worth::visits_a_month;

/// With fewer servers in a house, circuits and copies have too few places to go.
pub const HOUSE_SERVERS_MIN: usize = 4;

/// What the houses have, counting the servers suggested so far.
#[derive(Default)]
pub struct Houses {
    totals: [Totals; 3],
    operators: BTreeMap<Operator, House>,
    is_short_of_disk: bool,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    servers: usize,
    /// The whole visits that it could carry in a month.
    visits: u64,
    points: u64,
}

impl Houses {
    /// While the fleet `is_short_of_disk`, no server with a disk is suggested as a guard.
    pub fn new(is_short_of_disk: bool) -> Self {
        Self { is_short_of_disk, ..Self::default() }
    }

    /// Ties the server's operator to its house, and counts it if it `is_present`.
    pub fn add(&mut self, member: &Member, is_present: bool) {
        self.operators.entry(member.operator).or_insert(member.house);
        if is_present {
            let totals = &mut self.totals[member.house.index()];
            totals.servers += 1;
            totals.visits += visits_a_month(&Limits::listed(member), member.house);
            totals.points += u64::from(member.points);
        }
    }

    /// The house that an operator's servers are in.
    pub fn of(&self, operator: &Operator) -> Option<House> {
        self.operators.get(operator).copied()
    }

    /// The house that is furthest behind, among those that a server with or without a disk can join.
    pub fn neediest(&self, has_disk: bool) -> House {
        let is_small = |house: &House| self.totals[house.index()].servers < HOUSE_SERVERS_MIN;
        let can_join = |house: &House| match HOLDER_HOUSES.contains(house) {
            true => has_disk,
            false => !has_disk || !self.is_short_of_disk || is_small(house),
        };
        let rank = |house: &House| {
            let servers = self.totals[house.index()].servers.min(HOUSE_SERVERS_MIN);
            (servers, self.supply(*house))
        };
        House::ALL.into_iter().filter(can_join).min_by_key(rank).unwrap_or(House::Guard)
    }

    /// The visits that a house can carry, or its disk if that lags more, in thousandths of the houses'
    /// mean. Every visit crosses all three houses, and the two that hold blocks share them equally.
    fn supply(&self, house: House) -> u64 {
        let share = |houses: &[House], amount: fn(&Totals) -> u64| {
            let all: u64 = houses.iter().map(|it| amount(&self.totals[it.index()])).sum();
            1000 * houses.len() as u64 * amount(&self.totals[house.index()]) / all.max(1)
        };
        let visits = share(&House::ALL, |it| it.visits);
        match HOLDER_HOUSES.contains(&house) {
            true => visits.min(share(&HOLDER_HOUSES, |it| it.points)),
            false => visits,
        }
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::identity::{Contact, Identity, ServerId};

    use super::*;

    #[test]
    fn guards_get_the_most_servers_since_a_visit_costs_them_the_most() {
        let mut houses = Houses::new(false);
        for seed in 0..100 {
            let id = ServerId::of(&Identity::from_seed([seed; 32]));
            let contact = Contact { id, address: ([127, 0, 0, 1], 1).into() };
            houses.add(&Member::new(contact, houses.neediest(true), [0; 8]), true);
        }
        let guards = houses.totals[House::Guard.index()].servers;
        assert!((39..=45).contains(&guards), "{guards}");
    }

    #[test]
    fn uneven_servers_leave_the_houses_even() {
        let mut houses = Houses::new(false);
        for seed in 0..=255 {
            let id = ServerId::of(&Identity::from_seed([seed; 32]));
            let [a, b, c, ..] = id.as_bytes().map(u16::from);
            let contact = Contact { id, address: ([127, 0, 0, 1], 1).into() };
            let (has_disk, bandwidth) = (a % 8 != 0, u64::from(12 + b) << 19);
            let house = houses.neediest(has_disk);
            assert!(has_disk || house == House::Guard);
            let member = Member::new(contact, house, [0; 8]);
            houses.add(&Member { bandwidth, points: 100 + 15 * c, ..member }, true);
        }
        assert!(House::ALL.iter().all(|house| (950..=1050).contains(&houses.supply(*house))));
        houses.is_short_of_disk = true;
        houses.totals[House::Guard.index()].visits = 1;
        assert_ne!(houses.neediest(true), House::Guard);
    }
}
