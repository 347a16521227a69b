//! Decides when a steward votes to switch the network over, and keeps older servers out after it.

use std::{collections::BTreeMap, time::Duration};

use shelf_net::{
    identity::{Contact, ServerId},
    roster::{House, Member, SignedList, Standing},
};
use tokio::time::{Instant, timeout};

use super::{Order, Shared, signer::ORDER_PATIENCE};
use crate::version::Version;

/// The share of a house that may be left behind. Files survive the loss of a tenth (P3).
const LEFT_BEHIND_PERCENT: usize = 10;
/// Those servers get this many grace periods to follow the rest: an hour by default.
const WAIT_GRACES: u32 = 12;

/// Times how long the fleet has been nearly ready.
#[derive(Default)]
pub(super) struct Readiness {
    nearly_since: Option<Instant>,
}

impl Readiness {
    /// `houses` gives each house's present servers, and how many of them are not upgraded.
    fn is_ready(&mut self, houses: [(usize, usize); 3], grace: Duration, now: Instant) -> bool {
        let is_near = houses.iter().all(|(all, old)| 100 * old <= LEFT_BEHIND_PERCENT * all);
        self.nearly_since = is_near.then(|| self.nearly_since.unwrap_or(now));
        houses.iter().all(|(_, old)| *old == 0)
            || self.nearly_since.is_some_and(|since| now - since >= grace * WAIT_GRACES)
    }
}

impl Shared {
    /// Whether our next list should add the vote to switch over.
    pub(super) fn should_switch_over(&self, own: &SignedList, readiness: &mut Readiness) -> bool {
        if own.is_switched_over() {
            return false;
        }
        let (roster, grace) = (self.directory.current(), self.directory.network().grace);
        let probes = self.probes.lock();
        let is_old = |id: &ServerId| probes.version(id).is_none_or(|it| it == Version::Old);
        let mut old = roster.members().map(|member| member.id()).filter(is_old);
        let houses = House::ALL.map(|house| roster.house(house));
        let houses =
            houses.map(|all| (all.len(), all.iter().filter(|it| is_old(&it.id())).count()));
        // We can vote a server silent only if our own list has it.
        probes.all_tried()
            && (roster.is_switched_over()
                || readiness.is_ready(houses, grace, Instant::now())
                    && old.all(|id| own.member(&id).is_some()))
    }

    /// After the switch-over, a new server that has not shown that it is upgraded starts as silent.
    pub(super) async fn hold_back_if_old(&self, order: Order) -> Order {
        let Order::Admit(member) = order else { return order };
        if !self.joins_after_switch(&member) {
            return order;
        }
        match self.version_of(&member).await {
            Some(Version::Upgraded(_)) => order,
            _ => Order::Approve(member),
        }
    }

    /// Whether `order` could make an old server present. Our listing it as silent would not keep it
    /// out if an old steward, which lists every server as present, made up the majority.
    pub(super) async fn admits_old_server(&self, order: &Order) -> bool {
        let Order::Approve(member) = order else { return false };
        let is_old = |it: &Contact| self.probes.lock().version(&it.id) == Some(Version::Old);
        let has_present = |list: &SignedList| {
            list.members()
                .any(|(it, standing)| it.id() == member.id() && standing == Standing::Present)
        };
        self.joins_after_switch(member)
            && (self.directory.network().stewards.iter().any(is_old)
                || self.directory.lists().iter().any(has_present))
            && self.version_of(member).await == Some(Version::Old)
    }

    fn joins_after_switch(&self, member: &Member) -> bool {
        let (roster, own) = (self.directory.current(), self.own_list());
        let is_new = roster.admitted(&member.id()).is_none()
            && own.as_ref().is_none_or(|it| it.member(&member.id()).is_none());
        let is_switched = roster.is_switched_over() || own.is_some_and(|it| it.is_switched_over());
        is_new && is_switched && self.directory.network().may_dial(member.contact.address)
    }

    async fn version_of(&self, member: &Member) -> Option<Version> {
        timeout(ORDER_PATIENCE, Version::of(&member.contact, &self.peers)).await.ok()?
    }

    /// From our vote on, a server is present only once it has shown that it is upgraded.
    pub(super) fn keep_old_servers_out(
        &self,
        own: &SignedList,
        verdicts: &mut BTreeMap<ServerId, Standing>,
    ) {
        let (roster, probes) = (self.directory.current(), self.probes.lock());
        let was_found_upgraded = |id: &ServerId| {
            own.is_switched_over() || roster.is_switched_over() && roster.member(id).is_some()
        };
        for (member, standing) in own.members() {
            let is_out = match probes.version(&member.id()) {
                Some(version) => version == Version::Old,
                // After a restart we know no version, but the lists say who was found upgraded.
                None => standing != Standing::Present || !was_found_upgraded(&member.id()),
            };
            match standing {
                _ if !is_out => None,
                Standing::Present => verdicts.insert(member.id(), Standing::Silent),
                _ => verdicts.remove(&member.id()),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_is_ready_when_all_are_upgraded_or_a_tenth_of_each_house_has_had_its_time() {
        let (grace, start) = (Duration::from_secs(300), Instant::now());
        let mut readiness = Readiness::default();
        let mut is_ready = |old: [usize; 3], graces: u32| {
            readiness.is_ready(old.map(|old| (20, old)), grace, start + grace * graces)
        };
        assert!(!is_ready([0, 0, 3], 0) && !is_ready([0, 0, 3], 100));
        assert!(!is_ready([2, 2, 2], 100) && !is_ready([2, 2, 2], 111));
        assert!(is_ready([2, 2, 2], 112));
        assert!(!is_ready([3, 0, 0], 113) && !is_ready([1, 0, 0], 114));
        assert!(is_ready([0, 0, 0], 114));
    }
}
