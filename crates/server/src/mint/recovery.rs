//! Keeps a lost ledger from bringing back a stopped pass or a spent allowance.
//!
//! Every token was counted by a majority. So a steward that has lost its counts signs nothing for
//! their periods until it has copied them from enough others to include one of every majority,
//! or from all the others.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{
    identity::{Contact, ServerId},
    rpc::{Call, Peers, Router},
    token::Period,
};

use super::{Ledger, Mint, Record, ledger::Counts, stops::enough_of};

const PATIENCE: Duration = Duration::from_secs(10);
/// Fits one call with room to spare.
pub(super) const ROWS_MAX: u16 = 2000;

/// Asks a steward for a page of its ledger. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct AskLedger {
    /// The last pass of the page before.
    pub after: Option<PassKey>,
    pub rows_max: u16,
    /// Leaves out the counts, and the passes that no steward has stopped and this one has not lowered.
    pub only_stopped: bool,
}

impl Call for AskLedger {
    const KIND: u8 = 92;
    type Reply = Option<LedgerPage>;
}

#[derive(Serialize, Deserialize)]
pub struct LedgerPage {
    /// Whether the steward knows all that it has signed.
    pub is_whole: bool,
    /// Whether a lost ledger keeps it from signing tokens for now.
    pub is_suspended: bool,
    /// Whether it awaits nothing from the others, so that a stop which it lacks is one it has not made.
    pub(super) is_settled: bool,
    /// Whether it has heard of every stop from version 0.4.
    pub(super) has_all_stops: bool,
    /// In the order of their passes.
    pub(super) rows: Vec<Row>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Row {
    pub pass: PassKey,
    pub is_stopped: bool,
    pub stops: Vec<(ServerId, Signature)>,
    issued: Vec<(Period, u32)>,
    /// What the steward has signed itself, where that is more than the pass's allowance now.
    lowered: Vec<(Period, u32)>,
}

impl Mint {
    pub(super) fn recovery_route(self: &Arc<Self>, router: &mut Router) {
        let mint = self.clone();
        router.route::<AskLedger>(move |peer, ask| {
            let mint = mint.clone();
            async move {
                mint.directory.network().steward(&peer)?;
                Some(mint.page(ask).await)
            }
        });
    }

    /// Compares the ledger with our own list, which must have caught up. If the list has token
    /// keys that the ledger did not start with, an earlier ledger was lost. Says whether it is done.
    pub(crate) async fn check_ledger(&self) -> bool {
        if self.is_checked.load(Ordering::Acquire) {
            return true;
        }
        let mut ledger = self.ledger.lock().await;
        let now = self.host.unix_time().max(self.directory.signed_at());
        let next = Period::at(now).next();
        let last_drawable = if next.is_drawable_at(now) { next } else { Period::at(now) };
        let is_new = ledger.state().counts.is_none() && ledger.state().keys.is_empty();
        let is_unchecked = ledger.state().counts == Some(Counts::Unchecked);
        let is_newcomer = self.directory.network().is_newcomer(&ServerId::of(&self.identity));
        let counts = match self.listed_keys().is_empty() {
            false if is_new || is_unchecked => Some(Counts::LostThrough(last_drawable)),
            true if (is_new || is_unchecked) && is_newcomer => {
                Some(Counts::JoinedIn(last_drawable))
            }
            _ => is_unchecked.then_some(Counts::Whole),
        };
        // Version 0.4 did not sign its stops.
        let (state, me) = (ledger.state(), ServerId::of(&self.identity));
        let is_unsigned = |it: &PassKey| state.is_stopped(it) && !state.stoppers(it).contains(&me);
        let unsigned = state.grants.keys().copied().filter(is_unsigned).collect();
        let mut records = self.sign_stops(unsigned).await;
        records.extend(counts.map(Record::Counts));
        if self.save(&mut ledger, records).await.is_none() {
            return false;
        }
        self.is_checked.store(true, Ordering::Release);
        true
    }

    /// Takes over the stops that are in force. A steward that is new or has lost its ledger takes
    /// the counts too. Says whether none are awaited any more.
    pub(crate) async fn compare_ledgers(&self) -> bool {
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let (awaited, is_lost, is_empty) = {
            let ledger = self.ledger.lock().await;
            let state = ledger.state();
            (state.awaited_through(), state.lost_through().is_some(), state.grants.is_empty())
        };
        if awaited.is_none() && is_empty {
            return true;
        }
        let others = network.stewards.iter().filter(|it| it.id != me);
        let ledgers = join_all(others.map(|it| fetch(&self.peers, it, awaited.is_none()))).await;
        if self.compare_stops(&ledgers).await.is_none() {
            return awaited.is_none();
        }
        let enough = enough_of(network.stewards.len());
        let mut ledger = self.ledger.lock().await;
        let (state, mut records) = (ledger.state(), Vec::new());
        if awaited.is_none() {
            records.extend(self.missed_draws(state, &ledgers, network.majority()));
        }
        if let Some(last) = awaited {
            let mut issued = BTreeMap::<_, Vec<u32>>::new();
            for row in ledgers.iter().flatten().flat_map(|it| &it.rows) {
                for &(period, tokens) in row.issued.iter().filter(|it| it.0 <= last) {
                    issued.entry((period, row.pass)).or_default().push(tokens);
                }
            }
            for ((period, pass), mut counts) in issued {
                counts.sort_unstable_by(|a, b| b.cmp(a));
                let (most, agreed) = (counts[0], counts.get(enough - 1).copied().unwrap_or(0));
                if agreed > state.tally(period, pass).agreed {
                    records.push(Record::Agreed { period, pass, tokens: agreed });
                }
                let tokens = most.saturating_sub(state.issued(period, pass));
                if is_lost && tokens > 0 {
                    // Any of them may have been drawn while we were down.
                    records.push(Record::Owed { period, pass, tokens: most });
                    records.push(Record::Drawn { period, pass, tokens, draws: Vec::new() });
                }
                if most > state.drawn(period, pass) {
                    records.push(Record::Inherited { period, pass, tokens: most });
                }
            }
            let whole = ledgers.iter().flatten().filter(|it| it.is_whole).count();
            // Once every steward has answered, waiting would bring no better counts.
            let is_known = whole >= enough || ledgers.iter().all(Option::is_some);
            if is_known || last < self.oldest_period() {
                records.push(Record::Counts(Counts::Whole));
            }
        }
        self.save(&mut ledger, records).await;
        ledger.state().awaited_through().is_none()
    }

    /// Makes room to sign what a majority signed without us before the pass was lowered.
    fn missed_draws(
        &self,
        own: &Ledger,
        others: &[Option<LedgerPage>],
        majority: usize,
    ) -> Vec<Record> {
        let (mut signed, oldest) = (BTreeMap::<_, Vec<u32>>::new(), self.oldest_period());
        for row in others.iter().flatten().flat_map(|it| &it.rows) {
            for &(period, tokens) in row.lowered.iter().filter(|it| it.0 >= oldest) {
                signed.entry((period, row.pass)).or_default().push(tokens);
            }
        }
        let missed = signed.into_iter().filter_map(|((period, pass), mut counts)| {
            counts.sort_unstable_by(|a, b| b.cmp(a));
            let (tokens, had) = (*counts.get(majority - 1)?, own.tally(period, pass));
            let is_missed = tokens > had.agreed.max(had.signed());
            is_missed.then_some(Record::Agreed { period, pass, tokens })
        });
        missed.collect()
    }

    async fn page(&self, ask: AskLedger) -> LedgerPage {
        let ledger = self.ledger.lock().await;
        let (state, now) = (ledger.state(), self.host.unix_time());
        let granted = state.grants.keys().filter(|_| !ask.only_stopped).chain(state.stops.keys());
        let is_due = |pass: &PassKey| Some(*pass) > ask.after;
        let mut passes: BTreeMap<_, _> =
            granted.copied().filter(is_due).map(|pass| (pass, Vec::new())).collect();
        for (period, pass) in state.counted().filter(|it| !ask.only_stopped && is_due(&it.1)) {
            passes.entry(pass).or_default().push((period, state.drawn(period, pass)));
        }
        let mut lowered = BTreeMap::<_, Vec<_>>::new();
        for (period, pass, tokens) in state.signed_beyond_allowances().filter(|it| is_due(&it.1)) {
            passes.entry(pass).or_default();
            lowered.entry(pass).or_default().push((period, tokens));
        }
        let passes = passes.into_iter();
        let rows = passes.take(ask.rows_max.min(ROWS_MAX).into()).map(|(pass, issued)| Row {
            pass,
            is_stopped: state.is_stopped(&pass),
            stops: state.stops_of(&pass).map(|it| (it.by, it.signature)).collect(),
            issued,
            lowered: lowered.remove(&pass).unwrap_or_default(),
        });
        let is_checked = self.is_checked.load(Ordering::Acquire);
        let period = Period::at(now);
        let has_lost_key =
            state.keys.contains_key(&period) && !self.keys.lock().contains_key(&period);
        LedgerPage {
            is_whole: is_checked && state.lost_through().is_none(),
            is_settled: is_checked && state.awaited_through().is_none(),
            is_suspended: has_lost_key || state.lost_through().is_some_and(|last| period <= last),
            has_all_stops: state.has_all_stops,
            rows: rows.collect(),
        }
    }
}

/// All the pages of one steward's ledger, as one.
async fn fetch(peers: &Peers, from: &Contact, only_stopped: bool) -> Option<LedgerPage> {
    let mut all = LedgerPage {
        is_whole: true,
        is_suspended: false,
        is_settled: true,
        has_all_stops: true,
        rows: Vec::new(),
    };
    while all.rows.len() <= 2 * super::PASSES_MAX {
        let after = all.rows.last().map(|row| row.pass);
        let ask = AskLedger { after, rows_max: ROWS_MAX, only_stopped };
        let page = peers.call(from, &ask, PATIENCE).await.ok()??;
        let is_last = page.rows.len() < ROWS_MAX.into();
        all.is_whole &= page.is_whole;
        all.is_settled &= page.is_settled;
        all.has_all_stops &= page.has_all_stops;
        all.rows.extend(page.rows);
        if is_last {
            // A pass or period that came twice would give one steward two votes.
            let is_sorted = |counts: &[(Period, u32)]| counts.is_sorted_by(|a, b| a.0 < b.0);
            let is_sound = all.rows.is_sorted_by(|a, b| a.pass < b.pass)
                && all.rows.iter().all(|it| is_sorted(&it.issued) && is_sorted(&it.lowered));
            return is_sound.then_some(all);
        }
    }
    None
}
