//! Proposals that no client would make, handed straight to a courier.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shelf_format::{
    Pass,
    feed::{Ballot, FeedSecret, Pointer},
};
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    notices::{Editions, FeedErrand},
    proposals::{
        Outcome, Place, PostErrand, Proposal, Step, Tally, Verdict, acceptors,
        acceptors_with_deputies,
    },
    roster::Roster,
    wire,
};
use shelf_server::courier::Courier;
use shelf_sim::Cluster;
use tokio::time::sleep;

#[derive(Clone)]
pub struct ByHand<'a> {
    pub cluster: &'a Cluster,
    pub feed: &'a FeedSecret,
    pub pass: &'a Pass,
    pub editions: Editions,
    pub courier: Arc<Courier>,
    /// The id of that courier.
    pub via: ServerId,
    pub asks_deputies: bool,
}

pub fn claim(round: u64) -> Step {
    Step::Claim {
        ballot: Ballot { round, draw: [0; 8] },
        place: Place { since: 0, poster: [0; 16] },
    }
}

impl<'a> ByHand<'a> {
    pub fn new(cluster: &'a Cluster, feed: &'a FeedSecret) -> Self {
        let editions = Editions::of(&cluster.network.network, feed.address().id());
        let (pass, courier) = (&cluster.pass, cluster.courier());
        Self {
            cluster,
            feed,
            pass,
            editions,
            courier,
            via: cluster.servers[2].id(),
            asks_deputies: false,
        }
    }

    pub fn now(&self) -> Duration {
        self.cluster.servers[2].machine.host().unix_time()
    }

    pub fn next_moment(&self) -> u64 {
        self.editions.next_moment(self.now().as_secs() + 2)
    }

    /// Puts the step that `make` gives for the coming edition.
    pub async fn put(&self, make: impl Fn(u64) -> Step) -> Result<Outcome, Refusal> {
        let roster = self.cluster.servers[2].directory().current();
        Ok(self.put_among(&roster, make).await?.outcome)
    }

    /// The same for the holders in `roster`, with all that their quorum said.
    pub async fn put_among(
        &self,
        roster: &Roster,
        make: impl Fn(u64) -> Step,
    ) -> Result<Verdict, Refusal> {
        let (moment, nonce) = (self.next_moment(), self.cluster.world.rng().random());
        let step = make(self.editions.next(moment));
        let seats = match self.asks_deputies {
            true => acceptors_with_deputies(roster, self.feed.address().id()).unwrap(),
            false => acceptors(roster, self.feed.address().id()),
        };
        let proposal = Proposal::new((self.feed, self.pass), seats.id(), step, moment, nonce);
        let ask = |errand| self.courier.answer(Errand::Feed(FeedErrand::Propose(errand)));
        ask(PostErrand::Submit(proposal.clone().into())).await?;
        sleep(Duration::from_secs(proposal.moment).saturating_sub(self.now())).await;
        let tally: Tally =
            wire::decode(&ask(PostErrand::Collect { courier: self.via, nonce }).await?).unwrap();
        tally.count(&proposal, roster).ok_or(Refusal::Unreachable)
    }

    /// Makes `pointer` the feed's state, whatever it was.
    pub async fn overwrite(&self, pointer: &Pointer) {
        let ballot = Ballot { round: self.now().as_secs() + 1000, draw: [0; 8] };
        assert_eq!(self.put(|_| claim(ballot.round)).await, Ok(Outcome::Agreed));
        let notice = |edition| self.feed.notice(ballot, edition, None, pointer);
        let step = |edition| Step::Announce {
            notice: notice(edition),
            after: Some(ballot),
            poster: [0; 16],
        };
        assert_eq!(self.put(step).await, Ok(Outcome::Agreed));
    }
}
