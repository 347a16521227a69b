//! The second phase of a publish: every stripe is made permanent, by two operators' servers at least.

use std::time::Duration;

use futures::{
    StreamExt, TryFutureExt, TryStreamExt,
    future::{ready, try_join},
    stream,
};
use rand::seq::SliceRandom;
use shelf_format::{Pass, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    receipt::Stage,
    time::Instant,
};

use super::{
    PublishError,
    losses::Losses,
    payer::Payer,
    receipts::{Checking, Collector},
    seconding::Seconders,
    window::Window,
};
use crate::{
    carrier::{CircuitHandle, Failure, Route},
    transfer::{
        check::{Copies, Finding},
        session::{Session, Trouble},
    },
};

const SEALS_AT_ONCE: usize = 256;
/// Up to so many stripes, a publish has each sealed and seconded at once, which saves a round trip.
/// More must be spread over the circuits as those have room, and then the courier is not known ahead.
const FEW_STRIPES: usize = 8;
const CHECKS_AT_ONCE: usize = 128;
/// A disk may have been lost since an older seal, so its stripe is checked before the key is given.
const SEAL_TRUSTED_FOR: Duration = Duration::from_secs(30);

/// The seals of one burst.
struct Sealer<'a> {
    session: &'a Session,
    checking: Checking,
    window: &'a Window,
    seconders: Seconders<'a>,
    losses: &'a Losses,
    has_few_stripes: bool,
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
/// `secret` draws the servers that second the seals.
pub(super) async fn seal_all(
    session: &Session,
    payer: &Payer,
    secret: [u8; 32],
    losses: &Losses,
    mut names: Vec<StripeName>,
) -> Result<(), PublishError> {
    names.sort_unstable();
    names.dedup();
    names.shuffle(&mut session.host().rng());
    let window = &Window::new(SEALS_AT_ONCE.min(2 * names.len()));
    let seconders = Seconders::new(session, window, secret);
    let checking = Checking::new(&session.carrier);
    let has_few_stripes = names.len() <= FEW_STRIPES;
    let sealer = &Sealer { session, checking, window, seconders, losses, has_few_stripes };
    let sealed =
        |name| payer.permitted(session, move |key| async move { sealer.seal(name, &key).await });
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

impl Sealer<'_> {
    async fn seal(&self, name: StripeName, permit_key: &Pass) -> Result<(), PublishError> {
        let mut seconders_said = None;
        let Err(trouble) = self.keep_trying(name, permit_key, &mut seconders_said).await else {
            self.losses.note_found(&name);
            return Ok(());
        };
        Err(match trouble {
            Trouble::Refused(Refusal::NotFound) => PublishError::Reclaimed,
            // A liar that parked it need not agree that it is gone.
            Trouble::Refused(_) | Trouble::Wrong if self.losses.is_missed(&name) => {
                PublishError::Reclaimed
            }
            Trouble::Refused(Refusal::Malformed) if seconders_said == Some(Refusal::Malformed) => {
                PublishError::OldServers
            }
            trouble => trouble.into(),
        })
    }

    /// Tries until one courier brings good receipts, and its panel agrees.
    async fn keep_trying(
        &self,
        name: StripeName,
        permit_key: &Pass,
        seconders_said: &mut Option<Refusal>,
    ) -> Result<(), Trouble> {
        let Self { session, checking, window, seconders, losses, has_few_stripes } = self;
        let tries = session.tries_to_seal();
        let mut collector =
            Collector { session, tries, checking, name, stage: Stage::Sealed, window };
        let mut seconding = seconders.begin(name, permit_key);
        let lasting = session.carrier.long_lived().first().map(CircuitHandle::courier);
        let mut first_courier = lasting.filter(|_| *has_few_stripes);
        loop {
            let seal = |nonce| Errand::seal(name, nonce, permit_key);
            let ask = |route| collector.ask(route, seal, || ready(Ok(())));
            let (nonce, outcome) = match first_courier.take() {
                Some(it) => try_join(ask(Route::Via(it)), seconding.start_early(it)).await?.0,
                None => ask(collector.tries.route()).await?,
            };
            if let Err(Failure::Refused { refusal: Refusal::NotFound, courier }) = outcome {
                losses.note_missed(name, courier);
            }
            let Some((receipts, couriers)) = collector.tries.decode(outcome).await? else {
                continue;
            };
            let Some(sound) = collector.check(receipts, nonce, couriers).await? else { continue };
            let Err(refusal) = seconding.through(sound.courier, sound.moved_columns).await? else {
                return Ok(());
            };
            if refusal == Refusal::NotFound {
                losses.note_missed(name, sound.courier);
            }
            *seconders_said = Some(refusal);
            collector.tries.failed(Trouble::Refused(refusal), vec![sound.courier]).await?;
        }
    }
}
