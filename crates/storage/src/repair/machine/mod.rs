//! All of repair's state. [`Event`]s and the time go in, and [`Job`]s come out. No I/O, no clock.

mod cap;
mod losses;
mod messages;
mod queue;
mod routines;
mod schedule;
mod suspects;
#[cfg(test)]
pub(super) mod tests;
mod timers;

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
use shelf_node::stagger;
use tokio::time::Instant;

pub use self::{
    cap::{Cap, SendCap},
    losses::{LOSSES_KEPT_FOR, Losses, Ranges, Risk, SearchStep},
    messages::*,
    queue::{Capacity, Delivery, Fetch, FetchQueue},
    routines::{SCRUB_STEP_BLOCKS, Sweep, Swept},
    schedule::Attempt,
};
use self::{
    losses::Searches,
    routines::{HURRIED_SCRUB_PAUSE, Scrub},
    schedule::Schedule,
    suspects::Suspects,
    timers::{Duty, Timers},
};
use super::calls::{LIST_MAX, Need};

/// P4: how long after a loss its copies must be back.
pub const REPAIR_DEADLINE: Duration = Duration::from_secs(30 * 60);
/// The part of the deadline that is left for noticing a loss, and for slow senders.
const DEADLINE_SLACK: Duration = Duration::from_secs(270);
/// A server that has sent no missing copy for this long has no part in a repair.
const IDLE_AFTER: Duration = Duration::from_secs(600);
/// Lets causes that arrive together share a job.
const GATHER: Duration = Duration::from_millis(100);
/// Blocks arrive no faster than this, so a large survey is not worth repeating sooner.
const REST_PER_BLOCK: Duration = Duration::from_micros(500);
/// Lets a write finish at the other holders, before a fallback looks for the rightful one.
const WRITE_TIME: Duration = Duration::from_secs(3);
/// A rightful holder surveys the segment of one in this many new copies. Blocks that a courier left
/// short then get their copies while there is room, and not later from the reserve.
const SAVES_PER_CHECK: u32 = 16;
/// The wait before asking again when no guard has answered.
const GUARDS_RETRY: Duration = Duration::from_secs(5);
/// How long a server that failed its proofs counts as holding nothing.
const DISTRUST_FOR: Duration = Duration::from_secs(24 * 3600);
/// The same for one that only gave none in time, as a slow disk does. It doubles if that goes on.
const DOUBT_FOR: Duration = Duration::from_secs(300);
/// Between two steps of a search: at most 10,000 labels a second.
const SEARCH_PAUSE: Duration = Duration::from_millis(25);

/// The repair state of one holder.
pub struct Machine {
    /// The blocks that this server has agreed to fetch.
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
    timers: Timers,
    roster: Arc<Roster>,
    /// The roster that the last review saw.
    reviewed: Arc<Roster>,
    /// Peers that have lost blocks, and when to act on that.
    wiped: BTreeMap<ServerId, Instant>,
    /// Until the first review.
    absent: Vec<ServerId>,
    losses: Losses,
    schedule: Schedule,
    surplus: Vec<Surplus>,
    distrusted: BTreeMap<ServerId, Instant>,
    /// When each server was last doubted, and for how long.
    doubts: BTreeMap<ServerId, (Instant, Duration)>,
    searches: Searches,
    suspects: Suspects,
    damaged: Vec<u64>,
    /// When this server last found that it has lost blocks.
    lacked_at: Option<Instant>,
    sweep: Sweep,
    scrub: Scrub,
    /// Whether guards still have blocks from version 0.2. `None` until one has said.
    are_guards_draining: Option<bool>,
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
        let mut machine = Self {
            queue: FetchQueue::new(now, rate, fetch_within(grace)),
            send_cap: SendCap::new(now, rate),
            leaving: BTreeSet::new(),
            me,
            grace,
            is_active: is_listed_holder(&roster, &me),
            timers: Default::default(),
            reviewed: roster.clone(),
            wiped: BTreeMap::new(),
            absent: absent_holders(&roster),
            losses: Losses::default(),
            schedule: Schedule::default(),
            surplus: Vec::new(),
            distrusted: BTreeMap::new(),
            doubts: BTreeMap::new(),
            searches: Searches::default(),
            suspects: Suspects::default(),
            damaged: Vec::new(),
            lacked_at: None,
            sweep: Sweep::first(me, roster.clone()),
            scrub: Scrub::first(now, &mut rng),
            are_guards_draining: None,
            roster,
            rng,
        };
        [Duty::AskGuards, Duty::Sweep, Duty::Scrub]
            .into_iter()
            .for_each(|it| machine.timers.request(it, now));
        if !machine.absent.is_empty() {
            machine.timers.request(Duty::Review, now);
        }
        machine
    }

    /// Changes the cap on the bytes a second, each way, and after a large loss the blocks to promise.
    pub fn set_rate(&mut self, now: Instant, rate: u64, limit: Option<usize>) {
        self.queue.set_rate(now, rate, limit);
        self.send_cap.set_rate(rate);
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::RosterChanged(roster) => self.roster_changed(now, roster),
            Event::PeerWiped(peer) => {
                // Each report costs a survey, so one server's are spaced out.
                let due = self.losses.last_of(&peer).map_or(now, |at| now.max(at + self.grace / 2));
                self.wiped.entry(peer).or_insert(due);
                self.timers.request(Duty::Review, due + GATHER + stagger::gathering(&self.roster));
            }
            Event::Check(ranges) => self.check(ranges, now),
            Event::Saved(position) => {
                if !self.is_holder(position) || self.rng.random_ratio(1, SAVES_PER_CHECK) {
                    self.check_segment(position, now + WRITE_TIME);
                }
            }
            Event::Restored(address) => {
                // Nobody else has the block, so nobody else would see that it is short.
                self.check_segment(address.position(), now);
                // The search after the loss had no column of this stripe to start from. Other
                // keepers get a while to restore theirs, which costs less than decoding them.
                self.suspect(vec![address.next_column()], now + self.back_off(u32::MAX));
            }
            Event::Damaged(position) => {
                self.damaged.extend((self.damaged.len() < LIST_MAX).then_some(position));
                self.scrub.hurry();
                self.timers.request(Duty::ReportDamage, now + GATHER);
                self.timers.request(Duty::Scrub, now + HURRIED_SCRUB_PAUSE);
            }
            Event::SawFullServer => {
                self.searches.saw_full_server(now);
                self.timers.request(Duty::Search, now + SEARCH_PAUSE);
            }
            Event::Cheated(peer) => {
                self.distrusted.insert(peer, now + DISTRUST_FOR);
            }
            Event::Stalled(peer) if self.distrusts(&peer) => {}
            Event::Stalled(peer) => {
                self.doubts.retain(|_, (at, span)| now < *at + *span + DISTRUST_FOR);
                let span =
                    self.doubts.get(&peer).map_or(DOUBT_FOR, |it| DISTRUST_FOR.min(2 * it.1));
                self.doubts.insert(peer, (now, span));
                self.distrusted.insert(peer, now + span);
            }
            Event::AskedGuards(answer) => {
                self.are_guards_draining = answer.or(self.are_guards_draining);
                let pause = if answer.is_none() { GUARDS_RETRY } else { self.back_off(u32::MAX) };
                self.timers.finish(Duty::AskGuards, (answer != Some(false)).then_some(now + pause));
            }
            Event::Reviewed { changed, losses, risk } => {
                self.losses = losses;
                self.check(changed, now);
                self.searches.add(now, risk);
                self.timers.request(Duty::Search, now + GATHER);
                let gathering = stagger::gathering(&self.roster);
                self.timers
                    .finish(Duty::Review, self.wiped.values().min().map(|it| *it + gathering));
            }
            Event::Surveyed(surveyed) => self.surveyed(now, surveyed),
            Event::RemovedSurplus(ranges) => {
                self.check(ranges, now);
                self.timers.finish(Duty::RemoveSurplus, None);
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
                    } else if fetch.need == Need::Move && self.roster.is_new(&self.me) {
                        // The founders send each block once, and leave the further moves to it.
                        self.check_segment(position, now + WRITE_TIME);
                    }
                }
            }
            Event::Swept(swept) => {
                if swept.lacks_blocks {
                    self.lacked_at = Some(now);
                    self.timers.request(Duty::Announce, now);
                }
                let pause = self.sweep.advance(&swept, &mut self.rng);
                self.check(swept.differing, now);
                self.timers.finish(Duty::Sweep, Some(now + pause));
            }
            Event::Announced => self.timers.finish(Duty::Announce, None),
            Event::Scrubbed { next_from, read, held, next_columns } => {
                let (due, pause) =
                    (self.scrub.bulk_check_at(now), self.scrub.advance(read, held, 2 * self.grace));
                self.scrub.from = next_from;
                self.suspect(next_columns, due);
                self.timers.finish(Duty::Scrub, Some(now + pause));
            }
            Event::ReportedDamage { is_still_missing } => {
                self.timers.finish(Duty::ReportDamage, None);
                if is_still_missing {
                    self.lacked_at = Some(now);
                    self.timers.request(Duty::Announce, now);
                }
            }
            Event::Searched { step, next_slot, next_columns } => {
                self.searches.finish(step, next_slot);
                self.suspect(next_columns, now + GATHER);
                self.timers.finish(Duty::Search, Some(now + SEARCH_PAUSE));
            }
            Event::RequestedRebuilds { settled, lost } => {
                self.suspects.clear(&settled);
                self.suspects.add(lost, now + self.grace);
                self.timers.finish(Duty::Rebuild, self.suspects.next_due());
                self.timers.request(Duty::Search, now + SEARCH_PAUSE);
            }
        }
    }

    /// A job to start now. Its result comes back through [`Self::handle`].
    pub fn poll(&mut self, now: Instant) -> Option<Job> {
        while let Some((_, duty)) =
            self.timers.next().filter(|(due, _)| self.is_active && *due <= now)
        {
            let job = self.start(duty, now);
            self.timers.start(duty, job.is_some());
            if job.is_some() {
                return job;
            }
        }
        self.queue.next(now).map(Job::Fetch)
    }

    /// When [`Self::poll`] may have a job, if nothing else happens.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        let duty = self.timers.next().filter(|_| self.is_active).map(|(due, _)| due);
        duty.into_iter().chain(self.queue.wake_at(now)).min()
    }

    /// Whether a block may use the repair reserve. During the upgrade from version 0.2 every block
    /// lacks its third holder, and guards have that copy, so it must not take the room for losses.
    pub fn may_use_reserve(&self, need: Need) -> bool {
        need < Need::ThirdCopy || need == Need::ThirdCopy && self.are_guards_draining == Some(false)
    }

    /// Whether a peer has lately listed blocks that it could not prove.
    pub fn distrusts(&self, peer: &ServerId) -> bool {
        self.distrusted.contains_key(peer)
    }

    /// How long a block may be short of copies before a promise to fetch it is passed over. While
    /// this server is still sending, the receivers are only slow, and second offers would slow them more.
    pub fn patience(&self, now: Instant) -> Duration {
        let is_idle = now > self.send_cap.busy_until() + IDLE_AFTER;
        if is_idle { fetch_within(self.grace) } else { REPAIR_DEADLINE }
    }

    /// The missing copies that it has promised to fetch, if it has lately lost blocks itself.
    /// Offers alone show no loss, since anyone can make them up.
    pub fn copies_to_refill(&self, now: Instant) -> usize {
        let is_refilling = self.lacked_at.is_some_and(|at| now < at + LOSSES_KEPT_FOR);
        if is_refilling { self.queue.missing() } else { 0 }
    }

    /// Whether this server may lack blocks that their other holders still count on. They get half a
    /// grace period to act on its report. Nobody counts on a newcomer.
    pub fn may_have_unknown_loss(&self, now: Instant, is_store_empty: bool) -> bool {
        let news_time = self.grace / 2 + GATHER + stagger::gathering(&self.roster);
        let is_news = self.lacked_at.is_some_and(|at| now < at + news_time);
        (is_news || self.sweep.is_unsure(is_store_empty)) && !self.roster.is_new(&self.me)
    }

    /// How many ranges wait for a survey.
    pub fn unsettled(&self) -> usize {
        self.schedule.len()
    }

    fn start(&mut self, duty: Duty, now: Instant) -> Option<Job> {
        Some(match duty {
            Duty::AskGuards => Job::AskGuards,
            Duty::Review => {
                self.losses.forget_old(now);
                let wiped =
                    self.wiped.extract_if(.., |_, due| *due <= now).map(|it| it.0).collect();
                let (new, losses) = (self.roster.clone(), self.losses.clone());
                let old = std::mem::replace(&mut self.reviewed, new.clone());
                Job::Review(Review { now, old, new, wiped, absent: take(&mut self.absent), losses })
            }
            Duty::Survey => {
                let grace = self.grace;
                Job::Survey(self.schedule.take_due(now, |tries| back_off(grace, tries) / 2))
            }
            Duty::RemoveSurplus => Job::RemoveSurplus(take(&mut self.surplus)),
            Duty::Sweep => {
                self.distrusted.retain(|_, until| now < *until);
                Job::Sweep(self.sweep.clone())
            }
            // During the upgrade every holder lacks blocks, though none has lost any.
            Duty::Announce => (self.are_guards_draining != Some(true)).then_some(Job::Announce)?,
            Duty::Scrub => Job::Scrub { from: self.scrub.from },
            Duty::ReportDamage => Job::ReportDamage(take(&mut self.damaged)),
            Duty::Search if self.suspects.is_backlogged() => return None,
            Duty::Search => Job::Search(self.searches.next(now)?),
            Duty::Rebuild => Job::Rebuild(self.suspects.take_due(now)),
        })
    }

    fn roster_changed(&mut self, now: Instant, roster: Arc<Roster>) {
        let was_active =
            std::mem::replace(&mut self.is_active, is_listed_holder(&roster, &self.me));
        // An admission comes in several rosters, and many moves for the first would be made twice.
        if roster.is_growing() && roster.holders().count() > self.roster.holders().count() {
            self.queue.drop_moves();
        }
        self.roster = roster.clone();
        // A random wait also makes many changes one.
        let spread = stagger::window(&roster);
        if self.is_active && !was_active {
            self.sweep = Sweep::first(self.me, roster);
            self.check([0..=u64::MAX], now);
            self.timers.request(Duty::Sweep, now);
        }
        if !self.timers.is_due_by(Duty::Review, now + spread) {
            let delay = spread.mul_f64(self.rng.random());
            self.timers.request(Duty::Review, now + delay);
        }
    }

    fn surveyed(&mut self, now: Instant, surveyed: Surveyed) {
        let Surveyed { postponed, unsettled, surplus, blocks } = surveyed;
        let rest = (REST_PER_BLOCK * blocks as u32).min(self.back_off(u32::MAX));
        for (range, attempt) in postponed {
            self.schedule.add(range, attempt);
        }
        for Unsettled { range, attempt, is_short } in unsettled {
            let tries = attempt.tries.saturating_add(1);
            let short_since = attempt.short_since.or(Some(now)).filter(|_| is_short);
            self.schedule.add(
                range,
                Attempt { due: now + self.back_off(tries).max(rest), tries, short_since },
            );
        }
        // Surplus that comes while a removal runs stays unsettled, and is found again.
        if !surplus.is_empty() && !self.timers.is_running(Duty::RemoveSurplus) {
            self.surplus = surplus;
            self.timers.request(Duty::RemoveSurplus, now);
        }
        self.timers.finish(Duty::Survey, self.schedule.next_due());
    }

    fn check(&mut self, ranges: impl IntoIterator<Item = RangeInclusive<u64>>, due: Instant) {
        for range in ranges {
            self.schedule.add(range, Attempt::first(due));
            self.timers.request(Duty::Survey, due + GATHER);
        }
    }

    fn check_segment(&mut self, position: u64, due: Instant) {
        self.check([placement::segment(self.roster.ring(), position)], due);
    }

    fn suspect(&mut self, addresses: Vec<BlockAddress>, due: Instant) {
        if !addresses.is_empty() {
            self.suspects.add(addresses, due);
            self.timers.request(Duty::Rebuild, due);
        }
    }

    fn is_holder(&self, position: u64) -> bool {
        placement::is_holder(self.roster.ring(), position, &self.me)
    }

    fn back_off(&self, tries: u32) -> Duration {
        back_off(self.grace, tries)
    }
}

fn is_listed_holder(roster: &Roster, id: &ServerId) -> bool {
    roster.member(id).is_some_and(|member| member.house != House::Guard)
}

fn absent_holders(roster: &Roster) -> Vec<ServerId> {
    let admitted = placement::HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house));
    admitted.map(|it| it.id()).filter(|id| roster.member(id).is_none()).collect()
}

/// The time in which a server that accepts an offer promises to fetch the block.
fn fetch_within(grace: Duration) -> Duration {
    REPAIR_DEADLINE.saturating_sub(grace + DEADLINE_SLACK).max(REPAIR_DEADLINE / 2)
}

/// The wait before the next try. It doubles up to half the grace period, so that a peer that
/// returns is not kept waiting.
pub fn back_off(grace: Duration, tries: u32) -> Duration {
    (Duration::from_millis(250) * (1 << tries.min(16))).min((grace / 2).max(Duration::from_secs(2)))
}
