//! How far a fleet may grow before its blocks have spread (P3).
//!
//! A newcomer makes the tenth larger at once, and takes its share of the blocks hours later. Until
//! then the whole of that larger tenth can be picked among the holders from before.

use super::{
    FleetSize, Tenth,
    bound::{EXPOSED_IN_OUTAGE_MAX, exposed},
    can_expose,
};
use crate::{
    placement::HOLDER_HOUSES,
    roster::{House, Member, Roster},
};

/// The ring keeps a margin of one server in the tenth, so this many may always join. That also lets
/// a fleet with too few holders get the ones that it needs.
const STEP_MIN: usize = 9;

/// How many more servers may join before the new ones have settled.
///
/// Servers that are away come back without waiting, since they may have last copies. So their places
/// are kept for them, but for the smallest step, or the dead would keep their replacements out.
pub fn places(roster: &Roster) -> usize {
    let settled = House::ALL.map(|house| {
        let counted = roster.counted_in(house).iter().copied();
        Vec::from_iter(counted.filter(|it| !roster.is_new(&it.id())))
    });
    let size_max = size_max_after(settled.each_ref().map(Vec::as_slice)).0;
    let admitted: usize = House::ALL.iter().map(|it| roster.admitted_in(*it).len()).sum();
    let new = FleetSize::of(roster).0 - settled.iter().map(Vec::len).sum::<usize>();
    size_max.saturating_sub(admitted).max(STEP_MIN.saturating_sub(new))
}

/// The largest fleet whose tenth cannot destroy what lies on the `settled` servers.
fn size_max_after(settled: [&[Member]; 3]) -> FleetSize {
    let servers: usize = settled.iter().map(|it| it.len()).sum();
    let holders = HOLDER_HOUSES.map(|house| settled[house.index()]);
    let bound = Tenth::of(settled, |_| true).bound.unwrap_or(u16::MAX);
    let is_harmless = |lost: &usize| {
        !can_expose(*lost)
            || *lost < holders[0].len() + holders[1].len()
                && exposed(holders, *lost, bound) <= EXPOSED_IN_OUTAGE_MAX
    };
    let least_harmful = Vec::from_iter(0..servers + 10).partition_point(is_harmless);
    FleetSize((10 * least_harmful - 1).max(servers + STEP_MIN))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::{Contact, ServerId};

    fn after(houses: [usize; 3]) -> usize {
        let settled = House::ALL.map(|house| {
            let member = |index: usize| {
                let key = blake3::hash(format!("{house} {index}").as_bytes());
                let id = ServerId(shelf_format::signing::PublicKey(*key.as_bytes()));
                Member::new(Contact { id, address: ([127, 0, 0, 1], 1).into() }, house, [0; 8])
            };
            Vec::from_iter((0..houses[house.index()]).map(member))
        });
        size_max_after(settled.each_ref().map(Vec::as_slice)).0
    }

    #[test]
    fn b2200_a_fleet_about_doubles_at_each_step_and_can_always_grow() {
        assert_eq!([after([0; 3]), after([4; 3])], [29, 39]);
        for third in [10, 20, 100, 1000] {
            let times = after([third; 3]) as f64 / (3 * third) as f64;
            assert!((1.8..2.7).contains(&times), "{third}: {times}");
        }
        assert_eq!(after([100, 2, 2]), 113);
    }
}
