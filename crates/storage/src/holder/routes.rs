//! The holder's answers to [`super::calls`].

use std::{future::ready, sync::Arc};

use shelf_format::{BLOCK_BYTES, Block, BlockAddress, COLUMNS, CheckedBlock, StripeName};
use shelf_net::{
    errand::Refusal,
    host::FIRST_WINDOW_BYTES,
    identity::ServerId,
    permit::{Action, Permit},
    receipt::{Receipt, Stage},
    room::{SignedSlots, Slots},
    rpc::{Busy, Router},
};
use shelf_node::displaced;
use tokio::time::Instant;

use super::{
    Holder, Space,
    calls::{
        Abandon, AskToWriteBack, Confirm, FreeRoom, Get, HOLDINGS_MAX, Has, Held, Holdings,
        MimicGet, OpenWindow, PickRandomizers, Put, RANDOMIZERS_MAX, Reason, ReserveRoom,
        SignedFreeRoom,
    },
    shares::DiskWork,
};
use crate::spares::Spares;

/// Room is told to this many significant bits, so that it seldom shows a single publish.
const ROOM_BITS: u32 = 7;

impl Holder {
    /// Adds the holder's calls. The door keeps guards away from them (R10).
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        let holder = self.clone();
        router.route_unless_busy::<Get, _>(move |peer, call| holder.clone().get(peer, call));
        let holder = self.clone();
        router.route_unless_busy::<MimicGet, _>(move |peer, call| {
            holder.clone().mimic_get(peer, call)
        });
        let holder = self.clone();
        router.route::<OpenWindow>(move |_, OpenWindow| ready(holder.padding()));
        let holder = self.clone();
        router.route::<Put>(move |peer, call| holder.clone().put(peer, call));
        let holder = self.clone();
        router.route::<Confirm>(move |peer, call| holder.clone().confirm(peer, call));
        let holder = self.clone();
        router.route::<Has>(move |peer, call| holder.clone().has(peer, call));
        let holder = self.clone();
        router.route::<Holdings>(move |_, call| ready(holder.holdings(call)));
        displaced::route(self.node.clone(), self.store.clone(), router);
        let holder = self.clone();
        router.route::<PickRandomizers>(move |peer, call| {
            holder.clone().pick_randomizers(peer, call)
        });
        let holder = self.clone();
        router
            .route::<AskToWriteBack>(move |peer, call| ready(holder.allow_write_back(peer, call)));
        let holder = self.clone();
        router.route::<FreeRoom>(move |_, FreeRoom| ready(holder.free_room()));
        let holder = self.clone();
        router.route::<SignedFreeRoom>(move |_, call| ready(holder.signed_free_room(call)));
        let holder = self.clone();
        router.route::<ReserveRoom>(move |_, call| ready(holder.reserve_room(call)));
        let holder = self.clone();
        router.route::<Abandon>(move |_, call| {
            holder.abandon(call);
            ready(())
        });
    }

    fn padding(&self) -> Vec<u8> {
        let is_free = self.node.throttle.has_room_for(FIRST_WINDOW_BYTES);
        vec![0; if is_free { BLOCK_BYTES } else { 0 }]
    }

    async fn get(
        self: Arc<Self>,
        peer: ServerId,
        Get { address }: Get,
    ) -> Result<Option<Block>, Busy> {
        let sheltered = self.sheltered(&address);
        let is_sent =
            peer != self.node.id && (self.store.contains(&address) || sheltered.is_some());
        let place = is_sent.then(|| self.node.throttle.join_read_line(peer)).transpose()?;
        let Some(block) = self.read(peer, DiskWork::Read, address).await.or(sheltered) else {
            return Ok(None);
        };
        if let Some(place) = place.flatten() {
            place.turn().await;
        }
        self.metrics.served.inc();
        Ok(Some(block.into_inner()))
    }

    async fn mimic_get(
        self: Arc<Self>,
        peer: ServerId,
        MimicGet { address }: MimicGet,
    ) -> Result<Held, Busy> {
        let sheltered = self.sheltered(&address).map_or(Held::No, |_| Held::Unsaved);
        let held = self.clone().has(peer, Has { address }).await.max(sheltered);
        if held != Held::No && peer != self.node.id {
            self.node.throttle.mimic_read_line(peer).await?;
        }
        Ok(held)
    }

    fn sheltered(&self, address: &BlockAddress) -> Option<CheckedBlock> {
        Spares::of(self)?.sheltered(address)
    }

    fn note_sealed(&self, position: u64) {
        self.sealed.lock().insert(position, Instant::now());
    }

    /// Takes as long as a [`Get`], less the disk's own time: a courier asks this in its place
    /// when it has the block cached (R10).
    async fn has(self: Arc<Self>, peer: ServerId, Has { address }: Has) -> Held {
        if !self.store.contains(&address) {
            return Held::No;
        }
        let _turn = self.shares.turn(peer, DiskWork::Read).await;
        self.node.host.blocking_turn().await;
        self.metrics.touched.inc();
        // A resumed publish asks about its uploads, which should then not give way to its next ones.
        let mut unsaved = self.unsaved.lock();
        unsaved.renew(address, self.upload_due());
        if unsaved.contains(address.position()) { Held::Unsaved } else { Held::Saved }
    }

    fn holdings(&self, Holdings(addresses): Holdings) -> Vec<Held> {
        let held = |position| match self.store.contains_at(position) {
            false => Held::No,
            true if self.is_unsaved(position) => Held::Unsaved,
            true => Held::Saved,
        };
        addresses.iter().take(HOLDINGS_MAX).map(BlockAddress::position).map(held).collect()
    }

    async fn put(self: Arc<Self>, peer: ServerId, call: Put) -> Result<Receipt, Refusal> {
        let Put { block, reason, nonce } = call;
        self.writing.check_pace()?;
        let _turn = self.shares.turn(peer, DiskWork::Write).await;
        let block = block.check().map_err(|_| Refusal::Malformed)?;
        let address = block.address;
        let kept = self.keep_sent(block, &reason, &nonce).await;
        kept.inspect_err(|_| _ = self.metrics.refused.inc())?;
        if matches!(reason, Reason::Seal(_) | Reason::Vouched(..)) {
            self.note_sealed(address.position());
        }
        Ok(Receipt::sign(&self.node.identity, &address, &nonce, reason.stage()))
    }

    async fn confirm(self: Arc<Self>, peer: ServerId, call: Confirm) -> Result<Receipt, Refusal> {
        let Confirm { address, nonce, seal } = call;
        if let Some(permit) = seal {
            self.check(permit, Action::Seal(&address.stripe, &nonce))?;
        }
        // Nobody may count on a copy that is about to leave.
        if self.is_retiring() {
            return Err(Refusal::Full);
        }
        if !self.store.contains(&address) {
            // That answer asks for the block, which a slow disk could not take in time.
            self.writing.check_pace()?;
            return Err(Refusal::NotFound);
        }
        self.confirming.check_pace()?;
        let _job = self.confirming.begin();
        self.read(peer, DiskWork::Confirm, address).await.ok_or(Refusal::NotFound)?;
        if seal.is_none() {
            self.unsaved.lock().renew(address, self.upload_due());
            return Ok(Receipt::sign(&self.node.identity, &address, &nonce, Stage::Staged));
        }
        self.vouch(address.position()).then_some(()).ok_or(Refusal::NotFound)?;
        self.note_sealed(address.position());
        self.randomizers.lock().note_use(&address.stripe);
        Ok(Receipt::sign(&self.node.identity, &address, &nonce, Stage::Sealed))
    }

    async fn pick_randomizers(
        self: Arc<Self>,
        peer: ServerId,
        call: PickRandomizers,
    ) -> Vec<(StripeName, bool)> {
        let _turn = self.shares.turn(peer, DiskWork::Pick).await;
        if self.check(call.permit, Action::Pick).is_err() {
            return Vec::new();
        }
        let (host, count) = (self.node.host.clone(), call.count.min(RANDOMIZERS_MAX).into());
        let rng = host.rng();
        host.blocking(move || self.choose_randomizers(count, rng)).await
    }

    fn allow_write_back(&self, peer: ServerId, AskToWriteBack { address }: AskToWriteBack) -> bool {
        let position = address.position();
        !self.store.contains_at(position)
            && self.room(Space::Open) > 0
            && self.check_placed(position).is_ok()
            && self.write_backs.lock().grant(peer, position)
    }

    /// Its room for publishes.
    pub fn free_room(&self) -> Slots {
        if !self.takes_writes() {
            return Slots::CLOSED;
        }
        let round = |slots: usize| {
            let dropped = (usize::BITS - slots.leading_zeros()).saturating_sub(ROOM_BITS);
            (slots >> dropped << dropped) as u64
        };
        let usable = self.room(Space::Publish);
        let free = usable.saturating_sub(self.unsaved.lock().under_way(Instant::now()));
        Slots { free: round(free), usable: round(usable) }
    }

    fn signed_free_room(&self, SignedFreeRoom(nonce): SignedFreeRoom) -> [SignedSlots; 2] {
        let slots = self.free_room();
        [slots.without_uploads(), slots].map(|it| SignedSlots::new(&self.node.identity, it, &nonce))
    }

    fn reserve_room(
        &self,
        ReserveRoom { request, permit, room }: ReserveRoom,
    ) -> Result<(), Refusal> {
        self.check(permit, Action::Room(&request))?;
        self.reservations.lock().grant(request, room)
    }

    fn abandon(&self, Abandon { stripe, permit }: Abandon) {
        if self.check(permit, Action::Abandon(&stripe)).is_ok() {
            let mut unsaved = self.unsaved.lock();
            (0..COLUMNS as u8).for_each(|column| {
                unsaved.abandon(BlockAddress { stripe, column }, Instant::now())
            });
        }
    }

    fn check(&self, permit: Permit, step: Action<'_>) -> Result<(), Refusal> {
        permit.check(&self.node.directory.current(), self.node.host.unix_time(), step)
    }

    async fn read(&self, peer: ServerId, work: DiskWork, at: BlockAddress) -> Option<CheckedBlock> {
        if !self.store.contains(&at) {
            return None;
        }
        let _turn = self.shares.turn(peer, work).await;
        let store = self.store.clone();
        let read = self.node.host.blocking(move || store.get(&at)).await;
        read.inspect_err(|_| self.take_stock()).ok()?
    }
}
