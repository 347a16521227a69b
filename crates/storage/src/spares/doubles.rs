//! Moves a spare copy on if its keeper has come to save the block too, where it adds nothing (B3802).

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use shelf_net::placement;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use super::Spares;

/// A stand-in for a silent or full holder gives the block up again, most often within this time.
const STAND_IN_FOR: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Doubles {
    /// Since when the disk has had both, by position. The disk bounds them, and a start finds them again.
    since: Mutex<BTreeMap<u64, Instant>>,
    has_more: Notify,
}

impl Spares {
    /// Call it when a block or a spare copy at `position` is newly listed.
    pub(super) fn note_if_double(&self, position: u64) {
        if self.is_double(position) {
            self.doubles.since.lock().entry(position).or_insert_with(Instant::now);
            self.doubles.has_more.notify_one();
        }
    }

    pub(super) async fn move_doubles(&self) {
        let Doubles { since, has_more } = &self.doubles;
        loop {
            if since.lock().is_empty() {
                has_more.notified().await;
            } else {
                let _ = timeout(LOOK_EVERY, has_more.notified()).await;
            }
            // Without the silent holders, a stand-in would seem to be rightful.
            let ring = self.node.directory.current().ring().of_admitted();
            let is_lasting = |position: &u64, since: &mut Instant| {
                since.elapsed() >= STAND_IN_FOR
                    || placement::is_holder(&ring, *position, &self.node.id)
            };
            let lasting = Vec::from_iter(since.lock().extract_if(.., is_lasting));
            for (position, _) in lasting {
                self.move_double(position).await;
            }
        }
    }

    /// If nobody has room, the copy stays until it ends.
    async fn move_double(&self, position: u64) -> Option<()> {
        let claim =
            self.keeping.ledger.lock().newest(position).filter(|_| self.is_double(position))?;
        let block = self.on_disk(move |store| store.get_spare(position)).await?;
        // Just after a start of the whole fleet, keepers take nothing yet.
        self.until_most_keepers_answer().await;
        self.hand_on((claim.due, block)).await.then_some(())?;
        self.discard(position).await;
        Some(())
    }

    fn is_double(&self, position: u64) -> bool {
        self.store.has_spare(position) && self.store.contains_at(position)
    }
}
