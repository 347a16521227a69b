//! Fetches the blocks that this server has promised to take, within its allowance.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use shelf_format::CheckedBlock;
use shelf_net::errand::Refusal;
use tokio::time::{Instant, sleep_until};

use super::{
    Repair,
    calls::{PULL_MAX, Pull},
    wants::{Order, Outcome},
};
use crate::holder::Space;

/// Enough to fill 300 Mbit/s across a continent.
const PULLS_MAX: usize = 24;
const PULL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds on a source's "ask again in", when it sent nothing.
const REST_MIN: Duration = Duration::from_millis(20);
const REST_MAX: Duration = Duration::from_secs(60);

impl Repair {
    pub(super) async fn take_in(self: Arc<Self>) {
        let mut pulls = FuturesUnordered::new();
        loop {
            let mut wake_at = None;
            while pulls.len() < PULLS_MAX {
                match self.next_order() {
                    Ok(order) => pulls.push(self.pull(order)),
                    Err(at) => {
                        wake_at = at;
                        break;
                    }
                }
            }
            self.metrics.backlog.set(self.backlog() as i64);
            tokio::select! {
                biased;
                Some(()) = pulls.next() => {}
                () = self.offered.notified() => {}
                () = sleep_until(wake_at.unwrap_or_else(Instant::now)), if wake_at.is_some() => {}
            }
        }
    }

    fn next_order(&self) -> Result<Order, Option<Instant>> {
        if self.holder.room(Space::Reserve) == 0 {
            self.wants.lock().clear();
        }
        let mut pace = self.intake.lock();
        let most = pace.allowance(PULL_MAX);
        if most == 0 {
            return Err(Some(Instant::now() + pace.wait()));
        }
        let order = self.wants.lock().order(most)?;
        pace.charge(order.positions.len());
        Ok(order)
    }

    async fn pull(&self, mut order: Order) {
        let ordered = order.positions.len();
        order.positions.retain(|position| {
            let came_meanwhile = self.shows(*position);
            if came_meanwhile {
                self.wants.lock().forget(*position);
            }
            !came_meanwhile
        });
        let (mut outcome, blocks) =
            self.download(&order).await.unwrap_or((Outcome::Failed, Vec::new()));
        self.intake.lock().refund(ordered - blocks.len());
        self.metrics.received.inc_by(blocks.len() as u64);
        let kept = join_all(
            blocks.into_iter().map(|it| self.holder.keep_copy(it, order.source, Space::Reserve)),
        )
        .await;
        // A block that the holder refuses is wanted no more, unless only this copy's stamp is bad.
        if let Outcome::Answered { sent, .. } = &mut outcome {
            for (sent, kept) in sent.iter_mut().filter(|sent| **sent).zip(kept) {
                *sent = kept != Err(Refusal::BadPass);
            }
        }
        self.wants.lock().finish(&order, &outcome);
    }

    async fn download(&self, order: &Order) -> Option<(Outcome, Vec<CheckedBlock>)> {
        let source = self.node.directory.current().admitted(&order.source)?.contact;
        let call = Pull { positions: order.positions.clone(), need: order.need };
        let reply = self.peers.call(&source, &call, PULL_TIMEOUT).await.ok()?;
        let (mut sent, mut blocks) = (Vec::new(), Vec::new());
        for (block, position) in reply.blocks.into_iter().zip(&order.positions) {
            sent.push(block.is_some());
            if let Some(block) = block {
                blocks.push(block.check().ok().filter(|it| it.address.position() == *position)?);
            }
        }
        let least = if sent.is_empty() { REST_MIN } else { Duration::ZERO };
        let mut rest = Duration::from_millis(reply.rest_ms.into()).clamp(least, REST_MAX);
        // At a busy source, whoever has most to fetch comes back first, so all finish together.
        if !rest.is_zero() {
            rest += self.intake.lock().leeway().mul_f64(self.wants.lock().slack());
        }
        Some((Outcome::Answered { sent, rest }, blocks))
    }
}
