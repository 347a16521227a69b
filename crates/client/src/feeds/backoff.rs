//! When to try again for a file that a feed lists, and which of its copies.

use std::time::Duration;

use shelf_net::identity::ServerId;
use tokio::time::Instant;

const WAIT_FIRST: Duration = Duration::from_secs(1);
const WAIT_MAX: Duration = Duration::from_secs(3600);
/// This many couriers get a try with no wait, since those before them may have lied.
const COURIERS: usize = 3;

/// The failures so far of one thing to fetch.
#[derive(Default)]
pub(super) struct Backoff {
    failures: usize,
    /// The first few couriers at which a round of all copies failed.
    couriers: Vec<ServerId>,
    retry_at: Option<Instant>,
}

impl Backoff {
    /// Which of `copies` to try next.
    pub(super) fn copy(&self, copies: usize) -> usize {
        self.failures % copies
    }

    pub(super) fn allows(&self, courier: &ServerId, now: Instant) -> bool {
        let is_new = self.couriers.len() < COURIERS && !self.couriers.contains(courier);
        is_new || self.retry_at.is_none_or(|at| at <= now)
    }

    /// Moves on to the next copy. After the last it waits, twice as long each round.
    pub(super) fn fail(&mut self, copies: usize, courier: ServerId, now: Instant) {
        self.failures += 1;
        if self.copy(copies) == 0 {
            let doublings = (self.failures / copies - 1).min(16);
            self.retry_at = Some(now + WAIT_MAX.min(WAIT_FIRST * (1 << doublings)));
            if self.couriers.len() < COURIERS && !self.couriers.contains(&courier) {
                self.couriers.push(courier);
            }
        }
    }
}
