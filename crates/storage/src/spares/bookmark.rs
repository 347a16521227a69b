//! A holder's place in the timetable, which outlasts its restarts. It says nothing of any block or
//! keeper (R14), and reads no clock. Dates are times since 1970.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::wire;

use super::{
    lead::{DAY, Lead, ROUNDS_AHEAD_MAX, round_up_to_a_day},
    timetable::{Due, ROUNDS_KEPT},
};

const VERSION: u8 = 2;
/// The date that erases copies moves at most this many times as fast as the timers.
const CATCHING_UP: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bookmark {
    /// This holder has given all its copies that were due before this, but for the backlog.
    pub given_to: Due,
    pub backlog: Option<Backlog>,
    pub lead: Lead,
    /// Whether the fleet has grown past the size that gives spare copies, and has yet to settle.
    pub is_crossing: bool,
    /// The date by which copies end, or zero before the first. A jump of the date erases nothing.
    pub steady_date: Duration,
    /// Until when copies that version 0.7 gave are kept.
    pub undated_until: Duration,
}

/// Copies that are over a round late. The latest round comes first, since its copies last longest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// What is left of the round that is being given.
    pub current: Range<Due>,
    /// All that lies between this and that round is owed too.
    start: Due,
}

/// What version 0.8 stored, with its version first.
type FirstPart = (u8, Due, [Duration; ROUNDS_KEPT as usize], Duration, Duration);
/// What version 2 adds.
type SecondPart = (Duration, bool, Option<Backlog>);

impl Bookmark {
    pub fn decode(note: &[u8]) -> Option<Self> {
        let (first, second): (FirstPart, SecondPart) = match *note.first()? {
            1 => (wire::decode(note).ok()?, Default::default()),
            VERSION => wire::decode(note).ok()?,
            _ => return None,
        };
        let (_, given_to, ahead_until, steady_date, undated_until) = first;
        let (reached, is_crossing, backlog) = second;
        let lead = Lead { ahead_until, reached };
        Some(Self { given_to, backlog, lead, is_crossing, steady_date, undated_until })
    }

    /// The dates of losses and of the upgrade are rounded up to a day.
    pub fn encode(&self) -> Vec<u8> {
        let ahead_until = self.lead.ahead_until.map(round_up_to_a_day);
        let undated_until = round_up_to_a_day(self.undated_until);
        let first: FirstPart =
            (VERSION, self.given_to, ahead_until, self.steady_date, undated_until);
        let second: SecondPart = (self.lead.reached, self.is_crossing, self.backlog.clone());
        wire::encode(&(first, second)).to_vec()
    }

    /// Up to where copies should have been given by `date`.
    pub fn target(&self, date: Duration) -> Due {
        Due::at(self.lead.applied_to(date))
    }

    /// Whether the copy that was `due` has been given, for the blocks that were here then.
    pub fn has_passed(&self, due: Due) -> bool {
        due < self.given_to && !self.backlog.as_ref().is_some_and(|it| it.has(due))
    }

    /// Has every block given a fresh copy.
    pub fn run_ahead(&mut self, date: Duration) {
        if !self.lead.extend(date) {
            self.given_to = self.given_to.min(self.target(date).rounds_earlier(1));
        }
    }

    /// Moves the date that erases copies towards `date`, after `elapsed` by the timers.
    pub fn follow(&mut self, date: Duration, elapsed: Duration) {
        let (steady, step) = (self.steady_date, CATCHING_UP * elapsed);
        let is_first = steady < DAY;
        self.steady_date =
            if is_first { date } else { date.clamp(steady.saturating_sub(step), steady + step) };
    }

    /// Works out what is owed at `date`.
    pub fn plan(&mut self, date: Duration) {
        // The keeper may still be reading its labels, and no bookmark is written without a date.
        self.follow(date, Duration::ZERO);
        let now = Due::at(date);
        // Only a wrong date gets so far ahead.
        if self.given_to > now.rounds_later(ROUNDS_AHEAD_MAX + 1) {
            (self.given_to, self.lead) = Default::default();
        }
        self.lead.follow(date);
        if self.given_to < now.rounds_earlier(1) {
            let start = self.backlog.take().map_or(self.given_to, |it| it.start.min(self.given_to));
            self.backlog = Some(Backlog { current: now.rounds_earlier(1)..now, start });
            self.given_to = now;
        }
        let ended = now.rounds_earlier(ROUNDS_KEPT);
        self.backlog = self.backlog.take().and_then(|it| it.left_after(ended));
    }
}

impl Backlog {
    fn has(&self, due: Due) -> bool {
        self.current.contains(&due)
            || (self.start..self.current.end.rounds_earlier(1)).contains(&due)
    }

    /// What is left of it, without the copies that would have ended by now.
    pub fn left_after(self, ended: Due) -> Option<Self> {
        let (start, Range { start: mut next, mut end }) = (self.start.max(ended), self.current);
        if next >= end {
            end = end.rounds_earlier(1);
            next = end.rounds_earlier(1);
        }
        let current = next.max(start)..end;
        (!current.is_empty()).then_some(Self { current, start })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::ROUND, *};

    const HOUR: Duration = Duration::from_secs(3600);
    const DATE: Duration = Duration::from_secs(1_800_000_000);

    /// Of a holder that has given all that is due at [`DATE`].
    fn up_to_date() -> Bookmark {
        Bookmark { given_to: Due::at(DATE), steady_date: DATE, ..Bookmark::default() }
    }

    #[test]
    fn b5008_each_loss_leaves_a_whole_round_to_give_however_many_came_before() {
        for days_apart in [0, 1, 5, 14, 29] {
            let (mut bookmark, mut date) = (up_to_date(), DATE);
            for _ in 0..40 {
                bookmark.run_ahead(date);
                assert!(bookmark.given_to.rounds_later(1) <= bookmark.target(date));
                for day in 0..=days_apart {
                    date += DAY * day.min(1);
                    bookmark.plan(date);
                    bookmark.given_to = bookmark.target(date);
                }
            }
        }
    }

    #[test]
    fn b3280_the_disk_has_only_the_day_of_a_loss_or_of_the_upgrade() {
        let midnight = round_up_to_a_day(DATE);
        let after_a_loss_at = |date| {
            let mut bookmark = Bookmark { undated_until: date, ..up_to_date() };
            bookmark.run_ahead(date);
            bookmark
        };
        for date in [midnight - 5 * HOUR, midnight - HOUR, midnight] {
            let stored = Bookmark::decode(&after_a_loss_at(date).encode());
            assert_eq!(stored, Some(after_a_loss_at(midnight)));
        }
    }

    #[test]
    fn the_bookmarks_that_versions_0_8_and_0_9_wrote_still_open() {
        // The version, the round and position, and then five dates as seconds and nanoseconds.
        let note = [1, 0x8a, 0x12, 9, 3, 0, 2, 0, 1, 0, 4, 0, 5, 0];
        let mut expected = Bookmark {
            given_to: Due { round: 2314, position: 9 },
            lead: Lead { ahead_until: [3, 2, 1].map(Duration::from_secs), ..Lead::default() },
            steady_date: Duration::from_secs(4),
            undated_until: Duration::from_secs(5),
            ..Bookmark::default()
        };
        assert_eq!(Bookmark::decode(&note).as_ref(), Some(&expected));

        // One more date, a flag, and a backlog of three rounds and positions.
        let note = [&[2], &note[1..], &[6, 0, 1, 1, 8, 1, 9, 1, 7, 1]].concat();
        let [start, next, end] = [7, 8, 9].map(|round| Due { round, position: 1 });
        expected.lead.reached = Duration::from_secs(6);
        expected.is_crossing = true;
        expected.backlog = Some(Backlog { current: next..end, start });
        assert_eq!(Bookmark::decode(&note), Some(expected));
    }

    #[test]
    fn b5006_a_backlog_is_given_latest_round_first_and_leaves_new_blocks_the_rest() {
        let (mut bookmark, now) = (Bookmark::default(), Due::at(DATE));
        bookmark.plan(DATE);
        assert_eq!((bookmark.given_to, bookmark.steady_date), (now, DATE));
        for rounds in 0..ROUNDS_KEPT {
            let end = now.rounds_earlier(rounds);
            assert!(!bookmark.has_passed(end.last_for(7)));
            let current = &mut bookmark.backlog.as_mut().unwrap().current;
            assert_eq!(*current, end.rounds_earlier(1)..end);
            current.start = end;
            bookmark.plan(DATE);
            assert!(bookmark.has_passed(end.last_for(7)));
        }
        assert_eq!(bookmark.backlog, None);
    }

    #[test]
    fn a_date_that_is_years_ahead_for_a_while_erases_little_and_leaves_no_gap() {
        let mut bookmark = up_to_date();
        let wrong = DATE + 100 * ROUND;
        bookmark.follow(wrong, HOUR);
        bookmark.plan(wrong);
        bookmark.run_ahead(wrong);
        assert_eq!(bookmark.steady_date, DATE + 2 * HOUR);
        bookmark.plan(DATE + HOUR);
        let now = Due::at(DATE + HOUR);
        assert!((0..3).all(|it| !bookmark.has_passed(now.rounds_earlier(it).last_for(7))));
        assert_eq!([bookmark.given_to, bookmark.target(DATE + HOUR)], [now; 2]);
    }

    #[test]
    fn b5009_a_date_in_the_past_holds_copies_back_only_for_as_long_as_it_lasted() {
        let mut bookmark = up_to_date();
        bookmark.follow(DATE - 40 * ROUND, HOUR);
        bookmark.follow(DATE + 4 * HOUR, 3 * HOUR);
        assert_eq!(bookmark.steady_date, DATE + 4 * HOUR);
    }
}
