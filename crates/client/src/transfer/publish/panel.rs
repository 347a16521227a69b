//! Who may second one courier's seals, and whose word is enough.
//!
//! A courier that passes a request on can claim that any honest server is down. If the client then
//! took the next one's word, the courier could refuse until a friend came up (R9). If it never did,
//! a server that is really down would stop the publish (PUB9). So the order is fixed, and each
//! operator that is passed over must be outvoted by one more that seals.

use std::collections::{BTreeMap, BTreeSet};

use shelf_net::{
    identity::ServerId,
    roster::{House, Member, Operator, Roster, Zone},
};

use crate::carrier::paths::race;

/// The operators other than a courier's own, in an order that it can neither know nor change.
pub(super) struct Panel {
    pub(super) panelists: Vec<Panelist>,
}

/// One operator. It has one vote, which any of its servers can give.
pub(super) struct Panelist {
    pub(super) operator: Operator,
    pub(super) servers: Vec<ServerId>,
    /// That of its first server, unless the courier is there too, and so shows that it is up.
    zone: Option<Zone>,
}

/// Counts votes. One zone may be down as a whole, so its silence is one objection in all.
#[derive(Default)]
struct Tally {
    sealed: usize,
    silent: usize,
    silent_by_zone: BTreeMap<Zone, usize>,
    most_in_a_zone: usize,
}

impl Panel {
    /// Middles come after all couriers, for networks that have few of those.
    pub(super) fn draw(secret: &[u8; 32], roster: &Roster, courier: &Member) -> Self {
        let draw = [b"panel", &courier.id().as_bytes()[..]].concat();
        let houses = [House::Courier, House::Middle].map(|it| race(secret, &draw, roster, it));
        let present = houses.into_iter().flatten().filter(|it| roster.member(&it.id()).is_some());
        Self::of(present, courier)
    }

    fn of(ranked: impl Iterator<Item = Member>, courier: &Member) -> Self {
        let mut panelists = Vec::new();
        let mut places = BTreeMap::new();
        for member in ranked.filter(|it| it.operator != courier.operator) {
            let place = *places.entry(member.operator).or_insert(panelists.len());
            if place == panelists.len() {
                let zone = member.zone.filter(|_| !member.shares_zone(courier));
                panelists.push(Panelist { operator: member.operator, servers: Vec::new(), zone });
            }
            panelists[place].servers.push(member.id());
        }
        Self { panelists }
    }

    /// Whether those who have `sealed` are ahead by `lead` at some point of the order, or else run
    /// most of the panel's servers. The second is for networks too small for such a lead.
    pub(super) fn agrees(&self, sealed: &BTreeSet<Operator>, lead: usize) -> bool {
        let mut operators = Tally::default();
        let mut servers = Tally::default();
        for panelist in &self.panelists {
            let has_sealed = sealed.contains(&panelist.operator);
            operators.count(has_sealed, panelist.zone, 1);
            servers.count(has_sealed, panelist.zone, panelist.servers.len());
            if operators.is_ahead_by(lead) {
                return true;
            }
        }
        servers.is_ahead_by(1)
    }
}

impl Tally {
    fn count(&mut self, has_sealed: bool, zone: Option<Zone>, votes: usize) {
        if has_sealed {
            self.sealed += votes;
            return;
        }
        self.silent += votes;
        if let Some(zone) = zone {
            let in_zone = self.silent_by_zone.entry(zone).or_default();
            *in_zone += votes;
            self.most_in_a_zone = self.most_in_a_zone.max(*in_zone);
        }
    }

    fn is_ahead_by(&self, lead: usize) -> bool {
        let forgiven = self.most_in_a_zone.saturating_sub(1);
        self.sealed >= self.silent - forgiven + lead
    }
}

#[cfg(test)]
mod tests;
