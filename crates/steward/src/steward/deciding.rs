//! Turns orders into votes.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{
        Fact, House, Listing, Member, Network, Operator, Reason, Row, SERVERS_MAX, Shelf, Subject,
        Table, Tag, UPDATE_BYTES_MAX, Vote,
    },
    wire,
};
use shelf_node::version::Version;
use tokio::time::timeout;

use super::{Order, OrderError, Shared, desk::ORDER_PATIENCE};

/// Leaves room in one update for the token keys of many years, and for other stewards' votes.
const TABLE_BYTES_MAX: usize = UPDATE_BYTES_MAX / 2;

/// The votes that a batch of orders comes to.
struct Ballot<'a> {
    network: &'a Network,
    table: &'a Table,
    /// Our votes that wait, with those of the batch.
    own: BTreeMap<Subject, (Row, Reason)>,
    changed: BTreeSet<Subject>,
    /// The salts that stewards have drawn for servers that wait. The first steward's is taken.
    salts: BTreeMap<ServerId, [u8; 8]>,
    /// Each operator's servers, as they are listed and as we have voted.
    houses: BTreeMap<Operator, BTreeSet<(House, ServerId)>>,
    servers: usize,
    bytes: usize,
}

impl Shared {
    pub(super) async fn order(
        &self,
        orders: Vec<Order>,
    ) -> Result<Vec<Result<(), OrderError>>, OrderError> {
        self.require_caught_up()?;
        self.desk.refresh().await;
        let table = self.desk.table();
        let checks = join_all(orders.iter().map(|it| self.check(it, &table))).await;
        let drafting = self.drafting.lock().await;
        // The stewards who admit a server that is off are enough to keep it silent.
        let off = BTreeSet::from_iter(checks.iter().flatten().flatten().copied());
        let mut tags = Vec::from_iter(off.iter().map(Tag::of));
        // And to make it new from its first moment in the roster.
        let passed = orders.iter().zip(&checks).filter(|(_, check)| check.is_ok());
        let ids = passed.filter_map(|(order, _)| Some(wanted(order, &table)?.member.id()));
        let joining = Vec::from_iter(ids.filter(|id| table.listing(id).is_none()));
        tags.extend(joining.iter().map(Tag::of_new));
        // Or to make it wait.
        if !joining.is_empty() {
            tags.extend(self.waiting_tags(&joining, &off));
        }
        if !tags.is_empty() {
            self.amend(|list| list.silent.extend(tags)).await?;
        }
        let mut pen = self.desk.pen.lock().await;
        let (network, table) = (self.directory.network(), self.desk.table());
        let votes = self.desk.book(Shelf::Roster, |book| Vec::from_iter(book.votes().cloned()));
        let mut ballot = Ballot::new(&network, &table, &votes, self.desk.signer());
        let (mut outcomes, mut named) = (Vec::new(), BTreeSet::new());
        for (order, check) in orders.iter().zip(checks) {
            named.extend(wanted(order, &table).map(|it| it.member.id()));
            outcomes.push(match order {
                Order::Stewards(stewards) => self.back(stewards.clone()).await,
                _ => check.and_then(|_| ballot.take(order)),
            });
        }
        let Ballot { mut own, changed, .. } = ballot;
        self.desk.cast(&mut pen, changed.iter().filter_map(|it| own.remove(it)).collect()).await?;
        drop((pen, drafting));
        self.prune_queue(|id| orders.is_empty() || named.contains(id)).await;
        Ok(outcomes)
    }

    /// Asks the server that `order` is about. Returns its id if it is new and does not answer.
    async fn check(&self, order: &Order, table: &Table) -> Result<Option<ServerId>, OrderError> {
        let Some(wanted) = wanted(order, table) else { return Ok(None) };
        let (contact, is_requested) = (wanted.member.contact, reason(order) == Reason::Requested);
        match table.listing(&contact.id) {
            Some(listed) if is_requested && *listed != wanted => {
                self.confirm(listed, &wanted).await.map(|()| None)
            }
            Some(_) => Ok(None),
            None if !self.directory.network().may_dial(contact.address) => Err(OrderError::Address),
            None => {
                let version = timeout(ORDER_PATIENCE, Version::of(&contact, &self.peers)).await;
                Ok((!matches!(version, Ok(Some(Version::Known(_))))).then_some(contact.id))
            }
        }
    }

    /// Takes back our votes that would put an operator in a second house, now that one is decided.
    pub(super) async fn withdraw_outvoted(&self) {
        let mut pen = self.desk.pen.lock().await;
        let (table, mut votes) = (self.desk.table(), self.desk.own_votes(Shelf::Roster));
        let houses = houses(table.listings());
        votes.retain(|it| {
            it.row.fact.listing().is_some_and(|it| other_house(&houses, &it.member).is_some())
        });
        if !votes.is_empty() {
            // If it fails, the next change of the table brings another try.
            let _ = self
                .desk
                .cast(&mut pen, votes.into_iter().map(|it| (it.row, Reason::Withdrawn)).collect())
                .await;
        }
    }
}

fn reason(order: &Order) -> Reason {
    match order {
        Order::Approve(_) => Reason::Requested,
        Order::Second(vote) if vote.reason == Reason::Requested => Reason::Requested,
        _ => Reason::Ordered,
    }
}

/// The listing that an order asks for, if any. An admitted server keeps its salt.
fn wanted(order: &Order, table: &Table) -> Option<Listing> {
    let asked @ Listing { member, .. } = &match order {
        Order::Admit(member) => {
            let listed = table.listing(&member.id()).cloned();
            Listing { member: *member, ..listed.unwrap_or((*member).into()) }
        }
        Order::Approve(listing) => listing.clone(),
        Order::Second(vote) => return vote.row.fact.listing().cloned(),
        _ => return None,
    };
    let web_address = asked.web_address.clone().filter(|_| member.house == House::Guard);
    let Some(listed) = table.listing(&member.id()) else {
        return Some(Listing { member: *member, moving_to: None, web_address });
    };
    let (Member { contact, salt, .. }, Contact { address, .. }) = (listed.member, member.contact);
    // Only a steward's own order calls off a move that is approved.
    let approved = listed.moving_to.filter(|_| matches!(order, Order::Approve(_)));
    Some(Listing {
        member: Member { contact, salt, ..*member },
        moving_to: Some(address).filter(|it| *it != contact.address).or(approved),
        web_address,
    })
}

type Houses = BTreeMap<Operator, BTreeSet<(House, ServerId)>>;

fn houses<'a>(listings: impl Iterator<Item = &'a Listing>) -> Houses {
    let mut houses = Houses::new();
    for Listing { member, .. } in listings {
        houses.entry(member.operator).or_default().insert((member.house, member.id()));
    }
    houses
}

fn other_house(houses: &Houses, member: &Member) -> Option<House> {
    let mut others = houses.get(&member.operator)?.iter().filter(|it| it.1 != member.id());
    others.find(|it| it.0 != member.house).map(|it| it.0)
}

impl<'a> Ballot<'a> {
    fn new(network: &'a Network, table: &'a Table, votes: &[Vote], signer: Option<u8>) -> Self {
        let own = || votes.iter().filter(|it| Some(it.steward) == signer);
        let listings = || table.listings().chain(own().filter_map(|it| it.row.fact.listing()));
        let waiting = votes.iter().rev().filter_map(|it| it.row.fact.listing());
        Self {
            own: own().map(|it| (it.row.fact.subject(), (it.row.clone(), it.reason))).collect(),
            changed: BTreeSet::new(),
            salts: waiting.map(|it| (it.member.id(), it.member.salt)).collect(),
            houses: houses(listings()),
            servers: listings().count(),
            bytes: wire::encode(&Vec::from_iter(table.rows().chain(own().map(|it| &it.row)))).len(),
            network,
            table,
        }
    }

    /// A refused order leaves it as it was.
    fn take(&mut self, order: &Order) -> Result<(), OrderError> {
        match order {
            Order::Admit(_) | Order::Approve(_) => {
                let mut listing = wanted(order, self.table).ok_or(OrderError::Unknown)?;
                let drawn = self
                    .salts
                    .get(&listing.member.id())
                    .filter(|_| self.table.listing(&listing.member.id()).is_none());
                listing.member.salt = *drawn.unwrap_or(&listing.member.salt);
                self.vote(Fact::server(listing), reason(order))
            }
            Order::Second(Vote { row, .. }) => {
                let is_decided =
                    self.table.get(&row.fact.subject()).is_some_and(|it| it.fact == row.fact);
                if !is_decided && self.table.next(row.fact.clone()) != *row {
                    return Err(OrderError::Overtaken);
                }
                self.vote(row.fact.clone(), reason(order))
            }
            Order::Revoke(id) if self.table.listing(id).is_some() => {
                self.vote(Fact::Revoked(*id), Reason::Ordered)
            }
            Order::Revoke(id) => {
                let subject = Subject::Server(*id);
                let is_known = self.withdraw(subject) || self.table.get(&subject).is_some();
                is_known.then_some(()).ok_or(OrderError::Unknown)
            }
            Order::AcceptPass { key, replace } => {
                let facts = Vec::from_iter(
                    self.facts().filter(|it| matches!(it.subject(), Subject::Pass(_))).cloned(),
                );
                if facts.contains(&Fact::Retired(*key)) {
                    return Err(OrderError::Retired);
                }
                self.vote(Fact::Pass(*key), Reason::Ordered)?;
                facts.into_iter().try_for_each(|fact| match fact {
                    Fact::Pass(old) if *replace && old != *key => {
                        self.vote(Fact::Retired(old), Reason::Ordered)
                    }
                    _ => Ok(()),
                })
            }
            Order::RetirePass(key)
                if self.facts().all(|it| it.subject() != Subject::Pass(*key)) =>
            {
                Err(OrderError::Unknown)
            }
            Order::RetirePass(key) => self.vote(Fact::Retired(*key), Reason::Ordered),
            Order::FrontPage(address) => {
                self.vote(Fact::FrontPage(address.clone().map(Into::into)), Reason::Ordered)
            }
            Order::Stewards(_) => Ok(()),
        }
    }

    /// All that is decided, or that we vote for.
    fn facts(&self) -> impl Iterator<Item = &Fact> {
        let own = self.own.values().filter(|it| it.1 != Reason::Withdrawn).map(|it| &it.0);
        self.table.rows().chain(own).map(|it| &it.fact)
    }

    /// A vote for what is decided already takes back any other.
    fn vote(&mut self, fact: Fact, reason: Reason) -> Result<(), OrderError> {
        let (subject, decided) = (fact.subject(), self.table.get(&fact.subject()));
        let is_decided = decided.map_or(fact == Fact::FrontPage(None), |it| it.fact == fact);
        // A volunteer's request builds on what is listed, and must not undo our person's own change.
        let is_own_change = |(row, why): &(Row, Reason)| {
            *why == Reason::Ordered && row.fact.listing().is_some() && row.fact != fact
        };
        if reason == Reason::Requested
            && decided.is_some_and(|it| it.fact.listing().is_some())
            && self.own.get(&subject).is_some_and(is_own_change)
        {
            return is_decided.then_some(()).ok_or(OrderError::OwnVoteWaits);
        }
        if is_decided {
            self.withdraw(subject);
            return Ok(());
        }
        fact.is_sound().then_some(()).ok_or(OrderError::Range)?;
        let is_new = !self.own.contains_key(&subject);
        if is_new && decided.is_none() && self.bytes >= TABLE_BYTES_MAX {
            return Err(OrderError::Full);
        }
        if let Some(listing @ Listing { member, .. }) = fact.listing() {
            let joins = is_new && self.table.listing(&member.id()).is_none();
            match other_house(&self.houses, member) {
                _ if !self.network.may_dial_all(member)
                    || !self.network.may_dial_all(&listing.after_move()) =>
                {
                    Err(OrderError::Address)
                }
                _ if self.network.steward(&member.id()).is_some() => Err(OrderError::Steward),
                _ if joins && self.servers >= SERVERS_MAX => Err(OrderError::Full),
                Some(house) => Err(OrderError::OtherHouse(house)),
                None => Ok(()),
            }?;
            self.houses.entry(member.operator).or_default().insert((member.house, member.id()));
            self.servers += usize::from(joins);
        }
        let vote = (self.table.next(fact), reason);
        self.bytes += wire::encode(&vote.0).len();
        if self.own.insert(subject, vote.clone()) != Some(vote) {
            self.changed.insert(subject);
        }
        Ok(())
    }

    /// Says whether we had a vote.
    fn withdraw(&mut self, subject: Subject) -> bool {
        let Some(vote) = self.own.get_mut(&subject) else { return false };
        vote.1 = Reason::Withdrawn;
        self.changed.insert(subject);
        true
    }
}
