//! Removes a copy once three other servers have proved that they hold the block (R6).
//!
//! Servers with different rosters could each think the other rightful. So a server first marks
//! the block as leaving, and proves nothing that it has marked. Whoever marks last then has three
//! proofs from servers that still hold the block and have not marked it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::{
    identity::ServerId,
    placement::{self, COPIES},
};
use shelf_store::{Located, StoreError};
use tokio::time::{Instant, timeout};

use crate::repair::{
    ERASED_WITHIN, Repair,
    calls::{PROOFS_MAX, Possession, Prove, Which, proof},
    each,
    machine::{Event, Ranges, Surplus},
};

/// A prover whose word is older than this is asked again, and has as long to answer.
const WORD_FRESH_FOR: Duration = Duration::from_secs(1);
/// One round can drop a prover that has gone silent, and the next renews the others' word.
const RENEWALS_MAX: usize = 2;

/// The blocks that one server has proved, and when it was last asked whether it has them.
/// The time of its answer would not do, since that may have waited long to be read.
struct Word {
    prover: ServerId,
    blocks: Vec<CheckedBlock>,
    at: Instant,
}

impl Repair {
    /// Returns the segments in which copies went.
    pub(super) async fn remove_surplus(self: &Arc<Self>, surplus: Vec<Surplus>) -> Ranges {
        let copies = surplus.iter().flat_map(|it| it.positions.iter().map(|at| (*at, it.provers)));
        let mut copies: Vec<_> = copies.collect();
        let (roster, mut emptied) = (self.node.directory.current(), Ranges::new());
        while !copies.is_empty() {
            let batch = copies.split_off(copies.len().saturating_sub(PROOFS_MAX));
            self.machine.lock().leaving.extend(batch.iter().map(|(position, _)| *position));
            let read = move |repair: &Self| {
                let read = |(at, provers)| Some((repair.store.get_at(at).ok()??, provers));
                let blocks = Vec::from_iter(batch.into_iter().filter_map(read));
                let addresses = Vec::from_iter(blocks.iter().map(|it| it.0.address));
                (blocks, repair.store.locate(&addresses))
            };
            let (blocks, located) = self.work(read).await;
            let mut by_prover = BTreeMap::<_, Vec<_>>::new();
            for (block, provers) in &blocks {
                provers.iter().for_each(|it| by_prover.entry(*it).or_default().push(block.clone()));
            }
            let words = each(by_prover, |(prover, blocks)| self.word_of(prover, blocks)).await;
            let words = self.renew(words).await;
            let unproven = words.iter().filter(|word| word.blocks.is_empty());
            let useless = BTreeSet::from_iter(unproven.map(|word| word.prover));
            let gone = self.erase_all_proven(words, located).await;
            self.machine.lock().leaving.clear();
            self.metrics.surplus_removed.inc_by(gone.len() as u64);
            gone.iter().for_each(|it| self.returns.lock().note_removed(it.position()));
            emptied.extend(gone.iter().map(|it| placement::segment(roster.ring(), it.position())));
            if !useless.is_empty() {
                copies.retain(|(_, provers)| provers.iter().all(|it| !useless.contains(it)));
            }
        }
        emptied
    }

    async fn word_of(self: &Arc<Self>, prover: ServerId, blocks: Vec<CheckedBlock>) -> Word {
        let at = Instant::now();
        let proven = self.audit(prover, &blocks).await;
        let blocks = blocks.into_iter().zip(proven).filter(|it| it.1).map(|it| it.0).collect();
        Word { prover, blocks, at }
    }

    /// Asks again for each word that is getting old. While one server is slow, another may lose its disk.
    async fn renew(&self, mut words: Vec<Word>) -> Vec<Word> {
        let renew = |word: Word| async move {
            if word.at.elapsed() <= WORD_FRESH_FOR {
                return word;
            }
            let at = Instant::now();
            let listed = timeout(WORD_FRESH_FOR, self.listed(word.prover, word.blocks)).await;
            Word { prover: word.prover, blocks: listed.unwrap_or_default(), at }
        };
        for _ in 0..RENEWALS_MAX {
            words = join_all(words.into_iter().map(renew)).await;
        }
        words
    }

    /// Returns the blocks that went. A slow disk erases only some before the words are stale, so they
    /// are renewed for as long as it gets on.
    async fn erase_all_proven(
        &self,
        mut words: Vec<Word>,
        copies: Vec<Located>,
    ) -> Vec<BlockAddress> {
        let mut all_gone = Vec::new();
        // A disk that refuses has unlisted them all the same, so its retirement can end.
        while let Ok(gone) = self.erase_proven(&words, copies.clone()).await
            && !gone.is_empty()
        {
            for word in &mut words {
                word.blocks.retain(|it| !gone.contains(&it.address));
            }
            all_gone.extend(gone);
            words = self.renew(words).await;
        }
        all_gone
    }

    /// Erases the blocks for which three words are fresh at the moment of the write, and returns them.
    async fn erase_proven(
        &self,
        words: &[Word],
        copies: Vec<Located>,
    ) -> Result<BTreeSet<BlockAddress>, StoreError> {
        let mut times = BTreeMap::<_, Vec<Instant>>::new();
        for word in words {
            for block in &word.blocks {
                times.entry(block.address).or_default().push(word.at);
            }
        }
        times.retain(|address, times| {
            times.len() == COPIES && self.holder.kept_for_key_until(address.position()).is_none()
        });
        if times.is_empty() {
            return Ok(BTreeSet::new());
        }
        let is_fresh = move |address: &BlockAddress| {
            times.get(address).is_some_and(|it| it.iter().all(|at| at.elapsed() <= ERASED_WITHIN))
        };
        let store = self.store.clone();
        // Not on the thread of repair's jobs, where a long survey could keep it waiting.
        self.node.host.blocking(move || store.remove_located(&copies, is_fresh)).await
    }

    /// Says which of `blocks` the peer proves, and reports it if it goes on listing one that it does not.
    ///
    /// An honest server stops listing a block that it fails to read, or is about to remove.
    pub(super) async fn audit(
        self: &Arc<Self>,
        peer: ServerId,
        blocks: &[CheckedBlock],
    ) -> Vec<bool> {
        let proven = self.proven(peer, blocks).await.unwrap_or_else(|| vec![false; blocks.len()]);
        let mut unproven: Vec<_> =
            blocks.iter().zip(&proven).filter(|it| !it.1).map(|it| it.0.clone()).collect();
        // The block may come or go between two calls, so only a second failure counts.
        unproven = self.listed(peer, unproven).await;
        unproven = self.send_twins(peer, unproven).await;
        if !unproven.is_empty() {
            let again = self.proven(peer, &unproven).await;
            let failure = if again.is_some() { Event::Cheated(peer) } else { Event::Stalled(peer) };
            let mut again = again.into_iter().flatten();
            unproven.retain(|_| again.next() != Some(true));
            if !self.listed(peer, unproven).await.is_empty() {
                log::warn!(
                    "a server lists blocks that it cannot prove; its copies will be replaced"
                );
                self.metrics.failed_audits.inc();
                self.handle(failure);
            }
        }
        proven
    }

    /// `None` if the peer does not answer.
    async fn proven(&self, peer: ServerId, blocks: &[CheckedBlock]) -> Option<Vec<bool>> {
        let (addresses, nonce) =
            (blocks.iter().map(|it| it.address).collect(), self.node.host.random());
        let mut proofs = self.call(peer, &Prove { addresses, nonce }).await?.into_iter();
        let is_proven = |block| proofs.next() == Some(Some(proof(block, &peer, &nonce)));
        Some(blocks.iter().map(is_proven).collect())
    }

    async fn listed(&self, peer: ServerId, mut blocks: Vec<CheckedBlock>) -> Vec<CheckedBlock> {
        if !blocks.is_empty() {
            let call = Which(blocks.iter().map(|it| it.address.position()).collect());
            let mut said = self.call(peer, &call).await.into_iter().flat_map(|(_, said)| said);
            blocks.retain(|_| said.next() == Some(Possession::Holds));
        }
        blocks
    }
}
