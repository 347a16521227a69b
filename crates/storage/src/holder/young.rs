//! The copies that were written lately, which a device may still lose from a cache of its own.
//!
//! The scrub takes a week to come by on a large disk, so these are read again every five minutes.

use std::{collections::VecDeque, mem::take};

/// Five minutes, in the watchdog's periods.
const ROUND_PERIODS: u64 = 30;
/// A day.
const ROUNDS_MAX: u64 = 288;
/// 8 MB a round, for five minutes of writing at over 100 MB/s.
const UNREAD_MAX: usize = 1 << 20;
/// Only the newest are read more than once, so that this costs less than the scrub.
const REPEATED_MAX: usize = 4096;

#[derive(Default)]
pub struct Young {
    periods: u64,
    /// Written in this round, and in the one before.
    written: [Vec<u64>; 2],
    /// The newest positions, oldest first, each with its round.
    newest: VecDeque<(u64, u64)>,
    due: Vec<u64>,
}

impl Young {
    pub fn note_written(&mut self, positions: &[u64]) {
        let room = UNREAD_MAX - self.written[0].len();
        self.written[0].extend(positions.iter().take(room));
        self.newest.extend(positions.iter().map(|it| (*it, self.periods / ROUND_PERIODS)));
        self.newest.drain(..self.newest.len().saturating_sub(REPEATED_MAX));
    }

    pub fn end_period(&mut self) {
        self.periods += 1;
        if self.periods.is_multiple_of(ROUND_PERIODS) {
            let round = self.periods / ROUND_PERIODS;
            self.newest.retain(|(_, written)| round <= written + ROUNDS_MAX);
            // A whole round has passed over these.
            self.written.swap(0, 1);
            self.due.truncate(UNREAD_MAX);
            self.due.extend(take(&mut self.written[0]));
            self.due.extend(self.newest.iter().map(|it| it.0));
            self.due.sort_unstable();
            self.due.dedup();
        }
    }

    /// Up to `count` positions that are to be read now.
    pub fn take_due(&mut self, count: usize) -> Vec<u64> {
        self.due.split_off(self.due.len().saturating_sub(count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_copy_is_read_once_and_the_newest_for_a_day() {
        let (mut young, mut reads) = (Young::default(), vec![0; 10_000]);
        young.note_written(&Vec::from_iter(0..10_000));
        for _ in 0..2 * ROUND_PERIODS * ROUNDS_MAX {
            young.end_period();
            young.take_due(usize::MAX).into_iter().for_each(|it| reads[it as usize] += 1);
        }
        let (older, newest) = reads.split_at(10_000 - REPEATED_MAX);
        assert!(older.iter().all(|it| *it == 1) && newest.iter().all(|it| *it == ROUNDS_MAX));
    }
}
