//! A holder's place in the timetable, which outlasts its restarts. It says nothing of any block or
//! keeper (R14), and reads no clock. Dates are times since 1970.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_net::wire;

use super::timetable::{Due, ROUND, ROUNDS_KEPT};

const VERSION: u8 = 1;
const DAY_SECONDS: u64 = 24 * 3600;
/// With this many, every copy from before a loss has been given anew.
const ROUNDS_AHEAD_MAX: usize = ROUNDS_KEPT as usize;
/// The date that erases copies runs at most this many times as fast as the timers.
const CATCHING_UP: u32 = 2;

/// For each round that a giver keeps ahead of the date, until when. The latest comes first.
pub type Lead = [Duration; ROUNDS_AHEAD_MAX];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    version: u8,
    /// This holder has given all its copies that were due before this.
    pub given_to: Due,
    pub ahead_until: Lead,
    /// The date by which copies end. A clock that jumps forward erases nothing at once.
    pub steady_date: Duration,
    /// Until when copies that version 0.7 gave are kept.
    pub undated_until: Duration,
}

impl Bookmark {
    /// For a holder that has given nothing yet.
    pub fn new(date: Duration) -> Self {
        Self {
            version: VERSION,
            given_to: Due::default(),
            ahead_until: Default::default(),
            steady_date: date,
            undated_until: Duration::ZERO,
        }
    }

    pub fn decode(note: &[u8]) -> Option<Self> {
        wire::decode::<Self>(note).ok().filter(|it| it.version == VERSION)
    }

    /// The dates of losses and of the upgrade are rounded up to a day.
    pub fn encode(&self) -> Vec<u8> {
        let round_up =
            |date: Duration| Duration::from_secs(date.as_secs().next_multiple_of(DAY_SECONDS));
        let ahead_until = self.ahead_until.map(round_up);
        wire::encode(&Self { ahead_until, undated_until: round_up(self.undated_until), ..*self })
            .to_vec()
    }

    /// Up to where copies should have been given by `date`.
    pub fn target(&self, date: Duration) -> Due {
        Due::at(date).rounds_later(self.rounds_ahead(date))
    }

    pub fn rounds_ahead(&self, date: Duration) -> u32 {
        self.ahead_until.iter().filter(|until| date < **until).count() as u32
    }

    /// Moves the target on by a round, until the copies that are now out have all ended.
    pub fn run_ahead(&mut self, date: Duration) {
        self.ahead_until.rotate_right(1);
        self.ahead_until[0] = date + ROUNDS_KEPT * ROUND;
    }

    /// Keeps at least as far ahead as most of `others` do.
    pub fn keep_up_with(&mut self, others: &[Lead], date: Duration) {
        for (round, own) in self.ahead_until.iter_mut().enumerate() {
            let mut untils = Vec::from_iter(others.iter().map(|it| it[round]));
            untils.sort_unstable();
            let median = untils.get(untils.len().saturating_sub(1) / 2).copied();
            *own = median.unwrap_or_default().min(date + ROUNDS_KEPT * ROUND).max(*own);
        }
    }

    /// Brings it up to `date`, after `elapsed` by the timers.
    pub fn follow(&mut self, date: Duration, elapsed: Duration) {
        self.steady_date = date.min(self.steady_date + CATCHING_UP * elapsed);
    }

    /// Leaves out the copies that cannot be of use at `date`.
    pub fn skip_ended(&mut self, date: Duration) {
        let now = Due::at(date);
        // Earlier copies would have ended by now.
        self.given_to = self.given_to.max(now.rounds_earlier(ROUNDS_KEPT));
        // Only a wrong clock gets so far ahead, and no keeper has taken what was given by it.
        if self.given_to > now.rounds_later(ROUNDS_AHEAD_MAX as u32 + 1) {
            *self = Self { undated_until: self.undated_until, ..Self::new(self.steady_date) };
            self.given_to = now.rounds_earlier(ROUNDS_KEPT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const DATE: Duration = Duration::from_secs(1_800_000_000);

    #[test]
    fn each_loss_moves_the_target_on_by_a_round_for_three_rounds() {
        let mut bookmark = Bookmark::new(DATE);
        for rounds in [1, 2, 3, 3] {
            bookmark.run_ahead(DATE);
            assert_eq!(bookmark.target(DATE), Due::at(DATE + rounds * ROUND));
        }
        assert_eq!(bookmark.target(DATE + 3 * ROUND), Due::at(DATE + 3 * ROUND));
    }

    #[test]
    fn b3280_the_disk_has_only_the_day_of_a_loss_or_of_the_upgrade() {
        let midnight = Duration::from_secs(DATE.as_secs().next_multiple_of(DAY_SECONDS));
        let after_a_loss_at = |date| {
            let mut bookmark = Bookmark { undated_until: date, ..Bookmark::new(DATE) };
            bookmark.run_ahead(date);
            bookmark
        };
        for date in [midnight - 5 * HOUR, midnight - HOUR, midnight] {
            let stored = Bookmark::decode(&after_a_loss_at(date).encode());
            assert_eq!(stored, Some(after_a_loss_at(midnight)));
        }
    }

    #[test]
    fn the_bookmark_that_version_0_8_wrote_still_opens() {
        // The version, the round and position, and then five dates as seconds and nanoseconds.
        let note = [1, 0x8a, 0x12, 9, 3, 0, 2, 0, 1, 0, 4, 0, 5, 0];
        let expected = Bookmark {
            version: VERSION,
            given_to: Due { round: 2314, position: 9 },
            ahead_until: [3, 2, 1].map(Duration::from_secs),
            steady_date: Duration::from_secs(4),
            undated_until: Duration::from_secs(5),
        };
        assert_eq!(Bookmark::decode(&note), Some(expected));
    }

    #[test]
    fn a_newcomer_runs_as_far_ahead_as_most_others() {
        let mut other = Bookmark::new(DATE);
        other.run_ahead(DATE);
        let honest = other.ahead_until;
        let mut bookmark = Bookmark::new(DATE);
        bookmark.keep_up_with(&[honest, [Duration::MAX; 3], honest, Lead::default(), honest], DATE);
        assert_eq!(bookmark, other);
    }

    #[test]
    fn a_date_that_is_years_ahead_for_a_while_erases_little_and_leaves_no_gap() {
        let mut bookmark = Bookmark::new(DATE);
        let wrong = DATE + 100 * ROUND;
        bookmark.follow(wrong, HOUR);
        bookmark.skip_ended(wrong);
        bookmark.run_ahead(wrong);
        assert_eq!(bookmark.steady_date, DATE + 2 * HOUR);
        bookmark.follow(DATE + HOUR, Duration::ZERO);
        bookmark.skip_ended(DATE + HOUR);
        assert_eq!(bookmark.given_to, Due::at(DATE + HOUR - 3 * ROUND));
        assert_eq!(bookmark.target(DATE + HOUR), Due::at(DATE + HOUR));
    }
}
