//! Blocks that share a ring position, of which a full-size network has a few.
//!
//! Repair names blocks by position, so a server that has one of two seems to have both. Only a
//! proof shows the gap, and the missing block is then sent by its address. One that has no copy
//! left is found by the store's hints.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::identity::ServerId;

use super::{
    Repair,
    calls::{Hides, LIST_MAX, PROOFS_MAX, Twins},
    each,
};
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
            if are_twins(&block.address, theirs.next().flatten()) {
                self.write_back(peer, block).await;
            } else {
                rest.push(block);
            }
        }
        rest
    }

    /// Of these blocks, each with the servers that list its position, finds those in whose place
    /// the first has a twin. It decodes them, sends them to all, and returns them.
    pub(super) async fn restore_hidden(
        &self,
        listed: &BTreeMap<BlockAddress, Vec<ServerId>>,
    ) -> Vec<BlockAddress> {
        let mut by_first = BTreeMap::<_, Vec<_>>::new();
        listed.iter().for_each(|(it, holders)| by_first.entry(holders[0]).or_default().push(*it));
        let hidden = each(by_first, |(peer, all)| self.hidden_at(peer, all)).await.concat();
        for address in &hidden {
            let Ok(stripe) = self.gatherer.rebuild(address.stripe, Vec::new()).await else {
                continue;
            };
            self.metrics.decoded.inc();
            let send = |peer: &ServerId| self.write_back(*peer, stripe.block(address.column));
            each(&listed[address], send).await;
        }
        hidden
    }

    /// The peer must name each twin, or its word alone would cause decodes.
    async fn hidden_at(&self, peer: ServerId, addresses: Vec<BlockAddress>) -> Vec<BlockAddress> {
        let mut hidden = Vec::new();
        for chunk in addresses.chunks(LIST_MAX) {
            let said = self.call(peer, &Hides(chunk.to_vec())).await.unwrap_or_default();
            hidden.extend(chunk.iter().zip(said).filter(|it| it.1).map(|it| *it.0));
        }
        hidden.truncate(PROOFS_MAX);
        if !hidden.is_empty() {
            let mut theirs = self.call(peer, &Twins(hidden.clone())).await.into_iter().flatten();
            hidden.retain(|it| are_twins(it, theirs.next().flatten()));
        }
        hidden
    }

    async fn write_back(&self, peer: ServerId, block: CheckedBlock) {
        let (block, nonce) = (block.into_inner(), self.node.host.random());
        self.call(peer, &Put { block, reason: Reason::WriteBack, nonce }).await;
    }
}

fn are_twins(one: &BlockAddress, other: Option<BlockAddress>) -> bool {
    other.is_some_and(|it| it != *one && it.position() == one.position())
}
