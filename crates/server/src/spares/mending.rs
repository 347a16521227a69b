//! Gives, ahead of the daily pass, the spare copies that a loss has left lacking.

use std::{collections::BTreeSet, mem::take, sync::Arc};

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use shelf_net::{
    identity::ServerId,
    placement::{self, HOLDER_HOUSES},
    roster::{House, Member, Roster},
};
use tokio::time::sleep;

use super::Spares;

type Ranges = RangeInclusiveSet<u64>;

/// What has happened since the last round. The ring and the roster bound its size.
#[derive(Default)]
pub struct Mending {
    /// The segments in which repair has brought blocks here.
    brought: Mutex<Ranges>,
    wiped: Mutex<BTreeSet<ServerId>>,
}

impl Spares {
    /// Notes that repair has brought a block, whose last holder renews its spare copy no more.
    pub fn note_brought(&self, position: u64) {
        let segment = placement::segment(self.node.directory.current().ring(), position);
        self.mending.brought.lock().insert(segment);
    }

    /// Notes that a holder has lost blocks, and so perhaps the copies that it kept.
    pub fn note_wiped(&self, keeper: ServerId) {
        self.mending.wiped.lock().insert(keeper);
    }

    /// It starts with the first pass, which covers all that came before.
    pub(super) async fn run_mender(self: &Arc<Self>) {
        let mut before = self.node.directory.current();
        self.mending.brought.lock().clear();
        self.mending.wiped.lock().clear();
        loop {
            sleep(self.grace()).await;
            let now = self.node.directory.current();
            let brought = take(&mut *self.mending.brought.lock());
            let mut lost = take(&mut *self.mending.wiped.lock());
            let holders = HOLDER_HOUSES.iter().flat_map(|it| before.house(*it)).map(Member::id);
            lost.extend(
                holders.filter(|it| now.member(it).is_none_or(|it| it.house == House::Guard)),
            );
            let before = std::mem::replace(&mut before, now);
            if !brought.is_empty() || !lost.is_empty() {
                let lots = self.node.host.blocking(move || lots_of(&before, &lost)).await;
                self.mend(brought, lots).await;
            }
        }
    }

    /// A block that is offered needlessly is only renewed.
    async fn mend(self: &Arc<Self>, brought: Ranges, lost_lots: Ranges) {
        let spares = self.clone();
        let is_lacking = move |position| {
            brought.contains(&position)
                || !lost_lots.is_empty() && spares.lots(position).any(|it| lost_lots.contains(&it))
        };
        self.pass(0..=u64::MAX, Some(Arc::new(is_lacking))).await;
    }
}

/// The lots that can have chosen one of `keepers`.
fn lots_of(roster: &Roster, keepers: &BTreeSet<ServerId>) -> Ranges {
    keepers.iter().flat_map(|it| placement::segments_of(roster.ring(), it)).collect()
}
