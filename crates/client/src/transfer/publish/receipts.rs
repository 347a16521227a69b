//! Storing and sealing stripes, and checking the receipts that prove it (P1, R3).

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::ready, stream};
use rand::seq::SliceRandom;
use shelf_format::{Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    receipt::{Nonce, Stage, StripeReceipts},
    token::Payment,
};
use tokio::{sync::Mutex, task::yield_now};

use super::{PublishError, payer::Payer};
use crate::carrier::{Failure, Route};
use crate::transfer::{
    check::Copies,
    session::{Session, Tries, Trouble},
};

const SEALS_AT_ONCE: usize = 256;
const CHECKS_AT_ONCE: usize = 128;

/// A new stripe, as the client sends it.
pub(super) struct Upload {
    pub(super) name: StripeName,
    pub(super) filler: [u8; 32],
    pub(super) used: Bytes,
}

impl Upload {
    /// Says whether it cost a token.
    pub(super) async fn stage<F: Future<Output = ()>>(
        &self,
        session: &Session,
        payer: &Payer,
        stored: impl Fn() -> F,
    ) -> Result<bool, PublishError> {
        let (name, filler, checking) = (self.name, self.filler, &Mutex::new(()));
        // The next try may find other holders, and must not compete with the copies of this one.
        let make_way = || async {
            let abandon = Errand::abandon(name, &*payer.permit_key().await);
            session.call(&abandon, &Route::Any).await.map(drop)
        };
        let send = |payment: Payment, tries| {
            let store = move |nonce| {
                let (payment, used) = (payment.clone(), self.used.clone());
                Errand::Store { name, payment, filler, nonce, used }
            };
            collect(session, tries, checking, name, Stage::Staged, store, make_way)
                .and_then(|()| stored().map(Ok))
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
    Upload { name, filler, used: Bytes::new() }.stage(session, payer, || async {}).await?;
    Ok(name)
}

/// The uploads that a courier says have given way. Nothing proves its word.
pub(super) async fn reported_gone(
    session: &Session,
    names: Vec<StripeName>,
) -> Result<Vec<StripeName>, Trouble> {
    let check = async |name| {
        let copies = Copies::of(session, name).await?;
        Ok::<_, Trouble>(copies.is_some_and(|it| !it.can_seal()).then_some(name))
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
    let checking = &Mutex::new(());
    let seal = |name| {
        payer.permitted(session, move |key| {
            let seal = move |nonce| Errand::seal(name, nonce, &key);
            collect(session, session.tries_to_seal(), checking, name, Stage::Sealed, seal, || {
                ready(Ok(()))
            })
        })
    };
    stream::iter(names).map(seal).buffer_unordered(SEALS_AT_ONCE).try_collect().await
}

/// Repeats an errand until it brings back enough good receipts for a nonce of our choice.
async fn collect<F: Future<Output = Result<(), Trouble>>>(
    session: &Session,
    mut tries: Tries<'_>,
    checking: &Mutex<()>,
    name: StripeName,
    stage: Stage,
    errand: impl Fn(Nonce) -> Errand,
    after_full: impl Fn() -> F,
) -> Result<(), Trouble> {
    loop {
        let (nonce, route) = (session.host().random(), tries.route());
        let outcome = session.call(&errand(nonce), &route).await?;
        if matches!(outcome, Err(Failure::Refused { refusal: Refusal::Full, .. })) {
            after_full().await?;
        }
        let Some((receipts, couriers)) = tries.decode::<StripeReceipts>(outcome).await? else {
            continue;
        };
        let roster = session.carrier.directory().current();
        if in_turn(checking, || receipts.check(&name, &nonce, &roster, stage)).await.is_ok() {
            session.succeeded();
            return Ok(());
        }
        tries.failed(Trouble::Wrong, couriers).await?;
    }
}

/// Runs a millisecond of work on this thread, as a step of its own. Receipts come by the hundred,
/// and with several threads checking them the beat of the link would wait for a processor (R7).
async fn in_turn<T>(queue: &Mutex<()>, work: impl FnOnce() -> T) -> T {
    let _turn = queue.lock().await;
    yield_now().await;
    work()
}
