//! Takes in what each link says of its guard.

use shelf_net::time::Instant;

use super::{Connection, Entry, GuardSet, LinkHealth, LinkRole, changes::Reason};
use crate::carrier::{paths::Guard, timing::NO_CIRCUIT_TIMEOUT};

impl GuardSet {
    /// Notes that bytes came from the guard.
    pub fn heard(&mut self, guard: &Guard, now: Instant) {
        let Some(link) = self.link_mut(guard) else { return };
        (link.heard, link.overdue_since, link.leave_at) = (Some(now), None, None);
        link.is_unacknowledged = Some(false);
        if link.role != LinkRole::Warm {
            return;
        }
        let asked_at = link.asked_at;
        self.note_witness(asked_at, now);
        // A silent active link may be waiting for just this.
        self.assign_roles(now);
    }

    /// Notes that a batch is late. If its link is active, each warm link is asked to ping its guard.
    /// Returns when to say so again.
    pub fn overdue(&mut self, guard: &Guard, now: Instant) -> Option<Instant> {
        let link = self.link_mut(guard)?;
        let (is_news, leave_at) = (link.overdue_since.is_none(), link.leave_at);
        link.overdue_since.get_or_insert(now);
        if is_news && link.role == LinkRole::Active {
            let warm = Vec::from_iter(self.links(LinkRole::Warm).map(|(_, link)| link.guard));
            self.woken.extend(warm);
            self.links_mut(LinkRole::Warm).for_each(|link| link.should_ping = true);
        }
        if leave_at? <= now {
            self.assign_roles(now);
        }
        leave_at
    }

    /// Notes what the system says of an overdue link. After a pause, acknowledgements can come well
    /// before the batches that are sent again, so they change nothing.
    pub fn note_acknowledgements(&mut self, guard: &Guard, are_missing: Option<bool>) {
        if let Some(link) = self.link_mut(guard).filter(|it| it.is_unacknowledged != Some(true)) {
            link.is_unacknowledged = are_missing;
        }
    }

    /// Whether the link should ping its guard now. True once for each request.
    pub fn take_ping(&mut self, guard: &Guard) -> bool {
        self.link_mut(guard).is_some_and(|link| std::mem::take(&mut link.should_ping))
    }

    /// Takes in how a link is doing.
    pub fn report(&mut self, guard: &Guard, health: LinkHealth, now: Instant) {
        if let Some(Entry { state: Connection::Linked(link), failures, .. }) = self.entry(guard) {
            if link.health.silent {
                link.calm_since = now;
            }
            link.has_been_sound |= health == LinkHealth::SOUND;
            if link.health != health {
                (link.health, link.since) = (health, now);
                self.assign_roles(now);
            } else if link.is_sound() && now - link.since >= NO_CIRCUIT_TIMEOUT {
                *failures = 0;
            }
        }
    }

    /// Notes that an active guard cannot carry the lane. It gives way only to one of which that is
    /// not known, so a client whose own line is to blame soon stays where it is.
    pub fn unfit(&mut self, guard: &Guard, lacks_room: bool, now: Instant) {
        if let Some(Entry { state: Connection::Linked(link), unfit_at, .. }) = self.entry(guard) {
            link.unfit = Some(if lacks_room { Reason::Full } else { Reason::Silent });
            *unfit_at = Some(now);
        }
        self.assign_roles(now);
    }
}
