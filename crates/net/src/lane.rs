//! Lanes, and every size and interval that follows from one.

use std::{fmt, ops::Range, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};
pub use shelf_circuit::Direction;
use shelf_circuit::{Shape, mux};
use shelf_format::STRIPE_DATA_BYTES;

use crate::link::{
    frame,
    schedule::{Beat, Mode},
};

/// Circuits that run side by side on one client link.
pub const CIRCUITS_PER_LINK: usize = 2;
/// With one, a raid that takes the active guard finds the warm one useless too often.
pub const WARM_LINKS: usize = 2;
/// The tick of a warm link that has finished opening, on every lane but `pocket`.
pub const WARM_TICK: Duration = Duration::from_secs(1);
/// The size of its batches.
pub const WARM_BATCH_BYTES: usize = 200;

/// How far ahead of a circuit's uplink errands are given to it.
pub const UPLOAD_LEAD: Duration = Duration::from_secs(3);

/// The longest read request with its flow tag. It must fit in one cell on every lane.
const READ_REQUEST_BYTES: usize = 106;
/// Room on a client link beyond its cells, without which one stall would delay it for ever.
const SLACK_PERCENT: usize = 2;
/// The frames that wake a warm link and run its circuits. Without room for them, the first cell
/// of a new circuit would end a tick late.
const SLACK_BYTES_MIN: usize = (1 + CIRCUITS_PER_LINK) * frame::HEADER_BYTES + 1;
const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;
/// Each lane's name, its rates down and up, and its tick in milliseconds.
const TABLE: [(&str, u64, u64, u64); 12] = [
    ("reader", 32 * KIB, 2 * KIB, 100),
    ("desk", 512 * KIB, 512 * KIB, 50),
    ("newsroom", 8 * MIB, 8 * MIB, 40),
    ("archive", 96 * MIB, 40 * MIB, 40),
    ("pocket", 4 * KIB, 320, 625),
    ("sprint", 576 * KIB, 14 * KIB, 50),
    ("jog", 280 * KIB, 6 * KIB, 50),
    ("trot", 96 * KIB, 4 * KIB, 50),
    ("walk", 48 * KIB, 2 * KIB, 100),
    ("stroll", 15 * KIB, 1700, 160),
    ("amble", 6 * KIB, 700, 400),
    ("field", 320 * KIB, 128 * KIB, 50),
];

/// A fixed rate in each direction, chosen before a client starts.
///
/// Its number is its byte on the wire. Their order is not that of the rates.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Lane {
    #[default]
    Reader,
    Desk,
    Newsroom,
    Archive,
    Pocket,
    // It must stand before the skipped ones. Serde counts those when it writes, but not when it reads.
    Field = 11,
    /// No client is started on this lane or the five after it. They are the steps of a visit.
    #[serde(skip)]
    Sprint = 5,
    #[serde(skip)]
    Jog,
    #[serde(skip)]
    Trot,
    #[serde(skip)]
    Walk,
    #[serde(skip)]
    Stroll,
    #[serde(skip)]
    Amble,
}

/// A name that is no lane's.
#[derive(Debug, thiserror::Error)]
#[error("the lanes are pocket, reader, field, desk, newsroom and archive")]
pub struct UnknownLane;

impl Lane {
    /// Those that a client can run on, slowest first.
    pub const ALL: [Self; 6] =
        [Self::Pocket, Self::Reader, Self::Field, Self::Desk, Self::Newsroom, Self::Archive];

    /// Those that run only in room that no other lane wants.
    pub const SPARE: [Self; 6] =
        [Self::Amble, Self::Stroll, Self::Walk, Self::Trot, Self::Jog, Self::Sprint];

    /// The inverse of `lane as u8`.
    pub fn from_byte(byte: u8) -> Option<Self> {
        Self::ALL.into_iter().chain(Self::SPARE).find(|lane| *lane as u8 == byte)
    }

    /// Whether it is one of [`Self::SPARE`].
    pub const fn is_spare(self) -> bool {
        self as u8 >= Self::Sprint as u8 && !matches!(self, Self::Field)
    }

    /// The next step down, for when there is no room for this one.
    pub const fn lower(self) -> Option<Self> {
        match self {
            Self::Reader => Some(Self::Pocket),
            Self::Sprint => Some(Self::Jog),
            Self::Jog => Some(Self::Trot),
            Self::Trot => Some(Self::Walk),
            Self::Stroll => Some(Self::Amble),
            _ => None,
        }
    }

    /// This lane, and each step down from it.
    pub fn and_below(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |lane| lane.lower())
    }

    /// This lane, and the steps down that a running link or leg can take. Those keep its tick, so
    /// that only the size of its cells changes.
    pub fn steps_in_place(self) -> impl Iterator<Item = Self> {
        self.and_below().take_while(move |it| it.tick() == self.tick())
    }

    /// The one of [`Self::steps_in_place`] that the body of a `Run` or `Step` frame names. An
    /// empty one names this lane.
    pub fn step_named(self, body: &[u8]) -> Option<Self> {
        self.steps_in_place().find(|it| body.is_empty() || body == [*it as u8])
    }

    /// As users write it.
    pub const fn name(self) -> &'static str {
        TABLE[self as usize].0
    }

    /// File bytes a second.
    pub const fn down_rate(self) -> u64 {
        TABLE[self as usize].1
    }

    /// File bytes a second.
    pub const fn up_rate(self) -> u64 {
        TABLE[self as usize].2
    }

    /// How many guards carry the lane at once.
    pub const fn links(self) -> usize {
        if matches!(self, Self::Archive) { 8 } else { 1 }
    }

    /// The time between a client link's batches, and between a circuit's cells.
    pub const fn tick(self) -> Duration {
        Duration::from_millis(TABLE[self as usize].3)
    }

    /// Whether it is one of the costly lanes, which give way to readers when servers are full.
    pub const fn is_fast(self) -> bool {
        self.down_rate() > Self::Reader.down_rate()
    }

    /// The longer of `span` and so many `ticks`, for timers that must also suit a slow tick.
    pub fn longer_of(self, span: Duration, ticks: u32) -> Duration {
        span.max(self.tick() * ticks)
    }

    /// Whole ticks in `span`, rounded up.
    pub const fn ticks_in(self, span: Duration) -> u32 {
        span.as_millis().div_ceil(self.tick().as_millis()) as u32
    }

    /// File bytes that one circuit carries in `span`.
    pub const fn circuit_bytes_in(self, direction: Direction, span: Duration) -> usize {
        let rate = match direction {
            Direction::Up => self.up_rate(),
            Direction::Down => self.down_rate(),
        };
        let circuits = (self.links() * CIRCUITS_PER_LINK) as u128;
        (rate as u128 * span.as_millis()).div_ceil(1000 * circuits) as usize
    }

    /// What the two ends of a circuit put in each cell.
    pub const fn payload_bytes(self, direction: Direction) -> usize {
        let data = self.circuit_bytes_in(direction, self.tick());
        let data = if data < READ_REQUEST_BYTES { READ_REQUEST_BYTES } else { data };
        // A header for each fragment that an ordinary cell holds.
        data + mux::HEADER_BYTES + data / 1024
    }

    /// A cell's size under `layers` of encryption: 1 next to the courier, else 2.
    pub const fn cell_bytes(self, direction: Direction, layers: usize) -> usize {
        match layers {
            1 => self.shape().tail_cell_bytes(direction),
            _ => self.shape().leg_cell_bytes(direction),
        }
    }

    /// How long an ordinary tail runs. It must outlast the order for the next, and on a fast lane
    /// the upload of a stripe.
    pub const fn turn(self) -> Range<Duration> {
        let (least, most) = match self {
            Self::Reader => (12, 18),
            Self::Field | Self::Desk | Self::Newsroom | Self::Archive => (24, 36),
            Self::Pocket => (90, 124),
            Self::Stroll => (8, 12),
            Self::Amble => (24, 32),
            _ => (4, 4),
        };
        Duration::from_secs(least)..Duration::from_secs(most)
    }

    /// How long a long tail runs. It runs on after its client has left, so it cannot be very long.
    pub const fn long_turn(self) -> Range<Duration> {
        let turn = self.turn().end;
        turn.saturating_mul(5)..turn.saturating_mul(7)
    }

    /// Its circuits' sizes and times.
    pub const fn shape(self) -> Shape {
        Shape {
            lane: self as u8,
            tick: self.tick(),
            payload_bytes: [self.payload_bytes(Direction::Up), self.payload_bytes(Direction::Down)],
            life_max: [self.turn().end, self.long_turn().end],
            // A visit has standbys at the middle that its fetches use.
            linger_max: Duration::from_secs(if self.is_spare() { 30 } else { 0 }),
            ticks_down: self.is_spare(),
        }
    }

    /// The size of every batch on an active client link.
    pub const fn batch_bytes(self, direction: Direction) -> usize {
        let cells = CIRCUITS_PER_LINK * (frame::HEADER_BYTES + self.cell_bytes(direction, 2));
        let slack = cells * SLACK_PERCENT / 100;
        cells + if slack < SLACK_BYTES_MIN { SLACK_BYTES_MIN } else { slack }
    }

    /// Bytes a second in one direction of an active client link, with TLS.
    pub const fn link_rate(self, direction: Direction) -> u64 {
        Beat::steady(self, Mode::Active, direction).rate()
    }

    /// What a client sends and receives in 30 days, before TCP and IP add their headers.
    pub const fn monthly_bytes(self) -> u64 {
        let active = self.link_rate(Direction::Up) + self.link_rate(Direction::Down);
        let warm = 2 * Beat::steady(self, Mode::Warm, Direction::Up).rate();
        (self.links() as u64 * active + WARM_LINKS as u64 * warm) * 30 * 24 * 3600
    }

    /// The most that one running circuit adds to a link between relays, whose rate is rounded up.
    pub const fn relay_rate(self, direction: Direction) -> u64 {
        self.link_rate(direction) / CIRCUITS_PER_LINK as u64 * 106 / 100
    }

    /// What a middle sends for one running leg and its tails. Slots come more often than ticks.
    pub fn middle_rate(self) -> u64 {
        let bytes = frame::HEADER_BYTES + self.cell_bytes(Direction::Up, 1);
        let slots = (bytes as f64 / self.shape().slot().as_secs_f64()) as u64;
        self.relay_rate(Direction::Down) + self.relay_rate(Direction::Up).max(slots)
    }

    /// The most errands that one circuit may have unanswered.
    pub const fn errands_max(self) -> usize {
        match self {
            Self::Newsroom | Self::Archive => 4096,
            Self::Field | Self::Desk | Self::Sprint => 1024,
            _ => 256,
        }
    }

    /// Errands that a courier starts each tick: several times what it takes to fill the lane.
    pub const fn errands_per_tick(self) -> u32 {
        match self {
            Self::Newsroom | Self::Archive => 32,
            Self::Field | Self::Desk => 8,
            Self::Pocket | Self::Sprint | Self::Amble => 4,
            _ => 2,
        }
    }

    /// The most bytes that unanswered errands may add up to. On a fast lane the next stripe goes up
    /// while the last is being stored.
    pub const fn errand_bytes_max(self) -> usize {
        let next = self.circuit_bytes_in(Direction::Up, UPLOAD_LEAD);
        let is_too_little = self.is_fast() && !self.is_spare() && next < STRIPE_DATA_BYTES;
        STRIPE_DATA_BYTES + 32 * 1024 + if is_too_little { STRIPE_DATA_BYTES } else { next }
    }
}

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Lane {
    type Err = UnknownLane;

    fn from_str(text: &str) -> Result<Self, UnknownLane> {
        let named = |lane: &Self| lane.name().eq_ignore_ascii_case(text.trim());
        Self::ALL.into_iter().find(named).ok_or(UnknownLane)
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::{BLOCK_BYTES, StripeName};

    use super::*;
    use crate::{errand::Errand, wire};

    #[test]
    fn every_lane_that_a_client_runs_on_is_read_back_as_itself() {
        for lane in Lane::ALL {
            assert_eq!(wire::decode(&wire::encode(&lane)).ok(), Some(lane));
        }
    }

    #[test]
    fn the_longest_read_fits_one_cell() {
        let half = BLOCK_BYTES as u32 / 2;
        let read = Errand::Read {
            stripes: vec![StripeName([0; 32]); 3],
            column: 23,
            offset: half,
            len: half,
        };
        assert!(wire::encode(&read).len() < READ_REQUEST_BYTES);
    }

    #[test]
    fn sizes_are_those_of_the_protocol_document() {
        let table = include_str!("../../../docs/reference/protocol.md");
        for lane in Lane::ALL.into_iter().chain(Lane::SPARE) {
            let (links, tick) = (lane.links(), lane.tick().as_millis());
            let both = |size: fn(Lane, Direction) -> usize| {
                format!("{} / {}", size(lane, Direction::Up), size(lane, Direction::Down))
            };
            let (payload, batch) = (both(Lane::payload_bytes), both(Lane::batch_bytes));
            let row = format!("| `{lane}` | {links} | {tick} ms | {payload} | {batch} |");
            assert!(table.contains(&row), "{row}");
        }
    }

    #[test]
    fn a_tails_handshake_comes_down_in_one_cell() {
        for lane in Lane::ALL.into_iter().chain(Lane::SPARE) {
            assert!(
                lane.payload_bytes(Direction::Down) > shelf_circuit::onion::REPLY_BYTES,
                "{lane}"
            );
        }
    }

    #[test]
    fn a_month_on_pocket_fits_13_gb() {
        assert!((10_600_000_000..13_000_000_000).contains(&Lane::Pocket.monthly_bytes()));
    }

    #[test]
    fn a_lane_carries_its_rate_and_little_more() {
        for lane in Lane::ALL {
            let cells = (lane.links() * CIRCUITS_PER_LINK) as f64 / lane.tick().as_secs_f64();
            let room = lane.payload_bytes(Direction::Down) - mux::HEADER_BYTES;
            let ratio = cells * room as f64 / lane.down_rate() as f64;
            assert!((1.0..1.002).contains(&ratio), "{lane}: {ratio}");
        }
    }
}
