//! Padding that takes a courier's new link out of TCP's slow start before its first tail runs.
//!
//! A fast visit's cell is larger than a new connection's window. Its first cells would come late,
//! and the middle would then hold every later one for as long (journal/changes-of-tail.md).
//! Every such link gets the same padding, whatever its tails go on to carry.

use std::time::Duration;

use shelf_net::{
    host::FIRST_WINDOW_BYTES,
    lane::{Direction, Lane},
    link::schedule::Beat,
};

use super::headroom::Headroom;

/// About a round trip, in which the window can double. All batches must fit in a tail's lead.
const TICK: Duration = Duration::from_millis(100);
/// Each has the size of a tail's cells in a [`TICK`]. A window grows only to twice what it has carried,
/// so smaller ones would leave it no margin.
const BATCHES: u32 = 2;

/// What is left of one link's run-up.
pub struct RunUp {
    beat: Beat,
    batches_left: u32,
    headroom: Headroom,
}

impl RunUp {
    /// `None` on a lane that fits the first window in each [`TICK`]. Steady lanes keep their links.
    pub fn new(lane: Lane, headroom: Headroom) -> Option<Self> {
        let bytes = lane.cell_bytes(Direction::Down, 1) * lane.ticks_in(TICK) as usize;
        let beat = Beat { tick: TICK, bytes };
        let is_needed =
            lane.is_spare() && lane.circuit_bytes_in(Direction::Down, TICK) > FIRST_WINDOW_BYTES;
        is_needed.then_some(Self { beat, batches_left: BATCHES, headroom })
    }

    pub fn interval(&self) -> Duration {
        self.beat.tick
    }

    /// Pads a `batch` that holds no frame. Returns false once the run-up is over, or the server
    /// has no bandwidth to spare for it.
    pub fn pad(&mut self, batch: &mut Vec<u8>) -> bool {
        let rate = self.beat.rate() as i64;
        let goes_on = self.batches_left > 0 && self.headroom.fits(rate);
        if goes_on {
            self.batches_left -= 1;
            self.headroom.book(rate, 0);
            batch.resize(self.beat.bytes, 0);
        }
        goes_on
    }
}
