//! Works out from the roster which blocks may have lost every saved copy.
//!
//! Placement says where a block should be. After a growth it lies elsewhere for hours: on the
//! settled ring, or on the ring as it was between two admissions. So a loss is judged on all of
//! them. One ring stands for those in between: that of the settled holders and the lost ones. Three
//! lost holders that were first on any ring in between are first on that one too, or behind other
//! lost ones.

use std::sync::Arc;

use shelf_format::{PARITY_COLUMNS, StripeName};
use shelf_net::{
    placement::{self, COPIES, HOLDER_HOUSES},
    ring::Ring,
    roster::{Member, Roster},
};

use crate::known::columns;

/// A change of the roster.
pub struct Loss {
    /// Also has the servers that were revoked since.
    pub admitted: Arc<Roster>,
    /// `None` at a start, when any silent server may just have left.
    pub before: Option<Arc<Roster>>,
    pub now: Arc<Roster>,
}

impl Loss {
    /// Whether a holder has left.
    pub fn is_any(&self) -> bool {
        let mut holders = HOLDER_HOUSES.iter().flat_map(|it| self.admitted.admitted_in(*it));
        let was_present = |id| self.before.as_ref().is_none_or(|it| it.member(&id).is_some());
        holders.any(|it| self.is_gone(it) && was_present(it.id()))
    }

    /// Those of `positions` that have just lost a holder, and have none left on some ring.
    pub fn orphans(&self, mut positions: Vec<u64>) -> Vec<u64> {
        let is_gone = |holder: &Member| self.is_gone(holder);
        // Repair may not have followed the earlier losses yet.
        let first = rings_of_admitted(&self.admitted, is_gone);
        let last = self.before.as_ref().map(|roster| rings_of_present(roster, is_gone));
        let last = last.as_ref().unwrap_or(&first);
        positions.retain(|position| {
            let gone_on = |ring| holders_gone(ring, *position, is_gone);
            let has_just_lost_one = last.iter().any(|ring| gone_on(ring) > 0);
            let is_orphan_on = |ring| gone_on(ring) == COPIES && !self.is_old_on(ring, *position);
            has_just_lost_one && last.iter().chain(&first).any(is_orphan_on)
        });
        positions
    }

    /// Whether the block was looked after when the last of these holders left. Each look doubles its
    /// spare copies, and under heavy turnover those would push out all others.
    fn is_old_on(&self, ring: &Ring, position: u64) -> bool {
        placement::holders(ring, position).iter().all(|it| self.admitted.is_away(&it.id()))
    }

    fn is_gone(&self, holder: &Member) -> bool {
        self.now.member(&holder.id()).is_none()
    }
}

/// Whether so many of the stripe's holders are dropped or silent that those who are now in their
/// places can have nothing of it.
pub fn has_lost_its_holders(
    roster: &Roster,
    stripe: StripeName,
    is_silent: impl Fn(&Member) -> bool,
) -> bool {
    let is_gone = |holder: &Member| roster.member(&holder.id()).is_none() || is_silent(holder);
    let rings = rings_of_admitted(roster, is_gone);
    let is_lost =
        |position: &u64| rings.iter().any(|ring| holders_gone(ring, *position, is_gone) == COPIES);
    columns(stripe).map(|block| block.position()).filter(is_lost).count() > PARITY_COLUMNS
}

/// The rings by which the holders that are gone may have had blocks, under `roster`.
pub fn rings_of_present(roster: &Roster, is_gone: impl Fn(&Member) -> bool) -> Vec<Ring> {
    let is_present = |holder: &Member| roster.member(&holder.id()).is_some();
    rings(roster, [roster.ring(), roster.settled_ring()], is_present, is_gone)
}

/// The same, as they were before any holder fell silent.
pub fn rings_of_admitted(roster: &Roster, is_gone: impl Fn(&Member) -> bool) -> Vec<Ring> {
    let whole = [roster.ring(), roster.settled_ring()].map(Ring::of_admitted);
    rings(roster, whole.each_ref(), |_| true, is_gone)
}

fn rings(
    roster: &Roster,
    [current, settled]: [&Ring; 2],
    is_on_ring: impl Fn(&Member) -> bool,
    is_gone: impl Fn(&Member) -> bool,
) -> Vec<Ring> {
    let mut rings = vec![current.with_only(&is_on_ring)];
    if roster.is_growing() {
        let is_settled_or_gone = |holder: &Member| !roster.is_new(&holder.id()) || is_gone(holder);
        rings.push(settled.with_only(&is_on_ring));
        rings.push(current.with_only(|holder| is_on_ring(holder) && is_settled_or_gone(holder)));
    }
    rings
}

fn holders_gone(ring: &Ring, position: u64, is_gone: impl Fn(&Member) -> bool) -> usize {
    placement::holders(ring, position).into_iter().filter(|holder| is_gone(holder)).count()
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, ops::Range, time::Duration};

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_format::Pass;
    use shelf_net::{
        identity::{Contact, Identity, ServerId},
        roster::{self, House, List, Network, Tag},
    };

    use super::*;

    const NOW: Duration = Duration::from_secs(1);
    const STEWARD: u8 = u8::MAX;

    fn contact(number: u8) -> Contact {
        let id = ServerId::of(&Identity::from_seed([number; 32]));
        Contact { id, address: ([127, 0, 0, 1], 1).into() }
    }

    /// A fleet of the first `servers`, of which some are new and some silent.
    fn fleet(servers: u8, new: Range<u8>, silent: Range<u8>) -> Arc<Roster> {
        fleet_with_away(servers, new, silent, 0..0)
    }

    fn fleet_with_away(
        servers: u8,
        new: Range<u8>,
        silent: Range<u8>,
        away: Range<u8>,
    ) -> Arc<Roster> {
        let member = |number| Member::new(contact(number), House::ALL[number as usize % 3], [0; 8]);
        let members = Vec::from_iter((0..servers).map(member));
        let steward = Identity::from_seed([STEWARD; 32]);
        let network = Network::new(vec![contact(STEWARD)], Duration::from_secs(300), true);
        let pass = Pass::from_seed([0; 32]).key();
        let directory =
            roster::found(network, [&steward], &members, pass, NOW).unwrap().directory();

        let mut tags = BTreeSet::from_iter(new.map(|it| Tag::of_new(&contact(it).id)));
        tags.extend(silent.map(|it| Tag::of(&contact(it).id)));
        tags.extend(away.map(|it| Tag::of_away(&contact(it).id)));
        let old = directory.list_of(&contact(STEWARD).id).unwrap();
        let list = List { silent: tags, ..List::clone(&old) };
        directory.take_list(list.sign(&directory.network(), &steward, NOW).unwrap()).unwrap();
        directory.current()
    }

    #[test]
    fn a_restart_does_not_make_orphans_of_blocks_whose_holders_all_left_long_ago() {
        let positions = Vec::from_iter(StdRng::seed_from_u64(2).random_iter().take(1000));
        let orphans_at_a_start = |away| {
            let now = fleet_with_away(150, 12..150, 0..12, away);
            Loss { admitted: now.clone(), before: None, now }.orphans(positions.clone()).len()
        };
        assert_eq!([0..0, 0..12].map(orphans_at_a_start), [1000, 0]);
        assert!((100..900).contains(&orphans_at_a_start(0..11)));
    }

    #[test]
    fn b3002_a_block_is_an_orphan_if_its_holders_are_gone_on_the_ring_of_any_stage_of_a_growth() {
        let positions = Vec::from_iter(StdRng::seed_from_u64(1).random_iter().take(1000));
        let before = fleet(150, 12..150, 0..0);
        for (stage, lost) in [(12, 0..12), (30, 12..30), (30, 6..24), (150, 75..150)] {
            let now = fleet(150, 12..150, lost);
            let loss = Loss { admitted: before.clone(), before: Some(before.clone()), now };
            let orphans = loss.orphans(positions.clone());

            let then = fleet(stage, 0..0, 0..0);
            let is_lost = |position: &&u64| {
                holders_gone(then.ring(), **position, |it| loss.is_gone(it)) == COPIES
            };
            let lost = Vec::from_iter(positions.iter().filter(is_lost));
            assert!(lost.len() > 50 && lost.iter().all(|it| orphans.contains(it)), "{stage}");
        }
        let now = fleet(150, 12..150, 1..3);
        let loss = Loss { admitted: before.clone(), before: Some(before), now };
        assert_eq!(loss.orphans(positions), [], "two holders are not three");
    }
}
