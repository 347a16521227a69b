//! A guard stalls one client's uplink in a rhythm, and looks for it in all that it hears or can ask.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, ready},
};
use parking_lot::Mutex;
use rand::Rng;
use shelf_format::StripeName;
use shelf_net::{
    errand::{Errand, PICK_COUNT_MAX},
    lane::Lane,
    roster::House,
    rpc::Peers,
    wire,
};
use shelf_server::holder::{calls::FreeRoom, release_period};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{Lie, SimServer},
};
use tokio::time::sleep;

use super::{MS, SECOND};
use crate::stats::Auc;

const BINS: usize = 16;
const NETWORKS_AT_ONCE: usize = 3;
const POLL_EVERY: Duration = Duration::from_millis(230);
/// The stewards' probes and the roster's gossip follow timers of their own.
const ROSTER_CALLS: std::ops::Range<u8> = 30..50;
const SETTLED_AFTER: Duration = Duration::from_secs(2);

/// The uplink is held for `closed` in every `period`.
#[derive(Clone, Copy, Debug)]
struct Rhythm {
    closed: Duration,
    period: Duration,
    /// Only before every other release, so as to push seals into the next.
    by_turns: bool,
}

const fn rhythm(closed: u64, period: u64, by_turns: bool) -> Rhythm {
    let (closed, period) = (Duration::from_millis(closed), Duration::from_millis(period));
    Rhythm { closed, period, by_turns }
}

const LISTENS: Rhythm = rhythm(0, 50, false);
const STALLS: Rhythm = rhythm(2500, 5000, false);
const STALLS_LONGER: Rhythm = rhythm(5000, 10_000, false);
const STEERS: Rhythm = rhythm(5000, 10_000, true);

/// How the guard can learn of a publish.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sign {
    /// A call that reaches it.
    Call,
    /// A change in what some holder answers, all of which it polls.
    Poll,
    /// A new name in the picks of a client of its own, which has a pass.
    Pick,
}

const SIGNS: [Sign; 3] = [Sign::Call, Sign::Poll, Sign::Pick];

/// Times are dates, as those of releases are.
type Signs = Vec<(Sign, Duration)>;

/// One publish, and what the guard noticed from its start until the network was quiet again.
struct Trial {
    key_at: Duration,
    signs: Signs,
}

#[derive(Clone, Copy, Debug)]
struct Game {
    rhythm: Rhythm,
    bytes: usize,
    lane: Lane,
    grace: Duration,
    control: bool,
}

const MEMO: Game = Game {
    rhythm: STALLS,
    bytes: 100_000,
    lane: Lane::Desk,
    grace: Duration::from_secs(20),
    control: false,
};

fn phase(at: Duration, cycle: Duration) -> Duration {
    MS * (at.as_millis() % cycle.as_millis()) as u32
}

/// The control: couriers offer a stripe as soon as they have sealed it.
fn offers_at_once(sealed: Arc<Mutex<Vec<StripeName>>>) -> Lie {
    Arc::new(move |honest, errand| {
        match errand {
            Errand::Seal { name, .. } => sealed.lock().push(name),
            Errand::Pick { count: PICK_COUNT_MAX, .. } if !sealed.lock().is_empty() => {
                let newest: Vec<_> = sealed.lock().iter().rev().take(64).copied().collect();
                return ready(Ok(wire::encode(&newest).into())).boxed();
            }
            _ => {}
        }
        async move { honest.answer(errand).await }.boxed()
    })
}

/// Notes every change that the guard can find by asking.
async fn poll(cluster: &Cluster, guard: &SimServer, lie: Option<Lie>, signs: &Mutex<Signs>) {
    let host = guard.machine.host();
    let peers = Peers::new(host.clone(), guard.id());
    let holders: Vec<_> = cluster.running().filter(|it| it.member.house != House::Guard).collect();
    let courier = cluster.servers[2].with(|server| server.courier().clone()).unwrap();
    let (mut answers, mut names) = (None, BTreeSet::from_iter(cluster.seed_stripes.clone()));
    let note = |sign| signs.lock().push((sign, host.unix_time()));
    loop {
        let ask = async |holder: &&SimServer| {
            peers.call(&holder.member.contact, &FreeRoom, SECOND).await.ok()
        };
        let latest = join_all(holders.iter().map(ask)).await;
        if answers.replace(latest.clone()).is_some_and(|before| before != latest) {
            note(Sign::Poll);
        }
        let pick = Errand::pick(PICK_COUNT_MAX, &cluster.pass);
        let picked = match &lie {
            Some(lie) => lie(courier.clone(), pick).await.unwrap(),
            None => courier.answer(pick).await.unwrap(),
        };
        let known = names.len();
        names.extend(wire::decode::<Vec<StripeName>>(&picked).unwrap());
        if names.len() > known {
            note(Sign::Pick);
        }
        sleep(POLL_EVERY).await;
    }
}

impl Game {
    fn release_period(self) -> Duration {
        release_period(self.grace)
    }

    /// The guard looks for a pattern of this length.
    fn cycle(self) -> Duration {
        if self.rhythm.by_turns { 2 * self.release_period() } else { self.rhythm.period }
    }

    fn stall_at(self, at: Duration) -> Duration {
        let Rhythm { closed, period, by_turns } = self.rhythm;
        // A stall ends just at a release.
        let rests = by_turns && phase(at, self.cycle()) >= self.release_period();
        let left = period - phase(at, period);
        if rests || left > closed { Duration::ZERO } else { left }
    }

    /// `count` publishes by somebody else, and as many by the guard's suspect, in turns.
    async fn publish(self, world: World, count: usize) -> [Vec<Trial>; 2] {
        let stacks = self.bytes.div_ceil(500_000);
        let (slots, seed_stripes) = (450 + (count + 2) * stacks * 30, 16);
        let plan = ClusterSpec { slots, seed_stripes, grace: self.grace, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let lie = self.control.then(|| offers_at_once(Arc::default()));
        cluster.house(House::Courier).for_each(|courier| courier.set_courier_lie(lie.clone()));
        let clients = [cluster.client(self.lane).await, cluster.client(self.lane).await];
        let guard_now = || cluster.server(&clients[1].carrier().paths()[0][0]);
        let (guard, suspect) = (guard_now(), clients[1].machine.id());
        let (signs, host) = (Arc::new(Mutex::new(Signs::new())), guard.machine.host());
        let (seen, spy, clock) = (signs.clone(), guard.machine.id(), host.clone());
        let first_date = clock.unix_time() - world.elapsed();
        let _spy = world.tap(move |packet| {
            let (at, kind) = (first_date + packet.at, packet.call_kind());
            if packet.to == spy && packet.from == suspect {
                packet.delay += self.stall_at(at);
            } else if packet.to == spy
                && kind.is_some_and(|it| it != 0 && !ROSTER_CALLS.contains(&it))
            {
                seen.lock().push((Sign::Call, at));
            }
        });
        let trials = async {
            let (mut all, mut rng) = ([Vec::new(), Vec::new()], world.rng());
            sleep(SETTLED_AFTER).await;
            for _ in 0..count {
                for (client, all) in clients.iter().zip(&mut all) {
                    let cycle = self.cycle().max(self.release_period());
                    sleep(rng.random_range(Duration::ZERO..cycle)).await;
                    signs.lock().clear();
                    client.publish_bytes("file", world.random_bytes(self.bytes)).await.unwrap();
                    assert!(guard_now().id() == guard.id(), "{self:?} drove the suspect away");
                    let key_at = host.unix_time();
                    sleep(self.release_period() + SETTLED_AFTER).await;
                    all.push(Trial { key_at, signs: std::mem::take(&mut *signs.lock()) });
                }
            }
            all
        };
        tokio::select! {
            biased;
            all = trials => all,
            () = poll(&cluster, guard, lie, &signs) => unreachable!(),
        }
    }

    /// For each sign, its share in each part of the cycle: of its first time, then of all.
    fn shares(self, trial: &Trial) -> Vec<f64> {
        let bin =
            |at| (phase(at, self.cycle()).div_duration_f64(self.cycle()) * BINS as f64) as usize;
        let shares = |sign| {
            let (times, mut shares) = (trial.times(sign), [0.0; 2 * BINS]);
            times.first().into_iter().for_each(|at| shares[bin(*at)] = 1.0);
            times.iter().for_each(|at| shares[BINS + bin(*at)] += 1.0 / times.len() as f64);
            shares
        };
        SIGNS.into_iter().flat_map(shares).collect()
    }

    /// The guard is told who made every other publish, and is scored on the other `count` of each.
    /// Large files are spread over several networks, to save memory.
    fn play(self, count: usize, networks: usize) -> Auc {
        let mut all = [Vec::new(), Vec::new()];
        for seeds in Vec::from_iter(1..=networks as u64).chunks(NETWORKS_AT_ONCE) {
            let run =
                |seed| World::run(seed, |world| self.publish(world, 1 + 2 * count / networks));
            let runs: Vec<_> = std::thread::scope(|threads| {
                let runs: Vec<_> = seeds.iter().map(|it| threads.spawn(move || run(*it))).collect();
                runs.into_iter().map(|run| run.join().unwrap()).collect()
            });
            for (index, trials) in runs.iter().flat_map(|run| run.iter().enumerate()) {
                // The first find only seeds to stack on, and so differ for a reason other than stalls.
                all[index].extend(trials.iter().skip(1).map(|trial| self.shares(trial)));
            }
        }
        let [others, own] = all;
        let total = |trials: &[Vec<f64>], bin: usize| {
            0.5 + trials.iter().step_by(2).map(|shares| shares[bin]).sum::<f64>()
        };
        let weights: Vec<_> =
            (0..own[0].len()).map(|bin| (total(&own, bin) / total(&others, bin)).ln()).collect();
        let scores = |trials: &[Vec<f64>]| -> Vec<f64> {
            let score = |shares: &Vec<f64>| shares.iter().zip(&weights).map(|(a, b)| a * b).sum();
            trials.iter().skip(1).step_by(2).map(score).collect()
        };
        let auc = Auc::of(&scores(&own), &scores(&others));
        println!("{self:?}: AUC {auc}");
        auc
    }

    /// A guard gains only from the seals that it pushes past a release: those due during its stall,
    /// or in the second that an upload takes. That many move from one half of the cycle to the other.
    fn is_hidden(self, auc: &Auc) -> bool {
        let pushed = (self.rhythm.closed + SECOND).div_duration_f64(self.cycle());
        if self.rhythm.by_turns { auc.is_at_most(0.5 + pushed / 2.0) } else { auc.is_chance() }
    }

    /// The control, stalled in every period, must pass the same limit.
    fn measure(self, count: usize, networks: usize) {
        let product = self.play(count, networks);
        assert!(self.is_hidden(&product), "{self:?}: {product}");
        if !self.rhythm.closed.is_zero() {
            let rhythm = Rhythm { by_turns: false, ..self.rhythm };
            let control = Self { control: true, rhythm, ..self }.play(count, networks);
            assert!(!self.is_hidden(&control), "{self:?}: the control went unseen at {control}");
        }
    }
}

impl Trial {
    fn times(&self, sign: Sign) -> Vec<Duration> {
        self.signs.iter().filter(|(it, _)| *it == sign).map(|(_, at)| *at).collect()
    }
}

#[test]
fn a_guard_that_stalls_and_polls_learns_of_a_publish_only_at_a_release() {
    let is_hidden = |trial: &Trial| {
        let first = trial.times(Sign::Pick)[0];
        phase(first, MEMO.release_period()) < SECOND && first + SECOND > trial.key_at
    };
    let [_, own] = World::run(1, |world| MEMO.publish(world, 6));
    assert!(own.iter().flat_map(|trial| &trial.signs).all(|(sign, _)| *sign == Sign::Pick));
    assert!(own.iter().all(is_hidden));
    let [_, own] = World::run(1, |world| Game { control: true, ..MEMO }.publish(world, 6));
    assert!(!own.iter().all(is_hidden), "the control went unseen");
}

fn measure_all(games: &[Game], count: usize, networks: usize) {
    std::thread::scope(|threads| {
        for game in games {
            threads.spawn(move || game.measure(count, networks));
        }
    });
}

#[test]
#[ignore = "a full-size measurement"]
fn what_remains_of_small_files() {
    let rhythms = [LISTENS, STALLS, STALLS_LONGER, STEERS];
    measure_all(&rhythms.map(|rhythm| Game { rhythm, ..MEMO }), 100, 1);
    let rhythms = [STALLS, STALLS_LONGER, STEERS];
    measure_all(&rhythms.map(|rhythm| Game { rhythm, bytes: 3_000_000, ..MEMO }), 60, 2);
}

#[test]
#[ignore = "a full-size measurement"]
fn what_remains_of_several_rounds_of_seals() {
    // 400 stripes, of which a client seals 256 at once.
    assert!(Game { bytes: 70_000_000, lane: Lane::Newsroom, ..MEMO }.play(24, 12).is_chance());
}

#[test]
#[ignore = "a full-size measurement"]
fn what_remains_at_a_real_grace_period() {
    let real = Game { rhythm: STEERS, grace: 300 * SECOND, ..MEMO };
    std::thread::scope(|threads| {
        for bytes in [100_000, 3_000_000] {
            threads.spawn(move || assert!(Game { bytes, ..real }.play(40, 2).is_chance()));
        }
    });
}

/// A guard ends a link after 10 s of silence, and the client then moves on.
#[test]
#[ignore = "a full-size measurement"]
fn what_remains_of_stalls_as_long_as_a_period() {
    measure_all(&[Game { rhythm: rhythm(9000, 10_000, true), ..MEMO }], 60, 3);
}
