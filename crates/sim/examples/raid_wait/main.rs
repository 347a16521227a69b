//! How long readers wait while a tenth of the servers fail, split by what the raid did to each.
//!
//! ```text
//! cargo run --release -p shelf-sim --example raid_wait -- --round-trip-ms 80 --loss-percent 0.5
//! cargo run --release -p shelf-sim --example raid_wait -- --round-trip-ms 80 --visit
//! ```

mod line;
mod steady;
mod visit_report;
mod visits;

use std::time::Duration;

use clap::Parser;
use shelf_net::lane::Lane;
use shelf_sim::{Cluster, ClusterSpec, Conditions, World};

const FLEET_SLOTS: usize = 12_000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 32)]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 8)]
    jobs: usize,
    #[arg(long, default_value_t = 60)]
    servers: usize,
    /// Readers at a time [default: 240, or 12 with --visit]
    #[arg(long)]
    clients: Option<usize>,
    #[arg(long, default_value = "reader")]
    lane: Lane,
    /// Readers are visitors, there is a raid each minute, and the wait is the plain one
    #[arg(long)]
    visit: bool,
    /// Seconds for which a visitor asks for files. With 0 it fetches only its first megabyte
    #[arg(long, default_value_t = 570, requires = "visit")]
    stay: u64,
    /// Visitors that follow each other in each client's place
    #[arg(long, default_value_t = 1, requires = "visit")]
    turns: usize,
    /// What a visitor's line brings, in Mbit/s
    #[arg(long, default_value_t = 10.0, requires = "visit")]
    line_mbits: f64,
    /// Of packets on a visitor's line, each way
    #[arg(long, default_value_t = 0.0, requires = "visit")]
    line_loss_percent: f64,
    /// Have every connection begin in TCP's slow start
    #[arg(long, requires = "visit")]
    slow_start: bool,
    /// Leave out the raids
    #[arg(long, requires = "visit")]
    calm: bool,
    /// Between any two machines
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// Each pair's round trip is longer by its own share of this
    #[arg(long, default_value_t = 0)]
    spread_ms: u64,
    /// Of packets, each way
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// Give each house ports from this many bytes a second to twenty times that
    #[arg(long)]
    port_min: Option<u64>,
    /// List the slowest fetches
    #[arg(long, default_value_t = 0)]
    slowest: usize,
}

fn main() {
    let args = &Args::parse();
    match args.visit {
        true => visit_report::print(&args.run_seeds(visits::run), args),
        false => steady::report(&args.run_seeds(steady::run), args),
    }
}

impl Args {
    fn clients(&self) -> usize {
        self.clients.unwrap_or(if self.visit { 12 } else { 240 })
    }

    fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms)
    }

    fn run_seeds<T: Send>(&self, run: fn(u64, &Self) -> T) -> Vec<T> {
        std::thread::scope(|scope| {
            let seeds = |job| (self.first..self.first + self.seeds).skip(job).step_by(self.jobs);
            let work = move |job| Vec::from_iter(seeds(job).map(|seed| run(seed, self)));
            let jobs = Vec::from_iter((0..self.jobs).map(|job| scope.spawn(move || work(job))));
            jobs.into_iter().flat_map(|job| job.join().expect("the run ends")).collect()
        })
    }

    fn start_cluster(&self, world: &World) -> Cluster {
        world.set_conditions(Conditions {
            delay: self.round_trip() / 2,
            spread: Duration::from_millis(self.spread_ms) / 2,
            // A batch leaves a few milliseconds after its tick.
            jitter: Duration::from_millis(6),
            ..Conditions::default()
        });
        let plan = ClusterSpec {
            servers: self.servers,
            grace: Duration::from_secs(300),
            slots: (FLEET_SLOTS / self.servers).max(400),
            ..ClusterSpec::default()
        };
        let times_min =
            |index: usize| 20f64.powf((index / 3) as f64 / (self.servers / 3 - 1) as f64);
        let port = |index| self.port_min.map(|min| (min as f64 * times_min(index)) as u64);
        Cluster::start_uneven(world, plan, port)
    }
}
