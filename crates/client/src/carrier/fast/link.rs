//! The client's end of a fast link: key circuits that last as long as it does, and feed circuits
//! that come and go by the timetable.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use shelf_net::{
    circuit::window::round_trip_max,
    fast_start::{FEED_LANE, OPENING, Tier},
    host::Stream,
    lane::{Direction, Lane},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{CircuitId, Frame, Kind, NO_CIRCUIT},
    },
};
use tokio::time::Instant;

use super::{
    FastStart,
    line::LineMonitor,
    outcomes::FeedOutcomes,
    timetable::{self, FeedPaths},
};
use crate::carrier::{
    Shared,
    circuit::Circuit,
    paths::{self, Guard, Path},
    patience::Patience,
    pipe::CircuitRole,
    slots::Slots,
    timing::{self, BUILD_AHEAD, DEAD_AFTER, LINE_PAUSE, OVERTAKE_AFTER},
};

/// Each key circuit has two spares.
const PATHS_PER_KEY_CIRCUIT: usize = 3;
/// So many running feed circuits share one spare.
const TURNS_PER_SPARE: usize = 4;

pub struct FastLink<'a> {
    shared: Arc<Shared>,
    guard: Guard,
    grant: FastStart,
    opened_at: Instant,
    outbox: Outbox,
    line: LineMonitor,
    patience: Patience,
    circuits: BTreeMap<CircuitId, (Circuit, Duty)>,
    last_id: CircuitId,
    key_slots: Slots,
    /// Since when a built key circuit has waited for that of an earlier path.
    overtaken_at: Option<Instant>,
    /// The generation of the roster that the paths are from.
    drawn_for: Option<u64>,
    feed_paths: &'a mut FeedPaths,
    /// The timetable's turns that have begun or soon will, and that have no circuit yet.
    turns: VecDeque<Range<Instant>>,
    next_turn: u32,
    feeds_built: u32,
    outcomes: &'a mut FeedOutcomes,
    batches: u32,
    /// What has come of the guard's batches since the circuits were last judged.
    unjudged_bytes: usize,
}

/// What a circuit is built for.
#[derive(Clone, PartialEq)]
enum Duty {
    Keys,
    FeedSpare { built_by: Instant },
    Feed { until: Instant },
}

impl<'a> FastLink<'a> {
    pub fn new(
        shared: Arc<Shared>,
        guard: Guard,
        grant: FastStart,
        feed_paths: &'a mut FeedPaths,
        outcomes: &'a mut FeedOutcomes,
    ) -> Self {
        let now = Instant::now();
        Self {
            shared,
            guard,
            grant,
            opened_at: now,
            outbox: Outbox::default(),
            line: LineMonitor::new(grant.tier),
            patience: Patience::new(grant.tier.key_lane(), now),
            circuits: BTreeMap::new(),
            last_id: NO_CIRCUIT,
            key_slots: Slots::default(),
            overtaken_at: None,
            drawn_for: None,
            feed_paths,
            turns: VecDeque::new(),
            next_turn: 0,
            feeds_built: 0,
            outcomes,
            batches: 0,
            unjudged_bytes: 0,
        }
    }

    /// The tier for the next link.
    pub fn tier_that_fits(&self) -> Option<Tier> {
        self.line.tier_that_fits()
    }

    /// A client that has been away gets the roster only after this link has begun.
    fn draw_paths(&mut self, now: Instant) {
        let Shared { secret, directory, host, .. } = &*self.shared;
        let generation = Some(directory.generation());
        if std::mem::replace(&mut self.drawn_for, generation) == generation {
            return;
        }
        let day = paths::day(secret, host.unix_time());
        self.feed_paths.draw(secret, &directory.current(), &self.guard, day);
        self.key_slots.set_paths(self.feed_paths.key_paths.clone(), now);
    }

    fn key_circuits(&self) -> impl Iterator<Item = (CircuitId, &Circuit)> {
        let keys = self.circuits.iter().filter(|(_, (_, duty))| *duty == Duty::Keys);
        keys.map(|(id, (circuit, _))| (*id, circuit))
    }

    fn build(&mut self, path: Path, lane: Lane, duty: Duty) {
        // A fast start ends long before the numbers do.
        self.last_id += 1;
        let circuit = Circuit::create(path, lane, self.last_id, &[lane as u8], &mut self.outbox);
        self.circuits.insert(self.last_id, (circuit, duty));
    }

    fn build_key_circuits(&mut self, now: Instant) {
        let tier = self.grant.tier;
        while self.key_circuits().count() < self.key_circuits_kept() {
            let is_free = |path| self.key_circuits().all(|(_, circuit)| circuit.path != path);
            let due = self.key_slots.iter().find(|it| it.retry_at <= now && is_free(it.path));
            let Some(slot) = due else { return };
            self.build(slot.path, tier.key_lane(), Duty::Keys);
        }
    }

    /// Keeps a circuit ready for each turn that is about to begin, and a few more. So a path that
    /// cannot be built costs no turn.
    fn build_feed_circuits(&mut self, now: Instant) {
        let tier = self.grant.tier;
        loop {
            let span = timetable::span(tier, self.next_turn);
            let span = self.opened_at + span.start..self.opened_at + span.end;
            if span.start > now + BUILD_AHEAD || span.start + BUILD_AHEAD > self.grant.ends_at {
                break;
            }
            self.next_turn += 1;
            self.turns.push_back(span);
        }
        let extra = tier.feed_circuits().div_ceil(TURNS_PER_SPARE);
        // The link has room for half as many handshakes again as its turns need.
        while self.count(|duty| matches!(duty, Duty::FeedSpare { .. })) < self.turns.len() + extra
            && self.feeds_built < self.next_turn * 3 / 2
            && let Some(path) = self.feed_paths.next()
        {
            self.feeds_built += 1;
            self.build(path, FEED_LANE, Duty::FeedSpare { built_by: now + BUILD_AHEAD });
        }
    }

    fn count(&self, test: impl Fn(&Duty) -> bool) -> usize {
        self.circuits.values().filter(|(_, duty)| test(duty)).count()
    }

    /// Ends the feed circuits whose time is up, and runs whatever is built and due.
    fn run_circuits(&mut self, now: Instant) {
        self.close_where(
            now,
            false,
            |_, duty| matches!(duty, Duty::Feed { until } if *until <= now),
        );
        // Turns that no circuit was ready for are not made up.
        self.turns.retain(|turn| now + timing::round_trip(FEED_LANE) < turn.end);
        let (guard, ends_at) = (self.guard.contact.id, self.grant.ends_at);
        let role =
            if self.outcomes.look_steered() { CircuitRole::Unused } else { CircuitRole::Feed };
        for (id, (circuit, duty)) in &mut self.circuits {
            let Duty::FeedSpare { built_by } = *duty else { continue };
            // In the order of their paths, so that only a fault changes which turn each gets.
            if !circuit.is_spare() && now < built_by {
                break;
            }
            if circuit.is_spare()
                && let Some(turn) = self.turns.pop_front_if(|turn| turn.start <= now)
            {
                *duty = Duty::Feed { until: turn.end.min(ends_at) };
                circuit.run(&self.shared, guard, role, Some(turn.end.min(ends_at)), now);
                self.outbox.push(Kind::Run, *id, &[]);
            }
        }
        while let Some(id) = self.next_key_circuit(now) {
            let (circuit, _) = self.circuits.get_mut(&id).expect("it was just found");
            circuit.run(&self.shared, guard, CircuitRole::Keys, Some(ends_at), now);
            self.outbox.push(Kind::Run, id, &[]);
        }
    }

    /// The spare to run, if a key circuit is missing. It prefers a courier that has none yet.
    ///
    /// Otherwise they go in the order of their paths. Which handshake ends first is up to the
    /// relays' ticks, so a later path goes first only when an earlier one is well behind it.
    fn next_key_circuit(&mut self, now: Instant) -> Option<CircuitId> {
        let running = || self.key_circuits().filter(|(_, it)| it.is_running());
        let is_twin =
            |spare: &Circuit| running().any(|(_, it)| it.path.courier == spare.path.courier);
        let best = |fits: fn(&Circuit) -> bool| {
            let fitting = self.key_circuits().filter(|(_, it)| fits(it));
            fitting.min_by_key(|(_, it)| is_twin(it)).map(|(id, _)| id)
        };
        let is_missing = running().count() < self.grant.tier.key_circuits();
        let next = best(|it| !it.is_sending() && !it.is_stuck());
        let Some(spare) = best(Circuit::is_spare).filter(|_| is_missing) else {
            self.overtaken_at = None;
            return None;
        };
        let is_due =
            next == Some(spare) || now - *self.overtaken_at.get_or_insert(now) >= OVERTAKE_AFTER;
        is_due.then_some(spare)
    }

    /// Whether no key circuit brings cells, and as many paths as it tries at once have failed.
    fn lacks_paths(&self) -> bool {
        self.key_circuits().all(|(_, circuit)| !circuit.is_serving())
            && self.key_slots.iter().filter(|slot| slot.failures > 0).count()
                >= self.key_slots.iter().count().min(self.key_circuits_kept())
    }

    fn key_circuits_kept(&self) -> usize {
        PATHS_PER_KEY_CIRCUIT * self.grant.tier.key_circuits()
    }

    /// Ages the circuits by the guard's batches that have come, so that none is blamed for the
    /// guard's silence, and closes those that have failed.
    fn judge_circuits(&mut self, now: Instant) {
        let (beat, lane) = (self.grant.tier.beat(Direction::Down), self.grant.tier.key_lane());
        let batches = self.unjudged_bytes / beat.bytes;
        if batches == 0 {
            return;
        }
        self.unjudged_bytes %= beat.bytes;
        let (time, uplink_free) = (beat.tick * batches as u32, self.outbox.bulk_bytes() == 0);
        let gaps = self.circuits.values_mut().map(|(circuit, _)| circuit.age(time, uplink_free));
        self.patience.observe(gaps.max().unwrap_or_default(), now);
        let round_trips = self.circuits.values().filter_map(|(circuit, _)| circuit.round_trip());
        let patience = self.patience.limit(round_trips.min().unwrap_or(round_trip_max(lane)));
        let has_spare = self.key_circuits().any(|(_, circuit)| circuit.is_spare());
        self.close_where(now, true, |circuit, duty| match duty {
            Duty::Keys => circuit.has_failed(round_trip_max(lane), patience, has_spare),
            // Nothing takes its place, so there is less hurry.
            Duty::FeedSpare { .. } | Duty::Feed { .. } => {
                circuit.has_failed(round_trip_max(lane), 2 * patience, true)
            }
        });
    }

    fn close_where(&mut self, now: Instant, failed: bool, test: impl Fn(&Circuit, &Duty) -> bool) {
        let chosen = self.circuits.iter().filter(|(_, (circuit, duty))| test(circuit, duty));
        for id in Vec::from_iter(chosen.map(|(id, _)| *id)) {
            self.close(id, now, failed);
        }
    }

    fn close(&mut self, id: CircuitId, now: Instant, failed: bool) {
        let Some((circuit, duty)) = self.circuits.remove(&id) else { return };
        self.outbox.push_by_kind(Kind::Close, id, &[&[0]]);
        if duty != Duty::Keys {
            return self.outcomes.note(failed || !circuit.has_served());
        }
        self.key_slots.closed(&circuit, failed, now);
    }
}

impl Endpoint for FastLink<'_> {
    fn cell_bytes_max(&self) -> usize {
        self.grant.tier.cell_bytes_max(Direction::Down)
    }

    fn interval(&self) -> Duration {
        self.grant.tier.key_lane().tick()
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        None
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        self.line.tick();
        if self.line.is_too_slow() {
            return Err(LinkError::Unused);
        }
        if silence >= DEAD_AFTER {
            return Err(LinkError::Silent);
        }
        self.draw_paths(now);
        self.run_circuits(now);
        self.build_key_circuits(now);
        self.build_feed_circuits(now);
        self.shared.fast.lock().lacks_paths = self.lacks_paths();
        Ok(())
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let tier = self.grant.tier;
        self.line.sent_batch();
        self.batches += 1;
        for (id, (circuit, _)) in &mut self.circuits {
            // Circuits with a longer tick than the link's take turns.
            let every = tier.key_lane().ticks_in(circuit.lane.tick());
            if (self.batches + u32::from(*id)).is_multiple_of(every) {
                circuit.queue_cell(*id, &mut self.outbox, now);
            }
        }
        let is_opening = now - self.opened_at < OPENING;
        let beat = if is_opening { tier.opening_beat() } else { tier.beat(Direction::Up) };
        self.outbox.fill(batch, beat.bytes);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        let id = frame.circuit;
        if id == NO_CIRCUIT {
            return Err(LinkError::Refused);
        }
        // A frame for an unknown circuit crossed a `Close` on the way.
        if let Some((circuit, _)) = self.circuits.get_mut(&id)
            && circuit.handle_frame(frame, &mut self.outbox, now).is_err()
        {
            self.close(id, now, true);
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
        self.judge_circuits(now);
        self.run_circuits(now);
        None
    }
}
