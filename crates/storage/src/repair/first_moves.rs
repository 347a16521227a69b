//! After a growth, sends each block to one newcomer before it sends any block to a second.
//!
//! The first holders of a fleet that has grown can be under a tenth of it, and have every copy. One
//! copy on a newcomer ends that danger, and takes a third of the traffic of all the moves.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tokio::time::Instant;

/// If no first copy arrives for this long, the other moves stop waiting. A newcomer that accepts
/// blocks and never fetches them can so hold up no others.
const STALLED_AFTER: Duration = Duration::from_secs(600);

/// Which moves a holder offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moves {
    All,
    /// For a block that no newcomer has, only the one to its first newcomer.
    FirstAlone,
    /// No others than those.
    OnlyFirsts,
}

/// The blocks of one holder that wait for their first newcomer.
#[derive(Default)]
pub struct FirstMoves {
    /// How many the last survey of each group found, by the position of the first.
    waiting: BTreeMap<u64, usize>,
    /// When they began to wait, or last became fewer.
    advanced_at: Option<Instant>,
}

impl FirstMoves {
    /// Takes in the blocks in `range` that a survey has found waiting.
    pub fn note(&mut self, now: Instant, range: &RangeInclusive<u64>, blocks: &[u64]) {
        let was_idle = self.waiting.is_empty();
        let before: usize =
            self.waiting.extract_if(range.clone(), |_, _| true).map(|it| it.1).sum();
        self.waiting.extend(blocks.first().map(|first| (*first, blocks.len())));
        if was_idle || blocks.len() < before {
            self.advanced_at = Some(now);
        }
    }

    /// Which moves to offer now.
    pub fn moves(&self, now: Instant) -> Moves {
        if self.waiting.is_empty() {
            Moves::FirstAlone
        } else if self.advanced_at.is_some_and(|at| now < at + STALLED_AFTER) {
            Moves::OnlyFirsts
        } else {
            Moves::All
        }
    }

    /// For when other holders have joined or left. The next surveys count again.
    pub fn forget(&mut self) {
        self.waiting.clear();
    }
}
