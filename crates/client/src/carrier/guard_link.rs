//! The client's end of a link to a guard, and the circuits that it keeps through that guard.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    host::Stream,
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{
            CircuitId, Frame, Kind, MODE_ACTIVE, MODE_FAILOVER, MODE_WARM, NO_CIRCUIT,
            OPENS_WITH_RELIEF,
        },
        schedule::{Mode, Schedule},
    },
    time::Instant,
};

use super::{
    Shared,
    broadcast::BroadcastIntake,
    circuit::Circuit,
    guard_set::{LinkHealth, LinkRole},
    legs::Legs,
    liveness::Liveness,
    meter::Meter,
    paths::{Guard, PATHS_PER_GUARD},
    pipe::CircuitRole,
    roster_intake::RosterIntake,
    shortage::Shortage,
    slots::Slot,
    throughput::Throughput,
    timing::{self, DEAD_AFTER, FIRST_TICK, LINE_PAUSE, REBUILD_WITH_ENOUGH},
};

/// Every path has a circuit, so that no working one is found out only when it is needed. With
/// this many that work, one that has failed is tried again only later.
const CIRCUITS_ENOUGH: usize = 4;
/// More at once would only delay the first of them on a slow uplink, once it has opened.
const BUILDING_MAX: usize = 2;

/// One link, warm or active.
pub struct GuardLink {
    shared: Arc<Shared>,
    guard: Guard,
    lane: Lane,
    /// How long the guard took to let the link in.
    round_trip: Duration,
    outbox: Outbox,
    schedule: Schedule,
    /// Since when the link waits for its guard to begin this mode's opening.
    awaits_opening: Option<Instant>,
    /// Whether the next tick is to be brought forward for that opening.
    should_hurry: bool,
    liveness: Liveness,
    shortage: Shortage,
    throughput: Throughput,
    meter: Meter,
    legs: Legs,
    /// What has come of the guard's batches since the circuits were last judged.
    unjudged_bytes: usize,
    roster: RosterIntake,
    broadcast: BroadcastIntake,
}

impl GuardLink {
    pub fn new(shared: Arc<Shared>, guard: Guard, lane: Lane, round_trip: Duration) -> Self {
        let now = Instant::now();
        let mut link = Self {
            roster: RosterIntake::new(&shared.host, &shared.directory),
            broadcast: BroadcastIntake::new(&shared, guard.contact.id),
            legs: Legs::new(shared.clone(), guard, lane),
            shared,
            guard,
            lane,
            round_trip,
            outbox: Outbox::default(),
            schedule: Schedule::new(lane, Mode::Warm, now),
            awaits_opening: Some(now),
            should_hurry: false,
            liveness: Liveness::new(lane, round_trip, now),
            shortage: Shortage::new(lane),
            throughput: Throughput::new(lane, now),
            meter: Meter::new(lane, timing::meter_window(lane)),
            unjudged_bytes: 0,
        };
        link.schedule.end_opening();
        link.rephase(now);
        // No versions, since ours would say when we were last online. The guard sends a recap.
        link.outbox.push(Kind::Roster, NO_CIRCUIT, &[]);
        link
    }

    fn is_active(&self) -> bool {
        self.schedule.mode() == Mode::Active
    }

    fn set_mode(&mut self, mode: Mode, now: Instant) {
        self.schedule = Schedule::new(self.lane, mode, now);
        self.schedule.end_opening();
        self.awaits_opening = Some(now);
        let lately = timing::take_over_within(self.lane);
        if mode == Mode::Active && self.shared.guards.lock().was_served_within(lately, now) {
            self.legs.hurry(now);
        }
        self.liveness.set_mode(mode, now);
        self.shortage = Shortage::new(self.lane);
        self.meter = Meter::new(self.lane, timing::meter_window(self.lane));
        self.throughput = Throughput::new(self.lane, now);
        self.legs
            .close_where(&mut self.outbox, now, false, |it| it.is_sending() || it.is_draining());
        self.restart_clocks();
        let body = match mode {
            Mode::Warm => MODE_WARM,
            Mode::Active if self.shared.guards.lock().is_failover(&self.guard, now) => {
                MODE_FAILOVER
            }
            Mode::Active => MODE_ACTIVE,
        };
        self.outbox.push(Kind::Mode, NO_CIRCUIT, &[body]);
        self.run_spares(now);
    }

    /// Goes to the opening beat, once in each mode. Only the guard knows when it has room for that.
    fn begin_opening(&mut self, now: Instant) {
        let Some(since) = self.awaits_opening.take() else { return };
        let start = if self.is_active() { since } else { now };
        self.schedule = Schedule::new(self.lane, self.schedule.mode(), start);
        self.restart_clocks();
        self.should_hurry = !self.is_active() || self.count(Circuit::is_usable) == 0;
    }

    /// Ages the circuits by the guard's batches that have come, and replaces those that are due.
    ///
    /// So circuits are not blamed for their guard's silence. And this is between two ticks, which
    /// lets the dispatcher put errands in a new circuit's first cell.
    fn judge_circuits(&mut self, now: Instant) {
        let beat = self.schedule.beat(Direction::Down);
        let batches = self.unjudged_bytes / beat.bytes;
        if batches == 0 {
            return;
        }
        self.unjudged_bytes %= beat.bytes;
        let time = beat.tick * batches as u32 * u32::from(!self.liveness.is_recovering(now));
        let gap = self.legs.age(time, &self.outbox);
        let patience = {
            let mut guards = self.shared.guards.lock();
            let serving = self.legs.circuits.values().filter(|circuit| circuit.pulse.has_served());
            if let Some(round_trip) = serving.filter_map(Circuit::round_trip).min() {
                guards.served(now);
                guards.round_trip = round_trip;
            }
            guards.circuit_patience.observe(gap, now);
            guards.circuit_patience.limit(guards.round_trip)
        };
        self.legs.judge(&self.schedule, patience, &mut self.outbox, now);
        self.run_spares(now);
    }

    fn count(&self, test: impl Fn(&Circuit) -> bool) -> usize {
        self.legs.count(test)
    }

    /// The link's new beat allows handshakes a different time.
    fn restart_clocks(&mut self) {
        let building = self.legs.circuits.values_mut().filter(|it| it.is_being_built());
        building.for_each(|it| it.pulse.restart());
    }

    /// Puts legs to work until the link runs its share.
    fn run_spares(&mut self, now: Instant) {
        while self.is_active()
            && self.count(Circuit::is_running) < CIRCUITS_PER_LINK
            && let Some(id) = self.legs.best_ready(now)
        {
            let role = match self.count(|it| it.role() == Some(CircuitRole::LongLived)) {
                0 => CircuitRole::LongLived,
                _ => CircuitRole::ShortLived,
            };
            self.rank(id, role, now);
            self.legs.run(id, role, &mut self.outbox, now);
        }
    }

    /// Tells a fast leg's middle if it may give way to another, or is in need of that.
    fn rank(&mut self, id: CircuitId, role: CircuitRole, now: Instant) {
        let guards = self.shared.guards.lock();
        let is_stranded = guards.is_shut_out(now) && guards.was_served_within(Duration::MAX, now);
        let is_first = role == CircuitRole::LongLived;
        if self.lane.is_fast() && (is_stranded || !is_first) {
            self.outbox.push(Kind::Rank, id, &[&[is_first.into()]]);
        }
    }

    /// After a change of guard, runs a third circuit in the room of the opening beat, if that leaves a spare.
    fn run_relief(&mut self, now: Instant) {
        if self.is_active()
            && self.legs.is_in_a_hurry(now)
            && self.count(Circuit::is_spare) > 1
            && let Some(id) = self.legs.best_ready(now)
        {
            self.legs.run(id, CircuitRole::Relief, &mut self.outbox, now);
        }
    }

    /// Starts a leg on a path that lacks one, if it is time to.
    fn build_one(&mut self, now: Instant) -> Option<()> {
        let is_short = self.is_active() && self.shortage.is_short();
        let building = self.count(|it| {
            it.is_being_built()
                && it.pulse.is_in_time(&self.schedule)
                && !(is_short && it.is_stuck())
        });
        // Once every path has failed, none is likelier than another to be worth waiting for.
        let has_many = building >= BUILDING_MAX && !self.shortage.have_all_failed();
        let is_busy = self.outbox.bulk_bytes() > 0 || has_many;
        if is_busy && !self.schedule.is_opening() || self.legs.circuits.len() >= PATHS_PER_GUARD {
            return None;
        }
        let has_enough = self.count(Circuit::is_usable) + building >= CIRCUITS_ENOUGH;
        let retry_at = |slot: &Slot| {
            let sooner = self.shortage.retry_at(slot.failed_at).filter(|_| slot.full_until <= now);
            sooner.map_or(slot.retry_at, |at| at.min(slot.retry_at))
        };
        let is_due = |slot: &&Slot| {
            retry_at(slot) + REBUILD_WITH_ENOUGH * u32::from(has_enough && slot.failures > 0) <= now
        };
        let free = self.legs.slots.iter().filter(|slot| self.count(|it| it.path == slot.path) == 0);
        let best = free
            .filter(is_due)
            .min_by_key(|it| (retry_at(it), self.shared.pipes.sharing(&it.path)));
        let path = best?.path;
        self.legs.build(path, &mut self.outbox);
        Some(())
    }

    fn judge_paths(&mut self, now: Instant) {
        let serving = self.count(Circuit::is_serving);
        let failures = self.legs.slots.iter().filter_map(|slot| {
            match self.legs.circuits.values().find(|circuit| circuit.path == slot.path) {
                Some(circuit) if circuit.is_serving() => None,
                Some(circuit) if circuit.is_stuck() => Some(Some(now)),
                _ => Some(slot.failed_at),
            }
        });
        self.shortage.observe(serving, failures, now);
    }

    fn judge_throughput(&mut self, now: Instant) {
        let mut guards = self.shared.guards.lock();
        if guards.crowded_until > Some(now) {
            self.throughput = Throughput::new(self.lane, now);
        }
        let lacks_room = guards.refused_lately(now) && self.count(Circuit::is_serving) == 0;
        if self.throughput.is_too_low(lacks_room, now) {
            guards.unfit(&self.guard, lacks_room, now);
        }
    }

    /// What [`LinkHealth`] counts for `role`, which the link may not have taken up yet.
    fn circuits_as(&self, role: LinkRole) -> usize {
        match role {
            LinkRole::Active => self.shortage.circuits(),
            // It may have been left because its spares fail when they run.
            _ if self.is_active() => 0,
            _ => self.count(Circuit::is_spare).min(CIRCUITS_PER_LINK),
        }
    }
}

impl Endpoint for GuardLink {
    fn cell_bytes_max(&self) -> usize {
        self.lane.cell_bytes(Direction::Down, 2)
    }

    fn interval(&self) -> Duration {
        self.schedule.tick()
    }

    fn rephase(&mut self, now: Instant) -> Option<Duration> {
        let (role, should_ping) = {
            let mut guards = self.shared.guards.lock();
            (guards.role(&self.guard), guards.take_ping(&self.guard))
        };
        let mode = if role == LinkRole::Active { Mode::Active } else { Mode::Warm };
        if mode != self.schedule.mode() {
            self.set_mode(mode, now);
            return self.is_active().then_some(FIRST_TICK);
        }
        let should_hurry = std::mem::take(&mut self.should_hurry);
        if !should_ping || self.is_active() {
            return should_hurry.then_some(Duration::ZERO);
        }
        self.outbox.push(Kind::Ping, NO_CIRCUIT, &[]);
        self.liveness.pinged(now);
        Some(Duration::ZERO)
    }

    fn handle_tick(&mut self, now: Instant, _silence: Duration) -> Result<(), LinkError> {
        if self.shared.guards.lock().role(&self.guard) == LinkRole::Unneeded {
            return Err(LinkError::Unused);
        }
        if self.liveness.lateness(now) >= DEAD_AFTER {
            return Err(LinkError::Silent);
        }
        if let Some(reading) = self.meter.tick().filter(|_| self.is_active()) {
            self.shared.guards.lock().carried(&self.guard, reading, now);
        }
        self.schedule.advance(now);
        for circuit in self.legs.circuits.values_mut().filter(|it| it.is_relieved(now)) {
            circuit.drain(&mut self.outbox, now);
        }
        self.legs.draw(&mut self.outbox, now);
        self.run_spares(now);
        self.legs.order_tails(self.schedule.is_opening(), &mut self.outbox, now);
        while self.build_one(now).is_some() && self.schedule.is_opening() {}
        Ok(())
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        self.meter.sent_batch();
        self.legs.fill(&self.schedule, &mut self.outbox, now, batch);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        let (id, kind) = (frame.circuit, frame.kind);
        if kind == Kind::Close && frame.flag() {
            self.shared.guards.lock().refused(&self.guard, now);
        }
        match kind {
            Kind::Close if id == NO_CIRCUIT => return Err(LinkError::Refused),
            Kind::Mode => {
                if frame.body == OPENS_WITH_RELIEF && self.awaits_opening.is_some() {
                    self.run_relief(now);
                }
                self.begin_opening(now);
            }
            Kind::Broadcast => self.broadcast.take(frame.body),
            Kind::Roster => self.roster.take(frame.body)?,
            _ if self.legs.handle_frame(frame, &mut self.outbox, now) => {
                self.throughput.count_cell()
            }
            _ => {
                if self.legs.circuits.get(&id).is_some_and(Circuit::has_just_lacked_room) {
                    self.shared.guards.lock().refused(&self.guard, now);
                }
                self.run_spares(now);
                self.legs.order_tails(self.schedule.is_opening(), &mut self.outbox, now);
            }
        }
        Ok(())
    }

    fn handle_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        self.unjudged_bytes += count;
        self.throughput.count_bytes(count);
        self.meter.received(count);
        let mut guards = self.shared.guards.lock();
        if let Some(delay) = self.liveness.heard(now) {
            guards.link_patience.observe(delay, now);
        }
        guards.heard(&self.guard, now);
        Ok(())
    }

    fn handle_pause(&mut self, pause: Duration) {
        self.liveness.excuse(pause);
        if pause > LINE_PAUSE {
            self.throughput = Throughput::new(self.lane, Instant::now());
        }
    }

    /// Reports the link's health. Halfway through the patience, the warm links are pinged, so that
    /// one is known to work by the end of it.
    fn check_deadlines(&mut self, now: Instant, stream: &dyn Stream) -> Option<Instant> {
        self.judge_circuits(now);
        if self.is_active() {
            self.judge_paths(now);
            self.judge_throughput(now);
        }
        let mut guards = self.shared.guards.lock();
        let round_trip = timing::round_trip_through(self.lane, self.round_trip);
        let (due_at, patience) = (self.liveness.due_at(), guards.link_patience.limit(round_trip));
        let patience = patience.max(timing::patience_at(self.lane, self.round_trip));
        // Bytes behind a lost packet show that the guard still sends.
        let is_sending = now >= due_at + patience / 2 && stream.has_unread_bytes();
        let patience = if is_sending { timing::patience(self.lane).end } else { patience };
        if now >= due_at + patience {
            guards.note_acknowledgements(&self.guard, stream.is_unacknowledged_for(now - due_at));
        }
        let (overdue_at, silent_at) = (due_at + patience / 2, due_at + patience);
        let leave_at = if now >= overdue_at { guards.overdue(&self.guard, now) } else { None };
        let circuits = self.circuits_as(guards.role(&self.guard));
        guards.report(&self.guard, LinkHealth { silent: now >= silent_at, circuits }, now);
        [overdue_at, silent_at].into_iter().chain(leave_at).filter(|at| *at > now).min()
    }
}
