//! A courier's answers about feeds. Only a post makes it call other servers.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use shelf_net::{
    errand::{Answer, Refusal},
    notices::{FeedErrand, Proposal, Votes, quorum, witnesses},
    roster::Member,
    wire,
};
use tokio::time::{Instant, timeout_at};

use super::Propose;
use crate::Node;

const VOTE_TIMEOUT: Duration = Duration::from_secs(4);
/// Once a quorum has agreed, the others get this long. Their copies are the slack for losses.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);

/// Runs one errand.
pub(crate) async fn answer(node: &Node, errand: FeedErrand) -> Answer {
    let encoded = match errand {
        FeedErrand::Propose(proposal) => wire::encode(&collect_votes(node, *proposal).await?),
        _ if !node.board.lock().is_caught_up => return Err(Refusal::Busy),
        FeedErrand::Checklist(part) => return super::checklists::answer(node, part).await,
        FeedErrand::Lookup(feed) => wire::encode(&node.board.lock().shown(&feed)),
        FeedErrand::News(since) => {
            wire::encode(&node.board.lock().news(since, node.host.unix_time().as_secs()))
        }
    };
    Ok(encoded.into())
}

async fn collect_votes(node: &Node, proposal: Proposal) -> Result<Votes, Refusal> {
    // Checked here too, so that a stranger's errand costs no calls.
    super::witness::check(node, &proposal)?;
    let witnesses = witnesses(&node.directory.current(), proposal.step.feed());
    let (quorum, call) = (quorum(witnesses.len()), &Propose(proposal));
    let ask = |witness: &Member| {
        let contact = witness.contact;
        async move { (contact.id, node.peers.call(&contact, call, VOTE_TIMEOUT).await) }
    };
    let mut replies: FuturesUnordered<_> = witnesses.iter().map(ask).collect();

    let (mut votes, mut counts, mut refusals) = (Votes::default(), [0; 2], Vec::new());
    let mut deadline = Instant::now() + VOTE_TIMEOUT;
    while let Ok(Some((witness, reply))) = timeout_at(deadline, replies.next()).await {
        match reply {
            Ok(Ok(vote)) if vote.holds(&witness, &call.0) => {
                counts[usize::from(vote.agreed)] += 1;
                votes.add(&witness, vote);
            }
            Ok(Err(refusal)) => refusals.push(refusal),
            _ => {}
        }
        if counts.iter().any(|count| *count >= quorum) {
            deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
        }
    }
    let blocks = |refusal: &Refusal| {
        refusals.iter().filter(|it| *it == refusal).count() + quorum > witnesses.len()
    };
    match refusals.iter().find(|refusal| blocks(refusal)) {
        Some(refusal) => Err(*refusal),
        None if counts[0] + counts[1] < quorum => Err(Refusal::Unreachable),
        None => Ok(votes),
    }
}
