//! The courier's end of a tail.

use shelf_format::signing::SigningKey;

use crate::{
    Broken, Direction, Shape,
    onion::{self, Layer},
};

/// A courier that is behind makes up so many cells at the end of a tail.
pub(crate) const LAST_CELLS_MAX: u32 = 2;

/// It cannot tell an idle client from one that has gone: both send only noise.
pub struct Tip {
    layer: Layer,
    payload_bytes: usize,
    skips: u8,
    ticks: u32,
}

impl Tip {
    /// Answers a `Create`. Returns the body of the `Created` too.
    pub fn answer(key: &SigningKey, shape: Shape, share: &[u8]) -> Result<(Self, Vec<u8>), Broken> {
        let (layer, reply) = onion::answer(key, shape.lane, share)?;
        let payload_bytes = shape.payload_bytes[Direction::Down as usize];
        Ok((Self { layer, payload_bytes, skips: 0, ticks: 0 }, reply))
    }

    /// The fragments in a cell, or `None` if it is noise.
    pub fn open<'a>(&mut self, cell: &'a mut [u8]) -> Option<&'a [u8]> {
        self.layer.up.open(cell).ok().map(|payload| &*payload)
    }

    /// The middle holds so many `cells` that the leg has had no room for.
    pub fn skip(&mut self, cells: u8) {
        self.skips = cells;
    }

    /// How many ticks are still owed when the tail ends, after `ticks` in all. The client counts on
    /// their cells.
    pub fn ticks_owed(&self, ticks: u32) -> u32 {
        ticks.saturating_sub(self.ticks).min(LAST_CELLS_MAX)
    }

    /// Call it once a tick. Makes `cell` from the fragments that `fill` adds, up to the size that
    /// it is given, unless this tick is skipped.
    pub fn make_cell(
        &mut self,
        cell: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>, usize),
    ) -> bool {
        self.ticks += 1;
        if self.skips > 0 {
            self.skips -= 1;
            return false;
        }
        cell.clear();
        fill(cell, self.payload_bytes);
        cell.resize(self.payload_bytes, 0);
        self.layer.down.seal_onto(cell, 0);
        true
    }
}
