//! The holder's answers to [`super::calls`].

use std::{future::ready, sync::Arc};

use shelf_format::{Block, BlockAddress, COLUMNS, CheckedBlock, StripeName};
use shelf_net::{identity::ServerId, receipt::Receipt, rpc::Router};

use super::{
    Holder, Touch,
    calls::{Claim, Confirm, Get, Has, OFFER_MAX, Offer, Put, PutRefusal, Reason, Spare, Spared},
};

/// Draws for each stripe wanted. Some fall on a hidden block or on one already drawn.
const DRAWS_PER_OFFER: usize = 8;
/// Positions searched in memory when the draws fail.
const SCAN_MAX: usize = 8192;

impl Holder {
    /// A guard learns nothing of hidden blocks, and is refused the calls that only couriers make.
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        let holder = self.clone();
        router.route::<Get>(move |peer, call| holder.clone().get(peer, call));
        let holder = self.clone();
        router.route::<Touch>(move |peer, call| holder.clone().touch(peer, call));
        let holder = self.clone();
        router.route::<Put>(move |peer, call| holder.clone().put(peer, call));
        let holder = self.clone();
        router.route::<Confirm>(move |peer, call| holder.clone().confirm(peer, call));
        let holder = self.clone();
        router.route::<Has>(move |peer, call: Has| ready(holder.has(&peer, &call.address)));
        let holder = self.clone();
        router.route::<Offer>(move |peer, call| holder.clone().offer(peer, call));
        let holder = self.clone();
        router.route::<Claim>(move |peer, call: Claim| ready(holder.claim(&peer, &call.address)));
        let holder = self.clone();
        router.route::<Spare>(move |peer, call| ready(holder.spare(&peer, &call)));
    }

    fn spare(&self, peer: &ServerId, Spare(positions): &Spare) -> Spared {
        let room = if self.is_other_guard(peer) { COLUMNS } else { self.room(Reason::Stage) };
        let held = positions.iter().take(COLUMNS).map(|it| self.owns_up_to(peer, *it));
        Spared {
            slots: room.min(COLUMNS) as u8,
            has_loans: room < COLUMNS && self.has_loans(),
            held: held.collect(),
        }
    }

    fn has(&self, peer: &ServerId, address: &BlockAddress) -> bool {
        self.owns_up_to(peer, address.position())
    }

    async fn get(self: Arc<Self>, peer: ServerId, Get { address }: Get) -> Option<Block> {
        self.has(&peer, &address).then_some(())?;
        let block = self.read(address).await?;
        self.metrics.served.inc();
        Some(block.into_inner())
    }

    async fn put(
        self: Arc<Self>,
        peer: ServerId,
        Put { block, reason, nonce }: Put,
    ) -> Result<Receipt, PutRefusal> {
        if reason != Reason::Repair && self.is_other_guard(&peer) {
            return Err(PutRefusal::Misplaced);
        }
        let address = block.address;
        self.keep(block.check().map_err(|_| PutRefusal::BadBlock)?, reason).await?;
        self.seal(&address, reason.sealing());
        Ok(Receipt::sign(&self.node.identity, &address, &nonce))
    }

    async fn confirm(
        self: Arc<Self>,
        peer: ServerId,
        Confirm { address, nonce, sealing }: Confirm,
    ) -> Option<Receipt> {
        if self.is_other_guard(&peer) {
            return None;
        }
        self.read(address).await?;
        self.seal(&address, sealing);
        (!self.is_retiring()).then(|| Receipt::sign(&self.node.identity, &address, &nonce))
    }

    /// Fresh stripes first, then a uniform choice, so that no stripe is reused for being popular.
    async fn offer(
        self: Arc<Self>,
        peer: ServerId,
        Offer { count, fresh }: Offer,
    ) -> Vec<(StripeName, bool)> {
        if self.is_other_guard(&peer) {
            return Vec::new();
        }
        let count = usize::from(count.min(OFFER_MAX));
        let fresh = self.lease_fresh(if fresh { count } else { 0 });
        let mut offers: Vec<_> = fresh.into_iter().map(|stripe| (stripe, true)).collect();
        let (host, mut rng) = (self.node.host.clone(), self.node.host.rng());
        let draw = move || {
            let draws = std::iter::repeat_with(|| self.store.random_position(&mut rng));
            let draws: Vec<u64> = draws.take(count * DRAWS_PER_OFFER).flatten().collect();
            // During a large publish on a young network, nearly every draw is hidden.
            let neighbours = draws.first().into_iter().flat_map(|start| {
                let after = self.store.positions_after(*start.., SCAN_MAX);
                let wrapped = self.store.positions_after(..*start, SCAN_MAX - after.len());
                after.into_iter().chain(wrapped)
            });
            let shown = draws.iter().copied().chain(neighbours).filter(|at| !self.is_hidden(*at));
            for position in shown.take(count * DRAWS_PER_OFFER) {
                if offers.len() == count {
                    break;
                }
                if let Ok(Some(BlockAddress { stripe, .. })) = self.store.address_at(position)
                    && offers.iter().all(|(offered, _)| *offered != stripe)
                {
                    offers.push((stripe, false));
                }
            }
            offers
        };
        host.blocking(draw).await
    }

    async fn read(&self, address: BlockAddress) -> Option<CheckedBlock> {
        if !self.store.contains(&address) {
            return None;
        }
        let store = self.store.clone();
        let read = self.node.host.blocking(move || store.get(&address)).await;
        read.inspect_err(|_| self.take_stock()).ok()?
    }
}
