//! Gets a second copy of a block whose only holder can reach no server that would take it.
//!
//! That holder tells one that it can reach. If the silent servers answer there, the fault is in
//! the holder's line, and the first of them is asked to decode the block.

use std::{sync::Arc, time::Duration};

use rand::seq::IteratorRandom;
use shelf_format::BlockAddress;
use shelf_net::{identity::ServerId, roster::House};

use crate::repair::{
    Repair,
    calls::{STRANDED_MAX, Stranded},
};

const HELPERS_TRIED: usize = 8;
/// A helper asks all of the blocks' candidates before it answers.
const HELP_TIMEOUT: Duration = Duration::from_secs(30);

impl Repair {
    /// The blocks are drawn at random, since this server never learns which have been helped.
    pub(super) async fn ask_for_help(self: Arc<Self>, positions: Vec<u64>) {
        let (roster, mut rng) = (self.node.directory.current(), self.node.host.rng());
        let positions = positions.into_iter().choose_multiple(&mut rng, STRANDED_MAX);
        let holders = roster.members().filter(|it| it.house != House::Guard).map(|it| it.id());
        let helpers = holders.filter(|it| *it != self.node.id && !self.peers.is_suspect(it));
        let helpers = helpers.choose_multiple(&mut rng, HELPERS_TRIED);
        let call = Stranded(self.addresses(positions).await);
        for helper in helpers {
            if self.call_within(helper, &call, HELP_TIMEOUT).await.is_ok() {
                return;
            }
        }
    }

    /// A candidate that is silent here too may have a copy, so a partition causes no decode.
    pub(in crate::repair) async fn help(
        self: &Arc<Self>,
        peer: ServerId,
        blocks: Vec<BlockAddress>,
    ) {
        let mut groups = self.look_up(blocks).await;
        groups.retain(|_, group| {
            matches!(group.holders(0)[..], [only] if group.candidates[only].id == peer)
                && !group.is_expected(0)
        });
        self.request_rebuilds(groups.into_iter().map(|(at, it)| (at, it.takers(0))).collect())
            .await;
    }
}
