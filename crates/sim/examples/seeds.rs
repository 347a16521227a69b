//! Runs many seeds, replays one, or writes the fuzzers' first inputs.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use anyhow::{Context, Result};
use clap::Parser;
use shelf_sim::{fuzz::TARGETS, hotspot::Hotspot, scenario::Scenario};

#[derive(Parser)]
enum Arguments {
    /// Runs a range of seeds, and prints one line for each.
    Run {
        /// How many seeds.
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// How many run at once.
        #[arg(long, default_value_t = 2)]
        jobs: usize,
        /// Skip the seeds with fewer servers. Only a large fleet has many faults at once.
        #[arg(long, default_value_t = 0)]
        servers_min: usize,
        /// Skip the seeds that tell another story, such as `Churn`.
        #[arg(long)]
        story: Vec<String>,
    },
    /// Runs one seed, and prints all that happened.
    Replay {
        seed: u64,
        /// Print only the outcome.
        #[arg(long)]
        brief: bool,
    },
    /// Reads many files that share one randomizer, before and after a block of it is destroyed.
    Hotspot {
        #[arg(default_value_t = 20_000)]
        files: usize,
        #[arg(long, default_value_t = 60)]
        servers: usize,
        #[arg(long, default_value_t = 100)]
        readers: usize,
    },
    /// Writes each fuzz target's sound inputs to a subfolder of FOLDER.
    Corpus { folder: PathBuf },
}

fn main() -> Result<ExitCode> {
    let passed = match Arguments::parse() {
        Arguments::Run { count, first, jobs, servers_min, story } => {
            let is_wanted = |seed: &u64| {
                let scenario = Scenario::from_seed(*seed);
                let is_told = story.is_empty() || story.contains(&format!("{:?}", scenario.story));
                is_told && scenario.plan.servers >= servers_min
            };
            run(&Vec::from_iter((first..first + count).filter(is_wanted)), jobs)?
        }
        Arguments::Replay { seed, brief } => replay(seed, brief),
        Arguments::Hotspot { files, servers, readers } => {
            let outcome = Hotspot { files, servers, readers }.run();
            println!("{outcome:#?}");
            outcome.is_harmless()
        }
        Arguments::Corpus { folder } => write_corpus(&folder).map(|()| true)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Each seed has a process of its own, so that a panic ends only that seed.
fn run(seeds: &[u64], jobs: usize) -> Result<bool> {
    let (program, next) = (env::current_exe()?, AtomicUsize::new(0));
    let work = || -> Result<usize> {
        let mut failed = 0;
        while let Some(seed) = seeds.get(next.fetch_add(1, Ordering::Relaxed)) {
            let replay = ["replay", "--brief", &seed.to_string()];
            let output = Command::new(&program).args(replay).output().context("starting a seed")?;
            failed += usize::from(!output.status.success());
            match String::from_utf8_lossy(&output.stdout) {
                outcome if !outcome.is_empty() => print!("{outcome}"),
                _ => println!("{seed} FAILED {:?}", String::from_utf8_lossy(&output.stderr)),
            }
        }
        Ok(failed)
    };
    let failed = thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs.max(1)).map(|_| scope.spawn(work)).collect();
        let results = workers.into_iter().map(|it| it.join().expect("workers do not panic"));
        results.sum::<Result<usize>>()
    })?;
    eprintln!("{failed} of {} seeds failed", seeds.len());
    Ok(failed == 0)
}

fn replay(seed: u64, brief: bool) -> bool {
    let scenario = Scenario::from_seed(seed);
    if !brief {
        println!("{scenario:?}");
    }
    let report = scenario.run();
    if !brief {
        report.diary.iter().for_each(|line| println!("{line}"));
    }
    let violations: String = report.violations.iter().map(|it| format!(" | {it}")).collect();
    println!(
        "{seed} {} {:?} digest={:016x} seconds={} faults={} publishes={} fetches={} \
         posts={} closings={} forks={} tokens={} decisions={} \
         fast_fetches={} surrounded={} slowest_fetch={:.1} slowest_repair={}{violations}",
        if violations.is_empty() { "ok" } else { "FAILED" },
        scenario.story,
        report.digest,
        report.simulated.as_secs(),
        report.faults,
        report.publishes,
        report.fetches,
        report.posts,
        report.closings,
        report.forks,
        report.tokens,
        report.decisions,
        report.fast_fetches,
        report.surrounded,
        report.slowest_fetch.as_secs_f64(),
        report.slowest_repair.as_secs(),
    );
    violations.is_empty()
}

fn write_corpus(folder: &Path) -> Result<()> {
    for target in TARGETS {
        let folder = folder.join(target.name);
        fs::create_dir_all(&folder).with_context(|| format!("making {}", folder.display()))?;
        for (number, input) in (target.corpus)().into_iter().enumerate() {
            fs::write(folder.join(format!("sound-{number}")), input)?;
        }
    }
    Ok(())
}
