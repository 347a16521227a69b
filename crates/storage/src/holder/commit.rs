//! Group commit: the writes that arrive during one flush share the next.
//!
//! Room is given out and reclaimed only here, one write after another, so no race can pass a limit.

use std::{collections::BTreeSet, sync::Weak};

use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::{
    errand::{Refusal, upload_kept_for},
    receipt::Stage,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{CopyChange, Holder, Space};
use crate::spares::{self, Spares};

/// Writes that may wait for the disk. Publishes may take three quarters of the places.
pub const QUEUE_MAX: usize = 1024;
const GROUP_MAX: usize = 128;

/// A block that waits for the disk.
pub struct Write {
    block: CheckedBlock,
    stage: Stage,
    space: Space,
    is_publish: bool,
    done: oneshot::Sender<Result<(), Refusal>>,
}

/// The changes of one commit.
#[derive(Default)]
struct Batch {
    added: BTreeSet<BlockAddress>,
    evicted: Vec<BlockAddress>,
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
    /// Returns once the block is durable, and also saved if `stage` is sealed.
    pub(super) async fn write(
        &self,
        block: CheckedBlock,
        stage: Stage,
        space: Space,
        is_publish: bool,
    ) -> Result<(), Refusal> {
        if is_publish && self.writes.capacity() <= QUEUE_MAX / 4 {
            return Err(Refusal::Busy);
        }
        let _job = self.writing.begin();
        let (done, outcome) = oneshot::channel();
        let write = Write { block: block.unstamped(), stage, space, is_publish, done };
        self.writes.try_send(write).map_err(|_| Refusal::Busy)?;
        outcome.await.unwrap_or(Err(Refusal::Busy))
    }

    async fn commit(&self, group: Vec<Write>) {
        let (mut batch, mut accepted) = (Batch::default(), Vec::new());
        self.unsaved.lock().begin_commit(self.store.room());
        for write in group {
            match self.make_room(&write, &mut batch) {
                Ok(()) => accepted.push(write),
                Err(refusal) => drop(write.done.send(Err(refusal))),
            }
        }
        let Batch { mut added, evicted } = batch;
        for write in accepted.extract_if(.., |it| evicted.contains(&it.block.address)) {
            let _ = write.done.send(Err(Refusal::Busy));
        }
        if accepted.is_empty() {
            return self.unsaved.lock().end_commit();
        }
        // Before the disk lists them, and after the plan, which must not evict what it adds.
        for Write { block, stage, .. } in
            accepted.iter().filter(|it| added.contains(&it.block.address))
        {
            match stage {
                Stage::Staged => self.unsaved.lock().mark(block.address, self.upload_due()),
                Stage::Sealed => {
                    let wait = self.wait_for_release();
                    self.randomizers.lock().note_saved(block.address.position(), None, wait);
                }
            }
        }
        self.metrics.commits.inc();
        self.metrics.reclaimed.inc_by(evicted.len() as u64);
        let blocks: Vec<_> = accepted.iter().map(|write| write.block.clone()).collect();
        let store = self.store.clone();
        let is_urgent = accepted.iter().any(|write| matches!(write.space, Space::Reserve));
        let spare = match Spares::of(self) {
            Some(spares) => spares.give_way(added.len(), is_urgent).await,
            None => Vec::new(),
        };
        let change = move || {
            spare.iter().for_each(|copy| store.remove_spare(copy.position));
            store.remove_all(&evicted)?;
            store.put(&blocks)
        };
        let outcome = self.node.host.blocking(change).await;
        self.unsaved.lock().end_commit();
        if outcome.is_err() || !added.is_empty() {
            self.note_write(&outcome);
        }
        for Write { block, stage, is_publish, done, .. } in accepted {
            let position = block.address.position();
            let is_new = added.remove(&block.address);
            if outcome.is_err() {
                if is_new {
                    self.unsaved.lock().clear(position);
                }
                let _ = done.send(Err(Refusal::Full));
                continue;
            }
            self.metrics.written(is_publish).inc_by(is_new.into());
            let is_kept = stage == Stage::Staged || self.vouch(position);
            if is_new && stage == Stage::Sealed {
                self.notify(CopyChange::Saved { position });
                if is_publish {
                    spares::note_new_block(self, position);
                } else {
                    spares::note_repaired_block(self, position);
                }
            }
            self.write_backs.lock().settle(position);
            let _ = done.send(is_kept.then_some(()).ok_or(Refusal::Busy));
        }
    }

    /// Adds a write to the plan, with the unsaved copies that must give way to it.
    fn make_room(&self, write: &Write, batch: &mut Batch) -> Result<(), Refusal> {
        let address = write.block.address;
        let mut unsaved = self.unsaved.lock();
        if self.is_retiring() {
            return Err(Refusal::Full);
        }
        if unsaved.is_leaving(address.position()) {
            return Err(Refusal::Busy);
        }
        // Nothing marks a copy that already exists.
        if self.store.contains(&address) || batch.added.contains(&address) {
            unsaved.renew(address, self.upload_due());
            return Ok(());
        }
        if !self.takes_writes() {
            return Err(Refusal::Full);
        }
        let needed = self.kept_empty(write.space) + batch.added.len() + 1;
        let lacking = needed.saturating_sub(self.store.room() + batch.evicted.len());
        let evicted = match write.space {
            // A saved block's copy comes before any upload, however recent.
            Space::Reserve if lacking == 1 => unsaved.evict_first(),
            _ => unsaved.evict(lacking, Instant::now()),
        };
        batch.evicted.extend(evicted.ok_or(Refusal::Full)?);
        batch.added.insert(address);
        Ok(())
    }

    /// When a copy that is uploaded now may first give way.
    pub(super) fn upload_due(&self) -> Instant {
        Instant::now() + upload_kept_for(self.node.directory.network().grace)
    }
}
