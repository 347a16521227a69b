//! Store, Seal and Abandon: put each block of a stripe where placement allows, and bring back receipts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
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
    errand::{ANSWER_WITHIN, Refusal},
    identity::ServerId,
    parcel::Assembled,
    permit::Permit,
    placement::{COPIES, PER_HOUSE, Placement},
    receipt::{FAR_COLUMNS_MAX, Nonce, Receipt, StripeReceipts},
    roster::Member,
    rpc::{Call, CallError},
    safety::{self, FleetSize},
    token::{Payment, witness::Voucher},
};
use shelf_node::expiring::Expiring;
use shelf_storage::{
    gathering::{
        gather::{Gatherer, Rebuilt, Shortage},
        search::Search,
    },
    holder::calls::{Abandon, Confirm, Put, Reason},
};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use super::parcels::Gaps;

/// A [`Put`] with its proof, payment and framing.
const PUT_BYTES: usize = BLOCK_BYTES + 2048;
/// What a courier sends to store one stripe.
pub const STORE_BYTES: usize = COLUMNS * COPIES * PUT_BYTES;
/// The longest wait for a call that writes.
pub const WRITE_CALL_MAX: Duration = Duration::from_secs(6);
/// Moving on too soon leaves a surplus copy, so writes are more patient than reads by this much.
const WRITE_SLACK: Duration = Duration::from_millis(80);
/// A holder that answers pings but not this write is passed over after this long.
const STALLED_AFTER: Duration = Duration::from_millis(2500);
const BUSY_RETRY: Duration = Duration::from_millis(250);
/// For this long after a holder said "full", it is sent no block.
const FULL_FOR: Duration = Duration::from_secs(1);
const FULL_MAX: usize = 4096;
/// Asking distant holders one by one can outlast the errand. A search that many of them have
/// turned away says "full" or "not found" after this long, or the client would not learn why.
const SEARCH_MAX: Duration = ANSWER_WITHIN.saturating_sub(Duration::from_secs(1));
const MANY_REFUSALS: usize = 2 * COPIES;
/// A holder that misses an abandonment frees the room a little later anyway.
const ABANDON_CALL_MAX: Duration = Duration::from_secs(1);

/// Runs the errands that write.
pub struct Writer {
    gatherer: Gatherer,
    full: Mutex<Expiring<ServerId, ()>>,
    /// Whether a store may take several errands. Each then sends only what holders still lack.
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
    /// The holders that have said that they lack a column, and have neither taken it nor are full.
    lacking: Mutex<BTreeSet<(u8, ServerId)>>,
}

/// The receipts for one block.
struct Signed {
    receipts: Vec<Receipt>,
    /// How many are from its rightful holders.
    rightful: usize,
    /// Whether all are from the largest tenth of the servers.
    is_exposed: bool,
    /// Where the copies would be if only full holders were passed over.
    unhurried: Vec<ServerId>,
    /// Those of them that failed or were too slow.
    missed: Vec<ServerId>,
    met_full: bool,
}

/// Since when a holder has owed its receipt. `None` while its block waits for our own bandwidth.
type OwedSince = Mutex<Option<Instant>>;

/// Why one holder gave no receipt.
enum Failure {
    /// The next holder may do better.
    Theirs(Refusal),
    /// The block is not to be had, so no holder can be sent it.
    Ours(Refusal),
}

impl Writer {
    pub fn new(gatherer: Gatherer, is_slow: bool) -> Self {
        Self { gatherer, is_slow, full: Mutex::new(Expiring::new(FULL_MAX, FULL_FOR)) }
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
        match (StripeWrite { whole, ..self.begin(name, nonce, Reason::Upload(voucher)) })
            .run()
            .await
        {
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
            lacking: Mutex::default(),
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
        let column = async |column| (column, self.place(column).await);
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

    /// Fallbacks' receipts do not settle a seal while a holder ahead of them lacks the block. Liars
    /// could sign for it, and keep honest holders out by withholding it or denying that it exists.
    /// So the block is fetched first, and then offered again with their own receipts as proof.
    async fn place(&self, column: u8) -> Result<Signed, Refusal> {
        let signed = self.column(column, &self.reason).await?;
        let Reason::Seal(permit) = self.reason else { return Ok(signed) };
        let is_lacking = self.lacking.lock().iter().any(|(lacked, _)| *lacked == column);
        if signed.rightful == COPIES || !is_lacking {
            return Ok(signed);
        }
        self.block(column).await?;
        let proof = [signed.receipts[0], signed.receipts[1]];
        self.column(column, &Reason::Vouched(permit, proof)).await
    }

    /// Asks the holders that placement chooses, and lets it choose again whenever one fails or
    /// falls silent. Earlier requests stay open, so a slow holder can still sign.
    async fn column(&self, column: u8, reason: &Reason) -> Result<Signed, Refusal> {
        let Gatherer { node, peers, stats, .. } = &self.writer.gatherer;
        let roster = node.directory.current();
        let position = self.address(column).position();
        let mut placement = Placement::of(roster.ring(), position);
        let mut attempts = FuturesUnordered::new();
        let mut asked: BTreeMap<ServerId, Arc<OwedSince>> = BTreeMap::new();
        let (mut signed, mut failed) = (BTreeMap::new(), BTreeSet::new());
        let (mut refusal, mut full, began) =
            (Refusal::Unreachable, BTreeSet::new(), Instant::now());
        let (mut is_far, mut disowned_by) = (false, 0);
        loop {
            let signers = placement.choose(|it| signed.contains_key(&it.id()));
            if signers.len() == COPIES {
                let rightful = signers.iter().filter(|it| placement.is_rightful(roster.ring(), it));
                let unhurried = placement.choose(|it| !full.contains(&it.id()));
                let unhurried = Vec::from_iter(unhurried.into_iter().map(Member::id));
                let is_missed = |id: &&ServerId| {
                    !signed.contains_key(*id) && (asked.contains_key(*id) || peers.is_suspect(id))
                };
                return Ok(Signed {
                    receipts: signers.iter().map(|it| signed[&it.id()]).collect(),
                    rightful: rightful.count(),
                    is_exposed: roster.ring().tenth().has_all(&signers),
                    missed: unhurried.iter().filter(is_missed).copied().collect(),
                    unhurried,
                    met_full: !full.is_empty(),
                });
            }
            if full.len() >= MANY_REFUSALS && began.elapsed() >= SEARCH_MAX {
                return Err(Refusal::Full);
            }
            // Nobody vouches for the block, as when liars have parked it. Only a new upload helps.
            if disowned_by >= MANY_REFUSALS && began.elapsed() >= SEARCH_MAX {
                return Err(Refusal::NotFound);
            }
            // A holder that is merely slow keeps its turn: another copy would only add to the load.
            let is_sound = |id: &ServerId| {
                let patience = stats.latency.patience(peers.is_connected(id));
                !peers.is_deaf(id, patience + WRITE_SLACK)
                    && !stats.is_cheat(id)
                    && asked
                        .get(id)
                        .and_then(|it| *it.lock())
                        .is_none_or(|at| at.elapsed() < STALLED_AFTER)
            };
            let mut chosen = placement.choose(|it| {
                signed.contains_key(&it.id()) || !failed.contains(&it.id()) && is_sound(&it.id())
            });
            // Only silence is a reason for all copies to go deeper, since readers are slow to look there.
            if chosen.len() < COPIES
                && refusal == Refusal::Unreachable
                && std::mem::replace(&mut placement, Placement::deep(roster.ring(), position))
                    != placement
            {
                continue;
            } else if chosen.len() == PER_HOUSE
                && refusal == Refusal::Full
                && chosen[0].house == chosen[1].house
                && placement.is_rightful(roster.ring(), chosen[0])
                && !std::mem::replace(&mut is_far, true)
                && self.far.fetch_add(1, Relaxed) < FAR_COLUMNS_MAX
            {
                // No sample of the room shows that one block's candidates in a house are all full.
                placement = Placement::wide(roster.ring(), position);
                continue;
            } else if chosen.len() < COPIES {
                // Too few sound holders are left, so all the others get a chance.
                let is_left = |it: &Member| {
                    !failed.contains(&it.id())
                        && (signed.contains_key(&it.id())
                            || !asked.contains_key(&it.id())
                            || !peers.is_suspect(&it.id()))
                };
                if placement.choose(is_left).len() < COPIES {
                    return Err(refusal);
                }
                let is_new = |it: &&&Member| placement.may_join(&chosen, it);
                let others: Vec<_> = placement.candidates().iter().filter(is_new).collect();
                chosen.extend(others);
            }
            for holder in chosen {
                asked.entry(holder.id()).or_insert_with(|| {
                    let since = Arc::new(Mutex::new(Some(Instant::now())));
                    let own = since.clone();
                    attempts.push(async move {
                        (holder.id(), self.attempt(column, holder, reason, &own).await)
                    });
                    since
                });
            }
            match timeout(WRITE_SLACK / 2, attempts.next()).await {
                Ok(Some((id, Ok(receipt)))) => drop(signed.insert(id, receipt)),
                Ok(Some((id, Err(Failure::Theirs(theirs))))) => {
                    failed.insert(id);
                    full.extend((theirs == Refusal::Full).then_some(id));
                    disowned_by += usize::from(theirs == Refusal::NotFound);
                    if theirs != Refusal::Unreachable {
                        refusal = theirs;
                    }
                }
                Ok(Some((_, Err(Failure::Ours(refusal))))) => return Err(refusal),
                Ok(None) => return Err(refusal),
                Err(_) => {}
            }
        }
    }

    /// One holder's receipt, checked.
    async fn attempt(
        &self,
        column: u8,
        holder: &Member,
        reason: &Reason,
        since: &OwedSince,
    ) -> Result<Receipt, Failure> {
        let mut outcome = self.request(column, holder, reason, since).await;
        // A busy holder soon has time again, while a copy elsewhere would have to be moved later.
        while matches!(outcome, Err(Failure::Theirs(Refusal::Busy)))
            && since.lock().is_some_and(|at| at.elapsed() < STALLED_AFTER)
        {
            sleep(BUSY_RETRY).await;
            outcome = self.request(column, holder, reason, since).await;
        }
        if matches!(outcome, Ok(_) | Err(Failure::Theirs(Refusal::Full))) {
            self.lacking.lock().remove(&(column, holder.id()));
        }
        let (receipt, stage) = (outcome?, self.reason.stage());
        if receipt.server == holder.id() && receipt.holds(&self.address(column), &self.nonce, stage)
        {
            return Ok(receipt);
        }
        self.writer.gatherer.stats.note_cheat(holder.id());
        Err(Failure::Theirs(Refusal::Unreachable))
    }

    async fn request(
        &self,
        column: u8,
        holder: &Member,
        reason: &Reason,
        since: &OwedSince,
    ) -> Result<Receipt, Failure> {
        let (address, nonce, reason) = (self.address(column), self.nonce, reason.clone());
        let is_full = self.writer.full.lock().get(&holder.id()).is_some();
        let seal = match reason {
            Reason::Seal(permit) | Reason::Vouched(permit, _) => Some(permit),
            Reason::Upload(_) | Reason::WriteBack => None,
        };
        // A full holder can still sign for a block that it has.
        if seal.is_some() || is_full || self.writer.is_slow {
            match self.call(holder, &Confirm { address, nonce, seal }).await {
                Err(Refusal::NotFound) if is_full => return Err(Failure::Theirs(Refusal::Full)),
                Err(Refusal::NotFound) => _ = self.lacking.lock().insert((column, holder.id())),
                outcome => return outcome.map_err(Failure::Theirs),
            }
        }
        let block = self.block(column).await.map_err(Failure::Ours)?.into_inner();
        self.wait_for_bandwidth(holder, since).await;
        self.call(holder, &Put { block, reason, nonce }).await.map_err(|refusal| {
            if refusal == Refusal::Full {
                self.writer.full.lock().insert(holder.id(), ());
            }
            Failure::Theirs(match refusal {
                // The permit was good, so too little is left of the stripe to vouch for it.
                Refusal::BadPass if seal.is_some() => Refusal::NotFound,
                Refusal::NotFound => Refusal::Unreachable,
                refusal => refusal,
            })
        })
    }

    /// The wait is ours, so it does not count against the holder. A fallback would only lengthen it.
    async fn wait_for_bandwidth(&self, holder: &Member, since: &OwedSince) {
        let node = &self.writer.gatherer.node;
        if holder.id() != node.id {
            let (earlier, began) = (since.lock().take(), Instant::now());
            node.throttle.pay_ahead(PUT_BYTES).await;
            *since.lock() = earlier.map(|at| at + began.elapsed());
        }
    }

    async fn call<C>(&self, holder: &Member, call: &C) -> Result<Receipt, Refusal>
    where
        C: Call<Reply = Result<Receipt, Refusal>>,
    {
        match self.writer.gatherer.peers.call(&holder.contact, call, WRITE_CALL_MAX).await {
            Err(CallError::Busy) => Err(Refusal::Busy),
            // A holder that finds the block misplaced has another roster.
            Err(_) | Ok(Err(Refusal::Malformed)) => Err(Refusal::Unreachable),
            Ok(reply) => reply,
        }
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
