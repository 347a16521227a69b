//! A client's visits: one more link, to whichever guard is active, for its first minutes.
//!
//! This file says when a visit begins. [`course`] takes one from guard to guard and from link to
//! link, [`timetable`] knows its steps and its budget, and [`mod@line`] when it is too fast for the line.

mod clock;
mod cost;
mod course;
mod line;
mod record;
mod stay;
mod timetable;

use std::time::Duration;

use serde::Serialize;
use shelf_net::{lane::Lane, time::Instant};

use self::course::Course;
pub use self::{
    clock::{Clock, Stopwatch},
    cost::extra_bytes,
    record::FastRecord,
};
use super::{Action, Dial, LinkEvent, LinkId, Profile, Stepping, guards::GuardSet};
use crate::carrier::timing::{FIRST_TICK, REVIEW_CALM, VISIT_GAP_MAX};

/// A running client begins another visit after so many grace periods without a link.
const ABSENCE_GRACES: u32 = 2;

/// A visit that a guard has granted, and that is running now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunningVisit {
    /// The step that it is on.
    pub lane: Lane,
    /// The same on all of its steps.
    pub began: Instant,
    /// When its timetable ends.
    pub ends_at: Instant,
}

/// What the rest of the client may know of a visit.
#[derive(Clone, Copy, Default)]
pub struct News {
    pub running: Option<RunningVisit>,
    /// Whether the relays behind the running link take none of its circuits.
    pub lacks_paths: bool,
    pub crowd: Option<u64>,
    pub setbacks: Setbacks,
}

/// What a guard or the line has cost the latest visit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Setbacks {
    /// The last thing that has lowered its step.
    pub lowered_by: Option<Lowering>,
    /// How often a link that had fallen behind was replaced by one on the same step.
    pub renewals: u32,
}

/// Why a visit went below its timetable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lowering {
    /// Its guard lacked room or processor time, and said so.
    Guard,
    /// Its link brought far too little, some seconds in a row.
    ShortWindows,
    /// Its link brought a little too little, for long.
    Arrears,
}

/// What a visit has to go by, and where its actions go, while it handles one event.
pub struct Turn<'a> {
    pub clock: Clock,
    pub guards: &'a GuardSet,
    pub actions: &'a mut Vec<Action>,
}

/// Runs a visit at the start, and whenever the client comes back from an absence.
pub struct Visits {
    profile: Profile,
    /// It does not count `latest` yet. `None` for a steady client.
    record: Option<FastRecord>,
    /// The visit that is on, or else the last, and its date.
    latest: Option<(Course, Duration)>,
    /// The date of a visit that waits for its booking.
    booking: Option<Duration>,
    calendar: Stopwatch,
    absence: Duration,
    has_started: bool,
    /// When next to look whether the client has been away.
    checks_at: Instant,
    /// When the active guard was last seen to have been heard, and the date of that.
    linked: Option<(Instant, Duration)>,
}

impl Visits {
    pub fn new(profile: Profile, clock: Clock) -> Self {
        Self {
            profile,
            record: profile.fast_record,
            latest: None,
            booking: None,
            calendar: Stopwatch::start(profile.date, clock),
            absence: Duration::MAX,
            has_started: false,
            // Lets the steady link choose its guard first. Losing that race would cost a whole look.
            checks_at: clock.now + FIRST_TICK,
            linked: None,
        }
    }

    pub fn set_grace(&mut self, grace: Duration) {
        self.absence = grace * ABSENCE_GRACES;
    }

    /// When to [`ring`](Self::ring).
    pub fn due(&self) -> Option<Instant> {
        self.record?;
        let course = self.course().and_then(Course::due);
        Some(course.map_or(self.checks_at, |at| at.min(self.checks_at)))
    }

    /// Does what is due.
    pub fn ring(&mut self, turn: &mut Turn) {
        if !std::mem::replace(&mut self.has_started, true) {
            self.book(turn);
        }
        self.drive(turn, Course::ring);
        if self.checks_at <= turn.clock.now {
            self.check_absence(turn);
        }
    }

    /// Begins the visit that was booked, if the shared ration `has_room`, and the client's own too.
    pub fn booked(&mut self, has_room: bool, turn: &mut Turn) {
        let Some(date) = self.booking.take() else { return };
        let record = self.record(turn.clock.now);
        if has_room && record.is_some_and(|it| it.allows_visit(date)) {
            self.record = record;
            self.latest = Some((Course::begin(self.profile, self.course(), turn), date));
        } else {
            turn.actions.push(Action::Unbook);
        }
    }

    /// Takes in what the steady side has just done, which is all of `turn`'s actions so far.
    pub fn follow_guards(&mut self, turn: &mut Turn) {
        let dialled = |action: &Action| match action {
            Action::Dial(Dial { link: LinkId::Steady(guard), .. }) => Some(*guard),
            _ => None,
        };
        let dials = Vec::from_iter(turn.actions.iter().filter_map(dialled));
        self.drive(turn, |course, turn| {
            course.expect_move(&dials, turn);
            course.look_at_guards(turn);
        });
    }

    /// Takes in what a visit's link has found.
    pub fn handle_link(&mut self, serial: u32, event: LinkEvent, turn: &mut Turn) {
        self.drive(turn, |course, turn| course.handle_link(serial, event, turn));
    }

    /// Charges the visit that is on for the dial or the opening of any of the client's links.
    pub fn charge(&mut self, link: LinkId, bytes: u64) {
        if let Some((course, _)) = self.latest.as_mut().filter(|(it, _)| !it.is_over()) {
            course.timetable.cost.add(link, bytes);
        }
    }

    /// Ends the visit that is on, if any.
    pub fn stop(&mut self, turn: &mut Turn) {
        if let Some((course, _)) = self.latest.as_mut().filter(|(it, _)| !it.is_over()) {
            course.end(turn);
        }
    }

    /// Whether a visit may be on, or about to begin. It ends on a mark, which does not date its start.
    pub fn is_on(&self, online_at: Option<Instant>, now: Instant) -> bool {
        let may_begin = self.record.is_some() && now < online_at.unwrap_or(now) + VISIT_GAP_MAX;
        may_begin || self.course().is_some_and(|it| now < it.warms_at)
    }

    /// What the next start needs in order to know whether it may be fast.
    pub fn record(&self, now: Instant) -> Option<FastRecord> {
        let record = self.record?;
        let Some((course, date)) = &self.latest else { return Some(record) };
        let cost = course.timetable.cost.bytes(now);
        Some(cost.map_or(record, |bytes| record.with_visit(self.profile.lane, *date, bytes)))
    }

    pub fn news(&self) -> News {
        self.course().map(|it| it.news).unwrap_or_default()
    }

    pub fn age(&self, clock: Clock) -> Duration {
        self.course().map_or(Duration::ZERO, |it| it.timetable.age(clock))
    }

    /// If that link is the running one, whether the line carries its whole rate.
    pub fn keeps_up(&self, serial: u32) -> Option<bool> {
        Some(self.course()?.running_link(serial)?.line.keeps_up())
    }

    /// If that link is the running one, whether it takes over from one to another guard.
    pub fn takes_over(&self, serial: u32) -> Option<bool> {
        Some(self.course()?.running_link(serial)?.takes_over)
    }

    /// If that link is the running one, its step.
    pub fn step(&self, serial: u32) -> Option<Stepping> {
        Some(self.course()?.running_link(serial)?.step)
    }

    fn course(&self) -> Option<&Course> {
        self.latest.as_ref().map(|(course, _)| course)
    }

    fn drive(&mut self, turn: &mut Turn, step: impl FnOnce(&mut Course, &mut Turn)) {
        let Some((course, _)) = self.latest.as_mut().filter(|(it, _)| !it.is_over()) else {
            return;
        };
        step(course, turn);
        if course.is_over() {
            self.check_absence(turn);
        }
    }

    /// Asks for room for a visit, in place of any other.
    fn book(&mut self, turn: &mut Turn) {
        self.stop(turn);
        let date = self.calendar.read(turn.clock);
        self.booking = Some(date);
        turn.actions.push(Action::Book(date));
    }

    fn check_absence(&mut self, turn: &mut Turn) {
        self.checks_at = turn.clock.now + REVIEW_CALM;
        let Some((_, Some(heard))) = turn.guards.active() else { return };
        if self.linked.is_some_and(|(last_heard, _)| last_heard == heard) {
            return;
        }
        let date = self.calendar.read(turn.clock);
        let before = self.linked.replace((heard, date));
        if before.is_some_and(|(_, then)| date.saturating_sub(then) >= self.absence) {
            self.book(turn);
        }
    }
}
