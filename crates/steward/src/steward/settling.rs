//! Finds out when blocks have spread to the new servers, which then settle.
//!
//! They settle all together. One at a time, they would make a settled ring that never held the blocks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use shelf_net::{
    identity::ServerId,
    roster::{Member, Tag},
    safety::{self, Report},
};
use shelf_node::calls::repair::AskExposure;
use tokio::time::{Instant, sleep};

use super::Shared;

/// Holders get so many grace periods to learn of a newcomer, before their word on it counts.
const NOTICE_GRACES: u32 = 2;
/// Lying holders can keep servers new for at most so many: 30 days by default.
const NEW_GRACES_MAX: u32 = 8640;
const CALLS_AT_ONCE: usize = 32;
const PATIENCE: Duration = Duration::from_secs(10);

impl Shared {
    pub(super) async fn keep_settling(self: Arc<Self>) {
        let grace = self.directory.network().grace;
        let mut growing_since = Instant::now();
        loop {
            let announced = self.present_newcomers();
            sleep(grace * NOTICE_GRACES).await;
            if announced.is_empty() || self.require_caught_up().is_err() {
                growing_since = Instant::now();
                continue;
            }
            let is_overdue = growing_since.elapsed() >= grace * NEW_GRACES_MAX;
            if is_overdue || self.have_blocks_spread().await {
                let newcomers = self.present_newcomers();
                if newcomers.is_subset(&announced) {
                    self.standings.lock().settle(newcomers);
                    growing_since = Instant::now();
                }
            }
        }
    }

    /// The present servers that our list calls new.
    fn present_newcomers(&self) -> BTreeSet<ServerId> {
        let own = self.own_list();
        let roster = self.directory.current();
        roster
            .members()
            .map(Member::id)
            .filter(|id| own.silent.contains(&Tag::of_new(id)))
            .collect()
    }

    async fn have_blocks_spread(&self) -> bool {
        let roster = self.directory.current();
        let ask = |holder: Member| async move {
            let reply = self.peers.call(&holder.contact, &AskExposure, PATIENCE).await;
            (holder, Report { points: holder.points.into(), reply })
        };
        let asking = stream::iter(Vec::from_iter(roster.holders().copied())).map(ask);
        let reports: Vec<_> = asking.buffer_unordered(CALLS_AT_ONCE).collect().await;
        safety::has_spread(&roster, &reports)
    }
}
