//! Tells when a guard that answers in time still cannot carry the lane.
//!
//! Its batches then queue on its line, the delay closes the circuits' windows, and padding keeps the
//! queue full. Or it lacks processor time, and skips ticks. So it takes both signs: batches that keep
//! falling behind, which no middle or courier can cause, and missing cells. Both are the same busy
//! or idle (R7).
//!
//! There is one rule: three spans in a row that each bring too little. The less they bring, the
//! shorter they may be, so a guard that crawls is left about as soon as one that has stopped.

use std::time::Duration;

use shelf_net::lane::{CIRCUITS_PER_LINK, Direction, Lane};

use crate::carrier::{
    link::{ENOUGH, RAMP, Reading},
    timing,
};

/// One pause can cut into two spans. Where a long round trip makes the readings longer than the
/// spans, it is their time that counts, so that a guard gains little by answering late.
const SHORT_SPANS_MIN: u32 = 3;
const SPAN_MIN: Duration = Duration::from_secs(1);
/// So many of them must lack cells too.
const LEAN_SPANS_MIN: u32 = 2;

/// What one active guard has brought lately.
pub struct Fitness {
    lane: Lane,
    trends: [Trend; 3],
    /// For how long no cell has come at all.
    empty_for: Duration,
}

/// The rule, for spans of one length.
#[derive(Default)]
struct Trend {
    span: Duration,
    /// A span is short if it brings less than this share of the lane, and lacks half a batch.
    share: f64,
    so_far: Reading,
    last_bytes: usize,
    short_for: Duration,
    lean_spans: u32,
}

impl Fitness {
    pub fn new(lane: Lane) -> Self {
        let period = timing::throughput_period(lane);
        let trends = [(SPAN_MIN, 2.0 / 3.0), (period / 3, ENOUGH), (period, 1.0)]
            .map(|(span, share)| Trend { span, share, ..Trend::default() });
        Self { lane, trends, empty_for: Duration::ZERO }
    }

    pub fn observe(&mut self, reading: Reading) {
        self.trends.iter_mut().for_each(|trend| trend.observe(self.lane, reading));
        self.empty_for = match reading.cells {
            0 => self.empty_for + self.lane.tick() * reading.ticks,
            _ => Duration::ZERO,
        };
    }

    /// Whether the guard, or the line to it, cannot carry the lane.
    pub fn is_too_slow(&self) -> bool {
        let fails = |it: &Trend| {
            it.short_for >= it.span * SHORT_SPANS_MIN && it.lean_spans >= LEAN_SPANS_MIN
        };
        self.trends.iter().any(fails)
    }

    /// Whether nothing has run through the guard for long.
    pub fn is_idle(&self) -> bool {
        self.empty_for >= 2 * timing::throughput_period(self.lane)
    }
}

impl Trend {
    fn observe(&mut self, lane: Lane, reading: Reading) {
        self.so_far += reading;
        if lane.tick() * self.so_far.ticks < self.span {
            return;
        }
        let span = std::mem::take(&mut self.so_far);
        let ticks = f64::from(span.ticks);
        let batches = span.bytes_received as f64 / lane.batch_bytes(Direction::Down) as f64;
        let last_bytes = std::mem::replace(&mut self.last_bytes, span.bytes_received);
        let is_ramping = last_bytes > 0 && span.bytes_received as f64 > last_bytes as f64 * RAMP;
        if batches >= ticks * self.share || batches > ticks - 0.5 {
            self.short_for = Duration::ZERO;
            self.lean_spans = 0;
        } else if !span.is_outage() && !is_ramping {
            self.short_for += lane.tick() * span.ticks;
            let cells_due = ticks * CIRCUITS_PER_LINK as f64;
            self.lean_spans += u32::from(f64::from(span.cells) < cells_due * ENOUGH);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a guard is too slow, if each brings so many batches and cells. Ten
    /// and twenty are due.
    fn verdict(seconds: &[(usize, u32)]) -> Option<usize> {
        let mut fitness = Fitness::new(Lane::Reader);
        let at = seconds.iter().position(|&(batches, cells)| {
            let bytes_received = batches * Lane::Reader.batch_bytes(Direction::Down);
            fitness.observe(Reading { ticks: 10, bytes_received, cells, ..Reading::default() });
            fitness.is_too_slow()
        });
        at.map(|at| at + 1)
    }

    #[test]
    fn the_less_a_guard_brings_the_sooner_it_is_left() {
        assert_eq!(verdict(&[(1, 2); 60]), Some(3));
        assert_eq!(verdict(&[(6, 12); 60]), Some(3));
        assert_eq!(verdict(&[(1, 2), (0, 0)].repeat(30)), Some(5));
        assert_eq!(verdict(&[(8, 16); 60]), Some(9));
        assert_eq!(verdict(&[&[(9, 18); 8][..], &[(9, 12); 52]].concat()), Some(24));
    }

    #[test]
    fn it_takes_both_late_batches_and_missing_cells_and_more_than_one_pause() {
        assert_eq!(verdict(&[(9, 18); 400]), None);
        assert_eq!(verdict(&[(10, 0); 400]), None);
        let pause = [(1, 2), (0, 0), (0, 0), (1, 2)];
        for calm in 20..28 {
            assert_eq!(verdict(&[&pause[..], &vec![(10, 20); calm]].concat().repeat(9)), None);
        }
        // TCP brings what a pause of the line has held up.
        assert_eq!(verdict(&[(6, 6), (6, 6), (18, 18)].repeat(40)), None);
    }

    #[test]
    fn two_readings_are_enough_where_a_long_round_trip_stretches_them() {
        let mut fitness = Fitness::new(Lane::Reader);
        for count in 1..=2 {
            fitness.observe(Reading { ticks: 30, bytes_received: 40_000, ..Reading::default() });
            assert_eq!(fitness.is_too_slow(), count == 2);
        }
    }

    #[test]
    fn a_guard_is_idle_after_two_periods_with_no_cell() {
        let mut fitness = Fitness::new(Lane::Reader);
        for second in 1..=20 {
            fitness.observe(Reading { ticks: 10, ..Reading::default() });
            assert_eq!(fitness.is_idle(), second >= 16);
        }
        fitness.observe(Reading { ticks: 10, cells: 1, ..Reading::default() });
        assert!(!fitness.is_idle());
    }
}
