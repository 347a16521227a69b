//! A guard's end of a client's link for a fast start. Like any client link, it pads whatever
//! happens further along (R8).

use std::{io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    entry,
    fast_start::{LENGTH, Tier},
    host::{FAST_BATCH_BYTES, Pool, Stream},
    lane::{Direction, Lane},
    link::{
        self, Endpoint, LinkError,
        frame::{Frame, Kind, NO_CIRCUIT},
    },
    source::Source,
};
use tokio::time::{Instant, sleep};

use super::{
    Relay,
    hop::Hop,
    meter::Meter,
    port::Port,
    spare::{KEPT_FOR, Loan},
};

/// Sooner than on a steady link, since others may be waiting for the room.
const DEAD_AFTER: Duration = Duration::from_secs(6);
const BACKLOG_MAX: Duration = Duration::from_secs(4);
const ROOM_CHECK: Duration = Duration::from_millis(200);
/// Running circuits, their successors, and spares for the key circuits.
const CIRCUITS_MAX: usize = 32;
/// The rate of frames other than cells: above the most that the fastest tier needs.
const REQUEST_INTERVAL: Duration = Duration::from_millis(40);
/// How far a client may get ahead of that, or of twice the link's rate in bytes.
const BURST: Duration = Duration::from_secs(10);

struct FastLink {
    relay: Arc<Relay>,
    port: Arc<Port>,
    tier: Tier,
    loan: Loan,
    ends_at: Instant,
    /// Set once the client has been told that the link ends.
    is_ending: bool,
    bytes: Meter,
    requests: Meter,
}

impl Relay {
    /// Grants a fast start at `asked` or below, if there is room to spare.
    pub(super) async fn accept_fast(
        self: &Arc<Self>,
        mut stream: Box<dyn Stream>,
        source: Source,
        asked: Tier,
    ) -> io::Result<()> {
        let lend = |tier: Tier| {
            let rate = tier.beat(Direction::Down).rate() + tier.beat(Direction::Up).rate();
            Some((tier, self.admission.bandwidth.lend(&self.node, rate, Some(source))?))
        };
        let place = self.admission.fast_links.take(1);
        // Arrivals bunch. A short wait, until an earlier fast start may be ended, beats a refusal.
        let deadline = Instant::now() + KEPT_FOR;
        let granted = loop {
            let may_wait = Instant::now() < deadline && self.admission.bandwidth.spare.lent() > 0;
            match place.as_ref().map(|_| lend(asked)) {
                Some(None) if may_wait => sleep(ROOM_CHECK).await,
                Some(None) => break asked.and_below().skip(1).find_map(lend),
                granted => break granted.flatten(),
            }
        };
        entry::decide_fast(&mut *stream, granted.as_ref().map(|(tier, _)| *tier)).await?;
        let Some((tier, loan)) = granted else { return Ok(()) };
        let relay = self.clone();
        self.node.host.spawn(Pool::Paced, async move {
            let (_place, Ok(())) = (place, stream.adopt()) else { return };
            stream.hold_batches(FAST_BATCH_BYTES);
            let (port, now) = (Port::for_fast_link(tier, &relay.admission.backlog), Instant::now());
            let mut end = FastLink {
                relay,
                port: port.clone(),
                tier,
                loan,
                ends_at: now + LENGTH,
                is_ending: false,
                bytes: Meter::new(now),
                requests: Meter::new(now),
            };
            link::run(stream, &mut end, &AtomicWaker::new()).await;
            port.close();
        });
        Ok(())
    }
}

impl FastLink {
    /// Here a `Create` starts with the circuit's lane.
    fn create(&self, frame: Frame<'_>) -> Result<(), LinkError> {
        let (lane, body) = frame.body.split_first_mut().ok_or(LinkError::Violation)?;
        let lane = Lane::from_byte(*lane).filter(|lane| self.tier.circuits_max(*lane) > 0);
        let lane = lane.filter(|_| self.port.circuits() < CIRCUITS_MAX);
        let lane = lane.ok_or(LinkError::Violation)?;
        Hop::create_at_guard(&self.relay, &self.port, lane, Frame { body, ..frame });
        Ok(())
    }

    fn may_run(&self, lane: Lane) -> bool {
        let running =
            self.port.hops().into_iter().filter(|hop| hop.lane == lane && hop.is_running());
        running.count() < self.tier.circuits_max(lane)
    }
}

impl Endpoint for FastLink {
    fn cell_bytes_max(&self) -> usize {
        self.tier.cell_bytes_max(Direction::Up)
    }

    fn interval(&self) -> Duration {
        self.tier.key_lane().tick()
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        None
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        if self.is_ending {
            return Err(LinkError::Refused);
        }
        let mut queue = self.port.queue.lock();
        queue.handle_tick()?;
        if self.loan.is_revoked() || now >= self.ends_at {
            self.is_ending = true;
            queue.push(Kind::Close, NO_CIRCUIT, &[&[1]]);
        }
        let backlog_max = self.tier.beat(Direction::Down).rate() * BACKLOG_MAX.as_secs();
        let backlog = (queue.outbox.queued_bytes() + queue.outbox.bulk_bytes()) as u64;
        if silence >= DEAD_AFTER || backlog > backlog_max { Err(LinkError::Silent) } else { Ok(()) }
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let (size, mut queue) = (self.tier.beat(Direction::Down).bytes, self.port.queue.lock());
        queue.release(now, size);
        queue.outbox.fill(batch, size);
    }

    fn handle_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        let rate = 2 * self.tier.beat(Direction::Up).rate();
        let lead = self.bytes.charge(now, Duration::from_secs_f64(count as f64 / rate as f64));
        if lead > BURST { Err(LinkError::Violation) } else { Ok(()) }
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        if frame.kind != Kind::Cell && self.requests.charge(now, REQUEST_INTERVAL) > BURST {
            return Err(LinkError::Violation);
        }
        match (frame.kind, self.port.hop(frame.circuit)) {
            (Kind::Create, _) => self.create(frame)?,
            (Kind::Run, Some(hop)) if !self.may_run(hop.lane) => return Err(LinkError::Violation),
            (Kind::Cell | Kind::Extend | Kind::Run | Kind::Close, Some(hop)) => {
                hop.forward(&self.relay, now, frame);
            }
            // It crossed a `Close` on the way.
            (Kind::Cell | Kind::Extend | Kind::Run | Kind::Close, None) => {}
            _ => return Err(LinkError::Violation),
        }
        Ok(())
    }
}
