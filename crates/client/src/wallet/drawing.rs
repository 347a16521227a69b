//! When a wallet draws. Only the calendar, chance, the stewards and the user's own command decide it.

use std::{io, sync::Arc, time::Duration};

use rand::Rng;
use shelf_net::{
    time::{Instant, sleep, sleep_until, timeout},
    token::{KeyId, Period},
};

use super::{
    DrawState, Wallet, batch::Seed, circuit::DrawCircuit, contents::Contents, round::Round,
};

/// How often the calendar is looked at.
const TICK: Duration = Duration::from_secs(60);
/// Clients' draws for the next period are spread over this time. Stewards take them up to a day early.
const DRAW_SPREAD: Duration = Duration::from_secs(12 * 3600);
/// How often a disk that was full is tried again.
const UNSAVED_TICK: Duration = Duration::from_secs(10);
/// The file is written this often in any case, so that its date does not show the last publish.
const REWRITE_INTERVAL: Duration = Duration::from_secs(3600);
/// On average. A check finds a raise.
const CHECK_INTERVAL: Duration = Duration::from_secs(12 * 3600);
/// With the wait for a circuit, a retry comes within ten minutes.
pub(super) const RETRY_MAX: Duration = Duration::from_secs(8 * 60);
/// How long a client that is online waits for the stewards' newest lists.
const LISTS_PATIENCE: Duration = Duration::from_secs(10);
const LISTS_POLL: Duration = Duration::from_millis(100);

/// What is still to be done. The later ones are more urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Nothing,
    /// A draw that the stewards have refused.
    Refused,
    /// Some signatures, or the time. The tokens can be spent without them.
    TopUp,
    Draw,
}

impl Due {
    /// Each retry takes a circuit from the client's transfers, so a top-up soon slows down.
    fn retry_wait(self, failures: u32, rng: &mut impl Rng) -> Duration {
        let (first, factor, max) = match self {
            Self::Nothing => return Duration::ZERO,
            Self::Refused => (1, 3u64, CHECK_INTERVAL),
            Self::TopUp => (3, 40, RETRY_MAX),
            Self::Draw => (1, 3, RETRY_MAX),
        };
        let wait = Duration::from_secs(factor.saturating_pow(failures).saturating_mul(first));
        wait.min(max.mul_f64(rng.random_range(0.5..1.0)))
    }
}

impl Wallet {
    pub(super) async fn keep_drawing(self: Arc<Self>) {
        let (mut rng, directory) = (self.host().rng(), self.carrier.directory());
        let lead = Period::DRAW_AHEAD + rng.random_range(Duration::ZERO..DRAW_SPREAD);
        let (mut check_at, mut rewrite_at) = (next_check(&mut rng), Instant::now());
        let (mut retry_at, mut failures, mut known) = (Instant::now(), 0, None);
        let (mut circuit, mut was_due) = (self.first_circuit().await, Due::Nothing);
        loop {
            let (generation, now) = (directory.generation(), Instant::now());
            if now >= rewrite_at || self.balance().supply == DrawState::Unsaved {
                self.turn_the_calendar().await;
                rewrite_at = now + REWRITE_INTERVAL;
            }
            self.recount(self.saved.lock().await.state());
            let stewards = Some(self.keys_in_use(lead));
            if stewards != known {
                (retry_at, failures, known) = (now, 0, stewards);
            }
            let is_check = now >= check_at;
            if self.balance().supply != DrawState::Unsaved && (is_check || now >= retry_at) {
                if is_check {
                    check_at = next_check(&mut rng);
                }
                let due = self.catch_up(&mut circuit, lead, is_check).await.unwrap_or(Due::Draw);
                // The stewards answer now, so a draw's failures must not delay what it left undone.
                if (std::mem::replace(&mut was_due, due), due) == (Due::Draw, Due::TopUp) {
                    failures = 0;
                }
                retry_at = Instant::now() + due.retry_wait(failures, &mut rng);
                failures = if due == Due::Nothing { 0 } else { failures + 1 };
            }
            let is_unsaved = self.balance().supply == DrawState::Unsaved;
            let tick_at = Instant::now() + if is_unsaved { UNSAVED_TICK } else { TICK };
            let wake_at =
                if failures > 0 && retry_at > now { retry_at.min(tick_at) } else { tick_at };
            tokio::select! {
                biased;
                () = self.refresh.notified() => check_at = now,
                _ = directory.changed(generation) => {}
                () = sleep_until(wake_at) => {}
            }
        }
    }

    /// Reserves the client's first short-lived circuit if a draw is due, since the next one is half
    /// a minute away. Then it gives old lists a moment to be replaced.
    async fn first_circuit(&self) -> DrawCircuit {
        let (mut circuit, period) = (DrawCircuit::new(self.carrier.clone()), self.period());
        self.report(DrawState::Drawn).await;
        if self.due(period).await == Due::Draw {
            circuit.open().await;
        } else {
            self.carrier.ready().await;
        }
        let has_keys = || {
            let issuers = self.issuers(period);
            issuers.all.len() >= issuers.majority
        };
        let lists_arrive = async {
            while !has_keys() || self.doubts_clock() {
                sleep(LISTS_POLL).await;
            }
        };
        let _ = timeout(LISTS_PATIENCE, lists_arrive).await;
        circuit
    }

    /// Does what is due, or everything if `is_check`. Returns what is due even so.
    async fn catch_up(
        &self,
        circuit: &mut DrawCircuit,
        lead: Duration,
        is_check: bool,
    ) -> io::Result<Due> {
        if is_check || self.doubts_clock() || self.due(self.period()).await == Due::Draw {
            let believed = self.period();
            self.ask_the_time(circuit).await;
            // A backup needs the seeds of the true periods, before anything is drawn from them.
            if self.period() != believed {
                self.turn_the_calendar().await;
            }
        }
        let mut worst = if self.doubts_clock() { Due::TopUp } else { Due::Nothing };
        for period in self.periods(lead) {
            worst = worst.max(self.catch_up_on(period, circuit, is_check).await?);
        }
        Ok(worst)
    }

    async fn catch_up_on(
        &self,
        period: Period,
        circuit: &mut DrawCircuit,
        is_check: bool,
    ) -> io::Result<Due> {
        let is_current = period == self.period();
        let is_open = !matches!(self.news.lock().supply, DrawState::Drawn | DrawState::NotGranted);
        if !(is_check || (is_current && is_open) || self.due(period).await == Due::Draw) {
            let (missing, issuers) = {
                let saved = self.saved.lock().await;
                let holdings = self.holdings(saved.state(), period);
                (holdings.missing_signers(), holdings.issuers)
            };
            if !missing.is_empty() {
                Round::new(self, issuers, circuit).top_up(missing).await?;
            }
            return Ok(self.due(period).await);
        }
        let supply = Round::new(self, self.issuers(period), circuit).draw().await?;
        let is_in_doubt = self.doubts_clock() && self.due(period).await == Due::Draw;
        let supply =
            if is_in_doubt && supply != DrawState::Drawing { DrawState::WrongDate } else { supply };
        if is_current {
            self.report(supply).await;
        }
        Ok(match supply {
            DrawState::Drawn => self.due(period).await,
            // Tokens that were drawn before wait for a new steward to accept the pass.
            DrawState::NotGranted if self.balance().coming > 0 => Due::TopUp,
            DrawState::NotGranted => Due::Refused,
            _ => Due::Draw,
        })
    }

    async fn due(&self, period: Period) -> Due {
        let saved = self.saved.lock().await;
        let holdings = self.holdings(saved.state(), period);
        if !holdings.is_drawn() {
            Due::Draw
        } else if holdings.missing_signers().is_empty() {
            Due::Nothing
        } else {
            Due::TopUp
        }
    }

    /// This period, and the next once it is within `lead`.
    fn periods(&self, lead: Duration) -> impl Iterator<Item = Period> + use<> {
        (self.period().0..=Period::at(self.now() + lead).0).map(Period)
    }

    fn keys_in_use(&self, lead: Duration) -> Vec<(Period, Vec<KeyId>)> {
        self.periods(lead).map(|period| (period, self.issuers(period).ids)).collect()
    }

    async fn turn_the_calendar(&self) {
        // Our own clock alone must not be able to erase tokens that are good.
        let date = self.host().unix_time().min(self.carrier.directory().signed_at());
        let (pass, now) = (self.pass.key(), self.period());
        let seeds = [now.next(), now].map(|period| (period, Seed::new(self.host().random())));
        let turn = |contents: &mut Contents| {
            contents.forget_before(Period::oldest_at(date));
            for (period, seed) in seeds {
                contents.seeds.entry((pass, period)).or_insert(seed);
            }
        };
        let _ = self.rewrite(turn).await;
    }
}

fn next_check(rng: &mut impl Rng) -> Instant {
    Instant::now() + CHECK_INTERVAL.mul_f64(-rng.random_range(1e-3..1f64).ln())
}
