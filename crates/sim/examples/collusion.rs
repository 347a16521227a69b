//! The games of `privacy::collusion::steady` at full size, one line for each task and attack.
//!
//! `cargo run --release -p shelf-sim --example collusion -- --tasks fetch --attacks kills,drops`

#![allow(clippy::unwrap_used, reason = "the games are tests")]

#[path = "../tests/sim/privacy/collusion/steady/attacks.rs"]
mod attacks;
#[path = "../tests/sim/privacy/collusion/steady/game.rs"]
mod game;
#[path = "../tests/sim/privacy/collusion/steady/spies.rs"]
mod spies;
#[allow(dead_code, reason = "other tests use the rest")]
#[path = "../tests/sim/stats.rs"]
mod stats;

use clap::{Parser, ValueEnum};
use shelf_net::lane::Lane;

use self::{
    attacks::Attack,
    game::{Game, Score, Task},
};

#[derive(Parser)]
struct Args {
    #[arg(long, value_delimiter = ',', default_value = "fetch,publish,post")]
    tasks: Vec<Task>,
    /// All of them, if none is named
    #[arg(long, value_delimiter = ',')]
    attacks: Vec<Attack>,
    /// Play one game for each lookout, in which its attacks take turns
    #[arg(long)]
    mixed: bool,
    /// Plant a leak, which the spies must find
    #[arg(long)]
    planted: bool,
    #[arg(long, default_value = "reader")]
    lane: Lane,
    /// On each side
    #[arg(long, default_value_t = 400)]
    trials: usize,
    /// Each has a seed and a thread of its own
    #[arg(long, default_value_t = 8)]
    worlds: usize,
    /// The first seed
    #[arg(long, default_value_t = 1000)]
    first: u64,
}

fn main() {
    let Args { tasks, attacks, mixed, planted, lane, trials, worlds, first } = Args::parse();
    let attacks = if attacks.is_empty() { Attack::value_variants() } else { &attacks };
    for task in tasks {
        for attacks in attacks.chunk_by(|one, other| mixed && one.lookout() == other.lookout()) {
            let trials = trials.div_ceil(worlds);
            let game = &Game { task, lane, attacks: attacks.to_vec(), planted, trials };
            let played: Vec<_> = std::thread::scope(|scope| {
                let threads = (first..).take(worlds).map(|it| scope.spawn(move || game.play(it)));
                Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()).collect()
            });
            println!("{task:?}, {attacks:?}: {}", Score::of(&played));
        }
    }
}
