//! Reads every block in turn, so that rot is found in blocks that nobody asks for (R12).

use shelf_net::placement;

use crate::repair::{
    Repair,
    machine::{Event, SCRUB_STEP_BLOCKS},
};

impl Repair {
    pub(super) fn scrub(&self, from: u64) -> Event {
        let mut positions = self.store.positions_after(from.., SCRUB_STEP_BLOCKS);
        positions.extend(self.store.positions_after(..from, SCRUB_STEP_BLOCKS - positions.len()));
        // While the whole disk is away, each read would only unlist a block.
        if self.store.unreadable() > 0 && self.store.probe().is_err() {
            positions.clear();
        }
        self.metrics.scrubbed.inc_by(positions.len() as u64);
        // If the disk refuses, the next pass tries again.
        let _ = self.store.remove_duplicates(&positions);
        let (roster, mut next_columns) = (self.node.directory.current(), Vec::new());
        for &position in &positions {
            // The store drops and reports what fails its check.
            let Ok(Some(block)) = self.store.read_back(position) else { continue };
            // One check of each next column is enough, so the second and third holders make none.
            let holders = placement::holders(roster.ring(), position);
            if self.has_saved(position) && holders.iter().skip(1).all(|it| it.id() != self.node.id)
            {
                next_columns.push(block.address.next_column());
            }
        }
        let next_from = positions.last().map_or(from, |last| last.wrapping_add(1));
        Event::Scrubbed { next_from, read: positions.len(), held: self.store.len(), next_columns }
    }
}
