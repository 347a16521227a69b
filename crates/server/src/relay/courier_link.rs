//! A courier's end of a link from a middle, where circuits end and their cover begins.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use shelf_net::{
    circuit::{
        DRAIN,
        onion::{self, Layer},
        window::Window,
    },
    lane::{Direction, Lane},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{CircuitId, Frame, Kind},
    },
};
use tokio::time::Instant;

use super::{
    Relay,
    admission::Share,
    bandwidth::{Grant, Priority},
    errands::Errands,
    headroom::Headroom,
    hop::End,
    pace::Pace,
};

const PHASE_MAX: Duration = Duration::from_millis(150);

/// The circuits that end at this courier, on one link.
pub struct CourierLink {
    relay: Arc<Relay>,
    lane: Lane,
    pace: Pace,
    outbox: Outbox,
    circuits: BTreeMap<CircuitId, CircuitEnd>,
    /// The running circuits, in the order that their next cells are due.
    due_order: VecDeque<(Instant, CircuitId)>,
    cell: Vec<u8>,
}

struct CircuitEnd {
    layer: Layer,
    running: Option<Running>,
    _place: Share,
}

struct Running {
    window: Window,
    errands: Errands,
    rate: Grant,
}

impl CourierLink {
    pub fn new(relay: Arc<Relay>, lane: Lane) -> Self {
        Self {
            pace: Pace::new(lane, Direction::Down, 1, Headroom::new(&relay.node)),
            relay,
            lane,
            outbox: Outbox::default(),
            circuits: BTreeMap::new(),
            due_order: VecDeque::new(),
            cell: Vec::new(),
        }
    }

    /// Long enough after the client's cell for most reads in it to be ready.
    fn phase(&self) -> Duration {
        (self.lane.tick() * 4 / 10).min(PHASE_MAX)
    }

    fn try_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), End> {
        let (relay, lane, first_due) = (&self.relay, self.lane, now + self.phase());
        match (frame.kind, self.circuits.get_mut(&frame.circuit)) {
            (Kind::Create, None) if relay.node.is_cut_off.load(Relaxed) => return Err(End::Broken),
            (Kind::Create, None) => {
                let place = relay.admission.circuits.take(1).ok_or(End::NoRoom)?;
                let (layer, reply) = onion::answer(&relay.node.identity, lane, frame.body)
                    .map_err(|_| End::Broken)?;
                self.circuits
                    .insert(frame.circuit, CircuitEnd { layer, running: None, _place: place });
                self.outbox.push_by_kind(Kind::Created, frame.circuit, &[&reply]);
            }
            (Kind::Probe, Some(CircuitEnd { running: None, .. })) => {
                if !relay.has_room(lane, lane.relay_rate(Direction::Down)) {
                    return Err(End::NoRoom);
                }
            }
            (Kind::Run, Some(CircuitEnd { running: running @ None, .. })) => {
                let rate = relay.grant(lane, lane.relay_rate(Direction::Down), Priority::Admitted);
                *running = Some(Running {
                    rate: rate.ok_or(End::NoRoom)?,
                    window: Window::new(lane),
                    errands: Errands::new(lane),
                });
                self.schedule(frame.circuit, first_due);
            }
            (Kind::Cell, Some(CircuitEnd { layer, running: Some(running), .. })) => {
                if running.rate.is_revoked() {
                    return Err(End::NoRoom);
                }
                let payload = layer.up.open(frame.body).map_err(|_| End::Broken)?;
                let fragments = running.window.receive(payload, now).map_err(|_| End::Broken)?;
                running.errands.receive(relay, fragments)?;
            }
            // The answering `Close` follows the last cell down.
            (Kind::Close, Some(_)) if frame.body == DRAIN => return Err(End::Broken),
            (Kind::Close, _) => self.remove(frame.circuit),
            (_, Some(_)) => return Err(End::Broken),
            // It crossed a `Close` on the way.
            (_, None) => {}
        }
        Ok(())
    }

    fn schedule(&mut self, circuit: CircuitId, due: Instant) {
        let at = self.due_order.partition_point(|(other, _)| *other <= due);
        self.due_order.insert(at, (due, circuit));
    }

    fn remove(&mut self, circuit: CircuitId) {
        if self.circuits.remove(&circuit).is_some_and(|end| end.running.is_some()) {
            self.due_order.retain(|(_, running)| *running != circuit);
        }
    }

    fn queue_cell(&mut self, circuit: CircuitId, now: Instant) {
        let Some(CircuitEnd { layer, running: Some(running), .. }) =
            self.circuits.get_mut(&circuit)
        else {
            return;
        };
        let Some(ack) = running.window.send(now) else { return };
        let size = self.lane.payload_bytes(Direction::Down);
        self.cell.clear();
        self.cell.extend(ack);
        running.errands.fill(&mut self.cell, size);
        self.cell.resize(size, 0);
        let tag = layer.down.seal(&mut self.cell);
        self.outbox.push(Kind::Cell, circuit, &[&self.cell, &tag]);
    }
}

impl Endpoint for CourierLink {
    fn cell_bytes_max(&self) -> usize {
        self.lane.cell_bytes(Direction::Up, 1)
    }

    fn interval(&self) -> Duration {
        self.pace.interval()
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        if self.pace.reserve(self.due_order.len()) {
            return Some(self.phase());
        }
        self.pace.hurry(|| self.outbox.is_empty())
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        if self.relay.node.is_cut_off.load(Relaxed) {
            self.due_order.clear();
            for circuit in std::mem::take(&mut self.circuits).into_keys() {
                self.outbox.push(Kind::Close, circuit, &[&[0]]);
            }
        }
        self.pace.handle_tick(now, silence, self.due_order.len(), &self.outbox)
    }

    /// Cells are made only when the batch has room for them, so they carry the newest answers.
    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let (room, tick) = (self.pace.cell_room(), self.lane.tick());
        while self.outbox.queued_bytes() < room {
            let Some((due, circuit)) = self.due_order.pop_front_if(|(due, _)| *due <= now) else {
                break;
            };
            self.queue_cell(circuit, now);
            // A circuit that fell behind may catch up by two cells, out of the link's slack.
            self.schedule(circuit, (due + tick).max(now - tick));
        }
        self.pace.fill(&mut self.outbox, batch);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        let circuit = frame.circuit;
        if let Err(end) = self.try_frame(now, frame) {
            let no_room = matches!(end, End::NoRoom);
            self.relay.admission.refusals.inc_by(no_room.into());
            self.remove(circuit);
            self.outbox.push(Kind::Close, circuit, &[&[no_room.into()]]);
        }
        Ok(())
    }
}
