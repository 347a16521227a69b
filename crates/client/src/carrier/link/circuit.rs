//! One of a link's legs: built, kept as a spare with a standby tail, then run until it fails.
//!
//! It gives each tail a pipe, and says when to order the next. It is judged by its cells alone,
//! which are the same busy or idle.

mod resume;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use rand::Rng;
use shelf_circuit::{
    BEAT, Broken, DRAIN, Leg,
    leg::Event,
    message::{Loss, Start, TailId},
    tether::Tether,
    usher::Approach,
};
use shelf_net::{
    identity::ServerId,
    lane::Lane,
    link::{
        Outbox,
        frame::{CircuitId, Frame, Kind},
        schedule::relief_time,
    },
    time::Instant,
    trace,
};

use super::pulse::Pulse;
use crate::carrier::{
    Shared,
    paths::{self, Path},
    pipe::{CircuitRole, PipeEnd},
    timing::{self, KEPT_FOR},
};

/// A leg is given up when so many of its tails in a row are lost before they bring a cell.
const LOSSES_MAX: u32 = 3;

/// One leg, in whichever stage.
pub struct Circuit {
    pub path: Path,
    /// That of the tails that it orders.
    pub lane: Lane,
    pub pulse: Pulse,
    id: CircuitId,
    guard: ServerId,
    shared: Arc<Shared>,
    leg: Leg,
    /// On a path with an usher, until the middle has answered.
    approach: Option<Box<Approach>>,
    /// On such a path, once the usher has answered.
    tether: Option<Tether>,
    /// For how long, in a new link's batches, it has waited for its usher to resume it.
    resuming_for: Option<Duration>,
    made_at: Instant,
    tails: BTreeMap<TailId, Tail>,
    /// The standby that is built, and when to order a fresh one.
    standby: Option<(TailId, Instant)>,
    running: Option<Running>,
    losses: Vec<(ServerId, Loss)>,
    losses_in_a_row: u32,
    last_loss: Option<Loss>,
    cell: Vec<u8>,
}

struct Tail {
    lane: Lane,
    courier: ServerId,
    life: Duration,
    start: Start,
    is_built: bool,
    /// From when errands go to it.
    pipe: Option<PipeEnd>,
    /// About how many cells it will still bring, from when it is ending until its pipe is told.
    cells_left: Option<u32>,
    /// Cells that its successor has brought since its own last.
    overtaken_by: u32,
}

struct Running {
    role: CircuitRole,
    /// The tail that errands go to, and since when.
    current: Option<(TailId, Instant)>,
    /// The courier of the latest such tail.
    courier: Option<ServerId>,
    /// And of the one before.
    courier_before: Option<ServerId>,
    /// When a long-lived circuit with long tails next changes its courier.
    moves_at: Instant,
    /// From when its tails are long. `None` once they are.
    settles_at: Option<Instant>,
    /// When to leave the current tail, if its courier is not to be kept.
    leaves_at: Option<Instant>,
    is_draining: bool,
    /// Whether the tail that errands went to has been lost.
    is_cut: bool,
}

/// What a leg wants of its next tail's courier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// The first on its path's list that works.
    First,
    /// The one that has waited longest. A client whose couriers all withhold a file cannot react
    /// without showing that it wants one, so its tails go round, busy or idle.
    Round,
    Keep(ServerId),
    /// The next after this one.
    Move(ServerId),
}

impl Circuit {
    pub fn create(
        shared: &Arc<Shared>,
        (guard, path): (ServerId, Path),
        lane: Lane,
        id: CircuitId,
        outbox: &mut Outbox,
    ) -> Self {
        let (leg, share) = Leg::create(path.middle.0, lane.shape(), shared.host.random());
        let mut request = [&path.middle.as_bytes()[..], &share].concat();
        let approach =
            path.usher.map(|it| Box::new(Approach::start(it.0, lane as u8, &mut request)));
        outbox.push_by_kind(Kind::Create, id, &[&request]);
        Self {
            path,
            lane,
            pulse: Pulse::new(lane),
            id,
            guard,
            shared: shared.clone(),
            leg,
            approach,
            tether: None,
            resuming_for: None,
            made_at: Instant::now(),
            tails: BTreeMap::new(),
            standby: None,
            running: None,
            losses: Vec::new(),
            losses_in_a_row: 0,
            last_loss: None,
            cell: Vec::new(),
        }
    }

    /// Whether it could run, and get a tail on the next beat.
    pub fn is_built(&self) -> bool {
        self.leg.is_built() && self.running.is_none() && !self.pulse.is_stalled
    }

    /// Whether it could take over from a lost tail at once.
    pub fn is_spare(&self) -> bool {
        self.is_built() && self.standby.is_some()
    }

    /// Whether it waits for a handshake before it is a spare.
    pub fn is_being_built(&self) -> bool {
        self.running.is_none() && self.standby.is_none()
    }

    /// Whether it is likely to be a spare sooner than it would get a tail on a beat.
    pub fn expects_standby(&self) -> bool {
        self.is_being_built()
            && self.losses_in_a_row == 0
            && self.pulse.silence() < timing::standby_within(self.lane)
    }

    /// Whether a hop is silent now: a relay says so, or a handshake is overdue on an empty link.
    pub fn is_stuck(&self) -> bool {
        self.pulse.is_stalled || self.is_being_built() && self.pulse.is_overdue()
    }

    /// Whether not even its usher has answered.
    pub fn awaits_usher(&self) -> bool {
        self.approach.is_some() && self.tether.is_none()
    }

    /// Whether it sends cells.
    pub fn is_sending(&self) -> bool {
        self.running.as_ref().is_some_and(|running| !running.is_draining)
    }

    /// Whether it is one of those that its link always keeps running.
    pub fn is_running(&self) -> bool {
        self.role().is_some_and(|role| role != CircuitRole::Relief)
    }

    /// What it is for, while it sends cells.
    pub fn role(&self) -> Option<CircuitRole> {
        self.running.as_ref().filter(|it| !it.is_draining).map(|it| it.role)
    }

    pub fn is_draining(&self) -> bool {
        self.running.is_some() && !self.is_sending()
    }

    pub fn is_usable(&self) -> bool {
        self.is_spare() || self.is_running()
    }

    /// Whether it runs, and its tails have brought cells.
    pub fn is_serving(&self) -> bool {
        self.is_running() && self.pulse.has_served()
    }

    /// Whether it has had a tail for errands, and now has none.
    pub fn is_between_tails(&self) -> bool {
        let has_had_one = self.running.as_ref().is_some_and(|it| it.courier.is_some());
        self.is_running() && has_had_one && self.current().is_none()
    }

    /// Stands for the shortest round trip to its couriers.
    pub fn round_trip(&self) -> Option<Duration> {
        self.leg.round_trip().map(|leg| leg + (leg - self.lane.tick()) / 2)
    }

    /// The couriers that it has, or has ordered tails to.
    pub fn couriers(&self) -> impl Iterator<Item = ServerId> {
        let is_over =
            |id: &TailId, tail: &Tail| tail.pipe.is_some() && self.current_id() != Some(*id);
        self.tails.iter().filter(move |(id, tail)| !is_over(id, tail)).map(|(_, tail)| tail.courier)
    }

    /// The path that it would take if it took over now.
    pub fn standby_path(&self) -> Option<Path> {
        Some(Path { courier: self.tails.get(&self.standby?.0)?.courier, ..self.path })
    }

    /// Its courier, if that is distrusted.
    pub fn liar(&self) -> Option<ServerId> {
        let tail = self.current()?;
        tail.pipe.as_ref()?.is_distrusted().then_some(tail.courier)
    }

    /// The couriers that have failed it since the last call.
    pub fn take_losses(&mut self) -> Vec<(ServerId, Loss)> {
        std::mem::take(&mut self.losses)
    }

    /// Whether it has worked, and has now lost a courier. That says nothing against its path.
    pub fn was_let_down(&self) -> bool {
        let is_cut = self.running.as_ref().is_some_and(|running| running.is_cut);
        is_cut && self.pulse.has_served() && self.losses_in_a_row < LOSSES_MAX
    }

    /// Whether the last tail that it lost was refused for lack of room.
    pub fn lacked_room(&self) -> bool {
        self.last_loss == Some(Loss::NoRoom)
    }

    /// Whether such a refusal is among the losses that have not been taken yet.
    pub fn has_just_lacked_room(&self) -> bool {
        self.losses.iter().any(|(_, loss)| *loss == Loss::NoRoom)
    }

    fn current_id(&self) -> Option<TailId> {
        Some(self.running.as_ref()?.current?.0)
    }

    fn current(&self) -> Option<&Tail> {
        self.tails.get(&self.current_id()?)
    }

    /// Starts its cells on its standby, in place of a tail that has just been lost.
    pub fn take_over(&mut self, role: CircuitRole, outbox: &mut Outbox, now: Instant) {
        let standby = self.standby.map(|(tail, _)| tail);
        self.drop_standbys(standby, outbox);
        self.start(role, standby, outbox, now);
        standby.into_iter().for_each(|tail| self.begin(tail, now));
    }

    /// Starts its cells, and orders a first tail to `courier`, which begins on a beat as all do.
    pub fn run(
        &mut self,
        role: CircuitRole,
        tail: (ServerId, Range<Duration>),
        outbox: &mut Outbox,
        now: Instant,
    ) {
        self.drop_standbys(None, outbox);
        self.order(Start::Next, tail, outbox);
        self.start(role, None, outbox, now);
    }

    fn start(
        &mut self,
        role: CircuitRole,
        tail: Option<TailId>,
        outbox: &mut Outbox,
        now: Instant,
    ) {
        // By then the leg has earned a long tail, and the courier cannot tell when it began.
        let long = self.lane.long_turn().end;
        self.running = Some(Running {
            role,
            current: None,
            courier: None,
            courier_before: None,
            moves_at: now,
            settles_at: Some(now + self.shared.host.rng().random_range(long / 2..long * 3 / 4)),
            leaves_at: None,
            is_draining: false,
            is_cut: false,
        });
        trace!("leg {} runs on standby {tail:?}", self.id);
        self.standby = None;
        self.pulse.restart();
        self.leg.run(tail);
        let lane = tail.and_then(|id| self.tails.get(&id)).map_or(self.lane, |it| it.lane);
        let step = [lane as u8];
        outbox.push(Kind::Run, self.id, &[if lane.is_spare() { &step } else { &[] }]);
    }

    /// Has smaller tails, on `lane`, take the place of its present ones.
    pub fn step_down(&mut self, lane: Lane, now: Instant) {
        self.lane = lane;
        self.leg.step_down(lane.shape());
        // Not at once, since its handshake would hold up the orders of the legs that run.
        self.standby
            .iter_mut()
            .for_each(|(_, renew_at)| *renew_at = now + timing::RENEW_AFTER_STEP);
    }

    /// Drops a standby from before a step, which a link on `lane` has no room for.
    pub fn drop_standby_above(&mut self, lane: Lane, outbox: &mut Outbox) {
        let is_large = |tail: &Tail| tail.lane.down_rate() > lane.down_rate();
        if self.running.is_none() && self.tails.values().any(is_large) {
            let kept = self.tails.iter().find(|(_, it)| !is_large(it)).map(|(id, _)| *id);
            self.standby.take_if(|(id, _)| Some(*id) != kept);
            self.drop_standbys(kept, outbox);
        }
    }

    /// The courier that errands go to.
    pub fn courier(&self) -> Option<ServerId> {
        self.current().map(|tail| tail.courier)
    }

    /// Has another tail take the place of the current one, on the first beat that it can after `delay`.
    pub fn leave_tail(&mut self, delay: Duration, now: Instant) {
        self.running
            .iter_mut()
            .for_each(|running| _ = running.leaves_at.get_or_insert(now + delay));
    }

    /// The tail to order now, if any: when it begins, its courier, and the range of its life.
    pub fn wants(&mut self, now: Instant) -> Option<(Start, Wish, Range<Duration>)> {
        let (lane, shared) = (self.lane, &self.shared);
        let is_ordered = |start: Option<Start>| {
            let waiting = self.tails.values().filter(|it| it.pipe.is_none());
            let mut waiting = waiting.filter(|it| it.start != Start::Standby || !it.is_built);
            waiting.any(|it| start.is_none_or(|start| it.start == start))
        };
        let Some(running) = &mut self.running else {
            let is_due = self.standby.is_none_or(|(_, renew_at)| renew_at <= now);
            let is_due = is_due && self.leg.is_built() && !is_ordered(None);
            return is_due.then_some((Start::Standby, Wish::First, lane.turn()));
        };
        if running.is_draining || running.role == CircuitRole::Relief {
            return None;
        }
        let is_long_lived = running.role == CircuitRole::LongLived;
        let current = running.current.and_then(|(id, since)| Some((self.tails.get(&id)?, since)));
        let mut start = if running.is_cut { Start::Soon } else { Start::Next };
        if let Some((tail, since)) = current {
            if running.leaves_at.is_some_and(|at| at <= now) || tail.lane != lane {
                start = Start::Soon;
            } else if now < since + timing::order_after(lane, tail.life) {
                // A tail's first cells carry the errands that its forerunner took with it.
                return None;
            }
        }
        if is_ordered((start == Start::Soon).then_some(start)) {
            return None;
        }
        let begins_at =
            current.filter(|_| start == Start::Next).map_or(now, |(it, since)| since + it.life);
        let settles = is_long_lived && running.settles_at.take_if(|at| *at <= begins_at).is_some();
        let wish = match running.courier {
            // One failure has cost a beat already, so it goes back to what worked.
            Some(courier) if self.last_loss.is_some() && current.is_none() => {
                Wish::Keep(running.courier_before.filter(|_| running.is_cut).unwrap_or(courier))
            }
            Some(courier) if lane.is_spare() => Wish::Move(courier),
            _ if !is_long_lived => Wish::Round,
            None => Wish::First,
            // A courier that had one tail after another could tell the first and the last of them.
            Some(courier) if running.settles_at.is_some() => {
                running.courier_before.map_or(Wish::Move(courier), Wish::Keep)
            }
            Some(courier) if begins_at < running.moves_at && !settles => Wish::Keep(courier),
            Some(courier) => {
                running.moves_at = begins_at + shared.host.rng().random_range(KEPT_FOR);
                Wish::Move(courier)
            }
        };
        Some((
            start,
            wish,
            if running.settles_at.is_some() { lane.turn() } else { lane.long_turn() },
        ))
    }

    /// Orders a tail to a courier, with a life from a range.
    pub fn order(
        &mut self,
        start: Start,
        (courier, life): (ServerId, Range<Duration>),
        outbox: &mut Outbox,
    ) {
        let beats = |span: Duration| span.div_duration_f64(BEAT) as u16;
        let beats = self.shared.host.rng().random_range(beats(life.start)..=beats(life.end));
        let (tail, note) = self.leg.order(courier.0, start, beats);
        let life = BEAT * beats.into();
        self.tails.insert(
            tail,
            Tail {
                lane: self.lane,
                courier,
                life,
                start,
                is_built: false,
                pipe: None,
                cells_left: None,
                overtaken_by: 0,
            },
        );
        note.iter().for_each(|note| self.send_note(note, outbox));
        self.pulse.ordered(self.running.is_some());
    }

    fn drop_standbys(&mut self, kept: Option<TailId>, outbox: &mut Outbox) {
        for (tail, _) in Vec::from_iter(self.tails.extract_if(.., |tail, _| Some(*tail) != kept)) {
            let note = self.leg.drop_tail(tail);
            note.iter().for_each(|note| self.send_note(note, outbox));
        }
    }

    fn begin(&mut self, id: TailId, now: Instant) {
        let (Some(running), Some(tail)) = (&mut self.running, self.tails.get_mut(&id)) else {
            return;
        };
        let (role, hops) = (running.role, [self.guard, self.path.middle, tail.courier]);
        let life = match role {
            CircuitRole::Relief => relief_time(self.lane),
            _ => tail.life,
        };
        let leg_trip = self.leg.round_trip().filter(|_| tail.start != Start::Standby);
        let wait = leg_trip.map_or(Duration::ZERO, |trip| trip + self.lane.shape().head_start());
        tail.pipe =
            Some(PipeEnd::open(self.shared.clone(), hops, tail.lane, role, now + wait..now + life));
        running.current = Some((id, now));
        running.courier_before = running.courier.replace(tail.courier);
        running.leaves_at = None;
        self.pulse.await_tail(wait);
    }

    /// Has the dispatcher move an ending tail's reads. The next tail's pipe must be open by then, or
    /// the other leg may get them all (B3622).
    fn hand_over(&mut self) {
        for tail in self.tails.values_mut() {
            if let Some((cells, pipe)) = tail.cells_left.take().zip(tail.pipe.as_ref()) {
                pipe.drain(cells);
            }
        }
    }

    fn lose(&mut self, id: TailId, loss: Loss) {
        let Some(tail) = self.tails.remove(&id) else { return };
        trace!("leg {} gives up tail {id}", self.id);
        self.losses.push((tail.courier, loss));
        (self.losses_in_a_row, self.last_loss) = (self.losses_in_a_row + 1, Some(loss));
        self.standby.take_if(|(standby, _)| *standby == id);
        if let Some(running) = &mut self.running {
            running.is_cut |= running.current.take_if(|(current, _)| *current == id).is_some();
        }
    }

    /// Notes a cell of `id`. An ending tail whose last cells stay away would hold their reads for seconds.
    fn give_up_overtaken(&mut self, id: TailId) {
        let (lane, is_current) = (self.lane, self.current_id() == Some(id));
        self.tails.retain(|other, tail| {
            let is_behind = is_current && *other != id && tail.pipe.is_some();
            tail.overtaken_by = if is_behind { tail.overtaken_by + 1 } else { 0 };
            !is_behind || tail.overtaken_by <= lane.ticks_in(timing::patience(lane).start).max(2)
        });
    }

    /// Whether it is a relief whose time is up.
    pub fn is_relieved(&self, now: Instant) -> bool {
        let relief = self.running.as_ref().filter(|_| self.role() == Some(CircuitRole::Relief));
        let life = relief_time(self.lane);
        relief.is_some_and(|it| it.current.is_none_or(|(_, since)| now >= since + life))
    }

    /// Ends the leg once the cells on their way have come. They fill the link until the next leg's
    /// begin. A standby stops at once, since its courier knows that it began off the beat anyway.
    pub fn drain(&mut self, outbox: &mut Outbox, now: Instant) {
        if let Some(id) = self.current_id() {
            self.leg.drop_tail(id);
            self.make_cell(true, outbox, now);
            let cells = self.leg.in_flight() * 3 / 2;
            self.tails.get(&id).and_then(|it| it.pipe.as_ref()).inspect(|pipe| pipe.drain(cells));
        }
        if let Some(running) = &mut self.running {
            (running.is_draining, running.current) = (true, None);
            outbox.push(Kind::Close, self.id, &[DRAIN]);
        }
    }

    /// Counts `time` of the guard's batches. Returns the silence that a cell in them ended, if any.
    pub fn age(&mut self, time: Duration, uplink_free: bool) -> Duration {
        if let Some(waited) = &mut self.resuming_for {
            *waited += time;
            return Duration::ZERO;
        }
        match self.running {
            Some(_) => self.pulse.age_running(
                time,
                uplink_free,
                self.tails.values().any(|it| it.pipe.is_some()),
            ),
            None => {
                let is_idle = self.lane.is_spare() && self.leg.is_built() && self.tails.is_empty();
                self.pulse.age_building(time, uplink_free, self.standby.is_none() && !is_idle)
            }
        }
    }

    /// Whether to close it. `patience` is for how long its cells may be missing.
    pub fn has_failed(
        &mut self,
        handshake_timeout: Duration,
        patience: Duration,
        has_spare: bool,
    ) -> bool {
        if let Some(waited) = self.resuming_for {
            return waited > timing::resume_timeout(self.lane, has_spare);
        }
        let Some(running) = &self.running else {
            return self.losses_in_a_row >= LOSSES_MAX || self.pulse.silence() > handshake_timeout;
        };
        if running.is_draining {
            return self.pulse.silence() > patience;
        }
        // A visit's tail is not worth waiting for: the other one can take its errands.
        let is_cheap = self.lane.is_spare() && self.pulse.is_leg_alive();
        let mut has_stopped = self.pulse.has_stopped(patience, has_spare || is_cheap);
        // The middle's cells still come, so this is the courier's doing.
        if let Some(id) = self.current_id().filter(|_| has_stopped && self.pulse.is_leg_alive()) {
            self.lose(id, Loss::Failed);
            self.pulse.forgive();
            has_stopped = false;
        }
        let is_cut = self.running.as_ref().is_some_and(|running| running.is_cut);
        let life = self.current().map_or(Duration::ZERO, |tail| tail.life);
        has_stopped
            || is_cut && has_spare
            || self.losses_in_a_row >= LOSSES_MAX
            || self.pulse.is_kept_waiting(life)
    }

    pub fn queue_cell(&mut self, outbox: &mut Outbox, now: Instant) {
        if let Some(running) = self.running.as_ref().filter(|it| !it.is_draining) {
            let is_late_at = running
                .current
                .zip(self.current())
                .map(|((_, at), it)| at + timing::urgent_after(self.lane, it.life));
            // A standby's first cells must start it, and carry the errands that were lost.
            let is_stepping =
                self.pulse.has_served() && self.current().is_some_and(|it| it.lane != self.lane);
            self.make_cell(is_stepping || is_late_at.is_none_or(|at| now >= at), outbox, now);
        }
    }

    fn make_cell(&mut self, urgent: bool, outbox: &mut Outbox, now: Instant) {
        let pipe = self.current_id().and_then(|id| self.tails.get(&id)?.pipe.as_ref());
        let mut has_errands = false;
        let fill = |cell: &mut _, size| has_errands = pipe.is_some_and(|it| it.fill(cell, size));
        if self.leg.make_cell(now - self.made_at, urgent, &mut self.cell, fill) {
            if let Some(tail) = self.current_id().filter(|_| has_errands) {
                trace!("asks {}.{tail} {}", self.id, trace::name(&self.cell));
            }
            outbox.push(Kind::Cell, self.id, &[&self.cell]);
        }
    }

    /// Says whether the frame was a cell from a courier.
    pub fn handle_frame(
        &mut self,
        frame: Frame<'_>,
        outbox: &mut Outbox,
        now: Instant,
    ) -> Result<bool, Broken> {
        let mut is_from_courier = false;
        if let (Kind::Note, Some(tether)) = (frame.kind, &mut self.tether) {
            tether.received();
        }
        match frame.kind {
            Kind::Resume => self.handle_resumed(frame.body, outbox)?,
            Kind::Stalled => self.pulse.is_stalled = frame.flag(),
            Kind::Created => {
                match &mut self.approach {
                    Some(it) => {
                        let (note, tether) = it.handle_created(frame.body)?;
                        self.tether = Some(tether);
                        self.send_note(&note, outbox);
                    }
                    None => self.leg.handle_created(frame.body)?,
                }
                self.pulse.answered();
            }
            Kind::Note if self.approach.is_some() => {
                self.leg.handle_created(self.approach.take().ok_or(Broken)?.finish(frame.body)?)?;
                self.pulse.answered();
            }
            Kind::Note => {
                let event = self.leg.handle_note(frame.body)?;
                event.into_iter().for_each(|event| self.handle_event(event, outbox, now));
            }
            Kind::Cell => {
                let name = trace::name(frame.body);
                for event in self.leg.handle_cell(now - self.made_at, frame.body)? {
                    self.trace_event(name, &event);
                    is_from_courier |= matches!(event, Event::Cell { .. });
                    self.handle_event(event, outbox, now);
                }
                self.hand_over();
                self.pulse.count_cell(is_from_courier);
            }
            _ => return Err(Broken),
        }
        Ok(is_from_courier)
    }

    fn handle_event(&mut self, event: Event<'_>, outbox: &mut Outbox, now: Instant) {
        match event {
            Event::Built(id) => {
                self.tails.get_mut(&id).into_iter().for_each(|tail| tail.is_built = true);
                if self.running.is_none() {
                    let term = timing::standby_term(self.lane, self.standby.is_some());
                    let share = paths::share(&self.shared.secret, &self.guard, &self.path);
                    let term = term.start + (term.end - term.start).mul_f64(share);
                    let is_large = self.tails.get(&id).is_some_and(|it| it.lane != self.lane);
                    self.standby = Some((id, if is_large { now } else { now + term }));
                    self.losses_in_a_row = 0;
                    self.drop_standbys(Some(id), outbox);
                }
            }
            Event::Lost(id, Loss::Replaced) | Event::Ended(id) => drop(self.tails.remove(&id)),
            Event::Lost(id, loss) => self.lose(id, loss),
            Event::Cell { tail, fragments, after_gap } => {
                let pipe = self.tails.get_mut(&tail).and_then(|tail| tail.pipe.as_mut());
                pipe.into_iter().for_each(|pipe| pipe.deliver(fragments, after_gap));
                self.give_up_overtaken(tail);
                if self.current_id() == Some(tail) {
                    self.pulse.tail_served();
                    (self.losses_in_a_row, self.last_loss) = (0, None);
                }
            }
            Event::Ending(id, cells) => {
                // The wait for the next tail begins only now, however early it was ordered.
                self.pulse.ordered(true);
                let current =
                    self.running.as_mut().and_then(|it| it.current.take_if(|it| it.0 == id));
                if let Some(tail) = self.tails.get_mut(&id).filter(|_| current.is_some()) {
                    tail.cells_left = Some(cells);
                }
            }
            Event::Began(id) => {
                self.running.iter_mut().for_each(|running| running.is_cut = false);
                self.begin(id, now);
            }
        }
    }

    /// Notes what the cell of this `name` has brought a visit, unless that is only cover.
    fn trace_event(&self, name: u64, event: &Event<'_>) {
        match event {
            _ if !self.lane.is_spare() => {}
            Event::Cell { fragments: [0, 0, ..], .. } => {}
            Event::Cell { tail, .. } => trace!("answers {}.{tail} {name}", self.id),
            _ => trace!("leg {} {event:?}", self.id),
        }
    }
}
