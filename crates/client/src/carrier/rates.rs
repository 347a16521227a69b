//! How fast a client can fetch, now and as its visit goes on.

use std::time::Duration;

use shelf_net::{
    lane::Lane,
    time::Instant,
    visit::{Step, steps},
};

use super::{Carrier, FastRecord, RunningVisit, Setbacks, dispatch::joins};

impl Carrier {
    /// The visit that is running now, if any.
    pub fn visit(&self) -> Option<RunningVisit> {
        self.shared.report().visit
    }

    /// The same, if it makes fetches faster.
    pub fn visit_for_fetches(&self) -> Option<RunningVisit> {
        let report = self.shared.report();
        let is_used = !self.shared.publishes && !report.visit_lacks_paths;
        report.visit.filter(|it| is_used && it.lane.down_rate() >= report.lane.down_rate())
    }

    /// What the next start needs in order to know whether it may be fast.
    pub fn fast_record(&self) -> Option<FastRecord> {
        self.shared.report().fast_record
    }

    /// Whether it never has a visit.
    pub fn is_steady(&self) -> bool {
        self.fast_record().is_none()
    }

    /// What a guard or the line has cost the latest visit.
    pub fn setbacks(&self) -> Setbacks {
        self.shared.report().setbacks
    }

    /// About how many clients were online, by the word of the latest visit's guard.
    pub fn crowd(&self) -> Option<u64> {
        self.shared.report().crowd
    }

    /// File bytes a second that a fetch can get now.
    pub fn down_rate(&self) -> u64 {
        self.rate_with(self.visit_for_fetches().map(|it| it.lane))
    }

    /// What that will be on each step that the visit has left, and how soon that step ends.
    pub fn rates_ahead(&self) -> Vec<(u64, Duration)> {
        let Some(visit) = self.visit_for_fetches() else { return Vec::new() };
        let left = || steps(self.shared.lane).skip_while(|step| step.lane != visit.lane);
        let length = left().last().map_or(Duration::ZERO, |step| step.until);
        let ends_in = |step: Step| visit.time_left().saturating_sub(length - step.until);
        left().map(|step| (self.rate_with(Some(step.lane)), ends_in(step))).collect()
    }

    /// The most that [`Self::down_rate`] can be, unless a hold begins.
    pub fn peak_rate(&self) -> u64 {
        let is_used = !self.is_steady() && !self.shared.publishes;
        self.rate_with(steps(self.shared.lane).next().filter(|_| is_used).map(|step| step.lane))
    }

    fn rate_with(&self, visit: Option<Lane>) -> u64 {
        let rates = [self.lane().down_rate(), visit.map_or(0, Lane::down_rate)];
        rates.into_iter().filter(|it| joins(*it, rates[0].max(rates[1]))).sum()
    }
}

impl RunningVisit {
    /// How much longer it lasts.
    pub fn time_left(&self) -> Duration {
        self.ends_at.saturating_duration_since(Instant::now())
    }
}
