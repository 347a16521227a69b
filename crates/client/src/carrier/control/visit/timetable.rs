//! Where a visit stands in its timetable, and what its budget still allows.

use std::time::Duration;

use shelf_net::{
    entry::Welcome,
    lane::Lane,
    link::schedule::{Mode, Opening, opening_time},
    visit::{MARK, NOTICE, Step, bytes_max, first_age, opening_bytes, steady_bytes, steps},
};

use super::{
    clock::{Clock, Stopwatch},
    cost::Cost,
};

/// Kept free as a link opens, for its dial and for the steady link that may be opening beside it.
const RESERVE_BYTES: u64 = 100_000;

pub struct Timetable {
    /// The client's own lane, which decides the steps.
    own_lane: Lane,
    /// The fastest that the visit may still be. It only ever steps down.
    pub lane: Option<Lane>,
    /// The mark that it counts from, once a guard has answered.
    origin: Option<Stopwatch>,
    /// Whether the last guard denied it a brief opening. It then reckons with a whole one next.
    was_denied_brief: bool,
    pub cost: Cost,
}

/// What a running link should do.
pub enum Outlook {
    /// It can run until the visit has this age, which is the next stop or the notice before it.
    RunUntil(Duration),
    StepDown,
    /// It has to pause, in order to last to its end.
    Pause,
}

impl Timetable {
    pub fn new(own_lane: Lane) -> Self {
        Self {
            own_lane,
            lane: steps(own_lane).next().map(|step| step.lane),
            origin: None,
            was_denied_brief: false,
            cost: Cost::default(),
        }
    }

    /// The time since the mark that it counts from.
    pub fn age(&self, clock: Clock) -> Duration {
        self.origin.map_or(Duration::ZERO, |it| it.read(clock))
    }

    pub fn has_begun(&self) -> bool {
        self.origin.is_some()
    }

    /// Starts to count from `age`, unless it has begun.
    pub fn begin(&mut self, age: Duration, clock: Clock) {
        self.origin.get_or_insert(Stopwatch::start(age, clock));
    }

    /// Takes in a guard's answer to a link that `wanted_brief`.
    pub fn granted(&mut self, welcome: Welcome, wanted_brief: bool, clock: Clock) {
        self.begin(first_age(welcome.since_mark), clock);
        self.lane = Some(welcome.lane);
        self.was_denied_brief = wanted_brief && !welcome.is_brief;
    }

    pub fn time_left(&self, clock: Clock) -> Duration {
        let length = steps(self.own_lane).next_back().map_or(Duration::ZERO, |it| it.until);
        length.saturating_sub(self.age(clock))
    }

    /// Moves on to the lane for a new link. `None` if the visit is over.
    pub fn advance(&mut self, clock: Clock) -> Option<Lane> {
        let age = self.age(clock);
        let most = self.lane?.down_rate();
        let is_open = |step: &Step| age < step.until && step.lane.down_rate() <= most;
        let lane = steps(self.own_lane).find(is_open).map(|step| step.lane);
        self.lane = lane.filter(|it| self.can_afford(*it, self.next_opening(*it, clock), clock));
        self.lane
    }

    /// Whether a new link can do without headlines. On `stroll` they cost half a minute of the visit.
    /// On `amble` a brief opening costs the same as a whole one, and builds its legs sooner.
    pub fn wants_brief(&self, lane: Lane, clock: Clock) -> bool {
        let has_had_them = self.origin.is_some_and(|it| it.awake_for(clock) >= opening_time(lane));
        self.own_lane == Lane::Pocket && has_had_them
    }

    /// For how long to go without a link, to save what a new one on `lane` needs.
    /// A fault is paid for when it happens, or the visit's end would stand out minutes later.
    pub fn pause_before(&self, lane: Lane, clock: Clock) -> Option<Duration> {
        let debt = self.debt(lane, self.next_opening(lane, clock) + RESERVE_BYTES, clock);
        let rate = steady_bytes(lane, Mode::Active, Duration::from_secs(1));
        let pause = Duration::from_millis((debt * 1000).div_ceil(rate));
        (debt > 0 && self.has_begun()).then_some(pause)
    }

    /// For a link that runs on `lane`. Its step ends early, on a mark, if links that had to open
    /// again have used up the budget.
    pub fn outlook(&self, lane: Lane, clock: Clock) -> Outlook {
        let age = self.age(clock);
        let is_open = steps(self.own_lane).any(|step| step.lane == lane && age < step.until);
        if !is_open || !self.can_afford(lane, 0, clock) {
            Outlook::StepDown
        } else if self.debt(lane, 0, clock) > 0 {
            Outlook::Pause
        } else {
            let stop = self.next_stop(age);
            Outlook::RunUntil(if age < stop - NOTICE { stop - NOTICE } else { stop })
        }
    }

    /// The step that a link on `lane` can take in place at the next stop, and that stop, if it is
    /// time to announce one.
    pub fn step_ahead(&self, lane: Lane, clock: Clock) -> Option<(Lane, Duration)> {
        let age = self.age(clock);
        let stop = self.next_stop(age);
        let is_last_stop = steps(self.own_lane).any(|it| it.lane == lane && it.until == stop);
        let lower = lane.steps_in_place().nth(1)?;
        (is_last_stop && age + NOTICE >= stop).then_some((lower, stop))
    }

    /// The next age at which the rate may change: a mark, or the end of a step.
    fn next_stop(&self, age: Duration) -> Duration {
        let next_mark = MARK * (age.div_duration_f64(MARK) as u32 + 1);
        let ends = steps(self.own_lane).map(|step| step.until).filter(|until| *until > age);
        ends.fold(next_mark, Duration::min)
    }

    /// What a new link on `lane` will probably take to open.
    fn next_opening(&self, lane: Lane, clock: Clock) -> u64 {
        opening(lane, self.wants_brief(lane, clock) && !self.was_denied_brief)
    }

    /// Whether the budget covers `lane` until the next stop, and `more` bytes.
    fn can_afford(&self, lane: Lane, more: u64, clock: Clock) -> bool {
        let age = self.age(clock);
        let until_stop = steady_bytes(lane, Mode::Active, self.next_stop(age) - age);
        self.cost.if_ended(age, clock.now) + until_stop + more <= bytes_max(self.own_lane)
    }

    /// By how much the rest of the timetable from `lane` down, and `more` bytes, pass the budget.
    fn debt(&self, lane: Lane, more: u64, clock: Clock) -> u64 {
        let mut from = self.age(clock);
        let mut rest = more;
        for step in steps(self.own_lane).skip_while(|it| it.lane != lane) {
            rest += steady_bytes(step.lane, Mode::Active, step.until.saturating_sub(from));
            if lane.steps_in_place().all(|it| it != step.lane) {
                rest += opening(step.lane, false);
            }
            from = from.max(step.until);
        }
        let last_mark = from.saturating_sub(MARK);
        (self.cost.if_ended(last_mark, clock.now) + rest).saturating_sub(bytes_max(self.own_lane))
    }
}

fn opening(lane: Lane, is_brief: bool) -> u64 {
    opening_bytes(lane, Mode::Active, Opening::of_visit(lane, is_brief))
}
