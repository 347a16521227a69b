//! A fast start: a second link that a client keeps for its first minutes, in room that the fleet
//! has to spare. Everything about that link follows from its tier, and nothing from demand (R7).
//!
//! It runs **key circuits**, which carry what the reader asks for, and **feed circuits**, which
//! are many, thin and brief, so that each feed can have a courier of its own.

use std::{ops::Range, time::Duration};

use shelf_circuit::message::HANDSHAKE_BYTES_MAX;

use crate::{
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    link::{frame::HEADER_BYTES, schedule::Beat},
};

/// How long a fast start lasts, unless a guard takes its room back.
pub const LENGTH: Duration = Duration::from_secs(180);
/// Feed circuits are ordinary readers' circuits, and share the links between relays with those.
pub const FEED_LANE: Lane = Lane::Reader;
/// How long a key circuit's tails run. Its courier knows when each began.
pub const KEY_LIFE: Range<Duration> = Lane::Sprint.turn();
/// For this long, the client sends more, to build its first circuits.
pub const OPENING: Duration = Duration::from_millis(1500);

/// The first byte of a fast link is this plus its tier, which is no lane's byte.
const FIRST_BYTE: u8 = 0x80;
/// Room beyond the cells, without which one stall would delay the link for ever.
const SLACK_PERCENT: usize = 1;

/// One of the fixed rates of a fast start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// For lines of 10 Mbit/s or more.
    High,
    /// For 4 Mbit/s.
    Medium,
    /// For 1 Mbit/s, and for `pocket`.
    Low,
    /// For lanes that are fast already, and lack only the circuits to catch up on feeds.
    FeedsOnly,
}

impl Tier {
    pub const ALL: [Self; 4] = [Self::High, Self::Medium, Self::Low, Self::FeedsOnly];

    /// What a client of `lane` asks for.
    pub const fn first(lane: Lane) -> Self {
        match lane {
            Lane::Reader => Self::High,
            Lane::Pocket => Self::Low,
            _ => Self::FeedsOnly,
        }
    }

    /// This tier, and those that a client may step down to.
    pub fn and_below(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |tier| match tier {
            Self::High => Some(Self::Medium),
            Self::Medium => Some(Self::Low),
            Self::Low | Self::FeedsOnly => None,
        })
    }

    /// How it is named on the wire.
    pub const fn byte(self) -> u8 {
        FIRST_BYTE + self as u8
    }

    pub fn from_byte(byte: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|tier| tier.byte() == byte)
    }

    /// The lane of its key circuits, whose tick is the link's.
    pub const fn key_lane(self) -> Lane {
        [Lane::Sprint, Lane::Jog, Lane::Reader, Lane::Reader][self as usize]
    }

    pub const fn key_circuits(self) -> usize {
        [2, 2, 1, 0][self as usize]
    }

    /// How many feed circuits run at once.
    pub const fn feed_circuits(self) -> usize {
        [10, 6, 2, 10][self as usize]
    }

    /// How long a feed circuit's tails run.
    pub const fn feed_life(self) -> Range<Duration> {
        KEY_LIFE
    }

    /// The most circuits of `lane` that may run at once.
    pub fn circuits_max(self, lane: Lane) -> usize {
        usize::from(lane == self.key_lane()) * self.key_circuits()
            + usize::from(lane == FEED_LANE) * self.feed_circuits()
    }

    /// The longest cell on the link.
    pub fn cell_bytes_max(self, direction: Direction) -> usize {
        self.key_lane().cell_bytes(direction, 2).max(FEED_LANE.cell_bytes(direction, 2))
    }

    /// File bytes a second that its key circuits bring.
    pub const fn down_rate(self) -> u64 {
        self.key_lane().down_rate() / CIRCUITS_PER_LINK as u64 * self.key_circuits() as u64
    }

    /// The link's batches: a cell for each circuit's tick, and room to build the next circuits.
    pub const fn beat(self, direction: Direction) -> Beat {
        let (key_lane, tick) = (self.key_lane(), self.key_lane().tick());
        let key_cells = self.key_circuits() * (HEADER_BYTES + key_lane.cell_bytes(direction, 2));
        let feed_cells = self.feed_circuits() * (HEADER_BYTES + FEED_LANE.cell_bytes(direction, 2));
        let cells = key_cells + share_of(feed_cells, tick, FEED_LANE.tick());
        // Tails' handshakes travel in cells. This is for legs that are built again, and their standbys.
        let handshakes = 2 * HANDSHAKE_BYTES_MAX * self.feed_circuits();
        let building = HEADER_BYTES + share_of(handshakes, tick, self.feed_life().start);
        Beat { tick, bytes: cells + building + cells * SLACK_PERCENT / 100 }
    }

    /// The client's batches for the first [`OPENING`].
    pub const fn opening_beat(self) -> Beat {
        let steady = self.beat(Direction::Up);
        let handshakes = 3 * HANDSHAKE_BYTES_MAX * (3 * self.key_circuits() + self.feed_circuits());
        Beat { bytes: steady.bytes + share_of(handshakes, steady.tick, OPENING), ..steady }
    }

    /// What a whole fast start sends and receives, before TCP and IP add their headers.
    pub const fn bytes(self) -> u64 {
        let (up, down) = (self.beat(Direction::Up).rate(), self.beat(Direction::Down).rate());
        let opening = (self.opening_beat().rate() - up) * OPENING.as_millis() as u64 / 1000;
        (up + down) * LENGTH.as_secs() + opening
    }
}

/// What falls on one `tick` of `bytes` that are spread over `span`.
const fn share_of(bytes: usize, tick: Duration, span: Duration) -> usize {
    (bytes as u128 * tick.as_millis()).div_ceil(span.as_millis()) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_start_costs_what_readers_are_told() {
        for (lane, bytes_max) in [(Lane::Reader, 220_000_000), (Lane::Pocket, 12_000_000)] {
            let steady = lane.monthly_bytes() * LENGTH.as_secs() / (30 * 24 * 3600);
            assert!(Tier::first(lane).bytes() + steady < bytes_max, "{lane}");
        }
    }

    #[test]
    fn each_tier_fits_its_line_beside_the_steady_link() {
        for (tier, bits) in [(Tier::High, 10e6), (Tier::Medium, 4e6), (Tier::Low, 1e6)] {
            let rate = tier.beat(Direction::Down).rate() + Lane::Reader.link_rate(Direction::Down);
            assert!(rate as f64 * 8.0 < bits * 0.92, "{tier:?}: {rate}");
        }
    }

    #[test]
    fn sizes_are_those_of_the_protocol_document() {
        let table = include_str!("../../../docs/reference/protocol.md");
        for tier in Tier::ALL {
            let [up, down] = [Direction::Up, Direction::Down].map(|way| tier.beat(way));
            let (feeds, life) = (tier.feed_circuits(), tier.feed_life().start.as_secs_f32());
            let tick = up.tick.as_millis();
            let row = format!("| {feeds}, {life} s | {tick} ms | {} / {} |", up.bytes, down.bytes);
            assert!(table.contains(&row), "{row}");
        }
    }

    #[test]
    fn no_tier_is_taken_for_a_lane() {
        for tier in Tier::ALL {
            assert_eq!(Tier::from_byte(tier.byte()), Some(tier));
            assert_eq!(Lane::from_byte(tier.byte()), None);
        }
    }
}
