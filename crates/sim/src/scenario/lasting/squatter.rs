//! C2: an operator with a small share of the ring offers blocks that nobody has paid for.

use rand::Rng;
use shelf_format::{COLUMNS, Stamp, Stripe};
use shelf_net::roster::{Member, Operator};
use shelf_server::repair;
use tokio::time::sleep;

use super::{Bug, Play, Promise, SECOND, one_of, wait_until};
use crate::cluster::{SimServer, addresses};

/// More than the budgets of twelve servers allow, and less than one disk holds.
const STRIPES: usize = 11;

impl Play<'_> {
    pub(super) async fn squat(&self) {
        let (cluster, rng) = (&self.stage.cluster, &mut self.rng());
        let holders = self.holders();
        let squatter = &cluster.servers[cluster.plan.servers + rng.random_range(1..=2)];
        let (operator, points) = (Operator::named("squatter"), one_of(rng, &[1, 4, 16]));
        let stripes = [(); STRIPES].map(|()| Stripe::padded(&[], &rng.random()));
        let blocks =
            stripes.iter().flat_map(|it| (0..COLUMNS as u8).map(|at| it.block(at, Stamp::NONE)));
        squatter.store().put(&Vec::from_iter(blocks)).expect("it has room");
        self.admit(Member { operator, points, ..squatter.member }).await;
        self.stage.note_mass_fault(1);
        // It may drop what it likes.
        self.stage.note_harm(squatter, SECOND);
        squatter.restart();

        let refuses = || cluster.metric("repair_budget_refusing_alarm") > 0.0;
        if !wait_until(120 * SECOND, refuses).await {
            self.fail(Promise::C2, "no holder raised an alarm".to_owned());
        }
        // Its own restarts must gain it nothing.
        for _ in 0..3 {
            if self.has_bug(Bug::RefillsBudgets) {
                holders.iter().for_each(|it| it.restart());
            }
            squatter.restart();
            sleep(15 * SECOND).await;
        }
        let roster = self.roster();
        let bucket =
            |it: &&SimServer| repair::bucket(&roster, &it.id(), it.store().slots(), operator);
        let limit: u64 = holders.iter().map(bucket).sum();
        let invented = stripes.iter().flat_map(|it| addresses(it.name()));
        let taken = invented.filter(|at| holders.iter().any(|it| it.store().contains(at))).count();
        self.stage.say(format!("the squatter got {taken} blocks taken, and may have {limit}"));
        if taken as u64 > limit {
            self.fail(Promise::C2, format!("{taken} unpaid blocks were taken, of {limit} allowed"));
        }
    }
}
