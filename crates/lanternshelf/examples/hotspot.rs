//! The hotspot test, on real processes: one randomizer inside every file.
//!
//! It publishes the files as a client that chooses badly would, and has real clients read them all.
//! Then it destroys every copy of the block that they all need, and has them read again.

use std::{
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::RngCore;
use shelf_admin::volunteer::{Folder, Report};
use shelf_client::{Client, carrier::Route};
use shelf_format::{
    BlockAddress, FileKey, Pass, Stack, Stripe,
    layout::{Kind, Writer},
    xor_into,
};
use shelf_net::{errand::Errand, lane::Lane, roster::House, token::Payment};
use shelf_runtime::{Machine, Threads};
use shelf_store::{FileDisk, Store, StoreKey};
use shelf_testnet::{Options, Scratch, Testnet, until_interrupted};
use tokio::time::sleep;

const FILE_BYTES: usize = 10_000;
const PUBLISHES_AT_ONCE: usize = 16;
/// Until no courier has the block in its cache, so that it must be rebuilt.
const CACHES_EMPTY_AFTER: Duration = Duration::from_secs(70);
const REPAIR_PATIENCE: Duration = Duration::from_secs(120);

/// The default sizes need 10 GB in the temporary folder (TMPDIR).
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 60)]
    servers: usize,
    #[arg(long, default_value_t = 2000)]
    files: usize,
    #[arg(long, default_value_t = 50)]
    readers: usize,
}

fn main() -> Result<ExitCode> {
    // A test network runs its nodes by starting the running program again.
    if std::env::args().nth(1).is_some_and(|word| word == "server" || word == "steward") {
        return Ok(lanternshelf::cli::main());
    }
    let args = Args::parse();
    shelf_runtime::run(Threads { paced: 1, work: 2 }, |machine| {
        until_interrupted(run(machine, args))
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn run(machine: Machine, args: Args) -> Result<()> {
    let scratch = Scratch::new()?;
    let capacity = Options::capacity_for(args.servers, vec![FILE_BYTES as u64; args.files + 2]);
    let options =
        Options { servers: Some(args.servers), capacity: Some(capacity), ..Options::default() };
    let net = scratch.up(&machine, &options).await?;
    let entrance = net.entrance()?;
    let pass = Pass::parse(&shelf_runtime::files::read_text(&net.pass_path())?)?;
    let (hot, files) =
        publish(&entrance.join(&machine, Lane::Newsroom).await?, &pass, args.files).await?;
    // A client with a pass also reads randomizers ahead, which would raise the mean load.
    let entrance = entrance.for_readers();
    let readers =
        try_join_all((0..args.readers).map(|_| entrance.join(&machine, Lane::Reader))).await?;

    let before = reports(&machine, &net).await?;
    read_all(&readers, &files).await?;
    let after = reports(&machine, &net).await?;
    let served = growth(&before, &after, "holder_served_blocks_total")?;
    let serving = served.iter().zip(&after).filter(|(_, it)| it.status.house != Some(House::Guard));
    let served: Vec<u64> = serving.map(|(blocks, _)| *blocks).collect();
    let mean = served.iter().sum::<u64>() as f64 / served.len() as f64;
    let busiest = *served.iter().max().context("no holders")? as f64;
    println!("busiest holder: {busiest} blocks, {:.2} times the mean of {mean:.0}", busiest / mean);
    ensure!(busiest < 3.0 * mean, "the busiest holder served 3 times the mean or more");
    let touched = growth(&before, &after, "holder_touched_blocks_total")?.into_iter().max();
    println!("most calls about cached blocks at one holder: {}", touched.unwrap_or(0));

    sleep(CACHES_EMPTY_AFTER).await;
    let holders = destroy(&net, hot)?;
    ensure!(holders.len() == 3 && copies(&holders, hot)? == 0, "the block was not destroyed");
    net.restart(&net.plan.server_nodes().collect::<Vec<_>>())?;
    let destroyed = Instant::now();
    read_all(&readers, &files).await?;
    while copies(&holders, hot)? < 3 {
        ensure!(destroyed.elapsed() < REPAIR_PATIENCE, "the block did not get 3 copies again");
        sleep(Duration::from_secs(1)).await;
    }
    let end = reports(&machine, &net).await?;
    let [rebuilds, sent, written] =
        ["courier_rebuilds_total", "courier_write_backs_total", "holder_repaired_blocks_total"]
            .map(|name| growth(&after, &end, name).map(|each| each.iter().sum::<u64>()));
    let (rebuilds, sent, written) = (rebuilds?, sent?, written?);
    println!(
        "3 copies again within {:.0?}: {rebuilds} rebuilds and {sent} write-backs by couriers, \
         {written} blocks written in all",
        destroyed.elapsed()
    );
    ensure!(sent <= 3 && written <= 4, "the block was written more than about once");
    Ok(())
}

/// Returns the block that every file needs, and the files with their contents.
async fn publish(
    client: &Client,
    pass: &Pass,
    count: usize,
) -> Result<(BlockAddress, Vec<(FileKey, Bytes)>)> {
    let hot = &save(client, pass, Vec::new()).await?;
    // Each file's other randomizer is the file before it, as when fresh stripes are taken first.
    let chain = async |first: usize| {
        let mut previous = save(client, pass, Vec::new()).await?;
        let mut files = Vec::new();
        for _ in (first..count).step_by(PUBLISHES_AT_ONCE) {
            let mut content = vec![0; FILE_BYTES];
            client.carrier().host().rng().fill_bytes(&mut content);
            let mut writer = Writer::new(shelf_runtime::random(), "memo".into(), Kind::File);
            ensure!(writer.push(&content).is_empty() && writer.end_level().is_empty());
            let root = writer.climb(&[]).context("a memo fits in its root stack")?;
            let mut used = root.load.to_vec();
            for randomizer in [hot, &previous] {
                xor_into(&mut used, &randomizer.data()[..root.load.len()]);
            }
            let new = save(client, pass, used).await?;
            let stack = Stack::new([hot.name(), previous.name(), new.name()]);
            files.push((root.into_key(stack.context("stripes differ")?), content.into()));
            previous = new;
        }
        Ok(files)
    };
    let files = try_join_all((0..PUBLISHES_AT_ONCE).map(chain)).await?;
    Ok((BlockAddress { stripe: hot.name(), column: 0 }, files.into_iter().flatten().collect()))
}

async fn save(client: &Client, pass: &Pass, used: Vec<u8>) -> Result<Stripe> {
    let (filler, nonce, flow) =
        (shelf_runtime::random(), shelf_runtime::random(), client.carrier().flow());
    let stripe = Stripe::padded(&used, &filler);
    let (name, payment) = (stripe.name(), Payment::Unlimited(pass.stamp(&stripe.name())));
    flow.call(Errand::Store { name, payment, filler, nonce, used: used.into() }, Route::Any)
        .await?;
    flow.call(Errand::seal(name, nonce, pass), Route::Any).await?;
    Ok(stripe)
}

async fn read_all(readers: &[Client], files: &[(FileKey, Bytes)]) -> Result<()> {
    let share = async |(first, reader): (usize, &Client)| {
        let mut slowest = Duration::ZERO;
        for (key, content) in files.iter().skip(first).step_by(readers.len()) {
            let started = Instant::now();
            ensure!(reader.fetch_bytes(key).await? == content, "a fetch returned wrong bytes");
            slowest = slowest.max(started.elapsed());
        }
        Ok(slowest)
    };
    let slowest = try_join_all(readers.iter().enumerate().map(share)).await?.into_iter().max();
    println!(
        "{} files read exactly, the slowest in {:.2?}",
        files.len(),
        slowest.unwrap_or_default()
    );
    Ok(())
}

/// Stops the block's holders and erases their copies.
fn destroy(net: &Testnet, address: BlockAddress) -> Result<Vec<Folder>> {
    let mut holders = Vec::new();
    for node in net.plan.server_nodes() {
        let folder = Folder::new(net.folder(node));
        if copies(std::slice::from_ref(&folder), address)? > 0 {
            holders.push((node, folder));
        }
    }
    net.kill(&holders.iter().map(|(node, _)| *node).collect::<Vec<_>>())?;
    for (_, folder) in &holders {
        let disk = FileDisk::open(&folder.path().join(folder.settings()?.blocks))?;
        let key = StoreKey::derive(&folder.identity()?);
        Store::open(Arc::new(disk), &key, shelf_runtime::random())?.remove(&address)?;
    }
    Ok(holders.into_iter().map(|(_, folder)| folder).collect())
}

fn copies(servers: &[Folder], address: BlockAddress) -> Result<usize> {
    let mut copies = 0;
    for folder in servers {
        folder.scan(|_, block| copies += usize::from(block.address == address))?;
    }
    Ok(copies)
}

async fn reports(machine: &Machine, net: &Testnet) -> Result<Vec<Report>> {
    let report = async |node| Folder::new(net.folder(node)).status(machine).await;
    stream::iter(net.plan.server_nodes()).then(report).try_collect().await
}

/// How much a counter grew on each server. It starts again from zero in a new process.
fn growth(before: &[Report], after: &[Report], name: &str) -> Result<Vec<u64>> {
    let value = |report: &Report| {
        report.metrics.get(name).and_then(|it| it.as_u64()).with_context(|| format!("no {name}"))
    };
    let grown = |(before, after): (&Report, &Report)| {
        Ok(value(after)? - if before.pid == after.pid { value(before)? } else { 0 })
    };
    before.iter().zip(after).map(grown).collect()
}
