//! All that goes into the controller, and all that comes out.

use std::time::Duration;

use shelf_net::{entry::Welcome, lane::Lane, time::Instant};

use super::{LinkHealth, LinkRole, Loss};
use crate::carrier::{link::Reading, paths::Guard, patience::Patience};

/// Names a link, from its dial to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkId {
    /// There is at most one to each place in the list of guards.
    Steady(Guard),
    /// A visit's links are numbered, so that the last word of one is not taken for the next one's.
    Visit(u32),
    /// It only asks for the roster, and there is at most one.
    Scout(Guard),
}

/// Something that has happened. None of these follows demand (R7).
pub enum Event {
    /// For how long the machine has slept in all. Timers do not count that.
    Slept(Duration),
    /// The process has not run for so long that its guards have hung up.
    Woke,
    /// The client's guards, best first, and the grace period, by the newest roster.
    Roster {
        guards: Vec<Guard>,
        /// Those that come next, and that it may ask for the roster alone.
        others: Vec<Guard>,
        /// The time since the stewards signed it, by the client's clock.
        age: Duration,
        grace: Duration,
    },
    /// [`review_due`](super::Control::review_due) has come, or a steady link has gone.
    Review,
    /// [`visit_due`](super::Control::visit_due) has come.
    VisitAlarm,
    /// Whether the latest [`Action::Book`] has found room.
    Booked(bool),
    /// The latest [`Action::BookScouting`] has found the day's round free.
    ScoutingBooked,
    Link(LinkId, LinkEvent),
    /// The client is ending its links for good.
    Stop,
}

/// What a link has found. It only reports: what that means for its guard is decided here.
pub enum LinkEvent {
    // From any link.
    /// The guard has finished the handshakes of TCP and TLS.
    Connected,
    /// The dial failed, or the link broke.
    Ended(Loss),
    /// So many bytes came. They were so late, if they belonged to an active steady link's beat.
    Heard {
        bytes: usize,
        delay: Option<Duration>,
    },
    /// The guard, or a server behind it, had no room. From a visit's link that changes nothing (R8).
    Refused,
    /// A window of an active link is over.
    Carried(Reading),
    /// Its dial or its opening has cost so many bytes beyond its steady beat.
    SpentExtra(u64),

    // From a steady link.
    /// The guard has let it in.
    Admitted,
    /// By the guard's clock, the last mark for holds was so long ago.
    SinceMark(Duration),
    /// The legs were aged. `gap` is the longest silence that ended, and `round_trip` the shortest
    /// among those that bring cells, if any does.
    Aged {
        gap: Duration,
        round_trip: Option<Duration>,
    },
    /// The guard's next batch is late.
    Overdue,
    /// Whether the system has had no acknowledgement since then, if it tells.
    Unacknowledged(Option<bool>),
    Health(LinkHealth),

    // From a visit's link.
    /// The guard has granted it, within `round_trip`.
    Granted {
        welcome: Welcome,
        round_trip: Duration,
    },
    /// A courier's cell came. They come whether or not anything was asked.
    Cell,
    /// Whether the relays behind it take none of its circuits.
    LacksPaths(bool),
    /// The guard needs room, and asks for this step on its coming mark.
    StepAsked(Lane),
    /// No usher answers through this guard.
    NoUsher,
}

/// Something to be done at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Dial(Dial),
    /// Connects to a guard that a visit's link may soon dial, and says nothing on that yet.
    Connect(Guard),
    /// Drops a link, or its dial.
    HangUp(LinkId),
    /// The same for every steady link.
    HangUpSteady,
    /// Has a link look at its [`Orders`].
    Wake(LinkId),
    /// The same, and a warm link also asks its guard for a batch at once.
    Ping(LinkId),
    /// Until when fetches wait for a visit's tails, before they take steady ones.
    HoldFetches(Option<Instant>),
    /// Sets a visit aside in the ration of this date, which other clients may share (R23).
    Book(Duration),
    /// Gives that room back, now that the record has what the visit cost.
    Unbook,
    /// Takes the day's one round of asking other guards for the roster, if that is still free (R8).
    BookScouting,
}

/// A link to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dial {
    pub link: LinkId,
    pub guard: Guard,
    pub lane: Lane,
    /// For how long to wait for the guard's word.
    pub patience: Duration,
    /// `None` unless it is a visit's.
    pub visit: Option<VisitRequest>,
}

/// What is special about the dial of a visit's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VisitRequest {
    /// Whether it can open without room for headlines.
    pub wants_brief: bool,
    pub ushers: Ushers,
}

/// What a visit knows of the ushers behind a link's guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ushers {
    Expected,
    /// The client's own guard has reached none, and this is another.
    Sought,
    /// No guard has reached one, so there is nowhere else to go, and this link keeps trying.
    Awaited,
}

/// Where a visit's running link stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stepping {
    /// That of its batches.
    pub lane: Lane,
    /// That of the tails that it orders. It is lower once a step has been announced.
    pub tails: Lane,
}

/// What one link should know and do now.
#[derive(Clone, Copy)]
pub struct Orders {
    pub role: LinkRole,
    /// Whether tails have just been lost on another link, so that standbys may take their place.
    pub takes_over: bool,
    /// Whether to tell the guard that it takes over from one that has failed.
    pub is_failover: bool,
    /// Whether the client has had its lane, and is now refused everywhere.
    pub is_stranded: bool,
    /// When an overdue guard may be left, once our own line is known to work.
    pub leave_at: Option<Instant>,
    /// The step of a visit's link.
    pub step: Option<Stepping>,
    /// How late the batches of a steady link may be.
    pub batch_patience: Patience,
    /// For how long the cells of a steady leg may be missing.
    pub cell_patience: Duration,
}
