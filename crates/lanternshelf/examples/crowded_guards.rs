//! One address floods every guard of a small network, on real processes and loopback addresses.
//!
//! It prints how long honest newcomers take to join and fetch a note, and how fast the readers who
//! were there first still fetch.

#[path = "../../sim/src/flood.rs"]
mod flood;

use std::{future::pending, net::Ipv4Addr, process::ExitCode, sync::mpsc, thread, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::join_all;
use rand::RngCore;
use shelf_net::lane::Lane;
use shelf_runtime::{Machine, Threads};
use shelf_testnet::{Options, Scratch, until_interrupted};
use tokio::time::sleep;

use self::flood::Flood;

const SECOND: Duration = Duration::from_secs(1);
const STRANGER: Ipv4Addr = Ipv4Addr::new(127, 250, 0, 1);
const CAMPUS: Ipv4Addr = Ipv4Addr::new(127, 250, 0, 2);

#[derive(Parser)]
struct Args {
    /// The clients that each of the four guards admits
    #[arg(long, default_value_t = 30)]
    clients_max: usize,
    /// One arrives each second and stays for 20. Half of them share one address
    #[arg(long, default_value_t = 100)]
    newcomers: u8,
    /// For each guard, the loops that make one handshake after another
    #[arg(long, default_value_t = 8)]
    diallers: usize,
}

fn main() -> Result<ExitCode> {
    // A test network runs its nodes by starting the running program again.
    if std::env::args().nth(1).is_some_and(|word| word == "server" || word == "steward") {
        return Ok(lanternshelf::cli::main());
    }
    let args = Args::parse();
    shelf_runtime::process::prepare();
    // The stranger has threads of its own, so that it slows the honest only through the guards.
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        shelf_runtime::run(Threads { paced: 1, work: 3 }, async |machine| {
            sender.send(machine)?;
            pending::<Result<()>>().await
        })
    });
    let stranger = receiver.recv()?;
    shelf_runtime::run(Threads { paced: 1, work: 2 }, |machine| {
        until_interrupted(run(machine, &stranger, args))
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn run(machine: Machine, stranger: &Machine, args: Args) -> Result<()> {
    let scratch = Scratch::new()?;
    let options =
        Options { servers: Some(12), clients_max: Some(args.clients_max), ..Options::default() };
    let entrance = scratch.up(&machine, &options).await?.entrance()?;
    let (network, publisher) = (&entrance.file, entrance.join(&machine, Lane::Desk).await?);
    let mut content = vec![0; 200_000];
    machine.client_host_at(CAMPUS).rng().fill_bytes(&mut content);
    let note = publisher.publish_bytes("note", content[..100].to_vec().into()).await?;
    let report = publisher.publish_bytes("report", content.into()).await?;
    drop(publisher);

    let campus = machine.client_host_at(CAMPUS);
    let readers = [(); 10].map(|()| flood::client(&campus, network, Lane::Reader));
    join_all(readers.iter().map(|reader| reader.carrier().ready())).await;
    let host = |index| match index % 2 {
        0 => campus.clone(),
        _ => machine.client_host_at(Ipv4Addr::new(127, 250, 1, index)),
    };
    let hosts: Vec<_> = (0..args.newcomers).map(host).collect();
    let pace = (SECOND, 20 * SECOND);
    let arrivals = flood::arrivals(&hosts[..hosts.len() / 5], network, &note, pace);
    show("No flood", flood::fetching_during(&readers, &report, arrivals).await);

    let (diallers, pause) = (args.diallers, Duration::ZERO);
    let flood = Flood { desks: 8, readers: 111, links: 40, silent: 1200, diallers, pause };
    let _flood = flood.start(&stranger.client_host_at(STRANGER), network);
    let arrivals = async {
        sleep(15 * SECOND).await;
        flood::arrivals(&hosts, network, &note, pace).await
    };
    let in_time = show("Flood", flood::fetching_during(&readers, &report, arrivals).await);
    ensure!(in_time * 100 >= hosts.len() * 95, "under 95% of the newcomers were in within 10 s");
    Ok(())
}

/// Returns how many newcomers were in within 10 s.
fn show(case: &str, (fetches, waits): (Vec<Duration>, Vec<Duration>)) -> usize {
    let spread = |times: &[Duration]| [50, 95, 100].map(|at| times[(times.len() - 1) * at / 100]);
    let in_time = waits.iter().filter(|wait| **wait <= 10 * SECOND).count();
    println!("{case}: {in_time} of {} newcomers in within 10 s", waits.len());
    println!("  newcomers' first fetch, p50, p95 and worst: {:.2?}", spread(&waits));
    println!("  admitted readers' {} fetches of 200 KB: {:.2?}", fetches.len(), spread(&fetches));
    in_time
}
