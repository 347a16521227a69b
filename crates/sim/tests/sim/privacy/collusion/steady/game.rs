//! One game: spies at one end of a circuit disturb their suspect or somebody else, as a coin falls,
//! and those at the other end say which.

use std::{sync::Arc, time::Duration};

use clap::ValueEnum;
use parking_lot::Mutex;
use rand::{Rng, seq::SliceRandom};
use shelf_client::{
    Feeds,
    feeds::{Post, Settings},
};
use shelf_format::{FileKey, feed::FeedSecret};
use shelf_net::{lane::Lane, roster::House};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, cluster::SimClient};
use tokio::time::{Instant, sleep};

use super::{
    attacks::{Attack, Lookout},
    spies::{Clues, Spies, WATCHED},
};
use crate::stats::{Auc, Sample, cross_validate, standardize};

const SECOND: Duration = Duration::from_secs(1);
const ROUND_TRIP: Duration = Duration::from_millis(80);
const LOSS: f64 = 0.005;

/// What the client is in the middle of.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Task {
    Fetch,
    /// Small fetches, each of which waits for the one before.
    Browse,
    Publish,
    Post,
}

#[derive(Clone, Debug)]
pub struct Game {
    pub task: Task,
    pub lane: Lane,
    /// They take turns, and must all have the same lookout.
    pub attacks: Vec<Attack>,
    /// Whether a leak is planted.
    pub planted: bool,
    /// On each side, in each world.
    pub trials: usize,
}

pub struct Trial {
    was_attacked: bool,
    clues: Clues,
}

pub struct Score {
    /// Of a spy who has learnt from all worlds but the one that it is scored on.
    pub auc: Auc,
    /// The clue that does best alone, with its AUC. It is picked with hindsight, so it flatters.
    pub best_clue: (&'static str, f64),
}

impl Game {
    /// The trials of one world.
    pub fn play(&self, seed: u64) -> Vec<Trial> {
        assert!(self.attacks.iter().all(|it| it.lookout() == self.attacks[0].lookout()));
        World::run(seed, async |world| {
            let slots = 200 + self.trials * [0, 0, 16, 32][self.task as usize];
            let plan = ClusterSpec { servers: 18, slots, seed_stripes: 8, ..Default::default() };
            let jitter = Duration::from_millis(6);
            world.set_conditions(Conditions {
                delay: ROUND_TRIP / 2,
                jitter,
                ..Default::default()
            });
            let cluster = Cluster::start(&world, plan);
            let spies = Arc::new(Mutex::new(Spies::new(&cluster)));
            let mut watch = Watch::start(&cluster, &spies);
            let publisher = cluster.client(Lane::Desk).await;
            let bytes = self.lane.down_rate() as usize * 15;
            let key = publisher.publish_bytes("file", world.random_bytes(bytes)).await.unwrap();
            publisher.machine.kill();
            let _loss = world.lose_packets(ROUND_TRIP, LOSS);
            let attacks = self.attacks.iter().cycle().skip(seed as usize * self.trials);
            let coins = attacks.take(self.trials).flat_map(|attack| [Some(*attack), None]);
            let (mut coins, mut trials) = (Vec::from_iter(coins), Vec::new());
            coins.shuffle(&mut world.rng());
            for attack in coins {
                let moment = self.trial(&cluster, &key, attack, &mut watch).await;
                let clues = match self.attacks[0].lookout() {
                    Lookout::CouriersAndHolders => spies.lock().far_end(moment),
                    Lookout::GuardsAndWatcher => spies.lock().near_end(moment),
                    Lookout::Watcher => spies.lock().line(moment),
                };
                trials.push(Trial { was_attacked: attack.is_some(), clues });
            }
            trials
        })
    }

    /// One client's life. Returns when it was attacked, or would have been.
    async fn trial(
        &self,
        cluster: &Cluster,
        key: &FileKey,
        attack: Option<Attack>,
        watch: &mut Watch,
    ) -> f64 {
        let (world, mut rng) = (&cluster.world, cluster.world.rng());
        let pass = (self.task != Task::Fetch).then(|| cluster.pass.clone());
        let client = cluster.start_client(world.machine(None), self.lane, pass);
        sleep(rng.random_range(20 * SECOND..36 * SECOND)).await;
        watch.spies.lock().forget();
        let strike = async {
            sleep(rng.random_range(self.task.middle())).await;
            while client.carrier().long_lived().is_empty() {
                sleep(SECOND / 10).await;
            }
            let moment = world.elapsed().as_secs_f64();
            let attack = async {
                if let Some(attack) = attack {
                    attack.run(cluster, &client, self.planted).await;
                }
            };
            let watch = async {
                watch.go_last(world);
                sleep(SECOND.mul_f64(WATCHED)).await;
            };
            tokio::join!(biased; attack, watch);
            moment
        };
        let ((), moment) = tokio::join!(self.task.run(world, &client, key), strike);
        client.machine.kill();
        moment
    }
}

impl Task {
    async fn run(self, world: &World, client: &SimClient, key: &FileKey) {
        match self {
            Self::Fetch => drop(client.fetch_bytes(key).await.unwrap()),
            Self::Browse => {
                for _ in 0..12 {
                    client.open(key).await.unwrap();
                }
            }
            Self::Publish => {
                let bytes = client.carrier().lane().up_rate() as usize * 4;
                drop(client.publish_bytes("memo", world.random_bytes(bytes)).await.unwrap());
            }
            Self::Post => {
                let feeds = Feeds::start(client, Settings::for_lane(client.carrier().lane()));
                let feed = FeedSecret::new(world.rng().random(), "Feed").unwrap();
                let post =
                    Post { title: "Story".into(), key: key.clone(), replaces: None, copies: 1 };
                feeds.post(&feed, post).await.unwrap();
            }
        }
    }

    /// When it is attacked.
    fn middle(self) -> std::ops::Range<Duration> {
        match self {
            Self::Fetch | Self::Browse => 4 * SECOND..6 * SECOND,
            Self::Publish | Self::Post => SECOND..8 * SECOND,
        }
    }
}

/// Shows the spies every packet and errand.
struct Watch {
    spies: Arc<Mutex<Spies>>,
    _tap: Option<shelf_sim::world::Tap>,
}

impl Watch {
    fn start(cluster: &Cluster, spies: &Arc<Mutex<Spies>>) -> Self {
        let origin = Instant::now() - cluster.world.elapsed();
        for courier in cluster.house(House::Courier) {
            let spies = spies.clone();
            courier.set_onlooker(Arc::new(move |errand, answer| {
                spies.lock().see_errand(origin.elapsed(), errand, answer.is_some());
            }));
        }
        let mut watch = Self { spies: spies.clone(), _tap: None };
        watch.go_last(&cluster.world);
        watch
    }

    /// A tap sees only the delays of those that were set before it.
    fn go_last(&mut self, world: &World) {
        let spies = self.spies.clone();
        self._tap = Some(world.tap(move |packet| spies.lock().see_packet(packet)));
    }
}

impl Score {
    pub fn of(worlds: &[Vec<Trial>]) -> Self {
        let sample = |Trial { was_attacked, clues }: &Trial| Sample {
            is_member: *was_attacked,
            scores: clues.iter().map(|(_, value)| *value).collect(),
        };
        let runs = worlds.iter().map(|trials| standardize(trials.iter().map(sample).collect()));
        let samples = Vec::from_iter(worlds.iter().flatten().map(sample));
        let alone = worlds[0][0].clues.iter().enumerate().map(|(index, (name, _))| {
            let auc = Auc::by(samples.iter(), |scores| scores[index]).value;
            (*name, auc.max(1.0 - auc))
        });
        let best_clue = alone.max_by(|one, other| one.1.total_cmp(&other.1)).unwrap();
        Self { auc: cross_validate(&Vec::from_iter(runs)), best_clue }
    }
}

impl std::fmt::Display for Score {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "AUC {}; best clue {:.2}, {}", self.auc, self.best_clue.1, self.best_clue.0)
    }
}
