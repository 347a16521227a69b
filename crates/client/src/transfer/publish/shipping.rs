//! Sending a load in parcels, on the lanes where a whole one takes minutes.
//!
//! Parcels fill both circuits, and a fault costs only those on their way. They need no randomizers,
//! so they go up while those come down. A load that cannot be shipped is uploaded whole.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use shelf_net::{
    errand::Errand,
    lane::Direction,
    parcel::{PART_BYTES_MAX, Parcel, Shipment},
    receipt::Receipt,
    time::{Instant, sleep, timeout},
    wire,
};
use tokio::sync::Mutex;

use super::Payer;
use crate::{
    carrier::{Carrier, CircuitHandle, Failure, Flow, Route, timing},
    transfer::session::{PATIENCE, Trouble},
};

/// The next one leaves while the receipts for the last are on their way.
const PARCELS_PER_CIRCUIT: usize = 2;
/// A parcel's permit and framing take about 150 bytes.
const PART_BYTES_MIN: usize = 768;
/// What a circuit may take over one parcel, and so about what a fault costs.
const PARCEL_TIME: Duration = Duration::from_secs(12);
/// A circuit whose courier fails to deposit a parcel gets no other for this long.
const REST: Duration = Duration::from_secs(3);
/// After so many failures in a row, the network is taken to keep no parcels.
const FAILURES_MAX: u32 = 12;

/// Ships the loads of one publish.
pub(super) struct Shipper<'a> {
    carrier: &'a Carrier,
    payer: &'a Payer,
    /// Loads go one after another, so that few parcels wait at the depots.
    turn: Mutex<()>,
}

/// A load whose parcels are with their depots.
#[derive(Clone)]
pub(super) struct Shipped {
    pub(super) shipment: Shipment,
    load: Bytes,
    /// How much may still be sent again, before a whole upload would have been quicker.
    resends_left: usize,
}

/// What has come of shipping a load.
pub(super) enum Shipping {
    Done(Shipped),
    /// It goes up whole, unless the lane has become slow again by then.
    LaneWasFast,
    /// It goes up whole, since it is small or the network keeps no parcels.
    NotWorthIt,
}

/// One circuit, and the parcels that are on their way through it.
struct Outlet {
    circuit: CircuitHandle,
    flow: Flow,
    parcels: usize,
    bytes: usize,
    rests_until: Instant,
}

enum Fate {
    Kept,
    /// Its circuit ended.
    Lost,
    Failed,
}

impl<'a> Shipper<'a> {
    pub(super) fn new(carrier: &'a Carrier, payer: &'a Payer) -> Self {
        Self { carrier, payer, turn: Mutex::new(()) }
    }

    /// Whether loads are shipped at all.
    pub(super) fn is_in_use(&self) -> bool {
        !self.carrier.lane().is_fast()
    }

    /// Returns once the lane has been fast, and is slow again. A hold may also fall back early.
    pub(super) async fn until_a_hold_ends(&self) {
        for is_in_use in [true, false] {
            while self.is_in_use() == is_in_use {
                sleep(self.carrier.lane().tick()).await;
            }
        }
    }

    /// `kept` counts the bytes that need no more shipping.
    pub(super) async fn ship(&self, load: Bytes, kept: &AtomicUsize) -> Result<Shipping, Trouble> {
        let len = load.len();
        if len <= self.part_bytes_max() {
            kept.store(len, Relaxed);
            return Ok(Shipping::NotWorthIt);
        }
        let _turn = self.turn.lock().await;
        let shipment = Shipment::new(self.carrier.host().random(), len as u32);
        let mut shipped = Shipped { shipment, load, resends_left: len };
        let count = |bytes| {
            kept.fetch_add(bytes, Relaxed);
        };
        let is_sent = self.send(&mut shipped, VecDeque::from_iter(Some(0..len)), count).await?;
        Ok(match is_sent {
            true => Shipping::Done(shipped),
            false if self.is_in_use() => Shipping::NotWorthIt,
            false => Shipping::LaneWasFast,
        })
    }

    /// Sends again what a courier says that the depots have lost. False if that is not worth it.
    pub(super) async fn fill(
        &self,
        shipped: &mut Shipped,
        gaps: &[Range<u32>],
    ) -> Result<bool, Trouble> {
        let len = shipped.load.len();
        let gaps = gaps.iter().map(|gap| gap.start as usize..len.min(gap.end as usize));
        let gaps: VecDeque<_> = gaps.filter(|gap| !gap.is_empty()).collect();
        let cost = gaps.iter().map(|gap| gap.len().max(PART_BYTES_MIN)).sum();
        let Some(left) = shipped.resends_left.checked_sub(cost) else { return Ok(false) };
        shipped.resends_left = left;
        self.send(shipped, gaps, drop).await
    }

    /// Sends the `unsent` parts of the load, and tells `count` the bytes of each parcel that is kept.
    async fn send(
        &self,
        shipped: &mut Shipped,
        mut unsent: VecDeque<Range<usize>>,
        mut count: impl FnMut(usize),
    ) -> Result<bool, Trouble> {
        let (mut outlets, mut sending) = (Vec::new(), FuturesUnordered::new());
        let (mut failures, mut moved_at) = (0, Instant::now());
        while !unsent.is_empty() || !sending.is_empty() {
            if !self.is_in_use() {
                // A hold of a fast lane has begun, whose couriers take no parcels.
                return Ok(false);
            }
            self.renew(&mut outlets);
            while let Some(outlet) =
                outlets.iter_mut().filter(|it| it.has_room()).min_by_key(|it| it.bytes)
                && let Some(part) = take_front(&mut unsent, self.part_bytes(outlet))
            {
                let parcel = shipped.shipment.pack(part.start as u32, &shipped.load[part.clone()]);
                let Some(parcel) = parcel else { return Ok(false) };
                (outlet.parcels, outlet.bytes) = (outlet.parcels + 1, outlet.bytes + part.len());
                let (serial, flow) = (outlet.circuit.serial(), outlet.flow.clone());
                sending.push(async move { (serial, part, self.deposit(flow, parcel).await) });
            }
            let (serial, part, fate) = tokio::select! {
                biased;
                Some(ended) = sending.next() => ended,
                () = sleep(self.carrier.lane().tick()) => {
                    moved_at = outlets.iter().map(Outlet::moved_at).fold(moved_at, Instant::max);
                    if self.carrier.stays_offline() || self.carrier.awake_since(moved_at) >= PATIENCE {
                        return Err(Trouble::of_silence(self.carrier));
                    }
                    continue;
                }
            };
            let outlet = outlets.iter_mut().find(|it| it.circuit.serial() == serial);
            let outlet = outlet.expect("an outlet stays while it has parcels");
            (outlet.parcels, outlet.bytes) = (outlet.parcels - 1, outlet.bytes - part.len());
            match fate {
                Fate::Kept => {
                    (failures, moved_at) = (0, Instant::now());
                    count(part.len());
                    continue;
                }
                Fate::Lost => {}
                Fate::Failed if failures == FAILURES_MAX => return Ok(false),
                Fate::Failed => {
                    (failures, outlet.rests_until) = (failures + 1, Instant::now() + REST)
                }
            }
            unsent.push_front(part);
        }
        Ok(true)
    }

    /// The flow keeps to one circuit, so no parcel is shown on two (R20).
    async fn deposit(&self, flow: Flow, parcel: Parcel) -> Fate {
        let errand = Errand::deposit(parcel.clone(), &*self.payer.permit_key().await);
        // Other flows share the circuit. A courier that sits on errands loses it sooner than this.
        let patience = timing::stalling_after(self.carrier.lane()) + PARCEL_TIME * 16;
        let is_kept =
            |receipts: Vec<Receipt>| parcel.is_kept(&self.carrier.directory().current(), &receipts);
        match timeout(patience, flow.call(errand, Route::Any)).await {
            Ok(Ok(answer)) if wire::decode(&answer.bytes).is_ok_and(is_kept) => Fate::Kept,
            Ok(Err(Failure::CourierGone)) => Fate::Lost,
            _ => Fate::Failed,
        }
    }

    /// Gives each running circuit an outlet.
    fn renew(&self, outlets: &mut Vec<Outlet>) {
        outlets.retain(|it| it.parcels > 0 || it.circuit.is_running());
        for circuit in [self.carrier.long_lived(), self.carrier.short_lived()].concat() {
            if outlets.iter().all(|it| it.circuit.serial() != circuit.serial()) {
                let (flow, rests_until) = (self.carrier.prompt_flow_on(&circuit), Instant::now());
                outlets.push(Outlet { circuit, flow, parcels: 0, bytes: 0, rests_until });
            }
        }
    }

    /// Parcels shrink towards the end of a circuit, which takes the last of them with it.
    fn part_bytes(&self, outlet: &Outlet) -> usize {
        let left = outlet.circuit.retire_at().saturating_duration_since(Instant::now());
        let room = self.carrier.lane().circuit_bytes_in(Direction::Up, left / 2);
        room.saturating_sub(outlet.bytes / 2).clamp(PART_BYTES_MIN, self.part_bytes_max())
    }

    fn part_bytes_max(&self) -> usize {
        let bytes = self.carrier.lane().circuit_bytes_in(Direction::Up, PARCEL_TIME);
        bytes.clamp(PART_BYTES_MIN, PART_BYTES_MAX)
    }
}

impl Outlet {
    fn has_room(&self) -> bool {
        self.parcels < PARCELS_PER_CIRCUIT
            && self.rests_until <= Instant::now()
            && self.circuit.is_running()
    }

    fn moved_at(&self) -> Instant {
        self.flow.last_progress()
    }
}

/// Up to `bytes` from the start of `ranges`.
fn take_front(ranges: &mut VecDeque<Range<usize>>, bytes: usize) -> Option<Range<usize>> {
    let range = ranges.pop_front()?;
    let end = range.end.min(range.start + bytes);
    if end < range.end {
        ranges.push_front(end..range.end);
    }
    Some(range.start..end)
}
