//! Checklists: the notices that have appeared since a coarse date.
//!
//! Every client asks for all of them when it starts or wakes, and so names no feed.

use serde::{Deserialize, Serialize};
use shelf_format::feed::{FeedId, Notice};

/// Feeds are split over this many checklists, so that each fits in an answer.
pub const PARTS: u8 = 128;

/// The notices of one part of the feeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checklist(pub Vec<Notice>);

/// The checklist that has the notice of `feed`.
pub fn part_of(feed: FeedId) -> u8 {
    feed.0[0] / (u8::MAX / PARTS + 1)
}

impl Checklist {
    /// A notice that outranks `known`.
    pub fn successor(&self, known: &Notice) -> Option<&Notice> {
        self.0.iter().find(|it| it.key == known.key && it.rank() > known.rank())
    }
}
