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

#[test]
fn each_end_finds_a_planted_leak() {
    for attack in [Delays, CourierBunches] {
        assert!(score(Task::Fetch, &[attack], true, 4).auc.value >= 0.9);
    }
}
