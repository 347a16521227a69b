//! What waits at the middle to go down a leg.
//!
//! A courier is never asked to wait for a client that has gone quiet, since that would show when
//! it left. Its cells are held for a while, and then dropped.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Shape, Time,
    message::{NO_TAIL, TailId},
};

/// A backlog that has stood for this long is not jitter.
const STANDING: Duration = Duration::from_secs(1);

/// A tail's cell, or a note.
pub struct Held {
    pub from: TailId,
    pub number: u16,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Downlink {
    queue: VecDeque<Held>,
    /// When the leg's next cell would be due at its rate.
    due_at: Time,
    /// The shortest that the queue has been, and since when.
    shortest: (usize, Time),
}

impl Downlink {
    pub fn push(&mut self, held: Held, shape: &Shape) {
        if self.queue.len() >= shape.ticks_in(shape.round_trip_max()) as usize {
            self.shed();
        }
        self.queue.push_back(held);
    }

    /// Drops all but the notes. The client asks again for all that it lacks, so no cell would help.
    pub fn shed(&mut self) {
        self.queue.retain(|held| held.from == NO_TAIL);
        self.shortest.0 = 0;
    }

    /// Whether to send a cell. With nothing to carry, one still says what the middle has received.
    pub fn has_cell(&self, now: Time, shape: &Shape) -> bool {
        !self.queue.is_empty() || now >= self.due_at + shape.tick
    }

    /// What the next cell carries.
    pub fn pop(&mut self, now: Time, shape: &Shape) -> Held {
        let held = self.queue.pop_front();
        self.due_at = match held {
            Some(_) => self.due_at.max(now) + shape.tick * 99 / 100,
            None => now.saturating_sub(shape.tick / 2),
        };
        self.shortest.0 = self.shortest.0.min(self.queue.len());
        held.unwrap_or(Held { from: NO_TAIL, number: 0, bytes: Vec::new() })
    }

    /// Call it when the client is heard. Returns how many cells the courier should now leave out.
    pub fn take_standing(&mut self, now: Time, shape: &Shape) -> usize {
        let (shortest, since) = self.shortest;
        if now < since + shape.longer_of(STANDING, 4) {
            return 0;
        }
        // After a skip, the next period must begin from what the skip has left.
        self.shortest = (self.queue.len().saturating_sub(shortest), now);
        shortest
    }

    pub fn cells_not_from(&self, tail: TailId) -> usize {
        self.queue.iter().filter(|held| ![tail, NO_TAIL].contains(&held.from)).count()
    }

    pub fn has_notes(&self) -> bool {
        self.queue.iter().any(|held| held.from == NO_TAIL)
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }
}
