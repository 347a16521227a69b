//! A guard and the couriers look for each other's marks on a steady client's circuits.
//!
//! They find them, as the threat model says. These small games keep the spies in working order, so
//! that a defence can be measured. `examples/collusion.rs` plays every game at full size.

mod attacks;
mod game;
mod spies;

use shelf_net::lane::Lane;

use self::{
    attacks::Attack,
    game::{Game, Score, Task},
};
use crate::stats::Auc;

fn score(attack: Attack) -> Auc {
    let (task, lane) = (Task::Fetch, Lane::Reader);
    let game = Game { task, lane, attacks: vec![attack], planted: false, trials: 3 };
    let score = Score::of(&crate::in_parallel(1..5, |seed| game.play(*seed)));
    println!("{attack:?}: {score}");
    score.auc
}

#[test]
fn a_guard_and_a_courier_each_see_what_the_other_does() {
    for attack in [Attack::Creeps, Attack::CourierStalls] {
        assert!(score(attack).value >= 0.8, "{attack:?}");
    }
}

#[test]
fn a_watcher_of_the_line_does_not_see_a_middle_stall() {
    assert!(score(Attack::MiddleStalls).is_chance());
}
