//! Tells when the client's own line cannot carry its lane. Only the user is told: no link changes.

use std::collections::BTreeSet;

use shelf_net::{identity::ServerId, lane::Direction};

use crate::carrier::link::Reading;

/// What a short window adds to the evidence. One that keeps up takes 1 away. A new connection's
/// buffers hide a narrow line for a window or two, so those must count for less.
const SHORT_WEIGHT: usize = 3;
/// Three short windows for each active link. One pause can cut into two.
const EVIDENCE_NEEDED: usize = 3 * SHORT_WEIGHT;
/// So a line that has got better is cleared within this many windows.
const EVIDENCE_MAX: usize = 4 * SHORT_WEIGHT;
/// A guard that is itself too slow is left sooner than this many windows, unless no other link does
/// any better.
const STUCK_AFTER: usize = 15;

/// What the active links' readings say of the line that they share.
pub struct NarrowLine {
    active_links: usize,
    evidence: usize,
    /// The short windows since there was last no evidence, and the guards of their links.
    short_windows: usize,
    short_with: BTreeSet<ServerId>,
    /// Whether one of those has kept its own rate meanwhile, and so was not to blame.
    is_guard_cleared: bool,
    is_proved: bool,
}

impl NarrowLine {
    pub fn new(active_links: usize) -> Self {
        Self {
            active_links,
            evidence: 0,
            short_windows: 0,
            short_with: BTreeSet::new(),
            is_guard_cleared: false,
            is_proved: false,
        }
    }

    /// Takes in a window of the link to `guard`. The client has so many `guards` to choose from.
    pub fn observe(&mut self, guard: ServerId, reading: Reading, guards: usize) {
        if reading.is_outage() {
            return;
        }
        if reading.keeps_up_both_ways() {
            // A guard that has never been short over this line says more about it.
            let weight = if self.short_with.contains(&guard) { 1 } else { 2 };
            self.evidence = self.evidence.saturating_sub(weight);
            if self.evidence == 0 {
                *self = Self::new(self.active_links);
            }
            return;
        }
        self.evidence = (self.evidence + SHORT_WEIGHT).min(EVIDENCE_MAX * self.active_links);
        self.short_windows += 1;
        self.short_with.insert(guard);
        self.is_guard_cleared |= reading.keeps_up(Direction::Down);
        // Otherwise it takes one more guard than are active, since any one of them may be slow.
        let has_tried_others =
            self.short_with.len() > self.active_links.min(guards.saturating_sub(1));
        let is_stuck = self.short_windows >= STUCK_AFTER * self.active_links;
        self.is_proved |= self.evidence >= EVIDENCE_NEEDED * self.active_links
            && (self.is_guard_cleared || has_tried_others || is_stuck);
    }

    pub fn is_proved(&self) -> bool {
        self.is_proved
    }
}
