//! How far a holder keeps ahead of the timetable, after losses. It reads no clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::timetable::{ROUND, ROUNDS_KEPT};

pub const DAY: Duration = Duration::from_secs(24 * 3600);
/// Where there is room, each round ahead is one more copy of every block.
pub const ROUNDS_AHEAD_MAX: u32 = 9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    /// For each round that it keeps ahead of the date, until when. The latest comes first. With
    /// three, every copy from before a loss has been given anew.
    pub ahead_until: [Duration; ROUNDS_KEPT as usize],
    /// The furthest that its timetable has come. It waits there until the date catches up.
    pub reached: Duration,
}

/// R14 lets a disk show only the day of a loss.
pub fn round_up_to_a_day(date: Duration) -> Duration {
    Duration::from_secs(date.as_secs().next_multiple_of(DAY.as_secs()))
}

/// The middle one of `values`, or the lower of two.
pub fn median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let middle = values.len().checked_sub(1)? / 2;
    Some(values.swap_remove(middle))
}

impl Lead {
    /// The date of the timetable that copies are given by, at `date`.
    pub fn applied_to(&self, date: Duration) -> Duration {
        (date + self.rounds_kept_ahead(date) * ROUND).max(self.reached).min(furthest(date))
    }

    pub fn rounds_kept_ahead(&self, date: Duration) -> u32 {
        self.ahead_until.iter().filter(|until| date < **until).count() as u32
    }

    pub fn follow(&mut self, date: Duration) {
        self.reached = self.applied_to(date);
    }

    /// Moves on by a round, until the copies that are now out have ended. False if it is too far
    /// ahead for a whole one.
    pub fn extend(&mut self, date: Duration) -> bool {
        let goal = self.applied_to(date) + ROUND;
        self.ahead_until.rotate_right(1);
        self.ahead_until[0] = date + ROUNDS_KEPT * ROUND;
        if self.applied_to(date) < goal {
            self.reached = round_up_to_a_day(goal).min(furthest(date));
        }
        self.applied_to(date) >= goal
    }

    /// Keeps so far ahead that every block gets all its copies anew.
    pub fn renew_all(&mut self, date: Duration) {
        self.ahead_until.fill(date + ROUNDS_KEPT * ROUND);
    }

    /// Keeps at least as far ahead as most of `others` do.
    pub fn keep_up_with(&mut self, others: &[Self], date: Duration) {
        for (round, own) in self.ahead_until.iter_mut().enumerate() {
            let usual = median(others.iter().map(|it| it.ahead_until[round])).unwrap_or_default();
            *own = usual.min(date + ROUNDS_KEPT * ROUND).max(*own);
        }
        let usual = median(others.iter().map(|it| it.reached)).unwrap_or_default();
        // Less than this is only the others' clocks.
        if usual.min(furthest(date)) > self.applied_to(date) + DAY / 2 {
            self.reached = usual.min(furthest(date));
        }
    }
}

fn furthest(date: Duration) -> Duration {
    round_up_to_a_day(date + ROUNDS_AHEAD_MAX * ROUND)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATE: Duration = Duration::from_secs(20_000 * DAY.as_secs());

    #[test]
    fn each_loss_moves_the_timetable_on_by_a_round_until_the_date_catches_up() {
        let mut lead = Lead::default();
        for rounds in 1..=ROUNDS_AHEAD_MAX {
            assert!(lead.extend(DATE));
            assert_eq!(lead.applied_to(DATE), DATE + rounds * ROUND);
        }
        assert!(!lead.extend(DATE));
        let later = DATE + ROUNDS_AHEAD_MAX * ROUND;
        assert_eq!(lead.applied_to(later), later);
    }

    #[test]
    fn a_newcomer_runs_as_far_ahead_as_most_others() {
        let mut honest = Lead::default();
        (0..4).for_each(|_| _ = honest.extend(DATE));
        let lie = Lead { ahead_until: [Duration::MAX; 3], reached: Duration::MAX };
        let mut lead = Lead::default();
        lead.keep_up_with(&[honest, lie, honest, Lead::default(), honest], DATE);
        assert_eq!(lead, honest);
    }
}
