//! Keeps a circuit's queues short without ever looking at what the cells hold.
//!
//! Each cell says how many the sender has received. An end sends no further ahead than the best
//! round trip that it has seen plus a margin, so a backlog at a slow hop drains at once instead
//! of delaying every later cell.

use std::time::Duration;

use tokio::time::Instant;

use crate::{lane::Lane, wire::Malformed};

/// The count of received cells that starts every cell.
pub const ACK_BYTES: usize = 2;

const MARGIN: Duration = Duration::from_millis(500);
/// A blocked end still sends one cell in this many, or two blocked ends would wait for each other.
const TRICKLE: u32 = 4;

/// The longest round trip at which a circuit on `lane` still runs at full rate.
pub fn round_trip_max(lane: Lane) -> Duration {
    lane.longer_of(Duration::from_secs(3), 9)
}

/// One end's counts of cells.
pub struct Window {
    lane: Lane,
    sent: u16,
    acked: u16,
    received: u16,
    limit: u32,
    margin: u32,
    skipped: u32,
    /// A cell that is on its way, as `sent` counts it, and when it left. Counting the cells in
    /// flight instead would take an end that had paused for a short path, and slow it for good.
    timed: Option<(u16, Instant)>,
}

impl Window {
    pub fn new(lane: Lane) -> Self {
        let limit = lane.ticks_in(round_trip_max(lane));
        let margin = lane.ticks_in(lane.longer_of(MARGIN, 3));
        Self { lane, sent: 0, acked: 0, received: 0, limit, margin, skipped: 0, timed: None }
    }

    /// Call when a cell is due. Returns the bytes that it must start with, or `None` to skip it.
    pub fn send(&mut self, now: Instant) -> Option<[u8; ACK_BYTES]> {
        self.skipped += 1;
        if self.in_flight() >= self.limit && self.skipped < TRICKLE {
            return None;
        }
        self.skipped = 0;
        self.sent = self.sent.wrapping_add(1);
        self.timed.get_or_insert((self.sent, now));
        Some(self.received.to_le_bytes())
    }

    /// Takes in a cell's payload, and returns the fragments in it.
    pub fn receive<'a>(&mut self, payload: &'a [u8], now: Instant) -> Result<&'a [u8], Malformed> {
        let (ack, fragments) = payload.split_first_chunk().ok_or(Malformed)?;
        let ack = u16::from_le_bytes(*ack);
        if u32::from(ack.wrapping_sub(self.acked)) > self.in_flight() {
            return Err(Malformed);
        }
        let is_acked = |cell: u16| cell.wrapping_sub(self.acked) <= ack.wrapping_sub(self.acked);
        if let Some((_, sent_at)) = self.timed.take_if(|(cell, _)| is_acked(*cell)) {
            self.limit = self.limit.min(self.lane.ticks_in(now - sent_at).max(1) + self.margin);
        }
        self.acked = ack;
        self.received = self.received.wrapping_add(1);
        Ok(fragments)
    }

    /// The shortest round trip so far, in whole ticks. It is long until a cell is acknowledged.
    pub fn shortest_round_trip(&self) -> u32 {
        self.limit - self.margin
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

    /// Runs two ends over a path of 3 ticks each way that passes nothing during `stall`.
    /// Returns the cells that one end sent in the last 100 ticks, and the longest queue.
    fn run(stall: std::ops::Range<usize>) -> (usize, usize) {
        let mut ends = [Window::new(Lane::Reader), Window::new(Lane::Reader)];
        let mut paths = [VecDeque::new(), VecDeque::new()];
        let (mut late_cells, mut longest) = (0, 0);
        let start = Instant::now();
        for tick in 0..70_000 {
            let now = start + Lane::Reader.tick() * tick as u32;
            for side in 0..2 {
                if let Some(ack) = ends[side].send(now) {
                    paths[side].push_back((tick + 3, ack));
                    late_cells += usize::from(side == 0 && tick >= 69_900);
                }
                longest = longest.max(paths[side].len());
                if !stall.contains(&tick) && paths[side].front().is_some_and(|(at, _)| *at <= tick)
                {
                    let (_, ack) = paths[side].pop_front().unwrap();
                    ends[1 - side].receive(&ack, now).unwrap();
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
        let (mut window, start) = (Window::new(Lane::Reader), Instant::now());
        let at = |tick: u16| start + Lane::Reader.tick() * tick.into();
        (0..8).for_each(|tick| assert!(window.send(at(tick)).is_some()));
        window.receive(&[1, 0], at(8)).unwrap();
        window.receive(&[8, 0], at(20)).unwrap();
        assert_eq!(window.shortest_round_trip(), 8);
    }

    #[test]
    fn a_cell_that_was_never_sent_cannot_be_acknowledged() {
        assert!(Window::new(Lane::Reader).receive(&[1, 0], Instant::now()).is_err());
    }
}
