//! Gets a proposal to a feed's seats, through a courier that holds it until the next moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use serde::de::DeserializeOwned;
use shelf_format::{
    Pass,
    feed::{FeedSecret, Notice, latest_notices, parents},
};
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    lane::Direction,
    notices::{FeedErrand, ReleaseTimes, SKEW_MAX},
    proposals::{LEAD_MAX, Outcome, PEEK, PostErrand, Proposal, Step, Tally},
    time::{Instant, sleep, sleep_until, timeout},
    token::witness::Voucher,
    wire,
};

use super::PostError;
use crate::{
    Client, PublishError,
    carrier::{Failure, Flow, Route, State, timing},
};

/// A step fails once it has been tried this often, and for this long.
const TRIES_MIN: u32 = 6;
const STEP_TIME_MIN: Duration = Duration::from_secs(60);
/// It is tried for this long while couriers ask other voters than its roster has. After an absence,
/// the roster can take many minutes to come.
const ROSTER_WAIT: Duration = Duration::from_secs(3600);
/// Beyond its upload, one errand may take this long before another courier is asked.
const ERRAND_TIMEOUT: Duration = Duration::from_secs(15);
/// Requests for a tally. Each waits a few seconds for the votes, or ends with its circuit.
const COLLECTS_MAX: usize = 8;
const RETRY_WAIT: Duration = Duration::from_millis(250);
/// The key that rationed passes share changes with the stewards, and all hear of that within this.
const KEY_CHANGE_TIME: Duration = Duration::from_secs(150);
/// A refusal of an unlimited pass is believed once it has come this often in a row.
const REFUSALS_MIN: u32 = 4;

pub(super) struct Delivery<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    flow: Flow,
    pub(super) release_times: ReleaseTimes,
    /// The vouchers that go with each step, by share.
    pub(super) vouchers: BTreeMap<u8, Voucher>,
    /// If false, steps are stamped with a key that is no pass's.
    pub(super) needs_pass: bool,
    /// The release times of the notices that have left this client, and so may yet appear.
    pub(super) sent_release_times: BTreeSet<u64>,
    /// A courier's time since 1970, and when it came.
    clock: Option<(Duration, Instant)>,
    /// The clock by which a quorum last found a moment right. A notice goes by no other, since a few
    /// seats with a wrong clock would keep it, and it would appear later under a false date.
    pub(super) proven_clock: Option<ClockOffset>,
    /// The courier of the last try, if that failed.
    failed: Option<ServerId>,
}

/// What a quorum said to a step.
pub(super) struct Verdict {
    pub(super) outcome: Outcome,
    /// What a post must merge, highest first. The step's own notice is left out.
    pub(super) notices: Vec<Notice>,
    pub(super) moment: u64,
}

/// By how many seconds a courier's clock is ahead of this computer's.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct ClockOffset(i64);

impl ClockOffset {
    fn is_near(self, other: Self) -> bool {
        self.0.abs_diff(other.0) <= SKEW_MAX.as_secs() / 2
    }
}

/// Why a try brought no verdict: the courier's refusal, if it gave one.
type Miss = Option<Refusal>;

impl<'a> Delivery<'a> {
    pub(super) fn new(client: &'a Client, secret: &'a FeedSecret) -> Self {
        let network = client.carrier().directory().network();
        Self {
            client,
            secret,
            flow: client.carrier().flow(),
            release_times: ReleaseTimes::of(&network, secret.address().id()),
            vouchers: BTreeMap::new(),
            needs_pass: true,
            sent_release_times: BTreeSet::new(),
            clock: None,
            proven_clock: None,
            failed: None,
        }
    }

    /// The latest notices that the client's couriers have. It takes no moment, but proves nothing.
    pub(super) async fn peek(&self) -> Result<Vec<Notice>, PostError> {
        let (started, feed) = (Instant::now(), self.secret.address().id());
        while self.client.carrier().awake_since(started) < STEP_TIME_MIN {
            let peek = |courier| self.ask(courier, PostErrand::Peek(self.secret.author(PEEK)));
            let answers = join_all(self.client.carrier().couriers().into_iter().map(peek)).await;
            let answers: Vec<Vec<Notice>> = answers.into_iter().flatten().collect();
            if !answers.is_empty() {
                let genuine =
                    answers.iter().flatten().filter(|it| it.feed() == feed && it.is_signed());
                return Ok(latest_notices(genuine).into_iter().cloned().collect());
            }
            sleep(RETRY_WAIT).await;
        }
        Err(self.silence())
    }

    /// Puts the step that `make` gives for a moment to the seats, until a quorum has answered.
    pub(super) async fn put(&mut self, make: impl Fn(u64) -> Step) -> Result<Verdict, PostError> {
        let first_try = Instant::now();
        let (mut started, mut tries, mut refusals) = (first_try, 0, 0);
        let patience = |refusals| if refusals > 0 { KEY_CHANGE_TIME } else { STEP_TIME_MIN };
        while tries < TRIES_MIN || self.client.carrier().awake_since(started) < patience(refusals) {
            let pass = match self.needs_pass {
                true => self.client.permit_key().await?,
                false => Arc::new(Pass::from_seed(self.client.carrier().host().random())),
            };
            // A lane that is busy or slow may have made the last one late.
            let upload = self.upload_time(&make(0));
            let lead = (upload * (1 << (tries / 2).min(6))).min(upload + LEAD_MAX);
            let Some((courier, moment, due)) = self.choose(lead).await else { break };
            let nonce = self.client.carrier().host().random();
            let (step, offset) = (make(moment), self.clock_offset());
            let is_proven = self.proven_clock.zip(offset).is_some_and(|(a, b)| a.is_near(b));
            // A look leaves nothing behind, and its verdict proves the clock.
            let must_prove = step.notice().is_some() && !is_proven;
            let step = if must_prove { Step::Look } else { step };
            let mut proposal = Proposal::new(self.secret, &pass, step, moment, nonce);
            let needed = self.vouchers.range(..proposal.step.shares());
            proposal.vouchers = needed.map(|(share, it)| (*share, it.clone())).collect();
            self.sent_release_times.extend(proposal.step.notice().map(|it| it.edition));
            let miss = match self.try_once(courier, &proposal, due).await {
                Ok(verdict) => {
                    (self.failed, self.proven_clock) = (None, offset);
                    if must_prove {
                        continue;
                    }
                    return Ok(verdict);
                }
                Err(miss) => miss,
            };
            (self.clock, self.failed, tries) = (None, Some(courier), tries + 1);
            if miss == Some(Refusal::Malformed)
                && self.client.carrier().awake_since(first_try) < ROSTER_WAIT
            {
                (started, tries) = (Instant::now(), 0);
            }
            refusals = if miss == Some(Refusal::BadPass) { refusals + 1 } else { 0 };
            if refusals >= REFUSALS_MIN && self.client.wallet().is_none() {
                break;
            }
            sleep(RETRY_WAIT).await;
        }
        Err(match refusals >= REFUSALS_MIN {
            true => PublishError::PassRefused.into(),
            false => self.silence(),
        })
    }

    /// That of the clock which moments are chosen by.
    fn clock_offset(&self) -> Option<ClockOffset> {
        let (time, heard_at) = self.clock?;
        let own = self.client.carrier().host().unix_time();
        Some(ClockOffset((time + heard_at.elapsed()).as_secs() as i64 - own.as_secs() as i64))
    }

    /// A courier, the first moment that is `lead` away, and when that comes. It is the short-lived
    /// circuit's, since a change of the other would show the seats when that circuit ended.
    async fn choose(&mut self, lead: Duration) -> Option<(ServerId, u64, Instant)> {
        let (carrier, started) = (self.client.carrier(), Instant::now());
        while carrier.awake_since(started) < STEP_TIME_MIN {
            let mut circuits = [carrier.short_lived(), carrier.long_lived()].concat();
            circuits.sort_by_key(|it| {
                (Some(it.courier()) == self.failed, it.retire_at() < Instant::now() + 2 * lead)
            });
            // An upload that its tail's end cut short would cost a try, so it waits for the next.
            let needed = (2 * lead).min(carrier.lane().turn().start * 3 / 4);
            let may_wait = carrier.awake_since(started) < STEP_TIME_MIN / 2;
            let best = circuits.first();
            let best = best.filter(|it| !may_wait || it.retire_at() >= Instant::now() + needed);
            if let Some(courier) = best.map(|it| it.courier()) {
                if self.clock.is_none() {
                    let time = self.ask::<Duration>(courier, PostErrand::Clock).await;
                    let time = time.ok().filter(|it| it.as_secs() < u64::from(u32::MAX));
                    self.clock = time.map(|time| (time, Instant::now()));
                }
                if let Some((time, heard_at)) = self.clock {
                    let moment = self
                        .release_times
                        .next_moment((time + heard_at.elapsed() + lead).as_secs() + 1);
                    return Some((
                        courier,
                        moment,
                        heard_at + (Duration::from_secs(moment) - time),
                    ));
                }
                self.failed = Some(courier);
            }
            sleep(RETRY_WAIT).await;
        }
        None
    }

    /// A guard can end circuits at will. That must not make the seats see a step twice, so the
    /// tally is fetched by whatever circuit there is.
    async fn try_once(
        &self,
        courier: ServerId,
        proposal: &Proposal,
        due: Instant,
    ) -> Result<Verdict, Miss> {
        let mut is_held =
            match self.ask::<()>(courier, PostErrand::Submit(proposal.clone().into())).await {
                Err(Some(refusal)) => return Err(Some(refusal)),
                submitted => submitted.is_ok(),
            };
        let (carrier, mut last) = (self.client.carrier(), None);
        for _ in 0..COLLECTS_MAX {
            if is_held {
                sleep_until(due).await;
            }
            let Ok(()) = timeout(STEP_TIME_MIN, carrier.ready()).await else { break };
            let via =
                carrier.couriers().into_iter().min_by_key(|it| (*it != courier, Some(*it) == last));
            let Some(via) = via else { continue };
            match self
                .ask::<Tally>(via, PostErrand::Collect { courier, nonce: proposal.nonce })
                .await
            {
                Ok(tally) => {
                    let roster = carrier.directory().current();
                    let Some(outcome) = tally.count(proposal, &roster) else {
                        let is_stale = tally.is_of_other_roster(proposal, &roster);
                        return Err(is_stale.then_some(Refusal::Malformed));
                    };
                    let notices = parents(&tally.notices).into_iter().cloned().collect();
                    return Ok(Verdict { outcome, notices, moment: proposal.moment });
                }
                Err(Some(Refusal::Busy)) => is_held = true,
                Err(None) if !carrier.couriers().contains(&via) => {}
                // The courier in between may be lying, so the other one is asked too.
                Err(_) if via != courier && last.is_none() => last = Some(via),
                Err(miss) => return Err(miss),
            }
        }
        Err(None)
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        courier: ServerId,
        errand: PostErrand,
    ) -> Result<T, Miss> {
        let (lane, bytes) = (self.client.carrier().lane(), wire::encode(&errand).len());
        let patience = ERRAND_TIMEOUT + timing::transfer_time(lane, Direction::Up, 2 * bytes);
        let call = self.flow.call(Errand::Feed(FeedErrand::Propose(errand)), Route::Via(courier));
        match timeout(patience, call).await {
            Ok(Ok(delivered)) => wire::decode(&delivered.bytes).map_err(|_| None),
            Ok(Err(Failure::Refused { refusal, .. })) => Err(Some(refusal)),
            Ok(Err(Failure::CourierGone)) | Err(_) => Err(None),
        }
    }

    /// How long before its moment a proposal with `step` must set out.
    fn upload_time(&self, step: &Step) -> Duration {
        /// Its two signatures, their keys, the nonce and the moment.
        const AROUND_STEP_BYTES: usize = 220;
        let (lane, vouchers) = (self.client.carrier().lane(), self.vouchers.range(..step.shares()));
        let bytes = wire::encode(&(step, vouchers.collect::<Vec<_>>())).len() + AROUND_STEP_BYTES;
        timing::round_trip(lane) + timing::transfer_time(lane, Direction::Up, bytes)
    }

    fn silence(&self) -> PostError {
        match self.client.carrier().status().state {
            State::Online | State::Busy => PostError::NoQuorum,
            State::Connecting | State::Offline => PublishError::Offline.into(),
        }
    }
}
