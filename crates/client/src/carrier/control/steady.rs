//! Keeps the steady links, on a lower lane while servers have no room for the client's own, and
//! on a faster one while the user holds that.

use rand::Rng;
use shelf_net::{
    hold::{self, Span},
    lane::Lane,
    time::Instant,
};

use super::{Action, Clock, Dial, Dice, HoldError, Holds, LinkId, guards::GuardSet};
use crate::carrier::{
    paths::Guard,
    timing::{DIAL_TIMEOUT, REVIEW_CALM, REVIEW_SOON, STEP_UP_AFTER},
};

pub struct Steady {
    pub holds: Holds,
    /// The lane that the client was started on.
    own_lane: Lane,
    lane: Lane,
    /// When to try its own again.
    steps_up_at: Option<Instant>,
    /// The guards that have been dialled, and not hung up on since.
    dialled: Vec<Guard>,
    reviews_at: Instant,
    /// Whether the last review wanted no warm links.
    was_alone: bool,
}

impl Steady {
    pub fn new(lane: Lane, clock: Clock) -> Self {
        Self {
            holds: Holds::new(lane, clock),
            own_lane: lane,
            lane,
            steps_up_at: None,
            dialled: Vec::new(),
            reviews_at: clock.now,
            was_alone: false,
        }
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// Whether it lacks its own lane, or the one that it holds.
    pub fn is_lowered(&self, clock: Clock) -> bool {
        self.lane.down_rate() < self.own_lane.down_rate() || self.holds.is_resting(clock)
    }

    pub fn choose_hold(&mut self, span: Option<Span>, clock: Clock) -> Result<(), HoldError> {
        match span {
            Some(span) => _ = self.holds.hold(span, clock)?,
            None => self.holds.cancel(clock)?,
        }
        self.review_by_next_change(clock);
        Ok(())
    }

    fn review_by_next_change(&mut self, clock: Clock) {
        let change = self.holds.changes_in(clock).map(|time| clock.now + time);
        self.reviews_at = change.map_or(self.reviews_at, |at| at.min(self.reviews_at));
    }

    /// A visitor has no warm link to fall back on, so its guard's trouble cannot wait.
    pub fn review_due(&self, guards: &GuardSet, now: Instant) -> Instant {
        let is_urgent = guards.is_recall_due() || self.was_alone && !guards.keeps_alone(now);
        if is_urgent { now } else { self.reviews_at }
    }

    /// Looks over the set of links: drops those that are over, and dials those that are missing.
    pub fn review(
        &mut self,
        guards: &mut GuardSet,
        dice: &Dice,
        clock: Clock,
        actions: &mut Vec<Action>,
    ) {
        let now = clock.now;
        if let Some(lane) = self.next_lane(guards, dice, clock) {
            self.lane = lane;
            guards.change_lane(lane, now);
            actions.push(Action::HangUpSteady);
        }
        let dials = guards.dial(now);
        let is_over = |guard: &mut Guard| dials.contains(guard) || !guards.wants(guard);
        for guard in self.dialled.extract_if(.., is_over) {
            actions.push(Action::HangUp(LinkId::Steady(guard)));
        }
        for guard in dials {
            self.dialled.push(guard);
            actions.push(Action::Dial(Dial {
                link: LinkId::Steady(guard),
                guard,
                lane: self.lane,
                patience: DIAL_TIMEOUT,
                visit: None,
            }));
        }
        self.was_alone = guards.keeps_alone(now);
        self.reviews_at = now + if guards.is_settled(now) { REVIEW_CALM } else { REVIEW_SOON };
        self.review_by_next_change(clock);
    }

    /// The lane to change to, if it is time for that.
    fn next_lane(&mut self, guards: &GuardSet, dice: &Dice, clock: Clock) -> Option<Lane> {
        let now = clock.now;
        let is_holding = self.lane == hold::LANE && hold::helps(self.own_lane);
        if is_holding && (guards.should_step_down(now) || guards.is_line_narrow()) {
            self.holds.rest(clock);
        }
        if self.holds.is_on(clock) != is_holding {
            self.steps_up_at = None;
            return Some(if is_holding { self.own_lane } else { hold::LANE });
        }
        if let Some(lower) = self.lane.lower().filter(|_| guards.should_step_down(now)) {
            self.steps_up_at = Some(now + dice().random_range(STEP_UP_AFTER));
            return Some(lower);
        }
        self.steps_up_at.take_if(|at| *at <= now).map(|_| self.own_lane)
    }
}
