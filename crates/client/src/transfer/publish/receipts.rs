//! Storing stripes, and checking the receipts for stores and seals (P1, R3).

use bytes::Bytes;
use futures::FutureExt;
use shelf_format::{Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    host::Host,
    identity::ServerId,
    parcel::{Assembled, PART_BYTES_MAX, Recipe},
    receipt::{Nonce, Stage, StripeReceipts},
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
use crate::transfer::session::{Session, Tries, Trouble};

/// Answers that a stripe cannot be put together, after which it is uploaded whole.
const MISSES_MAX: u32 = 12;
const LACK_BELIEVED_BYTES: u64 = 2 * PART_BYTES_MAX as u64;

/// A new stripe, as the client sends it.
#[derive(Clone)]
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

    /// `None` if they have been given up.
    pub(super) fn into_shipped(self) -> Option<Shipped> {
        self.shipped.into_inner()
    }

    /// Has a courier assemble and store the stripe. `None` if it must be uploaded whole.
    async fn store<F: Future<Output = Result<(), Trouble>>>(
        &self,
        collector: &mut Collector<'_>,
        errand: impl Fn(Nonce, Recipe) -> Errand,
        after_full: impl Fn() -> F,
    ) -> Result<Option<Sound>, Trouble> {
        let (mut shipped, mut misses, mut has_doubted) = (self.shipped.lock().await, 0, false);
        while let Some(parcels) = &mut *shipped
            && misses < MISSES_MAX
        {
            let recipe = Recipe { shipment: parcels.shipment, randomizers: self.randomizers };
            let (nonce, outcome) = collector
                .ask(collector.tries.route(), |nonce| errand(nonce, recipe), &after_full)
                .await?;
            if let Err(Failure::Refused {
                refusal: Refusal::Malformed | Refusal::NotFound, ..
            }) = outcome
            {
                misses += 1;
            }
            let Some((answer, couriers)) = collector.tries.decode(outcome).await? else { continue };
            let gaps = match answer {
                Assembled::Stored(receipts) => {
                    let Some(sound) = collector.check(receipts, nonce, couriers).await? else {
                        continue;
                    };
                    collector.session.succeeded();
                    return Ok(Some(sound));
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
        Ok(None)
    }
}

impl Upload {
    /// Says whether it cost a token. `shunned` stores it only if no other courier will, and `stored`
    /// is told which did.
    pub(super) async fn stage<F: Future<Output = ()>>(
        &self,
        session: &Session,
        payer: &Payer,
        parcels: Option<&Parcels<'_>>,
        shunned: Option<ServerId>,
        stored: impl Fn(ServerId) -> F,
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
                tries: Tries::avoiding(tries, shunned),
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
            let assembled = match parcels {
                Some(parcels) => parcels.store(&mut collector, assemble, make_way).await?,
                None => None,
            };
            let sound = match assembled {
                Some(sound) => sound,
                None => collector.collect(store, make_way).await?,
            };
            stored(sound.courier).await;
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
    Upload { name, filler, used: Bytes::new() }
        .stage(session, payer, None, None, |_| async {})
        .await?;
    Ok(name)
}

/// The tries at getting one stripe's receipts.
pub(super) struct Collector<'a> {
    pub(super) session: &'a Session,
    pub(super) tries: Tries<'a>,
    pub(super) checking: &'a Checking,
    pub(super) name: StripeName,
    pub(super) stage: Stage,
    pub(super) window: &'a Window,
}

/// Receipts that have passed their check.
pub(super) struct Sound {
    /// Who brought them.
    pub(super) courier: ServerId,
    /// The columns that some fallback has signed for.
    pub(super) moved_columns: usize,
}

impl Collector<'_> {
    /// Repeats an errand until it brings back enough good receipts for a nonce of our choice.
    async fn collect<F: Future<Output = Result<(), Trouble>>>(
        mut self,
        errand: impl Fn(Nonce) -> Errand,
        after_full: impl Fn() -> F,
    ) -> Result<Sound, Trouble> {
        loop {
            let (nonce, outcome) = self.ask(self.tries.route(), &errand, &after_full).await?;
            if let Some((receipts, couriers)) = self.tries.decode(outcome).await?
                && let Some(sound) = self.check(receipts, nonce, couriers).await?
            {
                self.session.succeeded();
                return Ok(sound);
            }
        }
    }

    /// One try, with a new nonce.
    pub(super) async fn ask<F: Future<Output = Result<(), Trouble>>>(
        &self,
        route: Route,
        errand: impl Fn(Nonce) -> Errand,
        after_full: impl Fn() -> F,
    ) -> Result<(Nonce, Result<Delivered, Failure>), Trouble> {
        let nonce = self.session.host().random();
        let errand = errand(nonce);
        let outcome = self.window.run(self.session.call(&errand, &route)).await?;
        if matches!(outcome, Err(Failure::Refused { refusal: Refusal::Full, .. })) {
            after_full().await?;
        }
        Ok((nonce, outcome))
    }

    /// `None` unless `receipts` are enough, which counts as a failure of `couriers`.
    pub(super) async fn check(
        &mut self,
        receipts: StripeReceipts,
        nonce: Nonce,
        couriers: Vec<ServerId>,
    ) -> Result<Option<Sound>, Trouble> {
        let (name, stage) = (self.name, self.stage);
        let roster = self.session.carrier.directory().current();
        let check = move || receipts.moved_columns(&name, &nonce, &roster, stage);
        match (self.checking.in_turn(check).await, &couriers[..]) {
            (Ok(moved_columns), &[courier]) => Ok(Some(Sound { courier, moved_columns })),
            _ => self.tries.failed(Trouble::Wrong, couriers).await.map(|()| None),
        }
    }
}

/// Gives receipts their turns. They come by the hundred, and with many threads checking them the
/// beat of the link would wait for a processor (R7).
pub(super) struct Checking {
    turns: Semaphore,
    /// Only a lane of many links, whose machine has many cores, checks on other threads.
    apart: Option<Host>,
}

impl Checking {
    pub(super) fn new(carrier: &Carrier) -> Self {
        let threads = carrier.lane().links() / 2;
        Self {
            turns: Semaphore::new(threads.max(1)),
            apart: (threads > 0).then(|| carrier.host().clone()),
        }
    }

    /// Runs a few milliseconds of work, as a step of its own.
    async fn in_turn<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.turns.acquire().await;
        match &self.apart {
            Some(host) => host.blocking(work).await,
            None => yield_now().map(|()| work()).await,
        }
    }
}
