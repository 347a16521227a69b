//! A visitor keeps no warm links unless its guard is in trouble.
//!
//! A visit's middle sees it begin and end. A warm guard would see the same two moments, and have
//! the client's address.

use shelf_net::time::Instant;

use super::{Connection, Entry, GuardSet, LinkRole};
use crate::carrier::{
    paths::Guard,
    timing::{DIRECT_HEAD_START, LONE_HEAD_START, UNFIT_FOR},
};

impl GuardSet {
    /// Whether it should have no links but the active ones.
    pub fn keeps_alone(&self, now: Instant) -> bool {
        let is_well = |entry: &Entry| match &entry.state {
            Connection::Linked(link) if link.role == LinkRole::Active => {
                let is_silent = link.health.silent && !self.is_line_crowded(now);
                !is_silent
                    && !link.is_starved()
                    && entry.unfit_at.is_none_or(|at| now - at >= UNFIT_FOR)
            }
            _ => true,
        };
        let is_starting = |entry: &Entry| match entry.state {
            Connection::Dialling { .. } if !entry.has_head_start(now) => false,
            _ => entry.last_loss.is_none(),
        };
        self.is_visiting
            && self.entries.iter().all(is_well)
            && (self.links(LinkRole::Active).count() >= self.active_wanted
                || self.entries.iter().all(is_starting))
    }

    /// Notes that a dial has come as far as the guard's word. A lone one now has all its time.
    pub fn connected(&mut self, guard: &Guard, now: Instant) {
        if self.keeps_alone(now)
            && let Some(Entry { state: Connection::Dialling { since, ahead_until }, .. }) =
                self.entry(guard)
        {
            *ahead_until = (*since + LONE_HEAD_START).max(*ahead_until);
        }
    }

    /// Lets the warm links go, or dials the best guards for the places that are free.
    pub(super) fn dial_alone(&mut self, now: Instant) -> Vec<Guard> {
        self.assign_roles(now);
        let free = self.active_wanted.saturating_sub(self.links(LinkRole::Active).count());
        if free == 0 {
            for entry in &mut self.entries {
                if let Connection::Linked(link) = &mut entry.state
                    && link.role == LinkRole::Warm
                {
                    link.set_role(LinkRole::Unneeded, now, &mut self.woken);
                }
            }
            // A dial that met a pause of the line has shown that guard nothing yet.
            let recalled = self.recalled(now);
            for entry in self.entries.iter_mut().filter(|it| Some(it.guard) != recalled) {
                if matches!(entry.state, Connection::Dialling { .. }) {
                    entry.state = Connection::Down { retry_at: now };
                }
            }
        }
        let is_active = |it: &Entry| it.link().is_some_and(|link| link.role == LinkRole::Active);
        let ahead_until =
            now + if self.dials_directly { DIRECT_HEAD_START } else { LONE_HEAD_START };
        let best = self.entries.iter_mut().filter(|it| !is_active(it)).take(free);
        let dial = |entry: &mut Entry| {
            entry.state = Connection::Dialling { since: now, ahead_until };
            entry.guard
        };
        best.filter(|it| matches!(it.state, Connection::Down { .. })).map(dial).collect()
    }
}
