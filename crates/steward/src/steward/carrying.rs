//! Turns what a steward had decided or proposed before 0.6 into its votes.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use shelf_net::{
    identity::ServerId,
    roster::{Fact, Known, Reason, Row, Table, legacy},
};
use tokio::time::sleep;

use super::{Shared, detector::TICK};

const RETRY_GAP: Duration = Duration::from_secs(10);

/// What a steward found in its folder.
pub(super) struct Legacy {
    /// Its saved roster, if that is still made of lists.
    pub known: Option<Arc<Known>>,
    pub grants: Vec<Row>,
    pub unordered: Vec<ServerId>,
}

impl Shared {
    /// Waits for the first snapshot, since only that shows what still needs votes.
    pub(super) async fn carry_over(self: Arc<Self>, Legacy { known, grants, unordered }: Legacy) {
        while known.is_some() && self.directory.known().snapshot().is_none() {
            sleep(TICK).await;
        }
        let table = self.directory.table();
        let mut votes = known.map_or_else(Vec::new, |it| legacy::votes(&it, &self.id, &table));
        votes.retain(|it| unordered.iter().all(|id| it.0.fact != Fact::Revoked(*id)));
        votes.extend(grants.iter().map(|it| (it.clone(), Reason::Ordered)));
        while self.desk.carry_over(&votes).await.is_err() {
            sleep(RETRY_GAP).await;
        }
        self.needs_old_files.store(false, Ordering::Release);
        let open = Table::from_iter(grants);
        while self.desk.meet_on_old_allowances(&open).await {
            sleep(RETRY_GAP).await;
        }
    }
}
