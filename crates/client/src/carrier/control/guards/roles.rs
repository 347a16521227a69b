//! Which links are active, and when one gives its place to another.

use std::cmp::Reverse;

use shelf_net::time::Instant;

use super::{Blame, Connection, GuardSet, Link, LinkRole, changes::Reason};
use crate::carrier::timing::{FIRST_CIRCUITS_TIME, RETURN_AFTER};

impl GuardSet {
    pub(super) fn assign_roles(&mut self, now: Instant) {
        while self.links(LinkRole::Active).count() < self.active_wanted {
            let Some(rank) = self.next_to_promote(now) else { return };
            self.plan_recall(rank, now);
            self.set_role(rank, LinkRole::Active, true, now);
        }
        while let Some((active, warm)) = self.next_to_swap(now) {
            let reason = match self.entries[active].link() {
                Some(link) if link.health.silent => Reason::Silent,
                Some(link) if link.is_sound() => link.unfit.unwrap_or(Reason::Returned),
                _ => Reason::NoPaths,
            };
            self.plan_recall(warm, now);
            let is_failover = reason != Reason::Returned;
            self.changes.count(reason);
            self.set_role(active, LinkRole::Warm, is_failover, now);
            self.set_role(warm, LinkRole::Active, is_failover, now);
        }
    }

    pub(super) fn set_role(
        &mut self,
        rank: usize,
        role: LinkRole,
        is_failover: bool,
        now: Instant,
    ) {
        if role == LinkRole::Active {
            self.own = Some(self.entries[rank].guard);
            self.online_at.get_or_insert(now);
        }
        if let Connection::Linked(link) = &mut self.entries[rank].state {
            link.set_role(role, now, &mut self.woken);
            link.is_failover = is_failover;
            if is_failover {
                link.calm_since = now;
            }
        }
    }

    /// The warm link to take a free place, unless it is worth waiting for a better guard's dial.
    fn next_to_promote(&self, now: Instant) -> Option<usize> {
        let (rank, link) = self.best_warm(|_, _| true)?;
        let awaited = self.entries[..rank].iter().any(|entry| entry.has_head_start(now));
        (link.health.circuits > 0 || !awaited).then_some(rank)
    }

    /// The ranks of an active link to give up, worst first, and of the warm one to take on.
    fn next_to_swap(&self, now: Instant) -> Option<(usize, usize)> {
        // A link that was only just dialled may be heard first, and would take seconds to start.
        let (_, best) = self.best_warm(|_, _| true)?;
        self.links(LinkRole::Active).rev().find_map(|(active_rank, active)| {
            let should_replace = |rank: usize, warm: &Link| {
                let is_preferred = rank < active_rank && !self.entries[rank].was_full_lately(now);
                let is_unfit = |rank: usize| self.entries[rank].was_unfit_lately(now);
                match active.is_sound() {
                    true if is_unfit(rank) => false,
                    true if active.unfit.is_some() => {
                        warm.is_sound() && !self.entries[rank].was_full_lately(now)
                    }
                    true => is_preferred && active.gives_back_to(warm, now),
                    false => {
                        warm.health.circuits == best.health.circuits
                            && self.fails_over(active, warm, now)
                    }
                }
            };
            Some((active_rank, self.best_warm(should_replace)?.0))
        })
    }

    /// Whether a silent or starved `active` link should give its place to `warm`.
    fn fails_over(&self, active: &Link, warm: &Link, now: Instant) -> bool {
        if active.health.silent {
            return self.blame_for_silence(active, warm, now) == Blame::Guard;
        }
        now - active.opened_at >= FIRST_CIRCUITS_TIME
            && warm.health.circuits > active.health.circuits
    }

    fn best_warm(&self, fits: impl Fn(usize, &Link) -> bool) -> Option<(usize, &Link)> {
        self.links(LinkRole::Warm)
            .filter(|(rank, link)| !link.health.silent && fits(*rank, link))
            .min_by_key(|(rank, link)| (Reverse(link.health.circuits), *rank))
    }
}

impl Link {
    /// Whether this sound active link should give its place to `better`. The spares that `better`
    /// has lost meanwhile do not put that off, since its own rate decides when it has new ones.
    fn gives_back_to(&self, better: &Self, now: Instant) -> bool {
        better.has_been_sound && now - self.calm_since.max(better.calm_since) >= RETURN_AFTER
    }
}
