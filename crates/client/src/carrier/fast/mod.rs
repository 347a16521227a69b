//! Runs a client's fast start: one more link, to whichever guard is active, for its first minutes.
//!
//! Its inputs are the clock, the guard's word and what the line carries. Nothing here knows about
//! demand (R7), and nothing here makes the steady link change its guard or its paths (R8).

mod line;
mod link;
mod record;
mod timetable;

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use shelf_net::{
    entry,
    fast_start::{LENGTH, Tier},
    host::Purpose,
    lane::Direction,
    link::LinkError,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub use self::record::FastRecord;
use self::{link::FastLink, timetable::FeedPaths};
use super::{
    Carrier, Shared,
    paths::{self, Guard},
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
#[derive(Default)]
pub struct FastState {
    /// `None` for a steady client.
    pub record: Option<FastRecord>,
    running: Option<FastStart>,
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

    /// What the next start needs in order to know whether it may be fast. `None` if steady.
    pub fn fast_record(&self) -> Option<FastRecord> {
        self.shared.fast.lock().record
    }

    /// File bytes a second that a fetch can get now.
    pub fn down_rate(&self) -> u64 {
        let usable = self.fast_start().filter(|_| !self.shared.mailbox.is_pace_steady());
        self.rate_with(usable.map(|it| it.tier))
    }

    /// The most that [`Self::down_rate`] can be.
    pub fn peak_rate(&self) -> u64 {
        self.rate_with(self.fast_record().map(|_| Tier::first(self.lane())))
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
    let mut attempt = None;
    let mut heard = None;
    loop {
        let latest = shared.guards.lock().active().and_then(|(_, heard)| heard);
        let is_linked = latest.is_some() && std::mem::replace(&mut heard, latest) != latest;
        let (now, grace) = (shared.host.unix_time(), shared.directory.network().grace);
        if is_linked && shared.fast.lock().record.as_mut().is_some_and(|it| it.linked(now, grace)) {
            attempt = Some(Box::pin(Attempt::new(&shared).run()));
        }
        let pause = match heard {
            None => 2 * READY_POLL,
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
        Self { shared, tier: Some(Tier::first(shared.lane)), ends_at: Instant::now() + LENGTH }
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
        let Shared { secret, directory, host, .. } = &**self.shared;
        let day = paths::day(secret, host.unix_time());
        let mut paths = FeedPaths::new(secret, &directory.current(), &guard, day);
        let mut breaks = 0;
        while let Some(asked) = self.tier.filter(|_| breaks < BREAKS_MAX) {
            match self.link(guard, asked, &mut paths).await {
                Err(LinkError::Refused) => return,
                // The line is too slow for the tier.
                Err(LinkError::Unused) => {}
                Err(_) => {
                    breaks += 1;
                    sleep(REDIAL_AFTER).await;
                }
            }
        }
    }

    /// A step down makes a new link, which also drops what the old one had queued on the line.
    async fn link(
        &mut self,
        guard: Guard,
        asked: Tier,
        paths: &mut FeedPaths,
    ) -> Result<Infallible, LinkError> {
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
        let mut end = FastLink::new(self.shared.clone(), guard, grant, paths);
        let error = shelf_net::link::run(stream, &mut end, &AtomicWaker::new()).await;
        self.tier = end.tier_that_fits();
        Err(error)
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
    pub fn new(record: Option<FastRecord>) -> Self {
        Self { record, running: None }
    }
}

impl<'a> Running<'a> {
    fn new(shared: &'a Shared, grant: FastStart) -> Self {
        shared.fast.lock().running = Some(grant);
        Self(shared)
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.fast.lock().running = None;
    }
}
