//! When a wallet draws. Only the calendar, chance and the user's own command decide it.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shelf_net::token::Period;
use tokio::time::{Instant, sleep_until, timeout};

use super::{Supply, Wallet, round::Round};
use crate::carrier::Flow;

/// How often the calendar is looked at.
const TICK: Duration = Duration::from_secs(60);
/// The file is written this often in any case, so that its date does not show the last publish.
const REWRITE_INTERVAL: Duration = Duration::from_secs(3600);
/// On average. A check finds a raise, and gets the signatures of stewards who were down or are new.
const CHECK_INTERVAL: Duration = Duration::from_secs(12 * 3600);
const RETRY_FIRST: Duration = Duration::from_secs(1);
/// How long a client that is online waits for lists with the stewards' keys.
const KEYS_PATIENCE: Duration = Duration::from_secs(10);

impl Wallet {
    pub(super) async fn keep_drawing(self: Arc<Self>) {
        let mut rng = self.host().rng();
        let lead = rng.random_range(Period::DRAW_AHEAD / 7..Period::DRAW_AHEAD);
        let mut check_wait = move || CHECK_INTERVAL.mul_f64(-rng.random_range(1e-3..1f64).ln());
        let (mut check_at, mut rewrite_at) = (Instant::now() + check_wait(), Instant::now());
        let (mut retry_at, mut retry_wait) = (Instant::now(), RETRY_FIRST);
        self.recount(self.saved.lock().await.state());
        let mut circuit = self.first_circuit().await;
        loop {
            let (directory, now) = (self.carrier.directory(), Instant::now());
            let generation = directory.generation();
            if now >= rewrite_at {
                self.forget_old_periods().await;
                rewrite_at = now + REWRITE_INTERVAL;
            }
            let is_check = now >= check_at;
            if is_check {
                check_at = now + check_wait();
            }
            let current = Period::at(self.now());
            let mut has_failed = false;
            self.recount(self.saved.lock().await.state());
            for period in (current.0..=Period::at(self.now() + lead).0).map(Period) {
                let is_due = self.is_due(period).await;
                // A new period has begun, or a steward has new keys.
                if is_due && period == current && self.balance().supply == Supply::Drawn {
                    (retry_at, retry_wait) = (now, RETRY_FIRST);
                    self.report(Supply::Drawing).await;
                }
                if is_check || (is_due && now >= retry_at) {
                    has_failed |= self.draw(period, &mut circuit).await != Supply::Drawn;
                } else if !is_due && period == current && self.balance().supply == Supply::Drawing {
                    self.report(Supply::Drawn).await;
                }
            }
            if has_failed {
                retry_at = Instant::now() + retry_wait;
                retry_wait = CHECK_INTERVAL.min(retry_wait * 3);
            } else if now >= retry_at {
                retry_wait = RETRY_FIRST;
            }
            let tick_at = Instant::now() + TICK;
            let wake_at = if retry_at > now { retry_at.min(tick_at) } else { tick_at };
            tokio::select! {
                biased;
                () = self.refresh.notified() => check_at = now,
                _ = directory.changed(generation) => {}
                () = sleep_until(wake_at) => {}
            }
        }
    }

    /// Reserves the client's first short-lived circuit if a draw is due, since the next one is half
    /// a minute away.
    async fn first_circuit(&self) -> Option<Flow> {
        let (period, directory) = (Period::at(self.now()), self.carrier.directory());
        self.is_due(period).await.then_some(())?;
        let circuit = self.carrier.private_flow().await;
        let keys_arrive = async {
            let mut generation = directory.generation();
            while self.issuers(period).all.len() < self.issuers(period).majority {
                generation = directory.changed(generation).await;
            }
        };
        let _ = timeout(KEYS_PATIENCE, keys_arrive).await;
        Some(circuit)
    }

    /// Whether fewer than a majority of the stewards have given all that they owe for `period`.
    async fn is_due(&self, period: Period) -> bool {
        let (issuers, saved) = (self.issuers(period), self.saved.lock().await);
        let accounts = issuers.ids.iter().filter_map(|id| saved.state().accounts.get(id));
        accounts.filter(|it| it.is_drawn && it.pass == self.pass.key()).count() < issuers.majority
    }

    async fn draw(&self, period: Period, circuit: &mut Option<Flow>) -> Supply {
        let outcome = Round::new(self, self.issuers(period), circuit).run().await;
        let supply = outcome.unwrap_or_else(|error| {
            log::error!("cannot save the pass's tokens: {error}");
            Supply::Unreachable
        });
        if period == Period::at(self.now()) {
            self.report(supply).await;
        }
        supply
    }

    pub(super) async fn report(&self, supply: Supply) {
        let saved = self.saved.lock().await;
        self.balance.send_if_modified(|balance| {
            balance.supply = supply;
            false
        });
        self.recount(saved.state());
    }

    async fn forget_old_periods(&self) {
        // Our own clock alone must not be able to erase tokens that are good.
        let date = self.host().unix_time().min(self.carrier.directory().signed_at());
        let mut saved = self.saved.lock().await;
        let rewritten = saved.rewrite(self.host(), |it| it.forget_before(Period::oldest_at(date)));
        if let Err(error) = rewritten.await {
            log::warn!("cannot save the pass's tokens: {error}");
        }
    }
}
