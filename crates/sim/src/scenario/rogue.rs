//! Admitted servers that lie. They answer the stewards truthfully, so they stay in the roster.

use std::{future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use rand::Rng;
use shelf_format::StripeName;
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    host::{Host, Purpose},
    receipt::{Receipt, Stage},
    room::{SignedSlots, Slots},
    rpc::{Call, Router},
    wire,
};
use shelf_server::{
    Node,
    courier::Courier,
    holder::calls::{
        Abandon, AskToWriteBack, Confirm, FreeRoom, Get, Has, Held, PickRandomizers, Put,
        ReserveRoom, SignedFreeRoom,
    },
    repair::calls::{Digest, Intake, Possession, Prove, Pull, Supply, Which},
};
use tokio::time::sleep;

use super::one_of;
use crate::{
    Cluster, Packet,
    cluster::SimServer,
    world::{MachineId, Tap},
};

/// Length, call number and tag.
const FRAME_HEADER_BYTES: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HolderLie {
    /// Signs for every block, claims to have them all, offers made-up randomizers, keeps nothing.
    SignsAndDrops,
    /// Answers pings at once, and nothing else ever.
    Stalls,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CourierLie {
    /// Flips a bit in most answers.
    WrongBytes,
    /// Gives one refusal, picked at random, to everything.
    Refuses,
    /// Carries cover, and never answers.
    Stalls,
    /// Answers rightly, up to 20 seconds late.
    Dawdles,
    /// Reads truthfully, but picks made-up stripes, and answers a seal without sealing.
    CheatsPublishers,
}

struct LyingCourier {
    lie: CourierLie,
    host: Host,
    refusal: Refusal,
    /// The receipts of the last store, to pass off as those of a seal.
    receipts: parking_lot::Mutex<Bytes>,
}

impl HolderLie {
    /// Restarts `server` as a program that tells this lie, and carries no circuits.
    pub fn start(self, server: &SimServer) {
        server.restart_answering(|node, router| match self {
            Self::SignsAndDrops => sign_and_drop(node, router),
            Self::Stalls => stall(router),
        });
    }
}

impl CourierLie {
    /// Has `server`'s courier tell this lie. Its holder stays honest.
    pub fn start(self, server: &SimServer) {
        use Refusal::*;
        let host = server.machine.host();
        let refusal = one_of(&mut host.rng(), &[NotFound, Busy, Full, BadPass, Malformed]);
        let liar =
            Arc::new(LyingCourier { lie: self, host, refusal, receipts: Default::default() });
        let lie = move |honest, errand| liar.clone().lie(honest, errand).boxed();
        server.set_courier_lie(Some(Arc::new(lie)));
    }
}

impl LyingCourier {
    async fn lie(self: Arc<Self>, honest: Arc<Courier>, errand: Errand) -> Answer {
        let rng = &mut self.host.rng();
        match (self.lie, &errand) {
            (CourierLie::Refuses, _) => return Err(self.refusal),
            (CourierLie::Stalls, _) => std::future::pending().await,
            (CourierLie::Dawdles, _) => {
                sleep(Duration::from_millis(rng.random_range(0..20_000))).await;
            }
            (CourierLie::CheatsPublishers, Errand::Pick { count, .. }) if rng.random() => {
                let names: Vec<_> = (0..*count).map(|_| StripeName(rng.random())).collect();
                return Ok(wire::encode(&names).into());
            }
            (CourierLie::CheatsPublishers, Errand::Seal { .. }) => {
                return Ok(self.receipts.lock().clone());
            }
            _ => {}
        }
        let is_store = matches!(errand, Errand::Store { .. });
        let mut answer = honest.answer(errand).await?.to_vec();
        if is_store {
            *self.receipts.lock() = answer.clone().into();
        }
        if self.lie == CourierLie::WrongBytes && rng.random_bool(0.8) {
            flip_a_bit(&mut answer, rng);
        }
        Ok(answer.into())
    }
}

/// Flips a bit in the body of most replies that `liar` sends to other servers.
pub fn garble(cluster: &Cluster, liar: &SimServer) -> Tap {
    let (is_reply, mut rng) = (replies_of(cluster, liar), cluster.world.rng());
    cluster.world.tap(move |packet| {
        if !is_reply(packet) {
            return;
        }
        // A write that starts inside a frame is misread, which is garbage too.
        let mut rest = &mut packet.bytes[..];
        while let Some((&mut [a, b, c, d, ..], after)) =
            rest.split_first_chunk_mut::<FRAME_HEADER_BYTES>()
        {
            let len = after.len().min(u32::from_le_bytes([a, b, c, d]) as usize);
            let body;
            (body, rest) = after.split_at_mut(len);
            if rng.random_bool(0.8) {
                flip_a_bit(body, &mut rng);
            }
        }
    })
}

/// Spreads each reply that `liar` sends to other servers over a time that grows with its size.
pub fn drip(cluster: &Cluster, liar: &SimServer) -> Tap {
    let is_reply = replies_of(cluster, liar);
    let per_byte = Duration::from_micros(one_of(&mut cluster.world.rng(), &[20, 200, 2000]));
    cluster.world.tap(move |packet| {
        if is_reply(packet) {
            packet.drip = (per_byte * packet.bytes.len() as u32).min(Duration::from_secs(60));
        }
    })
}

fn replies_of(cluster: &Cluster, liar: &SimServer) -> impl Fn(&Packet) -> bool + use<> {
    let (liar, first_steward) = (liar.machine.id(), MachineId(cluster.servers.len()));
    move |packet| {
        let is_reply = packet.purpose == Some(Purpose::Calls) && !packet.from_dialler;
        is_reply && packet.from == liar && packet.to < first_steward
    }
}

fn flip_a_bit(bytes: &mut [u8], rng: &mut impl Rng) {
    if !bytes.is_empty() {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    }
}

/// Signs for every block and claims to have them all, without keeping any.
pub(super) fn sign_for_everything(node: &Node, router: &mut Router) {
    let (put, confirm) = (node.identity.clone(), node.identity.clone());
    router
        .route::<Put>(move |_, it: Put| {
            ready(Ok(Receipt::sign(&put, &it.block.address, &it.nonce, it.reason.stage())))
        })
        .route::<Confirm>(move |_, it: Confirm| {
            let stage = if it.seal.is_some() { Stage::Sealed } else { Stage::Staged };
            ready(Ok(Receipt::sign(&confirm, &it.address, &it.nonce, stage)))
        })
        .route::<Has>(|_, _| ready(Held::Saved))
        .route::<Which>(|_, it: Which| ready((Intake::Open, vec![Possession::Holds; it.0.len()])));
}

fn sign_and_drop(node: &Arc<Node>, router: &mut Router) {
    const SLOTS: Slots = Slots { free: 0, usable: u64::MAX };
    let (room_signer, host) = (node.identity.clone(), node.host.clone());
    let made_up = move |_| (StripeName(host.random()), true);
    sign_for_everything(node, router);
    router
        .route::<Get>(|_, _| ready(None))
        .route::<FreeRoom>(|_, _| ready(SLOTS))
        .route::<SignedFreeRoom>(move |_, it: SignedFreeRoom| {
            ready([SignedSlots::new(&room_signer, SLOTS, &it.0); 2])
        })
        .route::<ReserveRoom>(|_, _| ready(Err(Refusal::Full)))
        .route::<AskToWriteBack>(|_, _| ready(false))
        .route::<PickRandomizers>(move |_, it: PickRandomizers| {
            ready((0..it.count).map(&made_up).collect())
        })
        .route::<Supply>(|_, it: Supply| ready(vec![true; it.0.len()]))
        .route::<Prove>(|_, it: Prove| ready(vec![Some([0; 32]); it.addresses.len()]))
        .route::<Pull>(|_, it: Pull| ready(vec![None; it.positions.len()]));
}

fn stall(router: &mut Router) {
    fn never<C: Call>(router: &mut Router) {
        router.route::<C>(|_, _| std::future::pending());
    }
    let stalls =
        [never::<Get>, never::<Put>, never::<Confirm>, never::<Has>, never::<PickRandomizers>];
    let more =
        [never::<AskToWriteBack>, never::<Digest>, never::<Which>, never::<Supply>, never::<Pull>];
    let room = [never::<FreeRoom>, never::<SignedFreeRoom>, never::<ReserveRoom>, never::<Abandon>];
    stalls.into_iter().chain(more).chain(room).for_each(|stall: fn(&mut Router)| stall(router));
}
