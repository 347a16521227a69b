//! When each spare copy is given, and when it goes. It is public, and reads no clock.
//!
//! Time is cut into *rounds*. Each round passes once over the ring, and gives every block one fresh
//! copy, from its three holders in turn. A copy lasts three rounds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_net::placement::COPIES;

/// How long the timetable takes to pass over the ring.
pub const ROUND: Duration = Duration::from_secs(9 * 24 * 3600);
/// For how many rounds a copy lasts, and so how many a block has where there is room.
pub const ROUNDS_KEPT: u32 = COPIES as u32;
/// How many of a block's copies always fit, unless repair has overfilled the fleet.
pub const ROUNDS_NEEDED: u32 = 2;
/// No block is due more copies at once, whatever the dates say.
const COPIES_MAX: usize = 16;
const POSITIONS_PER_SECOND: u64 = u64::MAX / ROUND.as_secs();

/// A moment of the timetable: the one at which `round` comes to `position`. Earlier ones sort first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Due {
    /// Counted from 1970.
    pub round: u32,
    pub position: u64,
}

impl Due {
    /// Where the timetable is at this time since 1970.
    pub fn at(date: Duration) -> Self {
        let round = date.as_secs() / ROUND.as_secs();
        let seconds_into_it = date.as_secs() % ROUND.as_secs();
        Self {
            round: round.try_into().unwrap_or(u32::MAX),
            position: seconds_into_it * POSITIONS_PER_SECOND,
        }
    }

    /// When the timetable is here, to the second.
    pub fn date(self) -> Duration {
        self.round * ROUND + Duration::from_secs(self.position / POSITIONS_PER_SECOND)
    }

    pub fn rounds_later(self, rounds: u32) -> Self {
        Self { round: self.round.saturating_add(rounds), ..self }
    }

    pub fn rounds_earlier(self, rounds: u32) -> Self {
        Self { round: self.round.saturating_sub(rounds), ..self }
    }

    /// This copy and the earlier ones of its block, as far as they are due after `end`.
    pub fn and_earlier_ones_after(self, end: Self) -> impl Iterator<Item = Self> {
        let rounds = (0..=self.round).rev().take(COPIES_MAX);
        rounds.map(move |round| Self { round, ..self }).take_while(move |it| *it > end)
    }

    /// The very next moment.
    pub fn next(self) -> Self {
        match self.position.checked_add(1) {
            Some(position) => Self { position, ..self },
            None => Self { position: 0, ..self.rounds_later(1) },
        }
    }

    /// The last time before this one that the block at `position` was due.
    pub fn last_for(self, position: u64) -> Self {
        let in_this_round = Self { position, ..self };
        if in_this_round < self { in_this_round } else { in_this_round.rounds_earlier(1) }
    }

    /// Which of the block's rightful holders gives this copy.
    pub fn giver(self) -> usize {
        self.round as usize % COPIES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_block_is_due_once_a_round_and_from_each_holder_in_turn() {
        let start = 2300 * ROUND + ROUND / 4;
        let position = u64::MAX / 2;
        let last = |date| Due::at(date).last_for(position);
        assert_eq!(last(start), Due { round: 2299, position });
        assert_eq!(last(start + ROUND / 5), last(start));
        assert_eq!(last(start + ROUND / 3), Due { round: 2300, position });
        assert_eq!([0, 1, 2].map(|it| last(start + it * ROUND).giver()), [1, 2, 0]);
        assert_eq!(Due { round: 7, position: u64::MAX }.next(), Due { round: 8, position: 0 });
    }

    #[test]
    fn b5009_a_new_block_is_due_few_copies_at_any_date() {
        let count = |newest: Due, date| {
            let end = Due::at(date).rounds_earlier(ROUNDS_KEPT);
            newest.and_earlier_ones_after(end).take(1000).count()
        };
        let today = Due::at(2300 * ROUND).last_for(7);
        assert_eq!(count(today, 2300 * ROUND), 3);
        assert_eq!(count(Due { round: 0, position: 7 }, Duration::ZERO), 1);
        assert_eq!(count(today, Duration::ZERO), COPIES_MAX);
        assert_eq!(count(today, Duration::MAX), 0);
    }
}
