//! Runs a client's visits: one more link, to whichever guard is active, for its first minutes.
//!
//! Its inputs are the clock, the guard's word and what the line carries. Nothing here knows about
//! demand (R7), and nothing here makes the steady link change its guard or its paths (R8).

mod line;
mod link;
mod record;

use std::{io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    entry,
    fast_start::{Step, steps},
    host::Purpose,
    lane::{Direction, Lane},
    link::LinkError,
    time::{Instant, sleep, timeout, timeout_at},
};

use self::link::FastLink;
pub use self::record::FastRecord;
use super::{
    Carrier, Shared,
    paths::Guard,
    timing::{DIAL_TIMEOUT, READY_POLL, REDIAL_AFTER, REVIEW_INTERVAL, VISIT_GAP_MAX},
};

/// A guard whose fast link has broken this often is taken to have refused.
const BREAKS_MAX: u32 = 3;
/// A running client begins another visit after so many grace periods without a link.
const ABSENCE_GRACES: u32 = 2;

/// A visit that a guard has granted, and that is running now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FastStart {
    /// The step that it is on.
    pub lane: Lane,
    /// When its timetable ends.
    pub ends_at: Instant,
}

/// What the rest of the carrier can see of this task.
#[derive(Default)]
pub struct FastState {
    /// `None` for a steady client.
    record: Option<FastRecord>,
    /// The latest visit, which `record` does not count yet: its date, and when it began.
    latest: Option<(Duration, Instant)>,
    running: Option<FastStart>,
    /// Whether the relays behind the running link take none of its circuits.
    lacks_paths: bool,
    crowd: Option<u64>,
}

/// One visit, over all the guards that it meets.
struct Visit<'a> {
    shared: &'a Arc<Shared>,
    /// The fastest that it may still be. It only ever steps down.
    lane: Option<Lane>,
    /// The mark that its timetable counts from, once a guard has answered.
    origin: Option<Instant>,
    /// That of its latest link.
    guard: Option<Guard>,
}

impl Carrier {
    /// The visit that is running now, if any.
    pub fn fast_start(&self) -> Option<FastStart> {
        self.shared.fast.lock().running
    }

    /// The same, if it makes fetches faster.
    pub fn fast_start_for_fetches(&self) -> Option<FastStart> {
        let (steady, state) = (self.lane().down_rate(), self.shared.fast.lock());
        let is_used = !self.shared.publishes && !state.lacks_paths;
        state.running.filter(|it| is_used && it.lane.down_rate() >= steady)
    }

    /// What the next start needs in order to know whether it may be fast.
    pub fn fast_record(&self) -> Option<FastRecord> {
        self.shared.fast.lock().record(self.shared.lane)
    }

    /// Whether it never has a visit.
    pub fn is_steady(&self) -> bool {
        self.shared.fast.lock().record.is_none()
    }

    /// About how many clients were online, by the word of the latest visit's guard.
    pub fn crowd(&self) -> Option<u64> {
        self.shared.fast.lock().crowd
    }

    /// File bytes a second that a fetch can get now.
    pub fn down_rate(&self) -> u64 {
        self.rate_with(self.fast_start_for_fetches().map(|it| it.lane))
    }

    /// What that will be on each step that the visit has left, and how soon that step ends.
    pub fn rates_ahead(&self) -> Vec<(u64, Duration)> {
        let Some(visit) = self.fast_start_for_fetches() else { return Vec::new() };
        let left = || steps(self.shared.lane).skip_while(|step| step.lane != visit.lane);
        let length = left().last().map_or(Duration::ZERO, |step| step.until);
        let ends_in = |step: Step| visit.time_left().saturating_sub(length - step.until);
        left().map(|step| (self.rate_with(Some(step.lane)), ends_in(step))).collect()
    }

    /// The most that [`Self::down_rate`] can be.
    pub fn peak_rate(&self) -> u64 {
        let is_used = !self.is_steady() && !self.shared.publishes;
        self.rate_with(steps(self.shared.lane).next().filter(|_| is_used).map(|step| step.lane))
    }

    /// A fetch keeps to a visit's circuits, until those are no faster than the steady ones.
    fn rate_with(&self, visit: Option<Lane>) -> u64 {
        let (steady, fast) = (self.lane().down_rate(), visit.map_or(0, Lane::down_rate));
        if fast == steady { steady + fast } else { steady.max(fast) }
    }
}

/// Runs a visit at the start, and whenever the client comes back from an absence.
pub async fn supervise(shared: Arc<Shared>) {
    // Lets the steady link choose its guard first. Losing that race would cost a whole poll.
    sleep(super::timing::FIRST_TICK).await;
    // The date is read once, so that no step of it passes for an absence, or renews the ration.
    let platform = shared.host.platform();
    let (first_date, began, slept) =
        (shared.host.unix_time(), Instant::now(), platform.time_asleep());
    let date = || first_date + began.elapsed() + platform.time_asleep().saturating_sub(slept);
    let begin = || Visit::begin(&shared, date()).map(|visit| Box::pin(visit.run(date())));
    let (mut visit, mut heard, mut linked_at) = (begin(), None, None);
    loop {
        let latest = shared.guards.lock().active().and_then(|(_, heard)| heard);
        if latest.is_some() && std::mem::replace(&mut heard, latest) != latest {
            let absence = shared.directory.network().grace * ABSENCE_GRACES;
            if linked_at.replace(date()).is_some_and(|at| date() >= at + absence) {
                visit = begin();
            }
        }
        let pause = REVIEW_INTERVAL[1];
        match &mut visit {
            Some(running) => visit = timeout(pause, running).await.err().and(visit.take()),
            None => sleep(pause).await,
        }
    }
}

impl<'a> Visit<'a> {
    /// `None` if the day's ration has no room for it.
    fn begin(shared: &'a Arc<Shared>, date: Duration) -> Option<Self> {
        let mut state = shared.fast.lock();
        (state.record, state.latest) = (state.record(shared.lane), None);
        let lane = steps(shared.lane).next().map(|step| step.lane);
        // One that was made and dropped here would wait for the lock that is held.
        state.record?.allows_visit(date).then(|| Self { shared, lane, origin: None, guard: None })
    }

    /// Asks each guard that becomes active for what is left.
    async fn run(mut self, date: Duration) {
        let (shared, mut last) = (self.shared, None);
        while let Some(step) = self.step() {
            if last.is_none() {
                shared.await_visit(step.lane);
            }
            let Ok(guard) = timeout(REDIAL_AFTER, next_guard(shared, last)).await else { continue };
            last = tokio::select! {
                biased;
                _ = next_guard(shared, Some(guard)) => None,
                () = self.run_with(guard, date) => {
                    shared.fast.lock().running = None;
                    shared.mailbox.await_visit(None);
                    Some(guard)
                }
            };
        }
    }

    /// The step that it is on, unless it is over.
    fn step(&self) -> Option<Step> {
        let (age, lane) = (self.origin.map_or(Duration::ZERO, |at| at.elapsed()), self.lane?);
        steps(self.shared.lane).find(|it| age < it.until && it.lane.down_rate() <= lane.down_rate())
    }

    /// Keeps a link to `guard`, until that refuses or the visit is over.
    async fn run_with(&mut self, guard: Guard, date: Duration) {
        let mut breaks = 0;
        while let Some(step) = self.step().filter(|_| breaks < BREAKS_MAX) {
            match self.link(guard, step.lane, date).await {
                Ok(()) => {}
                Err(LinkError::Refused) => break,
                Err(_) => {
                    breaks += 1;
                    self.shared.fast.lock().running = None;
                    sleep(REDIAL_AFTER).await;
                    // If no guard can be reached, this one is not to blame.
                    while self.shared.guards.lock().active().is_none() {
                        self.shared.await_visit(step.lane);
                        sleep(REVIEW_INTERVAL[0]).await;
                    }
                }
            }
        }
        self.origin.get_or_insert_with(Instant::now);
    }

    /// Runs one link, until it is time for a lower step. That is a new link, which also drops what
    /// the old one had queued on the line.
    async fn link(&mut self, guard: Guard, asked: Lane, date: Duration) -> Result<(), LinkError> {
        let shared = self.shared;
        let dial = async {
            let mut stream = shared.host.dial(&guard.contact, Purpose::ClientLink).await?;
            entry::visit(&mut *stream, asked).await.map(|welcome| (stream, welcome))
        };
        let (mut stream, welcome) =
            timeout(DIAL_TIMEOUT, dial).await.map_err(io::Error::from)??;
        let (lane, now) = (welcome.lane, Instant::now());
        let origin = *self.origin.get_or_insert(now.checked_sub(welcome.since_mark).unwrap_or(now));
        let end_of = |step: Option<Step>| origin + step.map_or(Duration::ZERO, |it| it.until);
        self.lane = Some(lane);
        {
            let mut state = shared.fast.lock();
            state.latest.get_or_insert((date, now));
            state.running =
                Some(FastStart { lane, ends_at: end_of(steps(shared.lane).next_back()) });
            (state.lacks_paths, state.crowd) = (false, Some(welcome.crowd));
        }
        stream.hold_batches(0);
        stream.expect_rate(lane.link_rate(Direction::Down));
        // A first tail that began off the beat would date the start.
        let takes_over = self.guard.replace(guard).is_some_and(|last| last != guard)
            && shared.guards.lock().was_served_within(VISIT_GAP_MAX, now);
        let (mut end, waker) =
            (FastLink::new(shared.clone(), guard, lane, takes_over), AtomicWaker::new());
        let until = end_of(steps(shared.lane).find(|step| step.lane == lane));
        match timeout_at(until, shelf_net::link::run(stream, &mut end, &waker)).await {
            // The step is over, or the guard needs the room, or the line is too slow.
            Err(_) | Ok(LinkError::Refused) => self.lane = lane.lower(),
            Ok(LinkError::Unused) => self.lane = end.lane_that_fits(),
            Ok(error) => return Err(error),
        }
        shared.await_visit(self.lane.unwrap_or(shared.lane));
        Ok(())
    }
}

/// Waits until a guard other than `last` is active, or is about to be.
async fn next_guard(shared: &Shared, last: Option<Guard>) -> Guard {
    loop {
        let guard = shared.guards.lock().likeliest(last.is_none());
        match guard.filter(|_| guard != last) {
            Some(guard) => return guard,
            None => sleep(2 * READY_POLL).await,
        }
    }
}

impl Shared {
    /// Has fetches wait a little for a visit's tails on `lane`, if those are faster than the steady
    /// ones. A fetch that used both would show its couriers three middles, and few clients have all three.
    fn await_visit(&self, lane: Lane) {
        let waits = !self.publishes && lane.down_rate() > self.lane.down_rate();
        self.mailbox.await_visit(waits.then(|| Instant::now() + VISIT_GAP_MAX));
    }
}

impl FastStart {
    /// How much longer it lasts.
    pub fn time_left(&self) -> Duration {
        self.ends_at.saturating_duration_since(Instant::now())
    }
}

impl FastState {
    pub fn new(record: Option<FastRecord>) -> Self {
        Self { record, ..Self::default() }
    }

    fn record(&self, lane: Lane) -> Option<FastRecord> {
        let record = self.record?;
        Some(self.latest.map_or(record, |(date, at)| record.with_visit(lane, date, at.elapsed())))
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        self.shared.fast.lock().running = None;
        self.shared.mailbox.await_visit(None);
    }
}
