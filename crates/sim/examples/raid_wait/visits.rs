//! Visitors that fetch a megabyte as they launch, and then documents, with a raid each minute.
//!
//! When a visitor asks never depends on how its last fetch went, so slow spells count in full.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, time::Duration};

use futures::{Stream, StreamExt, future::join_all, stream};
use rand::{Rng, seq::IndexedRandom};
use shelf_circuit::BEAT;
use shelf_client::carrier::{
    Carrier,
    paths::{self, Guard},
};
use shelf_format::FileKey;
use shelf_net::{identity::ServerId, lane::Lane};
use shelf_sim::{Cluster, World};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Args, line::Lines};

const MIB: usize = 1 << 20;
/// Log-normal, with a median of 150 KB, and cut off so that a tenth have 1 MiB.
const DOCUMENT_KB: [usize; 20] =
    [10, 17, 26, 36, 48, 61, 75, 92, 113, 136, 165, 200, 243, 299, 371, 472, 619, 859, 1048, 1048];
const RAID_EVERY: Duration = Duration::from_secs(60);
const VICTIMS_DOWN_FOR: Duration = Duration::from_secs(20);
/// A raid counts against fetches that are under way, or that begin within this.
const AFTERMATH: Duration = Duration::from_secs(6);
/// The least time between two fetches of one visitor.
const GAP_MIN: Duration = Duration::from_secs(3);
const NINTH_MINUTE: Range<u64> = 480..540;
/// A fetch that takes longer counts as one that never ends.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
const LOOK: Duration = Duration::from_millis(10);

/// A row of the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Row {
    Documents,
    FirstStep200Kb,
    LaunchMegabyte,
    /// Not a fetch: from the launch until errands can go to a tail.
    LaunchFirstTail,
    NinthMinuteMegabyte,
    Pocket50Kb,
}

pub struct Sample {
    pub row: Row,
    pub seed: u64,
    pub size: usize,
    /// Seconds into its visit.
    pub age: f64,
    pub wait: f64,
    /// The seconds of visits that it stands for. Slow steps are sampled less often.
    pub weight: f64,
    /// The nearest of the visitor's servers that a raid hit.
    pub victim: String,
}

struct Raid {
    at: Instant,
    /// How each victim failed.
    victims: BTreeMap<ServerId, &'static str>,
}

struct Game<'a> {
    seed: u64,
    args: &'a Args,
    cluster: &'a Cluster,
    lines: Lines,
    files: BTreeMap<usize, FileKey>,
    raids: RefCell<Vec<Raid>>,
}

pub fn run(seed: u64, args: &Args) -> Vec<Sample> {
    World::run(seed, async |world| {
        let cluster = &args.start_cluster(&world);
        let files = publish(cluster).await;
        let _loss = world.lose_packets(args.round_trip(), args.loss_percent / 100.0);
        let _slow_start = args.slow_start.then(|| world.slow_start());
        let lines = Lines::new(&world, args);
        let game = Game { seed, args, cluster, lines, files, raids: RefCell::default() };
        let seat = async |_| {
            let mut samples = Vec::new();
            let mut rest = RAID_EVERY;
            for _ in 0..args.turns {
                sleep(rest.mul_f64(world.rng().random())).await;
                samples.extend(game.visit().await);
                // A visit ends in step with the beat, and the next must not begin so.
                rest = 2 * BEAT;
            }
            samples
        };
        tokio::select! {
            biased;
            () = game.raid() => unreachable!("raids never end"),
            samples = join_all((0..args.clients()).map(seat)) => {
                samples.into_iter().flatten().collect()
            }
        }
    })
}

async fn publish(cluster: &Cluster) -> BTreeMap<usize, FileKey> {
    let publisher = cluster.client(Lane::Desk).await;
    let mut files = BTreeMap::new();
    for size in DOCUMENT_KB.map(|it| it * 1000).into_iter().chain([50_000, MIB]) {
        let key = publisher.publish_bytes("file", cluster.world.random_bytes(size)).await;
        files.insert(size, key.expect("the file is saved"));
    }
    publisher.machine.kill();
    files
}

impl Game<'_> {
    /// Kills half of a tenth of the servers and freezes the rest, again and again.
    async fn raid(&self) {
        loop {
            sleep(RAID_EVERY - VICTIMS_DOWN_FOR).await;
            let count = if self.args.calm { 0 } else { self.args.servers / 10 };
            let servers = self.cluster.pick(count);
            let (killed, frozen) = servers.split_at(count / 2);
            killed.iter().for_each(|it| it.kill());
            frozen.iter().for_each(|it| it.machine.pause());
            let mut victims = BTreeMap::from_iter(killed.iter().map(|it| (it.id(), "killed")));
            victims.extend(frozen.iter().map(|it| (it.id(), "frozen")));
            self.raids.borrow_mut().push(Raid { at: Instant::now(), victims });
            sleep(VICTIMS_DOWN_FOR).await;
            killed.iter().for_each(|it| it.restart());
            frozen.iter().for_each(|it| it.machine.resume());
        }
    }

    async fn visit(&self) -> Vec<Sample> {
        let world = &self.cluster.world;
        let secret = world.rng().random();
        let client = self.cluster.visitor(self.lines.connect(world), self.args.lane, None, secret);
        let carrier = client.carrier();
        let launched = Instant::now();
        let sample = |row, size, began: Instant, weight| Sample {
            row,
            seed: self.seed,
            size,
            age: (began - launched).as_secs_f64(),
            wait: began.elapsed().as_secs_f64(),
            weight,
            victim: String::new(),
        };
        let fetch = async |row, size, weight| {
            let began = Instant::now();
            let fetched = timeout(GIVE_UP_AFTER, client.fetch_bytes(&self.files[&size])).await;
            let sample = sample(row, size, began, weight);
            match fetched {
                Ok(Ok(bytes)) if bytes.len() == size => sample,
                _ => Sample { wait: f64::INFINITY, ..sample },
            }
        };
        let first_tail = async {
            while carrier.visit_circuits().is_empty() && launched.elapsed() < GIVE_UP_AFTER {
                sleep(LOOK).await;
            }
            sample(Row::LaunchFirstTail, 0, launched, 1.0)
        };
        let is_pocket = self.args.lane == Lane::Pocket;
        let ask = async {
            let size = if is_pocket { 50_000 } else { MIB };
            let (first, tail) = tokio::join!(fetch(Row::LaunchMegabyte, size, 1.0), first_tail);
            let plan = self.plan(carrier, launched, is_pocket);
            let fetches = plan.map(|(row, size, weight)| fetch(row, size, weight));
            let fetches = fetches.buffer_unordered(usize::MAX);
            let mut samples: Vec<_> = fetches.collect().await;
            samples.extend([first, tail]);
            samples
        };
        let mut hits = Vec::new();
        let mut samples = tokio::select! {
            biased;
            () = self.watch(carrier, &secret, &mut hits) => unreachable!("it never ends"),
            samples = ask => samples,
        };
        client.machine.kill();
        for sample in &mut samples {
            let began = launched + Duration::from_secs_f64(sample.age);
            let ended = began + Duration::from_secs_f64(sample.wait.min(1e6));
            let hit = hits.iter().find(|(at, _)| began <= *at + AFTERMATH && *at <= ended);
            sample.victim = hit.map_or("no raid", |(_, victim)| victim).to_owned();
        }
        samples
    }

    /// Gives a row, a size and a weight at each moment when the visitor is to ask.
    fn plan<'a>(
        &'a self,
        carrier: &'a Carrier,
        launched: Instant,
        is_pocket: bool,
    ) -> impl Stream<Item = (Row, usize, f64)> + 'a {
        let start = (self.cluster.world.rng(), Instant::now(), GAP_MIN);
        stream::unfold(start, move |(mut rng, mut at, mut gap)| async move {
            // Time for the largest file, so that fetches seldom share the lane.
            let largest = if is_pocket { 50_000 } else { MIB };
            let rate = carrier.visit().map(|it| it.lane.down_rate());
            let rate = rate.or(carrier.is_steady().then(|| carrier.down_rate()));
            if let Some(rate) = rate {
                gap = GAP_MIN / 2 + Duration::from_secs_f64(largest as f64 / rate as f64);
            }
            at += gap.mul_f64(rng.random_range(1.0..1.5));
            let age = (at - launched).as_secs();
            if age >= self.args.stay {
                return None;
            }
            sleep_until(at).await;
            let mut choices = vec![(Row::Documents, DOCUMENT_KB.choose(&mut rng)? * 1000)];
            let is_first_step = carrier.visit().is_some_and(|it| it.lane == Lane::Sprint);
            choices.extend(is_first_step.then_some((Row::FirstStep200Kb, 200_000)));
            choices.extend(NINTH_MINUTE.contains(&age).then_some((Row::NinthMinuteMegabyte, MIB)));
            if is_pocket {
                choices = vec![(Row::Pocket50Kb, 50_000)];
            }
            let &(row, size) = choices.choose(&mut rng)?;
            Some(((row, size, gap.as_secs_f64() * choices.len() as f64), (rng, at, gap)))
        })
    }

    /// Notes what each raid hit. One whose victims are down at the launch counts from then.
    async fn watch(&self, carrier: &Carrier, secret: &[u8; 32], hits: &mut Vec<(Instant, String)>) {
        let mut seen = None;
        loop {
            sleep(LOOK).await;
            let raids = self.raids.borrow();
            let Some(raid) = raids.last().filter(|it| it.at.elapsed() < VICTIMS_DOWN_FOR) else {
                continue;
            };
            if seen.replace(raid.at) != Some(raid.at) {
                let hit = |(role, id)| Some(format!("{role} {}", raid.victims.get(&id)?));
                let victim = self.servers_of(carrier, secret).into_iter().find_map(hit);
                hits.push((Instant::now(), victim.unwrap_or("others".into())));
            }
        }
    }

    /// The servers that a visitor's fetches pass, or are about to, nearest first.
    fn servers_of(&self, carrier: &Carrier, secret: &[u8; 32]) -> Vec<(&'static str, ServerId)> {
        let mut running = Vec::from_iter(carrier.visit_circuits().iter().map(|it| it.path()));
        if carrier.is_steady() {
            running = carrier.paths();
        }
        let guard = running.first().map(|it| it[0]).or(carrier.guards().first().copied());
        let Some(guard) = guard else { return Vec::new() };
        let contact = self.cluster.server(&guard).member.contact;
        let day = paths::day(secret, carrier.host().unix_time());
        let roster = carrier.directory().current();
        let paths = paths::of_visit(secret, &roster, &Guard { contact, repeat: 0 }, day);
        let middle = running.first().map(|it| it[1]).or(paths.first().map(|it| it.middle));
        let usher = paths.iter().find(|it| Some(it.middle) == middle).and_then(|it| it.usher);
        let mut servers = vec![("guard", guard)];
        servers.extend(usher.filter(|_| !carrier.is_steady()).map(|it| ("usher", it)));
        servers.extend(middle.map(|it| ("middle", it)));
        servers.extend(running.iter().map(|it| ("courier", it[2])));
        servers
    }
}
