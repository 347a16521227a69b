//! Counts the copies that growth has left outside a block's rightful holders.

use std::{collections::BTreeMap, sync::Arc};

use shelf_net::placement::{COPIES, Placement};

use crate::{
    displaced,
    repair::{
        Repair, each,
        plan::{Candidate, Group, NextAction},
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

    /// Has each fallback prove one block that is not urgent only because of its word.
    pub(super) async fn audit_outliers(self: &Arc<Self>, groups: &[Group]) {
        let mut samples = BTreeMap::new();
        for group in groups {
            let block =
                u32::from_le_bytes(self.node.host.random()) as usize % group.positions.len();
            if let NextAction::Kept { provers, is_moving: true } = group.plan(block) {
                let outliers = provers.into_iter().filter(|it| *it >= COPIES);
                samples
                    .extend(outliers.map(|it| (group.candidates[it].id, group.positions[block])));
            }
        }
        samples.remove(&self.node.id);
        let audit = |(peer, position)| async move {
            let block = self.work(move |repair| repair.store.get_at(position)).await.ok()??;
            Some(self.audit(peer, &[block]).await)
        };
        each(samples, audit).await;
    }
}
