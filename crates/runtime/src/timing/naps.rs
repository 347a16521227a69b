//! Lets a paced thread take its work in gulps.
//!
//! Each link sends at its own moment, so the thread would wake for every packet, and a wake-up costs
//! more than the packet. Sleeping through a moment gathers many for one.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use shelf_net::link::HEARTBEAT;
use tokio::runtime::Builder;

use super::wander::Wander;

/// Naps last half of this on average. Equal ones would put held batches back on an exact grid (R7).
const NAP_MAX: Duration = Duration::from_millis(4);
/// A thread is crowded when it wakes [`CROWD`] times in this long. Naps would only add to the
/// wake-ups of a quiet one.
const WATCH: Duration = Duration::from_millis(100);
const CROWD: u32 = 80;
/// Naps before the thread looks again at how often it would wake without them.
const NAPS_IN_A_ROW: u32 = 1000;

#[derive(Clone, Copy)]
struct Rhythm {
    since: Instant,
    wake_ups: u32,
    naps_left: u32,
}

/// When a server's threads wake, unless they hold batches. Each heartbeat is late by a random
/// nap, beside which the time that any one cell takes is lost (R7).
pub(crate) struct Heart {
    period: Duration,
    beat: Instant,
    wakes_at: Instant,
    delays: Wander,
}

/// Keeps its thread's naps short while it lives, for a link that cannot wait for a heartbeat.
pub(crate) struct ShortNaps {
    _count: Arc<()>,
}

thread_local! {
    /// Each [`ShortNaps`] holds a clone.
    static HELD_LINKS: Arc<()> = Arc::default();
    static RHYTHM: Cell<Rhythm> = Cell::new(Rhythm { since: Instant::now(), wake_ups: 0, naps_left: 0 });
    static LENGTHS: RefCell<Wander> = RefCell::new(Wander::new(crate::random()));
}

/// Only a server has a `heart`.
pub(crate) fn enable(builder: &mut Builder, heart: Option<Arc<Mutex<Heart>>>) -> &mut Builder {
    builder.on_thread_park(move || {
        let now = Instant::now();
        let nap = if let Some(heart) = &heart
            && HELD_LINKS.with(Arc::strong_count) == 1
        {
            heart.lock().next_after(now) - now
        } else {
            let length = || LENGTHS.with_borrow_mut(|lengths| lengths.draw(now.into(), NAP_MAX));
            let (rhythm, nap) = RHYTHM.get().before_waiting(now, length);
            RHYTHM.set(rhythm);
            nap
        };
        if !nap.is_zero() {
            thread::sleep(nap);
        }
    })
}

impl ShortNaps {
    pub(crate) fn new() -> Self {
        Self { _count: HELD_LINKS.with(Arc::clone) }
    }
}

impl Heart {
    pub(crate) fn new(now: Instant, threads: usize) -> Self {
        // A cell that one thread reads may just miss another's tick, and then waits a whole period.
        let period = if threads > 1 { HEARTBEAT / 2 } else { HEARTBEAT };
        Self { period, beat: now, wakes_at: now, delays: Wander::new(crate::random()) }
    }

    fn next_after(&mut self, now: Instant) -> Instant {
        if self.wakes_at <= now {
            let into_beat = (now - self.beat).as_nanos() % self.period.as_nanos();
            self.beat = now + self.period - Duration::from_nanos(into_beat as u64);
            self.wakes_at = self.beat + self.delays.draw(now.into(), NAP_MAX);
        }
        self.wakes_at
    }
}

impl Rhythm {
    /// The thread has run out of work. Returns how long it should sleep whatever arrives.
    /// A nap's `length` counts from the end of the last.
    fn before_waiting(self, now: Instant, length: impl FnOnce() -> Duration) -> (Self, Duration) {
        if self.naps_left > 0 {
            let end = self.since + length();
            let next = Self { since: end.max(now), wake_ups: 0, naps_left: self.naps_left - 1 };
            return (next, end.saturating_duration_since(now));
        }
        let next = match self.wake_ups + 1 {
            _ if now >= self.since + WATCH => Self { since: now, wake_ups: 0, naps_left: 0 },
            wake_ups if wake_ups < CROWD => Self { wake_ups, ..self },
            _ => Self { naps_left: NAPS_IN_A_ROW, ..self },
        };
        (next, Duration::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAP: Duration = Duration::from_millis(2);

    /// The share of its time that a thread spends in naps, when work arrives every `gap`.
    fn napping(gap: Duration) -> f64 {
        let start = Instant::now();
        let mut rhythm = Rhythm { since: start, wake_ups: 0, naps_left: 0 };
        let (mut now, mut slept) = (start, Duration::ZERO);
        while now < start + Duration::from_secs(10) {
            let nap;
            (rhythm, nap) = rhythm.before_waiting(now, || NAP);
            assert!(nap <= NAP);
            slept += nap;
            now += nap + gap;
        }
        slept.as_secs_f64() / 10.0
    }

    #[test]
    fn threads_wake_together_once_in_each_heartbeat_and_off_its_grid() {
        let start = Instant::now();
        let (mut heart, mut now, mut delays) = (Heart::new(start, 1), start, Vec::new());
        for beat in 1..1000 {
            let wakes_at = heart.next_after(now);
            assert_eq!(heart.next_after(now + HEARTBEAT / 2), wakes_at);
            delays.push(wakes_at.checked_duration_since(start + HEARTBEAT * beat).unwrap());
            now = wakes_at;
        }
        delays.sort();
        assert!(delays[998] < NAP_MAX && delays[998] - delays[0] > NAP_MAX / 4);
    }

    #[test]
    fn only_a_crowded_thread_naps() {
        assert_eq!(napping(Duration::from_millis(2)), 0.0);
        assert!(napping(Duration::from_millis(1)) > 0.4);
        assert!(napping(Duration::from_micros(100)) > 0.9);
    }
}
