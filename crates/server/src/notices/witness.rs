//! A witness's votes: the acceptor of Paxos.
//!
//! It keeps a notice to itself until the edition, so only a feed's witnesses and the poster's
//! courier learn when a post was made.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use shelf_format::feed::{Claim, Notice};
use shelf_net::{
    errand::Refusal,
    notices::{Editions, Proposal, Step, Vote, feed_subject},
    permit::is_publisher,
    roster::PassState,
    rpc::{Call, Router},
};
use shelf_store::StoreError;

use super::{
    Board, NEW_FEEDS_PERCENT, Notices, Stamped,
    board::{Promise, Record},
};
use crate::Node;

/// Asks a witness for its vote.
#[derive(Clone, Serialize, Deserialize)]
pub struct Propose(pub Proposal);

impl Call for Propose {
    const KIND: u8 = 60;
    type Reply = Result<Vote, Refusal>;
}

pub(super) fn routes(notices: &Arc<Notices>, router: &mut Router) {
    let notices = notices.clone();
    router.route::<Propose>(move |_, Propose(proposal)| notices.clone().vote(proposal));
}

/// Refuses a proposal that lacks a publisher's stamp, or the feed's signature.
pub(super) fn check(node: &Node, Proposal { step, stamp, .. }: &Proposal) -> Result<(), Refusal> {
    let is_current = is_publisher(&node.directory.current(), &stamp.pass, node.host.unix_time());
    if !is_current || !stamp.covers(&step.subject()) {
        return Err(Refusal::BadPass);
    }
    if step.is_signed() { Ok(()) } else { Err(Refusal::Malformed) }
}

impl Notices {
    async fn vote(self: Arc<Self>, proposal: Proposal) -> Result<Vote, Refusal> {
        if !self.may_vote.load(Relaxed) {
            return Err(Refusal::Busy);
        }
        check(&self.node, &proposal)?;
        if !self.is_paid_for(&proposal) {
            return Err(Refusal::NotFound);
        }
        let _writing = self.writing.lock().await;
        let decision = match &proposal.step {
            Step::Claim(claim) => self.decide_claim(claim),
            Step::Announce(notice) => {
                self.decide_notice(Stamped { notice: notice.clone(), stamp: proposal.stamp })
            }
        };
        let agreed = decision.is_some();
        if let Some(record) = decision {
            if !self.has_room(&record, NEW_FEEDS_PERCENT, &mut 0) {
                return Err(Refusal::Full);
            }
            let records = vec![record];
            self.write(&records).await.map_err(|error| match error {
                StoreError::Full => Refusal::Full,
                _ => Refusal::Unreachable,
            })?;
            self.add(records, true);
        }
        let newest = disclosed(&self.node.board.lock(), &proposal.step).cloned();
        Ok(Vote::sign(&self.node.identity, &proposal, agreed, self.now(), newest))
    }

    /// Every holder keeps a feed's notice for good, and every client hears it. So each share of room
    /// that a feed gains costs as much as a stripe.
    fn is_paid_for(&self, Proposal { step, stamp, vouchers, .. }: &Proposal) -> bool {
        let (roster, feed) = (self.node.directory.current(), step.feed());
        let held = {
            let board = self.node.board.lock();
            board.newest(&feed).map_or(board.knows(&feed).into(), Notice::shares)
        };
        let is_paid = |share| {
            vouchers.get(&share).is_some_and(|it| it.covers(&roster, &feed_subject(feed, share)))
        };
        roster.pass(&stamp.pass) == PassState::Current || (held..step.shares()).all(is_paid)
    }

    /// The record to write, if this witness agrees.
    fn decide_claim(&self, claim: &Claim) -> Option<Record> {
        let (board, feed) = (self.node.board.lock(), claim.feed());
        let is_past = |newest: &Notice| newest.closed.is_some() || newest.ballot >= claim.ballot;
        let is_outbid = board.promised(&feed) > Some(claim.ballot);
        (!is_outbid && !board.newest(&feed).is_some_and(is_past))
            .then(|| Record::Promise(Promise::new(feed, claim.ballot, self.now())))
    }

    /// The record to write, if this witness agrees.
    fn decide_notice(&self, stamped: Stamped) -> Option<Record> {
        let (board, notice, now) = (self.node.board.lock(), &stamped.notice, self.now());
        let (feed, newest) = (notice.feed(), board.newest(&notice.feed()));
        // A closing notice needs no claim, or a thief could keep it out with the highest ballot.
        let is_outbid = notice.closed.is_none() && board.promised(&feed) > Some(notice.ballot);
        // One that appeared as it arrived would show when it was posted.
        let editions = Editions::of(&self.node.directory.network(), feed);
        let is_timely = (now + 1..=editions.horizon(now)).contains(&notice.edition)
            && editions.next(notice.edition) == notice.edition;
        let is_past = newest.is_some_and(|newest| newest.rank() > notice.rank());
        (is_timely && !is_outbid && !is_past).then_some(Record::Notice(stamped))
    }
}

/// The notice to name in a vote. A courier can replay an old step, and must not use it to watch
/// for the next post, so such a step is told only what has appeared.
fn disclosed<'a>(board: &'a Board, step: &Step) -> Option<&'a Notice> {
    let (feed, ballot) = match step {
        Step::Claim(claim) => (claim.feed(), claim.ballot),
        Step::Announce(_) => return None,
    };
    board.shown(&feed).filter(|shown| shown.ballot >= ballot).or(board.newest(&feed))
}
