//! A guard's end of a client's link for a fast start. Like any client link, it pads whatever
//! happens further along (R8).

use std::{io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    entry::{self, FastRequest},
    fast_start::{LENGTH, Tier},
    host::{FAST_BATCH_BYTES, Pool, Stream},
    lane::{Direction, Lane},
    link::{
        self, Endpoint, LinkError,
        frame::{Frame, Kind, NO_CIRCUIT},
    },
};
use tokio::time::{Instant, sleep};

use super::{
    Relay,
    hop::Hop,
    meter::Intake,
    port::{Passage, Port},
    spare::{Borrower, Loan},
};

/// Sooner than on a steady link, since others may be waiting for the room.
const DEAD_AFTER: Duration = Duration::from_secs(6);
const BACKLOG_MAX: Duration = Duration::from_secs(4);
const ROOM_CHECK: Duration = Duration::from_millis(50);
/// What a megabyte takes longer on the medium tier than on the high one.
const WAIT_FOR_HIGH: Duration = Duration::from_secs(3);
/// It leaves a second or two of the time that a server allows for a greeting.
const WAIT_MAX: Duration = Duration::from_secs(8);
/// The `Close` that ends a link may be behind a few batches of cells. A client that missed it
/// would take the end for a broken connection, and ask for a whole fast start again.
const ENDING_TICKS: u8 = 5;
/// Running circuits, their successors, and spares for the key circuits.
const CIRCUITS_MAX: usize = 32;
/// The rate of frames other than cells: above the most that the fastest tier needs.
const REQUEST_INTERVAL: Duration = Duration::from_millis(40);
/// How far a client may get ahead of that.
const REQUEST_BURST: Duration = Duration::from_secs(10);

struct FastLink {
    relay: Arc<Relay>,
    port: Arc<Port>,
    tier: Tier,
    loan: Loan,
    ends_at: Instant,
    /// Ticks left, once the client has been told that the link ends.
    ending: Option<u8>,
    intake: Intake,
}

impl Relay {
    /// Grants a fast start at the tier that is asked for or below, if there is room to spare.
    pub(super) async fn accept_fast(
        self: &Arc<Self>,
        mut stream: Box<dyn Stream>,
        borrower: Borrower,
    ) -> io::Result<()> {
        let granted = self.wait_for_loan(borrower).await;
        entry::decide_fast(&mut *stream, granted.as_ref().map(|(tier, _)| *tier)).await?;
        let Some((tier, loan)) = granted else { return Ok(()) };
        let (relay, place) = (self.clone(), self.admission.fast_links.take(1));
        self.node.host.spawn(Pool::Paced, async move {
            let (_place, Ok(())) = (place, stream.adopt()) else { return };
            stream.hold_batches(FAST_BATCH_BYTES);
            let (port, now) =
                (Port::new(tier.key_lane(), &relay.admission.backlog), Instant::now());
            let up_rate = tier.beat(Direction::Up).rate();
            let mut end = FastLink {
                relay,
                port: port.clone(),
                tier,
                loan,
                ends_at: now + LENGTH,
                ending: None,
                intake: Intake::new(up_rate, REQUEST_INTERVAL, REQUEST_BURST),
            };
            link::run(stream, &mut end, &AtomicWaker::new()).await;
            port.close();
        });
        Ok(())
    }

    /// Arrivals bunch, and a short wait beats a refusal. Whoever has waited long gets a lower
    /// tier even if the higher is free, which lets a long line move faster.
    async fn wait_for_loan(&self, borrower: Borrower) -> Option<(Tier, Loan)> {
        let bandwidth = &self.admission.bandwidth;
        let lend = |tier: Tier| {
            let rate = tier.beat(Direction::Down).rate() + tier.beat(Direction::Up).rate();
            let borrower =
                Borrower { request: FastRequest { tier, ..borrower.request }, ..borrower };
            Some((tier, bandwidth.lend(&self.node, rate, Some(borrower))?))
        };
        let (ticket, began) = (bandwidth.spare.line_up(borrower), Instant::now());
        let asked = borrower.request.tier;
        // With nothing lent there is nothing to wait for.
        while began.elapsed() < WAIT_MAX && bandwidth.spare.lent() > 0 {
            let is_late = asked == Tier::High && began.elapsed() >= WAIT_FOR_HIGH;
            if ticket.is_first()
                && let Some(granted) = lend(if is_late { Tier::Medium } else { asked })
            {
                return Some(granted);
            }
            sleep(ROOM_CHECK).await;
        }
        ticket.is_first().then(|| asked.and_below().find_map(lend))?
    }
}

impl FastLink {
    /// Here a `Create` starts with the circuit's lane.
    fn create(&self, frame: Frame<'_>) -> Result<(), LinkError> {
        let (lane, body) = frame.body.split_first_mut().ok_or(LinkError::Violation)?;
        let lane = Lane::from_byte(*lane).filter(|lane| self.tier.circuits_max(*lane) > 0);
        let lane = lane.filter(|_| self.port.circuits() < CIRCUITS_MAX);
        let lane = lane.ok_or(LinkError::Violation)?;
        Hop::create(&self.relay, &self.port, lane, Frame { body, ..frame });
        Ok(())
    }

    fn may_run(&self, lane: Lane) -> bool {
        let runs =
            |it: &&_| matches!(it, Passage::Hop(hop) if hop.lane == lane && hop.is_running());
        self.port.passages().iter().filter(runs).count() < self.tier.circuits_max(lane)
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
        let mut queue = self.port.queue.lock();
        queue.handle_tick()?;
        if let Some(ticks) = &mut self.ending {
            *ticks = ticks.checked_sub(1).ok_or(LinkError::Refused)?;
        } else if self.loan.is_revoked() || now >= self.ends_at {
            self.ending = Some(ENDING_TICKS);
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
        self.intake.count_bytes(now, count)
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        self.intake.count_frame(now, frame.kind)?;
        match (frame.kind, self.port.hop(frame.circuit)) {
            (Kind::Create, _) => self.create(frame)?,
            (Kind::Run, Some(hop)) if !self.may_run(hop.lane) => return Err(LinkError::Violation),
            (Kind::Cell | Kind::Note | Kind::Run | Kind::Close, Some(hop)) => {
                hop.forward(now, frame);
            }
            // It crossed a `Close` on the way.
            (Kind::Cell | Kind::Note | Kind::Run | Kind::Close, None) => {}
            _ => return Err(LinkError::Violation),
        }
        Ok(())
    }
}
