//! `steward seed`. It acts as an ordinary client, so it runs anywhere and needs no steward (R4).

use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use shelf_net::lane::Lane;
use shelf_runtime::Threads;
use shelf_sdk::Entrance;

/// Stripes between two steps of the progress bar.
const BATCH: u64 = 250;

#[derive(clap::Args)]
pub struct Args {
    /// The file that `steward export` wrote
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The file that `steward pass issue` wrote
    #[arg(long, value_name = "FILE")]
    pass: PathBuf,
    /// How many stripes to add. Each takes 2.4 MB across the fleet, for good
    #[arg(long, default_value_t = 20_000)]
    count: u64,
    /// The lane of the client that does it
    #[arg(long, default_value_t = Lane::Newsroom)]
    lane: Lane,
}

pub fn run(args: &Args) -> Result<()> {
    let entrance = Entrance::read(&args.network, &args.pass)?;
    shelf_runtime::run(Threads::ONE, async |machine| {
        let client = entrance.join(&machine, args.lane).await?;
        let bar = ProgressBar::new(args.count);
        for done in (0..args.count).step_by(BATCH as usize) {
            let batch = BATCH.min(args.count - done);
            let seeded = client.seed(batch as usize).await;
            seeded.with_context(|| format!("stopped after at least {done} stripes"))?;
            bar.inc(batch);
        }
        bar.finish_and_clear();
        eprintln!("Stored {} seed stripes.", args.count);
        Ok(())
    })
}
