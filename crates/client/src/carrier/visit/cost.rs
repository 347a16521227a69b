//! Counts what a visit adds to a metered line. Only its links' beats go in, and never demand (R7).

use std::time::Duration;

use shelf_net::{
    lane::Lane,
    link::schedule::{Mode, Opening, Schedule},
    time::Instant,
    visit::{LENGTH, opening_bytes, steady_bytes},
};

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

impl Cost {
    /// Notes that from now on the visit's link is on `lane`, or that it has none.
    pub fn set_lane(&mut self, lane: Option<Lane>) {
        (self.own, self.running) = (self.own(), lane.map(|lane| (lane, Instant::now())));
    }

    /// Counts what a tick of any link takes beyond its steady beat. Its first stands for its dial too.
    pub fn add_batch(&mut self, lane: Lane, schedule: &Schedule, is_first: bool) {
        let time = schedule.tick() * schedule.is_opening().into();
        let opening = Opening { time, ..schedule.opening() };
        *if lane.is_spare() { &mut self.own } else { &mut self.steady } +=
            opening_bytes(lane, schedule.mode(), opening) + DIAL_BYTES * u64::from(is_first);
    }

    /// `None` until a guard has granted the visit.
    pub fn bytes(&self) -> Option<u64> {
        (self.running.is_some() || self.own > 0).then(|| self.own() + self.steady)
    }

    /// What its ten minutes will have cost if it ends at `age`. Steady links cannot wait for the
    /// budget, so they are taken to go on opening as often as they have, and a quarter more.
    pub fn if_ended(&self, age: Duration) -> u64 {
        let past = age.clamp(TREND_MIN, LENGTH).as_secs();
        self.own() + self.steady + self.steady * (LENGTH.as_secs() - past) / past * 5 / 4
    }

    fn own(&self) -> u64 {
        let running = |(lane, at): (_, Instant)| steady_bytes(lane, Mode::Active, at.elapsed());
        self.own + self.running.map_or(0, running)
    }
}
