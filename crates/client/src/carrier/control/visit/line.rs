//! Tells whether the client's line keeps up with a visit's link. The link is always full, so this
//! shows nothing of what it carries.

use std::time::Duration;

use shelf_net::lane::{Direction, Lane};

use super::Lowering;
use crate::carrier::{
    link::{ENOUGH, RAMP, Reading},
    timing,
};

/// Short windows in a row that end a step: before the line has once kept up, and after.
const SHORT_WINDOWS_MAX: [u32; 2] = [2, 4];
/// A link's own slack makes up for a share of its rate that is this small.
const FORGIVEN: f64 = 0.01;
/// So many windows in a row that lack no batch prove the line. One that is 2% too slow never has them.
const PROOF_WINDOWS: u32 = 3;

/// Judges the readings of one link.
pub struct LineMonitor {
    lane: Lane,
    window: Duration,
    last_bytes: usize,
    has_kept_up: bool,
    short_windows: u32,
    /// Windows in a row that have lacked no batch. It stays once they are a proof.
    full_windows: u32,
    arrears: Arrears,
}

/// The windows that have nearly kept up, since the link last lacked nothing. A line that is a few
/// percent too slow has no short window, but its queue grows until sound legs look dead (B3551).
#[derive(Default)]
struct Arrears {
    windows: u32,
    sum: Reading,
}

impl Arrears {
    fn observe(&mut self, reading: Reading) {
        self.windows += 1;
        self.sum += reading;
        if self.bytes() <= 0.0 {
            *self = Self::default();
        }
    }

    fn bytes(&self) -> f64 {
        self.sum.bytes_due as f64 * (1.0 - FORGIVEN) - self.sum.bytes_received as f64
    }

    /// Whether the queue is longer than an ordinary pause, and will not drain. One that only the
    /// link's opening has caused does.
    fn are_hopeless(&self, lane: Lane) -> bool {
        let batch = lane.batch_bytes(Direction::Down);
        self.windows >= SHORT_WINDOWS_MAX[1]
            && self.bytes() >= (batch * lane.ticks_in(timing::LINE_PAUSE) as usize) as f64
            && self.sum.bytes_received < batch * self.sum.ticks as usize
    }
}

impl LineMonitor {
    pub fn new(lane: Lane, round_trip: Duration) -> Self {
        Self {
            lane,
            window: timing::reading_window(lane, round_trip),
            last_bytes: 0,
            has_kept_up: false,
            short_windows: 0,
            full_windows: 0,
            arrears: Arrears::default(),
        }
    }

    /// The link goes on with less. What the line has shown so far still holds.
    pub fn step_down(&mut self, lane: Lane) {
        self.lane = lane;
        self.arrears = Arrears::default();
        self.short_windows = 0;
    }

    pub fn observe(&mut self, reading: Reading) {
        let bytes = reading.bytes_received;
        let is_ramping = self.last_bytes > 0 && bytes as f64 > self.last_bytes as f64 * RAMP;
        if reading.keeps_up_both_ways() {
            self.arrears.observe(reading);
            self.has_kept_up = true;
            self.short_windows = 0;
        } else if !reading.is_outage() && !is_ramping {
            self.short_windows += 1;
        }
        self.last_bytes = bytes;
        if !self.is_proved() {
            let is_full = reading.batches_sent.min(reading.batches_received) >= reading.ticks;
            self.full_windows = if is_full { self.full_windows + 1 } else { 0 };
        }
    }

    /// Whether the line has ever carried all of this link's rate. A later shortfall may then be a
    /// passing stall, or ticks that the guard has missed, which a lower step would not cure.
    pub fn is_proved(&self) -> bool {
        self.full_windows >= PROOF_WINDOWS
    }

    /// Whether the line carried the whole rate when it was last judged.
    pub fn keeps_up(&self) -> bool {
        self.has_kept_up && self.short_windows == 0
    }

    pub fn is_too_slow(&self) -> bool {
        self.short_windows >= SHORT_WINDOWS_MAX[usize::from(self.has_kept_up)]
            || self.arrears.are_hopeless(self.lane)
    }

    /// Which sign has shown that it [is too slow](Self::is_too_slow).
    pub fn shortfall(&self) -> Lowering {
        if self.short_windows > 0 { Lowering::ShortWindows } else { Lowering::Arrears }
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
    use shelf_net::link::schedule::{Beat, Mode};

    use super::*;
    use crate::carrier::link::Meter;

    const WINDOW: Duration = Duration::from_secs(1);

    /// The lane that fits after seconds in which the line brings so many kilobytes.
    fn after(lane: Lane, seconds: &[usize]) -> Option<Lane> {
        on_line(lane, Duration::ZERO, seconds)
    }

    fn on_line(lane: Lane, round_trip: Duration, seconds: &[usize]) -> Option<Lane> {
        let mut line = LineMonitor::new(lane, round_trip);
        let mut meter = Meter::new(lane, line.window);
        let ticks = lane.ticks_in(WINDOW) as usize;
        let beat = Beat::steady(lane, Mode::Active, Direction::Down);
        for kilobytes in seconds.iter().flat_map(|second| vec![second; ticks]) {
            meter.tick(beat).into_iter().for_each(|reading| line.observe(reading));
            meter.sent_batch();
            meter.received(kilobytes * 1000 / ticks);
        }
        meter.tick(beat).into_iter().for_each(|reading| line.observe(reading));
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

    /// `trot` needs 102.4 KB a second.
    #[test]
    fn b3551_a_line_that_keeps_falling_behind_steps_down_and_one_that_catches_up_does_not() {
        assert_eq!(after(Lane::Trot, &[92; 20]), Some(Lane::Trot));
        assert_eq!(after(Lane::Trot, &[92; 25]), Some(Lane::Walk));
        assert_eq!(after(Lane::Trot, &[98; 70]), Some(Lane::Walk));
        assert_eq!(after(Lane::Trot, &[102; 600]), Some(Lane::Trot));
        assert_eq!(after(Lane::Trot, &[92, 92, 123].repeat(200)), Some(Lane::Trot));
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
