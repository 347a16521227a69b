//! Finds the notices that a feed's acceptors have missed.
//!
//! Holders that were cut off can be a quorum of the acceptors without having started anew. Most
//! holders have each confirmed notice, so a courier asks half of a sample before it passes on what
//! the acceptors take for the newest. One of version 0.4 does not, so the acceptors then do.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use shelf_format::feed::Notice;
use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    notices::{admitted_holders, holders},
    proposals::{Proposal, VoterRole},
    roster::Member,
};

use super::{Notices, Pull, Stamped, Tell, spread::Recall};
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// An acceptor that takes longer to store a notice is unlikely to vote in time.
const TELL_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves time to ask the sample if the courier does not answer.
const VERSION_TIMEOUT: Duration = Duration::from_secs(1);

impl Notices {
    /// Takes in what the sample has, unless `courier` sees to that.
    pub(super) async fn find_missed(
        self: &Arc<Self>,
        proposal: &Proposal,
        courier: ServerId,
    ) -> Result<(), Refusal> {
        if !self.is_upgraded(courier).await {
            self.take_in(ask_sample(&self.node, proposal).await?, courier, true).await;
        }
        Ok(())
    }

    async fn is_upgraded(&self, courier: ServerId) -> bool {
        if courier == self.node.id || self.upgraded_couriers.lock().contains(&courier) {
            return true;
        }
        let Some(member) = self.node.directory.current().admitted(&courier).copied() else {
            return false;
        };
        let is_upgraded =
            self.node.peers.call(&member.contact, &Recall, VERSION_TIMEOUT).await.is_ok();
        self.upgraded_couriers.lock().extend(is_upgraded.then_some(courier));
        is_upgraded
    }
}

/// The newest notice of this server, and of each holder that has another.
pub(super) async fn ask_sample(node: &Node, proposal: &Proposal) -> Result<Vec<Stamped>, Refusal> {
    let (roster, feed) = (node.directory.current(), proposal.feed());
    let sample = proposal.voters(VoterRole::Sample, &roster);
    let present = holders(&roster).len().max(1);
    let half = (sample.members().len() * admitted_holders(&roster)).div_ceil(2 * present);
    let (pull, own) = {
        let (board, bucket) = (node.board.lock(), feed.0[0]);
        let known = board.bucket(bucket).map(Stamped::digest).collect();
        (&Pull { bucket, known }, board.newest_stamped(&feed).cloned())
    };
    let ask = |Member { contact, .. }: Member| async move {
        node.peers.call(&contact, pull, CALL_TIMEOUT).await
    };
    let mut replies: FuturesUnordered<_> = sample.members().iter().copied().map(ask).collect();
    let (mut found, mut heard) = (Vec::from_iter(own), 0);
    while heard < half.min(sample.quorum()) {
        let Ok(notices) = replies.next().await.ok_or(Refusal::Unreachable)? else { continue };
        let of_feed = notices.into_iter().filter(|it| it.notice.feed() == feed);
        let is_new = |it: &Stamped| found.iter().all(|other| other.notice != it.notice);
        let newest = of_feed.max_by_key(|it| it.notice.rank()).filter(is_new);
        found.extend(newest.filter(|it| it.notice.is_signed()));
        heard += 1;
    }
    Ok(found)
}

/// Hands the acceptors those of `found` that outrank all that they have `named`. Says whether there
/// were any. The acceptors check them like any other holder's.
pub(super) async fn tell_acceptors(
    node: &Node,
    proposal: &Proposal,
    mut found: Vec<Stamped>,
    named: &[Notice],
) -> bool {
    found.retain(|it| named.iter().all(|named| named.rank() < it.notice.rank()));
    if found.is_empty() {
        return false;
    }
    let (seats, tell) =
        (proposal.voters(VoterRole::Acceptor, &node.directory.current()), Tell(found));
    let calls = seats.members().iter().map(|it| node.peers.call(&it.contact, &tell, TELL_TIMEOUT));
    join_all(calls).await;
    true
}
