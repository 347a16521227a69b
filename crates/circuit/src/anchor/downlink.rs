//! What waits at the middle to go down a leg.
//!
//! A courier is never asked to wait for a client that has gone quiet, since that would show when
//! it left. Its cells are held for a while, and then dropped.
//!
//! On a leg that ticks down, an empty cell takes the place of one that is late, and all later
//! cells then wait that much longer. So the queue is as deep as the courier's link has needed.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Direction, Shape, Time,
    message::{NO_TAIL, TailId},
};

/// A backlog that has stood for this long is not jitter.
const STANDING: Duration = Duration::from_secs(1);
/// On a leg that ticks down, a backlog up to this long may be left from an earlier tail. A courier
/// that was told to skip it would know that it does not have the first.
const LEFT_OVER_MAX: Duration = Duration::from_millis(400);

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
    /// The backlog that stood throughout the period before, unless it has been dealt with.
    left_over: usize,
    /// When a leg that ticks down sends its next cell.
    ticks_at: Option<Time>,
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

    /// Whether a leg that ticks down must send a cell `now`. The next is due an `interval` later.
    pub fn take_tick(&mut self, now: Time, interval: Duration, shape: &Shape) -> bool {
        // Half a tick early, so that a batch that is a little early or late still has its cell.
        let at = self.ticks_at.get_or_insert(now.saturating_sub(shape.tick / 2));
        let is_due = *at <= now;
        if is_due {
            // Ticks that a blocked link has missed are not made up.
            *at = (*at + interval).max(now + shape.tick / 4);
        }
        is_due
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.ticks_at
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
        let is_left_over = shape.ticks_down && shortest <= shape.ticks_in(LEFT_OVER_MAX) as usize;
        let skipped = if is_left_over { 0 } else { shortest };
        self.left_over = shortest - skipped;
        // After a skip, the next period must begin from what the skip has left.
        self.shortest = (self.queue.len().saturating_sub(skipped), now);
        skipped
    }

    /// Call it as a tail is about to end. Returns how many of its last cells to drop, which ends a
    /// backlog that is no longer needed. Neither the courier nor the guard can see that.
    pub fn take_left_over(&mut self) -> usize {
        std::mem::take(&mut self.left_over).min(self.shortest.0)
    }

    pub fn cells_not_from(&self, tail: TailId) -> usize {
        self.queue.iter().filter(|held| ![tail, NO_TAIL].contains(&held.from)).count()
    }

    /// Whether a cell waits that is too large for `shape`.
    pub fn exceeds(&self, shape: &Shape) -> bool {
        self.queue.iter().any(|held| held.bytes.len() > shape.tail_cell_bytes(Direction::Down))
    }

    pub fn has_notes(&self) -> bool {
        self.queue.iter().any(|held| held.from == NO_TAIL)
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }
}
