//! Group commit: the writes that arrive during one flush share the next.

use std::{collections::BTreeSet, sync::Weak};

use shelf_format::CheckedBlock;
use shelf_store::StoreError;
use tokio::sync::{mpsc, oneshot};

use super::{
    Holder, Notice,
    calls::{PutRefusal, Reason},
};

/// Writes that may wait for the disk. Publishes may take three quarters of the places.
pub const QUEUE_MAX: usize = 1024;
const GROUP_MAX: usize = 128;

pub struct Write {
    block: CheckedBlock,
    reason: Reason,
    done: oneshot::Sender<Result<(), PutRefusal>>,
}

/// Commits queued writes for as long as the holder lives.
pub async fn run(holder: Weak<Holder>, mut queue: mpsc::Receiver<Write>) {
    loop {
        let mut group = Vec::new();
        queue.recv_many(&mut group, GROUP_MAX).await;
        let Some(holder) = holder.upgrade() else { return };
        holder.commit(group).await;
    }
}

impl Holder {
    /// Returns once the block is durable.
    pub(super) async fn write(
        &self,
        block: CheckedBlock,
        reason: Reason,
    ) -> Result<(), PutRefusal> {
        if reason != Reason::Repair && self.writes.capacity() <= QUEUE_MAX / 4 {
            return Err(PutRefusal::Busy);
        }
        let (done, outcome) = oneshot::channel();
        self.writes.try_send(Write { block, reason, done }).map_err(|_| PutRefusal::Busy)?;
        outcome.await.unwrap_or(Err(PutRefusal::Busy))
    }

    async fn commit(&self, group: Vec<Write>) {
        // Room is given out here, one write after another, so that no race can pass a limit.
        let mut added = BTreeSet::new();
        let mut accepted = Vec::new();
        for write in group {
            let address = write.block.address;
            let is_new = !self.store.contains(&address) && !added.contains(&address);
            if self.is_retiring() || is_new && self.room(write.reason) <= added.len() {
                let may_wait = write.reason != Reason::Repair && self.has_loans();
                let refusal = if may_wait { PutRefusal::Lent } else { PutRefusal::Full };
                let _ = write.done.send(Err(refusal));
                continue;
            }
            if is_new {
                added.insert(address);
                // Before repair can see the block.
                self.note_arrival(&address, write.reason);
            }
            accepted.push((write, is_new));
        }
        if accepted.is_empty() {
            return;
        }
        let blocks: Vec<_> = accepted.iter().map(|(write, _)| write.block.clone()).collect();
        let store = self.store.clone();
        let outcome = self.node.host.blocking(move || store.put(&blocks)).await;
        match &outcome {
            Ok(()) if !added.is_empty() => self.health.lock().wrote(),
            Err(StoreError::Io(error)) => self.health.lock().write_failed(error),
            _ => {}
        }
        self.metrics.commits.inc();
        for (Write { block, reason, done }, is_new) in accepted {
            let position = block.address.position();
            if outcome.is_ok() && is_new {
                self.metrics.written(reason).inc();
                // A hidden block is announced when it is shown.
                if !self.is_hidden(position) {
                    self.notify(Notice::Kept { position, reason });
                }
            }
            self.claims.lock().remove(&position);
            let _ = done.send(if outcome.is_ok() { Ok(()) } else { Err(PutRefusal::Full) });
        }
    }
}
