//! My guard, or my own line? Every answer to that is here.
//!
//! A guard that has failed must be left. But a client that left one for its own line's fault could
//! be led from guard to guard (R9). The evidence is always how another connection fares.

use shelf_net::{lane::WARM_LINKS, time::Instant};

use super::{Entry, GuardSet, Link, LinkRole, Loss, fitness::Fitness, narrow_line::NarrowLine};
use crate::carrier::{
    link::Reading,
    paths::Guard,
    timing::{self, LINE_PAUSE},
};

/// Whose fault some trouble is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blame {
    Guard,
    OwnLine,
    /// Nothing shows yet. No guard is left on that.
    Unknown,
}

/// What is known of the client's own line. Nothing outside this file reads it.
pub struct OwnLine {
    /// Until then a visit's link may be filling it.
    crowded_until: Option<Instant>,
    /// What it has brought meanwhile, since the steady link last reported.
    crowding_bytes: usize,
    /// What the steady link has fallen behind by for that. Those bytes are queued among the visit's,
    /// and so come slowly even after that link has ended (B3550).
    held_up_bytes: usize,
    narrow: NarrowLine,
}

impl OwnLine {
    pub fn new(active_links: usize) -> Self {
        let narrow = NarrowLine::new(active_links);
        Self { crowded_until: None, crowding_bytes: 0, held_up_bytes: 0, narrow }
    }

    /// Takes in a steady link's `reading`, beside which a visit's link has brought `crowding_bytes`.
    /// Returns whether it is explained by what a link that has ended left in the line's queue.
    fn is_draining(&mut self, reading: Reading, crowding_bytes: usize) -> bool {
        let Reading { bytes_due, bytes_received, .. } = reading;
        let held_up = self.held_up_bytes;
        self.held_up_bytes = if crowding_bytes == 0 {
            // So a guard that now begins to crawl is not excused for long.
            held_up.saturating_sub(bytes_received.max(bytes_due / 2))
        } else {
            // Only as far as the visit's bytes have taken the place of its own.
            let owed = held_up + bytes_due.min(bytes_received + crowding_bytes);
            owed.saturating_sub(bytes_received)
        };
        crowding_bytes == 0 && held_up > 0
    }
}

// The evidence.
impl GuardSet {
    /// Notes that `bytes` came on a visit's link. Unless the line `keeps_up` with that, they queue
    /// ahead of the steady link's.
    pub fn note_visit_link(&mut self, bytes: usize, keeps_up: bool, now: Instant) {
        self.line.crowded_until = (!keeps_up).then(|| now + LINE_PAUSE);
        self.line.crowding_bytes += if keeps_up { 0 } else { bytes };
    }

    /// Takes in what an active link has carried. A visit's link that was in its way is an excuse
    /// only as far as it has brought bytes itself. If both together bring less than the lane, the
    /// visit is not the cause.
    pub fn carried(&mut self, guard: &Guard, reading: Reading, now: Instant) {
        let crowding_bytes = std::mem::take(&mut self.line.crowding_bytes);
        let is_draining = self.line.is_draining(reading, crowding_bytes);
        if !self.is_line_crowded(now) && !is_draining {
            self.judge_line(guard, reading);
        } else if crowding_bytes == 0 {
            // That link has ended. Nobody counts what it had queued on the line.
            return;
        }
        let lane = self.lane;
        let was_refused = self.refused_lately(now);
        let Some(link) = self.link_mut(guard) else { return };
        link.unfit = None;
        let fitness = link.fitness.get_or_insert_with(|| Fitness::new(lane));
        fitness.observe(Reading {
            bytes_received: reading.bytes_received + crowding_bytes,
            ..reading
        });
        let lacks_room = was_refused && reading.cells == 0;
        if fitness.is_too_slow() || lacks_room && fitness.is_idle() {
            self.unfit(guard, lacks_room, now);
        }
    }

    fn judge_line(&mut self, guard: &Guard, reading: Reading) {
        let lane = self.lane;
        let Some(link) = self.link_mut(guard) else { return };
        link.window += reading;
        if lane.tick() * link.window.ticks >= timing::meter_window(lane) {
            let window = std::mem::take(&mut link.window);
            self.line.narrow.observe(guard.contact.id, window, self.entries.len());
        }
    }

    /// Notes that a warm guard, first asked at `asked_at`, has been heard. So the line works, and
    /// each overdue active guard has only a moment more to catch up.
    pub(super) fn note_witness(&mut self, asked_at: Instant, now: Instant) {
        let mut woken = Vec::new();
        for active in self.links_mut(LinkRole::Active).filter(|link| link.leave_at.is_none()) {
            if let Some(pinged_at) = active.overdue_since {
                active.leave_at = Some(now + timing::catch_up_time(now - pinged_at.max(asked_at)));
                woken.push(active.guard);
            }
        }
        self.woken.extend(woken);
    }
}

// The verdicts.
impl GuardSet {
    /// Whether a visit's link may be filling the line, so that no guard is judged by its silence.
    pub fn is_line_crowded(&self, now: Instant) -> bool {
        self.line.crowded_until > Some(now)
    }

    /// Whether the line cannot carry the lane at all.
    pub fn is_line_narrow(&self) -> bool {
        self.line.narrow.is_proved()
    }

    /// For the silence of an `active` link, by what has come on the `warm` one.
    pub(super) fn blame_for_silence(&self, active: &Link, warm: &Link, now: Instant) -> Blame {
        let has_had_its_time = active.leave_at.is_some_and(|at| at <= now);
        if self.is_line_crowded(now) {
            Blame::OwnLine
        } else if has_had_its_time && warm.heard > active.overdue_since {
            Blame::Guard
        } else {
            Blame::Unknown
        }
    }

    /// Whether the line has just come back from a pause, from which links recover one by one.
    pub(super) fn is_line_recovering(&self, now: Instant) -> bool {
        self.links(LinkRole::Active).any(|(_, link)| link.leave_at > Some(now))
    }

    /// For the loss of the client's own guard, as another is about to take its place. The line is
    /// to blame if none has worked since it came up, or more have failed than are dialled at once.
    pub(super) fn blame_for_loss(&self) -> Blame {
        let cut_off = self.entries.iter().filter(|it| it.is_cut_off()).count();
        if self.own.is_none() || cut_off > WARM_LINKS { Blame::OwnLine } else { Blame::Unknown }
    }

    /// For the failure of the best guard, now that `guard` answers. If that had failed too, and no
    /// link is left, it is first only by chance.
    pub(super) fn blame_for_outage(&self, guard: &Guard) -> Blame {
        let had_all_failed = self.entries.iter().all(|it| it.link().is_none())
            && self.entries.first().is_some_and(Entry::is_cut_off)
            && self.entries[1..].iter().any(|it| it.guard == *guard && it.is_cut_off());
        if had_all_failed { Blame::OwnLine } else { Blame::Unknown }
    }

    /// For a visit's link that has just broken. While no guard can be reached, its own is excused.
    pub fn blame_for_break(&self) -> Blame {
        if self.active().is_some() { Blame::Guard } else { Blame::OwnLine }
    }

    /// For a visit that got nothing from `guard`, which it first asked at `asked_at`. If the steady
    /// link has broken too since then, our own line or sleep may be the cause.
    pub fn blame_for_failed_visit(&self, guard: &Guard, asked_at: Instant) -> Blame {
        let last_loss = self.find(guard).and_then(|it| it.last_loss);
        let has_broken = last_loss.is_some_and(|(loss, at)| loss != Loss::Full && at > asked_at);
        if has_broken || self.woke_at > Some(asked_at) { Blame::Unknown } else { Blame::Guard }
    }
}

impl Entry {
    /// Whether its last link or dial failed in a way that a dead line would explain.
    pub(super) fn is_cut_off(&self) -> bool {
        self.failures > 0 && matches!(self.last_loss, Some((Loss::Other | Loss::Gone, _)))
    }
}
