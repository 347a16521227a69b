//! Which closings stand.
//!
//! A closing outranks all later posts, so it must not take effect on one server's word. An acceptor's
//! vote is only a *pledge*, which keeps posts out, until it sees that a quorum has pledged the same.
//! Holders that have rival closings all the same, as older versions left them, ask a jury.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use shelf_format::feed::Notice;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    notices::SKEW_MAX,
    proposals::{SAMPLE, acceptors, acceptors_with_deputies},
    roster::Member,
    rpc::{Call, Router},
    seats::{Group, Seats},
};
use tokio::time::{Instant, sleep};

use super::{
    Notices, Stamped,
    acceptor::{SPREAD_WAIT, comes_true},
};

const CALL_TIMEOUT: Duration = SPREAD_WAIT.saturating_mul(2);
const ASK_INTERVAL: Duration = Duration::from_secs(5);
/// So long after one acceptor's vote, no other still votes on that proposal.
const VOTING_TIME: Duration = SKEW_MAX.saturating_mul(2);

/// Asks whether a holder has this closing or a stricter one like it, even as a pledge.
#[derive(Serialize, Deserialize)]
struct Backs(Notice);

impl Call for Backs {
    const KIND: u8 = 67;
    type Reply = bool;
}

/// Answers other holders, and takes up the pledges that were on the disk.
pub(super) fn start(notices: &Arc<Notices>, router: &mut Router) {
    let node = notices.node.clone();
    router.route::<Backs>(move |_, Backs(closing)| {
        let (node, feed) = (node.clone(), closing.feed());
        comes_true(move || {
            let board = node.board.lock();
            let mut held = [board.newest_stamped(&feed), board.pledge(&feed)].into_iter().flatten();
            held.any(|it| it.notice.closes_as(&closing))
        })
    });
    let pledges = notices.node.board.lock().pledges();
    pledges.into_iter().for_each(|pledge| notices.follow_up(pledge, true));
}

impl Notices {
    /// Puts `pledge` into effect once a quorum backs it, or drops it once none can.
    ///
    /// A dropped pledge may return from the disk, and old ones may add up to a quorum of other seats.
    /// So an old one is void if there is a post that it has not seen.
    pub(super) fn follow_up(self: &Arc<Self>, pledge: Stamped, is_from_disk: bool) {
        let (this, feed, started) = (self.clone(), pledge.notice.feed(), Instant::now());
        self.node.host.spawn(Pool::Work, async move {
            let closing = pledge.notice.clone();
            let stands =
                || this.node.board.lock().pledge(&feed).is_some_and(|it| it.notice == closing);
            let is_old = || is_from_disk || started.elapsed() > VOTING_TIME;
            let is_later =
                |it: &Notice| it.closed.is_none() && it.ballot.round >= closing.ballot.round;
            let is_void = || is_old() && this.node.board.lock().newest(&feed).is_some_and(is_later);
            while stands() {
                let is_over = started.elapsed() > VOTING_TIME;
                let backing = if is_void() { None } else { this.has_quorum(&closing).await };
                if backing == Some(true) && is_old() {
                    this.compare_afresh().await;
                }
                let writing = this.writing.lock().await;
                if stands() && (is_void() || backing == Some(false) && is_over) {
                    this.node.board.lock().drop_pledge(feed, this.now());
                } else if backing == Some(true) && !is_void() {
                    this.adopt(vec![pledge.clone()], true).await;
                }
                drop(writing);
                sleep(ASK_INTERVAL).await;
            }
        });
    }

    /// This holder's closing, if `offered` is a rival of it whose edition has come.
    pub(super) fn rival_of(&self, offered: &Notice) -> Option<Notice> {
        let board = self.node.board.lock();
        let own = board.newest(&offered.feed()).filter(|own| own.rivals(offered));
        own.filter(|_| offered.edition <= self.now()).cloned()
    }

    /// Gives up this holder's closing for `offered`, if enough of the feed's jury have that one.
    pub(super) async fn dispute(&self, offered: Stamped, from: ServerId) {
        let Some(own) = self.rival_of(&offered.notice) else { return };
        let jury = Seats::of(&self.node.directory.current(), Group::of(&own.feed().0), SAMPLE);
        let needed = backers_needed(&offered.notice, &own, jury.members().len());
        if self.is_genuine(&offered, &from)
            && self.is_backed(&offered.notice, &jury, needed).await == Some(true)
        {
            let _writing = self.writing.lock().await;
            if self.rival_of(&offered.notice) == Some(own) {
                self.overrule_with(offered).await;
            }
        }
    }

    /// Whether a quorum of the acceptors backs `closing`, with or without their deputies.
    async fn has_quorum(&self, closing: &Notice) -> Option<bool> {
        let (roster, feed) = (self.node.directory.current(), closing.feed());
        let sets = [Some(acceptors(&roster, feed)), acceptors_with_deputies(&roster, feed)];
        let asks = sets.iter().flatten().map(|it| self.is_backed(closing, it, it.quorum()));
        let (mut backings, mut outcome) = (FuturesUnordered::from_iter(asks), Some(false));
        while let Some(backing) = backings.next().await {
            match backing {
                Some(true) => return backing,
                Some(false) => {}
                None => outcome = None,
            }
        }
        outcome
    }

    /// Whether `needed` of `seats` back `closing`. `None` if that hangs on those who do not answer.
    async fn is_backed(&self, closing: &Notice, seats: &Seats, needed: usize) -> Option<bool> {
        if self.others().is_empty() {
            return None;
        }
        let call = &Backs(closing.clone());
        let ask = |Member { contact, .. }: Member| async move {
            self.node.peers.call(&contact, call, CALL_TIMEOUT).await
        };
        let mut replies: FuturesUnordered<_> = seats.members().iter().copied().map(ask).collect();
        let (mut backers, mut possible) = (0, seats.members().len());
        while backers < needed && possible >= needed {
            match replies.next().await? {
                Ok(true) => backers += 1,
                Ok(false) => possible -= 1,
                Err(_) => {}
            }
        }
        Some(backers >= needed)
    }
}

/// How many of a jury must have `offered` for it to replace its rival `own`. No jury has enough for
/// both directions.
fn backers_needed(offered: &Notice, own: &Notice, jurors: usize) -> usize {
    // Version 0.3 encrypted each closing afresh, so an owner's second one is a rival of the first.
    // It disowns more, so it needs no majority: only more than a thief's friends could have.
    let amends = |new: &Notice, old: &Notice| new.closed < old.closed && new.ballot > old.ballot;
    let quarter = jurors.div_ceil(4).max(2);
    if amends(offered, own) {
        quarter
    } else if amends(own, offered) {
        (jurors + 1).saturating_sub(quarter).max(2)
    } else if offered.rank() > own.rank() {
        jurors.div_ceil(2).max(2)
    } else {
        jurors / 2 + 1
    }
}
