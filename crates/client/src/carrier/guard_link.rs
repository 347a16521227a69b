//! The client's end of a link to a guard, and the circuits that it keeps through that guard.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use shelf_net::{
    host::Stream,
    lane::{CIRCUITS_PER_LINK, Direction},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{
            CircuitId, Frame, Kind, MODE_ACTIVE, MODE_FAILOVER, MODE_WARM, NO_CIRCUIT,
            OPENS_WITH_RELIEF,
        },
        schedule::{Mode, Schedule, relief_time},
    },
};
use tokio::time::Instant;

use super::{
    Shared,
    circuit::Circuit,
    guard_set::{LinkHealth, LinkRole},
    liveness::Liveness,
    paths::{self, Guard, PATHS_PER_GUARD, Path},
    pipe,
    roster_intake::RosterIntake,
    shortage::Shortage,
    slots::{Slot, Slots},
    throughput::Throughput,
    timing::{self, DEAD_AFTER, FIRST_TICK, LINE_PAUSE, REBUILD_WITH_ENOUGH},
};

/// Every path has a circuit, so that no working one is found out only when it is needed. With
/// this many that work, one that has failed is tried again only later.
const CIRCUITS_ENOUGH: usize = 4;
/// More at once would only delay the first of them on a slow uplink, once it has opened.
const BUILDING_MAX: usize = 2;
/// Below this much slack in a batch, a handshake takes one cell's place.
const HANDSHAKE_ROOM_MIN: usize = 128;

/// One link, warm or active.
pub struct GuardLink {
    shared: Arc<Shared>,
    guard: Guard,
    /// How long the guard took to let the link in.
    round_trip: Duration,
    made_at: Instant,
    /// When it last changed its mode.
    mode_since: Instant,
    outbox: Outbox,
    schedule: Schedule,
    /// Since when the link waits for its guard to begin this mode's opening.
    awaits_opening: Option<Instant>,
    /// Whether the next tick is to be brought forward for that opening.
    should_hurry: bool,
    liveness: Liveness,
    shortage: Shortage,
    throughput: Throughput,
    circuits: BTreeMap<CircuitId, Circuit>,
    last_id: CircuitId,
    slots: Slots,
    /// The roster's generation and the day that `slots` were drawn for.
    drawn_for: Option<(u64, u64)>,
    batches: usize,
    /// What has come of the guard's batches since the circuits were last judged.
    unjudged_bytes: usize,
    roster: RosterIntake,
}

impl GuardLink {
    pub fn new(shared: Arc<Shared>, guard: Guard, round_trip: Duration) -> Self {
        let (lane, now) = (shared.lane, Instant::now());
        let mut link = Self {
            roster: RosterIntake::new(&shared.host, &shared.directory),
            shared,
            guard,
            round_trip,
            made_at: now,
            mode_since: now,
            outbox: Outbox::default(),
            schedule: Schedule::new(lane, Mode::Warm, now),
            awaits_opening: Some(now),
            should_hurry: false,
            liveness: Liveness::new(lane, now),
            shortage: Shortage::new(lane),
            throughput: Throughput::new(lane, now),
            circuits: BTreeMap::new(),
            last_id: NO_CIRCUIT,
            slots: Slots::default(),
            drawn_for: None,
            batches: 0,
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
        self.schedule = Schedule::new(self.shared.lane, mode, now);
        self.schedule.end_opening();
        (self.awaits_opening, self.mode_since) = (Some(now), now);
        if mode == Mode::Active {
            let mut newest = self.shared.newest_link.lock();
            *newest = (*newest).max(Some(self.made_at));
        }
        self.liveness.set_mode(mode, now);
        self.shortage = Shortage::new(self.shared.lane);
        self.throughput = Throughput::new(self.shared.lane, now);
        self.close_where(now, false, |it| it.is_sending() || it.is_draining());
        self.circuits.values_mut().for_each(Circuit::restart_clock);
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
        self.schedule = Schedule::new(self.shared.lane, self.schedule.mode(), start);
        self.circuits.values_mut().filter(|it| !it.is_usable()).for_each(Circuit::restart_clock);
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
        let (time, uplink_free) = (beat.tick * batches as u32, self.outbox.bulk_bytes() == 0);
        let time = if self.liveness.is_recovering(now) { Duration::ZERO } else { time };
        let gaps = self.circuits.values_mut().map(|circuit| circuit.age(time, uplink_free));
        let gap = gaps.max().unwrap_or_default();
        let patience = {
            let mut guards = self.shared.guards.lock();
            let serving = self.circuits.values().filter(|circuit| circuit.has_served());
            if let Some(round_trip) = serving.filter_map(Circuit::round_trip).min() {
                guards.served(now);
                guards.round_trip = round_trip;
            }
            guards.circuit_patience.observe(gap, now);
            guards.circuit_patience.limit(guards.round_trip)
        };
        let timeout = timing::handshake_timeout(&self.schedule);
        let has_spare = self.count(|it| it.is_spare() && !self.is_running(&it.path)) > 0;
        self.close_where(now, true, |circuit| circuit.has_failed(timeout, patience, has_spare));
        self.retire_one(now);
        self.run_spares(now);
    }

    fn count(&self, test: impl Fn(&Circuit) -> bool) -> usize {
        self.circuits.values().filter(|circuit| test(circuit)).count()
    }

    fn close_where(
        &mut self,
        now: Instant,
        blame: bool,
        mut test: impl FnMut(&mut Circuit) -> bool,
    ) {
        let closing: Vec<_> = self
            .circuits
            .iter_mut()
            .filter_map(|(id, circuit)| test(circuit).then_some(*id))
            .collect();
        for id in closing {
            self.close(id, now, blame);
        }
    }

    fn close(&mut self, id: CircuitId, now: Instant, blame: bool) {
        let Some(circuit) = self.circuits.remove(&id) else { return };
        self.outbox.push_by_kind(Kind::Close, id, &[&[0]]);
        self.slots.closed(&circuit, blame, now);
    }

    /// Swaps a working circuit for a spare whose hops have room. Never without one: distrust follows
    /// from demand, so it must not be able to starve the link and make the client change its guard (R7).
    fn retire_one(&mut self, now: Instant) {
        let mut running = self.circuits.values().filter(|it| it.is_running());
        // Publishing needs two different couriers.
        let are_twins = running
            .next()
            .zip(running.next())
            .is_some_and(|(one, other)| one.path.courier == other.path.courier);
        let newest_first = self.circuits.iter_mut().rev().filter(|(_, it)| it.is_running());
        let due = newest_first.filter_map(|(id, it)| {
            (it.should_retire(now) || are_twins).then_some((*id, it.path.courier))
        });
        let swap = Vec::from_iter(due).into_iter().find_map(|(id, courier)| {
            let fits = |path: &Path| path.courier != courier && !self.slots.was_full(path, now);
            Some((id, self.best_spare(fits, now)?))
        });
        let swap = swap.or_else(|| self.swap_for_uploads(now));
        let Some((old, new)) = swap.or_else(|| self.swap_in_place(now)) else {
            if are_twins && let Some(id) = self.spare_in_the_way(now) {
                self.close(id, now, false);
            }
            return;
        };
        let path = self.circuits[&new].path;
        if path == self.circuits[&old].path && self.slots.was_full(&path, now) {
            // Its hops have no room for both, but the `Close` frees it just ahead of the `Run`.
            self.close(old, now, false);
            return self.run(new, now);
        }
        let spare = self.circuits.get_mut(&new).expect("it was just found");
        if !spare.has_passed_probe(now) {
            return spare.probe(new, &mut self.outbox, now);
        }
        let circuit = self.circuits.get_mut(&old).expect("it was just found");
        circuit.drain(old, &mut self.outbox);
        self.slots.distrust(circuit.liar(), now);
        self.run(new, now);
    }

    /// Only the long-lived circuit has time for a large upload. So if its courier is too slow to
    /// store one, it gives way to a spare that can. That follows from the roster, not from demand.
    fn swap_for_uploads(&self, now: Instant) -> Option<(CircuitId, CircuitId)> {
        let can_store = |path: &Path| self.shared.can_store(&path.courier);
        let (old, _) =
            self.circuits.iter().find(|(_, it)| it.is_long_lived() && !can_store(&it.path))?;
        let fits = |path: &Path| {
            can_store(path)
                && !self.slots.was_full(path, now)
                && !self.is_twin(path)
                && !self.slots.is_distrusted(path, now)
        };
        Some((*old, self.best_spare(fits, now)?))
    }

    /// The short-lived circuit whose time is up, if every path that does not run has failed or was
    /// full. It then gets a successor on its own path, or it would keep its one feed for good (R20).
    fn stranded(&self, now: Instant) -> Option<(CircuitId, Path)> {
        let (id, circuit) = self.circuits.iter().find(|(_, it)| it.has_had_its_turn(now))?;
        let is_out =
            |slot: &Slot| slot.failures > 0 || slot.full_until > now || self.is_running(&slot.path);
        // With one circuit, a change would only put off the verdict on the guard (R9).
        let is_whole = self.count(Circuit::is_serving) == CIRCUITS_PER_LINK;
        (is_whole && self.slots.iter().all(is_out)).then_some((*id, circuit.path))
    }

    /// If spares on full paths leave no place for that successor, one of them is tried again. It
    /// either has room by now, or is refused and so makes way.
    fn swap_in_place(&self, now: Instant) -> Option<(CircuitId, CircuitId)> {
        let (old, path) = self.stranded(now)?;
        if self.circuits.len() >= PATHS_PER_GUARD && self.count(|it| it.path == path) == 1 {
            return Some((old, self.best_spare(|_| true, now)?));
        }
        let (new, _) = self.circuits.iter().find(|(_, it)| it.is_spare() && it.path == path)?;
        Some((old, *new))
    }

    fn is_running(&self, path: &Path) -> bool {
        self.count(|it| it.is_running() && it.path == *path) > 0
    }

    /// After an outage every circuit may end at one courier, which leaves no room to build another.
    fn spare_in_the_way(&self, now: Instant) -> Option<CircuitId> {
        let (id, spare) = self.circuits.iter().find(|(_, circuit)| circuit.is_spare())?;
        let differs = |path: Path| path.courier != spare.path.courier;
        let has_choice = self.slots.iter().any(|slot| differs(slot.path) && slot.retry_at <= now);
        let all_alike = self.count(|circuit| differs(circuit.path)) == 0;
        (has_choice && all_alike && self.circuits.len() >= PATHS_PER_GUARD).then_some(*id)
    }

    /// Puts spares to work until the link runs its share.
    fn run_spares(&mut self, now: Instant) {
        while self.is_active()
            && self.count(Circuit::is_running) < CIRCUITS_PER_LINK
            && let Some(id) = self.best_spare(|_| true, now)
        {
            self.run(id, now);
        }
    }

    /// Runs a third circuit in the room of the opening beat, if that leaves a spare.
    fn run_relief(&mut self, now: Instant) {
        if self.is_active()
            && self.count(Circuit::is_spare) > 1
            && let Some(id) = self.best_spare(|_| true, now)
        {
            let (guard, ends_at) = (self.guard.contact.id, now + relief_time(self.shared.lane));
            let circuit = self.circuits.get_mut(&id).expect("it was just found");
            circuit.run(&self.shared, guard, pipe::CircuitRole::Relief, Some(ends_at), now);
            self.outbox.push(Kind::Run, id, &[]);
        }
    }

    fn run(&mut self, id: CircuitId, now: Instant) {
        let is_long_lived = self.count(Circuit::is_long_lived) == 0;
        let circuit = self.circuits.get_mut(&id).expect("the caller found it");
        let role = if is_long_lived {
            pipe::CircuitRole::LongLived
        } else {
            pipe::CircuitRole::ShortLived
        };
        circuit.run(&self.shared, self.guard.contact.id, role, None, now);
        self.outbox.push(Kind::Run, id, &[]);
    }

    fn best_spare(&self, fits: impl Fn(&Path) -> bool, now: Instant) -> Option<CircuitId> {
        // Two circuits on one path would hide that the guard leaves us only one (R9).
        let fits = |path: &Path| fits(path) && !self.is_running(path);
        let spares = self.circuits.iter().filter(|(_, it)| it.is_spare() && fits(&it.path));
        spares.min_by_key(|(_, spare)| self.objections(&spare.path, now)).map(|(id, _)| *id)
    }

    /// What speaks against running `path`, weightiest first.
    fn objections(&self, path: &Path, now: Instant) -> impl Ord + use<> {
        let (is_twin, is_distrusted) = (self.is_twin(path), self.slots.is_distrusted(path, now));
        (self.slots.was_full(path, now), is_twin, is_distrusted, self.shared.pipes.sharing(path))
    }

    fn is_twin(&self, path: &Path) -> bool {
        self.count(|it| it.is_running() && it.path.courier == path.courier) > 0
    }

    fn draw_paths(&mut self, now: Instant) {
        let Shared { secret, directory, host, .. } = &*self.shared;
        let draw = (directory.generation(), paths::day(secret, host.unix_time()));
        if self.drawn_for == Some(draw) {
            return;
        }
        self.drawn_for = Some(draw);
        let roster = directory.current();
        self.slots.set_paths(paths::paths(secret, &roster, &self.guard, draw.1), now);
        let revoked =
            |path: Path| [path.middle, path.courier].iter().any(|id| roster.admitted(id).is_none());
        self.close_where(now, false, |circuit| revoked(circuit.path));
    }

    /// Starts a circuit on a path that lacks one, if it is time to.
    fn build_one(&mut self, now: Instant) -> Option<()> {
        let is_short = self.is_active() && self.shortage.is_short();
        let building =
            self.count(|it| it.is_being_built(&self.schedule) && !(is_short && it.is_stuck()));
        // Once every path has failed, none is likelier than another to be worth waiting for.
        let has_many = building >= BUILDING_MAX && !self.shortage.have_all_failed();
        let is_busy = self.outbox.bulk_bytes() > 0 || has_many;
        if is_busy && !self.schedule.is_opening() {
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
        let free = self.slots.iter().filter(|slot| self.count(|used| used.path == slot.path) == 0);
        let best = free.filter(is_due).min_by_key(|slot| {
            let sharing = self.shared.pipes.sharing(&slot.path);
            // Distrust follows from demand, so it must not put off a verdict on the guard (R7).
            let distrust = (!is_short).then_some(slot.distrusted_until.max(now));
            (distrust, retry_at(slot), sharing)
        });
        let stranded = self.stranded(now).map(|(_, path)| path).filter(|path| {
            let has_room = |it: &Circuit| it.is_spare() && !self.slots.was_full(&it.path, now);
            self.count(|it| it.path == *path) == 1 && self.count(has_room) == 0
        });
        let path = stranded.or(best.map(|slot| slot.path))?;
        let id = self.last_id.checked_add(1).unwrap_or(1);
        self.last_id = id;
        (!self.circuits.contains_key(&id) && self.circuits.len() < PATHS_PER_GUARD).then(|| {
            let mut circuit = Circuit::create(path, self.shared.lane, id, &[], &mut self.outbox);
            let turn = timing::lifetime(self.shared.lane, false).start;
            circuit.is_early = !self.is_active() || now - self.mode_since < turn;
            self.circuits.insert(id, circuit);
        })
    }

    fn judge_paths(&mut self, now: Instant) {
        let serving = self.count(Circuit::is_serving);
        let failures = self.slots.iter().filter_map(|slot| {
            match self.circuits.values().find(|circuit| circuit.path == slot.path) {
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
            self.throughput = Throughput::new(self.shared.lane, now);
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
        self.shared.lane.cell_bytes(Direction::Down, 2)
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
        self.schedule.advance(now);
        for (id, circuit) in self.circuits.iter_mut().filter(|(_, it)| it.is_relief()) {
            if circuit.should_retire(now) {
                circuit.drain(*id, &mut self.outbox);
            }
        }
        self.draw_paths(now);
        self.run_spares(now);
        while self.build_one(now).is_some() && self.schedule.is_opening() {}
        Ok(())
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let size = self.schedule.beat(Direction::Up).bytes;
        let slack = self.schedule.spare_bytes(Direction::Up);
        // A new circuit's first cells carry the errands that its forerunner took with it.
        let is_starting = self.count(|it| it.is_running() && !it.has_served()) > 0
            && self.count(Circuit::is_spare) > 0;
        let crowded = self.outbox.bulk_bytes() > 0
            && !is_starting
            && slack < HANDSHAKE_ROOM_MIN
            && self.count(Circuit::is_running) == CIRCUITS_PER_LINK;
        self.batches += 1;
        let resting = crowded.then_some(self.batches % CIRCUITS_PER_LINK);
        let running = self.circuits.iter_mut().filter(|(_, circuit)| circuit.is_sending());
        for (index, (id, circuit)) in running.enumerate() {
            if resting != Some(index) {
                circuit.queue_cell(*id, &mut self.outbox, now);
            }
        }
        self.outbox.fill(batch, size);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        let id = frame.circuit;
        if frame.kind == Kind::Cell {
            self.throughput.count_cell();
        }
        if frame.kind == Kind::Close && frame.flag() {
            self.shared.guards.lock().refused(now);
            if let Some(circuit) = self.circuits.get(&id) {
                self.slots.refused(&circuit.path, now);
            }
        }
        match (frame.kind, self.circuits.get_mut(&id)) {
            (Kind::Close, _) if id == NO_CIRCUIT => return Err(LinkError::Refused),
            (Kind::Mode, _) => {
                if frame.body == OPENS_WITH_RELIEF && self.awaits_opening.is_some() {
                    self.run_relief(now);
                }
                self.begin_opening(now);
            }
            (Kind::Roster, _) => self.roster.take(frame.body)?,
            (kind, Some(circuit)) => {
                if circuit.handle_frame(frame, &mut self.outbox, now).is_err() {
                    self.close(id, now, true);
                }
                if kind != Kind::Cell {
                    self.run_spares(now);
                }
            }
            // It crossed a `Close` on the way.
            (_, None) => {}
        }
        Ok(())
    }

    fn handle_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        self.unjudged_bytes += count;
        self.throughput.count_bytes(count);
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
            self.throughput = Throughput::new(self.shared.lane, Instant::now());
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
        let round_trip = timing::round_trip_through(self.shared.lane, self.round_trip);
        let (due_at, patience) = (self.liveness.due_at(), guards.link_patience.limit(round_trip));
        // Bytes behind a lost packet show that the guard still sends.
        let is_sending = now >= due_at + patience / 2 && stream.has_unread_bytes();
        let patience = if is_sending { timing::patience(self.shared.lane).end } else { patience };
        let (overdue_at, silent_at) = (due_at + patience / 2, due_at + patience);
        let leave_at = if now >= overdue_at { guards.overdue(&self.guard, now) } else { None };
        let circuits = self.circuits_as(guards.role(&self.guard));
        guards.report(&self.guard, LinkHealth { silent: now >= silent_at, circuits }, now);
        [overdue_at, silent_at].into_iter().chain(leave_at).filter(|at| *at > now).min()
    }
}
