//! A steward's steps in a vote on a change of stewards.
//!
//! A steward that is pledged to a change signs no decision until that is finished. So it pledges
//! itself only while all whom the change needs answer, and the others finish what it has begun.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{Backing, Book, House, Known, Poll, Shelf},
    rpc::Peers,
};
use tokio::time::{Instant, sleep};

use super::{AskMemory, OrderError, Shared, probes::Probes};

/// Lets each step of a vote reach the other stewards before the next.
const VOTE_GAP: Duration = Duration::from_secs(1);
/// `steward change` asks the next stewards before it gives its order. That holds for this long.
const CHECK_LIFE: Duration = Duration::from_secs(5);
/// A change is left to its backers for so long, so that one's withdrawal arrives before others join.
const BACKERS_TURN: Duration = Duration::from_secs(5);
pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(5);

impl Shared {
    /// Carries out [`super::Order::Stewards`].
    pub(super) async fn back(&self, mut stewards: Vec<Contact>) -> Result<(), OrderError> {
        if stewards != self.directory.network().stewards {
            // Stewards who name the same set in another order must agree.
            stewards.sort_by_key(|steward| steward.id);
            let known = self.directory.known();
            let (poll, mut all) = (Poll::new(&known), known.network().stewards.iter());
            match self.check_successors(&stewards) {
                Err(OrderError::WouldDecide(_))
                    if all.any(|it| poll.pledge_of(&it.id) == Some(&stewards)) => {}
                checked => checked?,
            }
        }
        let backing = Poll::new(&self.directory.known()).back(&self.id, stewards)?;
        *self.backed_at.lock() = Some(Instant::now());
        self.amend(|list| list.backing = Some(backing)).await
    }

    /// Takes the steps of a vote that follow from the others' lists.
    pub(super) async fn keep_voting(self: Arc<Self>) {
        let mut due: Option<(Backing, Instant)> = None;
        loop {
            sleep(VOTE_GAP).await;
            let before = self.directory.known();
            let (unfinished, may_pledge) =
                (self.unfinished_change(&before).await, self.may_pledge(&before).await);
            let (_drafting, mut pen) = (self.drafting.lock().await, self.desk.pen.lock().await);
            let (known, Some(tables)) = (self.directory.known(), self.desk.hashes(&pen)) else {
                continue;
            };
            let (poll, after) = (Poll::new(&known), known.network().amendments());
            if let Some(amendment) = poll.outcome(&self.id, tables) {
                let _ = self
                    .directory
                    .save_first(|it| it.extend_chain(after, vec![amendment.clone()]))
                    .await;
                self.desk.follow_directory(&mut pen);
                continue;
            }
            // What the others answered was about the votes of that moment.
            let is_same = poll.proposals().eq(Poll::new(&before).proposals());
            let joining = unfinished.and_then(|stewards| poll.back(&self.id, stewards).ok());
            let wait = if joining.is_some() { BACKERS_TURN } else { Duration::ZERO };
            let next = joining
                .or_else(|| poll.advance(&self.identity, tables, self.host.unix_time()))
                .filter(|it| is_same && (may_pledge || !it.is_pledged()));
            let Some(next) = next.filter(|_| self.require_caught_up().is_ok()) else {
                due = None;
                continue;
            };
            if due.as_ref().is_none_or(|it| it.0 != next) {
                due = Some((next.clone(), Instant::now()));
                self.probes.lock().wake_all();
            }
            if due.as_ref().is_some_and(|it| it.1.elapsed() < wait) {
                continue;
            }
            // A steward that is restored must find the votes that either step rests on.
            let is_release = poll.pledge_of(&self.id).is_some() && !next.is_pledged();
            if !(next.is_signed_in_its_round() || is_release)
                || due.as_ref().is_some_and(|it| self.has_spread_since(it.1))
            {
                if next.is_signed_in_its_round() {
                    Shelf::ALL
                        .into_iter()
                        .for_each(|it| self.desk.book(it, Book::keep_for_handover));
                }
                let _ = self.amend(|list| list.backing = Some(next)).await;
            }
        }
    }

    /// A change that a majority back and we do not, to which a steward that answers is pledged.
    async fn unfinished_change(&self, known: &Known) -> Option<Vec<Contact>> {
        let (poll, network) = (Poll::new(known), known.network());
        let is_agreed = |next: &&[Contact]| {
            poll.backers(next).count() >= network.majority()
                && poll.backers(next).all(|it| it != self.id)
        };
        let next = poll.proposals().map(|it| it.1).find(is_agreed)?;
        let pledged = network.stewards.iter().filter(|it| poll.pledge_of(&it.id) == Some(next));
        let pledged = pledged.copied().collect();
        (!self.answering(pledged).await.is_empty()).then(|| next.to_vec())
    }

    /// Whether the change that we back could be finished now, and leave stewards who can decide.
    /// Every newcomer must answer, unless a steward that does is pledged already.
    async fn may_pledge(&self, known: &Known) -> bool {
        let (poll, network) = (Poll::new(known), known.network());
        let Some((_, next)) = poll.proposals().find(|it| it.0 == self.id) else { return false };
        if poll.pledge_of(&self.id).is_some() {
            return true;
        }
        // One that is moving may answer at either address.
        let cards =
            network.stewards.iter().chain(next.iter().filter(|it| !network.stewards.contains(it)));
        let backers =
            cards.copied().filter(|it| poll.backers(next).any(|id| id == it.id)).collect();
        if poll.backers(next).count() < network.majority()
            || !self.reaches_enough(|probes, id| !probes.is_silent(id))
        {
            return false;
        }
        let backers = BTreeSet::from_iter(self.answering(backers).await.iter().map(|it| it.id));
        let is_checked = self.backed_at.lock().is_some_and(|it| it.elapsed() < CHECK_LIFE);
        if backers.len() < network.majority() || is_checked {
            return backers.len() >= network.majority();
        }
        let serving = self.answering(next.to_vec()).await;
        let is_begun = backers.iter().any(|it| poll.pledge_of(it).is_some());
        let is_there = |it: &Contact| serving.contains(it) || network.steward(&it.id).is_some();
        2 * serving.len() > next.len() && (is_begun || next.iter().all(is_there))
    }

    /// Those of `stewards` that answer now, counting this one.
    async fn answering(&self, stewards: Vec<Contact>) -> Vec<Contact> {
        let ask = |it: Contact| async move {
            // Peers of its own, or a new address would end the probes' connection to the old.
            let peers = Peers::new(self.host.clone(), self.id);
            (it.id == self.id || peers.call(&it, &AskMemory, ANSWER_PATIENCE).await.is_ok())
                .then_some(it)
        };
        join_all(stewards.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Refuses a set of stewards among whom votes that wait would be a majority.
    fn check_successors(&self, stewards: &[Contact]) -> Result<(), OrderError> {
        let (network, table) = (self.directory.network(), self.desk.table());
        network
            .check_successors(stewards)
            .map_err(|error| OrderError::Stewards(error.to_string()))?;
        if stewards.iter().any(|steward| table.listing(&steward.id).is_some()) {
            return Err(OrderError::Server);
        }
        let decided = Shelf::ALL.map(|shelf| {
            self.desk.book(shelf, |book| {
                let (mut backers, signers) = (
                    BTreeMap::<_, usize>::new(),
                    stewards.iter().filter_map(|it| network.steward(&it.id)),
                );
                signers
                    .flat_map(|signer| book.votes_of(signer as u8))
                    .for_each(|it| *backers.entry(&it.row).or_default() += 1);
                backers.values().filter(|count| 2 * **count > stewards.len()).count()
            })
        });
        match decided.iter().sum() {
            0 => Ok(()),
            count => Err(OrderError::WouldDecide(count)),
        }
    }

    /// Whether the lists that we had at `then` have reached enough others.
    fn has_spread_since(&self, then: Instant) -> bool {
        self.reaches_enough(|probes, id| probes.has_told_since(id, then))
    }

    /// Every steward, or over a tenth of the servers, which pass lists on and do not fail together.
    /// Asking for most servers would keep a stolen key in force throughout a raid.
    fn reaches_enough(&self, reaches: impl Fn(&Probes, &ServerId) -> bool) -> bool {
        let (network, roster) = (self.directory.network(), self.directory.current());
        let probes = self.probes.lock();
        let servers = House::ALL.iter().flat_map(|it| roster.counted_in(*it));
        let reached = servers.clone().filter(|it| reaches(&probes, &it.id())).count();
        let (all, mut others) =
            (servers.count(), network.stewards.iter().filter(|it| it.id != self.id));
        all == 0 || 10 * reached > all || others.all(|it| reaches(&probes, &it.id))
    }
}
