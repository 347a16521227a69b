//! Storing and sealing stripes, and checking the receipts that prove it (P1, R3).

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::ready, stream};
use rand::seq::SliceRandom;
use shelf_format::{Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    host::Host,
    identity::ServerId,
    parcel::{Assembled, PART_BYTES_MAX, Recipe},
    receipt::{Nonce, Stage, StripeReceipts},
    time::Instant,
    token::Payment,
};
use tokio::{
    sync::{Mutex, Semaphore},
    task::yield_now,
};

use super::{
    PublishError,
    payer::Payer,
    shipping::{Shipped, Shipper},
    window::Window,
};
use crate::carrier::{Carrier, Delivered, Failure, Route};
use crate::transfer::{
    check::{Copies, Finding},
    session::{Session, Tries, Trouble},
};

const SEALS_AT_ONCE: usize = 256;
const CHECKS_AT_ONCE: usize = 128;
/// A disk may have been lost since an older seal, so its stripe is checked before the key is given.
const SEAL_TRUSTED_FOR: Duration = Duration::from_secs(30);
/// Answers that a stripe cannot be put together, after which it is uploaded whole.
const MISSES_MAX: u32 = 12;
const LACK_BELIEVED_BYTES: u64 = 2 * PART_BYTES_MAX as u64;

/// A new stripe, as the client sends it.
pub(super) struct Upload {
    pub(super) name: StripeName,
    pub(super) filler: [u8; 32],
    pub(super) used: Bytes,
}

/// The same stripe as parcels at their depots, which a courier stacks on the randomizers itself.
pub(super) struct Parcels<'a> {
    shipper: &'a Shipper<'a>,
    /// `None` once they are given up for a whole upload.
    shipped: Mutex<Option<Shipped>>,
    randomizers: [StripeName; 2],
}

impl<'a> Parcels<'a> {
    pub(super) fn new(
        shipper: &'a Shipper,
        shipped: Shipped,
        randomizers: [StripeName; 2],
    ) -> Self {
        Self { shipper, shipped: Mutex::new(Some(shipped)), randomizers }
    }

    /// Has a courier assemble and store the stripe. False if it must be uploaded whole.
    async fn store<F: Future<Output = Result<(), Trouble>>>(
        &self,
        collector: &mut Collector<'_>,
        errand: impl Fn(Nonce, Recipe) -> Errand,
        after_full: impl Fn() -> F,
    ) -> Result<bool, Trouble> {
        let (mut shipped, mut misses, mut has_doubted) = (self.shipped.lock().await, 0, false);
        while let Some(parcels) = &mut *shipped
            && misses < MISSES_MAX
        {
            let recipe = Recipe { shipment: parcels.shipment, randomizers: self.randomizers };
            let (nonce, outcome) =
                collector.ask(|nonce| errand(nonce, recipe), &after_full).await?;
            if let Err(Failure::Refused {
                refusal: Refusal::Malformed | Refusal::NotFound, ..
            }) = outcome
            {
                misses += 1;
            }
            let Some((answer, couriers)) = collector.tries.decode(outcome).await? else { continue };
            let gaps = match answer {
                Assembled::Stored(receipts) => {
                    match collector.accept(receipts, nonce, couriers).await? {
                        true => return Ok(true),
                        false => continue,
                    }
                }
                Assembled::Lacks(gaps) => gaps,
            };
            misses += 1;
            // Asking another courier is quicker than sending much again on one courier's word.
            let lacking: u64 = gaps.iter().map(|gap| gap.len() as u64).sum();
            has_doubted = !has_doubted && lacking > LACK_BELIEVED_BYTES;
            if !has_doubted && !self.shipper.fill(parcels, &gaps).await? {
                break;
            }
            collector.session.succeeded();
            collector.tries.failed(Trouble::Refused(Refusal::Unreachable), couriers).await?;
        }
        *shipped = None;
        Ok(false)
    }
}

impl Upload {
    /// Says whether it cost a token.
    pub(super) async fn stage<F: Future<Output = ()>>(
        &self,
        session: &Session,
        payer: &Payer,
        parcels: Option<&Parcels<'_>>,
        stored: impl Fn() -> F,
    ) -> Result<bool, PublishError> {
        let (name, filler, checking) = (self.name, self.filler, &Checking::new(&session.carrier));
        // The next try may find other holders, and must not compete with the copies of this one.
        let make_way = || async {
            let abandon = Errand::abandon(name, &*payer.permit_key().await);
            session.call(&abandon, &Route::Any).await.map(drop)
        };
        let stored = &stored;
        let send = |payment: Payment, tries| async move {
            let mut collector = Collector {
                session,
                tries,
                checking,
                name,
                stage: Stage::Staged,
                window: &Window::new(1),
            };
            let assemble = |nonce, recipe| Errand::Assemble {
                name,
                payment: payment.clone(),
                filler,
                nonce,
                recipe,
            };
            let store = |nonce| {
                let (payment, used) = (payment.clone(), self.used.clone());
                Errand::Store { name, payment, filler, nonce, used }
            };
            match parcels {
                Some(parcels) if parcels.store(&mut collector, assemble, make_way).await? => {}
                _ => collector.collect(store, make_way).await?,
            }
            stored().await;
            Ok(())
        };
        payer.pay(session, name, send).await
    }
}

/// Stages one stripe of noise, which costs next to no uplink.
pub(super) async fn stage_noise(
    session: &Session,
    payer: &Payer,
) -> Result<StripeName, PublishError> {
    let filler = session.host().random();
    let name = session.host().blocking(move || Stripe::padded(&[], &filler).name()).await;
    Upload { name, filler, used: Bytes::new() }.stage(session, payer, None, || async {}).await?;
    Ok(name)
}

/// The uploads that a courier says have given way. Nothing proves its word.
pub(super) async fn reported_gone(
    session: &Session,
    names: Vec<StripeName>,
) -> Result<Vec<StripeName>, Trouble> {
    let check = async |name| {
        let copies = Copies::of(session, name).await?;
        Ok::<_, Trouble>((copies.can_seal() == Finding::No).then_some(name))
    };
    let checks: Vec<_> = names.into_iter().map(check).collect();
    let gone: Vec<_> = stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
    Ok(gone.into_iter().flatten().collect())
}

/// The order is random, so that it says nothing about stacks or about which stripes are new.
pub(super) async fn seal_all(
    session: &Session,
    payer: &Payer,
    mut names: Vec<StripeName>,
) -> Result<(), Trouble> {
    names.sort_unstable();
    names.dedup();
    names.shuffle(&mut session.host().rng());
    let checking = &Checking::new(&session.carrier);
    let window = &Window::new(names.len().min(SEALS_AT_ONCE));
    let sealed = |name| {
        payer.permitted(session, move |key| {
            let seal = move |nonce| Errand::seal(name, nonce, &key);
            let tries = session.tries_to_seal();
            Collector { session, tries, checking, name, stage: Stage::Sealed, window }
                .collect(seal, || ready(Ok(())))
        })
    };
    // Holders may have signed long before a slow lane brings their receipts.
    let seal = |name| {
        let asked_at = Instant::now();
        sealed(name).map_ok(move |()| (name, asked_at))
    };
    let seals = stream::iter(names).map(seal).buffer_unordered(SEALS_AT_ONCE);
    let mut old: Vec<_> = seals.try_collect().await?;
    old.retain(|(_, at)| at.elapsed() > SEAL_TRUSTED_FOR);
    let renew = async |(name, _)| {
        if Copies::of(session, name).await?.is_whole() { Ok(()) } else { sealed(name).await }
    };
    let renewals = Vec::from_iter(old.into_iter().map(renew));
    stream::iter(renewals).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
}

/// The tries at getting one stripe's receipts.
struct Collector<'a> {
    session: &'a Session,
    tries: Tries<'a>,
    checking: &'a Checking,
    name: StripeName,
    stage: Stage,
    window: &'a Window,
}

impl Collector<'_> {
    /// Repeats an errand until it brings back enough good receipts for a nonce of our choice.
    async fn collect<F: Future<Output = Result<(), Trouble>>>(
        mut self,
        errand: impl Fn(Nonce) -> Errand,
        after_full: impl Fn() -> F,
    ) -> Result<(), Trouble> {
        loop {
            let (nonce, outcome) = self.ask(&errand, &after_full).await?;
            if let Some((receipts, couriers)) = self.tries.decode(outcome).await?
                && self.accept(receipts, nonce, couriers).await?
            {
                return Ok(());
            }
        }
    }

    /// One try, with a new nonce.
    async fn ask<F: Future<Output = Result<(), Trouble>>>(
        &self,
        errand: impl Fn(Nonce) -> Errand,
        after_full: impl Fn() -> F,
    ) -> Result<(Nonce, Result<Delivered, Failure>), Trouble> {
        let nonce = self.session.host().random();
        let (errand, route) = (errand(nonce), self.tries.route());
        let outcome = self.window.run(self.session.call(&errand, &route)).await?;
        if matches!(outcome, Err(Failure::Refused { refusal: Refusal::Full, .. })) {
            after_full().await?;
        }
        Ok((nonce, outcome))
    }

    /// Whether `receipts` are enough. If not, that counts as a failure of `couriers`.
    async fn accept(
        &mut self,
        receipts: StripeReceipts,
        nonce: Nonce,
        couriers: Vec<ServerId>,
    ) -> Result<bool, Trouble> {
        let (name, stage, roster) =
            (self.name, self.stage, self.session.carrier.directory().current());
        if self
            .checking
            .in_turn(move || receipts.check(&name, &nonce, &roster, stage).is_ok())
            .await
        {
            self.session.succeeded();
            return Ok(true);
        }
        self.tries.failed(Trouble::Wrong, couriers).await.map(|()| false)
    }
}

/// Gives receipts their turns. They come by the hundred, and with many threads checking them the
/// beat of the link would wait for a processor (R7).
struct Checking {
    turns: Semaphore,
    /// Only a lane of many links, whose machine has many cores, checks on other threads.
    apart: Option<Host>,
}

impl Checking {
    fn new(carrier: &Carrier) -> Self {
        let threads = carrier.lane().links() / 2;
        Self {
            turns: Semaphore::new(threads.max(1)),
            apart: (threads > 0).then(|| carrier.host().clone()),
        }
    }

    /// Runs a few milliseconds of work, as a step of its own.
    async fn in_turn(&self, work: impl FnOnce() -> bool + Send + 'static) -> bool {
        let _turn = self.turns.acquire().await;
        match &self.apart {
            Some(host) => host.blocking(work).await,
            None => yield_now().map(|()| work()).await,
        }
    }
}
