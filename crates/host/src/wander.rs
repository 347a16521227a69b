//! Random delays whose mean and spread are themselves random, and change every few seconds.
//!
//! An observer can average plain jitter away, and find the few microseconds that a busy machine
//! adds to every packet. Here it would only measure the current draw.

use std::{ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::time::Instant;

const LASTS: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(3500);
/// As a share of the whole span.
const WIDTH: Range<f64> = 0.4..0.8;
const STALL_CHANCE: Range<f64> = 0.0..0.1;

pub struct Wander {
    rng: StdRng,
    start: f64,
    width: f64,
    stall_chance: f64,
    until: Option<Instant>,
}

impl Wander {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: StdRng::from_seed(seed),
            start: 0.0,
            width: 0.0,
            stall_chance: 0.0,
            until: None,
        }
    }

    /// A delay of less than `span`.
    pub fn draw(&mut self, now: Instant, span: Duration) -> Duration {
        if self.until.is_none_or(|until| now >= until) {
            self.until = Some(now + self.rng.random_range(LASTS));
            self.width = self.rng.random_range(WIDTH);
            self.start = self.rng.random_range(0.0..1.0 - self.width);
            self.stall_chance = self.rng.random_range(STALL_CHANCE);
        }
        // A sum of draws has no sharp edge, past which a late packet would stand out.
        let bell = (self.rng.random::<f64>() + self.rng.random::<f64>()) / 2.0;
        span.mul_f64(self.start + self.width * bell)
    }

    /// As [`Self::draw`], but now and then longer by up to another `span`. Otherwise the longest
    /// of many delays is so regular that one wait for a processor stands out.
    pub fn draw_with_stalls(&mut self, now: Instant, span: Duration) -> Duration {
        let delay = self.draw(now, span);
        let stalls = self.rng.random_bool(self.stall_chance);
        delay + if stalls { span.mul_f64(self.rng.random()) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_stay_in_their_span_and_a_second_of_them_does_not_average_out() {
        let (mut wander, start, ms) = (Wander::new([1; 32]), Instant::now(), Duration::from_millis);
        let delays: Vec<_> = (0..100_000).map(|at| wander.draw(start + ms(at), ms(10))).collect();
        assert!(delays.iter().all(|delay| *delay < ms(10)));
        let means = delays.chunks(1000).map(|second| second.iter().sum::<Duration>() / 1000);
        // Plain jitter would keep these within 0.4 ms of each other.
        assert!(means.clone().max().unwrap() - means.min().unwrap() > ms(3));
    }

    #[test]
    fn stalls_are_rare_and_scatter_the_longest_delay_of_each_second() {
        let (mut wander, start, ms) = (Wander::new([1; 32]), Instant::now(), Duration::from_millis);
        let draw = |at| wander.draw_with_stalls(start + ms(10) * at, ms(10));
        let delays: Vec<_> = (0..10_000).map(draw).collect();
        assert!(delays.iter().filter(|delay| **delay > ms(10)).count() < delays.len() / 20);
        let longest = delays.chunks(100).map(|second| *second.iter().max().unwrap());
        assert!(longest.clone().min().unwrap() < ms(8));
        assert!((ms(15)..ms(20)).contains(&longest.max().unwrap()));
    }
}
