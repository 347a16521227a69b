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
use shelf_store::StoreError;
use tokio::time::{Instant, timeout};

use crate::repair::{
    Repair,
    calls::{PROOFS_MAX, Possession, Prove, Which, proof},
    each,
    machine::{Event, Ranges, Surplus},
};

/// A prover whose word is older than this is asked again, and has as long to answer.
const WORD_FRESH_FOR: Duration = Duration::from_secs(1);
/// One round can drop a prover that has gone silent, and the next renews the others' word.
const RENEWALS_MAX: usize = 2;
/// A copy goes only within this time of the oldest of its three words.
const ERASED_WITHIN: Duration = Duration::from_secs(2);

/// The blocks that one server has proved, and when it last said that it has them.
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
            let read = move |repair: &Self| -> Vec<_> {
                let read = |(at, provers)| Some((repair.store.get_at(at).ok()??, provers));
                batch.into_iter().filter_map(read).collect()
            };
            let blocks = self.work(read).await;
            let mut by_prover = BTreeMap::<_, Vec<_>>::new();
            for (block, provers) in &blocks {
                provers.iter().for_each(|it| by_prover.entry(*it).or_default().push(block.clone()));
            }
            let words = self.fresh_words(by_prover).await;
            let unproven = words.iter().filter(|word| word.blocks.is_empty());
            let useless = BTreeSet::from_iter(unproven.map(|word| word.prover));
            let gone = self.erase_proven(words).await;
            self.machine.lock().leaving.clear();
            // A disk that refuses has unlisted them all the same, so its retirement can end.
            let gone = gone.unwrap_or_default();
            self.metrics.surplus_removed.inc_by(gone.len() as u64);
            gone.iter().for_each(|it| self.returns.lock().note_removed(it.position()));
            emptied.extend(gone.iter().map(|it| placement::segment(roster.ring(), it.position())));
            if !useless.is_empty() {
                copies.retain(|(_, provers)| provers.iter().all(|it| !useless.contains(it)));
            }
        }
        emptied
    }

    /// Has each server prove its blocks. While one is slow, another may lose its disk, so those
    /// that answered early are asked again.
    async fn fresh_words(
        self: &Arc<Self>,
        blocks: BTreeMap<ServerId, Vec<CheckedBlock>>,
    ) -> Vec<Word> {
        let prove = |(prover, blocks): (_, Vec<_>)| async move {
            let asked_at = Instant::now();
            let proven = self.audit(prover, &blocks).await;
            // After a failed proof, the audit goes on for long after the good ones have come.
            let at = if proven.contains(&false) { asked_at } else { Instant::now() };
            let blocks = blocks.into_iter().zip(proven).filter(|it| it.1).map(|it| it.0).collect();
            Word { prover, blocks, at }
        };
        let renew = |word: Word| async move {
            if word.at.elapsed() <= WORD_FRESH_FOR {
                return word;
            }
            let listed = timeout(WORD_FRESH_FOR, self.listed(word.prover, word.blocks)).await;
            Word { prover: word.prover, blocks: listed.unwrap_or_default(), at: Instant::now() }
        };
        let mut words = each(blocks, prove).await;
        for _ in 0..RENEWALS_MAX {
            words = join_all(words.into_iter().map(renew)).await;
        }
        words
    }

    /// Erases the blocks for which three words are fresh when the disk's turn comes, and returns them.
    async fn erase_proven(&self, words: Vec<Word>) -> Result<Vec<BlockAddress>, StoreError> {
        let mut times = BTreeMap::<_, Vec<Instant>>::new();
        for word in words {
            for block in word.blocks {
                times.entry(block.address).or_default().push(word.at);
            }
        }
        times.retain(|address, _| self.holder.kept_for_key_until(address.position()).is_none());
        let store = self.store.clone();
        let erase = move || {
            let is_fresh = |at: &Instant| at.elapsed() <= ERASED_WITHIN;
            times.retain(|_, times| times.len() == COPIES && times.iter().all(is_fresh));
            let gone = Vec::from_iter(times.into_keys());
            store.remove_all(&gone).map(|()| gone)
        };
        // Not on the thread of repair's jobs, where a long survey could keep it waiting.
        self.node.host.blocking(erase).await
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
