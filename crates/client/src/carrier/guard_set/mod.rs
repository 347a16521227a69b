//! Decides which guards to be linked to, and which of those links are active.
//!
//! Its inputs are the links' health and the clock. Nothing here knows about demand (R7).

mod alone;
mod changes;
mod outage;
mod recall;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    identity::ServerId,
    lane::{CIRCUITS_PER_LINK, Lane, WARM_LINKS},
    time::Instant,
};

pub use self::changes::GuardChanges;
use self::{changes::Reason, recall::Recall};
use super::{
    paths::{GUARDS, Guard},
    patience::Patience,
    timing::{
        self, BUSY_FOR, DIAL_TIME, FIRST_CIRCUITS_TIME, LINE_PAUSE, NO_CIRCUIT_TIMEOUT,
        REDIAL_AFTER, RETURN_AFTER, RETURN_AFTER_REFUSAL, SERVED_FOR,
    },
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
    /// Until then a visit's link may be crowding our own line, so no guard is left for its silence.
    pub crowded_until: Option<Instant>,
    /// Whether to keep no warm links while the active ones work.
    pub is_visiting: bool,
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
}

struct Entry {
    guard: Guard,
    state: Connection,
    failures: u32,
    /// What its last dial that succeeded took.
    dial_time: Option<Duration>,
    /// Why its last link or dial ended, and when.
    last_loss: Option<(Loss, Instant)>,
    /// Why it could not carry the lane over a link that stayed up, and when.
    unfit: Option<(Reason, Instant)>,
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
    Linked(Link),
}

struct Link {
    role: LinkRole,
    /// Whether it got its role because another link failed.
    is_failover: bool,
    health: LinkHealth,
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
    should_ping: bool,
    waker: Arc<AtomicWaker>,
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
    /// them all, until its [`Shortage`](super::shortage::Shortage) shows that it cannot get them.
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
            crowded_until: None,
            is_visiting: false,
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
                    unfit: None,
                },
            }
        }));
        for _ in old.iter().filter_map(Entry::link).filter(|link| link.role == LinkRole::Active) {
            self.changes.count(Reason::Closed);
        }
    }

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
        // Silence may be a pause of our own line, from which the links recover one by one.
        let is_recovering = actives().any(|link| link.leave_at > Some(now));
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
                    link.set_role(LinkRole::Unneeded, now);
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

    /// Notes that a dial succeeded. `waker` is woken when the link has something new to do.
    pub fn linked(&mut self, guard: &Guard, waker: Arc<AtomicWaker>, now: Instant) {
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
                role,
                is_failover: false,
                health,
                since: now,
                calm_since: now,
                has_been_sound: false,
                opened_at: now,
                asked_at,
                heard: None,
                overdue_since: None,
                leave_at: None,
                should_ping: false,
                waker,
            };
            entry.state = Connection::Linked(link);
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

    /// Notes that bytes came from the guard.
    pub fn heard(&mut self, guard: &Guard, now: Instant) {
        let Some(link) = self.link_mut(guard) else { return };
        (link.heard, link.overdue_since, link.leave_at) = (Some(now), None, None);
        if link.role != LinkRole::Warm {
            return;
        }
        let asked_at = link.asked_at;
        for active in self.links_mut(LinkRole::Active).filter(|link| link.leave_at.is_none()) {
            if let Some(pinged_at) = active.overdue_since {
                active.leave_at = Some(now + timing::catch_up_time(now - pinged_at.max(asked_at)));
                active.waker.wake();
            }
        }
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
            for warm in self.links_mut(LinkRole::Warm) {
                warm.should_ping = true;
                warm.waker.wake();
            }
        }
        if leave_at? <= now {
            self.assign_roles(now);
        }
        leave_at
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
        if let Some(entry) = self.entry(guard) {
            entry.unfit = Some((if lacks_room { Reason::Full } else { Reason::Silent }, now));
        }
        self.assign_roles(now);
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
    pub fn wants(&mut self, guard: &Guard) -> bool {
        self.entry(guard).is_some_and(|it| !matches!(it.state, Connection::Down { .. }))
    }

    /// What a link should be doing.
    pub fn role(&mut self, guard: &Guard) -> LinkRole {
        self.entry(guard)
            .and_then(|entry| entry.link())
            .map_or(LinkRole::Unneeded, |link| link.role)
    }

    /// Whether an active link takes over a service that the client already had.
    pub fn is_failover(&mut self, guard: &Guard, now: Instant) -> bool {
        self.was_served_within(SERVED_FOR, now)
            && self.link_mut(guard).is_some_and(|link| link.is_failover)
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

    /// Notes that `guard`, or a server behind it, had no room for a link or a circuit.
    pub fn refused(&mut self, guard: &Guard, now: Instant) {
        self.refusers.insert(guard.contact.id);
        self.refused_at = Some(now);
        self.first_refused_at.get_or_insert(now);
    }

    /// Whether the other guards and paths have had their chance since a refusal, and none took us.
    /// A few servers fill up by luck long before the network does.
    pub fn is_shut_out(&self, now: Instant) -> bool {
        self.refused_lately(now)
            && self.first_refused_at.is_some_and(|at| now - at >= FIRST_CIRCUITS_TIME)
    }

    /// Whether to try a lower rate. One guard's word is enough only if there is no other to go to,
    /// or it has had the time to be replaced. So no guard can mark a client with that rate.
    pub fn should_step_down(&self, now: Instant) -> bool {
        // Two guards are often full by luck, so a third gets its turn first.
        let patience = if self.refusers.len() > 1 { 2 * FIRST_CIRCUITS_TIME } else { 2 * BUSY_FOR };
        let has_lasted = self.first_refused_at.is_some_and(|at| now - at >= patience);
        let is_untried = |it: &Entry| {
            it.link().map_or(it.last_loss.is_none(), |link| !link.health.silent)
                && !self.refusers.contains(&it.guard.contact.id)
                && !it.was_full_lately(now)
                && !it.was_unfit_lately(now)
        };
        self.is_shut_out(now) && (has_lasted || !self.entries.iter().any(is_untried))
    }

    /// Starts afresh on `lane` with the same guards, once every link has been dropped.
    pub fn change_lane(&mut self, lane: Lane, now: Instant) {
        let guards = self.entries.iter().map(|entry| entry.guard).collect();
        let Self { changes, is_visiting, online_at, .. } = *self;
        *self = Self { changes, is_visiting, online_at, ..Self::new(lane, now) };
        self.set_guards(guards, now);
    }

    /// Whether one had none in the last half minute.
    pub fn refused_lately(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now - at < BUSY_FOR)
    }

    /// For how long a new dial holds up the guards after it in the list.
    pub fn head_start(&self) -> Duration {
        let quickest = self.entries.iter().filter_map(|it| it.dial_time).min();
        let rounds = self.entries.len().div_ceil(self.active_wanted + WARM_LINKS);
        timing::head_start(self.lane, quickest.unwrap_or_default(), rounds)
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
            Connection::Linked(link) if link.role == role => Some(link),
            _ => None,
        })
    }

    fn links(&self, role: LinkRole) -> impl DoubleEndedIterator<Item = (usize, &Link)> {
        let links =
            self.entries.iter().enumerate().filter_map(|(rank, entry)| Some((rank, entry.link()?)));
        links.filter(move |(_, link)| link.role == role)
    }

    fn assign_roles(&mut self, now: Instant) {
        while self.links(LinkRole::Active).count() < self.active_wanted {
            let Some(rank) = self.next_to_promote(now) else { return };
            self.plan_recall(rank, now);
            self.set_role(rank, LinkRole::Active, true, now);
        }
        while let Some((active, warm)) = self.next_to_swap(now) {
            let reason = match self.entries[active].link() {
                Some(link) if link.health.silent => Reason::Silent,
                Some(link) if link.is_sound() => {
                    self.entries[active].unfit_now(now).unwrap_or(Reason::Returned)
                }
                _ => Reason::NoPaths,
            };
            self.plan_recall(warm, now);
            let is_failover = reason != Reason::Returned;
            self.changes.count(reason);
            self.set_role(active, LinkRole::Warm, is_failover, now);
            self.set_role(warm, LinkRole::Active, is_failover, now);
        }
    }

    fn set_role(&mut self, rank: usize, role: LinkRole, is_failover: bool, now: Instant) {
        if role == LinkRole::Active {
            self.own = Some(self.entries[rank].guard);
            self.online_at.get_or_insert(now);
        }
        if let Connection::Linked(link) = &mut self.entries[rank].state {
            link.set_role(role, now);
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
                let is_excused = active.health.silent && self.crowded_until > Some(now);
                let is_unfit = |rank: usize| self.entries[rank].was_unfit_lately(now);
                match active.is_sound() {
                    true if is_unfit(rank) => false,
                    true if self.entries[active_rank].unfit_now(now).is_some() => {
                        warm.is_sound() && !self.entries[rank].was_full_lately(now)
                    }
                    true => is_preferred && active.gives_back_to(warm, now),
                    false => {
                        warm.health.circuits == best.health.circuits
                            && !is_excused
                            && active.fails_over_to(warm, now)
                    }
                }
            };
            Some((active_rank, self.best_warm(should_replace)?.0))
        })
    }

    fn best_warm(&self, fits: impl Fn(usize, &Link) -> bool) -> Option<(usize, &Link)> {
        self.links(LinkRole::Warm)
            .filter(|(rank, link)| !link.health.silent && fits(*rank, link))
            .min_by_key(|(rank, link)| (Reverse(link.health.circuits), *rank))
    }
}

impl Entry {
    fn was_full_lately(&self, now: Instant) -> bool {
        matches!(self.last_loss, Some((Loss::Full, at)) if now - at < RETURN_AFTER_REFUSAL)
    }

    fn was_unfit_lately(&self, now: Instant) -> bool {
        self.unfit.is_some_and(|(_, at)| now - at < RETURN_AFTER_REFUSAL)
    }

    /// Its link says so again in each period, for as long as it is true.
    fn unfit_now(&self, now: Instant) -> Option<Reason> {
        self.unfit.filter(|(_, at)| *at == now).map(|(reason, _)| reason)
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
    /// Whether this silent or starved active link should give its place to `warm`.
    fn fails_over_to(&self, warm: &Self, now: Instant) -> bool {
        if self.health.silent {
            // Otherwise it may be our own network that is down.
            return self.leave_at.is_some_and(|at| at <= now) && warm.heard > self.overdue_since;
        }
        now - self.opened_at >= FIRST_CIRCUITS_TIME && warm.health.circuits > self.health.circuits
    }

    /// Whether this sound active link should give its place to `better`. The spares that `better`
    /// has lost meanwhile do not put that off, since its own rate decides when it has new ones.
    fn gives_back_to(&self, better: &Self, now: Instant) -> bool {
        better.has_been_sound && now - self.calm_since.max(better.calm_since) >= RETURN_AFTER
    }

    fn is_starved(&self) -> bool {
        self.health.circuits < CIRCUITS_PER_LINK
    }

    fn is_sound(&self) -> bool {
        self.health == LinkHealth::SOUND
    }

    fn set_role(&mut self, role: LinkRole, now: Instant) {
        (self.role, self.since, self.overdue_since, self.leave_at) = (role, now, None, None);
        self.has_been_sound = false;
        if role == LinkRole::Active {
            self.health.circuits = CIRCUITS_PER_LINK;
        }
        self.waker.wake();
    }
}
