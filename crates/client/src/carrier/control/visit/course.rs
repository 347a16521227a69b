//! One visit, over all the guards that it meets. It asks each that becomes active for what is left.
//!
//! ```text
//! Seeking ─▶ Dialling ─▶ Running ─▶ Dialling (a step that cannot be taken in place, a renewal or a detour)
//!                                ─▶ Paused   (to save bytes), then Dialling
//!                                ─▶ Resting  (it broke), then Dialling
//! ```
//!
//! From any of those it goes back to `Seeking` when the guard changes or is given up.

use std::time::Duration;

use shelf_net::{
    entry::Welcome,
    lane::Lane,
    time::Instant,
    visit::{AGE_MIN, MARK, NOTICE, WARM_FROM, first_age},
};

use super::{
    Lowering, News, RunningVisit, Setbacks, Turn,
    line::LineMonitor,
    stay::Stay,
    timetable::{Outlook, Timetable},
};
use crate::carrier::{
    control::{
        Action, Dial, LinkEvent, LinkId, Loss, Profile, Stepping, Ushers, VisitRequest,
        guards::Blame,
    },
    dispatch::joins,
    paths::Guard,
    timing::{DIAL_TIMEOUT, REDIAL_AFTER, REVIEW_SOON, VISIT_GAP_MAX},
};

/// How often a visit replaces a link that has fallen behind, before it blames the step.
const RENEWALS_MAX: u32 = 8;

pub struct Course {
    pub timetable: Timetable,
    pub news: News,
    /// When its client may dial warm guards. That is on a mark, once a guard has answered.
    pub warms_at: Instant,
    profile: Profile,
    began: Instant,
    phase: Phase,
    /// `None` while it seeks a guard.
    stay: Option<Stay>,
    /// When it turned to its latest guard.
    asked_at: Instant,
    /// That of its latest link, unless a long pause has come since.
    last_via: Option<Guard>,
    /// The number of its latest link.
    serial: u32,
    /// When the phase next has something to do.
    alarm_at: Option<Instant>,
}

enum Phase {
    /// It waits for a guard other than the one that is `spent` to be active, or about to be.
    Seeking {
        spent: Option<Guard>,
    },
    Dialling {
        wants_brief: bool,
    },
    Running(RunningLink),
    /// It goes without a link until it has this age.
    Paused {
        until: Duration,
    },
    /// Its link has broken, and it waits before the next dial.
    Resting,
    Over,
}

pub struct RunningLink {
    pub line: LineMonitor,
    /// Whether the link to another guard had just been lost.
    pub takes_over: bool,
    pub step: Stepping,
    /// The visit's age at which the link follows its tails down, if they are on a lower lane.
    steps_at: Option<Duration>,
    /// The visit's age at which the timetable is next asked.
    until: Duration,
}

impl RunningLink {
    /// Has its tails go down to `lane` at once, and itself by the time that the visit has `age`.
    fn announce(&mut self, lane: Lane, age: Duration) {
        if self.step.tails.steps_in_place().any(|it| it == lane) && lane != self.step.lane {
            self.step.tails = lane;
            self.steps_at = Some(self.steps_at.map_or(age, |at| at.min(age)));
        }
    }
}

impl Course {
    /// `previous` is the client's last visit, which is over.
    pub fn begin(profile: Profile, previous: Option<&Self>, turn: &mut Turn) -> Self {
        let now = turn.clock.now;
        let mut course = Self {
            timetable: Timetable::new(profile.lane),
            news: News {
                setbacks: Setbacks::default(),
                ..previous.map(|it| it.news).unwrap_or_default()
            },
            warms_at: now + WARM_FROM - MARK,
            profile,
            began: now,
            phase: Phase::Seeking { spent: None },
            stay: None,
            asked_at: now,
            last_via: None,
            serial: previous.map_or(0, |it| it.serial),
            alarm_at: None,
        };
        course.seek(None, turn);
        course
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }

    /// When to [`ring`](Self::ring).
    pub fn due(&self) -> Option<Instant> {
        self.alarm_at
    }

    pub fn running_link(&self, serial: u32) -> Option<&RunningLink> {
        match &self.phase {
            Phase::Running(link) if serial == self.serial => Some(link),
            _ => None,
        }
    }

    /// Does what is due.
    pub fn ring(&mut self, turn: &mut Turn) {
        let now = turn.clock.now;
        let Some(due) = self.alarm_at.take_if(|at| *at <= now) else { return };
        let age = self.timetable.age(turn.clock);
        match self.phase {
            Phase::Seeking { spent } => self.seek(spent, turn),
            // The process was frozen during a step's notice, and the guard's queue has no time to drain.
            Phase::Running(RunningLink { step, steps_at: Some(_), .. })
                if now > due + NOTICE / 4 =>
            {
                self.step_down(Some(step.tails), turn);
            }
            Phase::Paused { until } | Phase::Running(RunningLink { until, .. }) if age < until => {
                self.wake_at_age(until, turn);
            }
            Phase::Paused { .. } => self.next_link(turn),
            Phase::Running(RunningLink { until, step, steps_at, .. }) => {
                let ahead = self.timetable.step_ahead(step.lane, turn.clock).map(|it| it.0);
                match steps_at.map(|_| step.tails).or(ahead) {
                    // The process was frozen. What has piled up would take long on the lower step.
                    Some(lane) if age > until + NOTICE / 4 => self.step_down(Some(lane), turn),
                    _ => self.follow_timetable(turn),
                }
            }
            Phase::Resting if turn.guards.blame_for_break() == Blame::OwnLine => {
                self.hold_fetches_for_dial(turn);
                self.alarm_at = Some(now + REVIEW_SOON);
            }
            Phase::Resting => self.next_link(turn),
            Phase::Dialling { .. } | Phase::Over => {}
        }
    }

    /// Takes in what its link has found. One that it has hung up on is not listened to.
    pub fn handle_link(&mut self, serial: u32, event: LinkEvent, turn: &mut Turn) {
        if serial != self.serial {
            return;
        }
        match (event, &mut self.phase) {
            (LinkEvent::Granted { welcome, round_trip }, &mut Phase::Dialling { wants_brief }) => {
                self.run(welcome, round_trip, wants_brief, turn);
            }
            (LinkEvent::Cell, &mut Phase::Running(RunningLink { step, .. })) => {
                self.hold_fetches(step.lane, turn);
            }
            (LinkEvent::StepAsked(lane), Phase::Running(link)) => {
                self.news.setbacks.lowered_by = Some(Lowering::Guard);
                link.announce(lane, self.timetable.age(turn.clock) + NOTICE);
                self.follow_timetable(turn);
            }
            (LinkEvent::LacksPaths(lacks), Phase::Running(_)) => self.news.lacks_paths = lacks,
            (LinkEvent::NoUsher, Phase::Running(_)) => self.detour(turn),
            (LinkEvent::Carried(reading), Phase::Running(link)) => {
                link.line.observe(reading);
                if link.line.is_too_slow() {
                    self.replace_slow_link(turn);
                }
            }
            // The guard needs the room.
            (LinkEvent::Ended(Loss::Full), &mut Phase::Running(RunningLink { step, .. })) => {
                self.news.setbacks.lowered_by = Some(Lowering::Guard);
                self.step_down(step.lane.lower(), turn);
            }
            (LinkEvent::Ended(loss), Phase::Dialling { .. } | Phase::Running(_)) => {
                self.lose_link(loss, turn);
            }
            _ => {}
        }
    }

    pub fn end(&mut self, turn: &mut Turn) {
        self.enter(Phase::Over, turn);
        self.set_running(None, turn);
        turn.actions.extend([Action::HoldFetches(None), Action::Unbook]);
    }

    /// Leaves the present phase, and hangs up if that had a link or a dial.
    fn enter(&mut self, phase: Phase, turn: &mut Turn) {
        if matches!(self.phase, Phase::Dialling { .. } | Phase::Running(_)) {
            turn.actions.push(Action::HangUp(LinkId::Visit(self.serial)));
        }
        self.phase = phase;
        self.alarm_at = None;
    }
}

// From guard to guard.
impl Course {
    /// Looks for a guard other than the one that is `spent`.
    fn seek(&mut self, spent: Option<Guard>, turn: &mut Turn) {
        let Some(lane) = self.timetable.advance(turn.clock) else { return self.end(turn) };
        let spent = spent
            .filter(|it| turn.guards.blame_for_failed_visit(it, self.asked_at) == Blame::Guard);
        if spent.is_none() {
            self.hold_fetches(lane, turn);
        }
        self.stay = None;
        self.enter(Phase::Seeking { spent }, turn);
        self.alarm_at = Some(turn.clock.now + REDIAL_AFTER);
        self.look_at_guards(turn);
    }

    /// Gets ready to follow the steady link, if that has just dialled the likeliest next guard.
    pub fn expect_move(&self, dials: &[Guard], turn: &mut Turn) {
        let has_link =
            matches!(self.phase, Phase::Dialling { .. } | Phase::Running(_) | Phase::Resting);
        let Some(stay) = self.stay.as_ref().filter(|_| has_link && !dials.is_empty()) else {
            return;
        };
        let next = turn.guards.others(&stay.guard).into_iter().next();
        turn.actions.extend(next.filter(|it| dials.contains(it)).map(Action::Connect));
    }

    /// Follows the steady link, if that has changed its guard.
    pub fn look_at_guards(&mut self, turn: &mut Turn) {
        if let Some(stay) = &self.stay {
            let has_moved = turn.guards.active().is_some_and(|(guard, _)| guard != stay.guard);
            // If the steady link has needed a new connection, so does the visit's.
            if has_moved || turn.guards.has_recalled_since(self.asked_at) {
                self.seek(None, turn);
            }
        } else if let Phase::Seeking { spent } = self.phase
            && let Some(guard) = turn.guards.likeliest(spent.is_none())
            && let Some(lane) = self.timetable.lane.filter(|_| Some(guard) != spent)
        {
            self.asked_at = turn.clock.now;
            self.stay = Some(Stay::new(guard, lane, turn.guards));
            self.next_link(turn);
        }
    }

    /// Asks no more of the present guard. The timetable runs on meanwhile.
    fn leave_guard(&mut self, turn: &mut Turn) {
        self.timetable.begin(AGE_MIN, turn.clock);
        self.set_running(None, turn);
        turn.actions.push(Action::HoldFetches(None));
        self.seek(self.stay.as_ref().map(|stay| stay.guard), turn);
    }

    fn detour(&mut self, turn: &mut Turn) {
        self.stay.iter_mut().for_each(Stay::take_detour);
        self.hold_fetches_for_dial(turn);
        self.next_link(turn);
    }
}

// From link to link.
impl Course {
    /// Dials the next link in place of any other, unless the visit must pause or go elsewhere.
    fn next_link(&mut self, turn: &mut Turn) {
        let lane = self.timetable.advance(turn.clock);
        let stay = self.stay.as_mut().filter(|it| !it.has_broken_too_often());
        let (Some(lane), Some(stay)) = (lane, stay) else { return self.leave_guard(turn) };
        if let Some(pause) = self.timetable.pause_before(lane, turn.clock) {
            return self.pause(pause, turn);
        }
        stay.asked = lane;
        let wants_brief = self.timetable.wants_brief(lane, turn.clock);
        let dial = Dial {
            link: LinkId::Visit(self.serial + 1),
            guard: stay.via,
            lane,
            patience: match stay.ushers {
                Ushers::Sought => (VISIT_GAP_MAX / 2).max(turn.guards.head_start()),
                Ushers::Expected | Ushers::Awaited => DIAL_TIMEOUT,
            },
            visit: Some(VisitRequest { wants_brief, ushers: stay.ushers }),
        };
        self.enter(Phase::Dialling { wants_brief }, turn);
        self.serial += 1;
        turn.actions.push(Action::Dial(dial));
    }

    fn run(&mut self, welcome: Welcome, round_trip: Duration, wanted_brief: bool, turn: &mut Turn) {
        let Some(&Stay { via, ushers, asked, .. }) = self.stay.as_ref() else { return };
        let now = turn.clock.now;
        let lane = welcome.lane;
        if !self.timetable.has_begun() {
            self.warms_at = now + WARM_FROM - first_age(welcome.since_mark);
        }
        if lane != asked {
            self.news.setbacks.lowered_by = Some(Lowering::Guard);
        }
        self.timetable.granted(welcome, wanted_brief, turn.clock);
        let ends_at = now + self.timetable.time_left(turn.clock);
        self.set_running(Some(RunningVisit { lane, began: self.began, ends_at }), turn);
        self.news.lacks_paths = ushers != Ushers::Expected;
        self.news.crowd = Some(welcome.crowd);
        // A first tail that began off the beat would date the start.
        let takes_over = self.last_via.replace(via).is_some_and(|last| last != via)
            && ushers == Ushers::Expected
            && turn.guards.was_served_within(VISIT_GAP_MAX, now);
        let line = LineMonitor::new(lane, round_trip);
        let step = Stepping { lane, tails: lane };
        let link = RunningLink { line, takes_over, step, steps_at: None, until: Duration::ZERO };
        self.phase = Phase::Running(link);
        self.follow_timetable(turn);
    }

    /// Asks the timetable about the running link, as it opens, and before and on each mark.
    fn follow_timetable(&mut self, turn: &mut Turn) {
        self.step_in_place(turn);
        let Phase::Running(link) = &mut self.phase else { return };
        let lane = link.step.lane;
        if let Some((lower, mark)) = self.timetable.step_ahead(lane, turn.clock) {
            link.announce(lower, mark);
        }
        match self.timetable.outlook(lane, turn.clock) {
            Outlook::RunUntil(until) => {
                let until = link.steps_at.map_or(until, |at| at.min(until));
                link.until = until;
                self.wake_at_age(until, turn);
            }
            Outlook::StepDown => self.step_down(lane.lower(), turn),
            Outlook::Pause => self.next_link(turn),
        }
    }

    /// Takes the step that was announced, if its time has come.
    fn step_in_place(&mut self, turn: &Turn) {
        let Phase::Running(link) = &mut self.phase else { return };
        if link.steps_at.take_if(|at| *at <= self.timetable.age(turn.clock)).is_some() {
            let lane = link.step.tails;
            link.step.lane = lane;
            link.line.step_down(lane);
            self.timetable.lane = Some(lane);
            self.set_running(self.news.running.map(|it| RunningVisit { lane, ..it }), turn);
        }
    }

    /// A visit never rises again (R8), so a line that has once carried this step gets a new link on
    /// it. That drops the queue as a lower step would, and must prove the line anew.
    fn replace_slow_link(&mut self, turn: &mut Turn) {
        let Phase::Running(RunningLink { line, step, .. }) = &self.phase else { return };
        if line.is_proved() && self.news.setbacks.renewals < RENEWALS_MAX {
            self.news.setbacks.renewals += 1;
            self.step_down(Some(step.tails), turn);
        } else {
            self.news.setbacks.lowered_by = Some(line.shortfall());
            self.step_down(line.lane_that_fits(), turn);
        }
    }

    /// A step that had no notice is a new link, which also drops what the old one had queued on the line.
    fn step_down(&mut self, lane: Option<Lane>, turn: &mut Turn) {
        self.timetable.lane = lane;
        self.hold_fetches(lane.unwrap_or(self.profile.lane), turn);
        self.next_link(turn);
    }

    fn lose_link(&mut self, loss: Loss, turn: &mut Turn) {
        let Some(stay) = &mut self.stay else { return };
        if stay.is_on_detour() {
            return self.detour(turn);
        }
        if loss == Loss::Full {
            return self.leave_guard(turn);
        }
        stay.breaks += 1;
        self.set_running(None, turn);
        self.enter(Phase::Resting, turn);
        self.alarm_at = Some(turn.clock.now + REDIAL_AFTER);
    }

    fn pause(&mut self, pause: Duration, turn: &mut Turn) {
        self.set_running(None, turn);
        if pause >= VISIT_GAP_MAX {
            turn.actions.push(Action::HoldFetches(None));
            self.last_via = None;
        }
        let until = self.timetable.age(turn.clock) + pause;
        self.enter(Phase::Paused { until }, turn);
        self.wake_at_age(until, turn);
    }

    /// It looks at its age often, since a timer does not count the machine's sleep.
    fn wake_at_age(&mut self, age: Duration, turn: &Turn) {
        let left = age.saturating_sub(self.timetable.age(turn.clock));
        self.alarm_at = Some(turn.clock.now + left.min(REVIEW_SOON));
    }

    fn set_running(&mut self, running: Option<RunningVisit>, turn: &Turn) {
        self.news.running = running;
        self.timetable.cost.set_lane(running.map(|it| it.lane), turn.clock.now);
    }

    /// Has fetches wait a little for tails on `lane`, unless the steady ones would join those.
    fn hold_fetches(&self, lane: Lane, turn: &mut Turn) {
        let is_joined = joins(self.profile.lane.down_rate(), lane.down_rate());
        let waits = !self.profile.publishes && !is_joined;
        turn.actions.push(Action::HoldFetches(waits.then(|| turn.clock.now + VISIT_GAP_MAX)));
    }

    fn hold_fetches_for_dial(&self, turn: &mut Turn) {
        if let Some(stay) = &self.stay {
            self.hold_fetches(stay.asked, turn);
        }
    }
}
