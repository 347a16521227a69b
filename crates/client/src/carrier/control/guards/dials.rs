//! Which guards to dial, and what comes of each dial.

use std::time::Duration;

use shelf_net::{lane::WARM_LINKS, time::Instant};

use super::{Connection, Entry, GuardSet, Link, LinkHealth, LinkRole, Loss, changes::Reason};
use crate::carrier::{
    paths::{GUARDS, Guard},
    timing::{self, DIAL_TIME, LINE_PAUSE, NO_CIRCUIT_TIMEOUT, REDIAL_AFTER},
};

impl GuardSet {
    /// The guards to dial now: those that would be among the best few that work.
    pub fn dial(&mut self, now: Instant) -> Vec<Guard> {
        if let Some(guard) = self.begin_recall(now) {
            return vec![guard];
        }
        let (mut hopeful, mut sound, mut dials) = (0, 0, Vec::new());
        let wanted = self.active_wanted + WARM_LINKS;
        if self.keeps_alone(now) {
            return self.dial_alone(now);
        }
        let actives = || self.links(LinkRole::Active).map(|(_, link)| link);
        let is_in_need = actives().filter(|link| link.is_sound()).count() < self.active_wanted;
        // A warm link can take minutes over a circuit, and builds them all in seconds once it is
        // active. So only the lack of an active one is a reason to look further (R7).
        let is_short = actives().filter(|link| !link.is_starved()).count() < self.active_wanted;
        let is_recovering = self.is_line_recovering(now);
        let silence_max = if is_in_need && !is_recovering { LINE_PAUSE } else { 2 * LINE_PAUSE };
        let ahead_until = now + self.head_start();
        // Otherwise second tries at the top of a long list would keep it from reaching the end.
        let is_searching = self.entries.iter().all(|it| it.link().is_none())
            && self.entries.iter().skip(GUARDS).any(Entry::is_untried);
        for entry in &mut self.entries {
            let only_fails = entry.failures > 0 && entry.dial_time.is_none();
            match &mut entry.state {
                Connection::Down { .. } if is_searching && only_fails => {}
                Connection::Down { retry_at } if hopeful < wanted && *retry_at <= now => {
                    entry.state = Connection::Dialling { since: now, ahead_until };
                    dials.push(entry.guard);
                    hopeful += 1;
                }
                Connection::Down { .. } => {}
                Connection::Dialling { .. } => hopeful += usize::from(entry.has_head_start(now)),
                Connection::Linked(link) if link.role == LinkRole::Warm && sound >= wanted => {
                    link.set_role(LinkRole::Unneeded, now, &mut self.woken);
                }
                Connection::Linked(link) => {
                    let is_useless = is_short
                        && link.health.circuits == 0
                        && now - link.since >= NO_CIRCUIT_TIMEOUT;
                    let is_lost = link.health.silent && now - link.since >= silence_max;
                    hopeful += usize::from(!is_lost && !is_useless);
                    sound += usize::from(link.is_sound());
                }
            }
        }
        self.assign_roles(now);
        dials
    }

    /// Notes that a dial succeeded.
    pub fn linked(&mut self, guard: &Guard, now: Instant) {
        if self.starts_over(guard, now) {
            return;
        }
        if let Some(entry) = self.entry(guard) {
            let (role, health) = (LinkRole::Warm, LinkHealth::default());
            let asked_at = match entry.state {
                Connection::Dialling { since, .. } => {
                    entry.dial_time = Some(now - since);
                    now.min(since + DIAL_TIME)
                }
                _ => now,
            };
            let link = Link {
                guard: *guard,
                role,
                is_failover: false,
                health,
                fitness: None,
                unfit: None,
                window: Default::default(),
                since: now,
                calm_since: now,
                has_been_sound: false,
                opened_at: now,
                asked_at,
                heard: None,
                overdue_since: None,
                leave_at: None,
                is_unacknowledged: Some(false),
                should_ping: false,
            };
            entry.state = Connection::Linked(Box::new(link));
        }
        self.end_recall(guard, now);
        self.assign_roles(now);
    }

    /// `spread`, from 0 to 1, keeps clients that lost a guard together from returning together.
    pub fn lost(&mut self, guard: &Guard, loss: Loss, spread: f64, now: Instant) {
        if loss == Loss::Full {
            self.refused(guard, now);
        }
        if self.role(guard) == LinkRole::Active {
            self.changes.count(if loss == Loss::Full { Reason::Full } else { Reason::Closed });
        }
        let is_visiting = self.is_visiting;
        // Dozens of blocked bridges are not worth a try every few seconds, while one works.
        let can_wait = self.entries.len() > 2 * GUARDS && self.active().is_some();
        if let Some(entry) = self.entry(guard) {
            let role = entry.link().map(|link| link.role).filter(|_| is_visiting);
            let has_failed = entry.link().is_none_or(|link| link.role != LinkRole::Unneeded);
            if role == Some(LinkRole::Unneeded) {
                // We hung up, and may need it again at any moment.
                entry.state = Connection::Down { retry_at: now };
                return;
            }
            let doublings = if can_wait && entry.dial_time.is_none() { 6 } else { 3 };
            let delay = (REDIAL_AFTER * (1 << entry.failures.min(doublings))).mul_f64(1.0 + spread);
            // A visitor has to dial anyway, and only the connection may have been dropped.
            let waits = (role, loss, entry.failures) != (Some(LinkRole::Active), Loss::Other, 0);
            entry.state = Connection::Down { retry_at: now + delay * waits.into() };
            entry.failures += 1;
            // A guard that we hung up on is still worth a try before a lower lane.
            if has_failed || loss == Loss::Full {
                entry.last_loss = Some((loss, now));
            }
        }
        self.assign_roles(now);
    }

    /// For how long a new dial holds up the guards after it in the list.
    pub fn head_start(&self) -> Duration {
        let quickest = self.entries.iter().filter_map(|it| it.dial_time).min();
        let rounds = self.entries.len().div_ceil(self.active_wanted + WARM_LINKS);
        timing::head_start(self.lane, quickest.unwrap_or_default(), rounds)
    }
}
