//! Store, Seal and Place: put each block of a stripe with enough operators, and bring back receipts.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_format::{
    BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS, STRIPE_DATA_BYTES, Stamp, Stripe, StripeName,
};
use shelf_net::{
    errand::{Refusal, permit_subject},
    handover::Turn,
    identity::ServerId,
    receipt::{Nonce, Receipt, Stage, StripeReceipts},
    ring::DEPTH,
    roster::{House, Member, PassState, Roster},
    rpc::{Call, CallError},
};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use super::{
    OPEN_HOUSES,
    decoy::Promises,
    gather::{Gatherer, Rebuilt, Shortage},
    holders::Mark,
    room::Rooms,
    search::Search,
};
use crate::{
    holder::calls::{Confirm, Put, PutRefusal, Reason, Sealing},
    repair::calls::Nudge,
};

pub const WRITE_CALL_MAX: Duration = Duration::from_secs(6);
/// Moving on too soon leaves a surplus copy, so writes are more patient than reads by this much.
const WRITE_SLACK: Duration = Duration::from_millis(80);
/// A holder that answers others but not this write is passed over after this long.
const STALLED_AFTER: Duration = Duration::from_millis(2500);

const BUSY_RETRY: Duration = Duration::from_millis(250);
/// After this many full holders in a row, all the rest are asked at once.
const FULL_IN_A_ROW: usize = 2;
/// How long after a refusal for lack of room an upload first asks whether it would fit.
const SHORT_FOR: Duration = Duration::from_secs(3600);

pub struct Writer {
    gatherer: Gatherer,
    promises: Promises,
    found_full_at: Mutex<Option<Instant>>,
}

/// One errand under way.
struct Job<'a> {
    writer: &'a Writer,
    roster: &'a Roster,
    name: StripeName,
    nonce: Nonce,
    reason: Reason,
    /// A Store has the stripe from the start. The others fetch only the blocks that some holder lacks.
    whole: OnceCell<Result<Arc<Rebuilt>, Shortage>>,
    blocks: [OnceCell<Result<CheckedBlock, Refusal>>; COLUMNS],
    valid_stamp: Mutex<Option<Stamp>>,
    rooms: OnceCell<Rooms<'a>>,
    /// The holders that had no room. Their marks may run out before the errand does.
    full: Mutex<BTreeSet<ServerId>>,
    met_lent: AtomicBool,
}

impl Writer {
    pub fn new(gatherer: Gatherer, promises: Promises) -> Self {
        Self { gatherer, promises, found_full_at: Mutex::new(None) }
    }

    pub async fn store(
        &self,
        name: StripeName,
        stamp: Stamp,
        filler: [u8; 32],
        nonce: Nonce,
        used: Bytes,
    ) -> Result<StripeReceipts, Refusal> {
        let roster = self.gatherer.node.directory.current();
        check_pass(&roster, &stamp, &name)?;
        let stripe = (used.len() <= STRIPE_DATA_BYTES).then(|| Stripe::padded(&used, &filler));
        let stripe = stripe.filter(|stripe| stripe.name() == name).ok_or(Refusal::Malformed)?;
        drop(used);
        let whole = OnceCell::from(Ok(Rebuilt::new(stripe, stamp)));
        Job { whole, ..self.job(&roster, name, nonce, Reason::Stage) }.run().await
    }

    /// Calls no guard, whatever goes wrong. Only the publisher may decide that they are to know.
    pub async fn seal(
        &self,
        name: StripeName,
        nonce: Nonce,
        turn: Turn,
        permit: Stamp,
    ) -> Result<StripeReceipts, Refusal> {
        let roster = self.gatherer.node.directory.current();
        check_pass(&roster, &permit, &permit_subject(&name, &nonce))?;
        self.job(&roster, name, nonce, Reason::Seal(turn)).run().await
    }

    pub async fn place(&self, name: StripeName, nonce: Nonce) -> Result<StripeReceipts, Refusal> {
        let roster = self.gatherer.node.directory.current();
        self.job(&roster, name, nonce, Reason::Place).run().await
    }

    fn job<'a>(
        &'a self,
        roster: &'a Roster,
        name: StripeName,
        nonce: Nonce,
        reason: Reason,
    ) -> Job<'a> {
        Job {
            writer: self,
            roster,
            name,
            nonce,
            reason,
            whole: OnceCell::new(),
            blocks: Default::default(),
            valid_stamp: Mutex::new(None),
            rooms: OnceCell::new(),
            full: Mutex::default(),
            met_lent: AtomicBool::new(false),
        }
    }
}

fn check_pass(roster: &Roster, stamp: &Stamp, subject: &StripeName) -> Result<(), Refusal> {
    let is_good = roster.pass(&stamp.pass) == PassState::Current && stamp.covers(subject);
    is_good.then_some(()).ok_or(Refusal::BadPass)
}

impl<'a> Job<'a> {
    async fn run(&self) -> Result<StripeReceipts, Refusal> {
        let was_full = self.writer.found_full_at.lock().is_some_and(|at| at.elapsed() < SHORT_FOR);
        // What a refused upload leaves is never removed, and repair triples it in its reserve (R6).
        let outcome =
            if was_full && self.reason == Reason::Stage && !self.rooms().await.fit_an_upload() {
                Err(Refusal::Full)
            } else {
                self.all_columns().await
            };
        if outcome != Err(Refusal::Full) {
            return outcome;
        }
        *self.writer.found_full_at.lock() = Some(Instant::now());
        let is_lent = self.met_lent.load(Relaxed) || self.rooms.get().is_some_and(Rooms::has_loans);
        Err(if is_lent { Refusal::Lent } else { Refusal::Full })
    }

    async fn rooms(&self) -> &Rooms<'a> {
        let ask = || Rooms::ask(&self.writer.gatherer.peers, self.roster, self.name, self.houses());
        self.rooms.get_or_init(|| Box::pin(ask())).await
    }

    fn met_full(&self) -> bool {
        !self.full.lock().is_empty()
    }

    async fn all_columns(&self) -> Result<StripeReceipts, Refusal> {
        let gatherer = &self.writer.gatherer;
        let audited = gatherer.node.host.random::<1>()[0] % COLUMNS as u8;
        let column = async |column| {
            let signed = self.column(column).await;
            if signed.is_err() && self.reason == Reason::Place && self.met_full() {
                self.leave_to_repair(column).await;
            }
            (column, signed)
        };
        let mut columns: FuturesUnordered<_> = (0..COLUMNS as u8).map(column).collect();
        let mut receipts = StripeReceipts::default();
        let mut well_placed = 0;
        while let Some((column, signed)) = columns.next().await {
            // A failing seal still visits every column: that releases an abandoned upload to repair.
            if signed.is_err() && self.reason != Reason::Stage {
                while columns.next().await.is_some() {}
            }
            let signed = signed?;
            well_placed +=
                usize::from(signed.iter().any(|(it, _)| self.is_first_choice(column, it)));
            for (index, (holder, receipt)) in signed.into_iter().enumerate() {
                receipts.add(column, receipt);
                if !self.is_first_choice(column, holder) {
                    // A seal's third copy is meant to lie with a stand-in.
                    gatherer.lore.metrics.writes_moved.inc_by((index < self.houses().len()).into());
                } else if column == audited && holder.house != House::Guard {
                    self.writer.promises.note(holder.contact, self.address(column));
                }
            }
        }
        // The client would reject these receipts, and could not tell why they fall short.
        if well_placed < DATA_COLUMNS {
            return Err(if self.met_full() { Refusal::Full } else { Refusal::Unreachable });
        }
        Ok(receipts)
    }

    /// Unstages whatever copies a refused upload left of a block, and has their holders make three.
    async fn leave_to_repair(&self, column: u8) {
        let (address, nonce) = (self.address(column), self.nonce);
        let holders = OPEN_HOUSES.iter().flat_map(|house| self.allowed(column, *house));
        let release = async |holder| {
            if let Ok(Some(_)) =
                self.call(holder, &Confirm { address, nonce, sealing: Sealing::Now }).await
            {
                let _ = self.call(holder, &Nudge(vec![address.position()])).await;
            }
        };
        join_all(holders.map(release)).await;
    }

    /// Receipts for one block, each from another operator.
    async fn column(&self, column: u8) -> Result<Vec<(&'a Member, Receipt)>, Refusal> {
        let houses = self.houses();
        let mut placing: FuturesUnordered<_> =
            houses.iter().map(|house| self.place(column, self.allowed(column, *house))).collect();
        let (mut signed, mut refusals) = (Vec::new(), Vec::new());
        while let Some(outcome) = placing.next().await {
            match outcome {
                Ok(receipt) => signed.push(receipt),
                Err(refusal) => refusals.push(refusal),
            }
        }
        // A house with no room or no life borrows a server of another house and operator.
        for refusal in refusals {
            if !matches!(refusal, Refusal::Full | Refusal::Unreachable) {
                return Err(refusal);
            }
            let is_new = |it: &&Member| is_of_new_operator(it, &signed);
            // Guards last: a Seal then finds the stand-in that the Store chose, and readers can use it.
            let housed = houses
                .iter()
                .rev()
                .filter(|house| signed.iter().any(|(it, _)| it.house == **house));
            let stand_ins = housed.flat_map(|house| self.allowed(column, *house)).filter(is_new);
            let stand_ins: Vec<_> = stand_ins.collect();
            signed.push(self.place(column, stand_ins.into_iter()).await.map_err(|_| refusal)?);
        }
        if self.reason != Reason::Stage && signed.len() < Stage::Sealed.copies() {
            signed.push(self.stand_in_for_guard(column, &signed).await?);
        }
        Ok(signed)
    }

    /// A receipt from a server that keeps the third copy until the handover.
    async fn stand_in_for_guard(
        &self,
        column: u8,
        signed: &[(&'a Member, Receipt)],
    ) -> Result<(&'a Member, Receipt), Refusal> {
        // The two houses share the load, and a repeated seal finds the same stand-in.
        let first = self.address(column).position() as usize;
        let ranked = OPEN_HOUSES.iter().enumerate().flat_map(|(index, house)| {
            let ranks = self.allowed(column, *house).enumerate();
            ranks.map(move |(rank, member)| ((rank, (first ^ index) % 2), member))
        });
        let mut stand_ins: Vec<_> =
            ranked.filter(|(_, it)| is_of_new_operator(it, signed)).collect();
        let marks = &self.writer.gatherer.lore.marks;
        stand_ins.sort_by_cached_key(|(order, it)| (marks.has(it.id(), Mark::Stalled), *order));
        let placed = self.place(column, stand_ins.iter().map(|(_, member)| *member)).await;
        // "Full" sends the publisher to the guards, so silencing servers must not bring it about.
        let full = stand_ins.iter().filter(|(_, it)| self.full.lock().contains(&it.id())).count();
        placed.map_err(|refusal| match refusal {
            Refusal::Full | Refusal::Unreachable if 2 * full >= stand_ins.len() => Refusal::Full,
            Refusal::Full => Refusal::Unreachable,
            refusal => refusal,
        })
    }

    fn houses(&self) -> &'static [House] {
        if self.reason == Reason::Place { &House::ALL } else { OPEN_HOUSES }
    }

    /// One receipt, from the first of `holders` that will give it.
    async fn place(
        &self,
        column: u8,
        mut holders: impl Iterator<Item = &'a Member>,
    ) -> Result<(&'a Member, Receipt), Refusal> {
        let Gatherer { peers, lore, .. } = &self.writer.gatherer;
        let is_silent = |holder: &Member| {
            let patience = lore.reads.patience(peers.is_connected(&holder.id()));
            peers.is_deaf(&holder.id(), patience + WRITE_SLACK)
        };
        let mut put_off = Vec::new();
        let mut attempts = FuturesUnordered::new();
        let mut awaited: Vec<&Member> = Vec::new();
        let mut newest: Option<(&Member, Instant)> = None;
        let (mut refusal, mut fulls) = (Refusal::Unreachable, 0);
        loop {
            // Asking distant holders one by one would outlast the errand.
            if fulls >= FULL_IN_A_ROW && attempts.is_empty() {
                self.rooms().await;
            }
            let stalled = newest.filter(|(_, since)| since.elapsed() > STALLED_AFTER);
            stalled.inspect(|(holder, _)| lore.marks.set(holder.id(), Mark::Stalled));
            // A holder that is merely slow keeps its turn: another copy would only add to the load.
            if stalled.is_some() || newest.is_none_or(|(holder, _)| is_silent(holder)) {
                let sound = holders.find(|holder| {
                    let doubtful = is_silent(holder) || lore.marks.has(holder.id(), Mark::Cheat);
                    put_off.extend(doubtful.then_some(*holder));
                    !doubtful
                });
                newest = sound.or_else(|| put_off.pop()).map(|holder| (holder, Instant::now()));
                attempts.extend(newest.map(|(holder, _)| self.attempt(column, holder)));
                awaited.extend(newest.map(|(holder, _)| holder));
            }
            match timeout(WRITE_SLACK / 2, attempts.next()).await {
                Ok(Some((holder, Ok(receipt)))) => return Ok((holder, receipt)),
                Ok(Some((_, Err(Failure::Ours(refusal))))) => return Err(refusal),
                Ok(Some((holder, Err(Failure::Theirs(theirs))))) => {
                    if theirs == Refusal::Full {
                        self.full.lock().insert(holder.id());
                        fulls += 1;
                    }
                    refusal = if theirs == Refusal::Unreachable { refusal } else { theirs };
                    newest = newest.filter(|(newest, _)| *newest != holder);
                    awaited.retain(|other| *other != holder);
                }
                Ok(None) => return Err(refusal),
                // Waiting out suspects would leave no time to try another house.
                Err(_)
                    if newest.is_none() && awaited.iter().all(|it| peers.is_suspect(&it.id())) =>
                {
                    return Err(refusal);
                }
                Err(_) => {}
            }
        }
    }

    async fn attempt(
        &self,
        column: u8,
        holder: &'a Member,
    ) -> (&'a Member, Result<Receipt, Failure>) {
        let started = Instant::now();
        let mut outcome = self.obtain(column, holder).await;
        // A busy holder soon has time again, while a copy elsewhere would have to be moved later.
        while matches!(outcome, Err(Failure::Theirs(Refusal::Busy)))
            && started.elapsed() < STALLED_AFTER
        {
            sleep(BUSY_RETRY).await;
            outcome = self.obtain(column, holder).await;
        }
        let verified = outcome.and_then(|receipt| {
            if receipt.server == holder.id() && receipt.holds(&self.address(column), &self.nonce) {
                return Ok(receipt);
            }
            self.writer.gatherer.caught(holder.id());
            Err(Failure::Theirs(Refusal::Unreachable))
        });
        (holder, verified)
    }

    async fn obtain(&self, column: u8, holder: &Member) -> Result<Receipt, Failure> {
        let (address, nonce) = (self.address(column), self.nonce);
        let marks = &self.writer.gatherer.lore.marks;
        let (reason, sealing) = (self.reason, self.reason.sealing());
        if self.rooms.get().is_some_and(|rooms| rooms.rules_out(holder, column)) {
            return Err(Failure::Theirs(Refusal::Full));
        }
        // A full holder can still vouch for a block that it has.
        // Lent room may be back by now, and passing over a first choice would misplace the block.
        let is_full = marks.has(holder.id(), Mark::Full)
            && !(marks.has(holder.id(), Mark::Lent) && self.is_first_choice(column, holder));
        if (sealing != Sealing::No || is_full)
            && let Some(receipt) = self.call(holder, &Confirm { address, nonce, sealing }).await?
        {
            return Ok(receipt);
        }
        if is_full {
            self.met_lent.fetch_or(marks.has(holder.id(), Mark::Lent), Relaxed);
            return Err(Failure::Theirs(Refusal::Full));
        }
        let block = self.blocks[usize::from(column)].get_or_init(|| Box::pin(self.fetch(column)));
        let block = block.await.clone().map_err(Failure::Ours)?.into_inner();
        self.call(holder, &Put { block, reason, nonce }).await?.map_err(|refusal| {
            Failure::Theirs(match refusal {
                PutRefusal::Full | PutRefusal::Lent => {
                    marks.set(holder.id(), Mark::Full);
                    if refusal == PutRefusal::Lent {
                        marks.set(holder.id(), Mark::Lent);
                        self.met_lent.store(true, Relaxed);
                    }
                    Refusal::Full
                }
                PutRefusal::BadPass => Refusal::BadPass,
                PutRefusal::Busy => Refusal::Busy,
                PutRefusal::BadBlock | PutRefusal::Misplaced => Refusal::Unreachable,
            })
        })
    }

    async fn call<C: Call>(&self, holder: &Member, call: &C) -> Result<C::Reply, Failure> {
        let reply = self.writer.gatherer.peers.call(&holder.contact, call, WRITE_CALL_MAX).await;
        reply.map_err(|error| match error {
            CallError::Busy => Failure::Theirs(Refusal::Busy),
            _ => Failure::Theirs(Refusal::Unreachable),
        })
    }

    /// The block, with a stamp that holders will accept.
    async fn fetch(&self, column: u8) -> Result<CheckedBlock, Refusal> {
        let gatherer = &self.writer.gatherer;
        if !self.whole.initialized() {
            let copy = Search::new(gatherer, self.address(column), OPEN_HOUSES).first().await;
            let known = *self.valid_stamp.lock();
            if let Some(copy) = copy.filter(|it| known == Some(it.stamp) || gatherer.is_stamped(it))
            {
                *self.valid_stamp.lock() = Some(copy.stamp);
                return Ok(copy);
            }
        }
        let rebuild = || gatherer.rebuild(self.name, OPEN_HOUSES, Vec::new());
        match self.whole.get_or_init(rebuild).await {
            Ok(stripe) => Ok(stripe.block(column)),
            Err(Shortage { refusal, found }) => {
                found.iter().find(|block| block.address.column == column).cloned().ok_or(*refusal)
            }
        }
    }

    fn allowed(&self, column: u8, house: House) -> impl Iterator<Item = &'a Member> + use<'a> {
        self.roster.ring().candidates(self.address(column).position(), house).take(DEPTH)
    }

    fn is_first_choice(&self, column: u8, holder: &Member) -> bool {
        self.allowed(column, holder.house).next() == Some(holder)
    }

    fn address(&self, column: u8) -> BlockAddress {
        BlockAddress { stripe: self.name, column }
    }
}

fn is_of_new_operator(member: &Member, signed: &[(&Member, Receipt)]) -> bool {
    signed.iter().all(|(other, _)| other.operator != member.operator)
}

/// Why one holder gave no receipt.
enum Failure {
    /// The next holder may do better.
    Theirs(Refusal),
    /// The block is not to be had, so no holder can be sent it.
    Ours(Refusal),
}
