//! Keeps a change that a volunteer has withdrawn, or replaced by another, from taking effect.

use std::{collections::BTreeMap, future::ready, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    roster::{Ballots, Draft, House, Member, Network, SignedList},
    rpc::{Call, Router},
};

use super::{Application, Order, Queued, Shared, applications::LIFETIME, signer::ORDER_PATIENCE};

/// For each server, so that none can fill the file.
const CHANGES_MAX: usize = 8;

/// Asks a steward which of these changes their volunteers have withdrawn. It answers only stewards.
#[derive(Serialize, Deserialize)]
struct AreWithdrawn(Vec<Member>);

impl Call for AreWithdrawn {
    const KIND: u8 = 110;
    type Reply = Option<Vec<bool>>;
}

/// The changes that admitted servers have asked for, and that are not in force.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes(Vec<Change>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Change {
    id: ServerId,
    address: SocketAddr,
    /// `None` for a guard, whose points mean nothing.
    points: Option<u16>,
    bandwidth: u64,
    /// Seconds since 1970, when it was asked for or withdrawn.
    noted: u64,
    is_withdrawn: bool,
}

impl Change {
    fn of(member: &Member, application: &Application, network: &Network, noted: u64) -> Self {
        let Application { address, bandwidth, .. } = *application;
        let points = (member.house != House::Guard).then(|| application.points(network));
        Self { id: member.id(), address, points, bandwidth, noted, is_withdrawn: false }
    }

    fn is_like(&self, other: &Self) -> bool {
        *self == Self { noted: self.noted, is_withdrawn: self.is_withdrawn, ..*other }
    }

    fn has_sizes_of(&self, member: &Member) -> bool {
        self.bandwidth == member.bandwidth && self.points.is_none_or(|it| it == member.points)
    }

    fn is_in_force(&self, ballots: &Ballots) -> bool {
        ballots.in_force(&self.id).is_some_and(|(member, addresses)| {
            self.has_sizes_of(&member) && addresses.contains(&self.address)
        })
    }

    /// Whether an entry with this member and second address is a vote for this very change.
    fn is_backed_by(
        &self,
        member: &Member,
        alternate: Option<SocketAddr>,
        ballots: &Ballots,
    ) -> bool {
        let Some((_, agreed)) = ballots.in_force(&self.id) else { return false };
        let mut addresses = [member.contact.address].into_iter().chain(alternate);
        let moves_to = addresses.find(|it| !agreed.contains(it));
        self.has_sizes_of(member)
            && moves_to.map_or(agreed.contains(&self.address), |it| it == self.address)
            && !self.is_in_force(ballots)
    }
}

impl Changes {
    /// Notes a change that the admitted `member` has asked for.
    pub(super) fn note(&mut self, member: &Member, queued: &Queued, network: &Network) {
        let new = Change::of(member, &queued.application, network, queued.received);
        self.0.retain(|it| !it.is_like(&new));
        if self.of(new.id).count() >= CHANGES_MAX {
            self.0.extract_if(.., |it| it.id == new.id).next();
        }
        self.0.push(new);
    }

    /// Takes each vote in `own` that is not in force to have been asked for. A steward that was
    /// restored, or ran version 0.4, has no note of that.
    pub(super) fn note_votes(&mut self, own: &SignedList, ballots: &Ballots, now: Duration) {
        let alternates = BTreeMap::from_iter(own.alternates());
        for (member, _) in own.members() {
            let Some((_, agreed)) = ballots.in_force(&member.id()) else { continue };
            let mut addresses =
                [&member.contact.address].into_iter().chain(alternates.get(&member.id()));
            let change = Change {
                id: member.id(),
                address: *addresses
                    .find(|it| !agreed.contains(it))
                    .unwrap_or(&member.contact.address),
                points: (member.house != House::Guard).then_some(member.points),
                bandwidth: member.bandwidth,
                noted: now.as_secs(),
                is_withdrawn: false,
            };
            if !change.is_in_force(ballots) && !self.0.iter().any(|it| it.is_like(&change)) {
                self.0.push(change);
            }
        }
    }

    /// Withdraws all that `member` has asked for, other than what it wants now.
    pub(super) fn withdraw(&mut self, member: &Member, wanted: &Queued, network: &Network) {
        let wanted = Change::of(member, &wanted.application, network, wanted.received);
        self.0.retain(|it| !(it.is_withdrawn && it.is_like(&wanted)));
        let is_dropped = |it: &&mut Change| it.id == wanted.id && !it.is_like(&wanted);
        for change in self.0.iter_mut().filter(is_dropped).filter(|it| !it.is_withdrawn) {
            (change.is_withdrawn, change.noted) = (true, wanted.noted);
        }
    }

    /// Forgets what this server has withdrawn, as the steward overrules it.
    pub(super) fn overrule(&mut self, id: &ServerId) {
        self.0.retain(|it| it.id != *id);
    }

    /// Drops what has come into force, what is too old, and the changes of servers that are out.
    pub(super) fn prune(&mut self, ballots: impl FnOnce() -> Ballots, now: Duration) {
        let Some(ballots) = (!self.0.is_empty()).then(ballots) else { return };
        self.0.retain(|it| {
            now.as_secs() < it.noted + LIFETIME.as_secs()
                && ballots.in_force(&it.id).is_some()
                && !it.is_in_force(&ballots)
        });
    }

    /// Whether an entry with this member and second address would vote for a withdrawn change.
    pub(super) fn is_withdrawn(
        &self,
        member: &Member,
        alternate: Option<SocketAddr>,
        ballots: &Ballots,
    ) -> bool {
        // While two addresses are in force, one vote can also be for the change that is wanted.
        let backed =
            || self.of(member.id()).filter(|it| it.is_backed_by(member, alternate, ballots));
        backed().next().is_some() && backed().all(|it| it.is_withdrawn)
    }

    /// Takes the steward's votes for withdrawn changes out of its next list.
    pub(super) fn take_back(&self, draft: &mut Draft, ballots: &Ballots) {
        for change in self.0.iter().filter(|it| it.is_withdrawn) {
            draft.take_back(&change.id, ballots, |member, alternate| {
                self.is_withdrawn(member, alternate, ballots)
            });
        }
    }

    /// Whether `member` is a change, and its volunteer has not asked this steward for it.
    fn is_hearsay(&self, member: &Member, ballots: &Ballots) -> bool {
        ballots.in_force(&member.id()).is_some_and(|(listed, _)| listed != *member)
            && !self.of(member.id()).any(|it| it.is_backed_by(member, None, ballots))
    }

    fn of(&self, id: ServerId) -> impl Iterator<Item = &Change> {
        self.0.iter().filter(move |it| it.id == id)
    }
}

impl Shared {
    pub(super) fn withdrawal_route(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<AreWithdrawn>(move |peer, AreWithdrawn(members)| {
            ready(shared.directory.network().steward(&peer).map(|_| {
                let (ballots, records) = (Ballots::of(&shared.directory), shared.records.lock());
                members.iter().map(|it| records.changes.is_withdrawn(it, None, &ballots)).collect()
            }))
        });
    }

    /// The changes among `orders` that another steward has heard withdrawn. One that is new, was
    /// restored or was down has heard neither the application nor its withdrawal.
    pub(super) async fn withdrawn_elsewhere(&self, orders: &[Order]) -> Vec<Member> {
        let mut asked = Vec::from_iter(orders.iter().filter_map(|order| match order {
            Order::Approve(member) => Some(*member),
            _ => None,
        }));
        if !asked.is_empty() {
            let (ballots, records) = (Ballots::of(&self.directory), self.records.lock());
            asked.retain(|it| records.changes.is_hearsay(it, &ballots));
        }
        if asked.is_empty() {
            return asked;
        }
        let (network, call) = (self.directory.network(), AreWithdrawn(asked));
        let others = network.stewards.iter().filter(|it| it.id != self.id);
        let replies = join_all(others.map(|it| self.peers.call(it, &call, ORDER_PATIENCE))).await;
        let verdicts = replies.into_iter().flatten().flatten().flat_map(|it| call.0.iter().zip(it));
        verdicts.filter(|(_, is_withdrawn)| *is_withdrawn).map(|(member, _)| *member).collect()
    }
}
