//! Store, Seal and Abandon: put each block of a stripe where placement allows, and bring back receipts.

mod column;
mod request;
mod stalls;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_format::{
    BLOCK_BYTES, BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS, STRIPE_DATA_BYTES, Stripe,
    StripeName,
};
use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    parcel::Assembled,
    permit::Permit,
    placement::{COPIES, Placement},
    receipt::{Nonce, StripeReceipts},
    safety::{self, FleetSize},
    token::{Payment, witness::Voucher},
};
use shelf_node::expiring::Expiring;
use shelf_storage::{
    gathering::{
        gather::{Gatherer, Rebuilt, Shortage},
        search::Search,
    },
    holder::calls::{Abandon, Reason},
};
use tokio::sync::OnceCell;

use self::stalls::Stalls;
use super::parcels::Gaps;

/// A `Put` with its proof, payment and framing.
const PUT_BYTES: usize = BLOCK_BYTES + 2048;
/// What a courier sends to store one stripe.
pub const STORE_BYTES: usize = COLUMNS * COPIES * PUT_BYTES;
/// For this long after a holder said "full", it is sent no block.
const FULL_FOR: Duration = Duration::from_secs(1);
const FULL_MAX: usize = 4096;
/// A client repeats a store that failed well within this time.
const BEGUN_FOR: Duration = Duration::from_secs(300);
const BEGUN_MAX: usize = 4096;
/// A holder that misses an abandonment frees the room a little later anyway.
const ABANDON_CALL_MAX: Duration = Duration::from_secs(1);

/// Runs the errands that write.
pub struct Writer {
    gatherer: Gatherer,
    full: Mutex<Expiring<ServerId, ()>>,
    stalls: Stalls,
    /// The stripes that this courier has begun to store, and has not finished.
    begun: Mutex<Expiring<StripeName, ()>>,
    /// Whether a store may take several errands, and so may have been begun by another courier.
    is_slow: bool,
}

/// One stripe on its way to its holders.
struct StripeWrite<'a> {
    writer: &'a Writer,
    name: StripeName,
    nonce: Nonce,
    reason: Reason,
    /// A Store has the stripe from the start. A Seal fetches only the blocks that some holder lacks.
    whole: OnceCell<Result<Arc<Rebuilt>, Shortage>>,
    blocks: [OnceCell<Result<CheckedBlock, Refusal>>; COLUMNS],
    /// How many blocks have looked for room past their candidates.
    far: AtomicUsize,
    /// Whether holders may have blocks from an earlier try. They are then sent only what they lack.
    may_be_held: bool,
}

impl Writer {
    pub fn new(gatherer: Gatherer, is_slow: bool) -> Self {
        Self {
            gatherer,
            full: Mutex::new(Expiring::new(FULL_MAX, FULL_FOR)),
            stalls: Stalls::new(),
            begun: Mutex::new(Expiring::new(BEGUN_MAX, BEGUN_FOR)),
            is_slow,
        }
    }

    /// Encodes a new stripe, and writes its unsaved copies.
    pub async fn store(
        &self,
        name: StripeName,
        payment: Payment,
        filler: [u8; 32],
        nonce: Nonce,
        used: Bytes,
    ) -> Result<StripeReceipts, Refusal> {
        let stripe = encode(name, used, &filler)?;
        let voucher = shelf_witness::redeem(&self.gatherer.node, &name, payment).await?;
        self.stage(stripe, voucher, nonce).await
    }

    /// The same for bytes that take many calls to get, which are made only for a paid stripe.
    pub async fn store_later(
        &self,
        name: StripeName,
        payment: Payment,
        filler: [u8; 32],
        nonce: Nonce,
        used: impl Future<Output = Result<Result<Vec<u8>, Gaps>, Refusal>>,
    ) -> Result<Assembled, Refusal> {
        let voucher = shelf_witness::redeem(&self.gatherer.node, &name, payment).await?;
        let stripe = match used.await? {
            Ok(used) => encode(name, used.into(), &filler)?,
            Err(gaps) => return Ok(Assembled::Lacks(gaps)),
        };
        self.stage(stripe, voucher, nonce).await.map(Assembled::Stored)
    }

    async fn stage(
        &self,
        stripe: Stripe,
        voucher: Voucher,
        nonce: Nonce,
    ) -> Result<StripeReceipts, Refusal> {
        let name = stripe.name();
        let is_token = matches!(voucher, Voucher::Witnessed(..));
        let whole = OnceCell::from(Ok(Rebuilt::new(stripe)));
        let may_be_held = self.is_slow || self.begun.lock().get(&name).is_some();
        self.begun.lock().insert(name, ());
        let upload = self.begin(name, nonce, Reason::Upload(voucher));
        let outcome = StripeWrite { whole, may_be_held, ..upload }.run().await;
        if outcome.is_ok() {
            self.begun.lock().remove(&name);
        }
        match outcome {
            // Its witnesses have signed, so a holder that refuses it has another roster for now.
            Err(Refusal::BadPass) if is_token => Err(Refusal::Unreachable),
            outcome => outcome,
        }
    }

    /// Has three holders of each block agree to keep it.
    pub async fn seal(
        &self,
        name: StripeName,
        nonce: Nonce,
        permit: Permit,
    ) -> Result<StripeReceipts, Refusal> {
        self.begin(name, nonce, Reason::Seal(permit)).run().await
    }

    /// Tells a stripe's holders that its unsaved copies may go. Fallbacks are told too, since that
    /// is where copies lie when room is short.
    pub async fn abandon(&self, stripe: StripeName, permit: Permit) -> Result<(), Refusal> {
        let Gatherer { node, peers, .. } = &self.gatherer;
        let (roster, mut holders) = (node.directory.current(), BTreeMap::new());
        for column in 0..COLUMNS as u8 {
            let placement =
                Placement::of(roster.ring(), BlockAddress { stripe, column }.position());
            holders.extend(placement.candidates().iter().map(|it| (it.id(), it.contact)));
        }
        let call = Abandon { stripe, permit };
        join_all(holders.values().map(|to| peers.call(to, &call, ABANDON_CALL_MAX))).await;
        Ok(())
    }

    fn begin(&self, name: StripeName, nonce: Nonce, reason: Reason) -> StripeWrite<'_> {
        StripeWrite {
            writer: self,
            name,
            nonce,
            reason,
            whole: OnceCell::new(),
            blocks: Default::default(),
            far: AtomicUsize::new(0),
            may_be_held: true,
        }
    }
}

/// The stripe that starts with `used`, if it has this name.
fn encode(name: StripeName, used: Bytes, filler: &[u8; 32]) -> Result<Stripe, Refusal> {
    let stripe = (used.len() <= STRIPE_DATA_BYTES).then(|| Stripe::padded(&used, filler));
    stripe.filter(|stripe| stripe.name() == name).ok_or(Refusal::Malformed)
}

impl StripeWrite<'_> {
    async fn run(&self) -> Result<StripeReceipts, Refusal> {
        let column = async |column| (column, column::place(self, column).await);
        let mut columns: FuturesUnordered<_> = (0..COLUMNS as u8).map(column).collect();
        let (mut receipts, mut well_placed, mut met_full) = (StripeReceipts::default(), 0, false);
        let (mut exposed, mut placed, mut unhurried) = (0, Vec::new(), Vec::new());
        let mut missed = BTreeSet::new();
        while let Some((column, signed)) = columns.next().await {
            let signed = signed?;
            placed.push(signed.receipts.iter().map(|it| it.server).collect());
            unhurried.push(signed.unhurried);
            missed.extend(signed.missed);
            signed.receipts.into_iter().for_each(|receipt| receipts.add(column, receipt));
            well_placed += usize::from(signed.rightful > 0);
            exposed += usize::from(signed.is_exposed);
            met_full |= signed.met_full;
            let moved = &self.writer.gatherer.stats.metrics.writes_moved;
            moved.inc_by((COPIES - signed.rightful) as u64);
        }
        // The client would reject these receipts, and could not tell why they fall short.
        if well_placed < DATA_COLUMNS || safety::destroys_stripe(exposed) {
            return Err(if met_full { Refusal::Full } else { Refusal::Unreachable });
        }
        // The quick holders must not get the stripe to themselves (P3). The next try asks the slow again.
        let roster = self.writer.gatherer.node.directory.current();
        if safety::must_wait(placed, unhurried, missed.len(), FleetSize::of(&roster)) {
            return Err(Refusal::Unreachable);
        }
        Ok(receipts)
    }

    /// Fetches the block once, however many holders lack it.
    async fn block(&self, column: u8) -> Result<CheckedBlock, Refusal> {
        self.blocks[usize::from(column)].get_or_init(|| Box::pin(self.fetch(column))).await.clone()
    }

    async fn fetch(&self, column: u8) -> Result<CheckedBlock, Refusal> {
        let gatherer = &self.writer.gatherer;
        let mut search = Search::new(gatherer, None, self.address(column));
        if !self.whole.initialized()
            && let Some(copy) = search.first().await
        {
            return Ok(copy);
        }
        match self.whole.get_or_init(|| gatherer.rebuild(self.name, Vec::new())).await {
            Ok(stripe) => Ok(stripe.block(column)),
            Err(Shortage { refusal, found }) => {
                match found.iter().find(|block| block.address.column == column) {
                    Some(block) => Ok(block.clone()),
                    None => search.far().await.ok_or(*refusal),
                }
            }
        }
    }

    fn address(&self, column: u8) -> BlockAddress {
        BlockAddress { stripe: self.name, column }
    }
}
