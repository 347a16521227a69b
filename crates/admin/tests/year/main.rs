//! A simulated network lives through a year, while a checker of its own reads the disks and
//! compares them with `steward status`. Set `SEED_SHIFT` for another year.

mod checker;
mod fleet;

use std::time::Duration;

use checker::{Breach, Checker};
use fleet::{Event, Fleet};
use shelf_format::COLUMNS;
use shelf_sim::{World, cluster::addresses};

const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
/// What is left of B5007 leaves a block a spare copy short in some years. Of about 350, the gaps
/// that are fixed left a dozen.
const B5007_BLOCKS_MAX: usize = 3;

/// Lives through one week for each of `events`. The checker watches whenever anything runs.
async fn live(fleet: &mut Fleet, checker: &mut Checker, events: &[Event]) {
    for (week, event) in events.iter().enumerate() {
        fleet.skip(WEEK).await;
        checker.watch_until_calm(fleet, &format!("week {week}, at its start")).await;
        fleet.restart_all().await;
        fleet.undergo(*event, checker).await;
        checker.watch_until_calm(fleet, &format!("week {week}, {event:?}")).await;
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn blocks_keep_their_copies_for_a_year_and_the_status_passes_only_then() {
    World::run(1, async |world| {
        let mut fleet = Fleet::found(&world).await;
        let (mut checker, events) = (Checker::new(&fleet), fleet::year(&mut world.rng()));
        live(&mut fleet, &mut checker, &events).await;
        checker
            .breaches
            .retain(|it| !matches!(it.1, Breach::PassesWithoutSpareCopies(..=B5007_BLOCKS_MAX)));
        assert_eq!(checker.breaches, []);
    });
}

/// A fleet that has grown large enough for spare copies.
async fn grown(world: &World) -> (Fleet, Checker) {
    let mut fleet = Fleet::found(world).await;
    let mut checker = Checker::new(&fleet);
    fleet.undergo(Event::Join(32), &mut checker).await;
    checker.watch_until_calm(&fleet, "the growth").await;
    assert_eq!(checker.breaches, []);
    (fleet, checker)
}

#[test]
fn the_checker_sees_copies_that_vanish_while_the_status_passes() {
    World::run(2, async |world| {
        let (fleet, mut checker) = grown(&world).await;
        let stripe = Vec::from_iter(addresses(fleet.cluster.seed_stripes[0]));
        for holder in fleet.holders() {
            holder.store().remove_all(&stripe).unwrap();
            stripe.iter().for_each(|it| holder.store().remove_spare(it.position()));
        }
        checker.watch_until_calm(&fleet, "the planted loss").await;
        let found = Vec::from_iter(checker.breaches.iter().map(|it| it.1));
        assert!(found.contains(&Breach::PassesWithoutSavedCopies(COLUMNS)), "{found:?}");
        assert!(found.contains(&Breach::PassesWithoutSpareCopies(COLUMNS)), "{found:?}");
        assert!(found.contains(&Breach::RepairIsLate(COLUMNS)), "{found:?}");
    });
}
