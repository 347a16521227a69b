//! One leg and its tails at their middle: gives an [`Anchor`] its links, its room and its clock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_circuit::{
    Anchor, DRAIN, Time,
    anchor::Action,
    message::{Loss, Order, TailId},
};
use shelf_net::{
    host::{Host, Pool},
    identity::ServerId,
    lane::Lane,
    link::frame::{Frame, Kind},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::{
    Relay,
    admission::Share,
    backlog::Backlog,
    bandwidth::Grant,
    meter::Meter,
    port::{End, Outlet, Passage, Port, RunningSlot},
};

/// Cells for a client that has gone quiet give way this much sooner than those that wait for a link.
const YIELDS_BY: usize = 4;

/// A middle's time. The date is read once, so that no step of it moves the beat of some legs only.
#[derive(Clone, Copy)]
pub struct Clock {
    started: Instant,
    date: Duration,
}

pub struct Junction {
    clock: Clock,
    state: Mutex<State>,
    /// Wakes its task, which keeps the anchor's deadlines.
    alarm: Notify,
}

struct State {
    anchor: Anchor,
    /// `None` once the leg has ended.
    back: Option<Outlet>,
    /// The leg's room on that link, and how far ahead of its rate it is.
    running: Option<(RunningSlot, Meter)>,
    /// The step that its room and its grant are for.
    lane: Lane,
    /// For the leg and its tails together.
    grant: Option<Grant>,
    /// Whether it is to be listed as a second leg, once it runs.
    is_second: bool,
    tails: BTreeMap<TailId, (Outlet, Option<RunningSlot>)>,
    backlog: Backlog,
    /// When the task will wake by itself.
    wakes_at: Option<Time>,
}

impl Clock {
    pub fn start(host: &Host) -> Self {
        Self { started: Instant::now(), date: host.unix_time() }
    }

    fn time(self, now: Instant) -> Time {
        self.date + now.saturating_duration_since(self.started)
    }

    fn instant(self, time: Time) -> Instant {
        self.started + time.saturating_sub(self.date)
    }
}

impl Junction {
    /// Answers a guard's `Create` with this middle's half of the handshake.
    pub fn create(relay: &Arc<Relay>, port: &Arc<Port>, frame: Frame<'_>) {
        let Some((back, place)) = port.accept(relay, frame.circuit) else { return };
        let (node, shape) = (&relay.node, port.lane.shape());
        let Ok((mut anchor, reply)) =
            Anchor::answer(&node.identity, shape, frame.body, node.host.random())
        else {
            return back.close(End::Broken);
        };
        anchor.allow_steps(port.lane.steps_in_place().skip(1).map(Lane::shape));
        back.send(Kind::Created, &reply);
        let state = State {
            anchor,
            back: Some(back),
            running: None,
            lane: port.lane,
            grant: None,
            is_second: false,
            tails: BTreeMap::new(),
            backlog: relay.admission.backlog.for_link(),
            wakes_at: None,
        };
        let this = Arc::new(Self { clock: relay.clock, state: state.into(), alarm: Notify::new() });
        port.insert(frame.circuit, Passage::Leg(this.clone()));
        node.host.spawn(Pool::Paced, this.keep_time(relay.clone(), place));
    }

    async fn keep_time(self: Arc<Self>, relay: Arc<Relay>, _place: Share) {
        loop {
            let (wakes_at, is_finished) = self.with(Instant::now(), |state, time| {
                state.anchor.advance(time);
                while let Some(Order { tail, lane, courier, share, .. }) =
                    state.anchor.poll_order(time)
                {
                    // The number may be that of a tail that has just ended.
                    state.act(self.clock.instant(time), time);
                    let port =
                        Lane::from_byte(lane).and_then(|it| relay.onward(ServerId(courier), it));
                    match port.and_then(|port| port.allocate(Passage::Tail(self.clone(), tail))) {
                        Some(onward) => {
                            onward.send(Kind::Create, &share);
                            state.tails.insert(tail, (onward, None));
                        }
                        None => state.anchor.tail_ended(time, tail, Loss::Failed),
                    }
                }
                state.wakes_at = state.anchor.deadline();
                (state.wakes_at, state.anchor.is_finished())
            });
            match wakes_at.map(|time| self.clock.instant(time)) {
                _ if is_finished => return,
                Some(at) => tokio::select! {
                    biased;
                    () = self.alarm.notified() => {}
                    () = sleep_until(at) => {}
                },
                None => self.alarm.notified().await,
            }
        }
    }

    /// Handles a frame from the guard.
    pub fn forward(self: &Arc<Self>, relay: &Relay, lane: Lane, now: Instant, frame: Frame<'_>) {
        while frame.kind == Kind::Rank
            && frame.flag()
            && !relay.has_room(lane, lane.middle_rate())
            && let Some(other) = relay.second_legs.take_newest(lane)
        {
            other.with(now, |state, time| state.end_leg(time, End::NoRoom));
        }
        self.with(now, |state, time| {
            state
                .try_forward(self, relay, now, time, frame)
                .unwrap_or_else(|end| state.end_leg(time, end));
            if state.running.is_some() && std::mem::take(&mut state.is_second) {
                relay.second_legs.add(lane, self);
            }
        });
    }

    /// Handles a frame from the courier of `tail`.
    pub fn backward(&self, tail: TailId, now: Instant, frame: Frame<'_>) {
        self.with(now, |State { anchor, .. }, time| {
            let is_sound = match frame.kind {
                Kind::Cell => anchor.handle_tail_cell(time, tail, frame.body).is_ok(),
                Kind::Created => anchor.handle_built(time, tail, frame.body).is_ok(),
                _ => false,
            };
            if !is_sound {
                let is_full = frame.kind == Kind::Close && frame.flag();
                anchor.tail_ended(time, tail, if is_full { Loss::NoRoom } else { Loss::Failed });
            }
        });
    }

    pub fn prefetch(&self) {
        self.state.try_lock().inspect(|it| shelf_net::link::prefetch(it.anchor.tails_memory()));
    }

    /// Queues the cells that are due to go up `tail`, and says when its link should ask again.
    pub fn fill_slots(&self, tail: TailId, now: Instant) -> Option<Instant> {
        self.with(now, |state, time| {
            while let Some(cell) = state.anchor.poll_slot(time, tail)
                && let Some((onward, _)) = state.tails.get(&tail)
            {
                onward.send_cell(now, Duration::ZERO, onward.port.lane, &cell);
            }
            state.anchor.next_slot(tail).map(|time| self.clock.instant(time))
        })
    }

    /// Queues the leg's cell if it is due, and says when its link should ask again.
    pub fn tick_down(&self, now: Instant) -> Option<Instant> {
        self.with(now, |state, time| state.anchor.tick_down(time).map(|at| self.clock.instant(at)))
    }

    pub fn report_stall(&self, tail: TailId, stalled: bool) {
        self.with(Instant::now(), |state, _| state.anchor.handle_stall(tail, stalled));
    }

    /// The link to the guard has ended.
    pub fn leg_ended(&self) {
        self.with(Instant::now(), |state, time| state.end_leg(time, End::Broken));
    }

    /// The link to the courier of `tail` has ended.
    pub fn tail_ended(&self, tail: TailId) {
        self.with(Instant::now(), |state, time| state.anchor.tail_ended(time, tail, Loss::Failed));
    }

    /// Ends the leg and all of its tails at once.
    pub fn give_up_room(&self) {
        self.with(Instant::now(), |state, time| {
            state.end_leg(time, End::NoRoom);
            state.anchor.abort();
        });
    }

    /// Runs `change`, and then sends whatever has come of it.
    fn with<T>(&self, now: Instant, change: impl FnOnce(&mut State, Time) -> T) -> T {
        let state = &mut *self.state.lock();
        let result = change(state, self.clock.time(now));
        state.act(now, self.clock.time(now));
        let held = state.anchor.held_bytes();
        state.backlog.set(held);
        if held > 0 && !state.backlog.has_room(held * YIELDS_BY + state.backlog.kept_for_links(), 1)
        {
            state.anchor.shed();
        }
        let is_sooner = |at| state.wakes_at.is_none_or(|wakes_at| at < wakes_at);
        if state.anchor.is_finished() || state.anchor.deadline().is_some_and(is_sooner) {
            self.alarm.notify_one();
        }
        result
    }
}

impl State {
    fn try_forward(
        &mut self,
        junction: &Arc<Junction>,
        relay: &Relay,
        now: Instant,
        time: Time,
        frame: Frame<'_>,
    ) -> Result<(), End> {
        let back = self.back.as_ref().ok_or(End::Broken)?;
        let port = &back.port;
        match (frame.kind, &self.grant) {
            (Kind::Note, _) => self.anchor.handle_note(time, frame.body)?,
            (Kind::Rank, None) => self.is_second = port.lane.is_fast() && !frame.flag(),
            (Kind::Run, None) => {
                self.lane = port.lane.step_named(frame.body).ok_or(End::Broken)?;
                self.anchor.run_on(self.lane as u8)?;
                let grant = self.grant.insert(relay.reserve(self.lane, self.lane.middle_rate())?);
                grant.pays_for(&relay.node.host, junction, Junction::give_up_room);
                let ticks_down = port.lane.shape().ticks_down;
                let mut slot = if ticks_down { back.open() } else { port.add_running(self.lane) };
                slot.set_lane(self.lane);
                self.running = Some((slot, Meter::new(now)));
            }
            (Kind::Cell, Some(_)) => self.anchor.handle_cell(time, frame.body)?,
            (Kind::Close, Some(_)) if frame.body == DRAIN => self.anchor.drain_leg(time),
            _ => return Err(End::Broken),
        }
        Ok(())
    }

    /// Its tails go on, unless a client that is still there needs their room.
    fn end_leg(&mut self, time: Time, end: End) {
        let Some(back) = self.back.take() else { return };
        back.close(end);
        self.running = None;
        self.grant.iter_mut().for_each(Grant::give_way);
        self.anchor.leg_ended(time);
    }

    /// Gives back the room that the leg no longer needs, if its cells have become smaller.
    fn follow_anchor(&mut self) {
        let Some(lane) = Lane::from_byte(self.anchor.lane()).filter(|it| *it != self.lane) else {
            return;
        };
        self.lane = lane;
        self.running.iter_mut().for_each(|(slot, _)| slot.set_lane(lane));
        self.grant.iter().filter_map(Grant::loan).for_each(|it| it.shrink_to(lane.middle_rate()));
    }

    fn act(&mut self, now: Instant, time: Time) {
        self.follow_anchor();
        while let Some(action) = self.anchor.poll_action() {
            let down = |kind, body: &[u8]| self.back.iter().for_each(|it| it.send(kind, body));
            let up = |tail, kind, body: &[u8]| {
                self.tails.get(&tail).into_iter().for_each(|(it, _)| it.send(kind, body));
            };
            match action {
                Action::Cell(cell) => {
                    if let (Some(back), Some((_, meter))) = (&self.back, &mut self.running) {
                        let lane = back.port.lane;
                        back.send_cell(now, meter.charge_cell(now, lane), lane, &cell);
                    }
                }
                Action::Note(note) => down(Kind::Note, &note),
                Action::Stalled(stalled) => down(Kind::Stalled, &[stalled.into()]),
                Action::CloseLeg => self.end_leg(time, End::Broken),
                Action::Open(tail) => {
                    if let Some((onward, slot)) = self.tails.get_mut(&tail) {
                        *slot = Some(onward.open());
                    }
                }
                Action::Run(tail) => up(tail, Kind::Run, &[]),
                Action::Skip(tail, cells) => up(tail, Kind::Skip, &[cells]),
                Action::Drain(tail, ticks) => {
                    up(tail, Kind::Close, &[DRAIN, &ticks.to_le_bytes()].concat());
                }
                Action::Close(tail) => {
                    self.tails.remove(&tail).inspect(|(onward, _)| onward.close(End::Broken));
                }
            }
        }
    }
}
