//! How much traffic each server should draw: its admitted bandwidth, with a cap for each operator.

use std::collections::BTreeMap;

use shelf_net::{
    roster::{Member, Operator},
    rush,
};

/// An operator may draw this many times the share of an average one,
const TIMES_AVERAGE: f64 = 4.0;
/// or this share of its house if that is more,
const SHARE_ALWAYS: f64 = 0.02;
/// but no more than this where there are at least three.
const SHARE_MAX: f64 = 0.5;

/// The weights within one house.
pub struct Weights {
    rate: fn(&Member) -> u64,
    /// What the rate of each operator that is over the cap is multiplied by.
    scales: BTreeMap<Operator, f64>,
}

impl Weights {
    /// For all the admitted members of a house, so that an outage changes no weight.
    pub fn of(house: &[Member]) -> Self {
        Self::by(|it| it.bandwidth, house)
    }

    /// The same for later choices, which clients come to in a [`rush`].
    pub fn in_a_rush(house: &[Member]) -> Self {
        Self::by(rush::weight, house)
    }

    fn by(rate: fn(&Member) -> u64, house: &[Member]) -> Self {
        let mut totals = BTreeMap::<_, f64>::new();
        for member in house {
            *totals.entry(member.operator).or_default() += rate(member) as f64;
        }
        let average = 1.0 / totals.len() as f64;
        let cap = (TIMES_AVERAGE * average).clamp(SHARE_ALWAYS, SHARE_MAX).max(1.5 * average);
        let mut totals: Vec<_> = totals.into_iter().collect();
        totals.sort_by(|(_, one), (_, other)| other.total_cmp(one));

        // Caps the largest operators one by one, until the next is within the cap of what results.
        let (mut capped, mut rest) = (0, totals.iter().map(|(_, total)| total).sum::<f64>());
        let limit = loop {
            let limit = cap * rest / (1.0 - cap * capped as f64);
            match totals.get(capped) {
                Some((_, total)) if *total > limit && cap * ((capped + 1) as f64) < 1.0 => {
                    (capped, rest) = (capped + 1, rest - total);
                }
                _ => break limit,
            }
        };
        let scales = totals[..capped].iter().map(|(who, total)| (*who, limit / total)).collect();
        Self { rate, scales }
    }

    /// The weight of one of the house's members.
    pub fn weight(&self, member: &Member) -> f64 {
        (self.rate)(member) as f64 * self.scales.get(&member.operator).unwrap_or(&1.0)
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;
    use shelf_net::{
        identity::{Contact, ServerId},
        roster::House,
    };

    use super::*;

    /// The share of the first server, when each has an operator and a bandwidth.
    fn first_share(servers: impl IntoIterator<Item = (u16, u64)>) -> f64 {
        let contact = Contact { id: ServerId(PublicKey([0; 32])), address: ([0; 4], 0).into() };
        let member = |(operator, bandwidth): (u16, _)| Member {
            operator: Operator::named(&operator.to_string()),
            bandwidth,
            ..Member::new(contact, House::Guard, [0; 8])
        };
        let house: Vec<_> = servers.into_iter().map(member).collect();
        let weights = Weights::of(&house);
        weights.weight(&house[0]) / house.iter().map(|it| weights.weight(it)).sum::<f64>()
    }

    #[test]
    fn a_claim_counts_in_full_up_to_the_cap_however_it_is_split() {
        let others = |count: u16| (10..10 + count).map(|operator| (operator, 10));
        for (claims, honest, share) in [
            (&[(0, 30)][..], 19, 30.0 / 220.0),
            (&[(0, 1_000_000)], 19, 0.2),
            (&[(0, 1_000_000), (0, 1_000_000)], 19, 0.1),
            (&[(0, 1_000_000), (1, 900)], 18, 0.2),
            (&[(0, 1_000_000)], 999, 0.02),
            (&[(0, 1_000_000)], 3, 0.5),
            (&[(0, 1_000_000)], 1, 0.75),
            (&[(0, 1_000_000)], 0, 1.0),
        ] {
            let found = first_share(claims.iter().copied().chain(others(honest)));
            assert!((found - share).abs() < 1e-9, "{claims:?} among {honest}: {found}");
        }
    }
}
