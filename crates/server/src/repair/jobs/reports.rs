//! Tells other servers what this one has lost, and asks the guards how far the upgrade is.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IndexedRandom;
use shelf_net::{
    placement::{self, HOLDER_HOUSES, Placement},
    roster::{House, Member},
};
use tokio::time::sleep;

use crate::repair::{
    Repair,
    calls::{Intake, IsDraining, Nudge, Possession, Refill},
    each,
    machine::{Event, back_off},
};

/// How long co-holders get to offer a block that rotted here.
const OFFER_WAIT: Duration = Duration::from_secs(3);
const ANNOUNCE_TRIES: u32 = 5;
const GUARDS_ASKED: usize = 5;

impl Repair {
    /// Tells every holder, since a block that lost all its copies has no co-holder to tell.
    pub(super) async fn announce_loss(&self) -> Event {
        log::info!("blocks are missing here; asking the other servers for them");
        let (roster, grace) = (self.node.directory.current(), self.node.directory.network().grace);
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        let mut untold: Vec<_> = holders.map(Member::id).collect();
        for tries in 1..=ANNOUNCE_TRIES {
            let tell =
                |peer| async move { self.call(peer, &Refill).await.is_none().then_some(peer) };
            untold = each(untold, tell).await.into_iter().flatten().collect();
            sleep(back_off(grace, tries + 1)).await;
        }
        sleep(grace / 2).await;
        Event::Announced
    }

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
        each(nudges, |(peer, positions)| async move { self.call(peer, &Nudge(positions)).await })
            .await;
        sleep(OFFER_WAIT).await;
        positions.retain(|position| placement::is_holder(roster.ring(), *position, &self.node.id));
        let is_missing = self.possessions(&positions).contains(&Possession::Lacks);
        Event::ReportedDamage { is_still_missing: is_missing && self.room() == Intake::Open }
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
