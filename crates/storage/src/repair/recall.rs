//! Learns from the stewards what each operator has used of the repair reserve, so that a restart
//! does not renew that allowance.
//!
//! No disk may show it (R14). The stewards ask for it in every grace period anyway. The rest of a
//! budget is renewed, which is how volunteers let real last copies in. It costs saved blocks no room.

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
            self.budget.lock().restore(agreed(&answers, network.majority()));
            self.recall.is_done.store(true, Relaxed);
        }
    }
}

/// For each operator, the most copies in the reserve that a `majority` of the answers bear out. So
/// no steward alone can keep an operator's last copies out.
fn agreed(answers: &[Vec<Charge>], majority: usize) -> BTreeMap<Operator, u64> {
    let mut said = BTreeMap::<Operator, Vec<u64>>::new();
    for answer in answers {
        let each_once = BTreeMap::from_iter(answer.iter().map(|it| (it.operator, it.in_reserve)));
        for (operator, copies) in each_once {
            said.entry(operator).or_default().push(copies);
        }
    }
    let borne_out = |(operator, mut counts): (Operator, Vec<u64>)| {
        counts.sort_unstable();
        Some((operator, counts.into_iter().nth_back(majority - 1)?))
    };
    said.into_iter().filter_map(borne_out).collect()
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
        let expected = BTreeMap::from_iter(honest.iter().map(|it| (it.operator, it.in_reserve)));
        assert_eq!(agreed(&[honest.clone(), lie, honest], 2), expected);
    }
}
