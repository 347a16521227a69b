//! A courier's end of a link from a middle, where tails end and their cover begins.

use std::{
    cell::RefCell,
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use shelf_circuit::{DRAIN, Tip};
use shelf_net::{
    lane::{Direction, Lane},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{CircuitId, CircuitMap, Frame, Kind},
        prefetch,
    },
};
use tokio::time::Instant;

use super::{
    Relay,
    admission::Share,
    bandwidth::{Grant, Priority},
    bill::LinkBill,
    errands::Errands,
    headroom::Headroom,
    pace::{Load, Pace, Stretch},
    port::End,
    run_up::RunUp,
};

const PHASE_MAX: Duration = Duration::from_millis(150);

thread_local! {
    /// Shared by a thread's links, so that it stays in the processor's cache.
    static CELL: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// The circuits that end at this courier, on one link.
pub struct CourierLink {
    relay: Arc<Relay>,
    lane: Lane,
    pace: Pace,
    bill: LinkBill,
    /// Until it is over, or a tail runs.
    run_up: Option<RunUp>,
    outbox: Outbox,
    circuits: CircuitMap<CircuitEnd>,
    /// The running circuits, in the order that their next cells are due.
    due_order: VecDeque<(Instant, CircuitId)>,
    /// Those that have had a cell but do not run, and when they must have begun to.
    starting: VecDeque<(Instant, CircuitId)>,
}

struct CircuitEnd {
    tip: Tip,
    /// From its first cell on, which comes a little before it runs.
    errands: Option<Errands>,
    /// Set while it runs.
    rate: Option<Grant>,
    _place: Share,
}

impl CourierLink {
    pub fn new(relay: Arc<Relay>, lane: Lane) -> Self {
        Self {
            pace: Pace::new(lane, Direction::Down, Stretch::Tail, Headroom::new(&relay)),
            bill: relay.bill_for_link(lane),
            run_up: RunUp::new(lane, Headroom::new(&relay)),
            relay,
            lane,
            outbox: Outbox::default(),
            circuits: CircuitMap::default(),
            due_order: VecDeque::new(),
            starting: VecDeque::new(),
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
                let place = relay.place_for_circuit(lane).ok_or(End::NoRoom)?;
                let (tip, reply) = Tip::answer(&relay.node.identity, lane.shape(), frame.body)?;
                let end = CircuitEnd { tip, errands: None, rate: None, _place: place };
                self.circuits.insert(frame.circuit, end);
                self.outbox.push_by_kind(Kind::Created, frame.circuit, &[&reply]);
            }
            (Kind::Run, Some(CircuitEnd { rate: rate @ None, .. })) => {
                let grant = relay.grant(lane, lane.relay_rate(Direction::Down), Priority::Admitted);
                *rate = Some(grant.ok_or(End::NoRoom)?);
                self.run_up = None;
                self.schedule(frame.circuit, first_due);
            }
            (Kind::Cell, Some(CircuitEnd { tip, errands, .. })) => {
                let errands = errands.get_or_insert_with(|| {
                    self.starting.push_back((now + lane.shape().round_trip_max(), frame.circuit));
                    Errands::new(lane)
                });
                if let Some(fragments) = tip.open(frame.body) {
                    errands.receive(relay, fragments)?;
                }
            }
            (Kind::Skip, Some(end)) => end.tip.skip(*frame.body.first().ok_or(End::Broken)?),
            // The answering `Close` follows the last cell down.
            (Kind::Close, Some(end)) if frame.body.starts_with(DRAIN) => {
                let ticks = frame.body.last_chunk().filter(|_| end.rate.is_some());
                for _ in 0..ticks.map_or(0, |it| end.tip.ticks_owed(u32::from_le_bytes(*it))) {
                    self.queue_cell(frame.circuit);
                }
                return Err(End::Broken);
            }
            (Kind::Mode, None) => self.pace.handle_mode(frame),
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

    fn close(&mut self, circuit: CircuitId, end: End) {
        let no_room = end == End::NoRoom;
        self.relay.admission.refusals.inc_by(no_room.into());
        self.remove(circuit);
        self.outbox.push(Kind::Close, circuit, &[&[no_room.into()]]);
    }

    fn remove(&mut self, circuit: CircuitId) {
        if self.circuits.remove(&circuit).is_some_and(|end| end.rate.is_some()) {
            self.due_order.retain(|(_, running)| *running != circuit);
        }
    }

    fn queue_cell(&mut self, circuit: CircuitId) {
        let Some(CircuitEnd { tip, errands, .. }) = self.circuits.get_mut(&circuit) else { return };
        let fill = |cell: &mut _, size| errands.iter().for_each(|it| it.fill(cell, size));
        CELL.with_borrow_mut(|cell| {
            if tip.make_cell(cell, fill) {
                self.outbox.push(Kind::Cell, circuit, &[cell]);
            }
        });
    }
}

impl Endpoint for CourierLink {
    fn cell_bytes_max(&self) -> usize {
        self.lane.cell_bytes(Direction::Up, 1)
    }

    fn interval(&self) -> Duration {
        self.run_up.as_ref().map_or_else(|| self.pace.interval(), RunUp::interval)
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        if self.pace.reserve(Load::whole(self.due_order.len())) {
            return Some(self.phase());
        }
        self.pace.hurry(|| self.outbox.is_empty())
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        let no_room = self.relay.admission.bandwidth.sheds(self.lane);
        if no_room || self.relay.node.is_cut_off.load(Relaxed) {
            self.due_order.clear();
            for circuit in std::mem::take(&mut self.circuits).into_keys() {
                self.outbox.push(Kind::Close, circuit, &[&[no_room.into()]]);
            }
        }
        while let Some((_, circuit)) = self.starting.pop_front_if(|(by, _)| *by <= now) {
            if self.circuits.get(&circuit).is_some_and(|end| end.rate.is_none()) {
                self.close(circuit, End::Broken);
            }
        }
        self.pace.handle_tick(now, silence, Load::whole(self.due_order.len()), &self.outbox)
    }

    /// Cells are made only when the batch has room for them, so they carry the newest answers.
    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let (room, tick) = (self.pace.cell_room(), self.lane.tick());
        let due = self.due_order.iter().take_while(|(due, _)| *due <= now);
        for end in due.filter_map(|(_, circuit)| self.circuits.get(circuit)) {
            prefetch(end);
            end.errands.iter().for_each(Errands::prefetch);
        }
        while self.outbox.queued_bytes() < room {
            let Some((due, circuit)) = self.due_order.pop_front_if(|(due, _)| *due <= now) else {
                break;
            };
            let rate = self.circuits.get(&circuit).and_then(|end| end.rate.as_ref());
            if rate.is_some_and(Grant::is_revoked) {
                self.close(circuit, End::NoRoom);
                continue;
            }
            self.queue_cell(circuit);
            // A circuit that fell behind may catch up by two cells, out of the link's slack.
            self.schedule(circuit, (due + tick).max(now - tick));
        }
        // The reply to a handshake goes first, and alone.
        let awaits_tail = !self.circuits.is_empty() && self.outbox.is_empty();
        self.pace.fill(&mut self.outbox, batch);
        self.run_up.take_if(|it| awaits_tail && !it.pad(batch));
        self.bill.note_batch(batch.len(), self.pace.arrivals_from_middle());
    }

    fn handle_bytes(&mut self, _now: Instant, count: usize) -> Result<(), LinkError> {
        self.bill.note_received(count);
        Ok(())
    }

    fn expect(&self, circuits: impl Iterator<Item = CircuitId>) {
        circuits.filter_map(|circuit| self.circuits.get(&circuit)).for_each(prefetch);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        let circuit = frame.circuit;
        if let Err(end) = self.try_frame(now, frame) {
            self.close(circuit, end);
        }
        Ok(())
    }
}
