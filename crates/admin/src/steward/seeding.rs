//! `steward seed`. It acts as an ordinary client, so it runs anywhere and needs no steward (R4).

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use shelf_format::{BLOCK_BYTES, COLUMNS};
use shelf_net::{
    lane::Lane,
    placement::{COPIES, HOLDER_HOUSES},
    roster::{Directory, Member},
};
use shelf_runtime::Threads;
use shelf_sdk::{Entrance, PublishError};
use shelf_server::holder::PUBLISH_FILL_PERCENT;

/// Stripes between two steps of the progress bar.
const BATCH: u64 = 250;
/// What one stripe takes across the fleet.
const STORED_BYTES: u64 = (COLUMNS * COPIES * BLOCK_BYTES) as u64;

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
    /// The lane of the client that does it. The servers make the stripes, so a faster one gains little
    #[arg(long, default_value_t = Lane::Desk)]
    lane: Lane,
}

pub fn run(args: &Args) -> Result<()> {
    let entrance = Entrance::read(&args.network, &args.pass)?;
    shelf_runtime::run(Threads::ONE, async |machine| {
        let client = entrance.join(&machine, args.lane).await?;
        ensure_room(client.carrier().directory(), args.count)?;
        let bar = ProgressBar::new(args.count);
        for done in (0..args.count).step_by(BATCH as usize) {
            let batch = BATCH.min(args.count - done);
            // Holders tell their real room only once it is no longer ample, so ask each time.
            let left = args.count - done;
            match client.require_room(2 * left as usize).await {
                Err(PublishError::NetworkFull) => return Err(too_many(left, done)),
                Err(PublishError::RoomTaken) => bail!(
                    "stopped after {done} stripes: the network is nearly full, and publishes have \
                     taken the room that is left. Admit more servers with disks, or lower --count"
                ),
                outcome => outcome.with_context(|| format!("stopped after {done} stripes"))?,
            }
            let seeded = client.seed(batch as usize).await;
            if matches!(seeded, Err(PublishError::NetworkFull)) {
                bail!(
                    "the network is full, after at least {done} stripes. Admit more servers with \
                     disks, since nobody can publish until then"
                );
            }
            seeded.with_context(|| format!("stopped after at least {done} stripes"))?;
            bar.inc(batch);
        }
        bar.finish_and_clear();
        eprintln!("Stored {} seed stripes.", args.count);
        Ok(())
    })
}

/// Seed stripes stay for good, so one run may take at most half of the room. This goes by the
/// capacities in the roster.
fn ensure_room(directory: &Directory, count: u64) -> Result<()> {
    let (usual, roster) = (directory.network().usual_capacity, directory.current());
    let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
    let capacity = holders
        .map(|it| Member { points: roster.ring().tenth().points_of(it), ..*it }.capacity(usual))
        .fold(0, u64::saturating_add);
    let room = capacity / 100 * PUBLISH_FILL_PERCENT as u64;
    if count.saturating_mul(STORED_BYTES) > room / 2 { Err(too_many(count, 0)) } else { Ok(()) }
}

fn too_many(count: u64, done: u64) -> anyhow::Error {
    let stored =
        if done == 0 { "nothing was".into() } else { format!("only the first {done} were") };
    anyhow!(
        "{count} stripes would take {} for good, which is over half of this network's free room, so \
         {stored} stored. Admit more servers with disks, or lower --count. Each stripe takes {}, \
         and `lanternshelf steward status` shows the free room",
        ByteSize(count.saturating_mul(STORED_BYTES)),
        ByteSize(STORED_BYTES)
    )
}
