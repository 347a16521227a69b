//! Counts what a block device is asked to write for each copy that a store on it takes.
//!
//! `cargo run --release --example device_writes -- DIR /sys/block/NAME/stat`
//!
//! Nothing else may be writing to that device.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result};
use clap::Parser;
use shelf_format::{COLUMNS, Pass, Stripe};
use shelf_net::identity::Identity;
use shelf_store::{FileDisk, Store, StoreKey, disk_bytes_for};

const COPIES: usize = 1920;

#[derive(Parser)]
struct Args {
    /// A folder on the device
    dir: PathBuf,
    /// The device's statistics
    stat: PathBuf,
    /// The size of the store
    #[arg(long, default_value_t = 50_000)]
    slots: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let folder = tempfile::tempdir_in(&args.dir)?;
    let key = StoreKey::derive(&Identity::from_seed(shelf_runtime::random()));
    let path = folder.path().join("blocks");
    let disk = FileDisk::create(&path, disk_bytes_for(args.slots))?;
    Store::create(Arc::new(disk), &key, shelf_runtime::random())?;
    let store = Store::open(Arc::new(FileDisk::open(&path)?), &key, shelf_runtime::random())?;
    let pass = Pass::from_seed(shelf_runtime::random());
    for group in [1, 4, 16] {
        let stripes = (0..COPIES / COLUMNS).map(|_| Stripe::padded(&[], &shelf_runtime::random()));
        let columns = |stripe: Stripe| {
            let stamp = pass.stamp(&stripe.name());
            (0..COLUMNS as u8).map(move |column| stripe.block(column, stamp))
        };
        let blocks: Vec<_> = stripes.flat_map(columns).collect();
        let (before, start) = (counters(&args.stat)?, Instant::now());
        blocks.chunks(group).try_for_each(|blocks| store.put(blocks))?;
        let (after, rate) = (counters(&args.stat)?, COPIES as f64 / start.elapsed().as_secs_f64());
        let [requests, bytes, flushes, dirtied] =
            [0, 1, 2, 3].map(|at| (after[at] - before[at]) / COPIES as f64);
        println!(
            "in groups of {group:2}: {:.1} KB in {requests:.2} requests, of which {flushes:.2} are flushes; \
             the process is charged {:.1} KB; {rate:.0} copies a second",
            bytes / 1000.0,
            dirtied / 1000.0
        );
    }
    Ok(())
}

/// The device's write requests, bytes and flushes, and the bytes that this process has dirtied.
fn counters(stat: &Path) -> Result<[f64; 4]> {
    let device = fs::read_to_string(stat)?;
    let fields = device.split_whitespace().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    let own = fs::read_to_string("/proc/self/io")?;
    let dirtied = own.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    let flushes = *fields.get(15).context("that is not a block device's stat file")?;
    Ok([fields[4], fields[6] * 512.0, flushes, dirtied.context("no write_bytes")?.parse()?])
}
