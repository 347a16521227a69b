//! What the guards' failures say when all of them fail.

use shelf_net::{lane::Lane, time::Instant};

use super::{Blame, Connection, Entry, GuardSet, Link, Loss};
use crate::carrier::{Outage, paths::Guard};

impl GuardSet {
    /// The likeliest reason why no circuit runs.
    pub fn outage(&self, now: Instant) -> Outage {
        let answers = |link: &Link| link.heard.is_some() && !link.health.silent;
        let losses = || self.entries.iter().filter_map(|entry| Some(entry.last_loss?.0));
        if self.refused_lately(now) {
            Outage::Full
        } else if self.entries.iter().filter_map(Entry::link).any(answers) {
            Outage::NoPath
        } else if losses().any(|loss| loss == Loss::OtherVersion) {
            Outage::OtherVersion
        } else if 2 * losses().filter(|loss| *loss == Loss::Gone).count() >= self.entries.len() {
            Outage::GuardsGone
        } else {
            Outage::NoGuardAnswers
        }
    }

    /// Whether no guard has a link, and the last try of each has failed with no word from it.
    pub fn have_all_failed(&self) -> bool {
        self.entries.iter().all(|it| it.link().is_none() && it.is_cut_off())
    }

    /// The guards other than `guard`: first those that have not failed, and the best of those.
    pub fn others(&self, guard: &Guard) -> Vec<Guard> {
        let mut others = Vec::from_iter(self.entries.iter().filter(|it| it.guard != *guard));
        others.sort_by_key(|it| it.failures > 0);
        others.into_iter().map(|it| it.guard).collect()
    }

    /// Starts afresh after a sleep, once every link has been dropped.
    pub fn wake(&mut self, lane: Lane, now: Instant) {
        self.change_lane(lane, now);
        (self.woke_at, self.online_at) = (Some(now), None);
    }

    /// If `guard` is the first to answer after all had failed, our own line was to blame, and it is
    /// first only by chance. Then its link is not taken, and the best are dialled at once (R9).
    pub(super) fn starts_over(&mut self, guard: &Guard, now: Instant) -> bool {
        let starts_over = !self.has_started_over && self.blame_for_outage(guard) == Blame::OwnLine;
        self.has_started_over |= starts_over;
        for entry in self.entries.iter_mut().filter(|it| starts_over && it.is_cut_off()) {
            entry.failures = 0;
            if let Connection::Down { retry_at } = &mut entry.state {
                *retry_at = now;
            }
        }
        starts_over
    }
}
