//! Tells other servers what this one has lost or taken over, and asks the guards how far the upgrade is.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::seq::IndexedRandom;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    placement::{self, Placement},
    roster::{House, Member},
};
use tokio::time::sleep;

use crate::repair::{
    Repair,
    calls::{Intake, IsDraining, Nudge, Possession},
    each,
    machine::Event,
};

/// How long co-holders get to offer a block that rotted here.
const OFFER_WAIT: Duration = Duration::from_secs(3);
const GUARDS_ASKED: usize = 5;
/// By then the sweep has had every fallback ask this server again.
const FULL_BELIEVED_FOR: Duration = Duration::from_secs(3600);
/// Lets a fetch that has ended leave the queue.
const MOVE_WAIT: Duration = Duration::from_secs(1);

impl Repair {
    pub(super) async fn report_damage(&self, mut positions: Vec<u64>) -> Event {
        let (roster, mut nudges) = (self.node.directory.current(), BTreeMap::<_, Vec<_>>::new());
        for position in &positions {
            // Where this copy was a fallback's, so may the others be.
            let placement = Placement::of(roster.ring(), *position);
            let is_rightful = placement.holders().iter().any(|it| it.id() == self.node.id);
            for holder in if is_rightful { placement.holders() } else { placement.candidates() } {
                nudges.entry(holder.id()).or_default().push(*position);
            }
        }
        self.nudge_all(nudges).await;
        sleep(OFFER_WAIT).await;
        positions.retain(|position| placement::is_holder(roster.ring(), *position, &self.node.id));
        let is_missing = self.possessions(&positions).contains(&Possession::Lacks);
        Event::ReportedDamage { is_still_missing: is_missing && self.room() == Intake::Open }
    }

    /// A fallback stops watching a block once the better placed servers say that they are full.
    /// So one that then takes the block after all tells the fallbacks, whose copies may be surplus.
    pub(super) fn report_moves(self: &Arc<Self>, mut positions: Vec<u64>) {
        let was_full = self.said_full_at.lock().is_some_and(|at| at.elapsed() < FULL_BELIEVED_FOR);
        if !was_full || positions.is_empty() {
            return;
        }
        let repair = self.clone();
        self.node.host.spawn(Pool::Work, async move {
            sleep(MOVE_WAIT).await;
            let (roster, mut nudges) =
                (repair.node.directory.current(), BTreeMap::<_, Vec<_>>::new());
            let segment = |position: &u64| placement::segment(roster.ring(), *position);
            positions.dedup_by_key(|it| segment(it));
            // The segment's last fetch will report it.
            positions.retain(|it| !repair.machine.lock().queue.has_any(segment(it)));
            for position in positions {
                let placement = Placement::of(roster.ring(), position);
                for fallback in &placement.candidates()[placement.holders().len()..] {
                    nudges.entry(fallback.id()).or_default().push(position);
                }
            }
            repair.nudge_all(nudges).await;
        });
    }

    /// Has each server survey around its positions.
    async fn nudge_all(&self, nudges: BTreeMap<ServerId, Vec<u64>>) {
        each(nudges, |(peer, positions)| async move { self.call(peer, &Nudge(positions)).await })
            .await;
    }

    /// What most of a few guards say, so that no single one decides. `None` if none answers.
    pub(super) async fn are_guards_draining(&self) -> Option<bool> {
        let roster = self.node.directory.current();
        let guards =
            roster.house(House::Guard).choose_multiple(&mut self.node.host.rng(), GUARDS_ASKED);
        let guards: Vec<_> = guards.map(Member::id).collect();
        let answers = each(guards, |guard| self.call(guard, &IsDraining)).await;
        let answers: Vec<bool> = answers.into_iter().flatten().collect();
        let draining = answers.iter().filter(|it| **it).count();
        let has_no_guards = !roster.is_empty() && roster.admitted_in(House::Guard).is_empty();
        (!answers.is_empty() || has_no_guards).then_some(2 * draining > answers.len())
    }
}
