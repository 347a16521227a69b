//! Gets a second copy of a real block whose only holder has no budget left with the others.
//!
//! An offer names only positions, so its receiver cannot tell that a block would be free. A request
//! to rebuild names the stripe. If the others can decode that, the receiver copies the block from here.

use std::{collections::BTreeMap, sync::Arc};

use rand::seq::IteratorRandom;

use crate::repair::{Repair, calls::LIST_MAX, plan::Group};

impl Repair {
    /// The blocks are drawn at random, so that those which stay refused hold up no others.
    pub(super) async fn offer_refused_again(self: &Arc<Self>, groups: &[Group]) {
        if !self.refused.is_on() {
            return;
        }
        let refused = groups.iter().flat_map(|group| {
            let runs = group.runs().into_iter().filter(|run| group.is_refused(run.start));
            runs.flatten().map(move |block| (group, block))
        });
        let drawn = refused.choose_multiple(&mut self.node.host.rng(), LIST_MAX);
        let takers = |(group, block): (&Group, _)| (group.positions[block], group.takers(block));
        let mut takers = BTreeMap::from_iter(drawn.into_iter().map(takers));
        let addresses = self.addresses(takers.keys().copied().collect()).await;
        let requests =
            addresses.into_iter().filter_map(|it| Some((it, takers.remove(&it.position())?)));
        self.request_rebuilds(requests.collect()).await;
    }
}
