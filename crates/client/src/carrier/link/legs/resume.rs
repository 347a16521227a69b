//! Takes a visit's legs from a link that has failed to the next.

use shelf_net::{lane::Lane, link::Outbox, time::Instant};

use super::{Legs, Slots};
use crate::carrier::paths::{self, Guard};

impl Legs {
    /// All of them, in exchange for none.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.shared.clone(), self.guard, self.lane))
    }

    /// Asks their ushers to go on with them through a new link to `guard`, on `lane`. Those that it
    /// would not have been given end here. Says whether any is left.
    pub fn resume(&mut self, guard: Guard, lane: Lane, outbox: &mut Outbox, now: Instant) -> bool {
        let unfit = paths::unfit_behind(&self.shared.directory.current(), &guard);
        self.circuits.retain(|_, circuit| {
            let is_fit = circuit.servers().all(|id| !unfit.contains(&id));
            is_fit && circuit.lane == lane && circuit.resume(guard.contact.id, outbox).is_ok()
        });
        self.guard = guard;
        self.drawn_for = None;
        // The old guard may have caused what the paths' records say.
        self.slots = Slots::default();
        self.hurry(now);
        !self.circuits.is_empty()
    }
}
