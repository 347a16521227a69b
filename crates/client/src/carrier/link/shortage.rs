//! Tells when an active link must give way, because too few of the paths through its guard work.
//!
//! A client cannot tell a guard that refuses paths from one whose relays are down, and must get
//! away from both (R9). But it must never leave a guard only because its own uplink is slow to
//! rebuild circuits (R7). So time alone proves nothing. Every path that brings no cells has to
//! fail, and then to fail again after a grace.

use shelf_net::{
    lane::{CIRCUITS_PER_LINK, Lane},
    time::Instant,
};

use crate::carrier::timing;

/// What an active link knows of the circuits that it lacks.
pub struct Shortage {
    lane: Lane,
    serving: usize,
    /// The end of the grace, once every path that could help has failed.
    grace_end: Option<Instant>,
    is_proved: bool,
}

impl Shortage {
    /// For a link that runs no circuit yet.
    pub fn new(lane: Lane) -> Self {
        Self { lane, serving: 0, grace_end: None, is_proved: false }
    }

    /// Takes the number of circuits that bring cells, and the latest failure of each other path.
    pub fn observe(
        &mut self,
        serving: usize,
        failures: impl Iterator<Item = Option<Instant>>,
        now: Instant,
    ) {
        if self.serving != serving {
            *self = Self { serving, ..Self::new(self.lane) };
        }
        let Some(&grace) = timing::shortage_grace(self.lane).get(serving) else { return };
        let oldest = failures.min().unwrap_or(Some(now));
        self.grace_end = oldest.map(|_| self.grace_end.unwrap_or(now + grace));
        self.is_proved = oldest.is_some() && oldest >= self.grace_end;
    }

    /// Whether fewer circuits bring cells than a link runs.
    pub fn is_short(&self) -> bool {
        self.serving < CIRCUITS_PER_LINK
    }

    /// Whether every path that could help has failed at least once.
    pub fn have_all_failed(&self) -> bool {
        self.grace_end.is_some()
    }

    /// When a path that last failed at `failed_at` is due for its second try, however long it
    /// would otherwise rest.
    pub fn retry_at(&self, failed_at: Option<Instant>) -> Option<Instant> {
        self.grace_end.filter(|end| failed_at < Some(*end))
    }

    /// The circuits that the link can have: all of them, until it is proved that it cannot.
    pub fn circuits(&self) -> usize {
        if self.is_proved { self.serving } else { CIRCUITS_PER_LINK }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_guard_is_blamed_only_once_every_other_path_has_failed_before_and_after_the_grace() {
        let (start, hour) = (Instant::now(), Duration::from_secs(3600));
        for (serving, grace) in timing::shortage_grace(Lane::Pocket).into_iter().enumerate() {
            let mut shortage = Shortage::new(Lane::Pocket);
            let mut circuits = |serving, failures: [Option<Instant>; 2], now| {
                shortage.observe(serving, failures.into_iter(), now);
                shortage.circuits()
            };
            let (first, second) = (start + hour, start + hour + grace);
            assert_eq!(circuits(serving, [Some(start), None], start), 2);
            assert_eq!(circuits(serving, [Some(first), None], first), 2);
            assert_eq!(circuits(serving, [Some(first), Some(first)], first), 2);
            assert_eq!(circuits(serving, [Some(second), Some(first)], second + hour), 2);
            assert_eq!(circuits(serving, [Some(second); 2], second + hour), serving);
            assert_eq!(circuits(serving + 1, [Some(second); 2], second + hour), 2);
        }
    }
}
