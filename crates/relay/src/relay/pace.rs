//! The beat of a link between relays. It follows the circuits that run, never what they carry.

use std::time::Duration;

use shelf_net::{
    lane::{Direction, Lane},
    link::{
        HEARTBEAT, LinkError, Outbox,
        frame::{self, Frame, Kind, NO_CIRCUIT},
        schedule::Beat,
    },
};
use tokio::time::Instant;

use super::headroom::Headroom;

/// A neighbour that is silent for this long is reported to the clients that use it.
pub const STALLED_AFTER: Duration = Duration::from_millis(400);

const DEAD_AFTER: Duration = Duration::from_secs(4);
/// The tick of a link that has only spare circuits.
const IDLE_TICK: Duration = Duration::from_millis(200);
const IDLE_UP_EVERY: u64 = 5;
/// Most visits have their links to themselves, so their cost is that of their batches. A shorter
/// tick makes no fetch quicker (journal/relay-cpu.md).
const VISITS_TICK_MIN: Duration = HEARTBEAT.saturating_mul(2);
const BATCHES_PER_TICK_MAX: u32 = 16;
/// The rate steps down only at multiples of this.
const PERIOD: Duration = Duration::from_millis(500);
/// Rates have this many significant bits, so on a busy link one circuit more or less rarely shows.
const STEP_BITS: u32 = 7;
/// Room beyond the running circuits, so that queues drain: four hundredths of each, up to this many.
/// A busier link has two for each, as a client's link has.
const SLACK_HUNDREDTHS: usize = 50;
/// A `pocket` link has room for this many more circuits than it runs, if both ends can afford
/// them. Without them, a cell could wait most of the lane's long tick at each hop.
const POCKET_SPARE_CIRCUITS: usize = 6;
/// What they cost a plan at either end, with headers. The way down costs more than the way up.
const SPARE_CIRCUITS_RATE: u64 =
    POCKET_SPARE_CIRCUITS as u64 * Lane::Pocket.relay_rate(Direction::Down);
/// One more reader's cell in each batch going up. Where a link has few circuits, cells that arrive
/// together would otherwise queue for most of a tick.
const UP_SLACK_BYTES: usize = 160;
/// Tails' cells never arrive together, but the frames that begin and end them do.
const TAIL_SLACK_BYTES: usize = 24;
/// Handshakes come on top of the rate, in whole units of this size.
const HANDSHAKE_UNIT_BYTES: usize = 1280;
const HANDSHAKE_UNITS_MAX: usize = 32;
const BACKLOG_MAX: Duration = Duration::from_secs(6);
const BACKLOG_BYTES_MIN: usize = 4 << 20;

/// Which part of its circuits a link carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stretch {
    Leg,
    Tail,
}

/// The circuits that run on a link.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub circuits: usize,
    /// Their cells together, in hundredths of one of the link's lane. A leg that has stepped down
    /// counts for less.
    pub hundredths: usize,
}

impl Load {
    /// So many circuits of the link's own lane.
    pub fn whole(circuits: usize) -> Self {
        Self { circuits, hundredths: 100 * circuits }
    }

    fn max(self, other: Self) -> Self {
        let hundredths = self.hundredths.max(other.hundredths);
        Self { circuits: self.circuits.max(other.circuits), hundredths }
    }
}

pub struct Pace {
    lane: Lane,
    /// The time between one circuit's cells.
    period: Duration,
    direction: Direction,
    frame_bytes: usize,
    batches: u64,
    /// The most seen in the last period, and in this one.
    peaks: [Load; 2],
    period_end: Instant,
    /// Set for visits' tails, most of which have a link to themselves for a few seconds. They end
    /// on the beat, so padding on after the last would hide nothing.
    stops_at_once: bool,
    /// Set until the batch that was hurried has gone, so that a blocked link does not spin.
    hurried: bool,
    spare_circuits: usize,
    /// Whether this end declines spare circuits, and whether the other last heard that it does.
    declines: bool,
    has_declined: bool,
    /// Whether the other end declines them.
    is_declined: bool,
    headroom: Headroom,
}

impl Pace {
    pub fn new(lane: Lane, direction: Direction, stretch: Stretch, headroom: Headroom) -> Self {
        let layers = if stretch == Stretch::Leg { 2 } else { 1 };
        let frame_bytes = frame::HEADER_BYTES + lane.cell_bytes(direction, layers);
        let has_slots = (stretch, direction) == (Stretch::Tail, Direction::Up);
        let mut pace = Self {
            lane,
            period: if has_slots { lane.shape().slot() } else { lane.tick() },
            direction,
            batches: 0,
            frame_bytes,
            peaks: Default::default(),
            period_end: Instant::now() + PERIOD,
            stops_at_once: lane.is_spare() && stretch == Stretch::Tail,
            hurried: false,
            spare_circuits: 0,
            declines: false,
            has_declined: false,
            is_declined: false,
            headroom,
        };
        pace.book(Load::default());
        pace
    }

    fn is_idle(&self) -> bool {
        self.circuits() == 0
    }

    /// Raises the rate to carry `running` circuits. True if the link should now tick for the new
    /// one's first cell: it was idle, or it goes up and its rate has risen by a tenth or more.
    pub fn reserve(&mut self, running: Load) -> bool {
        let before = self.circuits();
        self.peaks[1] = self.peaks[1].max(running);
        running.circuits > before
            && (before == 0 || self.direction == Direction::Up && before <= 10)
    }

    pub fn handle_tick(
        &mut self,
        now: Instant,
        silence: Duration,
        running: Load,
        outbox: &Outbox,
    ) -> Result<(), LinkError> {
        let backlog_max = self.frame_bytes * self.lane.ticks_in(BACKLOG_MAX) as usize;
        let backlog_max = BACKLOG_BYTES_MIN + backlog_max * self.circuits().max(1);
        if silence >= DEAD_AFTER || outbox.queued_bytes() + outbox.bulk_bytes() > backlog_max {
            return Err(LinkError::Silent);
        }
        if now >= self.period_end {
            (self.peaks, self.period_end) = ([self.peaks[1], Load::default()], now + PERIOD);
        }
        if self.stops_at_once && running.circuits == 0 && outbox.queued_bytes() == 0 {
            self.peaks = Default::default();
        }
        self.reserve(running);
        self.book(running);
        Ok(())
    }

    /// Books what the link sends beyond the grants of its `running` circuits. It gives up its spare
    /// circuits while they do not fit at either end.
    fn book(&mut self, running: Load) {
        let rate = match self.period == self.lane.tick() {
            true => self.lane.relay_rate(self.direction),
            false => self.lane.middle_rate() - self.lane.relay_rate(Direction::Down),
        };
        let granted = running.hundredths as u64 * rate / 100;
        let beyond = |pace: &Self| {
            let tick = pace.interval_for(pace.circuits().max(1));
            Beat { tick, bytes: pace.room_in(tick) }.rate() as i64 - granted as i64
        };
        self.spare_circuits = 0;
        let (bare, mut spare) = (beyond(self), 0);
        if self.lane == Lane::Pocket {
            let is_slow = self.period == self.lane.tick();
            let is_on_a_plan = self.headroom.is_on_a_plan();
            self.spare_circuits = if is_slow { POCKET_SPARE_CIRCUITS } else { 0 };
            spare = if is_on_a_plan { SPARE_CIRCUITS_RATE as i64 } else { beyond(self) - bare };
            let fits = self.headroom.fits(bare + spare);
            self.declines = is_on_a_plan && !fits;
            if !fits || self.is_declined {
                (self.spare_circuits, spare) = (0, 0);
            }
        }
        match self.is_idle() {
            true => self.headroom.book(0, 0),
            false => self.headroom.book(bare + spare, spare),
        }
    }

    /// Takes the other end's word on spare circuits.
    pub fn handle_mode(&mut self, frame: Frame<'_>) {
        self.is_declined = frame.flag();
    }

    /// An idle link sends handshakes and notices at once, since it has no rhythm to protect.
    pub fn hurry(&mut self, is_empty: impl FnOnce() -> bool) -> Option<Duration> {
        let hurry = self.is_idle() && !self.hurried && !is_empty();
        self.hurried |= hurry;
        hurry.then_some(Duration::ZERO)
    }

    /// The time between batches.
    pub fn interval(&self) -> Duration {
        if self.is_idle() { IDLE_TICK } else { self.interval_for(self.circuits()) }
    }

    /// The time between batches once a first circuit runs.
    pub fn lone_interval(&self) -> Duration {
        self.interval_for(1)
    }

    /// For a courier: how many of its middle's batches come between two of its own.
    pub fn arrivals_from_middle(&self) -> usize {
        if self.is_idle() {
            return 1;
        }
        let theirs = self.share_of(self.lane.shape().slot(), self.circuits());
        (self.interval().div_duration_f32(theirs).round() as usize).max(1)
    }

    fn interval_for(&self, circuits: usize) -> Duration {
        self.share_of(self.period, circuits + self.spare_circuits)
    }

    /// One cell's share of `period`: faster would only cut cells in pieces.
    fn share_of(&self, period: Duration, circuits: usize) -> Duration {
        let share = period / circuits as u32;
        let least = if self.lane.is_spare() { VISITS_TICK_MIN } else { HEARTBEAT };
        share.max(least).max(self.lane.tick() / BATCHES_PER_TICK_MAX)
    }

    /// The part of each batch that is for cells.
    pub fn cell_room(&self) -> usize {
        self.room_in(self.interval())
    }

    fn room_in(&self, interval: Duration) -> usize {
        let cells = self.peaks[0].max(self.peaks[1]).hundredths;
        let slack = SLACK_HUNDREDTHS.clamp(cells.div_ceil(50), cells.div_ceil(25));
        let hundredths = cells + slack.max(self.spare_circuits * 100);
        let step = 1 << (usize::BITS - hundredths.leading_zeros()).saturating_sub(STEP_BITS);
        let per_period = hundredths.next_multiple_of(step) * self.frame_bytes / 100;
        let share = per_period as u128 * interval.as_micros();
        let extra = match self.direction {
            Direction::Up if self.period == self.lane.tick() => UP_SLACK_BYTES,
            Direction::Up => TAIL_SLACK_BYTES,
            Direction::Down => 0,
        };
        share.div_ceil(self.period.as_micros()) as usize + extra
    }

    pub fn fill(&mut self, outbox: &mut Outbox, batch: &mut Vec<u8>) {
        self.hurried = false;
        self.batches += 1;
        if std::mem::replace(&mut self.has_declined, self.declines) != self.declines {
            outbox.push(Kind::Mode, NO_CIRCUIT, &[&[self.declines.into()]]);
        }
        // An idle link has no cells to hide, and only its downward silence is reported quickly.
        let keep_alive =
            self.direction == Direction::Down || self.batches.is_multiple_of(IDLE_UP_EVERY);
        let idle_room = outbox.queued_bytes().max(keep_alive.into());
        let room = if self.is_idle() { idle_room } else { self.cell_room() };
        let units = match outbox.bulk_bytes() {
            0 => 0,
            bytes => (bytes + frame::HEADER_BYTES).div_ceil(HANDSHAKE_UNIT_BYTES),
        };
        outbox.fill(batch, room + units.min(HANDSHAKE_UNITS_MAX) * HANDSHAKE_UNIT_BYTES);
    }

    /// The most circuits that have run lately.
    fn circuits(&self) -> usize {
        self.peaks[0].max(self.peaks[1]).circuits
    }

    /// The way that it sends.
    pub fn direction(&self) -> Direction {
        self.direction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_visits_link_to_its_courier_stops_with_its_last_circuit() {
        for (lane, stretch, stops) in [
            (Lane::Sprint, Stretch::Tail, true),
            (Lane::Sprint, Stretch::Leg, false),
            (Lane::Reader, Stretch::Tail, false),
        ] {
            let mut pace = Pace::new(lane, Direction::Down, stretch, Headroom::default());
            pace.reserve(Load::whole(1));
            pace.handle_tick(Instant::now(), Duration::ZERO, Load::whole(0), &Outbox::default())
                .unwrap();
            assert_eq!(pace.is_idle(), stops, "{lane}");
        }
    }

    #[test]
    fn a_link_has_room_for_its_circuits_and_little_more() {
        for lane in Lane::ALL {
            for running in 1..700 {
                let mut pace = Pace::new(lane, Direction::Down, Stretch::Leg, Headroom::default());
                pace.reserve(Load::whole(running));
                let offered = pace.cell_room() as f64 / pace.interval().as_secs_f64();
                let needed = (running * pace.frame_bytes) as f64 / lane.tick().as_secs_f64();
                let most = 1.06 * (running + pace.spare_circuits) as f64 / running as f64;
                assert!((1.019..most).contains(&(offered / needed)), "{lane} with {running}");
            }
        }
    }
}
