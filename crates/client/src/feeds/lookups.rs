//! When to ask a courier for one feed's notice. A lookup shows a follow, so it is the last resort.

use std::{collections::BTreeSet, time::Duration};

use shelf_net::identity::ServerId;
use tokio::time::Instant;

use super::{COURIERS, checklists::Finding, tasks::Circuit};

/// Only so many couriers are asked if all checklists but one have the notice. More would show
/// every follow to a courier that lies alone.
const FEW: usize = 3;

pub(super) struct Lookups {
    /// `None` while the feed waits for a checklist, or needs no lookup.
    due_at: Option<Instant>,
    /// When the feed is looked up anyway, in case every courier so far hid its notice.
    recheck_at: Instant,
    /// After a follow or an absence: the couriers that have answered, until they are enough.
    heard: Option<BTreeSet<ServerId>>,
    answers: usize,
    /// There is reason to think that the known notice is not the newest.
    is_behind: bool,
    /// The circuit that was asked last, and whether its answer is awaited.
    asked: Option<(u64, bool)>,
    /// The digest of heads that the last audit did not confirm.
    pub(super) doubted: Option<[u8; 32]>,
}

impl Lookups {
    /// For a feed of which notices may have been missed.
    pub(super) fn new(now: Instant, recheck: Duration) -> Self {
        Self {
            due_at: Some(now),
            recheck_at: now + recheck,
            heard: Some(BTreeSet::new()),
            answers: 0,
            is_behind: true,
            asked: None,
            doubted: None,
        }
    }

    /// Has every courier asked again.
    pub(super) fn begin(&mut self, now: Instant) {
        (self.due_at, self.heard) = (Some(now), Some(BTreeSet::new()));
    }

    pub(super) fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.asked.is_some_and(|(_, is_awaited)| is_awaited)
    }

    /// Since when a lookup has been due that `circuit` may make.
    pub(super) fn due(&self, circuit: Circuit, now: Instant) -> Option<Instant> {
        let is_free = self.asked.is_none_or(|(last, awaits)| !awaits && last != circuit.serial);
        let has_answered = self.heard.as_ref().is_some_and(|it| it.contains(&circuit.courier));
        let due_at = self.due_at.filter(|_| self.is_behind || !has_answered);
        Some(due_at.unwrap_or(self.recheck_at)).filter(|due_at| is_free && *due_at <= now)
    }

    pub(super) fn ask(&mut self, circuit: u64) {
        self.asked = Some((circuit, true));
    }

    pub(super) fn unanswered(&mut self) {
        self.asked = self.asked.map(|(circuit, _)| (circuit, false));
    }

    /// Counts an answer. After the last, the next is due in `recheck`.
    pub(super) fn answered(&mut self, courier: ServerId, now: Instant, recheck: Duration) {
        self.unanswered();
        (self.answers, self.is_behind) = (self.answers + 1, false);
        self.heard.iter_mut().for_each(|heard| heard.extend([courier]));
        self.heard.take_if(|heard| heard.len() >= COURIERS || now >= self.recheck_at);
        self.recheck_at = now + recheck;
        self.due_at = self.heard.is_some().then_some(now);
    }

    /// A courier has just announced a notice of the feed, which is as good as a first answer.
    pub(super) fn announced(&mut self) {
        self.is_behind = false;
    }

    /// Takes what the checklists say of the known notice.
    pub(super) fn weigh(&mut self, finding: Finding, now: Instant) {
        let Some(heard) = &self.heard else { return };
        let soon = Some(self.due_at.unwrap_or(now));
        (self.due_at, self.is_behind) = match finding {
            Finding::Awaited => (None, self.is_behind),
            Finding::Unknown => (soon, self.is_behind),
            Finding::Current => (None, false),
            Finding::Disputed => (soon.filter(|_| heard.len() < FEW), false),
            Finding::Outdated => (soon, self.answers < FEW),
        };
    }
}
