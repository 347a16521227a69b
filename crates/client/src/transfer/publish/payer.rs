//! Paying for new stripes: with a pass that has no limit, or with a token for each (R22).

use std::sync::{Arc, OnceLock};

use shelf_format::{Pass, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    time::Instant,
    token::{Payment, witness::Voucher},
    wire,
};

use super::PublishError;
use crate::{
    carrier::Failure,
    transfer::{
        check::Copies,
        session::{Session, Tries, Trouble},
    },
    wallet::{PendingToken, Purpose, Tag, Wallet},
};

/// The refusals that blame the token.
const BAD_TOKEN: &[Refusal] = &[Refusal::Spent, Refusal::Unwitnessed];
/// Tokens that may be tried for one stripe because their witnesses do not answer. Each may be lost.
const UNWITNESSED_MAX: usize = 4;

/// What a client publishes with.
#[derive(Clone)]
pub(crate) enum Payer {
    Unlimited(Arc<Pass>),
    Rationed { wallet: Arc<Wallet>, may_stand_out: bool, purpose: Purpose },
}

impl Payer {
    /// The key that signs permits, which names no reporter. A new wallet waits for its first draw.
    pub(crate) async fn permit_key(&self) -> Arc<Pass> {
        match self {
            Self::Unlimited(pass) => pass.clone(),
            Self::Rationed { wallet, .. } => wallet.permit_key().await,
        }
    }

    /// The same payer, for work whose reporter has or has not agreed to tokens that stand out.
    pub(in crate::transfer) fn standing_out(&self, may_stand_out: bool) -> Self {
        let mut payer = self.clone();
        if let Self::Rationed { may_stand_out: own, .. } = &mut payer {
            *own = may_stand_out;
        }
        payer
    }

    /// The same payer, whose offers the wallet keeps for the work that `tag` names.
    pub(super) fn on_behalf_of(&self, tag: Tag) -> Self {
        let mut payer = self.clone();
        if let Self::Rationed { purpose, .. } = &mut payer {
            *purpose = Some(tag);
        }
        payer
    }

    /// The wallet of a rationed pass.
    pub(crate) fn wallet(&self) -> Option<&Arc<Wallet>> {
        match self {
            Self::Unlimited(_) => None,
            Self::Rationed { wallet, .. } => Some(wallet),
        }
    }

    /// Pays for `name`, which is no stripe's. Returns the proof, and whether it cost a token.
    ///
    /// Anyone can work `name` out, so a token that is kept for it would show who paid. The wallet
    /// notes it under `alias`, which the caller settles.
    pub(in crate::transfer) async fn voucher<'a>(
        &self,
        session: &'a Session,
        name: StripeName,
        alias: StripeName,
    ) -> Result<(Voucher, bool), PublishError> {
        let (paid, payer) = (OnceLock::new(), self.on_behalf_of(Tag::of(&alias)));
        let send = |payment: Payment, mut tries: Tries<'a>| {
            let (paid, errand) = (&paid, Errand::Pay { name, payment });
            async move {
                loop {
                    let route = tries.route();
                    let answer = tries.ask::<Voucher>(errand.clone(), route).await?;
                    let Some((voucher, couriers)) = answer else { continue };
                    if voucher.covers(&session.carrier.directory().current(), &name) {
                        paid.get_or_init(|| voucher);
                        return Ok(());
                    }
                    tries.failed(Trouble::Wrong, couriers).await?;
                }
            }
        };
        let cost_a_token =
            self.permitted(session, |_| payer.pay_once(session, name, alias, &send)).await?;
        Ok((paid.into_inner().expect("a payment ends only with a voucher"), cost_a_token))
    }

    /// Has the wallet forget what its tokens for `names` paid for.
    pub(in crate::transfer) async fn settle(&self, names: &[StripeName]) {
        if let Some(wallet) = self.wallet() {
            wallet.settle(names).await;
        }
    }

    /// Runs `send` with a payment for `name`, and again if the token was no good. Says whether
    /// that cost a token.
    pub(super) async fn pay<'a, F: Future<Output = Result<(), Trouble>>>(
        &self,
        session: &'a Session,
        name: StripeName,
        send: impl Fn(Payment, Tries<'a>) -> F,
    ) -> Result<bool, PublishError> {
        // The same token is offered again, with the signatures of the stewards who are known then.
        self.permitted(session, |_| self.pay_once(session, name, name, &send)).await
    }

    async fn pay_once<'a, F: Future<Output = Result<(), Trouble>>>(
        &self,
        session: &'a Session,
        name: StripeName,
        alias: StripeName,
        send: impl Fn(Payment, Tries<'a>) -> F,
    ) -> Result<bool, PublishError> {
        let (wallet, may_stand_out, purpose) = match self {
            Self::Rationed { wallet, may_stand_out, purpose } => (wallet, *may_stand_out, *purpose),
            Self::Unlimited(pass) => {
                send(Payment::Unlimited(pass.stamp(&name)), session.tries_to_write()).await?;
                return Ok(false);
            }
        };
        let mut pending = wallet.offer(&name, &alias, purpose, &[], may_stand_out).await?;
        let tries = session.tries_to_write().ending_at(BAD_TOKEN);
        match send(pending.payment.clone(), tries).await {
            Err(Trouble::Refused(refusal)) if BAD_TOKEN.contains(&refusal) => {}
            sent => return Ok(sent.map(|()| pending.paid())?.await?),
        }
        // An upload can take minutes, so the next one waits for a token that is known to work.
        let mut unwitnessed = Vec::new();
        while let Some(refusal) = try_token(session, name, &pending).await? {
            match refusal {
                Refusal::Spent => {
                    session.succeeded();
                    pending.discard().await;
                }
                _ if unwitnessed.len() == UNWITNESSED_MAX => return Err(PublishError::NoWitnesses),
                _ => unwitnessed.push(pending),
            }
            pending = wallet.offer(&name, &alias, purpose, &unwitnessed, may_stand_out).await?;
        }
        send(pending.payment.clone(), session.tries_to_write()).await?;
        Ok(pending.paid().await?)
    }
}

/// `None` once the token's witnesses have signed for `name`. A refusal counts only when two
/// couriers give it, or one could have a wallet thrown away.
async fn try_token(
    session: &Session,
    name: StripeName,
    pending: &PendingToken<'_>,
) -> Result<Option<Refusal>, PublishError> {
    let errand = Errand::Pay { name, payment: pending.payment.clone() };
    let (mut tries, mut last, started) = (session.tries_to_write(), None, Instant::now());
    loop {
        let outcome = session.call(&errand, &tries.route()).await?;
        if let Err(Failure::Refused { refusal, courier }) = outcome
            && BAD_TOKEN.contains(&refusal)
            && let Some((earlier, other)) = last.replace((refusal, courier))
            && earlier == refusal
            && other != courier
            && (refusal == Refusal::Spent
                || pending.may_abandon(started) && few_are_down(session).await?)
        {
            return Ok(Some(refusal));
        }
        let delivered = match tries.settle(outcome).await {
            Err(Trouble::Refused(Refusal::Unwitnessed)) => return Err(PublishError::NoWitnesses),
            settled => settled?,
        };
        let Some(delivered) = delivered else { continue };
        let roster = session.carrier.directory().current();
        if wire::decode(&delivered.bytes).is_ok_and(|it: Voucher| it.covers(&roster, &name)) {
            return Ok(None);
        }
        tries.failed(Trouble::Wrong, delivered.couriers).await?;
    }
}

/// Whether most holders answer. If not, another token would fare no better, and be lost as well.
async fn few_are_down(session: &Session) -> Result<bool, Trouble> {
    Ok(Copies::of(session, StripeName(session.host().random())).await?.few_are_silent())
}
