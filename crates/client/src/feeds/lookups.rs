//! When to ask a courier for one feed's notice. A lookup shows a follow, so it is the last resort.

use std::{collections::BTreeSet, time::Duration};

use shelf_net::{broadcast::Standing, identity::ServerId, time::Instant};

use super::tasks::Circuit;
use crate::carrier::paths::PATHS_PER_GUARD;

/// Any courier can hide a notice, so this many are asked before the feed rests.
const COURIERS: usize = PATHS_PER_GUARD - 1;

/// The earliest times for a feed's requests, after a start or an absence.
#[derive(Clone, Copy)]
pub(super) struct Hold {
    pub lookups: Instant,
    /// For those that no index calls for.
    pub blind_lookups: Instant,
    pub pages: Instant,
    pub stories: Instant,
    /// The first release time that has come while the client was listening.
    pub news_from: Option<u64>,
}

impl Hold {
    /// Whether what appeared at `release_time` is read at once. All who are online do so, so the time of
    /// that read says nothing of a start.
    pub(super) fn spares(&self, release_time: u64) -> bool {
        self.news_from.is_some_and(|first| release_time >= first)
    }
}

pub(super) struct Lookups {
    pub(super) hold: Hold,
    standing: Standing,
    /// Whether that is the word of an index whose successor is late. It is no cause for a lookup yet.
    is_late: bool,
    /// The broadcast's short form did not have all that is new.
    pub(super) needs_notice: bool,
    due_at: Instant,
    /// The couriers that have answered since the feed last lacked nothing.
    heard: BTreeSet<ServerId>,
    /// When any courier may be asked again.
    rests_until: Instant,
    /// The circuit that was asked last, and whether its answer is awaited.
    asked: Option<(u64, bool)>,
}

impl Lookups {
    pub(super) fn new(hold: Hold) -> Self {
        Self {
            hold,
            standing: Standing::Unknown,
            is_late: false,
            needs_notice: false,
            due_at: hold.lookups,
            heard: BTreeSet::new(),
            rests_until: hold.lookups,
            asked: None,
        }
    }

    pub(super) fn restart(&mut self, hold: Hold) {
        *self = Self { needs_notice: self.needs_notice, asked: self.asked, ..Self::new(hold) };
    }

    pub(super) fn need_notice(&mut self) {
        self.needs_notice = true;
        self.heard.clear();
    }

    /// Takes what the index says, and says whether that is new.
    pub(super) fn judge(
        &mut self,
        (standing, is_late): (Standing, bool),
        now: Instant,
        delay: impl FnOnce() -> Duration,
    ) -> bool {
        let before = std::mem::replace(&mut self.standing, standing);
        if before == Standing::Current && standing != before {
            self.due_at = self.due_at.max(now + delay());
        }
        if !self.is_wanted() {
            self.heard.clear();
        }
        std::mem::replace(&mut self.is_late, is_late) != is_late || standing != before
    }

    /// Whether something may be missing, and no courier has been heard yet.
    pub(super) fn is_behind(&self) -> bool {
        self.is_wanted() && self.heard.is_empty()
    }

    /// Whether newer entries may exist: the index is late, or couriers have been asked in vain.
    pub(super) fn is_unconfirmed(&self) -> bool {
        self.is_late || self.standing != Standing::Current && !self.heard.is_empty()
    }

    /// Whether something is known to be missing, and more couriers are worth asking at once.
    pub(super) fn is_urgent(&self) -> bool {
        let is_missing = self.needs_notice || self.standing == Standing::Behind;
        self.is_behind() || is_missing && self.heard.len() < COURIERS
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.asked.is_some_and(|(_, is_awaited)| is_awaited)
    }

    /// Since when a lookup has been due that `circuit` may make.
    pub(super) fn due(&self, circuit: Circuit, now: Instant) -> Option<Instant> {
        let is_free = self.asked.is_none_or(|(last, awaits)| !awaits && last != circuit.serial);
        let rests = self.heard.len() >= COURIERS || self.heard.contains(&circuit.courier);
        let is_blind = self.standing == Standing::Unknown && !self.needs_notice;
        let waits =
            [rests.then_some(self.rests_until), is_blind.then_some(self.hold.blind_lookups)];
        let due_at = waits.into_iter().flatten().fold(self.due_at, Instant::max);
        (self.is_wanted() && is_free && due_at <= now).then_some(due_at)
    }

    pub(super) fn ask(&mut self, circuit: u64) {
        self.asked = Some((circuit, true));
    }

    pub(super) fn unanswered(&mut self) {
        self.asked = self.asked.map(|(circuit, _)| (circuit, false));
    }

    /// After a rest, as many couriers are asked again.
    pub(super) fn answered(&mut self, courier: ServerId, now: Instant, rest: Duration) {
        if now >= self.rests_until {
            self.heard.clear();
        }
        (self.asked, self.rests_until) = (None, now + rest);
        self.heard.insert(courier);
    }

    fn is_wanted(&self) -> bool {
        self.needs_notice || self.standing != Standing::Current
    }
}
