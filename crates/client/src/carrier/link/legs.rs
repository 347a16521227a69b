//! The legs of one link, and what every kind of link does with them.

mod resume;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::Rng;
use shelf_circuit::BEAT;
use shelf_net::{
    identity::ServerId,
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    link::{
        Outbox,
        frame::{CircuitId, Frame, Kind, NO_CIRCUIT},
        schedule::Schedule,
    },
    time::Instant,
};

pub use self::resume::Handover;
use super::{
    circuit::{Circuit, Wish},
    slots::Slots,
};
use crate::carrier::{
    Shared,
    couriers::Couriers,
    paths::{self, Guard, Path},
    pipe::CircuitRole,
    timing::{self, DISTRUST_DELAY},
};

/// Below this much slack in a batch, a handshake takes one cell's place.
const HANDSHAKE_ROOM_MIN: usize = 128;
/// A middle with the bandwidth for fewer legs is often full by chance.
const ROOMY_LEGS: u64 = 40;

/// The legs on a guard's paths: some that run, and spares.
pub struct Legs {
    pub circuits: BTreeMap<CircuitId, Circuit>,
    pub slots: Slots,
    /// Those of a visit's paths that it keeps for when all others have failed.
    fallbacks: Vec<Path>,
    shared: Arc<Shared>,
    guard: Guard,
    /// The guard that a visit's paths were drawn for. It stays when they go on through another.
    first_guard: Guard,
    /// That of its link as it opened, which legs are built on.
    lane: Lane,
    /// That of the tails that they order.
    step: Lane,
    last_id: CircuitId,
    /// The roster's generation and the day that its paths were drawn for.
    drawn_for: Option<(u64, u64)>,
    batches: usize,
    couriers: Couriers,
    /// Until then a spare takes over at once. Otherwise a leg waits for the beat.
    hurries_until: Instant,
    /// When a visit first orders standbys. Sooner, their couriers would see just when it began.
    standbys_at: Option<Instant>,
}

impl Legs {
    pub fn new(shared: Arc<Shared>, guard: Guard, lane: Lane) -> Self {
        let (circuits, slots, fallbacks, couriers, drawn_for, batches) = Default::default();
        Self {
            circuits,
            slots,
            fallbacks,
            shared,
            guard,
            first_guard: guard,
            lane,
            step: lane,
            last_id: NO_CIRCUIT,
            drawn_for,
            batches,
            couriers,
            hurries_until: Instant::now(),
            standbys_at: (!lane.is_spare()).then(Instant::now),
        }
    }

    /// Takes today's paths from the roster if either is new, and closes legs that use a server
    /// that has left it.
    pub fn draw(&mut self, outbox: &mut Outbox, now: Instant) {
        let Shared { secret, directory, host, .. } = &*self.shared;
        let (generation, day) = (directory.generation(), paths::day(secret, host.unix_time()));
        if self.drawn_for.replace((generation, day)) == Some((generation, day)) {
            return;
        }
        let roster = directory.current();
        let today = if self.lane.is_spare() {
            self.fallbacks = paths::fallbacks(secret, &roster, &self.guard, day);
            let own = paths::of_moved_visit(secret, &roster, &self.first_guard, &self.guard, day);
            self.fallbacks.retain(|path| !own.contains(path));
            [own, self.fallbacks.clone()].concat()
        } else if self.lane == Lane::Field {
            paths::of_field(secret, &roster, &self.guard, day)
        } else {
            paths::paths(secret, &roster, &self.guard, day)
        };
        self.couriers.draw(&self.shared, (&self.guard, self.lane), day, &today);
        for path in &today {
            // A leg is still good if only its path's first courier has changed.
            let is_free = self.count(|it| it.path == *path) == 0;
            let mut stale = self.circuits.values_mut().filter(|it| !today.contains(&it.path));
            if let Some(circuit) = stale.find(|it| is_free && it.path.has_leg_of(path)) {
                circuit.path = *path;
            }
        }
        self.slots.set_paths(today, now);
        self.close_where(outbox, now, false, |circuit| {
            let relays = circuit.path.usher.into_iter().chain([circuit.path.middle]);
            circuit.couriers().chain(relays).any(|id| roster.admitted(&id).is_none())
        });
    }

    pub fn count(&self, test: impl Fn(&Circuit) -> bool) -> usize {
        self.circuits.values().filter(|circuit| test(circuit)).count()
    }

    /// A fallback waits until every other path has failed, and not all for lack of room. Later paths
    /// are drawn for a rush, so they may have none when the first is merely dead (B5611).
    pub fn may_build(&self, path: &Path, now: Instant) -> bool {
        let is_own = |path: &Path| !self.fallbacks.contains(path);
        let own = || self.slots.iter().filter(|it| is_own(&it.path));
        is_own(path)
            || self.count(|it| it.is_running() && it.path.has_leg_of(path)) > 0
            || own().all(|it| it.failures > 0)
                && (own().any(|it| it.full_until <= now) || own().next().is_none())
                && self.count(|it| is_own(&it.path) && (it.is_built() || it.is_running())) == 0
    }

    pub fn build(&mut self, path: Path, outbox: &mut Outbox) {
        let mut ids = (1..=CircuitId::MAX).map(|step| self.last_id.wrapping_add(step));
        let id = ids.find(|id| *id != NO_CIRCUIT && !self.circuits.contains_key(id));
        let (id, hops) = (id.expect("it has few legs"), (self.guard.contact.id, path));
        let mut circuit = Circuit::create(&self.shared, hops, self.lane, id, outbox);
        circuit.step_down(self.step, Instant::now());
        self.circuits.insert(id, circuit);
        self.last_id = id;
    }

    /// Has every leg change to tails on `lane`, unless theirs are no larger.
    pub fn step_down(&mut self, lane: Lane, now: Instant) {
        if lane.down_rate() < self.step.down_rate() {
            self.step = lane;
            self.circuits.values_mut().for_each(|it| it.step_down(lane, now));
        }
    }

    /// Notes that tails have just been lost, here or on another link.
    pub fn hurry(&mut self, now: Instant) {
        self.hurries_until = now + timing::take_over_within(self.lane);
    }

    pub fn is_in_a_hurry(&self, now: Instant) -> bool {
        now < self.hurries_until
    }

    /// The best leg to put to work now.
    pub fn best_ready(&self, now: Instant) -> Option<CircuitId> {
        let ready = self.circuits.iter().filter(|(_, it)| it.is_built() && self.may_run(&it.path));
        ready.min_by_key(|(_, it)| self.objections(it, now)).map(|(id, _)| *id)
    }

    /// A visit's running legs share an usher and a middle. Two that were seen together would
    /// tell a guard which of its clients it is.
    pub fn may_run(&self, path: &Path) -> bool {
        !self.lane.is_spare() || self.count(|it| it.is_running() && !it.path.has_leg_of(path)) == 0
    }

    /// What speaks against running `circuit`, weightiest first.
    fn objections(&self, circuit: &Circuit, now: Instant) -> impl Ord + use<> {
        let path = circuit.standby_path().unwrap_or(circuit.path);
        let has_courier = !self.lane.is_spare() || circuit.is_spare();
        let shares_middle = self.count(|it| it.is_running() && it.path.middle == path.middle);
        let has_partner = self.count(|it| it.is_usable() && it.path.has_leg_of(&path)) > 1;
        (
            self.is_in_a_hurry(now) && !circuit.is_spare(),
            self.slots.was_full(&circuit.path, now),
            has_courier && self.couriers.was_lost(&path.courier, now),
            has_courier && self.taken(NO_CIRCUIT).contains(&path.courier),
            has_courier && self.couriers.is_distrusted(&path.courier, now),
            self.lane.is_spare() && !has_partner,
            shares_middle,
            (!self.lane.is_spare()).then(|| self.shared.pipes.sharing(&path)),
        )
    }

    /// The couriers of the running legs other than `own`.
    fn taken(&self, own: CircuitId) -> Vec<ServerId> {
        let others = self.circuits.iter().filter(|(id, it)| **id != own && it.is_running());
        others.flat_map(|(_, it)| it.couriers()).collect()
    }

    /// Puts a leg that is built to work.
    pub fn run(&mut self, id: CircuitId, role: CircuitRole, outbox: &mut Outbox, now: Instant) {
        let taken = self.taken(id);
        let Some(circuit) = self.circuits.get_mut(&id) else { return };
        if now < self.hurries_until && circuit.is_spare() {
            return circuit.take_over(role, outbox, now);
        }
        let wish = if role == CircuitRole::LongLived { Wish::First } else { Wish::Round };
        let courier = self.couriers.choose(&self.shared, &circuit.path, wish, &taken, now);
        let life = self.lane.turn();
        circuit.run(role, (courier.unwrap_or(circuit.path.courier), life), outbox, now);
    }

    /// Orders the tails that are due. A leg whose path is no longer drawn gives way instead.
    /// Standbys wait until the link `has_room` for their handshakes.
    pub fn order_tails(&mut self, has_room: bool, outbox: &mut Outbox, now: Instant) {
        self.circuits.values_mut().for_each(|circuit| self.couriers.learn(circuit, now));
        let misplaced = self.circuits.iter().filter(|(id, it)| self.is_misplaced(**id, it, now));
        let misplaced = Vec::from_iter(misplaced.map(|(id, _)| *id));
        if self.standbys_at.is_none()
            && let Some(first) = self.circuits.values().find(|it| it.is_serving())
        {
            let path = Path { courier: first.path.middle, ..first.path };
            let share = paths::share(&self.shared.secret, &self.guard.contact.id, &path);
            self.standbys_at = Some(now + BEAT.mul_f64(share));
        }
        let are_due = self.is_in_a_hurry(now) || self.standbys_at.is_some_and(|at| at <= now);
        let mut wanted = Vec::new();
        for (id, circuit) in &mut self.circuits {
            if misplaced.contains(id) {
                // The delay is random, so that the middle cannot time the lie that was its cause.
                let delay =
                    circuit.liar().map(|_| self.shared.host.rng().random_range(DISTRUST_DELAY));
                circuit.leave_tail(delay.unwrap_or_default(), now);
            }
            let has_room = has_room || outbox.bulk_bytes() == 0 && wanted.is_empty();
            if circuit.is_running() || has_room && are_due {
                wanted.extend(circuit.wants(now).map(|want| (*id, want)));
            }
        }
        for (id, (start, wish, life)) in wanted {
            let taken = if self.circuits[&id].is_running() { self.taken(id) } else { Vec::new() };
            let circuit = self.circuits.get_mut(&id).expect("it was just found");
            match self.couriers.choose(&self.shared, &circuit.path, wish, &taken, now) {
                Some(courier) => circuit.order(start, (courier, life), outbox),
                None if circuit.is_running()
                    && !circuit.is_between_tails()
                    && circuit.is_serving() => {}
                None => self.close(id, outbox, now, false),
            }
        }
    }

    /// Whether a leg should not wait for its tail's end to go to another courier: its own is
    /// distrusted, or keeps the link from publishing. That takes two, and one that can store.
    fn is_misplaced(&self, id: CircuitId, circuit: &Circuit, now: Instant) -> bool {
        let (Some(courier), couriers) = (circuit.courier(), &self.couriers) else { return false };
        let has_other = |fits: &dyn Fn(&ServerId) -> bool| {
            let taken = self.taken(id);
            couriers.has_any(&circuit.path, now, |it| !taken.contains(it) && fits(it))
        };
        let is_sound =
            |it: &ServerId| !couriers.was_lost(it, now) && !couriers.is_distrusted(it, now);
        let is_twin = || self.count(|it| it.is_running() && it.courier() == Some(courier)) > 1;
        match circuit.role() {
            Some(CircuitRole::ShortLived) if is_twin() => has_other(&|_| true),
            Some(CircuitRole::LongLived) if !self.shared.can_store(&courier) => {
                has_other(&|it| is_sound(it) && self.shared.can_store(it))
            }
            _ => couriers.is_distrusted(&courier, now) && has_other(&is_sound),
        }
    }

    /// Ages the legs by `time`. Returns the longest silence that has just ended.
    pub fn age(&mut self, time: Duration, outbox: &Outbox) -> Duration {
        let uplink_free = outbox.bulk_bytes() == 0;
        self.circuits.values_mut().map(|it| it.age(time, uplink_free)).max().unwrap_or_default()
    }

    /// Closes the legs that have failed. One whose next tail has not come gives way to a spare.
    pub fn judge(
        &mut self,
        link: &Schedule,
        patience: Duration,
        outbox: &mut Outbox,
        now: Instant,
    ) {
        let spares = self.count(|it| it.is_spare() && self.may_run(&it.path));
        // Those of a visit's other middles help only when its own is lost. Even one that has yet to
        // get a standby is quicker than waiting to be sure of that.
        let is_other = |it: &Circuit| it.is_built() && !self.may_run(&it.path);
        let has_other = self.count(is_other) > 0;
        // Where middles are full too, or tiny, a spare might not get the place that a leg has.
        let is_tight = self.count(Circuit::lacked_room) > 0 && {
            let (roster, least) =
                (self.shared.directory.current(), self.lane.middle_rate() * ROOMY_LEGS);
            let is_roomy = |it: &Circuit| {
                roster.admitted(&it.path.middle).is_some_and(|it| it.bandwidth >= least)
            };
            self.count(|it| it.is_spare() && is_roomy(it) && !self.slots.was_full(&it.path, now))
                == 0
        };
        let timeout = timing::handshake_timeout(link);
        let stays = |it: &Circuit| is_tight && it.lacked_room();
        self.close_where(outbox, now, true, |it| {
            let has_spare = (spares > 0 || has_other && !it.pulse.is_leg_alive()) && !stays(it);
            it.has_failed(timeout, patience, has_spare)
        });
        let stranded = self.circuits.values_mut().filter(|it| it.is_between_tails() && !stays(it));
        if stranded.take(spares).map(|circuit| circuit.drain(outbox, now)).count() > 0 {
            self.hurry(now);
        }
    }

    /// Makes the link's next batch, with a cell for each running leg.
    pub fn fill(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        now: Instant,
        batch: &mut Vec<u8>,
    ) {
        let size = schedule.beat(Direction::Up).bytes;
        let slack = schedule.spare_bytes(Direction::Up);
        // A new circuit's first cells carry the errands that its forerunner took with it.
        let is_starting = self.count(|it| it.courier().is_some() && !it.pulse.has_served()) > 0
            && self.count(Circuit::is_spare) > 0;
        let crowded = outbox.bulk_bytes() > 0
            && !is_starting
            && slack < HANDSHAKE_ROOM_MIN
            && self.count(Circuit::is_running) == CIRCUITS_PER_LINK;
        self.batches += 1;
        let resting = crowded.then_some(self.batches % CIRCUITS_PER_LINK);
        let running = self.circuits.values_mut().filter(|circuit| circuit.is_sending());
        for (index, circuit) in running.enumerate() {
            if resting != Some(index) {
                circuit.queue_cell(outbox, now);
            }
        }
        outbox.fill(batch, size);
    }

    /// Says whether the frame was a cell from a courier.
    pub fn handle_frame(&mut self, frame: Frame<'_>, outbox: &mut Outbox, now: Instant) -> bool {
        // A frame for an unknown circuit crossed a `Close` on the way.
        let Some(circuit) = self.circuits.get_mut(&frame.circuit) else { return false };
        if frame.kind == Kind::Close && frame.flag() {
            self.slots.refused(&circuit.path, now);
        }
        let id = frame.circuit;
        // An usher that no longer has the leg may well take a new one.
        let blame = !circuit.is_resuming();
        circuit.handle_frame(frame, outbox, now).unwrap_or_else(|_| {
            self.close(id, outbox, now, blame);
            false
        })
    }

    pub fn close_where(
        &mut self,
        outbox: &mut Outbox,
        now: Instant,
        blame: bool,
        mut test: impl FnMut(&mut Circuit) -> bool,
    ) {
        let closing = self.circuits.iter_mut().filter_map(|(id, it)| test(it).then_some(*id));
        for id in Vec::from_iter(closing) {
            self.close(id, outbox, now, blame);
        }
    }

    fn close(&mut self, id: CircuitId, outbox: &mut Outbox, now: Instant, blame: bool) {
        let Some(mut circuit) = self.circuits.remove(&id) else { return };
        if circuit.is_running() {
            shelf_net::trace!("leg {id} is closed");
        }
        outbox.push_by_kind(Kind::Close, id, &[&[0]]);
        self.couriers.learn(&mut circuit, now);
        self.slots.closed(&circuit, blame, now);
        if circuit.is_serving() {
            self.hurry(now);
        }
    }
}
