//! Adds up what the holders have stored on each operator's word alone, and tells a holder that has
//! restarted what it had said.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{House, Member, Operator},
    rpc::Router,
};
use shelf_node::calls::repair::{ListCharges, RecallCharges};
use tokio::time::sleep;

use super::Shared;

const CALLS_AT_ONCE: usize = 32;
const PATIENCE: Duration = Duration::from_secs(10);

/// One operator's use of its budget, as the holders that have charged it say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpaid {
    pub operator: Operator,
    pub copies: u64,
    pub limit: u64,
    pub holders: usize,
    /// Those of them that turn its blocks down.
    pub refusing: usize,
}

impl Shared {
    pub(super) fn recall_route(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<RecallCharges>(move |holder, RecallCharges| {
            ready(shared.charges.lock().get(&holder).cloned().unwrap_or_default())
        });
    }

    pub(super) async fn survey_unpaid(self: Arc<Self>) {
        loop {
            let (network, roster) = (self.directory.network(), self.directory.current());
            let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
            let is_steward = network.steward(&self.id).is_some();
            let holders = Vec::from_iter(holders.filter(|_| is_steward).copied());
            let ask = |holder: Member| {
                let peers = self.peers.clone();
                async move { (holder.id(), peers.call(&holder.contact, &ListCharges, PATIENCE).await) }
            };
            let admitted = House::ALL.iter().flat_map(|house| roster.admitted_in(*house));
            let none = |operator| Unpaid { operator, copies: 0, limit: 0, holders: 0, refusing: 0 };
            let mut totals =
                BTreeMap::from_iter(admitted.map(|it| (it.operator, none(it.operator))));
            let mut answers = stream::iter(holders).map(ask).buffer_unordered(CALLS_AT_ONCE);
            while let Some((holder, answer)) = answers.next().await {
                let Ok(charges) = answer else { continue };
                // A holder counts once for each operator, whatever it lists.
                let mut charges =
                    BTreeMap::from_iter(charges.into_iter().map(|it| (it.operator, it)));
                charges.retain(|operator, _| totals.contains_key(operator));
                self.charges.lock().insert(holder, charges.values().copied().collect());
                charges.retain(|_, it| it.copies > 0 || it.refuses);
                for (operator, charge) in charges {
                    let Some(total) = totals.get_mut(&operator) else { continue };
                    total.copies = total.copies.saturating_add(charge.copies);
                    total.limit = total.limit.saturating_add(charge.limit);
                    total.holders += 1;
                    total.refusing += usize::from(charge.refuses);
                }
            }
            *self.unpaid.lock() = totals.into_values().filter(|it| it.holders > 0).collect();
            self.charges.lock().retain(|holder, _| roster.admitted(holder).is_some());
            sleep(network.grace).await;
        }
    }
}
