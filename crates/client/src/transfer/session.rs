//! One transfer's flow, with the rules for when to try again and when to give up.

use std::{
    future::Future,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use shelf_net::{
    errand::{Errand, Refusal},
    host::Host,
    identity::ServerId,
    time::{Instant, sleep},
    wire,
};
use tokio::sync::Semaphore;

use crate::carrier::{Carrier, Delivered, Failure, Flow, Route, State};

/// A transfer fails after this long without progress.
pub(super) const PATIENCE: Duration = Duration::from_secs(60);
const STALL_CHECK: Duration = Duration::from_secs(2);
/// On a crowded lane one try can outlast [`PATIENCE`], and must not be the only one.
const TRIES_MIN: u32 = 4;
/// Wrong answers that had several senders, after which all the senders of one are dropped.
const SHARED_LIES_MAX: u32 = 16;
const BACKOFF_FIRST: Duration = Duration::from_millis(50);
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// Why a step failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trouble {
    Refused(Refusal),
    /// An answer came, and did not pass its check.
    Wrong,
    /// Nothing came at all, and the client has no link.
    Offline,
    /// Nothing came at all, though the client has a link or was told to wait for one.
    Stalled,
}

#[derive(Clone)]
pub(super) struct Session {
    pub(super) carrier: Carrier,
    pub(super) flow: Flow,
    /// Only for a session that started idle.
    idle: Option<Idle>,
    last_success: Arc<Mutex<Instant>>,
    shared_lies: Arc<AtomicU32>,
}

#[derive(Clone)]
struct Idle {
    flow: Flow,
    /// Has no permits, and is closed to wake everyone once the session is hurried.
    hurried: Arc<Semaphore>,
    /// The flow of the transfer that hurried it.
    adopter: Arc<OnceLock<Flow>>,
}

/// The tries of one step.
pub(super) struct Tries<'a> {
    session: &'a Session,
    started: Instant,
    failures: u32,
    failures_max: u32,
    /// The refusals that waiting does not mend.
    final_refusals: &'static [Refusal],
    /// How many of those came in a row, each from another courier than the last.
    verdicts: u32,
    /// Refusals that end the step on one courier's word.
    instant_refusals: &'static [Refusal],
    /// The couriers of the latest failure.
    avoid: Vec<ServerId>,
    /// Every courier that has failed, the latest last.
    failed_by: Vec<ServerId>,
}

impl Trouble {
    /// For a step of which no byte has moved for [`PATIENCE`].
    pub(super) fn of_silence(carrier: &Carrier) -> Self {
        match carrier.status().state {
            State::Busy | State::Online => Self::Stalled,
            _ => Self::Offline,
        }
    }
}

impl Session {
    pub(super) fn new(carrier: &Carrier) -> Self {
        let last_success = Arc::new(Mutex::new(Instant::now()));
        Self {
            carrier: carrier.clone(),
            flow: carrier.flow(),
            idle: None,
            last_success,
            shared_lies: Arc::default(),
        }
    }

    /// A session that only takes the place of cover, until it is hurried.
    pub(super) fn idle(carrier: &Carrier) -> Self {
        let idle = Idle {
            flow: carrier.idle_flow(),
            hurried: Arc::new(Semaphore::new(0)),
            adopter: Arc::default(),
        };
        Self { idle: Some(idle), ..Self::new(carrier) }
    }

    /// Asks again whatever is still unanswered, in line with the errands of `adopter`. Beside them
    /// it would finish as late as they do, and hold up the first upload.
    pub(super) fn hurry(&self, adopter: &Self) {
        if let Some(idle) = &self.idle {
            idle.adopter.get_or_init(|| adopter.flow.clone());
            idle.hurried.close();
            // The adopter's patience starts now, however long this has been trying.
            self.succeeded();
        }
    }

    fn current_flow(&self) -> &Flow {
        self.idle.as_ref().and_then(|idle| idle.adopter.get()).unwrap_or(&self.flow)
    }

    /// The same transfer on another flow, whose errands do not queue behind this one's.
    pub(super) fn beside(&self) -> Self {
        Self { flow: self.carrier.flow(), ..self.clone() }
    }

    pub(super) fn host(&self) -> &Host {
        self.carrier.host()
    }

    /// Notes verified progress, which keeps the transfer's other steps trying.
    pub(super) fn succeeded(&self) {
        *self.last_success.lock() = Instant::now();
    }

    /// Takes the senders of an answer that is proved wrong. If there were several, an honest one
    /// is spared for as long as retries may yet catch the liar alone.
    pub(super) fn blame(&self, senders: &[ServerId]) {
        if senders.len() == 1 || self.shared_lies.fetch_add(1, Relaxed) >= SHARED_LIES_MAX {
            self.shared_lies.store(0, Relaxed);
            senders.iter().for_each(|courier| self.carrier.distrust(*courier));
        }
    }

    pub(super) fn tries(&self) -> Tries<'_> {
        self.tries_up_to(u32::MAX)
    }

    /// For a step that adds data, which the network may refuse for good.
    pub(super) fn tries_to_write(&self) -> Tries<'_> {
        Tries { final_refusals: &[Refusal::BadPass, Refusal::Full], ..self.tries() }
    }

    /// For asking how much room there is, which no honest courier answers with "full".
    pub(super) fn tries_to_measure(&self) -> Tries<'_> {
        Tries { final_refusals: &[Refusal::BadPass], ..self.tries() }
    }

    /// For a seal, which may also find that its stripe has given way to another.
    pub(super) fn tries_to_seal(&self) -> Tries<'_> {
        let final_refusals = &[Refusal::BadPass, Refusal::Full, Refusal::NotFound];
        Tries { final_refusals, ..self.tries() }
    }

    pub(super) fn tries_up_to(&self, failures_max: u32) -> Tries<'_> {
        Tries {
            session: self,
            started: Instant::now(),
            failures: 0,
            failures_max,
            verdicts: 0,
            final_refusals: &[],
            instant_refusals: &[],
            avoid: Vec::new(),
            failed_by: Vec::new(),
        }
    }

    /// Makes a request on the session's flow, and waits for it as [`Self::watch`] does.
    pub(super) async fn send<'a, F: Future>(
        &'a self,
        request: impl Fn(&'a Flow) -> F,
    ) -> Result<F::Output, Trouble> {
        if let Some(idle) = &self.idle {
            tokio::select! {
                biased;
                _ = idle.hurried.acquire() => {}
                answer = request(&idle.flow) => return Ok(answer),
            }
        }
        self.watch(request(self.current_flow())).await
    }

    pub(super) async fn call(
        &self,
        errand: &Errand,
        route: &Route,
    ) -> Result<Result<Delivered, Failure>, Trouble> {
        self.send(|flow| async move {
            match flow.call(errand.clone(), route.clone()).await {
                // Within the same wait, since losing a courier is no progress.
                Err(Failure::CourierGone) => flow.call(errand.clone(), Route::Any).await,
                outcome => outcome,
            }
        })
        .await
    }

    /// Waits for `request`, unless no byte of this flow moves for [`PATIENCE`].
    pub(super) async fn watch<T>(&self, request: impl Future<Output = T>) -> Result<T, Trouble> {
        tokio::select! {
            biased;
            answer = request => Ok(answer),
            () = self.stalled() => Err(Trouble::of_silence(&self.carrier)),
        }
    }

    async fn stalled(&self) {
        let began = Instant::now();
        while !self.carrier.stays_offline()
            && self.carrier.awake_since(began.max(self.current_flow().last_progress())) < PATIENCE
        {
            sleep(STALL_CHECK).await;
        }
    }
}

impl Tries<'_> {
    /// The same tries, given up at the first of `refusals`.
    pub(super) fn ending_at(self, refusals: &'static [Refusal]) -> Self {
        Self { instant_refusals: refusals, ..self }
    }

    /// The same tries, as if `courier` had failed one already.
    pub(super) fn avoiding(self, courier: Option<ServerId>) -> Self {
        Self { avoid: Vec::from_iter(courier), failed_by: Vec::from_iter(courier), ..self }
    }

    pub(super) fn failures(&self) -> u32 {
        self.failures
    }

    pub(super) fn last_failed(&self) -> &[ServerId] {
        &self.avoid
    }

    /// Away from all who have failed, or two that refuse could keep a third from being asked.
    pub(super) fn route(&self) -> Route {
        if self.avoid.is_empty() { Route::Any } else { Route::Avoid(self.failed_by.clone()) }
    }

    /// Waits before the next try, or returns `trouble` when it is time to give up.
    pub(super) async fn failed(
        &mut self,
        trouble: Trouble,
        couriers: Vec<ServerId>,
    ) -> Result<(), Trouble> {
        self.failures += 1;
        let is_another = couriers != self.avoid;
        self.failed_by.retain(|earlier| !couriers.contains(earlier));
        self.failed_by.extend(&couriers);
        self.avoid = couriers;
        let since = self.started.max(*self.session.last_success.lock());
        let hopeless =
            self.failures >= TRIES_MIN && self.session.carrier.awake_since(since) >= PATIENCE;
        let is_final = matches!(trouble, Trouble::Refused(it) if self.final_refusals.contains(&it));
        self.verdicts = if is_final { self.verdicts + u32::from(is_another) } else { 0 };
        // One courier's word is not enough, however often it repeats it.
        let is_settled = self.verdicts >= TRIES_MIN
            || matches!(trouble, Trouble::Refused(it) if self.instant_refusals.contains(&it));
        if hopeless || is_settled || self.failures >= self.failures_max {
            return Err(trouble);
        }
        // The first retry goes to another courier, so it need not wait.
        if let Some(doublings) = self.failures.checked_sub(2) {
            sleep(BACKOFF_MAX.min(BACKOFF_FIRST * (1 << doublings.min(8)))).await;
        }
        Ok(())
    }

    /// Gives the delivery, or counts the failure and gives `None` if another try is due.
    pub(super) async fn settle(
        &mut self,
        outcome: Result<Delivered, Failure>,
    ) -> Result<Option<Delivered>, Trouble> {
        let (refusal, couriers) = match outcome {
            Ok(delivered) => return Ok(Some(delivered)),
            Err(Failure::Refused { refusal, courier }) => (refusal, vec![courier]),
            Err(Failure::CourierGone) => (Refusal::Unreachable, Vec::new()),
        };
        self.failed(Trouble::Refused(refusal), couriers).await.map(|()| None)
    }

    /// One try of `errand`: its decoded answer and who gave it, or `None` if another is due.
    pub(super) async fn ask<T: DeserializeOwned>(
        &mut self,
        errand: Errand,
        route: Route,
    ) -> Result<Option<(T, Vec<ServerId>)>, Trouble> {
        self.decode(self.session.call(&errand, &route).await?).await
    }

    /// As [`Self::settle`], for an answer that must decode.
    pub(super) async fn decode<T: DeserializeOwned>(
        &mut self,
        outcome: Result<Delivered, Failure>,
    ) -> Result<Option<(T, Vec<ServerId>)>, Trouble> {
        let Some(Delivered { bytes, couriers }) = self.settle(outcome).await? else {
            return Ok(None);
        };
        match wire::decode(&bytes) {
            Ok(answer) => Ok(Some((answer, couriers))),
            Err(_) => self.failed(Trouble::Wrong, couriers).await.map(|()| None),
        }
    }
}
