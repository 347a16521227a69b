//! The line of posters that wait for a feed, as one seat sees it. It reads no clock.
//!
//! A page names its entries' numbers, so it is wasted if another machine posts while it is being
//! published. Taking turns prevents that. It is only advice, so it is kept in memory.

use std::collections::BTreeMap;

use shelf_format::feed::FeedId;
use shelf_net::{notices::SKEW_MAX, proposals::Place};

/// For all feeds together. Past this, the feed with the longest line makes way.
const POSTERS_MAX: usize = 4096;
const FEED_POSTERS_MAX: usize = 256;

/// Every feed's line.
#[derive(Default)]
pub(super) struct Lines(BTreeMap<FeedId, Vec<Poster>>);

struct Poster {
    place: Place,
    /// That of its latest proposal. An earlier one is a replay.
    moment: u64,
    /// When it loses its place, in seconds since 1970.
    until: u64,
    /// Whether this seat has given it the turn.
    has_turn: bool,
}

impl Lines {
    /// Takes or keeps `place`, by a claim made at `moment`.
    pub(super) fn join(&mut self, feed: FeedId, place: Place, moment: u64, now: u64, until: u64) {
        self.make_room(now);
        let line = self.0.entry(feed).or_default();
        // A poster that waits gives up a turn that too few seats gave it.
        let joined = Poster { place, moment, until, has_turn: false };
        match line.iter().position(|it| it.place.poster == place.poster) {
            Some(at) if line[at].moment < moment => line[at] = joined,
            None if line.len() < FEED_POSTERS_MAX => line.push(joined),
            _ => {}
        }
    }

    /// Gives `poster` the turn, if it is first in line and nobody else has that.
    pub(super) fn take_turn(&mut self, feed: &FeedId, poster: &[u8; 16], now: u64) -> bool {
        let waiting = self.0.get_mut(feed).into_iter().flatten().filter(|it| it.until > now);
        let first = waiting.min_by_key(|it| (!it.has_turn, it.place));
        first.filter(|it| it.place.poster == *poster).map(|it| it.has_turn = true).is_some()
    }

    /// Ends the turn of `poster`, whose notice came at `moment`.
    pub(super) fn leave(&mut self, feed: &FeedId, poster: &[u8; 16], moment: u64) {
        let line = self.0.get_mut(feed).into_iter().flatten();
        for left in line.filter(|it| it.place.poster == *poster && it.moment <= moment) {
            (left.moment, left.until) = (moment, 0);
        }
    }

    fn make_room(&mut self, now: u64) {
        // One that has left is remembered for as long as its claims could be replayed.
        let is_needed = |it: &Poster| it.until > now || it.moment + SKEW_MAX.as_secs() >= now;
        self.0.retain(|_, line| {
            line.retain(is_needed);
            !line.is_empty()
        });
        if self.0.values().map(Vec::len).sum::<usize>() >= POSTERS_MAX {
            self.0.values_mut().max_by_key(|line| line.len()).and_then(Vec::pop);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FEED: FeedId = FeedId([0; 16]);

    /// A claim that keeps its place for 45 s, and whether it gets the turn.
    fn claim(lines: &mut Lines, poster: u8, since: u64, moment: u64) -> bool {
        lines.join(FEED, Place { since, poster: [poster; 16] }, moment, moment, moment + 45);
        lines.take_turn(&FEED, &[poster; 16], moment)
    }

    #[test]
    fn whoever_has_waited_longest_goes_next() {
        let lines = &mut Lines::default();
        assert!(claim(lines, 9, 100, 100));
        assert!(!claim(lines, 1, 100, 100) && !claim(lines, 5, 105, 105));
        assert!(claim(lines, 9, 0, 110) && !claim(lines, 1, 100, 110));
        lines.leave(&FEED, &[9; 16], 115);
        assert!(!claim(lines, 5, 105, 115) && claim(lines, 1, 100, 115));
    }

    #[test]
    fn a_turn_that_was_no_quorums_is_given_up() {
        let lines = &mut Lines::default();
        assert!(claim(lines, 9, 100, 100) && !claim(lines, 1, 100, 100));
        assert!(!claim(lines, 9, 100, 105) && claim(lines, 1, 100, 105));
    }

    #[test]
    fn neither_a_dead_poster_nor_a_replay_holds_up_the_rest_for_good() {
        let lines = &mut Lines::default();
        assert!(claim(lines, 1, 100, 100));
        assert!(!claim(lines, 2, 140, 140) && claim(lines, 2, 140, 145));
        lines.leave(&FEED, &[2; 16], 150);
        assert!(!claim(lines, 2, 140, 145) && claim(lines, 3, 155, 155));
    }
}
