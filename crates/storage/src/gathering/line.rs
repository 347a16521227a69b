//! Tells a silent holder from a line on which every reply is late.
//!
//! Behind a long queue all holders look dead. Asking others, and then rebuilding, would add twenty
//! blocks to that queue for each one that is late, and it would never drain (B5602).

use std::time::Duration;

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, ready},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use shelf_net::{
    host::Pool,
    rpc::{CallError, Ping},
};
use tokio::time::Instant;

use super::{
    cache::{REPLY_STEP, always_warm},
    gather::{Gatherer, READ_CALL_MAX},
};

/// One answer is enough, so a probe all but never fails because its holders are down.
const PINGS: usize = 6;
/// After so many probes with no answer a search goes on. By then its errand has been refused.
const PROBES_MAX: usize = 4;

/// Whether any of the pinged holders has answered, if only by refusing the connection.
type Probe = Shared<BoxFuture<'static, bool>>;

/// What a courier knows of its line to the holders.
#[derive(Default)]
pub struct Line {
    timely_at: Mutex<Option<Instant>>,
    /// The latest, when it began, and how many there have been.
    probe: Mutex<Option<(Probe, Instant, usize)>>,
}

impl Line {
    /// Notes a reply that took `took`, where a search would have waited for `patience`.
    pub fn note_reply(&self, took: Duration, patience: Duration) {
        if took <= patience {
            *self.timely_at.lock() = Some(Instant::now());
        }
    }

    /// Whether a reply has come in good time since then.
    pub fn has_flowed_since(&self, then: Instant) -> bool {
        *self.timely_at.lock() >= Some(then)
    }
}

impl Gatherer {
    /// Waits until pings that left after `asked_at` have come back. A reply that was only queueing
    /// is ahead of them. False if none came.
    pub(super) async fn overtake(&self, asked_at: Instant) -> bool {
        let mut after = asked_at;
        for _ in 0..PROBES_MAX {
            if self.probe(after).await {
                return true;
            }
            after = Instant::now();
        }
        false
    }

    /// Starts a probe, unless one has begun well `after` that time.
    pub(super) fn probe(&self, after: Instant) -> Probe {
        let latest = &mut *self.stats.line.probe.lock();
        let now = Instant::now();
        let count = match latest {
            Some((probe, began, _)) if *began >= (after + REPLY_STEP).min(now) => {
                return probe.clone();
            }
            Some((.., count)) => *count + 1,
            None => 0,
        };
        let mut holders = always_warm(&self.node);
        let first = (count * PINGS).checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(first);
        let ping = |holder| {
            let peers = self.peers.clone();
            async move { peers.call(&holder, &Ping, READ_CALL_MAX).await != Err(CallError::TimedOut) }
        };
        let pings = FuturesUnordered::from_iter(holders.into_iter().take(PINGS).map(ping));
        let probe = pings.any(ready).boxed().shared();
        // The pings must leave now, though nobody may wait for them yet.
        self.node.host.spawn(Pool::Work, probe.clone().map(drop));
        *latest = Some((probe.clone(), now, count));
        probe
    }
}
