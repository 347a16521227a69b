//! A guard's end of a client's link. It pads whatever happens further along (R7).

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use shelf_feedstore::notices::Cursor;
use shelf_net::{
    hold,
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    link::{
        Endpoint, LinkError,
        frame::{
            BULK_PART_BYTES_MAX, CircuitId, Frame, HEADER_BYTES, Kind, MODE_ACTIVE, MODE_FAILOVER,
            MODE_WARM, NO_CIRCUIT, OPENS_WITH_RELIEF,
        },
        prefetch,
        schedule::{Beat, Mode, Schedule, relief_time},
    },
    visit,
};
use tokio::time::Instant;

use super::{
    Relay,
    admission::Share,
    bandwidth::{Grant, Priority},
    bill::LinkBill,
    hop::Hop,
    meter::{Intake, Meter},
    port::{End, Port},
    roster_feed::{Piece, RosterFeed},
    sources::{Place, Shortage},
    spare::{Loan, Notice},
};

const DEAD_AFTER: Duration = Duration::from_secs(10);
/// A client that was told to step down may take this much longer than the notice.
const STEP_GRACE: Duration = Duration::from_secs(2);
/// Legs follow their link down a step once their larger tails have ended, which takes under this.
const LEGS_STEP_WITHIN: Duration = Duration::from_secs(10);
const CIRCUITS_MAX: usize = 8;
const BACKLOG_MAX: Duration = Duration::from_secs(8);
const BULK_BACKLOG_BYTES_MAX: usize = 2 * BULK_PART_BYTES_MAX;
/// The rate of frames other than cells, and how far a client may get ahead of it.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_BURST: Duration = Duration::from_secs(6);
/// Each answer to a ping is a batch beyond the link's rate, so only this many are given at once.
const PINGS_BURST: u32 = 3;
/// The most padding that one batch fills. A fast lane's could overrun the client.
const FILLED_BYTES_MAX: usize = 64 * 1024;

/// One client's link, warm or active. A visit's is active for all its life.
pub struct ClientLink {
    relay: Arc<Relay>,
    port: Arc<Port>,
    /// A visit has one only behind a bridge. Otherwise its loan is what addresses share.
    place: Option<Place>,
    /// What that was last told.
    runs_legs: bool,
    made_at: Instant,
    ticked_at: Instant,
    schedule: Schedule,
    active: Option<(Share, Vec<Grant>)>,
    warm_rate: Option<Grant>,
    /// What the opening beat sends beyond the steady one.
    opening_rate: Option<Share>,
    /// Whether the link is warm, and still waits for room to open.
    awaits_opening: bool,
    /// Whether the link is to go warm once its queued cells have left. At a warm link's rate they
    /// could hold up every later frame for minutes.
    is_going_warm: bool,
    /// Until then the link may run one more circuit.
    relief_until: Instant,
    /// When a visit's link ends, unless it has stepped down to that lane by then.
    deadline: Option<(Instant, Option<Lane>)>,
    /// The fastest step that its legs may run on, and when that falls to the link's own.
    legs_step: (Lane, Option<Instant>),
    /// Ticks left before a refused link is dropped, which lets the refusal out.
    refused: Option<u8>,
    new_phase: Option<Duration>,
    intake: Intake,
    bill: LinkBill,
    pings: Meter,
    /// `None` until the client has asked for updates.
    roster: Option<RosterFeed>,
    /// Its place in the broadcast, and the rest of the item that is on its way.
    broadcast: (Cursor, Bytes),
    is_recaps_turn: bool,
}

impl ClientLink {
    pub fn new(relay: Arc<Relay>, port: Arc<Port>, place: Place) -> Self {
        let warm_rate = Beat::steady(port.lane, Mode::Warm, Direction::Down).rate();
        // A warm link costs little, whatever its lane.
        let warm_rate =
            relay.grant(Lane::Pocket, warm_rate, priority_of(&place, Priority::Admitted));
        let mut link =
            Self { warm_rate, place: Some(place), ..Self::in_mode(Mode::Warm, relay, port) };
        match link.warm_rate {
            Some(_) => link.open(Mode::Warm, link.made_at),
            None => link.refuse(),
        }
        link
    }

    pub fn of_visit(
        relay: Arc<Relay>,
        port: Arc<Port>,
        place: Option<Place>,
        loan: Grant,
        schedule: Schedule,
    ) -> Self {
        let opening = schedule.beat(Direction::Down).rate();
        relay.admission.bandwidth.lend_for_opening(&relay.node, &loan, opening);
        let active = relay.admission.fast_links.take(1).map(|share| (share, vec![loan]));
        Self { active, place, schedule, ..Self::in_mode(Mode::Active, relay, port) }
    }

    fn in_mode(mode: Mode, relay: Arc<Relay>, port: Arc<Port>) -> Self {
        let (lane, now) = (port.lane, Instant::now());
        let up_rate = Beat::opening(lane, Mode::Active, Direction::Up).rate();
        let cursor = relay.bulletin.read().cursor();
        Self {
            broadcast: (cursor, Bytes::new()),
            is_recaps_turn: false,
            bill: relay.bill_for_link(lane),
            relay,
            port,
            place: None,
            runs_legs: false,
            made_at: now,
            ticked_at: now,
            schedule: Schedule::new(lane, mode, now),
            active: None,
            warm_rate: None,
            opening_rate: None,
            awaits_opening: false,
            is_going_warm: false,
            relief_until: now,
            deadline: None,
            legs_step: (lane, None),
            refused: None,
            new_phase: None,
            intake: Intake::new(up_rate, REQUEST_INTERVAL, REQUEST_BURST),
            pings: Meter::new(now),
            roster: None,
        }
    }

    fn set_mode(&mut self, mode: Mode, priority: Priority, now: Instant) {
        if mode == self.schedule.mode() {
            return;
        }
        (self.active, self.opening_rate) = (None, None);
        let Some(place) = &self.place else { return };
        if !place.set_weight(self.relay.weight(self.port.lane, mode)) {
            return self.refuse();
        }
        if mode == Mode::Active {
            let (relay, lane) = (&self.relay, self.port.lane);
            let claim = if lane == Lane::Pocket { Priority::Admitted } else { priority };
            let [priority, claim] = [priority, claim].map(|it| priority_of(place, it));
            // Both ways at once. Booked as its legs began to run, a rush would overfill the guard.
            let up = CIRCUITS_PER_LINK as u64 * lane.relay_rate(Direction::Up);
            let rate = || {
                let down = relay.grant(lane, lane.link_rate(Direction::Down), claim)?;
                Some(vec![down, relay.grant(lane, up, Priority::Admitted)?])
            };
            self.active = relay.admission.client(priority).and_then(|place| Some((place, rate()?)));
            if self.active.is_none() {
                self.make_room(Shortage::Here(0));
                return self.refuse();
            }
            // Shortly before the client's next tick: answers get the longest to arrive, and the
            // client has time to act on a missing cell.
            self.new_phase = Some(lane.tick() * 8 / 10);
        }
        self.open(mode, now);
        if mode == Mode::Active {
            let time = hold::clock_frame(self.relay.node.host.unix_time());
            self.port.queue.lock().push(Kind::Clock, NO_CIRCUIT, &[&time]);
        }
    }

    /// Makes the change that the client has asked for, if it has.
    fn go_warm(&mut self, now: Instant) {
        if std::mem::take(&mut self.is_going_warm) {
            self.set_mode(Mode::Warm, Priority::Admitted, now);
        }
    }

    fn go_active(&mut self, priority: Priority, now: Instant) {
        self.go_warm(now);
        if self.refused.is_none() {
            self.set_mode(Mode::Active, priority, now);
        }
    }

    /// Starts `mode` on its opening beat and says so, or on the steady one if there is no room.
    ///
    /// Clients wait for that word. Otherwise a crowd's openings would fill the port, and time out.
    fn open(&mut self, mode: Mode, now: Instant) {
        let lane = self.port.lane;
        let [opening, steady] =
            [Beat::opening, Beat::steady].map(|beat| beat(lane, mode, Direction::Down));
        self.schedule = Schedule::new(lane, mode, now);
        self.opening_rate =
            self.relay.admission.opening(&self.relay.node, opening.rate() - steady.rate());
        // A warm link's steady beat would take minutes over each circuit.
        self.awaits_opening = self.opening_rate.is_none() && mode == Mode::Warm;
        match self.opening_rate {
            Some(_) if mode == Mode::Active && !relief_time(lane).is_zero() => {
                // The client's frames may be late by as much as the link survives.
                self.relief_until = now + DEAD_AFTER;
                self.port.queue.lock().push(Kind::Mode, NO_CIRCUIT, &[OPENS_WITH_RELIEF]);
            }
            Some(_) => self.port.queue.lock().push(Kind::Mode, NO_CIRCUIT, &[]),
            None => self.schedule.end_opening(),
        }
    }

    fn loan(&self) -> Option<&Loan> {
        self.active.as_ref()?.1.first()?.loan()
    }

    /// Passes on what the guard's plan asks of a visit. If the link cannot take that step, it ends
    /// on the mark, and its client comes back for the next.
    fn give_notice(&mut self, now: Instant) {
        let Some(notice) = self.loan().and_then(Loan::take_notice) else { return };
        let mut steps = self.schedule.lane().steps_in_place();
        self.deadline = match notice {
            Notice::StepTo(lane) if steps.any(|it| it == lane) => {
                self.port.queue.lock().push(Kind::Step, NO_CIRCUIT, &[&[lane as u8]]);
                Some((now + visit::NOTICE + STEP_GRACE, Some(lane)))
            }
            Notice::StepTo(_) | Notice::End => Some((now + visit::NOTICE, None)),
        };
    }

    /// Follows a visit's client down to `lane`.
    fn step_down(&mut self, lane: Lane, now: Instant) {
        if lane != self.schedule.lane() {
            self.legs_step.1 = Some(now + LEGS_STEP_WITHIN);
        }
        self.schedule.step_down(lane);
        // An opening keeps its loan until it is over.
        self.loan().filter(|_| !self.schedule.is_opening()).inspect(|loan| loan.step_down(lane));
        self.place.iter().for_each(|it| _ = it.set_weight(self.relay.weight(lane, Mode::Active)));
        self.deadline
            .take_if(|(_, most)| most.is_some_and(|it| lane.down_rate() <= it.down_rate()));
    }

    /// Ends the legs that have not followed the link down, since its loan no longer covers them.
    fn keep_legs_in_step(&mut self, now: Instant) {
        if self.legs_step.1.is_some_and(|at| at <= now) {
            self.legs_step = (self.schedule.lane(), None);
            self.port.hops().for_each(|hop| hop.keep_within(self.schedule.lane()));
        }
    }

    /// Whether the body of a `Run` names a faster step than its legs may have.
    fn is_above_step(&self, run: &[u8]) -> bool {
        let step = self.port.lane.step_named(run);
        step.is_some_and(|it| it.down_rate() > self.legs_step.0.down_rate())
    }

    fn running_max(&self, now: Instant) -> usize {
        CIRCUITS_PER_LINK + usize::from(now < self.relief_until)
    }

    fn answer_ping(&mut self, now: Instant) {
        let tick = self.schedule.tick();
        if self.schedule.mode() == Mode::Warm && self.pings.lead(now) < tick * PINGS_BURST {
            self.pings.charge(now, tick);
            self.new_phase = Some(Duration::ZERO);
        }
    }

    /// Has a far greedier address give way, so that this client's next try finds room.
    fn make_room(&self, shortage: Shortage) {
        let place = self.place.iter().filter(|_| !self.port.lane.is_spare());
        place.for_each(|it| _ = self.relay.entrance.make_room(it.source(), shortage));
    }

    fn refuse(&mut self) {
        self.relay.admission.refusals.inc_by((!self.port.lane.is_spare()).into());
        self.port.queue.lock().push(Kind::Close, NO_CIRCUIT, &[&[1]]);
        (self.refused, self.new_phase) = (Some(3), Some(Duration::ZERO));
    }

    /// Adds as much of the roster as a batch of `size` has room for.
    fn feed_roster(&mut self, size: usize) {
        let Some(feed) = &mut self.roster else { return };
        let (directory, queue) = (&self.relay.node.directory, &self.port.queue);
        let has_room = || {
            let outbox = &queue.lock().outbox;
            let room = size.saturating_sub(outbox.queued_bytes());
            outbox.bulk_bytes() < room.min(BULK_PART_BYTES_MAX)
        };
        while has_room()
            && let Some(Piece { flags, bytes }) = feed.next_piece(directory)
        {
            queue.lock().outbox.push_bulk(Kind::Roster, NO_CIRCUIT, &[&[flags], &bytes]);
        }
    }

    /// The roster's recap and the broadcast take the place of this batch's padding, so nothing ever
    /// waits behind them. They take turns to go first.
    fn fill_padding(&mut self, size: usize, now: Instant) {
        let (node, outbox) = (&self.relay.node, &mut self.port.queue.lock().outbox);
        let size = if outbox.bulk_bytes() > 0 {
            0
        } else {
            size.min(outbox.queued_bytes() + FILLED_BYTES_MAX)
        };
        self.is_recaps_turn ^= true;
        for is_recap in [self.is_recaps_turn, !self.is_recaps_turn] {
            while let room @ 1.. = size.saturating_sub(outbox.queued_bytes() + HEADER_BYTES + 1) {
                let (cursor, unsent) = &mut self.broadcast;
                let (kind, piece) = if is_recap {
                    (
                        Kind::Roster,
                        self.roster
                            .as_mut()
                            .and_then(|it| it.recap_piece(&node.directory, room, now)),
                    )
                } else {
                    if unsent.is_empty() {
                        // The link's beat must not wait for a writer.
                        let item =
                            self.relay.bulletin.try_read().and_then(|it| it.next(cursor, now));
                        *unsent = item.unwrap_or_default();
                    }
                    (Kind::Broadcast, (!unsent.is_empty()).then(|| Piece::cut(unsent, room, 0)))
                };
                let Some(Piece { flags, bytes }) = piece else { break };
                outbox.push(kind, NO_CIRCUIT, &[&[flags], &bytes]);
            }
        }
    }
}

/// The reserve is given on a client's word, so an address that has most of the guard gets none.
fn priority_of(place: &Place, claimed: Priority) -> Priority {
    if place.is_dominant() { Priority::Newcomer } else { claimed }
}

impl Endpoint for ClientLink {
    const FORWARDS: bool = true;

    fn cell_bytes_max(&self) -> usize {
        self.port.lane.cell_bytes(Direction::Up, 2)
    }

    fn interval(&self) -> Duration {
        self.schedule.tick()
    }

    fn rephase(&mut self, _now: Instant) -> Option<Duration> {
        self.new_phase.take()
    }

    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError> {
        let taken = now - std::mem::replace(&mut self.ticked_at, now);
        self.loan().inspect(|loan| loan.note_tick(now, self.interval(), taken));
        prefetch(&*self.port);
        self.give_notice(now);
        self.keep_legs_in_step(now);
        let is_over = self.port.lane.is_spare() && now - self.made_at > visit::LENGTH
            || self.deadline.is_some_and(|(at, _)| at <= now);
        let active = self.active.iter().flat_map(|(_, rates)| rates);
        let is_revoked = active.chain(&self.warm_rate).any(Grant::is_revoked);
        if is_revoked || is_over && self.active.is_some() {
            (self.active, self.warm_rate, self.opening_rate) = (None, None, None);
            self.refuse();
        }
        let served = if self.active.is_some() { self.port.running() } else { self.port.circuits() };
        if self.port.met_no_room.swap(false, Relaxed) && served == 0 {
            self.make_room(Shortage::FurtherOn);
        }
        let runs_legs = self.port.running() > 0;
        if std::mem::replace(&mut self.runs_legs, runs_legs) != runs_legs {
            self.place.iter().for_each(|it| it.set_runs_legs(runs_legs));
        }
        if self.port.running() > self.running_max(now) {
            return Err(LinkError::Violation);
        }
        if self.refused.is_none() && self.port.queue.lock().outbox.queued_bytes() == 0 {
            self.go_warm(now);
        }
        let was_opening = self.schedule.is_opening();
        self.schedule.advance(now);
        if was_opening && !self.schedule.is_opening() {
            self.loan().inspect(|loan| loan.step_down(self.schedule.lane()));
        }
        self.opening_rate.take_if(|_| !self.schedule.is_opening());
        if self.awaits_opening && self.refused.is_none() {
            self.open(Mode::Warm, now);
        }
        if let Some(ticks) = &mut self.refused {
            *ticks = ticks.checked_sub(1).ok_or(LinkError::Refused)?;
        }
        let lane = self.schedule.lane();
        let backlog_max = lane.batch_bytes(Direction::Down) * lane.ticks_in(BACKLOG_MAX) as usize;
        self.port.queue.lock().handle_tick()?;
        let outbox = &self.port.queue.lock().outbox;
        let is_clogged =
            outbox.queued_bytes() > backlog_max || outbox.bulk_bytes() > BULK_BACKLOG_BYTES_MAX;
        if silence >= DEAD_AFTER + self.interval()
            || is_clogged
            || self.relay.outreach.turns_away(self.made_at)
        {
            Err(LinkError::Silent)
        } else {
            Ok(())
        }
    }

    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>) {
        let mut size = self.schedule.beat_down().bytes;
        if self.refused.is_some() && self.port.running() == 0 {
            // Nothing pays for its padding now, and it has no cells to hide.
            size = size.min(self.port.queue.lock().outbox.queued_bytes());
        }
        self.port.queue.lock().release(now, size);
        self.feed_roster(size);
        self.fill_padding(size, now);
        self.port.queue.lock().outbox.fill(batch, size);
        self.bill.note_batch(batch.len(), 1);
    }

    fn handle_bytes(&mut self, now: Instant, count: usize) -> Result<(), LinkError> {
        self.bill.note_received(count);
        self.intake.count_bytes(now, count)
    }

    fn expect(&self, circuits: impl Iterator<Item = CircuitId>) {
        self.port.expect(circuits);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError> {
        self.intake.count_frame(now, frame.kind)?;
        match frame.kind {
            _ if self.refused.is_some() => {}
            Kind::Mode if !self.port.lane.is_spare() => match &*frame.body {
                // Running circuits would go on without the rate that was set aside for them.
                MODE_WARM if self.port.running() == 0 => self.is_going_warm = true,
                MODE_ACTIVE => self.go_active(Priority::Newcomer, now),
                MODE_FAILOVER => self.go_active(Priority::Admitted, now),
                _ => return Err(LinkError::Violation),
            },
            Kind::Step if self.port.lane.is_spare() => {
                let lane = self.schedule.lane().step_named(frame.body);
                self.step_down(lane.ok_or(LinkError::Violation)?, now);
            }
            Kind::Ping => self.answer_ping(now),
            Kind::Roster if self.roster.is_none() => {
                self.roster = Some(RosterFeed::new(&self.relay.node.directory, now));
            }
            Kind::Create if self.port.circuits() < CIRCUITS_MAX => {
                Hop::create(&self.relay, &self.port, frame);
            }
            Kind::Resume if self.port.lane.is_spare() && self.port.circuits() < CIRCUITS_MAX => {
                Hop::pass_resume(&self.relay, &self.port, frame);
            }
            Kind::Run
                if self.active.is_none()
                    || self.is_going_warm
                    || self.port.running() >= self.running_max(now) =>
            {
                return Err(LinkError::Violation);
            }
            Kind::Run if self.is_above_step(frame.body) => {
                self.port.hop(frame.circuit).inspect(|hop| hop.close(End::Broken));
            }
            Kind::Cell | Kind::Note | Kind::Rank | Kind::Run | Kind::Close => {
                if let Some(hop) = self.port.hop(frame.circuit) {
                    hop.forward(&self.port, now, frame);
                }
            }
            _ => return Err(LinkError::Violation),
        }
        Ok(())
    }
}
