//! Which blocks repair may store. A copy costs no pass, so the network must know its stripe.

use std::{collections::BTreeSet, sync::Arc};

use shelf_format::BlockAddress;
use shelf_net::{
    identity::ServerId,
    placement::{COPIES, HOLDER_HOUSES},
    roster::House,
};
use tokio::time::Instant;

use super::Repair;
use crate::known::{LookUp, Source, Whom};

impl Repair {
    /// Those blocks that `source` may have invented. Each comes with another server that offered it.
    pub(super) async fn invented(
        self: &Arc<Self>,
        blocks: Vec<(BlockAddress, Option<ServerId>)>,
        source: ServerId,
    ) -> Vec<BlockAddress> {
        let roster = self.node.directory.current();
        let Some(&source) = roster.admitted(&source) else {
            return blocks.iter().map(|it| it.0).collect();
        };
        let holders: usize = HOLDER_HOUSES.iter().map(|house| roster.house(*house).len()).sum();
        let was_wiped = self.machine.lock().was_wiped(Instant::now());
        if was_wiped && source.house != House::Guard && holders <= COPIES + 1 {
            // In so small a network the source may be the only holder left with a disk.
            return Vec::new();
        }
        // The other house may have been wiped along with this server.
        let source = Source::new(&roster, source, was_wiped);
        let counts = |id| roster.admitted(&id).is_some_and(|it| source.is_independent(it));
        let unseconded = blocks.into_iter().filter(|(_, other)| !other.is_some_and(counts));
        source.invented(unseconded.map(|it| it.0).collect(), self, &self.secret).await
    }
}

impl LookUp for Arc<Repair> {
    async fn held(&self, addresses: Vec<BlockAddress>, whom: Whom) -> BTreeSet<BlockAddress> {
        let groups = self.look_up(addresses, whom).await.into_iter();
        groups.filter(|(_, group)| !group.holders(0).is_empty()).map(|it| it.0).collect()
    }
}
