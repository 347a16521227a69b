//! Learning whether a copy of this home has spent our tokens, before a publish spends the good ones.
//!
//! A courier sees the ids that are looked up. So as few are asked about as will do, and the publish
//! that asked spends those first.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use rand::seq::IndexedRandom;
use shelf_format::Pass;
use shelf_net::{
    awake::timeout,
    errand::{Errand, LOOK_UP_TOKENS_MAX},
    host::Pool,
    identity::ServerId,
    permit::{Action, Permit},
    time::{sleep, sleep_until},
    token::witness::TokenId,
    wire,
};

use super::{
    Purpose, Wallet, WalletError,
    contents::{Contents, Place, Usage},
};
use crate::carrier::{Failure, Route};

/// The chance that a sample finds nothing spent, in a wallet that has too few good tokens.
const MISS_CHANCE: f64 = 1e-4;
const ERRANDS_AT_ONCE: usize = 8;
/// After this long with no answer, the publish is refused.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_WAIT: Duration = Duration::from_millis(500);

type Sample = Vec<(Place, TokenId)>;

impl Wallet {
    /// Looks tokens up until there are enough good ones for all that is earmarked, or no more to
    /// ask about. It erases those that are spent, and says whether there were any.
    pub(super) async fn look_up(self: &Arc<Self>) -> Result<bool, WalletError> {
        // A publish may stop polling this while its uploads wait for the wallet's lock.
        let (work, outcome) = self.clone().look_up_here().remote_handle();
        self.host().spawn(Pool::Work, work);
        outcome.await
    }

    /// Looks up the tokens that are in doubt, if work with these `purposes` needs them for `cost`.
    pub(super) async fn clear_doubts(self: &Arc<Self>, cost: u32, purposes: &[Purpose]) {
        let lack = cost.saturating_sub(self.left_beside_others(&self.balance_for(purposes)));
        if !(1..=self.offers.lock().to_look_up(purposes).len()).contains(&(lack as usize)) {
            return;
        }
        let (wallet, purposes) = (self.clone(), purposes.to_vec());
        let (work, done) = async move { wallet.look_up_offers(&purposes).await }.remote_handle();
        self.host().spawn(Pool::Work, work);
        done.await;
    }

    async fn look_up_offers(&self, purposes: &[Purpose]) {
        let places = self.offers.lock().to_look_up(purposes);
        let settled_at = self.offers.lock().settled_at();
        sleep_until(settled_at).await;
        let tokens = with_ids(self.saved.lock().await.state(), &places);
        for tokens in tokens.chunks(LOOK_UP_TOKENS_MAX) {
            let Ok(spent) = timeout(PATIENCE, self.spent(tokens)).await else { return };
            self.change_offers(|offers| {
                // Its own work may have begun again meanwhile.
                let idle = offers.to_look_up(purposes);
                for token in tokens.iter().filter(|(place, _)| idle.contains(place)) {
                    offers.note(token.0, Some(spent.contains(token)));
                }
            });
        }
    }

    async fn look_up_here(self: Arc<Self>) -> Result<bool, WalletError> {
        let (_turn, mut has_erased) = (self.looking_up.lock().await, false);
        loop {
            let sample = self.next_sample().await;
            if sample.is_empty() {
                return Ok(has_erased);
            }
            let ask = async |tokens: &[(Place, TokenId)]| {
                let spent = timeout(PATIENCE, self.spent(tokens)).await.ok()?;
                self.looked_up.lock().extend(tokens.iter().map(|(place, _)| *place));
                Some(spent)
            };
            let asking: Vec<_> = sample.chunks(LOOK_UP_TOKENS_MAX).map(ask).collect();
            let answers: Vec<_> = join_all(asking).await.into_iter().flatten().collect();
            // On a slow lane the question may be waiting behind an upload.
            if answers.is_empty() && self.in_use.lock().is_empty() {
                return Err(WalletError::Unchecked);
            }
            let spent: BTreeSet<_> =
                answers.into_iter().flatten().map(|(place, _)| place).collect();
            if !spent.is_empty() {
                has_erased = true;
                // Another publish may have spent one meanwhile.
                let is_spent = |place, usage| usage == Usage::Fresh && spent.contains(&place);
                self.erase(|place, usage| is_spent(place, usage).then_some(Usage::Copied)).await;
            }
        }
    }

    async fn next_sample(&self) -> Sample {
        let saved = self.saved.lock().await;
        let holdings = self.holdings(saved.state(), self.period());
        let (wanted, balance) = (*self.earmarked.lock() as usize, self.balance());
        let looked_up = self.looked_up.lock();
        // An offered token that is not in doubt is known to be free, or pays for its own stripe.
        let is_settled = |(place, usage): &(Place, Usage)| {
            usage.is_unspent() && (*usage != Usage::Fresh || looked_up.contains(place))
        };
        let settled = holdings.spendable().filter(is_settled).count();
        let mut count = wanted.saturating_sub(settled.saturating_sub(balance.in_doubt as usize));
        if balance.copied == 0 {
            let enough = sample_size(wanted, balance.left() as usize);
            count = count.min(enough.saturating_sub(looked_up.len()));
        }
        let count = count.min(ERRANDS_AT_ONCE * LOOK_UP_TOKENS_MAX);
        let unknown = holdings.best_fresh(|place| !looked_up.contains(place));
        with_ids(holdings.contents, unknown.choose_multiple(&mut self.host().rng(), count))
    }

    /// A token counts as spent only when two couriers say so, or one could empty a wallet.
    async fn spent(&self, sample: &[(Place, TokenId)]) -> Sample {
        let (spent, first) = self.ask_if_spent(sample, &[]).await;
        if spent.is_empty() { spent } else { self.ask_if_spent(&spent, &first).await.0 }
    }

    /// Asks until a courier other than `avoid` answers. Returns what it calls spent, and its id.
    async fn ask_if_spent(
        &self,
        sample: &[(Place, TokenId)],
        avoid: &[ServerId],
    ) -> (Sample, Vec<ServerId>) {
        let (flow, mut failed) = (self.carrier.flow(), None);
        let tokens: Vec<_> = sample.iter().map(|(_, id)| *id).collect();
        loop {
            let permit = Permit::new(&*self.permit_key().await, Action::LookUp);
            let errand = Errand::LookUp { tokens: tokens.clone(), permit };
            let shunned: Vec<_> = avoid.iter().copied().chain(failed.take()).collect();
            let route = if shunned.is_empty() { Route::Any } else { Route::Avoid(shunned) };
            match flow.call(errand, route).await {
                Ok(it) if it.couriers.iter().any(|courier| avoid.contains(courier)) => {}
                Ok(it) => match wire::decode::<Vec<bool>>(&it.bytes) {
                    Ok(answers) => {
                        let spent = sample.iter().zip(answers).filter(|(_, is_spent)| *is_spent);
                        return (spent.map(|(token, _)| *token).collect(), it.couriers);
                    }
                    Err(_) => failed = it.couriers.first().copied(),
                },
                Err(Failure::Refused { courier, .. }) => failed = Some(courier),
                Err(Failure::CourierGone) => {}
            }
            sleep(RETRY_WAIT).await;
        }
    }
}

fn with_ids<'a>(contents: &Contents, places: impl IntoIterator<Item = &'a Place>) -> Sample {
    let with_id = |place: &Place| {
        let held = contents.batches.get(&place.0)?.tokens.get(place.1)?;
        Some((*place, TokenId::of(&Pass::from_seed(*held.seed).key())))
    };
    places.into_iter().filter_map(with_id).collect()
}

/// How many of `left` tokens must all be good to show that `wanted` of them are.
fn sample_size(wanted: usize, left: usize) -> usize {
    // A publish of one stripe either gets a good token or spends none.
    if wanted <= 1 {
        return 0;
    }
    if wanted > left {
        return wanted;
    }
    let good_share = (wanted - 1) as f64 / left as f64;
    (MISS_CHANCE.ln() / good_share.ln()).ceil() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_publish_that_needs_most_of_the_wallet_looks_many_tokens_up() {
        assert_eq!([1, 2, 100, 400].map(|wanted| sample_size(wanted, 512)), [0, 2, 6, 37]);
        assert!(sample_size(512, 512) >= 512);
    }
}
