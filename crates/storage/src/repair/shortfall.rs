//! Counts the missing copies that one holder must send or fetch, whatever they were lost to.
//!
//! The roster shows only holders that have gone. Surveys also find those that were wiped, came back
//! with an old disk, or were revoked before this server started.
//!
//! A count does not fall as repair gets on, or readers who slow that down would change what is booked
//! from savings (R14). It ends when repair's time is over, and what is still missing is then counted anew.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tokio::time::Instant;

use super::rate::{between_surveys, seconds_left, time_for_repair};

#[derive(Default)]
pub struct Shortfall {
    /// By the start of each range, so the ring's segments bound it.
    to_send: BTreeMap<u64, Count>,
    /// The most that this holder has promised to fetch, since it lost blocks of its own.
    to_fetch: Option<Count>,
    /// When a holder last came back, and the pace until then. That stands until the surveys have
    /// counted again, since they are slow behind the blocks of a burst that has been cut short.
    came_back: Option<(Instant, Pace)>,
    last_found_at: Option<Instant>,
}

/// Some missing copies.
#[derive(Clone, Copy)]
struct Count {
    copies: f64,
    at: Instant,
    /// For how long they had been missing when they were counted.
    age: Duration,
}

/// What a shortfall asks of repair.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pace {
    pub blocks_per_second: f64,
    /// The time since the loss was seen, on average.
    pub passed: Duration,
}

impl Shortfall {
    /// Takes in what a survey that began `at` has found in `range`.
    pub fn note_to_send(
        &mut self,
        at: Instant,
        range: &RangeInclusive<u64>,
        copies: f64,
        grace: Duration,
    ) {
        if copies == 0.0 || self.came_back.is_some_and(|it| at < it.0) {
            return;
        }
        self.last_found_at = Some(at);
        if copies > self.to_send.range(range.clone()).map(|it| it.1.copies).sum() {
            let age = self.pace_before_return(at, grace).passed;
            self.to_send.extract_if(range.clone(), |_, _| true).for_each(drop);
            self.to_send.insert(*range.start(), Count { copies, at, age });
        }
    }

    /// A holder cannot tell for how long it was down, so it takes half of repair's time to be gone.
    pub fn note_to_fetch(&mut self, now: Instant, copies: usize, grace: Duration) {
        if copies > 0 {
            let age = Duration::from_secs_f64(seconds_left(Duration::ZERO, grace) / 2.0);
            let count = self.to_fetch.get_or_insert(Count { copies: 0.0, at: now, age });
            count.copies = count.copies.max(copies as f64);
        }
    }

    /// For when a holder has come back. The next surveys show whether it has its blocks. If not, they
    /// are due no later than they were.
    pub fn count_again(&mut self, now: Instant, grace: Duration) {
        let counted = pace_of(self.to_send.values(), now, grace);
        // Holders that keep coming back must not keep an old pace up.
        if counted.blocks_per_second > 0.0 || self.pace_before_return(now, grace) == Pace::default()
        {
            self.came_back = Some((now, counted));
        }
        self.to_send.clear();
    }

    /// The highest pace that any count asks for.
    pub fn pace(&mut self, now: Instant, grace: Duration) -> Pace {
        let is_over = |count: &Count| count.passed(now) >= time_for_repair(grace);
        self.to_send.retain(|_, it| !is_over(it));
        self.to_fetch.take_if(|it| is_over(it));
        let sending = pace_of(self.to_send.values(), now, grace);
        let fetching = pace_of(self.to_fetch.iter(), now, grace);
        let all = [sending, fetching, self.pace_before_return(now, grace)].into_iter();
        all.max_by(|a, b| a.blocks_per_second.total_cmp(&b.blocks_per_second)).unwrap_or_default()
    }

    /// Nothing, unless a holder has only just come back.
    fn pace_before_return(&self, now: Instant, grace: Duration) -> Pace {
        let recent = self.came_back.filter(|it| now < it.0 + between_surveys(grace));
        recent.map(|it| it.1).unwrap_or_default()
    }

    /// Whether the latest surveys have found a copy to send.
    pub fn is_under_way(&self, now: Instant, grace: Duration) -> bool {
        self.last_found_at.is_some_and(|at| now < at + between_surveys(grace))
    }
}

impl Count {
    fn passed(&self, now: Instant) -> Duration {
        self.age + (now - self.at)
    }
}

fn pace_of<'a>(
    counts: impl Iterator<Item = &'a Count> + Clone,
    now: Instant,
    grace: Duration,
) -> Pace {
    let all: f64 = counts.clone().map(|it| it.copies).sum();
    Pace {
        blocks_per_second: counts.clone().map(|it| it.copies / seconds_left(it.age, grace)).sum(),
        passed: counts.map(|it| it.passed(now).mul_f64(it.copies / all)).sum(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repair then has 25 minutes, and aims for 20.
    const GRACE: Duration = Duration::from_secs(300);
    const MINUTE: Duration = Duration::from_secs(60);

    fn pace(blocks_per_second: f64, minutes: u32) -> Pace {
        Pace { blocks_per_second, passed: MINUTE * minutes }
    }

    #[test]
    fn a_count_stays_for_repairs_time_and_then_follows_what_is_still_missing() {
        let (start, mut shortfall) = (Instant::now(), Shortfall::default());
        let after = |minutes| start + MINUTE * minutes;
        shortfall.note_to_send(start, &(0..=9), 3600.0, GRACE);
        shortfall.note_to_send(start, &(10..=19), 1200.0, GRACE);
        shortfall.note_to_send(after(10), &(0..=9), 2400.0, GRACE);
        assert_eq!(shortfall.pace(after(10), GRACE), pace(4.0, 10));
        assert_eq!(shortfall.pace(after(25), GRACE), pace(0.0, 0));
        shortfall.note_to_send(after(25), &(0..=9), 1200.0, GRACE);
        assert_eq!(shortfall.pace(after(25), GRACE), pace(1.0, 0));
    }

    #[test]
    fn what_is_still_missing_after_a_holder_has_come_back_keeps_its_deadline() {
        let (start, mut shortfall) = (Instant::now(), Shortfall::default());
        let after = |minutes| start + MINUTE * minutes;
        shortfall.note_to_send(start, &(0..=9), 3600.0, GRACE);
        shortfall.count_again(after(10), GRACE);
        shortfall.note_to_send(after(9), &(10..=19), 1200.0, GRACE);
        shortfall.note_to_send(after(10), &(0..=9), 1200.0, GRACE);
        assert_eq!(shortfall.pace(after(10), GRACE), pace(3.0, 10));
        assert_eq!(shortfall.pace(after(14), GRACE), pace(2.0, 14));
    }
}
