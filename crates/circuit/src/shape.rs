//! The sizes and times of a circuit, which all three of its ends must agree on.

use std::time::Duration;

use crate::{
    Time,
    message::{DownHeader, UP_HEADER_BYTES},
    onion::TAG_BYTES,
};

/// Tails begin and end on multiples of this. It is all that a courier can learn of when a client
/// started, and the longest that a start waits for.
pub const BEAT: Duration = Duration::from_secs(2);

const REST: Duration = Duration::from_millis(150);
/// Up to this size, filler cells are cheap.
const SMALL_CELL_BYTES: usize = 512;
const SMALL_SLOT_MAX: Duration = Duration::from_millis(250);

/// Up is from the client towards the courier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

/// What a lane makes of its circuits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// The lane's byte, which each handshake signs.
    pub lane: u8,
    /// The time between a leg's cells.
    pub tick: Duration,
    /// What client and courier put in each cell, by direction.
    pub payload_bytes: [usize; 2],
    /// The longest life that a tail may have on a new leg, and on any.
    pub life_max: [Duration; 2],
    /// The longest that an unused standby outlasts its leg.
    pub linger_max: Duration,
    /// Whether the middle sends exactly one cell down on each tick, whenever the courier's come.
    /// A guard then sees nothing of the packets that the courier has had to send again (B800).
    pub ticks_down: bool,
}

impl Shape {
    /// The size of a cell between middle and courier.
    pub const fn tail_cell_bytes(&self, direction: Direction) -> usize {
        self.payload_bytes[direction as usize] + TAG_BYTES
    }

    /// The size of a cell between client and middle.
    pub const fn leg_cell_bytes(&self, direction: Direction) -> usize {
        let header = [UP_HEADER_BYTES, DownHeader::BYTES][direction as usize];
        header + self.tail_cell_bytes(direction) + TAG_BYTES
    }

    /// The one with the larger cells.
    pub(crate) fn larger(self, other: Self) -> Self {
        if other.is_larger_than(&self) { other } else { self }
    }

    pub(crate) fn is_larger_than(&self, other: &Self) -> bool {
        self.tail_cell_bytes(Direction::Down) > other.tail_cell_bytes(Direction::Down)
    }

    /// The time between the cells that go up a tail. It is under a tick, or cells that a delay had
    /// bunched would wait at the middle for ever.
    pub fn slot(&self) -> Duration {
        match self.payload_bytes[Direction::Up as usize] {
            ..=SMALL_CELL_BYTES => (self.tick / 2).min(SMALL_SLOT_MAX),
            _ => self.tick * 24 / 25,
        }
    }

    /// How long before its beat a tail's handshake goes to the courier.
    pub fn lead(&self) -> Duration {
        self.longer_of(Duration::from_secs(1), 4)
    }

    /// How long before its beat cells start to go up a tail, so that the first to come down have
    /// answers in them.
    pub fn head_start(&self) -> Duration {
        self.longer_of(Duration::from_millis(300), 1)
    }

    /// The longest round trip at which a leg still runs at full rate.
    pub fn round_trip_max(&self) -> Duration {
        self.longer_of(Duration::from_secs(3), 9)
    }

    /// The life of a tail that asks for `beats`, on a leg that has run for `age`. A client that
    /// leaves costs the network the rest of it, so a long one must be earned.
    pub(crate) fn life(&self, beats: u16, age: Duration) -> Duration {
        let most = (2 * age).clamp(self.life_max[0], self.life_max[1]);
        BEAT * u32::from(beats).min((most.as_millis() / BEAT.as_millis()) as u32).max(1)
    }

    /// The time between the cells of a leg that waits for its first tail. A fast visit's guard
    /// fills the room with headlines.
    pub(crate) fn resting_tick(&self) -> Duration {
        if self.tick * 3 <= REST { self.tick + REST } else { self.tick }
    }

    pub(crate) fn longer_of(&self, span: Duration, ticks: u32) -> Duration {
        span.max(self.tick * ticks)
    }

    pub(crate) fn ticks_in(&self, span: Duration) -> u32 {
        span.as_millis().div_ceil(self.tick.as_millis()) as u32
    }
}

/// The first beat that is not before `time`.
pub(crate) fn beat_from(time: Time) -> Time {
    Time::from_nanos_u128(time.as_nanos().next_multiple_of(BEAT.as_nanos()))
}
