//! One run, from publishing its files to its report.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use shelf_client::Client;
use shelf_net::{lane::Lane, roster::House};
use shelf_runtime::{Machine, files};
use shelf_sdk::Entrance;
use shelf_server::Limits;
use tokio::time::sleep;

use super::{
    Args, Mode,
    cover::cover,
    crowd::Crowd,
    document::Document,
    feeds::{self, Findings, Setup, User},
    meter::{Meter, Usage},
    raid,
    report::{Report, ResourceUse, Waits},
    rush,
};
use crate::{Options, Scratch, Testnet};

const SERVERS_USUAL: usize = 60;
/// A real network's. Reads must not depend on the roster noticing a raid.
const GRACE_USUAL: Duration = Duration::from_secs(300);
const PUBLISHES_AT_ONCE: usize = 8;
const JOINS_AT_ONCE: usize = 256;
/// A client should have its spare circuits this long after it starts.
const WARM_UP: Duration = Duration::from_secs(5);
/// A new network has room for this many files from each background publisher.
const PUBLISHES_EXPECTED: usize = 60;

pub async fn bench(machine: Machine, args: &Args) -> Result<Report> {
    let sizes = sizes(args);
    let scratch = Scratch::new()?;
    if let (Some(network), Some(pass)) = (&args.network, &args.pass) {
        return measure(&machine, args, &sizes, &Entrance::read(network, pass)?, None).await;
    }
    let net = match &args.dir {
        Some(dir) => Testnet::open(dir)?,
        None => scratch.up(&machine, &options(args, &sizes)).await?,
    };
    measure(&machine, args, &sizes, &net.entrance()?, Some(&net)).await
}

fn sizes(args: &Args) -> Vec<u64> {
    match args.mode {
        Mode::Idle | Mode::Cover | Mode::Headline | Mode::Newcomer => Vec::new(),
        Mode::Flash => vec![args.size_max.0],
        Mode::Visits => feeds::file_sizes(args),
        Mode::Raids | Mode::Steady | Mode::News | Mode::Rush => {
            log_sizes(args.size_min, args.size_max, args.files)
        }
    }
}

/// Sizes by rank. Steps of the golden ratio cover the log scale evenly at every length, so the
/// mix is the same in each run and no size is tied to popularity.
pub fn log_sizes(min: ByteSize, max: ByteSize, count: usize) -> Vec<u64> {
    let (min, max) = (min.0.max(1) as f64, max.0 as f64);
    let size = |rank: usize| {
        let place = (0.5 + rank as f64 * std::f64::consts::GOLDEN_RATIO).fract();
        (min * (max / min).powf(place)).round() as u64
    };
    (0..count).map(size).collect()
}

fn options(args: &Args, sizes: &[u64]) -> Options {
    let mut options = args.options.clone();
    let servers = *options.servers.get_or_insert(SERVERS_USUAL);
    let later = std::iter::repeat_n(args.publish_size.0, args.publishers * PUBLISHES_EXPECTED);
    let feeds = feeds::sizes(args);
    options.grace.get_or_insert(if feeds.is_empty() { GRACE_USUAL } else { feeds::GRACE_USUAL });
    let later =
        later.chain(feeds).chain(args.rush.sizes().into_iter().filter(|_| args.mode == Mode::Rush));
    options
        .capacity
        .get_or_insert(Options::capacity_for(servers, sizes.iter().copied().chain(later)));
    options.cache_bytes = Some(Limits::default().cache_bytes);
    options
}

async fn measure(
    machine: &Machine,
    args: &Args,
    sizes: &[u64],
    entrance: &Entrance,
    net: Option<&Testnet>,
) -> Result<Report> {
    let documents = publish(machine, entrance, sizes).await?;
    let steady = if matches!(args.mode, Mode::Visits | Mode::Cover) { 0 } else { args.clients };
    eprintln!("starting {} clients", steady + args.publishers);
    let readers = join(machine, &entrance.for_readers(), args.lane, steady).await?;
    let publishers = join(machine, entrance, Lane::Desk, args.publishers).await?;
    let users: Vec<_> = readers.iter().cloned().map(User::new).collect();
    sleep(WARM_UP).await;

    eprintln!("measuring");
    let own_cpu = || Usage::of(std::process::id()).unwrap_or_default().cpu;
    let (clock, own_cpu_before) = (Instant::now(), own_cpu());
    let mut meter = net.map(Meter::start);
    let mut crowd = Crowd::new();
    crowd.keep_publishing(publishers, args.publish_size.0);
    match args.mode {
        Mode::Idle | Mode::Cover | Mode::News | Mode::Headline | Mode::Newcomer | Mode::Visits => {}
        Mode::Flash => crowd.fetch_at_once(&readers, &documents),
        Mode::Raids | Mode::Steady | Mode::Rush => {
            crowd.keep_fetching(&readers, &documents, args.rest)?
        }
    }
    let (setup, mut found) =
        (Setup { machine, args, entrance, readers: &users }, Findings::default());
    let mut rush = None;
    match (args.mode, net.zip(meter.as_mut())) {
        (Mode::Raids, Some((net, meter))) => {
            let is_enough = |fetches| fetches >= args.fetches;
            found.raids = raid::repeat(net, args.raid, &mut crowd, meter, is_enough).await?;
        }
        (Mode::News, Some((net, meter))) => {
            found = feeds::news(&setup, &documents, net, &mut crowd, meter).await?;
        }
        (Mode::Headline, Some((net, _))) => {
            found = feeds::headline(&setup, net, &crowd.record).await?
        }
        (Mode::Visits, Some((net, meter))) => {
            found = feeds::visits(&setup, &documents, net, &mut crowd, meter).await?;
        }
        (Mode::Rush, Some((net, _))) => {
            let both = rush::rush(&setup, net, &mut crowd).await?;
            (found, rush) = (both.0, Some(both.1));
        }
        (Mode::Cover, Some((_, meter))) => {
            found.fast_cost = Some(cover(machine, args, &entrance.for_readers(), meter).await?);
        }
        (Mode::Newcomer, _) => found = feeds::newcomer(&setup, &crowd.record).await?,
        (Mode::Flash, _) => {}
        _ => sleep(args.duration).await,
    }
    let record = crowd.finish().await?;
    let seconds = clock.elapsed().as_secs_f64();
    let Findings { mut raids, classes, failures, busiest_holder, fast_cost } = found;
    // The fast lane of the feeds' reporter would be counted as the readers' cost.
    let meter = meter.filter(|_| classes.is_empty());
    let cost = meter.map(|mut meter| ResourceUse::of(meter.read(), seconds * args.clients as f64));

    let all = record.fetches.lock().clone();
    if let Some(path) = &args.samples {
        let line = |sample| serde_json::to_string(sample).map(|line| line + "\n");
        files::write_public(path, all.iter().map(line).collect::<Result<String, _>>()?)?;
    }
    if let Some(path) = &args.raid_log {
        raids.extend(read_times(path)?);
    }
    let failures = failures + all.iter().filter(|sample| sample.failure.is_some()).count();
    let counted = if raids.is_empty() { all } else { record.near(&raids) };
    // A visitor's rate changes, so only its plain wait means anything.
    let rate = if args.mode == Mode::Visits { f64::INFINITY } else { args.lane.down_rate() as f64 };
    Ok(Report {
        mode: args.mode,
        lane: args.lane,
        servers: entrance.file.directory().current().len(),
        clients: args.clients,
        seconds: (seconds * 10.0).round() / 10.0,
        raids: raids.len(),
        bench_cores: ((own_cpu() - own_cpu_before).as_secs_f64() / seconds * 100.0).round() / 100.0,
        publishes: Waits::of(&record.publishes.lock(), Lane::Desk.up_rate() as f64),
        fetches: Waits::of(&counted, rate),
        by_size: Waits::by_size(counted, rate),
        classes,
        busiest_holder_calls: busiest_holder,
        failures,
        cost,
        fast_cost,
        rush,
    })
}

/// The publisher leaves afterwards, so that its fast lane is not counted as a reader's cost.
pub async fn publish(
    machine: &Machine,
    entrance: &Entrance,
    sizes: &[u64],
) -> Result<Arc<[Document]>> {
    if sizes.is_empty() {
        return Ok(Arc::default());
    }
    eprintln!("publishing {} files", sizes.len());
    let roster = entrance.file.directory().current();
    let is_wide =
        roster.house(House::Middle).iter().all(|it| it.bandwidth > 2 * Lane::Newsroom.up_rate());
    let client = entrance.join(machine, if is_wide { Lane::Newsroom } else { Lane::Desk }).await?;
    let publishes = stream::iter(sizes).map(|size| Document::publish(&client, *size));
    let documents: Result<Vec<_>> = publishes.buffered(PUBLISHES_AT_ONCE).try_collect().await;
    Ok(documents.context("cannot publish the benchmark's files")?.into())
}

async fn join(
    machine: &Machine,
    entrance: &Entrance,
    lane: Lane,
    count: usize,
) -> Result<Vec<Client>> {
    let joins = stream::iter(0..count).map(|_| entrance.join(machine, lane));
    Ok(joins.buffer_unordered(JOINS_AT_ONCE).try_collect().await?)
}

fn read_times(path: &Path) -> Result<Vec<f64>> {
    let text = files::read_text(path)?;
    let times: Result<_, _> = text.split_whitespace().map(str::parse).collect();
    times.with_context(|| format!("{} must hold one Unix time a line", path.display()))
}
