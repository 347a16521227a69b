//! What a holder still owes for spare copies, for those who ask whether all is well.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_net::placement::HOLDER_HOUSES;

use super::{Spares, can_hide};

/// A giver that is further behind the timetable is still catching up.
const LAG_USUAL: Duration = Duration::from_secs(3600);

/// The worst that holds for one holder. Worse ones sort later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpareDuty {
    /// It owes nothing.
    Done,
    /// It owes nothing, since a fleet of 27 holders or fewer gives no spare copies.
    FleetTooSmall,
    /// It has yet to give copies that are due. That ends by itself.
    Giving,
    /// One operator runs every holder, so nobody can keep its copies.
    NoKeepers,
    /// It has yet to look at all the copies on its disk. That ends by itself.
    Unknown,
    /// It keeps copies that may be their blocks' last, and has not saved them yet.
    Restoring,
}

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

    fn orphans_owed(&self) -> Option<usize> {
        // With no copies there is nothing to look at.
        let had_none = self.keeping.had_copies.get() == Some(&false);
        self.restoring.owed_len().or(had_none.then_some(0))
    }

    /// Whether copies have been due for long, or will be once the fleet has settled.
    pub(super) fn is_behind(&self) -> bool {
        let (date, bookmark) = (self.date(), self.bookmark.lock());
        let is_late = bookmark.given_to.date() + LAG_USUAL < bookmark.lead.applied_to(date);
        is_late || bookmark.backlog.is_some() || bookmark.is_crossing
    }
}
