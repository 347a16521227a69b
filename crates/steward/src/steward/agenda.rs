//! The votes on the roster that wait for a majority, as a steward's commands show them.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use shelf_net::{
    roster::{Fact, Listing, Member, Reason, Shelf, Subject, Table, Vote},
    rpc::Call,
};

use super::{Desk, OrderError};

/// Fits one call. Each steward has an equal share.
const VOTES_LISTED_MAX: usize = 16_000;

/// Asks one's own steward for every steward's votes that wait, once what is decided is in force.
#[derive(Serialize, Deserialize)]
pub struct ListVotes;

impl Call for ListVotes {
    const KIND: u8 = 142;
    type Reply = Result<Vec<Vote>, OrderError>;
}

/// The table in force, and the votes to change it.
pub struct Agenda {
    pub table: Arc<Table>,
    pub votes: Vec<Vote>,
}

/// What a vote would do to a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    Admit(Listing),
    Change { from: Listing, to: Box<Listing> },
    Revoke(Member),
}

impl Agenda {
    /// The votes that the person who runs the steward numbered `signer` has cast.
    pub fn votes_of(&self, signer: usize) -> impl Iterator<Item = &Vote> {
        self.votes
            .iter()
            .filter(move |it| usize::from(it.steward) == signer && it.reason != Reason::Observed)
    }

    /// The votes about servers that `other` has cast and `me` has not. One that would take back a
    /// vote of ours to revoke is left out.
    pub fn to_second(&self, me: usize, other: usize) -> Vec<(Decision, Vote)> {
        let own = BTreeMap::from_iter(self.votes_of(me).map(|it| (it.row.fact.subject(), &it.row)));
        let decision = |vote: &Vote| {
            let subject @ Subject::Server(id) = vote.row.fact.subject() else { return None };
            if own
                .get(&subject)
                .is_some_and(|it| **it == vote.row || matches!(it.fact, Fact::Revoked(_)))
            {
                return None;
            }
            let decision = match (self.table.listing(&id), vote.row.fact.listing()) {
                (None, to) => Decision::Admit(to?.moved()),
                (Some(from), Some(to)) => {
                    Decision::Change { from: from.clone(), to: to.moved().into() }
                }
                (Some(from), None) => Decision::Revoke(from.member),
            };
            Some((decision, vote.clone()))
        };
        self.votes_of(other).filter_map(decision).collect()
    }

    /// How many stewards vote for `fact`. `None` if it is in force.
    pub fn backers(&self, fact: &Fact) -> Option<usize> {
        let is_in_force = self
            .table
            .get(&fact.subject())
            .map_or(*fact == Fact::FrontPage(None), |it| it.fact == *fact);
        (!is_in_force).then(|| self.votes.iter().filter(|it| it.row.fact == *fact).count())
    }
}

impl Desk {
    /// Carries out [`ListVotes`].
    pub async fn votes(&self) -> Vec<Vote> {
        self.refresh().await;
        self.in_force().await;
        let network = self.directory.network();
        let signers = network.stewards.iter().filter_map(|it| network.steward(&it.id));
        let share = VOTES_LISTED_MAX / network.stewards.len();
        self.book(Shelf::Roster, |book| {
            let of = |signer: usize| {
                let observed = book.observed().filter(move |it| usize::from(it.steward) == signer);
                book.votes_of(signer as u8).chain(observed).take(share)
            };
            signers.flat_map(of).cloned().collect()
        })
    }
}
