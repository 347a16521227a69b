//! Takes a visit's spare legs from a link that has ended to the next, where they can take over at once.

use std::collections::BTreeSet;

use shelf_circuit::tether::RESUMABLE_FOR;
use shelf_net::{identity::ServerId, lane::Lane, link::Outbox, time::Instant};

use super::{Circuit, Legs, Slots};
use crate::carrier::paths::{self, Guard, Path};

/// The legs that a link has left behind.
pub struct Handover {
    legs: Legs,
    left_at: Instant,
}

impl Legs {
    /// Gives up all legs. Those that have run end here, so that their errands are asked again.
    pub fn hand_over(&mut self, now: Instant) -> Handover {
        let none = Self::new(self.shared.clone(), self.guard, self.lane);
        let mut legs = std::mem::replace(self, none);
        if legs.count(Circuit::is_serving) > 0 {
            legs.hurry(now);
        }
        legs.circuits.retain(|_, circuit| !circuit.is_sending() && !circuit.is_draining());
        Handover { legs, left_at: now }
    }
}

impl Handover {
    /// The paths of the legs that could still be resumed through `guard`.
    pub fn paths_through(&self, guard: &Guard, now: Instant) -> Vec<Path> {
        let unfit = paths::unfit_behind(&self.legs.shared.directory.current(), guard);
        let fit = self.legs.circuits.values().filter(|it| is_fit(it, &unfit));
        fit.filter(|_| now <= self.left_at + RESUMABLE_FOR).map(|it| it.path).collect()
    }

    /// Asks the legs' ushers to go on with them through a new link to `guard`, on `lane`. A leg that
    /// `guard` would not have been given is dropped. `None` if that leaves none.
    pub fn resume(
        self,
        guard: Guard,
        lane: Lane,
        outbox: &mut Outbox,
        now: Instant,
    ) -> Option<Legs> {
        let mut legs = self.legs;
        if legs.lane.steps_in_place().all(|it| it != lane) || now > self.left_at + RESUMABLE_FOR {
            return None;
        }
        let unfit = paths::unfit_behind(&legs.shared.directory.current(), &guard);
        legs.circuits.retain(|_, circuit| {
            is_fit(circuit, &unfit) && circuit.resume(guard.contact.id, outbox).is_ok()
        });
        legs.lane = lane;
        legs.step_down(lane, now);
        legs.circuits.values_mut().for_each(|circuit| circuit.drop_standby_above(lane, outbox));
        legs.guard = guard;
        legs.drawn_for = None;
        // The old guard may have caused what the paths' records say.
        legs.slots = Slots::default();
        (!legs.circuits.is_empty()).then_some(legs)
    }
}

fn is_fit(circuit: &Circuit, unfit: &BTreeSet<ServerId>) -> bool {
    circuit.servers().all(|id| !unfit.contains(&id))
}
