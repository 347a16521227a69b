//! How much a guard's processor can carry, judged by the ticks that its visits' links miss.
//!
//! A guard does the same work for an idle visitor as for a busy one, so this follows nobody's reads.

use std::time::Duration;

use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(1);
/// A window in which links kept less than this share of their ticks is strained.
const KEPT_MIN: f64 = 0.75;
/// One pause of the process, however long, can strain two.
const WINDOWS_IN_A_ROW: u32 = 3;
/// Once the links keep up, the ceiling doubles in this long.
const DOUBLES_IN: Duration = Duration::from_secs(10);
const LIFTED_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Strain {
    window: Option<Window>,
    strained_windows: u32,
    /// The rate that the links really carried, when they last could not keep up.
    carried: Option<(Instant, f64)>,
}

struct Window {
    began: Instant,
    /// What the ticks in it should have taken, and what they took, on all links together.
    planned: Duration,
    taken: Duration,
}

impl Strain {
    /// A link has ticked `taken` after its last tick, where `planned` was due.
    pub fn note_tick(
        &mut self,
        now: Instant,
        planned: Duration,
        taken: Duration,
        links_rate: impl FnOnce() -> u64,
    ) {
        let empty = Window { began: now, planned: Duration::ZERO, taken: Duration::ZERO };
        let window = self.window.get_or_insert(empty);
        window.planned += planned;
        window.taken += taken;
        let Some(window) = self.window.take_if(|it| now >= it.began + WINDOW) else { return };
        let kept = window.planned.div_duration_f64(window.taken);
        self.strained_windows = if kept < KEPT_MIN { self.strained_windows + 1 } else { 0 };
        if self.strained_windows >= WINDOWS_IN_A_ROW {
            self.carried = Some((now, kept * links_rate() as f64));
        }
    }

    /// The most that visits' links should come to.
    pub fn ceiling(&self, now: Instant) -> u64 {
        match self.carried {
            Some((at, rate)) if now < at + LIFTED_AFTER => {
                (rate * (now - at).div_duration_f64(DOUBLES_IN).exp2()) as u64
            }
            _ => u64::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    /// The state of ten links that are lent 1,000 bytes a second, after ticks at these distances.
    fn after(gaps: &[Duration]) -> (Strain, Instant) {
        let (mut strain, mut now) = (Strain::default(), Instant::now());
        for gap in gaps {
            now += *gap;
            (0..10).for_each(|_| strain.note_tick(now, TICK, *gap, || 1000));
        }
        (strain, now)
    }

    #[test]
    fn links_that_miss_half_of_their_ticks_are_lent_half_until_they_keep_up() {
        let (strain, now) = after(&[2 * TICK; 50]);
        assert!((500..540).contains(&strain.ceiling(now)));
        assert!((1000..1080).contains(&strain.ceiling(now + DOUBLES_IN)));
        assert_eq!(strain.ceiling(now + LIFTED_AFTER), u64::MAX);
    }

    #[test]
    fn neither_jitter_nor_one_long_pause_sets_a_ceiling() {
        let jitter = [TICK / 2, TICK * 3 / 2].repeat(50);
        let (strain, now) = after(&[&jitter[..], &[800 * TICK], &jitter].concat());
        assert_eq!(strain.ceiling(now), u64::MAX);
    }
}
