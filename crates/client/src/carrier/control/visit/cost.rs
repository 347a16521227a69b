//! Counts what a visit adds to a metered line. Only its links' beats go in, and never demand (R7).

use std::time::Duration;

use shelf_net::{
    lane::Lane,
    link::schedule::{Mode, Opening, Schedule},
    time::Instant,
    visit::{AGE_MIN, LENGTH, opening_bytes, steady_bytes},
};

use crate::carrier::control::LinkId;

/// A generous count for the handshakes of TCP and TLS.
const DIAL_BYTES: u64 = 6000;
/// How often steady links open is judged over no less than this.
const TREND_MIN: Duration = Duration::from_secs(75);

#[derive(Default)]
pub struct Cost {
    /// Of the visit's own links, but for `running`.
    own: u64,
    running: Option<(Lane, Instant)>,
    /// What steady links have taken to open.
    steady: u64,
}

/// What a tick of a link takes beyond its steady beat. Its first stands for its dial too.
pub fn extra_bytes(lane: Lane, schedule: &Schedule, is_first: bool) -> u64 {
    let time = if schedule.is_opening() { schedule.tick() } else { Duration::ZERO };
    let opening = opening_bytes(lane, schedule.mode(), Opening { time, ..schedule.opening() });
    if is_first { opening + DIAL_BYTES } else { opening }
}

impl Cost {
    /// Notes that from now on the visit's link is on `lane`, or that it has none.
    pub fn set_lane(&mut self, lane: Option<Lane>, now: Instant) {
        self.own = self.own(now);
        self.running = lane.map(|lane| (lane, now));
    }

    /// Counts the [`extra_bytes`] of any link.
    pub fn add(&mut self, link: LinkId, bytes: u64) {
        match link {
            LinkId::Visit(_) => self.own += bytes,
            LinkId::Steady(_) | LinkId::Scout(_) => self.steady += bytes,
        }
    }

    /// `None` until a guard has granted the visit.
    pub fn bytes(&self, now: Instant) -> Option<u64> {
        (self.running.is_some() || self.own > 0).then(|| self.own(now) + self.steady)
    }

    /// What its ten minutes will have cost if it ends at `age`. Steady links cannot wait for the
    /// budget, so they are taken to go on opening as often as they have, and a quarter more.
    pub fn if_ended(&self, age: Duration, now: Instant) -> u64 {
        let past = age.saturating_sub(AGE_MIN).clamp(TREND_MIN, LENGTH).as_secs();
        self.own(now) + self.steady + self.steady * (LENGTH.as_secs() - past) / past * 5 / 4
    }

    fn own(&self, now: Instant) -> u64 {
        let running = |(lane, since): (_, Instant)| {
            steady_bytes(lane, Mode::Active, now.saturating_duration_since(since))
        };
        self.own + self.running.map_or(0, running)
    }
}
