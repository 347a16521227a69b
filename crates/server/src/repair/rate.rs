//! Gives repair what lanes and other calls leave of the port, beyond its own share (P4).

use std::{sync::Arc, time::Duration};

use shelf_format::BLOCK_BYTES;
use tokio::time::sleep;

use super::Repair;

const SECOND: Duration = Duration::from_secs(1);

impl Repair {
    pub(super) async fn follow_the_port(self: Arc<Self>) {
        let (node, mut sent, mut others) = (&self.node, (0, 0), 0);
        while let Some(rate) = node.limits.repair_rate_beside(node.lane_rates.total(), others) {
            self.machine.lock().set_rate(rate);
            sleep(SECOND).await;
            let now = (node.throttle.sent_bytes(), self.metrics.sent.get() * BLOCK_BYTES as u64);
            // Reads come in bursts, so it gives way at once, and returns slowly.
            others = (now.0 - sent.0).saturating_sub(now.1 - sent.1).max(others - others / 4);
            sent = now;
        }
    }
}
