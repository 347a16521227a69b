//! Gets a fresh roster for a client that has been away for long, and whose guards all fail (K38).
//!
//! It asks the next guards in its ranking, one at a time, for the roster and nothing else. Only the
//! guards that this shows to be revoked are replaced. A blocker cannot forge that, so it gains no
//! way to steer the client (R9). Each round is first booked with whatever outlasts the client, so
//! that no restart or other tab makes it more than one a day (R8).

use std::time::Duration;

use shelf_net::{lane::Lane, time::Instant};

use super::{Action, Dial, LinkEvent, LinkId, guards::GuardSet};
use crate::carrier::{
    paths::Guard,
    timing::{self, LONE_HEAD_START, SCOUT_BOOKING_EVERY, SCOUT_EVERY},
};

pub struct Scouting {
    lane: Lane,
    /// The guards that it may ask, best first. A client with bridges has none.
    others: Vec<Guard>,
    /// From then on the roster is so old that all its guards may have been revoked since.
    stale_at: Instant,
    round: Option<Round>,
    rests_until: Instant,
}

/// One try of each of the others.
struct Round {
    /// The one that is being asked, and until when. `None` between two.
    asking: Option<(Guard, Instant)>,
    untried: std::vec::IntoIter<Guard>,
}

impl Scouting {
    pub fn new(lane: Lane, now: Instant) -> Self {
        Self {
            // The roster is small, and a rare lane would mark the client.
            lane: if lane.is_fast() { Lane::Reader } else { lane },
            others: Vec::new(),
            stale_at: now,
            round: None,
            rests_until: now,
        }
    }

    /// Takes the guards that follow the client's own, by a roster of that `age`.
    pub fn set_roster(&mut self, others: Vec<Guard>, age: Duration, now: Instant) {
        self.others = others;
        self.stale_at = now + SCOUT_EVERY.saturating_sub(age);
    }

    /// The day's round is this client's. It begins at the next review.
    pub fn booked(&mut self, now: Instant) {
        self.round = Some(Round { asking: None, untried: self.others.clone().into_iter() });
        self.rests_until = now + SCOUT_EVERY;
    }

    pub fn review(&mut self, guards: &GuardSet, now: Instant, actions: &mut Vec<Action>) {
        let is_wanted = guards.have_all_failed() && self.stale_at <= now;
        if is_wanted && !self.others.is_empty() && self.rests_until <= now {
            self.rests_until = now + SCOUT_BOOKING_EVERY;
            actions.push(Action::BookScouting);
        }
        let Some(round) = &mut self.round else { return };
        let is_over =
            |(_, until): &mut (Guard, Instant)| *until <= now || guards.active().is_some();
        if let Some((guard, _)) = round.asking.take_if(is_over) {
            actions.push(Action::HangUp(LinkId::Scout(guard)));
        }
        if round.asking.is_some() {
            return;
        }
        let Some(guard) = round.untried.next().filter(|_| is_wanted) else {
            self.round = None;
            return;
        };
        round.asking = Some((guard, now + LONE_HEAD_START + timing::scouting_time(self.lane)));
        actions.push(Action::Dial(Dial {
            link: LinkId::Scout(guard),
            guard,
            lane: self.lane,
            patience: LONE_HEAD_START,
            visit: None,
        }));
    }

    /// Takes in what the link to `guard` has found.
    pub fn handle_link(&mut self, guard: &Guard, event: &LinkEvent, now: Instant) {
        let Some(round) = &mut self.round else { return };
        let Some((_, until)) = round.asking.as_mut().filter(|(asked, _)| asked == guard) else {
            return;
        };
        if matches!(event, LinkEvent::Ended(_)) {
            *until = now;
        }
    }
}
