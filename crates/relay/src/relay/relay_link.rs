//! A link from a guard to an usher or a middle, at either end, or from a middle to a courier.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    lane::Direction,
    link::{
        Endpoint, LinkError,
        frame::{CircuitId, Frame, Kind},
    },
    roster::House,
};
use tokio::time::Instant;

use super::{
    Relay,
    bill::LinkBill,
    headroom::Headroom,
    hop::Hop,
    junction::Junction,
    pace::{Pace, STALLED_AFTER, Stretch},
    port::{Passage, Port},
};

/// The side that dialled hangs up after this long without a circuit.
const UNUSED_AFTER: Duration = Duration::from_secs(20);
/// Visits go everywhere. A dial costs less than keeping a link to every server alive.
const VISITS_UNUSED_AFTER: Duration = Duration::from_secs(3);

pub struct RelayLink {
    /// Set on a link from a guard, where circuits begin.
    inbound: Option<Arc<Relay>>,
    port: Arc<Port>,
    pace: Pace,
    bill: LinkBill,
    /// Where a link that starts to carry cells puts its tick, so as to catch the first of them.
    phase: Duration,
    stalled: bool,
    used_at: Instant,
}

impl RelayLink {
    pub fn inbound(relay: Arc<Relay>, port: Arc<Port>) -> Self {
        let pace = Pace::new(port.lane, Direction::Down, Stretch::Leg, Headroom::new(&relay));
        let phase = pace.lone_interval() * 6 / 10;
        Self { inbound: Some(relay.clone()), phase, ..Self::new(&relay, port, pace) }
    }

    pub fn outbound(relay: &Relay, port: Arc<Port>, stretch: Stretch) -> Self {
        let pace = Pace::new(port.lane, Direction::Up, stretch, Headroom::new(relay));
        Self::new(relay, port, pace)
    }

    fn new(relay: &Relay, port: Arc<Port>, pace: Pace) -> Self {
        let (phase, bill) = (pace.lone_interval() / 20, relay.bill_for_link(port.lane));
        Self { inbound: None, port, pace, bill, phase, stalled: false, used_at: Instant::now() }
    }
}

impl Endpoint for RelayLink {
    const FORWARDS: bool = true;

    fn cell_bytes_max(&self) -> usize {
        let incoming = if self.inbound.is_some() { Direction::Up } else { Direction::Down };
        self.port.lane.cell_bytes(incoming, 2)
    }

    fn interval(&self) -> Duration {
        self.pace.interval()
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        if self.pace.reserve(self.port.load(self.pace.direction())) {
            return Some(self.phase);
        }
        self.pace.hurry(|| self.port.queue.lock().outbox.is_empty())
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        self.port.queue.lock().handle_tick()?;
        let load = self.port.load(self.pace.direction());
        self.pace.handle_tick(now, silence, load, &self.port.queue.lock().outbox)?;
        if let Some(relay) = &self.inbound {
            if relay.admission.bandwidth.sheds(self.port.lane) {
                self.port.passages().iter().for_each(Passage::shed);
            }
            return Ok(());
        }
        if self.stalled != (silence >= STALLED_AFTER) {
            self.stalled = !self.stalled;
            self.port.passages().iter().for_each(|it| it.report_stall(self.stalled));
        }
        if self.port.circuits() > 0 {
            self.used_at = now;
        }
        let limit = if self.port.lane.is_spare() { VISITS_UNUSED_AFTER } else { UNUSED_AFTER };
        if now - self.used_at > limit { Err(LinkError::Unused) } else { Ok(()) }
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        self.port.fill_slots(now);
        let mut queue = self.port.queue.lock();
        queue.release(now, self.pace.cell_room());
        self.pace.fill(&mut queue.outbox, batch);
        self.bill.note_batch(batch.len(), 1);
    }

    fn handle_bytes(&mut self, _now: Instant, count: usize) -> Result<(), LinkError> {
        self.bill.note_received(count);
        Ok(())
    }

    fn expect(&self, circuits: impl Iterator<Item = CircuitId>) {
        self.port.expect(circuits);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        match (&self.inbound, self.port.passage(frame.circuit)) {
            (_, None) if frame.kind == Kind::Mode => self.pace.handle_mode(frame),
            (Some(relay), _) if frame.kind == Kind::Create => match relay.house() {
                Some(House::Guard) => Hop::usher(relay, &self.port, frame),
                _ => Junction::create(relay, &self.port, frame),
            },
            (Some(relay), _) if frame.kind == Kind::Resume => Hop::resume(relay, &self.port, frame),
            (Some(_), Some(Passage::Hop(hop))) => hop.forward(&self.port, now, frame),
            (Some(relay), Some(Passage::Leg(junction))) => {
                junction.forward(relay, self.port.lane, now, frame)
            }
            (None, Some(Passage::Tail(junction, tail))) => junction.backward(tail, now, frame),
            (None, Some(Passage::Hop(hop))) => hop.backward(now, frame),
            // It crossed a `Close` on the way.
            _ => {}
        }
        Ok(())
    }
}
