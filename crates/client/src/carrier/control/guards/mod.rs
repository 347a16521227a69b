//! Decides which guards to be linked to, and which of those links are active.
//!
//! Its inputs are the links' health and the clock. Nothing here knows about demand (R7).

mod alone;
mod blame;
mod changes;
mod dials;
mod fitness;
mod health;
mod narrow_line;
mod outage;
mod recall;
mod refusals;
mod roles;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, time::Duration};

use shelf_net::{
    identity::ServerId,
    lane::{CIRCUITS_PER_LINK, Lane, WARM_LINKS},
    time::Instant,
};

pub use self::{blame::Blame, changes::GuardChanges};
use self::{blame::OwnLine, changes::Reason, fitness::Fitness, recall::Recall};
use crate::carrier::{
    link::Reading,
    paths::Guard,
    patience::Patience,
    timing::{RETURN_AFTER_REFUSAL, SERVED_FOR},
};

/// The client's guards, and the state of its link to each.
pub struct GuardSet {
    lane: Lane,
    active_wanted: usize,
    /// In the order of the guard list.
    entries: Vec<Entry>,
    refused_at: Option<Instant>,
    /// The first refusal since a cell last came.
    first_refused_at: Option<Instant>,
    /// The guards that refusals have come from since then.
    refusers: BTreeSet<ServerId>,
    /// Whether to keep no warm links while the active ones work.
    pub is_visiting: bool,
    /// Whether a dial takes only the round trips of TCP and TLS.
    pub dials_directly: bool,
    /// When a cell last came.
    served_at: Option<Instant>,
    /// Whether all guards have been given another turn since then.
    has_started_over: bool,
    woke_at: Option<Instant>,
    /// When a link first became active since the start, or the last sleep.
    pub online_at: Option<Instant>,
    /// The guard whose link last became active.
    own: Option<Guard>,
    recall: Option<Recall>,
    recalled_at: Option<Instant>,
    /// The shortest of the circuits that last brought cells. A link that takes over has none yet.
    pub round_trip: Duration,
    /// For the batches of active links.
    pub link_patience: Patience,
    /// For the cells of running circuits.
    pub circuit_patience: Patience,
    pub changes: GuardChanges,
    line: OwnLine,
    /// The guards whose links have something new to do, and have not been told yet.
    woken: Vec<Guard>,
}

struct Entry {
    guard: Guard,
    state: Connection,
    failures: u32,
    /// What its last dial that succeeded took.
    dial_time: Option<Duration>,
    /// Why its last link or dial ended, and when.
    last_loss: Option<(Loss, Instant)>,
    /// When it last could not carry the lane over a link that stayed up.
    unfit_at: Option<Instant>,
}

/// Why a link ended, or could not be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The guard has no room.
    Full,
    /// Something at its address answers, but not as this guard.
    Gone,
    /// It speaks another version of the protocol.
    OtherVersion,
    Other,
}

enum Connection {
    Down { retry_at: Instant },
    Dialling { since: Instant, ahead_until: Instant },
    Linked(Box<Link>),
}

struct Link {
    guard: Guard,
    role: LinkRole,
    /// Whether it got its role because another link failed.
    is_failover: bool,
    health: LinkHealth,
    /// `None` until it has reported in its present role.
    fitness: Option<Fitness>,
    /// Why it cannot carry the lane, by its latest reading.
    unfit: Option<Reason>,
    /// Its readings since the line was last judged by them.
    window: Reading,
    /// When the role, or the health as far as it matters, last changed.
    since: Instant,
    /// When the link was last silent, or last took part in a failover.
    calm_since: Instant,
    /// Whether it has had its circuits since it got its role.
    has_been_sound: bool,
    opened_at: Instant,
    /// From when its guard's first answer is timed. A slow dial counts as a slow answer.
    asked_at: Instant,
    heard: Option<Instant>,
    /// Since when its next batch has been overdue.
    overdue_since: Option<Instant>,
    /// From when it may be left for that. Set once another link shows that our own line works.
    leave_at: Option<Instant>,
    /// Whether its packets have gone unacknowledged since it was last heard, if the system tells.
    is_unacknowledged: Option<bool>,
    should_ping: bool,
}

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkRole {
    Active,
    Warm,
    Unneeded,
}

/// How a link is doing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkHealth {
    pub silent: bool,
    /// A warm link's spare circuits, up to as many as a link runs. An active link counts as having
    /// them all, until its `Shortage` shows that it cannot get them.
    pub circuits: usize,
}

impl LinkHealth {
    const SOUND: Self = Self { silent: false, circuits: CIRCUITS_PER_LINK };
}

impl GuardSet {
    pub fn new(lane: Lane, now: Instant) -> Self {
        Self {
            lane,
            active_wanted: lane.links(),
            entries: Vec::new(),
            refused_at: None,
            first_refused_at: None,
            refusers: BTreeSet::new(),
            is_visiting: false,
            dials_directly: false,
            served_at: None,
            has_started_over: false,
            woke_at: None,
            online_at: None,
            own: None,
            recall: None,
            recalled_at: None,
            round_trip: lane.shape().round_trip_max(),
            link_patience: Patience::new(lane, now),
            circuit_patience: Patience::new(lane, now),
            changes: GuardChanges::default(),
            line: OwnLine::new(lane.links()),
            woken: Vec::new(),
        }
    }

    /// Replaces the list. Guards that stay on it keep their links.
    pub fn set_guards(&mut self, guards: Vec<Guard>, now: Instant) {
        let mut old = std::mem::take(&mut self.entries);
        self.entries.extend(guards.into_iter().map(|guard| {
            match old.iter().position(|entry| entry.guard == guard) {
                Some(index) => old.swap_remove(index),
                None => Entry {
                    guard,
                    state: Connection::Down { retry_at: now },
                    failures: 0,
                    dial_time: None,
                    last_loss: None,
                    unfit_at: None,
                },
            }
        }));
        for _ in old.iter().filter_map(Entry::link).filter(|link| link.role == LinkRole::Active) {
            self.changes.count(Reason::Closed);
        }
    }

    /// When the newest link was opened.
    pub fn last_opened(&self) -> Option<Instant> {
        self.entries.iter().filter_map(|entry| Some(entry.link()?.opened_at)).max()
    }

    /// The best guard whose link is active, and when it was last heard.
    pub fn active(&self) -> Option<(Guard, Option<Instant>)> {
        self.links(LinkRole::Active)
            .next()
            .map(|(rank, link)| (self.entries[rank].guard, link.heard))
    }

    /// That guard, or else the best that is being dialled, if the caller `may_guess`.
    pub fn likeliest(&self, may_guess: bool) -> Option<Guard> {
        let dialled = |it: &&Entry| may_guess && matches!(it.state, Connection::Dialling { .. });
        let guess = self.entries.iter().find(dialled).map(|entry| entry.guard);
        self.active().map(|(guard, _)| guard).or(guess)
    }

    /// Whether a dial or a link to `guard` should go on.
    pub fn wants(&self, guard: &Guard) -> bool {
        self.find(guard).is_some_and(|it| !matches!(it.state, Connection::Down { .. }))
    }

    /// What a link should be doing.
    pub fn role(&self, guard: &Guard) -> LinkRole {
        self.link(guard).map_or(LinkRole::Unneeded, |link| link.role)
    }

    /// When an overdue guard may be left, once another has shown that our own line works.
    pub fn leave_at(&self, guard: &Guard) -> Option<Instant> {
        self.link(guard)?.leave_at
    }

    /// The guards whose links have had something new to do since the last call.
    pub fn take_woken(&mut self) -> Vec<Guard> {
        std::mem::take(&mut self.woken)
    }

    /// Whether an active link takes over a service that the client already had.
    pub fn is_failover(&self, guard: &Guard, now: Instant) -> bool {
        self.was_served_within(SERVED_FOR, now)
            && self.link(guard).is_some_and(|link| link.is_failover)
    }

    /// Whether cells came within the last `span`.
    pub fn was_served_within(&self, span: Duration, now: Instant) -> bool {
        self.served_at.is_some_and(|at| now - at < span)
    }

    /// Notes that a circuit is bringing cells.
    pub fn served(&mut self, now: Instant) {
        (self.served_at, self.has_started_over) = (Some(now), false);
        self.first_refused_at = None;
        self.refusers.clear();
    }

    /// The list of guards, best first.
    pub fn ids(&self) -> Vec<ServerId> {
        self.entries.iter().map(|entry| entry.guard.contact.id).collect()
    }

    /// Whether every link that is wanted is there and sound.
    pub fn is_settled(&self, now: Instant) -> bool {
        let links = || self.entries.iter().filter_map(Entry::link);
        let warm = if self.keeps_alone(now) { 0 } else { WARM_LINKS };
        let wanted = (self.active_wanted + warm).min(self.entries.len());
        links().count() == wanted && links().all(Link::is_sound)
    }

    /// Starts afresh on `lane` with the same guards, once every link has been dropped.
    pub fn change_lane(&mut self, lane: Lane, now: Instant) {
        let guards = self.entries.iter().map(|entry| entry.guard).collect();
        let Self { changes, is_visiting, dials_directly, online_at, .. } = *self;
        *self = Self { changes, is_visiting, dials_directly, online_at, ..Self::new(lane, now) };
        self.set_guards(guards, now);
    }

    fn find(&self, guard: &Guard) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.guard == *guard)
    }

    fn link(&self, guard: &Guard) -> Option<&Link> {
        self.find(guard)?.link()
    }

    fn entry(&mut self, guard: &Guard) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|entry| entry.guard == *guard)
    }

    fn link_mut(&mut self, guard: &Guard) -> Option<&mut Link> {
        match &mut self.entry(guard)?.state {
            Connection::Linked(link) => Some(link),
            _ => None,
        }
    }

    fn links_mut(&mut self, role: LinkRole) -> impl Iterator<Item = &mut Link> {
        self.entries.iter_mut().filter_map(move |entry| match &mut entry.state {
            Connection::Linked(link) if link.role == role => Some(&mut **link),
            _ => None,
        })
    }

    fn links(&self, role: LinkRole) -> impl DoubleEndedIterator<Item = (usize, &Link)> {
        let links =
            self.entries.iter().enumerate().filter_map(|(rank, entry)| Some((rank, entry.link()?)));
        links.filter(move |(_, link)| link.role == role)
    }
}

impl Entry {
    fn was_full_lately(&self, now: Instant) -> bool {
        matches!(self.last_loss, Some((Loss::Full, at)) if now - at < RETURN_AFTER_REFUSAL)
    }

    fn was_unfit_lately(&self, now: Instant) -> bool {
        self.unfit_at.is_some_and(|at| now - at < RETURN_AFTER_REFUSAL)
    }

    fn has_head_start(&self, now: Instant) -> bool {
        matches!(self.state, Connection::Dialling { ahead_until, .. } if now < ahead_until)
    }

    fn is_untried(&self) -> bool {
        matches!(self.state, Connection::Down { .. }) && self.last_loss.is_none()
    }

    fn link(&self) -> Option<&Link> {
        match &self.state {
            Connection::Linked(link) => Some(link),
            _ => None,
        }
    }
}

impl Link {
    fn is_starved(&self) -> bool {
        self.health.circuits < CIRCUITS_PER_LINK
    }

    fn is_sound(&self) -> bool {
        self.health == LinkHealth::SOUND
    }

    /// Its guard is added to `woken`.
    fn set_role(&mut self, role: LinkRole, now: Instant, woken: &mut Vec<Guard>) {
        self.role = role;
        self.since = now;
        self.overdue_since = None;
        self.leave_at = None;
        self.has_been_sound = false;
        self.fitness = None;
        self.unfit = None;
        if role == LinkRole::Active {
            self.health.circuits = CIRCUITS_PER_LINK;
        }
        woken.push(self.guard);
    }
}
