//! The client's end of a fast link: key legs on the usual paths, and feed legs. All their tails
//! are brief.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    fast_start::{KEY_LIFE, OPENING, Tier},
    host::Stream,
    lane::Direction,
    link::{
        Endpoint, LinkError, Outbox,
        frame::{CircuitId, Frame, Kind, NO_CIRCUIT},
    },
};
use tokio::time::Instant;

use super::{
    FastStart,
    feed_legs::{FeedLegs, FeedRecord},
    line::LineMonitor,
};
use crate::carrier::{
    Shared,
    broadcast::BroadcastIntake,
    circuit::Circuit,
    legs::Legs,
    paths::{self, Guard},
    patience::Patience,
    pipe::CircuitRole,
    timing::{DEAD_AFTER, LINE_PAUSE, OVERTAKE_AFTER},
};

/// Each key circuit has two spares.
const PATHS_PER_KEY_CIRCUIT: usize = 3;

pub struct FastLink<'a> {
    shared: Arc<Shared>,
    tier: Tier,
    opened_at: Instant,
    outbox: Outbox,
    line: LineMonitor,
    broadcast: BroadcastIntake,
    patience: Patience,
    keys: Legs,
    feeds: FeedLegs<'a>,
    /// A fast start ends long before the numbers do.
    last_id: CircuitId,
    /// Since when a built key leg has waited for that of an earlier path.
    overtaken_at: Option<Instant>,
    /// The generation of the roster that the paths are from.
    drawn_for: Option<u64>,
    batches: u32,
    /// What has come of the guard's batches since the circuits were last judged.
    unjudged_bytes: usize,
}

impl<'a> FastLink<'a> {
    pub fn new(
        shared: Arc<Shared>,
        guard: Guard,
        grant: FastStart,
        feeds: &'a mut FeedRecord,
    ) -> Self {
        let (tier, now) = (grant.tier, Instant::now());
        Self {
            broadcast: BroadcastIntake::new(&shared, guard.contact.id),
            keys: Legs::new(shared.clone(), guard, tier.key_lane(), Some(KEY_LIFE)),
            feeds: FeedLegs::new(shared.clone(), guard, tier, feeds),
            shared,
            tier,
            opened_at: now,
            outbox: Outbox::default(),
            line: LineMonitor::new(tier),
            patience: Patience::new(tier.key_lane(), now),
            last_id: NO_CIRCUIT,
            overtaken_at: None,
            drawn_for: None,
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
        if std::mem::replace(&mut self.drawn_for, generation) != generation {
            let day = paths::day(secret, host.unix_time());
            self.keys.draw(day, &mut self.outbox, now);
            self.feeds.draw(day, &mut self.outbox, now);
        }
    }

    fn build_key_legs(&mut self, now: Instant) {
        while self.keys.circuits.len() < self.key_legs_kept() {
            let is_free = |path| self.keys.count(|it| it.path == path) == 0;
            let due = self.keys.slots.iter().find(|it| it.retry_at <= now && is_free(it.path));
            let Some(path) = due.map(|slot| slot.path) else { return };
            self.last_id += 1;
            self.keys.build(path, (self.last_id, &[self.tier.key_lane() as u8]), &mut self.outbox);
        }
    }

    /// Puts key legs to work until the link runs its share, and orders the tails that are due.
    fn run_key_legs(&mut self, now: Instant) {
        while let Some(id) = self.next_key_leg(now) {
            self.keys.run(id, CircuitRole::Keys, &mut self.outbox, now);
        }
        self.keys.order_tails(true, &mut self.outbox, now);
    }

    /// The leg to run, if one is missing.
    ///
    /// At a start they go in the order of their paths. Which handshake ends first is up to the
    /// relays' ticks, so a later path goes first only when an earlier one is well behind it.
    fn next_key_leg(&mut self, now: Instant) -> Option<CircuitId> {
        let is_missing = self.keys.count(Circuit::is_running) < self.tier.key_circuits();
        let Some(best) = self.keys.best_ready(now).filter(|_| is_missing) else {
            self.overtaken_at = None;
            return None;
        };
        let first = |fits: fn(&Circuit) -> bool| {
            self.keys.circuits.iter().find(|(_, it)| fits(it)).map(|(id, _)| *id)
        };
        let built = first(Circuit::is_built);
        if self.keys.is_in_a_hurry(now) {
            return Some(best);
        }
        let is_due = built == first(|it| !it.is_sending() && !it.is_draining() && !it.is_stuck())
            || now - *self.overtaken_at.get_or_insert(now) >= OVERTAKE_AFTER;
        built.filter(|_| is_due)
    }

    /// Whether no key leg brings cells, and as many paths as it tries at once have failed.
    fn lacks_paths(&self) -> bool {
        self.keys.count(Circuit::is_serving) == 0
            && self.keys.slots.iter().filter(|slot| slot.failures > 0).count()
                >= self.keys.slots.iter().count().min(self.key_legs_kept())
    }

    fn key_legs_kept(&self) -> usize {
        PATHS_PER_KEY_CIRCUIT * self.tier.key_circuits()
    }

    /// Ages the legs by the guard's batches that have come, so that none is blamed for the
    /// guard's silence, and closes those that have failed.
    fn judge_legs(&mut self, now: Instant) {
        let beat = self.tier.beat(Direction::Down);
        let batches = self.unjudged_bytes / beat.bytes;
        if batches == 0 {
            return;
        }
        self.unjudged_bytes %= beat.bytes;
        let (time, longest) =
            (beat.tick * batches as u32, self.tier.key_lane().shape().round_trip_max());
        self.patience.observe(self.keys.age(time, &self.outbox), now);
        let round_trip = self.keys.circuits.values().filter_map(Circuit::round_trip).min();
        let patience = self.patience.limit(round_trip.unwrap_or(longest));
        self.keys.judge(longest, patience, &mut self.outbox, now);
        self.feeds.judge(time, &mut self.outbox, now);
    }
}

impl Endpoint for FastLink<'_> {
    fn cell_bytes_max(&self) -> usize {
        self.tier.cell_bytes_max(Direction::Down)
    }

    fn interval(&self) -> Duration {
        self.tier.key_lane().tick()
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
        self.run_key_legs(now);
        self.build_key_legs(now);
        let next_id = || {
            self.last_id += 1;
            self.last_id
        };
        self.feeds.tend(next_id, &mut self.outbox, now);
        self.shared.fast.lock().lacks_paths = self.lacks_paths();
        Ok(())
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let tier = self.tier;
        self.line.sent_batch();
        self.batches += 1;
        self.keys.circuits.values_mut().for_each(|it| it.queue_cell(&mut self.outbox, now));
        for (id, circuit) in self.feeds.circuits() {
            // Legs with a longer tick than the link's take turns.
            let every = tier.key_lane().ticks_in(circuit.lane.tick());
            if (self.batches + u32::from(*id)).is_multiple_of(every) {
                circuit.queue_cell(&mut self.outbox, now);
            }
        }
        let is_opening = now - self.opened_at < OPENING;
        let beat = if is_opening { tier.opening_beat() } else { tier.beat(Direction::Up) };
        self.outbox.fill(batch, beat.bytes);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        let id = frame.circuit;
        if frame.kind == Kind::Broadcast {
            self.broadcast.take(frame.body);
            return Ok(());
        }
        if id == NO_CIRCUIT {
            return Err(LinkError::Refused);
        }
        if self.keys.circuits.contains_key(&id) {
            self.keys.handle_frame(frame, &mut self.outbox, now);
        } else {
            self.feeds.handle_frame(frame, &mut self.outbox, now);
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
        self.run_key_legs(now);
        None
    }
}
