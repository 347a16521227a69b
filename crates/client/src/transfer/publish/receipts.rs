//! Storing and sealing stripes, and checking the receipts that prove it (P1, R3).

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use shelf_format::{Pass, Stamp, Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    handover::{Grid, Turn},
    receipt::{Nonce, Stage, StripeReceipts},
};
use tokio::{sync::Mutex, task::yield_now, time::timeout};

use super::PublishError;
use crate::{
    carrier::Route,
    transfer::{
        progress::Progress,
        session::{Session, Tries, Trouble},
    },
};

const SEALS_AT_ONCE: usize = 256;
const RELEASE_LIMIT: Duration = Duration::from_secs(3);

/// A new stripe, as the client sends it.
pub(super) struct Upload {
    pub(super) name: StripeName,
    pub(super) stamp: Stamp,
    pub(super) filler: [u8; 32],
    pub(super) used: Bytes,
}

impl Upload {
    pub(super) async fn stage(&self, session: &Session) -> Result<(), PublishError> {
        let Self { name, stamp, filler, .. } = *self;
        let store = |nonce| Errand::Store { name, stamp, filler, nonce, used: self.used.clone() };
        Ok(collect(session, session.tries_to_write(), &Mutex::new(()), name, Stage::Staged, store)
            .await?)
    }
}

/// Stages one stripe of noise, which costs next to no uplink.
pub(super) async fn stage_noise(
    session: &Session,
    pass: &Pass,
) -> Result<StripeName, PublishError> {
    let filler = session.host().random();
    let name = session.host().blocking(move || Stripe::padded(&[], &filler).name()).await;
    Upload { name, stamp: pass.stamp(&name), filler, used: Bytes::new() }.stage(session).await?;
    Ok(name)
}

/// Saves a stripe in all three houses at once, which shows the guards when.
pub(super) async fn place(session: &Session, name: StripeName) -> Result<(), Trouble> {
    let place = |nonce| Errand::Place { name, nonce };
    collect(session, session.tries_to_write(), &Mutex::new(()), name, Stage::Sealed, place).await
}

/// The order is random, so that it says nothing about stacks or about which stripes are new.
pub(super) async fn seal_all(
    session: &Session,
    pass: &Pass,
    mut names: Vec<StripeName>,
    progress: &Progress,
) -> Result<(), Trouble> {
    names.sort_unstable();
    names.dedup();
    names.shuffle(&mut session.host().rng());
    let (turn, checking) = (next_turn(session), Mutex::new(()));
    let seal = async |name| {
        let seal = |nonce| Errand::seal(name, nonce, turn, pass);
        match collect(session, session.tries_to_seal(), &checking, name, Stage::Sealed, seal).await
        {
            // Only the guards have room for a third copy, or a third operator.
            Err(Trouble::Refused(Refusal::Full | Refusal::Lent)) => {
                progress.note_shown_to_guards();
                place(session, name).await
            }
            outcome => outcome,
        }
    };
    let seals = stream::iter(names).map(seal).buffer_unordered(SEALS_AT_ONCE);
    seals.try_collect().await
}

/// Seals what a failed publish left, once and without checking. Staged stripes cannot be deleted,
/// and would otherwise lack their third copies, and serve nobody, until their staging expires.
pub(super) async fn release(
    session: &Session,
    pass: &Pass,
    mut names: Vec<StripeName>,
    why: &PublishError,
    progress: &Progress,
) {
    names.shuffle(&mut session.host().rng());
    let turn = next_turn(session);
    let seal = |name| {
        let nonce = session.host().random();
        let errand = match why {
            // Borrowing the last room would keep other publishers waiting in vain.
            PublishError::NetworkFull => {
                progress.note_shown_to_guards();
                Errand::Place { name, nonce }
            }
            _ => Errand::seal(name, nonce, turn, pass),
        };
        session.flow.call(errand, Route::Any).map(drop)
    };
    let _ =
        timeout(RELEASE_LIMIT, stream::iter(names).for_each_concurrent(SEALS_AT_ONCE, seal)).await;
}

fn next_turn(session: &Session) -> Turn {
    Grid::new(session.carrier.directory().network().grace, session.host().unix_time()).turn()
}

/// Repeats an errand until it brings back enough good receipts for a nonce of our choice.
async fn collect(
    session: &Session,
    mut tries: Tries<'_>,
    checking: &Mutex<()>,
    name: StripeName,
    stage: Stage,
    errand: impl Fn(Nonce) -> Errand,
) -> Result<(), Trouble> {
    loop {
        let (nonce, route) = (session.host().random(), tries.route());
        let Some((receipts, couriers)) = tries.ask::<StripeReceipts>(errand(nonce), route).await?
        else {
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
