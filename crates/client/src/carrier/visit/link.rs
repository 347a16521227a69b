//! The client's end of a visit's link. Its running legs share a middle, and all their tails are brief.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    entry::Welcome,
    host::Stream,
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{CircuitId, Frame, Kind, NO_CIRCUIT},
        schedule::Schedule,
    },
    time::Instant,
};

use super::line::LineMonitor;
use crate::carrier::{
    Shared,
    broadcast::BroadcastIntake,
    circuit::Circuit,
    legs::Legs,
    paths::{Guard, PATHS_PER_GUARD, Path},
    patience::Patience,
    pipe::CircuitRole,
    timing::{DEAD_AFTER, LINE_PAUSE, LINK_ROUND_TRIP, OVERTAKE_AFTER, STANDBYS_WITHIN},
};

/// The pace of new legs, and how many may get ahead of it. A guard ends a link that asks for more.
const BUILD_INTERVAL: Duration = Duration::from_millis(600);
const BUILDS_AHEAD: u32 = 10;

/// What a visit knows of the ushers behind a link's guard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ushers {
    Expected,
    /// The client's own guard has reached none, and this is another.
    Sought,
    /// Nor have the others, so the link stays whatever comes.
    Awaited,
}

pub struct VisitLink {
    shared: Arc<Shared>,
    lane: Lane,
    schedule: Schedule,
    outbox: Outbox,
    line: LineMonitor,
    broadcast: BroadcastIntake,
    patience: Patience,
    legs: Legs,
    /// When the next leg would be built at that pace.
    builds_at: Instant,
    /// Since when a built leg has waited for that of an earlier path.
    overtaken_at: Option<Instant>,
    /// Until then only legs with a standby run, since that is quicker than a beat.
    takes_over_until: Instant,
    /// What has come of the guard's batches since the circuits were last judged.
    unjudged_bytes: usize,
    ushers: Ushers,
    /// For how long, in the guard's batches, new legs have had no answer and no other leg a cell.
    unanswered_for: Option<Duration>,
    /// How long the guard took to grant it.
    round_trip: Duration,
}

impl VisitLink {
    /// It `takes_over` if the link to another guard has just been lost.
    pub fn new(
        shared: Arc<Shared>,
        guard: Guard,
        Welcome { lane, is_brief, .. }: Welcome,
        round_trip: Duration,
        takes_over: bool,
        ushers: Ushers,
    ) -> Self {
        let (now, mut legs) = (Instant::now(), Legs::new(shared.clone(), guard, lane));
        let round_trip = round_trip.min(LINE_PAUSE);
        if takes_over {
            legs.hurry(now);
        }
        Self {
            broadcast: BroadcastIntake::new(&shared, guard.contact.id),
            legs,
            builds_at: now,
            shared,
            lane,
            schedule: Schedule::of_visit(lane, is_brief, now),
            outbox: Outbox::default(),
            line: LineMonitor::new(lane, round_trip),
            patience: Patience::new(lane, now),
            overtaken_at: None,
            takes_over_until: now + STANDBYS_WITHIN * u32::from(takes_over),
            unjudged_bytes: 0,
            ushers,
            unanswered_for: None,
            round_trip,
        }
    }

    /// The lane for the next link.
    pub fn lane_that_fits(&self) -> Option<Lane> {
        self.line.lane_that_fits()
    }

    /// The best path that has no leg, and may have one by `now`.
    fn next_path(&self, now: Instant) -> Option<Path> {
        let is_free = |path| self.legs.count(|it| it.path == path) == 0;
        let due = self.legs.slots.iter().filter(|it| it.retry_at <= now && is_free(it.path));
        let due = due.filter(|it| self.legs.may_build(&it.path, now));
        due.min_by_key(|it| (!self.legs.may_run(&it.path), it.failures)).map(|slot| slot.path)
    }

    /// A spare at another middle that has the place of a lone running leg's partner.
    fn spare_in_the_way(&self, now: Instant) -> Option<Path> {
        let legs = &self.legs;
        let is_blocked = legs.circuits.len() >= PATHS_PER_GUARD
            && legs.count(|it| legs.may_run(&it.path)) < CIRCUITS_PER_LINK
            && self.next_path(now).is_some_and(|it| legs.may_run(&it));
        legs.circuits.values().map(|it| it.path).rfind(|it| is_blocked && !legs.may_run(it))
    }

    fn build_legs(&mut self, now: Instant) {
        if let Some(path) = self.spare_in_the_way(now) {
            self.legs.close_where(&mut self.outbox, now, false, |it| it.path == path);
        }
        while self.legs.circuits.len() < PATHS_PER_GUARD
            && self.builds_at <= now + BUILD_INTERVAL * BUILDS_AHEAD
        {
            let Some(path) = self.next_path(now) else { return };
            self.legs.build(path, &mut self.outbox);
            self.unanswered_for = self.unanswered_for.or(path.usher.map(|_| Duration::ZERO));
            self.builds_at = self.builds_at.max(now) + BUILD_INTERVAL;
        }
    }

    /// Puts legs to work until the link runs its share, and orders the tails that are due.
    fn run_legs(&mut self, now: Instant) {
        let role = if self.shared.publishes { CircuitRole::Unused } else { CircuitRole::Keys };
        while let Some(id) = self.next_leg(now) {
            self.legs.run(id, role, &mut self.outbox, now);
        }
        self.legs.order_tails(self.schedule.is_opening(), &mut self.outbox, now);
    }

    /// The leg to run, if one is missing.
    ///
    /// At a start they go in the order of their paths. Which handshake ends first is up to the
    /// relays' ticks, so a later path goes first only when an earlier one is well behind it.
    fn next_leg(&mut self, now: Instant) -> Option<CircuitId> {
        let running = self.legs.count(Circuit::is_running);
        let Some(best) = self.legs.best_ready(now).filter(|_| running < CIRCUITS_PER_LINK) else {
            self.overtaken_at = None;
            return None;
        };
        if running > 0 || self.legs.is_in_a_hurry(now) {
            return Some(best)
                .filter(|it| now >= self.takes_over_until || self.legs.circuits[it].is_spare());
        }
        let first = |fits: fn(&Circuit) -> bool| {
            self.legs.circuits.iter().find(|(_, it)| fits(it)).map(|(id, _)| *id)
        };
        let built = first(Circuit::is_built);
        let is_due = built == first(|it| !it.is_draining() && !it.is_stuck())
            || now - *self.overtaken_at.get_or_insert(now) >= OVERTAKE_AFTER;
        built.filter(|_| is_due)
    }

    /// Whether no leg brings cells, and as many paths as it tries at once have failed.
    fn lacks_paths(&self) -> bool {
        let failed = self.legs.slots.iter().filter(|slot| slot.failures > 0).count();
        self.legs.count(Circuit::is_serving) == 0
            && (self.ushers != Ushers::Expected
                || failed >= self.legs.slots.iter().count().min(PATHS_PER_GUARD))
    }

    /// Whether to look for ushers behind another guard. No middle or courier can cause that (R8).
    pub fn lacks_ushers(&self) -> bool {
        let longest = self.lane.shape().round_trip_max();
        let longest = longest + 2 * self.round_trip.saturating_sub(LINK_ROUND_TRIP);
        self.ushers != Ushers::Awaited && self.unanswered_for > Some(longest)
    }

    /// Ages the legs by the guard's batches that have come, so that none is blamed for the
    /// guard's silence, and closes those that have failed.
    fn judge_legs(&mut self, now: Instant) {
        let beat = self.schedule.beat(Direction::Down);
        let batches = self.unjudged_bytes / beat.bytes;
        if batches == 0 {
            return;
        }
        self.unjudged_bytes %= beat.bytes;
        let (time, longest) = (beat.tick * batches as u32, self.lane.shape().round_trip_max());
        self.unanswered_for.iter_mut().for_each(|it| *it += time);
        self.patience.observe(self.legs.age(time, &self.outbox), now);
        let round_trip = self.legs.circuits.values().filter_map(Circuit::round_trip).min();
        let patience = self.patience.limit(round_trip.unwrap_or(longest));
        self.legs.judge(&self.schedule, patience, &mut self.outbox, now);
    }
}

impl Endpoint for VisitLink {
    fn cell_bytes_max(&self) -> usize {
        self.lane.cell_bytes(Direction::Down, 2)
    }

    fn interval(&self) -> Duration {
        self.lane.tick()
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        None
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        self.line.tick();
        if self.line.is_too_slow() || self.lacks_ushers() {
            return Err(LinkError::Unused);
        }
        if silence >= DEAD_AFTER {
            return Err(LinkError::Silent);
        }
        self.schedule.advance(now);
        self.legs.draw(&mut self.outbox, now);
        self.run_legs(now);
        self.build_legs(now);
        self.shared.visit.lock().lacks_paths = self.lacks_paths();
        Ok(())
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        self.line.sent_batch();
        self.legs.fill(&self.schedule, &mut self.outbox, now, batch);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        if frame.kind == Kind::Broadcast {
            self.broadcast.take(frame.body);
            return Ok(());
        }
        if (frame.kind, frame.circuit) == (Kind::Close, NO_CIRCUIT) {
            return Err(LinkError::Refused);
        }
        // A server that has no room has answered too.
        if frame.kind != Kind::Stalled && (frame.kind != Kind::Close || frame.flag()) {
            self.unanswered_for = None;
        }
        if self.legs.handle_frame(frame, &mut self.outbox, now) {
            self.shared.await_visit(self.lane);
        }
        Ok(())
    }

    fn handle_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        self.unjudged_bytes += count;
        self.line.received(count);
        self.shared.guards.lock().crowded_until = (!self.line.keeps_up()).then(|| now + LINE_PAUSE);
        Ok(())
    }

    /// Circuits start between two ticks, which lets the dispatcher put errands in their first cells.
    fn check_deadlines(&mut self, now: Instant, _: &dyn Stream) -> Option<Instant> {
        self.judge_legs(now);
        self.run_legs(now);
        None
    }
}
