//! Tells whether the client's line keeps up with a visit's link. The link is always full, so this
//! shows nothing of what it carries.

use std::time::Duration;

use shelf_net::{
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode},
};

const WINDOW: Duration = Duration::from_secs(1);
/// On a long line a window has this many round trips, in each of which TCP doubles its rate.
const ROUND_TRIPS: u32 = 3;
/// A window is short if less than this share of its batches got through, either way.
const ENOUGH: f64 = 0.85;
/// Short windows in a row that end a step: before the line has once kept up, and after.
const SHORT_WINDOWS_MAX: [u32; 2] = [2, 4];
/// While each window brings this many times the last, TCP is still finding the line's rate.
const RAMP: f64 = 2.5;

/// Counts in ticks, so that time for which the client did not run is not held against the line.
pub struct LineMonitor {
    lane: Lane,
    window: Duration,
    ticks: u32,
    batches_sent: u32,
    bytes: usize,
    last_bytes: usize,
    has_kept_up: bool,
    short_windows: u32,
}

impl LineMonitor {
    pub fn new(lane: Lane, round_trip: Duration) -> Self {
        let (ticks, batches_sent, bytes, last_bytes, has_kept_up, short_windows) =
            Default::default();
        let window = WINDOW.max(round_trip * ROUND_TRIPS);
        Self { lane, window, ticks, batches_sent, bytes, last_bytes, has_kept_up, short_windows }
    }

    pub fn sent_batch(&mut self) {
        self.batches_sent += 1;
    }

    pub fn received(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Call it on each tick, before that tick's batch.
    pub fn tick(&mut self) {
        let beat = Beat::steady(self.lane, Mode::Active, Direction::Down);
        if beat.tick * self.ticks >= self.window {
            let batches = (self.bytes / beat.bytes).min(self.batches_sent as usize);
            let is_ramping =
                self.last_bytes > 0 && self.bytes as f64 > self.last_bytes as f64 * RAMP;
            if batches as f64 >= f64::from(self.ticks) * ENOUGH {
                (self.has_kept_up, self.short_windows) = (true, 0);
            } else if self.bytes > 0 && !is_ramping {
                // Nothing at all is an outage, which says nothing about the rate.
                self.short_windows += 1;
            }
            (self.last_bytes, self.bytes, self.ticks, self.batches_sent) = (self.bytes, 0, 0, 0);
        }
        self.ticks += 1;
    }

    /// Whether the line carried the whole rate when it was last judged.
    pub fn keeps_up(&self) -> bool {
        self.has_kept_up && self.short_windows == 0
    }

    pub fn is_too_slow(&self) -> bool {
        self.short_windows >= SHORT_WINDOWS_MAX[usize::from(self.has_kept_up)]
    }

    /// The link's own lane while the line keeps up. Otherwise the best lower one that fits what the
    /// line has just carried, or failing that the lowest.
    pub fn lane_that_fits(&self) -> Option<Lane> {
        if !self.is_too_slow() {
            return Some(self.lane);
        }
        let lower = || self.lane.and_below().skip(1);
        let needs =
            |lane: &Lane| lane.link_rate(Direction::Down) as f64 * self.window.as_secs_f64();
        lower().find(|lane| needs(lane) * ENOUGH <= self.last_bytes as f64).or(lower().last())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lane that fits after seconds in which the line brings so many kilobytes.
    fn after(lane: Lane, seconds: &[usize]) -> Option<Lane> {
        on_line(lane, Duration::ZERO, seconds)
    }

    fn on_line(lane: Lane, round_trip: Duration, seconds: &[usize]) -> Option<Lane> {
        let (mut line, ticks) =
            (LineMonitor::new(lane, round_trip), lane.ticks_in(WINDOW) as usize);
        for kilobytes in seconds.iter().flat_map(|second| vec![second; ticks]) {
            line.tick();
            line.sent_batch();
            line.received(kilobytes * 1000 / ticks);
        }
        line.tick();
        line.lane_that_fits()
    }

    #[test]
    fn b1420_a_slow_start_on_a_long_line_is_no_slow_line() {
        let doubling = [14, 28, 56, 112, 224, 448, 896, 1792, 1792, 1792];
        for seconds in 1..=doubling.len() {
            assert_eq!(on_line(Lane::Sprint, WINDOW, &doubling[..seconds]), Some(Lane::Sprint));
        }
        assert_eq!(on_line(Lane::Sprint, WINDOW, &[430; 6]), Some(Lane::Jog));
    }

    #[test]
    fn a_slow_line_steps_down_to_what_fits_and_a_ramp_or_a_pause_does_not() {
        assert_eq!(after(Lane::Sprint, &[300, 430]), Some(Lane::Jog));
        assert_eq!(after(Lane::Sprint, &[50, 40]), Some(Lane::Walk));
        assert_eq!(after(Lane::Walk, &[20, 20]), None);
        assert_eq!(after(Lane::Sprint, &[100, 600, 1100]), Some(Lane::Sprint));
        assert_eq!(after(Lane::Sprint, &[1100, 500, 0, 0, 0, 400]), Some(Lane::Sprint));
        assert_eq!(after(Lane::Sprint, &[1100, 430, 430, 430, 430]), Some(Lane::Jog));
    }
}
