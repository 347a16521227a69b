//! When to ask a courier for one feed's notice. A lookup shows a follow, so it is the last resort.

use std::time::Duration;

use tokio::time::Instant;

use super::checklists::Finding;

/// A courier can hide a notice, so this many circuits are asked after a follow or an absence.
const LOOKUPS: u8 = 3;

pub(super) struct Lookups {
    /// `None` while the feed waits for a checklist.
    due_at: Option<Instant>,
    /// When the feed is looked up anyway, in case every courier so far hid its notice.
    recheck_at: Instant,
    /// Answers that are still wanted, each from another circuit.
    left: u8,
    /// There is reason to think that the known notice is not the newest.
    is_behind: bool,
    /// The circuit that was asked last, and whether its answer is awaited.
    asked: Option<(u64, bool)>,
}

impl Lookups {
    /// For a feed of which notices may have been missed.
    pub(super) fn new(now: Instant, recheck: Duration) -> Self {
        let recheck_at = now + recheck;
        Self { due_at: Some(now), recheck_at, left: LOOKUPS, is_behind: true, asked: None }
    }

    pub(super) fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.asked.is_some_and(|(_, is_awaited)| is_awaited)
    }

    /// Since when a lookup has been due that `circuit` may make.
    pub(super) fn due(&self, circuit: u64, now: Instant) -> Option<Instant> {
        let is_free = self.asked.is_none_or(|(last, is_awaited)| !is_awaited && last != circuit);
        self.due_at.filter(|due_at| is_free && *due_at <= now)
    }

    pub(super) fn ask(&mut self, circuit: u64) {
        self.asked = Some((circuit, true));
    }

    pub(super) fn unanswered(&mut self) {
        self.asked = self.asked.map(|(circuit, _)| (circuit, false));
    }

    /// Counts an answer. After the last, the next is due in `recheck`.
    pub(super) fn answered(&mut self, now: Instant, recheck: Duration) {
        self.unanswered();
        (self.left, self.is_behind) = (self.left.saturating_sub(1), false);
        self.recheck_at = now + recheck;
        self.due_at = Some(if self.left == 0 { self.recheck_at } else { now });
    }

    /// A courier has just announced a notice of the feed, which is as good as a first answer.
    pub(super) fn announced(&mut self) {
        self.is_behind = false;
    }

    /// Takes what the checklists say of the known notice.
    pub(super) fn weigh(&mut self, finding: Finding, now: Instant) {
        if self.left == 0 {
            return;
        }
        let soon = Some(self.due_at.map_or(now, |due_at| due_at.min(now)));
        (self.due_at, self.is_behind) = match finding {
            Finding::Awaited => (None, self.is_behind),
            Finding::Unknown => (self.due_at.or(soon), self.is_behind),
            Finding::Current => (Some(self.recheck_at), false),
            Finding::Disputed => (soon, false),
            Finding::Outdated => (soon, true),
        };
    }
}
