//! Saves a stripe from its spare copies, when too few saved ones are left to decode it.
//!
//! Keepers restore by themselves what the roster shows to be lost. They cannot see a loss at holders
//! that stay on it, such as wiped disks. Whoever still has a column can.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use shelf_format::BlockAddress;
use shelf_net::{host::Pool, placement::HOLDER_HOUSES};
use tokio::time::Instant;

use crate::repair::{Repair, calls::Need};

/// A search may call every holder. So all holders together start one in this time, on average.
const FLEET_SEARCHES_EVERY: Duration = Duration::from_millis(500);
/// The searches that one holder may start at once.
const BURST: u32 = 8;

/// Spaces out one holder's searches, which anyone can cause by planting a column.
#[derive(Default)]
pub struct Ration {
    /// When all the searches so far are paid for.
    paid_at: Option<Instant>,
}

impl Ration {
    fn take(&mut self, now: Instant, holders: usize) -> bool {
        let price = FLEET_SEARCHES_EVERY * holders as u32;
        let paid_at = self.paid_at.map_or(now, |at| at.max(now)) + price;
        let is_allowed = paid_at <= now + BURST * price;
        if is_allowed {
            self.paid_at = Some(paid_at);
        }
        is_allowed
    }
}

impl Repair {
    /// Starts a search for the `gone` blocks of one stripe, unless too many were made lately.
    pub(super) fn ask_keepers(self: &Arc<Self>, gone: Vec<BlockAddress>) {
        let roster = self.node.directory.current();
        let holders = HOLDER_HOUSES.iter().map(|house| roster.house(*house).len()).sum();
        if self.keeper_searches.lock().take(Instant::now(), holders) {
            self.node.host.spawn(Pool::Work, self.clone().save_from_keepers(gone));
        }
    }

    /// What it finds may be the keepers' invention, so it counts against this operator's budget.
    async fn save_from_keepers(self: Arc<Self>, gone: Vec<BlockAddress>) {
        let Some(first) = gone.first() else { return };
        let Some(stripe) = self.gatherer.ask_keepers(first.stripe).await else { return };
        let mut blocks = Vec::from_iter(gone.iter().map(|address| stripe.block(address.column)));
        let unseconded = blocks.iter().map(|block| (block.address, None)).collect();
        let bill = self.charge(unseconded, self.node.id, Need::FirstCopy).await;
        blocks.retain(|block| !bill.refused.contains(&block.address));
        join_all(blocks.into_iter().map(|block| self.holder.keep_last_copy(block))).await;
        self.settle(bill);
    }
}
