//! A holder's votes on posts: in one of a feed's seats, and as one of a notice's sample.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::feed::{FeedId, Notice};
use shelf_net::{
    errand::Refusal,
    notices::{ReleaseTimes, SKEW_MAX, feed_subject},
    permit::is_publisher,
    proposals::{Outcome, Proposal, Step, Vote, VoterRole, place_kept_for},
    roster::PassState,
    rpc::{Call, Router},
};
use shelf_node::Node;
use shelf_store::StoreError;
use tokio::time::{Instant, sleep};

use super::{
    Notices, PINS_MAX, Stamped,
    holding::{Held, Holding},
};

/// A claim or a closing waits this long for the other proposals of its moment. So every seat picks
/// the same one, and a turn that ends at a moment passes on at once.
const GATHER: Duration = Duration::from_millis(400);
/// How long a holder in the sample waits for the notice to reach it.
const SPREAD_WAIT: Duration = Duration::from_secs(3);
const SPREAD_CHECK: Duration = Duration::from_millis(50);
/// Seats let feeds fill this share of their room. It is less than they take from other holders.
const OPEN_PERCENT: usize = 88;
/// A pass gets no more room once its feeds have this many times what is free. So none can take it all.
const PASS_FACTOR: usize = 4;
/// A closing may link to seven other branches, which takes up to so many more shares.
const CLOSING_SHARES: u8 = 4;

/// Asks a seat for its vote.
#[derive(Clone, Serialize, Deserialize)]
pub struct Propose(pub Proposal);

/// Asks a holder for its notices, and whether the proposal's has reached it. It does not take that
/// from here, so the answers of a few show that most holders have it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attest(pub Proposal);

impl Call for Propose {
    const KIND: u8 = 64;
    type Reply = Result<Vote, Refusal>;
}

impl Call for Attest {
    const KIND: u8 = 65;
    type Reply = Result<Vote, Refusal>;
}

pub(super) fn routes(notices: &Arc<Notices>, router: &mut Router) {
    let this = notices.clone();
    router.route::<Propose>(move |_, Propose(proposal)| this.clone().vote(proposal));
    let this = notices.clone();
    router.route::<Attest>(move |_, Attest(proposal)| this.clone().attest(proposal));
}

/// Whether `notice` closes a known feed with no more room than its `shares`, and so needs no pass.
pub(super) fn is_free_closing(notice: &Notice, shares: u8) -> bool {
    notice.closed.is_some() && shares > 0 && notice.shares() <= shares + CLOSING_SHARES
}

/// Refuses a proposal that lacks the feed's signature, or a publisher's stamp that it needs.
/// Whoever has the secret of a feed with `shares` can look at it and close it, even with no pass.
pub(super) fn check(node: &Node, proposal: &Proposal, shares: u8) -> Result<(), Refusal> {
    let is_free = match &proposal.step {
        Step::Look => shares > 0,
        step => step.notice().is_some_and(|it| is_free_closing(it, shares)),
    };
    let (roster, now) = (node.directory.current(), node.host.unix_time());
    if !is_free && !is_publisher(&roster, &proposal.stamp.pass, now) {
        return Err(Refusal::BadPass);
    }
    if proposal.is_sound() { Ok(()) } else { Err(Refusal::Malformed) }
}

impl Notices {
    pub(super) fn shares(&self, feed: &FeedId) -> u8 {
        self.board.lock().holding(feed).shares()
    }

    async fn vote(self: Arc<Self>, proposal: Proposal) -> Result<Vote, Refusal> {
        if !self.is_caught_up() || proposal.moment.abs_diff(self.now()) > SKEW_MAX.as_secs() {
            return Err(Refusal::Busy);
        }
        let (feed, moment, shares) =
            (proposal.feed(), proposal.moment, self.shares(&proposal.feed()));
        check(&self.node, &proposal, shares)?;
        let release_times = ReleaseTimes::of(&self.node.directory.network(), feed);
        let outcome = match &proposal.step {
            Step::Look => Outcome::Agreed,
            _ if let Some(refusal) = self.refuse_room(&proposal, shares) => refusal,
            Step::Claim(place) => {
                let until = self.now() + place_kept_for(release_times).as_secs();
                self.lines.lock().join(feed, *place, moment, self.now(), until);
                sleep(GATHER).await;
                let has_turn = self.lines.lock().take_turn(&feed, &place.poster, self.now());
                if has_turn { Outcome::Agreed } else { Outcome::Refused }
            }
            Step::Announce { notice, poster } => {
                let outcome = self.accept(&proposal, notice, release_times).await;
                if outcome.consents() {
                    self.lines.lock().leave(&feed, poster, moment);
                }
                outcome
            }
            Step::Close(closing) => {
                if may_follow(self.board.lock().holding(&feed), closing, release_times.next(moment))
                {
                    self.rations.lock().enter(closing, moment);
                }
                sleep(GATHER).await;
                self.accept(&proposal, closing, release_times).await
            }
        };
        Ok(self.sign(VoterRole::Seat, &proposal, outcome))
    }

    /// Takes a notice if it may follow what this seat has, and gives a receipt for it.
    async fn accept(
        &self,
        proposal: &Proposal,
        notice: &Notice,
        release_times: ReleaseTimes,
    ) -> Outcome {
        {
            let (mut board, moment) = (self.board.lock(), proposal.moment);
            let holding = board.holding(&notice.feed());
            // It may have come from another seat first.
            let is_held = holding.latest().any(|it| it.includes(notice));
            let is_alone = holding.latest().all(|it| notice.includes(it));
            let is_taken = (is_held || may_follow(holding, notice, release_times.next(moment)))
                && self.rations.lock().take(notice, moment, self.now());
            if !is_taken && !is_held || !is_alone && notice.closed.is_none() {
                return Outcome::Refused;
            }
            self.take(
                &mut board,
                Stamped { notice: notice.clone(), stamp: proposal.stamp },
                false,
                true,
            );
        }
        self.give_receipt(notice).await
    }

    async fn attest(self: Arc<Self>, proposal: Proposal) -> Result<Vote, Refusal> {
        let Some(notice) = proposal.step.notice() else {
            let vote = || self.sign(VoterRole::Sample, &proposal, Outcome::Agreed);
            return self.is_caught_up().then(vote).ok_or(Refusal::Busy);
        };
        let has_reached =
            || self.board.lock().holding(&notice.feed()).latest().any(|it| it.includes(notice));
        let deadline = Instant::now() + SPREAD_WAIT;
        while !has_reached() && Instant::now() < deadline {
            sleep(SPREAD_CHECK).await;
        }
        let outcome =
            if has_reached() { self.give_receipt(notice).await } else { Outcome::Refused };
        Ok(self.sign(VoterRole::Sample, &proposal, outcome))
    }

    /// Agrees only once `notice` is pinned on the disk.
    async fn give_receipt(&self, notice: &Notice) -> Outcome {
        let feed = notice.feed();
        if !self.board.lock().change(feed, self.now(), |it| it.pin(notice, PINS_MAX)) {
            return Outcome::Refused;
        }
        let saved = self.save(&[feed].into()).await;
        self.refused.inc_by(saved.is_err().into());
        match saved {
            Ok(()) => Outcome::Agreed,
            Err(StoreError::Full) => Outcome::Full,
            Err(_) => Outcome::Unsaved,
        }
    }

    fn sign(&self, role: VoterRole, proposal: &Proposal, outcome: Outcome) -> Vote {
        let live =
            self.board.lock().holding(&proposal.feed()).notices(Held::is_live).cloned().collect();
        Vote::sign(&self.node.identity, role, proposal, outcome, live)
    }

    /// Every holder keeps a feed's notice, and every client hears it. So each share of room that a
    /// feed gains beyond its `shares` costs as much as a stripe.
    fn refuse_room(&self, proposal: &Proposal, shares: u8) -> Option<Outcome> {
        let (roster, pass, step) =
            (self.node.directory.current(), &proposal.stamp.pass, &proposal.step);
        if step.shares().max(1) <= shares
            || step.notice().is_some_and(|it| is_free_closing(it, shares))
        {
            return None;
        }
        let is_paid = |share| {
            let voucher = proposal.vouchers.get(&share);
            voucher.is_some_and(|it| it.covers(&roster, &feed_subject(proposal.feed(), share)))
        };
        if roster.pass(pass) != PassState::Current && !(shares..step.shares()).all(is_paid) {
            return Some(Outcome::Unpaid);
        }
        let board = self.board.lock();
        let used = board.bytes.max(board.saved_bytes);
        let free = (self.capacity_bytes * OPEN_PERCENT / 100).saturating_sub(used);
        let is_full = board.stamped_by(pass) >= PASS_FACTOR * free;
        self.refused.inc_by(is_full.into());
        is_full.then_some(Outcome::Full)
    }
}

/// A post must name every latest notice, and so must a closing that names any.
/// A further closing must not contradict all the earlier ones.
fn may_follow(holding: &Holding, notice: &Notice, release_time: u64) -> bool {
    let follows = match notice.closed {
        None => holding.latest().all(|it| notice.includes(it)),
        Some(_) if holding.is_closed() => holding.latest().any(|it| notice.includes(it)),
        Some(_) => !holding.latest().any(|it| notice.has_missed(it)),
    };
    follows && notice.edition == release_time
}
