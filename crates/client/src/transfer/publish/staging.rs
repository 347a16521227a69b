//! The first phase of a publish: every load becomes a stack, whose new stripe is uploaded.
//!
//! A stack's names are known as soon as its randomizers are, so the index and the root never
//! wait for an upload. Downloads and uploads overlap, and both directions of the lane stay full.

use std::{
    mem,
    pin::pin,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, SinkExt, StreamExt, TryFutureExt, TryStreamExt,
    channel::mpsc,
    future::{ready, try_join, try_join_all},
    stream,
};
use shelf_format::{FileKey, STRIPE_DATA_BYTES, Stack, Stripe, StripeName, xor_into};
use shelf_net::{
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    time::timeout,
};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    Payer, PublishError, Publisher,
    checkpoint::{Log, TAG_BYTES},
    losses::Losses,
    randomizers::{Pair, Picker},
    receipts::{Parcels, Upload},
    resume::{self, Resume},
    room::Room,
    shipping::{Shipper, Shipping},
    source::{Source, StackLoad},
    work::Bill,
};
use crate::transfer::{
    memory::acquire,
    progress::{Credit, Progress},
    session::Session,
};

/// How far ahead of the lane each direction is fed.
const WINDOW_SECONDS: u64 = 2;
const WINDOW_STACKS: std::ops::RangeInclusive<usize> = 3..=24;
/// Each takes several round trips, and they are finished in order.
pub(super) const STACKS_PER_LINK: usize = 15;
/// How often a stack gets other randomizers, so that its new stripe falls elsewhere on the ring.
const REDRAWS_MAX: usize = 3;
const PAIR_BYTES: u64 = 2 * STRIPE_DATA_BYTES as u64;

pub(super) struct Staging<'a> {
    pub(super) publisher: &'a Publisher,
    pub(super) payer: &'a Payer,
    pub(super) picker: Picker,
    pub(super) shipper: Shipper<'a>,
    pub(super) log: &'a Log,
    pub(super) losses: &'a Losses,
    pub(super) room: &'a Room,
    /// Only with a rationed pass.
    pub(super) bill: Option<&'a Bill<'a>>,
    pub(super) progress: &'a Progress,
    /// Read while a load is hashed, which comes before it asks for its randomizers.
    pub(super) marking: tokio::sync::RwLock<()>,
}

/// A stack whose new stripe is still to be uploaded.
struct Made {
    stack: Stack,
    upload: Upload,
    /// Of its record in the checkpoint.
    tag: [u8; TAG_BYTES],
    credit: Credit,
    randomizers: [StripeName; 2],
    /// It is shipped again if a hold has taken the place of its parcels, and then ends.
    load: Bytes,
    shipping: Shipping,
    _place: OwnedSemaphorePermit,
}

enum Stacked {
    Made(Box<Made>),
    /// An earlier run staged it.
    Resumed(Stack),
}

enum Prepared {
    Load(Stacked),
    ForRoot(ForRoot),
}

/// The root's place, and its randomizers if they are fetched before the root can be made.
type ForRoot = (Option<Pair>, OwnedSemaphorePermit);

type Uploads = mpsc::Sender<Box<Made>>;

impl Staging<'_> {
    /// Returns the key, which is not safe to give out yet, and the stripes of all stacks.
    pub(super) async fn run(
        &self,
        source: &mut Source<'_>,
    ) -> Result<(FileKey, Vec<StripeName>), PublishError> {
        // Uploads get a flow of their own, so that requests for randomizers do not queue behind them.
        let session = Session::new(&self.publisher.carrier);
        let (uploads, queue) = mpsc::channel(0);
        let window = upload_window(self.publisher.carrier.lane());
        let upload = queue
            .map(Ok)
            .try_for_each_concurrent(window, |made| self.upload(&session, made))
            .boxed();
        let (staged, ()) = futures::try_join!(self.make_all(source, uploads), upload)?;
        Ok(staged)
    }

    async fn make_all(
        &self,
        source: &mut Source<'_>,
        mut uploads: Uploads,
    ) -> Result<(FileKey, Vec<StripeName>), PublishError> {
        let (mut stripes, mut for_root) = (Vec::new(), None);
        loop {
            let stacks = self.make_level(source, &mut uploads, &mut for_root).await?;
            stripes.extend(stacks.iter().flat_map(Stack::stripes));
            if let Some((root, load)) = source.climb().await {
                let (pair, place) = for_root.expect("the first level ends with the root's place");
                let stack = match self.resume_or_make(load, pair, place).await? {
                    Stacked::Made(made) => send(&mut uploads, made).await,
                    Stacked::Resumed(stack) => stack,
                };
                stripes.extend(stack.stripes());
                return Ok((root.into_key(stack), stripes));
            }
        }
    }

    /// The stacks for the loads of one level, in order.
    async fn make_level(
        &self,
        source: &mut Source<'_>,
        uploads: &mut Uploads,
        for_root: &mut Option<ForRoot>,
    ) -> Result<Vec<Stack>, PublishError> {
        let placed = source.placed.clone();
        // Places are taken in order, so the oldest stack can always finish and free its own.
        let loads =
            stream::try_unfold((source, for_root.is_none()), |(source, root_due)| async move {
                let load = source.next().await?;
                self.room.need(source.stacks_min());
                if let Some(bill) = self.bill {
                    bill.ensure(source.stacks_min()).await?;
                }
                if load.is_none() && !root_due {
                    return Ok(None);
                }
                let (root_due, place) =
                    (root_due && load.is_some(), acquire(&self.publisher.stacks, 1).await);
                Ok::<_, PublishError>(Some((
                    self.prepare(load, place, source.stacks_min()),
                    (source, root_due),
                )))
            });
        let mut prepared =
            loads.try_buffered(window(self.publisher.carrier.lane(), Lane::down_rate)).boxed();
        let mut stacks = Vec::new();
        while let Some(next) = prepared.try_next().await? {
            let stack = match next {
                Prepared::Load(Stacked::Made(made)) => send(uploads, made).await,
                Prepared::Load(Stacked::Resumed(stack)) => stack,
                Prepared::ForRoot(kept) => {
                    *for_root = Some(kept);
                    continue;
                }
            };
            stacks.push(stack);
            placed.lock().push(stack);
        }
        Ok(stacks)
    }

    async fn prepare(
        &self,
        load: Option<StackLoad>,
        place: OwnedSemaphorePermit,
        stacks: usize,
    ) -> Result<Prepared, PublishError> {
        let Some(load) = load else {
            // The root is made last, so its randomizers must not come before those of a load.
            if self.publisher.carrier.lane().is_fast() {
                drop(self.marking.write().await);
            }
            // A lone root can be made at once, and shipped while its randomizers come.
            let is_lone = stacks == 1 && self.shipper.is_in_use();
            let pair = if is_lone { None } else { Some(self.picker.pair().await?) };
            return Ok(Prepared::ForRoot((pair, place)));
        };
        Ok(Prepared::Load(self.resume_or_make(load, None, place).await?))
    }

    /// `pair` is randomizers that are at hand, for a load that no earlier run has made a stack for.
    async fn resume_or_make(
        &self,
        load: StackLoad,
        mut pair: Option<Pair>,
        place: OwnedSemaphorePermit,
    ) -> Result<Stacked, PublishError> {
        let marking = self.marking.read().await;
        let mark = self.log.mark(load.bytes.clone()).await;
        drop(marking);
        let mut redraws = REDRAWS_MAX;
        if let Some((stack, new)) = self.log.records.find(&mark) {
            match resume::judge(&self.picker, self.losses, stack, new).await? {
                Resume::Keep => {
                    self.count_payment(&mark.tag, new).await?;
                    self.picker.note(new, stack.stripes());
                    self.room.note_upload(new);
                    self.room.note_stored(new);
                    self.progress.reuse(load.credit);
                    return Ok(Stacked::Resumed(stack));
                }
                // It may be paid for.
                Resume::Upload(on) => (pair, redraws) = (Some(on), 0),
            }
        }
        let pair = async {
            match pair {
                Some(pair) => Ok(pair),
                None => self.picker.pair().await,
            }
        };
        let mut credit = self.progress.credit(load.credit);
        let (pair, shipping) = self.ship_beside(pair, &load.bytes, &mut credit).await?;
        let (mut randomizers, mut upload) = self.mix(&load.bytes, pair, mark.filler).await;
        while redraws > 0 && !self.room.has_place(upload.name).await {
            redraws -= 1;
            let pair = self.picker.pair().await?;
            (randomizers, upload) = self.mix(&load.bytes, pair, mark.filler).await;
        }
        // Only someone who knew the ciphertext could have offered the new stripe as a randomizer.
        let stack = Stack::new([randomizers[0], randomizers[1], upload.name])
            .ok_or(PublishError::NoRandomizers)?;
        let tag = mark.tag;
        self.picker.note(upload.name, stack.stripes());
        self.log.note(mark, load.sent, stack, upload.name).await?;
        let load = load.bytes;
        let made = Made { stack, upload, tag, credit, randomizers, load, shipping, _place: place };
        Ok(Stacked::Made(Box::new(made)))
    }

    /// Ships `load` while its randomizers come. Progress follows whichever is further behind.
    async fn ship_beside(
        &self,
        pair: impl Future<Output = Result<Pair, PublishError>>,
        load: &Bytes,
        credit: &mut Credit,
    ) -> Result<(Pair, Shipping), PublishError> {
        if !self.shipper.is_in_use() {
            return Ok((pair.await?, Shipping::LaneWasFast));
        }
        let (flow, has_pair, kept) =
            (&self.picker.session.flow, AtomicBool::new(false), AtomicUsize::new(0));
        let read_before = flow.bytes_read();
        let pair = pair.inspect(|_| has_pair.store(true, Relaxed));
        let shipped = self.shipper.ship(load.clone(), &kept).map_err(PublishError::from);
        let mut both = pin!(try_join(pair, shipped));
        loop {
            let outcome = timeout(self.publisher.carrier.lane().tick(), &mut both).await;
            let read = match has_pair.load(Relaxed) {
                true => u64::MAX,
                false => (flow.bytes_read() - read_before) * load.len() as u64 / PAIR_BYTES,
            };
            // The store is still to come.
            credit.show(read.min(kept.load(Relaxed) as u64) as usize, load.len() + 1);
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// A run that was killed before a store's answer came has paid, and not noted it.
    async fn count_payment(
        &self,
        tag: &[u8; TAG_BYTES],
        new: StripeName,
    ) -> Result<(), PublishError> {
        let Some((wallet, bill)) = self.payer.wallet().zip(self.bill) else { return Ok(()) };
        if !self.log.is_paid(tag) {
            self.note_paid(tag).await;
        }
        if wallet.found_stored(&new).await? {
            bill.spend();
        }
        Ok(())
    }

    /// Call it before the wallet counts the token, so that no crash makes a paid stack look unpaid.
    async fn note_paid(&self, tag: &[u8; TAG_BYTES]) {
        if self.bill.is_some()
            && let Err(error) = self.log.note_paid(tag).await
        {
            log::warn!("{error}");
        }
    }

    /// The names of a pair, and the new stripe that stacks `load` on it.
    async fn mix(
        &self,
        load: &Bytes,
        [first, second]: Pair,
        filler: [u8; 32],
    ) -> ([StripeName; 2], Upload) {
        let (names, load) = ([first.name, second.name], load.clone());
        let upload = self.publisher.carrier.host().blocking(move || {
            let mut used = Vec::from(load);
            for randomizer in [first.data, second.data] {
                let mask = &randomizer[..used.len()];
                xor_into(&mut used, mask);
            }
            let name = Stripe::padded(&used, &filler).name();
            Upload { name, filler, used: used.into() }
        });
        (names, upload.await)
    }

    async fn upload(&self, session: &Session, mut made: Box<Made>) -> Result<(), PublishError> {
        self.room.ensure().await?;
        self.room.note_upload(made.upload.name);
        loop {
            if matches!(made.shipping, Shipping::LaneWasFast) && self.shipper.is_in_use() {
                made.shipping = self.shipper.ship(made.load.clone(), &AtomicUsize::new(0)).await?;
                continue;
            }
            let parcels = match mem::replace(&mut made.shipping, Shipping::LaneWasFast) {
                Shipping::Done(it) => Some(Parcels::new(&self.shipper, it, made.randomizers)),
                Shipping::LaneWasFast | Shipping::NotWorthIt => None,
            };
            // On a slow lane a whole upload would go on trying for a minute, and then fail.
            tokio::select! {
                biased;
                () = self.shipper.until_a_hold_ends() => {}
                outcome = self.stage(session, &mut made, parcels.as_ref()) => return outcome,
            }
            if let Some(shipped) = parcels.and_then(Parcels::into_shipped) {
                made.shipping = Shipping::Done(shipped);
            }
        }
    }

    async fn stage(
        &self,
        session: &Session,
        made: &mut Made,
        parcels: Option<&Parcels<'_>>,
    ) -> Result<(), PublishError> {
        let name = made.upload.name;
        // Its first courier may have parked it. The failed seal has shown its name to another anyway.
        let shunned = self.losses.lost_by(&name);
        let stored = |courier| {
            self.losses.note_stored(name, courier);
            self.note_paid(&made.tag)
        };
        if self
            .room
            .insist(|| made.upload.stage(session, self.payer, parcels, shunned, stored))
            .await?
        {
            self.bill.into_iter().for_each(Bill::spend);
        }
        self.room.note_stored(made.upload.name);
        self.room.keep_to_yield(&made.upload);
        made.credit.show_all();
        Ok(())
    }

    /// Returns once the publish has its turn, and has uploaded again what it gave up meanwhile.
    pub(super) async fn until_ready_to_seal(&self) -> Result<(), PublishError> {
        let session = Session::new(&self.publisher.carrier);
        loop {
            self.room.ensure_seal().await?;
            let yielded = self.room.take_yielded();
            if yielded.is_empty() {
                return Ok(());
            }
            try_join_all(yielded.iter().map(|it| self.upload_again(&session, it))).await?;
        }
    }

    /// The stripe's token pays for this too.
    async fn upload_again(&self, session: &Session, upload: &Upload) -> Result<(), PublishError> {
        self.room.ensure().await?;
        let stored = |courier| {
            self.losses.note_stored(upload.name, courier);
            ready(())
        };
        if self.room.insist(|| upload.stage(session, self.payer, None, None, stored)).await? {
            self.bill.into_iter().for_each(Bill::spend);
        }
        self.room.note_stored(upload.name);
        self.room.keep_to_yield(upload);
        Ok(())
    }
}

async fn send(uploads: &mut Uploads, made: Box<Made>) -> Stack {
    let stack = made.stack;
    // The queue closes only when an upload has failed, and that error ends the publish.
    let _ = uploads.feed(made).await;
    stack
}

/// Where one stripe outlasts the window, each circuit also needs one that waits for its turn.
fn upload_window(lane: Lane) -> usize {
    let ahead = lane.circuit_bytes_in(Direction::Up, Duration::from_secs(WINDOW_SECONDS));
    window(lane, Lane::up_rate) + if ahead < STRIPE_DATA_BYTES { CIRCUITS_PER_LINK } else { 0 }
}

/// How many stacks to have on their way, when their loads move at `rate` bytes a second.
fn window(lane: Lane, rate: fn(Lane) -> u64) -> usize {
    let stacks = (rate(lane) * WINDOW_SECONDS) as usize / STRIPE_DATA_BYTES + 1;
    let most = (STACKS_PER_LINK * lane.links()).max(*WINDOW_STACKS.end());
    stacks.clamp(*WINDOW_STACKS.start(), most)
}
