//! A group has few replicas, so all who know an item can be away. A new replica then has a *gap*.

use std::collections::BTreeSet;

use shelf_net::identity::ServerId;

/// What a replica has done about its gap since it joined a circle.
#[derive(Default)]
pub(super) struct Gap {
    /// Who would be the replicas if no admitted holder were silent.
    pub rightful: Vec<ServerId>,
    compared: BTreeSet<ServerId>,
    /// Those of `compared` who had no gap.
    sources: BTreeSet<ServerId>,
}

impl Gap {
    pub fn note_compared(&mut self, peer: ServerId, is_whole: bool) {
        self.compared.insert(peer);
        self.sources.extend(is_whole.then_some(peer));
    }

    /// An eighth of the `replicas` close it if they have none: one alone may have been cut off.
    /// Where all have started afresh, it takes a quarter of the rightful ones, since a zone may be down.
    pub fn is_closed(&self, me: &ServerId, replicas: usize) -> bool {
        let reached = self.rightful.iter().filter(|it| *it == me || self.compared.contains(it));
        self.sources.len() >= replicas.div_ceil(8) || 4 * reached.count() >= self.rightful.len()
    }
}
