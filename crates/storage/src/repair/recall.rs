//! Gets the accounts of the last run back from the stewards, so that a restart renews no budget.
//!
//! No disk may show them (R14). The stewards ask for them in every grace period anyway.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use shelf_net::{roster::Operator, rpc::Busy};
use shelf_node::calls::repair::{Charge, RecallCharges};
use tokio::{sync::OnceCell, time::sleep};

use super::{Repair, machine::back_off};

const CALL_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Recall {
    first_try: OnceCell<()>,
    is_done: AtomicBool,
}

impl Repair {
    pub(super) async fn recall_charges(self: Arc<Self>) {
        self.first_try_to_recall().await;
        let mut tries = 0;
        while !self.recall.is_done.load(Relaxed) {
            tries += 1;
            sleep(back_off(self.node.directory.network().grace, tries)).await;
            self.try_to_recall().await;
        }
    }

    /// Last copies wait no longer than this for the stewards.
    pub(super) async fn first_try_to_recall(&self) {
        self.recall.first_try.get_or_init(|| self.try_to_recall()).await;
    }

    /// The charges, once they will not take the place of fuller ones at a steward.
    pub(super) fn charges_for_steward(&self) -> Result<Vec<Charge>, Busy> {
        self.recall.is_done.load(Relaxed).then(|| self.charges()).ok_or(Busy)
    }

    async fn try_to_recall(&self) {
        // Whatever was charged has gone with the disk.
        if self.store.is_empty() {
            return self.recall.is_done.store(true, Relaxed);
        }
        let network = self.node.directory.network();
        let calls = network.stewards.iter().map(|it| self.peers.call(it, &RecallCharges, CALL_MAX));
        let answers = join_all(Vec::from_iter(calls)).await;
        let answers = Vec::from_iter(answers.into_iter().flatten());
        if answers.len() >= network.majority() {
            let roster = self.node.directory.current();
            self.budget.lock().restore(&roster, agreed(&answers, network.majority()));
            self.recall.is_done.store(true, Relaxed);
        }
    }
}

/// For each operator, the most that a `majority` of the answers bear out. So no steward alone can
/// keep an operator's last copies out.
fn agreed(answers: &[Vec<Charge>], majority: usize) -> Vec<Charge> {
    let mut said = BTreeMap::<Operator, Vec<Charge>>::new();
    for answer in answers {
        for (operator, charge) in BTreeMap::from_iter(answer.iter().map(|it| (it.operator, *it))) {
            said.entry(operator).or_default().push(charge);
        }
    }
    let agree = |charges: Vec<Charge>| {
        let borne_out = |count: fn(&Charge) -> u64| {
            let mut counts = Vec::from_iter(charges.iter().map(count));
            counts.sort_unstable();
            counts.into_iter().nth_back(majority - 1)
        };
        let copies = borne_out(|it| it.copies)?;
        Some(Charge { copies, in_reserve: borne_out(|it| it.in_reserve)?, ..charges[0] })
    };
    said.into_values().filter_map(agree).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_steward_of_three_can_neither_raise_a_charge_nor_drop_it() {
        let charge = |operator, copies| Charge {
            operator: Operator([operator; 4]),
            copies,
            in_reserve: copies / 2,
            limit: 100,
            refuses: false,
        };
        let honest = vec![charge(1, 10), charge(2, 20)];
        let lie = vec![charge(1, 99), charge(1, 99), charge(3, 99), charge(3, 99)];
        assert_eq!(agreed(&[honest.clone(), lie, honest.clone()], 2), honest);
    }
}
