//! A spy times a courier's answers, to learn whether someone has just read a file through it (R10).
//!
//! It is handed the courier's own reply times, which is more than a circuit would show it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::{Rng, seq::IndexedRandom};
use shelf_format::{BLOCK_BYTES, DATA_COLUMNS, StripeName};
use shelf_net::{errand::Errand, roster::House, rpc::Router};
use shelf_server::{Limits, Node, courier::Courier, holder::Holder};
use shelf_sim::{
    Cluster, ClusterSpec, Conditions, World,
    cluster::SimServer,
    world::{JOB_TIME_USUAL, Tap},
};
use tokio::time::{Instant, sleep};

use super::{MS, SECOND};
use crate::{
    in_parallel,
    stats::{Auc, Sample, cross_validate, standardize},
};

const COURIER: usize = 2;
const POLLS: usize = 4;
const JITTER: Duration = Duration::from_millis(15);
const SCORES: [&str; 8] =
    ["mean", "slowest", "fastest", "median", "spread", "changes", "against polls", "trained"];

#[derive(Clone)]
struct Setting {
    name: &'static str,
    servers: usize,
    /// Each keeps a few of the courier's connections open.
    circuits: i64,
    columns: usize,
    loss: f64,
    /// Each connection's bytes a second. Without it, a block travels as fast as a ping.
    rate: Option<f64>,
    /// Whether connections begin in TCP's slow start.
    slow_start: bool,
    /// What each server may send.
    bandwidth: Option<u64>,
    /// Whether other reads have just used the courier's connections.
    busy: bool,
    /// Whether the spy's gap counts from the start of the victim's read, and not from its end.
    overlaps: bool,
    gap: Range<Duration>,
    meddling: Meddling,
}

/// What the spy does to holders just before its read.
#[derive(Clone, Copy)]
enum Meddling {
    Nothing,
    SlowsDisk,
    /// One in each of these houses. With two, some blocks must be rebuilt.
    Freezes(&'static [House]),
}

fn settings() -> Vec<Setting> {
    let later = Setting {
        name: "1 to 25 s later",
        servers: 12,
        circuits: 8,
        columns: DATA_COLUMNS,
        loss: 0.0,
        rate: None,
        slow_start: false,
        bandwidth: None,
        busy: true,
        overlaps: false,
        gap: SECOND..25 * SECOND,
        meddling: Meddling::Nothing,
    };
    let soon = Setting { name: "0 to 1 s later", gap: Duration::ZERO..SECOND, ..later.clone() };
    let meddles = |name, meddling| Setting { name, meddling, ..soon.clone() };
    let wide = Setting { servers: 30, ..soon.clone() };
    let idle = Setting { name: "idle courier", busy: false, columns: 2, ..wide.clone() };
    let lone = Setting { name: "one circuit", servers: 300, circuits: 1, ..idle.clone() };
    let (at_once, freeze) = (Duration::ZERO..100 * MS, Meddling::Freezes(&[House::Middle]));
    vec![
        Setting { name: "1% loss", loss: 0.01, ..later.clone() },
        meddles("freezes a holder", freeze),
        meddles("freezes two", Meddling::Freezes(&[House::Middle, House::Courier])),
        lone.clone(),
        Setting { name: "one circuit, later", gap: later.gap.clone(), loss: 0.01, ..lone.clone() },
        Setting {
            name: "one circuit, at once",
            overlaps: true,
            gap: at_once.clone(),
            ..lone.clone()
        },
        Setting { name: "one circuit, slow start", slow_start: true, ..lone.clone() },
        Setting { name: "one circuit, frozen", meddling: freeze, columns: DATA_COLUMNS, ..lone },
        meddles("slows a disk", Meddling::SlowsDisk),
        Setting { name: "at once", overlaps: true, gap: at_once, ..soon.clone() },
        idle,
        Setting { name: "100 Mbit/s", rate: Some(12.5e6), ..wide.clone() },
        Setting { name: "20 Mbit/s", rate: Some(2.5e6), ..wide.clone() },
        Setting { name: "20 Mbit/s, lossy", rate: Some(2.5e6), loss: 0.001, ..wide },
        soon,
        later,
    ]
}

struct Target {
    courier: Arc<Courier>,
    columns: usize,
    /// The control: a plain cache in front, which answers at once.
    seen: Option<Mutex<BTreeSet<StripeName>>>,
    _own_holder: Arc<Router>,
}

impl Target {
    /// A courier that remembers nothing of earlier trials.
    fn start(server: &SimServer, setting: &Setting, plain_cache: bool) -> Self {
        let (columns, mut target) = (setting.columns, None);
        server.restart_as(server.disk.clone(), |host, config| {
            let node = Node::new(host, config.identity, config.directory, config.limits);
            node.circuits.set(setting.circuits);
            let (mut router, registry) = (Router::new(), &mut Registry::default());
            Holder::new(node.clone(), config.store, registry).routes(&mut router);
            let router = Arc::new(router);
            node.peers.set_local(router.clone());
            let (courier, seen) = (Courier::new(node, registry), plain_cache.then(Mutex::default));
            target = Some(Self { courier, columns, seen, _own_holder: router });
            None
        });
        target.unwrap()
    }

    /// Each block's time in seconds.
    async fn read(&self, stripes: &[StripeName]) -> Vec<f64> {
        let columns = stripes.iter().flat_map(|it| (0..self.columns as u8).map(|at| (*it, at)));
        let times = join_all(columns.map(async |(stripe, column)| {
            let asked = Instant::now();
            if !self.seen.as_ref().is_some_and(|seen| seen.lock().contains(&stripe)) {
                let read = Errand::Read { stripes: vec![stripe], column, offset: 0, len: 1 };
                self.courier.answer(read).await.unwrap();
            }
            asked.elapsed().as_secs_f64()
        }));
        let times = times.await;
        self.seen.iter().for_each(|seen| seen.lock().extend(stripes));
        times
    }

    /// Reads a stack, then polls it: by then it is cached for certain, and may expire.
    async fn probe(&self, stripes: &[StripeName]) -> Vec<f64> {
        let mean = |times: &[f64]| times.iter().sum::<f64>() / times.len() as f64;
        let mut first = self.read(stripes).await;
        let mut polls = Vec::new();
        for _ in 0..POLLS {
            sleep(3 * SECOND).await;
            polls.push(self.read(stripes).await);
        }
        let changes = first.iter().zip(&polls[POLLS - 1]).filter(|(first, last)| first != last);
        let (changes, usual) = (changes.count() as f64, mean(&first));
        let spread = mean(&first.iter().map(|it| (it - usual).abs()).collect::<Vec<_>>());
        first.sort_by(f64::total_cmp);
        let [slowest, fastest, median] = [first.len() - 1, 0, first.len() / 2].map(|at| first[at]);
        vec![-usual, -slowest, -fastest, -median, -spread, changes, mean(&polls.concat()) - usual]
    }
}

/// Makes writes queue on their connection and arrive in pieces, each of which may be lost.
fn narrow(world: &World, rate: f64) -> Tap {
    let (mut free_at, mut rng) = (BTreeMap::<_, Duration>::new(), world.rng());
    world.tap(move |packet| {
        let free_at = free_at.entry((packet.connection, packet.from_dialler)).or_default();
        // The clock moves in whole milliseconds.
        let takes = MS * (1000.0 * packet.bytes.len() as f64 / rate).round() as u32;
        packet.delay =
            free_at.saturating_sub(packet.at) + MS * rng.random_range(0..JITTER.as_millis() as u32);
        packet.drip = takes;
        *free_at = packet.at.max(*free_at) + takes;
    })
}

/// Slow start, in which a block's first bytes come at once and only its last are late.
fn start_slowly(world: &World) -> [Tap; 2] {
    let late = world.slow_start();
    let drawn_out = world.tap(|packet| {
        if packet.bytes.len() > BLOCK_BYTES {
            packet.drip = std::mem::take(&mut packet.delay);
        }
    });
    [late, drawn_out]
}

fn trials(setting: &Setting, seed: u64, count: usize, plain_cache: bool) -> Vec<Sample> {
    World::run(seed, async |world| {
        // The pieces of one write share their jitter.
        let jitter = if setting.rate.is_some() { Duration::ZERO } else { JITTER };
        let far = Conditions { delay: 10 * MS, spread: 40 * MS, ..Conditions::default() };
        world.set_conditions(Conditions { jitter, loss: setting.loss, ..far });
        let _tap = setting.rate.map(|rate| narrow(&world, rate));
        let _slow_start = setting.slow_start.then(|| start_slowly(&world));
        let servers = setting.servers;
        // Among 30 servers, the fullest holder can have twice its share.
        let slots = if servers == 30 { 100 } else { 10 + 1080 / servers };
        let plan =
            ClusterSpec { servers, slots, seed_stripes: 9, stewards: 1, ..ClusterSpec::default() };
        let limits = Limits { bandwidth: setting.bandwidth, ..plan.limits };
        let cluster = Cluster::start(&world, ClusterSpec { limits, ..plan });
        // It would drop the courier, which does not listen.
        cluster.stewards[0].machine.kill();
        let [file, others, warmers] = [0, 3, 6].map(|at| &cluster.seed_stripes[at..][..3]);
        let (own, mut rng) = (&cluster.servers[COURIER], world.rng());
        let mut samples = Vec::new();
        for _ in 0..count {
            let target = Target::start(own, setting, plain_cache);
            sleep(3 * SECOND).await;
            if setting.busy {
                target.read(warmers).await;
            }
            let (was_read, gap) = (rng.random(), rng.random_range(setting.gap.clone()));
            let mut holder_in = |house| {
                let all: Vec<_> = cluster.house(house).filter(|it| it.id() != own.id()).collect();
                &all.choose(&mut rng).unwrap().machine
            };
            let spy = async {
                sleep(gap).await;
                match setting.meddling {
                    Meddling::Nothing => {}
                    Meddling::SlowsDisk => holder_in(House::Middle).set_job_time(100 * MS),
                    Meddling::Freezes(houses) => {
                        houses.iter().for_each(|house| holder_in(*house).pause());
                    }
                }
                target.probe(file).await
            };
            // The courier is as busy either way. Only what was read differs.
            let victim = target.read(if was_read { file } else { others });
            let scores = if setting.overlaps {
                tokio::join!(biased; victim, spy).1
            } else {
                victim.await;
                spy.await
            };
            samples.push(Sample { is_member: was_read, scores });
            for server in &cluster.servers {
                server.machine.resume();
                server.machine.set_job_time(JOB_TIME_USUAL);
            }
        }
        samples
    })
}

/// One AUC for each of [`SCORES`]. Each seed is a network of its own, which the spy knows well.
fn measure(setting: &Setting, seeds: Range<u64>, count: usize, plain_cache: bool) -> Vec<Auc> {
    let runs = in_parallel(seeds, |&seed| standardize(trials(setting, seed, count, plain_cache)));
    let alone = (0..SCORES.len() - 1).map(|at| Auc::by(runs.iter().flatten(), |it| it[at]));
    alone.chain([cross_validate(&runs)]).collect()
}

fn report(setting: &Setting, aucs: &[Auc]) {
    let scores = SCORES.iter().zip(aucs).map(|(name, auc)| format!("{name} {:.3}", auc.value));
    let scores = scores.collect::<Vec<_>>().join(", ");
    println!("{}: {scores} (± {:.3})", setting.name, aucs[0].margin);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn reply_times_do_not_show_what_was_just_read() {
    for setting in &settings()[..4] {
        let aucs = measure(setting, 1..3, 20, false);
        report(setting, &aucs);
        assert!(aucs.iter().all(Auc::is_chance));
    }
}

#[test]
fn reply_times_show_nothing_whether_or_not_holders_keep_to_a_bandwidth() {
    in_parallel([None, Some(500_000), Some(3_000_000)], |&bandwidth| {
        let setting = Setting { bandwidth, ..settings().pop().unwrap() };
        let aucs = measure(&setting, 1..3, 400, false);
        report(&setting, &aucs);
        assert!(aucs.iter().all(Auc::is_chance), "{bandwidth:?}");
    });
}

#[test]
fn the_spy_catches_a_plain_cache() {
    let aucs = measure(&settings()[0], 1..3, 12, true);
    assert!(aucs[0].value > 0.9 && aucs[SCORES.len() - 1].value > 0.9);
}

/// `FIRST_SEED` chooses other networks, and `ONLY` the settings whose names contain it.
#[test]
#[ignore = "a full-size measurement"]
fn reply_times_over_many_trials() {
    let first = std::env::var("FIRST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let only = std::env::var("ONLY").unwrap_or_default();
    let mut leaks = Vec::new();
    for setting in settings().iter().filter(|it| it.name.contains(&only)) {
        let aucs = measure(setting, first..first + 8, 400, false);
        report(setting, &aucs);
        // Stalls inside a block are mimicked from few samples, a limit that the threat model names.
        let stalls = setting.rate.is_some() && setting.loss > 0.0;
        for (score, auc) in SCORES.into_iter().zip(aucs) {
            let limit = match (stalls, score) {
                (true, "trained") => 0.15,
                (true, "slowest") => 0.1,
                // Nothing mimics the packet that may hold up a new connection's first call.
                _ if setting.name == "one circuit, frozen" => 0.075,
                _ => 0.05,
            };
            leaks.extend(((auc.value - 0.5).abs() > limit).then_some((setting.name, score)));
        }
    }
    assert!(leaks.is_empty(), "{leaks:?}");
}

#[test]
#[ignore = "K20: a score of 0.62 needs thousands of trials to show"]
#[should_panic(expected = "K20:")]
fn known_bug_k20_reply_times_show_nothing_on_a_narrow_lossy_line() {
    let setting = settings().into_iter().find(|it| it.name == "20 Mbit/s, lossy").unwrap();
    let scores = Vec::from_iter(measure(&setting, 1..9, 400, false).iter().map(|it| it.value));
    assert!(scores.iter().all(|it| (it - 0.5).abs() <= 0.05), "K20: {scores:?}");
}
