//! Blocks that share a ring position, of which a full-size network has a few.
//!
//! Repair names blocks by position, so a server that has one of two seems to have both. Only a
//! proof shows the gap, and the missing block is then sent by its address.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::identity::ServerId;

use super::{Repair, calls::Twins};
use crate::holder::calls::{Put, Reason};

impl Repair {
    /// The blocks in `range` that share their position with another here, by position.
    pub(super) fn twins_in(&self, range: &RangeInclusive<u64>) -> BTreeMap<u64, Vec<CheckedBlock>> {
        // One block may also be in two slots. If the disk refuses to free one, the scrub tries again.
        let _ = self.store.remove_duplicates(&self.store.shared_positions(range.clone()));
        let read = |position| Some((position, self.store.all_at(position).ok()?));
        self.store.shared_positions(range.clone()).into_iter().filter_map(read).collect()
    }

    /// Another block that is here at the position of `address`.
    pub(super) fn twin_of(&self, address: &BlockAddress) -> Option<BlockAddress> {
        let blocks = self.store.all_at(address.position()).ok()?;
        blocks.into_iter().map(|it| it.address).find(|it| it != address)
    }

    /// Of `blocks`, which `peer` lists and does not prove, sends it those that have a twin, and
    /// returns the rest. Nobody can make up a twin for a given block, so a cheat gains nothing.
    pub(super) async fn send_twins(
        self: &Arc<Self>,
        peer: ServerId,
        blocks: Vec<CheckedBlock>,
    ) -> Vec<CheckedBlock> {
        if blocks.is_empty() {
            return blocks;
        }
        let call = Twins(blocks.iter().map(|it| it.address).collect());
        let mut theirs = self.call(peer, &call).await.into_iter().flatten();
        let mut rest = Vec::new();
        for block in blocks {
            let address = block.address;
            let is_twin = |it: &BlockAddress| *it != address && it.position() == address.position();
            if theirs.next().flatten().is_some_and(|it| is_twin(&it)) {
                let (block, nonce) = (block.into_inner(), self.node.host.random());
                self.call(peer, &Put { block, reason: Reason::WriteBack, nonce }).await;
            } else {
                rest.push(block);
            }
        }
        rest
    }
}
