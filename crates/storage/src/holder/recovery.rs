//! Tries again what a disk's fault has turned off, so that a passing one needs no restart.
//! It also erases what a fault or a crash has left on the disk.

use std::{sync::Weak, time::Duration};

use tokio::time::{Instant, sleep};

use super::{CopyChange, Holder};

const PAUSE: Duration = Duration::from_secs(5);
/// A bad sector can hold the disk up for seconds, so tries that gain nothing get a tenth of its
/// time. They are never further apart than this.
const RELIST_PAUSE_MAX: Duration = Duration::from_secs(300);

/// Runs for as long as the holder lives.
pub async fn run(holder: Weak<Holder>) {
    let (mut relist_pause, mut relisted_at) = (Duration::ZERO, Instant::now());
    loop {
        sleep(PAUSE).await;
        let Some(holder) = holder.upgrade() else { return };
        if holder.store.unreadable() == 0 {
            relist_pause = Duration::ZERO;
        } else if relisted_at.elapsed() >= relist_pause {
            let began = Instant::now();
            let has_gained = holder.relist().await;
            relist_pause = if has_gained { Duration::ZERO } else { 10 * began.elapsed() };
            (relist_pause, relisted_at) = (relist_pause.min(RELIST_PAUSE_MAX), Instant::now());
        }
        holder.search_for_strays().await;
        holder.erase_strays().await;
        // A full holder is sent nothing that would show it.
        if holder.is_admitted_as_holder() && holder.health.lock().has_failed_write() {
            let store = holder.store.clone();
            if holder.node.host.blocking(move || store.try_write()).await.is_ok() {
                holder.health.lock().wrote();
            }
        }
    }
}

impl Holder {
    /// Searches for what a crash has left, until the next pause. That is half of the disk's time.
    async fn search_for_strays(&self) {
        let began = Instant::now();
        while self.store.is_unsearched() && began.elapsed() < PAUSE {
            let store = self.store.clone();
            self.node.host.blocking(move || store.search_for_strays()).await;
        }
    }

    async fn erase_strays(&self) {
        while self.store.has_strays() {
            let store = self.store.clone();
            if self.node.host.blocking(move || store.erase_strays()).await.is_err() {
                return;
            }
        }
    }

    /// Says whether any block is served again.
    async fn relist(&self) -> bool {
        let store = self.store.clone();
        let relist = move || store.probe().is_ok() && !store.relist_readable().is_empty();
        let has_gained = self.node.host.blocking(relist).await;
        if has_gained {
            self.notify(CopyChange::Relisted);
        }
        has_gained
    }
}
