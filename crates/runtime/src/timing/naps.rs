//! Lets a crowded paced thread take its work in gulps.
//!
//! A guard's clients each send at their own moment, so it would wake for every packet, and a
//! wake-up costs more than the packet. Sleeping through a moment gathers many for one.

use std::{
    cell::{Cell, RefCell},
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
/// Naps before the thread looks again at how often it would wake without them.
const NAPS_IN_A_ROW: u32 = 1000;

#[derive(Clone, Copy)]
struct Rhythm {
    since: Instant,
    wake_ups: u32,
    naps_left: u32,
}

thread_local! {
    static RHYTHM: Cell<Rhythm> = Cell::new(Rhythm { since: Instant::now(), wake_ups: 0, naps_left: 0 });
    static LENGTHS: RefCell<Wander> = RefCell::new(Wander::new(crate::random()));
}

pub(crate) fn enable(builder: &mut Builder) -> &mut Builder {
    builder.on_thread_park(|| {
        let now = Instant::now();
        let length = || LENGTHS.with_borrow_mut(|lengths| lengths.draw(now.into(), NAP_MAX));
        let (rhythm, nap) = RHYTHM.get().before_waiting(now, length);
        RHYTHM.set(rhythm);
        if !nap.is_zero() {
            thread::sleep(nap);
        }
    })
}

impl Rhythm {
    /// The thread has run out of work. Returns how long it should sleep whatever arrives.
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
    fn only_a_crowded_thread_naps() {
        assert_eq!(napping(Duration::from_millis(2)), 0.0);
        assert!(napping(Duration::from_millis(1)) > 0.4);
        assert!(napping(Duration::from_micros(100)) > 0.9);
    }
}
