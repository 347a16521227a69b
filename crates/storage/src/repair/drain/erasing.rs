//! Erases a guard's blocks, each within two seconds of asking its three holders for proofs (C3).

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::CheckedBlock;
use shelf_net::roster::Member;
use shelf_store::StoreError;
use tokio::time::Instant;

use super::{Drainer, Standing};
use crate::repair::{ERASED_WITHIN, calls::PROOFS_MAX, each};

/// A block, and three holders that have proved it.
pub type HandedOver = (CheckedBlock, Vec<Member>);

impl Drainer {
    /// A slow disk, here or at a holder, gets smaller batches. What stays waits for the next pass.
    pub(super) async fn erase(&self, mut blocks: Vec<HandedOver>) -> Result<(), StoreError> {
        let mut batch_max = PROOFS_MAX;
        while !blocks.is_empty() && batch_max > 0 {
            let batch = &blocks[..batch_max.min(blocks.len())];
            let addresses = Vec::from_iter(batch.iter().map(|it| it.0.address));
            let copies = self.blocking(move |store| store.locate(&addresses)).await;
            let asked_at = Instant::now();
            if !self.are_proved(batch).await {
                break;
            }
            let is_fresh = move |_: &_| asked_at.elapsed() <= ERASED_WITHIN;
            let outcome = self.blocking(move |store| store.remove_located(&copies, is_fresh)).await;
            if !outcome.as_ref().is_ok_and(BTreeSet::is_empty) {
                self.holder.note_write(&outcome);
            }
            let gone = outcome?;
            if gone.len() < batch.len() {
                batch_max = batch.len() / 2;
            }
            blocks.retain(|it| !gone.contains(&it.0.address));
        }
        Ok(())
    }

    /// Whether the holders all prove these blocks again.
    async fn are_proved(&self, blocks: &[HandedOver]) -> bool {
        let mut requests = BTreeMap::<_, (&Member, Vec<_>)>::new();
        for (index, (block, holders)) in blocks.iter().enumerate() {
            for holder in holders {
                let request = requests.entry(holder.id()).or_insert((holder, Vec::new()));
                request.1.push((index, block.clone(), false));
            }
        }
        let replies = each(requests.into_values(), |(to, blocks)| self.exchange(to, blocks)).await;
        replies.iter().flat_map(|it| &it.1).all(|it| it.1 == Standing::Proved)
    }
}
