//! Keeps the steady links, on a lower lane while servers have no room for the client's own.

use rand::Rng;
use shelf_net::{lane::Lane, time::Instant};

use super::{Action, Dial, Dice, LinkId, guards::GuardSet};
use crate::carrier::{
    paths::Guard,
    timing::{DIAL_TIMEOUT, REVIEW_CALM, REVIEW_SOON, STEP_UP_AFTER},
};

pub struct Steady {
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
    pub fn new(lane: Lane, now: Instant) -> Self {
        Self {
            own_lane: lane,
            lane,
            steps_up_at: None,
            dialled: Vec::new(),
            reviews_at: now,
            was_alone: false,
        }
    }

    pub fn lane(&self) -> Lane {
        self.lane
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
        now: Instant,
        actions: &mut Vec<Action>,
    ) {
        if let Some(lane) = self.next_lane(guards, dice, now) {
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
    }

    /// The lane to change to, if it is time for that.
    fn next_lane(&mut self, guards: &GuardSet, dice: &Dice, now: Instant) -> Option<Lane> {
        if let Some(lower) = self.lane.lower().filter(|_| guards.should_step_down(now)) {
            self.steps_up_at = Some(now + dice().random_range(STEP_UP_AFTER));
            return Some(lower);
        }
        self.steps_up_at.take_if(|at| *at <= now).map(|_| self.own_lane)
    }
}
