//! A visitor stays with the guard that takes over, so it makes sure that its own has failed.
//!
//! Silence may come from a sleep, a late Wi-Fi, a new address or a dead line. Once another guard's
//! answer shows that the line works, its own is dialled afresh, and gets its place back if it
//! answers promptly.

use shelf_net::time::Instant;

use super::{Blame, Connection, GuardChanges, GuardSet, LinkRole, Loss};
use crate::carrier::{
    paths::Guard,
    timing::{LINK_ROUND_TRIP, RECALL_INTERVAL, RETURN_AFTER},
};

/// One more dial of a guard that has just been left.
#[derive(Clone, Copy)]
pub struct Recall {
    guard: Guard,
    /// By when it must answer, once it has been dialled.
    until: Option<Instant>,
    /// Whether something points to our own line.
    is_our_fault: bool,
    /// As they were before it was left.
    changes: GuardChanges,
}

impl GuardSet {
    /// Whether [`Self::dial`] has a guard to dial afresh.
    pub fn is_recall_due(&self) -> bool {
        self.recall.is_some_and(|it| it.until.is_none())
    }

    /// Whether a guard has got its place back since `moment`. Older connections to it are dead then.
    pub fn has_recalled_since(&self, moment: Instant) -> bool {
        self.recalled_at > Some(moment)
    }

    /// Notes that the link of `rival` is about to become active.
    pub(super) fn plan_recall(&mut self, rival: usize, now: Instant) {
        let rank = self.entries.iter().position(|it| Some(it.guard) == self.own).unwrap_or(0);
        let own = &self.entries[rank];
        let is_in_doubt = match (&own.state, own.last_loss) {
            (Connection::Linked(link), _) => link.health.silent,
            (_, Some((Loss::Full | Loss::OtherVersion, _))) => false,
            (Connection::Down { .. } | Connection::Dialling { .. }, _) => true,
        };
        // A guard that stalls or crawls can still answer a dial, so its silence alone earns none.
        // It can feign a dead connection, so that earns no more returns than a steady client makes.
        let has_waited = |span| self.recalled_at.is_none_or(|at| now - at >= span);
        let may_be_dead = own.link().is_some_and(|link| link.is_unacknowledged == Some(true));
        let is_our_fault = self.blame_for_loss() == Blame::OwnLine;
        let may_recall = self.is_visiting
            && self.active_wanted == 1
            && (is_our_fault && has_waited(RECALL_INTERVAL)
                || may_be_dead && has_waited(RETURN_AFTER));
        let recall = Recall { guard: own.guard, until: None, is_our_fault, changes: self.changes };
        self.recall = (may_recall && rank != rival && is_in_doubt).then_some(recall);
    }

    /// The guard to dial afresh, in place of whatever link or dial it has.
    pub(super) fn begin_recall(&mut self, now: Instant) -> Option<Guard> {
        let ahead_until = now + self.head_start();
        let guard = self.recall.filter(|it| it.until.is_none())?.guard;
        // A guard whose own line has stalled answers too, but only when that is over.
        let both = self.entries.iter().filter(|it| it.guard == guard || Some(it.guard) == self.own);
        let usual = both.filter_map(|it| it.dial_time).max().unwrap_or_default();
        let prompt = ahead_until.min(now + 2 * usual + LINK_ROUND_TRIP);
        let recall = self.recall.as_mut()?;
        recall.until = Some(if recall.is_our_fault { ahead_until } else { prompt });
        self.entry(&guard)?.state = Connection::Dialling { since: now, ahead_until };
        Some(guard)
    }

    /// The guard that would get its place back if it answered `now`.
    pub(super) fn recalled(&self, now: Instant) -> Option<Guard> {
        self.recall.filter(|it| it.until > Some(now)).map(|it| it.guard)
    }

    /// Gives `guard`, which has just answered, its place back if it was recalled.
    pub(super) fn end_recall(&mut self, guard: &Guard, now: Instant) -> Option<()> {
        self.recalled(now).filter(|it| it == guard)?;
        let own = self.entries.iter().position(|it| it.guard == *guard)?;
        let (rival, _) = self.links(LinkRole::Active).next()?;
        (self.changes, self.recalled_at) = (self.recall.take()?.changes, Some(now));
        self.set_role(rival, LinkRole::Warm, true, now);
        self.set_role(own, LinkRole::Active, true, now);
        Some(())
    }
}
