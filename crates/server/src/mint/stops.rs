//! Keeps a stop in force when one of its stewards is lost, and one steward's stop out of force.
//!
//! A steward signs each of its stops, and every steward keeps and passes on all that it hears of.
//! So a stop that a majority has recorded outlives its signer. A steward stops a pass once it has
//! the stops of enough stewards, or an earlier one of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{
    identity::{Contact, ServerId},
    roster::Network,
    rpc::{Call, CallError, Router},
    wire,
};

use super::{
    Grant, Ledger, Mint, Record,
    recovery::{LedgerPage, ROWS_MAX},
};

const LABEL: &str = "lanternshelf 5 stop";
/// How long an order to stop waits for the other stewards. They also compare every minute.
const PATIENCE: Duration = Duration::from_secs(3);

/// One steward's word that it has stopped a pass.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stop {
    pub(super) pass: PassKey,
    pub(super) by: ServerId,
    pub(super) signature: Signature,
}

/// Where a stop stands, as far as this steward knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopState {
    /// Too few stewards have recorded it, so it would be lost with this one.
    Unrecorded,
    /// It counts, and waits for other stewards' stops.
    Recorded,
    InForce,
}

/// Has another steward record these stops. The reply is all that it then has for their passes.
#[derive(Serialize, Deserialize)]
struct ShareStops(Vec<Stop>);

impl Call for ShareStops {
    const KIND: u8 = 93;
    type Reply = Option<Vec<Stop>>;
}

impl Mint {
    pub(super) fn stop_route(self: &Arc<Self>, router: &mut Router) {
        let mint = self.clone();
        router.route::<ShareStops>(move |peer, ShareStops(stops)| {
            let mint = mint.clone();
            async move {
                mint.directory.network().steward(&peer)?;
                (stops.len() <= ROWS_MAX.into()).then_some(())?;
                let passes = BTreeSet::from_iter(stops.iter().map(|it| it.pass));
                mint.take_stops(stops, |_| false).await?;
                let ledger = mint.ledger.lock().await;
                Some(passes.iter().flat_map(|pass| ledger.state().stops_of(pass)).collect())
            }
        });
    }

    /// Carries out [`super::ListLoneStops`]. A stop that version 0.4 may have put in force is none.
    pub async fn lone_stops(&self) -> Vec<(PassKey, Option<u32>)> {
        let (network, ledger) = (self.directory.network(), self.ledger.lock().await);
        let state = ledger.state();
        let own = state.stops.keys().filter(|it| state.has_all_stops && state.is_stopped(it));
        let lone = own.filter(|pass| !are_enough(&network, &state.stoppers(pass)));
        lone.map(|pass| (*pass, state.former_allowances.get(pass).copied())).collect()
    }

    /// The records with which this steward stops `passes`.
    pub(super) async fn sign_stops(&self, passes: Vec<PassKey>) -> Vec<Record> {
        if passes.is_empty() {
            return Vec::new();
        }
        let (identity, network) = (self.identity.clone(), self.directory.network());
        let by = ServerId::of(&identity);
        let sign = move |pass| {
            let signature = identity.sign(LABEL, &message(&network, pass));
            [Record::Grant(pass, Grant::Stopped), Record::Stop(Stop { pass, by, signature })]
        };
        self.host.blocking(move || passes.into_iter().flat_map(sign).collect()).await
    }

    /// Gives the other stewards our stops of `passes`, and takes theirs. Says where the stop that
    /// has got least far stands.
    pub(super) async fn share_stops(&self, passes: &[PassKey]) -> StopState {
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let own: Vec<_> = {
            let ledger = self.ledger.lock().await;
            let stops = passes.iter().flat_map(|pass| ledger.state().stops_of(pass));
            stops.filter(|it| it.by == me).collect()
        };
        let share = async |steward: &Contact| {
            let mut theirs = Vec::new();
            for stops in own.chunks(ROWS_MAX.into()) {
                match self.peers.call(steward, &ShareStops(stops.to_vec()), PATIENCE).await {
                    Ok(reply) => theirs.extend(reply?),
                    // Version 0.4 records none, which `doubtful_stops` allows for.
                    Err(CallError::Unsupported) => return Some(own.clone()),
                    Err(_) => return None,
                }
            }
            Some(theirs)
        };
        let replies = join_all(network.stewards.iter().filter(|it| it.id != me).map(share)).await;
        let has_all = |stops: &&Vec<Stop>| {
            let signers = signers_by_pass(*stops);
            let counts = |by: &BTreeSet<_>| by.contains(&me) || are_enough(&network, by);
            passes.iter().all(|pass| signers.get(pass).is_some_and(counts))
        };
        let recorders = 1 + replies.iter().flatten().filter(has_all).count();
        self.take_stops(replies.into_iter().flatten().flatten().collect(), |_| false).await;
        let ledger = self.ledger.lock().await;
        if recorders < network.majority() {
            StopState::Unrecorded
        } else if passes.iter().all(|pass| are_enough(&network, &ledger.state().stoppers(pass))) {
            StopState::InForce
        } else {
            StopState::Recorded
        }
    }

    /// Takes the stops in the other stewards' ledgers. `None` if they could not be saved.
    pub(super) async fn compare_stops(&self, others: &[Option<LedgerPage>]) -> Option<()> {
        let rows = || others.iter().flatten().flat_map(|it| &it.rows);
        let mut known = BTreeMap::<_, usize>::new();
        rows().for_each(|row| *known.entry(row.pass).or_default() += 1);
        let unsettled = others.iter().flatten().filter(|it| !it.is_settled).count();
        let enough = enough_of(self.directory.network().stewards.len());
        let is_real = |pass: &PassKey| known.get(pass).is_some_and(|it| it + unsettled >= enough);
        let stops = rows().flat_map(|row| {
            row.stops.iter().map(|&(by, signature)| Stop { pass: row.pass, by, signature })
        });
        self.take_stops(stops.collect(), is_real).await?;

        let mut ledger = self.ledger.lock().await;
        let state = ledger.state();
        let mut doubtful = doubtful_stops(state, others);
        doubtful.retain(|pass| state.grants.contains_key(pass) || is_real(pass));
        let mut records = self.sign_stops(doubtful).await;
        if !state.has_all_stops && unsettled == 0 && others.iter().all(Option::is_some) {
            records.push(Record::HasAllStops);
        }
        self.save(&mut ledger, records).await
    }

    /// Records the genuine ones among `stops`, and stops the passes that this calls for. One steward
    /// must not be able to fill our ledger, so a pass that we do not know needs `is_real`.
    async fn take_stops(&self, stops: Vec<Stop>, is_real: impl Fn(&PassKey) -> bool) -> Option<()> {
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let stewards: BTreeSet<_> = network.councils().flatten().map(|it| it.id).collect();
        // A stop has no date. Only one from before our first comparison can be a sole steward's.
        let is_new = {
            let ledger = self.ledger.lock().await;
            ledger.state().awaited_through().is_some() || !ledger.state().has_all_stops
        };
        let is_decided = |by: &BTreeSet<_>| {
            by.contains(&me) || are_enough(&network, by) || is_new && were_enough(&network, by)
        };
        let mut new = Vec::new();
        {
            let (ledger, offered) = (self.ledger.lock().await, signers_by_pass(&stops));
            let state = ledger.state();
            for stop in stops.into_iter().filter(|it| stewards.contains(&it.by)) {
                let (pass, had) = (&stop.pass, state.stoppers(&stop.pass));
                let is_known = state.grants.contains_key(pass) || is_real(pass);
                if !had.contains(&stop.by)
                    && !are_enough(&network, &had)
                    && (is_known || is_decided(&offered[pass]))
                {
                    new.push((stop, is_known));
                }
            }
        }
        if !new.is_empty() {
            let network = network.clone();
            let check = move || {
                let mut seen = BTreeSet::new();
                new.retain(|(it, _)| {
                    !seen.contains(&(it.pass, it.by))
                        && it.by.signed(LABEL, &message(&network, it.pass), &it.signature)
                        && seen.insert((it.pass, it.by))
                });
                new
            };
            new = self.host.blocking(check).await;
        }
        let genuine = signers_by_pass(new.iter().map(|(stop, _)| stop));
        new.retain(|(it, is_known)| *is_known || is_decided(&genuine[&it.pass]));

        let mut ledger = self.ledger.lock().await;
        self.save(&mut ledger, new.into_iter().map(|(it, _)| Record::Stop(it)).collect()).await?;
        let state = ledger.state();
        let open = state.stops.keys().filter(|pass| !state.is_stopped(pass));
        let due = open.filter(|pass| is_decided(&state.stoppers(pass))).copied().collect();
        let records = self.sign_stops(due).await;
        self.save(&mut ledger, records).await
    }
}

/// So many stewards include one of every majority.
pub(super) fn enough_of(stewards: usize) -> usize {
    stewards.div_ceil(2)
}

/// Whether the stop is in force. A sole steward's is taken over by the next one that joins.
fn are_enough(network: &Network, signers: &BTreeSet<ServerId>) -> bool {
    were_enough(network, signers) && (signers.len() > 1 || network.stewards.len() == 1)
}

/// Whether a majority of those who once served together have signed. Half of an even number keep a
/// pass from drawing, but only while there are no more stewards.
fn were_enough(network: &Network, signers: &BTreeSet<ServerId>) -> bool {
    let councils: Vec<_> = network.councils().collect();
    councils.iter().enumerate().any(|(index, council)| {
        // A stop has no date, so the few who served early must not outvote the many who came later.
        let largest = councils[index..].iter().map(|it| it.len()).max().unwrap_or(0);
        let needed = (council.len() / 2 + 1).max(enough_of(largest));
        council.iter().filter(|it| signers.contains(&it.id)).count() >= needed
    })
}

/// A steward that was lost while it ran version 0.4 took its stops along. So its successor takes
/// over the stops of every steward that has not compared with all the others since the upgrade.
fn doubtful_stops(own: &Ledger, others: &[Option<LedgerPage>]) -> Vec<PassKey> {
    let is_successor = own.awaited_through().is_some();
    let unsure = others.iter().flatten().filter(|it| is_successor && !it.has_all_stops);
    let rows = unsure.flat_map(|it| &it.rows).filter(|it| it.is_stopped);
    rows.map(|it| it.pass).filter(|pass| !own.is_stopped(pass)).collect()
}

fn signers_by_pass<'a>(
    stops: impl IntoIterator<Item = &'a Stop>,
) -> BTreeMap<PassKey, BTreeSet<ServerId>> {
    let mut signers = BTreeMap::<_, BTreeSet<_>>::new();
    for stop in stops {
        signers.entry(stop.pass).or_default().insert(stop.by);
    }
    signers
}

fn message(network: &Network, pass: PassKey) -> Vec<u8> {
    wire::encode(&(network.id, pass))
}
