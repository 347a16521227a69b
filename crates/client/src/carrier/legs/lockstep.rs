//! Takes a link's legs through their cells in step, and from one guard to the next.
//!
//! The rest of the client gets the same cells in the same order, with the same time to react to
//! each, however the guard has delayed or bunched them. So it asks the same things.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::{
    link::{Outbox, frame::Kind},
    time::Instant,
};

use super::Legs;
use crate::carrier::{circuit::Circuit, couriers::Couriers, pipe::Event, timing::REACTION_TIME};

/// The time of the steps is set anew if it is off by so many ticks.
const DRIFT_TICKS_MAX: u32 = 8;

/// Where the legs are in their steps.
#[derive(Clone, Copy, Default)]
pub struct Steps {
    /// The last step's time, which counts whole ticks, and when its cells were due.
    last: Option<(Instant, Instant)>,
    /// When it is to be answered.
    plan_at: Option<Instant>,
}

/// Where a client's running legs wait between two links.
#[derive(Clone, Default)]
pub struct Transfer(Arc<Mutex<Place>>);

#[derive(Default)]
enum Place {
    #[default]
    Nowhere,
    OnALink,
    Waiting {
        until: Instant,
        circuits: Vec<Circuit>,
        couriers: Couriers,
        steps: Steps,
    },
}

impl Transfer {
    /// Only for when no link is left.
    pub fn give_up(&self) {
        *self.0.lock() = Place::Nowhere;
    }

    /// Gives up legs that their middles will have ended.
    pub fn expire(&self, now: Instant) {
        let place = &mut *self.0.lock();
        if matches!(place, Place::Waiting { until, .. } if *until <= now) {
            *place = Place::Nowhere;
        }
    }
}

impl Steps {
    fn advance(&mut self, due: Instant, tick: Duration) -> Instant {
        let drift_max = tick * DRIFT_TICKS_MAX;
        let next = match self.last {
            // One leg's cells may be due between the other's.
            Some(last) if due < last.1 + tick * 3 / 4 => last,
            Some((time, _)) if time < due + drift_max && due < time + drift_max => {
                (time + tick, due)
            }
            _ => (due, due),
        };
        self.last.insert(next).0
    }
}

impl Legs {
    /// Takes the next step, if it is time and every leg has its cell. Returns when to call it again.
    pub fn step(&mut self, outbox: &mut Outbox, now: Instant) -> Option<Instant> {
        if self.steps.plan_at > Some(now) {
            return self.steps.plan_at;
        } else if self.steps.plan_at.take().is_some() {
            self.circuits.values_mut().for_each(Circuit::plan);
        }
        let (tick, horizon) = (self.lane.tick(), self.lane.horizon());
        // Waiting past the horizon would hide nothing.
        let next =
            |it: &Circuit| it.next_step().filter(|(at, has_come)| *has_come || now < *at + horizon);
        let (due, _) = self.circuits.values().filter_map(next).min()?;
        let turn = |it: &Circuit| next(it).filter(|(at, _)| *at < due + tick / 2).map(|it| it.1);
        if self.circuits.values().any(|it| turn(it) == Some(false)) {
            return None;
        }
        let time = self.steps.advance(due, tick);
        self.shared.mailbox.send(Event::Step(time));
        let due = self.circuits.iter_mut().filter(|(_, it)| turn(it).is_some());
        let broken = due.filter_map(|(id, it)| it.step(outbox, time).err().map(|_| *id));
        for id in Vec::from_iter(broken) {
            self.close(id, outbox, now, true);
        }
        self.steps.plan_at = Some(now + REACTION_TIME);
        self.steps.plan_at
    }

    /// Leaves the running legs for the next active link.
    pub fn hand_on(&mut self, transfer: &Transfer, outbox: &mut Outbox, now: Instant) {
        let leaving = self.circuits.extract_if(.., |_, it| it.can_resume());
        let (ids, circuits): (Vec<_>, _) = leaving.unzip();
        ids.into_iter().for_each(|id| outbox.push_by_kind(Kind::Close, id, &[&[0]]));
        let (until, couriers) = (now + self.lane.shape().resume_within(), self.couriers.clone());
        let steps = std::mem::take(&mut self.steps);
        *transfer.0.lock() = Place::Waiting { until, circuits, couriers, steps };
    }

    /// Resumes the legs that wait. Says `false` if another link has yet to hand them on.
    pub fn take_on(&mut self, transfer: &Transfer, outbox: &mut Outbox, now: Instant) -> bool {
        transfer.expire(now);
        let place = std::mem::replace(&mut *transfer.0.lock(), Place::OnALink);
        let Place::Waiting { circuits, couriers, steps, .. } = place else {
            return matches!(place, Place::Nowhere);
        };
        self.steps = steps;
        if !circuits.is_empty() {
            self.couriers.take_on(couriers, circuits.iter().map(|it| it.path));
        }
        for mut circuit in circuits {
            self.close_where(outbox, now, false, |it| it.path == circuit.path && !it.is_running());
            let id = self.free_id();
            circuit.resume(self.guard.contact.id, id, outbox, now);
            self.circuits.insert(id, circuit);
        }
        while self.circuits.values_mut().fold(false, |any, it| it.repeat(outbox) | any) {}
        true
    }
}
