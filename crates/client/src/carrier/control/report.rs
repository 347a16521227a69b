//! What the rest of the client may know of its links.

use shelf_net::{lane::Lane, time::Instant};

use super::{Control, FastRecord, GuardChanges, Holds, RunningVisit, Setbacks};
use crate::carrier::Outage;

/// A copy of the controller's state. It has no field that changes on every tick.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Report {
    /// That of the steady links now: the client's own, the one that it holds, or a step lower while servers have no room.
    pub lane: Lane,
    /// Whether that is below the lane that it should have.
    pub is_lowered: bool,
    pub holds: Holds,
    /// The likeliest reason, if no circuit runs.
    pub outage: Outage,
    /// Whether every guard and path has had its chance since a refusal, and none took us.
    pub is_shut_out: bool,
    /// Whether the client's own line cannot carry that lane.
    pub is_line_narrow: bool,
    /// Whether it has no links but the active ones, as a visitor whose guard works.
    pub keeps_alone: bool,
    /// When the newest steady link was opened.
    pub last_opened: Option<Instant>,
    pub changes: GuardChanges,
    pub visit: Option<RunningVisit>,
    /// Whether the relays behind that visit's link take none of its circuits.
    pub visit_lacks_paths: bool,
    pub setbacks: Setbacks,
    /// About how many clients were online, by the word of the latest visit's guard.
    pub crowd: Option<u64>,
    /// `None` for a steady client.
    pub fast_record: Option<FastRecord>,
}

impl Control {
    /// How the links stand now.
    pub fn report(&self, now: Instant) -> Report {
        let news = self.visits.news();
        Report {
            lane: self.steady.lane(),
            is_lowered: self.steady.is_lowered(self.clock(now)),
            holds: self.steady.holds,
            outage: self.guards.outage(now),
            is_shut_out: self.guards.is_shut_out(now),
            is_line_narrow: self.guards.is_line_narrow(),
            keeps_alone: self.guards.keeps_alone(now),
            last_opened: self.guards.last_opened(),
            changes: self.guards.changes,
            visit: news.running,
            visit_lacks_paths: news.lacks_paths,
            setbacks: news.setbacks,
            crowd: news.crowd,
            fast_record: self.visits.record(now),
        }
    }
}
