//! Which blocks repair may store. A copy costs no pass, so the network must know the block already.
//!
//! The witnesses are in the other house than the block's source, so no one operator, and no one
//! house, can bring in a stripe. Cheap questions come first, and settle nearly every block.

use std::{collections::BTreeSet, sync::Arc};

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use shelf_format::{BlockAddress, DATA_COLUMNS, StripeName};
use shelf_net::{
    identity::ServerId,
    placement::{COPIES, HOLDER_HOUSES},
    roster::{House, Member},
};
use tokio::time::Instant;

use super::{Repair, jobs::columns, plan::Group};

/// How many columns of a stripe to ask one witness about, and how many of those it takes.
const SAMPLES: [(usize, usize); 2] = [(3, 3), (8, 6)];
/// If the samples fail, the stripe must be decodable, with this many columns at witnesses.
const WITNESSED_COLUMNS_MIN: usize = 4;

impl Repair {
    /// Those blocks that `source` may have invented. Each comes with another server that offered it.
    pub(super) async fn invented(
        self: &Arc<Self>,
        blocks: Vec<(BlockAddress, Option<ServerId>)>,
        source: ServerId,
    ) -> Vec<BlockAddress> {
        let roster = self.node.directory.current();
        let Some(&source) = roster.admitted(&source) else {
            return blocks.iter().map(|it| it.0).collect();
        };
        let sizes = HOLDER_HOUSES.map(|house| roster.house(house).len());
        let was_wiped = self.machine.lock().was_wiped(Instant::now());
        if was_wiped && source.house != House::Guard && sizes.iter().sum::<usize>() <= COPIES + 1 {
            // In so small a network the source may be the only holder left with a disk.
            return Vec::new();
        }
        // The other house may be this server alone, or have been wiped along with it.
        let needs_other_house = !was_wiped && sizes.iter().all(|size| *size > 1);
        let is_witness = move |it: &Member| {
            it.operator != source.operator && (it.house != source.house || !needs_other_house)
        };
        let is_witness_id = |id: ServerId| roster.admitted(&id).is_some_and(is_witness);
        let is_witnessed = |group: &Group| {
            group.holders(0).iter().any(|it| is_witness_id(group.candidates[*it].id))
        };
        let ask_one_witness = async |addresses| {
            self.look_up(addresses, move |all| {
                all.iter().copied().find(|it| is_witness(it)).into_iter().collect()
            })
            .await
        };

        let unseconded = blocks.into_iter().filter(|(_, other)| !other.is_some_and(is_witness_id));
        let mut left: Vec<_> = unseconded.map(|(address, _)| address).collect();
        let groups = ask_one_witness(left.clone()).await;
        left.retain(|address| !is_witnessed(&groups[address]));
        let stripes = |left: &[BlockAddress]| {
            BTreeSet::from_iter(left.iter().map(|it| it.stripe)).into_iter()
        };
        for (asked, needed) in SAMPLES {
            let sample = |stripe| self.secret_order(stripe).into_iter().take(asked);
            let groups = ask_one_witness(stripes(&left).flat_map(sample).collect()).await;
            left.retain(|it| {
                sample(it.stripe).filter(|it| is_witnessed(&groups[it])).count() < needed
            });
        }
        let all = || stripes(&left).flat_map(columns).collect();
        let held = self.look_up(all(), |all| all.to_vec()).await;
        let witnessed = self
            .look_up(all(), move |all| all.iter().copied().filter(|it| is_witness(it)).collect())
            .await;
        // A guard may have the other half itself.
        let needed = if source.house == House::Guard { DATA_COLUMNS / 2 } else { DATA_COLUMNS };
        left.retain(|address| {
            let columns = || columns(address.stripe);
            let is_decodable =
                columns().filter(|it| !held[it].holders(0).is_empty()).count() >= needed;
            let is_known = columns().filter(|it| is_witnessed(&witnessed[it])).count()
                >= WITNESSED_COLUMNS_MIN;
            !(is_decodable && is_known || is_witnessed(&witnessed[address]))
        });
        left
    }

    /// A stripe's columns in an order that nobody else knows, and that asking again does not change.
    fn secret_order(&self, stripe: StripeName) -> Vec<BlockAddress> {
        let mut order: Vec<_> = columns(stripe).collect();
        order.shuffle(&mut StdRng::from_seed(blake3::keyed_hash(&self.secret, &stripe.0).into()));
        order
    }
}
