//! What waits for a link's batches. Cells of a circuit that is ahead of its rate wait aside, and
//! take only room that is left over, so one circuit's burst delays no other.

use std::collections::BTreeMap;

use shelf_net::link::{
    LinkError, Outbox,
    frame::{CircuitId, HEADER_BYTES, Kind},
};
use tokio::time::Instant;

use super::backlog::Backlog;

pub struct Queue {
    pub outbox: Outbox,
    /// By the time at which each joins the outbox in any case.
    early: BTreeMap<(Instant, CircuitId), Vec<u8>>,
    early_bytes: usize,
    backlog: Backlog,
    has_overflowed: bool,
}

impl Queue {
    pub fn new(backlog: Backlog) -> Self {
        let (outbox, early) = Default::default();
        Self { outbox, early, early_bytes: 0, backlog, has_overflowed: false }
    }

    /// Whether the server has room for a cell of `bytes` on this link, which runs `circuits`.
    pub fn admit(&mut self, bytes: usize, circuits: usize) -> bool {
        self.has_overflowed |= !self.backlog.has_room(HEADER_BYTES + bytes, circuits);
        !self.has_overflowed
    }

    /// Counts what is still queued, on each tick. Fails once a cell was lost for lack of room.
    pub fn handle_tick(&mut self) -> Result<(), LinkError> {
        self.count();
        if self.has_overflowed { Err(LinkError::Silent) } else { Ok(()) }
    }

    fn count(&mut self) {
        self.backlog.set(self.outbox.queued_bytes() + self.early_bytes);
    }

    /// Queues a cell. Each cell of a circuit must be due later than the one before.
    pub fn push_cell(&mut self, now: Instant, due: Instant, circuit: CircuitId, parts: &[&[u8]]) {
        if due > now {
            let cell = parts.concat();
            self.early_bytes += cell.len();
            self.early.insert((due, circuit), cell);
        } else {
            self.release(now, 0);
            self.outbox.push(Kind::Cell, circuit, parts);
        }
        self.count();
    }

    /// Queues any other frame.
    pub fn push(&mut self, kind: Kind, circuit: CircuitId, parts: &[&[u8]]) {
        if kind == Kind::Close {
            self.early.retain(|(_, other), _| *other != circuit);
            self.early_bytes = self.early.values().map(Vec::len).sum();
        }
        self.outbox.push_by_kind(kind, circuit, parts);
    }

    /// Moves to the outbox the cells that are due, and more while it holds under `room` bytes.
    pub fn release(&mut self, now: Instant, room: usize) {
        while let Some(first) = self.early.first_entry()
            && (first.key().0 <= now || self.outbox.queued_bytes() < room)
        {
            let ((_, circuit), cell) = first.remove_entry();
            self.early_bytes -= cell.len();
            self.outbox.push(Kind::Cell, circuit, &[&cell]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use shelf_net::link::frame::Deframer;

    use super::*;

    fn sent(queue: &mut Queue) -> Vec<u8> {
        let (mut batch, mut deframer, mut cells) = (Vec::new(), Deframer::new(1), Vec::new());
        queue.outbox.fill(&mut batch, 100);
        deframer.extend(&batch);
        while let Some(frame) = deframer.next_frame().unwrap() {
            cells.extend(&*frame.body);
        }
        cells
    }

    #[test]
    fn early_cells_yield_to_other_circuits_keep_their_order_and_die_with_their_circuit() {
        let start = Instant::now();
        let at = |second: u8| start + Duration::from_secs(second.into());
        let mut queue = Queue::new(Backlog::new(&Default::default(), &mut Default::default()));
        for cell in 1..=3 {
            queue.push_cell(start, at(cell), 1, &[&[cell]]);
        }
        queue.push_cell(start, start, 2, &[&[20]]);
        queue.release(start, 2 * (HEADER_BYTES + 1));
        assert_eq!(sent(&mut queue), [20, 1]);

        queue.push_cell(at(4), at(4), 1, &[&[4]]);
        assert_eq!(sent(&mut queue), [2, 3, 4]);

        queue.push_cell(at(4), at(5), 1, &[&[5]]);
        queue.push(Kind::Close, 1, &[&[0]]);
        queue.release(at(9), 100);
        assert_eq!(sent(&mut queue), [0]);
    }
}
