//! A holder's votes on posts: as an acceptor of Paxos, and as one of a notice's sample.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use serde::{Deserialize, Serialize};
use shelf_format::feed::{Ballot, FeedId, Notice};
use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    notices::{Editions, SKEW_MAX, feed_subject, holders},
    permit::is_publisher,
    proposals::{ACCEPTORS, Outcome, Proposal, Step, Verdict, Vote, VoterRole, place_kept_for},
    roster::PassState,
    rpc::{Call, Router},
};
use shelf_store::StoreError;
use tokio::time::{Instant, sleep};

use super::{
    Board, NEW_FEEDS_PERCENT, Notices, OPEN_PERCENT, Stamped,
    board::{BallotPromise, Record},
};
use crate::Node;

/// A claim or a closing waits this long for the other proposals of its moment. So every acceptor
/// picks the same one, and a turn that ends at a moment passes on at once.
const GATHER: Duration = Duration::from_millis(400);
/// How long a holder in the sample waits for the notice to reach it.
pub(super) const SPREAD_WAIT: Duration = Duration::from_secs(3);
const SPREAD_CHECK: Duration = Duration::from_millis(50);

/// Asks an acceptor for its vote.
#[derive(Clone, Serialize, Deserialize)]
pub struct Propose(pub Proposal);

/// Asks a holder whether a proposal's notice has reached it. It does not take the notice from here,
/// so the answers of a few show that most holders have it.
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
    router.route::<Propose>(move |courier, Propose(proposal)| this.clone().vote(proposal, courier));
    let this = notices.clone();
    router.route::<Attest>(move |_, Attest(proposal)| this.clone().attest(proposal));
}

/// Refuses a proposal that lacks the feed's signature, or a publisher's stamp that it needs.
/// Whoever has a known feed's secret can look at it and close it, even with no pass.
pub(super) fn check(node: &Node, proposal: &Proposal) -> Result<(), Refusal> {
    let roster = node.directory.current();
    roster.require_switched_over().map_err(|_| Refusal::Busy)?;
    let is_free = match &proposal.step {
        Step::Look | Step::Close(_) => {
            held(&node.board.lock(), &proposal.feed()) >= proposal.step.shares().max(1)
        }
        Step::Claim { .. } | Step::Announce { .. } => false,
    };
    if !is_free && !is_publisher(&roster, &proposal.stamp.pass, node.host.unix_time()) {
        return Err(Refusal::BadPass);
    }
    if proposal.is_sound() { Ok(()) } else { Err(Refusal::Malformed) }
}

impl Notices {
    async fn vote(self: Arc<Self>, proposal: Proposal, courier: ServerId) -> Result<Vote, Refusal> {
        let is_current = proposal.moment.abs_diff(self.now()) <= SKEW_MAX.as_secs();
        let roster = self.node.directory.current();
        let seats = proposal.voters(VoterRole::Acceptor, &roster);
        let has_seat = seats.id() == proposal.seats && seats.include(&self.node.id);
        // Most holders have every confirmed notice, so a new acceptor needs nothing from the last.
        if !self.is_informed(&roster) || !is_current || !has_seat {
            return Err(Refusal::Busy);
        }
        check(&self.node, &proposal)?;
        let outcome = match self.is_paid_for(&proposal) {
            true => self.carry_out(&proposal, courier).await?,
            false => Outcome::Unpaid,
        };
        let (board, feed) = (self.node.board.lock(), proposal.feed());
        let promised = board.promised(&feed).map_or(0, |ballot| ballot.round);
        let newest = board.newest(&feed).filter(|it| Some(*it) != proposal.step.notice()).cloned();
        drop(board);
        let verdict = Verdict { outcome, promised, newest };
        Ok(Vote::sign(&self.node.identity, VoterRole::Acceptor, &proposal, verdict))
    }

    async fn carry_out(
        self: &Arc<Self>,
        proposal: &Proposal,
        courier: ServerId,
    ) -> Result<Outcome, Refusal> {
        let (feed, moment) = (proposal.feed(), proposal.moment);
        let editions = Editions::of(&self.node.directory.network(), feed);
        match &proposal.step {
            Step::Look => {
                return self.find_missed(proposal, courier).await.map(|()| Outcome::Agreed);
            }
            Step::Claim { place, .. } => {
                let until = self.now() + place_kept_for(editions).as_secs();
                self.lines.lock().join(feed, *place, moment, self.now(), until);
                join(sleep(GATHER), self.find_missed(proposal, courier)).await.1?;
            }
            Step::Close(closing) => {
                if may_close(&self.node.board.lock(), closing, editions.next(moment)) {
                    self.rations.lock().enter(closing, moment);
                }
                sleep(GATHER).await;
            }
            Step::Announce { .. } => {}
        }
        let _writing = self.writing.lock().await;
        let Some(record) = self.decide(proposal, editions) else { return Ok(Outcome::Refused) };
        let is_new = !self.node.board.lock().holds(&record);
        if !self.may_open(proposal, &record) {
            return Ok(Outcome::Full);
        }
        let outcome = self.keep(record.clone()).await?;
        if let (Outcome::Agreed, true, Record::Pledge(pledge)) = (outcome, is_new, record) {
            self.follow_up(pledge, false);
        }
        if let (Outcome::Agreed, Step::Announce { poster, .. }) = (outcome, &proposal.step) {
            self.lines.lock().leave(&feed, poster, moment);
        }
        Ok(outcome)
    }

    /// The record to write, if this acceptor agrees.
    fn decide(&self, proposal: &Proposal, editions: Editions) -> Option<Record> {
        let (board, feed, now) = (self.node.board.lock(), proposal.feed(), self.now());
        let (newest, promised) = (board.newest(&feed), board.promised(&feed));
        let pledge = board.pledge(&feed);
        let is_open = pledge.is_none() && newest.is_none_or(|it| it.closed.is_none());
        let is_open_after =
            |ballot: Option<Ballot>| is_open && newest.map(|it| it.ballot) <= ballot;
        let edition = editions.next(proposal.moment);
        let take = |notice| self.rations.lock().take(notice, proposal.moment);
        let (notice, agrees) = match &proposal.step {
            Step::Look => return None,
            Step::Claim { ballot, place } => {
                let agrees = self.lines.lock().take_turn(&feed, &place.poster, now)
                    && promised <= Some(*ballot)
                    && is_open
                    && newest.is_none_or(|it| it.ballot < *ballot);
                return agrees.then(|| Record::Promise(BallotPromise::new(feed, *ballot, now)));
            }
            // It may have come from another acceptor first. A promise since then stands.
            Step::Announce { notice, .. } if newest == Some(notice) => {
                (notice, is_open && promised.is_none())
            }
            Step::Close(notice) if newest == Some(notice) => (notice, true),
            // Plain Paxos would take any ballot from the promise up. Asking for the very promise, and
            // for no notice in between, also holds when acceptors have lost their disks.
            Step::Announce { notice, after, .. } => {
                let follows = promised == Some(notice.ballot) && is_open_after(*after);
                (notice, follows && notice.edition == edition && take(notice))
            }
            Step::Close(notice) if pledge.is_some_and(|it| it.notice == *notice) => {
                return pledge.cloned().map(Record::Pledge);
            }
            Step::Close(notice) => {
                // It was held up on its way, and its owner may have given it up and gone on since.
                let is_overtaken = self.rations.lock().has_taken(feed, proposal.moment + 1..=now);
                let agrees = !is_overtaken && may_close(&board, notice, edition) && take(notice);
                let pledge = Stamped { notice: notice.clone(), stamp: proposal.stamp };
                return agrees.then_some(Record::Pledge(pledge));
            }
        };
        let known = board.newest_stamped(&feed).filter(|it| it.notice == *notice).cloned();
        let new = || Stamped { notice: notice.clone(), stamp: proposal.stamp };
        agrees.then(|| Record::Notice(known.unwrap_or_else(new)))
    }

    async fn attest(self: Arc<Self>, proposal: Proposal) -> Result<Vote, Refusal> {
        let notice = proposal.step.notice().ok_or(Refusal::Malformed)?;
        let has_reached =
            |it: &&Stamped| it.notice.rank() >= notice.rank() && !it.notice.contradicts(notice);
        let held =
            || self.node.board.lock().newest_stamped(&notice.feed()).filter(has_reached).cloned();
        let may_confirm = || self.may_confirm(&self.node.directory.current());
        comes_true(|| held().is_some() && may_confirm()).await;
        if !may_confirm() {
            return Err(Refusal::Busy);
        }
        // A notice from another holder is shown even if writing it failed.
        let _writing = self.writing.lock().await;
        let outcome = match held() {
            Some(held) => self.keep(Record::Notice(held)).await?,
            None => Outcome::Refused,
        };
        Ok(Vote::sign(&self.node.identity, VoterRole::Sample, &proposal, Verdict::plain(outcome)))
    }

    /// Whether `record` is of a known feed, or its pass may open another.
    fn may_open(&self, proposal: &Proposal, record: &Record) -> bool {
        let (board, percent) = (self.node.board.lock(), |it| self.capacity_bytes * it / 100);
        if board.knows(&record.feed())
            || board.written_bytes() + record.encode().len() <= percent(OPEN_PERCENT)
        {
            return true;
        }
        let holders = holders(&self.node.directory.current()).len().max(ACCEPTORS);
        let reserve = percent(NEW_FEEDS_PERCENT - OPEN_PERCENT) * ACCEPTORS / holders;
        let may_open = self.reserve.lock().take(proposal.stamp.pass, reserve);
        self.refused.inc_by((!may_open).into());
        may_open
    }

    /// Makes `record` durable, unless it is already. The caller holds `writing`.
    async fn keep(&self, record: Record) -> Result<Outcome, Refusal> {
        let is_new = !self.node.board.lock().is_written(&record);
        if is_new && !self.has_room(&record, NEW_FEEDS_PERCENT, &mut 0) {
            return Ok(Outcome::Full);
        }
        let records = [record];
        match self.write(&records).await {
            Ok(()) => self.add(&records, true, true),
            Err(StoreError::Full) => return Ok(Outcome::Full),
            Err(_) => return Err(Refusal::Unreachable),
        }
        Ok(Outcome::Agreed)
    }

    /// Every holder keeps a feed's notice, and every client hears it. So each share of room that a
    /// feed gains costs as much as a stripe.
    fn is_paid_for(&self, proposal: &Proposal) -> bool {
        let (roster, feed) = (self.node.directory.current(), proposal.feed());
        let mut gained = held(&self.node.board.lock(), &feed)..proposal.step.shares();
        let is_paid = |share| {
            let voucher = proposal.vouchers.get(&share);
            voucher.is_some_and(|it| it.covers(&roster, &feed_subject(feed, share)))
        };
        roster.pass(&proposal.stamp.pass) == PassState::Current || gained.all(is_paid)
    }
}

fn may_close(board: &Board, closing: &Notice, edition: u64) -> bool {
    let may_follow = |it: &Notice| it.rank() < closing.rank() && !closing.contradicts(it);
    closing.edition == edition
        && board.newest(&closing.feed()).is_none_or(may_follow)
        && board.pledge(&closing.feed()).is_none_or(|it| closing.closes_as(&it.notice))
}

/// Gives a notice that is on its way the time to make `holds` true.
pub(super) async fn comes_true(holds: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + SPREAD_WAIT;
    while !holds() && Instant::now() < deadline {
        sleep(SPREAD_CHECK).await;
    }
    holds()
}

/// The shares of room that `feed` has paid for.
fn held(board: &Board, feed: &FeedId) -> u8 {
    board.newest(feed).map_or(board.knows(feed).into(), Notice::shares)
}
