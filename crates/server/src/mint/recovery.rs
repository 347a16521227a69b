//! Keeps a lost ledger from bringing back a stopped pass or a spent allowance.
//!
//! Every token was counted by a majority. So a steward that has lost its counts signs nothing for
//! their periods until it has copied them from enough others to include one of every majority.

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::{
    identity::{Contact, ServerId},
    rpc::{Call, Peers, Router},
    token::Period,
};

use super::{Grant, Mint, Record, ledger::Counts};

const PATIENCE: Duration = Duration::from_secs(10);
/// Fits one call with room to spare.
const ROWS_MAX: u16 = 10_000;

/// Asks a steward for a page of its ledger. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct AskLedger {
    /// The last pass of the page before.
    pub after: Option<PassKey>,
    pub rows_max: u16,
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
    /// In the order of their passes.
    rows: Vec<Row>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    pass: PassKey,
    is_stopped: bool,
    issued: Vec<(Period, u32)>,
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
        if let Some(counts) = counts
            && self.save(&mut ledger, vec![Record::Counts(counts)]).await.is_none()
        {
            return false;
        }
        self.is_checked.store(true, Ordering::Release);
        true
    }

    /// Takes over the stops that are in force. If the ledger was lost, it takes every stop, since
    /// ours may have been the one that put it in force, and the counts. A new steward takes the counts
    /// too. Says whether none are awaited any more.
    pub(crate) async fn compare_ledgers(&self, peers: &Peers) -> bool {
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
        let ledgers = join_all(others.map(|it| fetch(peers, it, awaited.is_none()))).await;
        // So many include one of every majority, and are enough to stop a pass.
        let enough = network.stewards.len() + 1 - network.majority();
        let (mut stops, mut issued) =
            (BTreeMap::<_, (usize, usize)>::new(), BTreeMap::<_, u32>::new());
        for row in ledgers.iter().flatten().flat_map(|it| &it.rows) {
            let (known, stopped) = stops.entry(row.pass).or_default();
            (*known, *stopped) = (*known + 1, *stopped + usize::from(row.is_stopped));
            for &(period, tokens) in &row.issued {
                let most = issued.entry((period, row.pass)).or_default();
                *most = tokens.max(*most);
            }
        }
        let mut ledger = self.ledger.lock().await;
        let state = ledger.state();
        let stops = stops.into_iter().filter(|(pass, (known, stopped))| {
            let own = state.grants.get(pass);
            // One steward must not be able to fill our ledger with passes of its own making.
            let is_real = own.is_some() || *known >= enough;
            own != Some(&Grant::Stopped)
                && (*stopped >= enough || (is_lost && is_real && *stopped > 0))
        });
        let mut records: Vec<_> = stops.map(|(it, _)| Record::Grant(it, Grant::Stopped)).collect();
        if let Some(last) = awaited {
            let is_known = ledgers.iter().flatten().filter(|it| it.is_whole).count() >= enough;
            for ((period, pass), most) in issued.into_iter().filter(|it| it.0.0 <= last) {
                let lacking = most.saturating_sub(state.issued(period, pass));
                if is_lost && lacking > 0 {
                    records.push(Record::Drawn {
                        period,
                        pass,
                        tokens: lacking,
                        draws: Vec::new(),
                    });
                } else if most > state.drawn(period, pass) {
                    records.push(Record::Inherited { period, pass, tokens: most });
                }
            }
            if is_known || last < self.oldest_period() {
                records.push(Record::Counts(Counts::Whole));
            }
        }
        if !records.is_empty() {
            self.save(&mut ledger, records).await;
        }
        ledger.state().awaited_through().is_none()
    }

    async fn page(&self, ask: AskLedger) -> LedgerPage {
        let ledger = self.ledger.lock().await;
        let (state, now) = (ledger.state(), self.host.unix_time());
        let start = ask.after.map_or(Bound::Unbounded, Bound::Excluded);
        let grants = state.grants.range((start, Bound::Unbounded));
        let grants = grants.filter(|(_, grant)| !ask.only_stopped || **grant == Grant::Stopped);
        let rows = grants.take(ask.rows_max.min(ROWS_MAX).into()).map(|(&pass, grant)| {
            let issued = state.keys.keys().map(|period| (*period, state.drawn(*period, pass)));
            let issued = issued.filter(|(_, tokens)| *tokens > 0 && !ask.only_stopped).collect();
            Row { pass, is_stopped: *grant == Grant::Stopped, issued }
        });
        let period = Period::at(now);
        let has_lost_key =
            state.keys.contains_key(&period) && !self.keys.lock().contains_key(&period);
        LedgerPage {
            is_whole: self.is_checked.load(Ordering::Acquire) && state.lost_through().is_none(),
            is_suspended: has_lost_key || state.lost_through().is_some_and(|last| period <= last),
            rows: rows.collect(),
        }
    }
}

/// All the pages of one steward's ledger, as one.
async fn fetch(peers: &Peers, from: &Contact, only_stopped: bool) -> Option<LedgerPage> {
    let mut all = LedgerPage { is_whole: true, is_suspended: false, rows: Vec::new() };
    while all.rows.len() <= 2 * super::PASSES_MAX {
        let after = all.rows.last().map(|row| row.pass);
        let ask = AskLedger { after, rows_max: ROWS_MAX, only_stopped };
        let page = peers.call(from, &ask, PATIENCE).await.ok()??;
        let is_last = page.rows.len() < ROWS_MAX.into();
        all.is_whole &= page.is_whole;
        all.rows.extend(page.rows);
        if is_last {
            // A pass that came twice would give one steward two votes.
            return all.rows.is_sorted_by(|a, b| a.pass < b.pass).then_some(all);
        }
    }
    None
}
