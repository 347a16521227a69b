//! A guard and the couriers look for each other's marks on a steady client's circuits.
//!
//! These are small games, which only a plain leak would lose. `examples/collusion.rs` plays them at
//! full size.

mod attacks;
mod game;
mod spies;

use shelf_net::lane::Lane;

use self::{
    attacks::Attack::{self, *},
    game::{Game, Score, Task},
};

fn score(task: Task, attacks: &[Attack], planted: bool, trials: usize) -> Score {
    let game = Game { task, lane: Lane::Reader, attacks: attacks.to_vec(), planted, trials };
    let score = Score::of(&crate::in_parallel(1..5, |seed| game.play(*seed)));
    println!("{game:?}: {score}");
    score
}

/// All that a guard can do.
const GUARDS: [Attack; 10] =
    [Delays, Creeps, Bunches, Drops, DropsUp, Spoils, KillsLeg, Kills, Freezes, Revokes];

#[test]
fn couriers_and_holders_do_not_see_what_a_guard_does_to_a_fetch() {
    assert!(score(Task::Fetch, &GUARDS, false, 5).auc.is_at_most(0.55));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn nor_to_a_publish_or_a_post() {
    for task in [Task::Publish, Task::Post] {
        assert!(score(task, &GUARDS, false, 5).auc.is_at_most(0.55));
    }
}

#[test]
fn guards_and_a_watcher_do_not_see_what_a_courier_does() {
    let attacks = [CourierBunches, CourierStalls, CourierLies, CourierDies];
    assert!(score(Task::Fetch, &attacks, false, 4).auc.is_at_most(0.55));
}

#[test]
fn each_end_finds_a_planted_leak() {
    for attack in [Delays, CourierBunches] {
        assert!(score(Task::Fetch, &[attack], true, 4).auc.value >= 0.9);
    }
}
