//! The added wait of steady readers near one raid, as `lanternshelf bench` measures it.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, distr::weighted::WeightedIndex};
use shelf_client::carrier::Carrier;
use shelf_format::FileKey;
use shelf_net::{host::Purpose, identity::ServerId, lane::Lane};
use shelf_sim::{Cluster, World};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Args;

const FILES: usize = 40;
const LARGE_BYTES: usize = 400_000;
const WARM_UP: Duration = Duration::from_secs(10);
/// Readers fetch for this long before the raid, which shows what they wait without one.
const CALM: Duration = Duration::from_secs(40);
const RAID_WINDOW: Duration = Duration::from_secs(10);
/// A fetch that starts later than this after the raid counts as `later`, whatever was hit.
const AFTERMATH: Duration = Duration::from_secs(2);
const TLS_BYTES: usize = 22;
const LOOK: Duration = Duration::from_millis(20);

struct Fetch {
    seed: u64,
    hit: &'static str,
    size: usize,
    /// Seconds after the raid.
    began: f64,
    added: f64,
    /// Seconds after the raid until the reader ran two circuits, and none through a victim.
    left: f64,
}

#[derive(Default)]
pub struct Outcome {
    fetches: Vec<Fetch>,
    /// Before the raid, when nothing has failed. A timer replaces two circuits a minute.
    guard_changes: usize,
    circuit_changes: usize,
    /// Bytes a second that all servers sent on links.
    link_rate: f64,
}

struct Raid {
    at: Instant,
    killed: Vec<ServerId>,
    frozen: Vec<ServerId>,
}

pub fn report(outcomes: &[Outcome], args: &Args) {
    let mut fetches: Vec<_> = outcomes.iter().flat_map(|it| &it.fetches).collect();
    fetches.sort_by(|a, b| a.added.total_cmp(&b.added));
    let near: Vec<_> = fetches.iter().copied().filter(|it| !it.hit.starts_with("calm")).collect();
    let tail = &near[near.len() * 99 / 100..];
    let mut rows = BTreeMap::from([("all", near.clone())]);
    fetches.iter().for_each(|it| rows.entry(it.hit).or_default().push(it));
    println!(
        "hit              count   mean    p50    p90    p99  worst  left p50  of the slowest 1%"
    );
    for (hit, row) in rows {
        let [p50, p90, p99, worst] =
            [50, 90, 99, 100].map(|percent| row[(row.len() - 1) * percent / 100].added);
        let mut left: Vec<_> = row.iter().map(|it| it.left).collect();
        left.sort_by(f64::total_cmp);
        let (count, left) = (row.len(), left[row.len() / 2]);
        let share = tail.iter().filter(|it| hit == "all" || it.hit == hit).count() * 100;
        let mean = row.iter().map(|it| it.added).sum::<f64>() / count as f64;
        print!("{hit:<15}{count:>7}{mean:>7.2}{p50:>7.2}{p90:>7.2}{p99:>7.2}{worst:>7.2}");
        println!("{left:>10.2}{:>6}%", share / tail.len());
    }
    let hours = (outcomes.len() * args.clients()) as f64 * CALM.as_secs_f64() / 3600.0;
    let rate =
        |count: fn(&Outcome) -> usize| outcomes.iter().map(count).sum::<usize>() as f64 / hours;
    let (guards, circuits) = (rate(|it| it.guard_changes), rate(|it| it.circuit_changes));
    println!(
        "with no raid, a reader changes {guards:.2} guards and {circuits:.1} circuits an hour"
    );
    let sent = outcomes.iter().map(|it| it.link_rate).sum::<f64>() / 1000.0;
    println!(
        "servers send {:.1} KB a reader-second",
        sent / (outcomes.len() * args.clients()) as f64
    );
    for Fetch { seed, hit, size, began, added, left } in near.iter().rev().take(args.slowest) {
        println!("{added:.2} s: seed {seed}, {hit}, {size} bytes at {began:.2}, left at {left:.2}");
    }
}

pub fn run(seed: u64, args: &Args) -> Outcome {
    World::run(seed, async |world| {
        let cluster = args.start_cluster(&world);
        let files = publish(&cluster).await;
        let _loss = world.lose_packets(args.round_trip(), args.loss_percent / 100.0);
        let victims = cluster.pick(args.servers / 10);
        let mut killed: Vec<_> = victims.iter().map(|it| it.id()).collect();
        let frozen = killed.split_off(killed.len() / 2);
        let raid = Raid { at: Instant::now() + WARM_UP + CALM, killed, frozen };
        let outcome = RefCell::<Outcome>::default();
        let strike = async {
            sleep_until(raid.at - CALM / 2).await;
            let sent = Arc::new(AtomicUsize::new(0));
            let count = sent.clone();
            let tap = world.tap(move |packet| match packet.purpose {
                Some(Purpose::ClientLink) if packet.from_dialler => {}
                Some(Purpose::Calls) | None => {}
                _ => _ = count.fetch_add(packet.bytes.len() + TLS_BYTES, Relaxed),
            });
            sleep_until(raid.at).await;
            drop(tap);
            outcome.borrow_mut().link_rate = sent.load(Relaxed) as f64 / (CALM / 2).as_secs_f64();
            raid.killed.iter().for_each(|id| cluster.server(id).kill());
            raid.frozen.iter().for_each(|id| cluster.server(id).machine.pause());
        };
        let readers =
            (0..args.clients()).map(|_| read(seed, args, &cluster, &files, &raid, &outcome));
        tokio::join!(join_all(readers), strike);
        outcome.into_inner()
    })
}

/// The benchmark's sizes, by rank.
async fn publish(cluster: &Cluster) -> Vec<(FileKey, usize)> {
    let publisher = cluster.client(Lane::Desk).await;
    let mut files = Vec::new();
    for rank in 0..FILES {
        let place = (0.5 + rank as f64 * std::f64::consts::GOLDEN_RATIO).fract();
        let size = (10_000.0 * 100f64.powf(place)) as usize;
        let key = publisher.publish_bytes("file", cluster.world.random_bytes(size)).await;
        files.push((key.expect("the file is saved"), size));
    }
    publisher.machine.kill();
    files
}

/// One reader, who rests a second on average and fetches the file of rank R with weight 1/R.
async fn read(
    seed: u64,
    args: &Args,
    cluster: &Cluster,
    files: &[(FileKey, usize)],
    raid: &Raid,
    outcome: &RefCell<Outcome>,
) {
    let mut rng = cluster.world.rng();
    sleep(Duration::from_millis(rng.random_range(0..2000))).await;
    let client = cluster.start_client(cluster.world.machine(None), args.lane, None);
    sleep_until(raid.at - CALM).await;
    let popularity =
        WeightedIndex::new((1..=files.len()).map(|rank| 1.0 / rank as f64)).expect("sound");
    let fetch = async {
        let mut times = Vec::new();
        loop {
            sleep(Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln())).await;
            let ((key, size), began) = (&files[rng.sample(&popularity)], Instant::now());
            if began > raid.at + RAID_WINDOW {
                return times;
            }
            assert_eq!(client.fetch_bytes(key).await.expect("it is fetched").len(), *size);
            times.push((*size, began, Instant::now()));
        }
    };
    let (times, (hit, left)) = tokio::join!(fetch, watch(client.carrier(), raid, outcome));
    client.machine.kill();
    for (size, began, ended) in times {
        let (hit, left) = match () {
            () if ended < raid.at && size < LARGE_BYTES => ("calm, small", 0.0),
            () if ended < raid.at => ("calm, large", 0.0),
            () if began > raid.at + AFTERMATH => ("later", 0.0),
            () => (hit, left),
        };
        let least = size as f64 / args.lane.down_rate() as f64;
        let added = (ended - began).as_secs_f64() - least;
        let began = (began - raid.at).as_secs_f64() - (raid.at - began).as_secs_f64();
        outcome.borrow_mut().fetches.push(Fetch { seed, hit, size, began, added, left });
    }
}

/// Counts needless changes of path. Returns what the raid hit, and when the reader had left it.
async fn watch(carrier: &Carrier, raid: &Raid, outcome: &RefCell<Outcome>) -> (&'static str, f64) {
    let mut paths = carrier.paths();
    while Instant::now() + LOOK < raid.at {
        sleep(LOOK).await;
        let (now, mut outcome) = (carrier.paths(), outcome.borrow_mut());
        if now.first().is_some_and(|new| paths.iter().any(|old| old[0] != new[0])) {
            outcome.guard_changes += 1;
        } else {
            outcome.circuit_changes += now.iter().filter(|it| !paths.contains(it)).count();
        }
        paths = if now.is_empty() { paths } else { now };
    }
    let through =
        |victims: &[ServerId], path: &[ServerId]| path.iter().any(|id| victims.contains(id));
    let is_hit =
        |path: &&[ServerId; 3]| through(&raid.killed, *path) || through(&raid.frozen, *path);
    let hit = match paths.iter().filter(is_hit).count() {
        0 => "nothing",
        _ if raid.frozen.contains(&paths[0][0]) => "guard frozen",
        _ if raid.killed.contains(&paths[0][0]) => "guard killed",
        1 if paths.iter().any(|path| through(&raid.frozen, path)) => "1 frozen",
        1 => "1 killed",
        _ => "2 circuits",
    };
    let mut left = Duration::ZERO;
    while raid.at.elapsed() < RAID_WINDOW {
        sleep(LOOK).await;
        let paths = carrier.paths();
        if paths.len() < 2 || paths.iter().any(|path| is_hit(&path)) {
            left = raid.at.elapsed();
        }
    }
    (hit, left.as_secs_f64())
}
