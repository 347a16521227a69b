//! An acceptor takes one post and one closing of a feed at each moment.
//!
//! Every notice that it takes goes to every holder, so a feed must not bring them any faster.

use std::ops::RangeInclusive;

use shelf_format::feed::{Ballot, FeedId, Notice};
use shelf_net::notices::SKEW_MAX;

use crate::expiring::Expiring;

const KEPT_MAX: usize = 1 << 14;

/// By feed, moment, and whether it is for a closing.
pub(super) struct Rations(Expiring<(FeedId, u64, bool), Ration>);

#[derive(Clone, Copy, PartialEq)]
enum Ration {
    /// Kept for the closing that stands by the fewest entries, so that a thief cannot crowd it out.
    KeptFor(Option<u64>, Ballot),
    Taken,
}

impl Rations {
    pub(super) fn new() -> Self {
        Self(Expiring::new(KEPT_MAX, 2 * SKEW_MAX))
    }

    /// Enters a closing for its moment.
    pub(super) fn enter(&mut self, closing: &Notice, moment: u64) {
        let key = (closing.feed(), moment, true);
        match self.0.get(&key) {
            Some(Ration::Taken) => {}
            Some(Ration::KeptFor(number, ballot))
                if (*number, closing.ballot) <= (closing.closed, *ballot) => {}
            _ => self.0.insert(key, Ration::KeptFor(closing.closed, closing.ballot)),
        }
    }

    /// Whether a post or a closing of `feed` was taken at any of `moments`.
    pub(super) fn has_taken(&mut self, feed: FeedId, mut moments: RangeInclusive<u64>) -> bool {
        let mut is_taken = |key| self.0.get(&key) == Some(&Ration::Taken);
        moments.any(|moment| is_taken((feed, moment, false)) || is_taken((feed, moment, true)))
    }

    /// Whether `notice` may have the ration of `moment`, which it then has.
    pub(super) fn take(&mut self, notice: &Notice, moment: u64) -> bool {
        let key = (notice.feed(), moment, notice.closed.is_some());
        let own = Ration::KeptFor(notice.closed, notice.ballot);
        let is_free = self.0.get(&key).is_none_or(|ration| *ration == own);
        if is_free {
            self.0.insert(key, Ration::Taken);
        }
        is_free
    }
}
