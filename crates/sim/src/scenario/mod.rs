//! Whole runs, in which the seed picks the fleet, the weather, the story and every fault.

mod faults;
mod gang;
mod grown;
mod guard_faults;
mod lasting;
mod liars;
mod logs;
mod partial;
mod planted;
mod rogue;
mod stage;
mod starved;
mod stories;
mod uneven;

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use shelf_server::Limits;

use self::stage::Stage;
pub use self::{
    gang::{Gang, Trick},
    planted::Bug,
    rogue::{CourierLie, HolderLie},
    starved::one_path_max,
    stories::Story,
};
use crate::{Cluster, ClusterSpec, Conditions, World, check::Violation};

/// Seeds from this one on tell the stories of [`Story::PARTIAL`].
pub const FIRST_PARTIAL_SEED: u64 = 1_000_000_000;

/// Seeds from this one on tell the stories of [`Story::LASTING`].
pub const FIRST_LASTING_SEED: u64 = 2_000_000_000;

/// Seeds from this one on tell the stories of [`Story::UNEVEN`].
pub const FIRST_UNEVEN_SEED: u64 = 9_000_000_000;

/// Seeds from this one on tell the stories of [`Story::GROWN`].
pub const FIRST_GROWN_SEED: u64 = 10_000_000_000;

/// Seeds from this one on tell the story of [`Story::Gang`].
pub const FIRST_GANG_SEED: u64 = 20_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub story: Story,
    pub plan: ClusterSpec,
    pub weather: Conditions,
    /// A bug to plant, which its checker must catch.
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first of each promise.
    pub violations: Vec<Violation>,
    /// What the scenario did and what the programs logged, in order.
    pub diary: Vec<String>,
    pub digest: u64,
    pub simulated: Duration,
    pub faults: usize,
    pub publishes: usize,
    pub fetches: usize,
    /// Those that were confirmed.
    pub posts: usize,
    pub closings: usize,
    /// Confirmed posts that got the number of another.
    pub forks: usize,
    /// Tokens that paid.
    pub tokens: usize,
    /// Those of the stewards.
    pub decisions: usize,
    /// Fetches that began during a visit.
    pub fast_fetches: usize,
    /// Fetches and publishes that failed while both of the client's couriers lied.
    pub surrounded: usize,
    /// Among the fetches that P3 covers.
    pub slowest_fetch: Duration,
    pub slowest_repair: Duration,
}

impl Scenario {
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let story = match seed {
            FIRST_GANG_SEED.. => Story::Gang,
            FIRST_GROWN_SEED.. => one_of(rng, &Story::GROWN),
            FIRST_UNEVEN_SEED.. => one_of(rng, &Story::UNEVEN),
            FIRST_LASTING_SEED.. => one_of(rng, &Story::LASTING),
            FIRST_PARTIAL_SEED.. => one_of(rng, &Story::PARTIAL),
            _ => one_of(rng, &Story::MIX),
        };
        let servers = one_of(rng, &[12, 12, 12, 12, 15, 15, 21, 21, 30, 30, 30, 60]);
        let mut plan = ClusterSpec {
            servers,
            newcomers: if story == Story::Turnover { rng.random_range(1..=4) } else { 0 },
            stewards: one_of(rng, &[1, 3, 3, 3, 5]),
            slots: story.slots(servers),
            grace: Duration::from_secs(one_of(rng, &[5, 5, 10, 20, 20, 20, 60, 300])),
            limits: Limits {
                // A warm cache would hide the holders' faults from most fetches.
                cache_bytes: one_of(rng, &[0, 0, 1 << 28]),
                repair_rate: one_of(rng, &[None, None, Some(50_000)]),
                ..Limits::default()
            },
            ..ClusterSpec::default()
        };
        if Story::PARTIAL.contains(&story) {
            partial::adapt(&mut plan, story, rng);
        } else if Story::LASTING.contains(&story) {
            lasting::adapt(&mut plan, story, rng);
        } else if Story::UNEVEN.contains(&story) {
            uneven::adapt(&mut plan, story, rng);
        } else if Story::GROWN.contains(&story) {
            grown::adapt(&mut plan, story, rng);
        } else if story == Story::Gang {
            liars::adapt(&mut plan, story, rng);
        }
        let ms = Duration::from_millis;
        let weather = Conditions {
            delay: ms(one_of(rng, &[1, 5, 20])),
            spread: ms(one_of(rng, &[0, 10, 100])),
            jitter: ms(one_of(rng, &[0, 0, 5, 30])),
            loss: one_of(rng, &[0.0, 0.0, 0.001, 0.01]),
            buffer_bytes: one_of(rng, &[1 << 18, 1 << 20, 1 << 22]),
        };
        Self { seed, story, plan, weather, bug: None }
    }

    /// A panic in the product ends the run with a panic.
    pub fn run(&self) -> Report {
        World::run(self.seed, async |world| {
            world.set_conditions(self.weather);
            let stage = Stage::new(Cluster::start(&world, self.plan), self.weather, self.bug);
            if self.weather.loss > 0.0 {
                // To a client, a lost packet is a fault of its guard.
                stage.note_unsettled(None, Duration::MAX);
            }
            stage.perform(self.story.tell(&stage)).await
        })
    }
}

fn one_of<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
