//! Keeps a guard from steering feeds. It could otherwise end every feed circuit but those that
//! reach its friends, and so send all of a reader's follows to them (R9).

use std::collections::VecDeque;

const KEPT: usize = 20;

/// Whether each of the latest feed circuits failed before its time was up. It lasts for the whole
/// fast start, so that a guard cannot clear it by breaking the link.
#[derive(Default)]
pub struct FeedOutcomes(VecDeque<bool>);

impl FeedOutcomes {
    pub fn note(&mut self, failed: bool) {
        self.0.push_front(failed);
        self.0.truncate(KEPT);
    }

    /// Whether more than half have failed. Feeds then get no circuit.
    pub fn look_steered(&self) -> bool {
        2 * self.0.iter().filter(|failed| **failed).count() > KEPT
    }
}
