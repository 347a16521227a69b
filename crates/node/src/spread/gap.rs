//! A group has few replicas, so all who know an item can be away. A new replica then has a *gap*.

use std::collections::BTreeSet;

use shelf_net::identity::ServerId;

/// What a replica has done about its gap since it joined a circle.
#[derive(Default)]
pub(super) struct Gap {
    /// Who would be the replicas if no admitted holder were silent.
    pub rightful: Vec<ServerId>,
    /// Whether many circles have been dark at once while it was open.
    pub is_common: bool,
    /// Replicas that say they have no gap. They compare only once their roster has this one back.
    pub claimants: BTreeSet<ServerId>,
    compared: BTreeSet<ServerId>,
    /// Those of `compared` who had no gap.
    sources: BTreeSet<ServerId>,
}

impl Gap {
    pub fn note_compared(&mut self, peer: ServerId, is_whole: bool) {
        self.compared.insert(peer);
        self.sources.extend(is_whole.then_some(peer));
    }

    /// Whether several who should know the items have answered, and nobody seems to.
    pub fn is_dark(&self, me: &ServerId, replicas: usize) -> bool {
        self.sources.is_empty()
            && self.claimants.len() < replicas.div_ceil(8)
            && 6 * self.reached(me) >= self.rightful.len()
    }

    /// An eighth of the `replicas` close it if they have none: one alone may have been cut off.
    ///
    /// Where the fleet has started afresh, it takes a quarter of the rightful ones, since a zone may
    /// be down. Where this circle alone is dark, those who know are likely away, so it takes three.
    pub fn is_closed(&self, me: &ServerId, replicas: usize) -> bool {
        let quarters = if self.sources.is_empty() && !self.is_common { 3 } else { 1 };
        self.sources.len() >= replicas.div_ceil(8)
            || 4 * self.reached(me) >= quarters * self.rightful.len()
    }

    fn reached(&self, me: &ServerId) -> usize {
        self.rightful.iter().filter(|it| *it == me || self.compared.contains(it)).count()
    }
}
