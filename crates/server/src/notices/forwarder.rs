//! A courier's part in a post: it holds each proposal until its moment, and gathers the votes.
//!
//! Nothing that a poster does makes it call an acceptor at any other time. So a guard that
//! stalls its client cannot find the stalls again at an acceptor.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::try_join, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_format::feed::FeedId;
use shelf_net::{
    errand::{Answer, Refusal},
    host::{Pool, Task},
    notices::Editions,
    proposals::{LEAD_MAX, Outcome, PEEK, PostErrand, Proposal, Tally, VoterRole},
    roster::{House, Member},
    rpc::{Call, Router},
    wire,
};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{Attest, Propose, acceptor::check, missed};
use crate::Node;

const VOTE_TIMEOUT: Duration = Duration::from_secs(4);
/// Once a quorum has said the same, the others get this long.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest that one request for a tally waits.
const COLLECT_WAIT: Duration = Duration::from_secs(4);
/// How long after its moment a tally is kept.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// Proposals and tallies that are held. Past this, some make way.
const HELD_MAX: usize = 1024;
/// Votes wait for disks, on the connections that reads need too.
const RUNNING_MAX: usize = 32;
/// Requests for another courier's tally that are under way.
const RELAYED_MAX: usize = 256;

/// Asks a courier for the tally of the proposal with this nonce.
#[derive(Serialize, Deserialize)]
struct Collect([u8; 16]);

impl Call for Collect {
    const KIND: u8 = 66;
    type Reply = Answer;
}

pub(crate) struct Forwarder {
    node: Arc<Node>,
    held: Mutex<BTreeMap<[u8; 16], Held>>,
    running: Arc<Semaphore>,
    relayed: Semaphore,
}

struct Held {
    feed: FeedId,
    until: Instant,
    answer: watch::Receiver<Option<Answer>>,
    _task: Task,
}

impl Forwarder {
    pub(crate) fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            node,
            held: Mutex::default(),
            running: Semaphore::new(RUNNING_MAX).into(),
            relayed: Semaphore::new(RELAYED_MAX),
        })
    }

    /// Runs one errand.
    pub(crate) async fn answer(&self, errand: PostErrand) -> Answer {
        self.node.directory.current().require_switched_over().map_err(|_| Refusal::Busy)?;
        match errand {
            PostErrand::Peek(author) if !author.signed(PEEK) => Err(Refusal::Malformed),
            PostErrand::Peek(author) => {
                let board = self.node.board.lock();
                let newest =
                    board.is_caught_up.then(|| wire::encode(&board.newest(&author.feed())));
                newest.map(Into::into).ok_or(Refusal::Busy)
            }
            PostErrand::Clock => Ok(wire::encode(&self.node.host.unix_time()).into()),
            PostErrand::Submit(proposal) => self.hold(*proposal).map(|()| Vec::new().into()),
            PostErrand::Collect { courier, nonce } if courier == self.node.id => {
                self.collect(nonce).await
            }
            PostErrand::Collect { courier, nonce } => {
                let _turn = self.relayed.try_acquire().map_err(|_| Refusal::Busy)?;
                let roster = self.node.directory.current();
                let to = roster.member(&courier).filter(|it| it.house == House::Courier);
                let to = to.ok_or(Refusal::NotFound)?.contact;
                let reply = self.node.peers.call(&to, &Collect(nonce), COLLECT_WAIT * 3 / 2).await;
                reply.unwrap_or(Err(Refusal::Unreachable))
            }
        }
    }

    /// Answers other couriers.
    pub(crate) fn routes(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.route::<Collect>(move |_, Collect(nonce)| {
            let this = this.clone();
            async move { this.collect(nonce).await }
        });
    }

    async fn collect(&self, nonce: [u8; 16]) -> Answer {
        let held = self.held.lock().get(&nonce).map(|it| it.answer.clone());
        let mut answer = held.ok_or(Refusal::NotFound)?;
        let waited = timeout(COLLECT_WAIT, answer.wait_for(Option::is_some)).await;
        waited.ok().and_then(|it| it.ok()?.clone()).unwrap_or(Err(Refusal::Busy))
    }

    fn hold(&self, proposal: Proposal) -> Result<(), Refusal> {
        // Checked here too, so that a stranger's errand costs no calls.
        check(&self.node, &proposal)?;
        let (feed, nonce, moment) = (proposal.feed(), proposal.nonce, proposal.moment);
        let editions = Editions::of(&self.node.directory.network(), feed);
        let mut held = self.held.lock();
        held.retain(|_, it| it.until > Instant::now());
        if held.contains_key(&nonce) {
            return Ok(());
        }
        // One that is late would be passed on as it arrived.
        let wait = Duration::from_secs(moment).checked_sub(self.node.host.unix_time());
        let wait = wait.filter(|it| *it <= 2 * (editions.moment_gap() + LEAD_MAX));
        let wait = wait.filter(|_| editions.next_moment(moment) == moment).ok_or(Refusal::Busy)?;
        if held.len() >= HELD_MAX {
            let (feeds, board) = (held.values().map(|it| it.feed), self.node.board.lock());
            let loser = makes_way(feeds, feed, |it| board.knows(it)).ok_or(Refusal::Busy)?;
            drop(board);
            let evicted = held.iter().find(|(_, it)| it.feed == loser).map(|(nonce, _)| *nonce);
            evicted.and_then(|nonce| held.remove(&nonce));
        }
        let (node, running) = (self.node.clone(), self.running.clone());
        let (sender, answer) = watch::channel(None);
        let task = self.node.host.spawn_owned(Pool::Work, async move {
            sleep(wait).await;
            let _turn = running.acquire().await;
            let answer = forward(&node, &proposal).await;
            let seats = proposal.voters(VoterRole::Acceptor, &node.directory.current());
            // Its poster may do better once it has a newer roster.
            let is_misaddressed =
                answer == Err(Refusal::Unreachable) && seats.id() != proposal.seats;
            sender.send_replace(Some(if is_misaddressed {
                Err(Refusal::Malformed)
            } else {
                answer
            }));
        });
        let until = Instant::now() + wait + KEPT_FOR;
        held.insert(nonce, Held { feed, until, answer, _task: task });
        Ok(())
    }
}

/// The feed that gives up a place for `newcomer`, which is the one with the most. Feeds that the
/// network does not know go first, since making them up costs nothing.
fn makes_way(
    held: impl Iterator<Item = FeedId>,
    newcomer: FeedId,
    is_known: impl Fn(&FeedId) -> bool,
) -> Option<FeedId> {
    let mut counts = BTreeMap::from([(newcomer, 1usize)]);
    held.for_each(|feed| *counts.entry(feed).or_default() += 1);
    let first =
        counts.into_iter().max_by_key(|(id, count)| (!is_known(id), *count, *id != newcomer));
    first.map(|(id, _)| id).filter(|id| *id != newcomer)
}

async fn forward(node: &Node, proposal: &Proposal) -> Answer {
    let mut tally = Tally::default();
    let votes = gather(node, VoterRole::Acceptor, proposal, &mut tally);
    if proposal.step.notice().is_some() {
        if votes.await? {
            gather(node, VoterRole::Sample, proposal, &mut tally).await?;
        }
    } else if let (true, found) = try_join(votes, missed::ask_sample(node, proposal)).await?
        && missed::tell_acceptors(node, proposal, found, tally.notices()).await
    {
        tally = Tally::default();
        gather(node, VoterRole::Acceptor, proposal, &mut tally).await?;
    }
    Ok(wire::encode(&tally).into())
}

/// Adds the votes of those in `role` to `tally`, and says whether a quorum agreed.
async fn gather(
    node: &Node,
    role: VoterRole,
    proposal: &Proposal,
    tally: &mut Tally,
) -> Result<bool, Refusal> {
    let voters = proposal.voters(role, &node.directory.current());
    let quorum = voters.quorum();
    let ask = |Member { contact, .. }: Member| async move {
        let reply = match role {
            VoterRole::Acceptor => {
                node.peers.call(&contact, &Propose(proposal.clone()), VOTE_TIMEOUT).await
            }
            VoterRole::Sample => {
                node.peers.call(&contact, &Attest(proposal.clone()), VOTE_TIMEOUT).await
            }
        };
        (contact.id, reply)
    };
    let mut replies: FuturesUnordered<_> = voters.members().iter().copied().map(ask).collect();

    let (mut counts, mut refusals) = ([0; 2], Vec::new());
    let mut deadline = Instant::now() + VOTE_TIMEOUT;
    while let Ok(Some((voter, reply))) = timeout_at(deadline, replies.next()).await {
        match reply {
            Ok(Ok(vote)) if vote.holds(&voter, role, proposal) => {
                counts[usize::from(vote.verdict.outcome == Outcome::Agreed)] += 1;
                tally.add(&voter, role, vote);
            }
            Ok(Err(refusal)) => refusals.push(refusal),
            _ => {}
        }
        if counts.iter().any(|count| *count >= quorum) {
            deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
        }
    }
    let bad_pass = refusals.iter().filter(|it| **it == Refusal::BadPass).count();
    match counts[0] + counts[1] >= quorum {
        true => Ok(counts[1] >= quorum),
        false if bad_pass + quorum > voters.members().len() => Err(Refusal::BadPass),
        false => Err(Refusal::Unreachable),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_feeds_make_way_before_known_ones_and_then_the_feed_with_the_most() {
        let loser = |held: &[u8], newcomer| {
            let (feed, is_known) = (|it| FeedId([it; 16]), |it: &FeedId| it.0[0] >= 100);
            makes_way(held.iter().copied().map(feed), feed(newcomer), is_known).map(|it| it.0[0])
        };
        assert_eq!(loser(&[1, 2, 200, 200], 3), Some(2));
        assert_eq!(loser(&[1, 200, 200], 100), Some(1));
        assert_eq!(loser(&[100, 200], 3), None);
        assert_eq!(loser(&[100, 100, 200], 150), Some(100));
        assert_eq!(loser(&[100, 100, 200], 100), None);
    }
}
