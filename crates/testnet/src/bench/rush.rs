//! A rush: visitors come for one new report, beside steady readers, and a tenth of the servers fail.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bytesize::ByteSize;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Serialize;
use shelf_admin::volunteer::Folder;
use shelf_client::Client;
use shelf_net::roster::House;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{
    crowd::{Crowd, Record, rested},
    document::Document,
    feeds::{Findings, Setup},
    raid::Victims,
    report::{Class, Sample},
    run::publish,
};
use crate::{Node, Testnet};

pub const SUMMARY_BYTES: u64 = 200_000;
/// The others paste the key later, half of them within this many seconds.
const AT_LAUNCH_SHARE: f64 = 0.4;
const PASTED_AFTER: f64 = 20.0;
/// After the peak, visitors come this many times less often.
const EBB: u32 = 5;
/// A visitor with no visit by then was refused. A frozen guard holds one up for less.
const REFUSED_AFTER: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(3);

/// The flags of this mode.
#[derive(clap::Args)]
#[group(id = "rush flags")]
pub struct Args {
    /// How many come within --duration, each for that long. The target has 1,000 for each Gbit/s of guards
    #[arg(long, default_value_t = 1000, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    visitors: u32,
    /// Each reads a summary of 200 KB, and then a report of this size
    #[arg(long, default_value = "20MB", value_name = "SIZE")]
    report_size: ByteSize,
    /// For how long the steady --clients read alone first
    #[arg(long, default_value = "1m", value_name = "TIME", value_parser = humantime::parse_duration)]
    calm: Duration,
    /// A fetch that still runs this long after the peak has failed
    #[arg(long, default_value = "15m", value_name = "TIME", value_parser = humantime::parse_duration)]
    patience: Duration,
}

/// What a rush adds to the report.
#[derive(Serialize)]
pub struct Rush {
    refused: usize,
    /// What visits had of the spare bandwidth while it was short, by house.
    lent_share: Option<[f64; 3]>,
    series: Vec<Moment>,
}

/// Lists are by house, and rates are bytes a second.
#[derive(Default, Serialize)]
struct Moment {
    second: u64,
    /// Visitors that do not have the report yet.
    waiting: usize,
    visit_links: u64,
    /// Of links, since the start.
    steps_for_room: u64,
    /// What steady lanes leave of the lanes' share.
    spare: [u64; 3],
    lent: [u64; 3],
}

struct Town {
    record: Arc<Record>,
    files: Arc<[Document]>,
    samples: Mutex<BTreeMap<&'static str, Vec<Sample>>>,
    closes_at: Instant,
    waiting: AtomicUsize,
    refused: AtomicUsize,
}

impl Args {
    /// Of the summary and the report.
    pub fn sizes(&self) -> [u64; 2] {
        [SUMMARY_BYTES, self.report_size.0]
    }
}

/// Only those who come in the peak count. Others go on coming until all of those have the report.
pub async fn rush(setup: &Setup<'_>, net: &Testnet, crowd: &mut Crowd) -> Result<(Findings, Rush)> {
    let (args, record) = (setup.args, crowd.record.clone());
    let files = publish(setup.machine, setup.entrance, &args.rush.sizes()).await?;
    let (samples, waiting, refused) = Default::default();
    let closes_at = Instant::now() + args.rush.calm + args.duration + args.rush.patience;
    let town =
        Arc::new(Town { record: record.clone(), files, samples, closes_at, waiting, refused });
    let calm_from = record.now();
    sleep(args.rush.calm).await;

    let (began, rush_from) = (Instant::now(), record.now());
    let (victims, raid_after) = (Victims::typical(net, args.raid), args.duration * 3 / 4);
    let raid = async {
        sleep(raid_after).await;
        victims.strike()
    };
    let mut series = Vec::new();
    let watch = async {
        loop {
            let is_up = |node: &Node| began.elapsed() < raid_after || !victims.has(node);
            let looks = net.plan.server_nodes().filter(is_up).map(|it| look(setup, net, it));
            let (looks, ()) = tokio::join!(join_all(looks), sleep(LOOK_EVERY));
            let (second, waiting) = (began.elapsed().as_secs(), town.waiting.load(Relaxed));
            let mut moment = Moment { second, waiting, ..Moment::default() };
            looks.into_iter().flatten().for_each(|look| moment.add(look));
            series.push(moment);
        }
    };
    tokio::select! {
        biased;
        ended = async { tokio::try_join!(town.arrive(setup, crowd, began), raid) } => ended?,
        never = watch => never,
    };

    let steady = crowd.finish().await?.fetches.lock().clone();
    let steady = steady.into_iter().filter(|it| it.start >= calm_from);
    let (calm, rushed): (Vec<_>, _) = steady.partition(|it| it.start < rush_from);
    let (samples, rate) = (town.samples.lock(), args.lane.down_rate() as f64);
    let classes = (samples.iter().map(|(name, it)| Class::of(name, it, f64::INFINITY)))
        .chain([Class::of("steady, calm", &calm, rate), Class::of("steady, rush", &rushed, rate)]);
    let failures = ["summary", "report"].iter().filter_map(|it| samples.get(it)).flatten();
    let found = Findings {
        raids: vec![rush_from + raid_after.as_secs_f64()],
        classes: classes.flatten().collect(),
        failures: failures.filter(|it| it.failure.is_some()).count(),
        ..Findings::default()
    };
    let lent_share = lent_share(&series, args.duration);
    Ok((found, Rush { refused: town.refused.load(Relaxed), lent_share, series }))
}

/// How long after its launch a visitor asks.
pub fn pause(rng: &mut impl Rng) -> Duration {
    let pause = Duration::from_secs_f64(-PASTED_AFTER * (1.0 - rng.random::<f64>()).log2());
    pause * u32::from(!rng.random_bool(AT_LAUNCH_SHARE))
}

/// Whether a client that has just started gets no visit.
pub async fn is_refused(client: &Client) -> bool {
    let granted = async {
        while client.carrier().visit().is_none() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(REFUSED_AFTER, granted).await.is_err()
}

/// From the first step that a guard forced, to the end of the `peak`.
fn lent_share(series: &[Moment], peak: Duration) -> Option<[f64; 3]> {
    let short = || series.iter().filter(|it| it.steps_for_room > 0 && it.second <= peak.as_secs());
    let share = |house: usize| {
        let (lent, spare) = (short().map(|it| it.lent[house]), short().map(|it| it.spare[house]));
        lent.sum::<u64>() as f64 / spare.sum::<u64>() as f64
    };
    short().next().map(|_| std::array::from_fn(share))
}

/// A server's house, with its spare and lent bandwidth, its visits' links and its forced steps.
async fn look(setup: &Setup<'_>, net: &Testnet, node: Node) -> Option<(House, [u64; 4])> {
    let folder = Folder::new(net.folder(node));
    let metrics = timeout(LOOK_EVERY, folder.status(setup.machine)).await.ok()?.ok()?.metrics;
    let names = [
        "lane_budget_bytes",
        "lane_rate_bytes",
        "fast_start_rate_bytes",
        "fast_links",
        "fast_starts_shortened_total",
    ];
    let [budget, steady, lent, links, steps] = names.map(|it| metrics.get(it)?.as_u64());
    let house = House::ALL[node.index() % House::ALL.len()];
    Some((house, [budget?.saturating_sub(steady?), lent?, links?, steps?]))
}

impl Moment {
    fn add(&mut self, (house, [spare, lent, links, steps]): (House, [u64; 4])) {
        self.spare[house as usize] += spare;
        self.lent[house as usize] += lent;
        self.visit_links += links;
        self.steps_for_room += if house == House::Guard { steps } else { 0 };
    }
}

impl Town {
    async fn arrive(
        self: &Arc<Self>,
        setup: &Setup<'_>,
        crowd: &mut Crowd,
        began: Instant,
    ) -> Result<()> {
        let (args, entrance) = (setup.args, setup.entrance.for_readers());
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        let (mut next, ebbs_at) = (began, began + args.duration);
        while next < ebbs_at || self.waiting.load(Relaxed) > 0 {
            sleep_until(next).await;
            let (town, mut stop, counts) = (self.clone(), crowd.stop_signal(), next < ebbs_at);
            let (client, leaves_at) =
                (entrance.visit(setup.machine, args.lane), next + args.duration);
            let pause = pause(&mut rng);
            self.waiting.fetch_add(counts.into(), Relaxed);
            crowd.spawn(async move {
                if counts {
                    tokio::try_join!(town.read(&client, pause), town.see_granted(&client))?;
                    town.waiting.fetch_sub(1, Relaxed);
                }
                rested(leaves_at - Instant::now(), &mut stop).await;
                Ok(())
            });
            let gap = args.duration * if counts { 1 } else { EBB } / args.rush.visitors;
            next += gap.mul_f64(-(1.0 - rng.random::<f64>()).ln());
            crowd.check()?;
        }
        Ok(())
    }

    async fn read(&self, client: &Client, pause: Duration) -> Result<()> {
        sleep(pause).await;
        let names = match pause.is_zero() {
            true => [["summary", "summary, from the launch"], ["report", "report, at launch"]],
            false => [["summary", "summary, pasted"], ["report", "report, pasted"]],
        };
        for (file, names) in self.files.iter().zip(names) {
            let (size, start, failure) = (file.size(), self.record.now(), Some("too late".into()));
            let sample = timeout_at(self.closes_at, self.record.time(client, file)).await;
            let sample =
                sample.unwrap_or(Ok(Sample { size, start, end: self.record.now(), failure }))?;
            for name in names {
                self.samples.lock().entry(name).or_default().push(sample.clone());
            }
        }
        Ok(())
    }

    async fn see_granted(&self, client: &Client) -> Result<()> {
        self.refused.fetch_add(is_refused(client).await.into(), Relaxed);
        Ok(())
    }
}

impl fmt::Display for Rush {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "visitors refused: {}", self.refused)?;
        match self.lent_share {
            Some(shares) => writeln!(f, "share of spare bandwidth lent, by house: {shares:.3?}"),
            None => writeln!(f, "bandwidth was never short: set --bandwidth"),
        }
    }
}
