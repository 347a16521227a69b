//! Keeps a change that a volunteer has withdrawn, or replaced by another, from taking effect.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    roster::{Ballots, Draft, House, Member, Network, SignedList},
};

use super::{Application, Queued, applications::LIFETIME};

/// For each server, so that none can fill the file.
const CHANGES_MAX: usize = 8;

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

    fn of(&self, id: ServerId) -> impl Iterator<Item = &Change> {
        self.0.iter().filter(move |it| it.id == id)
    }
}
