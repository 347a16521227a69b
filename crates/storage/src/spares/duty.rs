//! What a holder still owes for spare copies, for those who ask whether all is well.

use std::time::Duration;

use shelf_net::placement::HOLDER_HOUSES;
pub use shelf_node::calls::usage::SpareDuty;

use super::{Spares, can_hide};

/// A giver that is further behind the timetable is still catching up.
const LAG_USUAL: Duration = Duration::from_secs(3600);

impl Spares {
    /// What this server owes. It reads no disk and calls nobody. A guard owes nothing.
    pub fn duty(&self) -> SpareDuty {
        let roster = self.node.directory.current();
        let Some(me) = roster.admitted(&self.node.id).filter(|_| self.is_holder()) else {
            return SpareDuty::Done;
        };
        let mut holders = HOLDER_HOUSES.iter().flat_map(|it| roster.house(*it));
        match self.orphans_owed() {
            None => SpareDuty::Unknown,
            Some(1..) => SpareDuty::Restoring,
            Some(0) if !can_hide(&roster) => SpareDuty::FleetTooSmall,
            Some(0) if holders.all(|it| it.operator == me.operator) => SpareDuty::NoKeepers,
            Some(0) if self.is_behind() => SpareDuty::Giving,
            Some(0) => SpareDuty::Done,
        }
    }

    /// Whether copies have been due for long, or will be once the fleet has settled.
    pub(super) fn is_behind(&self) -> bool {
        let (date, given_to) = (self.date(), self.all_given_to());
        let bookmark = self.bookmark.lock();
        // A round that only this holder runs ahead is owed to nobody, and keepers may refuse it.
        // But the others may take a grace period longer to see what it has seen.
        let all_have_seen = self.watching.moved_on_at.lock().map(|at| at + 2 * self.grace());
        let usual = self.calendar.usual_lead_since(all_have_seen.unwrap_or(self.started));
        let agreed = usual.unwrap_or(bookmark.lead).applied_to(date);
        let is_late = given_to.date() + LAG_USUAL < bookmark.lead.applied_to(date).min(agreed);
        is_late || bookmark.backlog.is_some() || bookmark.is_crossing
    }
}
