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

use shelf_format::CheckedBlock;
use shelf_net::{
    identity::ServerId,
    placement::{self, COPIES},
};
use tokio::time::Instant;

use crate::repair::{
    CALL_TIMEOUT, Repair,
    calls::{PROOFS_MAX, Possession, Prove, Which, proof},
    each,
    machine::{Event, Ranges, Surplus},
};

/// If a round of proofs takes longer, the provers that answered early are asked again.
const PROOFS_FRESH_FOR: Duration = Duration::from_secs(1);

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
            let audit = |(prover, blocks): (_, Vec<_>)| async move {
                (prover, self.audit(prover, &blocks).await, blocks)
            };
            let (mut proofs, mut useless) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
            let (asked_at, mut kept) = (Instant::now(), Vec::new());
            for (prover, proven, blocks) in each(by_prover, audit).await {
                let proven = blocks.into_iter().zip(proven).filter(|it| it.1).map(|it| it.0);
                kept.push((prover, Vec::from_iter(proven)));
            }
            // One prover's timeout is long enough for another to lose its disk.
            if asked_at.elapsed() > PROOFS_FRESH_FOR {
                let confirm =
                    |(prover, blocks)| async move { (prover, self.listed(prover, blocks).await) };
                kept = each(kept, confirm).await;
            }
            for (prover, blocks) in kept {
                useless.extend(blocks.is_empty().then_some(prover));
                blocks.iter().for_each(|block| *proofs.entry(block.address).or_default() += 1);
            }
            let mut gone: Vec<_> =
                proofs.into_iter().filter(|it| it.1 == COPIES).map(|it| it.0).collect();
            gone.retain(|it| self.holder.kept_for_key_until(it.position()).is_none());
            let answered_at = Instant::now();
            let remove = move |repair: &Self| {
                // A disk that hangs, or a long job, can keep this waiting for any time.
                let gone = if answered_at.elapsed() <= CALL_TIMEOUT { gone } else { Vec::new() };
                repair.store.remove_all(&gone).map(|()| gone)
            };
            let gone = self.work(remove).await;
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
