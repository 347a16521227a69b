//! Keeps a leg's queues short without ever looking at what the cells hold.
//!
//! Each cell says how many the sender has received. An end sends no further ahead than the best
//! round trip that it has seen plus a margin, so a backlog at a slow hop drains at once instead
//! of delaying every later cell.

use std::time::Duration;

use crate::{Broken, Shape, Time};

const MARGIN: Duration = Duration::from_millis(500);
/// A blocked end still sends a cell in this many ticks, or two would wait for each other.
const TRICKLE: u32 = 4;

/// One end's counts of cells.
pub struct Window {
    shape: Shape,
    sent: u16,
    acked: u16,
    received: u16,
    limit: u32,
    margin: u32,
    sent_at: Time,
    /// A cell that is on its way, as `sent` counts it, and when it left. Counting the cells in
    /// flight instead would take an end that had paused for a short path, and slow it for good.
    timed: Option<(u16, Time)>,
}

impl Window {
    pub fn new(shape: Shape) -> Self {
        let limit = shape.ticks_in(shape.round_trip_max());
        let margin = shape.ticks_in(shape.longer_of(MARGIN, 3));
        let (sent, acked, received, sent_at, timed) = Default::default();
        Self { shape, sent, acked, received, limit, margin, sent_at, timed }
    }

    /// Counts a cell as sent, unless it must wait. Returns how many have been received.
    pub fn send(&mut self, now: Time) -> Option<u16> {
        let trickles_at = self.sent_at + self.shape.tick * TRICKLE - self.shape.tick / 2;
        if self.in_flight() >= self.limit && now < trickles_at {
            return None;
        }
        (self.sent, self.sent_at) = (self.sent.wrapping_add(1), now);
        self.timed.get_or_insert((self.sent, now));
        Some(self.received)
    }

    /// Counts a cell that acknowledges `ack`.
    pub fn receive(&mut self, ack: u16, now: Time) -> Result<(), Broken> {
        if u32::from(ack.wrapping_sub(self.acked)) > self.in_flight() {
            return Err(Broken);
        }
        let is_acked = |cell: u16| cell.wrapping_sub(self.acked) <= ack.wrapping_sub(self.acked);
        if let Some((_, sent_at)) = self.timed.take_if(|(cell, _)| is_acked(*cell)) {
            let ticks = self.shape.ticks_in(now.saturating_sub(sent_at));
            self.limit = self.limit.min(ticks.max(1) + self.margin);
        }
        self.acked = ack;
        self.received = self.received.wrapping_add(1);
        Ok(())
    }

    /// The shortest round trip so far, in whole ticks. It is long until a cell is acknowledged.
    pub fn shortest_round_trip(&self) -> Duration {
        self.shape.tick * (self.limit - self.margin)
    }

    /// Cells that are not acknowledged yet: the round trip now, in ticks.
    pub fn in_flight(&self) -> u32 {
        self.sent.wrapping_sub(self.acked).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::tests::SHAPE;

    /// Runs two ends over a path of 3 ticks each way that passes nothing during `stall`.
    /// Returns the cells that one end sent in the last 100 ticks, and the longest queue.
    fn run(stall: std::ops::Range<usize>) -> (usize, usize) {
        let mut ends = [Window::new(SHAPE), Window::new(SHAPE)];
        let mut paths = [VecDeque::new(), VecDeque::new()];
        let (mut late_cells, mut longest) = (0, 0);
        for tick in 0..70_000 {
            let now = SHAPE.tick * tick as u32;
            for side in 0..2 {
                if let Some(ack) = ends[side].send(now) {
                    paths[side].push_back((tick + 3, ack));
                    late_cells += usize::from(side == 0 && tick >= 69_900);
                }
                longest = longest.max(paths[side].len());
                if !stall.contains(&tick) && paths[side].front().is_some_and(|(at, _)| *at <= tick)
                {
                    let (_, ack) = paths[side].pop_front().unwrap();
                    ends[1 - side].receive(ack, now).unwrap();
                }
            }
        }
        (late_cells, longest)
    }

    #[test]
    fn a_clear_path_runs_at_full_rate_past_the_counter_wrap() {
        assert_eq!(run(0..0), (100, 4));
    }

    #[test]
    fn a_stall_builds_only_a_short_queue_and_the_rate_returns() {
        let (late_cells, longest) = run(100..130);
        assert!(late_cells >= 99 && longest < 20, "{late_cells} cells, queue of {longest}");
    }

    #[test]
    fn an_end_that_has_paused_does_not_take_its_path_for_a_short_one() {
        let mut window = Window::new(SHAPE);
        (0..8).for_each(|tick| assert!(window.send(SHAPE.tick * tick).is_some()));
        window.receive(1, SHAPE.tick * 8).unwrap();
        window.receive(8, SHAPE.tick * 20).unwrap();
        assert_eq!(window.shortest_round_trip(), SHAPE.tick * 8);
    }

    #[test]
    fn a_cell_that_was_never_sent_cannot_be_acknowledged() {
        assert!(Window::new(SHAPE).receive(1, Time::ZERO).is_err());
    }
}
