//! `lanternshelf bench`: real clients against real servers, with every byte checked.

mod cover;
mod crowd;
mod document;
mod feeds;
mod fleet;
mod meter;
mod raid;
mod report;
mod run;
mod rush;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use humantime::parse_duration;
use serde::Serialize;
use shelf_net::lane::Lane;
use shelf_runtime::Threads;

use crate::{Options, until_interrupted};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Clients keep fetching while a tenth of the servers fail, again and again
    Raids,
    /// Clients keep fetching, with no faults
    Steady,
    /// Every client asks for one new file of the largest size at once
    Flash,
    /// Clients only hold their links
    Idle,
    /// Visitors only hold their links
    Cover,
    /// Clients follow feeds, open their stories and fetch other files, during raids
    News,
    /// Every client follows one feed, which gets one story of the largest size
    Headline,
    /// Clients follow a long feed for the first time
    Newcomer,
    /// Clients come for a visit, catch up on feeds, paste keys and go, during raids
    Visits,
    /// Visitors rush for one new report while clients keep fetching, and a tenth of the servers fail
    Rush,
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<fleet::Part>,
    #[arg(long, value_enum, default_value = "raids")]
    mode: Mode,
    /// How many clients fetch
    #[arg(long, default_value_t = 120, value_name = "N")]
    clients: usize,
    /// Their lane
    #[arg(long, default_value = "reader")]
    lane: Lane,
    /// How many files to publish first. The one of rank R is asked for in proportion to 1/R
    #[arg(long, default_value_t = 100, value_name = "N")]
    files: usize,
    /// Sizes are spread evenly on a log scale, from this size
    #[arg(long, default_value = "10KB", value_name = "SIZE")]
    size_min: ByteSize,
    /// to this one
    #[arg(long, default_value = "1MB", value_name = "SIZE")]
    size_max: ByteSize,
    /// A client's mean rest before each fetch [for news and visits: 10s]
    #[arg(long, default_value = "1s", default_value_ifs([("mode", "news", "10s"), ("mode", "visits", "10s")]), value_name = "TIME", value_parser = parse_duration)]
    rest: Duration,
    /// How long the steady, idle, cover and visits modes run, the news mode posts, and a rush peaks [for news and rush: 10m, for visits: 4m]
    #[arg(long, default_value = "30s", default_value_ifs([("mode", "news", "10m"), ("mode", "rush", "10m"), ("mode", "visits", "4m")]), value_name = "TIME", value_parser = parse_duration)]
    duration: Duration,
    /// For visits: each client makes one visit of this length, and asks once in each --rest
    #[arg(long, value_name = "TIME", value_parser = parse_duration, conflicts_with = "duration")]
    stay: Option<Duration>,
    /// Raids repeat until this many fetches have overlapped the 10 s after one
    #[arg(long, default_value_t = 1000, value_name = "N")]
    fetches: usize,
    /// What a raid does to its victims
    #[arg(long, value_enum, default_value = "mixed")]
    raid: raid::Kind,
    /// How many more clients keep publishing, on the desk lane
    #[arg(long, default_value_t = 0, value_name = "N")]
    publishers: usize,
    /// The size of what they publish
    #[arg(long, default_value = "1MB", value_name = "SIZE")]
    publish_size: ByteSize,
    /// Threads in each of the clients' two pools [default: an eighth of the cores]
    #[arg(long, value_name = "N")]
    client_threads: Option<usize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Also write every fetch to this file, as a line of JSON
    #[arg(long, value_name = "FILE")]
    samples: Option<PathBuf>,
    /// Use the running test network in this folder
    #[arg(long, conflicts_with_all = ["network", "Options"], help_heading = EXISTING)]
    dir: Option<PathBuf>,
    /// Use the network in this file, which may be on other machines. Its cost is not measured
    #[arg(long, value_name = "FILE", requires = "pass", conflicts_with = "Options", help_heading = EXISTING)]
    network: Option<PathBuf>,
    /// That network's pass
    #[arg(long, value_name = "FILE", requires = "network", help_heading = EXISTING)]
    pass: Option<PathBuf>,
    /// Count only fetches near raids made by others. The file is read at the end, and has each
    /// raid's Unix time on a line
    #[arg(long, value_name = "FILE", help_heading = EXISTING)]
    raid_log: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Feeds")]
    feeds: feeds::Args,
    #[command(flatten, next_help_heading = "A rush")]
    rush: rush::Args,
    #[command(
        flatten,
        next_help_heading = "A throwaway network (here: 60 servers, room for the files, 5m of grace or 1m with feeds, a full-size cache)"
    )]
    options: Options,
}

const EXISTING: &str = "An existing network";

pub fn run(args: Args) -> Result<()> {
    if let Some(part) = args.part {
        return fleet::run(part);
    }
    ensure!(args.clients > 0 && args.files > 0, "--clients and --files must be at least 1");
    ensure!(args.size_min <= args.size_max, "--size-min must not be above --size-max");
    args.feeds.check()?;
    ensure!(
        args.network.is_none()
            || matches!(args.mode, Mode::Steady | Mode::Flash | Mode::Idle | Mode::Newcomer),
        "this mode needs a test network on this machine. Use --mode steady, with --raid-log if you make the raids"
    );
    let count = args.client_threads.unwrap_or(Threads::cores() / 8);
    // With two or more workers the main thread runs no client, so it may block while it raids.
    let threads = Threads { paced: count, work: count.max(2) };
    let report =
        shelf_runtime::run(threads, |machine| until_interrupted(run::bench(machine, &args)))?;
    match args.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => print!("{report}"),
    }
    Ok(())
}
