//! What one pass's tokens for one period are worth with today's stewards.

use std::{sync::Arc, time::Duration};

use shelf_format::{Pass, PassKey};
use shelf_net::{
    roster::Roster,
    token::{self, Issuer, KeyId, Period},
};

use super::{
    Balance, DrawState,
    contents::{Account, Batch, Contents, Place, Usage},
    offers::Offer,
};

/// The stewards who issue one period's tokens.
pub(super) struct Issuers {
    pub period: Period,
    pub all: Vec<Issuer>,
    pub ids: Vec<KeyId>,
    /// The keys whose signatures reporters show now: those of the stewards that are not absent.
    pub shown: Vec<KeyId>,
    pub majority: usize,
}

/// A wallet's contents, read for one pass and one set of stewards.
pub(super) struct Holdings<'a> {
    pub contents: &'a Contents,
    pass: PassKey,
    pub issuers: Issuers,
}

impl Issuers {
    pub fn of(roster: &Roster, period: Period) -> Self {
        let all = Issuer::all(roster, period);
        let ids = all.iter().map(Issuer::key_id).collect();
        let present = all.iter().filter(|it| !roster.is_absent(&it.contact.id));
        let shown = present.map(Issuer::key_id).collect();
        Self { period, all, ids, shown, majority: token::majority(roster) }
    }

    pub fn have_voted_for(&self, batch: &Batch) -> bool {
        self.all.iter().filter(|it| batch.has_vote_of(it)).count() >= self.majority
    }

    /// Whether each of them should sign `batch`.
    pub fn owe(&self, batch: &Batch) -> bool {
        batch.is_issued || batch.votes(&self.ids) >= self.majority
    }

    /// The largest amount that a majority of the stewards reach.
    pub fn agreed(&self, amounts: impl Iterator<Item = u32>) -> u32 {
        agreed(amounts, self.majority).unwrap_or(0)
    }
}

/// The largest value that `majority` of `values` reach.
pub(super) fn agreed<T: Ord>(values: impl Iterator<Item = T>, majority: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(majority - 1)
}

impl<'a> Holdings<'a> {
    pub fn new(contents: &'a Contents, pass: PassKey, issuers: Issuers) -> Self {
        Self { contents, pass, issuers }
    }

    /// Whether a majority of the stewards have given all that they owe.
    pub fn is_drawn(&self) -> bool {
        self.accounts().filter(|(_, it)| it.is_drawn).count() >= self.issuers.majority
    }

    /// The stewards whose signature some token lacks, by their place among the issuers.
    pub fn missing_signers(&self) -> Vec<usize> {
        let owed = self.batches().filter(|(_, batch)| self.issuers.owe(batch));
        let is_missing = |id| owed.clone().any(|(_, batch)| !batch.signers.contains(id));
        let ids = self.issuers.ids.iter().enumerate();
        ids.filter(|(_, id)| is_missing(*id)).map(|(steward, _)| steward).collect()
    }

    /// The tokens that the network would take.
    pub fn spendable(&self) -> impl Iterator<Item = (Place, Usage)> + Clone {
        let is_signed = |((number, index), _): &(Place, Usage)| {
            self.contents.batches[number].votes_for(*index, &self.issuers.ids)
                >= self.issuers.majority
        };
        self.signed().flat_map(tokens).filter(is_signed)
    }

    /// The tokens that were offered, and have not been seen to pay.
    pub fn offers(&self) -> Vec<Offer> {
        let offer = |(place, usage): (Place, Usage)| {
            let Usage::Offered(stripe) = usage else { return None };
            let purpose = self.contents.batches[&place.0].tokens[place.1].purpose;
            Some(Offer { place, stripe, purpose, stands_out: self.is_marked(place) })
        };
        self.spendable().filter_map(offer).collect()
    }

    /// The fresh tokens that `filter` lets through, without those that stand out if there are others.
    pub fn best_fresh(&self, filter: impl Fn(&Place) -> bool) -> Vec<Place> {
        let fresh = |stands_out| -> Vec<_> {
            let fresh = self.spendable().filter(|(_, usage)| *usage == Usage::Fresh);
            let fresh =
                fresh.map(|(place, _)| place).filter(|it| self.is_marked(*it) == stands_out);
            fresh.filter(&filter).collect()
        };
        Some(fresh(false)).filter(|it| !it.is_empty()).unwrap_or_else(|| fresh(true))
    }

    /// How many of the tokens that too few of today's stewards have signed `test` picks.
    pub fn count_unsigned(&self, test: impl Fn(Usage) -> bool + Copy) -> u32 {
        let unsigned = self.batches().filter(|(_, batch)| !self.is_signed(batch));
        unsigned.map(|(_, batch)| batch.count(test)).sum()
    }

    pub fn permit_keys(&self) -> Vec<Arc<Pass>> {
        let is_shown = |(id, _): &(&KeyId, &Account)| self.issuers.shown.contains(id);
        let has_shown = self.accounts().any(|it| is_shown(&it));
        let accounts = self.accounts().filter(|it| !has_shown || is_shown(it));
        accounts.map(|(_, account)| Arc::new(Pass::from_seed(*account.permit_seed))).collect()
    }

    pub fn balance(&self, supply: DrawState, clock_ahead: Duration) -> Balance {
        let count = |test: fn(Usage) -> bool| self.signed().map(|(_, it)| it.count(test)).sum();
        let unspent = self.spendable().filter(|(_, usage)| usage.is_unspent());
        let issued = self.issuers.agreed(self.accounts().map(|(_, it)| it.issued));
        // Until a draw has ended, a steward may have counted tokens whose signatures are on their way.
        let (coming, elsewhere) = match supply {
            _ if self.is_drawn() => (0, issued.saturating_sub(count(|_| true))),
            DrawState::NotGranted => (self.count_unsigned(Usage::is_unspent), 0),
            _ => (self.count_unsigned(Usage::is_unspent) + self.undrawn(), 0),
        };
        Balance {
            allowance: self.allowance(),
            unspent: unspent.clone().count() as u32,
            in_doubt: 0,
            standing_out: unspent.filter(|(place, _)| self.is_marked(*place)).count() as u32,
            coming,
            resumable: count(|usage| matches!(usage, Usage::Paid(_))),
            elsewhere,
            copied: count(|usage| usage == Usage::Copied),
            renews_at: self.issuers.period.next().start().as_secs(),
            clock_ahead_seconds: clock_ahead.as_secs(),
            supply,
        }
    }

    /// Former stewards' word stands until a majority of today's have given theirs.
    fn allowance(&self) -> u32 {
        let present = self.accounts().map(|(_, account)| account.allowance);
        let all = self.contents.accounts.values();
        let all = all.filter(|it| it.pass == self.pass && it.period == self.issuers.period);
        agreed(present, self.issuers.majority)
            .unwrap_or_else(|| self.issuers.agreed(all.map(|account| account.allowance)))
    }

    /// What the stewards still grant, beyond the batches that are made.
    fn undrawn(&self) -> u32 {
        let unwon = self.batches().filter(|(_, batch)| !self.is_signed(batch));
        let unwon = unwon.filter(|(_, batch)| !self.issuers.have_voted_for(batch));
        let unwon: u32 = unwon.map(|(_, batch)| batch.count(|_| true)).sum();
        let unissued = self.accounts().map(|(_, it)| it.allowance.saturating_sub(it.issued));
        self.issuers.agreed(unissued).saturating_sub(unwon)
    }

    /// Whether the token at `place` could be told from those that other reporters draw now.
    ///
    /// Theirs show any majority of the stewards that are not absent, and this one cannot (R4).
    pub fn is_marked(&self, (number, index): Place) -> bool {
        let shown = &self.issuers.shown;
        self.contents.batches[&number].votes_for(index, shown) < shown.len()
    }

    fn is_signed(&self, batch: &Batch) -> bool {
        batch.votes(&self.issuers.ids) >= self.issuers.majority
    }

    fn batches(&self) -> impl Iterator<Item = (u32, &'a Batch)> + Clone + use<'a> {
        self.contents.batches_of(self.pass, self.issuers.period)
    }

    fn signed(&self) -> impl Iterator<Item = (u32, &Batch)> + Clone {
        self.batches().filter(|(_, batch)| self.is_signed(batch))
    }

    fn accounts(&self) -> impl Iterator<Item = (&KeyId, &Account)> {
        let ids = self.issuers.ids.iter();
        ids.filter_map(|id| Some((id, self.contents.accounts.get(&(self.pass, *id))?)))
    }
}

fn tokens((number, batch): (u32, &Batch)) -> impl Iterator<Item = (Place, Usage)> + Clone {
    batch.tokens.iter().enumerate().map(move |(index, held)| ((number, index), held.usage))
}
