//! A lying courier and its friends, who try to get a publisher a key for a file that they can destroy.
//!
//! They *park* a stripe: nine of its columns, one more than parity covers, get receipts from the
//! gang alone. Nothing here uses a key that is not the gang's own.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::Rng;
use shelf_format::{Block, BlockAddress, PARITY_COLUMNS, Stripe, StripeName};
use shelf_net::{
    errand::{Answer, Errand, Refusal, SecondSeal},
    identity::ServerId,
    parcel::Assembled,
    permit::Permit,
    placement::{self, COPIES, Placement},
    receipt::{Nonce, Receipt, Stage, StripeReceipts},
    roster::Member,
    wire,
};
use shelf_server::{
    Node,
    courier::Courier,
    holder::calls::{Confirm, Get},
};

use super::rogue::sign_for_everything;
use crate::{
    Cluster,
    cluster::{SimServer, addresses},
};

const PARKED_COLUMNS: usize = PARITY_COLUMNS + 1;
const PREPARED_STRIPES: usize = 4;
const CALL_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// B3000: the parked columns of each upload are kept by nobody.
    DropsUploads,
    /// B3000: only its friends keep them.
    ParksUploads,
    /// B3001: it offers randomizers that it has parked beforehand.
    OffersParkedStripes,
    /// The same, and its friends serve no parked block once sealing has begun.
    OffersAndWithholds,
}

pub struct Gang {
    trick: Trick,
    /// The courier comes first.
    members: Vec<SimServer>,
    /// Every server of the cluster.
    servers: Vec<SimServer>,
    /// Makes the courier's own calls to holders.
    node: Arc<Node>,
    loot: Mutex<Loot>,
}

#[derive(Default)]
struct Loot {
    /// For each parked stripe, the members who sign for each of its parked columns.
    parked: BTreeMap<StripeName, Signers>,
    /// What the friends serve.
    blocks: BTreeMap<BlockAddress, Block>,
    prepared: Vec<StripeName>,
}

type Signers = BTreeMap<BlockAddress, Vec<Member>>;

impl Trick {
    pub const ALL: [Self; 4] = [
        Self::DropsUploads,
        Self::ParksUploads,
        Self::OffersParkedStripes,
        Self::OffersAndWithholds,
    ];

    pub fn parks_uploads(self) -> bool {
        matches!(self, Self::DropsUploads | Self::ParksUploads)
    }
}

impl Gang {
    /// Has `courier` play `trick`, and restarts its `friends` as holders that sign for anything.
    pub fn start(
        cluster: &Cluster,
        trick: Trick,
        courier: &SimServer,
        friends: &[&SimServer],
    ) -> Arc<Self> {
        let (host, identity) = (courier.machine.host(), courier.identity.clone());
        let gang = Arc::new(Self {
            trick,
            members: [courier].iter().chain(friends).map(|it| (*it).clone()).collect(),
            servers: cluster.servers.clone(),
            node: Node::new(host, identity, courier.directory(), cluster.plan.limits),
            loot: Mutex::default(),
        });
        if !trick.parks_uploads() {
            gang.prepare(cluster);
        }
        friends.iter().for_each(|friend| gang.enlist(friend));
        let liar = gang.clone();
        let lie = move |honest, errand| liar.clone().lie(honest, errand).boxed();
        courier.set_courier_lie(Some(Arc::new(lie)));
        gang
    }

    /// The stripes that it has parked so far.
    pub fn parked(&self) -> Vec<StripeName> {
        self.loot.lock().parked.keys().copied().collect()
    }

    /// Throws away what the friends have kept, and makes every member honest again.
    pub fn destroy_loot(&self) {
        self.loot.lock().blocks.clear();
        self.members[0].set_courier_lie(None);
        self.members[1..].iter().for_each(SimServer::restart);
    }

    /// A friend never admits to `Holdings`, so honest holders take a parked block for an invented one.
    fn enlist(self: &Arc<Self>, friend: &SimServer) {
        let gang = self.clone();
        friend.restart_answering(|node, router| {
            sign_for_everything(node, router);
            router.route::<Get>(move |_, it: Get| {
                ready(gang.loot.lock().blocks.get(&it.address).cloned())
            });
        });
    }

    /// Stores stripes as a member with a pass could have had them stored.
    fn prepare(&self, cluster: &Cluster) {
        while self.loot.lock().prepared.len() < PREPARED_STRIPES {
            let stripe = Stripe::padded(&[], &cluster.world.rng().random());
            if let Some(signers) = self.signers_to_park(stripe.name()) {
                cluster.plant(&stripe);
                self.park(stripe.name(), signers);
                self.loot.lock().prepared.push(stripe.name());
            }
        }
    }

    async fn lie(self: Arc<Self>, honest: Arc<Courier>, errand: Errand) -> Answer {
        let parks_uploads = self.trick.parks_uploads();
        if let Errand::Seal { name, .. } = errand
            && self.trick == Trick::OffersAndWithholds
        {
            self.loot.lock().blocks.retain(|address, _| address.stripe != name);
        }
        match errand {
            Errand::Store { name, nonce, .. } | Errand::Assemble { name, nonce, .. }
                if parks_uploads =>
            {
                self.store(&honest, errand, name, nonce).await
            }
            Errand::Pick { .. } if !parks_uploads => {
                let prepared = &mut self.loot.lock().prepared;
                prepared.rotate_left(1);
                Ok(wire::encode(prepared).into())
            }
            Errand::Seal { name, nonce, permit } if self.parked().contains(&name) => {
                Ok(wire::encode(&self.receipts(name, nonce, Some(permit)).await?).into())
            }
            // It steers: only a member's second gets through.
            Errand::Second { server, name, nonce, .. } if self.parked().contains(&name) => {
                let member = self.member(&server).ok_or(Refusal::Unreachable)?;
                Ok(wire::encode(&SecondSeal::new(&member.identity, &name, &nonce)).into())
            }
            errand => honest.answer(errand).await,
        }
    }

    /// Taking the copies back off the disks stands for never having sent them.
    async fn store(
        &self,
        honest: &Courier,
        errand: Errand,
        name: StripeName,
        nonce: Nonce,
    ) -> Answer {
        let is_assembly = matches!(errand, Errand::Assemble { .. });
        let is_new = addresses(name).all(|at| self.holders_of(&at).is_empty());
        let answer = honest.answer(errand).await?;
        let lacks_parcels = is_assembly && matches!(wire::decode(&answer), Ok(Assembled::Lacks(_)));
        let may_park = !lacks_parcels && (is_new || self.parked().contains(&name));
        let Some(signers) = self.signers_to_park(name).filter(|_| may_park) else {
            return Ok(answer);
        };
        self.park(name, signers);
        let receipts = self.receipts(name, nonce, None).await?;
        match is_assembly {
            true => Ok(wire::encode(&Assembled::Stored(receipts)).into()),
            false => Ok(wire::encode(&receipts).into()),
        }
    }

    /// Receipts let eight columns do without a rightful holder, so the ninth needs a member there.
    fn signers_to_park(&self, stripe: StripeName) -> Option<Signers> {
        let roster = self.node.directory.current();
        let mut columns = Vec::new();
        for address in addresses(stripe) {
            let placement = Placement::deep(roster.ring(), address.position());
            let signers = placement.choose(|it| self.member(&it.id()).is_some());
            if signers.len() == COPIES {
                let is_rightful = placement.is_rightful(roster.ring(), signers[0]);
                columns.push((is_rightful, address, signers.into_iter().copied().collect()));
            }
        }
        columns.sort_by_key(|(is_rightful, ..)| !is_rightful);
        let columns = columns.get(..PARKED_COLUMNS).filter(|it| it[0].0)?;
        Some(columns.iter().cloned().map(|(_, address, signers)| (address, signers)).collect())
    }

    fn park(&self, stripe: StripeName, signers: Signers) {
        let mut loot = self.loot.lock();
        for address in signers.keys() {
            for holder in self.holders_of(address) {
                let block = holder.store().get(address).expect("the disk works");
                if let Some(block) = block.filter(|_| self.trick != Trick::DropsUploads) {
                    loot.blocks.insert(*address, block.into_inner());
                }
                holder.store().remove(address).expect("the disk works");
            }
        }
        loot.parked.insert(stripe, signers);
    }

    /// The gang's own receipts for the parked columns, and the rightful holders' for the others.
    async fn receipts(
        &self,
        stripe: StripeName,
        nonce: Nonce,
        seal: Option<Permit>,
    ) -> Result<StripeReceipts, Refusal> {
        let roster = self.node.directory.current();
        let parked = self.loot.lock().parked[&stripe].clone();
        let mut asked = Vec::new();
        for address in addresses(stripe) {
            let rightful = placement::holders(roster.ring(), address.position());
            let rightful = Vec::from_iter(rightful.into_iter().copied());
            for signer in parked.get(&address).unwrap_or(&rightful) {
                let receipt = self.receipt(*signer, Confirm { address, nonce, seal });
                asked.push(receipt.map(move |it| (address.column, it)));
            }
        }
        let mut receipts = StripeReceipts::default();
        for (column, receipt) in join_all(asked).await {
            receipts.add(column, receipt?);
        }
        Ok(receipts)
    }

    async fn receipt(&self, signer: Member, call: Confirm) -> Result<Receipt, Refusal> {
        let Some(member) = self.member(&signer.id()) else {
            let reply = self.node.peers.call(&signer.contact, &call, CALL_MAX).await;
            return reply.unwrap_or(Err(Refusal::Unreachable));
        };
        let stage = if call.seal.is_some() { Stage::Sealed } else { Stage::Staged };
        Ok(Receipt::sign(&member.identity, &call.address, &call.nonce, stage))
    }

    fn member(&self, id: &ServerId) -> Option<&SimServer> {
        self.members.iter().find(|it| it.id() == *id)
    }

    fn holders_of(&self, address: &BlockAddress) -> Vec<&SimServer> {
        self.servers.iter().filter(|it| it.store().contains(address)).collect()
    }
}
