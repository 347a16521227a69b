//! Lets a crowded paced thread take its work in gulps.
//!
//! A guard's clients each send at their own moment, so it would wake for every packet, and a
//! wake-up costs more than the packet. Sleeping through a moment gathers many for one.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::Builder;

use super::wander::Wander;

/// Naps last half of this on average. Equal ones would put held batches back on an exact grid (R7).
const NAP_MAX: Duration = Duration::from_millis(4);
/// A thread is crowded when it wakes [`CROWD`] times in this long. Naps would only add to the
/// wake-ups of a quiet one.
const WATCH: Duration = Duration::from_millis(100);
const CROWD: u32 = 80;
/// A thread that holds no batches wakes only at multiples of this, once it is crowded. What arrives
/// meanwhile would have waited for some link's tick anyway. It is half of the shortest tick.
const HEARTBEAT: Duration = Duration::from_millis(10);
const HEARTBEAT_CROWD: u32 = 15;
/// Naps before the thread looks again at how often it would wake without them.
const NAPS_IN_A_ROW: u32 = 1000;

#[derive(Clone, Copy)]
struct Rhythm {
    since: Instant,
    wake_ups: u32,
    naps_left: u32,
}

/// Keeps its thread's naps short while it lives, for a link whose batches leave at exact moments.
pub(crate) struct ShortNaps {
    _count: Arc<()>,
}

thread_local! {
    /// Each [`ShortNaps`] holds a clone.
    static HELD_LINKS: Arc<()> = Arc::default();
    static EPOCH: Instant = Instant::now();
    static RHYTHM: Cell<Rhythm> = Cell::new(Rhythm { since: Instant::now(), wake_ups: 0, naps_left: 0 });
    static LENGTHS: RefCell<Wander> = RefCell::new(Wander::new(crate::random()));
}

pub(crate) fn enable(builder: &mut Builder) -> &mut Builder {
    builder.on_thread_park(|| {
        let now = Instant::now();
        let (rhythm, nap) = if HELD_LINKS.with(Arc::strong_count) > 1 {
            let length = || LENGTHS.with_borrow_mut(|lengths| lengths.draw(now.into(), NAP_MAX));
            RHYTHM.get().before_waiting(now, CROWD, |last| last + length())
        } else {
            RHYTHM.get().before_waiting(now, HEARTBEAT_CROWD, next_heartbeat)
        };
        RHYTHM.set(rhythm);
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

fn next_heartbeat(after: Instant) -> Instant {
    let into_beat = EPOCH.with(|epoch| after - *epoch).as_nanos() % HEARTBEAT.as_nanos();
    after + HEARTBEAT - Duration::from_nanos(into_beat as u64)
}

impl Rhythm {
    /// The thread has run out of work. Returns how long it should sleep whatever arrives.
    /// `next_end` is given the end of the last nap.
    fn before_waiting(
        self,
        now: Instant,
        crowd: u32,
        next_end: impl FnOnce(Instant) -> Instant,
    ) -> (Self, Duration) {
        if self.naps_left > 0 {
            let end = next_end(self.since);
            let next = Self { since: end.max(now), wake_ups: 0, naps_left: self.naps_left - 1 };
            return (next, end.saturating_duration_since(now));
        }
        let next = match self.wake_ups + 1 {
            _ if now >= self.since + WATCH => Self { since: now, wake_ups: 0, naps_left: 0 },
            wake_ups if wake_ups < crowd => Self { wake_ups, ..self },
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
            (rhythm, nap) = rhythm.before_waiting(now, CROWD, |last| last + NAP);
            assert!(nap <= NAP);
            slept += nap;
            now += nap + gap;
        }
        slept.as_secs_f64() / 10.0
    }

    #[test]
    fn only_a_crowded_thread_naps() {
        assert_eq!(napping(Duration::from_millis(2)), 0.0);
        assert!(napping(Duration::from_millis(1)) > 0.4);
        assert!(napping(Duration::from_micros(100)) > 0.9);
    }
}
