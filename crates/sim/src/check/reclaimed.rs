//! R17: a copy that a final receipt vouches for never gives way, and all other uploads do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_net::{
    identity::ServerId,
    placement::COPIES,
    receipt::{Stage, StripeReceipts},
    wire,
};
use shelf_store::Store;
use tokio::time::Instant;

use super::{Verdict, kept};
use crate::{Cluster, cluster::addresses};

/// A full network's last slots lie with too few holders to be used.
const UNUSABLE_STRIPES: usize = 3;
/// A proof that was given just before its server was harmed may still be on its way.
const PROOF_TIME: Duration = Duration::from_secs(2);

/// Follows every copy for which a courier has passed on a sealed receipt.
#[derive(Default)]
pub struct Watch {
    /// Who has ever signed for each block.
    signers: BTreeMap<BlockAddress, BTreeSet<ServerId>>,
    /// The servers on whose proofs a signer has dropped each block, and when they gave them.
    heirs: BTreeMap<BlockAddress, BTreeMap<ServerId, Duration>>,
    /// The signers who still had the block at the last look, and everyone who had it then.
    watched: BTreeMap<BlockAddress, (BTreeSet<ServerId>, BTreeSet<ServerId>)>,
    /// When a harmed server was first seen without a block that it had.
    harmed_copies: BTreeMap<(BlockAddress, ServerId), Instant>,
    /// Every stripe that a client has asked to seal, even in vain.
    sealed: BTreeSet<StripeName>,
}

impl Watch {
    /// The servers that have signed a sealed receipt for this block.
    pub fn signers(&self, address: &BlockAddress) -> impl Iterator<Item = ServerId> + use<'_> {
        self.signers.get(address).into_iter().flatten().copied()
    }

    /// The stripes of which three servers have signed for every block.
    pub fn saved(&self) -> impl Iterator<Item = StripeName> {
        let is_signed = |address| self.signers(&address).count() >= COPIES;
        self.sealed.iter().copied().filter(move |it| addresses(*it).all(is_signed))
    }

    /// The servers on whose proofs a signer has dropped this block, and when they gave them.
    pub fn heirs(
        &self,
        address: &BlockAddress,
    ) -> impl Iterator<Item = (&ServerId, &Duration)> + use<'_> {
        self.heirs.get(address).into_iter().flatten()
    }

    /// A signer may lose its copy only if its own disk was `harmed`, or three others have one.
    pub fn look(
        &mut self,
        cluster: &Cluster,
        harmed: &BTreeSet<ServerId>,
        copies: &kept::Watch,
    ) -> Verdict {
        self.note_seals(cluster);
        let stores: Vec<_> = cluster.servers.iter().map(|it| (it.id(), it.store())).collect();
        let mut verdict = Ok(());
        self.harmed_copies.retain(|_, at| at.elapsed() < PROOF_TIME);
        for (address, (signers, had)) in &mut self.watched {
            let has = holders(&stores, address.position());
            // Whether a surplus copy went on good proofs is for `kept` to judge.
            let mut others: BTreeSet<_> = had.union(&has).copied().collect();
            for id in harmed.iter().filter(|id| !has.contains(id)) {
                if had.contains(id) {
                    self.harmed_copies.insert((*address, *id), Instant::now());
                }
                others.extend(self.harmed_copies.contains_key(&(*address, *id)).then_some(id));
            }
            for gone in signers.extract_if(.., |signer| !has.contains(signer)) {
                if harmed.contains(&gone) {
                    continue;
                }
                let asker = cluster.server(&gone).machine.id();
                for (prover, at) in copies.provers(address.position(), asker) {
                    let heirs = cluster.servers.iter().filter(|it| it.machine.id() == prover);
                    self.heirs.entry(*address).or_default().extend(heirs.map(|it| (it.id(), at)));
                }
                if others.iter().filter(|it| **it != gone).count() < COPIES {
                    let index = cluster.server(&gone).machine.id().0;
                    verdict = Err(format!("server {index} reclaimed a copy that it had sealed"));
                }
            }
            *had = has;
        }
        verdict
    }

    /// For when a small publish has been refused, two grace periods after the last other one ended.
    /// A server that was `restarted` has rightly made its uploads permanent.
    pub fn check_full(&mut self, cluster: &Cluster, restarted: &BTreeSet<ServerId>) -> Verdict {
        self.note_seals(cluster);
        let census = cluster.census();
        let is_remains =
            |it: &StripeName| !self.sealed.contains(it) && !cluster.seed_stripes.contains(it);
        let remains = census.stripes().into_iter().filter(is_remains).flat_map(addresses);
        // Repair spreads the copies of a restarted server.
        let is_unsaved = |at: &BlockAddress| census.holders(at).all(|it| !restarted.contains(&it));
        let copies: usize = remains.filter(is_unsaved).map(|at| census.holders(&at).count()).sum();
        if copies > UNUSABLE_STRIPES * COLUMNS * COPIES {
            return Err(format!("the network is full, with {copies} copies that nobody sealed"));
        }
        Ok(())
    }

    fn note_seals(&mut self, cluster: &Cluster) {
        for (name, nonce, answer) in cluster.servers.iter().flat_map(|it| it.take_seals()) {
            self.sealed.insert(name);
            let Some(Ok(receipts)) = answer.map(|it| wire::decode::<StripeReceipts>(&it)) else {
                continue;
            };
            for address in addresses(name) {
                let ids = cluster.servers.iter().map(|it| it.id());
                for signer in ids.filter(|id| receipts.has(id, &address, &nonce, Stage::Sealed)) {
                    self.signers.entry(address).or_default().insert(signer);
                    self.watched.entry(address).or_default().0.insert(signer);
                }
            }
        }
    }
}

fn holders(stores: &[(ServerId, Arc<Store>)], position: u64) -> BTreeSet<ServerId> {
    stores.iter().filter(|(_, store)| store.contains_at(position)).map(|(id, _)| *id).collect()
}
