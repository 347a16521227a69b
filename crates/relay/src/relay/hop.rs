//! One leg at its guard or its usher: what comes in on one link goes out on the other.

mod resume;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_circuit::{
    CLIENT_GONE, DRAIN,
    message::HANDSHAKE_BYTES_MAX,
    onion::{REPLY_BYTES, SHARE_BYTES},
    tether::ANSWER_BYTES,
};
use shelf_net::{
    host::Pool,
    lane::{Direction, Lane},
    link::frame::{CircuitId, Frame, Kind},
    roster::House,
    wire,
};
use tokio::time::{Instant, sleep_until};

use super::{
    Relay,
    admission::Share,
    meter::Meter,
    pace::STALLED_AFTER,
    port::{End, Outlet, Passage, Port, RunningSlot},
    usher::Ushering,
};

/// How far ahead of its rate a circuit may get: a full window, and the trickle of a long stall.
const BURST_MAX: Duration = Duration::from_secs(5);
const BURST_TICKS: u32 = 15;
/// A note from the client is answered by two at most: its tail is built, and then lost.
const NOTES_PER_NOTE: u8 = 2;
/// Enough for a standby and its successor.
const NOTES_DUE_MAX: u8 = 2 * NOTES_PER_NOTE;
/// Where a client's own guard may take its leg: to an usher, or straight to a middle.
const AFTER_GUARD: &[House] = &[House::Guard, House::Middle];

pub struct Hop {
    lane: Lane,
    state: Mutex<State>,
}

struct State {
    /// At an usher it changes when the leg is resumed.
    back: Outlet,
    onward: Option<Outlet>,
    is_built: bool,
    /// Whether it has passed on a `Resume` that the usher has yet to answer.
    awaits_answer: bool,
    /// Notes that may still come back. More would crowd the client's link.
    notes_due: u8,
    running: Option<Running>,
    stall_reports: Meter,
    /// `None` once the circuit is closed.
    place: Option<Share>,
    usher: Option<Box<Ushering>>,
}

struct Running {
    /// Its step, which the size of the cells that come down shows.
    lane: Lane,
    /// `None` once it drains, when no more cells may go up.
    room: Option<[RunningSlot; 2]>,
    /// By direction.
    cells: [Meter; 2],
}

impl Running {
    /// Steps down, and says so, if `cell` has come down with the size of a lower step.
    fn follow_cell(&mut self, cell: &[u8]) -> bool {
        let mut lower = self.lane.steps_in_place().skip(1);
        let Some(lane) = lower.find(|it| it.cell_bytes(Direction::Down, 2) == cell.len()) else {
            return false;
        };
        self.lane = lane;
        self.room.iter_mut().flatten().for_each(|slot| slot.set_lane(lane));
        true
    }
}

impl Hop {
    /// Answers a client's `Create` by passing its share to the middle that it names.
    pub fn create(relay: &Arc<Relay>, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(hop) = Self::accept(relay, port, frame.circuit) else { return };
        let result = hop.connect(relay, frame.body, AFTER_GUARD, &mut hop.state.lock().onward);
        hop.settle(result);
    }

    /// Answers another guard's `Create` as an usher. The client's first note will name the middle.
    pub fn usher(relay: &Arc<Relay>, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(hop) = Self::accept(relay, port, frame.circuit) else { return };
        hop.settle(Ushering::answer(relay, port.lane, frame.body).map(|(usher, reply)| {
            relay.tethers.add(usher.tether.name(), &hop);
            let mut state = hop.state.lock();
            state.usher = Some(Box::new(usher));
            state.back.send(Kind::Created, &reply);
        }));
    }

    fn accept(relay: &Relay, port: &Arc<Port>, circuit: CircuitId) -> Option<Arc<Self>> {
        let (back, place) = port.accept(relay, circuit)?;
        let state = State {
            back,
            onward: None,
            is_built: false,
            awaits_answer: false,
            notes_due: 0,
            running: None,
            stall_reports: Meter::new(Instant::now()),
            place: Some(place),
            usher: None,
        };
        let hop = Arc::new(Self { lane: port.lane, state: Mutex::new(state) });
        port.insert(circuit, Passage::Hop(hop.clone()));
        Some(hop)
    }

    /// Handles a frame from the client, which has come on `port`.
    pub fn forward(self: &Arc<Self>, port: &Port, now: Instant, frame: Frame<'_>) {
        let result = self.try_forward(port, now, frame);
        self.settle(result);
    }

    /// Handles a frame from the middle.
    pub fn backward(self: &Arc<Self>, now: Instant, frame: Frame<'_>) {
        let result = self.try_backward(now, frame);
        self.settle(result);
    }

    pub fn prefetch(&self) {
        self.state.try_lock().inspect(|it| shelf_net::link::prefetch(&*it.back.port));
    }

    /// Tells the client that a link further on went silent, or came back.
    pub fn report_stall(&self, stalled: bool) {
        self.state.lock().report_stall(stalled);
    }

    pub fn close(&self, end: End) {
        let mut state = self.state.lock();
        if state.place.take().is_none() {
            return;
        }
        (state.running, state.usher) = (None, None);
        state.back.close(end);
        state.onward.take().inspect(|onward| onward.close(End::Broken));
    }

    /// Ends a leg that runs on a faster step than `lane`.
    pub fn keep_within(&self, lane: Lane) {
        let step = self.state.lock().running.as_ref().map(|it| it.lane);
        if step.is_some_and(|it| it.down_rate() > lane.down_rate()) {
            self.close(End::Broken);
        }
    }

    /// `request` is the next hop's id and a key share for it.
    fn connect(
        self: &Arc<Self>,
        relay: &Arc<Relay>,
        request: &[u8],
        houses: &[House],
        onward: &mut Option<Outlet>,
    ) -> Result<(), End> {
        let split = request.len().checked_sub(SHARE_BYTES).ok_or(End::Broken)?;
        let (next, share) = request.split_at(split);
        onward.insert(self.reach(relay, next, houses)?).send(Kind::Create, share);
        Ok(())
    }

    /// A new circuit on the link to the server whose id is `next`, which must be in one of `houses`.
    /// A leg that went from usher to usher would borrow its bandwidth any number of times.
    fn reach(
        self: &Arc<Self>,
        relay: &Arc<Relay>,
        next: &[u8],
        houses: &[House],
    ) -> Result<Outlet, End> {
        let next = wire::decode(next).map_err(|_| End::Broken)?;
        relay.house_of(&next).filter(|it| houses.contains(it)).ok_or(End::Broken)?;
        let port = relay.onward(next, self.lane).ok_or(End::Broken)?;
        port.allocate(Passage::Hop(self.clone())).ok_or(End::Broken)
    }

    fn try_forward(
        self: &Arc<Self>,
        port: &Port,
        now: Instant,
        frame: Frame<'_>,
    ) -> Result<(), End> {
        let State { back, onward, is_built, notes_due, running, usher, .. } =
            &mut *self.state.lock();
        if !back.is_on(port) {
            // The leg has just left that guard.
            return Ok(());
        }
        match (usher, frame.kind) {
            (Some(usher), Kind::Run) => usher.run(self, self.step_named(frame.body)?)?,
            (Some(usher), Kind::Close) if frame.body == CLIENT_GONE && running.is_none() => {
                self.await_client(usher);
                return Ok(());
            }
            (Some(usher), Kind::Note) => {
                usher.tether.received();
                usher.asked_at = now;
                if let Some(keys) = usher.keys.as_mut().filter(|_| onward.is_none()) {
                    return self.connect(
                        &usher.relay,
                        keys.open(frame.body)?,
                        &[House::Middle],
                        onward,
                    );
                }
            }
            _ => {}
        }
        let onward = onward.as_ref().filter(|_| *is_built).ok_or(End::Broken)?;
        match (frame.kind, running.as_mut()) {
            (Kind::Close, Some(running)) if frame.body == DRAIN => {
                // The next circuit needs its place now.
                running.room.take().inspect(|_| onward.send(Kind::Close, DRAIN));
            }
            (Kind::Cell, Some(running)) if running.room.is_some() => {
                let lead = self.check_cell(running, now, Direction::Up, frame.body)?;
                onward.send_cell(now, lead, self.lane, frame.body);
            }
            // The middle would end the whole link over a longer one.
            (Kind::Note, _) if frame.body.len() <= HANDSHAKE_BYTES_MAX => {
                *notes_due = NOTES_DUE_MAX.min(*notes_due + NOTES_PER_NOTE);
                onward.send(Kind::Note, frame.body);
            }
            (Kind::Rank, None) => onward.send(Kind::Rank, &[frame.flag().into()]),
            (Kind::Run, None) => {
                let lane = self.step_named(frame.body)?;
                onward.send(Kind::Run, frame.body);
                let slots = [back.port.add_running(lane), onward.port.add_running(lane)];
                *running = Some(Running { lane, room: Some(slots), cells: [Meter::new(now); 2] });
            }
            _ => return Err(End::Broken),
        }
        Ok(())
    }

    fn try_backward(self: &Arc<Self>, now: Instant, frame: Frame<'_>) -> Result<(), End> {
        let state = &mut *self.state.lock();
        match frame.kind {
            // An usher's keys are gone by then, and the middle's reply must not go back bare.
            _ if state.place.is_none() => {}
            Kind::Cell => {
                let running = state.running.as_mut().ok_or(End::Broken)?;
                if running.follow_cell(frame.body) {
                    state.usher.iter().for_each(|it| it.step_down(running.lane));
                }
                let lead = self.check_cell(running, now, Direction::Down, frame.body)?;
                state.back.send_cell(now, lead, self.lane, frame.body);
            }
            Kind::Created if !state.is_built && frame.body.len() == REPLY_BYTES => {
                state.is_built = true;
                match state.usher.as_mut().and_then(|it| it.keys.take()) {
                    Some(keys) => self.pass_note(state, now, keys.seal(frame.body)),
                    None => state.back.send(Kind::Created, frame.body),
                }
            }
            Kind::Resume if state.awaits_answer && frame.body.len() == ANSWER_BYTES => {
                state.awaits_answer = false;
                state.back.send(Kind::Resume, frame.body);
            }
            Kind::Note if state.notes_due > 0 && frame.body.len() <= HANDSHAKE_BYTES_MAX => {
                state.notes_due -= 1;
                self.pass_note(state, now, frame.body.to_vec());
            }
            Kind::Stalled => {
                // An honest middle sends two for each stall. More would crowd the client's link.
                if state.stall_reports.charge(now, STALLED_AFTER / 2) > BURST_MAX {
                    return Err(End::Broken);
                }
                state.report_stall(frame.flag());
            }
            Kind::Close if frame.flag() => return Err(End::NoRoom),
            _ => return Err(End::Broken),
        }
        Ok(())
    }

    fn pass_note(self: &Arc<Self>, state: &mut State, now: Instant, note: Vec<u8>) {
        let Some(usher) = &mut state.usher else { return state.back.send(Kind::Note, &note) };
        usher.notes.push(note);
        let (hop, due) = (self.clone(), usher.note_due(now));
        usher.relay.node.host.spawn(Pool::Paced, async move {
            sleep_until(due).await;
            // Another note's task may have woken first, and notes must keep their order.
            let State { back, usher: Some(usher), .. } = &mut *hop.state.lock() else { return };
            for note in std::mem::take(&mut usher.notes) {
                usher.tether.sent(&note);
                back.send(Kind::Note, &note);
            }
        });
    }

    fn step_named(&self, body: &[u8]) -> Result<Lane, End> {
        self.lane.step_named(body).ok_or(End::Broken)
    }

    /// Cells have their step's size, so that a length carries no mark, and one rate, so that no circuit
    /// takes room from the others on its link. Returns how far ahead of that rate the cell is.
    fn check_cell(
        &self,
        running: &mut Running,
        now: Instant,
        direction: Direction,
        cell: &[u8],
    ) -> Result<Duration, End> {
        let due_bytes = running.lane.cell_bytes(direction, 2);
        // Around a step, a cell that goes up may have the size from before or after it.
        let is_of_a_step =
            || self.lane.steps_in_place().any(|it| it.cell_bytes(direction, 2) == cell.len());
        let has_size = cell.len() == due_bytes || direction == Direction::Up && is_of_a_step();
        let meter = &mut running.cells[direction as usize];
        (due_bytes..cell.len())
            .step_by(due_bytes)
            .for_each(|_| _ = meter.charge_cell(now, self.lane));
        let lead = meter.charge_cell(now, self.lane);
        let is_sound = has_size && lead <= self.lane.longer_of(BURST_MAX, BURST_TICKS);
        is_sound.then_some(lead).ok_or(End::Broken)
    }

    fn settle(&self, result: Result<(), End>) {
        result.unwrap_or_else(|end| self.close(end));
    }
}

impl State {
    fn report_stall(&mut self, stalled: bool) {
        if let Some(usher) = &mut self.usher {
            usher.is_stalled = stalled;
        }
        self.back.send(Kind::Stalled, &[stalled.into()]);
    }
}
