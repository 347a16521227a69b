//! Keeps a link's cells from running far ahead of its guard.
//!
//! A guard that skips ticks towards its client skips them towards the middle too. Cells that came at
//! the full rate would queue there, and every errand would wait behind them. So each of the guard's
//! batches earns the legs one cell each. The link's own batches stay as they are (R7).

use std::time::Duration;

use shelf_net::link::schedule::Beat;

/// A batch earns a little more, for clocks that disagree.
const EARNED: f64 = 1.02;

/// How far ahead of the guard's batches the legs' cells are.
pub struct Lead {
    ahead: Duration,
    most: Duration,
}

impl Lead {
    pub fn new(most: Duration) -> Self {
        Self { ahead: Duration::ZERO, most }
    }

    /// Notes that `bytes` have come, of batches on that `beat`.
    pub fn received(&mut self, bytes: usize, beat: Beat) {
        let batches = bytes as f64 / beat.bytes as f64;
        self.ahead = self.ahead.saturating_sub(beat.tick.mul_f64(batches * EARNED));
    }

    /// Whether this `tick`'s batch may have cells. If so, they are counted.
    pub fn take_turn(&mut self, tick: Duration) -> bool {
        let has_turn = self.ahead < self.most;
        self.ahead += tick * u32::from(has_turn);
        has_turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Beat = Beat { tick: Duration::from_millis(100), bytes: 1000 };

    /// How many of 1,000 ticks have cells, if the guard sends so many `batches` on `every` tick.
    fn turns(batches: usize, every: usize) -> usize {
        let mut lead = Lead::new(Duration::from_secs(1));
        let has_turn = |tick: &usize| {
            if tick % every == every - 1 {
                lead.received(batches * BEAT.bytes, BEAT);
            }
            lead.take_turn(BEAT.tick)
        };
        (0..1000).filter(has_turn).count()
    }

    #[test]
    fn cells_keep_to_a_starved_guards_pace_and_lose_nothing_to_batches_that_are_only_bunched() {
        assert_eq!([turns(1, 1), turns(9, 9), turns(0, 1)], [1000, 1000, 10]);
        assert!((60..=62).contains(&turns(1, 20)));
    }
}
