//! Choosing a token for a stripe, and remembering the choice until the publish has ended.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::{IteratorRandom, SliceRandom};
use shelf_format::{Pass, StripeName};
use shelf_net::token::{Period, Token};
use tokio::time::Instant;

use super::{
    Issuers, Wallet, WalletError,
    contents::{Contents, Place, Record, Tag, Usage},
};

/// A token whose witnesses are silent may be given up once this many others have worked,
const PAID_PER_LOSS: u32 = 10;
/// or else after this long.
const TIME_PER_LOSS: Duration = Duration::from_secs(10);

/// What has happened since a token was last given up.
#[derive(Default)]
pub(super) struct Losses {
    last: Option<Instant>,
    paid_since: u32,
}

/// A token that is set aside for one stripe. Dropping it keeps the token for that stripe's next try.
pub struct Offer<'a> {
    wallet: &'a Wallet,
    place: Place,
    tag: Tag,
    is_paid: bool,
    /// What to send.
    pub token: Token,
}

impl Wallet {
    /// The token that was offered for `name` before, or else a new one. None of `avoid` is chosen.
    pub(crate) async fn offer(
        &self,
        name: &StripeName,
        avoid: &[Offer<'_>],
    ) -> Result<Offer<'_>, WalletError> {
        let tag = Tag::of(name);
        loop {
            let mut saved = self.saved.lock().await;
            let issuers = self.issuers(Period::at(self.now()));
            let Some((place, usage)) = self.choose(saved.state(), &issuers, tag, avoid) else {
                self.recount(saved.state());
                drop(saved);
                let before = self.balance().unspent;
                self.wait_until(1, |balance| balance.unspent > before).await?;
                continue;
            };
            self.in_use.lock().insert(place);
            let token = self.make_out(saved.state(), &issuers, place, name);
            let offer =
                Offer { wallet: self, place, tag, is_paid: usage == Usage::Paid(tag), token };
            if usage.tag() != Some(tag) {
                self.record(&mut saved, vec![Record::Used(place, Usage::Offered(tag))]).await?;
            }
            return Ok(offer);
        }
    }

    /// Erases the tokens that paid for a publish that has ended well.
    pub(crate) async fn settle(&self, stripes: &[StripeName]) {
        let tags: BTreeSet<_> = stripes.iter().map(Tag::of).collect();
        self.erase(|_, usage| usage.tag().is_some_and(|tag| tags.contains(&tag))).await;
    }

    /// A token whose earlier offer may have been taken comes last.
    fn choose(
        &self,
        contents: &Contents,
        issuers: &Issuers,
        tag: Tag,
        avoid: &[Offer<'_>],
    ) -> Option<(Place, Usage)> {
        let (in_use, rng) = (self.in_use.lock(), &mut self.host().rng());
        let tokens = contents.signed_by(&issuers.ids, issuers.majority);
        let tokens = tokens.filter(|(place, _)| avoid.iter().all(|it| it.place != *place));
        let is_idle = |(place, usage): &(Place, Usage)| {
            matches!(usage, Usage::Offered(_)) && !in_use.contains(place)
        };
        (tokens.clone().find(|(_, usage)| *usage == Usage::Paid(tag)))
            .or_else(|| tokens.clone().find(|(_, usage)| *usage == Usage::Offered(tag)))
            .or_else(|| tokens.clone().filter(|(_, usage)| *usage == Usage::Fresh).choose(rng))
            .or_else(|| tokens.clone().find(is_idle))
    }

    /// Shows a random majority of the signatures, since the full set would mark one wallet's tokens.
    fn make_out(
        &self,
        contents: &Contents,
        by: &Issuers,
        place: Place,
        name: &StripeName,
    ) -> Token {
        let batch = &contents.batches[&place.0];
        let slot = &batch.tokens[place.1];
        let all = batch.signers.iter().copied().zip(slot.signatures.iter().cloned());
        let mut signatures: Vec<_> = all.filter(|(id, _)| by.ids.contains(id)).collect();
        signatures.shuffle(&mut self.host().rng());
        signatures.truncate(by.majority);
        signatures.sort();
        Token { period: batch.period, stamp: Pass::from_seed(*slot.seed).stamp(name), signatures }
    }

    async fn erase(&self, test: impl Fn(Place, Usage) -> bool) {
        let (host, mut saved) = (self.host(), self.saved.lock().await);
        if let Err(error) = saved.rewrite(host, |it| it.erase(|| host.random(), test)).await {
            log::warn!("cannot save the pass's tokens: {error}");
        }
        self.recount(saved.state());
    }
}

impl Offer<'_> {
    /// Notes that the stripe was stored, and says whether that cost a token now.
    pub(crate) async fn paid(self) -> Result<bool, WalletError> {
        let (wallet, record) = (self.wallet, Record::Used(self.place, Usage::Paid(self.tag)));
        wallet.record(&mut *wallet.saved.lock().await, vec![record]).await?;
        wallet.losses.lock().paid_since += 1;
        Ok(!self.is_paid)
    }

    /// Whether to give up this token, whose witnesses have been silent `since` then, for another.
    /// In a wide outage every token fails alike, and trying each would throw the allowance away.
    pub(crate) fn may_abandon(&self, since: Instant) -> bool {
        let mut losses = self.wallet.losses.lock();
        let waited = losses.last.map_or(since, |last| last.max(since)).elapsed();
        let is_due = losses.paid_since >= PAID_PER_LOSS || waited >= TIME_PER_LOSS;
        if is_due {
            *losses = Losses { last: Some(Instant::now()), paid_since: 0 };
        }
        is_due
    }

    /// Erases a token that has paid for another stripe.
    pub(crate) async fn discard(self) {
        self.wallet.erase(|place, _| place == self.place).await;
    }
}

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        self.wallet.in_use.lock().remove(&self.place);
    }
}
