//! Which sets of stewards can have given out a bundle of the periods that are in use.

use std::collections::BTreeSet;

use shelf_net::{
    identity::{Contact, ServerId},
    roster::{Network, Roster},
    token::Period,
};

pub(super) struct Councils<'a> {
    pub network: &'a Network,
    /// So many amendments were in force before any of those periods could be drawn.
    first: usize,
    /// Former stewards that listed no key for those periods, and so answered no draw.
    idle: BTreeSet<ServerId>,
}

impl<'a> Councils<'a> {
    /// The roster keeps every token key since version 0.6, and those date the changes. Earlier
    /// versions may have issued for the periods up to `old_through`.
    pub fn new(network: &'a Network, roster: &Roster, oldest: Period, old_through: Period) -> Self {
        let with_keys = |is_wanted: &dyn Fn(Period) -> bool| {
            let keys = roster.token_keys().iter().filter(|it| is_wanted(Period(it.period)));
            BTreeSet::from_iter(keys.map(|it| it.steward))
        };
        // A period can be drawn in the one before.
        let veterans = with_keys(&|it| it.next() < oldest);
        let first = veterans.iter().filter_map(|it| joined_at(network, it)).max().unwrap_or(0);
        let active = with_keys(&|it| it >= oldest);
        let is_idle = |it: &ServerId| old_through < oldest && !active.contains(it);
        Self { network, first, idle: network.former_stewards().copied().filter(is_idle).collect() }
    }

    /// Those that have served since so many `amendments`.
    pub fn since(&self, amendments: usize) -> impl Iterator<Item = &'a [Contact]> + use<'a> {
        self.network.councils().skip(amendments.max(self.first))
    }

    /// Whether the stewards that pass `test` could have won a bundle in one of them.
    pub fn any_majority(&self, since: usize, test: impl Fn(&ServerId) -> bool) -> bool {
        let counts = |it: &&Contact| !self.idle.contains(&it.id) && test(&it.id);
        self.since(since).any(|all| 2 * all.iter().filter(counts).count() > all.len())
    }
}

/// How many amendments there were once `steward` served.
pub(super) fn joined_at(network: &Network, steward: &ServerId) -> Option<usize> {
    network.councils().position(|all| all.iter().any(|it| it.id == *steward))
}
