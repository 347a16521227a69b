//! What refusals for lack of room add up to.

use std::time::Duration;

use shelf_net::time::Instant;

use super::{Entry, GuardSet, LinkRole};
use crate::carrier::{
    paths::Guard,
    timing::{BUSY_FOR, FIRST_CIRCUITS_TIME},
};

/// From the first refusal, how long the other guards get once two have refused.
const OTHERS_TURN: Duration = FIRST_CIRCUITS_TIME.saturating_mul(2);

impl GuardSet {
    /// Notes that `guard`, or a server behind it, had no room for a link or a circuit.
    pub fn refused(&mut self, guard: &Guard, now: Instant) {
        self.refusers.insert(guard.contact.id);
        self.refused_at = Some(now);
        self.first_refused_at.get_or_insert(now);
    }

    /// Whether one had none in the last half minute.
    pub fn refused_lately(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now - at < BUSY_FOR)
    }

    /// Whether the other guards and paths have had their chance since a refusal, and none took us.
    /// A few servers fill up by luck long before the network does.
    pub fn is_shut_out(&self, now: Instant) -> bool {
        self.refused_lately(now)
            && self.first_refused_at.is_some_and(|at| now - at >= FIRST_CIRCUITS_TIME)
    }

    /// Whether to try a lower rate. One guard's word is enough only if there is no other to go to,
    /// or it has had the time to be replaced. So no guard can mark a client with that rate.
    pub fn should_step_down(&self, now: Instant) -> bool {
        // Two guards are often full by luck, so a third gets its turn first.
        let patience = if self.refusers.len() > 1 { OTHERS_TURN } else { 2 * BUSY_FOR };
        let has_lasted = self.first_refused_at.is_some_and(|at| now - at >= patience);
        let is_untried = |it: &Entry| {
            it.link().map_or(it.last_loss.is_none(), |link| !link.health.silent)
                && !self.refusers.contains(&it.guard.contact.id)
                && !it.was_full_lately(now)
                && !it.was_unfit_lately(now)
        };
        self.is_shut_out(now)
            && !self.awaits_first_tails(now)
            && (has_lasted || !self.entries.iter().any(is_untried))
    }

    /// Whether a guard has let us in after others refused, and its legs still need time. A first
    /// tail takes up to 5 s, and a hop that is full by luck costs another try (B2063).
    fn awaits_first_tails(&self, now: Instant) -> bool {
        let is_early = self.first_refused_at.is_some_and(|at| now - at < OTHERS_TURN);
        let has_been_let_in = self.links(LinkRole::Active).any(|(_, link)| !link.health.silent);
        is_early && has_been_let_in && self.refusers.len() > 1
    }
}
