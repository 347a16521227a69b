//! Decides which links the client has, to which guards, and on which lanes.
//!
//! [`Control::handle`] is the only way to change anything here, but for the user's choice of a hold.
//! It takes an event and the time, and
//! returns what to do. It has no lock, socket or clock, and no event follows demand (R7).
//!
//! - [`steady`] chooses the lane of the steady links, and has them dialled and dropped.
//! - [`holds`] says when that lane is `field`, by the user's choice.
//! - [`guards`] says which guards those go to. Its `blame` tells a guard's fault from the line's.
//! - [`scouting`] asks other guards for the roster, if those have all failed.
//! - [`visit`] runs the timetable. It can read `guards` but not change it (R8).

mod guards;
mod holds;
mod messages;
mod report;
mod scouting;
mod steady;
#[cfg(test)]
mod tests;
mod visit;

use std::time::Duration;

use rand::{Rng, rngs::StdRng};
use shelf_net::{hold::Span, identity::ServerId, lane::Lane, time::Instant};

use self::{
    guards::GuardSet,
    scouting::Scouting,
    steady::Steady,
    visit::{Turn, Visits},
};
pub use self::{
    guards::{GuardChanges, LinkHealth, LinkRole, Loss},
    holds::{Hold, HoldError, Holds},
    messages::{Action, Dial, Event, LinkEvent, LinkId, Orders, Stepping, Ushers, VisitRequest},
    report::Report,
    visit::{Clock, FastRecord, Lowering, RunningVisit, Setbacks, extra_bytes},
};
use super::{paths::Guard, timing};

/// Gives a fresh generator for each draw.
pub type Dice = Box<dyn Fn() -> StdRng + Send>;

/// What does not change while a client runs.
#[derive(Clone, Copy)]
pub struct Profile {
    /// The lane that it was started on.
    pub lane: Lane,
    /// Whether it can publish. Its visits then carry only cover.
    pub publishes: bool,
    /// Whether no proxy, bridge or browser stands between it and its guards.
    pub dials_directly: bool,
    /// Its record at the start. Without one it has no visits.
    pub fast_record: Option<FastRecord>,
    /// The time since 1970 at the start. It is read only once, so that no step of the date passes
    /// for an absence, or renews the ration.
    pub date: Duration,
}

/// The one owner of the client's links.
pub struct Control {
    steady: Steady,
    guards: GuardSet,
    visits: Visits,
    scouting: Scouting,
    /// For how long the machine has slept in all.
    asleep: Duration,
    dice: Dice,
}

impl Control {
    /// It has no guards until the first [`Event::Roster`].
    pub fn new(profile: Profile, dice: Dice, asleep: Duration, now: Instant) -> Self {
        let mut guards = GuardSet::new(profile.lane, now);
        guards.dials_directly = profile.dials_directly;
        Self {
            steady: Steady::new(profile.lane, Clock { now, asleep }),
            guards,
            visits: Visits::new(profile, Clock { now, asleep }),
            scouting: Scouting::new(profile.lane, now),
            asleep,
            dice,
        }
    }

    /// Takes in what has happened, and says what to do about it.
    pub fn handle(&mut self, event: Event, now: Instant) -> Vec<Action> {
        let mut actions = Vec::new();
        let clock = self.clock(now);
        let is_about_guards = matches!(
            event,
            Event::Woke | Event::Roster { .. } | Event::Review | Event::Link(LinkId::Steady(_), _)
        );
        match event {
            Event::Slept(asleep) => self.asleep = asleep,
            // Finding that out link by link would pass for the guards' failure (R9).
            Event::Woke => {
                actions.push(Action::HangUpSteady);
                self.guards.wake(self.steady.lane(), now);
            }
            Event::Roster { guards, others, age, grace } => {
                self.scouting.set_roster(others, age, now);
                self.guards.set_guards(guards, now);
                self.visits.set_grace(grace);
            }
            Event::Review => {
                self.guards.is_visiting = self.visits.is_on(self.guards.online_at, now);
                let lane = self.steady.lane();
                self.steady.review(&mut self.guards, &self.dice, clock, &mut actions);
                self.scouting.review(&self.guards, now, &mut actions);
                // The line that the held lane is for has no room for both.
                if self.steady.lane() != lane && self.steady.holds.is_on(clock) {
                    let turn = &mut Turn { clock, guards: &self.guards, actions: &mut actions };
                    self.visits.stop(turn);
                }
            }
            Event::VisitAlarm => {
                self.visits.ring(&mut Turn { clock, guards: &self.guards, actions: &mut actions });
            }
            Event::Booked(has_room) => {
                let turn = &mut Turn { clock, guards: &self.guards, actions: &mut actions };
                self.visits.booked(has_room, turn);
            }
            Event::ScoutingBooked => self.scouting.booked(now),
            Event::Link(LinkId::Scout(guard), event) => {
                self.scouting.handle_link(&guard, &event, now)
            }
            Event::Link(_, LinkEvent::SinceMark(time)) => self.steady.holds.set_marks(time, clock),
            Event::Link(link, LinkEvent::SpentExtra(bytes)) => self.visits.charge(link, bytes),
            Event::Link(LinkId::Steady(guard), event) => self.handle_steady(&guard, event, now),
            Event::Link(LinkId::Visit(serial), event) => {
                // The one thing that a visit tells the steady side: that it may fill the line.
                if let (&LinkEvent::Heard { bytes, .. }, Some(keeps_up)) =
                    (&event, self.visits.keeps_up(serial))
                {
                    self.guards.note_visit_link(bytes, keeps_up, now);
                }
                let turn = &mut Turn { clock, guards: &self.guards, actions: &mut actions };
                self.visits.handle_link(serial, event, turn);
            }
            Event::Stop => {
                actions.push(Action::HangUpSteady);
                self.visits.stop(&mut Turn { clock, guards: &self.guards, actions: &mut actions });
            }
        }
        if is_about_guards {
            self.visits.follow_guards(&mut Turn {
                clock,
                guards: &self.guards,
                actions: &mut actions,
            });
        }
        for guard in self.guards.take_woken() {
            let link = LinkId::Steady(guard);
            let should_ping = self.guards.take_ping(&guard);
            actions.push(if should_ping { Action::Ping(link) } else { Action::Wake(link) });
        }
        actions
    }

    fn handle_steady(&mut self, guard: &Guard, event: LinkEvent, now: Instant) {
        let guards = &mut self.guards;
        match event {
            LinkEvent::Connected => guards.connected(guard, now),
            LinkEvent::Admitted => guards.linked(guard, now),
            LinkEvent::Ended(loss) => guards.lost(guard, loss, (self.dice)().random(), now),
            LinkEvent::Heard { delay, .. } => {
                if let Some(delay) = delay {
                    guards.link_patience.observe(delay, now);
                }
                guards.heard(guard, now);
            }
            LinkEvent::Carried(reading) => guards.carried(guard, reading, now),
            LinkEvent::Refused => guards.refused(guard, now),
            LinkEvent::Aged { gap, round_trip } => {
                if let Some(round_trip) = round_trip {
                    guards.served(now);
                    guards.round_trip = round_trip;
                }
                guards.circuit_patience.observe(gap, now);
            }
            LinkEvent::Overdue => _ = guards.overdue(guard, now),
            LinkEvent::Unacknowledged(are_missing) => {
                guards.note_acknowledgements(guard, are_missing);
            }
            LinkEvent::Health(health) => guards.report(guard, health, now),
            LinkEvent::SpentExtra(_)
            | LinkEvent::SinceMark(_)
            | LinkEvent::Granted { .. }
            | LinkEvent::Cell
            | LinkEvent::LacksPaths(_)
            | LinkEvent::StepAsked(_)
            | LinkEvent::NoUsher => {}
        }
    }

    /// Takes the user's word to hold `field` for `span`, or with `None` not to. Nothing comes of it
    /// before the network's next mark.
    pub fn choose_hold(&mut self, span: Option<Span>, now: Instant) -> Result<(), HoldError> {
        self.steady.choose_hold(span, self.clock(now))
    }

    /// When to send [`Event::Review`]. Any event may bring that forward.
    pub fn review_due(&self, now: Instant) -> Instant {
        self.steady.review_due(&self.guards, now)
    }

    /// When to send [`Event::VisitAlarm`], unless the client has no visits.
    pub fn visit_due(&self) -> Option<Instant> {
        self.visits.due()
    }

    /// What `link` should know and do now.
    pub fn orders(&self, link: LinkId, now: Instant) -> Orders {
        let guards = &self.guards;
        let unneeded = Orders {
            role: LinkRole::Unneeded,
            takes_over: false,
            is_failover: false,
            is_stranded: guards.is_shut_out(now) && guards.was_served_within(Duration::MAX, now),
            leave_at: None,
            step: None,
            batch_patience: guards.link_patience,
            cell_patience: guards.circuit_patience.limit(guards.round_trip),
        };
        match link {
            LinkId::Scout(_) => Orders { role: LinkRole::Active, ..unneeded },
            LinkId::Steady(guard) => Orders {
                role: guards.role(&guard),
                takes_over: guards
                    .was_served_within(timing::take_over_within(self.steady.lane()), now),
                is_failover: guards.is_failover(&guard, now),
                leave_at: guards.leave_at(&guard),
                ..unneeded
            },
            LinkId::Visit(serial) => match self.visits.takes_over(serial) {
                Some(takes_over) => Orders {
                    role: LinkRole::Active,
                    takes_over,
                    step: self.visits.step(serial),
                    ..unneeded
                },
                None => unneeded,
            },
        }
    }

    /// The time since the mark that the visit's timetable counts from.
    pub fn visit_age(&self, now: Instant) -> Duration {
        self.visits.age(self.clock(now))
    }

    /// The list of guards, best first.
    pub fn guard_ids(&self) -> Vec<ServerId> {
        self.guards.ids()
    }

    fn clock(&self, now: Instant) -> Clock {
        Clock { now, asleep: self.asleep }
    }
}
