//! Tells when a guard that answers in time still cannot carry the lane.
//!
//! Its batches then queue on its line, the delay closes the circuits' windows, and padding keeps the
//! queue full. Or it lacks processor time, and skips ticks. So it takes both signs: batches that keep
//! falling behind, which no middle or courier can cause, and missing cells. Both are the same busy
//! or idle (R7).

use shelf_net::{
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    time::Instant,
};

use crate::carrier::timing;

/// One pause can span two periods.
const BEHIND_MIN: u32 = 3;
const LEAN_MIN: u32 = 2;
/// A period is lean if it brought less than this share of the lane's cells.
const LEAN_BELOW: f64 = 0.85;
const EMPTY_MIN: u32 = 2;
/// No pause that a link survives takes half of two periods.
const CRAWLING_MIN: u32 = 2;

/// What an active link has brought lately.
pub struct Throughput {
    lane: Lane,
    period_start: Instant,
    bytes: usize,
    cells: usize,
    /// Recent periods that lacked a batch, and those of them that were lean.
    behind: u32,
    lean: u32,
    /// Periods in a row with no cell at all.
    empty: u32,
    /// And with under half of their batches.
    crawling: u32,
}

impl Throughput {
    pub fn new(lane: Lane, now: Instant) -> Self {
        Self {
            lane,
            period_start: now,
            bytes: 0,
            cells: 0,
            behind: 0,
            lean: 0,
            empty: 0,
            crawling: 0,
        }
    }

    pub fn count_bytes(&mut self, count: usize) {
        self.bytes += count;
    }

    pub fn count_cell(&mut self) {
        self.cells += 1;
    }

    /// Whether a period has just shown that the guard's line is too narrow, or that nothing runs
    /// through a guard that `lacks_room`.
    pub fn is_too_low(&mut self, lacks_room: bool, now: Instant) -> bool {
        let (lane, elapsed) = (self.lane, now - self.period_start);
        if elapsed < timing::throughput_period(lane) {
            return false;
        }
        let batches = self.bytes as f64 / lane.batch_bytes(Direction::Down) as f64;
        let ticks = elapsed.div_duration_f64(lane.tick());
        let is_lean = (self.cells as f64) < ticks * CIRCUITS_PER_LINK as f64 * LEAN_BELOW;
        let crawling = if batches < ticks / 2.0 { self.crawling + 1 } else { 0 };
        let (behind, lean) = match ticks - batches >= 0.5 {
            true => (BEHIND_MIN.min(self.behind + 1), LEAN_MIN.min(self.lean + u32::from(is_lean))),
            false => (self.behind.saturating_sub(1), self.lean.saturating_sub(1)),
        };
        let empty = if self.cells == 0 { self.empty + 1 } else { 0 };
        *self = Self { behind, lean, empty, crawling, ..Self::new(lane, now) };
        behind == BEHIND_MIN && lean == LEAN_MIN
            || crawling >= CRAWLING_MIN
            || lacks_room && empty >= EMPTY_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first period at which a link is given up, if each brings so many batches and cells.
    fn verdict(periods: &[(usize, usize)], lacks_room: bool) -> Option<usize> {
        let (lane, mut now) = (Lane::Reader, Instant::now());
        let mut link = Throughput::new(lane, now);
        periods.iter().position(|(batches, cells)| {
            link.count_bytes(batches * lane.batch_bytes(Direction::Down));
            (0..*cells).for_each(|_| link.count_cell());
            now += timing::throughput_period(lane);
            link.is_too_low(lacks_room, now)
        })
    }

    #[test]
    fn it_takes_both_late_batches_and_missing_cells_and_more_than_one_pause() {
        assert_eq!(verdict(&[(72, 144), (72, 100), (72, 100)], false), Some(2));
        assert_eq!(verdict(&[(72, 144); 50], false), None);
        assert_eq!(verdict(&[(80, 0); 50], false), None);
        assert_eq!(verdict(&[(70, 90), (70, 90), (80, 160), (80, 160)].repeat(9), false), None);
        assert_eq!(verdict(&[(48, 96); 3], false), Some(2));
        assert_eq!(verdict(&[(24, 48); 3], false), Some(1));
        assert_eq!(verdict(&[(80, 0); 2], true), Some(1));
    }
}
