//! Counts the copies that growth has left outside a block's rightful holders.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shelf_format::BlockAddress;
use shelf_net::placement::{self, COPIES, Placement};
use shelf_node::displaced;

use crate::{
    holder::calls::Get,
    repair::{
        Repair, each,
        plan::{Answer, Candidate, Group, NextAction},
    },
};

impl Repair {
    /// Adds the holders of displaced copies to each group's candidates.
    pub(super) async fn add_displaced(&self, groups: &mut [Group]) {
        let (roster, me) = (self.roster(), self.node.id);
        let is_displaced = |group: &Group| {
            group.candidates.last().is_some_and(|it| it.id == me) && {
                let placement = Placement::of(roster.ring(), group.positions[0]);
                placement.candidates().iter().all(|it| it.id() != me)
            }
        };
        // Where this server has such copies, others are likely to.
        if groups.iter().any(is_displaced) {
            displaced::refresh(&self.node).await;
        }
        for group in groups {
            let mut near = self.node.displaced.near(&roster, group.positions[0]);
            near.retain(|it| group.candidates.iter().all(|known| known.id != it.id()));
            group.candidates.extend(near.into_iter().map(Candidate::new));
        }
    }

    /// Those of `addresses` that two of their holders from before a growth list. They are believed
    /// as rightful ones are, or each block that has yet to move would be fetched to see that it exists.
    pub(super) async fn kept_by_former_holders(
        self: &Arc<Self>,
        mut addresses: Vec<BlockAddress>,
    ) -> BTreeSet<BlockAddress> {
        let roster = self.roster();
        if !roster.is_growing() {
            return BTreeSet::new();
        }
        addresses.sort_by_cached_key(BlockAddress::position);
        let former =
            |at| Group::new(at..=at, vec![at], placement::holders(roster.settled_ring(), at));
        let groups = addresses.iter().map(BlockAddress::position).map(former).collect();
        let groups = self.survey(groups, |group, _| NextAction::Ask(group.unasked())).await;
        let kept = addresses.into_iter().zip(groups).filter(|it| it.1.holders(0).len() > 1);
        kept.map(|it| it.0).collect()
    }

    /// Those of the `lost` blocks that a server sends which their group has not asked. Its word would
    /// not do, or two liars anywhere could keep a block from being decoded.
    pub(super) async fn shown_elsewhere(
        self: &Arc<Self>,
        mut lost: Vec<(BlockAddress, &Group)>,
    ) -> BTreeSet<BlockAddress> {
        let kept = self.kept_by_former_holders(lost.iter().map(|it| it.0).collect()).await;
        lost.retain(|it| !kept.contains(&it.0));
        if lost.is_empty() {
            return kept;
        }
        displaced::refresh(&self.node).await;
        lost.sort_by_key(|(_, asked)| asked.positions[0]);
        let roster = self.roster();
        let further = |(_, asked): &(_, &Group)| {
            let at = asked.positions[0];
            let was_asked = |id| {
                asked
                    .candidates
                    .iter()
                    .any(|it| it.id == id && !matches!(it.answer, Answer::NotAsked))
            };
            let places = self.node.displaced.places(&roster, at).into_iter();
            Group::new(at..=at, vec![at], places.filter(|it| !was_asked(it.id())))
        };
        let groups = lost.iter().map(further).collect();
        let groups = self.survey(groups, |group, _| NextAction::Ask(group.unasked())).await;
        let show = |(address, group): (BlockAddress, Group)| async move {
            for holder in group.holders(0) {
                let block =
                    self.call(group.candidates[holder].id, &Get { address }).await.flatten();
                if block.is_some_and(|it| it.address == address && it.check().is_ok()) {
                    return Some(address);
                }
            }
            None
        };
        let groups = Vec::from_iter(lost.iter().map(|it| it.0).zip(groups));
        each(groups, show).await.into_iter().flatten().chain(kept).collect()
    }

    /// Has each fallback prove one of the blocks that count as kept only because of its word.
    pub(super) async fn audit_outliers(self: &Arc<Self>, groups: &[Group]) {
        // For each fallback, the block with the highest lot.
        let mut samples = BTreeMap::new();
        for group in groups {
            let lot = u32::from_le_bytes(self.node.host.random());
            let block = lot as usize % group.positions.len();
            let NextAction::Kept { provers, .. } = group.plan(block) else { continue };
            for outlier in provers.into_iter().filter(|it| *it >= COPIES) {
                let sample = samples.entry(group.candidates[outlier].id).or_default();
                *sample = (lot, group.positions[block]).max(*sample);
            }
        }
        samples.remove(&self.node.id);
        let audit = |(peer, (_, position))| async move {
            let block = self.work(move |repair| repair.store.get_at(position)).await.ok()??;
            Some(self.audit(peer, &[block]).await)
        };
        each(samples, audit).await;
    }
}
