//! Keeps a stop in force when one of its stewards is lost, and one steward's stop out of force.
//!
//! Afterwards the two look alike. So each steward notes beforehand which of its stops it has seen to
//! lack support, and a new or restored steward takes over all the others.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    rpc::{Call, Peers, Router},
};
use tokio::{sync::oneshot, time::timeout};

use super::{Grant, Ledger, LedgerPage, Mint, Record};

/// How long an order to stop waits for the other stewards. They also compare every minute.
const PATIENCE: Duration = Duration::from_secs(3);

/// Has another steward compare the ledgers now.
#[derive(Serialize, Deserialize)]
struct CompareLedgers;

impl Call for CompareLedgers {
    const KIND: u8 = 93;
    type Reply = ();
}

/// How many of the other stewards say what about one pass.
#[derive(Default)]
struct Votes {
    known: usize,
    stopped: usize,
    /// Those who have stopped it, among the stewards whose ledgers are settled.
    settled: usize,
    may_be_in_force: bool,
}

impl Mint {
    pub(super) fn stop_route(self: &Arc<Self>, router: &mut Router, peers: &Peers) {
        let (mint, peers) = (self.clone(), peers.clone());
        router.route::<CompareLedgers>(move |peer, CompareLedgers| {
            let (mint, peers) = (mint.clone(), peers.clone());
            async move {
                if mint.directory.network().steward(&peer).is_some() {
                    mint.compare_now(peers).await;
                }
            }
        });
    }

    /// Has every steward, this one too, take note of the stops that were just made here.
    pub(super) async fn announce_stops(self: Arc<Self>, peers: Peers) {
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let others = network.stewards.iter().filter(|it| it.id != me);
        let calls = join_all(others.map(|it| peers.call(it, &CompareLedgers, PATIENCE)));
        join(calls, self.compare_now(peers.clone())).await;
    }

    /// The comparison goes on if a steward that hangs outlasts our patience.
    async fn compare_now(self: Arc<Self>, peers: Peers) {
        if self.is_checked.load(Ordering::Acquire) {
            let (done, is_done) = oneshot::channel();
            self.host.clone().spawn(Pool::Work, async move {
                let _ = done.send(self.compare_ledgers(&peers).await);
            });
            let _ = timeout(PATIENCE, is_done).await;
        }
    }
}

/// What `own` must record, given the other stewards' ledgers. It takes `enough` to stop a pass.
pub(super) fn follow(own: &Ledger, others: &[Option<LedgerPage>], enough: usize) -> Vec<Record> {
    let is_stopped = |pass: &PassKey| own.grants.get(pass) == Some(&Grant::Stopped);
    let own_stops = own.grants.keys().filter(|pass| is_stopped(pass));
    let mut votes: BTreeMap<_, _> = own_stops.map(|pass| (*pass, Votes::default())).collect();
    for ledger in others.iter().flatten() {
        for row in &ledger.rows {
            let votes = votes.entry(row.pass).or_default();
            votes.known += 1;
            votes.stopped += usize::from(row.is_stopped);
            votes.settled += usize::from(row.is_stopped && ledger.is_settled);
            votes.may_be_in_force |= row.is_stopped && !row.is_lone_stop;
        }
    }
    let unsettled = others.iter().flatten().filter(|it| !it.is_settled).count();
    let unheard = others.iter().filter(|it| it.is_none()).count();
    let record = |(pass, votes): (PassKey, Votes)| {
        if is_stopped(&pass) {
            let was_lone = own.lone_stops.contains(&pass);
            let is_lone = 1 + votes.settled + unsettled + unheard < enough
                || (was_lone && 1 + votes.stopped < enough);
            return (is_lone != was_lone).then_some(Record::LoneStop(pass, is_lone));
        }
        // One steward must not be able to fill our ledger with passes of its own making.
        let is_real = own.grants.contains_key(&pass) || votes.known + unsettled >= enough;
        let is_inherited = own.awaited_through().is_some() && is_real && votes.may_be_in_force;
        (votes.stopped >= enough || is_inherited).then_some(Record::Grant(pass, Grant::Stopped))
    };
    votes.into_iter().filter_map(record).collect()
}
