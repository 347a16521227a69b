//! Finds the stripes that a few holders could destroy, as writes that pass over slow ones leave them.

use std::collections::BTreeMap;

use shelf_format::PARITY_COLUMNS;
use shelf_net::identity::ServerId;

/// With more, some tenth has nine blocks of any stripe, and only whoever has the key can pick it.
const FEW_MAX: usize = 10;
/// Every choice is tried among this many holders.
const TRIED_MAX: usize = 12;

/// Whether a tenth of `servers`, and only a few, have every copy of more of `blocks` than parity covers.
pub fn is_gathered(mut blocks: Vec<Vec<ServerId>>, servers: usize) -> bool {
    let few = FEW_MAX.min(servers / 10);
    while blocks.len() > PARITY_COLUMNS {
        let mut copies = BTreeMap::<_, usize>::new();
        blocks.iter().flatten().for_each(|it| *copies.entry(*it).or_default() += 1);
        if copies.len() <= TRIED_MAX {
            let bit = |id: &ServerId| 1_u32 << copies.range(..id).count();
            let blocks = Vec::from_iter(blocks.iter().map(|it| it.iter().map(bit).sum::<u32>()));
            let lost = |set: u32| blocks.iter().filter(|it| *it & !set == 0).count();
            let mut sets = (0..1_u32 << copies.len()).filter(|it| it.count_ones() as usize <= few);
            return sets.any(|it| lost(it) > PARITY_COLUMNS);
        }
        // The holder with the fewest copies is the least likely to be one of them.
        let least = copies.into_iter().min_by_key(|it| it.1).map(|it| it.0);
        blocks.retain(|it| it.iter().all(|holder| Some(*holder) != least));
    }
    false
}
