//! Couriers try to tell a client's first and last tails from its others (B111, B516).
//!
//! They score each tail by all that comes up it, and by the other tails on its link.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use shelf_circuit::BEAT;
use shelf_client::carrier::CircuitHandle;
use shelf_net::{
    host::Purpose,
    link::frame::{CircuitId, Deframer, Frame, Kind},
    roster::House,
};
use shelf_sim::{ClusterSpec, Conditions, Packet, World, world::MachineId};
use tokio::time::{Instant, sleep};

use super::*;
use crate::stats::{Auc, Sample, cross_validate, standardize};

/// A middle, a courier and a lane's byte.
type Link = (MachineId, MachineId, u8);

#[derive(Clone, Copy, PartialEq)]
enum Leak {
    None,
    /// First tails begin as soon as they can. So do those that take over from a guard that fails.
    BeginsAtOnce,
    /// The middle ends a client's tails when it leaves.
    EndsWithClient,
}

#[derive(Clone, Copy)]
struct Game {
    lane: Lane,
    visits: bool,
    /// Clients at a time in each of four worlds, and how many follow each of them.
    crowd: (usize, usize),
    servers: usize,
    leak: Leak,
}

/// What came up one tail.
#[derive(Default)]
struct Seen {
    created: Duration,
    cells: Vec<Duration>,
    run: Option<Duration>,
    closed: Option<Duration>,
    skips: u32,
}

#[derive(Default)]
struct Couriers {
    links: BTreeMap<u64, (Link, [Deframer; 2])>,
    tails: BTreeMap<(Link, u64, CircuitId), Seen>,
}

/// What only its client knows of a tail.
struct Truth {
    link: Link,
    /// About when it began to run. Its client sees it a little before.
    began: Duration,
    life: Duration,
    is_first: bool,
    /// If it ran at the moment when its client tossed a coin: whether the client then left.
    is_last: Option<bool>,
}

impl Couriers {
    fn see(&mut self, packet: &Packet) {
        let Some((&lane, rest)) = packet.bytes.split_first() else { return };
        let bytes = if self.links.contains_key(&packet.connection) { &packet.bytes } else { rest };
        let new = || ((packet.from, packet.to, lane), [(); 2].map(|()| Deframer::new(1 << 20)));
        let (link, [outer, inner]) = self.links.entry(packet.connection).or_insert_with(new);
        let mut note = |frame: Frame<'_>| {
            let tail = self.tails.entry((*link, packet.connection, frame.circuit)).or_default();
            match frame.kind {
                Kind::Create => tail.created = packet.at,
                Kind::Cell => tail.cells.push(packet.at),
                Kind::Run => tail.run = Some(packet.at),
                Kind::Close => drop(tail.closed.get_or_insert(packet.at)),
                _ => tail.skips += 1,
            }
        };
        outer.extend(bytes);
        while let Some(frame) = outer.next_frame().unwrap() {
            if frame.kind == Kind::Bulk { inner.extend(frame.body) } else { note(frame) }
        }
        while let Some(frame) = inner.next_frame().unwrap() {
            note(frame);
        }
    }

    /// The clues of the tail that fits `truth` best. Two that fit as well look alike.
    fn clues(&self, truth: &Truth, counts: bool) -> Vec<f64> {
        let own = self.tails.iter().filter(|(key, _)| key.0 == truth.link).map(|(_, seen)| seen);
        let spans =
            own.filter_map(|it| Some((it, it.run?, it.closed.or(it.cells.last().copied())?)));
        let miss = |(_, run, end): &(_, Duration, Duration)| {
            run.abs_diff(truth.began + 100 * MS) * 20 + end.abs_diff(*run + truth.life)
        };
        let (seen, run, end) = spans.clone().min_by_key(miss).expect("its courier saw it");
        let off_beat = |at: Duration| ((at + BEAT / 2).as_secs_f64() / BEAT.as_secs_f64()).fract();
        let gaps = seen.cells.windows(2).map(|pair| (pair[1] - pair[0]).as_secs_f64());
        let first_cell = seen.cells.first().copied().unwrap_or(end).as_secs_f64();
        let [created, life] = [run - seen.created, end - run].map(|it| it.as_secs_f64());
        let mut clues = vec![
            created,
            run.as_secs_f64() - first_cell,
            (off_beat(run) - 0.5).abs(),
            (off_beat(end) - 0.5).abs(),
            life,
            seen.cells.len() as f64 / (end.as_secs_f64() - first_cell).max(0.01),
            gaps.fold(0.0, f64::max),
            seen.skips.into(),
        ];
        let count = |fits: &dyn Fn(Duration, Duration) -> bool| {
            spans.clone().filter(|(_, from, to)| counts && fits(*from, *to)).count() as f64
        };
        clues.extend([
            count(&|_, to| to.abs_diff(run) < BEAT / 2).min(1.0),
            count(&|from, _| from.abs_diff(end) < BEAT / 2).min(1.0),
            count(&|_, to| (11..19).contains(&run.saturating_sub(to).as_secs())),
            count(&|from, to| (from..to).contains(&(run - BEAT / 2))),
        ]);
        clues
    }
}

/// One client's stay. It leaves in one of three ways, and watches its own tails meanwhile.
async fn stay(cluster: &Cluster, game: Game) -> Vec<Truth> {
    let (world, mut rng) = (&cluster.world, cluster.world.rng());
    let turn = if game.visits { 2 * BEAT } else { game.lane.turn().end };
    sleep(turn.mul_f64(rng.random())).await;
    let client = match game.visits {
        true => cluster.visitor(world.machine(None), game.lane, None, rng.random()),
        false => cluster.start_client(world.machine(None), game.lane, None),
    };
    let carrier = client.carrier();
    let running = || match game.visits {
        true => carrier.visit_circuits(),
        false => [carrier.short_lived(), carrier.long_lived()].concat(),
    };
    if game.leak == Leak::BeginsAtOnce {
        sleep(turn).await;
        let guard = cluster.server(&carrier.paths()[0][0]);
        world.cut(&client.machine, &guard.machine);
        while carrier.paths().iter().any(|path| path[0] == guard.id()) {
            sleep(10 * MS).await;
        }
    }
    let mut truths = BTreeMap::<u64, Truth>::new();
    let mut watch = async |span: Duration| {
        let until = Instant::now() + span;
        while Instant::now() < until {
            for tail in running() {
                let [_, middle, courier] = tail.path().map(|id| cluster.server(&id).machine.id());
                let first_began = truths.values().map(|it| it.began).min();
                truths.entry(tail.serial()).or_insert(Truth {
                    link: (middle, courier, tail.lane() as u8),
                    began: world.elapsed(),
                    life: tail.retire_at() - Instant::now(),
                    is_first: first_began.is_none_or(|at| world.elapsed() < at + BEAT * 3 / 2),
                    is_last: None,
                });
            }
            sleep(50 * MS).await;
        }
        running().iter().map(CircuitHandle::serial).collect::<Vec<_>>()
    };
    let (at_toss, leaves) =
        (watch(5 * SECOND + turn.mul_f64(1.0 + rng.random::<f64>())).await, rng.random());
    let at_end = if leaves { at_toss.clone() } else { watch(turn + BEAT).await };
    match rng.random_range(0..3) {
        0 => client.machine.kill(),
        1 => client.machine.pause(),
        _ => carrier.hang_up(),
    }
    let links = Vec::from_iter(at_end.iter().filter_map(|it| Some(truths.get(it)?.link)));
    let _leak = world.tap(move |packet| {
        let is_its = links.iter().any(|link| (link.0, link.1) == (packet.from, packet.to));
        packet.reset = game.leak == Leak::EndsWithClient && is_its;
    });
    sleep(SECOND / 2).await;
    for truth in truths.values_mut().filter(|it| !it.is_first || game.leak != Leak::BeginsAtOnce) {
        truth.began += 400 * MS;
    }
    for serial in at_toss {
        truths.entry(serial).and_modify(|truth| truth.is_last = Some(leaves));
    }
    truths.into_values().collect()
}

/// The samples of one world: for first tails, and for last ones.
fn play(seed: u64, game: Game) -> [Vec<Sample>; 2] {
    World::run(seed, async |world| {
        world.set_conditions(Conditions { delay: 40 * MS, ..Conditions::default() });
        let plan = ClusterSpec {
            servers: game.servers,
            seed_stripes: 0,
            slots: 4,
            ..ClusterSpec::default()
        };
        let (cluster, couriers) = (Cluster::start(&world, plan), Arc::<Mutex<Couriers>>::default());
        let spies = Vec::from_iter(cluster.house(House::Courier).map(|it| it.machine.id()));
        let view = couriers.clone();
        let _tap = world.tap(move |packet| {
            if packet.purpose == Some(Purpose::RelayLink) && spies.contains(&packet.to) {
                view.lock().see(packet);
            }
        });
        let seat = async |_| {
            // The first stays fill the links, which begin empty.
            stay(&cluster, Game { leak: Leak::None, ..game }).await;
            let mut truths = Vec::new();
            for _ in 0..game.crowd.1 {
                truths.extend(stay(&cluster, game).await);
            }
            truths
        };
        let truths =
            Vec::from_iter(join_all((0..game.crowd.0).map(seat)).await.into_iter().flatten());
        sleep(game.lane.turn().end + BEAT).await;
        // With two couriers, each of a client's legs must keep its own, and counting finds it out.
        let (couriers, counts) = (couriers.lock(), game.servers > 6);
        let samples = |label: fn(&Truth) -> Option<bool>| {
            let sample =
                |it| Some(Sample { is_member: label(it)?, scores: couriers.clues(it, counts) });
            standardize(truths.iter().filter_map(sample).collect())
        };
        [samples(|it| Some(it.is_first)), samples(|it| it.is_last)]
    })
}

/// How well a first tail is told, and a last, by a spy that has learnt from the other worlds.
fn scores(game: Game) -> [Auc; 2] {
    let (firsts, lasts): (Vec<_>, Vec<_>) =
        crate::in_parallel(1..5, |seed| play(*seed, game).into()).into_iter().unzip();
    let aucs = [firsts, lasts].map(|runs| {
        let alone = |clue| Auc::by(runs.iter().flatten(), |scores| scores[clue]).value;
        println!(
            "each clue alone: {:.2?}",
            Vec::from_iter((0..runs[0][0].scores.len()).map(alone))
        );
        cross_validate(&runs)
    });
    println!("{}, visits {}: first {}, last {}", game.lane, game.visits, aucs[0], aucs[1]);
    aucs
}

/// Twelve tails on each link to a courier. A network of 5,000 clients has 31.
const READERS: Game =
    Game { lane: Lane::Reader, visits: false, crowd: (24, 3), servers: 6, leak: Leak::None };

#[test]
fn a_courier_cannot_tell_a_readers_first_or_last_tail() {
    assert!(scores(READERS).iter().all(|auc| auc.is_at_most(0.55)));
}

#[test]
fn nor_a_visitors() {
    // Among 30 servers, most of a visit's tails have a link to themselves, dialled just for them.
    for servers in [6, 30] {
        let game = Game { lane: Lane::Pocket, visits: true, crowd: (16, 6), servers, ..READERS };
        assert!(scores(game).iter().all(|auc| auc.is_at_most(0.55)));
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn nor_one_on_a_slower_or_a_faster_lane() {
    for lane in [Lane::Pocket, Lane::Desk] {
        assert!(scores(Game { lane, ..READERS }).iter().all(|auc| auc.is_at_most(0.55)));
    }
}

#[test]
#[ignore = "a full-size measurement"]
fn many_stays_on_busy_links_and_on_quiet_ones() {
    for (servers, visits, crowd) in
        [(6, false, (24, 12)), (12, false, (24, 12)), (30, true, (8, 24))]
    {
        let aucs = scores(Game { servers, visits, crowd, ..READERS });
        assert!(aucs.iter().all(|auc| auc.value <= 0.55));
    }
}

#[test]
#[ignore = "a full-size measurement"]
#[should_panic(expected = "B605:")]
fn known_bug_b605_a_first_tail_is_hidden_with_one_tail_on_a_link() {
    let aucs = scores(Game { servers: 21, visits: false, crowd: (24, 12), ..READERS });
    assert!(aucs.iter().all(|auc| auc.value <= 0.55), "B605: a first tail shows");
}

#[test]
fn it_can_tell_tails_that_begin_at_once_or_end_with_their_client() {
    let [first, _] = scores(Game { crowd: (24, 1), leak: Leak::BeginsAtOnce, ..READERS });
    let [_, last] = scores(Game { crowd: (1, 10), leak: Leak::EndsWithClient, ..READERS });
    assert!(first.value >= 0.9 && last.value >= 0.9);
}

#[test]
#[should_panic(expected = "B111:")]
fn known_bug_b111_a_tail_that_takes_over_from_a_failed_guard_is_hidden() {
    let [first, _] = scores(Game { crowd: (12, 1), leak: Leak::BeginsAtOnce, ..READERS });
    assert!(first.is_at_most(0.55), "B111: it begins off the beat");
}

#[test]
fn nor_by_counting_on_links_with_three_tails() {
    assert!(scores(Game { servers: 12, ..READERS }).iter().all(|auc| auc.is_at_most(0.55)));
}
