//! Brings a block to its rightful holders when those who have it do not.
//!
//! An honest server offers its copy to any rightful holder that lacks it. Liars can keep a block
//! to themselves, show it to whoever asks, and destroy it later. So what others claim is no reason
//! for a rightful holder to go without.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shelf_format::{BlockAddress, StripeName};
use shelf_net::{identity::ServerId, placement::COPIES};

use crate::{
    known::columns,
    repair::{Repair, plan::Group},
};

impl Repair {
    /// The rightful holders that lack the group's one block, although nothing keeps them from it.
    pub(super) fn left_out(&self, group: &Group) -> Vec<ServerId> {
        if self.is_sparing() {
            return Vec::new();
        }
        let candidates = group.candidates.iter().take(COPIES);
        // A newcomer waits for its moves, which may take hours.
        let left_out = candidates.filter(|it| it.would_take(0) && !it.is_new);
        left_out.map(|it| it.id).collect()
    }

    /// Has every block of these stripes fetched by a rightful holder that was left out. That one
    /// then offers it to the others.
    pub(super) async fn unpark(self: &Arc<Self>, stripes: BTreeSet<StripeName>) {
        let blocks: Vec<BlockAddress> = stripes.into_iter().flat_map(columns).collect();
        let groups = self.look_up(blocks).await;
        let takers = groups.iter().map(|(address, group)| (*address, self.left_out(group)));
        self.request_rebuilds(BTreeMap::from_iter(takers)).await;
    }
}
