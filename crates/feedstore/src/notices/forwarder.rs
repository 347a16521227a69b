//! A courier's part in a post: it holds each proposal until its moment, and gathers the votes.
//!
//! Nothing that a poster does makes it call a voter at any other time. So a guard that
//! stalls its client cannot find the stalls again at a voter.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{StreamExt, future::join, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_format::feed::FeedId;
use shelf_net::{
    errand::{Answer, Refusal},
    host::{Pool, Task},
    notices::ReleaseTimes,
    proposals::{LEAD_MAX, Outcome, PEEK, PostErrand, Proposal, Step, Tally, VoterRole},
    roster::{House, Member},
    rpc::{Call, Router},
    wire,
};
use shelf_node::Node;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{Attest, Notices, Propose, voting::check};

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

pub struct Forwarder {
    node: Arc<Node>,
    notices: Weak<Notices>,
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
    pub fn new(node: Arc<Node>, notices: Weak<Notices>) -> Arc<Self> {
        Arc::new(Self {
            node,
            notices,
            held: Mutex::default(),
            running: Semaphore::new(RUNNING_MAX).into(),
            relayed: Semaphore::new(RELAYED_MAX),
        })
    }

    /// Runs one errand.
    pub async fn answer(&self, errand: PostErrand) -> Answer {
        match errand {
            PostErrand::Peek(author) if !author.signed(PEEK) => Err(Refusal::Malformed),
            PostErrand::Peek(author) => {
                let notices = Notices::caught_up(&self.notices).ok_or(Refusal::Busy)?;
                let board = notices.board.lock();
                Ok(wire::encode(&Vec::from_iter(board.holding(&author.feed()).latest())).into())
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
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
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
        let notices = self.notices.upgrade();
        let shares = |feed: &FeedId| notices.as_ref().map_or(0, |it| it.shares(feed));
        check(&self.node, &proposal, shares(&proposal.feed()))?;
        let (feed, nonce, moment) = (proposal.feed(), proposal.nonce, proposal.moment);
        let release_times = ReleaseTimes::of(&self.node.directory.network(), feed);
        let mut held = self.held.lock();
        held.retain(|_, it| it.until > Instant::now());
        if held.contains_key(&nonce) {
            return Ok(());
        }
        // One that is late would be passed on as it arrived.
        let wait = Duration::from_secs(moment).checked_sub(self.node.host.unix_time());
        let wait = wait.filter(|it| *it <= 2 * (release_times.moment_gap() + LEAD_MAX));
        let wait =
            wait.filter(|_| release_times.next_moment(moment) == moment).ok_or(Refusal::Busy)?;
        if held.len() >= HELD_MAX {
            let feeds = held.values().map(|it| it.feed);
            let loser = makes_way(feeds, feed, |it| shares(it) > 0).ok_or(Refusal::Busy)?;
            let evicted = held.iter().find(|(_, it)| it.feed == loser).map(|(nonce, _)| *nonce);
            evicted.and_then(|nonce| held.remove(&nonce));
        }
        let (node, running) = (self.node.clone(), self.running.clone());
        let (sender, answer) = watch::channel(None);
        let task = self.node.host.spawn_owned(Pool::Work, async move {
            sleep(wait).await;
            let _turn = running.acquire().await;
            sender.send_replace(Some(forward(&node, &proposal).await));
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

/// A tally that has too few votes is returned too. It shows whether the poster's roster is at fault.
async fn forward(node: &Node, proposal: &Proposal) -> Answer {
    let tally = Mutex::new(Tally::new(proposal, &node.directory.current()));
    let [seats, sample] =
        [VoterRole::Seat, VoterRole::Sample].map(|it| gather(node, it, proposal, &tally));
    if proposal.step.notice().is_none() {
        // The seats may all have missed a post, which most holders have.
        let (seats, sample) = join(seats, sample).await;
        seats?;
        sample?.ok_or(Refusal::Unreachable)?;
    } else if seats.await? == Some(true) {
        sample.await?;
    }
    Ok(wire::encode(&*tally.lock()).into())
}

/// Adds the votes of those in `role` to `tally`. If a quorum has voted, says whether one agreed.
async fn gather(
    node: &Node,
    role: VoterRole,
    proposal: &Proposal,
    tally: &Mutex<Tally>,
) -> Result<Option<bool>, Refusal> {
    let voters = proposal.voters(role, &node.directory.current());
    let ask = |voter: Member| async move {
        let (peers, to, proposal) = (&node.peers, &voter.contact, proposal.clone());
        let reply = match role {
            VoterRole::Seat => peers.call(to, &Propose(proposal), VOTE_TIMEOUT).await,
            VoterRole::Sample => peers.call(to, &Attest(proposal), VOTE_TIMEOUT).await,
        };
        (voter, reply)
    };
    // A courier that is cut off, or whose clock is wrong, must not keep a notice that would appear
    // later. So it waits until another has voted.
    let is_late = |it: &Member| it.id() == node.id && proposal.step.notice().is_some();
    let (mut own, others): (Vec<_>, Vec<_>) = voters.0.iter().copied().partition(is_late);
    let mut replies: FuturesUnordered<_> = others.into_iter().map(ask).collect();

    let (mut said, mut hoped) = ([Vec::new(), Vec::new()], voters.0.clone());
    let mut deadline = Instant::now() + VOTE_TIMEOUT;
    while let Ok(Some((voter, reply))) = timeout_at(deadline, replies.next()).await {
        // Nor may one that was frozen keep a closing that the others have seen overtaken.
        let is_overtaken = matches!(proposal.step, Step::Close(_))
            && matches!(&reply, Ok(Ok(vote)) if vote.outcome() == Outcome::Refused);
        replies.extend(own.pop_if(|_| matches!(reply, Ok(Ok(_))) && !is_overtaken).map(ask));
        match reply {
            Ok(Ok(vote)) => {
                let agrees = usize::from(vote.outcome().consents());
                let is_genuine = tally.lock().add(&voter.id(), role, proposal, vote);
                said[agrees].extend(is_genuine.then_some(voter));
            }
            Ok(Err(Refusal::BadPass)) => hoped.retain(|it| *it != voter),
            _ => {}
        }
        if said.iter().any(|it| voters.are_quorum(it)) {
            deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
        }
    }
    if voters.are_quorum(&voters.0) && !voters.are_quorum(&hoped) {
        return Err(Refusal::BadPass);
    }
    Ok(voters.are_quorum(&said.concat()).then(|| voters.are_quorum(&said[1])))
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
