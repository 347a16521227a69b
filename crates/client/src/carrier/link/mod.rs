//! The client's end of a link to a guard, on any lane.
//!
//! A link keeps its beat and its legs. It tells the [controller](super::control) what it finds and
//! follows the orders that it gets, and knows nothing of any other link.
//!
//! [`Link`] is what all lanes share. A [`Policy`] says which legs to build and run, and what to
//! watch for: [`steady`] for warm and active links, [`visit`] for a visit's, and [`scout`] for one
//! that only takes in the roster.

pub(super) mod circuit;
mod lead;
mod legs;
mod liveness;
mod meter;
mod pulse;
pub(super) mod roster_intake;
mod scout;
mod shortage;
mod slots;
mod spares;
mod steady;
mod visit;

use std::{sync::Arc, time::Duration};

use shelf_net::{
    host::Stream,
    lane::{Direction, Lane},
    link::{
        Endpoint, LinkError, Outbox,
        frame::{Frame, Kind, NO_CIRCUIT},
        schedule::{Mode, Schedule},
    },
    time::Instant,
};

use self::{lead::Lead, legs::Legs};
pub use self::{
    legs::Handover,
    meter::{ENOUGH, Meter, RAMP, Reading},
    visit::first_ushers,
};
use super::{
    Shared,
    broadcast::BroadcastIntake,
    control::{LinkEvent, LinkRole, extra_bytes},
    paths::Guard,
    port::Port,
    timing::DEAD_AFTER,
};

/// The one endpoint of every client's link.
pub struct Link<P> {
    parts: Parts,
    policy: P,
    broadcast: BroadcastIntake,
    has_sent: bool,
}

/// What a policy works with.
pub struct Parts {
    shared: Arc<Shared>,
    port: Port,
    lane: Lane,
    schedule: Schedule,
    outbox: Outbox,
    legs: Legs,
    meter: Meter,
    lead: Lead,
    /// What has come of the guard's batches since the legs were last judged.
    unjudged_bytes: usize,
}

/// What differs between kinds of link.
pub trait Policy {
    /// Reports what has gone wrong by this tick, before the link looks at its orders.
    fn before_tick(&mut self, _link: &Parts, _now: Instant) {}

    /// For how long the guard has been silent. `in_ticks` is that by the count of ticks.
    fn silence(&self, in_ticks: Duration, _now: Instant) -> Duration {
        in_ticks
    }

    /// Builds and runs legs, and orders their tails. It is called on each tick.
    fn tend_legs(&mut self, link: &mut Parts, now: Instant);

    /// Notes that bytes came. Returns how late they were, if that says something.
    fn heard(&mut self, _now: Instant) -> Option<Duration> {
        None
    }

    /// Takes any frame but a headline or the close of the whole link.
    fn handle_frame(
        &mut self,
        link: &mut Parts,
        frame: Frame<'_>,
        now: Instant,
    ) -> Result<(), LinkError>;

    /// Ages the legs by `time`, and closes those that have failed. The time is that of the guard's
    /// batches, so no leg is blamed for its guard's silence.
    fn judge_legs(&mut self, link: &mut Parts, time: Duration, now: Instant);

    /// Is called once all that has arrived is read. Returns when to be called again at the latest.
    fn review(&mut self, link: &mut Parts, stream: &dyn Stream, now: Instant) -> Option<Instant>;

    /// Takes up new orders. Returns the time until the next tick, if that changes.
    fn rephase(&mut self, _link: &mut Parts, _now: Instant) -> Option<Duration> {
        None
    }

    /// This process did not run for `pause`.
    fn handle_pause(&mut self, _pause: Duration) {}
}

impl Parts {
    fn new(
        shared: Arc<Shared>,
        port: Port,
        guard: Guard,
        lane: Lane,
        schedule: Schedule,
        window: Duration,
    ) -> Self {
        Self {
            legs: Legs::new(shared.clone(), guard, lane),
            shared,
            port,
            lane,
            schedule,
            outbox: Outbox::default(),
            meter: Meter::new(lane, window),
            lead: Lead::new(window),
            unjudged_bytes: 0,
        }
    }

    fn is_active(&self) -> bool {
        self.schedule.mode() == Mode::Active
    }

    fn order_tails(&mut self, now: Instant) {
        self.legs.order_tails(self.schedule.is_opening(), &mut self.outbox, now);
    }

    /// The time that the guard's whole batches since the last call stand for, if there were any.
    fn take_batch_time(&mut self) -> Option<Duration> {
        let beat = self.schedule.beat_down();
        let batches = self.unjudged_bytes / beat.bytes;
        self.unjudged_bytes %= beat.bytes;
        (batches > 0).then(|| beat.tick * batches as u32)
    }
}

impl<P: Policy> Link<P> {
    fn new(parts: Parts, guard: Guard, policy: P) -> Self {
        let broadcast = BroadcastIntake::new(&parts.shared, guard.contact.id);
        Self { parts, policy, broadcast, has_sent: false }
    }

    /// Runs until the link ends, and says why it did.
    pub async fn run(mut self, stream: Box<dyn Stream>) -> LinkError {
        let bell = self.parts.port.bell();
        shelf_net::link::run(stream, &mut self, &bell.waker).await
    }
}

impl Drop for Parts {
    /// Leaves a visit's spare legs for its next link.
    fn drop(&mut self) {
        if self.lane.is_spare() {
            self.port.hand_over(self.legs.hand_over(Instant::now()));
        }
    }
}

impl<P: Policy> Endpoint for Link<P> {
    fn cell_bytes_max(&self) -> usize {
        self.parts.lane.cell_bytes(Direction::Down, 2)
    }

    fn interval(&self) -> Duration {
        self.parts.schedule.tick()
    }

    fn rephase(&mut self, now: Instant) -> Option<Duration> {
        self.policy.rephase(&mut self.parts, now)
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        let link = &mut self.parts;
        self.policy.before_tick(link, now);
        if link.schedule.is_ramping() {
            link.meter.restart();
        }
        let reading = link.meter.tick(link.schedule.beat(Direction::Down));
        if let Some(reading) = reading.filter(|_| link.is_active()) {
            link.port.tell(LinkEvent::Carried(reading), now);
        }
        if link.port.orders(now).role == LinkRole::Unneeded {
            return Err(LinkError::Unused);
        }
        if self.policy.silence(silence, now) >= DEAD_AFTER {
            return Err(LinkError::Silent);
        }
        link.schedule.advance(now);
        self.policy.tend_legs(link, now);
        Ok(())
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let link = &mut self.parts;
        let is_first = !std::mem::replace(&mut self.has_sent, true);
        if is_first || link.schedule.is_opening() {
            let bytes = extra_bytes(link.lane, &link.schedule, is_first);
            link.port.tell(LinkEvent::SpentExtra(bytes), now);
        }
        link.meter.sent_batch();
        let beat = link.schedule.beat(Direction::Up);
        if link.lead.take_turn(beat.tick) {
            link.legs.fill(&link.schedule, &mut link.outbox, now, batch);
        } else {
            link.outbox.fill(batch, beat.bytes);
        }
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        if frame.kind == Kind::Close && frame.flag() {
            self.parts.port.tell(LinkEvent::Refused, now);
        }
        match frame.kind {
            Kind::Close if frame.circuit == NO_CIRCUIT => Err(LinkError::Refused),
            Kind::Broadcast => {
                self.broadcast.take(frame.body);
                Ok(())
            }
            _ => self.policy.handle_frame(&mut self.parts, frame, now),
        }
    }

    fn handle_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        self.parts.unjudged_bytes += count;
        self.parts.meter.received(count);
        self.parts.lead.received(count, self.parts.schedule.beat_down());
        let delay = self.policy.heard(now);
        self.parts.port.tell(LinkEvent::Heard { bytes: count, delay }, now);
        Ok(())
    }

    fn handle_pause(&mut self, pause: Duration) {
        self.policy.handle_pause(pause);
    }

    /// This is between two ticks, which lets the dispatcher put errands in a new circuit's first cell.
    fn check_deadlines(&mut self, now: Instant, stream: &dyn Stream) -> Option<Instant> {
        if let Some(time) = self.parts.take_batch_time() {
            self.policy.judge_legs(&mut self.parts, time, now);
        }
        self.policy.review(&mut self.parts, stream, now)
    }
}
