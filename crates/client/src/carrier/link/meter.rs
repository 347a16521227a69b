//! Measures how much of an active link's rate gets through, each way.
//!
//! A link is always full, so this shows nothing of what it carries (R7).

use std::{ops::AddAssign, time::Duration};

use shelf_net::{
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode},
};

/// A way is short if less than this share of its batches got through.
pub const ENOUGH: f64 = 0.85;
/// While each window brings this many times the last, TCP is still finding the line's rate.
pub const RAMP: f64 = 2.5;

/// What a link carried in one window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    pub ticks: u32,
    /// A tick sends none while the connection has not taken the last.
    pub batches_sent: u32,
    pub batches_received: u32,
    pub bytes_received: usize,
    /// What the guard's batches on those ticks add up to, which is more while the link opens.
    pub bytes_due: usize,
    /// From couriers.
    pub cells: u32,
}

/// Counts in ticks, so that time for which the client did not run is not held against the line.
pub struct Meter {
    beat: Beat,
    window: Duration,
    so_far: Reading,
}

impl Reading {
    /// Whether enough batches got through in `direction`.
    pub fn keeps_up(&self, direction: Direction) -> bool {
        let batches = match direction {
            Direction::Up => self.batches_sent,
            Direction::Down => self.batches_received,
        };
        f64::from(batches) >= f64::from(self.ticks) * ENOUGH
    }

    pub fn keeps_up_both_ways(&self) -> bool {
        self.keeps_up(Direction::Up) && self.keeps_up(Direction::Down)
    }

    /// Whether nothing came at all, which says nothing about the rate.
    pub fn is_outage(&self) -> bool {
        self.bytes_received == 0
    }
}

impl AddAssign for Reading {
    fn add_assign(&mut self, later: Self) {
        self.ticks += later.ticks;
        self.batches_sent += later.batches_sent;
        self.batches_received += later.batches_received;
        self.bytes_received += later.bytes_received;
        self.bytes_due += later.bytes_due;
        self.cells += later.cells;
    }
}

impl Meter {
    pub fn new(lane: Lane, window: Duration) -> Self {
        let beat = Beat::steady(lane, Mode::Active, Direction::Down);
        Self { beat, window, so_far: Reading::default() }
    }

    /// Begins a new window, on `lane`.
    pub fn step_down(&mut self, lane: Lane) {
        *self = Self::new(lane, self.window);
    }

    /// Begins a new window, since the batches so far were not of the full size.
    pub fn restart(&mut self) {
        self.so_far = Reading::default();
    }

    pub fn sent_batch(&mut self) {
        self.so_far.batches_sent += 1;
    }

    pub fn count_cell(&mut self) {
        self.so_far.cells += 1;
    }

    pub fn received(&mut self, bytes: usize) {
        self.so_far.bytes_received += bytes;
        self.so_far.batches_received = (self.so_far.bytes_received / self.beat.bytes) as u32;
    }

    /// Call it on each tick, before that tick's batch, with the guard's `present` beat. Returns the
    /// window that has just ended.
    pub fn tick(&mut self, present: Beat) -> Option<Reading> {
        let is_over = self.beat.tick * self.so_far.ticks >= self.window;
        let reading = is_over.then(|| std::mem::take(&mut self.so_far));
        self.so_far.ticks += 1;
        self.so_far.bytes_due += present.bytes;
        reading
    }
}
