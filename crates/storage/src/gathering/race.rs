//! Dials all holders of a block at once, so that another is ready if the drawn one is silent.
//!
//! A handshake costs far less than a block. Asking the quickest would be faster still, but every
//! reader would then ask the same holder, whose grown TCP window shows that (R10).
//! See `journal/cold-holders.md`.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use shelf_net::{
    identity::{Contact, ServerId},
    rpc::{Dial, Peers, SignOfLife},
};
use tokio::time::{Instant, sleep_until, timeout_at};

/// The handshakes that one search has begun.
pub struct Race {
    dials: Vec<(ServerId, Dial)>,
    /// Until then only the first in line can win.
    open_to_all_at: Instant,
    overdue_at: Instant,
}

/// How a race ended.
#[derive(Default)]
pub struct Finish {
    /// Nobody wins if all that have not refused are overdue.
    pub winner: Option<ServerId>,
    pub refused: Vec<ServerId>,
}

impl Race {
    pub fn begin<'a>(
        peers: &Peers,
        holders: impl Iterator<Item = &'a Contact>,
        sign: SignOfLife,
        patience: Duration,
    ) -> Self {
        let dials = holders.filter_map(|it| Some((it.id, peers.dial_ahead(it, sign)?))).collect();
        let now = Instant::now();
        Self { dials, open_to_all_at: now + patience / 2, overdue_at: now + patience }
    }

    /// Waits for the first of `runners` that can be asked. One that needed no dial is ready.
    pub fn finish(&self, runners: &[ServerId]) -> impl Future<Output = Finish> + use<> {
        let Self { open_to_all_at, overdue_at, .. } = *self;
        let run = |(place, &id): (usize, &ServerId)| {
            let outcome = self.dial(&id).map(Dial::outcome);
            async move {
                let is_ready = match outcome {
                    Some(outcome) => outcome.await,
                    None => true,
                };
                if is_ready && place > 0 {
                    sleep_until(open_to_all_at).await;
                }
                (id, is_ready)
            }
        };
        let mut running: FuturesUnordered<_> = runners.iter().enumerate().map(run).collect();
        async move {
            let mut finish = Finish::default();
            while finish.winner.is_none()
                && let Ok(Some((id, is_ready))) = timeout_at(overdue_at, running.next()).await
            {
                if is_ready { finish.winner = Some(id) } else { finish.refused.push(id) }
            }
            finish
        }
    }

    pub fn dial(&self, id: &ServerId) -> Option<&Dial> {
        self.dials.iter().find(|(runner, _)| runner == id).map(|(_, dial)| dial)
    }

    /// Whether the holder has had its time to shake hands, and has not been heard.
    pub fn is_overdue(&self, id: &ServerId) -> bool {
        Instant::now() >= self.overdue_at && self.dial(id).is_some_and(|it| it.took().is_none())
    }

    /// Takes a holder out, so that a later request to it begins afresh.
    pub fn forget(&mut self, id: &ServerId) {
        self.dials.retain(|(runner, _)| runner != id);
    }
}
