//! One circuit at a guard or a middle: what comes in on one link goes out on the other.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use shelf_net::{
    circuit::{
        DRAIN,
        onion::{self, HANDSHAKE_BYTES_MAX, Layer, REPLY_BYTES, SHARE_BYTES, TAG_BYTES},
    },
    lane::{Direction, Lane},
    link::frame::{CircuitId, Frame, Kind},
    wire,
};
use tokio::time::Instant;

use super::{
    Relay,
    admission::Share,
    bandwidth::{Grant, Priority},
    meter::Meter,
    pace::STALLED_AFTER,
    port::{Port, RunningSlot},
};

/// How far ahead of its rate a circuit may get: a full window, and the trickle of a long stall.
const BURST_MAX: Duration = Duration::from_secs(5);
const BURST_TICKS: u32 = 15;
/// A lead of this many ticks is ordinary jitter. Cells beyond it yield to other circuits.
const LEAD_TICKS: u32 = 3;

pub struct Hop {
    /// That of its links, except that a fast link carries circuits of two lanes.
    pub lane: Lane,
    back: Leg,
    state: Mutex<State>,
}

struct Leg {
    port: Arc<Port>,
    circuit: CircuitId,
}

struct State {
    /// A middle's. A guard has none, since the client's link is already encrypted to it.
    layer: Option<Layer>,
    onward: Option<Leg>,
    /// Handshake replies that may still come back.
    replies_due: u8,
    extended: bool,
    running: Option<Running>,
    stall_reports: Meter,
    /// `None` once the circuit is closed.
    place: Option<Share>,
}

struct Running {
    room: Option<(Option<Grant>, [RunningSlot; 2])>,
    /// No more cells may go up.
    draining: bool,
    /// By direction.
    cells: [Meter; 2],
}

/// Why a circuit ends. Its link lives on.
pub enum End {
    Broken,
    NoRoom,
}

impl Hop {
    /// Answers a client's `Create` by passing its share to the middle that it names.
    pub fn create_at_guard(relay: &Arc<Relay>, port: &Arc<Port>, lane: Lane, frame: Frame<'_>) {
        let Some(hop) = Self::create(relay, port, lane, frame.circuit) else { return };
        let result = hop.connect(relay, &mut hop.state.lock(), frame.body);
        hop.settle(result);
    }

    /// Answers a guard's `Create` with this middle's half of the handshake.
    pub fn create_at_middle(relay: &Relay, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(hop) = Self::create(relay, port, port.lane, frame.circuit) else { return };
        match onion::answer(&relay.node.identity, port.lane, frame.body) {
            Ok((layer, reply)) => {
                hop.state.lock().layer = Some(layer);
                hop.back.send(Kind::Created, &[&reply]);
            }
            Err(_) => hop.close(false),
        }
    }

    /// Handles a frame from the client's side.
    pub fn forward(self: &Arc<Self>, relay: &Arc<Relay>, now: Instant, frame: Frame<'_>) {
        let result = self.try_forward(relay, now, frame);
        self.settle(result);
    }

    /// Handles a frame from the courier's side.
    pub fn backward(&self, now: Instant, frame: Frame<'_>) {
        let result = self.try_backward(now, frame);
        self.settle(result);
    }

    pub fn is_running(&self) -> bool {
        self.state.lock().running.is_some()
    }

    /// Tells the client that the next link went silent, or came back.
    pub fn report_stall(&self, stalled: bool) {
        self.back.send(Kind::Stalled, &[&[stalled.into()]]);
    }

    pub fn close(&self, no_room: bool) {
        let mut state = self.state.lock();
        if state.place.take().is_none() {
            return;
        }
        state.running = None;
        self.back.port.met_no_room.fetch_or(no_room, Relaxed);
        for leg in [Some(&self.back), state.onward.take().as_ref()].into_iter().flatten() {
            leg.port.remove(leg.circuit);
            leg.send(Kind::Close, &[&[no_room.into()]]);
        }
    }

    fn create(
        relay: &Relay,
        port: &Arc<Port>,
        lane: Lane,
        circuit: CircuitId,
    ) -> Option<Arc<Self>> {
        if let Some(old) = port.hop(circuit) {
            old.close(false);
            return None;
        }
        let back = Leg { port: port.clone(), circuit };
        let place = relay.admission.circuits.take(1);
        if place.is_none() {
            relay.admission.refusals.inc();
            port.met_no_room.store(true, Relaxed);
            back.send(Kind::Close, &[&[1]]);
            return None;
        }
        let state = State {
            layer: None,
            onward: None,
            replies_due: 0,
            extended: false,
            running: None,
            stall_reports: Meter::new(Instant::now()),
            place,
        };
        let hop = Arc::new(Self { lane, back, state: Mutex::new(state) });
        port.insert(circuit, hop.clone());
        Some(hop)
    }

    /// Starts the circuit's next leg. `request` is the next hop's id and a key share for it.
    fn connect(
        self: &Arc<Self>,
        relay: &Arc<Relay>,
        state: &mut State,
        request: &[u8],
    ) -> Result<(), End> {
        let split = request.len().checked_sub(SHARE_BYTES).ok_or(End::Broken)?;
        let (next, share) = request.split_at(split);
        let next = wire::decode(next).map_err(|_| End::Broken)?;
        let port = relay.onward(next, self.lane).ok_or(End::Broken)?;
        let circuit = port.allocate(self.clone()).ok_or(End::Broken)?;
        state.replies_due += 1;
        state.onward.insert(Leg { port, circuit }).send(Kind::Create, &[share]);
        Ok(())
    }

    fn try_forward(
        self: &Arc<Self>,
        relay: &Arc<Relay>,
        now: Instant,
        frame: Frame<'_>,
    ) -> Result<(), End> {
        let state = &mut *self.state.lock();
        let lane = self.lane;
        match frame.kind {
            Kind::Close if frame.body == DRAIN => {
                let running = state.running.as_mut().ok_or(End::Broken)?;
                // A guard only set aside room for cells that go up. The next circuit needs it now.
                running.room.take_if(|_| state.layer.is_none());
                if !std::mem::replace(&mut running.draining, true) {
                    state.onward()?.send(Kind::Close, &[DRAIN]);
                }
            }
            Kind::Cell if state.running.as_ref().is_some_and(|it| !it.draining) => {
                let due = self.check_cell(state, now, Direction::Up, frame.body.len(), 2)?;
                let cell = state.unwrap(frame.body)?;
                state.onward()?.send_cell(now, due, &[cell]);
            }
            Kind::Extend if !state.extended && state.place.is_some() => {
                // The next relay would end the whole link over a longer one.
                if frame.body.len() != HANDSHAKE_BYTES_MAX {
                    return Err(End::Broken);
                }
                state.extended = true;
                let request = state.unwrap(frame.body)?;
                if state.layer.is_some() {
                    return self.connect(relay, state, request);
                }
                state.replies_due += 1;
                state.onward()?.send(Kind::Extend, &[request]);
            }
            Kind::Probe if state.extended && state.running.is_none() => {
                let rate = lane.relay_rate(Direction::Up) + lane.relay_rate(Direction::Down);
                // At a guard, the circuit will get the room of the one that it replaces.
                if state.layer.is_some() && !relay.has_room(lane, rate) {
                    return Err(End::NoRoom);
                }
                state.onward()?.send(Kind::Probe, &[]);
            }
            Kind::Run if state.extended && state.replies_due == 0 && state.running.is_none() => {
                let rate = self.reserve(relay, state.layer.is_none())?;
                let onward = state.onward()?;
                onward.send(Kind::Run, &[]);
                let slots = [self.back.port.add_running(), onward.port.add_running()];
                let cells = [Meter::new(now); 2];
                state.running = Some(Running { room: Some((rate, slots)), draining: false, cells });
            }
            _ => return Err(End::Broken),
        }
        Ok(())
    }

    /// Sets aside the bandwidth that the circuit needs to run, beyond what its link has.
    fn reserve(&self, relay: &Relay, at_guard: bool) -> Result<Option<Grant>, End> {
        let [up, down] = [Direction::Up, Direction::Down].map(|way| self.lane.relay_rate(way));
        let rate = match at_guard {
            // A fast link's grant covers both ways.
            true if self.back.port.is_fast_link => return Ok(None),
            // What goes down was set aside when the client's link became active.
            true => up,
            false => up + down,
        };
        let grant = relay.grant(self.lane, rate, Priority::Admitted);
        relay.admission.refusals.inc_by(grant.is_none().into());
        grant.map(Some).ok_or(End::NoRoom)
    }

    fn try_backward(&self, now: Instant, frame: Frame<'_>) -> Result<(), End> {
        let state = &mut *self.state.lock();
        let at_guard = state.layer.is_none();
        match frame.kind {
            Kind::Cell => {
                let layers = if at_guard { 2 } else { 1 };
                let due = self.check_cell(state, now, Direction::Down, frame.body.len(), layers)?;
                state.wrap(frame.body, |parts| self.back.send_cell(now, due, parts));
            }
            Kind::Created if state.replies_due > 0 => {
                // The courier's reply reaches a guard under the middle's layer.
                let tag_bytes = if at_guard && state.extended { TAG_BYTES } else { 0 };
                if frame.body.len() != REPLY_BYTES + tag_bytes {
                    return Err(End::Broken);
                }
                state.replies_due -= 1;
                state.wrap(frame.body, |parts| self.back.send(Kind::Created, parts));
            }
            Kind::Stalled if at_guard => {
                // An honest middle sends two for each stall. More would crowd the client's link.
                if state.stall_reports.charge(now, STALLED_AFTER / 2) > BURST_MAX {
                    return Err(End::Broken);
                }
                self.report_stall(frame.flag());
            }
            Kind::Close if frame.flag() => return Err(End::NoRoom),
            _ => return Err(End::Broken),
        }
        Ok(())
    }

    /// Cells have one size, so that a length carries no mark, and one rate, so that no circuit
    /// takes room from the others on its link. Returns when the cell is due to go on.
    fn check_cell(
        &self,
        state: &mut State,
        now: Instant,
        direction: Direction,
        bytes: usize,
        layers: usize,
    ) -> Result<Instant, End> {
        let lane = self.lane;
        let running = state.running.as_mut().ok_or(End::Broken)?;
        if matches!(&running.room, Some((Some(rate), _)) if rate.is_revoked()) {
            return Err(End::NoRoom);
        }
        let meter = &mut running.cells[direction as usize];
        // A hundredth over the rate is allowed, for clocks that disagree.
        let lead = meter.charge(now, lane.tick() * 99 / 100);
        if bytes != lane.cell_bytes(direction, layers)
            || lead > lane.longer_of(BURST_MAX, BURST_TICKS)
        {
            return Err(End::Broken);
        }
        Ok(now + lead - lane.tick() * LEAD_TICKS)
    }

    fn settle(&self, result: Result<(), End>) {
        if let Err(end) = result {
            self.close(matches!(end, End::NoRoom));
        }
    }
}

impl State {
    fn onward(&self) -> Result<&Leg, End> {
        self.onward.as_ref().ok_or(End::Broken)
    }

    /// Gives `send` the parts of `body` under this hop's layer.
    fn wrap(&mut self, body: &mut [u8], send: impl FnOnce(&[&[u8]])) {
        match &mut self.layer {
            Some(layer) => {
                let tag = layer.down.seal(body);
                send(&[body, &tag]);
            }
            None => send(&[body]),
        }
    }

    fn unwrap<'a>(&mut self, body: &'a mut [u8]) -> Result<&'a mut [u8], End> {
        match &mut self.layer {
            Some(layer) => layer.up.open(body).map_err(|_| End::Broken),
            None => Ok(body),
        }
    }
}

impl Leg {
    fn send(&self, kind: Kind, parts: &[&[u8]]) {
        self.port.queue.lock().push(kind, self.circuit, parts);
        self.port.waker.wake();
    }

    fn send_cell(&self, now: Instant, due: Instant, parts: &[&[u8]]) {
        let mut queue = self.port.queue.lock();
        if queue.admit(parts.iter().map(|part| part.len()).sum(), self.port.running()) {
            queue.push_cell(now, due, self.circuit, parts);
        }
    }
}
