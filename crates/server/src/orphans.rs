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
            has_just_lost_one && last.iter().chain(&first).any(|ring| gone_on(ring) == COPIES)
        });
        positions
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
