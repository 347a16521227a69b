//! The proposer of Paxos: claims a ballot from a feed's witnesses, and announces a notice under it.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use shelf_format::{
    feed::{Ballot, FeedSecret, NOTICE_BYTES_MAX, Notice, Pointer},
    layout::OpenError,
};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Direction,
    notices::{Editions, FeedErrand, LEAD_MAX, Proposal, Step, Verdict, Votes, feed_subject},
    token::witness::Voucher,
    wire,
};
use tokio::time::{Instant, sleep, timeout};

use super::{PostError, Posted, order::Placed};
use crate::{
    Client, PublishError,
    carrier::{Failure, Flow, Route, State},
};

/// A step fails after this long without a quorum's answer.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// Beyond its upload, one try may take this long before another courier is asked.
const TRY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_WAIT: Duration = Duration::from_millis(250);
/// A refusal that waiting does not mend is believed once it has come this often in a row.
const REFUSALS_MIN: usize = 4;
const CLAIMS_MAX: u32 = 64;
/// The least time between the witnesses' clock and the edition. It doubles with each lost race.
const LEAD_MIN: Duration = Duration::from_secs(3);

pub(super) struct Proposer<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    flow: Flow,
    vouchers: BTreeMap<u8, Voucher>,
    /// The shares of room that the witnesses last said the feed has.
    held: u8,
    newest: Option<Notice>,
    placed: Option<&'a Placed<'a>>,
    ballot: Ballot,
    /// The witnesses' time, and when they gave it.
    clock: (u64, Instant),
    /// Announcements that were not agreed.
    losses: u32,
    may_have_announced: bool,
}

impl<'a> Proposer<'a> {
    pub(super) fn new(client: &'a Client, secret: &'a FeedSecret) -> Result<Self, PostError> {
        client.has_pass().then_some(()).ok_or(PublishError::NoPass)?;
        Ok(Self {
            client,
            secret,
            flow: client.carrier().flow(),
            vouchers: BTreeMap::new(),
            held: 0,
            newest: None,
            placed: None,
            ballot: Ballot { round: 0, draw: [0; 8] },
            clock: (0, Instant::now()),
            losses: 0,
            may_have_announced: false,
        })
    }

    /// Whether a notice has left this client, so that it may yet appear.
    pub(super) fn may_have_announced(&self) -> bool {
        self.may_have_announced
    }

    /// The same proposer, with its vouchers counted in an order.
    pub(super) fn paying_through(self, placed: &'a Placed<'a>) -> Self {
        Self { placed: Some(placed), ..self }
    }

    /// The feed's state and its newest notice. It pays for nothing, so a new feed stays unknown.
    pub(super) async fn look(&mut self) -> Result<(Pointer, Option<Notice>), PostError> {
        let step = Step::Claim(self.secret.claim(self.ballot));
        let stamp = self.client.permit_key().await?.stamp(&step.subject());
        let nonce = self.client.carrier().host().random();
        let proposal = Proposal { step, stamp, nonce, vouchers: BTreeMap::new() };
        if self.collect_votes(&proposal).await?.is_none() {
            return Ok((Pointer::default(), None));
        }
        Ok((self.claim().await?, self.newest.clone()))
    }

    /// Wins a ballot, and returns the feed's state.
    pub(super) async fn claim(&mut self) -> Result<Pointer, PostError> {
        for lost in 0..CLAIMS_MAX {
            // A rival's ballot is not known, so the steps grow until they pass it.
            let verdict = self.try_claim(1 << (lost / 2).min(16)).await?;
            match verdict.newest {
                Some(newest) if newest.closed.is_some() => return Err(PostError::Closed),
                Some(newest) if newest.ballot.round == u64::MAX => return Err(PostError::Spoiled),
                Some(newest) if newest.ballot >= self.ballot => {
                    self.ballot.round = newest.ballot.round;
                }
                _ if !verdict.agreed => self.pause(lost).await,
                None => return Ok(Pointer::default()),
                Some(newest) => {
                    return match newest.open(&self.secret.address()) {
                        Ok(pointer) if pointer.can_advance() => Ok(pointer),
                        Err(OpenError::Newer) => Err(PostError::Newer),
                        _ => Err(PostError::Spoiled),
                    };
                }
            }
        }
        Err(PostError::Contended)
    }

    /// The first edition that a notice sent now is sure to be in time for.
    pub(super) fn edition(&self) -> u64 {
        let lead = LEAD_MAX.min(LEAD_MIN * (1 << self.losses.min(8)));
        let (time, heard_at) = self.clock;
        let network = self.client.carrier().directory().network();
        let editions = Editions::of(&network, self.secret.address().id());
        editions.next(time + (heard_at.elapsed() + lead).as_secs())
    }

    /// Announces a notice under the last ballot. Says whether a quorum has saved it.
    pub(super) async fn announce(
        &mut self,
        edition: u64,
        closed: Option<u64>,
        pointer: &Pointer,
    ) -> Result<bool, PostError> {
        let notice = self.secret.notice(self.ballot, edition, closed, pointer);
        self.may_have_announced = true;
        let agreed = self.propose(Step::Announce(notice)).await?.agreed;
        if !agreed {
            self.losses += 1;
            self.pause(self.losses).await;
        }
        Ok(agreed)
    }

    /// Closes the feed. It needs no ballot, and takes whatever state a thief has left.
    pub(super) async fn close(mut self, trusted: Option<u64>) -> Result<Posted, PostError> {
        for _ in 0..CLAIMS_MAX {
            let newest = self.try_claim(1).await?.newest;
            // A claim is told only what has appeared, until it is above that.
            let round = newest.as_ref().map_or(0, |newest| newest.ballot.round);
            if round >= self.ballot.round && self.ballot.round < u64::MAX {
                self.ballot.round = round;
                continue;
            }
            let pointer = newest.as_ref().and_then(|it| it.open(&self.secret.address()).ok());
            let pointer = pointer.unwrap_or_default();
            // No later closing may stand by more than an earlier one did.
            let most = newest.and_then(|it| it.closed).unwrap_or(u64::MAX);
            let number = trusted.unwrap_or(pointer.last()).min(most);
            let edition = self.edition();
            if self.announce(edition, Some(number), &pointer).await? {
                return Ok(Posted { number, edition });
            }
        }
        Err(PostError::Unconfirmed)
    }

    async fn try_claim(&mut self, step: u64) -> Result<Verdict, PostError> {
        let draw = self.client.carrier().host().random();
        self.ballot = Ballot { round: self.ballot.round.saturating_add(step), draw };
        let verdict = self.propose(Step::Claim(self.secret.claim(self.ballot))).await?;
        self.held = verdict.newest.as_ref().map_or(1, Notice::shares);
        self.newest.clone_from(&verdict.newest);
        Ok(verdict)
    }

    /// Puts `step` to the witnesses, and pays for more room if they ask.
    async fn propose(&mut self, step: Step) -> Result<Verdict, PostError> {
        let stamp = self.client.permit_key().await?.stamp(&step.subject());
        let (nonce, feed) = (self.client.carrier().host().random(), step.feed());
        let mut proposal = Proposal { step, stamp, nonce, vouchers: BTreeMap::new() };
        loop {
            let needed = self.vouchers.range(..proposal.step.shares());
            proposal.vouchers = needed.map(|(share, it)| (*share, it.clone())).collect();
            if let Some(verdict) = self.collect_votes(&proposal).await? {
                return Ok(verdict);
            }
            for share in self.unpaid(&proposal.step) {
                let voucher = match self.placed {
                    Some(placed) => placed.voucher(share).await?,
                    None => self.client.voucher(feed_subject(feed, share)).await?,
                };
                self.vouchers.insert(share, voucher);
            }
        }
    }

    /// The shares to pay for next: the new ones, and then any others, for witnesses that lag.
    fn unpaid(&self, step: &Step) -> Vec<u8> {
        let from = |first: u8| -> Vec<u8> {
            (first..step.shares()).filter(|share| !self.vouchers.contains_key(share)).collect()
        };
        Some(from(self.held)).filter(|new| !new.is_empty()).unwrap_or_else(|| from(0))
    }

    /// Asks couriers in turn, until one brings a quorum's votes. `None` if it needs vouchers.
    async fn collect_votes(&mut self, proposal: &Proposal) -> Result<Option<Verdict>, PostError> {
        let carrier = self.client.carrier();
        let errand = Errand::Feed(FeedErrand::Propose(Box::new(proposal.clone())));
        let uplink = carrier.lane().circuit_bytes_in(Direction::Up, Duration::from_secs(1));
        let upload_bytes = NOTICE_BYTES_MAX + wire::encode(&proposal.vouchers).len();
        let patience = TRY_TIMEOUT + Duration::from_secs((upload_bytes / uplink.max(1)) as u64);

        let (started, mut route, mut refusals) = (Instant::now(), Route::Any, Vec::new());
        while started.elapsed() < STEP_TIMEOUT {
            let couriers = match timeout(patience, self.flow.call(errand.clone(), route)).await {
                Ok(Ok(delivered)) => {
                    let roster = carrier.directory().current();
                    let votes = wire::decode::<Votes>(&delivered.bytes).unwrap_or_default();
                    if let Some(verdict) = votes.count(proposal, &roster) {
                        self.clock = (verdict.time, Instant::now());
                        return Ok(Some(verdict));
                    }
                    delivered.couriers
                }
                Ok(Err(Failure::Refused { refusal, courier })) => {
                    refusals.push(refusal);
                    vec![courier]
                }
                Ok(Err(Failure::CourierGone)) | Err(_) => Vec::new(),
            };
            match refusals.last_chunk::<REFUSALS_MIN>().filter(|it| it.iter().all(|r| *r == it[0]))
            {
                Some([Refusal::BadPass, ..]) => return Err(PublishError::PassRefused.into()),
                Some([Refusal::NotFound, ..]) if !self.unpaid(&proposal.step).is_empty() => {
                    return Ok(None);
                }
                Some([Refusal::Full, ..]) => return Err(PostError::Full),
                _ => sleep(RETRY_WAIT).await,
            }
            route = Route::Avoid(couriers);
        }
        Err(match carrier.status().state {
            State::Online | State::Busy => PostError::NoQuorum,
            State::Connecting | State::Offline => PublishError::Offline.into(),
        })
    }

    /// Waits a random while, so that rivals do not keep outbidding each other.
    async fn pause(&self, losses: u32) {
        let most = self.client.carrier().lane().tick() * (4 << losses.min(5));
        let wait = self.client.carrier().host().rng().random_range(Duration::ZERO..most);
        sleep(wait).await;
    }
}
