//! Tells whether the client's line keeps up with a fast link. The link is always full, so this
//! shows nothing of what it carries.

use std::time::Duration;

use shelf_net::{fast_start::Tier, lane::Direction};

const WINDOW: Duration = Duration::from_secs(1);
/// A window is short if less than this share of its batches got through, either way.
const ENOUGH: f64 = 0.85;
/// Short windows in a row that end a tier: before the line has once kept up, and after.
const SHORT_WINDOWS_MAX: [u32; 2] = [2, 4];
/// While each window brings this many times the last, TCP is still finding the line's rate.
const RAMP: f64 = 2.5;

/// Counts in ticks, so that time for which the client did not run is not held against the line.
pub struct LineMonitor {
    tier: Tier,
    ticks: u32,
    batches_sent: u32,
    bytes: usize,
    last_bytes: usize,
    has_kept_up: bool,
    short_windows: u32,
}

impl LineMonitor {
    pub fn new(tier: Tier) -> Self {
        let (ticks, batches_sent, bytes, last_bytes, has_kept_up, short_windows) =
            Default::default();
        Self { tier, ticks, batches_sent, bytes, last_bytes, has_kept_up, short_windows }
    }

    pub fn sent_batch(&mut self) {
        self.batches_sent += 1;
    }

    pub fn received(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Call it on each tick, before that tick's batch.
    pub fn tick(&mut self) {
        let beat = self.tier.beat(Direction::Down);
        if beat.tick * self.ticks >= WINDOW {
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

    /// The link's own tier while the line keeps up. Otherwise the best lower one that fits what the
    /// line has just carried, or failing that the lowest.
    pub fn tier_that_fits(&self) -> Option<Tier> {
        if !self.is_too_slow() {
            return Some(self.tier);
        }
        let lower = || self.tier.and_below().skip(1);
        let needs = |tier: &Tier| tier.beat(Direction::Down).rate() as f64 * WINDOW.as_secs_f64();
        lower().find(|tier| needs(tier) * ENOUGH <= self.last_bytes as f64).or(lower().last())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tier that fits after seconds in which the line brings so many kilobytes.
    fn after(tier: Tier, seconds: &[usize]) -> Option<Tier> {
        let (mut line, ticks) = (LineMonitor::new(tier), tier.key_lane().ticks_in(WINDOW) as usize);
        for kilobytes in seconds.iter().flat_map(|second| vec![second; ticks]) {
            line.tick();
            line.sent_batch();
            line.received(kilobytes * 1000 / ticks);
        }
        line.tick();
        line.tier_that_fits()
    }

    #[test]
    fn a_slow_line_steps_down_to_what_fits_and_a_ramp_or_a_pause_does_not() {
        assert_eq!(after(Tier::High, &[300, 430]), Some(Tier::Medium));
        assert_eq!(after(Tier::High, &[50, 40]), Some(Tier::Low));
        assert_eq!(after(Tier::Low, &[20, 20]), None);
        assert_eq!(after(Tier::High, &[100, 600, 1100]), Some(Tier::High));
        assert_eq!(after(Tier::High, &[1100, 500, 0, 0, 0, 400]), Some(Tier::High));
        assert_eq!(after(Tier::High, &[1100, 430, 430, 430, 430]), Some(Tier::Medium));
    }
}
