//! A seat takes one post and one closing of a feed at each moment.
//!
//! Every notice that it takes goes to every holder, so a feed must not bring them any faster.

use shelf_format::feed::{FeedId, Notice};
use shelf_net::notices::SKEW_MAX;
use shelf_node::expiring::Expiring;

const KEPT_MAX: usize = 1 << 14;

/// By feed, moment, and whether it is for a closing.
pub(super) struct Rations(Expiring<(FeedId, u64, bool), Ration>);

#[derive(Clone, Copy, PartialEq)]
enum Ration {
    /// Kept for the closing that stands by the fewest entries, so that a thief cannot crowd it out.
    KeptFor(Option<u64>, [u8; 32]),
    Taken,
}

impl Rations {
    pub(super) fn new() -> Self {
        Self(Expiring::new(KEPT_MAX, 2 * SKEW_MAX))
    }

    /// Enters a closing for its moment.
    pub(super) fn enter(&mut self, closing: &Notice, moment: u64) {
        let (key, own) = ((closing.feed(), moment, true), (closing.closed, closing.digest()));
        match self.0.get(&key) {
            Some(Ration::Taken) => {}
            Some(Ration::KeptFor(number, digest)) if (*number, *digest) <= own => {}
            _ => self.0.insert(key, Ration::KeptFor(own.0, own.1)),
        }
    }

    /// Whether `notice` may have the ration of `moment`, which it then has. One that was held up on
    /// its way may not: its owner may have given it up, and gone on since.
    pub(super) fn take(&mut self, notice: &Notice, moment: u64, now: u64) -> bool {
        let (feed, own) = (notice.feed(), Ration::KeptFor(notice.closed, notice.digest()));
        let mut later = (moment + 1..=now).flat_map(|it| [(feed, it, false), (feed, it, true)]);
        let key = (feed, moment, notice.closed.is_some());
        let is_free = later.all(|key| self.0.get(&key) != Some(&Ration::Taken))
            && self.0.get(&key).is_none_or(|ration| *ration == own);
        if is_free {
            self.0.insert(key, Ration::Taken);
        }
        is_free
    }
}
