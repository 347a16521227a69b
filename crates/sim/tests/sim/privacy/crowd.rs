//! A courier, the holders and a watcher of every line work out which visitor asked for a file.
//!
//! Real visits teach them how long after its start a client asks, and real draws on a roster of full
//! size how far a middle narrows down the guards. Only the other visitors are a model: they start at
//! random times. A score is the mean probability that the spies give to the true reader.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_circuit::BEAT;
use shelf_client::carrier::paths::{self, Guard, Path};
use shelf_net::{
    errand::Errand,
    identity::{Contact, Identity, ServerId},
    roster::{self, House, Member, Network, Roster},
};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, world::MachineId};
use tokio::time::{Instant, sleep};

use super::*;

/// Clients online, and servers.
pub const NETWORKS: [(f64, u16); 3] = [(2e6, 3000), (1e5, 300), (5e3, 60)];
/// Twice what the design's model gives, at launch and for a pasted key.
const LIMITS: [[f64; 2]; 3] = [[0.0108, 0.0012], [0.22, 0.022], [1.0, 0.36]];
/// Starts a second, for each client online.
pub const STARTS: f64 = 46.3 / 2e6;
/// The shares of all fetches that are asked for at launch, and pasted soon after. They are a guess.
pub const MIX: [f64; 2] = [0.25, 0.35];
/// A read this early in its tail has probably waited for it.
const EARLY: Duration = Duration::from_millis(600);

pub type Draw = fn(&[u8; 32], &Roster, &Guard, u64) -> Vec<Path>;

#[derive(Clone, Copy)]
pub struct Trial {
    pub is_pasted: bool,
    /// Seconds from the client's start, which the watcher sees, until its user asked.
    pub asked: f64,
    /// And until a courier had the first read. Holders see it later still.
    pub seen: f64,
    pub is_early: bool,
    /// That of its tail, which the courier sees.
    pub lane: Lane,
    pub client: MachineId,
    /// The guard, middle and courier of that read, and the world's time then.
    pub path: [ServerId; 3],
    pub read_at: Duration,
    pub quit_at: Duration,
    /// How many times likelier the spies' other clues make the true reader than a stranger.
    pub lift: f64,
}

/// Each of `seats` visits so many times, and quits `stay` after it has its file.
pub async fn visits(
    cluster: &Cluster,
    conditions: Conditions,
    lane: Lane,
    (seats, times): (usize, usize),
    stay: Duration,
) -> Vec<Trial> {
    let (world, mut keys) = (&cluster.world, Vec::new());
    let reporter = cluster.client(Lane::Desk).await;
    for _ in 0..seats {
        keys.push(reporter.publish_bytes("memo", world.random_bytes(900)).await.unwrap());
    }
    reporter.machine.kill();
    world.set_conditions(conditions);
    let reads = Arc::new(Mutex::new(BTreeMap::new()));
    for courier in cluster.house(House::Courier) {
        let (reads, id) = (reads.clone(), courier.id());
        courier.set_onlooker(Arc::new(move |errand, answer| {
            if let (Errand::Read { stripes, .. }, None) = (errand, answer) {
                reads.lock().entry(stripes.clone()).or_insert((Instant::now(), id));
            }
        }));
    }
    let visit = async |key: &FileKey, is_pasted: bool| {
        let (mut rng, name) = (world.rng(), stripes(key).to_vec());
        sleep(BEAT.mul_f64(1.0 + rng.random::<f64>())).await;
        reads.lock().remove(&name);
        let client = cluster.visitor(world.machine(None), lane, None, rng.random());
        // Nearly lognormal, with a median of 20 s.
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        let asked = f64::from(is_pasted) * (20.0 * (0.9 * normal).exp()).min(110.0);
        let (started, mut tails) = (Instant::now(), BTreeMap::new());
        let watch = async {
            loop {
                for tail in client.carrier().visit_circuits() {
                    tails.entry(tail.serial()).or_insert((
                        Instant::now(),
                        tail.path(),
                        tail.lane(),
                    ));
                }
                sleep(20 * MS).await;
            }
        };
        let fetch = async {
            sleep(SECOND.mul_f64(asked)).await;
            client.fetch_bytes(key).await.unwrap()
        };
        tokio::select! { biased; _ = fetch => {} () = watch => {} }
        let (at, courier) = reads.lock()[&name];
        let tail = tails.values().rfind(|(began, it, _)| it[2] == courier && *began <= at);
        let &(began, path, lane) = tail.expect("a steady tail's middle would name the guard");
        let seen = (at - started).as_secs_f64();
        let read_at = world.elapsed() - at.elapsed();
        let is_early = at - began < EARLY;
        if !stay.is_zero() {
            sleep(stay).await;
            client.machine.kill();
        }
        let (client, quit_at) = (client.machine.id(), world.elapsed());
        Trial { is_pasted, asked, seen, is_early, lane, client, path, read_at, quit_at, lift: 1.0 }
    };
    let seat = async |key| {
        let mut trials = Vec::new();
        for turn in 0..times {
            trials.push(visit(key, turn % 4 == 3).await);
        }
        trials
    };
    join_all(keys.iter().map(seat)).await.concat()
}

/// The share of all clients that a middle leaves as candidates, once a watcher knows their guards.
pub fn share_left(servers: u16, draw: Draw, clients: usize) -> f64 {
    let identity = |number: u16| Identity::from_seed(blake3::hash(&number.to_le_bytes()).into());
    let contact = |number| Contact {
        id: ServerId::of(&identity(number)),
        address: SocketAddr::from(([127, 0, 0, 1], number)),
    };
    let member = |number| Member::new(contact(number), House::ALL[number as usize % 3], [0; 8]);
    let (members, pass) = (Vec::from_iter((1..=servers).map(member)), Pass::from_seed([0; 32]));
    let network = Network::new(vec![contact(0)], 20 * SECOND, true);
    let file = roster::found(network, [&identity(0)], &members, pass.key(), Duration::ZERO);
    let (roster, mut rng) = (file.unwrap().directory().current(), StdRng::seed_from_u64(1));
    let (guard, mut counts) = (paths::guards(&[0; 32], &roster, Lane::Reader)[0], BTreeMap::new());
    for _ in 0..clients {
        *counts.entry(draw(&rng.random(), &roster, &guard, 0)[0].middle).or_insert(0) += 1;
    }
    let pairs = |count: usize| (count * (count - 1)) as f64;
    let alike = counts.into_values().map(pairs).sum::<f64>() / pairs(clients);
    (3.0 / f64::from(servers) / alike).min(1.0)
}

/// Bins of time that widen, as the delays of pasted keys thin out. Returns one's number and width.
fn bin(seconds: f64) -> (u64, f64) {
    let width = [(5.0, 0.25), (40.0, 5.0)].iter().find(|it| seconds < it.0).map_or(20.0, |it| it.1);
    (((seconds / width).floor() * width * 4.0) as u64, width)
}

/// The scores at launch and for pasted keys, in each world by what the others taught. `starts` is
/// how many candidates start each second, and `others` the share of fetches that follow no start.
pub fn scores(worlds: &[Vec<Trial>], starts: f64, others: f64) -> [f64; 2] {
    let (mut rng, mut all) = (StdRng::seed_from_u64(2), [Vec::new(), Vec::new()]);
    for (unseen, trials) in worlds.iter().enumerate() {
        let known = [&worlds[..unseen], &worlds[unseen + 1..]].concat().concat();
        let mut density = BTreeMap::new();
        for trial in &known {
            let alike = known.iter().filter(|it| it.is_pasted == trial.is_pasted).count();
            let (number, width) = bin(trial.seen);
            *density.entry((trial.is_early, trial.lane, number)).or_insert(0.0) +=
                MIX[usize::from(trial.is_pasted)] / alike as f64 / width;
        }
        for trial in
            trials.iter().cycle().take(trials.len() * (20.0 / starts).min(50.0).ceil() as usize)
        {
            let odds =
                |ago| density.get(&(trial.is_early, trial.lane, bin(ago).0)).unwrap_or(&0.0) + 1e-9;
            let (mut rivals, mut ago) = (starts * others, 0.0);
            while ago < 120.0 {
                ago -= (-rng.random::<f64>()).ln_1p() / starts;
                rivals += odds(ago);
            }
            let own = odds(trial.seen) * trial.lift;
            all[usize::from(trial.is_pasted)].push(own / (own + rivals));
        }
    }
    all.map(|it| it.iter().sum::<f64>() / it.len() as f64)
}

fn play(lane: Lane, size: (usize, usize)) {
    let worlds = crate::in_parallel(1..5, |seed| {
        World::run(*seed, async |world| {
            let conditions = Conditions { delay: 36 * MS, ..Conditions::default() };
            let cluster = Cluster::start(&world, ClusterSpec::default());
            visits(&cluster, conditions, lane, size, Duration::ZERO).await
        })
    });
    // With no circuits at all, and a second's doubt about when a client started.
    let mut rng = StdRng::seed_from_u64(3);
    let mut bare = worlds.clone();
    for trial in bare.iter_mut().flatten() {
        (trial.seen, trial.is_early) = (trial.asked + rng.random::<f64>(), false);
        trial.lane = lane;
    }
    for ((clients, servers), limits) in NETWORKS.into_iter().zip(LIMITS) {
        let floor = scores(&bare, clients * STARTS, 1.0 - MIX[0] - MIX[1]);
        // The control draws a visit's middle as a steady lane does, from its guard's neighbours.
        let [real, control] = [(paths::of_visit as Draw, 2000), (paths::paths, 200)]
            .map(|(draw, count)| share_left(servers, draw, count))
            .map(|share| scores(&worlds, clients * STARTS * share, 0.0));
        println!("{lane}, {clients}: {real:.5?}, floor {floor:.5?}, control {control:.5?}");
        assert!(real[0] <= limits[0] && real[1] <= limits[1]);
        assert!(real[0] > floor[0] * 0.9, "the spies have not learnt what anyone could");
        assert!(clients < 2e6 || control[0] > 20.0 * real[0] && control[1] > limits[1]);
    }
}

#[test]
fn a_visitor_hides_among_all_who_started_in_the_same_beat() {
    play(Lane::Pocket, (6, 16));
}

#[test]
#[ignore = "a full-size measurement"]
fn many_visits_at_the_top_rate() {
    play(Lane::Reader, (8, 32));
}
