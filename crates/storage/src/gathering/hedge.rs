//! How long holders usually take, and how much impatience the network can afford.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;

const SAMPLES_MAX: usize = 128;
/// Assumed until something is measured: a long round trip.
const FIRST_GUESS: Duration = Duration::from_millis(100);
/// A call that must connect first takes this many round trips: TCP, TLS, itself.
const COLD_ROUND_TRIPS: u32 = 3;
const PATIENCE_MAX: Duration = Duration::from_millis(1200);
/// Each search earns one credit, and an extra call costs this many.
const CREDITS_PER_CALL: usize = 4;
/// Enough for the reads in flight when a tenth of the fleet freezes.
const CREDITS_MAX: usize = 512 * CREDITS_PER_CALL;

/// The recent durations of one kind of call.
pub struct Latency {
    /// Added to every wait, for the delays of a machine's own scheduler.
    slack: Duration,
    recent: Mutex<Recent>,
}

struct Recent {
    samples: VecDeque<Duration>,
    /// Nine in ten samples are within this. One stalled holder cannot move it, as it would a mean.
    usual: Duration,
}

impl Latency {
    pub fn new(slack: Duration) -> Self {
        Self { slack, recent: Mutex::new(Recent { samples: VecDeque::new(), usual: FIRST_GUESS }) }
    }

    pub fn record(&self, took: Duration, was_connected: bool) {
        let Recent { samples, usual } = &mut *self.recent.lock();
        if samples.len() == SAMPLES_MAX {
            samples.pop_front();
        }
        samples.push_back(took / round_trips(was_connected));
        let mut order = Vec::from(samples.clone());
        *usual = *order.select_nth_unstable(samples.len() * 9 / 10).1;
    }

    /// Until a call has been measured, takes the time of a quick handshake as the usual one.
    pub fn guess(&self, handshake: impl FnOnce() -> Option<Duration>) {
        let Recent { samples, usual } = &mut *self.recent.lock();
        if samples.is_empty() {
            *usual = handshake().map_or(*usual, |took| took.min(FIRST_GUESS));
        }
    }

    /// How long to wait for a call before trying someone else as well.
    pub fn patience(&self, is_connected: bool) -> Duration {
        let usual = self.recent.lock().usual * round_trips(is_connected);
        (usual * 3 / 2 + self.slack).min(PATIENCE_MAX)
    }
}

fn round_trips(connected: bool) -> u32 {
    if connected { 1 } else { COLD_ROUND_TRIPS }
}

/// Keeps hedges to a share of the work. When every holder is slow, more calls only make it worse.
#[derive(Default)]
pub struct HedgeBudget {
    spent: Mutex<usize>,
}

impl HedgeBudget {
    pub fn earn(&self) {
        let mut spent = self.spent.lock();
        *spent = spent.saturating_sub(1);
    }

    pub fn try_spend(&self, calls: usize) -> bool {
        let mut spent = self.spent.lock();
        let after = *spent + calls * CREDITS_PER_CALL;
        if after <= CREDITS_MAX {
            *spent = after;
        }
        after <= CREDITS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn patience_follows_the_network_and_ignores_a_few_stalls() {
        let latency = Latency::new(10 * MS);
        (0..200).for_each(|i| latency.record(if i % 20 == 0 { 900 * MS } else { 2 * MS }, true));
        assert_eq!((latency.patience(true), latency.patience(false)), (13 * MS, 19 * MS));
        (0..20).for_each(|_| latency.record(240 * MS, false));
        assert_eq!((latency.patience(true), latency.patience(false)), (130 * MS, 370 * MS));
    }

    #[test]
    fn after_a_burst_one_search_in_four_may_hedge() {
        let budget = HedgeBudget::default();
        assert_eq!((0..1000).filter(|_| budget.try_spend(1)).count(), 512);
        let hedged = (0..1000).filter(|_| {
            budget.earn();
            budget.try_spend(1)
        });
        assert_eq!(hedged.count(), 250);
    }
}
