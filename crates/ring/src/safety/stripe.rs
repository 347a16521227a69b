//! Finds the stripes that a few holders could destroy, as writes that pass over slow ones leave them.

use std::collections::BTreeMap;

use super::{FleetSize, destroys_stripe};
use crate::identity::ServerId;

/// With more, some tenth has nine blocks of any stripe, and only whoever has the key can pick it.
const FEW_MAX: usize = 10;
/// Every choice is tried among this many holders.
pub(super) const TRIED_MAX: usize = 12;

/// Whether a stripe that is `placed` so should wait for the `missed` holders, who would have it
/// lie `unhurried`. A tenth may be down for long, and publishes must go on then.
pub fn must_wait(
    placed: Vec<Vec<ServerId>>,
    unhurried: Vec<Vec<ServerId>>,
    missed: usize,
    servers: FleetSize,
) -> bool {
    missed > servers.tenth_with_margin()
        && is_gathered(placed, servers)
        && !is_gathered(unhurried, servers)
}

/// Whether a tenth of `servers`, and only a few, have every copy of more of `blocks` than parity covers.
pub(super) fn is_gathered(mut blocks: Vec<Vec<ServerId>>, servers: FleetSize) -> bool {
    let few = FEW_MAX.min(servers.tenth());
    while destroys_stripe(blocks.len()) {
        let mut copies = BTreeMap::<_, usize>::new();
        blocks.iter().flatten().for_each(|it| *copies.entry(*it).or_default() += 1);
        if copies.len() <= TRIED_MAX {
            let bit = |id: &ServerId| 1_u32 << copies.range(..id).count();
            let blocks = Vec::from_iter(blocks.iter().map(|it| it.iter().map(bit).sum::<u32>()));
            let lost = |set: u32| blocks.iter().filter(|it| *it & !set == 0).count();
            let mut sets = (0..1_u32 << copies.len()).filter(|it| it.count_ones() as usize <= few);
            return sets.any(|it| destroys_stripe(lost(it)));
        }
        // The holder with the fewest copies is the least likely to be one of them.
        let least = copies.into_iter().min_by_key(|it| it.1).map(|it| it.0);
        blocks.retain(|it| it.iter().all(|holder| Some(*holder) != least));
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::Identity;

    #[test]
    fn b2620_no_stripe_waits_for_a_tenth_that_is_down() {
        let ids = Vec::from_iter((0..26).map(|it| ServerId::of(&Identity::from_seed([it; 32]))));
        let spread = Vec::from_iter(ids.windows(3).map(<[_]>::to_vec));
        let waits =
            |missed| must_wait(vec![ids[..3].to_vec(); 24], spread.clone(), missed, FleetSize(30));
        assert!(!waits(3) && waits(4));
    }
}
