//! Runs a client's fast start: one more link, to whichever guard is active, for its first minutes.
//!
//! Its inputs are the clock, the guard's word and what the line carries. Nothing here knows about
//! demand (R7), and nothing here makes the steady link change its guard or its paths (R8).

mod feed_legs;
mod feed_paths;
mod line;
mod link;
mod record;

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    entry::{self, FastRequest},
    fast_start::{LENGTH, Tier},
    host::Purpose,
    lane::Direction,
    link::LinkError,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub use self::record::FastRecord;
use self::{feed_legs::FeedRecord, link::FastLink};
use super::{
    Carrier, Shared,
    paths::Guard,
    timing::{DIAL_TIMEOUT, READY_POLL, REDIAL_AFTER, REVIEW_INTERVAL},
};

/// A guard whose fast link has broken this often is taken to have refused.
const BREAKS_MAX: u32 = 3;

/// A fast start that a guard has granted, and that is running now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FastStart {
    pub tier: Tier,
    /// When it ends, unless the guard needs the room sooner.
    pub ends_at: Instant,
}

/// What the rest of the carrier can see of this task.
pub struct FastState {
    /// `None` for a client that has always been steady.
    record: Option<FastRecord>,
    may_ask: bool,
    running: Option<FastStart>,
    /// Whether the relays behind the running link take none of its key circuits.
    lacks_paths: bool,
}

/// One fast start, over all the guards that it meets.
struct Attempt<'a> {
    shared: &'a Arc<Shared>,
    /// It only ever steps down, and is `None` once the line is too slow for any.
    tier: Option<Tier>,
    ends_at: Instant,
}

/// Clears [`FastState::running`] when a link ends, however it does.
struct Running<'a>(&'a Shared);

impl Carrier {
    /// The fast start that is running now, if any.
    pub fn fast_start(&self) -> Option<FastStart> {
        self.shared.fast.lock().running
    }

    /// The same, if it makes fetches faster.
    pub fn fast_start_for_fetches(&self) -> Option<FastStart> {
        let state = self.shared.fast.lock();
        state.running.filter(|it| it.tier.key_circuits() > 0 && !state.lacks_paths)
    }

    /// What the next start needs in order to know whether it may be fast.
    pub fn fast_record(&self) -> Option<FastRecord> {
        self.shared.fast.lock().record
    }

    /// Whether it never asks for a fast start.
    pub fn is_steady(&self) -> bool {
        !self.shared.fast.lock().may_ask
    }

    /// File bytes a second that a fetch can get now.
    pub fn down_rate(&self) -> u64 {
        let usable =
            self.fast_start_for_fetches().filter(|_| !self.shared.mailbox.is_pace_steady());
        self.rate_with(usable.map(|it| it.tier))
    }

    /// The most that [`Self::down_rate`] can be.
    pub fn peak_rate(&self) -> u64 {
        self.rate_with((!self.is_steady()).then(|| Tier::first(self.lane())))
    }

    /// Fetches use the fastest circuits, and leave slower ones to other work.
    fn rate_with(&self, tier: Option<Tier>) -> u64 {
        match (self.lane(), tier) {
            (lane, Some(tier)) if tier.key_lane() == lane => lane.down_rate() + tier.down_rate(),
            (lane, tier) => lane.down_rate().max(tier.map_or(0, Tier::down_rate)),
        }
    }
}

/// Notes when the client has a link, and runs a fast start whenever it comes back from an absence.
pub async fn supervise(shared: Arc<Shared>) {
    let (mut attempt, mut heard, began) = (None, None, Instant::now());
    // The date is read once, so that no step of it passes for an absence.
    let (first_date, slept) = (shared.host.unix_time(), shared.host.platform().time_asleep());
    loop {
        let latest = shared.guards.lock().active().and_then(|(_, heard)| heard);
        let is_linked = latest.is_some() && std::mem::replace(&mut heard, latest) != latest;
        let asleep = shared.host.platform().time_asleep().saturating_sub(slept);
        let (now, grace) =
            (first_date + began.elapsed() + asleep, shared.directory.network().grace);
        if is_linked && shared.fast.lock().linked(now, grace) {
            attempt = Some(Box::pin(Attempt::new(&shared).run()));
        }
        let pause = match heard {
            // A first link usually comes within a second. A client that is offline looks less often.
            None => (began.elapsed() / 50).clamp(2 * READY_POLL, REVIEW_INTERVAL[1]),
            Some(_) => REVIEW_INTERVAL[usize::from(is_linked)],
        };
        match &mut attempt {
            Some(running) => attempt = timeout(pause, running).await.err().and(attempt.take()),
            None => sleep(pause).await,
        }
    }
}

impl<'a> Attempt<'a> {
    fn new(shared: &'a Arc<Shared>) -> Self {
        let (tier, ends_at) = (Some(Tier::first(shared.lane)), Instant::now() + LENGTH);
        Self { shared, tier, ends_at }
    }

    /// Asks each guard that becomes active for what is left.
    async fn run(mut self) {
        let (shared, ends_at) = (self.shared, self.ends_at);
        let follow_guards = async {
            let mut last = None;
            loop {
                let guard = next_guard(shared, last).await;
                last = Some(guard);
                tokio::select! {
                    biased;
                    _ = next_guard(shared, last) => {}
                    () = self.run_with(guard) => {}
                }
            }
        };
        let _: Result<Infallible, _> = timeout_at(ends_at, follow_guards).await;
    }

    /// Keeps a fast link to `guard`, until it refuses or the line is too slow.
    async fn run_with(&mut self, guard: Guard) {
        let mut feeds = FeedRecord::default();
        let (mut breaks, mut is_remainder) = (0, false);
        while let Some(tier) = self.tier.filter(|_| breaks < BREAKS_MAX) {
            match self.link(guard, FastRequest { tier, is_remainder }, &mut feeds).await {
                Err(LinkError::Refused) => return,
                // The guard needs the room. A lower tier may still fit.
                Ok(LinkError::Refused) => {
                    self.tier = self.tier.and_then(|tier| tier.and_below().nth(1));
                    is_remainder = true;
                }
                // The line is too slow for the tier.
                Ok(LinkError::Unused) => {}
                Ok(_) | Err(_) => {
                    breaks += 1;
                    sleep(REDIAL_AFTER).await;
                }
            }
        }
    }

    /// Runs one link and says what ended it, or fails if none is granted. A step down makes a new
    /// link, which also drops what the old one had queued on the line.
    async fn link(
        &mut self,
        guard: Guard,
        asked: FastRequest,
        feeds: &mut FeedRecord,
    ) -> Result<LinkError, LinkError> {
        let dial = async {
            let mut stream = self.shared.host.dial(&guard.contact, Purpose::ClientLink).await?;
            entry::enter_fast(&mut *stream, asked).await.map(|tier| (stream, tier))
        };
        let (mut stream, tier) = timeout(DIAL_TIMEOUT, dial).await.map_err(io::Error::from)??;
        self.tier = Some(tier);
        stream.hold_batches(0);
        stream.expect_rate(tier.beat(Direction::Down).rate());
        let grant = FastStart { tier, ends_at: self.ends_at };
        let _running = Running::new(self.shared, grant);
        let mut end = FastLink::new(self.shared.clone(), guard, grant, feeds);
        let error = shelf_net::link::run(stream, &mut end, &AtomicWaker::new()).await;
        self.tier = end.tier_that_fits();
        Ok(error)
    }
}

/// Waits until a guard other than `last` is active.
async fn next_guard(shared: &Shared, last: Option<Guard>) -> Guard {
    loop {
        let active = shared.guards.lock().active().map(|(guard, _)| guard);
        match active.filter(|_| active != last) {
            Some(guard) => return guard,
            None => sleep(2 * READY_POLL).await,
        }
    }
}

impl FastStart {
    /// How much longer it lasts.
    pub fn time_left(&self) -> Duration {
        self.ends_at.saturating_duration_since(Instant::now())
    }
}

impl FastState {
    pub fn new(record: Option<FastRecord>, steady: bool) -> Self {
        Self { record, may_ask: record.is_some() && !steady, running: None, lacks_paths: false }
    }

    /// Notes a link at `now`, and says whether a fast start begins with it.
    fn linked(&mut self, now: Duration, grace: Duration) -> bool {
        self.record.as_mut().is_some_and(|record| record.linked(now, grace, self.may_ask))
    }
}

impl<'a> Running<'a> {
    fn new(shared: &'a Shared, grant: FastStart) -> Self {
        let mut state = shared.fast.lock();
        (state.running, state.lacks_paths) = (Some(grant), false);
        Self(shared)
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.fast.lock().running = None;
    }
}
