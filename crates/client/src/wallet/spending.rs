//! Choosing a token for a stripe, and remembering the choice until the publish has ended.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::{IteratorRandom, SliceRandom};
use shelf_format::{Pass, StripeName};
use shelf_net::{
    time::Instant,
    token::{Issuer, Payment, Token, subject},
};
use zeroize::Zeroizing;

use super::{
    Balance, DrawState, Purpose, Wallet, WalletError,
    budget::TOP_UP_PATIENCE,
    contents::{Contents, Held, Place, Record, Tag, Usage},
    holdings::Holdings,
};

/// Tokens are given up one at a time, unless this many others have worked since the last.
const PAID_PER_LOSS: u32 = 10;
/// How long a token waits for silent witnesses, who may only be restarting.
const TIME_PER_LOSS: Duration = Duration::from_secs(10);

/// What has happened since a token was last given up.
#[derive(Default)]
pub(super) struct Losses {
    last: Option<Instant>,
    paid_since: u32,
}

/// A token that is set aside for one stripe. Dropping it keeps the token for that stripe's next try.
pub struct PendingToken<'a> {
    wallet: &'a Wallet,
    place: Place,
    tag: Tag,
    /// Before this offer.
    usage: Usage,
    /// What to send.
    pub payment: Payment,
}

impl Wallet {
    /// The token that was noted under `alias` before, or else a new one, made out to `name`. None
    /// of `avoid` is chosen.
    pub(crate) async fn offer(
        &self,
        name: &StripeName,
        alias: &StripeName,
        purpose: Purpose,
        avoid: &[PendingToken<'_>],
        may_stand_out: bool,
    ) -> Result<PendingToken<'_>, WalletError> {
        let (tag, mut has_waited) = (Tag::of(alias), false);
        loop {
            let mut saved = self.saved.lock().await;
            let holdings = self.holdings(saved.state(), self.period());
            let Some((place, usage)) = self.choose(&holdings, tag, avoid) else {
                self.recount(saved.state());
                let signed = |it: Balance| it.unspent + it.resumable;
                let before = signed(self.balance());
                drop(saved);
                self.wait_until(1, |balance| signed(*balance) > before).await?;
                continue;
            };
            // One that has paid for this stripe shows nothing new.
            if !may_stand_out && usage != Usage::Paid(tag) && holdings.is_marked(place) {
                if std::mem::replace(&mut has_waited, true) {
                    return Err(WalletError::StandsOut);
                }
                self.recount(saved.state());
                drop(saved);
                self.wait_for_unmarked(|| u32::MAX, TOP_UP_PATIENCE).await?;
                continue;
            }
            self.in_use.lock().insert(place);
            self.offers.lock().note(place, None);
            let new_salt = (usage == Usage::Fresh).then(|| self.host().random());
            let salt = new_salt.or(holdings.contents.batches[&place.0].tokens[place.1].salt);
            let token = self.make_out(&holdings, place, &subject(name, salt));
            let payment = match salt {
                Some(salt) => Payment::SaltedToken(token, salt),
                None => Payment::Token(token),
            };
            let offer = PendingToken { wallet: self, place, tag, usage, payment };
            if usage.tag() != Some(tag) {
                let mut records = Vec::from_iter(new_salt.map(|salt| Record::Salt(place, salt)));
                records.extend(purpose.map(|purpose| Record::Purpose(place, purpose)));
                records.push(Record::Used(place, Usage::Offered(tag)));
                self.record(&mut saved, records).await?;
            }
            return Ok(offer);
        }
    }

    /// Notes that `name` was found stored. Says whether that shows a token to have paid, which an
    /// earlier run had offered and never heard of again.
    pub(crate) async fn found_stored(&self, name: &StripeName) -> Result<bool, WalletError> {
        let (tag, mut saved) = (Tag::of(name), self.saved.lock().await);
        let holdings = self.holdings(saved.state(), self.period());
        let own = Vec::from_iter(holdings.spendable().filter(|it| it.1.tag() == Some(tag)));
        let [(place, Usage::Offered(_))] = own[..] else { return Ok(false) };
        self.record(&mut saved, vec![Record::Used(place, Usage::Paid(tag))]).await?;
        Ok(true)
    }

    /// Erases the tokens that paid for a publish that has ended well.
    pub(crate) async fn settle(&self, stripes: &[StripeName]) {
        let tags: BTreeSet<_> = stripes.iter().map(Tag::of).collect();
        self.erase(|_, usage| tags.contains(&usage.tag()?).then_some(Usage::Erased)).await;
    }

    /// `None` if there is none, or if the token that was offered for `tag` will be signed again.
    fn choose(
        &self,
        holdings: &Holdings,
        tag: Tag,
        avoid: &[PendingToken<'_>],
    ) -> Option<(Place, Usage)> {
        let is_allowed = |place: &Place| avoid.iter().all(|it| it.place != *place);
        let tokens = holdings.spendable().filter(|(place, _)| is_allowed(place));
        let earlier = |usage| tokens.clone().find(|it| it.1 == usage);
        if let Some(token) = earlier(Usage::Paid(tag)).or_else(|| earlier(Usage::Offered(tag))) {
            return Some(token);
        }
        let will_be_signed =
            matches!(self.supply(holdings), DrawState::Drawing | DrawState::Unreachable);
        if will_be_signed && holdings.count_unsigned(|usage| usage.tag() == Some(tag)) > 0 {
            return None;
        }
        let (in_use, rng) = (self.in_use.lock(), &mut self.host().rng());
        // A token that a courier has seen with another stripe comes last.
        let is_idle = |(place, usage): &(Place, Usage)| {
            let is_free = || !in_use.contains(place) && self.offers.lock().is_free(place);
            matches!(usage, Usage::Offered(_)) && is_free()
        };
        let (fresh, looked_up) = (holdings.best_fresh(is_allowed), self.looked_up.lock());
        let shown = fresh.iter().filter(|place| looked_up.contains(place)).choose(rng);
        let fresh = shown.or_else(|| fresh.iter().choose(rng)).copied();
        fresh.map(|place| (place, Usage::Fresh)).or_else(|| tokens.clone().find(is_idle))
    }

    /// Shows a random majority of the signatures, since the full set would mark one wallet's tokens.
    /// An absent steward's is shown only if there are too few others.
    fn make_out(&self, holdings: &Holdings, place: Place, subject: &StripeName) -> Token {
        let batch = &holdings.contents.batches[&place.0];
        let held = &batch.tokens[place.1];
        let all = batch.signers.iter().copied().zip(held.signatures.iter().cloned());
        let mut signatures: Vec<_> =
            all.filter(|(id, it)| !it.is_empty() && holdings.issuers.ids.contains(id)).collect();
        signatures.shuffle(&mut self.host().rng());
        signatures.sort_by_key(|(id, _)| !holdings.issuers.shown.contains(id));
        signatures.truncate(holdings.issuers.majority);
        signatures.sort();
        Token {
            period: batch.period,
            stamp: Pass::from_seed(*held.seed).stamp(subject),
            signatures,
        }
    }

    /// Overwrites the tokens for which `pick` gives a new usage, so that the home no longer ties
    /// its owner to them. If the disk refuses, the file is written again as soon as it can be.
    pub(super) async fn erase(&self, pick: impl Fn(Place, Usage) -> Option<Usage>) {
        let (mut saved, mut picked) = (self.saved.lock().await, Vec::new());
        for (number, batch) in &saved.state().batches {
            let mut to_sign = self.issuers(batch.period).all;
            to_sign.retain(|it| !batch.signers.contains(&it.key_id()));
            for (index, held) in batch.tokens.iter().enumerate() {
                let Some(usage) = pick((*number, index), held.usage) else { continue };
                let erased = Held::new(self.host().random(), usage);
                picked.push(((*number, index), held.seed.clone(), to_sign.clone(), erased));
            }
        }
        if picked.is_empty() {
            return;
        }
        // Without its seed, what was blinded says nothing about a token.
        let keep_blinded = move || {
            let keep =
                |(place, seed, to_sign, mut erased): (_, Zeroizing<_>, Vec<Issuer>, Held)| {
                    let token = (Pass::from_seed(*seed).key(), &*seed);
                    let blind = |it: &Issuer| {
                        Some((it.key_id(), it.keys.tokens.blind([token])?.messages().pop()?))
                    };
                    erased.blinded = to_sign.iter().filter_map(blind).collect();
                    (place, erased)
                };
            Vec::from_iter(picked.into_iter().map(keep))
        };
        let erased = self.host().blocking(keep_blinded).await;
        let notes = erased.iter().map(|(place, held)| Record::Used(*place, held.usage)).collect();
        let overwrite = |contents: &mut Contents| {
            for (place, erased) in erased {
                contents.leave_seed_of(place.0);
                *contents.held_mut(place).expect("the wallet has been locked") = erased;
            }
        };
        let outcome = saved.rewrite_or_note(self.host(), overwrite, notes).await;
        self.news.lock().owes_erasure = true;
        let _ = self.note_write(saved.state(), outcome);
    }

    /// Erases the tokens that an earlier run could only note as erased.
    pub(super) async fn erase_noted(&self) {
        let is_noted = |held: &Held| held.usage.is_erased() && !held.signatures.is_empty();
        let saved = self.saved.lock().await;
        let noted = saved.state().tokens().filter(|(_, held)| is_noted(held));
        let noted = BTreeSet::from_iter(noted.map(|(place, _)| place));
        drop(saved);
        if !noted.is_empty() {
            self.erase(|place, usage| noted.contains(&place).then_some(usage)).await;
        }
    }

    /// Writes the file anew, so that its times do not show the last publish (R14). Call it before
    /// stopping. It fails only if spent tokens are still on the disk.
    pub async fn finish_erasing(&self) -> std::io::Result<()> {
        let owes_erasure = self.news.lock().owes_erasure;
        let outcome = self.rewrite(|_| {}).await;
        if owes_erasure { outcome } else { Ok(()) }
    }
}

impl PendingToken<'_> {
    /// Notes that the stripe was stored, and says whether that cost a token now.
    pub(crate) async fn paid(self) -> Result<bool, WalletError> {
        let (wallet, record) = (self.wallet, Record::Used(self.place, Usage::Paid(self.tag)));
        wallet.record(&mut *wallet.saved.lock().await, vec![record]).await?;
        wallet.losses.lock().paid_since += 1;
        Ok(self.usage != Usage::Paid(self.tag))
    }

    /// Whether to give up this token, whose witnesses have been silent `since` then, for another.
    /// In a wide outage every token fails alike, and trying each would throw the allowance away.
    pub(crate) fn may_abandon(&self, since: Instant) -> bool {
        let mut losses = self.wallet.losses.lock();
        let last = losses.last.filter(|_| losses.paid_since < PAID_PER_LOSS);
        let waited = self.wallet.carrier.awake_since(last.map_or(since, |last| last.max(since)));
        let is_due = waited >= TIME_PER_LOSS;
        if is_due {
            *losses = Losses { last: Some(Instant::now()), paid_since: 0 };
        }
        is_due
    }

    /// Erases a token that has paid for another stripe.
    pub(crate) async fn discard(self) {
        let usage = if self.usage == Usage::Fresh { Usage::Copied } else { Usage::Erased };
        self.wallet.erase(|place, _| (place == self.place).then_some(usage)).await;
    }
}

impl Drop for PendingToken<'_> {
    fn drop(&mut self) {
        self.wallet.in_use.lock().remove(&self.place);
    }
}
