//! Keeps a lost ledger from bringing back a stopped pass.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{
    identity::{Contact, ServerId},
    rpc::{Call, Peers, Router},
};

use super::Mint;

const PATIENCE: Duration = Duration::from_secs(10);
/// Fits one call with room to spare.
pub(super) const ROWS_MAX: u16 = 2000;

/// Asks a steward for a page of its ledger. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct AskLedger {
    /// The last pass of the page before.
    pub after: Option<PassKey>,
    pub rows_max: u16,
}

impl Call for AskLedger {
    const KIND: u8 = 92;
    type Reply = Option<LedgerPage>;
}

#[derive(Serialize, Deserialize)]
pub struct LedgerPage {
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

    /// Takes over the stops that are in force. Says whether they are saved.
    pub(crate) async fn compare_ledgers(&self) -> bool {
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let mut ledger = self.ledger.lock().await;
        let state = ledger.state();
        if state.awaited_through().is_none() && state.grants.is_empty() {
            return true;
        }
        // Version 0.4 did not sign its stops.
        let is_unsigned = |it: &PassKey| state.is_stopped(it) && !state.stoppers(it).contains(&me);
        let records = self.sign_stops(state.grants.keys().copied().filter(is_unsigned).collect());
        let records = records.await;
        self.save(&mut ledger, records).await;
        drop(ledger);
        let others = network.stewards.iter().filter(|it| it.id != me);
        let ledgers = join_all(others.map(|it| fetch(&self.peers, it))).await;
        self.compare_stops(&ledgers).await.is_some()
    }

    async fn page(&self, ask: AskLedger) -> LedgerPage {
        let ledger = self.ledger.lock().await;
        let state = ledger.state();
        let passes = state.stops.keys().copied().filter(|pass| Some(*pass) > ask.after);
        let rows = passes.take(ask.rows_max.min(ROWS_MAX).into()).map(|pass| Row {
            pass,
            is_stopped: state.is_stopped(&pass),
            stops: state.stops_of(&pass).map(|it| (it.by, it.signature)).collect(),
        });
        LedgerPage {
            is_settled: self.is_checked.load(Ordering::Acquire)
                && state.awaited_through().is_none(),
            has_all_stops: state.has_all_stops,
            rows: rows.collect(),
        }
    }
}

/// All the pages of one steward's ledger, as one.
async fn fetch(peers: &Peers, from: &Contact) -> Option<LedgerPage> {
    let mut all = LedgerPage { is_settled: true, has_all_stops: true, rows: Vec::new() };
    while all.rows.len() <= 2 * super::PASSES_MAX {
        let after = all.rows.last().map(|row| row.pass);
        let ask = AskLedger { after, rows_max: ROWS_MAX };
        let page = peers.call(from, &ask, PATIENCE).await.ok()??;
        let is_last = page.rows.len() < ROWS_MAX.into();
        all.is_settled &= page.is_settled;
        all.has_all_stops &= page.has_all_stops;
        all.rows.extend(page.rows);
        if is_last {
            // A pass that came twice would give one steward two votes.
            return all.rows.is_sorted_by(|a, b| a.pass < b.pass).then_some(all);
        }
    }
    None
}
