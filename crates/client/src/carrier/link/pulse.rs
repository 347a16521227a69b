//! Tells when a leg's handshakes or cells have stopped coming.
//!
//! Its time is that of the guard's batches, so no leg is blamed for its guard's silence.

use std::time::Duration;

use shelf_net::{lane::Lane, link::schedule::Schedule};

use crate::carrier::timing;

/// What has lately come down one leg.
pub struct Pulse {
    lane: Lane,
    /// A relay has said that its next link is silent.
    pub is_stalled: bool,
    /// Time without the answer or the cell that it waits for.
    silence: Duration,
    /// Whether all of its last handshake is known to have left the client.
    is_sent: bool,
    /// Cells that have come since it was last aged: all of them, and those from couriers.
    new_cells: [u32; 2],
    /// Cells that only the middle has sent, since the last from a courier.
    empty_cells: u32,
    /// How far its tails have fallen behind two thirds of their rate.
    deficit: Duration,
    /// Time since a tail last began, or was ordered.
    waited: Duration,
    /// From the newest tail's first errand to its first cell.
    head_start: Duration,
    /// What the slowest of the leg's own handshakes took. A first cell may take as long.
    handshake_time: Duration,
    has_served: bool,
    /// Whether the newest tail has yet to bring a cell.
    awaits_tail: bool,
}

impl Pulse {
    pub fn new(lane: Lane) -> Self {
        let (is_stalled, silence, is_sent, new_cells, empty_cells, deficit, waited) =
            Default::default();
        let (has_served, awaits_tail) = (false, true);
        Self {
            lane,
            is_stalled,
            silence,
            is_sent,
            new_cells,
            empty_cells,
            deficit,
            waited,
            head_start: Duration::ZERO,
            handshake_time: Duration::ZERO,
            has_served,
            awaits_tail,
        }
    }

    /// Starts the wait for a new handshake, or for a first cell.
    pub fn restart(&mut self) {
        (self.silence, self.is_sent) = (Duration::ZERO, false);
    }

    /// Notes the usher's or the middle's answer.
    pub fn answered(&mut self) {
        // A steady leg's answers wait for room on a warm link, which says nothing of its path.
        if self.lane.is_spare() {
            self.handshake_time = self.handshake_time.max(self.silence);
        }
        self.restart();
    }

    /// Notes a new tail, whose first cell is due after `wait`.
    pub fn await_tail(&mut self, wait: Duration) {
        (self.awaits_tail, self.waited, self.silence) = (true, Duration::ZERO, Duration::ZERO);
        // A middle that has yet to time the leg announces a tail as soon as it is built.
        let is_early = !self.has_served && !wait.is_zero();
        self.head_start = if is_early { wait.max(self.lane.shape().lead()) } else { wait };
    }

    pub fn ordered(&mut self, is_running: bool) {
        self.waited = Duration::ZERO;
        if !is_running {
            self.restart();
        }
    }

    /// Forgets what a tail that has been given up did not bring.
    pub fn forgive(&mut self) {
        (self.silence, self.deficit, self.is_stalled) = Default::default();
    }

    pub fn tail_served(&mut self) {
        self.awaits_tail = false;
    }

    pub fn count_cell(&mut self, is_from_courier: bool) {
        self.new_cells[0] += 1;
        self.new_cells[1] += u32::from(is_from_courier);
        self.empty_cells = if is_from_courier { 0 } else { self.empty_cells + 1 };
    }

    /// Counts `time` for a leg that does not run. It has no silence to end.
    pub fn age_building(&mut self, time: Duration, uplink_free: bool, waits: bool) -> Duration {
        self.is_sent |= uplink_free;
        self.silence =
            if waits { self.silence + time * u32::from(self.is_sent) } else { Duration::ZERO };
        Duration::ZERO
    }

    /// Counts `time` for one that does. Until it `has_tail`, the middle's own cells are enough.
    /// Returns the silence that has just ended, if it says something about the path.
    pub fn age_running(&mut self, time: Duration, uplink_free: bool, has_tail: bool) -> Duration {
        let [all, from_couriers] = std::mem::take(&mut self.new_cells);
        let cells = if has_tail { from_couriers } else { all };
        self.deficit = (self.deficit + time).saturating_sub(self.lane.tick() * cells * 3 / 2);
        self.waited += time * u32::from(has_tail || uplink_free);
        let was_serving = self.has_served && !self.awaits_tail && has_tail;
        self.has_served |= from_couriers > 0;
        self.awaits_tail |= !has_tail;
        if cells == 0 {
            self.silence += time;
            return Duration::ZERO;
        }
        std::mem::take(&mut self.silence) * u32::from(was_serving)
    }

    pub fn silence(&self) -> Duration {
        self.silence
    }

    /// Whether a courier's cell has ever come.
    pub fn has_served(&self) -> bool {
        self.has_served
    }

    /// Whether the middle has gone on sending since its courier last did.
    pub fn is_leg_alive(&self) -> bool {
        self.empty_cells > 0 && self.lane.tick() * (self.empty_cells + 3) >= self.silence
    }

    /// Whether a handshake is still in good time.
    pub fn is_in_time(&self, link: &Schedule) -> bool {
        !self.is_stalled && self.silence < timing::handshake_slow_after(link)
    }

    pub fn is_overdue(&self) -> bool {
        self.silence > self.lane.shape().round_trip_max()
    }

    /// Whether the middle has failed to begin the next tail, after one with so long a `life`.
    pub fn is_kept_waiting(&self, life: Duration) -> bool {
        self.waited > life + timing::tail_timeout(self.lane)
    }

    /// Whether a running leg's cells have been missing for longer than `patience` allows.
    pub fn has_stopped(&self, patience: Duration, has_spare: bool) -> bool {
        let limit = match self.awaits_tail {
            // With no spare, waiting is quicker than building, up to a point.
            _ if !has_spare => self.lane.shape().round_trip_max(),
            false if self.is_stalled => patience * 3 / 4,
            false => patience,
            true if self.is_stalled => return true,
            true => patience + timing::round_trip(self.lane).max(self.handshake_time),
        };
        let head_start = self.head_start * u32::from(self.awaits_tail);
        self.silence > limit + head_start || self.deficit > timing::deficit_max(self.lane)
    }
}
