//! All of repair's state. [`Event`]s and the time go in, and [`Job`]s come out. No I/O, no clock.

mod cap;
mod losses;
mod messages;
mod queue;
mod schedule;
mod suspects;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use rand::{Rng, rngs::StdRng};
use shelf_format::BlockAddress;
use shelf_net::{
    identity::ServerId,
    placement,
    roster::{House, Roster},
};
use tokio::time::Instant;

pub use self::{
    cap::{Cap, SendCap},
    losses::{Loss, Losses, Ranges, Risk, SearchStep},
    messages::*,
    queue::{Capacity, Delivery, Fetch, FetchQueue},
    schedule::Attempt,
};
use self::{
    losses::{LOSSES_KEPT_FOR, Searches},
    schedule::Schedule,
    suspects::Suspects,
};
use super::calls::{LIST_MAX, Need};

/// P4: how long after a loss its copies must be back.
pub const REPAIR_DEADLINE: Duration = Duration::from_secs(30 * 60);
/// The part of the deadline that is left for noticing a loss, and for slow senders.
const DEADLINE_SLACK: Duration = Duration::from_secs(180);
/// Lets causes that arrive together share a job.
const GATHER: Duration = Duration::from_millis(100);
/// Lets a write finish at the other holders, before a fallback looks for the rightful one.
const WRITE_TIME: Duration = Duration::from_secs(3);
/// A rightful holder surveys the segment of one in this many new copies. Blocks that a courier left
/// short then get their copies while there is room, and not later from the reserve.
const SAVES_PER_CHECK: u32 = 16;
/// Every server hears of a raid within a second. Each waits a random time of up to this much for
/// every server past the first 100, which spreads their work and makes many changes one.
const SPREAD_PER_SERVER: Duration = Duration::from_millis(30);
const SPREAD_MAX: Duration = Duration::from_secs(30);
/// Between two steps of the sweep: at rest, and in the pass after a start.
const SWEEP_PAUSE: Duration = Duration::from_secs(120);
const START_SWEEP_PAUSE: Duration = Duration::from_secs(5);
/// Blocks held for other servers are surveyed once in this many steps of the sweep.
const FALLBACKS_EVERY_STEPS: u32 = 16;
/// How long a server that failed its proofs counts as holding nothing.
const DISTRUST_FOR: Duration = Duration::from_secs(24 * 3600);
/// Between two steps of the scrub: 16 blocks a second, and 20 MB/s when hurried.
const SCRUB_PAUSE: Duration = Duration::from_secs(4);
const HURRIED_SCRUB_PAUSE: Duration = Duration::from_millis(100);
/// The scrub hurries for this many steps after a start and after any rot, which comes in groups.
const HURRIED_SCRUB_STEPS: u32 = 256;
/// The next columns of scrubbed blocks are checked in bulk, so that each peer is called once for many.
const BULK_CHECK_EVERY: Duration = Duration::from_secs(1200);
/// Between two steps of a search: at most 10,000 labels a second.
const SEARCH_PAUSE: Duration = Duration::from_millis(25);

/// The repair state of one holder.
pub struct Machine {
    /// The blocks that this server has promised to fetch.
    pub queue: FetchQueue,
    /// The cap on the blocks that others fetch from it.
    pub send_cap: SendCap,
    /// Surplus copies that are about to be removed. This server proves none of them.
    pub leaving: BTreeSet<u64>,

    me: ServerId,
    grace: Duration,
    rng: StdRng,
    /// Whether the roster lists this server as a holder. Nobody would serve it otherwise.
    is_active: bool,
    timers: [Timer; Duty::ALL.len()],
    roster: Arc<Roster>,
    /// The roster that the last review saw.
    reviewed: Arc<Roster>,
    /// Peers that have lost blocks, and when to act on that.
    wiped: BTreeMap<ServerId, Instant>,
    losses: Losses,
    schedule: Schedule,
    surplus: Vec<Surplus>,
    distrusted: BTreeMap<ServerId, Instant>,
    searches: Searches,
    suspects: Suspects,
    damaged: Vec<u64>,
    /// When this server found that its store was empty, and should not have been.
    wiped_at: Option<Instant>,
    sweep: Sweep,
    sweep_steps: u32,
    scrub_from: u64,
    scrubbed_in_pass: usize,
    hurried_scrub_steps: u32,
    bulk_check_at: Instant,
    /// Whether guards still have blocks from version 0.2. `None` until one has said.
    are_guards_draining: Option<bool>,
}

/// The kinds of job of which at most one runs at a time.
#[derive(Clone, Copy)]
enum Duty {
    AskGuards,
    Review,
    Survey,
    RemoveSurplus,
    Sweep,
    Announce,
    Scrub,
    ReportDamage,
    Search,
    Rescue,
}

#[derive(Default)]
struct Timer {
    due: Option<Instant>,
    is_running: bool,
}

impl Duty {
    const ALL: [Self; 10] = {
        use Duty::*;
        [
            AskGuards,
            Review,
            Survey,
            RemoveSurplus,
            Sweep,
            Announce,
            Scrub,
            ReportDamage,
            Search,
            Rescue,
        ]
    };
}

impl Machine {
    /// The state of a server that has just started. `rate` caps the bytes a second, each way.
    pub fn new(
        now: Instant,
        me: ServerId,
        roster: Arc<Roster>,
        grace: Duration,
        rate: Option<u64>,
        mut rng: StdRng,
    ) -> Self {
        let promise =
            REPAIR_DEADLINE.saturating_sub(grace + DEADLINE_SLACK).max(REPAIR_DEADLINE / 2);
        let mut machine = Self {
            queue: FetchQueue::new(now, rate, promise),
            send_cap: SendCap::new(now, rate),
            leaving: BTreeSet::new(),
            me,
            grace,
            is_active: is_listed_holder(&roster, &me),
            timers: Default::default(),
            reviewed: roster.clone(),
            wiped: BTreeMap::new(),
            losses: Losses::new(),
            schedule: Schedule::default(),
            surplus: Vec::new(),
            distrusted: BTreeMap::new(),
            searches: Searches::default(),
            suspects: Suspects::default(),
            damaged: Vec::new(),
            sweep: Sweep::first(me, roster.clone()),
            wiped_at: None,
            sweep_steps: 0,
            // A server that restarts often must not read the same blocks each time.
            scrub_from: rng.random(),
            scrubbed_in_pass: 0,
            hurried_scrub_steps: HURRIED_SCRUB_STEPS,
            bulk_check_at: now,
            are_guards_draining: None,
            roster,
            rng,
        };
        [Duty::AskGuards, Duty::Sweep, Duty::Scrub]
            .into_iter()
            .for_each(|it| machine.request(it, now));
        machine
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::RosterChanged(roster) => self.roster_changed(now, roster),
            Event::PeerWiped(peer) => {
                // Each report costs a survey, so one server's are spaced out.
                let due =
                    self.losses.get(&peer).map_or(now, |loss| now.max(loss.at + self.grace / 2));
                self.wiped.entry(peer).or_insert(due);
                self.request(Duty::Review, due + GATHER);
            }
            Event::Check(ranges) => self.check(ranges, now),
            Event::Saved(position) => {
                if !self.is_holder(position) || self.rng.random_ratio(1, SAVES_PER_CHECK) {
                    self.check_segment(position, now + WRITE_TIME);
                }
            }
            Event::Damaged(position) => {
                self.damaged.extend((self.damaged.len() < LIST_MAX).then_some(position));
                (self.scrubbed_in_pass, self.hurried_scrub_steps) = (0, HURRIED_SCRUB_STEPS);
                self.request(Duty::ReportDamage, now + GATHER);
                self.request(Duty::Scrub, now + HURRIED_SCRUB_PAUSE);
            }
            Event::SawFullServer => {
                self.searches.saw_full_server(now);
                self.request(Duty::Search, now + SEARCH_PAUSE);
            }
            Event::Cheated(peer) => {
                self.distrusted.insert(peer, now + DISTRUST_FOR);
            }
            Event::AskedGuards(answer) => {
                self.are_guards_draining = answer.or(self.are_guards_draining);
                let pause =
                    if answer.is_none() { START_SWEEP_PAUSE } else { self.back_off(u32::MAX) };
                self.finish(Duty::AskGuards, (answer != Some(false)).then_some(now + pause));
            }
            Event::Reviewed { changed, losses, risk } => {
                self.losses = losses;
                self.check(changed, now);
                self.searches.add(now, risk);
                self.request(Duty::Search, now + GATHER);
                self.finish(Duty::Review, self.wiped.values().min().copied());
            }
            Event::Surveyed(surveyed) => self.surveyed(now, surveyed),
            Event::RemovedSurplus(ranges) => {
                self.check(ranges, now);
                self.finish(Duty::RemoveSurplus, None);
            }
            Event::Fetched { fetch, deliveries, received } => {
                self.queue.finish(now, &fetch, &deliveries, received);
                let kept =
                    fetch.positions.iter().zip(deliveries).filter(|it| it.1 == Delivery::Kept);
                for (&position, _) in kept {
                    if fetch.need == Need::FirstCopy {
                        self.check_segment(position, now);
                    } else if fetch.need == Need::SecondCopy {
                        // Its source is watching it, and may be lost too.
                        self.check_segment(position, now + self.back_off(u32::MAX));
                    }
                }
            }
            Event::Swept(swept) => self.swept(now, swept),
            Event::Announced => self.finish(Duty::Announce, None),
            Event::Scrubbed { next_from, read, held, next_columns } => {
                self.scrubbed(now, read, held, next_columns);
                self.scrub_from = next_from;
            }
            Event::ReportedDamage { is_still_missing } => {
                self.finish(Duty::ReportDamage, None);
                if is_still_missing {
                    self.request(Duty::Announce, now);
                }
            }
            Event::Searched { step, next_slot, next_columns } => {
                self.searches.finish(step, next_slot);
                self.suspect(next_columns, now + GATHER);
                self.finish(Duty::Search, Some(now + SEARCH_PAUSE));
            }
            Event::Rescued { settled, lost } => {
                self.suspects.clear(&settled);
                self.suspects.add(lost, now + self.grace);
                self.finish(Duty::Rescue, self.suspects.next_due());
                self.request(Duty::Search, now + SEARCH_PAUSE);
            }
        }
    }

    /// A job to start now. Its result comes back through [`Self::handle`].
    pub fn poll(&mut self, now: Instant) -> Option<Job> {
        for duty in Duty::ALL {
            if self.due_at(duty).is_some_and(|due| due <= now) {
                let job = self.start(duty, now);
                self.timers[duty as usize] = Timer { due: None, is_running: job.is_some() };
                if job.is_some() {
                    return job;
                }
            }
        }
        self.queue.next(now).map(Job::Fetch)
    }

    /// When [`Self::poll`] may have a job, if nothing else happens.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        Duty::ALL
            .into_iter()
            .filter_map(|duty| self.due_at(duty))
            .chain(self.queue.wake_at(now))
            .min()
    }

    /// Whether a block may use the repair reserve. During the upgrade from version 0.2 every block
    /// lacks its third holder, and guards have that copy, so it must not take the room for losses.
    pub fn may_use_reserve(&self, need: Need) -> bool {
        need < Need::ThirdCopy || need == Need::ThirdCopy && self.are_guards_draining == Some(false)
    }

    /// Whether this server has lately started with an empty store where it should have had blocks.
    pub fn was_wiped(&self, now: Instant) -> bool {
        self.wiped_at.is_some_and(|at| now < at + LOSSES_KEPT_FOR)
    }

    /// Whether a peer has lately listed blocks that it could not prove.
    pub fn distrusts(&self, peer: &ServerId) -> bool {
        self.distrusted.contains_key(peer)
    }

    /// How many ranges wait for a survey.
    pub fn unsettled(&self) -> usize {
        self.schedule.len()
    }

    fn start(&mut self, duty: Duty, now: Instant) -> Option<Job> {
        Some(match duty {
            Duty::AskGuards => Job::AskGuards,
            Duty::Review => {
                self.losses.retain(|_, loss| now < loss.at + LOSSES_KEPT_FOR);
                let wiped =
                    self.wiped.extract_if(.., |_, due| *due <= now).map(|it| it.0).collect();
                let (new, losses) = (self.roster.clone(), self.losses.clone());
                let old = std::mem::replace(&mut self.reviewed, new.clone());
                Job::Review(Review { now, old, new, wiped, losses })
            }
            Duty::Survey => {
                let grace = self.grace;
                let due = self.schedule.take_due(now, |tries| back_off(grace, tries) / 2);
                Job::Survey(due)
            }
            Duty::RemoveSurplus => Job::RemoveSurplus(take(&mut self.surplus)),
            Duty::Sweep => {
                self.distrusted.retain(|_, until| now < *until);
                let with_fallbacks = self.sweep_steps.is_multiple_of(FALLBACKS_EVERY_STEPS);
                Job::Sweep(Sweep { with_fallbacks, ..self.sweep.clone() })
            }
            // During the upgrade every holder lacks blocks, though none has lost any.
            Duty::Announce => (self.are_guards_draining != Some(true)).then_some(Job::Announce)?,
            Duty::Scrub => Job::Scrub { from: self.scrub_from },
            Duty::ReportDamage => Job::ReportDamage(take(&mut self.damaged)),
            Duty::Search if self.suspects.is_backlogged() => return None,
            Duty::Search => Job::Search(self.searches.next(now)?),
            Duty::Rescue => Job::Rescue(self.suspects.take_due(now)),
        })
    }

    fn roster_changed(&mut self, now: Instant, roster: Arc<Roster>) {
        let was_active =
            std::mem::replace(&mut self.is_active, is_listed_holder(&roster, &self.me));
        self.roster = roster.clone();
        let spread = (SPREAD_PER_SERVER * roster.len().saturating_sub(100) as u32).min(SPREAD_MAX);
        if self.is_active && !was_active {
            self.sweep = Sweep::first(self.me, roster);
            self.check([0..=u64::MAX], now);
            self.request(Duty::Sweep, now);
        }
        if self.timers[Duty::Review as usize].due.is_none_or(|due| due > now + spread) {
            let delay = spread.mul_f64(self.rng.random());
            self.request(Duty::Review, now + delay);
        }
    }

    fn surveyed(&mut self, now: Instant, Surveyed { postponed, unsettled, surplus }: Surveyed) {
        for (range, attempt) in postponed {
            self.schedule.add(range, attempt);
        }
        for Unsettled { range, attempt, is_short } in unsettled {
            let tries = attempt.tries.saturating_add(1);
            let short_since = attempt.short_since.or(Some(now)).filter(|_| is_short);
            self.schedule
                .add(range, Attempt { due: now + self.back_off(tries), tries, short_since });
        }
        // Surplus that comes while a removal runs stays unsettled, and is found again.
        if !surplus.is_empty() && !self.timers[Duty::RemoveSurplus as usize].is_running {
            self.surplus = surplus;
            self.request(Duty::RemoveSurplus, now);
        }
        self.finish(Duty::Survey, self.schedule.next_due());
    }

    fn swept(&mut self, now: Instant, swept: Swept) {
        self.check(swept.differing, now);
        self.sweep.after = swept.last_peer;
        self.sweep_steps += 1;
        if swept.lacks_blocks && self.sweep.started_with.take().is_some() {
            self.request(Duty::Announce, now);
        }
        if swept.lacks_blocks && swept.is_store_empty {
            self.wiped_at.get_or_insert(now);
        }
        self.sweep.visited += swept.answered;
        self.sweep.is_first_pass &= self.sweep.visited < swept.peers && !swept.is_network_empty;
        let pause = if !self.sweep.is_first_pass {
            self.sweep.started_with = None;
            SWEEP_PAUSE.mul_f64(self.rng.random_range(0.5..1.5))
        } else if swept.is_store_empty && swept.answered > 0 && self.sweep.started_with.is_some() {
            // It was probably wiped, and the sooner it finds a gap, the sooner it is refilled.
            Duration::ZERO
        } else {
            START_SWEEP_PAUSE
        };
        self.finish(Duty::Sweep, Some(now + pause));
    }

    fn scrubbed(
        &mut self,
        now: Instant,
        read: usize,
        held: usize,
        next_columns: Vec<BlockAddress>,
    ) {
        if self.bulk_check_at <= now {
            self.bulk_check_at = now + BULK_CHECK_EVERY;
        }
        self.suspect(next_columns, self.bulk_check_at);
        self.scrubbed_in_pass += read;
        self.hurried_scrub_steps = self.hurried_scrub_steps.saturating_sub(1);
        let pause = if self.scrubbed_in_pass >= held {
            (self.scrubbed_in_pass, self.hurried_scrub_steps) = (0, 0);
            SCRUB_PAUSE.max(2 * self.grace)
        } else if self.hurried_scrub_steps > 0 {
            HURRIED_SCRUB_PAUSE
        } else {
            SCRUB_PAUSE
        };
        self.finish(Duty::Scrub, Some(now + pause));
    }

    fn check(&mut self, ranges: impl IntoIterator<Item = RangeInclusive<u64>>, due: Instant) {
        for range in ranges {
            self.schedule.add(range, Attempt::first(due));
            self.request(Duty::Survey, due + GATHER);
        }
    }

    fn check_segment(&mut self, position: u64, due: Instant) {
        self.check([placement::segment(self.roster.ring(), position)], due);
    }

    fn suspect(&mut self, addresses: Vec<BlockAddress>, due: Instant) {
        if !addresses.is_empty() {
            self.suspects.add(addresses, due);
            self.request(Duty::Rescue, due);
        }
    }

    fn is_holder(&self, position: u64) -> bool {
        placement::is_holder(self.roster.ring(), position, &self.me)
    }

    fn back_off(&self, tries: u32) -> Duration {
        back_off(self.grace, tries)
    }

    fn due_at(&self, duty: Duty) -> Option<Instant> {
        let Timer { due, is_running } = self.timers[duty as usize];
        let is_asking_guards = self.timers[Duty::AskGuards as usize].is_running;
        let waits = is_running || matches!(duty, Duty::Announce) && is_asking_guards;
        due.filter(|_| self.is_active && !waits)
    }

    fn request(&mut self, duty: Duty, at: Instant) {
        let due = &mut self.timers[duty as usize].due;
        *due = Some(due.map_or(at, |due| due.min(at)));
    }

    fn finish(&mut self, duty: Duty, next: Option<Instant>) {
        self.timers[duty as usize].is_running = false;
        next.into_iter().for_each(|at| self.request(duty, at));
    }
}

fn is_listed_holder(roster: &Roster, id: &ServerId) -> bool {
    roster.member(id).is_some_and(|member| member.house != House::Guard)
}

/// The wait before the next try. It doubles up to half the grace period, so that a peer that
/// returns is not kept waiting.
pub fn back_off(grace: Duration, tries: u32) -> Duration {
    (Duration::from_millis(250) * (1 << tries.min(16))).min((grace / 2).max(Duration::from_secs(2)))
}
