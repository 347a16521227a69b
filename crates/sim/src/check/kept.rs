//! P7: a copy of a saved block leaves a sound disk only when three other servers hold it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shelf_format::StripeName;
use shelf_net::identity::ServerId;
use shelf_server::repair::calls::Prove;

use super::Verdict;
use crate::{Cluster, Packet, cluster::addresses, world::MachineId};

/// How long after its proofs a surplus copy may go, on the slowest disk of any scenario.
const REMOVAL_TIME: Duration = Duration::from_secs(30);

/// A block's ring position, the server that asked for its proof, and the one that was asked.
type Question = (u64, MachineId, MachineId);

#[derive(Default)]
pub struct Watch {
    /// Who held each saved block at the last look, by ring position.
    holders: BTreeMap<u64, BTreeSet<MachineId>>,
    /// Since the last look.
    asked: Vec<Question>,
    /// Recent questions to servers that had the block, and when.
    proofs: BTreeMap<Question, Duration>,
}

impl Watch {
    pub fn add(&mut self, stripe: StripeName) {
        addresses(stripe).for_each(|it| _ = self.holders.entry(it.position()).or_default());
    }

    pub fn see(&mut self, packet: &Packet) {
        let addresses = packet.calls::<Prove>().flat_map(|call| call.addresses);
        self.asked.extend(addresses.map(|it| (it.position(), packet.from, packet.to)));
    }

    /// The holders that `asker` has lately asked to prove a block, and when.
    pub fn provers(
        &self,
        position: u64,
        asker: MachineId,
    ) -> impl Iterator<Item = (MachineId, Duration)> {
        let questions = (position, asker, MachineId(0))..=(position, asker, MachineId(usize::MAX));
        self.proofs.range(questions).map(|((.., prover), at)| (*prover, *at))
    }

    /// A server whose disk was `harmed` may lose blocks unasked. Its lost copy still counts for a
    /// server that it had just given a proof, which is all that R6 asks.
    /// Servers that are down count: nobody may lean on their copies, but they are not evicted.
    pub fn look(&mut self, cluster: &Cluster, harmed: &BTreeSet<ServerId>) -> Verdict {
        let stores: BTreeMap<_, _> =
            cluster.servers.iter().map(|server| (server.machine.id(), server.store())).collect();
        let harmed: BTreeSet<_> = harmed.iter().map(|id| cluster.server(id).machine.id()).collect();
        let (now, mut verdict) = (cluster.world.elapsed(), Ok(()));
        for question @ (position, _, prover) in self.asked.drain(..) {
            let held = self.holders.get(&position).is_some_and(|it| it.contains(&prover));
            if held || stores.get(&prover).is_some_and(|store| store.contains_at(position)) {
                self.proofs.insert(question, now);
            }
        }
        self.proofs.retain(|_, at| now - *at <= REMOVAL_TIME);
        for (position, held) in &mut self.holders {
            let holders = stores.iter().filter(|(_, store)| store.contains_at(*position));
            let before = std::mem::replace(held, holders.map(|(id, _)| *id).collect());
            // A new copy may have come after the drop, unless it was asked for a proof.
            let was_asked = |id: &MachineId| {
                stores.keys().any(|by| self.proofs.contains_key(&(*position, *by, *id)))
            };
            let kept = held.iter().filter(|id| before.contains(id) || was_asked(id)).count();
            for dropper in before.difference(held).filter(|id| !harmed.contains(id)) {
                let proved = |id: &&_| self.proofs.contains_key(&(*position, *dropper, **id));
                let copies = kept + harmed.difference(held).filter(proved).count();
                if copies < 3 {
                    let index = dropper.0;
                    verdict =
                        Err(format!("server {index} dropped a block that has {copies} copies"));
                }
            }
        }
        verdict
    }
}
